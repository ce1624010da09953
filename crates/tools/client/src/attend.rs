//! Being a guest's client, from the moment that its nodes exist until its run ends.
//!
//! The work is done by other threads, any of which may be blocked on a node, a pipe or a terminal. The main
//! thread only waits for the first reason to end, so a signal is always heard.

use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::thread;
use std::time::{Duration, Instant};

use signal_hook::consts::{SIGHUP, SIGTERM};
use signal_hook::iterator::Signals;
use spanvm_board::Halt;
use spanvm_control::SHUTDOWN_SKEW;
use spanvm_control::folder::Lock;
use spanvm_forward::{ForwardError, Forwarder};
use spanvm_job::{Job, Outlets, Shortfall, Verdict};
use spanvm_transport::VERSION;

use crate::backup::catch_up;
use crate::data_disk::claim_disk;
use crate::ending::Grounds;
use crate::follower::{Follower, Ports};
use crate::host_files::{FileServer, pass_read_errors};
use crate::launch::Launch;
use crate::local::LocalNodes;
use crate::notice::{Notice, Notifier};
use crate::session::Outbound;
use crate::signals::heed_signals;
use crate::snapshot::Snapshot;
use crate::state::{Run, Stage};
use crate::stdin::{self, OtherStdin};
use crate::stop::StopRequest;
use crate::stopping::{Stopping, signal_status};
use crate::streams::{Streams, check_for_copy};
use crate::tenure::Tenure;
use crate::terminal::{Escape, RawTerminal};
use crate::watch::events::{self, Event};
use crate::watch::progress::Painter;
use crate::watch::summary;
use crate::{Error, StateFolder, Subject, detach, ending, kernel_log, outlet};
use crate::{reach, remains, say, status, suspend, window};

/// How often the client looks whether its local nodes still exist.
const WATCH_INTERVAL: Duration = Duration::from_millis(250);
/// How long the callers of forwarded ports may take none of their last bytes, once the guest has ended.
const CALLERS_PATIENCE: Duration = Duration::from_secs(60);
const CUT_INPUT: &str = "the job's standard input may have been cut short, and no later client will know";

/// How a client's part ends.
enum Outcome {
    /// The guest has `reported` a status, to which this client may have added a failure of its own.
    Finished {
        status: u8,
        reported: u8,
    },
    /// The user ended the guest before its time.
    Stopped(u8),
    Detached(u8),
    /// The job has started, and is for a client in the background.
    HandedOver,
    /// The guest lives in its snapshot.
    Suspended,
}

/// The one client of a guest.
pub(crate) struct Client {
    pub state: StateFolder,
    pub nodes: LocalNodes,
    /// Whether the guest has been switched on, by this client or an earlier one.
    has_started: bool,
    tenure: Arc<Tenure>,
    ports: Ports,
    takes_stdin: bool,
    /// The thread that follows the guest until it halts.
    following: Option<thread::JoinHandle<()>>,
    other_stdin: OtherStdin,
    notifier: Notifier,
    inbox: Receiver<Notice>,
    _lock: Lock,
}

/// Takes over a guest whose client has gone, and returns the run's exit status.
pub fn attach(state: &StateFolder, other_stdin: OtherStdin) -> Result<u8, Error> {
    if state.run()?.detached { detach::attach(state) } else { become_client(state, other_stdin) }
}

pub(crate) fn become_client(state: &StateFolder, other_stdin: OtherStdin) -> Result<u8, Error> {
    let (mut client, run) = Client::take_over(state)?;
    client.other_stdin = other_stdin;
    let run = catch_up(state, run)?;
    match run.stage {
        Stage::Loading => {
            ending::end(state, &mut client.nodes, 0, Grounds::Proof).and(Err(Error::NeverStarted))
        }
        Stage::Ending(status) => {
            ending::end(state, &mut client.nodes, status, Grounds::Wish).map(|()| status)
        }
        Stage::Ended => Err(Error::Ended),
        Stage::Suspended => Err(Error::Suspended(state.path().to_owned())),
        // It could misread the folder, and then end a guest that is well.
        Stage::Started if run.version != VERSION => Err(Error::AnotherBuild),
        Stage::Started => client.resume(&run),
    }
}

