//! The home's side of coherence by the line: one entry for each page of which a line is out or is asked for.
//!
//! The requests for a page's lines are served in arrival order. A release is its own acknowledgment.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use spanvm_units::{Access, LINE_BYTES, LineNumber, NodeId, PageNumber};

use super::Need;
use crate::Violation;

/// What a home must do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[expect(missing_docs, reason = "the fields are those of the protocol's messages")]
pub enum LineAction {
    /// Give a node a line. The home's frame has its current bytes.
    Grant { line: LineNumber, to: NodeId, access: Access },
    /// Ask a node to give a line up.
    Recall { line: LineNumber, from: NodeId },
    /// Ask the page directory for a page, to write, in the name of [`BY_LINES`](super::BY_LINES).
    RequestPage(PageNumber),
    /// Give that page up.
    ReleasePage(PageNumber),
}

/// Who holds the lines of a home's pages, and who waits for them. A new view starts with an empty one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LineDirectory {
    pages: FxHashMap<PageNumber, Entry>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Entry {
    tenure: Tenure,
    holders: SmallVec<[Holder; 1]>,
    waiting: SmallVec<[Request; 1]>,
}

/// Where the line directory stands with the page directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Tenure {
    #[default]
    Absent,
    Requested,
    Held,
    /// The page goes back as soon as its lines have.
    Recalled,
}

/// One node's lines of a page, with a bit for each. It holds at least one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Holder {
    node: NodeId,
    held: u64,
    writable: u64,
    recalled: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Request {
    line: LineNumber,
    from: NodeId,
    need: Need,
}

type Out = Vec<LineAction>;

impl LineDirectory {
    /// A node asks for more of a line than it has. It asks once, and waits for the grant.
    pub fn handle_request(
        &mut self,
        line: LineNumber,
        from: NodeId,
        need: Need,
        out: &mut Out,
    ) -> Result<(), Violation> {
        let entry = self.pages.entry(line.page()).or_default();
        let is_waiting = entry.waiting.iter().any(|request| (request.line, request.from) == (line, from));
        if is_waiting || entry.access_of(line, from) >= Some(need.access()) {
            return Err(Violation::Needless(line.page()));
        }
        entry.waiting.push(Request { line, from, need });
        entry.advance(line.page(), out);
        Ok(())
    }

    /// A node gives a line up, asked or not, and says what it held. Its bytes must reach the frame before `out` is acted on.
    pub fn handle_release(
        &mut self,
        line: LineNumber,
        from: NodeId,
        out: &mut Out,
    ) -> Result<Access, Violation> {
        let not_held = Violation::NotHeld(line.page());
        let entry = self.pages.get_mut(&line.page()).ok_or(not_held)?;
        let held = entry.access_of(line, from).ok_or(not_held)?;
        entry.holders.retain(|holder| holder.node != from || holder.give_up(bit(line)));
        self.advance(line.page(), out);
        Ok(held)
    }

    /// The page directory grants a page that was asked for.
    pub fn handle_page_grant(&mut self, page: PageNumber, out: &mut Out) {
        let entry = self.pages.get_mut(&page).filter(|entry| entry.tenure == Tenure::Requested);
        entry.expect("the page was asked for").tenure = Tenure::Held;
        self.advance(page, out);
    }

    /// The page directory wants a page back. If its release crossed this recall, there is nothing to do.
    pub fn handle_page_recall(&mut self, page: PageNumber, out: &mut Out) {
        if let Some(entry) = self.pages.get_mut(&page).filter(|entry| entry.tenure == Tenure::Held) {
            entry.tenure = Tenure::Recalled;
            entry.holders.iter_mut().for_each(|holder| holder.recall(page, holder.held, out));
            self.advance(page, out);
        }
    }

    /// What the home believes that a node may do with a line.
    pub fn access_of(&self, line: LineNumber, node: NodeId) -> Option<Access> {
        self.pages.get(&line.page())?.access_of(line, node)
    }

    fn advance(&mut self, page: PageNumber, out: &mut Out) {
        let entry = self.pages.get_mut(&page).expect("only a page with an entry advances");
        entry.advance(page, out);
        if entry.tenure == Tenure::Absent {
            self.pages.remove(&page);
        }
    }
}

impl Entry {
    fn advance(&mut self, page: PageNumber, out: &mut Out) {
        if self.tenure == Tenure::Held {
            let served = (0..self.waiting.len())
                .take_while(|&turn| self.grant_or_recall(self.waiting[turn], out))
                .count();
            self.waiting.drain(..served);
        }
        if matches!(self.tenure, Tenure::Held | Tenure::Recalled) && self.holders.is_empty() {
            self.tenure = Tenure::Absent;
            out.push(LineAction::ReleasePage(page));
        }
        if self.tenure == Tenure::Absent && !self.waiting.is_empty() {
            self.tenure = Tenure::Requested;
            out.push(LineAction::RequestPage(page));
        }
    }

    /// Grants a request, or recalls the line from all that stand in its way. Says whether it has granted it.
    fn grant_or_recall(&mut self, Request { line, from: to, need }: Request, out: &mut Out) -> bool {
        let (mut is_shared, mut is_blocked) = (false, false);
        for other in
            self.holders.iter_mut().filter(|holder| holder.node != to && holder.held & bit(line) != 0)
        {
            is_shared = true;
            if need == Need::Write || other.writable & bit(line) != 0 {
                is_blocked = true;
                other.recall(line.page(), bit(line), out);
            }
        }
        if is_blocked {
            return false;
        }
        let access = if need == Need::Read || is_shared { Access::Read } else { Access::Write };
        let position = self.holders.iter().position(|holder| holder.node == to).unwrap_or_else(|| {
            self.holders.push(Holder { node: to, held: 0, writable: 0, recalled: 0 });
            self.holders.len() - 1
        });
        let holder = &mut self.holders[position];
        assert!(holder.recalled & bit(line) == 0, "line {line} is granted while it is being recalled");
        holder.held |= bit(line);
        holder.writable |= if access == Access::Write { bit(line) } else { 0 };
        out.push(LineAction::Grant { line, to, access });
        true
    }

    fn access_of(&self, line: LineNumber, node: NodeId) -> Option<Access> {
        let holder =
            self.holders.iter().find(|holder| holder.node == node && holder.held & bit(line) != 0)?;
        Some(if holder.writable & bit(line) != 0 { Access::Write } else { Access::Read })
    }
}

impl Holder {
    /// Recalls those of some lines that have not been recalled yet.
    fn recall(&mut self, page: PageNumber, lines: u64, out: &mut Out) {
        let new = lines & !self.recalled;
        self.recalled |= new;
        out.extend(
            page.lines()
                .filter(|&line| new & bit(line) != 0)
                .map(|line| LineAction::Recall { line, from: self.node }),
        );
    }

    /// Says whether it has any others.
    fn give_up(&mut self, lines: u64) -> bool {
        (self.held, self.writable, self.recalled) =
            (self.held & !lines, self.writable & !lines, self.recalled & !lines);
        self.held != 0
    }
}

fn bit(line: LineNumber) -> u64 {
    1 << (line.offset() / LINE_BYTES)
}
