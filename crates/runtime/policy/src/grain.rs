//! Choosing the *grain* of a miss: its line, or its whole page.
//!
//! A line costs about a tenth of a page to move, and a hit on it costs several times as much as a hit on a page. So this is
//! the problem of renting or buying. While the node [rents](Renting), a page that it lacks is fetched by the line. Each line that is
//! fetched, and each sampled hit, adds to the rent that it has paid in the present *window*. When that reaches the price of
//! the page, the page is *bought*, and comes whole until it is evicted again.
//!
//! A window lasts for half as many fetches as the cache has pages. So a table that is larger than the cache, and is used evenly,
//! never pays enough for any page, while stacks, hot words and whatever is read in order soon do.
//!
//! With chunks only reading pays rent. A page that is written is bought when its home [calls it a vCPU's own](crate::Users).
//! A page that [bounces](crate::bounces) is rented even while the node rents no other.
//! A [quiet region](crate::regions) has paid for all of its pages.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU16, AtomicU64};
use std::time::Duration;

use spanvm_memory::sparse_table;
use spanvm_units::{Access, GuestTime, LINE_BYTES, LineNumber, PAGE_BYTES, PageNumber};

use crate::bounces::Bounces;
use crate::regions::{REGION_PAGES, Regions, adjust};
use crate::scatter::Scatter;
use crate::{Heuristic, Load, Renting, Switches, Tally, Users};

/// The price of a page, in lines.
const PRICE: u16 = 12;
/// A miss that blocks a vCPU costs a round trip too.
const BLOCKING_RENT: u16 = 2;
/// All cores pay rent into one table, which is slow. So one of runahead's finds pays for so many.
const FINDS_PER_PAYMENT: u16 = 4;
/// A hit costs a small part of a fetch, so only one report of a hit in so many pays rent.
const REPORTS_PER_RENT: u8 = 8;
/// A node remembers so many pages for each that it has frames for. Beyond that they share entries.
const PAGES_PER_FRAME: usize = 10;
/// Rent is forgotten with its window, so far fewer entries will do for that.
const MOST_WINDOW_FETCHES: usize = 1 << 18;
const RENTS_PER_WINDOW_FETCH: usize = 8;

/// What the node last knew of a page: nothing, that it lost it, that a rival took it while chunks were allowed, or while the node rented,
/// that it bounces, that it came unasked for, that it paid, or that its home has called it a vCPU's own.
const UNKNOWN: u8 = 0;
const LOST: u8 = 1;
const TAKEN: u8 = 2;
const CONTESTED: u8 = 3;
const BOUNCING: u8 = 4;
const WHOLE: u8 = 5;
const BOUGHT: u8 = 6;
const OWN: u8 = 7;
/// The page counts as a vCPU's own for as long as no others use its region.
const HEAP: u8 = 8;
/// A table that one thread uses is worth having whole if the cache has so much room for each page that is rented. The count of
/// those lags by a second, in which a scan of a large table would flush a small cache.
const ROOM_PER_RENTED_PAGE: usize = 3;
const LEAST_ROOMY_PAGES: usize = 32_768;
const MOST_STRIKES: u8 = 6;
/// A page that rivals have taken back so often is bought only by rent, or by its home's word.
const STRUCK_OUT: u8 = 3;
/// A page's rent is in so many low bits, and above them is the window in which it was paid.
const RENT_BITS: u32 = 4;

/// How much of a page to fetch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Grain {
    /// One line.
    Line,
    /// All of it.
    Page,
}

/// When a node fetches single lines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum LineUse {
    /// It does not.
    Never,
    /// When its cache is too small. It then owns them.
    Adaptive,
    /// For three pages in four, and for the others unless they have been bought since they last changed hands. This is for tests.
    Eager,
    /// As `Adaptive`, but spread programs leave the lines at their homes, and use them in chunks that commit by value.
    /// That gives a table that fits in no node the cores of all.
    #[default]
    Chunks,
    /// As `Eager`, in chunks. This is for tests.
    EagerChunks,
}

