//! The duties of a guest's client.
//!
//! The work is done by other threads, any of which may be blocked on a node, a pipe or a terminal. The main
//! thread only waits for their notices, so a signal is always heard.

use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use spanvm_board::Halt;
use spanvm_control::{GuestState, SHUTDOWN_SKEW};
use spanvm_forward::{ForwardError, Forwarder, Servers};
use spanvm_job::{Job, Outlets};

use super::launch::{Launch, Loaded};
use crate::cluster::local::LocalNodes;
use crate::cluster::report::{FROZEN, Survey, status};
use crate::cluster::saved::Snapshot;
use crate::cluster::shutdown::HeldSignal;
use crate::cluster::target::Target;
use crate::cluster::tenure::Tenure;
use crate::cluster::visit::Visit;
use crate::cluster::{reach, window};
use crate::host::progress::Painter;
use crate::host::terminal::{Escape, RawTerminal};
use crate::host::waiting::Stopwatch;
use crate::lifecycle::{Duty, Event};
use crate::record::run::{Run, Stage, StopRequest};
use crate::recovery::{memory_files, remains};
use crate::streams::carrier::Streams;
use crate::streams::follower::{Follower, Ports};
use crate::streams::host_files::FileServer;
use crate::streams::kernel_log::{self, BootWatch};
use crate::streams::notice::{Notice, Notifier};
use crate::streams::session::Outbound;
use crate::streams::stdin::{self, OtherStdin, Stdin};
use crate::watch::samples::Samples;
use crate::watch::summary;
use crate::{Error, StateFolder, Subject, outlet, say};

/// How often the client looks whether its local nodes still exist.
const WATCH_INTERVAL: Duration = Duration::from_millis(250);
/// How often a client that is stopping the guest asks whether that waits for room.
const ROOM_INTERVAL: Duration = Duration::from_secs(3);
/// How long the callers of forwarded ports may take none of their last bytes, once the guest has ended.
const CALLERS_PATIENCE: Duration = Duration::from_secs(60);
const CUT_INPUT: &str = "the job's standard input may have been cut short, and no later client will know";

pub(super) struct Attendance {
    /// A new guest, until its loading begins.
    pub launch: Option<Launch>,
    loading: Option<JoinHandle<Result<Loaded, Error>>>,
    loaded: Option<Loaded>,
    is_new: bool,
    streams: Arc<Streams>,
    files: Option<FileServer>,
    ports: Ports,
    tenure: Arc<Tenure>,
    /// `None` if this client reads no stdin.
    other_stdin: Option<OtherStdin>,
    stdin: Option<Stdin>,
    follower: Option<Follower>,
    /// The thread that follows the guest until it halts.
    following: Option<JoinHandle<()>>,
    /// The thread that fetches `/dev/shm`.
    saving: Option<JoinHandle<Result<(), Error>>>,
    painter: Option<Painter>,
    terminal: Option<RawTerminal>,
    boot: BootWatch,
    samples: Samples,
    held: Option<HeldSignal>,
    /// The threads whose [pipes have closed](crate::streams::pipe_end), and which wait behind that signal.
    closed_pipes: Vec<Sender<()>>,
    /// Where the follower waits while the guest is resumed from its logs.
    resuming: Option<Sender<bool>>,
    /// Asks a guest with no job to power off, and ends only if it cannot.
    power_button: Option<JoinHandle<()>>,
    /// For how long this client has been awake, and has not heard that the guest runs.
    unheard: Stopwatch,
    /// How long ago it last asked whether the guest waits for room.
    unasked: Stopwatch,
    notifier: Notifier,
    inbox: Receiver<Notice>,
}

