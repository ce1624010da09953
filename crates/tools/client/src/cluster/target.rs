//! A live guest, for commands that act on one without being its client. The cluster's key is all that they need.

use std::net::SocketAddr;
use std::thread::sleep;
use std::time::Duration;

use spanvm_control::{GuestState, GuestStatus, Roster};
use spanvm_disk::RunId;
use spanvm_transport::Keys;

use super::replicas;
use super::report::Survey;
use super::saved::Snapshot;
use super::snapshot::Spending;
use crate::folder::shown::Shown;
use crate::host::keys::load_keys;
use crate::host::waiting::{Stopwatch, Wait};
use crate::record::run::{Run, Stage};
use crate::sizing::machine::ROOT_SERIAL;
use crate::{Error, Subject, say};

const INTERVAL: Duration = Duration::from_millis(100);
/// How long calls are tried again that are all refused.
const REFUSALS: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(crate) struct Target {
    pub run: RunId,
    pub keys: Keys,
    subject: Subject,
    roster: Roster,
    spending: Spending,
    has_told_of_freeze: bool,
}

impl Target {
    pub fn find(subject: &Subject) -> Result<Self, Error> {
        let (run, keys, roster) = match subject {
            Subject::State(state) => {
                let run = state.run()?;
                state.check_private()?;
                (run.id, load_keys(&run.keys)?, Roster::default())
            }
            Subject::Cluster { addresses, keys } => {
                let keys = load_keys(keys)?;
                let survey = Survey::take(&keys, addresses.clone(), None).of_this_cluster()?;
                let absence = if survey.is_shut_out { Error::OutOfReach } else { Error::NotRunning };
                let status = survey.best.ok_or(absence)?;
                (status.run, keys, status.roster)
            }
        };
        Ok(Self {
            run,
            keys,
            subject: subject.clone(),
            roster,
            spending: Spending::default(),
            has_told_of_freeze: false,
        })
    }

    /// Asks the nodes once.
    pub fn survey(&mut self) -> Result<Survey, Error> {
        let survey = match &self.subject {
            Subject::State(state) => match state.run() {
                Ok(run) if run.id == self.run && run.stage == Stage::Suspended => {
                    return Err(Error::Suspended(state.path().to_owned()));
                }
                Ok(run) if run.id == self.run && !run.has_ended() => Survey::of(state, &run)?,
                // A folder that the user did not name goes with its guest.
                Ok(_) | Err(Error::NoRun(_)) => Survey::default(),
                Err(error) => return Err(error),
            },
            Subject::Cluster { .. } => Survey::take(&self.keys, self.addresses(), Some(self.run))
                .understood(&self.roster)?
                .doubting(self.run, &self.roster),
        };
        if let Some(status) = survey.best.as_ref().filter(|status| status.roster.view > self.roster.view) {
            self.roster = status.roster.clone();
        }
        Ok(survey)
    }

    /// Waits until a member answers. A guest that has halted, is suspended or is gone is an error.
    pub fn status(&mut self) -> Result<GuestStatus, Error> {
        let (mut wait, mut shut_out) = (Wait::begin(), Stopwatch::start());
        loop {
            let survey = self.survey()?;
            if !survey.is_shut_out {
                shut_out = Stopwatch::start();
            }
            match survey.best {
                Some(status) if status.state == GuestState::Stopped => return Err(Error::Ended),
                Some(status) => {
                    if status.state == GuestState::Frozen
                        && !std::mem::replace(&mut self.has_told_of_freeze, true)
                    {
                        say(
                            "waiting, since the guest is frozen: `spanvm status` says why, and Ctrl-C gives up",
                        );
                    }
                    return Ok(status);
                }
                None if survey.has_seen_end_of(self.run) => return Err(Error::Ended),
                None if self.is_being_loaded() => wait.explain("for the guest to be loaded; Ctrl-C gives up"),
                None if self.may_be_brought_back() => {
                    wait.explain("for the guest to resume from its redo logs; Ctrl-C gives up")
                }
                None if shut_out.read() > REFUSALS => return Err(Error::OutOfReach),
                None if survey.may_have_members() => {
                    if let Subject::State(state) = &self.subject
                        && survey.have_all_left(&state.roster())
                        && Snapshot::is_with_members(state, &state.run()?)?
                    {
                        return Err(Error::Suspended(state.path().to_owned()));
                    }
                    wait.explain("for a member of the guest to answer; Ctrl-C gives up")
                }
                None => return self.check_not_suspended(&survey).and(Err(Error::Ended)),
            }
            sleep(INTERVAL);
        }
    }

