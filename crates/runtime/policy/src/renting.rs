//! Whether a node *rents*: whether it fetches lines, or only pages.
//!
//! It starts to when its cache *thrashes*, which is when vCPUs keep waiting for ever different pages that it has lost. It stops when few
//! lines are fetched, when they mostly just buy their pages, or when they keep coming from so few pages that the cache might hold them all. If that proves wrong,
//! it asks for four times the evidence the next time. Spread nodes also stop, all together, when their programs use lines *sparsely*.
//! So does one that has ample room for all that a lone thread uses.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use rustc_hash::FxHashSet;
use spanvm_sync::Mutex;
use spanvm_units::{Access, GuestTime, LineNumber, PageNumber};

use crate::{Load, Tally};

/// A cache thrashes if vCPUs run fewer instructions than this between such waits, over a *round* of half as many waits as it
/// has pages, up to a limit. No one stretch counts for more than a few times that.
const THRASHING_INSTRUCTIONS: u64 = 100_000;
/// Renting ends compression. So it takes more, if compressed copies have spared as many waits as there were.
const THRASHING_INSTRUCTIONS_IF_COMPRESSED: u64 = 40_000;
const MOST_ROUND_WAITS: u32 = 16_384;
const LONGEST_STRETCH_INSTRUCTIONS: u64 = 4 * THRASHING_INSTRUCTIONS;
/// If there are more waits than this for each page, a few pages are hot, and are better pinned or delegated to.
const MOST_WAITS_PER_PAGE: usize = 4;
/// If it thrashes this soon after, it was wrong to stop.
const RELAPSE: Duration = Duration::from_secs(8);
/// Renting ends if a look finds fewer fetches than this since the last.
const LOOK_INTERVAL: Duration = Duration::from_millis(250);
const LEAST_FETCHES: u64 = 256;
/// Use is *sparse* if the guest runs so many instructions for each line, or only separate processes, for so long, and half of the cache would hold their pages.
const SPARSE_INSTRUCTIONS_PER_LINE: u64 = 8_000;
const SPARSE_TICKS: u64 = GuestTime::TICKS_PER_SECOND / 4;
/// With so many, the node is *busy*.
const BUSY_FETCHES: u64 = 4096;
/// The others then rent for longer than it takes to hear that again.
const JOINED_FOR: Duration = Duration::from_secs(2);
/// The lines of a sample of the pages are counted, of which the cache holds about so many. Compressed, it may hold more.
const SAMPLED_CACHE_PAGES: u32 = 512;
const FITTING_PAGES: usize = SAMPLED_CACHE_PAGES as usize * 5 / 4;
/// If runahead finds little, a compressed copy is cheaper than a line, and the cache may hold so many of those.
const LEAST_LINES_PER_WAIT: u64 = 3;
const FITTING_COMPRESSED_PAGES: usize = 4 * SAMPLED_CACHE_PAGES as usize;
/// Once there have been so many fetches for each of those pages, and some at all, there are likely to be few other pages.
const FETCHES_PER_PAGE: u64 = 16;
const FETCHES_PER_COMPRESSED_PAGE: u64 = 3;
const LEAST_SAMPLED_FETCHES: u64 = 512;
/// If fewer lines than this are fetched for each page that they buy, pages are used densely, and rent is only wasted on them.
const LEAST_LINES_PER_PURCHASE: u64 = 24;
const LEAST_PURCHASES: u64 = 256;
/// Pages that several nodes write would only bounce. They are taken to be such if one line in so many is wanted for writing.
const WRITTEN_ONE_IN: u64 = 8;
/// If no more than one fetch in so many comes to a page that had one before the sample is full, the table is *vast*. Its pages
/// that are still here whole then go home in every epoch for the sake of a line. So a cut drops one in so many of the written
/// copies, though no more often than there are looks. Any that are hot are soon bought again.
const VAST_REPEATS_ONE_IN: u64 = 10;
const DROPPED_ONE_IN: u32 = 4;

/// One node's choice.
#[derive(Default)]
pub struct Renting {
    is_on: AtomicBool,
    cache_pages: u32,
    /// How many cuts have dropped copies, when the last did, and whether that was the latest cut.
    drops: u32,
    dropped_at: Duration,
    is_dropping: bool,
    evidence: Mutex<Evidence>,
    /// In this round.
    decompressions: Decompressions,
}

#[derive(Default)]
#[repr(align(128))]
struct Evidence {
    round: Round,
    /// After renting, the cache takes so many waits to fill again.
    waits_to_skip: u32,
    was_on_when_gathered: bool,
    sample: Sample,
    is_vast: bool,
    /// How often in a row it has been wrong to stop, and when it last stopped.
    relapses: u32,
    stopped_at: Option<Duration>,
    looked_at: Duration,
    is_busy: bool,
    joined_until: Duration,
    fetches_since_look: u64,
    sparse_ticks: u64,
}

