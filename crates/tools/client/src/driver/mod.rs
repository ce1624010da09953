//! The one place where the [machine](crate::lifecycle)'s steps are taken. It keeps what they open, and decides nothing.

mod attendance;
mod launch;
mod new_run;
mod restore;
pub(crate) mod turn;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::thread;
use std::time::Instant;

use signal_hook::iterator::Signals;
use spanvm_control::folder::Lock;
use spanvm_control::{GuestState, key_file};
use spanvm_disk::Export;
use spanvm_job::{Job, resolve};

pub(crate) use self::new_run::NewRun;
pub use self::new_run::{NodeOptions, RunOptions};
pub(crate) use self::restore::{leave, release};

use self::attendance::Attendance;
use self::restore::Restored;
use crate::cluster::dismissal::Dismissal;
use crate::cluster::local::LocalNodes;
use crate::cluster::report::{Survey, status};
use crate::cluster::saved::Snapshot;
use crate::cluster::{reach, replicas};
use crate::folder::generation::{self, Generation};
use crate::folder::{background, events, links};
use crate::lifecycle::{Command, Event, Lifecycle, Next, Question, Roll, Step};
use crate::record::run::{Digest, Run, StopRequest};
use crate::recovery::data_disk::{self, claim_disk};
use crate::recovery::{backup, evidence, memory_files, remains, rescue};
use crate::sizing::machine::DATA_SERIAL;
use crate::streams::carrier::{check_for_copy, tell_of_unread};
use crate::streams::host_files::pass_read_errors;
use crate::streams::notice::{Notice, Notifier};
use crate::streams::stdin::{self, OtherStdin};
use crate::{Error, StateFolder, Subject, say};

/// Whatever the steps have opened lasts until this is dropped, the folder's lock last.
pub(crate) struct Driver<'a> {
    state: StateFolder,
    nodes: LocalNodes,
    other_stdin: OtherStdin,
    pub new_run: Option<NewRun<'a>>,
    notifier: Notifier,
    inbox: Option<Receiver<Notice>>,
    job: Option<Job>,
    attendance: Option<Attendance>,
    /// The nodes whose folders are not in the state folder, as they were before the local ones were killed.
    elsewhere: BTreeSet<SocketAddr>,
    dismissal: Option<Dismissal>,
    snapshot: Option<Snapshot>,
    restored: Option<Restored>,
    disk: Option<Arc<File>>,
    lock: Option<Lock>,
}

