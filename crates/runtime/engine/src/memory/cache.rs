//! The holder's half of a shard: the pages that this node may use, joined to their frames and to the TLBs.
//!
//! The cache has whatever the pool has free, and gives way as home pages, parity and undo need it. A copy that comes up
//! for eviction is first [compressed](super::compression), and goes home only if that gains little or it stays idle.

use rustc_hash::{FxHashMap, FxHashSet};
use spanvm_coherence::{Fate, HolderAction, PageCache, Place, Reason, TlbSet, Violation};
use spanvm_memory::{CompressedCache, Frame};
use spanvm_planted::{planted, strikes, strikes_in_run};
use spanvm_policy::{Heuristic, RecentWrites, WORKING_SET_PAGES_PER_SHARD, compression as advice};
use spanvm_profile::Count;
use spanvm_units::{Access, PageNumber};

use super::compression::CompressedCopies;
use crate::backend::Backend;
use crate::node::LocalNode;
use crate::wire::{Claim, Request};

/// Each eviction touches what other cores have in their caches, and several can share that cost.
const EVICTIONS_AT_ONCE: usize = 8;

pub(super) struct Cache {
    pub pages: PageCache<Frame>,
    /// What `pages` has asked for. It is empty whenever the shard is unlocked.
    pub actions: Vec<HolderAction<Frame>>,
    pub recent_writes: RecentWrites,
    compressed: CompressedCopies,
    /// Eviction leaves so many, unless the node's room is used up.
    least_copies: usize,
    /// For each page that is being revoked, how many TLBs that are in use still have it.
    revoking: FxHashMap<PageNumber, usize>,
    /// Pages that are wanted for writing with more than an ordinary claim.
    claims: FxHashMap<PageNumber, Claim>,
}

/// Coherence.
impl Cache {
    pub fn new(least_copies: usize) -> Self {
        let (actions, recent_writes, revoking, claims) = Default::default();
        let compressed = CompressedCopies::new(least_copies);
        Self {
            pages: PageCache::default(),
            actions,
            recent_writes,
            compressed,
            least_copies,
            revoking,
            claims,
        }
    }

    pub fn leave(self) -> (PageCache<Frame>, CompressedCache) {
        (self.pages, self.compressed.into_inner())
    }

    /// The page is about to be missed for writing. Says whether its claim is higher than it was.
    pub fn raise_claim(&mut self, page: PageNumber, claim: Claim) -> bool {
        let is_higher = claim > self.claims.get(&page).copied().unwrap_or_default();
        if is_higher {
            self.claims.insert(page, claim);
        }
        is_higher
    }

    /// Whether a miss must wait. If not, no grant will come to end its claim.
    pub fn must_wait(&mut self, page: PageNumber, access: Access) -> bool {
        let is_here = self.pages.lookup(page, access).is_some();
        if is_here && access == Access::Write {
            self.claims.remove(&page);
        }
        !is_here
    }

    pub fn request_for(&self, node: &LocalNode, page: PageNumber, access: Access) -> Request {
        let is_urgent = access == Access::Read && node.policy.is_urgent(page);
        let unraised = if is_urgent { Claim::Boosted } else { Claim::Ordinary };
        Request { access, claim: self.claims.get(&page).copied().unwrap_or(unraised) }
    }

    pub fn handle_grant(
        &mut self,
        page: PageNumber,
        access: Access,
        place: Place<Frame>,
    ) -> Result<Frame, Violation> {
        let frame = self.pages.handle_grant(page, access, place, &mut self.actions)?;
        if access == Access::Write {
            self.claims.remove(&page);
        }
        Ok(frame)
    }

    pub fn handle_recall(&mut self, node: &LocalNode, page: PageNumber, keep: Option<Access>) {
        node.count(Count::OwnerChanges, self.pages.lookup(page, Access::Write).is_some().into());
        node.policy.on_recall(page, node.is_gathered());
        let stays_mapped = planted("stale-copy")
            && keep.is_none()
            && !self.pages.has_right(page, Access::Write)
            && strikes_in_run("stale-copy", page.0.into());
        self.pages.handle_recall(page, keep, &mut self.actions);
        if stays_mapped && let Some(HolderAction::Unmap { tlbs, .. }) = self.actions.last_mut() {
            *tlbs = TlbSet::default();
        }
    }

    pub fn unmap(
        &mut self,
        node: &LocalNode,
        page: PageNumber,
        keep: Option<Access>,
        tlbs: TlbSet,
        reason: Reason,
        end_chunk: impl FnMut(usize),
    ) {
        let in_use = match reason {
            // The cut itself took the right to write out of every TLB.
            Reason::Cut => 0,
            _ if keep.is_none() && !node.is_home_of(page) && strikes("skipped-invalidation", 200) => 0,
            _ => node.cpus.revoke(page, keep, tlbs, reason == Reason::Recall, end_chunk),
        };
        match in_use {
            0 => self.pages.handle_unmapped(page, &mut self.actions),
            _ => {
                assert!(self.revoking.insert(page, in_use).is_none(), "page {page} is revoked once at a time")
            }
        }
    }

    /// A TLB that was in use has given up a page. Says whether it was the last.
    pub fn handle_revoked(&mut self, page: PageNumber) -> bool {
        let remaining = self.revoking.get_mut(&page).expect("the page is being revoked");
        *remaining -= 1;
        let is_last = *remaining == 0;
        if is_last {
            self.revoking.remove(&page);
            self.pages.handle_unmapped(page, &mut self.actions);
        }
        is_last
    }

