//! The home's side of coherence by the line: one entry for each page of which a line is out or is asked for.
//!
//! A page stays with its lines until it is recalled, with or without an entry. The requests for a page's lines are served in arrival order. A release is its own acknowledgment.

use std::collections::hash_map::Entry::Occupied;
use std::collections::hash_map::OccupiedEntry;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use spanvm_units::{Access, LINE_BYTES, LineNumber, PageNumber};

use super::{HolderId, Need};
use crate::{BY_LINES, Directory, Violation};

/// What a home must do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[expect(missing_docs, reason = "the fields are those of the protocol's messages")]
pub enum LineAction {
    /// Give a holder a line. The home's frame has its current bytes.
    Grant { line: LineNumber, to: HolderId, access: Access },
    /// Ask a holder to give a line up.
    Recall { line: LineNumber, from: HolderId },
    /// Ask the page directory for a page in the name of [`BY_LINES`], [as a need says](Directory::access_for).
    RequestPage(PageNumber, Need),
    /// Give up all but so much of that page.
    ReleasePage(PageNumber, Option<Access>),
}

/// Who holds the lines of a home's pages, and who waits for them. A new view starts with an empty one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LineDirectory {
    pages: FxHashMap<PageNumber, Entry>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Entry {
    /// What the page directory has granted. No line is held with more.
    tenure: Option<Access>,
    is_requested: bool,
    /// What the page directory has let it keep, in a recall that waits for lines.
    recalled_to: Option<Option<Access>>,
    holders: SmallVec<[Holder; 1]>,
    waiting: SmallVec<[Request; 1]>,
}

/// One holder's lines of a page, with a bit for each. It holds at least one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Holder {
    id: HolderId,
    held: u64,
    writable: u64,
    recalled: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Request {
    line: LineNumber,
    from: HolderId,
    need: Need,
}

type Out = Vec<LineAction>;

impl LineDirectory {
    /// A holder asks for more of a line than it has. It asks once, and waits for the grant.
    pub fn handle_request(
        &mut self,
        line: LineNumber,
        from: HolderId,
        need: Need,
        pages: &Directory,
        out: &mut Out,
    ) -> Result<(), Violation> {
        let entry = self
            .pages
            .entry(line.page())
            .or_insert_with(|| Entry { tenure: pages.access_of(line.page(), BY_LINES), ..Entry::default() });
        let is_waiting = entry.waiting.iter().any(|request| (request.line, request.from) == (line, from));
        if is_waiting || entry.access_of(line, from) >= Some(need.access()) {
            return Err(Violation::Needless(line.page()));
        }
        entry.waiting.push(Request { line, from, need });
        entry.advance(line.page(), out);
        Ok(())
    }

    /// A holder gives a line up, asked or not, and says what it held. Its bytes must reach the frame before `out` is acted on.
    pub fn handle_release(
        &mut self,
        line: LineNumber,
        from: HolderId,
        out: &mut Out,
    ) -> Result<Access, Violation> {
        let not_held = Violation::NotHeld(line.page());
        let Occupied(mut entry) = self.pages.entry(line.page()) else { return Err(not_held) };
        let held = entry.get().access_of(line, from).ok_or(not_held)?;
        entry.get_mut().holders.retain(|holder| holder.id != from || holder.give_up(bit(line)));
        advance(entry, out);
        Ok(held)
    }

    /// The page directory grants a page that was asked for.
    pub fn handle_page_grant(&mut self, page: PageNumber, access: Access, out: &mut Out) {
        let entry =
            self.pages.get_mut(&page).filter(|entry| entry.is_requested).expect("the page was asked for");
        (entry.tenure, entry.is_requested) = (Some(access), false);
        entry.advance(page, out);
    }

    /// The page directory wants all but `keep` of a page back.
    pub fn handle_page_recall(&mut self, page: PageNumber, keep: Option<Access>, out: &mut Out) {
        let Occupied(mut entry) = self.pages.entry(page) else {
            return out.push(LineAction::ReleasePage(page, keep));
        };
        assert!(
            entry.get_mut().recalled_to.replace(keep).is_none(),
            "page {page} is recalled once at a time"
        );
        entry.get_mut().holders.iter_mut().for_each(|holder| holder.recall(page, holder.beyond(keep), out));
        advance(entry, out);
    }

