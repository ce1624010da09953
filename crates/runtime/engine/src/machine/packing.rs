//! Making room by packing copies, which is much cheaper than sending them home and fetching them again.
//!
//! A copy whose turn has come goes to its shard's attic, and straight on to its home if it has not shrunk by a quarter.
//! The node keeps its rights to a packed page, and no other node can tell. A vCPU that wants one does not park. It gets
//! the page on *loan*, and the same worker packs it again when the slice ends, while the bytes are in that core's cache
//! and in no other TLB.
//!
//! Time is counted in *rounds*, in each of which as many copies have their turn as a shard has unpacked. A packed page
//! that is used many times in a round is *promoted*, and has a frame again. One that takes half a frame goes home
//! when it has been idle for a round, and a smaller one that much later.

use spanvm_coherence::User;
use spanvm_memory::{Attic, Frame, Packer};
use spanvm_profile::Count;
use spanvm_units::{Access, PAGE_BYTES, PageNumber};

use super::Machine;
use super::pages::Shard;

const MOST_PACKED_BYTES: usize = PAGE_BYTES * 3 / 4;
/// Each eviction touches what other cores have in their caches, and several can share that cost.
const EVICTIONS_AT_ONCE: usize = 8;
const SHARDS_AT_ONCE: usize = 2;
/// A promotion costs several loans, and so does the eviction that it leads to.
const BUSY_USES_PER_ROUND: usize = 64;
/// So that one burst of uses is not enough.
const PRESUMED_USES_PER_ROUND: usize = 4;
/// A slice ends when it has so many loans, which then still fit in a core's cache.
const LOANS_PER_SLICE: usize = 48;

/// What a node keeps beside its pool for each packed copy, however small that has become.
const TABLE_BYTES_PER_PACKED_COPY: usize = 128;
const BUDGET_PER_TABLE_BYTE: usize = 8;
const MOST_TABLE_BYTES: usize = 1 << 30;

/// The most that a node's tables of packed copies take. That limits it to four for each page of its budget.
pub fn packing_table_bytes(budget_bytes: usize) -> usize {
    MOST_TABLE_BYTES.min(budget_bytes / BUDGET_PER_TABLE_BYTE)
}

/// A shard's packed copies.
#[derive(Default)]
pub(super) struct Packing {
    pub attic: Attic,
    /// The attic's clock, which counts the copies whose turn has come.
    now: u32,
}

/// The pages that a slice has on loan.
#[derive(Debug, Default)]
pub(crate) struct Loans(Vec<PageNumber>);

impl Loans {
    pub fn are_many(&self) -> bool {
        self.0.len() >= LOANS_PER_SLICE
    }
}

impl Machine {
    /// Trims the next few shards, if the pool is short of frames. Were each trimmed only as it grew, nothing would keep
    /// their sizes alike, and one could thrash while another held pages that are long dead.
    pub(super) fn make_room(&self, turn: &mut usize) {
        for _ in (0..SHARDS_AT_ONCE).take_while(|_| self.cx.pool.is_short()) {
            *turn = (*turn + 1) % self.shards.len();
            let shard = &mut *self.shard_numbered(*turn);
            self.trim(shard);
            if shard.holder_actions.is_empty() {
                return;
            }
            self.act(shard);
        }
    }

    /// Starts to pack or to evict some copies, unless the last are still leaving the TLBs.
    pub(super) fn trim(&self, shard: &mut Shard) {
        if !shard.unmapping.is_empty() && !self.cx.pool.is_nearly_empty() {
            return;
        }
        let Shard { holdings, packing: Packing { attic, now, .. }, holder_actions: out, .. } = shard;
        for _ in 0..EVICTIONS_AT_ONCE {
            let is_due = |&(_, cost): &_| cost > holdings.copies() / 2 || !holdings.has_surplus();
            match attic.find_idle(*now).filter(is_due) {
                Some((page, _)) if holdings.is_packed(page) => holdings.evict(page, out),
                // It is on loan, or was wanted before it could be packed again.
                Some((page, _)) => attic.remove(page, &self.cx.pool),
                None if holdings.has_surplus() => {
                    *now = now.wrapping_add(1);
                    holdings.choose_copy().into_iter().for_each(|page| holdings.pack(page, out));
                }
                None => break,
            }
        }
    }

