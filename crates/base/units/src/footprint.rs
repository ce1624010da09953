//! What a chunk of instructions has done to the words of a line.

use crate::{Access, Words};

/// What an instruction does to its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Use {
    /// It reads them.
    Load,
    /// It replaces them. Unless they are whole words, that counts as an update.
    Store,
    /// It may read them, and may change them.
    Update,
    /// An update that may take or give up a lock.
    Lock,
    /// It adds to one word, and does not look at the sum.
    AddNarrow,
    /// The same for two.
    AddWide,
}

/// The words that have been used. Translated code keeps this too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct Footprint {
    /// Read before they were stored.
    pub read: Words,
    /// Stored.
    pub stored: Words,
    /// Added to singly, and in pairs.
    pub added: [Words; 2],
}

impl Use {
    /// Each is at the position of its number.
    pub const ALL: [Self; 6] =
        [Self::Load, Self::Store, Self::Update, Self::Lock, Self::AddNarrow, Self::AddWide];

    /// An addition to so many bytes.
    pub fn add(bytes: usize) -> Self {
        if bytes == 4 { Self::AddNarrow } else { Self::AddWide }
    }

    /// The right that it takes.
    pub fn access(self) -> Access {
        if self == Self::Load { Access::Read } else { Access::Write }
    }
}

/// The most that an access can be.
impl From<Access> for Use {
    fn from(access: Access) -> Self {
        if access == Access::Read { Self::Load } else { Self::Update }
    }
}

impl Footprint {
    /// Adds a use of some words.
    pub fn note(&mut self, usage: Use, words: Words) {
        let Self { read, stored, added: [narrow, wide] } = self;
        match usage {
            Use::Load => *read = *read | (words - *stored),
            Use::Store => *stored = *stored | words,
            Use::Update | Use::Lock => (*read, *stored) = (*read | (words - *stored), *stored | words),
            Use::AddNarrow => *narrow = *narrow | words,
            Use::AddWide => *wide = *wide | words,
        }
    }

    /// The one that has these bits in the host's memory.
    #[inline]
    pub fn from_bits(bits: u64) -> Self {
        let [read, stored, narrow, wide] = [0, 16, 32, 48].map(|shift| Words((bits >> shift) as u16));
        Self { read, stored, added: [narrow, wide] }
    }

    /// Those bits.
    #[inline]
    pub fn to_bits(self) -> u64 {
        let Self { read, stored, added: [narrow, wide] } = self;
        [wide, narrow, stored, read].into_iter().fold(0, |bits, words| bits << 16 | u64::from(words.0))
    }
}
