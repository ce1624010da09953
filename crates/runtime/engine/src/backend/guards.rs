//! The near pages that the TLB of a vCPU's chunks has, and what an open chunk does to their revocation.
//!
//! Any page in that TLB may have been used by the open chunk. So it is *guarded*: it leaves only when the chunk has ended.
//! A page that was written leaves at the end of every chunk, so that the next keeps its own undo.

use rustc_hash::FxHashMap;
use spanvm_cpu::Tlb;
use spanvm_units::{Access, PageNumber};

#[derive(Default)]
pub(super) struct Guards {
    pages: FxHashMap<PageNumber, Access>,
    written: Vec<PageNumber>,
    /// While a chunk is open, the revocations that wait for it.
    owed: Option<Vec<PageNumber>>,
}

impl Guards {
    pub fn open(&mut self) {
        assert!(self.owed.replace(Vec::new()).is_none(), "a vCPU has one chunk at a time");
    }

    pub fn add(&mut self, page: PageNumber, access: Access) {
        let guard = self.pages.entry(page).or_insert(access);
        *guard = access.max(*guard);
        self.written.extend((access == Access::Write).then_some(page));
    }

    pub fn pages(&self) -> Vec<PageNumber> {
        self.pages.keys().copied().collect()
    }

    pub fn has(&self, page: PageNumber) -> bool {
        self.pages.contains_key(&page)
    }

    /// Whether an open chunk needs more of a page than `keep`.
    pub fn forbid(&self, page: PageNumber, keep: Option<Access>) -> bool {
        self.owed.is_some() && self.pages.get(&page).copied() > keep
    }

    /// The TLB is about to be cut down to `keep`, which they do not forbid.
    pub fn forget(&mut self, page: PageNumber, keep: Option<Access>) {
        if keep.is_none() && !self.pages.is_empty() {
            self.pages.remove(&page);
        }
    }

    /// A revocation that they forbid waits for the chunk.
    pub fn owe(&mut self, page: PageNumber) {
        self.owed.as_mut().expect("a chunk is open").push(page);
    }

    /// The chunk has ended. Returns the pages whose revocations are now done.
    pub fn close(&mut self, tlb: &mut Tlb) -> Vec<PageNumber> {
        let owed = self.owed.take().expect("a chunk is open");
        for page in self.written.drain(..).chain(owed.iter().copied()) {
            self.pages.remove(&page);
            tlb.forget(page, None);
        }
        owed
    }
}
