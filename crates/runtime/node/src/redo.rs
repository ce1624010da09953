//! The threads that keep a node's redo log: one writes it, and one removes the segments that it no longer needs.
//!
//! Either may hang with the disk. The engine notices that by itself, and output goes on without this log.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use spanvm_capacity::{free_disk_bytes, log_backlog_bytes};
use spanvm_disk::redo::{Durable, Io, LOG_BYTES_PER_BYTE, Origin, SegmentId, Tuning, Writer};
use spanvm_disk::{RedoAppender, RedoFiles, RunId, Whereabouts};
use spanvm_engine::{Engine, RedoLog};
use spanvm_membership::Suspension;
use spanvm_units::{Member, PAGE_BYTES};

use crate::disk_watch::{next_rest, probe};

/// How often the threads look for what nobody wakes them for: a sync that is due, room, and segments to remove.
const INTERVAL: Duration = Duration::from_millis(200);

/// A log whose threads have yet to start.
pub(crate) struct Keeper {
    log: Arc<RedoLog>,
    place: Whereabouts,
    run: RunId,
    wakes: Receiver<()>,
}

impl Keeper {
    /// A node that has replayed its log goes on from its `origin`.
    pub fn new(
        me: &Member,
        place: Whereabouts,
        run: RunId,
        durable: Durable,
        origin: Option<&Origin>,
    ) -> io::Result<Self> {
        let first = RedoFiles::of(&place.path(), run).map_err(io::Error::other)?.unused_segment();
        let backlog_bytes = log_backlog_bytes(u64::from(me.budget_pages) * PAGE_BYTES as u64) as usize;
        let may_lapse = durable == Durable::Auto;
        let tuning = Tuning { backlog_bytes, catch_up_bytes: backlog_bytes, may_lapse, ..Tuning::default() };
        let (wake, wakes) = mpsc::sync_channel(1);
        let log = RedoLog::new(Writer::new(me.id, tuning, first, origin), move || _ = wake.try_send(()));
        Ok(Self { log: Arc::new(log), place, run, wakes })
    }

    pub fn log(&self) -> Arc<RedoLog> {
        self.log.clone()
    }

    /// The threads last as long as the process. `started` is the origin of the engine's clock.
    pub fn start(self, engine: Arc<Engine>, started: Instant) -> io::Result<()> {
        let (log, place, run) = (self.log(), self.place.clone(), self.run);
        thread::Builder::new().name("redo freeing".into()).spawn(move || free_segments(&log, &place, run))?;
        thread::Builder::new().name("redo".into()).spawn(move || self.write_logs(&engine, started)).map(drop)
    }

    fn write_logs(&self, engine: &Engine, started: Instant) {
        let mut rest = Duration::ZERO;
        loop {
            let began = Instant::now();
            let why = self.write_log(engine, started);
            tracing::error!("this node's redo log is dropped: {why}");
            engine.handle_log_failure();
            rest = next_rest(rest, began.elapsed());
            rest_disk(engine, rest);
            while !is_fit(self.place.path(), engine) {
                sleep(5 * INTERVAL);
            }
            tracing::info!("its disk works again, and it begins a new redo log");
            self.log.handle_mended();
        }
    }

    /// Returns why it has ended. Whatever has queued up during one sync shares the next.
    fn write_log(&self, engine: &Engine, started: Instant) -> String {
        let log = self.log();
        let await_room = move || {
            sleep(INTERVAL);
            !log.awaits_mending()
        };
        let mut appender = RedoAppender::new(&self.place.path(), self.run, await_room);
        while !self.log.awaits_mending() {
            match self.log.poll_io(started.elapsed()).map(|io| (appender.perform(&io), io)) {
                None => _ = self.wakes.recv_timeout(INTERVAL),
                Some((Ok(()), Io::Append(_))) => {}
                Some((Ok(()), Io::Sync)) => engine.handle_log_synced(),
                Some((Err(error), _)) => return error.to_string(),
            }
        }
        "its disk does not answer".into()
    }
}

/// A suspension ends the rest, unless this very log has failed it.
fn rest_disk(engine: &Engine, rest: Duration) {
    let is_asked = || matches!(engine.membership().suspension, Suspension::Asked | Suspension::Saving(_));
    let (began, was_asked) = (Instant::now(), is_asked());
    while began.elapsed() < rest && (was_asked || !is_asked()) {
        sleep(INTERVAL);
    }
}

/// A new log begins only with room for a whole lap.
fn is_fit(folder: PathBuf, engine: &Engine) -> bool {
    let usage = engine.pool().usage();
    let needed = LOG_BYTES_PER_BYTE / 2 * ((usage.ram_pages + usage.spilled_pages) * PAGE_BYTES) as u64;
    free_disk_bytes(&folder).is_none_or(|free| free >= needed)
        && probe(&folder.join("probe-for-redo")).is_ok()
}

/// A lap may be thousands of files, which no sync should wait behind.
fn free_segments(log: &RedoLog, place: &Whereabouts, run: RunId) {
    let (mut freed, mut has_warned) = (SegmentId::default(), false);
    loop {
        sleep(INTERVAL);
        let first = log.first_needed();
        if first == freed {
            continue;
        }
        match RedoFiles::of(&place.path(), run).and_then(|files| files.remove_before(first)) {
            Ok(()) => (freed, has_warned) = (first, false),
            Err(_) if has_warned => {}
            Err(error) => {
                tracing::warn!("old parts of the redo log keep their room: {error}");
                has_warned = true;
            }
        }
    }
}
