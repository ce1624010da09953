//! Telling a guest that is lost for good from one that is only frozen.
//!
//! The verdict ends the guest, so it needs proof. A member is dead only if another process has its address, or if it
//! ran on this machine and its process is gone. Silence and refused calls prove nothing, since the network can fake both.
//! The guest is lost if every other member says that it is frozen, waits for dead ones alone, and goes on saying so.
//! It is lost too if all members but one are dead, and no node has had a part in it for as long: that one's server may stay off.
//!
//! A new process at a member's address does not tell whether that member died or was drained, and the guest may since have moved
//! to nodes that the client has never heard of. So every verdict on a cluster's guest also needs [`Witnesses`].

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use spanvm_control::{Description, GuestState, Roster};
use spanvm_disk::RunId;
use spanvm_units::{NodeId, ViewId};

/// Long enough for any message that a dead member had sent to have its effect.
const LASTING: Duration = Duration::from_secs(10);
/// A member that has not answered for this long may have gone on in a newer view.
const FRESH: Duration = Duration::from_secs(2);

/// The nodes that know of a guest, each with the view that it is in, or that an earlier node in its folder died in.
#[derive(Default)]
pub(crate) struct Witnesses {
    views: HashMap<SocketAddr, ViewId>,
    /// Those that were told that the guest was stopped.
    stopped: HashSet<SocketAddr>,
}

impl Witnesses {
    pub fn handle_answer(&mut self, node: &Description, run: RunId) {
        let died_in = node.past.iter().find(|(past, _)| *past == run).map(|&(_, view)| view);
        match node.guest(run).map(|status| status.roster.view).or(died_in) {
            Some(view) => self.views.insert(node.member.address, view),
            None => self.views.remove(&node.member.address),
        };
        self.stopped.extend(node.stopped.contains(&run).then_some(node.member.address));
    }

    /// Tells why a guest is gone, once that is proven. It proves nothing itself, since a stop may have reached too few members.
    pub fn were_all_stopped(&self) -> bool {
        !self.views.is_empty() && self.views.keys().all(|address| self.stopped.contains(address))
    }

    /// Whether they show that the guest has not gone on from the newest view that anyone knows. No view outlives two of its members,
    /// or three with a second parity. A folder may be a view behind the client.
    pub fn rule_out_a_move(&self, known: &Roster) -> bool {
        let newest = self.views.values().copied().fold(known.view, ViewId::max);
        let members = known.assignments.len();
        if members == 0 || newest > known.view {
            return self.views.values().filter(|&&view| view == newest).count() >= known.vital_members();
        }
        let witnesses = known.members().filter(|member| self.views.contains_key(&member.address)).count();
        !known.protect || witnesses >= known.vital_members().min(members)
    }
}

/// The evidence about one view.
#[derive(Default)]
pub(crate) struct Inquest {
    dead: HashSet<NodeId>,
    /// For each member that says that the guest is frozen, when it last did, and whom it waits for.
    frozen: HashMap<NodeId, (Instant, Vec<NodeId>)>,
    /// When a node last said that it has a part in the guest.
    heard_at: Option<Instant>,
    hopeless_since: Option<Instant>,
}

impl Inquest {
    pub fn handle_death(&mut self, node: NodeId) {
        self.dead.insert(node);
    }

    pub fn handle_answer(&mut self, node: &Description, run: RunId, roster: &Roster) {
        let earlier =
            roster.members().filter(|it| it.address == node.member.address && it.id != node.member.id);
        self.dead.extend(earlier.map(|member| member.id));
        if node.activity.run() == Some(run) {
            self.heard_at = Some(Instant::now());
        }
        match node
            .guest(run)
            .filter(|status| status.state == GuestState::Frozen && status.roster.view == roster.view)
        {
            Some(status) => self.frozen.insert(node.member.id, (Instant::now(), status.awaited.clone())),
            None => self.frozen.remove(&node.member.id),
        };
    }

    /// The members whose death has cost the guest its memory, once that is certain.
    pub fn verdict(&mut self, roster: &Roster, witnesses: &Witnesses) -> Option<Vec<NodeId>> {
        let (dead, living): (Vec<_>, Vec<_>) =
            roster.members().map(|member| member.id).partition(|id| self.dead.contains(id));
        let awaited_by =
            |id| self.frozen.get(id).filter(|(heard, _)| heard.elapsed() < FRESH).map(|(_, awaited)| awaited);
        let awaited: Option<Vec<_>> = living.iter().map(awaited_by).collect();
        let awaited = awaited.iter().flatten().copied().flatten().collect::<Vec<_>>();
        let is_last_silent = living.len() == 1
            && dead.len() >= 2
            && self.heard_at.is_none_or(|heard| heard.elapsed() >= FRESH)
            && witnesses.rule_out_a_move(roster);
        let is_hopeless = is_last_silent || !awaited.is_empty() && awaited.iter().all(|id| dead.contains(id));
        self.hopeless_since = is_hopeless.then(|| self.hopeless_since.unwrap_or_else(Instant::now));
        self.hopeless_since.filter(|since| since.elapsed() >= LASTING).map(|_| dead)
    }
}
