//! The far pages of this home: a few [`spanvm_chunks::Home`]s, joined to the shards' directories and stores.
//!
//! Each *part* has the pages of some shards, and a lock that is taken under a shard's. Whatever changes a page's standing in
//! its directory is done under both. Which pages are far, and their frames, may be read with no lock.

use std::sync::Arc;

use spanvm_chunks::{Change, FarPage, FarPages, Home, LineWords};
use spanvm_coherence::{BY_CHUNKS, Need};
use spanvm_memory::{FarFrames, Frame, LineBytes, LineFrame, prefetch};
use spanvm_sync::{Level, Mutex};
use spanvm_units::{Access, Epoch, LINE_BYTES, LineNumber, PageNumber};

use super::far_asks::PreparedChunks;
use super::shard::{OWN_MESSAGE, OpenShard};
use super::{Pending, Wake};
use crate::node::LocalNode;
use crate::wire::Refused;

/// A vote pays for each part that it touches, and only a small share of a node's cores vote at once.
const CORES_PER_PART: usize = 2;
const MOST_PARTS: usize = 16;

pub(super) struct Far {
    pub pages: Pages,
    parts: Box<[Part]>,
    pub prepared: PreparedChunks,
}

#[repr(align(128))]
struct Part(Mutex<Home<Pages>>);

#[derive(Clone)]
pub(super) struct Pages(Arc<FarFrames>);

/// A page with no frame is zero.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Content(pub Option<Frame>);

impl Content {
    #[inline]
    pub fn bytes(self, line: LineNumber) -> LineBytes {
        self.0.map_or([0; LINE_BYTES], |frame| LineFrame::containing(frame, line.offset()).to_bytes())
    }
}

impl FarPage for Content {
    #[inline]
    fn read(self, line: LineNumber) -> LineWords {
        bytemuck::cast(self.bytes(line))
    }
}

impl FarPages for Pages {
    type Page = Content;

    #[inline]
    fn get(&self, page: PageNumber) -> Option<(Access, Content)> {
        self.0.get(page).map(|(access, frame)| (access, Content(frame)))
    }

    fn set(&mut self, page: PageNumber, entry: Option<(Access, Content)>) {
        self.0.set(page, entry.map(|(access, content)| (access, content.0)));
    }
}

impl Pages {
    /// Some lines are about to be used. A short loop lets the host overlap its own misses, and before any lock is taken.
    #[inline]
    pub fn expect(&self, lines: impl Iterator<Item = LineNumber>) {
        for line in lines {
            if let Some((_, Some(frame))) = self.0.get(line.page()) {
                prefetch(LineFrame::containing(frame, line.offset()).address());
            }
        }
    }
}

impl Far {
    pub fn new(node: &LocalNode, shards: usize) -> Self {
        let pages = Pages(FarFrames::new(node.view.shape.ram_pages as usize).into());
        let parts =
            node.cx.host.cores().div_ceil(CORES_PER_PART).next_power_of_two().min(MOST_PARTS).min(shards);
        let part = |_| Part(Mutex::new(Level::Lines, Home::new(pages.clone())));
        Self { parts: (0..parts).map(part).collect(), pages, prepared: PreparedChunks::new(node) }
    }

    /// A power of two.
    pub fn parts(&self) -> usize {
        self.parts.len()
    }

    pub fn in_part<R>(
        &self,
        part: usize,
        pending: &mut Pending,
        change: impl FnOnce(&mut Home<Pages>) -> R,
    ) -> R {
        let mut home = self.parts[part].0.lock();
        let result = change(&mut home);
        pending.wakes.extend(home.poll_ready().into_iter().map(Wake::Ready));
        result
    }
}

impl OpenShard<'_> {
    /// The directory has granted a page to the chunks.
    pub(super) fn grant_to_chunks(&mut self, page: PageNumber, access: Access) {
        let content = Content(self.home.frame(page));
        if access == Access::Write {
            self.record_far(page, Some(access));
        }
        self.far(page, |far| far.handle_grant(page, access, content));
    }

    /// It wants the page back.
    pub(super) fn recall_from_chunks(&mut self, page: PageNumber, keep: Option<Access>) {
        self.far(page, |far| far.handle_recall(page, keep));
        self.release_unless_held(page);
    }

    pub(super) fn release_unless_held(&mut self, page: PageNumber) {
        if let Some(keep) = self.far(page, |far| far.poll_release(page)) {
            if self.home.may_write(page, BY_CHUNKS) {
                self.record_far(page, None);
            }
            self.home.handle_release(page, BY_CHUNKS, keep).expect(OWN_MESSAGE);
        }
    }

    pub(super) fn want_for_chunks(&mut self, page: PageNumber, access: Access) {
        if self.far(page, |far| far.want(page, access)) {
            let need = if access == Access::Write { Need::Write } else { Need::ReadOrWrite };
            self.home
                .request_for_lines(self.node, &self.common.undo, page, BY_CHUNKS, need)
                .expect(OWN_MESSAGE);
        }
    }

    /// Makes some changes to words that are held. Returns the bytes of undo that they take.
    pub(super) fn store_far<'a>(
        &mut self,
        epoch: Epoch,
        changes: impl Iterator<Item = Change<'a>>,
    ) -> Result<usize, Refused> {
        self.home.store().check_open(epoch)?;
        let (before, mut has_allocated) = (self.home.store().undo_bytes(epoch), false);
        for change in changes {
            let (line, page) = (change.line(), change.page());
            let frame = self.common.far.pages.get(page).and_then(|(_, content)| content.0);
            let frame = frame.filter(|&frame| !self.node.cx.pool.is_pattern(frame)).unwrap_or_else(|| {
                let frame = self.home.store_mut().frame_to_read(page);
                self.far(page, |far| far.handle_move(page, Content(Some(frame))));
                has_allocated = true;
                frame
            });
            let mut words = Content(Some(frame)).read(line);
            if !change.holds_for(&words) {
                return Err(Refused::Misplaced("a change to held words"));
            }
            change.apply(&mut words);
            self.home.store_mut().write_line(line, frame, epoch, &bytemuck::cast(words));
        }
        let undo_bytes = self.home.store().undo_bytes(epoch) - before;
        if has_allocated {
            self.settle();
        }
        Ok(undo_bytes)
    }

    fn far<R>(&mut self, page: PageNumber, change: impl FnOnce(&mut Home<Pages>) -> R) -> R {
        let far = &self.common.far;
        far.in_part(page.index() % far.parts(), self.pending, change)
    }

    fn record_far(&self, page: PageNumber, access: Option<Access>) {
        let node = self.node;
        node.cx.host.record_far_page((node.view.id, node.epoch), page, access, self.home.frame(page));
    }
}
