//! Sweeps: fetching what an array of pointers leads to, while a hart goes through that array in order.
//!
//! That is how a program rehashes, writes out or frees a chained table. A pass finds little there, since each step depends on
//! the content of the last item. So this is content-directed prefetching, which runs no instruction.
//!
//! A sweep starts when several misses in a row are at the targets of ever later pointers, in pages that the hart has lately
//! begun to read. From then on each miss fetches the items at some more of those *heads*, and the items that the last ones point to.
//! Each fetch is paid for with *credit*, which only the items that the hart has used can earn.

use std::collections::VecDeque;
use std::mem;

use spanvm_memory::LineCache;
use spanvm_units::{Access, LINE_BYTES, LineNumber, PAGE_BYTES};

use super::memory::Sight;
use super::{Want, speculate};
use crate::mmu::{Mmu, offset_of};
use crate::{Bus, Hart, Satp, Tlb};

const POINTER_BYTES: u64 = size_of::<u64>() as u64;
const PAGE: u64 = PAGE_BYTES as u64;
const LINE: u64 = LINE_BYTES as u64;
/// An item's size is learned from the misses in it, up to this.
const MOST_ITEM_BYTES: u64 = 128;
const REMEMBERED_ITEMS: u32 = 1024;
/// A use within a line that is here shows nothing, so an item may go on.
const UNSEEN_BYTES: u64 = 16;
const MOST_DOUBTS: u8 = 16;
const DOUBTS_PER_USE: u8 = 4;
const LONGEST_CHAIN: u8 = 16;
const RECENT_PAGES: usize = 4;
/// A search costs a tenth of a miss, so only a few misses in a row are searched, and then many are not,
/// unless it looks promising.
const MISSES_IN_SEARCH: u32 = 16;
const MISSES_PER_SEARCH: u32 = 128;
const HEADS_TO_START: u32 = 3;
/// Passes may have found all that lies between two of those.
const LONGEST_STEP_BYTES: u64 = 8 * PAGE;
/// So many heads in a row may be skipped, or be here already.
const LONGEST_GAP: usize = 8;
/// A sweep ends after so many misses during which the hart has used no item.
const MOST_IDLE_MISSES: u32 = 48;
const FIRST_CREDIT: usize = 48;
const CREDIT_PER_USED_ITEM: usize = 3;
/// The items that are ahead of the hart have so many ways of its cache each.
const WAYS_PER_ITEM: usize = 5;
/// A miss adds a head for so much credit. That leaves enough for the links, and each batch has items from every depth.
const CREDIT_PER_HEAD: usize = 8;
const SUFFICIENT_LINES_PER_MISS: usize = 12;
const MOST_REFETCHES: usize = 16;
const PAGES_AHEAD: u64 = 8;

/// One vCPU's sweep, or its search for one. It may be replaced by a new one at any time.
#[derive(Default)]
pub struct Sweep {
    /// Virtual addresses, the latest first.
    recent_pages: [u64; RECENT_PAGES],
    /// Where the head was that last led to a miss, and how many have done so in order.
    last_head: u64,
    heads_in_order: u32,
    misses: u32,
    walk: Option<Box<Walk>>,
}

/// What a sweep advises at a miss.
#[derive(Debug, Default)]
pub struct Swept {
    /// What the hart is likely to miss next.
    pub wanted: Vec<Want>,
    /// Lines that were wanted earlier, and that it is past.
    pub spent: Vec<LineNumber>,
    /// Whether it accounts for so much of what the hart does that a pass would only repeat it.
    pub suffices: bool,
}

/// A sweep that has started.
struct Walk {
    satp: Satp,
    /// Addresses in the array: the head that the hart has reached, and the next to be read.
    reached: u64,
    next: u64,
    /// The items that have been fetched, in that order, and those of them that heads point to.
    fetched: Vec<Fetched>,
    firsts: VecDeque<Fetched>,
    /// Items whose links have yet to be read, and those that the links lead to.
    unread: Vec<Item>,
    unfetched: Vec<Item>,
    credit: usize,
    idle_misses: u32,
    layout: Layout,
}

/// What the hart has shown of the items.
#[derive(Default)]
struct Layout {
    /// For each word, how often it has lately led to an item that the hart did not use.
    doubts: [u8; (MOST_ITEM_BYTES / POINTER_BYTES) as usize],
    /// The offset of the last byte that it uses, in the latest items and in those before.
    last_offsets: [u64; 2],
    items: u32,
}

