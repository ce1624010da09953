//! Noticing, within some hundreds of misses, that programs have begun to use a table at random.
//!
//! [Renting](crate::Renting) waits until the cache has filled and thrashed, which takes seconds here and hours on a server. But
//! misses that come thick and fast, and each in another region, already show how large the table is. Pages that other nodes
//! keep taking away, all over it, show that it is shared. A fight for only a few is left to [bounces](crate::bounces).

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use rustc_hash::FxHashSet;
use spanvm_memory::sparse_table;
use spanvm_sync::Mutex;
use spanvm_units::PageNumber;

use crate::grain::entry;
use crate::regions::REGION_PAGES;

const ROUND_MISSES: usize = 256;
/// A round is *dense* if programs ran fewer instructions than this for each miss. No one stretch counts for more than a few times that.
const DENSE_INSTRUCTIONS: u64 = 100_000;
const LONGEST_STRETCH_INSTRUCTIONS: u64 = 4 * DENSE_INSTRUCTIONS;
/// It is *scattered* if it has no more misses than this for each region.
const MOST_MISSES_PER_REGION: usize = 4;
/// It is a *fight* if half of its misses are of pages that were taken, and those are so many.
const LEAST_TAKEN_PAGES: usize = 32;
/// It must be denser too. Threads that miss less often lose less to whole pages than to lines.
const FIGHT_INSTRUCTIONS: u64 = 20_000;
/// And rivals must meanwhile take so many of the pages that programs have missed. A thread that has only changed its node loses none.
const LEAST_LOSSES: usize = ROUND_MISSES / 4;
/// Most pages of a larger table are new to a node for many seconds. So it is enough that rivals take so many, if the misses are in so many regions.
const LEAST_LOSSES_ALONE: usize = ROUND_MISSES / 2;
const LEAST_FOUGHT_REGIONS: usize = 24;
/// A table is *vast* if it is so many times as large as the cache, which may hold it compressed.
const VAST_CACHES: usize = 4;
/// It is forgotten if no round ends in so long.
const LAPSE: Duration = Duration::from_millis(500);

/// What a node's programs have lately missed, while it did not rent.
#[derive(Default)]
pub(crate) struct Scatter {
    cache_pages: usize,
    evidence: Mutex<Evidence>,
    /// For each page, whether a program has missed it since a rival last took it. And how many such have been taken in this round.
    missed: Box<[AtomicBool]>,
    losses: AtomicUsize,
}

#[derive(Default)]
struct Evidence {
    round: Round,
    /// Those of all the rounds in a row that were dense and scattered.
    regions: FxHashSet<usize>,
    now: Duration,
    lapses_at: Duration,
}

#[derive(Default)]
struct Round {
    misses: usize,
    instructions: u64,
    regions: FxHashSet<usize>,
    taken_misses: usize,
    taken_pages: FxHashSet<PageNumber>,
}

impl Scatter {
    /// It remembers so many pages.
    pub fn new(cache_pages: usize, pages: usize) -> Self {
        Self { cache_pages, missed: sparse_table(pages), ..Self::default() }
    }

    /// A rival takes a page.
    pub fn handle_recall(&self, page: PageNumber) {
        if entry(&self.missed, page).is_some_and(|missed| missed.load(Relaxed) && missed.swap(false, Relaxed))
        {
            self.losses.fetch_add(1, Relaxed);
        }
    }

    /// A program misses a page, so many instructions after its vCPU last did. Another node may have taken it.
    /// Says whether it has become clear that the table is vast, or is fought for.
    pub fn handle_miss(&self, page: PageNumber, instructions: u64, was_taken: bool) -> bool {
        let Evidence { round, regions, now, lapses_at } = &mut *self.evidence.lock();
        entry(&self.missed, page).inspect(|missed| missed.store(true, Relaxed));
        round.misses += 1;
        round.instructions += instructions.min(LONGEST_STRETCH_INSTRUCTIONS);
        round.regions.insert(page.index() / REGION_PAGES);
        round.taken_misses += usize::from(was_taken);
        round.taken_pages.extend(was_taken.then_some(page));
        if round.misses < ROUND_MISSES {
            return false;
        }
        let round = std::mem::take(round);
        *lapses_at = *now + LAPSE;
        let is_dense = round.instructions < DENSE_INSTRUCTIONS * ROUND_MISSES as u64;
        let losses = self.losses.swap(0, Relaxed);
        let loses_all_over = losses >= LEAST_LOSSES_ALONE && round.regions.len() >= LEAST_FOUGHT_REGIONS;
        if is_dense && round.regions.len() * MOST_MISSES_PER_REGION >= ROUND_MISSES {
            regions.extend(round.regions);
        } else {
            *regions = FxHashSet::default();
        }
        let takes_back = losses >= LEAST_LOSSES
            && round.taken_misses >= ROUND_MISSES / 2
            && round.taken_pages.len() >= LEAST_TAKEN_PAGES;
        let is_fight =
            (takes_back || loses_all_over) && round.instructions < FIGHT_INSTRUCTIONS * ROUND_MISSES as u64;
        self.is_vast(regions) || is_fight
    }

    /// How many pages the table has at least, if it is vast.
    pub fn vast_pages(&self) -> Option<usize> {
        let regions = &self.evidence.lock().regions;
        self.is_vast(regions).then_some(regions.len() * REGION_PAGES)
    }

    /// The same, whatever its size.
    pub fn pages(&self) -> usize {
        self.evidence.lock().regions.len() * REGION_PAGES
    }

    pub fn handle_time(&self, now: Duration) {
        let Some(mut evidence) = self.evidence.try_lock() else { return };
        evidence.now = now;
        if now >= evidence.lapses_at && !evidence.regions.is_empty() {
            evidence.regions = FxHashSet::default();
        }
    }

    fn is_vast(&self, regions: &FxHashSet<usize>) -> bool {
        regions.len() * REGION_PAGES >= VAST_CACHES * self.cache_pages.max(1)
    }
}