impl LineUse {
    /// What `SPANVM_LINES` asks for.
    pub fn from_environment() -> Result<Self, String> {
        std::env::var("SPANVM_LINES").unwrap_or_default().parse()
    }

    /// Whether lines may be used in chunks.
    pub fn are_in_chunks(self) -> bool {
        matches!(self, Self::Chunks | Self::EagerChunks)
    }

    /// Whether vCPUs may run chunks, where they are now.
    pub fn allows_chunks(self, are_gathered: bool) -> bool {
        self == Self::EagerChunks || self == Self::Chunks && !are_gathered
    }

    fn is_eager(self) -> bool {
        matches!(self, Self::Eager | Self::EagerChunks)
    }
}

/// What a node knows of how its pages are used.
#[derive(Default)]
pub struct Grains {
    usage: LineUse,
    /// For each page. Every miss reads its state, and so that is kept apart from what changes all the time.
    states: Box<[AtomicU8]>,
    rents: Box<[AtomicU16]>,
    /// With chunks, how often each page has been taken away since it was bought. Each time makes it four times as dear.
    strikes: Box<[AtomicU8]>,
    regions: Regions,
    scatter: Scatter,
    bounces: Bounces,
    /// Who uses the far pages that this node is home to.
    pub users: Users,
    pub(crate) is_gathered: bool,
    /// Whether any vCPU is known to have run a program.
    pub(crate) has_programs: AtomicBool,
    /// Whether no program ran on several vCPUs at once in the last epoch. What rivals take is then no sign of a fight.
    lacks_threads: AtomicBool,
    copies_quiet_regions: bool,
    /// How many pages the cache could hold, and whether that is several times those that are rented.
    room_pages: usize,
    is_roomy: bool,
    window_fetches: u64,
    fetches: Fetches,
    tallied_fetches: u64,
    /// Whether any page is rented.
    pub renting: Renting,
}

/// It changes all the time, so it shares no line of the host's cache.
#[derive(Default)]
#[repr(align(128))]
struct Fetches(AtomicU64);

/// Whether a vCPU should ask to write the lines that it only means to read. That spares it a second request if it then
/// writes one, and costs a recall if another reads it meanwhile.
#[derive(Debug, Default)]
pub struct Upgrades(i8);

impl Grains {
    /// For a guest with so many pages, on a node with so many frames, of which so many are for copies.
    pub fn new(usage: LineUse, ram_pages: usize, frames: usize, cache_pages: usize) -> Self {
        let count = if usage == LineUse::Never { 0 } else { ram_pages.min(frames * PAGES_PER_FRAME) };
        let window_fetches = (cache_pages / 2).clamp(1, MOST_WINDOW_FETCHES);
        Self {
            usage,
            states: sparse_table(count),
            strikes: sparse_table(if usage.are_in_chunks() { count } else { 0 }),
            rents: sparse_table(count.min(window_fetches * RENTS_PER_WINDOW_FETCH)),
            is_gathered: false,
            has_programs: false.into(),
            lacks_threads: false.into(),
            copies_quiet_regions: false,
            room_pages: 0,
            is_roomy: false,
            regions: Regions::new(if usage.are_in_chunks() { ram_pages } else { 0 }),
            scatter: Scatter::new(cache_pages, if usage.are_in_chunks() { count } else { 0 }),
            bounces: Bounces::default(),
            users: if usage.are_in_chunks() { Users::new(count, ram_pages) } else { Users::default() },
            window_fetches: window_fetches as u64,
            fetches: Fetches::default(),
            tallied_fetches: 0,
            renting: Renting::new(cache_pages),
        }
    }

    /// The cache has given a page up for want of room, or for its own lines.
    pub fn on_loss(&self, page: PageNumber) {
        if self.state(page) == BOUGHT {
            self.regions.handle_eviction(page);
        }
        self.set(page, LOST);
    }

    /// A page has followed a hart to another node. That is no sign of a cache that is too small.
    pub(crate) fn on_loan(&self, page: PageNumber) {
        self.set(page, UNKNOWN);
    }