#[derive(Clone, Copy)]
struct Item {
    address: u64,
    /// The address of the head of its chain.
    head: u64,
    /// The number of the word of the last item that has led to it, and how many links have.
    link: Option<u8>,
    depth: u8,
}

#[derive(Clone, Copy)]
struct Fetched {
    item: Item,
    first_line: LineNumber,
    lines: u8,
}

impl Sweep {
    /// The hart reads at an address whose page is not in its TLB. An array's pages are entered at their start.
    pub fn handle_new_page(&mut self, address: u64) {
        let page = address - address % PAGE;
        if address - page >= LINE {
            return;
        }
        let last = self.recent_pages.iter().position(|&recent| recent == page).unwrap_or(RECENT_PAGES - 1);
        self.recent_pages[..=last].rotate_right(1);
        self.recent_pages[0] = page;
    }

    /// The hart must wait for a line. Like a pass, this has no effect on the guest.
    pub fn handle_miss(&mut self, hart: &Hart, tlb: &mut Tlb, bus: &mut impl Bus, line: LineNumber) -> Swept {
        self.misses = (self.misses + 1) % MISSES_PER_SEARCH;
        if self.walk.is_none() && self.misses >= MISSES_IN_SEARCH {
            return Swept::default();
        }
        let Some(address) = tlb.address_in(hart, line.page()) else { return Swept::default() };
        self.misses *= u32::from(self.walk.is_none());
        let (mut spent, mut is_item) = (Vec::new(), false);
        let wanted = speculate(hart, tlb, bus, |mmu| is_item = self.step(mmu, address, &mut spent));
        let suffices = is_item
            || spent.len() >= SUFFICIENT_LINES_PER_MISS
            || wanted.contains(&Want::Line(line, Access::Read));
        Swept { wanted, spent, suffices }
    }

    /// Whether it has wanted items that it has not read yet.
    pub fn awaits_items(&self) -> bool {
        self.walk.as_ref().is_some_and(|walk| !walk.unread.is_empty())
    }

    /// Those have come. They are read before the hart runs, since it may overwrite a link that it is about to follow.
    pub fn handle_items(&mut self, hart: &Hart, tlb: &mut Tlb, bus: &mut impl Bus) {
        speculate(hart, tlb, bus, |mmu| self.walk.iter_mut().for_each(|walk| walk.read_links(mmu)));
    }

    /// Says whether the miss is in an item of the walk's.
    fn step(&mut self, mmu: &mut Mmu, missed: u64, spent: &mut Vec<LineNumber>) -> bool {
        let (Some(cache), satp) = (mmu.bus.lines(), mmu.regime.satp) else { return false };
        let window = cache.ways() / WAYS_PER_ITEM;
        self.walk.iter_mut().for_each(|walk| walk.follow_hart(cache, window, spent));
        let item =
            self.walk.as_ref().and_then(|walk| walk.item_at(missed)).or_else(|| self.find_head(mmu, missed));
        let is_starting = self.heads_in_order == HEADS_TO_START;
        if let Some(walk) = self.walk.take_if(|walk| is_starting || walk.idle_misses == MOST_IDLE_MISSES) {
            spent.extend(walk.fetched.iter().flat_map(Fetched::lines));
        }
        if is_starting {
            (self.walk, self.heads_in_order) = (Some(Walk::from(satp, self.last_head).into()), 0);
        }
        if let Some(walk) = self.walk.as_mut().filter(|walk| walk.satp == satp) {
            item.inspect(|item| walk.layout.handle_use(missed.wrapping_sub(*item)));
            if spent.len() >= SUFFICIENT_LINES_PER_MISS {
                walk.refetch(mmu);
            }
            for item in mem::take(&mut walk.unfetched) {
                if item.head >= walk.reached {
                    walk.fetch(mmu, item);
                }
            }
            walk.follow_heads(mmu, window);
        }
        item.is_some() && self.heads_in_order == 0
    }

    /// Looks in the recent pages for a pointer to the item that was missed, and returns it.
    fn find_head(&mut self, mmu: &mut Mmu, missed: u64) -> Option<u64> {
        let (page, frame, offset) = self.recent_pages.into_iter().find_map(|page| {
            let Ok(Sight::Page(frame, _)) = mmu.look(page) else { return None };
            let distance = |&offset: &usize| missed.wrapping_sub(frame.load::<8>(offset));
            let near =
                (0..PAGE_BYTES).step_by(POINTER_BYTES as usize).filter(|it| distance(it) < MOST_ITEM_BYTES);
            Some((page, frame, near.min_by_key(distance)?))
        })?;
        let head = page + offset as u64;
        if let Some(walk) = self.walk.as_mut().filter(|walk| walk.leads_to(head)) {
            (walk.reached, walk.next, self.heads_in_order) = (walk.reached.max(head), walk.next.max(head), 0);
        } else if head != self.last_head {
            let is_in_order = head.wrapping_sub(self.last_head) < LONGEST_STEP_BYTES;
            self.heads_in_order = if is_in_order { self.heads_in_order + 1 } else { 1 };
            self.misses *= u32::from(!is_in_order);
        }
        self.last_head = head;
        self.handle_new_page(page);
        Some(frame.load::<8>(offset))
    }
}

