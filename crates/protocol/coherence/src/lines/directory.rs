//! The home's side of coherence by the line: one entry for each page of which a line is out or is asked for.
//!
//! - A page stays with its lines until it is recalled, with or without an entry.
//! - The requests for a page's lines are served in arrival order.
//! - A release is its own acknowledgment. A holder has one recall of a line at a time, and nobody is granted the line until
//!   that is answered. So no release crosses a grant.

use std::collections::hash_map::Entry::Occupied;
use std::collections::hash_map::OccupiedEntry;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use spanvm_units::{Access, LINE_BYTES, LineNumber, PageNumber, Rights, Words};

use super::{HolderId, Need};
use crate::{BY_LINES, Directory, Violation};

/// What a home must do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[expect(missing_docs, reason = "the fields are those of the protocol's messages")]
pub enum LineAction {
    /// Tell a holder all of its rights to a line. The home's frame has the current bytes of the words that are new to it.
    Grant { line: LineNumber, to: HolderId, rights: Rights },
    /// Ask a holder to give a line up, but for some words.
    Recall { line: LineNumber, from: HolderId, keep: Words },
    /// Ask the page directory for a page in the name of [`BY_LINES`], [as a need says](Directory::access_for).
    RequestPage(PageNumber, Need),
    /// Give up all but so much of that page.
    ReleasePage(PageNumber, Option<Access>),
}

/// A holder's request for some words of a line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[expect(missing_docs, reason = "the fields are those of the protocol's message")]
pub struct LineRequest {
    pub line: LineNumber,
    pub from: HolderId,
    pub need: Need,
    pub words: Words,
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
    holdings: SmallVec<[Holding; 2]>,
    waiting: SmallVec<[LineRequest; 1]>,
}

/// What one holder has of one line, which is at least a word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Holding {
    holder: HolderId,
    /// In its page.
    position: u8,
    rights: Rights,
    /// Those of the words that it has asked for by name, and so is known to use.
    used: Words,
    is_recalled: bool,
}

type Out = Vec<LineAction>;

impl LineDirectory {
    /// A holder asks for more of a line than it has. It asks once, and waits for the grant.
    pub fn handle_request(
        &mut self,
        request: LineRequest,
        pages: &Directory,
        out: &mut Out,
    ) -> Result<(), Violation> {
        let (LineRequest { line, from, need, words }, page) = (request, request.line.page());
        if words.is_empty() {
            return Err(Violation::Needless(page));
        }
        let new = || Entry { tenure: pages.access_of(page, BY_LINES), ..Entry::default() };
        let entry = self.pages.entry(page).or_insert_with(new);
        let is_waiting = entry.waiting.iter().any(|request| (request.line, request.from) == (line, from));
        if is_waiting || entry.rights_of(line, from).allow(need.access(), words) {
            return Err(Violation::Needless(page));
        }
        entry.waiting.push(request);
        entry.advance(page, out);
        Ok(())
    }

    /// A holder gives up all but some words of a line, asked or not. Returns the rights that it had. Its bytes must reach the
    /// frame before `out` is acted on.
    pub fn handle_release(
        &mut self,
        line: LineNumber,
        from: HolderId,
        kept: Words,
        out: &mut Out,
    ) -> Result<Rights, Violation> {
        let not_held = Violation::NotHeld(line.page());
        let Occupied(mut entry) = self.pages.entry(line.page()) else { return Err(not_held) };
        let index = entry.get().find(line, from).ok_or(not_held)?;
        let holdings = &mut entry.get_mut().holdings;
        let Holding { rights, used, .. } = holdings[index];
        match rights.within(kept) {
            left if left.most().is_none() => _ = holdings.remove(index),
            left => {
                holdings[index] =
                    Holding { rights: left, used: used & kept, is_recalled: false, ..holdings[index] }
            }
        }
        advance(entry, out);
        Ok(rights)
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
        advance(entry, out);
    }

    /// What the home believes that a holder may do with a line.
    pub fn rights_of(&self, line: LineNumber, of: HolderId) -> Rights {
        self.pages.get(&line.page()).map(|entry| entry.rights_of(line, of)).unwrap_or_default()
    }
}

