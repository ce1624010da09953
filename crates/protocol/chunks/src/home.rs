//! The home's side of chunks: its far pages, and the holds on their words.
//!
//! - All chunks together are one holder in the page directory. A page that is recalled takes no new hold, and is released
//!   when it has none.
//! - A held word has readers, or one writer, or chunks that treat it as the same counter. Each of those keeps its bound,
//!   whichever of the others commit.
//! - All of an epoch's chunks are decided before one of the next is prepared, so stores reach the undo in the epochs' order.
//!
//! No rule spans two pages' undo, so a node may divide its pages among several homes, each with a part of every proposal.

use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use spanvm_coherence::HolderId;
use spanvm_units::{Access, Epoch, LineNumber, PageNumber};

use crate::holds::{Holds, Slot};
use crate::{Change, Counter, LineWords, Proposal};

/// A handle to a far page's content.
pub trait FarPage: Copy {
    /// One of its lines.
    fn read(self, line: LineNumber) -> LineWords;
}

/// Where a home keeps which pages chunks may use, and how. Only the home changes that, but others may look.
pub trait FarPages {
    /// What is kept of each.
    type Page: FarPage;
    /// A page, and the most that chunks may do with it.
    fn get(&self, page: PageNumber) -> Option<(Access, Self::Page)>;
    /// Changes that.
    fn set(&mut self, page: PageNumber, entry: Option<(Access, Self::Page)>);

    /// A page, if chunks may use it so.
    #[inline]
    fn for_access(&self, page: PageNumber, access: Access) -> Option<Self::Page> {
        self.get(page).filter(|&(held, _)| held >= access).map(|(_, content)| content)
    }
}

/// Tells the answers to one of a vCPU's requests from those to an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ticket {
    /// The epoch in which it was made.
    pub epoch: Epoch,
    /// It counts the vCPU's requests.
    pub serial: u32,
}

/// Whose a request is, and which.
pub type Request = (HolderId, Ticket);

/// A home's answer to a proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Vote {
    /// Its words are held.
    Yes,
    /// Some line is not as the chunk saw it.
    Stale,
    /// Something is in its way. [`Home::poll_ready`] names it when that has gone, unless the epoch ends first.
    Busy,
    /// The same, for want of pages. The caller must [want](Home::want) each that the proposal lacks.
    Lacking,
}

/// Some far pages of one node. A new view starts with none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Home<P> {
    pages: P,
    requested: FxHashSet<PageNumber>,
    /// What may be kept of each page that is to be released.
    recalled: FxHashMap<PageNumber, Option<Access>>,
    /// With each chunk are the requests that it has made busy.
    holds: Holds<Vec<Request>>,
    prepared: FxHashMap<HolderId, Slot>,
    /// The epoch of all that are prepared.
    epoch: Epoch,
    /// The requests of a later one.
    awaiting_epoch: Vec<Request>,
    awaiting_pages: FxHashMap<HolderId, (Ticket, FxHashSet<PageNumber>)>,
    ready: Vec<Request>,
}

/// Dealings with the page directory. The caller keeps those for one page in order.
impl<P: FarPages> Home<P> {
    /// One whose table has none of its pages yet.
    pub fn new(pages: P) -> Self {
        let (requested, recalled, holds, prepared, awaiting_epoch, awaiting_pages, ready) =
            Default::default();
        Self {
            pages,
            requested,
            recalled,
            holds,
            prepared,
            epoch: Epoch(0),
            awaiting_epoch,
            awaiting_pages,
            ready,
        }
    }

    /// Chunks want a page. Says whether to ask the directory for it.
    pub fn want(&mut self, page: PageNumber, access: Access) -> bool {
        self.pages.for_access(page, access).is_none()
            && !self.recalled.contains_key(&page)
            && self.requested.insert(page)
    }

    /// The directory grants a page.
    pub fn handle_grant(&mut self, page: PageNumber, access: Access, content: P::Page) {
        self.requested.remove(&page);
        self.pages.set(page, Some((access, content)));
        self.end_wait_for(page);
    }

    /// A page's content has a new handle.
    pub fn handle_move(&mut self, page: PageNumber, content: P::Page) {
        self.pages.set(page, self.pages.get(page).map(|(access, _)| (access, content)));
    }

    /// The directory wants a page back. [`Home::poll_release`] must follow.
    pub fn handle_recall(&mut self, page: PageNumber, keep: Option<Access>) {
        self.pages.set(page, keep.zip(self.pages.get(page).map(|(_, content)| content)));
        self.recalled.insert(page, keep);
    }

    /// If a page is to be released now, what is kept of it.
    pub fn poll_release(&mut self, page: PageNumber) -> Option<Option<Access>> {
        if !self.holds.is_empty() && page.lines().any(|line| self.holds.on(line, true).next().is_some()) {
            return None;
        }
        self.recalled.remove(&page).inspect(|_| self.end_wait_for(page))
    }

