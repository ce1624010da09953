//! Choosing which copy to evict.
//!
//! A hit in a TLB leaves no trace, and taking pages out of TLBs to see which come back costs more than it saves. So
//! copies go in turn, but one that was missed again soon after it went is *spared* for some turns, and for twice as
//! many each time that this happens. A stream of new pages therefore does not push the busy ones out.

use spanvm_units::PageNumber;

const MOST_RETURNS: u8 = 4;
/// About so many of the latest evictions are remembered for each copy that is kept.
const COPIES_PER_GHOST: usize = 4;

/// The copies that eviction may choose from.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Cache {
    ring: Vec<Entry>,
    hand: usize,
    /// Pages that were evicted lately, each in the place that its number picks.
    ghosts: Vec<Option<Entry>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Entry {
    page: PageNumber,
    /// How often in a row it has come back soon.
    returns: u8,
    spared: u8,
}

impl Cache {
    pub fn len(&self) -> usize {
        self.ring.len()
    }

    /// Adds a copy, and returns its position.
    pub fn insert(&mut self, page: PageNumber) -> u32 {
        let ghost = self.ghost_of(page).and_then(|ghost| ghost.take_if(|ghost| ghost.page == page));
        let returns = ghost.map_or(0, |ghost| MOST_RETURNS.min(ghost.returns + 1));
        self.ring.push(Entry { page, returns, spared: 1 << returns });
        self.ring.len() as u32 - 1
    }

    /// Removes a copy, and returns the one that has taken its position.
    pub fn remove(&mut self, position: u32) -> Option<PageNumber> {
        self.ring.swap_remove(position as usize);
        self.ring.get(position as usize).map(|entry| entry.page)
    }

    /// The copy to evict next, which the caller must remove. There is none if that one `is_busy`.
    pub fn choose(&mut self, is_busy: impl FnOnce(PageNumber) -> bool) -> Option<PageNumber> {
        let entry = loop {
            self.hand = (self.hand + 1) % self.ring.len();
            let entry = &mut self.ring[self.hand];
            let Some(spared) = entry.spared.checked_sub(1) else { break *entry };
            entry.spared = spared;
        };
        if is_busy(entry.page) {
            return None;
        }
        self.ghosts
            .resize(self.ghosts.len().max((self.ring.len() / COPIES_PER_GHOST).next_power_of_two()), None);
        self.ghost_of(entry.page)?.replace(entry);
        Some(entry.page)
    }

    pub fn pages(&self) -> impl Iterator<Item = PageNumber> {
        self.ring.iter().map(|entry| entry.page)
    }

    fn ghost_of(&mut self, page: PageNumber) -> Option<&mut Option<Entry>> {
        const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
        let place =
            ((u64::from(page.0).wrapping_mul(GOLDEN_RATIO) >> 32) as usize).checked_rem(self.ghosts.len())?;
        Some(&mut self.ghosts[place])
    }
}
