//! Links: fetching what pointers lead to, without running the program.
//!
//! A pass finds only the first line of each chain, and a resumption for each link costs more than fetching the whole chain. So
//! [traces](trace) of the real run teach the [shape](shapes) of what each instruction comes to. A line that is missed or guessed
//! is then fetched with the rest of its *item*. When that has come its links are read, and their items are the next batch. A
//! [scan] feeds the same batches from an array of pointers.
//!
//! This is dependence-based prefetching, after Roth, Moshovos and Sohi. Like a pass, it has no effect on the guest.

mod scan;
mod shapes;
mod trace;

use std::mem;

use spanvm_memory::LineCache;
use spanvm_units::{Access, LINE_BYTES, LineNumber, PageNumber};

use self::scan::Scan;
use self::shapes::{Shapes, Site, Target, word_address};
use self::trace::{Lesson, Trace};
use super::{Guessed, Want, speculate};
use crate::mmu::Mmu;
use crate::{Bus, Exit, Hart, Tlb};

const WORD: u64 = size_of::<u64>() as u64;
const LINE: u64 = LINE_BYTES as u64;
/// An item is fetched if the program is so likely to come to it.
const LEAST_ODDS: f32 = 1.0 / 64.0;
/// Each link makes that less likely, so a cycle ends.
const MOST_ODDS_PER_LINK: f32 = 0.75;
/// A batch has an item for so many ways of the cache at most.
const WAYS_PER_ITEM: usize = 6;
const LATEST_LINES: usize = 64;
/// A trace costs about as much as eight round trips. They follow each other after so many, the fewer the more they teach.
const LEAST_TRIPS_PER_TRACE: u32 = 32;
const MOST_TRIPS_PER_TRACE: u32 = 1024;

/// What one vCPU knows of its program's pointers. It may be replaced by a new one at any time.
#[derive(Default)]
pub struct Links {
    shapes: Shapes,
    trace: Trace,
    /// The round trips since the last trace, and how many more than the least are to pass before the next.
    trips: u32,
    patience: u32,
    /// Items whose links are on their way.
    awaited: Vec<Item>,
    scan: Option<Scan>,
    /// Whether the scan has led to some of those.
    is_scanning: bool,
}

/// What to fetch with a line that the real hart has missed.
#[derive(Debug, PartialEq, Eq)]
pub enum Company {
    /// Nothing is known of the instruction.
    Unknown,
    /// The rest of the line's item.
    Item(Vec<Want>),
    /// The next window of an array that the program is going through, whose links should be [followed](Links::follow).
    Window(Vec<Want>),
}

#[derive(Clone, Copy)]
struct Item {
    /// Where its site will access it.
    address: u64,
    site: Site,
    odds: f32,
}

/// One batch in the making.
struct Finder<'a, 'b> {
    mmu: &'a mut Mmu<'b>,
    shapes: &'a Shapes,
    awaited: &'a mut Vec<Item>,
    /// Items whose links are here.
    ready: Vec<Item>,
    /// How many more items it may take up. Those that are here count too, since they may form a large graph.
    room: usize,
    /// Neighbours in memory are often neighbours in a batch, so the latest lines are enough to find most repeats.
    latest: [Option<LineNumber>; LATEST_LINES],
}

impl Links {
    /// Whether the real hart should be run by [`Self::trace`].
    pub fn is_tracing(&self) -> bool {
        self.trace.is_running()
    }

    /// As [`run`](crate::run), but it learns from what the hart does, and may stop sooner.
    pub fn trace(&mut self, hart: &mut Hart, tlb: &mut Tlb, bus: &mut impl Bus, limit: u64) -> Exit {
        hart.observe_time(bus.now());
        let exit = self.trace.run(hart, tlb, bus, limit);
        if !self.trace.is_running() {
            self.learn(hart, tlb, bus);
        }
        exit
    }

    /// The vCPU is about to wait for lines.
    pub fn handle_round_trip(&mut self) {
        self.trips += u32::from(!self.is_tracing());
        self.trace.handle_round_trip();
        if self.scan.as_ref().is_some_and(Scan::has_ended) {
            self.end_scan();
        }
        if self.trips >= LEAST_TRIPS_PER_TRACE + self.patience {
            self.trips = 0;
            self.trace.begin(self.scan.is_none());
        }
    }

