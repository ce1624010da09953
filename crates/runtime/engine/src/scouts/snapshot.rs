//! A scout's memory: private copies of a few pages and lines, each as it was when it was peeked at.
//!
//! The scout writes them freely, and nothing that it writes goes anywhere. As on a real node, a page comes whole once it has
//! paid enough [rent](spanvm_policy::Grains), and lines leave in the order in which they came.

use std::collections::VecDeque;
use std::sync::Mutex;

use indexmap::IndexSet;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use spanvm_cpu::{Bus, Lookup, Tlb, Want};
use spanvm_memory::{Frame, LineBytes, LineCache, PageBytes};
use spanvm_units::{Access, GuestTime, LineNumber, PageNumber, Words};

const MOST_PAGES: usize = 768;
const MOST_LINES: usize = 6144;
const WAYS: usize = 3 * MOST_LINES;
/// A new trip starts by peeking at so many of the pages that the last one used first, and at the rest of its code and page tables.
pub(super) const OPENING_PAGES: usize = 64;
/// The price of a page, in lines that a pass has found.
pub(super) const PRICE: u8 = 12;
pub(super) const BLOCKING_RENT: u8 = 4;
const MOST_RENTED_PAGES: usize = 3500;

/// Frames are never freed, so those of a scout that has gone are kept for the next.
static SPARE: Mutex<Vec<Frame>> = Mutex::new(Vec::new());

pub(super) struct Snapshot {
    lines: LineCache,
    /// The lines that have come. Some may have gone since.
    ages: VecDeque<LineNumber>,
    pages: FxHashMap<PageNumber, CopiedPage>,
    /// The same pages, for eviction by second chance.
    clock: VecDeque<PageNumber>,
    rents: FxHashMap<PageNumber, u8>,
    /// The pages that have been used since the last report.
    used: Vec<Want>,
    /// The pages that the next trip should begin with.
    opening: IndexSet<PageNumber, FxBuildHasher>,
    /// Code and page tables.
    lasting: FxHashSet<PageNumber>,
    /// The pages that sampled hits have paid for.
    bought: Vec<Want>,
}

struct CopiedPage {
    frame: Frame,
    /// Whether the TLB may have it.
    is_mapped: bool,
}

/// The snapshot, for one run.
pub(super) struct SnapshotBus<'a> {
    pub snapshot: &'a mut Snapshot,
    pub ram_pages: u64,
    pub now: GuestTime,
    pub missed_line: Option<LineNumber>,
}

impl Snapshot {
    pub fn new() -> Self {
        let (ages, pages, clock, rents, used, opening, lasting, bought) = Default::default();
        let lines = LineCache::new(WAYS).expect("the host has room for a scout's lines");
        Self { lines, ages, pages, clock, rents, used, opening, lasting, bought }
    }

    /// Drops everything, which the TLB must do too. Returns the pages that the next trip is likely to begin with.
    pub fn clear(&mut self) -> Vec<PageNumber> {
        self.lines.clear();
        let frames = self.pages.drain().map(|(_, page)| page.frame);
        SPARE.lock().expect("nothing panics under the lock").extend(frames);
        self.ages.clear();
        self.clock.clear();
        self.rents.clear();
        self.used.clear();
        self.bought.clear();
        self.lasting.retain(|page| self.opening.contains(page));
        self.opening.drain(..).collect()
    }

    pub fn add_line(&mut self, line: LineNumber, bytes: &LineBytes) {
        if let Some(page) = self.pages.get(&line.page()) {
            return page.frame.write(line.offset(), bytes);
        } else if self.lines.is_used(line).is_some() {
            return;
        }
        if let Some(oldest) = (self.ages.len() == MOST_LINES).then(|| self.ages.pop_front()).flatten() {
            self.remove_line(oldest);
        }
        while let Err(full) = self.lines.reserve(line) {
            self.remove_line(full.victim.expect("every line here has rights"));
        }
        self.lines.grant(line, Access::Write, bytes);
        self.ages.push_back(line);
    }

