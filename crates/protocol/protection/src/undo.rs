//! How to take one epoch's changes out of one shard's pages.
//!
//! A page that the home writes in place needs a *snapshot*, since nobody sees those writes. A copy that comes back
//! is compared with the frame, and only the *delta* is kept, which is also what the parity needs. A page has one
//! or the other, and it has a delta only while that is the smaller. Lines that come back go into a [`WordLog`], unless the
//! page has a snapshot. A later snapshot leaves them there, so a page is undone by its snapshot or delta, and then by its words.

use rustc_hash::FxHashMap;
use spanvm_memory::{Frame, LineBytes, PageBytes, Pool};
use spanvm_planted::strikes;
use spanvm_units::{PAGE_BYTES, PageNumber};

use crate::Delta;
use crate::delta::LONGEST_KEPT_BYTES;
use crate::scratch::Scratch;
use crate::shelf::Shelf;
use crate::word_log::{WordChange, WordLog};

#[derive(Debug, Default)]
pub(crate) struct Undo {
    /// The content before the epoch, but for logged words. `None` is a page that was untouched.
    pub snapshots: FxHashMap<PageNumber, Option<Frame>>,
    pub deltas: Shelf<PageNumber>,
    pub words: WordLog,
}

impl Undo {
    /// The room that it is charged, which only grows. An untouched page counts, since its change will be staged.
    pub fn bytes(&self) -> usize {
        self.snapshots.len() * PAGE_BYTES + self.deltas.bytes() + self.words.bytes()
    }

    /// The pages that have a snapshot or a delta.
    pub fn pages(&self) -> impl Iterator<Item = PageNumber> {
        self.snapshots.keys().copied().chain(self.deltas.keys())
    }

    pub fn may_have_changed(&self, page: PageNumber) -> bool {
        self.has_whole(page) || self.words.of_page(page).next().is_some()
    }

    /// Whether a page has a snapshot or a delta.
    pub fn has_whole(&self, page: PageNumber) -> bool {
        self.snapshots.contains_key(&page) || self.deltas.contains(page)
    }

    /// Lets a page's frame, if it has one, be written in place for the rest of the epoch.
    pub fn snapshot(&mut self, page: PageNumber, frame: Option<Frame>, pool: &Pool) {
        if !self.snapshots.contains_key(&page) {
            Scratch::with(|Scratch { term, .. }| {
                self.deltas.take(page, term);
                self.keep_snapshot(page, frame, term, pool);
            });
        }
    }

    /// Gives a page's frame new content.
    pub fn overwrite(&mut self, page: PageNumber, frame: Frame, new: &PageBytes, pool: &Pool) {
        if !self.snapshots.contains_key(&page) {
            Scratch::with(|scratch| {
                scratch.sum.compare_with_bytes(frame, new);
                self.deltas.take(page, &mut scratch.term);
                scratch.add_term();
                match scratch.sum.0.len() {
                    0 => {}
                    1..=LONGEST_KEPT_BYTES => self.deltas.put(page, &scratch.sum.0, pool),
                    _ => self.keep_snapshot(page, Some(frame), &scratch.term, pool),
                }
            });
        }
        frame.write(0, new);
    }

    /// Gives one line of a page new content.
    ///
    /// Its words are kept however many they are. Another line of the page may have been written in the next epoch already, so a
    /// snapshot of the frame would not be the page as any epoch left it. Words can be undone in any order.
    pub fn overwrite_line(
        &mut self,
        page: PageNumber,
        frame: Frame,
        offset: usize,
        new: &LineBytes,
        pool: &Pool,
    ) {
        // A line with no zero byte is data. Damage to a lock or a stack would hang the guest before it could read anything wrong.
        let is_skipped = strikes("skipped-line-undo", 10) && !new.contains(&0);
        if !self.snapshots.contains_key(&page) && !is_skipped {
            for (at, new) in (offset..).step_by(8).zip(new.as_chunks().0) {
                let xor = frame.load::<8>(at) ^ u64::from_le_bytes(*new);
                if xor != 0 {
                    self.words.push(WordChange { page, word: (at / 8) as u16, xor: xor.to_le_bytes() }, pool);
                }
            }
        }
        frame.write(offset, new);
    }

    /// Keeps a frame as it was before a change. A missing frame is zero.
    fn keep_snapshot(&mut self, page: PageNumber, frame: Option<Frame>, change: &Delta, pool: &Pool) {
        let old = (frame.is_some() || !change.is_empty()).then(|| {
            let old = pool.allocate();
            frame.map_or_else(|| old.zero(), |frame| old.copy_from(frame));
            change.apply(old);
            old
        });
        self.snapshots.insert(page, old);
    }

    pub fn clear(&mut self, pool: &Pool) {
        self.snapshots.drain().filter_map(|(_, old)| old).for_each(|old| pool.free(old));
        self.deltas.clear(pool);
        self.words.clear(pool);
    }
}
