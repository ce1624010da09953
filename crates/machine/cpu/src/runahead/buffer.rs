//! The store buffer: private copies of whatever a runahead may have changed, by virtual address.
//!
//! It copies a line at a time, since a table is written at random. Translated code finds those lines in a hash table.
//! A whole page that is written in several places is copied whole, and a window then shows the copy at no cost.

use rustc_hash::FxHashMap;
use spanvm_memory::{Frame, LineBytes, LineFrame};
use spanvm_units::{Access, LINE_BYTES, LineNumber, PAGE_BYTES, PAGE_LINES};

use super::Want;
use crate::mmu::offset_of;

const LINES_PER_SCALE: usize = 2048;
const MOST_LINES: usize = 2 * LINES_PER_SCALE;
const MOST_COPIED_PAGES: usize = 64;
/// A page is copied once so many of its lines have been.
const LINES_BEFORE_COPY: u32 = 6;

/// The hash table is probed linearly, and is never more than half full.
pub(crate) const SLOTS: usize = 2 * MOST_LINES;
/// The top bits of a key times this choose its first slot.
pub(crate) const SCATTER: u64 = 0x9e37_79b9_7f4a_7c15;
/// The keys of a slot that has never been used, and of one whose line has moved to a copy of its page.
const EMPTY: u64 = 0;
const MOVED: u64 = 2;

#[derive(Clone, Copy, Default)]
#[repr(C)]
pub(crate) struct Slot {
    /// The virtual address of a line's last byte.
    key: u64,
    /// What turns a virtual address in the line into the host's.
    pub addend: u64,
}

/// A runahead's stores. Its frames are never freed, so it must be used again.
pub(super) struct StoreBuffer {
    slots: Box<Slots>,
    /// In the order in which their content lies in the frames.
    lines: Vec<BufferedLine>,
    most_lines: usize,
    line_frames: Vec<Frame>,
    /// The whole pages that have been written. No window may show their own frames.
    pages: FxHashMap<u64, WrittenPage>,
    page_frames: Vec<Frame>,
    /// How many of those frames are in use.
    copies: usize,
}

/// The part that translated code uses.
#[repr(C)]
pub(crate) struct Slots {
    slots: [Slot; SLOTS],
    /// Whether each slot's line has been written.
    pub written: [bool; SLOTS],
    /// The position of each slot's line in [`StoreBuffer::lines`].
    positions: [u16; SLOTS],
}

struct BufferedLine {
    slot: usize,
    origin: Option<Origin>,
}

/// The line that a copy stands for, if the node may lack it.
#[derive(Clone, Copy)]
pub(super) struct Origin {
    pub line: LineNumber,
    /// The node's rights to it, and the most that the page tables allow.
    pub held: Option<Access>,
    pub permitted: Access,
}

enum WrittenPage {
    /// A bit for each line that is buffered.
    Lines(u64),
    Copied(Frame),
}

impl Default for StoreBuffer {
    fn default() -> Self {
        let slots = Box::new(Slots { slots: [Slot::default(); _], written: [false; _], positions: [0; _] });
        let (lines, line_frames, pages, page_frames, copies) = Default::default();
        Self { slots, lines, most_lines: LINES_PER_SCALE, line_frames, pages, page_frames, copies }
    }
}

impl StoreBuffer {
    #[inline]
    pub fn slots(&mut self) -> &mut Slots {
        &mut self.slots
    }

    /// Sets its size, while it is empty.
    pub fn scale_to(&mut self, scale: usize) {
        self.most_lines = MOST_LINES.min(scale * LINES_PER_SCALE);
    }

    /// How many more lines it can take.
    pub fn room(&self) -> usize {
        self.most_lines - self.lines.len()
    }

    /// The copy of an address's line.
    #[inline]
    pub fn line(&mut self, address: u64, access: Access) -> Option<LineFrame> {
        let slot = self.probe(address).ok()?;
        let slots = self.slots();
        slots.written[slot] |= access == Access::Write;
        let position = slots.positions[slot].into();
        Some(self.line_frame(position))
    }

