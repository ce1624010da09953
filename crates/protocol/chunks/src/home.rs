//! The home's side of chunks: its far pages, and the holds on their words.
//!
//! - All chunks together are one holder in the page directory. A page that is recalled takes no new hold, and is released
//!   when it has none.
//! - A held word has readers, or one writer, or chunks that treat it as the same counter. Each of those keeps its bound,
//!   whichever of the others commit.
//! - All of an epoch's chunks are decided before one of the next is prepared, so stores reach the undo in the epochs' order.

use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use spanvm_coherence::{HolderId, PageMap};
use spanvm_planted::planted;
use spanvm_units::{Access, Epoch, LineNumber, PageNumber, Words};

use crate::prepared::Prepared;
use crate::{Change, Counter, LineWords, Proposal};

/// A handle to a far page's content.
pub trait FarPage: Copy {
    /// One of its lines.
    fn read(self, line: LineNumber) -> LineWords;
    /// That line is about to be read.
    fn expect(self, _line: LineNumber) {}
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
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Vote {
    /// Its words are held.
    Yes,
    /// These lines are not as the chunk saw them.
    Stale(Vec<(LineNumber, LineWords)>),
    /// Something is in its way. [`Home::poll_ready`] names it when that has gone, unless the epoch ends first.
    Busy,
}

/// The far pages of one home. A new view starts with an empty one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Home<F> {
    pages: PageMap<(Access, F), 1>,
    requested: FxHashSet<PageNumber>,
    /// What may be kept of each page that is to be released.
    recalled: FxHashMap<PageNumber, Option<Access>>,
    /// In the order of the holders.
    prepared: Vec<(HolderId, Prepared)>,
    waiting: FxHashMap<HolderId, (Ticket, Obstacle)>,
    ready: Vec<Request>,
}

struct Hold {
    read: Words,
    stored: Words,
    /// The words of its counters: all of them, those that it changes, and the wide ones.
    counted: Words,
    added: Words,
    wide: Words,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Obstacle {
    Chunk(HolderId),
    Pages(FxHashSet<PageNumber>),
}

impl<F> Default for Home<F> {
    fn default() -> Self {
        let (pages, requested, recalled, prepared, waiting, ready) = Default::default();
        Self { pages, requested, recalled, prepared, waiting, ready }
    }
}

/// Dealings with the page directory. The caller keeps those for one page in order.
impl<F: FarPage> Home<F> {
    /// A page, if chunks may use it so.
    #[inline]
    pub fn page(&self, page: PageNumber, access: Access) -> Option<F> {
        self.pages.get(&page).filter(|(held, _)| *held >= access).map(|&(_, content)| content)
    }

    /// Chunks want a page. Says whether to ask the directory for it.
    pub fn want(&mut self, page: PageNumber, access: Access) -> bool {
        self.page(page, access).is_none() && !self.recalled.contains_key(&page) && self.requested.insert(page)
    }

    /// The directory grants a page.
    pub fn handle_grant(&mut self, page: PageNumber, access: Access, content: F) {
        self.requested.remove(&page);
        self.pages.remove(&page);
        self.pages.insert_in_run(page, (access, content));
        self.end_wait_for(page);
    }

    /// A page's content has a new handle.
    pub fn handle_move(&mut self, page: PageNumber, content: F) {
        self.pages.get_mut(&page).into_iter().for_each(|held| held.1 = content);
    }

    /// The directory wants a page back. [`Home::poll_release`] must follow.
    pub fn handle_recall(&mut self, page: PageNumber, keep: Option<Access>) {
        if let Some(((_, content), access)) = self.pages.remove(&page).zip(keep) {
            self.pages.insert_in_run(page, (access, content));
        }
        self.recalled.insert(page, keep);
    }

    /// If a page is to be released now, what is kept of it.
    pub fn poll_release(&mut self, page: PageNumber) -> Option<Option<Access>> {
        if self.prepared.iter().any(|(_, it)| it.proposal.lines().any(|line| line.page() == page)) {
            return None;
        }
        self.recalled.remove(&page).inspect(|_| self.end_wait_for(page))
    }

    fn end_wait_for(&mut self, page: PageNumber) {
        self.end_waits(|obstacle| match obstacle {
            Obstacle::Pages(pages) => pages.remove(&page) && pages.is_empty(),
            Obstacle::Chunk(_) => false,
        });
    }

