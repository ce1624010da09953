//! Telling a guest that is lost for good from one that is only frozen.
//!
//! The verdict ends the guest, so it needs proof. A member is dead only if another process has its address, or if it
//! ran on this machine and its process is gone. Silence and refused calls prove nothing, since the network can fake both.
//! The guest is lost if every other member says that it is frozen, waits for dead ones alone, and goes on saying so.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use spanvm_control::{Description, GuestState, Roster};
use spanvm_disk::RunId;
use spanvm_units::NodeId;

/// Long enough for any message that a dead member had sent to have its effect.
const LASTING: Duration = Duration::from_secs(10);
/// A member that has not answered for this long may have gone on in a newer view.
const FRESH: Duration = Duration::from_secs(2);

/// The evidence about one view.
#[derive(Default)]
pub(crate) struct Inquest {
    dead: HashSet<NodeId>,
    /// For each member that says that the guest is frozen, when it last did, and whom it waits for.
    frozen: HashMap<NodeId, (Instant, Vec<NodeId>)>,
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
        match node
            .guest(run)
            .filter(|status| status.state == GuestState::Frozen && status.roster.view == roster.view)
        {
            Some(status) => self.frozen.insert(node.member.id, (Instant::now(), status.awaited.clone())),
            None => self.frozen.remove(&node.member.id),
        };
    }

    /// The members whose death has cost the guest its memory, once that is certain.
    pub fn verdict(&mut self, roster: &Roster) -> Option<Vec<NodeId>> {
        let (dead, living): (Vec<_>, Vec<_>) =
            roster.members().map(|member| member.id).partition(|id| self.dead.contains(id));
        let awaited_by =
            |id| self.frozen.get(id).filter(|(heard, _)| heard.elapsed() < FRESH).map(|(_, awaited)| awaited);
        let awaited: Option<Vec<_>> = living.iter().map(awaited_by).collect();
        let awaited = awaited.iter().flatten().copied().flatten().collect::<Vec<_>>();
        let is_hopeless = !awaited.is_empty() && awaited.iter().all(|id| dead.contains(id));
        self.hopeless_since = is_hopeless.then(|| self.hopeless_since.unwrap_or_else(Instant::now));
        self.hopeless_since.filter(|since| since.elapsed() >= LASTING).map(|_| dead)
    }
}
