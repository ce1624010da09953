//! RAM that keeps a node's side of the bargain, and no more: it checks nothing for the hart.
//!
//! A page that is taken away also changes frames, and the old one is filled with junk, so any later use shows.
//! So is the way of a line, which is written back only if it is marked as written.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use spanvm_cpu::{Bus, Lookup, Tlb, Want};
use spanvm_memory::{Frame, FrameTable, LineCache, LineFrame, PageBytes, SetFull};
use spanvm_units::{Access, GuestTime, LINE_BYTES, LineNumber, PAGE_BYTES, PageNumber, Rights, Words};

thread_local! {
    /// Frames are never freed, so they are used again.
    static SPARE: RefCell<Vec<Frame>> = const { RefCell::new(Vec::new()) };
}

struct Page {
    frame: Frame,
    /// The most that the hart may do with it.
    limit: Option<Access>,
    /// The TLB may have code for it, so it must not be written.
    is_sealed: bool,
    /// It is served by lines, and its frame is their home.
    is_split: bool,
}

pub struct Ram {
    /// Only those that have been touched.
    pages: BTreeMap<PageNumber, Page>,
    end: PageNumber,
    /// Pages that could not be sealed, since the hart could write them.
    to_seal: Vec<PageNumber>,
    /// How many more lookups succeed before one misses for no reason.
    pub luck: u64,
    pub lines: Option<LineCache>,
    /// What the last miss was for, unless it needed a whole page.
    pub missed_line: Option<(LineNumber, Words)>,
    /// Whether a miss is given only the words that it has touched.
    pub splits_lines: bool,
    pub line_misses: u64,
    shared: Option<Arc<FrameTable>>,
}

impl Ram {
    pub fn new(end: u64) -> Self {
        let (pages, to_seal, lines, missed_line, splits_lines, line_misses) = Default::default();
        Self {
            pages,
            end: page_of(end),
            to_seal,
            luck: u64::MAX,
            lines,
            missed_line,
            splits_lines,
            line_misses,
            shared: None,
        }
    }

    pub fn grow_to(&mut self, end: u64) {
        self.end = page_of(end);
    }

    /// Gives it a table of frames, which every later TLB uses.
    pub fn share_frames(&mut self) {
        let near = self.page(PageNumber(0)).frame;
        self.shared = Some(FrameTable::new(self.end.index(), near, 0).unwrap().into());
    }

    pub fn new_tlb(&self) -> Tlb {
        let mut tlb = Tlb::new();
        self.lines.iter().for_each(|_| tlb.narrow());
        self.shared.iter().for_each(|frames| tlb.widen_eagerly(frames.clone()));
        tlb
    }

    fn page(&mut self, page: PageNumber) -> &mut Page {
        self.pages.entry(page).or_insert_with(|| {
            let frame = spare_frame();
            frame.write(0, &[0; PAGE_BYTES]);
            Page { frame, limit: Some(Access::Write), is_sealed: false, is_split: false }
        })
    }

    pub fn touched(&self) -> impl Iterator<Item = PageNumber> {
        self.pages.keys().copied()
    }

    pub fn contents(&mut self, page: PageNumber) -> PageBytes {
        let mut bytes = [0; PAGE_BYTES];
        self.page(page).frame.read(0, &mut bytes);
        for line in self.cached_lines(page) {
            let home = bytes[line.offset()..].first_chunk_mut().unwrap();
            *home =
                self.cache().standing(line).0.readable.blend(|| *home, &self.cache().peek(line).unwrap().0);
        }
        bytes
    }

    /// Writes as a device or another node would. The frame stays the same.
    pub fn write(&mut self, tlb: &mut Tlb, mut address: u64, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let offset = address as usize % PAGE_BYTES;
            let (head, tail) = bytes.split_at(bytes.len().min(PAGE_BYTES - offset));
            self.forget(tlb, page_of(address), None);
            self.merge(page_of(address));
            self.page(page_of(address)).frame.write(offset, head);
            (address, bytes) = (address + head.len() as u64, tail);
        }
    }

    /// Takes a page away, or the right to write it.
    pub fn take(&mut self, tlb: &mut Tlb, number: PageNumber, keep: Option<Access>) {
        if self.page(number).is_split {
            return self.cached_lines(number).into_iter().for_each(|line| self.take_line(line, keep));
        }
        self.forget(tlb, number, keep);
        let contents = self.contents(number);
        let page = self.page(number);
        page.limit = page.limit.min(keep);
        if keep.is_none() {
            let old = std::mem::replace(&mut page.frame, spare_frame());
            page.frame.write(0, &contents);
            old.write(0, &[0xa5; PAGE_BYTES]);
            SPARE.with_borrow_mut(|spare| spare.push(old));
        }
    }

    pub fn write_protect(&mut self, tlb: &mut Tlb) {
        let pages: Vec<_> = self.touched().collect();
        pages.into_iter().for_each(|page| self.take(tlb, page, Some(Access::Read)));
    }

    /// Answers a miss.
    pub fn grant(&mut self, tlb: &mut Tlb, number: PageNumber, access: Access) {
        if let Some((line, words)) = self.missed_line.take().filter(|_| self.page(number).is_split) {
            assert_eq!(line.page(), number);
            return self.grant_words(line, access, if self.splits_lines { words } else { Words::ALL });
        }
        self.merge(number);
        if access == Access::Write && self.page(number).is_sealed {
            self.forget(tlb, number, None);
        }
        let page = self.page(number);
        page.limit = page.limit.max(Some(access));
    }

    /// Answers a runahead.
    pub fn grant_wanted(&mut self, tlb: &mut Tlb, want: Want) {
        let (line, page, access) = match want {
            Want::Line(line, access) => (Some(line), line.page(), access),
            Want::Page(page, access) => (None, page, access),
        };
        self.missed_line = line.map(|line| (line, Words::ALL));
        self.grant(tlb, page, access);
    }

    /// Makes ready the pages that the hart would have liked to seal.
    pub fn prepare_seals(&mut self, tlb: &mut Tlb) {
        while let Some(page) = self.to_seal.pop() {
            self.take(tlb, page, Some(Access::Read));
        }
    }

    fn forget(&mut self, tlb: &mut Tlb, page: PageNumber, keep: Option<Access>) {
        self.shared.iter().for_each(|frames| _ = frames.restrict(page, keep));
        tlb.forget(page, keep);
        self.page(page).is_sealed &= keep.is_some();
    }
}