    fn end_waits(&mut self, mut is_gone: impl FnMut(&mut Obstacle) -> bool) {
        let ended = self.waiting.extract_if(|_, (_, obstacle)| is_gone(obstacle));
        self.ready.extend(ended.map(|(holder, (ticket, _))| (holder, ticket)));
    }
}

/// Dealings with chunks.
impl<F: FarPage> Home<F> {
    /// Whether a vCPU has a chunk that is not decided. It may then prepare no other.
    pub fn has_prepared(&self, holder: HolderId) -> bool {
        self.position_of(holder).is_ok()
    }

    /// Votes on a proposal of the running epoch, which may have room for more undo or not.
    ///
    /// Fails with the pages that it lacks, each of which the caller must [want](Home::want). That counts as [`Vote::Busy`].
    pub fn handle_prepare(
        &mut self,
        (holder, ticket): Request,
        proposal: &Arc<Proposal>,
        has_room: bool,
    ) -> Result<Vote, Vec<(PageNumber, Access)>> {
        self.waiting.remove(&holder);
        self.ready.retain(|&(ready, _)| ready != holder);
        let contents = self.find_pages(proposal).inspect_err(|lacking| {
            let pages = lacking.iter().map(|&(page, _)| page).collect();
            self.waiting.insert(holder, (ticket, Obstacle::Pages(pages)));
        })?;
        let earlier = self.prepared.iter().find(|(_, it)| it.epoch < ticket.epoch);
        let (mut rival, mut stale) = (earlier.map(|&(holder, _)| holder), Vec::new());
        for (change, content) in proposal.changes().zip(contents.into_iter().flatten()) {
            let line = content.read(change.line);
            if !change.holds_for(&line) {
                stale.push((change.line, line));
            }
            rival = rival.or_else(|| self.rival_of(&change, &line));
        }
        if !stale.is_empty() {
            return Ok(Vote::Stale(stale));
        } else if !has_room && proposal.changes().any(|change| change.writes()) {
            return Ok(Vote::Busy);
        } else if let Some(rival) = rival {
            self.waiting.insert(holder, (ticket, Obstacle::Chunk(rival)));
            return Ok(Vote::Busy);
        }
        let position = self.position_of(holder).expect_err("a vCPU has one chunk at a time");
        self.prepared.insert(position, (holder, Prepared::new(ticket.epoch, proposal.clone())));
        Ok(Vote::Yes)
    }

    /// What a vCPU has prepared, and in which epoch. To commit it, apply it before [`Home::handle_decided`].
    pub fn prepared(&self, holder: HolderId) -> Option<(Epoch, Arc<Proposal>)> {
        let (_, Prepared { epoch, proposal, .. }) = &self.prepared[self.position_of(holder).ok()?];
        Some((*epoch, proposal.clone()))
    }

    /// Ends a vCPU's holds, if it has any. Returns the pages for which to call [`Home::poll_release`].
    pub fn handle_decided(&mut self, holder: HolderId) -> Vec<PageNumber> {
        let Ok(position) = self.position_of(holder) else { return Vec::new() };
        self.prepared.remove(position);
        self.end_waits(|obstacle| *obstacle == Obstacle::Chunk(holder));
        self.recalled.keys().copied().collect()
    }

    /// The requests that were told [`Vote::Busy`], and are now worth another try.
    pub fn poll_ready(&mut self) -> Vec<Request> {
        std::mem::take(&mut self.ready)
    }

    fn position_of(&self, holder: HolderId) -> Result<usize, usize> {
        self.prepared.binary_search_by_key(&(holder.0, holder.1), |(holder, _)| (holder.0, holder.1))
    }

    /// The pages of some lines that are about to be read. Short loops let the host overlap its own misses.
    pub fn pages_of(&self, lines: impl Iterator<Item = (LineNumber, Access)> + Clone) -> Vec<Option<F>> {
        let pages = Vec::from_iter(lines.clone().map(|(line, access)| self.page(line.page(), access)));
        pages.iter().zip(lines).for_each(|(page, (line, _))| _ = page.inspect(|page| page.expect(line)));
        pages
    }