    /// What the home believes that a holder may do with a line.
    pub fn access_of(&self, line: LineNumber, of: HolderId) -> Option<Access> {
        self.pages.get(&line.page())?.access_of(line, of)
    }

    /// The lines of a page that any holder may write.
    pub fn writable_lines(&self, page: PageNumber) -> impl Iterator<Item = LineNumber> {
        let holders = self.pages.get(&page).into_iter().flat_map(|entry| &entry.holders);
        let writable = holders.fold(0, |lines, holder| lines | holder.writable);
        page.lines().take_while(move |_| writable != 0).filter(move |&line| writable & bit(line) != 0)
    }
}

/// Advances an entry, and removes it if no line is out or asked for.
fn advance(mut entry: OccupiedEntry<PageNumber, Entry>, out: &mut Out) {
    let page = *entry.key();
    entry.get_mut().advance(page, out);
    if entry.get().holders.is_empty() && entry.get().waiting.is_empty() {
        entry.remove();
    }
}

impl Entry {
    fn advance(&mut self, page: PageNumber, out: &mut Out) {
        if let Some(keep) = self.recalled_to {
            if self.holders.iter().any(|holder| holder.beyond(keep) != 0) {
                return;
            }
            (self.tenure, self.recalled_to) = (keep, None);
            out.push(LineAction::ReleasePage(page, keep));
        }
        while let Some(&first) = self.waiting.first() {
            if self.tenure < Some(first.need.access()) {
                let is_new = !std::mem::replace(&mut self.is_requested, true);
                return out.extend(is_new.then_some(LineAction::RequestPage(page, first.need)));
            } else if !self.grant_or_recall(first, out) {
                // A line that two want at once may well be one that they only read.
                self.waiting[0].need = if first.need == Need::Write { Need::Write } else { Need::Read };
                return;
            }
            self.waiting.remove(0);
        }
    }

    /// Grants a request, or recalls the line from all that stand in its way. Says whether it has granted it.
    fn grant_or_recall(&mut self, Request { line, from: to, need }: Request, out: &mut Out) -> bool {
        let (mut is_shared, mut is_blocked) = (false, false);
        for other in self.holders.iter_mut().filter(|holder| holder.id != to && holder.held & bit(line) != 0)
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
        let access = if need == Need::Read || is_shared || self.tenure < Some(Access::Write) {
            Access::Read
        } else {
            Access::Write
        };
        let position = self.holders.iter().position(|holder| holder.id == to).unwrap_or_else(|| {
            self.holders.push(Holder { id: to, held: 0, writable: 0, recalled: 0 });
            self.holders.len() - 1
        });
        let holder = &mut self.holders[position];
        assert!(holder.recalled & bit(line) == 0, "line {line} is granted while it is being recalled");
        holder.held |= bit(line);
        holder.writable |= if access == Access::Write { bit(line) } else { 0 };
        out.push(LineAction::Grant { line, to, access });
        true
    }

    fn access_of(&self, line: LineNumber, of: HolderId) -> Option<Access> {
        let holder = self.holders.iter().find(|holder| holder.id == of && holder.held & bit(line) != 0)?;
        Some(if holder.writable & bit(line) != 0 { Access::Write } else { Access::Read })
    }
}

impl Holder {
    /// The lines of which it has more than so much.
    fn beyond(&self, access: Option<Access>) -> u64 {
        match access {
            None => self.held,
            Some(Access::Read) => self.writable,
            Some(Access::Write) => 0,
        }
    }

    /// Recalls those of some lines that have not been recalled yet.
    fn recall(&mut self, page: PageNumber, lines: u64, out: &mut Out) {
        let new = lines & !self.recalled;
        self.recalled |= new;
        out.extend(
            page.lines()
                .filter(|&line| new & bit(line) != 0)
                .map(|line| LineAction::Recall { line, from: self.id }),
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
