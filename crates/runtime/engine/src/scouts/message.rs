//! What a gathered node, its scouts and the homes say to each other. None of it gives or takes a right.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteArray;
use spanvm_cpu::{Hart, Privilege, Want};
use spanvm_memory::LineBytes;
use spanvm_units::{Access, LineNumber, PAGE_BYTES, PAGE_LINES, PageNumber};

use crate::wire::Refused;

/// No message lists more lines and pages than this.
pub(super) const MOST_ITEMS: usize = 8192;
/// A peek asks for no more than so many lines, or as many bytes in pages.
pub(super) const MOST_PEEKED_LINES: usize = 1024;

/// One run of one scout, from a copy of the real hart to its end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Trip {
    pub scout: u16,
    pub number: u32,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ScoutMessage {
    /// For a scout: drop everything, run on from this hart, and report about so many lines at a time.
    Start(Box<Hart>, u16),
    /// For a scout: the real hart has reached so many more of its reports.
    Reached(u8),
    /// For a scout: give your memory back.
    Stop,
    /// For the gathered node.
    Report(Report),
    /// For any node: what is in these?
    Peek(Peek),
    /// The answer, for a scout.
    Sights(Vec<Sight>),
}

/// What a scout has used in a stretch of its trip.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub instructions: u32,
    pub used: Vec<Want>,
    /// Whether the scout can go no further.
    pub is_last: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Peek {
    pub wanted: Vec<Want>,
    /// Whether a home is to answer even for what the gathered node may have changed.
    pub takes_stale: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Sight {
    Line(LineNumber, #[serde(with = "serde_bytes")] LineBytes),
    Page(PageNumber, Box<ByteArray<PAGE_BYTES>>),
    /// From a home: the gathered node may write this, and holds its whole page or not.
    Lent(Want, bool),
    /// From the gathered node: it does not have this.
    AtHome(Want),
}

impl ScoutMessage {
    /// Refuses what no scout or gathered node would send.
    pub fn check(&self, ram_pages: u32) -> Result<(), Refused> {
        let is_ram = |want: Want| match want {
            Want::Line(line, _) => line.0 / (PAGE_LINES as u64) < ram_pages.into(),
            Want::Page(page, _) => page.0 < ram_pages,
        };
        let (is_sound, what) = match self {
            Self::Start(hart, _) => (is_scoutable(hart), "a hart that is not running a program"),
            Self::Reached(_) | Self::Stop => return Ok(()),
            Self::Report(Report { used, .. }) => {
                (used.len() <= MOST_ITEMS && used.iter().copied().all(is_ram), "a report beyond RAM")
            }
            Self::Peek(Peek { wanted, .. }) => (
                wanted.iter().copied().map(lines_in).sum::<usize>() <= MOST_PEEKED_LINES
                    && wanted.iter().copied().all(is_ram),
                "a peek that is too large, or beyond RAM",
            ),
            Self::Sights(sights) => (
                sights.len() <= MOST_ITEMS && sights.iter().map(Sight::subject).all(is_ram),
                "a sight beyond RAM",
            ),
        };
        is_sound.then_some(()).ok_or(Refused::Misplaced(what))
    }
}

impl Sight {
    fn subject(&self) -> Want {
        match *self {
            Self::Line(line, _) => Want::Line(line, Access::Read),
            Self::Page(page, _) => Want::Page(page, Access::Read),
            Self::Lent(want, _) | Self::AtHome(want) => want,
        }
    }
}

/// Only programs are scouted.
pub(super) fn is_scoutable(hart: &Hart) -> bool {
    hart.privilege() == Privilege::User
        && hart.unanswered().is_none()
        && hart.pc.is_multiple_of(2)
        && hart.x[0] == 0
        && hart.retired() < u64::MAX / 2
}

pub(crate) fn page_of(want: Want) -> PageNumber {
    match want {
        Want::Line(line, _) => line.page(),
        Want::Page(page, _) => page,
    }
}

pub(super) fn lines_in(want: Want) -> usize {
    if matches!(want, Want::Line(..)) { 1 } else { PAGE_LINES }
}

#[cfg(test)]
mod tests {
    use spanvm_units::VcpuId;

    use super::*;

    #[test]
    fn unsound_messages_are_refused() {
        const RAM_PAGES: u32 = 100;
        let line = |number| Want::Line(LineNumber(number), Access::Read);
        let page = |number| Want::Page(PageNumber(number), Access::Read);
        let peek = |wanted| ScoutMessage::Peek(Peek { wanted, takes_stale: false });
        let report = |used| ScoutMessage::Report(Report { instructions: 0, used, is_last: false });
        for sound in [peek(vec![line(6399), page(99)]), peek(vec![page(0); 16]), report(vec![line(0)])] {
            assert!(sound.check(RAM_PAGES).is_ok(), "{sound:?}");
        }
        for unsound in [
            ScoutMessage::Start(Hart::new(VcpuId(0)).into(), 1),
            peek(vec![line(6400)]),
            // Its page's number would be 0, if it were cut to 32 bits.
            peek(vec![line(1 << 38)]),
            peek(vec![page(0); 17]),
            report(vec![page(100)]),
            report(vec![line(0); MOST_ITEMS + 1]),
            ScoutMessage::Sights(vec![Sight::Line(LineNumber(6400), [0; _])]),
            ScoutMessage::Sights(vec![Sight::AtHome(page(100))]),
        ] {
            assert!(matches!(unsound.check(RAM_PAGES), Err(Refused::Misplaced(_))), "{unsound:?}");
        }
    }
}