impl Attendance {
    /// Opens the streams and, for a client that reads stdin, the forwarded ports.
    pub fn open(
        state: &StateFolder,
        run: &Run,
        job: Option<Job>,
        other_stdin: Option<OtherStdin>,
        notifier: Notifier,
        inbox: Receiver<Notice>,
    ) -> Result<Self, Error> {
        spanvm_capacity::allow_many_files();
        let is_new = run.stage == Stage::Loading;
        let (streams, sinks) = Streams::open(state, job, run.detached, notifier.clone())?;
        let files = FileServer::start(state, run, notifier.clone())?;
        let outbound = Outbound::new(streams.clone(), files.clone(), notifier.clone());
        let on_taken = |port, error| {
            if is_new {
                return Err(ForwardError::Listen(port, error));
            }
            say(format_args!(
                "127.0.0.1:{port} does not lead to the guest until it can be listened on: {error}"
            ));
            Ok(())
        };
        let (forwards, to_guest) =
            (if other_stdin.is_some() { &run.forwards[..] } else { &[] }, outbound.clone());
        let send = move |frame: &[u8]| to_guest.send_frame(frame.to_vec());
        let servers = Servers::new(&run.reaches, |server, error| {
            say(format_args!("the guest cannot reach {server}: {error}"))
        });
        let forwarder =
            Forwarder::attend(forwards, servers, &state.streams().join("forwarded"), on_taken, send)?;
        let ports = Ports::new(Some(forwarder).into());
        let tenure = Arc::new(if is_new { Tenure::first() } else { Tenure::later() });
        let follower =
            Follower::new(state.clone(), run.clone(), tenure.clone(), outbound, sinks, ports.clone())?;
        Ok(Self {
            launch: None,
            loading: None,
            loaded: None,
            is_new,
            streams,
            files,
            ports,
            tenure,
            other_stdin,
            stdin: None,
            follower: Some(follower),
            following: None,
            saving: None,
            painter: None,
            terminal: None,
            boot: BootWatch::new(state.console_log()),
            samples: Samples::default(),
            held: None,
            closed_pipes: Vec::new(),
            resuming: None,
            power_button: None,
            unheard: Stopwatch::start(),
            unasked: Stopwatch::start(),
            notifier,
            inbox,
        })
    }

    pub fn take(
        &mut self,
        duty: Duty,
        state: &mut StateFolder,
        nodes: &mut LocalNodes,
        run: &Run,
    ) -> Result<Event, Error> {
        let (streams, answer) = (&self.streams, |answer| Ok(Event::Answer(answer)));
        match duty {
            Duty::Begin => {
                state.bind_to(run.id);
                self.stdin = self.other_stdin.map_or(Ok(None), |other| streams.claim_stdin(other))?;
                let subject = Subject::State(state.clone());
                self.painter = Some(Painter::start(move || Some(status(&subject).ok()?.repair?.bytes_left)));
            }
            Duty::Load => {
                let (state, run, notifier) = (state.clone(), run.clone(), self.notifier.clone());
                let launch = self.launch.take().expect("a new guest has nodes");
                self.loading = Some(thread::spawn(move || {
                    let loaded = launch.load(&state, &run);
                    notifier.send(Notice::Loaded);
                    loaded
                }));
            }
            Duty::AwaitLoad => return self.hear(self.inbox.recv().expect("this client holds a sender")),
            Duty::SwitchOn => self.loaded.take().expect("the guest has been loaded").start()?,
            Duty::DoubtWriter => stdin::doubt_writer(state)?,
            Duty::Follow => self.follow(state, run)?,
            Duty::Wait => return self.wait(state, nodes, run),
            Duty::FollowOn(does) => self.resuming.take().into_iter().for_each(|it| _ = it.send(does)),
            Duty::Poll => {
                streams.tell_remarks();
                reach::answer_if_asked(state, run);
                return Ok(StopRequest::pending(state).map_or(Event::Done, Event::Request));
            }
            Duty::Hold(signal) => {
                self.held = HeldSignal::hold(signal, state, run);
                return answer(self.held.is_some());
            }
            Duty::AskToEnd(signal) => self.ask_to_end(signal, state, run)?,
            Duty::CloseOutput(stream) => _ = streams.stop_job(signal_hook::consts::SIGPIPE, Some(stream))?,
            Duty::AwaitCallers => return answer(self.await_callers()),
            Duty::StopFollowing => {
                (self.terminal, self.painter, self.stdin, self.follower) = (None, None, None, None);
                state.check_own()?;
            }
            Duty::StopServing => self.files.iter().for_each(FileServer::finish),
            Duty::Leave => {
                streams.sync_stdin().unwrap_or_else(say);
                outlet::leave_pipes(SHUTDOWN_SKEW);
            }
            Duty::ClosePorts => drop(self.ports.lock().take()),
            Duty::Judge => {
                streams.tell_remarks();
                streams.give_back_stdin().unwrap_or_else(say);
                let shortfall = streams.shortfall().inspect(|shortfall| say(shortfall));
                let has_other = run.disk.is_some() || Job::has_workdir(&state.job());
                let verdict = remains::judge(state, run, Outlets { has_out: streams.has_out(), has_other });
                return Ok(Event::Results(shortfall, verdict));
            }
            Duty::SaveMemoryFiles => return self.save_memory_files(state, nodes, run),
            Duty::GiveSummary => summary::give(state, run, &self.samples)?,
            Duty::AwaitPowerOff => {
                streams.release_memory();
                self.wait_while(|| is_at_work(&self.following), state, nodes, run)
            }
            Duty::HasCommand => return answer(streams.has_command()),
            Duty::HasJobStarted => return answer(streams.has_job_started()),
            Duty::IsShutdown => return answer(self.held.as_ref().is_some_and(HeldSignal::is_shutdown)),
            Duty::IsSignalDue => return answer(self.held.as_ref().is_some_and(HeldSignal::is_due)),
            Duty::IsTold => return answer(streams.has_command() || is_at_work(&self.power_button)),
            Duty::IsStuck => return answer(self.is_frozen(state, run) || self.is_stranded(state, run)),
            Duty::IsDisplaced => return answer(self.tenure.is_lost(state, run)),
            Duty::HasDroppedOutput => return answer(streams.has_dropped_output()),
            Duty::MayHaveCutInput => return answer(streams.may_have_cut_input()),
        }
        Ok(Event::Done)
    }

