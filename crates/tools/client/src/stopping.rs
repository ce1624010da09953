//! Ending a job before its time.
//!
//! The first signal goes to the command, and the job then ends as any other does: disks synced, results sent. The
//! power is cut only if the user insists with a second signal, if there is no command yet, or if the guest is frozen.

use std::sync::Arc;
use std::time::{Duration, Instant};

use signal_hook::consts::SIGPIPE;

use crate::streams::Streams;
use crate::{Error, say};

/// `timeout` and job scripts deliver one signal twice: to the process, and to its group.
const ECHO: Duration = Duration::from_millis(100);
/// A stop that is over sooner than this needs no explaining.
const MOMENT: Duration = Duration::from_secs(1);
/// A guest that has not run for three times the longest failover is frozen, and cannot be told anything.
const FROZEN: Duration = Duration::from_secs(15);

pub(crate) struct Stopping {
    streams: Arc<Streams>,
    grace_s: u32,
    /// The signal that the command was given.
    signal: Option<i32>,
    /// When the user first sent one. A reader that has gone does not count, since Ctrl-C ends a whole pipeline.
    asked_at: Option<Instant>,
    has_explained: bool,
    has_dropped_output: bool,
    is_forced: bool,
}

impl Stopping {
    pub fn new(streams: Arc<Streams>, grace_s: u32) -> Self {
        let (signal, asked_at) = (None, None);
        Self {
            streams,
            grace_s,
            signal,
            asked_at,
            has_explained: false,
            has_dropped_output: false,
            is_forced: false,
        }
    }

    pub fn handle_signal(&mut self, signal: i32) -> Result<(), Error> {
        self.is_forced |= self.asked_at.get_or_insert_with(Instant::now).elapsed() > ECHO;
        self.pass_on(signal)
    }

    pub fn handle_reader_gone(&mut self) -> Result<(), Error> {
        self.has_dropped_output = true;
        self.pass_on(SIGPIPE)
    }

    /// The status to exit with, if a stop has begun and the power is cut.
    pub fn status_if_cut_short(&self) -> Option<u8> {
        self.signal.map(signal_status)
    }

    /// The status to exit with, once there is no point in waiting for the job.
    pub fn poll(&mut self) -> Option<u8> {
        let status = self.status_if_cut_short()?;
        if self.is_forced || !self.streams.has_command() || self.streams.since_guest_ran() > FROZEN {
            return Some(status);
        }
        if !self.has_explained && self.asked_at.is_some_and(|asked_at| asked_at.elapsed() > MOMENT) {
            self.has_explained = true;
            let grace_s = self.grace_s;
            say(format_args!(
                "the command has {grace_s} s to end, and its results follow; a second signal forces"
            ));
        }
        None
    }

    /// The run's status, given the command's. Output that was dropped is no success.
    pub fn status(&self, own: u8) -> u8 {
        if own == 0 && self.has_dropped_output { signal_status(SIGPIPE) } else { own }
    }

    fn pass_on(&mut self, signal: i32) -> Result<(), Error> {
        self.streams.stop_job(*self.signal.get_or_insert(signal), self.grace_s)
    }
}

/// What a shell reports for a command that a signal ended.
pub(crate) fn signal_status(signal: i32) -> u8 {
    128 + signal as u8
}
