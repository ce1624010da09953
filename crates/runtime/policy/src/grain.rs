//! Choosing the *grain* of a miss: its line, or its whole page.
//!
//! A line costs about a tenth of a page to move, and a hit on it costs several times as much as a hit on a page. So this is
//! the problem of renting or buying. A page that the cache has had to give up is *rented*, by the line. Each line that is
//! fetched, and each sampled hit, adds to the rent that it has paid in the present *window*. When that reaches the price of
//! the page, the page is *bought*, and comes whole until it is evicted again.
//!
//! A window lasts for half as many fetches as the cache has pages. So a table that is larger than the cache, and is used evenly,
//! never pays enough for any page, while stacks, hot words and whatever is read in order soon do.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64};
use std::time::Duration;

use spanvm_units::PageNumber;

/// The price of a page, in lines.
const PRICE: u16 = 12;
/// A miss that blocks a vCPU costs a round trip, as a miss of the page would.
const BLOCKING_RENT: u16 = PRICE / 2;
/// While lines are in heavy use, other vCPUs have work for that time, and a page that is bought evicts another.
const HEAVY_BLOCKING_RENT: u16 = 2;
/// A hit costs a small part of a fetch, so only one report of a hit in so many pays rent.
const REPORTS_PER_RENT: u8 = 8;
/// A node remembers so many pages for each that it has frames for. Beyond that they share entries.
const PAGES_PER_FRAME: usize = 16;
/// Lines are in *heavy* use if a look finds that so many have been fetched in the last interval.
const HEAVY_FETCHES: u64 = 4096;
const LOOK_INTERVAL: Duration = Duration::from_millis(200);

const RENT_MASK: u16 = 0xf;
const RENTED: u16 = 1 << 4;
const BOUGHT: u16 = 1 << 5;
/// The page has come whole without paying. An entry of zero is a page that has never been here.
const WHOLE: u16 = 1;
const WINDOW_SHIFT: u32 = 6;

/// How much of a page to fetch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Grain {
    /// One line.
    Line,
    /// All of it.
    Page,
}

/// When a node fetches single lines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LineUse {
    /// It does not.
    #[default]
    Never,
    /// When its cache is too small.
    Adaptive,
    /// For three pages in four, and for the others unless they have been bought since they last changed hands. This is for tests.
    Eager,
}

/// What a node knows of how its pages are used.
#[derive(Default)]
pub struct Grains {
    usage: LineUse,
    /// For each page: a window, whether it is rented or bought, and the rent that it has paid in that window.
    entries: Box<[AtomicU16]>,
    fetches: AtomicU64,
    window_fetches: u64,
    is_heavy: AtomicBool,
    fetches_at_look: AtomicU64,
    looked_at_ms: AtomicU64,
}

impl Grains {
    /// For a guest with so many pages, on a node with so many frames, of which so many are for copies.
    pub fn new(usage: LineUse, ram_pages: usize, frames: usize, cache_pages: usize) -> Self {
        let count = if usage == LineUse::Never { 0 } else { ram_pages.min(frames * PAGES_PER_FRAME) };
        let entries = spanvm_memory::sparse_table(count);
        Self { usage, entries, window_fetches: (cache_pages / 2).max(1) as u64, ..Self::default() }
    }

    /// Whether lines are how this node is getting through its misses now.
    pub fn is_heavy(&self) -> bool {
        self.is_heavy.load(Relaxed)
    }

    /// Time has passed.
    pub fn on_time(&self, now: Duration) {
        if now >= Duration::from_millis(self.looked_at_ms.load(Relaxed)) + LOOK_INTERVAL {
            self.looked_at_ms.store(now.as_millis() as u64, Relaxed);
            let fetches = self.fetches.load(Relaxed);
            self.is_heavy.store(
                fetches.saturating_sub(self.fetches_at_look.swap(fetches, Relaxed)) >= HEAVY_FETCHES,
                Relaxed,
            );
        }
    }

    /// The cache has given a page up for want of room.
    pub fn on_eviction(&self, page: PageNumber) {
        self.entry(page).inspect(|entry| entry.store(RENTED, Relaxed));
    }

