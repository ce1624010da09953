//! A scan: fetching what an array of pointers leads to, a *window* at a time, while the program goes through it in order.
//!
//! That is how a chained table is swept, written out or rehashed. A pass finds little there, since each step depends on the
//! content of the last item. The scan knows the *border*: the first few items beyond its window. It moves on when the real hart
//! or a pass comes to one of those, and so it ends by itself if the program skips most items or leaves the array.
//!
//! A window can be lost, to a cut or a sweep, and a thread can come back from another vCPU far beyond it. So after a few *strays*,
//! which are misses of its own kind of item, the scan looks for the hart's place in the array and starts again from there.

use spanvm_memory::LineCache;
use spanvm_units::{LINE_BYTES, LineNumber};

use super::shapes::{Site, Target};
use super::trace::Array;
use super::{Finder, Item};
use crate::mmu::Mmu;

const LINE: u64 = LINE_BYTES as u64;
/// In entries of the array.
const FIRST_WINDOW: u64 = 64;
const LARGEST_WINDOW: u64 = 8192;
/// Two windows' lines must fit in the cache, beside what a pass finds.
const WAYS_PER_LINE: u64 = 8;
const BORDER_ITEMS: usize = 12;
const BORDER_ENTRIES: u64 = 128;
/// A scan ends if none of its lines has been used during so many misses, or so many sweeps of the cache.
const MOST_IDLE_MISSES: u32 = 256;
const MOST_IDLE_SWEEPS: u32 = 4;
/// A window that outlasts more is halved, since its lines grow stale.
const MOST_SWEEPS_PER_WINDOW: u32 = 2;
const MOST_BLIND_MOVES: u32 = 6;
const PAYING_ARRIVALS: u32 = 2;
/// It looks for the hart after so many strays, and whenever they have grown by that factor. If it has not found it by the second
/// time, the strays are not heads, and the window's links are followed again.
const STRAYS_PER_SEARCH: u32 = 4;
/// It follows the hart beyond its window only if that has used one in so many of the window's lines.
const LINES_PER_USED_LINE: u64 = 4;

pub(super) struct Scan {
    pub site: Site,
    /// The addresses of the window's first entry, and of the first beyond it.
    start: u64,
    next: u64,
    stride: u64,
    target: Target,
    window: u64,
    /// How many lines have been asked for since it last moved on.
    lines: u64,
    /// How many lines the hart has used since, how many strays it has had, and whether this window was asked for twice.
    used_lines: u64,
    strays: u32,
    is_repeated: bool,
    /// Virtual lines, by their numbers. It is empty while the scan is due to move on.
    border: Vec<u64>,
    /// The lines that have been fetched for this window and for the last, and not used.
    unused: [Vec<LineNumber>; 2],
    /// How often something has come to its border.
    arrivals: u32,
    idle_misses: u32,
    idle_sweeps: u32,
    sweeps_in_window: u32,
    /// How often in a row it has moved on without a border.
    blind_moves: u32,
}

impl Scan {
    pub fn new(Array { site, reached, stride, .. }: Array, target: Target) -> Self {
        let (border, unused, arrivals, idle_misses, idle_sweeps, sweeps_in_window, blind_moves) =
            Default::default();
        let (next, window) = (reached.wrapping_add(stride), FIRST_WINDOW / 2);
        Self {
            site,
            start: next,
            next,
            stride,
            target,
            window,
            lines: 0,
            used_lines: 0,
            strays: 0,
            is_repeated: false,
            border,
            unused,
            arrivals,
            idle_misses,
            idle_sweeps,
            sweeps_in_window,
            blind_moves,
        }
    }

    pub fn border(&self) -> &[u64] {
        &self.border
    }

    /// Whether an array is the one that it is ahead in.
    pub fn is_ahead_in(&self, array: &Array) -> bool {
        self.next.wrapping_sub(array.reached) <= (2 * self.window + BORDER_ENTRIES) * self.stride
    }

    pub fn has_paid(&self) -> bool {
        self.arrivals >= PAYING_ARRIVALS
    }

    pub fn has_ended(&self) -> bool {
        self.idle_misses > MOST_IDLE_MISSES
            || self.idle_sweeps > MOST_IDLE_SWEEPS
            || self.blind_moves > MOST_BLIND_MOVES
    }

    /// The real hart lacks an address. Says whether the scan should move on.
    pub fn handle_miss(&mut self, address: u64, cache: &LineCache) -> bool {
        self.idle_misses += 1;
        if self.idle_misses == MOST_IDLE_MISSES {
            self.follow_hart(cache);
        }
        self.border.is_empty() || self.border.contains(&(address / LINE))
    }

    /// That miss is a stray. Says whether to look for the hart.
    pub fn count_stray(&mut self) -> bool {
        self.strays += 1;
        self.strays == STRAYS_PER_SEARCH.pow(self.strays.ilog(STRAYS_PER_SEARCH).max(1))
    }

