//! The model's driver. Each step does what its description promises, and a step that would lose something says so.

use std::io;
use std::time::Duration;

use rand::Rng;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use spanvm_board::StreamId;
use spanvm_job::Verdict;
use spanvm_units::ViewId;

use super::world::{Follower, Guest, Stored, World};
use crate::Error;
use crate::lifecycle::step::{Duty, Event, Question, Roll, Step};
use crate::record::run::{Digest, Run, Stage, StopRequest};

pub fn trouble() -> Error {
    Error::host("use the disk")(io::Error::from(io::ErrorKind::StorageFull))
}

/// Whether the real driver can fail at a step, other than for what the model knows.
pub fn can_fail(step: &Step) -> bool {
    use Duty::*;
    match step {
        Step::Ask(question) => !matches!(
            question,
            Question::HasClient | Question::HasNodesElsewhere | Question::IsForced | Question::HasGap
        ),
        Step::Attend(duty) => matches!(
            duty,
            Begin
                | AwaitLoad
                | DoubtWriter
                | Follow
                | Wait
                | AskToEnd(_)
                | CloseOutput(_)
                | StopFollowing
                | SaveMemoryFiles
                | GiveSummary
        ),
        step => !matches!(
            step,
            Step::Advise
                | Step::KillLocalNodes
                | Step::Dismiss { .. }
                | Step::FindUnreached
                | Step::Discard
                | Step::GoOn
        ),
    }
}

impl World {
    pub fn take(&mut self, step: &Step, run: &Run) -> Result<Event, Error> {
        let (answer, is_local) = (|answer| Ok(Event::Answer(answer)), run.is_local());
        let is_behind = self.witness > Some(self.stored.view.max(self.folder.view));
        match step {
            Step::Ask(question) => return self.answer(question, run).map(Event::Answer),
            Step::Attend(duty) => return self.attend(*duty, run),
            Step::Read => {
                return self
                    .folder
                    .record
                    .clone()
                    .map(|run| Event::Record(run.into()))
                    .ok_or(Error::NoRun("".into()));
            }
            Step::Create | Step::Save => self.folder.record = Some(run.clone()),
            Step::SetAside => self.is_aside = true,
            Step::Clear | Step::RemoveFolder => {
                if is_local && !self.is_aside {
                    self.require(self.guest == Guest::Gone, "nodes are orphaned");
                    self.discard();
                }
                self.folder.record = None;
            }
            Step::Advise => return Ok(Event::Text(String::new())),
            Step::ReadView | Step::FindHaltedView => return Ok(Event::View(Some(ViewId(self.folder.view)))),
            Step::StartNodes if is_local => self.guest = Guest::Loaded,
            Step::DoubtCopiedStreams => self.folder.is_in_doubt |= std::mem::take(&mut self.folder.is_copy),

            Step::RefuseCopy if is_local && self.guest == Guest::Gone && is_behind => {
                return Err(Error::LeftBehind { record: "".into() });
            }
            Step::CheckGeneration if is_behind => return Err(Error::LeftBehind { record: "".into() }),
            Step::CheckReach if self.is_cut_off => return Err(Error::InDoubt("".into())),
            Step::CallRoll => {
                let (is_enough, has_member) = (!self.is_cut_off, self.has_member());
                let halted_view = has_member.then_some(ViewId(self.stored.view));
                self.is_cut_off |= !is_local && self.one_in(12);
                return Ok(Event::Roll(Roll { is_enough, has_member, halted_view, other_build: None }));
            }
            Step::Dismiss { .. } | Step::Discard if self.is_cut_off => return answer(false),
            Step::Dismiss { .. } => {
                self.end_guest();
                self.was_stopped = true;
                return answer(true);
            }
            Step::KillLocalNodes if is_local => self.end_guest(),

            Step::WriteBack(_) | Step::Export(..)
                if self.is_cut_off || self.stored.replicas != Some(self.moment) =>
            {
                return Err(Error::NoReplica);
            }
            Step::WriteBack(_) if self.user.has_changed_disk => {
                return Err(Error::DiskChanged { disk: "".into(), folder: "".into() });
            }
            Step::WriteBack(_) => {
                self.file = self.moment;
                return Ok(Event::Written(None));
            }
            Step::DigestDisk => return Ok(Event::Digest(Digest(self.file.into()))),
            Step::FindUnreached => {
                return Ok(Event::Unreached(Vec::from_iter(self.is_cut_off.then(|| ([0; 4], 0).into()))));
            }
            Step::Discard | Step::DiscardLocal => self.discard(),

            Step::FindSnapshot if !self.offers_snapshot() => return Err(Error::NoSnapshot),
            Step::AwaitSnapshot if self.guest == Guest::Running && !self.is_cut_off => return answer(false),
            Step::AwaitSnapshot => {
                return self.offers_snapshot().then_some(Event::Answer(true)).ok_or(Error::NoSnapshot);
            }
            Step::ReleaseNodes if self.is_cut_off => return answer(true),
            Step::ReleaseNodes if self.guest == Guest::Running && !is_local => return answer(false),
            Step::ReleaseNodes => {
                self.end_guest();
                return answer(true);
            }
            Step::SyncStreams => self.folder.is_unsynced = false,
            Step::LoadShares => self.guest = Guest::Loaded,
            Step::NoteNextView => {
                self.folder.view = self.folder.view.max(self.stored.view) + 1;
                (self.witness, self.folder.lacks_original) = (Some(self.folder.view), false);
            }
            Step::GoOn => {
                self.require(self.has_fresh_snapshot(), "a stale copy is resumed");
                (self.guest, self.stored.view, self.was_stopped) = (Guest::Running, self.folder.view, false);
                (self.exit_status, self.is_signalled) = (None, false);
            }
            _ => {}
        }
        Ok(Event::Done)
    }