    /// A page is needed whole, or is requested ahead of need. Says whether it is now bought.
    pub fn buy(&self, page: PageNumber) -> bool {
        let stays_far = self.allows_far() && self.strikes(page) >= STRUCK_OUT;
        if !stays_far && !self.is_own(page) {
            self.set(page, BOUGHT);
        }
        self.state(page) >= BOUGHT
    }

    /// A page's home has seen one of this node's vCPUs use it, and no other.
    pub fn on_own(&self, page: PageNumber) {
        if self.is_roomy || !self.regions.is_table(page) {
            self.regions.handle_own(page);
            self.set(page, OWN);
        }
    }

    /// A vCPU's program and its kernel take turns at a page, which is a buffer even if it lies among a table's items.
    pub fn on_buffer(&self, page: PageNumber) {
        self.set(page, OWN);
    }

    /// A vCPU that is [at home](crate::Whereabouts) has peeked at a page of this node's. Unless others use its region, all of that is its heap.
    pub fn on_peek_at_home(&self, page: PageNumber) {
        let may_own = |&page: &PageNumber| self.strikes(page) < STRUCK_OUT && !self.is_own(page);
        if may_own(&page) && !self.users.is_shared(page) {
            let first = page.0 - page.0 % REGION_PAGES as u32;
            let region = (first..first + REGION_PAGES as u32).map(PageNumber);
            region.filter(may_own).for_each(|page| self.set(page, HEAP));
        }
    }

    /// A chunk has had a whole page for the sake of a store or two, among many such.
    pub fn on_scattered_write(&self, page: PageNumber) {
        if !self.is_roomy {
            self.regions.handle_item(page);
            self.set(page, LOST);
        }
    }

    /// A vCPU keeps a page for a [turn](crate::Calls). The chunks of its neighbours wait for that at the home, as all others do.
    pub fn on_turn(&self, page: PageNumber) {
        self.set(page, BOUNCING);
    }

    /// A scan has found that an array of pointers leads to some lines.
    pub fn on_items(&self, lines: impl Iterator<Item = LineNumber>) {
        lines.step_by(FINDS_PER_PAYMENT.into()).for_each(|line| self.regions.handle_item(line.page()));
    }

    /// Whether that still stands.
    pub fn is_own(&self, page: PageNumber) -> bool {
        self.state(page) == OWN
    }

    /// A page has come whole, whatever the advice was.
    pub fn on_grant(&self, page: PageNumber) {
        let stays_far = self.are_far() && self.state(page) == CONTESTED || self.state(page) == BOUNCING;
        if self.state(page) < BOUGHT && !stays_far {
            self.set(page, WHOLE);
        }
    }

    /// Another node has taken a page. If that happens while this one rents, it is likely to be taken again, and so costs twice.
    pub fn on_rivals_recall(&self, page: PageNumber) {
        if self.are_far() && !self.is_rented(page) {
            self.regions.handle_rivals_recall(page);
        }
        if self.are_far() && self.state(page) >= BOUGHT {
            self.strike(page);
        }
        if !self.lacks_threads.load(Relaxed) {
            self.scatter.handle_recall(page);
        }
        let state = match () {
            _ if self.renting.is_on() => CONTESTED,
            _ if self.bounces(page) => BOUNCING,
            _ if self.allows_far() => TAKEN,
            _ => LOST,
        };
        self.set(page, state);
    }

    /// A program misses a page that a rival has taken.
    pub fn on_bounce(&self, page: PageNumber, now: GuestTime) {
        if self.allows_far() && !self.renting.is_on() && self.bounces.handle_miss(page, now) {
            self.strike(page);
            self.set(page, BOUNCING);
        }
    }

    /// Another node has taken one of a page's lines. The whole page would have gone too, so its rent so far counts for nothing.
    pub fn on_line_recall(&self, page: PageNumber) {
        entry(&self.rents, page).inspect(|rent| rent.store(0, Relaxed));
        if self.state(page) < CONTESTED {
            self.on_rivals_recall(page);
        }
    }

