//! The right to write, from one epoch to the next.
//!
//! Whatever an epoch wrote goes home at its end. A page may then be written again only if its home has room for that:
//! because it has granted it anew, because it made room when the page came back, or because the caller has woken it.

use spanvm_units::{Access, PageNumber};

use super::{Fate, HolderAction, Out, PageCache, Reason, Writing};

impl<F: Copy> PageCache<F> {
    /// How many pages may be written.
    pub fn writable_pages(&self) -> usize {
        self.writable.len()
    }

    /// The pages for which a waiter has been woken, and has yet to use them.
    pub fn pinned_pages(&self) -> impl Iterator<Item = PageNumber> {
        self.busy.iter().filter(|(_, busy)| busy.pins > 0).map(|(&page, _)| page)
    }

    /// Ends an epoch, once no TLB can write and no unmap is under way. The right to write a page is given up, pinned or
    /// not, unless its `fate` says otherwise.
    pub fn end_epoch(&mut self, fate: impl Fn(PageNumber) -> Fate, out: &mut Out<F>) {
        for page in std::mem::take(&mut self.writable) {
            let held = self.held.get_mut(&page).expect("a writable page is held");
            let (fate, is_used) = (fate(page), held.writing == Writing::Used);
            let is_copy = held.frame.is_none() || self.cache.contains(page);
            if !is_copy && fate == Fate::Owed {
                out.push(HolderAction::KeepUndo { page });
                held.writing = Writing::Unused;
                self.writable.insert(page);
                continue;
            }
            if !is_copy || fate == Fate::KeptIfUsed && !is_used {
                self.start_unmapping(page, Some(Access::Read), Reason::Cut, out);
                continue;
            }
            let is_dormant = fate == Fate::Dormant;
            out.extend(is_used.then_some(HolderAction::WriteBack { page, frame: held.frame, is_dormant }));
            held.writing = if is_dormant { Writing::Dormant } else { Writing::Unused };
            self.writable.extend((!is_dormant).then_some(page));
        }
    }

    /// Whether a page is dormant, and is not being given up.
    pub fn is_dormant(&self, page: PageNumber) -> bool {
        self.held.get(&page).is_some_and(|held| held.writing == Writing::Dormant)
            && self.is_staying(page, Access::Write)
    }

    /// Lets a dormant page be written.
    pub fn wake(&mut self, page: PageNumber) {
        assert!(self.is_dormant(page));
        self.held.get_mut(&page).expect("a dormant page is held").writing = Writing::Unused;
        self.writable.insert(page);
    }
}