    fn end_wait_for(&mut self, page: PageNumber) {
        let ended = self.awaiting_pages.extract_if(|_, (_, pages)| pages.remove(&page) && pages.is_empty());
        self.ready.extend(ended.map(|(holder, (ticket, _))| (holder, ticket)));
    }
}

/// Dealings with chunks.
impl<P: FarPages> Home<P> {
    /// Votes on the changes at some positions in a proposal of the running epoch, which may have room for more undo or not.
    pub fn handle_prepare(
        &mut self,
        request @ (holder, ticket): Request,
        proposal: &Arc<Proposal>,
        positions: &[u32],
        has_room: bool,
    ) -> Vote {
        assert!(!self.prepared.contains_key(&holder), "a vCPU has one chunk at a time");
        self.awaiting_pages.remove(&holder);
        positions.iter().for_each(|&position| self.holds.expect(proposal.change_at(position)));
        let (mut lacking, mut is_stale, mut writes, mut rival) = (FxHashSet::default(), false, false, None);
        for change in positions.iter().map(|&position| proposal.change_at(position)) {
            let is_recalled = !self.recalled.is_empty() && self.recalled.contains_key(&change.page());
            let Some(page) = self.pages.for_access(change.page(), change.access()).filter(|_| !is_recalled)
            else {
                lacking.insert(change.page());
                continue;
            };
            let line = page.read(change.line());
            (is_stale, writes) = (is_stale || !change.holds_for(&line), writes | change.writes());
            if rival.is_none() && !self.holds.is_empty() && !self.holds.is_clear_for(change) {
                rival = self.rival_of(change, &line);
            }
        }
        if !lacking.is_empty() {
            self.awaiting_pages.insert(holder, (ticket, lacking));
            return Vote::Lacking;
        } else if is_stale {
            return Vote::Stale;
        } else if writes && !has_room {
            return Vote::Busy;
        } else if !self.prepared.is_empty() && self.epoch < ticket.epoch {
            return join(&mut self.awaiting_epoch, request);
        } else if let Some(rival) = rival {
            return join(self.holds.tag(rival), request);
        }
        assert!(self.epoch <= ticket.epoch, "only a proposal of the running epoch is voted on");
        self.epoch = ticket.epoch;
        self.prepared.insert(holder, self.holds.insert(proposal, positions, Vec::new()));
        Vote::Yes
    }

    /// Ends a vCPU's holds, if it has any. To commit its chunk, apply that first. Returns the pages for which to call
    /// [`Home::poll_release`].
    pub fn handle_decided(&mut self, holder: HolderId) -> Vec<PageNumber> {
        let Some(slot) = self.prepared.remove(&holder) else { return Vec::new() };
        let (recalled, mut pages) = (&self.recalled, Vec::new());
        self.ready.extend(self.holds.remove(slot, |change| {
            pages.extend(
                (!recalled.is_empty() && recalled.contains_key(&change.page())).then(|| change.page()),
            )
        }));
        if self.prepared.is_empty() {
            assert!(self.holds.is_empty(), "only a prepared chunk has holds");
            self.ready.append(&mut self.awaiting_epoch);
        }
        pages.sort_unstable();
        pages.dedup();
        pages
    }

    /// The requests that were told to wait, and are now worth another try.
    pub fn poll_ready(&mut self) -> Vec<Request> {
        std::mem::take(&mut self.ready)
    }

    /// A chunk whose holds are in a change's way.
    fn rival_of(&self, change: Change, line: &LineWords) -> Option<Slot> {
        let (new, mut sharer, mut has_bounds) = (change.hold(), None, change.has_bounds());
        for (slot, other) in self.holds.on(change.line(), change.writes()) {
            if other.hold().clashes_with(new) {
                return Some(slot);
            } else if !(other.hold().counted & new.counted).is_empty() {
                (sharer, has_bounds) = (Some(slot), has_bounds || other.has_bounds());
            }
        }
        sharer
            .filter(|_| has_bounds && change.counters().any(|it| !self.keeps_bounds(change.line(), it, line)))
    }

    /// Whether every bound on a counter is kept with one more chunk, whichever of them commit.
    fn keeps_bounds(&self, number: LineNumber, new: Counter, line: &LineWords) -> bool {
        let held = self.holds.on(number, new.addend != 0).flat_map(|(_, change)| change.counters());
        let counters: SmallVec<[Counter; 8]> = held.filter(|it| it.words == new.words).chain([new]).collect();
        let reach =
            |counter: &Counter| (i128::from(counter.addend.min(0)), i128::from(counter.addend.max(0)));
        let (least, most) = counters.iter().map(reach).fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        counters.iter().all(|it| it.allows(line, (least - reach(it).0, most - reach(it).1)))
    }
}

/// A vCPU waits for its last request only, which bounds the list.
fn join(waiting: &mut Vec<Request>, request: Request) -> Vote {
    waiting.retain(|&(holder, _)| holder != request.0);
    waiting.push(request);
    Vote::Busy
}