    /// A copy has left the TLBs, to be packed.
    pub(super) fn pack(&self, shard: &mut Shard, page: PageNumber, frame: Frame) {
        let (mut packer, Packing { attic, now, .. }) = (Packer::default(), &mut shard.packing);
        let packed = packer.pack(frame);
        self.cx.pool.free(frame);
        attic.put(page, packed, *now, &self.cx.pool);
        let table_bytes = attic.count() * self.shards.len() * TABLE_BYTES_PER_PACKED_COPY;
        let is_crowded = table_bytes > packing_table_bytes(self.cx.pool.budget_pages() * PAGE_BYTES);
        if (is_crowded || packed.bytes().len() > MOST_PACKED_BYTES) && shard.holdings.is_packed(page) {
            shard.holdings.evict(page, &mut shard.holder_actions);
        }
    }

    /// A page's frame, for a TLB to keep. One that is packed is added to the slice's loans, or promoted.
    pub(super) fn map(
        &self,
        page: PageNumber,
        access: Access,
        user: User,
        loans: &mut Loans,
    ) -> Option<(Frame, Access)> {
        let shard = &mut *self.shard(page);
        let mut mapped = shard.holdings.map(page, access, user);
        if mapped.is_none() && access == Access::Write && self.wake_if_dormant(shard, page) {
            mapped = shard.holdings.map(page, access, user);
        }
        if mapped.is_some() || !shard.holdings.is_packed(page) {
            return mapped.or_else(|| self.map_first_write(shard, page, access, user));
        }
        let idle = self.unpack(shard, page);
        let mapped = shard.holdings.map(page, access, user);
        let is_busy = idle as usize * BUSY_USES_PER_ROUND <= shard.holdings.copies();
        if mapped.is_none() || is_busy || self.cx.pool.is_roomy() {
            self.promote(shard, page);
            self.settle(shard);
        } else {
            loans.0.push(page);
        }
        mapped
    }

    /// Packs a slice's loans again, once its TLB is back.
    pub(super) fn return_loans(&self, loans: &mut Loans) {
        self.cx.meter.add(Count::Loans, loans.0.len() as u64);
        for page in loans.0.drain(..) {
            let shard = &mut *self.shard(page);
            shard.holdings.pack(page, &mut shard.holder_actions);
            self.act(shard);
        }
    }

    /// Gives a page a frame that lasts, if it is packed.
    pub(super) fn promote_if_packed(&self, shard: &mut Shard, page: PageNumber) {
        if shard.holdings.is_packed(page) {
            self.unpack(shard, page);
            self.promote(shard, page);
        }
    }

    /// Says how long the page is usually idle.
    fn unpack(&self, shard: &mut Shard, page: PageNumber) -> u32 {
        let frame = self.cx.pool.allocate();
        let Packing { attic, now } = &mut shard.packing;
        attic.unpack(page, frame);
        shard.holdings.handle_unpacked(page, frame);
        attic.note_use(page, *now, (shard.holdings.copies() / PRESUMED_USES_PER_ROUND) as u32)
    }

    fn promote(&self, shard: &mut Shard, page: PageNumber) {
        self.cx.meter.add(Count::Promotions, 1);
        shard.packing.attic.remove(page, &self.cx.pool);
        shard.holdings.keep_unpacked(page);
    }

    /// A held page's frame. If it has none, one with its content that lasts until this thread's next call.
    pub(super) fn frame_to_read(shard: &Shard, page: PageNumber, frame: Option<Frame>) -> Frame {
        thread_local!(static SCRATCH: Frame = Frame::leak());
        frame.unwrap_or_else(|| {
            let scratch = SCRATCH.with(|&frame| frame);
            shard.packing.attic.unpack(page, scratch);
            scratch
        })
    }
}