/// Ends a guest that has no client, and writes its disk back.
pub(crate) fn stop_as_client(state: &StateFolder, request: StopRequest) -> Result<(), Error> {
    let (mut client, run) = Client::take_over(state)?;
    let mut run = match catch_up(state, run.clone()) {
        Err(Error::InDoubt(_)) if request.force => run,
        run => run?,
    };
    // No client may have seen the suspension, and a signal that is left for the job would outlast a stop that fails.
    let is_suspended = || status(&Subject::State(state.clone())).is_ok_and(|report| report.suspended);
    if !request.force && run.stage == Stage::Started && is_suspended() {
        suspend::settle(state, &run, &mut client.nodes)?;
        run = state.run()?;
    }
    let has_work_to_save = run.has_job || run.has_image() && run.disk.is_some();
    if request.force || !has_work_to_save || run.stage != Stage::Started || run.version != VERSION {
        return ending::end(
            state,
            &mut client.nodes,
            signal_status(request.signal),
            Grounds::of(Some(request)),
        );
    }
    if !run.is_local() {
        ending::check_reach(state, &run)?;
    }
    client.takes_stdin = false;
    client.notifier.send(Notice::Stop(request));
    client.resume(&Run { forwards: Vec::new(), ..run })?;
    match state.run_if_any()?.map(|run| run.stage) {
        Some(Stage::Suspended) => stop_as_client(state, request),
        // A hangup has detached this client.
        Some(Stage::Started) => Err(Error::NotEnded { folder: state.path().to_owned() }),
        _ => Ok(()),
    }
}

impl Client {
    /// Takes the folder's lock.
    pub fn new(state: &StateFolder, mut signals: Signals, tenure: Tenure) -> Result<Self, Error> {
        // A client lives for weeks, and each failover gives it new threads.
        spanvm_memory::return_large_blocks();
        let lock = state.lock()?;
        let (notifier, inbox) = Notifier::with_inbox();
        let listener = notifier.clone();
        thread::spawn(move || signals.forever().for_each(|signal| listener.send(Notice::Signal(signal))));
        let (nodes, ports) = (LocalNodes::of(state), Ports::default());
        Ok(Self {
            state: state.clone(),
            nodes,
            has_started: false,
            tenure: Arc::new(tenure),
            ports,
            takes_stdin: true,
            following: None,
            other_stdin: OtherStdin::Take,
            notifier,
            inbox,
            _lock: lock,
        })
    }

    fn take_over(state: &StateFolder) -> Result<(Self, Run), Error> {
        state.run()?;
        Ok((Self::new(state, heed_signals()?, Tenure::later())?, state.run()?))
    }

    fn resume(self, run: &Run) -> Result<u8, Error> {
        let _disk = run.disk.as_deref().map(claim_disk).transpose()?;
        let job = run.has_job.then(|| Job::resume(&self.state.streams().join("job"))).transpose()?;
        if run.has_job && !run.detached {
            check_for_copy(&self.state)?;
        }
        if let Some(job) = job.as_ref().filter(|_| self.takes_stdin) {
            stdin::check(&self.state, job, self.other_stdin)?;
        }
        let follower = self.prepare(run, job)?;
        if !self.takes_stdin {
            // This client is there to end the job, which cannot end while it waits for a read.
            pass_read_errors(&self.state)?;
        }
        events::record(&self.state, &Event::Attached);
        self.attend(run, follower, None)
    }

    /// Opens the streams and the forwarded ports. If this fails, the guest is as it was.
    pub fn prepare(&self, run: &Run, job: Option<Job>) -> Result<Follower, Error> {
        spanvm_capacity::allow_many_files();
        let (streams, sinks) = Streams::open(&self.state, job, run.detached, self.notifier.clone())?;
        let files = FileServer::start(&self.state, run, self.notifier.clone())?;
        let outbound = Outbound::new(streams, files, self.notifier.clone());
        let to_guest = outbound.clone();
        let on_taken = |port, error| match run.stage {
            Stage::Loading => Err(ForwardError::Listen(port, error)),
            _ => {
                say(format_args!(
                    "127.0.0.1:{port} does not lead to the guest until it can be listened on: {error}"
                ));
                Ok(())
            }
        };
        let record = self.state.streams().join("forwarded");
        let forwarder = Forwarder::attend(&run.forwards, &record, on_taken, move |frame| {
            to_guest.send_frame(frame.to_vec())
        })?;
        *self.ports.lock() = Some(forwarder);
        Follower::new(
            self.state.clone(),
            run.clone(),
            self.tenure.clone(),
            outbound,
            sinks,
            self.ports.clone(),
        )
    }

