//! What nodes need before their guest has done anything. The figures were measured, and rounded up.

use std::fmt;

use spanvm_units::{Lane, PAGE_BYTES, Shape};

use crate::{Bytes, FolderNeeds, Limit, Limits, Overhead, budget_within, cores};

/// Logs, disks, the listener, the connections of clients, and those that confinement sets aside.
const FILES_BESIDE_LANES: u64 = 43;
/// Its own five, and those that serve clients and ask peers.
const THREADS_BESIDE_WORKERS: u64 = 11;
const CLIENT_THREADS: u64 = 12;
const NODE_BYTES: u64 = 6 << 20;
/// With the kernel's side of its sockets.
const PEER_BYTES: u64 = 64 << 10;
const VCPU_BYTES: u64 = 48 << 10;
/// What stacks and the allocator's arenas reserve, and do not touch.
const UNUSED_ADDRESSES: u64 = 768 << 20;
/// Linux writes a 64-byte record for each page of its RAM while it boots.
const RAM_PER_BYTE_AT_BOOT: u64 = 64;

/// What can run out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it")]
pub enum Resource {
    Memory,
    /// Of one process.
    AddressSpace,
    FilesOfOneProcess,
    Files,
    Threads,
    Disk,
}

/// Those of a guest's nodes that are on one machine.
#[derive(Clone, Copy, Debug)]
pub struct Needs {
    /// The guest.
    pub shape: Shape,
    /// Whether it is known to be Linux.
    pub boots_linux: bool,
    /// How many nodes it has in all.
    pub nodes: usize,
    /// How many of them are here.
    pub nodes_here: usize,
    /// Whether a client that starts them is here too.
    pub has_client: bool,
    /// What each may hold in RAM.
    pub budget_pages: u32,
    /// What they may keep in files, together.
    pub file_pages: u64,
    /// What their replicas of the guest's disks will take, together, once the job has written what it declared.
    pub replica_bytes: u64,
}

/// A limit that is too low.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub struct Shortage {
    /// How much is needed.
    pub needed: u64,
    /// What stands in the way.
    pub limit: Limit,
}

/// A server that cannot hold its share of the guest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "too little memory: its share of this guest needs {}, and its server has {}; lower its --node-memory to {}M",
    Bytes(*.needed), Bytes(*.server_bytes), .budget >> 20
)]
pub struct TooSmall {
    needed: u64,
    server_bytes: u64,
    budget: u64,
}

impl Needs {
    /// Finds the first limit that is too low.
    pub fn check(&self, limits: &Limits) -> Result<(), Shortage> {
        let mut shortages = limits.0.iter().map(|&limit| Shortage { needed: self.of(limit.resource), limit });
        shortages.find(|shortage| shortage.needed > shortage.limit.available).map_or(Ok(()), Err)
    }

    /// How much of a resource they need.
    pub fn of(&self, resource: Resource) -> u64 {
        let (nodes, here) = (self.nodes as u64, self.nodes_here as u64);
        let vcpus = u64::from(self.shape.vcpus).div_ceil(nodes);
        match resource {
            Resource::Memory => {
                here * (NODE_BYTES
                    + (nodes - 1) * PEER_BYTES
                    + vcpus * VCPU_BYTES
                    + self.boot_bytes() / nodes)
            }
            Resource::AddressSpace => {
                // A node with a file maps that, and its budget once more in two parts.
                let budgets = if self.file_pages > 0 { 2 } else { 1 };
                let pages = budgets * u64::from(self.budget_pages) + self.file_pages / here;
                pages * PAGE_BYTES as u64 + self.overhead().resident_bytes() + UNUSED_ADDRESSES
            }
            Resource::FilesOfOneProcess => (nodes - 1) * Lane::ALL.len() as u64 + FILES_BESIDE_LANES,
            Resource::Files => here * self.of(Resource::FilesOfOneProcess),
            Resource::Threads => {
                let cores = cores() as u64;
                // A client has a thread for each node while it loads them.
                let client = if self.has_client { CLIENT_THREADS + nodes } else { 0 };
                here * (THREADS_BESIDE_WORKERS + cores.min(vcpus + 1)) + client
            }
            Resource::Disk => {
                let spill_bytes = self.file_pages * PAGE_BYTES as u64;
                FolderNeeds { replica_bytes: self.replica_bytes, spill_bytes, ..FolderNeeds::default() }
                    .to_run()
            }
        }
    }

    /// Checks that a node with a server of its own could hold the `ram_pages` that its guest will keep there.
    ///
    /// Its cache and most of its overhead are not counted, since they may never grow. A node warns of those.
    pub fn check_server(&self, server_bytes: u64, ram_pages: u64) -> Result<(), TooSmall> {
        let needed = ram_pages * PAGE_BYTES as u64 + self.overhead().program_bytes;
        let budget = budget_within(server_bytes, cores());
        if needed > server_bytes { Err(TooSmall { needed, server_bytes, budget }) } else { Ok(()) }
    }

    fn overhead(&self) -> Overhead {
        Overhead::of(u64::from(self.budget_pages) * PAGE_BYTES as u64, cores(), self.shape.vcpus.into())
    }

    fn boot_bytes(&self) -> u64 {
        let ram_bytes = u64::from(self.shape.ram_pages) * PAGE_BYTES as u64;
        if self.boots_linux { ram_bytes / RAM_PER_BYTE_AT_BOOT } else { 0 }
    }
}

impl fmt::Display for Shortage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { needed, limit: Limit { resource, available, source } } = *self;
        let (lack, scope, remedy) = match resource {
            Resource::Memory => ("little memory", "to start", "use fewer nodes or a smaller guest"),
            Resource::AddressSpace => ("little memory", "of addresses in a node", "lower --node-memory"),
            Resource::FilesOfOneProcess => ("few file descriptors", "in a node", "use fewer nodes"),
            Resource::Files => ("few file descriptors", "in all", "use fewer nodes"),
            Resource::Threads => ("few threads", "in all", "use fewer nodes"),
            Resource::Disk => (
                "little disk",
                "for its disks, its inputs and any memory beyond --node-memory",
                "use a folder on a larger disk",
            ),
        };
        let [needed, available] = [needed, available].map(|amount| match resource {
            Resource::Memory | Resource::AddressSpace | Resource::Disk => Bytes(amount).to_string(),
            Resource::FilesOfOneProcess | Resource::Files | Resource::Threads => amount.to_string(),
        });
        write!(f, "too {lack}: this guest needs {needed} {scope}, and {source} allows {available}; ")?;
        write!(f, "raise that, or {remedy}")
    }
}