/// Advances an entry, and removes it if no line is out or asked for.
fn advance(mut entry: OccupiedEntry<PageNumber, Entry>, out: &mut Out) {
    let page = *entry.key();
    entry.get_mut().advance(page, out);
    if entry.get().holdings.is_empty() && entry.get().waiting.is_empty() {
        entry.remove();
    }
}

impl Entry {
    fn advance(&mut self, page: PageNumber, out: &mut Out) {
        if let Some(keep) = self.recalled_to {
            let mut in_the_way =
                self.holdings.iter_mut().filter(|holding| holding.rights.most() > keep).peekable();
            if in_the_way.peek().is_some() {
                return in_the_way.for_each(|holding| holding.recall(page, Words::NONE, out));
            }
            (self.tenure, self.recalled_to) = (keep, None);
            out.push(LineAction::ReleasePage(page, keep));
        }
        while let Some(&first) = self.waiting.first() {
            if self.tenure < Some(first.need.access()) {
                let is_new = !std::mem::replace(&mut self.is_requested, true);
                return out.extend(is_new.then_some(LineAction::RequestPage(page, first.need)));
            }
            let Some(free) = self.clear_way(first, out) else {
                // A line that two want at once may well be one that they only read.
                self.waiting[0].need = if first.need == Need::Write { Need::Write } else { Need::Read };
                return;
            };
            self.grant(first, free, out);
            self.waiting.remove(0);
        }
    }

    /// Recalls a line from all that stand in the way of a request. If none does, returns the rights that the others leave free.
    fn clear_way(
        &mut self,
        LineRequest { line, from, need, words }: LineRequest,
        out: &mut Out,
    ) -> Option<Rights> {
        let (mut free, mut is_blocked) = (Rights::from(Access::Write), false);
        for holding in self.holdings.iter_mut().filter(|holding| holding.position == position_of(line)) {
            if holding.holder != from {
                let left = Rights { readable: !holding.rights.writable, writable: !holding.rights.readable };
                if !left.allow(need.access(), words) {
                    holding.recall(line.page(), holding.used - words, out);
                }
                free = Rights {
                    readable: free.readable & left.readable,
                    writable: free.writable & left.writable,
                };
            }
            is_blocked |= holding.is_recalled;
        }
        (!is_blocked).then_some(free)
    }

    fn grant(
        &mut self,
        LineRequest { line, from: to, need, words }: LineRequest,
        free: Rights,
        out: &mut Out,
    ) {
        let index = self.find(line, to).unwrap_or_else(|| {
            let (rights, used, is_recalled) = Default::default();
            self.holdings.push(Holding {
                holder: to,
                position: position_of(line),
                rights,
                used,
                is_recalled,
            });
            self.holdings.len() - 1
        });
        let Holding { rights, used, .. } = &mut self.holdings[index];
        let writes =
            need != Need::Read && self.tenure == Some(Access::Write) && free.allow(Access::Write, words);
        *rights = Rights { writable: if writes { free.writable } else { rights.writable }, ..free };
        // To ask for all of a line is not to know which part will be used.
        *used = if words == Words::ALL { *used } else { *used | words };
        out.push(LineAction::Grant { line, to, rights: *rights });
    }

    fn find(&self, line: LineNumber, holder: HolderId) -> Option<usize> {
        self.holdings
            .iter()
            .position(|holding| (holding.position, holding.holder) == (position_of(line), holder))
    }

    fn rights_of(&self, line: LineNumber, holder: HolderId) -> Rights {
        self.find(line, holder).map(|index| self.holdings[index].rights).unwrap_or_default()
    }
}

impl Holding {
    /// Unless it is being recalled already. Whoever needs more than that recall asks again when it has been answered.
    fn recall(&mut self, page: PageNumber, keep: Words, out: &mut Out) {
        if !std::mem::replace(&mut self.is_recalled, true) {
            let line = page.line_at(usize::from(self.position) * LINE_BYTES);
            out.push(LineAction::Recall { line, from: self.holder, keep });
        }
    }
}

fn position_of(line: LineNumber) -> u8 {
    (line.offset() / LINE_BYTES) as u8
}