    /// The real hart lacks a line of this page.
    pub fn handle_miss(
        &mut self,
        hart: &Hart,
        tlb: &mut Tlb,
        bus: &mut impl Bus,
        page: PageNumber,
    ) -> Company {
        if let Some(scan) = self.scan.as_mut().filter(|_| self.is_scanning) {
            scan.handle_interruption();
        }
        self.abandon();
        let Some(address) = tlb.address_in(hart, page) else { return Company::Unknown };
        let site = self.shapes.site_at(hart.pc).filter(|&site| self.shapes.of(site).is_known());
        let item = site.map(|site| Item { address, site, odds: 1.0 });
        let moves_on =
            self.scan.as_mut().zip(bus.lines()).is_some_and(|(scan, cache)| scan.handle_miss(address, cache));
        let moves_on = moves_on
            || site.is_some_and(|site| self.handle_stray(hart, tlb, bus, Item { address, site, odds: 1.0 }));
        if !moves_on && item.is_none() {
            return Company::Unknown;
        }
        let wanted = self.find(hart, tlb, bus, moves_on, |finder| match item {
            Some(item) if moves_on => finder.take_up(item),
            item => item.iter().for_each(|&item| _ = finder.want_item(item)),
        });
        if self.is_scanning {
            return Company::Window(wanted);
        }
        self.abandon();
        Company::Item(wanted)
    }

    /// The virtual lines, by their numbers, at which a pass should end, since it would only guess what is about to be fetched.
    pub fn border(&self) -> &[u64] {
        self.scan.as_ref().map_or(&[], Scan::border)
    }

    /// A pass or a round has ended. Returns the rest of the items that it has guessed.
    pub fn handle_guesses(
        &mut self,
        hart: &Hart,
        tlb: &mut Tlb,
        bus: &mut impl Bus,
        guesses: &[Guessed],
    ) -> Vec<Want> {
        let moves_on = guesses.last().is_some_and(|last| self.border().contains(&(last.address / LINE)));
        self.find(hart, tlb, bus, moves_on, |finder| {
            for &Guessed { pc, address, .. } in guesses {
                finder
                    .shapes
                    .site_at(pc)
                    .inspect(|&site| finder.take_up_guess(Item { address, site, odds: 1.0 }));
            }
        })
    }

    /// Whether there are links to [follow](Self::follow), once what was last wanted has come.
    pub fn awaits_items(&self) -> bool {
        !self.awaited.is_empty()
    }

    /// Returns the items that those links lead to.
    pub fn follow(&mut self, hart: &Hart, tlb: &mut Tlb, bus: &mut impl Bus) -> Vec<Want> {
        let come = mem::take(&mut self.awaited);
        let wanted = self.find(hart, tlb, bus, false, |finder| finder.ready = come);
        self.is_scanning &= !wanted.is_empty();
        wanted
    }

    /// No more links are to be followed. A window counts as interrupted if a miss comes before this, and before its last link.
    pub fn abandon(&mut self) {
        self.awaited.clear();
        self.is_scanning = false;
    }

    /// The cache is about to drop the lines that nothing has foreseen.
    pub fn handle_sweep(&mut self, cache: &LineCache) {
        self.scan.iter_mut().for_each(|scan| scan.handle_sweep(cache));
    }

    /// The real hart lacks an item that is not at the border. Says whether the scan should move on all the same.
    fn handle_stray(&mut self, hart: &Hart, tlb: &mut Tlb, bus: &mut impl Bus, item: Item) -> bool {
        let Some(scan) = &mut self.scan else { return false };
        let mut linked = self.shapes.of(scan.target()).links().map(|link| link.target.site);
        (scan.target() == item.site || linked.any(|site| site == item.site)) && scan.count_stray() && {
            let mut has_found = false;
            speculate(hart, tlb, bus, |mmu| has_found = scan.look_for_hart(mmu, item.address));
            has_found
        }
    }

