//! The store buffer: private copies of whatever a runahead may have changed, by virtual address.
//!
//! It knows each line that a runahead has come to, and copies one at its first store, since a table is written at random.
//! A whole page that is written in several places is copied whole, and a window then shows the copy at no cost.

use rustc_hash::FxHashMap;
use spanvm_memory::{Frame, LineFrame};
use spanvm_units::{Access, LINE_BYTES, LineNumber, PAGE_BYTES, PAGE_LINES};

use super::Want;
use crate::assist::Ahead;
use crate::mmu::offset_of;

/// It can know so many lines.
pub(super) const MOST_LINES: usize = 8192;
const MANY_LINES: usize = 96;
const MOST_COPIED_PAGES: usize = 64;
/// A page is copied once so many of its lines have been.
const LINES_BEFORE_COPY: u32 = 6;

/// The hash table is probed linearly, and is never more than half full.
const SLOTS: usize = 2 * MOST_LINES;
/// The top bits of a key times this choose its first slot.
const SCATTER: u64 = 0x9e37_79b9_7f4a_7c15;
/// The key of a line that has moved to a copy of its page.
const MOVED: u64 = 0;

/// A runahead's stores. Its frames are never freed, so it must be used again.
pub(super) struct StoreBuffer {
    /// Each is the position of a line plus one, or zero.
    slots: Box<[u16; SLOTS]>,
    /// In the order in which they were added.
    lines: Vec<BufferedLine>,
    most_lines: usize,
    line_frames: Vec<Frame>,
    /// How many lines are in those.
    line_copies: usize,
    /// The whole pages that have been written. No window may show their own frames.
    pages: FxHashMap<u64, WrittenPage>,
    page_frames: Vec<Frame>,
    /// How many of those frames are in use.
    copies: usize,
}

struct BufferedLine {
    /// The virtual address of its last byte.
    key: u64,
    frame: LineFrame,
    is_writable: bool,
    slot: u16,
    origin: Option<Origin>,
}

/// Where a line's bytes are.
#[derive(Clone, Copy)]
pub(crate) struct Content {
    pub frame: LineFrame,
    /// Whether that is a copy which has been written. Any other may be the guest's, or may stand for many lines.
    is_writable: bool,
}

/// The slot that would take a line.
#[derive(Clone, Copy)]
pub(super) struct Vacancy(usize);

/// The line that one stands for, if the node may lack it.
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
        let (lines, line_frames, line_copies, pages, page_frames, copies) = Default::default();
        let slots = Box::new([0; SLOTS]);
        Self { slots, lines, most_lines: MOST_LINES, line_frames, line_copies, pages, page_frames, copies }
    }
}

impl Content {
    pub fn ahead(self, address: u64) -> Ahead {
        Ahead::Line { at: self.frame.address() + address as usize % LINE_BYTES, is_copy: self.is_writable }
    }
}

impl StoreBuffer {
    /// Sets its size, while it is empty.
    pub fn limit_to(&mut self, lines: usize) {
        self.most_lines = MOST_LINES.min(lines);
    }

    /// Whether it is likely to get a great many more.
    pub fn has_many_lines(&self) -> bool {
        self.lines.len() >= MANY_LINES
    }

    /// Says that this core is about to come to many lines.
    pub fn expect_many(&self) {
        spanvm_memory::prefetch_all(&*self.slots);
    }

    /// How many more lines it can take.
    pub fn room(&self) -> usize {
        self.most_lines - self.lines.len()
    }

    /// An address's line, which for a write is a copy.
    #[inline]
    pub fn line(&mut self, address: u64, access: Access) -> Result<Content, Vacancy> {
        let position = self.probe(address)?;
        let BufferedLine { frame, is_writable, .. } = self.lines[position];
        let content = self.allow(Content { frame, is_writable }, access);
        (self.lines[position].frame, self.lines[position].is_writable) = (content.frame, content.is_writable);
        Ok(content)
    }

    /// Takes in a line that it has just been found to lack, and has room for. It only reads `original`.
    #[inline]
    pub fn add_line(
        &mut self,
        (address, Vacancy(slot)): (u64, Vacancy),
        original: LineFrame,
        origin: Option<Origin>,
        access: Access,
    ) -> Content {
        assert!(self.lines.len() < MOST_LINES && self.slots[slot] == 0);
        let content @ Content { frame, is_writable } =
            self.allow(Content { frame: original, is_writable: false }, access);
        self.lines.push(BufferedLine { key: key_of(address), frame, is_writable, slot: slot as u16, origin });
        self.slots[slot] = self.lines.len() as u16;
        content
    }

    /// Whether the last line that it took in is the one before an address's, and was no guess.
    #[inline]
    pub fn has_just_had_line_before(&self, address: u64) -> bool {
        self.lines.last().is_some_and(|last| {
            last.key.wrapping_add(LINE_BYTES as u64) == key_of(address)
                && last.origin.is_some_and(|it| it.held.is_some())
        })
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
        self.line_copies = 0;
        for BufferedLine { is_writable, slot, origin, .. } in self.lines.drain(..) {
            self.slots[usize::from(slot)] = 0;
            let Some(Origin { line, held, permitted }) = origin else { continue };
            let access = if is_writable { permitted } else { Access::Read };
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
        if let Ok(position) = self.probe(address) {
            self.lines[position].key = MOVED;
            to.write(&self.lines[position].frame.to_bytes());
        }
    }

    /// The position of an address's line.
    #[inline]
    fn probe(&self, address: u64) -> Result<usize, Vacancy> {
        let key = key_of(address);
        let mut slot = (key.wrapping_mul(SCATTER) >> (u64::BITS - SLOTS.ilog2())) as usize;
        loop {
            let position = usize::from(self.slots[slot]).checked_sub(1).ok_or(Vacancy(slot))?;
            if self.lines[position].key == key {
                return Ok(position);
            }
            slot = (slot + 1) % SLOTS;
        }
    }

    /// Copies a line, if an access needs that.
    #[inline]
    fn allow(&mut self, content: Content, access: Access) -> Content {
        if content.is_writable || access == Access::Read {
            return content;
        }
        let (frame, offset) = (self.line_copies / PAGE_LINES, self.line_copies % PAGE_LINES * LINE_BYTES);
        if frame == self.line_frames.len() {
            self.line_frames.push(Frame::leak());
        }
        self.line_copies += 1;
        let copy = LineFrame::containing(self.line_frames[frame], offset);
        copy.write(&content.frame.to_bytes());
        Content { frame: copy, is_writable: true }
    }
}

fn key_of(address: u64) -> u64 {
    address | (LINE_BYTES as u64 - 1)
}

fn page_of(address: u64) -> u64 {
    address & !(PAGE_BYTES as u64 - 1)
}