    fn follow(&mut self, state: &StateFolder, run: &Run) -> Result<(), Error> {
        if !run.has_job {
            // A console has the whole screen.
            self.painter = None;
            if self.other_stdin.is_some() {
                self.terminal = RawTerminal::enter().map_err(Error::host("set the terminal"))?;
            }
        }
        if self.terminal.is_some() && run.has_image() {
            window::follow(state, self.is_new)?;
        }
        self.stdin.take().into_iter().for_each(|stdin| self.streams.clone().read_stdin(stdin));
        self.samples = summary::sample(state, run);
        let follower = self.follower.take().expect("a guest is followed once");
        let (notifier, log, has_job) = (self.notifier.clone(), state.console_log(), run.has_job);
        self.following = Some(thread::spawn(move || {
            // A job that ended has said so before this.
            notifier.send(match follower.follow() {
                Ok(Halt::DiskFailed) => Notice::Failed(Error::DiskFailed),
                Ok(_) if has_job => Notice::Failed(halted_early(&log)),
                Ok(halt) => Notice::Finished(halt.exit_status()),
                Err(error) => Notice::Failed(error),
            });
        }));
        (self.unheard, self.unasked) = (Stopwatch::start(), Stopwatch::start());
        Ok(())
    }

    fn wait(&mut self, state: &StateFolder, nodes: &mut LocalNodes, run: &Run) -> Result<Event, Error> {
        if self.held.is_none() {
            self.closed_pipes.drain(..).for_each(|consent| _ = consent.send(()));
        }
        let notice = self.inbox.recv_timeout(WATCH_INTERVAL).ok();
        state.check_own()?;
        if self.streams.take_sign_of_life() {
            self.unheard = Stopwatch::start();
        }
        // It counts only the time for which it is looked at.
        self.unheard.read();
        if matches!(notice, Some(Notice::Signal(_) | Notice::Failed(Error::Suspended(_)))) {
            // A full disk must not keep the signal from the job.
            self.streams
                .doubt_end_of_input()
                .unwrap_or_else(|error| say(error.with_advice(CUT_INPUT.into())));
        }
        match notice {
            Some(notice) => self.hear(notice),
            None => self
                .check_local_nodes(state, nodes, run)
                .and_then(|()| self.boot.check())
                .map(|()| Event::Done),
        }
    }

    fn hear(&mut self, notice: Notice) -> Result<Event, Error> {
        Ok(match notice {
            Notice::Loaded => {
                let loading = self.loading.take().expect("a guest is loaded once");
                self.loaded = Some(loading.join().expect("a panic ends the process")?);
                Event::Loaded
            }
            Notice::Signal(signal) => Event::Signal(signal),
            Notice::Escape(Escape::Stop) => Event::StopKey,
            Notice::Escape(Escape::Detach) => Event::DetachKey,
            Notice::Finished(status) => self.boot.check().map(|()| Event::Finished(status))?,
            Notice::PipeClosed(consent) => {
                self.closed_pipes.push(consent);
                Event::Done
            }
            Notice::ReaderGone(stream) => Event::ReaderGone(stream),
            Notice::NodesBack(follower) => {
                self.resuming = Some(follower);
                Event::NodesBack
            }
            Notice::Failed(error) => return Err(error),
        })
    }

