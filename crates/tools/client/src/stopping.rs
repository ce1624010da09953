//! Ending a guest before its time, as its client.
//!
//! The first signal goes to the command, and the job then ends as any other does: disks synced, results sent. A guest
//! with a shell and a `--disk` is asked to power off. The power is cut only if the user insists with a second signal, if
//! there is nothing to save or nobody to tell, or if the guest is frozen or waits for room. A SIGTERM is first [held back](crate::shutdown).

use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use signal_hook::consts::{SIGPIPE, SIGTERM};
use spanvm_board::StreamId;
use spanvm_control::GuestState;

use crate::report::Survey;
use crate::shutdown::HeldSignal;
use crate::state::Run;
use crate::stop::StopRequest;
use crate::streams::Streams;
use crate::target::Target;
use crate::visit::Visit;
use crate::waiting::Stopwatch;
use crate::{Error, StateFolder, Subject, say};

/// `timeout` and job scripts deliver one signal twice: to the process, and to its group.
pub(crate) const ECHO: Duration = Duration::from_millis(100);
/// A stop that is over sooner than this needs no explaining.
const MOMENT: Duration = Duration::from_secs(3);
/// A guest that has not run for three times the longest failover is frozen, and cannot be told anything.
pub(crate) const FROZEN: Duration = Duration::from_secs(15);

pub(crate) struct Stopping<'a> {
    state: &'a StateFolder,
    run: &'a Run,
    streams: Arc<Streams>,
    /// Once a stop has begun, the status to exit with if the command has none to give.
    status: Option<u8>,
    /// Whether the job has been given the one signal that counts. A closed pipe's is not that.
    has_begun: bool,
    /// A reader that has gone does not count, since Ctrl-C ends a whole pipeline.
    insistence: Insistence,
    /// Asks a guest with no job to power off, and ends only if it cannot.
    power_button: Option<JoinHandle<()>>,
    /// For how long this client has been awake, and has not heard that the guest runs.
    unheard: Stopwatch,
    /// How long ago it last asked whether the guest waits for room.
    unasked: Stopwatch,
    has_explained: bool,
    is_forced: bool,
    held: Option<HeldSignal>,
    /// The threads whose [pipes have closed](crate::pipe_end), and which wait behind that signal.
    closed_pipes: Vec<Sender<()>>,
}

/// Tells the user's second signal from their first.
#[derive(Default)]
pub(crate) struct Insistence {
    first: Option<Instant>,
}

impl Insistence {
    /// Says whether the user has asked before.
    pub fn handle_signal(&mut self) -> bool {
        self.first.get_or_insert_with(Instant::now).elapsed() > ECHO
    }
}

impl<'a> Stopping<'a> {
    pub fn new(state: &'a StateFolder, run: &'a Run, streams: Arc<Streams>) -> Self {
        let (status, insistence, power_button, has_explained, is_forced) = Default::default();
        Self {
            state,
            run,
            streams,
            status,
            has_begun: false,
            insistence,
            power_button,
            unheard: Stopwatch::start(),
            unasked: Stopwatch::start(),
            has_explained,
            is_forced,
            held: None,
            closed_pipes: Vec::new(),
        }
    }

    /// Says whether the client is to leave the guest as it is, to the nodes that are suspending it.
    pub fn handle_signal(&mut self, signal: i32) -> Result<bool, Error> {
        let insists = self.insistence.handle_signal();
        if self.status.is_none() && self.held.is_none() {
            self.held = HeldSignal::hold(signal, self.state, self.run);
        }
        if self.held.as_ref().is_some_and(|held| !insists || held.is_shutdown()) {
            return Ok(insists);
        }
        self.is_forced |= insists;
        self.begin(signal, signal_status(signal)).map(|()| false)
    }

    /// The user wants the guest ended. `status` is what the run exits with, if the command has none to give.
    pub fn handle_order(&mut self, signal: i32, status: u8) -> Result<(), Error> {
        self.is_forced |= self.insistence.handle_signal();
        self.begin(signal, status)
    }

    pub fn handle_request(&mut self, StopRequest { signal, force }: StopRequest) -> Result<(), Error> {
        self.is_forced |= force;
        self.begin(signal, signal_status(signal))
    }

    pub fn handle_closed_pipe(&mut self, consent: Sender<()>) {
        self.closed_pipes.push(consent);
    }