    /// A page of this node's own is about to be written in place, which takes a page of undo in every epoch. That is
    /// dearer than lines, if the node rents. Says whether the page is rented instead.
    pub fn on_first_write(&self, page: PageNumber) -> bool {
        let is_rented = self.renting.is_on() && self.state(page) < BOUGHT && !self.is_private(page);
        if is_rented && self.state(page) == WHOLE {
            self.set(page, UNKNOWN);
        }
        is_rented || self.is_always_rented(page)
    }

    /// A vCPU has missed a line, and can only wait for it or for its page.
    pub fn on_miss(&self, line: LineNumber) {
        let rent = match self.usage {
            usage if usage.is_eager() => 1,
            _ if self.regions.is_scattered(line.page()) => return,
            _ if self.continues_sweep(line) => PRICE,
            _ => BLOCKING_RENT,
        };
        self.pay(line.page(), rent);
    }

    /// A program must wait for a whole page, so many instructions after its vCPU last did. Another node may have taken it.
    /// A node that rents `has_lines`, unless it has the vCPUs behind a slow link.
    pub fn on_page_miss(&self, page: PageNumber, instructions: u64, was_taken: bool, has_lines: bool) {
        if !self.may_use_chunks() || self.renting.is_on() && has_lines {
            return;
        }
        // Gathered vCPUs only call for chunks. They may have to stay, and renting would end compression.
        if self.scatter.handle_miss(page, instructions, was_taken) && !self.is_gathered {
            self.renting.begin_busily();
        }
    }

    /// A page is in the way of a stream of reads. Says whether it should come whole.
    pub fn on_stream(&self, page: PageNumber) -> bool {
        if !self.regions.is_scattered(page) {
            _ = self.pay(page, PRICE) || self.pay(page, PRICE);
        }
        self.of(page) == Grain::Page
    }

    /// Whether a page that is missed has been here before.
    pub fn was_lost(&self, page: PageNumber) -> bool {
        matches!(self.state(page), LOST | CONTESTED)
    }

    /// Whether it has gone to a rival since.
    pub(crate) fn was_taken(&self, page: PageNumber) -> bool {
        matches!(self.state(page), TAKEN | CONTESTED)
    }

    /// Runahead has found that a vCPU will miss some lines.
    pub fn on_finds(&self, lines: impl Iterator<Item = LineNumber>) {
        let pages = lines.step_by(FINDS_PER_PAYMENT.into()).map(|line| line.page());
        pages
            .filter(|&page| !self.regions.is_scattered(page))
            .for_each(|page| _ = self.pay(page, FINDS_PER_PAYMENT));
    }

    /// A vCPU has been found using a line that is here. Says whether that has bought the page.
    pub fn on_hit(&self, page: PageNumber, reports: &mut u8) -> bool {
        *reports = (*reports + 1) % REPORTS_PER_RENT;
        *reports == 0 && self.pay(page, 1)
    }

    /// Some lines are requested.
    pub fn on_fetches(&self, lines: &[(LineNumber, Access)]) {
        self.fetches.0.fetch_add(lines.len() as u64, Relaxed);
        self.renting.on_fetches(lines);
        lines
            .iter()
            .step_by(FINDS_PER_PAYMENT.into())
            .for_each(|&(line, access)| self.regions.handle_fetch(line, access));
    }

    /// How many have been since this was last asked.
    pub fn take_fetched_lines(&mut self) -> u64 {
        let fetches = *self.fetches.0.get_mut();
        fetches - std::mem::replace(&mut self.tallied_fetches, fetches)
    }

    /// Some of them have their home here, so their pages would need no frames.
    pub fn on_fetches_at_home(&self, lines: &[(LineNumber, Access)]) {
        let sample = lines.iter().step_by(FINDS_PER_PAYMENT.into());
        sample.for_each(|(line, _)| self.regions.handle_fetch_at_home(line.page()));
    }

    /// About how many pages those have lately come from.
    pub fn rented_pages(&self) -> u64 {
        self.regions.used_pages().max(self.scatter.pages()) as u64
    }

