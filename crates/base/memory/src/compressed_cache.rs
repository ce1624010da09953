//! The compressed cache: pages without their zeros, in as few frames as will hold them.
//!
//! Pages of about one size share a *rack*, whose slots lie end to end over its frames. The last page moves into any
//! slot that falls empty. So there are no holes, and a frame goes back to the pool as soon as it can.

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use spanvm_units::{PAGE_BYTES, PageNumber};

use crate::{Compressed, Compressor, Frame, Pool};

/// The slots of one rack are so much larger than those of the one before.
const STEP_BYTES: usize = 256;
const LINE_BYTES: usize = 64;
const FEW_PAGES: usize = 64;
/// So many pages are looked at for an idle one.
const LOOKS: usize = 4;

/// Some compressed pages, each with the time at which it was put there. The caller chooses the clock, which may wrap.
#[derive(Default)]
pub struct CompressedCache {
    pages: IndexMap<PageNumber, Entry, FxBuildHasher>,
    racks: [Rack; Compressed::MOST_BYTES / STEP_BYTES],
    hand: usize,
}

#[derive(Clone, Copy)]
struct Entry {
    slot: u32,
    bytes: u16,
    put_at: u32,
    mean_idle: Option<u32>,
}

#[derive(Default)]
struct Rack {
    frames: Vec<Frame>,
    /// The page in each slot.
    pages: Vec<PageNumber>,
}

impl Entry {
    fn rack(self) -> usize {
        usize::from(self.bytes - 1) / STEP_BYTES
    }
}

impl CompressedCache {
    /// How many pages are here.
    pub fn count(&self) -> usize {
        self.pages.len()
    }

    /// How many of the pool's frames it has.
    pub fn frames(&self) -> usize {
        self.racks.iter().map(|rack| rack.frames.len()).sum()
    }

    /// Copies a page that is here into a frame.
    pub fn decompress(&self, page: PageNumber, frame: Frame) {
        Compressor::default().join(self.pieces(self.pages[&page])).decompress(frame);
    }

    /// A page that is here is wanted. Returns a running mean of how long it has been idle each time, which
    /// starts from `presumed`.
    pub fn note_use(&mut self, page: PageNumber, now: u32, presumed: u32) -> u32 {
        let entry = &mut self.pages[&page];
        let idle = now.wrapping_sub(entry.put_at);
        *entry.mean_idle.insert(entry.mean_idle.unwrap_or(presumed).midpoint(idle))
    }

    /// Adds a page, or replaces it.
    pub fn put(&mut self, page: PageNumber, compressed: Compressed, now: u32, pool: &Pool) {
        let old = self.pages.get_mut(&page);
        let (slot, mean_idle) = old.as_ref().map_or((0, None), |old| (old.slot, old.mean_idle));
        let entry = Entry { slot, bytes: compressed.bytes().len() as u16, put_at: now, mean_idle };
        if let Some(old) = old.filter(|old| old.rack() == entry.rack()) {
            *old = entry;
            return self.write(entry, compressed, write_changes);
        }
        self.remove(page, pool);
        let rack = &mut self.racks[entry.rack()];
        let entry = Entry { slot: rack.pages.len() as u32, ..entry };
        rack.pages.push(page);
        self.pages.insert(page, entry);
        self.fit(entry.rack(), pool);
        self.write(entry, compressed, Frame::write);
    }

    /// Removes a page, if it is here.
    pub fn remove(&mut self, page: PageNumber, pool: &Pool) {
        let Some(gone) = self.pages.swap_remove(&page) else { return };
        let rack = &mut self.racks[gone.rack()];
        rack.pages.swap_remove(gone.slot as usize);
        if let Some(last) = rack.pages.get(gone.slot as usize) {
            let old = self.pages[last];
            let new = Entry { slot: gone.slot, ..old };
            self.pages[last] = new;
            self.write(new, Compressor::default().join(self.pieces(old)), Frame::write);
        }
        self.fit(gone.rack(), pool);
        // The whole cache drains when its node turns to lines.
        if self.pages.capacity() > 4 * self.pages.len().max(FEW_PAGES) {
            self.pages.shrink_to_fit();
            self.racks.iter_mut().for_each(|rack| rack.pages.shrink_to_fit());
        }
    }

    /// Of the next few pages in turn, the one that has cost the most since it was put here, and that cost: the time,
    /// by the part of a frame that it takes.
    pub fn find_idle(&mut self, now: u32) -> Option<(PageNumber, usize)> {
        let count = self.pages.len();
        self.hand = (self.hand + LOOKS).checked_rem(count)?;
        let cost =
            |entry: &Entry| now.wrapping_sub(entry.put_at) as usize * usize::from(entry.bytes) / PAGE_BYTES;
        let looked_at =
            (self.hand..self.hand + LOOKS).filter_map(|index| self.pages.get_index(index % count));
        looked_at.map(|(&page, entry)| (page, cost(entry))).max_by_key(|&(_, cost)| cost)
    }

    /// Gives every frame back.
    pub fn empty(self, pool: &Pool) {
        self.racks.into_iter().flat_map(|rack| rack.frames).for_each(|frame| pool.free(frame));
    }

    /// Gives a rack just the frames that its pages need.
    fn fit(&mut self, number: usize, pool: &Pool) {
        let Rack { frames, pages } = &mut self.racks[number];
        let needed = (pages.len() * (number + 1) * STEP_BYTES).div_ceil(PAGE_BYTES);
        frames.drain(needed.min(frames.len())..).for_each(|frame| pool.free(frame));
        frames.resize_with(needed, || pool.allocate());
    }

    fn write(&self, entry: Entry, compressed: Compressed, write: impl Fn(Frame, usize, &[u8])) {
        let mut rest = compressed.bytes();
        for (frame, offset, bytes) in self.pieces(entry) {
            write(frame, offset, &rest[..bytes]);
            rest = &rest[bytes..];
        }
    }

    /// The frame, the offset and the length of each piece of a page.
    fn pieces(&self, entry: Entry) -> impl Iterator<Item = (Frame, usize, usize)> {
        let start = entry.slot as usize * (entry.rack() + 1) * STEP_BYTES;
        let (end, frames) = (start + usize::from(entry.bytes), &self.racks[entry.rack()].frames);
        (start / PAGE_BYTES..end.div_ceil(PAGE_BYTES)).map(move |number| {
            let (from, to) = (start.max(number * PAGE_BYTES), end.min((number + 1) * PAGE_BYTES));
            (frames[number], from % PAGE_BYTES, to - from)
        })
    }
}

/// A line that is written must be taken from every other core's cache, and most are as they were.
fn write_changes(frame: Frame, offset: usize, bytes: &[u8]) {
    let (lines, rest) = bytes.as_chunks::<LINE_BYTES>();
    for (new, offset) in lines.iter().zip((offset..).step_by(LINE_BYTES)) {
        let mut old = [0; LINE_BYTES];
        frame.read(offset, &mut old);
        if old != *new {
            frame.write(offset, new);
        }
    }
    frame.write(offset + bytes.len() - rest.len(), rest);
}
