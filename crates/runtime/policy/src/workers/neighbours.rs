//! Sharing a host's cores with the other nodes on it.
//!
//! A worker that the kernel puts aside may hold a lock, or be what a message waits for, and each thread that wants
//! the core makes that wait a time slice longer. So nodes that share a host start workers in proportion to their
//! vCPUs. An *oversubscribed* host has several nodes for each core. There they are also [throttled](super::Throttle),
//! and sleep as soon as they have nothing to do.

use spanvm_units::{Member, View};

/// Some nodes are idle at any time, so together they may start this many workers for each core.
const WORKERS_PER_CORE: usize = 2;
/// Fewer are never throttled: they may be a small part of what runs on the host, and would lose out to the rest.
const FEWEST_OVERSUBSCRIBING: usize = 24;
/// An oversubscribed host is slow to give a worker a core, so it gathers no more vCPUs than this for each.
const MOST_GATHERED_PER_CORE: usize = 6;

/// The members on one host, and their vCPUs. The default is a node that has its cores to itself.
#[derive(Clone, Copy, Default)]
pub struct Neighbours {
    nodes: usize,
    vcpus: usize,
}

impl Neighbours {
    /// Those of a member, which is one of them.
    pub fn of(view: &View, me: &Member) -> Self {
        let here = view.members.iter().filter(|member| member.address.ip() == me.address.ip());
        let mut nodes: Vec<_> = here.map(|member| member.id).collect();
        nodes.sort_unstable();
        let vcpus = view.hosts.iter().filter(|host| nodes.binary_search(host).is_ok()).count();
        Self { nodes: nodes.len(), vcpus }
    }

    /// Whether they are several for each core.
    pub fn oversubscribe(self, cores: usize) -> bool {
        self.nodes >= FEWEST_OVERSUBSCRIBING.max(WORKERS_PER_CORE * cores)
    }

    /// Whether one of them should offer to run every vCPU.
    pub fn may_gather(self, cores: usize) -> bool {
        !self.oversubscribe(cores) || self.vcpus <= MOST_GATHERED_PER_CORE * cores
    }

    /// The most workers for a node that runs some of the vCPUs.
    pub fn share_of(self, cores: usize, vcpus: usize) -> usize {
        if self.vcpus <= WORKERS_PER_CORE * cores && !self.oversubscribe(cores) {
            return cores;
        }
        let least = if self.oversubscribe(cores) { 1 } else { 2 };
        (WORKERS_PER_CORE * cores * vcpus / self.vcpus.max(1)).max(least).min(cores)
    }
}