    /// Over how many pages the misses of whole ones have lately been scattered.
    pub fn scattered_pages(&self) -> u64 {
        self.scatter.pages() as u64
    }

    /// Whether most rented pages are only read.
    pub fn are_mostly_read(&self) -> bool {
        self.regions.only_read_pages() > self.regions.used_pages() / 2
    }

    /// Whether the pages that are rented are far, so that programs use them in chunks. Gathered vCPUs own their lines, since
    /// none is recalled, and they have no time to spare for commits.
    pub fn are_far(&self) -> bool {
        self.usage == LineUse::EagerChunks || self.allows_far() && self.renting.is_on()
    }

    /// Whether any page may be, since it bounces.
    pub fn allows_far(&self) -> bool {
        self.usage == LineUse::EagerChunks || self.may_use_chunks() && !self.is_gathered
    }

    /// Whether this node fetches so many lines that the vCPUs should try chunks, or go on with them.
    pub fn calls_for_chunks(&self) -> bool {
        self.may_use_chunks() && (self.renting.is_busy() || self.scatter.vast_pages().is_some())
    }

    /// All nodes' tally of an epoch is known. Spread nodes rent together.
    pub(crate) fn on_tally(&self, tally: &Tally, load: Load) {
        self.lacks_threads.store(load != Load::Threads, Relaxed);
        let are_spread = !self.is_gathered && self.may_use_chunks();
        let is_roomy = self.has_room_for(tally.rented_pages as usize);
        if are_spread && !self.renting.ends_as_sparse(tally, load, is_roomy) && tally.is_busy_with_lines {
            self.renting.join();
        }
    }

    /// The vCPUs have moved.
    pub(crate) fn on_move(&mut self, is_gathered: bool) {
        self.is_gathered = is_gathered;
    }

    /// A chunk has written a line of a page.
    pub fn on_far_write(&self, page: PageNumber) {
        self.regions.handle_write(page);
    }

    /// That line was not in a run of lines that the chunk used.
    pub fn on_lone_write(&self, page: PageNumber) {
        self.regions.handle_lone_write(page);
    }

    /// At a cut, the cache could have so many pages. If that is about enough for all quiet regions, they are copied.
    pub fn on_room(&mut self, pages: usize, switches: Switches) {
        let do_fit = self.regions.only_read_pages_elsewhere() <= pages + pages / 4;
        self.room_pages = pages;
        self.is_roomy = self.has_room_for(self.regions.used_pages());
        self.copies_quiet_regions = do_fit && self.are_far() && switches.is_on(Heuristic::QuietCopies);
    }

    /// Time has passed.
    pub fn on_time(&self, now: Duration, is_gathered: bool) {
        self.regions.handle_time(now);
        self.scatter.handle_time(now);
        self.renting.on_time(now, is_gathered);
    }

    /// How a page should be fetched now.
    pub fn of(&self, page: PageNumber) -> Grain {
        if self.is_rented(page) || self.is_always_rented(page) { Grain::Line } else { Grain::Page }
    }

    /// Only programs run in chunks, so a guest that has none owns its lines.
    pub(crate) fn may_use_chunks(&self) -> bool {
        self.usage == LineUse::Chunks && self.has_programs.load(Relaxed)
    }

    fn has_room_for(&self, rented_pages: usize) -> bool {
        rented_pages < self.room_pages / ROOM_PER_RENTED_PAGE && self.room_pages >= LEAST_ROOMY_PAGES
    }

    /// Says whether the page has just been bought.
    fn pay(&self, page: PageNumber, rent: u16) -> bool {
        let Some(entry) = entry(&self.rents, page).filter(|_| self.is_rented(page)) else {
            return false;
        };
        if self.copies_quiet_regions && self.regions.is_quiet(page) {
            self.regions.handle_copy(page);
            self.set(page, BOUGHT);
            return true;
        }
        let (old, fetches) = (entry.load(Relaxed), self.fetches.0.load(Relaxed));
        let window = ((fetches / self.window_fetches) as u16) << RENT_BITS;
        let paid = rent + if (old ^ window) >> RENT_BITS == 0 { old - window } else { 0 };
        entry.store(if paid >= PRICE { 0 } else { window + paid }, Relaxed);
        let strikes = if self.allows_far() { self.strikes(page) } else { 0 };
        if paid >= PRICE
            && (fetches.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32).is_multiple_of(1 << (2 * strikes))
        {
            self.set(page, if matches!(self.state(page), CONTESTED | BOUNCING) { LOST } else { BOUGHT });
        }
        if paid >= PRICE && rent < PRICE {
            self.renting.on_purchase();
        }
        !self.is_rented(page)
    }