    fn ask_to_end(&mut self, signal: i32, state: &StateFolder, run: &Run) -> Result<(), Error> {
        self.held = None;
        let subject = Subject::State(state.clone());
        if !run.has_job && run.has_work_to_save() {
            let (target, patience) =
                (Target::find(&subject)?, Duration::from_secs(run.grace_s.max(1).into()));
            self.power_button = Some(thread::spawn(move || press_power_button(&target, patience)));
        }
        if !self.streams.stop_job(signal, None)? && self.streams.has_dropped_output() {
            thread::spawn(move || Visit::open(&Target::find(&subject)?, None)?.signal_job(signal));
        }
        Ok(())
    }

    /// The thread that hears of the guest may itself be held up, so the nodes have the last word.
    fn is_frozen(&mut self, state: &StateFolder, run: &Run) -> bool {
        let runs = |survey: Survey| survey.best.is_some_and(|status| status.state == GuestState::Running);
        self.unheard.has_lapped(FROZEN) && !Survey::of(state, run).is_ok_and(runs)
    }

    fn is_stranded(&mut self, state: &StateFolder, run: &Run) -> bool {
        self.unasked.has_lapped(ROOM_INTERVAL)
            && Survey::of(state, run).is_ok_and(|survey| survey.is_stranded())
    }

    fn save_memory_files(
        &mut self,
        state: &StateFolder,
        nodes: &mut LocalNodes,
        run: &Run,
    ) -> Result<Event, Error> {
        if self.saving.is_none() {
            if !Job::has_files_in_memory(&state.job()) || memory_files::are_saved(state) {
                return Ok(Event::Done);
            }
            let folder = state.clone();
            self.saving = Some(thread::spawn(move || memory_files::save(&folder)));
        }
        loop {
            if let Some(saving) = self.saving.take_if(|it| it.is_finished()) {
                return saving.join().expect("a panic ends the process").map(|()| Event::Done);
            } else if StopRequest::pending(state).is_some_and(|request| request.force) {
                return Err(Error::Ended);
            }
            self.check_local_nodes(state, nodes, run)?;
            if let Ok(notice @ (Notice::Signal(_) | Notice::NodesBack(_) | Notice::Failed(_))) =
                self.inbox.recv_timeout(WATCH_INTERVAL)
            {
                return self.hear(notice);
            }
        }
    }

    /// Gives up at a signal, or when the guest is ended by force or dies.
    fn wait_while(&self, goes_on: impl Fn() -> bool, state: &StateFolder, nodes: &mut LocalNodes, run: &Run) {
        while goes_on()
            && !self.is_signalled()
            && !StopRequest::pending(state).is_some_and(|request| request.force)
            && self.check_local_nodes(state, nodes, run).is_ok()
        {}
    }

    fn await_callers(&self) -> bool {
        let owed_bytes = || self.ports.lock().as_ref().map_or(0, Forwarder::owed_bytes);
        let (mut least, mut deadline) = (usize::MAX, Instant::now());
        while let owed @ 1.. = owed_bytes() {
            if owed < least {
                (least, deadline) = (owed, Instant::now() + CALLERS_PATIENCE);
            }
            if self.is_signalled() || Instant::now() > deadline {
                say("a caller of a forwarded port, or a server, has not taken the end of what it was sent");
                return false;
            }
        }
        true
    }

    /// Waits a moment. Once the guest has finished, no other notice matters.
    fn is_signalled(&self) -> bool {
        matches!(self.inbox.recv_timeout(WATCH_INTERVAL), Ok(Notice::Signal(_)))
    }

    /// On this machine a dead node can be told from a silent one, so there is no need to wait for it.
    fn check_local_nodes(&self, state: &StateFolder, nodes: &mut LocalNodes, run: &Run) -> Result<(), Error> {
        if !run.is_local() || self.streams.is_suspended() {
            return Ok(());
        }
        nodes.reap();
        // A folder that cannot be read says nothing about its nodes.
        let (roster, Ok(live)) = (state.roster(), state.census()) else { return Ok(()) };
        let dead = roster.members().find(|member| !live.iter().any(|node| node.id == member.id));
        match dead {
            Some(member) if !roster.protect => Err(Error::Unprotected(member.id)),
            Some(_) if live.is_empty() => Snapshot::exists(state, run, true)?
                .then(|| self.streams.handle_suspension())
                .ok_or(Error::AllNodesLost),
            _ => Ok(()),
        }
    }
}

fn is_at_work(thread: &Option<JoinHandle<()>>) -> bool {
    thread.as_ref().is_some_and(|thread| !thread.is_finished())
}

/// The guest may well go down before it has answered.
fn press_power_button(target: &Target, patience: Duration) {
    if Visit::open(target, Some(patience)).map(|visit| drop(visit.stop_guest())).is_ok() {
        loop {
            thread::park();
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