/// Lines. The hart is not running, so they can be changed.
impl Ram {
    /// Serves a page by lines, until the hart needs all of it.
    pub fn split(&mut self, tlb: &mut Tlb, page: PageNumber) {
        self.take(tlb, page, None);
        self.page(page).is_split = true;
    }

    pub fn merge(&mut self, page: PageNumber) {
        self.cached_lines(page).into_iter().for_each(|line| self.take_line(line, None));
        self.page(page).is_split = false;
    }

    pub fn grant_line(&mut self, line: LineNumber, access: Access) {
        self.grant_words(line, access, Words::ALL);
    }

    /// The other words are spoiled, unless the hart has them already.
    fn grant_words(&mut self, line: LineNumber, access: Access, words: Words) {
        self.line_misses += 1;
        while let Err(SetFull { victim }) = self.cache().reserve(line) {
            self.take_line(victim.expect("no other line is requested"), None);
        }
        let mut bytes = [0; LINE_BYTES];
        self.page(line.page()).frame.read(line.offset(), &mut bytes);
        let (old, new) = (self.cache().standing(line).0, Rights::from(access).within(words));
        let rights = Rights { readable: old.readable | new.readable, writable: old.writable | new.writable };
        self.cache().grant(line, rights, &words.blend(|| [0xa5; LINE_BYTES], &bytes));
    }

    pub fn take_line(&mut self, line: LineNumber, keep: Option<Access>) {
        let (bytes, held) = self.cache().peek(line).expect("the line is held");
        let (rights, _) = self.cache().standing(line);
        let way = self.cache().hit(line, Access::Read, rights.readable).expect("the line is held");
        if let Some(written) = self.cache().revoke(line) {
            assert_eq!(held, Access::Write, "line {line} was written");
            let home = LineFrame::containing(self.page(line.page()).frame, line.offset());
            home.write(&rights.writable.blend(|| home.to_bytes(), &written));
        }
        // The way is spoiled, so that a hart which still used it would be found out.
        way.write(&[0xa5; LINE_BYTES]);
        if let Some(keep) = keep {
            self.cache().reserve(line).unwrap();
            self.cache().grant(
                line,
                Rights { writable: rights.writable & Rights::from(keep).writable, ..rights },
                &bytes,
            );
        }
    }

    pub fn drop_unforeseen_lines(&mut self) {
        let lines = Vec::from_iter(self.cache().lines().filter(|&line| !self.cache().take_foreseen(line)));
        lines.into_iter().for_each(|line| self.take_line(line, None));
    }

    fn cached_lines(&mut self, page: PageNumber) -> Vec<LineNumber> {
        let is_split = self.page(page).is_split;
        page.lines().take_while(|_| is_split).filter(|&line| self.cache().peek(line).is_some()).collect()
    }

    pub fn cache(&self) -> &LineCache {
        self.lines.as_ref().expect("the RAM has a cache of lines")
    }
}

impl Bus for Ram {
    fn lines(&self) -> Option<&LineCache> {
        self.lines.as_ref()
    }

    fn share_frame(&mut self, page: PageNumber, access: Access) -> bool {
        self.shared
            .as_ref()
            .is_some_and(|frames| frames.insert(page, self.pages[&page].frame, access).is_ok())
    }

    fn may_write(&self, page: PageNumber) -> bool {
        self.pages[&page].limit == Some(Access::Write)
    }

    fn note_missed_line(&mut self, line: LineNumber, words: Words) {
        self.missed_line = Some((line, words));
    }

    fn frame(&mut self, page: PageNumber, access: Access) -> Lookup {
        self.missed_line = None;
        if page >= self.end {
            return Lookup::NotRam;
        }
        self.luck = self.luck.wrapping_sub(1);
        let (is_unlucky, page) = (self.luck == 0, self.page(page));
        if is_unlucky || page.limit < Some(access) {
            return Lookup::Missing;
        }
        Lookup::Present(page.frame)
    }

    fn seal(&mut self, number: PageNumber) -> Option<Frame> {
        if self.page(number).limit == Some(Access::Write) {
            self.to_seal.retain(|&page| page != number);
            self.to_seal.push(number);
            return None;
        }
        let page = self.page(number);
        assert!(page.limit.is_some(), "page {number} cannot be sealed, since the hart may not read it");
        page.is_sealed = true;
        Some(page.frame)
    }

    fn now(&self) -> GuestTime {
        GuestTime(1)
    }
}

impl Drop for Ram {
    fn drop(&mut self) {
        SPARE.with_borrow_mut(|spare| spare.extend(self.pages.values().map(|page| page.frame)));
    }
}

fn spare_frame() -> Frame {
    SPARE.with_borrow_mut(Vec::pop).unwrap_or_else(Frame::leak)
}

pub fn page_of(address: u64) -> PageNumber {
    PageNumber::containing(address).expect("the address is in RAM")
}
