//! The home's side of coherence: one entry per page that some node holds.
//!
//! A page has one writer or any number of readers, never both. The home serves one request per page at a
//! time, in arrival order, so no node starves. A release is its own acknowledgment: the home does not care
//! whether it answers a recall or crossed one.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use spanvm_units::{Access, NodeId, PageNumber};

use crate::{BY_LINES, Need, PageMap, Violation};

/// The holder that stands for all chunks, which use a page at its home.
pub const BY_CHUNKS: NodeId = NodeId(BY_LINES.0 - 1);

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
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Directory {
    /// The home, and then [`BY_LINES`].
    own: [NodeId; 2],
    /// The pages that only the home, their own lines or chunks hold, which are most, at a byte each.
    at_home: PageMap<AtHome>,
    abroad: FxHashMap<PageNumber, Holders>,
    /// Never empty. The recalls for the first request have been sent.
    waiting: FxHashMap<PageNumber, VecDeque<Request>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum AtHome {
    Whole(Access),
    ByLines(Access),
    ByChunks(Access),
    /// Both read it.
    Both,
}

/// One writer, or some readers, sorted.
type Holders = (Access, SmallVec<[NodeId; 4]>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Request {
    from: NodeId,
    access: Access,
}

impl Directory {
    /// A home's directory, in which nobody holds anything.
    pub fn new(home: NodeId) -> Self {
        let (at_home, abroad, waiting) = Default::default();
        Self { own: [home, BY_LINES], at_home, abroad, waiting }
    }

    /// A node asks for more of a page than it has. It asks once, and waits for the grant.
    pub fn handle_request(
        &mut self,
        page: PageNumber,
        from: NodeId,
        access: Access,
        out: &mut Vec<HomeAction>,
    ) -> Result<(), Violation> {
        let is_waiting = |queue: &VecDeque<Request>| queue.iter().any(|request| request.from == from);
        if self.access_of(page, from) >= Some(access) || self.waiting.get(&page).is_some_and(is_waiting) {
            return Err(Violation::Needless(page));
        }
        let request = Request { from, access };
        if let Some(queue) = self.waiting.get_mut(&page) {
            queue.push_back(request);
        } else if !self.grant_or_recall(page, request, out) {
            self.waiting.insert(page, VecDeque::from([request]));
        }
        Ok(())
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
        self.at_home.count() + self.abroad.len()
    }

    /// Whether nobody holds a page, unless the home does.
    pub fn is_only_at_home(&self, page: PageNumber) -> bool {
        self.holders(page).is_none_or(|(_, nodes)| nodes == &self.own[..1])
    }

    /// What a page's lines should ask for, to meet a need. They leave a page to those who read it whole, if they can.
    pub fn access_for(&self, page: PageNumber, need: Need) -> Access {
        let is_read = || self.holders(page).is_some_and(|(access, _)| access == Access::Read);
        if need == Need::ReadOrWrite && !is_read() { Access::Write } else { need.access() }
    }

    /// What the home believes that a node may do with a page.
    pub fn access_of(&self, page: PageNumber, node: NodeId) -> Option<Access> {
        self.holders(page).filter(|(_, nodes)| nodes.binary_search(&node).is_ok()).map(|(access, _)| access)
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
        let in_the_way = self.holders(page).filter(|&(held, _)| held.max(request.access) == Access::Write);
        let rivals = in_the_way.map_or(&[][..], |(_, nodes)| nodes);
        rivals.iter().copied().filter(move |&holder| holder != request.from)
    }

    fn grant(&mut self, page: PageNumber, Request { from: to, access }: Request, out: &mut Vec<HomeAction>) {
        let upgrade = self.access_of(page, to).is_some();
        let (held, mut nodes) = self.take_holders(page).unwrap_or((Access::Read, SmallVec::new()));
        assert!(held <= access, "a writer asked to read page {page}");
        if let Err(position) = nodes.binary_search(&to) {
            nodes.insert(position, to);
        }
        self.put_holders(page, (access, nodes));
        out.push(HomeAction::Grant { page, to, access, upgrade });
    }

    fn demote(&mut self, page: PageNumber, node: NodeId, keep: Option<Access>) -> Result<(), Violation> {
        if self.access_of(page, node) <= keep {
            return Err(Violation::NotHeld(page));
        }
        let (_, mut nodes) = self.take_holders(page).expect("the node holds it");
        nodes.retain(|holder| *holder != node || keep.is_some());
        self.put_holders(page, (Access::Read, nodes));
        Ok(())
    }

    fn holders(&self, page: PageNumber) -> Option<(Access, &[NodeId])> {
        let at_home = self.at_home.get(&page).map(|&at_home| self.expand(at_home));
        at_home.or_else(|| self.abroad.get(&page).map(|(access, nodes)| (*access, &nodes[..])))
    }

    fn take_holders(&mut self, page: PageNumber) -> Option<Holders> {
        let at_home = self.at_home.remove(&page).map(|at_home| self.expand(at_home));
        at_home.map(|(access, nodes)| (access, nodes.into())).or_else(|| self.abroad.remove(&page))
    }

    fn expand(&self, at_home: AtHome) -> (Access, &[NodeId]) {
        match at_home {
            AtHome::Whole(access) => (access, &self.own[..1]),
            AtHome::ByLines(access) => (access, &self.own[1..]),
            AtHome::ByChunks(access) => (access, &[BY_CHUNKS]),
            AtHome::Both => (Access::Read, &self.own),
        }
    }

    fn put_holders(&mut self, page: PageNumber, (access, nodes): Holders) {
        match nodes[..] {
            [] => {}
            [only] if only == self.own[0] => self.at_home.insert_in_run(page, AtHome::Whole(access)),
            [BY_LINES] => self.at_home.insert_in_run(page, AtHome::ByLines(access)),
            [BY_CHUNKS] => self.at_home.insert_in_run(page, AtHome::ByChunks(access)),
            _ if nodes[..] == self.own => self.at_home.insert_in_run(page, AtHome::Both),
            _ => drop(self.abroad.insert(page, (access, nodes))),
        }
    }
}
