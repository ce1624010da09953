//! Noticing, within some hundreds of misses, that programs have begun to use a table at random.
//!
//! [Renting](crate::Renting) waits until the cache has filled and thrashed, which takes seconds here and hours on a server. But
//! misses that come thick and fast, and each in another region, already show how large the table is. So do pages that other
//! nodes keep taking away, if they are many.

use rustc_hash::FxHashSet;
use spanvm_sync::Mutex;
use spanvm_units::PageNumber;

use crate::regions::REGION_PAGES;

const ROUND_MISSES: usize = 256;
/// A round is *dense* if programs ran fewer instructions than this for each miss. No one stretch counts for more than a few times that.
const DENSE_INSTRUCTIONS: u64 = 100_000;
const LONGEST_STRETCH_INSTRUCTIONS: u64 = 4 * DENSE_INSTRUCTIONS;
/// It is *spread* over some regions or pages if it has no more misses than this for each.
const MOST_MISSES_EACH: usize = 4;
/// A table is *vast* if it is so many times as large as the cache, which may hold it compressed.
const VAST_CACHES: usize = 4;

/// What a node's programs have lately missed, while it did not rent.
#[derive(Default)]
pub(crate) struct Scatter {
    cache_pages: usize,
    evidence: Mutex<Evidence>,
}

/// Why programs should use their pages by the line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Finding {
    /// They use so many pages at least, which no node can hold.
    Vast(usize),
    /// They fight with other nodes for many.
    Shared,
}

#[derive(Default)]
struct Evidence {
    round: Round,
    /// Those of all the rounds in a row that were dense, and spread over regions.
    regions: FxHashSet<usize>,
}

#[derive(Default)]
struct Round {
    misses: usize,
    instructions: u64,
    regions: FxHashSet<usize>,
    taken_pages: FxHashSet<PageNumber>,
}

impl Scatter {
    pub fn new(cache_pages: usize) -> Self {
        Self { cache_pages, ..Self::default() }
    }

    /// A program misses a page, so many instructions after its vCPU last did. Another node may have taken it.
    pub fn handle_miss(&self, page: PageNumber, instructions: u64, was_taken: bool) -> Option<Finding> {
        let Evidence { round, regions } = &mut *self.evidence.lock();
        round.misses += 1;
        round.instructions += instructions.min(LONGEST_STRETCH_INSTRUCTIONS);
        round.regions.insert(page.index() / REGION_PAGES);
        round.taken_pages.extend(was_taken.then_some(page));
        if round.misses < ROUND_MISSES {
            return None;
        }
        let round = std::mem::take(round);
        let is_dense = round.instructions < DENSE_INSTRUCTIONS * ROUND_MISSES as u64;
        let is_spread_over = |count: usize| is_dense && count * MOST_MISSES_EACH >= ROUND_MISSES;
        if is_spread_over(round.regions.len()) {
            regions.extend(round.regions);
        } else {
            *regions = FxHashSet::default();
        }
        if regions.len() * REGION_PAGES >= VAST_CACHES * self.cache_pages.max(1) {
            return Some(Finding::Vast(std::mem::take(regions).len() * REGION_PAGES));
        }
        is_spread_over(round.taken_pages.len()).then_some(Finding::Shared)
    }
}