    /// Takes in a page. The lines of it that the scout has written prevail.
    pub fn add_page(&mut self, page: PageNumber, bytes: &PageBytes, tlb: &mut Tlb) {
        if self.pages.contains_key(&page) {
            return;
        }
        let frame = self.take_frame(tlb);
        frame.write(0, bytes);
        for line in page.lines() {
            if let Some((bytes, _)) = self.lines.peek(line).filter(|_| self.has_written(line)) {
                frame.write(line.offset(), &bytes);
            }
            self.remove_line(line);
        }
        self.pages.insert(page, CopiedPage { frame, is_mapped: false });
        self.clock.push_back(page);
    }

    pub fn has_written(&self, line: LineNumber) -> bool {
        self.lines.is_written(line)
    }

    pub fn has_page(&self, page: PageNumber) -> bool {
        self.pages.contains_key(&page)
    }

    /// Says whether the page has now been paid for.
    pub fn pay(&mut self, page: PageNumber, rent: u8) -> bool {
        if self.rents.len() == MOST_RENTED_PAGES {
            self.rents.clear();
        }
        let paid = self.rents.entry(page).or_default();
        *paid = paid.saturating_add(rent);
        *paid >= PRICE
    }

    pub fn rent_of(&self, page: PageNumber) -> u8 {
        self.rents.get(&page).copied().unwrap_or(0)
    }

    /// A page has code or a page table, so a trip that uses it will be followed by another that does.
    pub fn expect_at_start(&mut self, page: PageNumber) {
        if self.lasting.len() < MOST_PAGES {
            self.lasting.insert(page);
        }
    }

    pub fn take_bought(&mut self) -> Vec<Want> {
        std::mem::take(&mut self.bought)
    }

    /// What has been used since the last call.
    pub fn take_used(&mut self) -> Vec<Want> {
        self.lines.drain_marks(|line, access| self.used.push(Want::Line(line, access)));
        std::mem::take(&mut self.used)
    }

    fn remove_line(&mut self, line: LineNumber) {
        if self.lines.is_used(line).is_some() {
            self.lines.revoke(line);
        }
    }

    fn take_frame(&mut self, tlb: &mut Tlb) -> Frame {
        if self.pages.len() < MOST_PAGES {
            return SPARE.lock().expect("nothing panics under the lock").pop().unwrap_or_else(Frame::leak);
        }
        loop {
            let page = self.clock.pop_front().expect("the clock has every page");
            let copy = self.pages.get_mut(&page).expect("and no others");
            if !std::mem::take(&mut copy.is_mapped) {
                let frame = copy.frame;
                self.pages.remove(&page);
                return frame;
            }
            tlb.forget(page, None);
            self.clock.push_back(page);
        }
    }
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        self.clear();
    }
}

impl Bus for SnapshotBus<'_> {
    fn frame(&mut self, page: PageNumber, access: Access) -> Lookup {
        let Snapshot { pages, used, opening, lasting, .. } = &mut *self.snapshot;
        let Some(copy) = pages.get_mut(&page) else {
            return if u64::from(page.0) < self.ram_pages { Lookup::Missing } else { Lookup::NotRam };
        };
        let was_mapped = std::mem::replace(&mut copy.is_mapped, true);
        if (!was_mapped || access == Access::Write) && used.len() < MOST_LINES {
            used.push(Want::Page(page, access));
        }
        if opening.len() < OPENING_PAGES || opening.len() < MOST_PAGES && lasting.contains(&page) {
            opening.insert(page);
        }
        Lookup::Present(copy.frame)
    }

    fn lines(&self) -> Option<&LineCache> {
        Some(&self.snapshot.lines)
    }

    /// A scout that wrote its own code would run the old code, which costs only its findings.
    fn seal(&mut self, page: PageNumber) -> Option<Frame> {
        self.snapshot.pages.get(&page).map(|copy| copy.frame)
    }

    fn note_missed_line(&mut self, line: LineNumber, _: Words) {
        self.missed_line = Some(line);
    }

    fn note_line_hit(&mut self, line: LineNumber) -> bool {
        let want = Want::Page(line.page(), Access::Read);
        if self.snapshot.pay(line.page(), 1) && !self.snapshot.bought.contains(&want) {
            self.snapshot.bought.push(want);
        }
        false
    }

    fn now(&self) -> GuestTime {
        self.now
    }
}