    fn find(
        &mut self,
        hart: &Hart,
        tlb: &mut Tlb,
        bus: &mut impl Bus,
        moves_on: bool,
        begin: impl FnOnce(&mut Finder),
    ) -> Vec<Want> {
        let Self { shapes, awaited, scan, is_scanning, .. } = self;
        let room = bus.lines().map_or(0, LineCache::ways) / WAYS_PER_ITEM;
        let wanted = speculate(hart, tlb, bus, |mmu| {
            let mut finder = Finder { mmu, shapes, awaited, ready: Vec::new(), room, latest: [None; _] };
            begin(&mut finder);
            if let Some(scan) = scan.as_mut().filter(|scan| *is_scanning && scan.border().is_empty()) {
                // The entries beyond the window may have come only now.
                scan.find_border(&mut finder);
            }
            *is_scanning |= moves_on && scan.as_mut().is_some_and(|scan| scan.move_on(&mut finder));
            while let Some(item) = finder.ready.pop() {
                finder.read_links(item);
            }
        });
        if let Some(scan) = scan.as_mut().filter(|_| *is_scanning) {
            scan.handle_wanted(wanted.iter().filter_map(Want::line));
        }
        wanted
    }

    fn learn(&mut self, hart: &Hart, tlb: &mut Tlb, bus: &mut impl Bus) {
        if self.shapes.is_full() {
            *self = Self::default();
            return;
        }
        let mut lesson = None;
        speculate(hart, tlb, bus, |mmu| {
            let has_pointer = |address| mmu.word_at(address).is_some_and(|word| mmu.may_point(word));
            lesson = Some(self.trace.teach(&mut self.shapes, has_pointer));
        });
        let Lesson { has_new_link, array } = lesson.expect("the trace has taught");
        let most = MOST_TRIPS_PER_TRACE - LEAST_TRIPS_PER_TRACE;
        self.patience = if has_new_link { 0 } else { most.min(self.patience + self.patience / 4 + 8) };
        if let Some(array) = array.filter(|array| !self.scan.as_ref().is_some_and(|it| it.is_ahead_in(array)))
            && let Some(target) = self.shapes.of(array.site).own_target()
            && self.shapes.allows_scan(array.site)
        {
            self.end_scan();
            self.scan = Some(Scan::new(array, target));
        }
    }

    /// After one that has paid, the program may be about to go through another array.
    fn end_scan(&mut self) {
        if let Some(scan) = self.scan.take() {
            self.shapes.handle_scan(scan.site, scan.has_paid());
            self.patience *= u32::from(!scan.has_paid());
        }
    }
}

impl Item {
    /// The one that a word leads to, if that may be a pointer.
    fn at(mmu: &Mmu, word: u64, Target { site, offset }: Target, odds: f32) -> Option<Self> {
        mmu.may_point(word).then(|| Self { address: word.wrapping_add(offset.into()), site, odds })
    }
}

impl Finder<'_, '_> {
    fn wanted_lines(&mut self) -> usize {
        self.mmu.speculation().wanted.len()
    }

    /// Says whether an address's line has yet to come.
    fn want(&mut self, address: u64) -> bool {
        let Some(line) = self.mmu.absent_line(address) else { return false };
        if self.latest[line.0 as usize % LATEST_LINES].replace(line) != Some(line) {
            self.mmu.speculation().wanted.push(Want::Line(line, Access::Read));
        }
        true
    }

    /// The same for the lines of an item, but for the one that its site accesses.
    fn want_item(&mut self, Item { address, site, .. }: Item) -> bool {
        let extent = self.shapes.of(site).extent(address);
        let others = (extent.start() / LINE..=extent.end() / LINE).filter(|&line| line != address / LINE);
        others.fold(false, |is_awaited, line| self.want(line * LINE) | is_awaited)
    }

    fn take_up(&mut self, item: Item) {
        if self.room > 0 {
            self.room -= 1;
            let is_awaited = self.want(item.address) | self.want_item(item);
            self.keep(item, is_awaited);
        }
    }

    /// The same, if the line that its site accesses is wanted already.
    fn take_up_guess(&mut self, item: Item) {
        self.want_item(item);
        self.keep(item, true);
    }

    fn keep(&mut self, item: Item, is_awaited: bool) {
        if self.shapes.of(item.site).links().next().is_some() {
            if is_awaited { self.awaited.push(item) } else { self.ready.push(item) }
        }
    }

    fn read_links(&mut self, item: Item) {
        let shape = self.shapes.of(item.site);
        for link in shape.links() {
            let odds = item.odds * shape.odds(item.site, link).min(MOST_ODDS_PER_LINK);
            let word = (odds >= LEAST_ODDS).then(|| self.mmu.word_at(word_address(item.address, link.word)));
            let next = word.flatten().and_then(|word| Item::at(self.mmu, word, link.target, odds));
            next.inspect(|&next| self.take_up(next));
        }
    }
}
