//! Ending a guest before its time, as its client.
//!
//! The first signal goes to the command, and the job then ends as any other does: disks synced, results sent. A guest
//! with a shell and a `--disk` is asked to power off. The power is cut only if the user insists with a second signal, if
//! there is nothing to save or nobody to tell, or if the guest is frozen or waits for room. A SIGTERM is first [held back](crate::cluster::shutdown).

use std::time::{Duration, Instant};

use signal_hook::consts::{SIGPIPE, SIGTERM};
use spanvm_board::StreamId;

use super::flow::Flow;
use super::step::{Duty, Event};
use crate::Error;
use crate::record::status::signal_status;

/// `timeout` and job scripts deliver one signal twice: to the process, and to its group.
pub(crate) const ECHO: Duration = Duration::from_millis(100);
/// A stop that is over sooner than this needs no explaining.
const MOMENT: Duration = Duration::from_secs(3);

/// Tells the user's second signal from their first.
#[derive(Default)]
pub(crate) struct Insistence {
    first: Option<Instant>,
}

pub(super) struct Stopping<'a> {
    flow: &'a Flow,
    /// Once a stop has begun, the status to exit with if the command has none to give.
    status: Option<u8>,
    /// Whether the job has been given the one signal that counts. A closed pipe's is not that.
    has_begun: bool,
    /// A reader that has gone does not count, since Ctrl-C ends a whole pipeline.
    insistence: Insistence,
    holds_sigterm: bool,
    is_forced: bool,
    has_explained: bool,
}

impl Insistence {
    /// Says whether the user has asked before.
    pub fn handle_signal(&mut self, now: Instant) -> bool {
        now - *self.first.get_or_insert(now) > ECHO
    }
}

impl<'a> Stopping<'a> {
    pub fn new(flow: &'a Flow) -> Self {
        let (status, has_begun, insistence, holds_sigterm, is_forced, has_explained) = Default::default();
        Self { flow, status, has_begun, insistence, holds_sigterm, is_forced, has_explained }
    }

    /// Says whether the client is to leave the guest as it is, to the nodes that are suspending it.
    pub async fn handle_signal(&mut self, signal: i32) -> Result<bool, Error> {
        let insists = self.insistence.handle_signal(self.flow.now.get());
        if self.status.is_none() && !self.holds_sigterm {
            self.holds_sigterm = self.flow.ask(Duty::Hold(signal)).await?;
        }
        if self.holds_sigterm && (!insists || self.flow.ask(Duty::IsShutdown).await?) {
            return Ok(insists);
        }
        self.is_forced |= insists;
        self.begin(signal, signal_status(signal)).await.map(|()| false)
    }

    /// The user wants the guest ended. `status` is what the run exits with, if the command has none to give.
    pub async fn handle_order(&mut self, signal: i32, status: u8) -> Result<(), Error> {
        self.is_forced |= self.insistence.handle_signal(self.flow.now.get());
        self.begin(signal, status).await
    }

    pub async fn handle_reader_gone(&mut self, stream: StreamId) -> Result<(), Error> {
        if self.holds_sigterm || !self.flow.run.has_job {
            return self.begin(SIGPIPE, signal_status(SIGPIPE)).await;
        }
        self.status.get_or_insert(signal_status(SIGPIPE));
        self.flow.take(Duty::CloseOutput(stream)).await
    }

    /// The status to exit with, if a stop has begun and the power is cut.
    pub fn status_if_cut_short(&self) -> Option<u8> {
        self.status.or(self.holds_sigterm.then(|| signal_status(SIGTERM)))
    }

    /// Acts on a request in the folder, and on a signal that has been held for long enough. Returns the status to exit with, once there
    /// is no point in waiting for the guest.
    pub async fn poll(&mut self) -> Result<Option<u8>, Error> {
        let flow = self.flow;
        if let Event::Request(request) = flow.call(Duty::Poll).await? {
            self.is_forced |= request.force;
            self.begin(request.signal, signal_status(request.signal)).await?;
        }
        if self.holds_sigterm && flow.ask(Duty::IsSignalDue).await? {
            self.begin(SIGTERM, signal_status(SIGTERM)).await?;
        }
        if self.status.is_none()
            || self.is_forced
            || !flow.ask(Duty::IsTold).await?
            || flow.ask(Duty::IsStuck).await?
        {
            return Ok(self.status);
        }
        if !self.has_explained && self.insistence.first.is_some_and(|first| flow.now.get() - first > MOMENT) {
            self.has_explained = true;
            if flow.run.has_job {
                let seconds = flow.run.grace_s;
                flow.say(format!(
                    "the command has {seconds} s to end, and its results follow; a second signal forces"
                ))
                .await;
            } else {
                flow.say("waiting for the guest to sync its disk and power off; asking again forces").await;
            }
        }
        Ok(None)
    }

    /// The run's status, given the command's or the halted guest's. Output that was dropped is no success.
    pub async fn status(&self, own: u8) -> Result<u8, Error> {
        Ok(match self.status {
            Some(status) if !self.flow.run.has_job => status,
            _ if own != 0 => own,
            _ if self.flow.ask(Duty::HasDroppedOutput).await? => signal_status(SIGPIPE),
            // The signal would have ended the command, had it not been held.
            _ if self.holds_sigterm && self.flow.ask(Duty::MayHaveCutInput).await? => signal_status(SIGTERM),
            _ => 0,
        })
    }

    /// A signal that is held came first, and so takes the place of this one.
    async fn begin(&mut self, signal: i32, status: u8) -> Result<(), Error> {
        if std::mem::replace(&mut self.has_begun, true) {
            return Ok(());
        }
        let was_held = std::mem::take(&mut self.holds_sigterm);
        let (signal, status) = if was_held { (SIGTERM, signal_status(SIGTERM)) } else { (signal, status) };
        self.status = Some(status);
        self.flow.take(Duty::AskToEnd(signal)).await
    }
}
