//! What lines and waits cost a runahead, which decides how hard it looks.

/// Costs are in instructions.
#[derive(Clone, Copy, Debug)]
pub struct Tariff {
    /// For one more line in a batch.
    pub(super) line_instructions: u64,
    /// For a miss that blocks the real hart.
    pub(super) miss_instructions: u64,
    /// A batch goes to several homes, and waits for the slowest. So every second line counts as a round trip, up to so many.
    pub(super) most_trips_per_batch: usize,
    /// A deep pass may be so many times as long, and find so many times as much.
    pub(super) scale: usize,
    pub(super) most_rounds: u32,
    /// A round takes a round trip, as a miss does, so it needs so many resumptions.
    pub(super) least_resumptions: usize,
    /// A site that is known is explored at one miss in so many.
    pub(super) explored_one_in: u32,
    /// Whether guesses are kept for [`Links`](super::Links).
    pub(super) has_links: bool,
    /// A resumption goes so much further than the pass went before the same instruction missed again. Beyond that it would
    /// only repeat the pass.
    pub(super) detour_instructions: u64,
    /// Whether a deep pass's lines take the place of all earlier ones, whose passes must therefore be judged first.
    pub(super) has_one_trail: bool,
    pub(super) thrift: Thrift,
}

/// Once all plans have been tried, the price of a trial is doubled so many times: usually, and if no plan has paid.
#[derive(Clone, Copy, Debug)]
pub(super) struct Thrift {
    pub usual: u32,
    pub in_vain: u32,
}

impl Tariff {
    /// For lines that must be given back, on cores that other vCPUs use during a wait.
    pub const OWNED: Self = Self {
        line_instructions: 2_000,
        miss_instructions: 30_000,
        most_trips_per_batch: 1,
        scale: 1,
        most_rounds: 8,
        least_resumptions: 4,
        explored_one_in: 128,
        has_links: false,
        detour_instructions: u64::MAX,
        has_one_trail: false,
        thrift: Thrift { usual: 2, in_vain: 6 },
    };

    /// For lines that are only peeked at, on a core that has nothing else to do.
    pub const PEEKED: Self = Self {
        line_instructions: 600,
        miss_instructions: 40_000,
        most_trips_per_batch: 6,
        scale: 2,
        most_rounds: 16,
        least_resumptions: 2,
        explored_one_in: 1024,
        has_links: true,
        detour_instructions: 96,
        has_one_trail: true,
        // Conflicts make every plan fail for a while, and a vCPU that is slow to try again keeps all others waiting.
        thrift: Thrift { usual: 0, in_vain: 1 },
    };
}

impl Default for Tariff {
    fn default() -> Self {
        Self::OWNED
    }
}