impl Walk {
    fn from(satp: Satp, head: u64) -> Self {
        let (fetched, firsts, unread, unfetched, idle_misses, layout) = Default::default();
        let (reached, next, credit) = (head, head, FIRST_CREDIT);
        Self { satp, reached, next, fetched, firsts, unread, unfetched, credit, idle_misses, layout }
    }

    fn leads_to(&self, head: u64) -> bool {
        (self.reached.saturating_sub(LONGEST_STEP_BYTES)..self.next.saturating_add(LONGEST_STEP_BYTES))
            .contains(&head)
    }

    /// Finds how far the hart has got, and settles the accounts of the items that it is past.
    fn follow_hart(&mut self, cache: &LineCache, window: usize, spent: &mut Vec<LineNumber>) {
        let mut unused = 0;
        for first in &self.firsts {
            match first.is_used(cache).filter(|_| first.item.head > self.reached) {
                Some(true) => (unused, self.reached) = (0, first.item.head),
                Some(false) if unused == LONGEST_GAP => break,
                Some(false) => unused += 1,
                None => {}
            }
        }
        self.firsts.drain(..self.firsts.partition_point(|first| first.item.head <= self.reached));
        self.idle_misses += 1;
        for fetched in self.fetched.extract_if(.., |fetched| fetched.item.head < self.reached) {
            let is_used = fetched.is_used(cache);
            self.credit += is_used.map_or(1, |is_used| usize::from(is_used) * CREDIT_PER_USED_ITEM);
            self.idle_misses *= u32::from(is_used != Some(true));
            self.layout.handle_item(&fetched, cache);
            spent.extend(fetched.lines());
        }
        self.credit = self.credit.min(2 * window);
    }

    /// The start of the item of the hart's present chain that an address seems to be in.
    fn item_at(&self, address: u64) -> Option<u64> {
        let chain = self.fetched.iter().map(|fetched| fetched.item).filter(|item| item.head == self.reached);
        chain.map(|item| item.address).filter(|&start| address.wrapping_sub(start) < MOST_ITEM_BYTES).max()
    }

    /// About one line in 200 loses its way to another before the hart has come to it.
    fn refetch(&self, mmu: &mut Mmu) {
        let is_lost = |&line: &_| {
            mmu.bus.lines().is_some_and(|cache| cache.way_of(line).is_none())
                && mmu.bus.is_rented(line.page())
        };
        let lost =
            Vec::from_iter(self.fetched.iter().flat_map(Fetched::lines).filter(is_lost).take(MOST_REFETCHES));
        mmu.speculation().wanted.extend(lost.into_iter().map(|line| Want::Line(line, Access::Read)));
    }

    fn read_links(&mut self, mmu: &mut Mmu) {
        let arrived = &self.fetched[self.fetched.len().saturating_sub(self.unread.len())..];
        mmu.bus.lines().inspect(|cache| cache.expect(arrived.iter().flat_map(Fetched::lines)));
        let (links, most) = (Vec::from_iter(self.layout.links()), self.unread.len() + self.credit);
        for Item { address, head, depth, .. } in
            self.unread.drain(..).filter(|item| item.depth < LONGEST_CHAIN)
        {
            let mut last = None;
            let follow = |&link| {
                let at = address + u64::from(link) * POINTER_BYTES;
                last.take_if(|(line, _)| *line != at / LINE);
                let address =
                    last.get_or_insert_with(|| (at / LINE, mmu.look(at))).1.as_ref().ok()?.word(at)?;
                mmu.may_point(address).then_some(Item { address, head, link: Some(link), depth: depth + 1 })
            };
            self.unfetched.extend(links.iter().filter_map(follow));
        }
        self.unfetched.truncate(most);
    }