    /// Launches the guest if it is new, sees it to its end, and returns the run's exit status.
    pub fn attend(mut self, run: &Run, follower: Follower, launch: Option<Launch>) -> Result<u8, Error> {
        self.state.bind_to(run.id);
        let streams = follower.streams();
        let (files, owes_client) = (follower.files(), run.detached && launch.is_some());
        let outcome = self.wait_for_outcome(run, follower, launch);
        self.state.check_own()?;
        files.iter().for_each(FileServer::finish);
        let would_end = match &outcome {
            Ok(outcome) => matches!(outcome, Outcome::Finished { .. } | Outcome::Stopped(_)),
            Err(error) => error.means_guest_is_over(),
        };
        if !would_end {
            streams.sync_stdin().unwrap_or_else(say);
            outlet::leave_pipes(SHUTDOWN_SKEW);
        }
        let is_displaced = would_end && self.has_started && self.tenure.is_lost(&self.state, run);
        let outcome = if is_displaced { Err(Error::Displaced) } else { outcome };
        let has_never_run = match &outcome {
            Ok(Outcome::Stopped(_)) => !streams.has_command(),
            Ok(_) => false,
            Err(error) => error.means_guest_is_over() && !streams.has_command(),
        };
        if run.has_job && has_never_run {
            // If this cannot be saved, the root disk is kept although it need not be.
            let _ = self.state.set_holds_results(false);
        }
        if matches!(outcome, Ok(Outcome::Finished { .. })) {
            ending::note_last_view(&self.state);
        }
        // This hands the host the last bytes of its connections.
        drop(self.ports.lock().take());
        let Self { ref state, ref mut nodes, has_started, .. } = self;
        match outcome {
            Ok(Outcome::Finished { status, reported }) => self.finish(run, &streams, status, reported),
            Ok(Outcome::Stopped(status)) => {
                ending::end(state, nodes, status, Grounds::of(StopRequest::pending(state))).map(|()| status)
            }
            Ok(Outcome::Detached(status)) => {
                events::record(state, &Event::Detached);
                if owes_client && status == signal_status(SIGHUP) {
                    detach::start_background_client(state)?;
                }
                say(format_args!("the guest runs on: `spanvm attach --state {}`", state.path().display()));
                Ok(status)
            }
            Ok(Outcome::Suspended) => {
                suspend::settle(state, run, nodes)?;
                say(format_args!(
                    "the guest is suspended: `spanvm resume --state {}`",
                    state.path().display()
                ));
                Ok(suspend::SUSPENDED)
            }
            Ok(Outcome::HandedOver) => {
                detach::start_background_client(state)?;
                let path = state.path().display();
                writeln!(io::stdout(), "{path}").map(|()| 0).map_err(|reason| {
                    Error::host("print the state folder")(reason)
                        .with_advice(format!("the job runs on in {path}"))
                })
            }
            Err(error) if error.means_guest_is_over() || !has_started => ending::fail(state, nodes, error),
            Err(error @ (Error::Displaced | Error::InDoubt(_))) => {
                events::record(state, &Event::Failed { error: error.to_string() });
                Err(error)
            }
            // Trouble here, such as a full disk, is no reason to throw away days of the guest's work.
            Err(error) => {
                events::record(state, &Event::Failed { error: error.to_string() });
                say(format_args!(
                    "the guest waits: mend this, and `spanvm attach --state {}`",
                    state.path().display()
                ));
                Err(error)
            }
        }
    }

    /// Ends a run whose guest has done its work. The root disk is freed only if the job has succeeded and left nothing there to want.
    fn finish(&mut self, run: &Run, streams: &Streams, status: u8, reported: u8) -> Result<u8, Error> {
        streams.tell_remarks();
        streams.give_back_stdin().unwrap_or_else(say);
        let shortfall = streams.shortfall().inspect(|shortfall| say(shortfall));
        let outlets = Outlets {
            has_out: streams.has_out(),
            has_other: run.disk.is_some() || Job::has_workdir(&self.state.streams().join("job")),
        };
        let verdict = remains::judge(&self.state, outlets);
        let summary = summary::give(&self.state, run);
        let has_gap = crate::streams::tell_of_unread(|name| crate::streams::outlet_record(&self.state, name));
        // Whoever attaches to a detached job learns only what is on record.
        let has_failed = summary.is_err() || has_gap || verdict == Verdict::Fail;
        let status = if has_failed && status == 0 { ending::OWN_ERROR } else { status };
        let is_kept_unsynced = shortfall == Some(Shortfall::Undelivered) || verdict != Verdict::Free;
        if run.has_job && status == 0 && shortfall.is_none() && verdict == Verdict::Free {
            // If this cannot be saved, the root disk is kept although it need not be.
            let _ = self.state.set_holds_results(false);
        } else if run.has_job && (status != reported || is_kept_unsynced) {
            self.wait_for_power_off(run, streams);
        }
        ending::end(&self.state, &mut self.nodes, status, Grounds::Proof).and(summary).map(|()| status)
    }

