//! Choosing which copy to evict.
//!
//! A hit in a TLB leaves no trace, and taking pages out of TLBs to see which come back costs more than it saves. But
//! how soon a page is missed again after it was evicted says how busy it is. So copies go in turn, and each is *spared*
//! for more turns the shorter its absences have been. A stream of new pages does not push the busy ones out.

use rustc_hash::FxHashMap;
use spanvm_units::PageNumber;

const MOST_SPARED_TURNS: u32 = 255;
const HISTORIES_PER_COPY: usize = 4;
/// For 64 shards that is 256 MiB, and enough for a cache of 16 GiB.
const MOST_HISTORIES: usize = 1 << 18;
const MOST_SAMPLED: usize = 4096;

/// The copies that eviction may choose from.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Cache {
    ring: Vec<Entry>,
    positions: FxHashMap<PageNumber, u32>,
    hand: usize,
    /// The clock by which absences are measured.
    evictions: u32,
    /// Of pages that have been evicted, each in the place that its number picks.
    histories: Vec<Option<History>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Entry {
    page: PageNumber,
    /// A running mean of its absences.
    absence: u32,
    spared: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct History {
    page: PageNumber,
    absence: u32,
    evicted_at: u32,
}

impl Cache {
    pub fn len(&self) -> usize {
        self.ring.len()
    }

    pub fn contains(&self, page: PageNumber) -> bool {
        self.positions.contains_key(&page)
    }

    /// Copies from all over the cache, in a number that does not grow with it.
    pub fn sample(&self) -> impl Iterator<Item = PageNumber> {
        self.ring.iter().step_by(self.ring.len() / MOST_SAMPLED + 1).map(|entry| entry.page)
    }

    pub fn insert(&mut self, page: PageNumber) {
        let (position, now) = (self.ring.len() as u32, self.evictions);
        // A page that stays away for as long as it takes to replace every copy is as good as new.
        let longest = position + 1;
        let absence = match self.history_of(page).and_then(|known| known.filter(|known| known.page == page)) {
            Some(known) => (known.absence + now.wrapping_sub(known.evicted_at).min(longest)) / 2,
            None => longest,
        };
        let spared = (longest / absence.max(1)).saturating_pow(2).clamp(1, MOST_SPARED_TURNS);
        self.ring.push(Entry { page, absence, spared });
        self.positions.insert(page, position);
    }

    /// Removes a page, if it is a copy.
    pub fn remove(&mut self, page: PageNumber) {
        let Some(position) = self.positions.remove(&page) else { return };
        self.ring.swap_remove(position as usize);
        if let Some(moved) = self.ring.get(position as usize) {
            self.positions.insert(moved.page, position);
        }
    }

    /// The copy to evict next, which the caller must remove. There is none if that one `is_busy`.
    pub fn choose(&mut self, is_busy: impl FnOnce(PageNumber) -> bool) -> Option<PageNumber> {
        let Entry { page, absence, .. } = loop {
            self.hand = if self.hand + 1 < self.ring.len() { self.hand + 1 } else { 0 };
            let entry = &mut self.ring[self.hand];
            let Some(spared) = entry.spared.checked_sub(1) else { break *entry };
            entry.spared = spared;
        };
        if is_busy(page) {
            return None;
        }
        self.evictions = self.evictions.wrapping_add(1);
        let places = (self.ring.len() * HISTORIES_PER_COPY).next_power_of_two().min(MOST_HISTORIES);
        if self.histories.len() > 4 * places {
            // The cache had the whole pool before its node's home pages were touched.
            self.histories = Vec::new();
        }
        self.histories.resize(self.histories.len().max(places), None);
        *self.history_of(page)? = Some(History { page, absence, evicted_at: self.evictions });
        Some(page)
    }

    fn history_of(&mut self, page: PageNumber) -> Option<&mut Option<History>> {
        const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
        let place = (u64::from(page.0).wrapping_mul(GOLDEN_RATIO) >> 32) as usize
            & self.histories.len().checked_sub(1)?;
        Some(&mut self.histories[place])
    }
}
