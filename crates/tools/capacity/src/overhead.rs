//! What a node takes beside its budget, at the most.
//!
//! The cache grows until the pool is full, so a pool as large as the server would have the host kill the node. This
//! is the one formula for the rest: a node's default budget, `spanvm plan` and the checks before a run all go by it.
//! Code, TLBs, compressed copies, lines and lanes are held to their terms by whatever allocates them. `docs/scale.md` explains each.

use std::ops::RangeInclusive;

use serde::Serialize;
use spanvm_cpu::TlbSizes;
use spanvm_units::{compression_table_bytes, line_cache_lines, output_window_bytes, translated_code_bytes};

/// The program itself, the devices' checkpoints with their pending disk writes, and what the allocator keeps.
const PROGRAM_BYTES: u64 = 56 << 20;
/// A stack, an arena, decoded instructions and a buffer for encoding.
const WORKER_BYTES: u64 = 2 << 20;
/// Its state, and the checkpoints of that.
const VCPU_BYTES: u64 = 48 << 10;
/// A page costs up to 128 bytes as a copy or at its home, and after a loss a node holds a third more, on disk.
const BUDGET_PER_TABLE_BYTE: u64 = 24;
/// What the cache remembers of pages that it has evicted.
const BUDGET_PER_HISTORY_BYTE: u64 = 32;
const MOST_HISTORY_BYTES: u64 = 256 << 20;
/// A line has a way in its vCPU's cache and an entry at its home, and runahead keeps state while it finds it.
const BYTES_PER_LINE: u64 = 400;
/// A home takes back a line whatever room it has for undo. That is a delta and its entry, in each of two open epochs.
const UNDO_BYTES_PER_LINE: u64 = 2 * 112;
/// What a vCPU's chunks keep. Only spread vCPUs run them, so a node is taken to have a third of all.
const CHUNKER_BYTES: u64 = 5 << 20;
/// What policy remembers of each page, to choose between it and its lines.
const BUDGET_PER_GRAIN_BYTE: u64 = 400;
/// Three windows of output grow. Each is in two checkpoints, the disks' is copied for the replicas, and spare blocks take two more.
const BYTES_PER_OUTPUT_WINDOW_BYTE: u64 = 3 * 2 + 3 + 2;
/// A small node's cut sends most of its cache at once.
const LEAST_LANE_BYTES: u64 = 64 << 20;
const BUDGET_PER_LANE_BYTE: u64 = 256;
/// Blocks of a second parity that wait for the disk.
const LOG_BACKLOG_BYTES: RangeInclusive<u64> = 4 << 20..=64 << 20;
const BUDGET_PER_LOG_BACKLOG_BYTE: u64 = 128;
/// The unfinished blocks of its logs, in a small guest. In a large one they take under 90 bytes for each page of the first parity,
/// which has no use for its 128 in the tables.
const LOG_TAIL_BYTES: u64 = 12 << 20;
/// The kernel's page tables and sockets, and the rest of the system.
const LEAST_HOST_BYTES: u64 = 32 << 20;
const BUDGET_PER_HOST_BYTE: u64 = 128;

const BUDGET_STEP_BYTES: u64 = 1 << 20;

/// The terms of the formula.
#[derive(Clone, Copy, Debug, Serialize)]
#[allow(missing_docs, reason = "the constants say it")]
pub struct Overhead {
    pub program_bytes: u64,
    pub code_bytes: u64,
    pub tlb_bytes: u64,
    pub window_bytes: u64,
    pub table_bytes: u64,
    pub line_bytes: u64,
    pub chunk_bytes: u64,
    pub output_bytes: u64,
    pub lane_bytes: u64,
    pub log_bytes: u64,
    /// This is not part of the node's resident size.
    pub host_bytes: u64,
}

impl Overhead {
    /// For a node with so many cores. All of the guest's `vcpus` may be gathered on it.
    pub fn of(budget_bytes: u64, cores: usize, vcpus: usize) -> Self {
        let tlbs = (0..=vcpus).map(|slots| TlbSizes::of(slots, cores, budget_bytes as usize));
        let tlbs = tlbs.max_by_key(|tlbs| tlbs.table_bytes() + tlbs.window_bytes()).expect("there is one");
        let history_bytes = MOST_HISTORY_BYTES.min(budget_bytes / BUDGET_PER_HISTORY_BYTE);
        let packing_bytes = compression_table_bytes(budget_bytes as usize) as u64;
        let lines = (vcpus * line_cache_lines(budget_bytes as usize, vcpus)) as u64;
        Self {
            program_bytes: PROGRAM_BYTES
                + cores.min(vcpus + 1) as u64 * WORKER_BYTES
                + vcpus as u64 * VCPU_BYTES,
            code_bytes: translated_code_bytes(budget_bytes as usize) as u64,
            tlb_bytes: tlbs.table_bytes() as u64,
            window_bytes: tlbs.window_bytes() as u64,
            table_bytes: budget_bytes / BUDGET_PER_TABLE_BYTE + history_bytes + packing_bytes,
            line_bytes: budget_bytes / BUDGET_PER_GRAIN_BYTE + lines * (BYTES_PER_LINE + UNDO_BYTES_PER_LINE),
            chunk_bytes: vcpus.div_ceil(3) as u64 * CHUNKER_BYTES,
            output_bytes: output_window_bytes(budget_bytes as usize) as u64 * BYTES_PER_OUTPUT_WINDOW_BYTE,
            lane_bytes: lane_bytes(budget_bytes),
            log_bytes: LOG_TAIL_BYTES + log_backlog_bytes(budget_bytes),
            host_bytes: LEAST_HOST_BYTES + budget_bytes / BUDGET_PER_HOST_BYTE,
        }
    }

    /// How far the node's resident size can exceed its budget.
    pub fn resident_bytes(&self) -> u64 {
        let tlb_bytes = self.tlb_bytes + self.window_bytes;
        self.program_bytes
            + self.code_bytes
            + tlb_bytes
            + self.table_bytes
            + self.line_bytes
            + self.chunk_bytes
            + self.output_bytes
            + self.lane_bytes
            + self.log_bytes
    }

    /// What its server needs beside the budget.
    pub fn bytes(&self) -> u64 {
        self.resident_bytes() + self.host_bytes
    }
}

/// What a node's lanes may keep outside its pool.
pub fn lane_bytes(budget_bytes: u64) -> u64 {
    LEAST_LANE_BYTES.max(budget_bytes / BUDGET_PER_LANE_BYTE)
}

/// How much of a second parity may be on its way to a node's disk.
pub fn log_backlog_bytes(budget_bytes: u64) -> u64 {
    (budget_bytes / BUDGET_PER_LOG_BACKLOG_BYTE).clamp(*LOG_BACKLOG_BYTES.start(), *LOG_BACKLOG_BYTES.end())
}

/// The largest budget that fits on a server with its overhead, for a guest with eight vCPUs to each of its cores.
/// It is at least half of the server, since the overhead is a worst case that a very small server cannot afford.
pub fn budget_within(server_bytes: u64, cores: usize) -> u64 {
    let fits = |budget| budget + Overhead::of(budget, cores, 8 * cores).bytes() <= server_bytes;
    let (mut fitting, mut excessive) =
        (server_bytes / BUDGET_STEP_BYTES / 2, server_bytes / BUDGET_STEP_BYTES);
    while fitting + 1 < excessive {
        let middle = fitting.midpoint(excessive);
        if fits(middle * BUDGET_STEP_BYTES) { fitting = middle } else { excessive = middle }
    }
    fitting * BUDGET_STEP_BYTES
}
