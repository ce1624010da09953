//! How much memory a node's TLBs may take.

use super::Tlb;

/// So many address spaces can take turns on a core, each with a TLB of its own.
const TLBS_PER_CORE: usize = 4;
/// But a large node has no memory for so many.
const MOST_IDLE_TLBS: usize = 16;
/// A TLB that thrashes may grow to so many entries, or until those in use take this part of the node's RAM.
const LEAST_ENTRIES: usize = 32_768;
const RAM_PER_TLB_BYTE: usize = 8;
/// TLBs are not in the pool, so they have a bound of their own.
const MOST_BYTES_IN_USE: usize = 2 << 30;

/// How many TLBs a node has, and how far each may grow.
#[derive(Clone, Copy, Debug)]
pub struct TlbSizes {
    /// How many there are.
    pub count: usize,
    /// The most entries that each may have.
    pub entries: usize,
}

impl TlbSizes {
    /// For a node that runs so many vCPUs.
    pub fn of(vcpus: usize, cores: usize, budget_bytes: usize) -> Self {
        let bytes = MOST_BYTES_IN_USE.min(budget_bytes / RAM_PER_TLB_BYTE);
        let entries = LEAST_ENTRIES.max(bytes / vcpus.clamp(1, cores) / Tlb::ENTRY_BYTES);
        Self {
            count: vcpus.min(cores * TLBS_PER_CORE).min(cores + MOST_IDLE_TLBS),
            entries: 1 << entries.min(Tlb::MOST_ENTRIES).ilog2(),
        }
    }

    /// The most that their tables take.
    pub fn table_bytes(self) -> usize {
        self.count * self.entries * Tlb::ENTRY_BYTES
    }

    /// The most that their windows take.
    pub fn window_bytes(self) -> usize {
        self.count * Tlb::window_bytes(self.entries)
    }
}
