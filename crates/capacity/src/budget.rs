//! How much of a server a node may fill with frames.
//!
//! The cache grows until the pool is full. A node needs more beside it, so a pool as large as the server would have
//! the host kill the node. `docs/scale.md` has the figures.

/// The program, translated code, checkpoints and messages in flight.
const FIXED_BYTES: u64 = 256 << 20;
/// The tables of pages take a few percent, and the host needs some too.
const BYTES_PER_TABLE_BYTE: u64 = 16;
const BYTES_PER_TLB_BYTE: u64 = 8;
const MOST_TLB_BYTES: u64 = 2 << 30;

/// The budget of a node that is given none, on a server with so much RAM. It is at least half of that.
pub fn budget_within(server_bytes: u64) -> u64 {
    let tlb_bytes = MOST_TLB_BYTES.min(server_bytes / BYTES_PER_TLB_BYTE);
    let beside_bytes = FIXED_BYTES + server_bytes / BYTES_PER_TABLE_BYTE + tlb_bytes;
    server_bytes - beside_bytes.min(server_bytes / 2)
}