    fn wait_for_outcome(
        &mut self,
        run: &Run,
        follower: Follower,
        launch: Option<Launch>,
    ) -> Result<Outcome, Error> {
        let is_new = launch.is_some();
        self.has_started = !is_new;
        let stdin = self.takes_stdin.then(|| follower.streams().claim_stdin(self.other_stdin)).transpose()?;
        let painter = Painter::start(&self.state);
        if let Some(launch) = launch {
            let (state, run, notifier) = (self.state.clone(), run.clone(), self.notifier.clone());
            thread::spawn(move || {
                notifier.send(launch.load(&state, &run).map_or_else(Notice::Failed, Notice::Loaded))
            });
            let mut has_hung_up = false;
            loop {
                match self.inbox.recv().expect("this client holds a sender") {
                    Notice::Loaded(loaded) => break loaded.start(&self.state)?,
                    Notice::Signal(SIGHUP) => has_hung_up = true,
                    Notice::Signal(signal) => return Ok(Outcome::Stopped(signal_status(signal))),
                    Notice::Failed(error) => return Err(error),
                    _ => unreachable!("a guest that has not started has no streams"),
                }
            }
            if has_hung_up {
                // The writer of stdin may have died of it before it was watched.
                stdin::doubt_writer(&self.state)?;
                return Ok(Outcome::Detached(signal_status(SIGHUP)));
            }
        }
        self.has_started = true;
        // A console has the whole screen.
        let _painter = run.has_job.then_some(painter);
        let raw = if run.has_job || !self.takes_stdin {
            None
        } else {
            RawTerminal::enter().map_err(Error::host("set the terminal"))?
        };
        if raw.is_some() && run.has_image() {
            window::follow(&self.state, is_new)?;
        }
        let streams = follower.streams();
        stdin.into_iter().flatten().for_each(|stdin| streams.clone().read_stdin(stdin));
        self.follow(follower);
        self.wait_for_end(run, streams, is_new && run.detached)
    }

    fn wait_for_end(&mut self, run: &Run, streams: Arc<Streams>, hands_over: bool) -> Result<Outcome, Error> {
        let state = self.state.clone();
        let mut stopping = Stopping::new(&state, run, streams.clone());
        let mut boot = kernel_log::BootWatch::new(state.console_log());
        loop {
            let notice = self.inbox.recv_timeout(WATCH_INTERVAL).ok();
            state.check_own()?;
            let lost = || {
                let checks = self.check_local_nodes(run, &streams).and_then(|()| boot.check());
                checks.err().map(Notice::Failed)
            };
            if matches!(notice, Some(Notice::Signal(_) | Notice::Failed(Error::Suspended(_)))) {
                // A full disk must not keep the signal from the job.
                streams.doubt_end_of_input().unwrap_or_else(|error| say(error.with_advice(CUT_INPUT.into())));
            }
            match (notice.or_else(lost), stopping.status_if_cut_short()) {
                (None | Some(Notice::Finished(_)), None) if hands_over && streams.has_job_started() => {
                    return boot.check().map(|()| Outcome::HandedOver);
                }
                (Some(Notice::Finished(status)), _) => {
                    boot.check()?;
                    return Ok(Outcome::Finished {
                        status: self.wait_for_callers(stopping.status(status)),
                        reported: status,
                    });
                }
                (Some(Notice::Signal(SIGHUP)), _) => return Ok(Outcome::Detached(signal_status(SIGHUP))),
                (Some(Notice::Signal(signal)), _) => {
                    if stopping.handle_signal(signal)? {
                        return Ok(Outcome::Detached(signal_status(signal)));
                    }
                }
                (Some(Notice::Stop(StopRequest { signal, .. })), _) => {
                    stopping.handle_order(signal, signal_status(signal))?
                }
                (Some(Notice::PipeClosed(consent)), _) => stopping.handle_closed_pipe(consent),
                (Some(Notice::ReaderGone(stream)), _) => stopping.handle_reader_gone(stream)?,
                (Some(Notice::Escape(Escape::Stop)), _) => stopping.handle_order(SIGTERM, 0)?,
                (Some(Notice::Escape(Escape::Detach)), _) => return Ok(Outcome::Detached(0)),
                (Some(Notice::Failed(error @ Error::StoppedElsewhere)), _) => {
                    say(error);
                    return Ok(Outcome::Stopped(signal_status(SIGTERM)));
                }
                (Some(Notice::Failed(Error::Suspended(_))), _) => return Ok(Outcome::Suspended),
                // The guest was to end anyway.
                (
                    Some(Notice::Failed(Error::AllNodesLost | Error::Lost(_) | Error::Unprotected(_))),
                    Some(status),
                ) => {
                    return Ok(Outcome::Stopped(status));
                }
                (Some(Notice::Failed(error)), _) => return Err(error),
                (Some(Notice::Loaded(_)), _) => unreachable!("a guest is loaded once"),
                (None, _) => {}
            }
            streams.tell_remarks();
            reach::answer_if_asked(&state, run);
            StopRequest::pending(&state).map_or(Ok(()), |request| stopping.handle_request(request))?;
            stopping.release_signal()?;
            if let Some(status) = stopping.poll() {
                return Ok(Outcome::Stopped(status));
            }
        }
    }

