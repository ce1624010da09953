//! Fetching and decoding.
//!
//! Every instruction is read from its frame each time that it runs, so code is exactly as coherent as data.
//! The cache only remembers what given bits decode to, which is true for every hart and for ever.

use std::cell::RefCell;

use spanvm_memory::Frame;
use spanvm_units::PAGE_BYTES;

use super::Stretch;
use crate::decode::{decode, length};
use crate::instruction::Instruction;
use crate::mmu::{Obstacle, offset_of};

/// Enough for 64 KiB of code.
const CACHE_ENTRIES: usize = 1 << 15;

/// The page that a stretch is executing from.
#[derive(Clone, Copy)]
pub(super) struct CodePage {
    /// The virtual address of its first byte.
    base: u64,
    frame: Frame,
}

impl CodePage {
    /// The four bytes at `pc`, if they are all in this page.
    #[inline(always)]
    pub fn read(self, pc: u64) -> Option<u32> {
        let offset = pc.wrapping_sub(self.base) as usize;
        (offset <= PAGE_BYTES - 4).then(|| self.frame.load::<4>(offset) as u32)
    }
}

impl Stretch<'_> {
    /// Fetches from any address. The next page is touched only if the instruction reaches into it.
    #[inline(never)]
    pub(super) fn fetch(&mut self, pc: u64) -> Result<(CodePage, u32), Obstacle> {
        let code = CodePage { base: pc - offset_of(pc) as u64, frame: self.mmu.code(pc)?.0 };
        if let Some(bits) = code.read(pc) {
            return Ok((code, bits));
        }
        let mut bits = code.frame.load::<2>(PAGE_BYTES - 2) as u32;
        if length(bits) == 4 {
            bits |= (self.mmu.code(pc.wrapping_add(2))?.0.load::<2>(0) as u32) << 16;
        }
        Ok((code, bits))
    }
}

#[derive(Clone, Copy)]
pub(super) struct Decoded {
    bits: u32,
    pub length: u8,
    pub instruction: Instruction,
}

impl Decoded {
    #[cold]
    fn new(bits: u32) -> Self {
        Self { bits, length: length(bits), instruction: decode(bits) }
    }
}

/// Decoded instructions, placed by their address. All the harts that a thread runs share one.
pub(super) struct DecodeCache(Box<[Decoded; CACHE_ENTRIES]>);

impl DecodeCache {
    pub fn with<T>(work: impl FnOnce(&mut Self) -> T) -> T {
        thread_local!(static CACHE: RefCell<DecodeCache> = RefCell::new(DecodeCache::new()));
        CACHE.with_borrow_mut(work)
    }

    fn new() -> Self {
        let entries = vec![Decoded::new(0); CACHE_ENTRIES].into_boxed_slice();
        Self(entries.try_into().ok().expect("the length is right"))
    }

    #[inline(always)]
    pub fn decode(&mut self, pc: u64, bits: u32) -> &Decoded {
        let entry = &mut self.0[(pc / 2) as usize % CACHE_ENTRIES];
        if entry.bits != bits {
            *entry = Decoded::new(bits);
        }
        entry
    }
}