#[derive(Default)]
#[repr(align(128))]
struct Decompressions(AtomicU64);

#[derive(Default)]
struct Round {
    waits: u32,
    instructions: u64,
    pages: FxHashSet<PageNumber>,
}

#[derive(Default)]
struct Sample {
    pages: FxHashSet<PageNumber>,
    fetches: u64,
    writes: u64,
    /// Of all lines, sampled or not: how many have been fetched, and in how many batches.
    lines: u64,
    waits: u64,
    purchases: u64,
}

impl Sample {
    /// Whether it speaks for whole pages, with evidence enough after it has been halved so often.
    fn prefers_pages(&self, halvings: u32, is_gathered: bool) -> bool {
        let enough = LEAST_SAMPLED_FETCHES.max(self.pages.len() as u64 * self.limits().1);
        let may_fit = self.fetches.checked_shr(halvings) >= Some(enough)
            && (is_gathered || self.writes * WRITTEN_ONE_IN < self.fetches);
        let is_dense =
            self.purchases >= LEAST_PURCHASES && self.lines < LEAST_LINES_PER_PURCHASE * self.purchases;
        may_fit || is_dense && is_gathered
    }

    /// How many of its pages might fit, and how many fetches for each show that there are no more.
    fn limits(&self) -> (usize, u64) {
        match self.lines < LEAST_LINES_PER_WAIT * self.waits {
            true => (FITTING_COMPRESSED_PAGES, FETCHES_PER_COMPRESSED_PAGE),
            false => (FITTING_PAGES, FETCHES_PER_PAGE),
        }
    }
}

impl Renting {
    /// For a node that can cache so many pages.
    pub fn new(cache_pages: usize) -> Self {
        Self { cache_pages: cache_pages as u32, ..Self::default() }
    }

    /// Whether the node rents.
    pub fn is_on(&self) -> bool {
        self.is_on.load(Relaxed)
    }

    /// Whether it is busy doing so.
    pub fn is_busy(&self) -> bool {
        self.is_on() && self.evidence.lock().is_busy
    }

    /// Rents for a while, whatever this node finds: another is busy on pages that they share, or their table is known to be too large.
    pub fn join(&self) {
        let evidence = &mut *self.evidence.lock();
        evidence.joined_until = evidence.looked_at + JOINED_FOR;
        self.is_on.store(true, Relaxed);
    }

    /// Takes all nodes' tally of an epoch in which the vCPUs were spread. Says whether that has ended renting.
    pub(crate) fn ends_as_sparse(&self, tally: &Tally, load: Load, is_roomy: bool) -> bool {
        let evidence = &mut *self.evidence.lock();
        let is_sparse = (tally.instructions / SPARSE_INSTRUCTIONS_PER_LINE > tally.fetched_lines
            || load == Load::Processes)
            && tally.rented_pages < u64::from(self.cache_pages) / 2;
        let is_sparse = tally.relies_on_lines && (is_sparse || load == Load::Light && is_roomy);
        evidence.sparse_ticks =
            if is_sparse { evidence.sparse_ticks.saturating_add(tally.elapsed) } else { 0 };
        let ends = evidence.sparse_ticks >= SPARSE_TICKS;
        if ends {
            (evidence.round, evidence.sample, evidence.is_busy) = Default::default();
            self.is_on.store(false, Relaxed);
        }
        ends
    }

    /// Starts to rent, at this time, since the vCPUs come from where that was needed.
    pub fn begin(&self, now: Duration) {
        let evidence = &mut *self.evidence.lock();
        (evidence.looked_at, evidence.fetches_since_look) = (now, LEAST_FETCHES);
        self.is_on.store(true, Relaxed);
    }

    /// Starts to rent, and counts as busy until the look after next.
    pub(crate) fn begin_busily(&self) {
        let evidence = &mut *self.evidence.lock();
        (evidence.is_busy, evidence.fetches_since_look) = (true, BUSY_FETCHES);
        self.is_on.store(true, Relaxed);
    }

    /// The vCPUs have been spread, at this time. They bring the choice of the node that had them.
    pub fn on_spreading(&self, was_on: bool, now: Duration) {
        self.evidence.lock().was_on_when_gathered = self.is_on();
        if was_on {
            self.begin(now);
        }
    }

    /// They have been gathered, and their pages `may_fit` or not. That they thrashed while they were spread says nothing of that.
    pub fn on_gathering(&self, may_fit: bool) {
        let evidence = &mut *self.evidence.lock();
        (evidence.round, evidence.sample) = Default::default();
        self.is_on.store(evidence.was_on_when_gathered && !may_fit, Relaxed);
    }

