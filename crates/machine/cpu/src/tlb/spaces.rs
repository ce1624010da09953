//! Numbers for address spaces, which make a wide fence cheap.
//!
//! Each recent value of `satp` has a number that is part of every key. A fence retires the number, and the
//! entries that carry it never match again. No number is used twice.

use rustc_hash::FxHashSet;

use crate::walk::{Satp, span_bits};

const RECENT_SPACES: usize = 16;
const SUPERPAGE_LEVELS: std::ops::Range<u8> = 1..4;
/// Beyond this many, any address is taken to be in a superpage of the largest size.
const MOST_SUPERPAGES: usize = 1 << 14;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Space(u64);

impl Space {
    /// Guest-physical addresses: bare mode, and the page tables themselves. It is never retired.
    pub const PHYSICAL: Self = Self(0);
    /// Marks an empty entry.
    pub const NONE: Self = Self(u64::MAX);
}

pub(super) struct Spaces {
    /// The live spaces, the most recently entered first.
    recent: Vec<(Satp, Space)>,
    newest: Space,
    /// The superpages from which live entries may have come. They are cached 4 KiB at a time, but a fence
    /// for any address in one must end them all.
    superpages: FxHashSet<u64>,
}

impl Spaces {
    pub fn new() -> Self {
        Self { recent: Vec::new(), newest: Space::PHYSICAL, superpages: FxHashSet::default() }
    }

    /// The number of an address space.
    #[inline]
    pub fn of(&mut self, satp: Satp) -> Space {
        if satp.is_bare() {
            return Space::PHYSICAL;
        }
        match self.recent.iter().position(|&(known, _)| known == satp) {
            Some(0) => {}
            Some(position) => self.recent[..=position].rotate_right(1),
            None => {
                self.newest.0 += 1;
                self.recent.truncate(RECENT_SPACES - 1);
                self.recent.insert(0, (satp, self.newest));
            }
        }
        self.recent[0].1
    }

    /// The same, if it has one already.
    pub fn find(&self, satp: Satp) -> Option<Space> {
        self.recent.iter().find(|&&(known, _)| known == satp).map(|&(_, space)| space)
    }

    pub fn is_live(&self, space: Space) -> bool {
        space == Space::PHYSICAL || self.recent.iter().any(|&(_, live)| live == space)
    }

    /// Ends every translation made under one ASID, or under any.
    pub fn retire(&mut self, asid: Option<u16>) {
        self.recent.retain(|(satp, _)| asid.is_some_and(|asid| satp.asid() != asid));
        if asid.is_none() {
            self.superpages.clear();
        }
    }

    pub fn note_leaf(&mut self, address: u64, level: u8) {
        if SUPERPAGE_LEVELS.contains(&level) && self.superpages.len() < MOST_SUPERPAGES {
            self.superpages.insert(superpage(address, level));
        }
    }

    /// The level of the largest superpage that an address may be in, or 0. The caller ends its translations.
    pub fn take_level(&mut self, address: u64) -> u8 {
        if self.superpages.len() == MOST_SUPERPAGES {
            return SUPERPAGE_LEVELS.end - 1;
        }
        SUPERPAGE_LEVELS
            .filter(|&level| self.superpages.remove(&superpage(address, level)))
            .max()
            .unwrap_or(0)
    }
}

fn superpage(address: u64, level: u8) -> u64 {
    address >> span_bits(level.into()) << 2 | u64::from(level)
}
