//! What the log adds up to: the view, the last commit, and who is coming and going.
//!
//! Every node applies the same commands in the same order, and works out each view for itself. A command
//! is judged where it stands in the log, not where it was proposed, so a late or repeated one is void.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spanvm_units::{
    DiskNews, Epoch, MIN_COPIES, MIN_PROTECTED_MEMBERS, Member, NodeId, Replica, Resume, Stripe, View, ViewId,
};

use crate::assign::ids;
use crate::event::{Departure, Staged};
use crate::fit::DoesNotFit;
use crate::planner::Planner;
use crate::suspension::{LastSnapshot, Suspension, SuspensionStep};

/// The most members that vote in the log.
pub(crate) const MAX_VOTERS: usize = 5;
const MAX_HISTORY: usize = 32;

/// A request to change the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Every member has staged an epoch. `staged` is what all of them said.
    Commit { view: ViewId, epoch: Epoch, staged: Staged },
    /// A roll call found one member silent to all, and the disks of some others in doubt.
    Evict { view: ViewId, node: NodeId, doubtful_disks: Vec<NodeId> },
    /// A node asks to join. It starts to follow the log.
    Apply(Member),
    /// An applicant has caught up, and has been answered by every member.
    Admit(NodeId),
    /// An applicant has fallen silent.
    Withdraw(NodeId),
    /// The operator wants a member taken out.
    Drain(NodeId),
    /// A member that cannot be drained wants to stop all the same.
    Excuse(NodeId),
    /// A node's spill file could grow to so many pages.
    SpillRoom(NodeId, u32),
    /// A step towards a snapshot.
    Suspension(ViewId, SuspensionStep),
    /// Something has happened to a member's disk.
    Disk { view: ViewId, node: NodeId, news: DiskNews },
    /// A member holds the room that the view counts on, or cannot get it.
    Claim { view: ViewId, node: NodeId, is_met: bool },
}

