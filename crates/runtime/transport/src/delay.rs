//! A longer wire, for measuring: every frame is held for a fixed time after it is read.
//!
//! Time that a frame spent in its socket while no thread looked is taken off, since on a longer wire it would
//! have passed on the way. Each lane's frames still go in order, to one thread at a time. Only frames are late:
//! the lanes' own acknowledgments are not.

use std::cell::Cell;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::{Mutex, MutexGuard};

use crate::link::Link;
use crate::poller::LinkId;
use crate::sys;

/// A sleep ends tens of microseconds late, so the last of a frame's time is spent polling.
const SLEEP_MARGIN: Duration = Duration::from_micros(200);

pub struct DelayLine {
    delay: Duration,
    /// When a thread last looked at the sockets.
    looked: Mutex<Instant>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// In the order in which they were read.
    frames: VecDeque<Held>,
    /// The links of which a frame is with a handler.
    busy: Vec<LinkId>,
}

struct Held {
    link: LinkId,
    due: Instant,
    bytes: Vec<u8>,
}

impl State {
    /// The first frame of each link that is not busy, with its place in the queue.
    fn heads(&self) -> impl Iterator<Item = (usize, &Held)> {
        let mut passed = self.busy.clone();
        self.frames.iter().enumerate().filter(move |(_, held)| {
            let is_head = !passed.contains(&held.link);
            passed.extend(is_head.then_some(held.link));
            is_head
        })
    }

    fn take_due(&mut self, now: Instant) -> Option<Held> {
        let (index, _) = self.heads().find(|(_, held)| held.due <= now)?;
        self.frames.remove(index)
    }
}

impl DelayLine {
    pub fn new(delay: Duration) -> Self {
        Self { delay, looked: Instant::now().into(), state: Mutex::default() }
    }

    /// Notes the end of a look at the sockets, and returns the time before it in which nobody looked.
    pub fn end_look(&self, began: Instant) -> Range<Instant> {
        std::mem::replace(&mut *self.looked.lock(), Instant::now())..began
    }

    /// Reads a link as [`Link::read`] does, and holds its frames.
    pub fn read(&self, link: &Link, ended: bool, unwatched: &Range<Instant>) -> bool {
        let due = Cell::new(Instant::now());
        link.read(
            ended,
            |socket, buffer| {
                let (count, stamp) = sys::read_stamped(socket, buffer)?;
                let age = stamp.and_then(|stamp| SystemTime::now().duration_since(stamp).ok());
                let now = Instant::now();
                let arrived = age.and_then(|age| now.checked_sub(age)).unwrap_or(now);
                let waited = unwatched.end.saturating_duration_since(arrived.max(unwatched.start));
                due.set(now + self.delay.saturating_sub(waited));
                Ok(count)
            },
            |frame| {
                let held = Held { link: link.id, due: due.get(), bytes: frame.to_vec() };
                self.state.lock().frames.push_back(held);
            },
        )
    }

    /// Delivers the frames whose time has come.
    pub fn release(&self, mut deliver: impl FnMut(LinkId, &[u8])) {
        let now = Instant::now();
        let mut state = self.state.lock();
        // Bounded, since other threads may read frames as fast as this one delivers them. They release too.
        for _ in 0..state.frames.len() {
            let Some(Held { link, bytes, .. }) = state.take_due(now) else { return };
            state.busy.push(link);
            MutexGuard::unlocked(&mut state, || deliver(link, &bytes));
            state.busy.retain(|&busy| busy != link);
        }
    }

    /// How long a poll may sleep, if a frame is waiting for one.
    pub fn longest_sleep(&self) -> Option<Duration> {
        let due = self.state.lock().heads().map(|(_, held)| held.due).min()?;
        Some(due.saturating_duration_since(Instant::now() + SLEEP_MARGIN))
    }
}
