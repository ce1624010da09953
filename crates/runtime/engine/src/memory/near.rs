//! Keeping the users of one node's pages apart, where one of them is a chunk.
//!
//! A chunk must be atomic, so nobody may write a page that it reads, or use one that it writes. Whoever is about to use a
//! page first takes it out of the TLBs that stand in the way. If one of those cannot give it up at once, the node recalls
//! the page from itself, and the access misses like any other.

use spanvm_coherence::TlbId;
use spanvm_memory::{Frame, PageBytes};
use spanvm_planted::planted;
use spanvm_units::{Access, PageNumber};

use super::Call;
use super::shard::OpenShard;
use crate::backend::Rival;

impl OpenShard<'_> {
    /// Makes way for an access by the chunk that has a TLB, or by anything else. Says whether it may go ahead.
    pub(super) fn make_way(&mut self, page: PageNumber, access: Access, chunk: Option<TlbId>) -> bool {
        let Err(rival) = self.try_to_make_way(page, access, chunk) else { return true };
        if rival == Rival::Chunk && chunk.is_some() {
            self.node.policy.grains.on_rivals_recall(page);
        }
        self.cache.pages.handle_recall(page, left_by(access), &mut self.cache.actions);
        false
    }

    pub(super) fn try_to_make_way(
        &mut self,
        page: PageNumber,
        access: Access,
        chunk: Option<TlbId>,
    ) -> Result<(), Rival> {
        let (tlbs, pages) = (self.node.cpus.tlbs(), &mut self.cache.pages);
        if tlbs.of_chunks().is_empty() || planted("siblings-write") {
            return Ok(());
        }
        let minds_harts = chunk.is_some() && pages.may_be_written(page);
        let users = if minds_harts { pages.tlbs_of(page) } else { pages.tlbs_of(page) & tlbs.of_chunks() };
        tlbs.try_to_forget(users, minds_harts, chunk, page, left_by(access))?;
        if chunk.is_some() && access == Access::Write {
            pages.keep_tlbs(page, tlbs.of_chunks());
        }
        Ok(())
    }
}

impl Call<'_> {
    /// The content of a page that a chunk guards, which may be on its way out.
    pub fn read_near(&mut self, page: PageNumber) -> PageBytes {
        self.at(page, |shard| {
            let frame = shard.cache.pages.pages().find(|it| it.0 == page).and_then(|it| it.2);
            frame.expect("a guarded page keeps its frame").to_bytes()
        })
    }

    /// A near page's frame, for the TLB of a chunk. For a `guess`, nothing is recalled.
    pub fn map_near(
        &mut self,
        page: PageNumber,
        access: Access,
        tlb: TlbId,
        is_guess: bool,
    ) -> Option<Frame> {
        self.change(page, |shard| {
            let (frame, _) = shard.map_frame(page, access, tlb, None)?;
            // Making room for it may have begun its eviction, which would not wait for the chunk.
            shard.cache.pages.lookup(page, access)?;
            let has_way = match is_guess {
                true => shard.try_to_make_way(page, access, Some(tlb)).is_ok(),
                false => shard.make_way(page, access, Some(tlb)),
            };
            has_way.then(|| shard.node.cpus.tlbs().guard(tlb, page, access)).map(|()| frame)
        })
    }
}

/// What others may keep beside an access.
fn left_by(access: Access) -> Option<Access> {
    (access == Access::Read).then_some(Access::Read)
}
