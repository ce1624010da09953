//! Resumptions, which find the misses that depend on other misses.
//!
//! A pointer that was guessed leads nowhere, so a pass finds only the first line of each chain. Running it again for
//! every link would cost as many passes as the longest chain has. Instead the registers and the top of the stack are
//! saved at each miss, and when its line has come the hart runs on from there, as far as the next miss.

use std::ops::Range;

use spanvm_units::PAGE_BYTES;

use super::buffer::StoreBuffer;
use super::sites::Reach;
use crate::hart::{Hart, Reservation};
use crate::instruction::Register;
use crate::mmu::{Mmu, offset_of};

const STACK_BYTES: usize = 512;

/// A hart at an instruction whose line was absent.
pub(super) struct Resumption {
    x: [u64; 32],
    pub pc: u64,
    /// What the instruction missed.
    pub address: u64,
    pub reach: Reach,
    /// From the stack pointer up, and how much of that was to be had.
    stack: [u8; STACK_BYTES],
    stack_bytes: usize,
}

impl Resumption {
    #[inline]
    pub fn save(hart: &Hart, address: u64, reach: Reach, buffer: &StoreBuffer) -> Self {
        let mut saved = Self { x: hart.x, pc: hart.pc, address, reach, stack: [0; _], stack_bytes: 0 };
        for (address, part) in stack_parts(hart.get(Register::SP), STACK_BYTES) {
            let Some(copy) = buffer.page(address) else { break };
            saved.stack_bytes = part.end;
            copy.read(offset_of(address), &mut saved.stack[part]);
        }
        saved
    }

    /// The rest of memory stays as it is, which is only a guess.
    pub fn restore(&self, hart: &mut Hart, mmu: &mut Mmu) {
        (hart.x, hart.pc, hart.reservation, hart.csrs.sie) = (self.x, self.pc, Reservation::NONE, 0);
        for (address, part) in stack_parts(hart.get(Register::SP), self.stack_bytes) {
            if let Some(copy) = mmu.copy_of_page(address) {
                copy.write(offset_of(address), &self.stack[part]);
            }
        }
    }
}

/// Splits so many bytes of a stack by page: an address, and the positions of the bytes from there.
fn stack_parts(top: u64, bytes: usize) -> impl Iterator<Item = (u64, Range<usize>)> {
    let first = bytes.min(PAGE_BYTES - offset_of(top));
    [(top, 0..first), (top.wrapping_add(first as u64), first..bytes)]
        .into_iter()
        .filter(|(_, part)| !part.is_empty())
}
