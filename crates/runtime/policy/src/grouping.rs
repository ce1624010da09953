//! Gathering the vCPUs of one program apart from the rest, so that a pipeline, or several jobs, use several nodes.
//!
//! A program is known by its address space. While the vCPUs are not all gathered, one whose threads fight, and get no more done than
//! one node could, becomes a *group* on a node of its own. The guest moves threads between vCPUs, so a group is whichever vCPUs
//! run its program. One that could use more cores is dissolved now and then, to see if it still fights.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spanvm_units::{GuestTime, NodeId, VcpuId};

use crate::{Offer, WINDOW_TICKS};

const SECOND: u64 = GuestTime::TICKS_PER_SECOND;
/// A group's stay grows each time that it has to be formed again.
const SHORTEST_STAY: u64 = 4 * SECOND;
const LONGEST_STAY: u64 = 64 * SECOND;
/// A program that has not run for so long is forgotten.
const LONGEST_ABSENCE: u64 = 3 * SECOND;
/// A move empties every TLB, so threads are not followed more often than this.
const LEAST_BETWEEN_MOVES: u64 = SECOND / 4;
const BETWEEN_SHUFFLES: u64 = SECOND / 20;

/// An address space.
pub type Space = u32;
/// The node that runs each vCPU.
pub type Hosts = Arc<[NodeId]>;

/// What one vCPU did in some epochs, with the times of a [`Tally`](crate::Tally).
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the times are those of a tally")]
pub struct Activity {
    pub vcpu: VcpuId,
    /// The one in which it spent most of the time.
    pub space: Space,
    pub running: u32,
    pub active: u32,
    pub fighting: u32,
}

/// The groups, as one node works them out.
#[derive(Debug, Default)]
pub struct Grouping {
    members: Vec<NodeId>,
    /// Where the view has the vCPUs, and where they are to be while there are groups.
    usual_hosts: Hosts,
    hosts: Option<Hosts>,
    now: u64,
    moved_at: u64,
    window_began: u64,
    /// For each vCPU. A space outlasts its window, so that an idle vCPU stays where its thread is likely to wake.
    window: Vec<Activity>,
    programs: BTreeMap<Space, Program>,
}

/// One that is a group, or has been.
#[derive(Clone, Copy, Debug)]
struct Program {
    node: Option<NodeId>,
    stay: u64,
    stays_until: u64,
    seen_at: u64,
}

/// The sum of a space's activities in a window.
#[derive(Clone, Copy, Default)]
struct Load {
    vcpus: usize,
    running: u64,
    active: u64,
    fighting: u64,
}

impl Grouping {
    /// No groups, in a view with these members and hosts.
    pub fn new(members: Vec<NodeId>, usual_hosts: Hosts) -> Self {
        Self { window: vec![Activity::default(); usual_hosts.len()], members, usual_hosts, ..Self::default() }
    }

    /// Where the vCPUs are to be unless they are gathered, if that is not where the view has them.
    pub fn hosts(&self) -> Option<Hosts> {
        self.hosts.clone()
    }

    /// Ends every group.
    pub(crate) fn dissolve(&mut self) {
        (self.hosts, self.programs) = Default::default();
    }

    pub(crate) fn members(&self) -> &[NodeId] {
        &self.members
    }

    /// Takes the busy vCPUs' activities in an epoch. Says whether a group has been formed.
    pub fn handle_epoch(
        &mut self,
        elapsed: u64,
        activities: &[Activity],
        offer: Option<Offer>,
        is_gathered: bool,
    ) -> bool {
        for new in activities {
            self.window.get_mut(new.vcpu.index()).into_iter().for_each(|sum| sum.add(new));
        }
        self.now = self.now.saturating_add(elapsed);
        let length = self.now - self.window_began;
        let Some(offer) = offer.filter(|_| length >= WINDOW_TICKS) else { return false };
        let loads = self.loads(length);
        let one_node = offer.cores.saturating_mul(length);
        self.review(&loads, if is_gathered { u64::MAX } else { one_node });
        let has_formed = !is_gathered && self.form_groups(&loads, length, one_node, offer.node);
        if has_formed || is_gathered || self.now >= self.moved_at + LEAST_BETWEEN_MOVES {
            self.follow_threads(length);
        }
        self.window.iter_mut().for_each(|sum| *sum = Activity { space: sum.space, ..Activity::default() });
        self.window_began = self.now;
        has_formed
    }