    pub fn handle_reader_gone(&mut self, stream: StreamId) -> Result<(), Error> {
        if self.held.is_some() || !self.run.has_job {
            return self.begin(SIGPIPE, signal_status(SIGPIPE));
        }
        self.status.get_or_insert(signal_status(SIGPIPE));
        self.streams.stop_job(SIGPIPE, Some(stream)).map(drop)
    }

    /// The status to exit with, if a stop has begun and the power is cut.
    pub fn status_if_cut_short(&self) -> Option<u8> {
        self.status.or(self.held.as_ref().map(|_| signal_status(SIGTERM)))
    }

    /// Passes on a signal that has been held back for long enough, and then the closing of any pipe.
    pub fn release_signal(&mut self) -> Result<(), Error> {
        let due = self.held.take_if(|held| held.is_due());
        due.map_or(Ok(()), |_| self.begin(SIGTERM, signal_status(SIGTERM)))?;
        if self.held.is_none() {
            self.closed_pipes.drain(..).for_each(|consent| _ = consent.send(()));
        }
        Ok(())
    }

    /// The status to exit with, once there is no point in waiting for the guest.
    pub fn poll(&mut self) -> Option<u8> {
        if self.streams.take_sign_of_life() {
            self.unheard = Stopwatch::start();
        }
        let unheard = self.unheard.read();
        let status = self.status?;
        let is_told =
            self.streams.has_command() || self.power_button.as_ref().is_some_and(|it| !it.is_finished());
        if self.is_forced || !is_told || unheard > FROZEN && self.is_frozen() || self.is_stranded() {
            return Some(status);
        }
        if !self.has_explained && self.insistence.first.is_some_and(|first| first.elapsed() > MOMENT) {
            self.has_explained = true;
            match self.run.has_job {
                true => say(format_args!(
                    "the command has {} s to end, and its results follow; a second signal forces",
                    self.run.grace_s
                )),
                false => say("waiting for the guest to sync its disk and power off; asking again forces"),
            }
        }
        None
    }

    /// The thread that hears of the guest may itself be held up, so the nodes have the last word.
    fn is_frozen(&mut self) -> bool {
        self.unheard = Stopwatch::start();
        let status = Survey::of(self.state, self.run).ok().and_then(|survey| survey.best);
        status.is_none_or(|status| status.state != GuestState::Running)
    }

    fn is_stranded(&mut self) -> bool {
        if self.unasked.read() < MOMENT {
            return false;
        }
        self.unasked = Stopwatch::start();
        Survey::of(self.state, self.run).is_ok_and(|survey| survey.is_stranded())
    }

    /// The run's status, given the command's or the halted guest's. Output that was dropped is no success.
    pub fn status(&self, own: u8) -> u8 {
        match self.status {
            Some(status) if !self.run.has_job => status,
            _ if own == 0 && self.streams.has_dropped_output() => signal_status(SIGPIPE),
            // The signal would have ended the command, had it not been held.
            _ if own == 0 && self.held.is_some() && self.streams.may_have_cut_input() => {
                signal_status(SIGTERM)
            }
            _ => own,
        }
    }

    fn begin(&mut self, signal: i32, status: u8) -> Result<(), Error> {
        if self.has_begun {
            return Ok(());
        } else if self.held.take().is_some() {
            return self.begin(SIGTERM, signal_status(SIGTERM));
        }
        (self.status, self.has_begun) = (Some(status), true);
        if !self.run.has_job && self.run.has_image() && self.run.disk.is_some() {
            let target = Target::find(&Subject::State(self.state.clone()))?;
            let patience = Duration::from_secs(self.run.grace_s.max(1).into());
            self.power_button = Some(thread::spawn(move || press_power_button(&target, patience)));
        }
        if !self.streams.stop_job(signal, None)? && self.streams.has_dropped_output() {
            let subject = Subject::State(self.state.clone());
            thread::spawn(move || Visit::open(&Target::find(&subject)?, None)?.signal_job(signal));
        }
        Ok(())
    }
}

/// The guest may well go down before it has answered.
fn press_power_button(target: &Target, patience: Duration) {
    if Visit::open(target, Some(patience)).map(|visit| drop(visit.stop_guest())).is_ok() {
        loop {
            thread::park();
        }
    }
}

/// What a shell reports for a command that a signal ended.
pub(crate) fn signal_status(signal: i32) -> u8 {
    128 + signal as u8
}