    /// A guest that takes its job for a success syncs its root disk only as it powers off.
    fn wait_for_power_off(&mut self, run: &Run, streams: &Streams) {
        let is_forced =
            |state: &StateFolder| StopRequest::pending(state).is_some_and(|request| request.force);
        while self.following.as_ref().is_some_and(|thread| !thread.is_finished()) {
            let is_signalled = matches!(self.inbox.recv_timeout(WATCH_INTERVAL), Ok(Notice::Signal(_)));
            if is_signalled || is_forced(&self.state) || self.check_local_nodes(run, streams).is_err() {
                break;
            }
        }
    }

    /// Returns the run's status, which is no success if a caller of a forwarded port is left without its last bytes.
    fn wait_for_callers(&self, status: u8) -> u8 {
        let owed_bytes = || self.ports.lock().as_ref().map_or(0, Forwarder::owed_bytes);
        let (mut least, mut deadline) = (usize::MAX, Instant::now());
        while let owed @ 1.. = owed_bytes() {
            if owed < least {
                (least, deadline) = (owed, Instant::now() + CALLERS_PATIENCE);
            }
            let notice = self.inbox.recv_timeout(WATCH_INTERVAL);
            if matches!(notice, Ok(Notice::Signal(_))) || Instant::now() > deadline {
                say("a caller of a forwarded port has not taken the end of what it was sent");
                return if status == 0 { ending::OWN_ERROR } else { status };
            }
        }
        status
    }

    fn follow(&mut self, follower: Follower) {
        let (notifier, streams, log) = (self.notifier.clone(), follower.streams(), self.state.console_log());
        let has_job = streams.has_job();
        self.following = Some(thread::spawn(move || {
            // A job that ended has said so before this.
            notifier.send(match follower.follow() {
                Ok(Halt::DiskFailed) => Notice::Failed(Error::DiskFailed),
                Ok(_) if has_job => Notice::Failed(halted_early(&log)),
                Ok(halt) => match kernel_log::BootWatch::new(log).check() {
                    Ok(()) => Notice::Finished(halt.exit_status()),
                    Err(error) => Notice::Failed(error),
                },
                Err(error) => Notice::Failed(error),
            });
        }));
    }

    /// On this machine a dead node can be told from a silent one, so there is no need to wait for it.
    fn check_local_nodes(&mut self, run: &Run, streams: &Streams) -> Result<(), Error> {
        if !run.is_local() || streams.is_suspended() {
            return Ok(());
        }
        self.nodes.reap();
        // A folder that cannot be read says nothing about its nodes.
        let (roster, Ok(live)) = (self.state.roster(), self.state.census()) else { return Ok(()) };
        let dead = roster.members().find(|member| !live.iter().any(|node| node.id == member.id));
        match dead {
            Some(member) if !roster.protect => Err(Error::Unprotected(member.id)),
            Some(_) if live.is_empty() => Snapshot::exists(&self.state, run, true)?
                .then(|| streams.handle_suspension())
                .ok_or(Error::AllNodesLost),
            _ => Ok(()),
        }
    }
}

fn halted_early(log: &Path) -> Error {
    if let Some(most) = kernel_log::usable_vcpus_in(log) {
        return Error::KernelDropsVcpus(most);
    }
    match kernel_log::panic_in(log) {
        Some(quote) => Error::Panicked { quote, log: log.to_owned() },
        None => Error::HaltedEarly(log.to_owned()),
    }
}
