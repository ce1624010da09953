//! What the log adds up to: the view, the last commit, and who is coming and going.
//!
//! Every node applies the same commands in the same order, and works out each view for itself. A command
//! is judged where it stands in the log, not where it was proposed, so a late or repeated one is void.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spanvm_units::{Epoch, MIN_PROTECTED_MEMBERS, Member, NodeId, Resume, Stripe, View, ViewId};

use crate::assign::ids;
use crate::event::{Departure, Staged};
use crate::fit::DoesNotFit;
use crate::planner::Planner;
use crate::suspension::{LastSnapshot, Suspension, SuspensionStep};

/// The most members that vote in the log.
pub(crate) const MAX_VOTERS: usize = 5;
const MAX_HISTORY: usize = 32;

/// A request to change the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Every member has staged an epoch. `staged` is what all of them said.
    Commit { view: ViewId, epoch: Epoch, staged: Staged },
    /// A roll call found one member silent to all.
    Evict { view: ViewId, node: NodeId },
    /// A node asks to join. It starts to follow the log.
    Apply(Member),
    /// An applicant has caught up, and has been answered by every member.
    Admit(NodeId),
    /// An applicant has fallen silent.
    Withdraw(NodeId),
    /// The operator wants a member taken out.
    Drain(NodeId),
    /// A node's spill file could grow to so many pages.
    SpillRoom(NodeId, u32),
    /// A step towards a snapshot.
    Suspension(ViewId, SuspensionStep),
    /// A member's disk hangs or fails, so its replica will never be filled.
    DeclineReplica { view: ViewId, node: NodeId },
}

/// What a command did.
#[derive(Debug)]
pub(crate) enum Change {
    Committed(Epoch),
    Entered(Arc<View>),
    Applied(Member),
    Departed(NodeId, Departure),
    DrainAnswered(NodeId),
    RoomNoted,
    SuspensionAdvanced,
    /// This node has been sent the whole ledger.
    Restored(Box<Ledger>),
}

