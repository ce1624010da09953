//! A vCPU's side of coherence by the line.
//!
//! - A line has a *way* in the vCPU's cache from its request until its release, so a grant always finds room.
//! - A vCPU has one request for a line in flight, and a line with one is never evicted.
//! - The vCPU uses its lines with no lock, so nothing here may be called while it runs.

use spanvm_units::{Access, LineNumber};

use super::Need;
use crate::Violation;

/// The cache in which a vCPU's lines lie.
pub trait Ways {
    /// The content of a line.
    type Bytes;

    /// The vCPU's rights to a line, and whether a request for it is in flight.
    fn standing(&self, line: LineNumber) -> (Option<Access>, bool);
    /// Marks a line as requested, in a way of its own. If there is none free, it may name a line to evict.
    fn reserve(&self, line: LineNumber) -> Result<(), Option<LineNumber>>;
    /// Ends a line's request, and lets the vCPU use it. One that it can read already keeps its bytes, which are the same.
    fn grant(&self, line: LineNumber, access: Access, bytes: &Self::Bytes);
    /// Takes every right to a line away, and returns its bytes if they were written. Only a request keeps the way.
    fn revoke(&self, line: LineNumber) -> Option<Self::Bytes>;
}

/// What a holder must tell a line's home.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum LineHolderAction<B> {
    /// It asks for the line.
    Request(LineNumber, Need),
    /// It gives the line up, with its bytes if they were written.
    Release(LineNumber, Option<B>),
}

/// One vCPU, as a holder of lines.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct LineHolder {
    requested: usize,
    held: usize,
}

impl LineHolder {
    /// The vCPU wants a line. If every way that could take it awaits a grant, it must ask again when those have come.
    pub fn handle_miss<W: Ways>(
        &mut self,
        line: LineNumber,
        need: Need,
        ways: &W,
        out: &mut impl FnMut(LineHolderAction<W::Bytes>),
    ) {
        let (held, is_requested) = ways.standing(line);
        if is_requested || held >= Some(need.access()) {
            return;
        }
        while let Err(victim) = ways.reserve(line) {
            let Some(victim) = victim else { return };
            self.release(victim, ways, out);
        }
        self.requested += 1;
        out(LineHolderAction::Request(line, need));
    }

    /// The home grants a line that was asked for.
    pub fn handle_grant<W: Ways>(
        &mut self,
        line: LineNumber,
        access: Access,
        bytes: &W::Bytes,
        ways: &W,
    ) -> Result<(), Violation> {
        let (held, true) = ways.standing(line) else { return Err(Violation::NotRequested(line.page())) };
        ways.grant(line, access, bytes);
        self.requested -= 1;
        self.held += usize::from(held.is_none());
        Ok(())
    }

    /// The home wants a line back. If a release crossed this recall, there is nothing to do.
    pub fn handle_recall<W: Ways>(
        &mut self,
        line: LineNumber,
        ways: &W,
        out: &mut impl FnMut(LineHolderAction<W::Bytes>),
    ) {
        if let (Some(_), _) = ways.standing(line) {
            self.release(line, ways, out);
        }
    }

    /// Gives up a line, unless it is requested or gone.
    pub fn evict<W: Ways>(
        &mut self,
        line: LineNumber,
        ways: &W,
        out: &mut impl FnMut(LineHolderAction<W::Bytes>),
    ) {
        if let (Some(_), false) = ways.standing(line) {
            self.release(line, ways, out);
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
        ways: &W,
        out: &mut impl FnMut(LineHolderAction<W::Bytes>),
    ) {
        self.held -= 1;
        out(LineHolderAction::Release(line, ways.revoke(line)));
    }
}