    /// A page has come whole, whatever the advice was.
    pub fn on_grant(&self, page: PageNumber) {
        if let Some(entry) =
            self.entry(page).filter(|entry| entry.load(Relaxed) & (BOUGHT | RENTED) != BOUGHT)
        {
            entry.store(WHOLE, Relaxed);
        }
    }

    /// Another node has taken a page.
    pub fn on_recall(&self, page: PageNumber) {
        if self.usage == LineUse::Eager || self.is_heavy() {
            self.on_eviction(page);
        }
    }

    /// A page of this node's own is about to be written in place, which takes a page of undo in every epoch. While lines are
    /// in heavy use that is dearer than lines. Says whether the page is rented instead.
    pub fn on_first_write(&self, page: PageNumber) -> bool {
        if self.is_always_rented(page) {
            return true;
        }
        let entry = self.entry(page).filter(|entry| self.is_heavy() && entry.load(Relaxed) & BOUGHT == 0);
        entry.inspect(|entry| entry.store(entry.load(Relaxed) | RENTED, Relaxed)).is_some()
    }

    /// A vCPU must wait for a line.
    pub fn on_miss(&self, page: PageNumber) {
        let rent = match self.usage {
            LineUse::Eager => 1,
            _ if self.is_heavy() => HEAVY_BLOCKING_RENT,
            _ => BLOCKING_RENT,
        };
        self.pay(page, rent);
    }

    /// Runahead has found that a vCPU will miss a line.
    pub fn on_find(&self, page: PageNumber) {
        self.pay(page, 1);
    }

    /// A vCPU has been found using a line that is here. Says whether that has bought the page.
    pub fn on_hit(&self, page: PageNumber, reports: &mut u8) -> bool {
        *reports = (*reports + 1) % REPORTS_PER_RENT;
        *reports == 0 && self.pay(page, 1)
    }

    /// So many lines have been requested.
    pub fn on_fetches(&self, lines: usize) {
        self.fetches.fetch_add(lines as u64, Relaxed);
    }

    /// How a page should be fetched now.
    pub fn of(&self, page: PageNumber) -> Grain {
        let is_rented = self.entry(page).is_some_and(|entry| self.is_rented(entry.load(Relaxed)));
        if is_rented || self.is_always_rented(page) { Grain::Line } else { Grain::Page }
    }

    /// Says whether the page has just been bought.
    fn pay(&self, page: PageNumber, rent: u16) -> bool {
        let entry = self.entry(page).map(|entry| (entry, entry.load(Relaxed)));
        let Some((entry, old)) = entry.filter(|&(_, old)| self.is_rented(old)) else { return false };
        let window = ((self.fetches.load(Relaxed) / self.window_fetches) as u16) << WINDOW_SHIFT;
        let paid = rent + if (old ^ window) >> WINDOW_SHIFT == 0 { old & RENT_MASK } else { 0 };
        entry.store(if paid >= PRICE { BOUGHT } else { window | RENTED | paid }, Relaxed);
        paid >= PRICE
    }

    fn is_rented(&self, entry: u16) -> bool {
        entry & RENTED != 0
            || entry == 0 && self.is_heavy()
            || self.usage == LineUse::Eager && entry & BOUGHT == 0
    }

    /// Or else gathered vCPUs, whose pages nobody recalls, would soon have bought them all.
    fn is_always_rented(&self, page: PageNumber) -> bool {
        self.usage == LineUse::Eager && !page.0.is_multiple_of(4)
    }

    fn entry(&self, page: PageNumber) -> Option<&AtomicU16> {
        let index = page.index();
        self.entries.get(index).or_else(|| self.entries.get(index.checked_rem(self.entries.len())?))
    }
}

impl std::str::FromStr for LineUse {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        match name {
            "" => Ok(Self::default()),
            "never" => Ok(Self::Never),
            "adaptive" => Ok(Self::Adaptive),
            "eager" => Ok(Self::Eager),
            _ => Err(format!("lines are used never, adaptive or eager, and not {name}")),
        }
    }
}