/// Why a node cannot be drained.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum DrainRefused {
    /// The guest has only its first view.
    #[error("the guest runs without protection, so nothing can move")]
    Unprotected,
    /// There is no such member.
    #[error("node {0} is not a member")]
    NoMember(NodeId),
    /// One node is drained at a time.
    #[error("node {0} is being drained: wait until it has left")]
    Busy(NodeId),
    /// The rest could not survive a loss.
    #[error(
        "fewer than {MIN_PROTECTED_MEMBERS} nodes would be left, too few for protection: add a node first"
    )]
    TooFew,
    /// The rest have too little memory.
    #[error("there is no room, so add a node first: {0}")]
    NoRoom(DoesNotFit),
    /// They could hold the guest, but not the old parity beside the new on the way.
    #[error(
        "there is no room for the move in the other nodes' memory and folders: free some disk there, or add a node first"
    )]
    NoRoomToMove,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Applicant {
    pub member: Member,
    /// Whether the next planned view takes it in.
    pub admitted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ledger {
    pub view: Arc<View>,
    /// The last committed epoch, or zero.
    pub epoch: Epoch,
    /// The view in which it was committed, which says who keeps its checkpoints.
    committed_in: Arc<View>,
    /// Whether the current view has had a whole commit.
    pub whole: bool,
    /// Whether it has had one that was whole but for the disks.
    is_memory_whole: bool,
    /// The member that has declined its replica in this view.
    declining: Option<NodeId>,
    /// Whether there has been no commit since power-on or the last failover.
    pub exposed: bool,
    /// Whether a join or a drain may have left something to move.
    pub unsettled: bool,
    /// Whether a planned view waits for a quiesced commit.
    pub quiescing: bool,
    pub suspension: Suspension,
    pub last_snapshot: Option<LastSnapshot>,
    pub planner: Planner,
    pub applicants: Vec<Applicant>,
    /// Everyone who has left. An identity never comes back.
    pub departed: BTreeMap<NodeId, Departure>,
    pub failovers: u32,
    /// The latest things that happened, for the operator.
    pub history: VecDeque<String>,
}

impl Ledger {
    pub fn new(first: Arc<View>) -> Self {
        Self {
            planner: Planner::new(&first),
            committed_in: first.clone(),
            view: first,
            epoch: Epoch(0),
            whole: false,
            is_memory_whole: false,
            declining: None,
            exposed: true,
            unsettled: false,
            quiescing: false,
            suspension: Suspension::Unasked,
            last_snapshot: None,
            applicants: Vec::new(),
            departed: BTreeMap::new(),
            failovers: 0,
            history: VecDeque::new(),
        }
    }

    /// The ledger of a guest that goes on from a held view, unless it cannot do without the member that is `lost`.
    pub fn after_suspension(held: Arc<View>, lost: Option<NodeId>) -> Option<Self> {
        let epoch = held.resume.as_ref().filter(|resume| resume.is_held)?.epoch;
        let last_snapshot = Some(LastSnapshot::of(&held));
        let mut ledger = Self { epoch, exposed: false, last_snapshot, ..Self::new(held) };
        match lost {
            Some(node) if ledger.can_spare(node) => ledger.evict(node, &mut Vec::new()),
            Some(_) => return None,
            None => ledger.enter(ledger.view.successor(false), &mut Vec::new()),
        }
        ledger.unsettled |= ledger.lacks_room();
        ledger.record(format!("the guest was resumed from the commit of epoch {epoch}"));
        Some(ledger)
    }

    pub fn apply(&mut self, command: Command, changes: &mut Vec<Change>) {
        match command {
            _ if self.suspension == Suspension::Done => {}
            Command::Suspension(view, step) if view == self.view.id => self.advance_suspension(step, changes),
            Command::Commit { view, epoch, staged } if view == self.view.id && epoch == self.epoch.next() => {
                self.commit(epoch, staged, changes);
            }
            Command::Evict { view, node } if view == self.view.id && self.can_spare(node) => {
                self.evict(node, changes);
            }
            Command::Apply(member) if !self.knows(member.id) => {
                self.applicants.push(Applicant { member, admitted: false });
                changes.push(Change::Applied(member));
            }
            Command::Admit(node) if self.can_admit(node) => {
                self.applicants.iter_mut().filter(|a| a.member.id == node).for_each(|a| a.admitted = true);
                self.unsettled = true;
                self.review();
            }
            Command::Withdraw(node) if self.applicant(node).is_some() => {
                self.applicants.retain(|applicant| applicant.member.id != node);
                self.depart(node, Departure::Evicted, changes);
                self.review();
            }
            // A move is prepared under protection, so there the member can simply leave.
            Command::DeclineReplica { view, node }
                if view == self.view.id && self.planner.moving.is_none() =>
            {
                self.declining = Some(node);
                self.review();
            }
            Command::Drain(node) => self.drain(node, changes),
            Command::SpillRoom(node, pages) if self.followers().any(|member| member.id == node) => {
                changes.push(Change::RoomNoted);
                self.planner.spill_pages.insert(node, pages);
                self.unsettled |= self.planner.is_cramped;
                self.review();
            }
            _ => {}
        }
    }

    /// Whether the guest would survive the loss of any one member.
    ///
    /// A planned view never drops a node with the last commit's checkpoints, so only a failover exposes them.
    /// Until a commit with three members, the log may have too few voters.
    pub fn is_protected(&self) -> bool {
        self.can_fail_over() && self.view.covers_all(self.stripes_relied_on())
    }

    /// Whether some parity is left unmade until there is more room.
    pub fn lacks_room(&self) -> bool {
        self.planner.moving.is_none() && !self.view.covers_all(&self.view.stripes)
    }

    fn can_fail_over(&self) -> bool {
        !self.exposed && self.committed_in.members.len() >= MIN_PROTECTED_MEMBERS && self.is_redundant()
    }

    /// All but those of a move, which a failover gives up.
    fn stripes_relied_on(&self) -> impl Iterator<Item = &Stripe> {
        let first_new = self.planner.moving.as_ref().map(|moving| moving.first_new_stripe);
        self.view.stripes.iter().filter(move |stripe| first_new.is_none_or(|first| stripe.id < first))
    }

    /// Whether each of a member's slabs is in one of those.
    fn covers_slabs_of(&self, node: NodeId) -> bool {
        let homes = &self.view.homes;
        let covered = self.stripes_relied_on().flat_map(|stripe| &stripe.slabs);
        covered.filter(|slab| homes[slab.index()] == node).count()
            == homes.iter().filter(|&&home| home == node).count()
    }

    /// Whether the guest can go on without a member. One that came after the last commit has nothing yet.
    pub fn can_spare(&self, node: NodeId) -> bool {
        let is_newcomer = !self.exposed && self.committed_in.member(node).is_none();
        self.view.member(node).is_some()
            && (is_newcomer || self.can_fail_over() && self.covers_slabs_of(node))
    }

    /// Whether every stripe is complete, the disks have a second source, and nothing is being rebuilt.
    fn is_redundant(&self) -> bool {
        let view = &self.view;
        self.whole
            || (self.stripes_relied_on().all(|stripe| stripe.seeded)
                && view.replicas.iter().filter(|replica| replica.seeded).count() >= 2
                && view.inheritances.iter().all(|inheritance| inheritance.from.slabs.len() == 1))
    }

    /// The members that should vote: the oldest three or five that are staying.
    pub fn voters(&self) -> Vec<NodeId> {
        let mut staying = ids(&self.planner.staying(&self.view));
        staying.truncate(if staying.len() >= MAX_VOTERS { MAX_VOTERS } else { MIN_PROTECTED_MEMBERS });
        staying
    }

    /// Every node that follows the log.
    pub fn followers(&self) -> impl Iterator<Item = Member> {
        self.view.members.iter().copied().chain(self.applicants.iter().map(|applicant| applicant.member))
    }

    pub fn applicant(&self, node: NodeId) -> Option<&Applicant> {
        self.applicants.iter().find(|applicant| applicant.member.id == node)
    }

    /// Applicants come in one at a time, and only when a planned view can follow at once. One that was admitted to wait
    /// might be dead by the time of its view, and two silent members cannot be evicted.
    pub fn can_admit(&self, node: NodeId) -> bool {
        let is_free = self.is_memory_whole && self.planner.moving.is_none() && self.admitted().is_empty();
        is_free && self.applicant(node).is_some()
    }

    pub fn knows(&self, node: NodeId) -> bool {
        self.departed.contains_key(&node) || self.followers().any(|member| member.id == node)
    }

    pub fn check_drain(&self, node: NodeId) -> Result<(), DrainRefused> {
        self.view.member(node).ok_or(DrainRefused::NoMember(node))?;
        if let Some(other) = self.planner.leaving.filter(|&leaving| leaving != node) {
            return Err(DrainRefused::Busy(other));
        }
        if self.view.members.len() <= MIN_PROTECTED_MEMBERS {
            return Err(DrainRefused::TooFew);
        }
        self.planner.check_room_without(&self.view, node).map_err(DrainRefused::NoRoom)?;
        let can_move = self.planner.leaving == Some(node) || self.planner.can_empty(&self.view, node);
        can_move.then_some(()).ok_or(DrainRefused::NoRoomToMove)
    }

    fn commit(&mut self, epoch: Epoch, staged: Staged, changes: &mut Vec<Change>) {
        (self.epoch, self.committed_in, self.exposed) = (epoch, self.view.clone(), false);
        changes.push(Change::Committed(epoch));
        if (staged.whole && !self.whole) || (staged.is_memory_whole && !self.is_memory_whole) {
            (self.whole, self.is_memory_whole) = (staged.whole, true);
            self.review();
        } else if staged.quiesced && self.quiescing && !self.whole {
            self.pass_replica_on(changes);
        } else if staged.quiesced && self.quiescing && self.unsettled {
            self.enter_planned_view(changes);
        } else if staged.quiesced && self.quiescing {
            self.suspension = Suspension::Saving(ids(&self.view.members).into_iter().collect());
            self.enter(self.view.successor(self.whole), changes);
            self.last_snapshot = Some(LastSnapshot::of(&self.view));
        }
    }

    fn advance_suspension(&mut self, step: SuspensionStep, changes: &mut Vec<Change>) {
        changes.push(Change::SuspensionAdvanced);
        match (step, &mut self.suspension) {
            (SuspensionStep::Ask, Suspension::Unasked | Suspension::Failed(..)) => {
                self.suspension = Suspension::Asked;
                self.review();
            }
            (SuspensionStep::Saved(node), Suspension::Saving(unsaved)) => {
                unsaved.remove(&node);
                if unsaved.is_empty() {
                    self.suspension = Suspension::Done;
                }
            }
            (SuspensionStep::Failed(node), Suspension::Saving(_)) => {
                self.suspension = Suspension::Failed(self.view.id, node);
                self.enter(self.view.successor(self.whole), changes);
                self.record(format!("node {node} could not save its share, so the guest is not suspended"));
            }
            (_, Suspension::Saving(_)) => {}
            (SuspensionStep::Spend, _) => self.last_snapshot.iter_mut().for_each(|it| it.is_given_up = true),
            (SuspensionStep::Spent(node), _) => {
                if let Some(snapshot) = self.last_snapshot.as_mut().filter(|it| it.is_given_up) {
                    snapshot.witnesses.insert(node);
                    snapshot.review(&self.view);
                }
            }
            _ => {}
        }
    }

    fn drain(&mut self, node: NodeId, changes: &mut Vec<Change>) {
        changes.push(Change::DrainAnswered(node));
        if self.planner.leaving == Some(node) || self.departed.contains_key(&node) {
            return;
        }
        match self.check_drain(node) {
            Ok(()) => {
                (self.planner.leaving, self.unsettled) = (Some(node), true);
                self.record(format!("node {node} is being drained"));
                self.review();
            }
            Err(refusal) => self.record(format!("node {node} cannot be drained: {refusal}")),
        }
    }

    /// Calls a drain off if a failover has taken away its room.
    fn review_drain(&mut self) {
        let Some(node) = self.planner.leaving else { return };
        if let Err(refusal) = self.check_drain(node) {
            self.planner.leaving = None;
            self.record(format!("the drain of node {node} is called off: {refusal}"));
        }
    }

    /// Decides whether a planned view is due: for a replica that was declined, for a move, or else for a suspension.
    fn review(&mut self) {
        if self.whole && self.unsettled {
            self.review_plan();
        }
        self.quiescing = match self.whole {
            true => self.unsettled || self.suspension == Suspension::Asked,
            false => self.view_with_another_replica().is_some(),
        };
    }

    /// Finds out whether anything is left to move, and calls off a drain that can get no further.
    fn review_plan(&mut self) {
        let mut trial = self.planner.clone();
        self.unsettled = trial.plan(self.view.successor(self.whole), &self.admitted()).is_some();
        self.planner.is_cramped = trial.is_cramped;
        if let Some(node) = self.planner.leaving.take_if(|_| !self.unsettled) {
            self.record(format!("the drain of node {node} is called off: {}", DrainRefused::NoRoomToMove));
            self.review_plan();
        }
    }

    fn view_with_another_replica(&self) -> Option<View> {
        let declining = self.declining.filter(|_| self.is_memory_whole)?;
        self.planner.pass_replica_on(&self.view, declining, &self.admitted())
    }

    fn pass_replica_on(&mut self, changes: &mut Vec<Change>) {
        let next = self.view_with_another_replica().zip(self.declining);
        let (view, declining) = next.expect("every change to the plan is reviewed");
        self.enter_with_joiners(view, changes);
        self.record(format!("the disk of node {declining} takes no replica, so another node is given it"));
    }

    fn admitted(&self) -> Vec<Member> {
        self.applicants.iter().filter(|applicant| applicant.admitted).map(|a| a.member).collect()
    }

    fn enter_planned_view(&mut self, changes: &mut Vec<Change>) {
        let (successor, joiners, leaving) =
            (self.view.successor(self.whole), self.admitted(), self.planner.leaving);
        let view = self.planner.plan(successor, &joiners).expect("every change to the plan is reviewed");
        self.enter_with_joiners(view, changes);
        if let Some(node) = leaving.filter(|&node| self.view.member(node).is_none()) {
            self.record(format!("node {node} was drained, and has left"));
            self.depart(node, Departure::Drained, changes);
        }
    }

    fn enter_with_joiners(&mut self, view: View, changes: &mut Vec<Change>) {
        let joiners = self.admitted();
        self.applicants.retain(|applicant| view.member(applicant.member.id).is_none());
        self.enter(view, changes);
        for Member { id, address, .. } in joiners {
            if self.view.member(id).is_some() {
                self.record(format!("node {id} at {address} joined"));
            }
        }
    }

    fn evict(&mut self, node: NodeId, changes: &mut Vec<Change>) {
        let (mut rest, epoch) = (self.view.successor(self.whole), self.epoch);
        let address = self.view.member(node).expect("only a member is evicted").address;
        rest.members.retain(|member| member.id != node);
        // From here on the ledger speaks of the new view, so that a drain is judged by who is left.
        self.view = Arc::new(rest.clone());
        self.record(format!(
            "node {node} was lost at {address}, and the guest went back to the commit of epoch {epoch}"
        ));
        self.planner.leaving.take_if(|leaving| *leaving == node);
        self.review_drain();
        let view = self.planner.fail_over(rest, node);
        self.unsettled |= view.members.iter().any(|member| !self.planner.owners.contains(&member.id));
        self.unsettled |= !view.covers_all(&view.stripes);
        (self.exposed, self.failovers) = (true, self.failovers + 1);
        if let Suspension::Saving(_) = self.suspension {
            self.suspension = Suspension::Asked;
        }
        self.enter(view, changes);
        self.depart(node, Departure::Evicted, changes);
    }

    fn enter(&mut self, mut view: View, changes: &mut Vec<Change>) {
        let then = &self.committed_in;
        let source = |host: &NodeId| if view.member(*host).is_some() { *host } else { then.backups[host] };
        let (vcpu_sources, devices_source) = (then.hosts.iter().map(source).collect(), source(&then.devices));
        let is_held = matches!(self.suspension, Suspension::Saving(_));
        view.resume = Some(Resume { epoch: self.epoch, vcpu_sources, devices_source, is_held });
        (self.view, self.whole, self.quiescing) = (Arc::new(view), false, false);
        (self.is_memory_whole, self.declining) = (false, None);
        self.applicants.iter_mut().for_each(|applicant| applicant.admitted = false);
        self.last_snapshot.iter_mut().for_each(|snapshot| snapshot.review(&self.view));
        changes.push(Change::Entered(self.view.clone()));
    }

    fn depart(&mut self, node: NodeId, departure: Departure, changes: &mut Vec<Change>) {
        self.departed.insert(node, departure);
        self.planner.spill_pages.remove(&node);
        changes.push(Change::Departed(node, departure));
    }

    fn record(&mut self, news: String) {
        if self.history.len() == MAX_HISTORY {
            self.history.pop_front();
        }
        self.history.push_back(format!("view {}: {news}", self.view.id));
    }
}