    /// The hart lacks the item at an address. Says whether the scan should move on, from the entry that leads there.
    pub fn look_for_hart(&mut self, mmu: &mut Mmu, address: u64) -> bool {
        mmu.bus.lines().inspect(|cache| self.follow_hart(cache));
        let beyond = if self.used_lines * LINES_PER_USED_LINE >= self.lines { LARGEST_WINDOW } else { 0 };
        let first = self.start.wrapping_sub(self.window * self.stride);
        let mut entries =
            (0..2 * self.window + beyond).map(|number| first.wrapping_add(number * self.stride));
        let pointer = address.wrapping_sub(self.target.offset.into());
        let place = entries.find(|&entry| mmu.word_at(entry) == Some(pointer));
        let repeats = place.is_none() && self.strays == STRAYS_PER_SEARCH.pow(2) && !self.is_repeated;
        let Some(place) = place.or(repeats.then_some(self.start)) else { return false };
        self.start_again(place);
        true
    }

    pub fn target(&self) -> Site {
        self.target.site
    }

    /// Takes up the items of the next window, and asks for the array's own lines beyond it. Says whether any item is absent.
    pub fn move_on(&mut self, finder: &mut Finder) -> bool {
        let ways = finder.mmu.bus.lines().map_or(0, LineCache::ways) as u64;
        let window =
            if self.sweeps_in_window > MOST_SWEEPS_PER_WINDOW { self.window / 2 } else { 2 * self.window };
        let fitting = self.window * ways / WAYS_PER_LINE / std::mem::take(&mut self.lines).max(1);
        self.window = window.min(fitting).clamp(FIRST_WINDOW, LARGEST_WINDOW);
        self.blind_moves = if self.border.is_empty() { self.blind_moves + 1 } else { 0 };
        self.arrivals += u32::from(!self.border.is_empty());
        let (start, before) = (self.next, finder.wanted_lines());
        self.is_repeated = self.border.is_empty() && self.start == start;
        (self.start, self.used_lines, self.strays) = (start, 0, 0);
        for _ in 0..self.window {
            if finder.room == 0 {
                break;
            }
            let Some(pointer) = finder.mmu.word_at(self.next) else { break };
            Item::at(finder.mmu, pointer, self.target, 1.0).inspect(|&item| finder.take_up(item));
            self.next = self.next.wrapping_add(self.stride);
        }
        let has_items = finder.wanted_lines() > before;
        if has_items {
            self.unused.swap(0, 1);
            self.unused[0].clear();
            (self.idle_misses, self.idle_sweeps, self.sweeps_in_window) = (0, 0, 0);
        }
        let bytes = self.next.wrapping_sub(start) + (2 * self.window + BORDER_ENTRIES) * self.stride;
        for entry in (0..bytes).step_by(self.stride.max(LINE) as usize).map(|it| start.wrapping_add(it)) {
            if !finder.want(entry) {
                self.unused[0].extend(finder.mmu.tlb.far_line_at(entry));
            }
        }
        self.find_border(finder);
        has_items
    }

    /// Lines have been asked for on its account.
    pub fn handle_wanted(&mut self, lines: impl Iterator<Item = LineNumber>) {
        self.unused[0].extend(lines.inspect(|_| self.lines += 1));
    }

    /// Some of the window has not come, as when a cut has undone its chunk. The next miss asks again for what is absent.
    pub fn handle_interruption(&mut self) {
        self.start_again(self.start);
    }

    fn start_again(&mut self, entry: u64) {
        (self.next, self.window, self.lines) = (entry, self.window / 2, 0);
        self.border.clear();
    }

    /// The cache is about to drop the lines that nothing has foreseen.
    pub fn handle_sweep(&mut self, cache: &LineCache) {
        (self.idle_sweeps, self.sweeps_in_window) = (self.idle_sweeps + 1, self.sweeps_in_window + 1);
        self.follow_hart(cache);
        self.unused.iter().flatten().for_each(|&line| _ = cache.foresee(line));
    }

    /// Forgets the lines that the hart has used, or that are gone.
    fn follow_hart(&mut self, cache: &LineCache) {
        let before = self.used_lines;
        for unused in &mut self.unused {
            unused.retain(|&line| {
                cache.is_used(line).inspect(|&is_used| self.used_lines += u64::from(is_used)) == Some(false)
            });
        }
        if self.used_lines > before {
            (self.idle_misses, self.idle_sweeps) = (0, 0);
        }
    }

    /// It stays empty if the next entry has yet to come, or if passes have found the items there.
    pub fn find_border(&mut self, finder: &mut Finder) {
        self.border.clear();
        for entry in (0..BORDER_ENTRIES).map(|number| self.next.wrapping_add(number * self.stride)) {
            let Some(pointer) = finder.mmu.word_at(entry).filter(|_| self.border.len() < BORDER_ITEMS) else {
                break;
            };
            let item = Item::at(finder.mmu, pointer, self.target, 1.0).map(|item| item.address);
            self.border.extend(item.filter(|&it| finder.mmu.absent_line(it).is_some()).map(|it| it / LINE));
        }
    }
}
