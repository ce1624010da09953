//! What the log adds up to: the view, the last commit, and who is coming and going.
//!
//! Every node applies the same commands in the same order, and works out each view for itself. A command
//! is judged where it stands in the log, not where it was proposed, so a late or repeated one is void.

mod admission;
mod claims;
mod command;
mod commits;
mod disks;
mod drain;
mod growth;
mod pair;
mod parities;
mod plans;
mod refusals;
mod snapshots;
mod survival;
mod views;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spanvm_units::{Epoch, MIN_PROTECTED_MEMBERS, NodeId, View};

pub(crate) use self::admission::StopReason;
use self::admission::{Admission, Applicant};
pub(crate) use self::command::{Change, Command};
use self::commits::Commits;
use self::disks::Replicas;
pub use self::drain::DrainRefused;
pub(crate) use self::snapshots::Snapshots;
use crate::assign::ids;
use crate::event::{Departure, Staged};
use crate::planner::Planner;
use crate::suspension::{LastSnapshot, Suspension};

/// The most members that vote in the log.
pub(crate) const MAX_VOTERS: usize = 5;
const MAX_HISTORY: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ledger {
    /// The current view, less any new stripes that have been given up.
    pub view: Arc<View>,
    /// Its claimants that have yet to say that they have their room. Nothing is seeded meanwhile.
    pub claimants: BTreeSet<NodeId>,
    pub commits: Commits,
    pub replicas: Replicas,
    pub admission: Admission,
    pub snapshots: Snapshots,
    pub refusal: Option<refusals::Refusal>,
    pub planner: Planner,
    /// Whether a join or a drain may have left something to move.
    pub unsettled: bool,
    /// Whether a planned view waits for a quiesced commit.
    pub quiescing: bool,
    /// The latest things that happened, for the operator.
    pub history: VecDeque<String>,
}

impl Ledger {
    pub fn new(first: Arc<View>) -> Self {
        Self {
            claimants: BTreeSet::new(),
            commits: Commits::before(first.clone()),
            replicas: Replicas { current: first.replicas.clone(), is_refilling: false },
            admission: Admission::default(),
            snapshots: Snapshots::default(),
            refusal: None,
            planner: Planner::new(&first),
            unsettled: false,
            quiescing: false,
            history: VecDeque::new(),
            view: first,
        }
    }

    /// The ledger of a guest that goes on from a held view, unless it cannot do without the member that is `lost`.
    pub fn after_suspension(held: Arc<View>, lost: Option<NodeId>) -> Option<Self> {
        let epoch = held.resume.as_ref().filter(|resume| resume.is_held)?.epoch;
        let mut ledger = Self::new(held);
        ledger.snapshots.last = Some(LastSnapshot::of(&ledger.view));
        match lost {
            Some(node) if ledger.can_spare(&[node]) => ledger.evict(&[node], &[], &mut Vec::new()),
            Some(_) => return None,
            None => {
                let mut view = ledger.successor();
                // After a loss of power, the devices may have no good copy beside them.
                if !view.replica(view.devices).is_some_and(|replica| replica.seeded) {
                    ledger.planner.arrange_replicas(&mut view, &[]);
                }
                ledger.enter(view, &mut Vec::new());
            }
        }
        let view = &ledger.view;
        let may_have_two = view.shape.tolerance.losses() > 1 && view.members.len() > MIN_PROTECTED_MEMBERS;
        ledger.unsettled |= ledger.lacks_room() || may_have_two && !view.has_second_parity();
        ledger.record(format!("the guest was resumed from the commit of epoch {epoch}"));
        Some(ledger)
    }