impl Driver<'_> {
    pub fn new(state: &StateFolder, other_stdin: OtherStdin) -> Self {
        let (notifier, inbox) = Notifier::with_inbox();
        let (new_run, job, attendance, elsewhere, dismissal, snapshot, restored, disk, lock) =
            Default::default();
        let (state, nodes, inbox) = (state.clone(), LocalNodes::of(state), Some(inbox));
        Self {
            state,
            nodes,
            other_stdin,
            new_run,
            notifier,
            inbox,
            job,
            attendance,
            elsewhere,
            dismissal,
            snapshot,
            restored,
            disk,
            lock,
        }
    }

    /// For a command that may become the guest's client. Its signals are events from now on.
    pub fn heeding(self, mut signals: Signals) -> Self {
        // A client lives for weeks, and each failover gives it new threads.
        spanvm_memory::return_large_blocks();
        spanvm_memory::keep_spare_blocks(spanvm_board::MAX_FS_PENDING_BYTES * 2);
        let listener = self.notifier.clone();
        thread::spawn(move || signals.forever().for_each(|signal| listener.send(Notice::Signal(signal))));
        self
    }

    pub fn lock(&mut self) -> Result<(), Error> {
        self.state.lock().map(|lock| self.lock = Some(lock))
    }

    /// Returns the command's exit status.
    pub fn carry_out(&mut self, command: Command, run: Run) -> Result<u8, Error> {
        let mut lifecycle = Lifecycle::new(command, self.state.path().to_owned(), run, Instant::now());
        let mut event = Ok(Event::Done);
        loop {
            event = match lifecycle.handle(event, Instant::now()) {
                Next::Take(step, run) => self.take(step, &run),
                Next::Exit(status) => return status,
            };
        }
    }

    fn take(&mut self, step: Step, run: &Run) -> Result<Event, Error> {
        let Self { state, nodes, .. } = self;
        let disk = || run.disk.as_deref().expect("the run has a --disk");
        match step {
            Step::Ask(question) => return self.answer(question, run).map(Event::Answer),
            Step::Attend(duty) => return made(&mut self.attendance).take(duty, state, nodes, run),
            Step::Say(message) => say(message),
            Step::Log(entry) => events::record(state, &entry),

            Step::Lock => self.lock()?,
            Step::Read => return Ok(Event::Record(state.run()?.into())),
            Step::Create => state.save_run(run)?,
            Step::Save if self.lock.is_some() => state.replace_run(run)?,
            Step::Save => state.check_private().and_then(|()| state.replace_run(run))?,
            Step::Register => links::register(state, run),
            Step::Unregister => links::unregister(run),
            Step::SetAside => remains::set_aside(state, run)?,
            Step::Clear => state.clear(run)?,
            Step::RemoveFolder => state.remove()?,
            Step::ReleaseLogs => background::release_logs(state),
            Step::Advise => return Ok(Event::Text(remains::advice(state))),
            Step::ReadView => {
                let roster = state.roster();
                return Ok(Event::View((!roster.assignments.is_empty()).then_some(roster.view)));
            }
            Step::StartBackgroundClient => background::start_background_client(state)?,
            Step::PrintFolder => writeln!(io::stdout(), "{}", state.path().display())
                .map_err(Error::host("print the state folder"))?,

            Step::SetUp => self.job = made(&mut self.new_run).set_up(state, run)?,
            Step::StartNodes => {
                let new_run = self.new_run.take().expect("only a new run starts nodes");
                made(&mut self.attendance).launch = Some(new_run.start_nodes(nodes, run)?);
            }
            Step::ClaimDisk => self.disk = run.disk.as_deref().map_or(Ok(None), claim_disk)?,
            Step::OpenJob => self.job = Some(Job::resume(&state.job())?),
            Step::DoubtCopiedStreams => check_for_copy(state)?,
            Step::CheckStdin => stdin::check(state, made(&mut self.job), self.other_stdin)?,
            Step::OpenStreams { is_stop } => {
                let inbox = self.inbox.take().expect("the streams are opened once");
                let (job, stdin) = (self.job.take(), (!is_stop).then_some(self.other_stdin));
                self.attendance =
                    Some(Attendance::open(state, run, job, stdin, self.notifier.clone(), inbox)?);
            }
            Step::PassReadErrors => pass_read_errors(state)?,

            Step::RefuseCopy => backup::check_is_no_copy(state, run)?,
            Step::CheckReach => reach::check_reach(state, run)?,
            Step::CallRoll => {
                let nodes = self.dismissal.insert(Dismissal::of(state, run, self.elsewhere.clone())?);
                let (is_enough, has_member, halted_view) =
                    (nodes.is_enough(), nodes.has_member(), nodes.halted_view());
                return Ok(Event::Roll(Roll {
                    is_enough,
                    has_member,
                    halted_view,
                    other_build: nodes.take_other_build(),
                }));
            }
            Step::Rescue => rescue::rescue(state, run, made(&mut self.dismissal))?,
            Step::NoteView => state.advance_roster(made(&mut self.dismissal).roster())?,
            Step::Dismiss { names_the_silent } => {
                return Ok(Event::Answer(made(&mut self.dismissal).carry_out(run.is_lost, names_the_silent)));
            }
            Step::KillLocalNodes => nodes.kill(),

            Step::FindHaltedView => {
                let addresses = BTreeSet::from_iter(state.addresses(run));
                return Ok(Event::View(Dismissal::of(state, run, addresses)?.halted_view()));
            }
            Step::WriteBack(unchecked) => {
                return Ok(Event::Written(data_disk::write_back(state, run, disk(), unchecked)?.unread));
            }
            Step::Export(target, leniency) => {
                let _claim = claim_disk(&target)?;
                Export::remove_drafts(&target);
                evidence::export(state, run, DATA_SERIAL, &*target, leniency)?;
            }
            Step::DigestDisk => return Digest::of(disk()).map(Event::Digest),
            Step::RemoveDrafts => claim_disk(disk()).map(|_claim| Export::remove_drafts(disk()))?,
            Step::FindUnreached => return Ok(Event::Unreached(replicas::out_of_reach(state, run))),
            Step::Discard => {
                memory_files::discard(state);
                replicas::discard(state, run)
            }
            Step::DiscardLogs => replicas::discard_logs(state, run),
            Step::DiscardLocal => {
                state.nodes().iter().try_for_each(|node| spanvm_disk::discard(&node.0, run.id))?
            }

            Step::FindSnapshot => {
                self.snapshot = None;
                self.snapshot = Some(Snapshot::find(state, run)?);
            }
            Step::AwaitSnapshot => {
                self.snapshot = restore::await_snapshot(state, run)?;
                return Ok(Event::Answer(self.snapshot.is_some()));
            }
            Step::ReleaseNodes => {
                return restore::release_nodes(state, run, nodes, self.snapshot.as_ref()).map(Event::Answer);
            }
            Step::NoteSnapshot => restore::note_snapshot(state, run, made(&mut self.snapshot))?,
            Step::SyncStreams => state.sync_streams()?,
            Step::CheckDestinations => restore::check_destinations(state, run)?,
            Step::CheckGeneration => backup::check_generation(run, made(&mut self.snapshot).last_view)?,
            Step::CreateWitnesses => generation::create_files(state, run)?,
            Step::LoadShares => {
                let snapshot = made(&mut self.snapshot);
                *snapshot = snapshot.once_nodes_have_left(state, run)?;
                self.restored = Some(Restored::load(run, nodes, snapshot)?);
            }
            Step::NoteNextView => made(&mut self.restored).note(state, run, made(&mut self.snapshot))?,
            Step::GoOn => self.restored.take().expect("the shares have been read").go_on(run, nodes),
        }
        Ok(Event::Done)
    }

    fn answer(&mut self, question: Question, run: &Run) -> Result<bool, Error> {
        let state = &self.state;
        let report = || status(&Subject::State(state.clone()));
        Ok(match question {
            Question::HasClient => state.has_client(),
            Question::HasKeys => key_file(&run.keys).try_exists().map_err(Error::file("read", &run.keys))?,
            Question::HasLocalNodes => !state.census().map_err(Error::file("read", state.path()))?.is_empty(),
            Question::HasNodesElsewhere => {
                self.elsewhere = replicas::remote_nodes(state, run);
                !self.elsewhere.is_empty()
            }
            Question::HasStarted => backup::has_started(state, run)?,
            Question::HasMember => Survey::of(state, run)?.best.is_some(),
            Question::Lives => report()?.state != GuestState::Stopped,
            Question::Runs => !matches!(report()?.state, GuestState::Frozen | GuestState::Stopped),
            Question::IsSuspended => report()?.suspended,
            Question::MayHaveSnapshot => Snapshot::may_hold_guest(state, run)?,
            Question::HasOriginal => Generation::vouches_for(made(&mut self.snapshot).held.id, state, run)?,
            Question::IsForced => StopRequest::pending(state).is_some_and(|request| request.force),
            Question::HasUnreadLogs => background::has_unread_output(state, run)?,
            Question::HasGap => tell_of_unread(|name| state.outlet_record(name)),
            Question::IsOwnDisk(path) => Some(resolve(&path).map_err(Error::file("use", &path))?) == run.disk,
        })
    }
}

/// What an earlier step has made.
fn made<T>(part: &mut Option<T>) -> &mut T {
    part.as_mut().expect("the machine takes its steps in order")
}
