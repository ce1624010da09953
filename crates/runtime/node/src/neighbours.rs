//! Sharing a host's cores with the other nodes on it.
//!
//! A worker that the kernel puts aside may hold a lock, or be what a message waits for, and each thread that wants
//! the core makes that wait a time slice longer. So nodes that share a host start workers in proportion to their
//! vCPUs. On a *packed* host they also take short turns, and sleep as soon as they have nothing to do.

use spanvm_membership::{Member, View};

/// Some nodes are idle at any time, so together they may start this many workers for each core.
const WORKERS_PER_CORE: usize = 2;
/// Fewer than this are never packed: they may be a small part of what runs on the host, and would lose every turn.
const FEWEST_PACKED: usize = 24;
/// A packed host's workers are slow to get a core, so it gathers only a guest with no more vCPUs than this for each.
const MOST_GATHERED_PER_CORE: usize = 6;

/// The members on one host, and their vCPUs. The default is a node that has its cores to itself.
#[derive(Clone, Copy, Default)]
pub(crate) struct Neighbours {
    nodes: usize,
    vcpus: usize,
}

impl Neighbours {
    pub fn of(view: &View, me: &Member) -> Self {
        let here = view.members.iter().filter(|member| member.address.ip() == me.address.ip());
        let mut nodes: Vec<_> = here.map(|member| member.id).collect();
        nodes.sort_unstable();
        let vcpus = view.hosts.iter().filter(|host| nodes.binary_search(host).is_ok()).count();
        Self { nodes: nodes.len(), vcpus }
    }

    pub fn are_packed(self, cores: usize) -> bool {
        self.nodes >= FEWEST_PACKED.max(WORKERS_PER_CORE * cores)
    }

    pub fn may_gather(self, cores: usize) -> bool {
        !self.are_packed(cores) || self.vcpus <= MOST_GATHERED_PER_CORE * cores
    }

    /// The most workers for a node that runs some of the vCPUs.
    pub fn share_of(self, cores: usize, vcpus: usize) -> usize {
        if self.vcpus <= WORKERS_PER_CORE * cores && !self.are_packed(cores) {
            return cores;
        }
        let least = if self.are_packed(cores) { 1 } else { 2 };
        (WORKERS_PER_CORE * cores * vcpus / self.vcpus.max(1)).max(least).min(cores)
    }
}
