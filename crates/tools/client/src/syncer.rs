//! When to sync a file that takes a stream's output, so that the guest may forget that output, and the job may end.
//!
//! The syncs have a thread of their own, so a slow one delays no output until the guest has no more room to hold it back.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use spanvm_board::STREAM_BUFFER_BYTES;

/// A trickle of lines costs one sync in this time.
const GATHERING_TIME: Duration = Duration::from_secs(1);
const GATHERING_BYTES: u64 = STREAM_BUFFER_BYTES as u64 / 4;

#[derive(Default)]
pub(crate) struct Syncer {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    /// The offset up to which the stream has been written, unless a sync of that has begun.
    written: Option<u64>,
    synced: u64,
    is_hurried: bool,
    is_closed: bool,
}

impl Syncer {
    /// Says that the stream has been written up to `offset`.
    pub fn handle_write(&self, offset: u64) {
        self.change(|state| state.written = Some(offset));
    }

    /// From now on the end of the run waits for each sync.
    pub fn hurry(&self) {
        self.change(|state| state.is_hurried = true);
    }

    /// Says that nothing more will be written.
    pub fn close(&self) {
        self.change(|state| (state.is_hurried, state.is_closed) = (true, true));
    }

    /// Waits until a sync is worth its cost, and returns the offset to sync up to. There is none after the last.
    pub fn wait_until_due(&self) -> Option<u64> {
        let mut state = self.state.lock();
        self.changed.wait_while(&mut state, |state| state.written.is_none() && !state.is_closed);
        let can_wait = |state: &mut State| {
            !state.is_hurried
                && state.written.is_some_and(|it| it.saturating_sub(state.synced) < GATHERING_BYTES)
        };
        self.changed.wait_while_for(&mut state, can_wait, GATHERING_TIME);
        state.synced = state.written.take()?;
        Some(state.synced)
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state.lock());
        self.changed.notify_all();
    }
}
