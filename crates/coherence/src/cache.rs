//! Choosing which copy to evict.
//!
//! A hit in a TLB leaves no trace. So a copy that a hand has passed often enough is put *on trial*: it is taken out of
//! the TLBs, and evicted at the next pass unless one of them has asked for it again. Each reprieve doubles the passes
//! until its next trial, so that busy pages cost little to watch, and a stream of new pages does not push them out.

use spanvm_units::PageNumber;

const MOST_REPRIEVES: u8 = 3;

/// The copies that eviction may choose from.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Cache {
    ring: Vec<Entry>,
    hand: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Entry {
    page: PageNumber,
    passes_left: u8,
    reprieves: u8,
}

/// What becomes of the copy under the hand.
pub(crate) enum Verdict {
    Keep,
    Try,
    Evict,
}

impl Cache {
    pub fn len(&self) -> usize {
        self.ring.len()
    }

    /// Adds a copy, and returns its position.
    pub fn insert(&mut self, page: PageNumber) -> u32 {
        self.ring.push(Entry { page, passes_left: 1, reprieves: 0 });
        self.ring.len() as u32 - 1
    }

    /// Removes a copy, and returns the one that has taken its position.
    pub fn remove(&mut self, position: u32) -> Option<PageNumber> {
        self.ring.swap_remove(position as usize);
        self.ring.get(position as usize).map(|entry| entry.page)
    }

    /// Moves the hand to the next copy. `was_wanted` says whether a TLB has asked for one that is on trial.
    pub fn pass(&mut self, was_wanted: impl FnOnce(PageNumber) -> bool) -> (PageNumber, Verdict) {
        self.hand = (self.hand + 1) % self.ring.len();
        let entry = &mut self.ring[self.hand];
        if entry.passes_left == 0 {
            if !was_wanted(entry.page) {
                return (entry.page, Verdict::Evict);
            }
            entry.reprieves = MOST_REPRIEVES.min(entry.reprieves + 1);
            entry.passes_left = 1 << entry.reprieves;
        }
        entry.passes_left -= 1;
        (entry.page, if entry.passes_left == 0 { Verdict::Try } else { Verdict::Keep })
    }

    /// Up to `count` of the copies, the most used ones.
    pub fn favourites(&self, count: usize) -> Vec<PageNumber> {
        let mut ring = self.ring.clone();
        ring.sort_by_key(|entry| std::cmp::Reverse(entry.reprieves));
        ring.iter().take(count).map(|entry| entry.page).collect()
    }
}