    fn has_member(&self) -> bool {
        matches!(self.guest, Guest::Running | Guest::Saved) && !self.is_cut_off
    }

    fn answer(&mut self, question: &Question, run: &Run) -> Result<bool, Error> {
        Ok(match question {
            Question::HasClient => false,
            Question::HasKeys => true,
            Question::HasLocalNodes => self.guest != Guest::Gone,
            Question::HasNodesElsewhere => !run.is_local() && self.folder.view > 0,
            Question::HasStarted if self.is_cut_off && self.folder.view > 0 => {
                return Err(Error::InDoubt("".into()));
            }
            Question::HasStarted => {
                self.has_member() || self.stored.replicas > Some(0) || self.offers_snapshot()
            }
            Question::HasMember => self.has_member(),
            // `status` asks the nodes only about a run that is under way.
            Question::Lives => run.stage == Stage::Started && (self.guest != Guest::Gone || self.is_cut_off),
            Question::Runs => run.stage == Stage::Started && self.is_at_work() && !self.is_cut_off,
            Question::IsSuspended => self.guest == Guest::Gone && self.offers_snapshot(),
            Question::MayHaveSnapshot => self.offers_snapshot(),
            Question::HasOriginal => {
                !self.folder.lacks_original
                    || self.witness.is_some_and(|view| view <= self.stored.snapshot_view)
            }
            Question::IsForced => self.user.has_forced,
            Question::HasUnreadLogs => run.detached,
            Question::HasGap => self.folder.has_gap,
            Question::IsOwnDisk(_) => self.random.random(),
        })
    }

