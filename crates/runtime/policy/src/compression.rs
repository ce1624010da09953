//! Which copies are worth keeping compressed, and which should have a frame again.
//!
//! Time is counted in *rounds*, in each of which as many copies come up for eviction as a shard has uncompressed.

use spanvm_units::PAGE_BYTES;

/// A promotion costs several temporary frames, and so does the eviction that it leads to.
const BUSY_USES_PER_ROUND: usize = 64;
/// So that one burst of uses is not enough.
const PRESUMED_USES_PER_ROUND: usize = 4;

/// A slice should end when it has so many temporary frames, which then still fit in a core's cache.
pub const TEMPORARY_FRAMES_PER_SLICE: usize = 48;

/// Whether a copy has shrunk enough to stay.
pub fn is_worth_keeping(compressed_bytes: usize) -> bool {
    compressed_bytes <= PAGE_BYTES * 3 / 4
}

/// Whether a compressed copy should go home. Its `cost` is its idle time, weighted by its size, so one that takes half
/// a frame goes after a round, and a smaller one that much later.
pub fn is_too_idle(cost: usize, round: usize) -> bool {
    cost > round / 2
}

/// Whether a compressed copy that is usually idle for so long should have a frame again.
pub fn is_busy(idle: u32, round: usize) -> bool {
    idle as usize * BUSY_USES_PER_ROUND <= round
}

/// How long a copy with no history is taken to be idle between uses.
pub fn presumed_idle(round: usize) -> u32 {
    (round / PRESUMED_USES_PER_ROUND) as u32
}