    fn find_pages(&self, proposal: &Proposal) -> Result<Vec<Option<F>>, Vec<(PageNumber, Access)>> {
        let access = |change: Change| if change.writes() { Access::Write } else { Access::Read };
        let wanted = Vec::from_iter(proposal.changes().map(|change| (change.line, access(change))));
        let pages = self.pages_of(wanted.iter().copied());
        let is_recalled = |line: LineNumber| self.recalled.contains_key(&line.page());
        let lacking =
            wanted.iter().zip(&pages).filter(|((line, _), page)| page.is_none() || is_recalled(*line));
        let lacking = Vec::from_iter(lacking.map(|(&(line, access), _)| (line.page(), access)));
        if lacking.is_empty() { Ok(pages) } else { Err(lacking) }
    }

    /// A chunk whose holds are in a change's way.
    #[inline]
    fn rival_of(&self, change: &Change, line: &LineWords) -> Option<HolderId> {
        self.prepared.iter().find_map(|(holder, prepared)| {
            let (held, new) = (Hold::of(&prepared.meeting(change)?), Hold::of(change));
            let is_overdrawn =
                |it: &Counter| held.counted.contains(it.words) && !self.keeps_bounds(change.line, it, line);
            (held.forbids(&new) || new.forbids(&held) || change.counters.iter().any(is_overdrawn))
                .then_some(*holder)
        })
    }

    /// Whether every bound on a counter is kept with one more chunk, whichever of them commit.
    fn keeps_bounds(&self, number: LineNumber, new: &Counter, line: &LineWords) -> bool {
        let changes = self.prepared.iter().filter_map(|(_, it)| it.proposal.change_of(number));
        let held = changes.flat_map(|change| change.counters).filter(|counter| counter.words == new.words);
        let counters: SmallVec<[&Counter; 8]> = held.chain([new]).collect();
        let reach =
            |counter: &Counter| (i128::from(counter.addend.min(0)), i128::from(counter.addend.max(0)));
        let (least, most) =
            counters.iter().map(|it| reach(it)).fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        counters.iter().all(|it| it.allows(line, (least - reach(it).0, most - reach(it).1)))
    }
}

impl Hold {
    fn of(change: &Change) -> Self {
        let words = |is_such: fn(&&Counter) -> bool| {
            change.counters.iter().filter(is_such).fold(Words::NONE, |words, counter| words | counter.words)
        };
        Self {
            read: if planted("no-read-hold") { Words::NONE } else { change.read },
            stored: change.stored,
            counted: words(|_| true),
            added: change.added(),
            wide: words(|counter| counter.words.len() == 2),
        }
    }

    fn forbids(&self, other: &Self) -> bool {
        let clashing = self.stored & (other.read | other.stored | other.counted)
            | self.added & other.read
            | self.wide & (other.counted - other.wide);
        !clashing.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use spanvm_units::{Footprint, NodeId, VcpuId};

    use super::*;

    impl FarPage for () {
        fn read(self, _: LineNumber) -> LineWords {
            LineWords::default()
        }
    }

    #[test]
    fn readers_that_overlap_cannot_keep_a_page_that_is_recalled_down_to_reading() {
        let (line, mut home, mut proposal) = (LineNumber(0), Home::default(), Proposal::default());
        let footprint = Footprint { read: Words::ALL, ..Footprint::default() };
        proposal.push(line, footprint, [&LineWords::default(); 2], |_| None);
        let (page, proposal) = (line.page(), Arc::new(proposal));
        let [first, second] =
            [0, 1].map(|vcpu| (HolderId(NodeId(1), VcpuId(vcpu)), Ticket { epoch: Epoch(1), serial: 0 }));
        home.handle_grant(page, Access::Write, ());
        assert_eq!(home.handle_prepare(first, &proposal, true), Ok(Vote::Yes));

        home.handle_recall(page, Some(Access::Read));
        assert_eq!(home.handle_prepare(second, &proposal, true), Err(vec![(page, Access::Read)]));
        home.handle_decided(first.0);
        assert_eq!(home.poll_release(page), Some(Some(Access::Read)));
        assert_eq!(home.poll_ready(), [second]);
        assert_eq!(home.handle_prepare(second, &proposal, true), Ok(Vote::Yes));
    }
}