    fn loads(&self, length: u64) -> BTreeMap<Space, Load> {
        let mut loads = BTreeMap::<_, Load>::new();
        for activity in self.window.iter().filter(|activity| activity.is_busy(length)) {
            let load = loads.entry(activity.space).or_default();
            load.vcpus += 1;
            load.running += u64::from(activity.running);
            load.active += u64::from(activity.active);
            load.fighting += u64::from(activity.fighting);
        }
        loads
    }

    /// Forgets the programs that have ended, and dissolves the groups whose time has come.
    fn review(&mut self, loads: &BTreeMap<Space, Load>, one_node: u64) {
        self.programs.retain(|space, program| {
            if let Some(load) = loads.get(space) {
                program.seen_at = self.now;
                program
                    .node
                    .take_if(|_| self.now >= program.stays_until && load.active - load.active / 5 > one_node);
            }
            self.now - program.seen_at < LONGEST_ABSENCE
        });
    }

    /// Where the others have little to do, it is better to gather all vCPUs.
    fn form_groups(
        &mut self,
        loads: &BTreeMap<Space, Load>,
        length: u64,
        one_node: u64,
        best_node: NodeId,
    ) -> bool {
        let (all_active, mut has_formed) = (loads.values().map(|load| load.active).sum::<u64>(), false);
        for (&space, load) in loads {
            // A process that changes its vCPU is on two, but has only the time of one.
            let has_threads = load.vcpus > 1 && load.active - load.active / 3 > length;
            let thrashes = has_threads && load.fighting >= load.active / 3 && load.running < one_node;
            let has_company = all_active - load.active >= one_node - one_node / 3;
            if thrashes && has_company && self.node_of(space).is_none() {
                let node = std::iter::once(best_node)
                    .chain(self.members.iter().copied())
                    .min_by_key(|&node| self.groups_on(node));
                let stay = self
                    .programs
                    .get(&space)
                    .map_or(SHORTEST_STAY, |before| LONGEST_STAY.min(4 * before.stay));
                self.programs
                    .insert(space, Program { node, stay, stays_until: self.now + stay, seen_at: self.now });
                has_formed = true;
            }
        }
        has_formed
    }

    /// A vCPU that is in no group leaves a node that has one, if it can.
    fn follow_threads(&mut self, length: u64) {
        let free = Vec::from_iter(self.members.iter().copied().filter(|&node| self.groups_on(node) == 0));
        let host_of = |(number, (activity, &usual)): (usize, (&Activity, &NodeId))| {
            let refuge =
                || if free.is_empty() || free.contains(&usual) { usual } else { free[number % free.len()] };
            self.node_of(activity.space).unwrap_or_else(refuge)
        };
        let wanted: Hosts =
            self.window.iter().zip(self.usual_hosts.iter()).enumerate().map(host_of).collect();
        let present = self.hosts.as_ref().unwrap_or(&self.usual_hosts);
        let is_misplaced =
            |number: usize| wanted[number] != present[number] && self.window[number].is_busy(length);
        if (0..wanted.len()).any(is_misplaced) {
            (self.hosts, self.moved_at) = ((wanted != self.usual_hosts).then_some(wanted), self.now);
        }
    }

    /// For tests: puts the vCPUs on any nodes, every so often.
    pub(crate) fn shuffle(&mut self, elapsed: u64) {
        self.now = self.now.saturating_add(elapsed);
        if self.now >= self.moved_at + BETWEEN_SHUFFLES {
            let draw = |number: usize| (self.now + number as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40;
            let host_of = |number| self.members[draw(number) as usize % self.members.len()];
            (self.hosts, self.moved_at) = (Some((0..self.window.len()).map(host_of).collect()), self.now);
        }
    }

    fn node_of(&self, space: Space) -> Option<NodeId> {
        self.programs.get(&space)?.node
    }

    fn groups_on(&self, node: NodeId) -> usize {
        self.programs.values().filter(|program| program.node == Some(node)).count()
    }
}

impl Activity {
    /// Adds the same vCPU's next.
    pub(crate) fn add(&mut self, next: &Self) {
        if next.space != self.space && next.active >= self.active {
            self.space = next.space;
        }
        self.running = self.running.saturating_add(next.running);
        self.active = self.active.saturating_add(next.active);
        self.fighting = self.fighting.saturating_add(next.fighting);
    }

    fn is_busy(&self, length: u64) -> bool {
        u64::from(self.active) >= length / 4
    }
}
