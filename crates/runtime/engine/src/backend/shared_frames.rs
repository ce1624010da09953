//! The node's table of frames, which the TLBs that thrash share.
//!
//! A page's entry changes under the lock of its shard, or at a cut, and never allows more than the node's harts may do. A TLB
//! that has *joined* may take any frame from the table, with no word to the shard. So a revocation first restricts the entry.
//! If that took a right away, it then goes to every TLB that has joined, beside those that the shard knows of.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};

use spanvm_coherence::{TlbId, TlbSet};
use spanvm_membership::View;
use spanvm_memory::{Frame, FrameTable, Pool};
use spanvm_planted::planted;
use spanvm_policy::Heuristic;
use spanvm_sync::Mutex;
use spanvm_units::{Access, PageNumber};

use crate::context::Context;

pub(crate) struct SharedFrames {
    /// It is made when the first TLB joins. Without the addresses for it, the TLBs do without.
    table: OnceLock<Option<Arc<FrameTable>>>,
    pool: Arc<Pool>,
    ram_pages: usize,
    is_eager: bool,
    /// A bit for the number of each TLB that has joined, modulo 32 as in a [`TlbSet`].
    joined: AtomicU32,
    /// For each TLB, the pages that it has made writable since the last cut. A guest without protection needs none.
    written: Box<[Mutex<Vec<PageNumber>>]>,
}

impl SharedFrames {
    /// For the harts of a node, which have so many TLBs.
    pub fn new(tlbs: usize, cx: &Context, view: &View) -> Self {
        Self {
            table: if cx.switches.is_on(Heuristic::FrameTable) { OnceLock::new() } else { None.into() },
            pool: cx.pool.clone(),
            ram_pages: view.shape.ram_pages as usize,
            is_eager: cx.switches.widens_tlbs,
            joined: 0.into(),
            written: (0..if view.shape.protect { tlbs } else { 0 })
                .map(|_| Mutex::leaf(Vec::new()))
                .collect(),
        }
    }

    /// Whether a TLB should join before it thrashes, as some do in tests.
    pub fn is_eager_for(&self, tlb: usize) -> bool {
        self.is_eager && tlb.is_multiple_of(2)
    }

    /// Gives a TLB the table. It is counted first, so any revocation that overlooks it has restricted its entry already.
    pub fn join(&self, tlb: TlbId) -> Option<Arc<FrameTable>> {
        let table = self.table.get_or_init(|| self.pool.frame_table(self.ram_pages).ok().map(Arc::new));
        table.clone().inspect(|_| _ = self.joined.fetch_or(1 << (u32::from(tlb.0) % u32::BITS), SeqCst))
    }

    /// Offers every TLB that has joined the frame that one of them has mapped, and says whether the table could take it.
    pub fn insert(&self, page: PageNumber, frame: Frame, access: Access, tlb: TlbId) -> bool {
        let Some(before) = self.table().and_then(|table| table.insert(page, frame, access).ok()) else {
            return false;
        };
        if access == Access::Write && before < Some(access) {
            self.written.get(usize::from(tlb.0)).inspect(|written| written.lock().push(page));
        }
        true
    }

    /// Whether TLBs that the page's shard does not know of may have more of it than `keep`.
    pub fn allows_more(&self, page: PageNumber, keep: Option<Access>) -> bool {
        self.most_of(page) > keep && !planted("frame-table-beside-chunk")
    }

    /// The most that the table allows of a page.
    pub fn most_of(&self, page: PageNumber) -> Option<Access> {
        self.table().and_then(|table| table.get(page)).map(|(_, access)| access)
    }

    /// Cuts a page's entry down to `keep`. Returns the TLBs that may have taken more from it.
    pub fn restrict(&self, page: PageNumber, keep: Option<Access>) -> TlbSet {
        let had_more = self.table().is_some_and(|table| table.restrict(page, keep));
        if !had_more || planted("unheard-frame-table") {
            return TlbSet::default();
        }
        let joined = self.joined.load(SeqCst);
        (0..u32::BITS).filter(|bit| joined >> bit & 1 != 0).map(|bit| TlbId(bit as u16)).collect()
    }

    /// Takes every right to write away, while no vCPU runs. That costs only as much as was written, and reads go on.
    pub fn forget_writes(&mut self) {
        let Some(Some(table)) = self.table.get().filter(|_| !planted("frame-table-outlives-cut")) else {
            return;
        };
        for page in self.written.iter_mut().flat_map(|written| written.get_mut().drain(..)) {
            table.restrict(page, Some(Access::Read));
        }
    }

    fn table(&self) -> Option<&FrameTable> {
        self.table.get()?.as_deref()
    }
}
