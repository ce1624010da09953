//! Whether a pipe has ended, or has died with the client.
//!
//! A hangup, a scheduler or a shutdown signals a whole pipeline, in any order. A command that ran here would die with its
//! neighbours, but a job lives on, and would take their death for the end of its input or of its reader.
//!
//! So the closing of a pipe, on either side, reaches the job only once the client has outlived it by [`SHUTDOWN_SKEW`], and
//! never ahead of a signal. If a signal or a suspension comes within [`DOUBT`] of the closing of stdin, no later client takes that
//! for the end of the input unless the user says so. Nor does it if the pipe was still open then, and has closed unwatched or within that time.

use std::io;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use spanvm_control::SHUTDOWN_SKEW;

/// The longest time between two signals that are taken to have one cause.
pub(crate) const DOUBT: Duration = SHUTDOWN_SKEW.saturating_mul(5);

/// Whatever writes to this process's stdin.
#[derive(Clone)]
pub(crate) struct Writer {
    /// When it closed its end. `None` if it had by the time that this process began to watch.
    closed: Option<Arc<OnceLock<Instant>>>,
}

impl Writer {
    /// Notes the closing when it happens, which may be long before the last byte is read.
    pub fn watch() -> Self {
        let closed = (!Self::has_closed()).then(|| Arc::new(OnceLock::new()));
        if let Some(closed) = closed.clone() {
            thread::spawn(move || has_hung_up(None).then(|| closed.set(Instant::now())));
        }
        Self { closed }
    }

    /// How long the closing of the pipe has yet to be outlived, for `hold` in all. The end of a file and a Ctrl-D count at once.
    pub fn rest_of(&self, hold: Duration) -> Duration {
        self.closed_for().map_or(Duration::ZERO, |time| hold.saturating_sub(time))
    }

    /// Whether whatever ends this process now may have ended the writer too.
    pub fn may_have_died(&self) -> bool {
        self.closed_for().is_some_and(|time| time < DOUBT)
    }

    /// Whether whatever ended an earlier client, at `signalled`, may have ended the writer too.
    pub fn may_have_died_with(&self, signalled: SystemTime) -> bool {
        self.closed_for().is_none_or(|time| signalled.elapsed().unwrap_or_default() < time + DOUBT)
    }

    pub fn has_closed() -> bool {
        has_hung_up(Some(&Timespec::default()))
    }

    fn closed_for(&self) -> Option<Duration> {
        let closed = self.closed.as_ref()?;
        if Self::has_closed() {
            closed.get_or_init(Instant::now);
        }
        closed.get().map(Instant::elapsed)
    }
}

/// A stdin that cannot be asked may have.
fn has_hung_up(patience: Option<&Timespec>) -> bool {
    retry_on_intr(|| poll(&mut [PollFd::new(&io::stdin(), PollFlags::RDHUP)], patience)) != Ok(0)
}
