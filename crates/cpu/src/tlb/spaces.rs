//! Numbers for address spaces, which make a wide fence cost nothing.
//!
//! Each recent value of `satp` has a number that is part of every tag. A fence retires the number, and the
//! entries that carry it never match again. Numbers are not used twice until the table has been emptied.

use crate::walk::{Satp, span_bits};

const RECENT_SPACES: usize = 8;
const FILTER_WORDS: usize = 64;
const SUPERPAGE_LEVELS: std::ops::Range<u8> = 1..4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Space(pub u16);

impl Space {
    /// Guest-physical addresses: bare mode, and the page tables themselves. It is never retired.
    pub const PHYSICAL: Self = Self(0);
    /// The highest number that fits a tag, which marks an empty entry.
    pub const NONE: Self = Self(0x7ff);
}

pub(super) struct Spaces {
    /// The live spaces, the most recently entered first.
    recent: Vec<(Satp, Space)>,
    next: Space,
    /// A Bloom filter of the superpages from which live entries may have come. They are cached 4 KiB at a
    /// time, but a fence for any address in one must end them all.
    superpages: [u64; FILTER_WORDS],
}

impl Spaces {
    pub fn new() -> Self {
        Self { recent: Vec::new(), next: Space(1), superpages: [0; FILTER_WORDS] }
    }

    /// The number of an address space, or `None` if it needs a new one and there are none left.
    pub fn of(&mut self, satp: Satp) -> Option<Space> {
        if satp.is_bare() {
            return Some(Space::PHYSICAL);
        }
        match self.recent.iter().position(|&(known, _)| known == satp) {
            Some(0) => {}
            Some(position) => self.recent[..=position].rotate_right(1),
            None if self.next == Space::NONE => return None,
            None => {
                self.recent.truncate(RECENT_SPACES - 1);
                self.recent.insert(0, (satp, self.next));
                self.next.0 += 1;
            }
        }
        Some(self.recent[0].1)
    }

    pub fn is_live(&self, space: Space) -> bool {
        space == Space::PHYSICAL || self.recent.iter().any(|&(_, live)| live == space)
    }

    /// Ends every translation made under one ASID, or under any.
    pub fn retire(&mut self, asid: Option<u16>) {
        self.recent.retain(|(satp, _)| asid.is_some_and(|asid| satp.asid() != asid));
        if self.recent.is_empty() {
            self.superpages.fill(0);
        }
    }

    pub fn note_leaf(&mut self, address: u64, level: u8) {
        if SUPERPAGE_LEVELS.contains(&level) {
            let (word, bit) = filter_bit(address, level);
            self.superpages[word] |= bit;
        }
    }

    pub fn may_be_in_superpage(&self, address: u64) -> bool {
        SUPERPAGE_LEVELS
            .map(|level| filter_bit(address, level))
            .any(|(word, bit)| self.superpages[word] & bit != 0)
    }
}

fn filter_bit(address: u64, level: u8) -> (usize, u64) {
    const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
    let superpage = address >> span_bits(level.into()) << 2 | u64::from(level);
    let hash = superpage.wrapping_mul(GOLDEN_RATIO) >> (64 - (64 * FILTER_WORDS).ilog2());
    (hash as usize / 64, 1 << (hash % 64))
}