    /// A vCPU waits for a page that the cache has lost, so many instructions after it last did.
    pub fn on_refetch(&self, page: PageNumber, instructions: u64) {
        let evidence = &mut *self.evidence.lock();
        if let Some(left) = evidence.waits_to_skip.checked_sub(1) {
            evidence.waits_to_skip = left;
            return;
        }
        evidence.round.waits += 1;
        evidence.round.instructions += instructions.min(LONGEST_STRETCH_INSTRUCTIONS);
        evidence.round.pages.insert(page);
        if evidence.round.waits < MOST_ROUND_WAITS.min(self.cache_pages / 2) {
            return;
        }
        let Round { waits, instructions, pages } = std::mem::take(&mut evidence.round);
        let compression_helps = self.decompressions.0.swap(0, Relaxed) >= waits.into();
        let least =
            if compression_helps { THRASHING_INSTRUCTIONS_IF_COMPRESSED } else { THRASHING_INSTRUCTIONS };
        let thrashes = instructions / u64::from(waits) < least;
        if thrashes && pages.len() * MOST_WAITS_PER_PAGE >= waits as usize && !self.is_on.swap(true, Relaxed)
        {
            let has_relapsed = evidence.stopped_at.is_some_and(|at| evidence.looked_at < at + RELAPSE);
            evidence.relapses = if has_relapsed { evidence.relapses + 1 } else { 0 };
            evidence.fetches_since_look = LEAST_FETCHES;
        }
    }

    /// A slice has used so many compressed copies.
    pub fn on_decompressions(&self, count: usize) {
        self.decompressions.0.fetch_add(count as u64, Relaxed);
    }

    /// A page has paid enough rent to be fetched whole.
    pub fn on_purchase(&self) {
        self.evidence.lock().sample.purchases += 1;
    }

    /// Some lines are requested.
    pub fn on_fetches(&self, lines: &[(LineNumber, Access)]) {
        let one_in = (self.cache_pages / SAMPLED_CACHE_PAGES).max(1);
        let is_sampled = |page: PageNumber| page.0.wrapping_mul(0x9e37_79b9) <= u32::MAX / one_in;
        let Evidence { sample, fetches_since_look, is_vast, .. } = &mut *self.evidence.lock();
        *fetches_since_look += lines.len() as u64;
        (sample.lines, sample.waits) = (sample.lines + lines.len() as u64, sample.waits + 1);
        for &(line, access) in lines.iter().filter(|(line, _)| is_sampled(line.page())) {
            sample.pages.insert(line.page());
            sample.fetches += 1;
            sample.writes += u64::from(access == Access::Write);
        }
        if sample.pages.len() > sample.limits().0 {
            *is_vast = (sample.fetches - sample.pages.len() as u64) * VAST_REPEATS_ONE_IN <= sample.fetches;
            *sample = Sample::default();
        }
    }

    /// An epoch has been cut, at this time.
    pub fn on_cut(&mut self, now: Duration) {
        self.is_dropping =
            self.is_on() && self.evidence.get_mut().is_vast && now >= self.dropped_at + LOOK_INTERVAL;
        if self.is_dropping {
            (self.drops, self.dropped_at) = (self.drops.wrapping_add(1), now);
        }
    }

    /// Whether to evict a copy that the last cut has written back.
    pub fn drops_written(&self, page: PageNumber) -> bool {
        self.is_dropping && page.0.wrapping_add(self.drops).is_multiple_of(DROPPED_ONE_IN)
    }

    /// Time has passed.
    pub fn on_time(&self, now: Duration, is_gathered: bool) {
        let Some(mut evidence) = self.evidence.try_lock().filter(|it| now >= it.looked_at + LOOK_INTERVAL)
        else {
            return;
        };
        evidence.looked_at = now;
        evidence.is_vast &=
            evidence.sample.fetches < 2 * evidence.sample.pages.len() as u64 + LEAST_SAMPLED_FETCHES;
        evidence.is_busy = evidence.fetches_since_look >= BUSY_FETCHES;
        let is_quiet = std::mem::take(&mut evidence.fetches_since_look) < LEAST_FETCHES;
        let prefers_pages = evidence.sample.prefers_pages(2 * evidence.relapses, is_gathered);
        if (is_quiet || prefers_pages) && now >= evidence.joined_until && self.is_on.swap(false, Relaxed) {
            (evidence.round, evidence.sample) = Default::default();
            evidence.stopped_at = prefers_pages.then_some(now);
            let refill = (self.cache_pages + self.cache_pages / 2).saturating_mul(evidence.relapses + 1);
            evidence.waits_to_skip = if prefers_pages { refill } else { 0 };
        }
    }
}
