//! The home's side of coherence: one entry per page that some node holds.
//!
//! A page has one writer or any number of readers, never both. The home serves one request per page at a
//! time, in arrival order, so no node starves. A release is its own acknowledgment: the home does not care
//! whether it answers a recall or crossed one.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use spanvm_units::{Access, NodeId, PageNumber};

use crate::Violation;

/// What a home must send.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum HomeAction {
    /// Give a node a page. The home's frame is current.
    Grant {
        /// The page.
        page: PageNumber,
        /// Who asked.
        to: NodeId,
        /// What it asked for.
        access: Access,
        /// Whether it has a copy already, and needs no bytes.
        upgrade: bool,
    },
    /// Ask a node to give a page up.
    Recall {
        /// The page.
        page: PageNumber,
        /// Who holds it.
        from: NodeId,
        /// What it may keep.
        keep: Option<Access>,
    },
}

/// Who holds each page of a home, and who waits for it. A new view starts with an empty one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Directory {
    holders: FxHashMap<PageNumber, Holders>,
    /// Never empty. The recalls for the first request have been sent.
    waiting: FxHashMap<PageNumber, VecDeque<Request>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Holders {
    /// Sorted, and never empty.
    Shared(SmallVec<[NodeId; 4]>),
    Exclusive(NodeId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Request {
    from: NodeId,
    access: Access,
}

impl Directory {
    /// A node asks for a page.
    pub fn handle_request(
        &mut self,
        page: PageNumber,
        from: NodeId,
        access: Access,
        out: &mut Vec<HomeAction>,
    ) {
        let request = Request { from, access };
        if let Some(queue) = self.waiting.get_mut(&page) {
            queue.push_back(request);
        } else if !self.grant_or_recall(page, request, out) {
            self.waiting.insert(page, VecDeque::from([request]));
        }
    }

    /// A node gives a page up, asked or not. Its bytes must reach the frame before `out` is acted on.
    pub fn handle_release(
        &mut self,
        page: PageNumber,
        from: NodeId,
        keep: Option<Access>,
        out: &mut Vec<HomeAction>,
    ) -> Result<(), Violation> {
        self.demote(page, from, keep)?;
        let unblocked = |queue: &VecDeque<Request>| self.rivals(page, queue[0]).next().is_none();
        if self.waiting.get(&page).is_some_and(unblocked) {
            self.serve_waiting(page, out);
        }
        Ok(())
    }

    /// How many pages some node holds.
    pub fn pages(&self) -> usize {
        self.holders.len()
    }

    /// What the home believes that a node may do with a page.
    pub fn access_of(&self, page: PageNumber, node: NodeId) -> Option<Access> {
        match self.holders.get(&page)? {
            Holders::Shared(readers) => readers.binary_search(&node).ok().map(|_| Access::Read),
            Holders::Exclusive(owner) => (*owner == node).then_some(Access::Write),
        }
    }

    fn serve_waiting(&mut self, page: PageNumber, out: &mut Vec<HomeAction>) {
        let mut queue = self.waiting.remove(&page).unwrap_or_default();
        while queue.pop_front_if(|request| self.grant_or_recall(page, *request, out)).is_some() {}
        if !queue.is_empty() {
            self.waiting.insert(page, queue);
        }
    }

    /// Grants a request, or recalls the page from all that stand in its way, at once.
    fn grant_or_recall(&mut self, page: PageNumber, request: Request, out: &mut Vec<HomeAction>) -> bool {
        let keep = (request.access == Access::Read).then_some(Access::Read);
        let before = out.len();
        out.extend(self.rivals(page, request).map(|from| HomeAction::Recall { page, from, keep }));
        let free = out.len() == before;
        if free {
            self.grant(page, request, out);
        }
        free
    }

    /// The holders that must give way before a request can be granted.
    fn rivals(&self, page: PageNumber, request: Request) -> impl Iterator<Item = NodeId> {
        let rivals: &[NodeId] = match (self.holders.get(&page), request.access) {
            (Some(Holders::Exclusive(owner)), _) => std::slice::from_ref(owner),
            (Some(Holders::Shared(readers)), Access::Write) => readers,
            (Some(Holders::Shared(_)), Access::Read) | (None, _) => &[],
        };
        rivals.iter().copied().filter(move |&holder| holder != request.from)
    }

    fn grant(&mut self, page: PageNumber, Request { from: to, access }: Request, out: &mut Vec<HomeAction>) {
        let upgrade = self.access_of(page, to).is_some();
        match (self.holders.entry(page).or_insert(Holders::Shared(SmallVec::new())), access) {
            (holders, Access::Write) => *holders = Holders::Exclusive(to),
            (Holders::Shared(readers), Access::Read) => {
                if let Err(position) = readers.binary_search(&to) {
                    readers.insert(position, to);
                }
            }
            (Holders::Exclusive(_), Access::Read) => unreachable!("a writer asked to read page {page}"),
        }
        out.push(HomeAction::Grant { page, to, access, upgrade });
    }

    fn demote(&mut self, page: PageNumber, node: NodeId, keep: Option<Access>) -> Result<(), Violation> {
        if self.access_of(page, node) <= keep {
            return Err(Violation::NotHeld(page));
        }
        match self.holders.get_mut(&page) {
            Some(holders) if keep.is_some() => *holders = Holders::Shared(SmallVec::from_slice(&[node])),
            Some(Holders::Shared(readers)) if readers.len() > 1 => readers.retain(|reader| *reader != node),
            _ => drop(self.holders.remove(&page)),
        }
        Ok(())
    }
}
