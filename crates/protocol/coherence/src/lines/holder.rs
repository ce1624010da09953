//! A vCPU's side of coherence by the line.
//!
//! - A line has a *way* in the vCPU's cache from its request until its release, so a grant always finds room.
//! - A vCPU has one request for a line in flight, and a line with one is never evicted.
//! - The vCPU uses its lines with no lock, so nothing here may be called while it runs.

use spanvm_units::{LineNumber, Rights, Words};

use super::Need;
use crate::Violation;

/// The cache in which a vCPU's lines lie.
pub trait Ways {
    /// The content of a line.
    type Bytes;

    /// The vCPU's rights to a line, and whether a request for it is in flight.
    fn standing(&self, line: LineNumber) -> (Rights, bool);
    /// Marks a line as requested, in a way of its own. If there is none free, it may name a line to evict.
    fn reserve(&self, line: LineNumber) -> Result<(), Option<LineNumber>>;
    /// Ends a line's request, and lets the vCPU use it. The words that it can read already keep their bytes.
    fn grant(&self, line: LineNumber, rights: Rights, bytes: &Self::Bytes);
    /// Takes away the rights to all but some words, and returns the line if it was written. Only a right or a request keeps the way.
    fn cut_down(&self, line: LineNumber, keep: Words) -> Option<Self::Bytes>;
}

/// What a holder must tell a line's home.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum LineHolderAction<B> {
    /// It asks for some of the line's words, and for as many others as are free.
    Request(LineNumber, Need, Words),
    /// It gives up all but some of the words, with the line's bytes if they were written.
    Release(LineNumber, Words, Option<B>),
}

/// One vCPU, as a holder of lines.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct LineHolder {
    requested: usize,
    held: usize,
}

impl LineHolder {
    /// The vCPU wants some words of a line. If every way that could take it awaits a grant, it must ask again when those have come.
    pub fn handle_miss<W: Ways>(
        &mut self,
        line: LineNumber,
        need: Need,
        words: Words,
        ways: &W,
        out: &mut impl FnMut(LineHolderAction<W::Bytes>),
    ) {
        let (held, is_requested) = ways.standing(line);
        if is_requested || held.allow(need.access(), words) {
            return;
        }
        while let Err(victim) = ways.reserve(line) {
            let Some(victim) = victim else { return };
            self.release(victim, Words::NONE, ways, out);
        }
        self.requested += 1;
        out(LineHolderAction::Request(line, need, words));
    }

    /// The home grants a line that was asked for.
    pub fn handle_grant<W: Ways>(
        &mut self,
        line: LineNumber,
        rights: Rights,
        bytes: &W::Bytes,
        ways: &W,
    ) -> Result<(), Violation> {
        let (held, is_requested) = ways.standing(line);
        if !is_requested || rights.most().is_none() {
            return Err(Violation::NotRequested(line.page()));
        }
        ways.grant(line, rights, bytes);
        self.requested -= 1;
        self.held += usize::from(held.most().is_none());
        Ok(())
    }

    /// The home wants a line back, but for some words. If a release crossed this recall, there is nothing to do.
    pub fn handle_recall<W: Ways>(
        &mut self,
        line: LineNumber,
        keep: Words,
        ways: &W,
        out: &mut impl FnMut(LineHolderAction<W::Bytes>),
    ) {
        if let (held, _) = ways.standing(line)
            && held.most().is_some()
        {
            self.release(line, keep & held.readable, ways, out);
        }
    }

    /// Gives up a line, unless it is requested or gone.
    pub fn evict<W: Ways>(
        &mut self,
        line: LineNumber,
        ways: &W,
        out: &mut impl FnMut(LineHolderAction<W::Bytes>),
    ) {
        if let (held, false) = ways.standing(line)
            && held.most().is_some()
        {
            self.release(line, Words::NONE, ways, out);
        }
    }

    /// Whether any request is in flight.
    pub fn is_waiting(&self) -> bool {
        self.requested > 0
    }

    /// Whether the vCPU may use any line.
    pub fn holds_any(&self) -> bool {
        self.held > 0
    }

    fn release<W: Ways>(
        &mut self,
        line: LineNumber,
        kept: Words,
        ways: &W,
        out: &mut impl FnMut(LineHolderAction<W::Bytes>),
    ) {
        self.held -= usize::from(kept.is_empty());
        out(LineHolderAction::Release(line, kept, ways.cut_down(line, kept)));
    }
}
