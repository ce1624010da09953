//! What the audit logs have told of a page's latest content, as checksums of the page, its cache lines and its words.
//!
//! A CRC is linear, so the change in a part's gives the change in that of everything around it. The reverse does not hold:
//! when a page or a line changes as a whole, nothing is known any more of its parts.

use std::ops::Range;

use crc32fast::Hasher;
use rustc_hash::FxHashMap;

const WORD_BYTES: u64 = 4;
const LINE_WORDS: u64 = 16;
const LINE_BYTES: u64 = LINE_WORDS * WORD_BYTES;
const PAGE_LINES: u64 = 64;

/// The bytes of a page that a right covers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Part {
    Page,
    Line(u8),
    /// A line, and which of its words.
    Word(u8, u8),
}

impl Part {
    pub(super) fn line(line: u64) -> Option<Self> {
        (line < PAGE_LINES).then_some(Self::Line(line as u8))
    }

    pub(super) fn word(line: u64, word: u64) -> Option<Self> {
        (line < PAGE_LINES && word < LINE_WORDS).then_some(Self::Word(line as u8, word as u8))
    }

    pub(super) fn overlaps(self, other: Self) -> bool {
        let (ours, theirs) = (self.bytes(), other.bytes());
        ours.start < theirs.end && theirs.start < ours.end
    }

    fn bytes(self) -> Range<u64> {
        let (start, length) = match self {
            Self::Page => (0, PAGE_LINES * LINE_BYTES),
            Self::Line(line) => (u64::from(line) * LINE_BYTES, LINE_BYTES),
            Self::Word(line, word) => {
                (u64::from(line) * LINE_BYTES + u64::from(word) * WORD_BYTES, WORD_BYTES)
            }
        };
        start..start + length
    }

    /// The larger parts that it lies in.
    fn around(self) -> impl Iterator<Item = Self> {
        let parent = |part: &Self| match *part {
            Self::Page => None,
            Self::Line(_) => Some(Self::Page),
            Self::Word(line, _) => Some(Self::Line(line)),
        };
        std::iter::successors(parent(&self), parent)
    }
}

/// The checksums that are known of one page.
#[derive(Default)]
pub(super) struct Content(FxHashMap<Part, u32>);

impl Content {
    pub(super) fn crc_of(&self, part: Part) -> Option<u32> {
        self.0.get(&part).copied().or_else(|| match part {
            Part::Line(line) => self.crc_of_words(line),
            Part::Page | Part::Word(..) => None,
        })
    }

    /// A part that is seen for the first time is taken on trust. If it is stale, the changes that follow are wrong, which
    /// shows when someone next gains what is around it.
    pub(super) fn learn(&mut self, part: Part, crc: u32) {
        let old = self.crc_of(part);
        self.0.insert(part, crc);
        match old {
            Some(old) if old != crc => self.change(part, old ^ crc),
            _ => {}
        }
    }

    fn change(&mut self, part: Part, difference: u32) {
        match part {
            Part::Page => self.0.retain(|&known, _| known == part),
            Part::Line(line) => words(line).for_each(|word| _ = self.0.remove(&word)),
            Part::Word(..) => {}
        }
        for outer in part.around() {
            if let Some(crc) = self.0.get_mut(&outer) {
                *crc ^= followed_by(difference, 0, outer.bytes().end - part.bytes().end);
            }
        }
    }

    fn crc_of_words(&self, line: u8) -> Option<u32> {
        words(line).try_fold(0, |crc, word| Some(followed_by(crc, *self.0.get(&word)?, WORD_BYTES)))
    }
}

fn words(line: u8) -> impl Iterator<Item = Part> {
    (0..LINE_WORDS as u8).map(move |word| Part::Word(line, word))
}

/// The CRC of two strings together, from that of each and the length of the second.
fn followed_by(first: u32, second: u32, second_bytes: u64) -> u32 {
    let mut both = Hasher::new_with_initial(first);
    both.combine(&Hasher::new_with_initial_len(second, second_bytes));
    both.finalize()
}