/// What a command did.
#[derive(Debug)]
pub(crate) enum Change {
    Committed(Epoch),
    Entered(Arc<View>),
    Applied(Member),
    Departed(NodeId, Departure),
    DrainAnswered(NodeId),
    Excused,
    RoomNoted,
    ClaimsMet,
    ClaimFailed,
    SuspensionAdvanced,
    DiskNoted,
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
    /// The rest cannot take over its replica.
    #[error(
        "fewer than {MIN_COPIES} other nodes have a good disk with room for a replica: make room, or add a node"
    )]
    NoDisk,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Applicant {
    pub member: Member,
    /// Whether the next planned view takes it in.
    pub admitted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ledger {
    /// The current view, less any new stripes that have been given up.
    pub view: Arc<View>,
    /// Its claimants that have yet to say that they have their room. Nothing is seeded meanwhile.
    pub claimants: BTreeSet<NodeId>,
    /// The last committed epoch, or zero.
    pub epoch: Epoch,
    /// The view in which it was committed, which says who keeps its checkpoints.
    committed_in: Arc<View>,
    /// Whether the current view has had a whole commit.
    pub whole: bool,
    /// The view's replicas as they are now. Each that is seeded has every confirmed write.
    pub replicas: Vec<Replica>,
    /// Whether the replicas have yet to be made up, as far as they can be, since the last failover.
    pub is_refilling: bool,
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
    /// The member that may stop as if by a crash. There is one at a time, since two would be two losses.
    pub excused: Option<NodeId>,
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
            replicas: first.replicas.clone(),
            view: first,
            claimants: BTreeSet::new(),
            epoch: Epoch(0),
            whole: false,
            is_refilling: false,
            exposed: true,
            unsettled: false,
            quiescing: false,
            suspension: Suspension::Unasked,
            last_snapshot: None,
            applicants: Vec::new(),
            excused: None,
            departed: BTreeMap::new(),
            failovers: 0,
            history: VecDeque::new(),
        }
    }

    /// The ledger of a guest that goes on from a held view, unless it cannot do without the member that is `lost`.
    pub fn after_suspension(held: Arc<View>, lost: Option<NodeId>) -> Option<Self> {
        let &Resume { epoch, failovers, .. } = held.resume.as_ref().filter(|resume| resume.is_held)?;
        let last_snapshot = Some(LastSnapshot::of(&held));
        let mut ledger = Self { epoch, exposed: false, last_snapshot, failovers, ..Self::new(held) };
        match lost {
            Some(node) if ledger.can_spare(node) => ledger.evict(node, &[], &mut Vec::new()),
            Some(_) => return None,
            None => ledger.enter(ledger.successor(), &mut Vec::new()),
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
            Command::Evict { view, node, doubtful_disks } if view == self.view.id && self.can_spare(node) => {
                self.evict(node, &doubtful_disks, changes);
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
            // A held view is saved as it began.
            Command::Disk { view, node, news } if view == self.view.id && !self.view.is_held() => {
                self.note_disk(node, news, changes);
            }
            Command::Claim { view, node, is_met } if view == self.view.id && self.claimants.remove(&node) => {
                match is_met {
                    true if self.claimants.is_empty() => changes.push(Change::ClaimsMet),
                    true => changes.push(Change::RoomNoted),
                    false => self.give_up_new_stripes(node, changes),
                }
            }
            Command::Drain(node) => self.drain(node, changes),
            Command::Excuse(node) if self.can_excuse(node) => {
                self.excused = Some(node);
                changes.push(Change::Excused);
            }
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
    pub fn is_protected(&self) -> bool {
        self.is_memory_protected() && self.planner.good_copies(&self.replicas) >= MIN_COPIES
    }

    /// Whether all but its disks would.
    ///
    /// A planned view never drops a node with the last commit's checkpoints, so only a failover exposes them.
    /// Until a commit with three members, the log may have too few voters.
    pub fn is_memory_protected(&self) -> bool {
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

    /// Whether the guest can go on without a member. One that came after the last commit has no memory yet.
    pub fn can_spare(&self, node: NodeId) -> bool {
        let leaves_a_copy = self.replicas.iter().any(|replica| replica.seeded && replica.node != node);
        let is_newcomer = !self.exposed && self.committed_in.member(node).is_none();
        self.view.member(node).is_some()
            && leaves_a_copy
            && (is_newcomer || self.can_fail_over() && self.covers_slabs_of(node))
    }

    pub fn can_excuse(&self, node: NodeId) -> bool {
        self.excused.is_none() && self.can_spare(node)
    }

    /// Whether every stripe is complete, and nothing is being rebuilt.
    fn is_redundant(&self) -> bool {
        let view = &self.view;
        self.whole
            || (self.stripes_relied_on().all(|stripe| stripe.seeded)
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
        let is_free = self.is_repaired() && self.planner.moving.is_none() && self.admitted().is_empty();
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
        if self.relies_on_disk_of(node) {
            return Err(DrainRefused::NoDisk);
        }
        self.planner.check_room_without(&self.view, node).map_err(DrainRefused::NoRoom)?;
        let can_move = self.planner.leaving == Some(node) || self.planner.can_empty(&self.view, node);
        can_move.then_some(()).ok_or(DrainRefused::NoRoomToMove)
    }

    /// Whether a member has a replica that the others have too few good disks to take over.
    fn relies_on_disk_of(&self, node: NodeId) -> bool {
        let good_disks = self.view.peers_of(node).filter(|peer| !self.planner.bad_disks.contains(peer));
        self.replicas.iter().any(|replica| replica.node == node) && good_disks.count() < MIN_COPIES
    }

    /// Whether memory is whole, and no replica is being filled. A view would begin a fill anew, so most wait for this.
    fn is_repaired(&self) -> bool {
        self.whole && self.replicas.iter().all(|replica| replica.seeded)
    }

    /// The current view, as the next one finds it.
    fn successor(&self) -> View {
        View { replicas: self.replicas.clone(), ..self.view.successor(self.whole) }
    }

    fn note_disk(&mut self, node: NodeId, news: DiskNews, changes: &mut Vec<Change>) {
        changes.push(Change::DiskNoted);
        match news {
            DiskNews::Sealed => {
                self.replicas.iter_mut().filter(|it| it.node == node).for_each(|it| it.seeded = true)
            }
            DiskNews::Failed if self.view.member(node).is_some() && self.planner.bad_disks.insert(node) => {
                self.record(format!(
                    "the disk of node {node} is full, failing or hung, so its replica is given up"
                ))
            }
            DiskNews::Mended if self.planner.bad_disks.remove(&node) => {
                self.record(format!("the disk of node {node} works again"))
            }
            DiskNews::Failed | DiskNews::Mended => return,
        }
        // The devices move only with a view, which needs memory to be whole. Until then they do without a copy beside them.
        let kept = self.whole.then_some(self.view.devices);
        self.planner.give_up_bad_replicas(&mut self.replicas, kept);
        self.review();
    }

    /// A move goes with them. The next plan takes the member to have no room, until it reports some again.
    fn give_up_new_stripes(&mut self, short: NodeId, changes: &mut Vec<Change>) {
        Arc::make_mut(&mut self.view).stripes.retain(|stripe| stripe.seeded);
        self.claimants.clear();
        self.planner.spill_pages.insert(short, 0);
        (self.planner.moving, self.unsettled) = (None, true);
        self.record(format!("the folder of node {short} is full or hung, so the new parity is not made"));
        changes.push(Change::ClaimFailed);
    }

    fn commit(&mut self, epoch: Epoch, staged: Staged, changes: &mut Vec<Change>) {
        (self.epoch, self.committed_in, self.exposed) = (epoch, self.view.clone(), false);
        changes.push(Change::Committed(epoch));
        if staged.whole && !self.whole {
            self.whole = true;
            self.review();
        } else if staged.quiesced && self.quiescing {
            self.enter_due_view(changes);
        }
    }

    fn enter_due_view(&mut self, changes: &mut Vec<Change>) {
        if self.is_repaired() && self.unsettled {
            self.enter_planned_view(changes);
        } else if let Some(view) = self.view_with_other_replicas() {
            self.enter(view, changes);
        } else {
            self.suspension = Suspension::Saving(ids(&self.view.members).into_iter().collect());
            self.enter(self.successor(), changes);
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
                self.enter(self.successor(), changes);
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

    /// Calls a drain off if a failover or a bad disk has taken away its room.
    fn review_drain(&mut self) {
        let Some(node) = self.planner.leaving else { return };
        if let Err(refusal) = self.check_drain(node) {
            self.planner.leaving = None;
            self.record(format!("the drain of node {node} is called off: {refusal}"));
        }
    }

    /// Decides whether a planned view is due: for a move, for the replicas, or else for a suspension.
    fn review(&mut self) {
        if self.planner.moving.is_none() && self.planner.leaving.is_some_and(|it| self.relies_on_disk_of(it))
        {
            self.review_drain();
        }
        if self.is_repaired() && self.unsettled {
            self.review_plan();
        }
        let (is_repaired, replicas_move) = (self.is_repaired(), self.view_with_other_replicas().is_some());
        self.is_refilling &= !is_repaired || replicas_move || self.view.members.len() < MIN_PROTECTED_MEMBERS;
        self.quiescing =
            replicas_move || (is_repaired && (self.unsettled || self.suspension == Suspension::Asked));
    }

    /// Finds out whether anything is left to move, and calls off a drain that can get no further.
    fn review_plan(&mut self) {
        let mut trial = self.planner.clone();
        self.unsettled = trial.plan(self.successor(), &self.admitted()).is_some();
        self.planner.is_cramped = trial.is_cramped;
        if let Some(node) = self.planner.leaving.take_if(|_| !self.unsettled) {
            self.record(format!("the drain of node {node} is called off: {}", DrainRefused::NoRoomToMove));
            self.review_plan();
        }
    }

    /// The view that changes only the replicas, if one is due. Only devices with no good copy beside them do not wait for a fill.
    fn view_with_other_replicas(&self) -> Option<View> {
        let mut view = (self.whole && !self.view.is_held()).then(|| self.successor())?;
        self.planner.arrange_replicas(&mut view, &[]);
        let devices = self.view.devices;
        let lacks_copy =
            self.planner.bad_disks.contains(&devices) || self.replicas.iter().all(|it| it.node != devices);
        let is_urgent = view.devices != devices && lacks_copy;
        (is_urgent || (self.is_repaired() && view.replicas != self.replicas)).then_some(view)
    }

    fn admitted(&self) -> Vec<Member> {
        self.applicants.iter().filter(|applicant| applicant.admitted).map(|a| a.member).collect()
    }

    fn enter_planned_view(&mut self, changes: &mut Vec<Change>) {
        let (successor, joiners, leaving) = (self.successor(), self.admitted(), self.planner.leaving);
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

    fn evict(&mut self, node: NodeId, doubtful_disks: &[NodeId], changes: &mut Vec<Change>) {
        let (mut rest, epoch) = (self.successor(), self.epoch);
        let address = self.view.member(node).expect("only a member is evicted").address;
        rest.members.retain(|member| member.id != node);
        // From here on the ledger speaks of the new view, so that a drain is judged by who is left.
        self.view = Arc::new(rest.clone());
        self.record(format!(
            "node {node} was lost at {address}, and the guest went back to the commit of epoch {epoch}"
        ));
        self.planner.leaving.take_if(|leaving| *leaving == node);
        self.review_drain();
        let view = self.planner.fail_over(rest, node, doubtful_disks);
        self.unsettled |= view.members.iter().any(|member| !self.planner.owners.contains(&member.id));
        self.unsettled |= !view.covers_all(&view.stripes);
        (self.exposed, self.is_refilling, self.failovers) = (true, true, self.failovers + 1);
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
        let (epoch, failovers) = (self.epoch, self.failovers);
        view.resume = Some(Resume { epoch, vcpu_sources, devices_source, is_held, failovers });
        (self.view, self.whole, self.quiescing) = (Arc::new(view), false, false);
        self.applicants.iter_mut().for_each(|applicant| applicant.admitted = false);
        (self.replicas, self.claimants) = (self.view.replicas.clone(), self.view.claimants());
        self.last_snapshot.iter_mut().for_each(|snapshot| snapshot.review(&self.view));
        changes.push(Change::Entered(self.view.clone()));
    }

    fn depart(&mut self, node: NodeId, departure: Departure, changes: &mut Vec<Change>) {
        self.departed.insert(node, departure);
        self.excused.take_if(|excused| *excused == node);
        self.planner.spill_pages.remove(&node);
        self.planner.bad_disks.remove(&node);
        changes.push(Change::Departed(node, departure));
    }

    fn record(&mut self, news: String) {
        if self.history.len() == MAX_HISTORY {
            self.history.pop_front();
        }
        self.history.push_back(format!("view {}: {news}", self.view.id));
    }
}