    fn attend(&mut self, duty: Duty, run: &Run) -> Result<Event, Error> {
        Ok(Event::Answer(match duty {
            Duty::AwaitLoad if self.one_in(10) => return Ok(self.signal()),
            Duty::AwaitLoad => {
                (self.guest, self.folder.view, self.witness) = (Guest::Loaded, 1, Some(1));
                self.stored = Stored { view: 1, replicas: Some(0), ..Stored::default() };
                if self.one_in(6) {
                    self.back_up();
                }
                return Ok(Event::Loaded);
            }
            Duty::SwitchOn if self.one_in(20) => return Err(Error::CalledOff(String::new())),
            Duty::SwitchOn => {
                self.guest = Guest::Running;
                return Ok(Event::Done);
            }
            Duty::Wait => return self.wait(run),
            Duty::FollowOn(does) => {
                self.follower = if does { Follower::Following } else { Follower::HasGivenUp };
                return Ok(Event::Done);
            }
            Duty::Poll if self.one_in(20) => {
                let request = StopRequest { signal: SIGTERM, force: self.one_in(2) };
                (self.user.wants_an_end, self.user.has_forced) =
                    (true, self.user.has_forced || request.force);
                return Ok(Event::Request(request));
            }
            Duty::AskToEnd(_) | Duty::CloseOutput(_) => {
                self.is_signalled = true;
                return Ok(Event::Done);
            }
            Duty::Judge => {
                self.is_delivered = !self.leaves_work && self.exit_status == Some(0);
                return Ok(Event::Results(
                    None,
                    if self.leaves_work { Verdict::Keep } else { Verdict::Free },
                ));
            }
            Duty::Hold(signal) => signal == SIGTERM,
            Duty::IsSignalDue | Duty::IsShutdown => self.random.random(),
            Duty::AwaitCallers => !self.one_in(20),
            // Only a node can tell a client that the guest has not had its command.
            Duty::HasCommand | Duty::IsTold => self.moment > 0 || self.guest == Guest::Running,
            Duty::HasJobStarted => self.moment > 0,
            Duty::IsStuck => self.is_cut_off,
            Duty::IsDisplaced | Duty::MayHaveCutInput => false,
            Duty::HasDroppedOutput => self.folder.has_dropped,
            _ => return Ok(Event::Done),
        }))
    }

    fn signal(&mut self) -> Event {
        let signal = [SIGHUP, SIGHUP, SIGINT, SIGTERM][self.random.random_range(0..4)];
        self.user.wants_an_end |= signal != SIGHUP;
        Event::Signal(signal)
    }

    fn wait(&mut self, run: &Run) -> Result<Event, Error> {
        self.now += Duration::from_millis(self.random.random_range(0..400));
        self.require(self.follower != Follower::AwaitsAnswer, "the follower is left waiting");
        self.befall_nodes();
        if self.one_in(8) {
            return Ok(self.signal());
        } else if self.is_cut_off {
            return Ok(Event::Done);
        }
        match self.guest {
            Guest::Running => {}
            _ if self.was_stopped => return Err(Error::StoppedElsewhere),
            _ if self.offers_snapshot()
                && self.stored.was_cut
                && !run.is_local()
                && self.follower == Follower::Following =>
            {
                self.follower = Follower::AwaitsAnswer;
                return Ok(Event::NodesBack);
            }
            _ if self.offers_snapshot() => return Err(Error::Suspended("".into())),
            _ => return Err(Error::AllNodesLost),
        }
        self.work();
        if run.has_job && !run.detached {
            // An outlet that is in doubt says so, and from which byte it goes on.
            let from = self.folder.offset.max(self.acknowledged);
            let is_told = std::mem::take(&mut self.folder.is_in_doubt);
            self.require(is_told || from == self.user.seen, "output is lost or repeated in silence");
            (self.user.seen, self.folder.offset, self.folder.is_unsynced) = (self.moment, self.moment, true);
            self.acknowledged = self.random.random_range(self.acknowledged.min(self.moment)..=self.moment);
            if self.one_in(30) {
                (self.folder.has_dropped, self.user.lacks_output, self.user.wants_an_end) =
                    (true, true, true);
                return Ok(Event::ReaderGone(StreamId::Stdio));
            }
        }
        Ok(self.exit_status.map_or(Event::Done, Event::Finished))
    }

    fn end_guest(&mut self) {
        self.require(
            !self.is_at_work() || self.user.wants_an_end || self.moment == 0,
            "a guest is ended unasked",
        );
        self.guest = Guest::Gone;
    }

    fn discard(&mut self) {
        let is_wanted = self.has_fresh_snapshot() && !self.user.wants_an_end && !self.user.has_restored;
        self.require(!is_wanted, "a snapshot is thrown away");
        self.require(!self.has_only_results(), "results are thrown away");
        self.require(!self.has_only_disk(), "a disk is thrown away");
        (self.stored.replicas, self.stored.snapshot) = (None, None);
    }
}