    /// Gives up the rights to write that an epoch's end takes, and asks to write back what it wrote. Returns
    /// those of the written copies that should then be evicted.
    pub fn end_epoch(&mut self, node: &LocalNode, shards: usize) -> Vec<PageNumber> {
        assert!(self.revoking.is_empty(), "no TLB is in use at a cut");
        let most = most_recent_writes(node, shards);
        self.recent_writes.age(most);
        let has_credit = node.kernel_node() == Some(node.id) && node.policy.uses(Heuristic::Credit);
        let usual = if has_credit { Fate::Dormant } else { Fate::KeptIfUsed };
        let pinned: FxHashSet<_> = self.pages.pinned_pages().collect();
        let fate = |page| match page {
            _ if pinned.contains(&page) => Fate::Owed,
            _ if self.recent_writes.contains(page) => Fate::Kept,
            _ => usual,
        };
        self.pages.end_epoch(fate, &mut self.actions);
        for &action in self.actions.iter().filter(|_| most > 0) {
            match action {
                HolderAction::WriteBack { page, .. } => self.recent_writes.add(page),
                // A home's own pages are given up at every cut, but the next node will have to fetch them.
                HolderAction::Unmap { page, .. } if node.is_home_of(page) => self.recent_writes.add(page),
                _ => {}
            }
        }
        let dropped = self.actions.iter().filter_map(|action| match *action {
            HolderAction::WriteBack { page, .. } if node.policy.grains.renting.drops_written(page) => {
                Some(page)
            }
            _ => None,
        });
        dropped.collect()
    }

    /// How many pages the running epoch would have to write back.
    pub fn written_pages(&self) -> usize {
        self.pages.writable_pages().saturating_sub(self.recent_writes.pages().len())
    }
}

/// Frames.
impl Cache {
    /// How many frames the copies take.
    pub fn frames(&self) -> usize {
        self.pages.copies() + self.compressed.frames()
    }

    /// Starts to compress or to evict some copies, unless the last are still leaving the TLBs. Says whether it has.
    pub fn trim(&mut self, node: &LocalNode) -> bool {
        let Self { pages, compressed, actions, revoking, least_copies, .. } = self;
        let working_set = &node.policy.working_set;
        let evictions =
            if revoking.is_empty() || node.cx.pool.is_nearly_empty() { EVICTIONS_AT_ONCE } else { 0 };
        let is_exhausted = node.cx.pool.is_exhausted();
        for _ in 0..evictions {
            let has_surplus = pages.copies() > working_set.least_copies(*least_copies)
                || is_exhausted && pages.copies() > 1;
            let is_due = |&(_, cost): &_| advice::is_too_idle(cost, pages.copies()) || !has_surplus;
            match compressed.find_idle().filter(is_due) {
                Some((page, _)) if pages.is_compressed(page) => pages.evict(page, actions),
                // It has a temporary frame, or was wanted before it could be compressed again.
                Some((page, _)) => compressed.remove(node, page),
                None if has_surplus => {
                    compressed.tick();
                    let chosen = if working_set.is_link_slow() {
                        pages.choose_idle_copy()
                    } else {
                        pages.choose_copy()
                    };
                    match chosen {
                        Some(page) if node.policy.compresses() => pages.compress(page, actions),
                        Some(page) => pages.evict(page, actions),
                        None => {}
                    }
                }
                None => break,
            }
        }
        !actions.is_empty()
    }

    /// A copy has left the TLBs, to be compressed.
    pub fn compress(&mut self, node: &LocalNode, page: PageNumber, frame: Frame, shards: usize) {
        let may_stay = self.compressed.put(node, page, frame, shards) && node.policy.compresses();
        if !may_stay && self.pages.is_compressed(page) {
            self.pages.evict(page, &mut self.actions);
        }
    }

    /// Gives a compressed copy a frame, for now. Says whether the page is busy enough to keep it.
    pub fn decompress(&mut self, node: &LocalNode, page: PageNumber) -> bool {
        let (frame, is_busy) = self.compressed.take(node, page, self.pages.copies());
        self.pages.handle_decompressed(page, frame);
        is_busy
    }

    /// A copy that was decompressed keeps its frame.
    pub fn promote(&mut self, node: &LocalNode, page: PageNumber) {
        node.count(Count::Promotions, 1);
        self.compressed.remove(node, page);
        self.pages.keep_decompressed(page);
    }

    /// A held page's own frame. If it has none, one with its content that lasts until this thread's next call.
    pub fn frame_to_read(&self, page: PageNumber, own: Option<Frame>) -> Frame {
        own.unwrap_or_else(|| self.compressed.peek(page))
    }

    /// Frees a copy that has been released.
    pub fn free(&mut self, node: &LocalNode, page: PageNumber, own: Option<Frame>) {
        own.into_iter().for_each(|frame| node.cx.pool.free(frame));
        self.compressed.remove(node, page);
    }
}

/// How many of a shard's pages may stay writable through epochs that leave them alone. No home has reserved undo for
/// them, so all of them must fit in any home's room.
fn most_recent_writes(node: &LocalNode, shards: usize) -> usize {
    if !node.policy.working_set.is_link_slow() {
        return 0;
    }
    WORKING_SET_PAGES_PER_SHARD.min(node.least_undo_pages.div_ceil(shards))
}