    fn follow_heads(&mut self, mmu: &mut Mmu, window: usize) {
        let heads = window.saturating_sub(self.fetched.len()).min(self.credit / CREDIT_PER_HEAD);
        let most_unread = self.unread.len() + heads;
        let goes_on = |walk: &Self| walk.unread.len() < most_unread;
        for _ in 0..PAGES_AHEAD {
            let Some(Ok(Sight::Page(frame, _))) = goes_on(self).then(|| mmu.look(self.next)) else { break };
            let page = self.next / PAGE;
            while goes_on(self) && self.next / PAGE == page {
                let item = Item {
                    address: frame.load::<8>(offset_of(self.next)),
                    head: self.next,
                    link: None,
                    depth: 0,
                };
                let first = self.fetch(mmu, item);
                self.firsts.extend(first);
                self.next = self.next.wrapping_add(POINTER_BYTES);
            }
        }
        // They are wanted in aligned groups, so that their messages batch.
        let first = self.next / PAGE;
        let end = if self.fetched.len() > FIRST_CREDIT {
            (first + PAGES_AHEAD).next_multiple_of(PAGES_AHEAD)
        } else {
            first + 1
        };
        for page in first..end {
            if let Ok(Sight::Absent(Some(origin)) | Sight::Line(_, origin)) =
                mmu.look(page.wrapping_mul(PAGE))
            {
                mmu.speculation().want_page(origin.line.page(), Access::Read);
            }
        }
    }

    /// Takes up an item, if its address is one of the guest's. Returns it if its lines will show when the hart has come to it.
    fn fetch(&mut self, mmu: &mut Mmu, item: Item) -> Option<Fetched> {
        let sight = (self.credit > 0 && mmu.may_point(item.address)).then(|| mmu.look(item.address))?.ok()?;
        let origin = match sight {
            Sight::Absent(Some(origin)) | Sight::Line(_, origin) => Some(origin),
            Sight::Page(..) => None,
            _ => return None,
        };
        self.unread.push(item);
        let (first_line, mut last) = (origin?.line, item.address + self.layout.last_offset());
        if last / PAGE > item.address / PAGE
            && mmu.tlb.far_line_at(last).is_none_or(|end| end.page().0 != first_line.page().0 + 1)
        {
            last = item.address | (PAGE - 1);
        }
        let lines = (last / LINE - item.address / LINE + 1) as u8;
        let fetched = Fetched { item, first_line, lines };
        mmu.speculation().wanted.extend(fetched.lines().map(|line| Want::Line(line, Access::Read)));
        self.fetched.push(fetched);
        self.credit -= 1;
        mmu.bus.lines().filter(|cache| fetched.is_used(cache) != Some(true)).map(|_| fetched)
    }
}

impl Fetched {
    fn lines(&self) -> impl Iterator<Item = LineNumber> + Clone + use<> {
        (self.first_line.0..).take(self.lines.into()).map(LineNumber)
    }

    /// That is not known if its lines have gone, or if its page has come instead.
    fn is_used(&self, cache: &LineCache) -> Option<bool> {
        self.lines().map(|line| cache.is_used(line)).max()?
    }
}

impl Layout {
    /// The hart has used a byte so far beyond an item's start.
    fn handle_use(&mut self, offset: u64) {
        self.last_offsets[0] = self.last_offsets[0].max(offset);
    }

    /// The hart is past an item.
    fn handle_item(&mut self, fetched: &Fetched, cache: &LineCache) {
        let used = (0..).zip(fetched.lines()).filter(|&(_, line)| cache.is_used(line) == Some(true)).last();
        used.inspect(|(position, _)| {
            self.handle_use((position * LINE).saturating_sub(fetched.item.address % LINE))
        });
        if let Some(doubt) = fetched.item.link.map(|link| &mut self.doubts[usize::from(link)]) {
            match fetched.is_used(cache) {
                Some(true) => *doubt = doubt.saturating_sub(DOUBTS_PER_USE),
                Some(false) => *doubt = doubt.saturating_add(1),
                None => {}
            }
        }
        self.items = (self.items + 1) % REMEMBERED_ITEMS;
        if self.items == 0 {
            (self.last_offsets, self.doubts) = ([0, self.last_offsets[0]], self.doubts.map(|it| it / 2));
        }
    }

    fn last_offset(&self) -> u64 {
        self.last_offsets[0].max(self.last_offsets[1])
    }

    /// The numbers of the words that are worth following.
    fn links(&self) -> impl Iterator<Item = u8> {
        let words = (self.last_offset() + UNSEEN_BYTES).min(MOST_ITEM_BYTES) / POINTER_BYTES;
        (0..words as u8).filter(|&word| self.doubts[usize::from(word)] < MOST_DOUBTS)
    }
}