    /// Whether the guest has lost its nodes, and its client would resume it.
    fn may_be_brought_back(&self) -> bool {
        let Subject::State(state) = &self.subject else { return false };
        let is_cut = |run: Run| {
            run.id == self.run
                && run.stage == Stage::Started
                && !run.is_local()
                && !Snapshot::find(state, &run).is_ok_and(|it| it.was_suspended)
        };
        Shown::exists(state) && state.has_client() && state.run().is_ok_and(is_cut)
    }

    /// For a survey that found no member. The nodes leave before a state folder notes a suspension, if one ever does.
    pub fn check_not_suspended(&self, survey: &Survey) -> Result<(), Error> {
        match &self.subject {
            // A guest whose power was cut may leave a snapshot that is not spent.
            _ if survey.has_seen_end_of(self.run) => Ok(()),
            Subject::State(state) => match state.run_if_any()? {
                Some(run)
                    if run.id == self.run && !run.has_ended() && Snapshot::exists(state, &run, true)? =>
                {
                    Err(Error::Suspended(state.path().to_owned()))
                }
                _ => Ok(()),
            },
            Subject::Cluster { .. } => match Snapshot::find_at(self.addresses(), &self.keys, self.run) {
                Ok(_) | Err(Error::SnapshotLacksFolders(_) | Error::SnapshotOutOfReach(_)) => {
                    Err(Error::SuspendedOnCluster)
                }
                Err(_) => Ok(()),
            },
        }
    }

    /// Without one, [`Target::note_spending`] notes nothing.
    pub fn has_state_folder(&self) -> bool {
        matches!(self.subject, Subject::State(_))
    }

    /// To be called before anything of the guest's that follows this status is passed on.
    pub fn note_spending(&mut self, status: &GuestStatus) -> Result<(), Error> {
        match &self.subject {
            Subject::State(state) => self.spending.handle_status(state, status),
            Subject::Cluster { .. } => Ok(()),
        }
    }

    /// Whether the guest has a root disk, and so a runner to talk to.
    pub fn has_image(&mut self) -> Result<bool, Error> {
        if let Subject::State(state) = &self.subject {
            return Ok(state.run()?.has_image());
        }
        let mut wait = Wait::begin();
        loop {
            wait.explain("for a node with a replica of the disks to answer; Ctrl-C gives up");
            let roster = self.status()?.roster;
            let keepers = roster.replicas.iter().filter_map(|replica| roster.member(replica.node));
            let holdings = keepers.flat_map(|member| replicas::ask(member.address, &self.keys, self.run));
            let holdings: Vec<_> = holdings.collect();
            let mut seals = holdings.iter().flat_map(|holdings| &holdings.copies).map(|copy| &copy.seal);
            match seals.next() {
                Some(seal) => return Ok(seal.catalog.position(ROOT_SERIAL).is_some()),
                None if holdings.len() == roster.replicas.len() => return Ok(false),
                None => sleep(INTERVAL),
            }
        }
    }

    /// The newest view that it has seen.
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// The members that it has seen, and a cluster's other nodes.
    pub fn addresses(&self) -> Vec<SocketAddr> {
        let listed =
            if let Subject::Cluster { addresses, .. } = &self.subject { &addresses[..] } else { &[] };
        self.roster.members().map(|member| member.address).chain(listed.iter().copied()).collect()
    }

    fn is_being_loaded(&self) -> bool {
        let Subject::State(state) = &self.subject else { return false };
        state.run().is_ok_and(|run| run.stage == Stage::Loading) && state.has_client()
    }
}