    /// Takes in a line that it does not have, and has room for.
    pub fn add_line(
        &mut self,
        address: u64,
        bytes: &LineBytes,
        origin: Option<Origin>,
        access: Access,
    ) -> LineFrame {
        let (slot, position) = (self.probe(address).expect_err("the line is new"), self.lines.len());
        assert!(position < MOST_LINES);
        if position / PAGE_LINES == self.line_frames.len() {
            self.line_frames.push(Frame::leak());
        }
        let (copy, slots) = (self.line_frame(position), self.slots());
        let addend = (copy.address() as u64).wrapping_sub(address & !(LINE_BYTES as u64 - 1));
        slots.slots[slot] = Slot { key: key_of(address), addend };
        (slots.written[slot], slots.positions[slot]) = (access == Access::Write, position as u16);
        copy.write(bytes);
        self.lines.push(BufferedLine { slot, origin });
        copy
    }

    /// The copy of an address's page.
    #[inline]
    pub fn page(&self, address: u64) -> Option<Frame> {
        match self.pages.get(&page_of(address))? {
            &WrittenPage::Copied(copy) => Some(copy),
            WrittenPage::Lines(_) => None,
        }
    }

    pub fn is_page_written(&self, address: u64) -> bool {
        self.pages.contains_key(&page_of(address))
    }

    /// The virtual addresses of the whole pages that have been written.
    pub fn written_pages(&self) -> impl Iterator<Item = u64> {
        self.pages.keys().copied()
    }

    /// A line of a whole page, which has not been copied, is about to be added. Says whether to copy the page instead.
    pub fn count_line_of_page(&mut self, address: u64) -> bool {
        match self.pages.entry(page_of(address)).or_insert(WrittenPage::Lines(0)) {
            WrittenPage::Lines(lines) => {
                *lines |= 1 << (offset_of(address) / LINE_BYTES);
                lines.count_ones() >= LINES_BEFORE_COPY
            }
            WrittenPage::Copied(_) => unreachable!("the page has no copy"),
        }
    }

    /// Copies a page that has no copy yet, with what has been stored in it, if there is room.
    pub fn copy_page(&mut self, address: u64, original: Frame) -> Option<Frame> {
        if self.copies == MOST_COPIED_PAGES {
            return None;
        }
        if self.copies == self.page_frames.len() {
            self.page_frames.push(Frame::leak());
        }
        let (page, copy) = (page_of(address), self.page_frames[self.copies]);
        self.copies += 1;
        copy.copy_from(original);
        if let Some(WrittenPage::Lines(lines)) = self.pages.insert(page, WrittenPage::Copied(copy)) {
            for offset in (0..PAGE_LINES).filter(|line| lines >> line & 1 != 0).map(|line| line * LINE_BYTES)
            {
                self.move_line(page + offset as u64, LineFrame::containing(copy, offset));
            }
        }
        Some(copy)
    }

    /// Drops its lines, and lists those that the node lacks for what was done to them. The copies of pages stay.
    pub fn drain(&mut self, mut want: impl FnMut(Want)) {
        self.pages.retain(|_, page| matches!(page, WrittenPage::Copied(_)));
        let slots = &mut self.slots;
        for BufferedLine { slot, origin } in self.lines.drain(..) {
            slots.slots[slot].key = EMPTY;
            let Some(Origin { line, held, permitted }) = origin else { continue };
            let access = if slots.written[slot] { permitted } else { Access::Read };
            if held < Some(access) {
                want(Want::Line(line, access));
            }
        }
    }

    pub fn clear(&mut self) {
        self.drain(drop);
        self.pages.clear();
        self.copies = 0;
    }

    fn move_line(&mut self, address: u64, to: LineFrame) {
        if let Ok(slot) = self.probe(address) {
            let slots = self.slots();
            slots.slots[slot].key = MOVED;
            let position = slots.positions[slot].into();
            to.write(&self.line_frame(position).to_bytes());
        }
    }

    /// The slot that has an address's line, or else the one that would take it.
    #[inline]
    fn probe(&self, address: u64) -> Result<usize, usize> {
        let (key, slots) = (key_of(address), &self.slots.slots);
        let mut slot = (key.wrapping_mul(SCATTER) >> (u64::BITS - SLOTS.ilog2())) as usize;
        loop {
            match slots[slot].key {
                EMPTY => return Err(slot),
                found if found == key => return Ok(slot),
                _ => slot = (slot + 1) % SLOTS,
            }
        }
    }

    #[inline]
    fn line_frame(&self, position: usize) -> LineFrame {
        LineFrame::containing(self.line_frames[position / PAGE_LINES], position % PAGE_LINES * LINE_BYTES)
    }
}

fn key_of(address: u64) -> u64 {
    address | (LINE_BYTES as u64 - 1)
}

fn page_of(address: u64) -> u64 {
    address & !(PAGE_BYTES as u64 - 1)
}