    /// Whether a line is at an edge of its page, and the next page on either side has come whole.
    fn continues_sweep(&self, line: LineNumber) -> bool {
        let neighbours = [-1, 1].map(|step| PageNumber(line.page().0.wrapping_add_signed(step)));
        [0, PAGE_BYTES - LINE_BYTES].contains(&line.offset())
            && neighbours.into_iter().any(|page| self.is_whole(page))
    }

    fn is_whole(&self, page: PageNumber) -> bool {
        self.state(page) >= BOUGHT
            || self.state(page) == WHOLE && !self.regions.is_scattered(page)
            || self.is_private(page)
    }

    /// Whether a page is in a private region, and has neither been lost nor fought for.
    fn is_private(&self, page: PageNumber) -> bool {
        matches!(self.state(page), UNKNOWN | WHOLE) && self.regions.is_private(page)
    }

    fn is_rented(&self, page: PageNumber) -> bool {
        match self.state(page) {
            BOUGHT | OWN => false,
            _ if self.renting.is_on() => self.usage.is_eager() || !self.is_whole(page),
            _ => self.usage.is_eager() || self.bounces(page),
        }
    }

    fn bounces(&self, page: PageNumber) -> bool {
        self.state(page) == BOUNCING && self.allows_far()
    }

    fn strike(&self, page: PageNumber) {
        entry(&self.strikes, page).inspect(|it| adjust(it, |strikes| MOST_STRIKES.min(strikes + 1)));
    }

    /// Or else gathered vCPUs, whose pages nobody recalls, would soon have bought them all.
    fn is_always_rented(&self, page: PageNumber) -> bool {
        self.usage.is_eager() && !page.0.is_multiple_of(4)
    }

    fn strikes(&self, page: PageNumber) -> u8 {
        entry(&self.strikes, page).map_or(0, |strikes| strikes.load(Relaxed))
    }

    fn state(&self, page: PageNumber) -> u8 {
        match entry(&self.states, page).map_or(UNKNOWN, |state| state.load(Relaxed)) {
            HEAP if self.users.is_shared(page) => LOST,
            HEAP => OWN,
            state => state,
        }
    }

    fn set(&self, page: PageNumber, new: u8) {
        entry(&self.states, page).inspect(|state| state.store(new, Relaxed));
    }
}

impl Upgrades {
    /// The vCPU has had to ask again, to write a line that it could read.
    pub fn handle_upgrade(&mut self) {
        self.0 = self.0.saturating_add(1);
    }

    /// A line that it could write, and had not written, was recalled.
    pub fn handle_needless_recall(&mut self) {
        self.0 = self.0.saturating_sub(1);
    }

    /// Whether it should.
    pub fn are_likely(&self) -> bool {
        self.0 > 0
    }
}

/// A page's entry in a table that may have fewer.
pub(crate) fn entry<T>(table: &[T], page: PageNumber) -> Option<&T> {
    table.get(page.index()).or_else(|| table.get(page.index().checked_rem(table.len())?))
}

impl std::str::FromStr for LineUse {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        match name {
            "" => Ok(Self::default()),
            "never" => Ok(Self::Never),
            "adaptive" => Ok(Self::Adaptive),
            "eager" => Ok(Self::Eager),
            "chunks" => Ok(Self::Chunks),
            "eager-chunks" => Ok(Self::EagerChunks),
            _ => {
                Err(format!("lines are used never, adaptive, chunks, eager or eager-chunks, and not {name}"))
            }
        }
    }
}