    pub fn apply(&mut self, command: Command, changes: &mut Vec<Change>) {
        match command {
            _ if self.snapshots.suspension == Suspension::Done => {}
            _ if self.is_void_for_survivor(&command) => {}
            Command::Abandon(node) if self.can_abandon(node) => self.abandon(node, changes),
            Command::Admit(node) if self.can_stand_in(node) => self.stand_in(node, changes),
            Command::Suspension(view, step) if view == self.view.id => self.advance_suspension(step, changes),
            Command::Commit { view, epoch, staged }
                if view == self.view.id && epoch == self.commits.epoch.next() =>
            {
                self.commit(epoch, staged, changes);
            }
            Command::Evict { view, nodes, doubtful_disks }
                if view == self.view.id && self.can_evict(&nodes) =>
            {
                self.evict(&nodes, &doubtful_disks, changes);
            }
            Command::Refusal { view, node, account } => self.note_refusal(view, node, account, changes),
            Command::Apply(member) if !self.knows(member.id) => {
                self.admission.applicants.push(Applicant { member, admitted: false });
                changes.push(Change::Applied(member));
            }
            Command::Admit(node) if self.can_admit(node) => {
                self.admission.admit(node);
                self.unsettled = true;
                self.review();
            }
            Command::Withdraw(node) if self.admission.applicant(node).is_some() => {
                self.depart(node, Departure::Evicted, changes);
                self.review();
            }
            // A held view is saved as it began.
            Command::Disk { view, node, news } if view == self.view.id && !self.view.is_held() => {
                self.note_disk(node, news, changes);
            }
            Command::Claim { view, node, is_met } if view == self.view.id => {
                self.note_claim(node, is_met, changes)
            }
            Command::SecondParityLost { view, node }
                if view == self.view.id && self.relies_on_second_parity_of(node) =>
            {
                self.give_up_second_parities(node, changes);
            }
            Command::SecondParityStuck { view, node } if view == self.view.id => {
                self.note_stuck_parities(node, changes)
            }
            Command::Gone(node) if self.view.member(node).is_some() => {
                self.admission.gone.insert(node);
                changes.push(Change::GoneNoted);
            }
            Command::Drain(node) => self.drain(node, changes),
            Command::Grow(ram_pages) => self.grow(ram_pages, changes),
            Command::Excuse(node, reason) if self.can_excuse(node, reason) => {
                self.admission.excused = Some(node);
                changes.push(Change::Excused);
            }
            Command::SpillRoom(node, pages) if self.followers().any(|member| member.id == node) => {
                changes.push(Change::RoomNoted);
                self.planner.spill_pages.insert(node, pages);
                self.unsettled |= self.planner.is_cramped;
                // Only a plan rests on room, and all members on one file system report at once.
                if self.unsettled {
                    self.review();
                }
            }
            _ => {}
        }
    }

    /// The members that should vote: the oldest three or five, with one that is being drained last.
    ///
    /// Their number goes by the view alone. A drain can be asked for while members are dead, and must not cost the rest their majority.
    pub fn voters(&self) -> Vec<NodeId> {
        let mut voters = ids(&self.view.members);
        voters.retain(|&node| Some(node) != self.abandoned());
        voters.sort_by_key(|&node| Some(node) == self.planner.leaving);
        voters.truncate(if voters.len() >= MAX_VOTERS { MAX_VOTERS } else { MIN_PROTECTED_MEMBERS });
        voters
    }

    fn commit(&mut self, epoch: Epoch, staged: Staged, changes: &mut Vec<Change>) {
        (self.commits.epoch, self.commits.view, self.commits.exposed) = (epoch, self.view.clone(), false);
        self.admission.gone.clear();
        changes.push(Change::Committed(epoch));
        self.give_up_stuck_parities(changes);
        if staged.whole && !self.commits.whole {
            self.commits.whole = true;
            changes.extend(self.has_retired_degraded().then_some(Change::Repaired));
            self.review();
        } else if staged.quiesced && self.quiescing {
            self.enter_due_view(changes);
        }
    }

    fn record(&mut self, news: String) {
        if self.history.len() == MAX_HISTORY {
            self.history.pop_front();
        }
        self.history.push_back(format!("view {}: {news}", self.view.id));
    }
}
