//! Asking the guest how much memory and disk it has left, for as long as somebody watches.
//!
//! Each question is a visit, and so costs the guest a few commits. A look never waits for one.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use spanvm_control::GuestState;
use spanvm_watch::{ROOM_SCRIPT, Report, Room};

use crate::cluster::target::Target;
use crate::cluster::visit::Visit;
use crate::host::messages;
use crate::{Error, Subject};

const INTERVAL: Duration = Duration::from_secs(30);
const OLD: Duration = Duration::from_secs(60);
const FIRST_PATIENCE: Duration = Duration::from_secs(3);

pub(super) struct Rooms(Arc<Mutex<Option<Answer>>>);

struct Answer {
    at: Instant,
    rooms: Vec<Room>,
}

impl Rooms {
    /// Its thread ends soon after it is dropped.
    pub fn start(subject: Subject) -> Self {
        let answer = Arc::new(Mutex::new(None));
        let wanted = Arc::downgrade(&answer);
        thread::spawn(move || {
            messages::silence_this_thread();
            while let Some(answer) = wanted.upgrade() {
                let rooms = ask(&subject).unwrap_or_default();
                *answer.lock() = Some(Answer { at: Instant::now(), rooms });
                thread::sleep(INTERVAL);
            }
        });
        Self(answer)
    }

    pub fn await_first(&self) {
        let deadline = Instant::now() + FIRST_PATIENCE;
        while Instant::now() < deadline && self.0.lock().is_none() {
            thread::sleep(Duration::from_millis(10));
        }
    }

    pub fn add_to(&self, report: Report) -> Report {
        let is_current = |it: &&Answer| it.at.elapsed() < OLD && report.state != GuestState::Stopped;
        let rooms = self.0.lock().iter().filter(is_current).flat_map(|it| it.rooms.clone()).collect();
        Report { rooms, ..report }
    }
}

fn ask(subject: &Subject) -> Result<Vec<Room>, Error> {
    let mut target = Target::find(subject)?;
    // An answer would make that snapshot stale.
    if target.status()?.has_unspent_snapshot || !target.has_image()? {
        return Ok(Vec::new());
    }
    let output = Visit::open(&target, Some(OLD))?.output_of(&["/usr/bin/sh", "-c", ROOM_SCRIPT], OLD)?;
    Ok(Room::parse(&String::from_utf8_lossy(&output)))
}
