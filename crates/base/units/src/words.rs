//! The words of a line, which are the smallest parts of memory that can have a writer of their own.

use std::ops::{BitAnd, BitOr, Not, Sub};

use serde::{Deserialize, Serialize};

use crate::{Access, LINE_BYTES};

/// The size of a word.
pub const WORD_BYTES: usize = 4;
/// How many words a line has.
pub const LINE_WORDS: usize = LINE_BYTES / WORD_BYTES;

/// Some of a line's words, with a bit for each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[repr(transparent)]
pub struct Words(pub u16);

/// What may be done with a line. Whatever may be written may be read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
#[expect(missing_docs, reason = "the names say it")]
pub struct Rights {
    pub readable: Words,
    pub writable: Words,
}

impl Words {
    /// No word.
    pub const NONE: Self = Self(0);
    /// The whole line.
    pub const ALL: Self = Self(u16::MAX);

    /// Those that an access touches in the line where it begins.
    #[inline]
    pub fn touched(address: u64, bytes: usize) -> Self {
        let offset = address as usize % LINE_BYTES;
        let end = (offset + bytes).min(LINE_BYTES).div_ceil(WORD_BYTES);
        Self(((1u32 << end) - (1 << (offset / WORD_BYTES))) as u16)
    }

    /// One word, by its position in the line.
    pub fn single(position: usize) -> Self {
        Self(1 << position)
    }

    /// Whether there is none.
    pub fn is_empty(self) -> bool {
        self == Self::NONE
    }

    /// Whether all of some others are among these.
    pub fn contains(self, others: Self) -> bool {
        (others - self).is_empty()
    }

    /// Their positions in the line, in order.
    pub fn positions(self) -> impl Iterator<Item = usize> {
        let rests = std::iter::successors(Some(self.0), |rest| Some(rest & rest.wrapping_sub(1)));
        rests.take_while(|&rest| rest != 0).map(|rest| rest.trailing_zeros() as usize)
    }

    /// How many there are.
    #[inline]
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// These, and the other half of each aligned pair that has one of them.
    #[must_use]
    pub fn whole_pairs(self) -> Self {
        const LOW_HALVES: u16 = 0x5555;
        Self(self.0 | (self.0 & LOW_HALVES) << 1 | self.0 >> 1 & LOW_HALVES)
    }

    /// Those in which two lines differ.
    #[inline]
    pub fn differing(one: &[u32; LINE_WORDS], other: &[u32; LINE_WORDS]) -> Self {
        Self((0..LINE_WORDS).fold(0, |words, word| words | u16::from(one[word] != other[word]) << word))
    }

    /// The first of two lines, with these words from the second.
    #[inline]
    pub fn blend(self, old: impl FnOnce() -> [u8; LINE_BYTES], new: &[u8; LINE_BYTES]) -> [u8; LINE_BYTES] {
        if self == Self::ALL {
            return *new;
        }
        let mut blend = old();
        for offset in self.positions().map(|position| position * WORD_BYTES) {
            blend[offset..][..WORD_BYTES].copy_from_slice(&new[offset..][..WORD_BYTES]);
        }
        blend
    }
}

impl Rights {
    /// The words that allow an access.
    pub fn words_for(self, access: Access) -> Words {
        if access == Access::Write { self.writable } else { self.readable }
    }

    /// Whether some words all allow an access.
    pub fn allow(self, access: Access, words: Words) -> bool {
        self.words_for(access).contains(words)
    }

    /// The most that may be done with any word.
    pub fn most(self) -> Option<Access> {
        [Access::Write, Access::Read].into_iter().find(|&access| !self.words_for(access).is_empty())
    }

    /// Whether every word has the same rights.
    pub fn are_uniform(self) -> bool {
        [self.readable, self.writable].iter().all(|words| matches!(*words, Words::NONE | Words::ALL))
    }

    /// The same rights, to some of the words only.
    #[must_use]
    pub fn within(self, words: Words) -> Self {
        Self { readable: self.readable & words, writable: self.writable & words }
    }
}

impl From<Access> for Rights {
    /// To the whole line.
    fn from(access: Access) -> Self {
        Self {
            readable: Words::ALL,
            writable: if access == Access::Write { Words::ALL } else { Words::NONE },
        }
    }
}

impl BitAnd for Words {
    type Output = Self;

    fn bitand(self, others: Self) -> Self {
        Self(self.0 & others.0)
    }
}

impl BitOr for Words {
    type Output = Self;

    fn bitor(self, others: Self) -> Self {
        Self(self.0 | others.0)
    }
}

impl Sub for Words {
    type Output = Self;

    fn sub(self, others: Self) -> Self {
        self & !others
    }
}

impl Not for Words {
    type Output = Self;

    fn not(self) -> Self {
        Self(!self.0)
    }
}
