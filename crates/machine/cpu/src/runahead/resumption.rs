//! Resumptions, which find the misses that depend on other misses.
//!
//! A pointer that was guessed leads nowhere, so a pass finds only the first line of each chain. Running it again for
//! every link would cost as many passes as the longest chain has. Instead the registers and the top of the stack are
//! saved at each miss, and when its line has come the hart runs on from there, as far as the next miss.

use std::collections::VecDeque;
use std::ops::Range;

use spanvm_units::{LineNumber, PAGE_BYTES};

use super::buffer::StoreBuffer;
use super::sites::Reach;
use crate::hart::{Hart, Reservation};
use crate::instruction::Register;
use crate::mmu::offset_of;

/// A key that a caller has on its stack must be among them.
pub(super) const STACK_BYTES: usize = 512;
const BLOCK_STATES: usize = 32;

/// An access whose line was absent.
#[derive(Clone, Copy, Default)]
pub(super) struct Miss {
    /// Its virtual address, and its line unless a page table was absent.
    pub address: u64,
    pub line: Option<LineNumber>,
}

/// A hart at a miss.
#[derive(Clone, Copy)]
pub(super) struct Resumption {
    pub pc: u64,
    pub miss: Miss,
    pub reach: Reach,
    /// Which of the [`Resumptions::states`] is its own.
    state: usize,
}

struct State {
    x: [u64; 32],
    /// From the stack pointer up, and how much of that was to be had.
    stack: [u8; STACK_BYTES],
    stack_bytes: usize,
}

#[derive(Default)]
pub(super) struct Resumptions {
    /// The latest come first, so that a find is credited to the miss just before it. A round takes its own from the
    /// front, and adds the next round's at the back.
    pub queue: VecDeque<Resumption>,
    /// They are too large to move about. A round saves into the one that it has just restored, which is in the cache.
    states: Vec<Vec<State>>,
    free: Vec<usize>,
}

impl Resumptions {
    pub fn save(&mut self, hart: &Hart, miss: Miss, reach: Reach, buffer: &StoreBuffer) -> Resumption {
        let number = self.free.pop().unwrap_or_else(|| self.add_state());
        let state = &mut self.states[number / BLOCK_STATES][number % BLOCK_STATES];
        (state.x, state.stack_bytes) = (hart.x, 0);
        for (address, part) in stack_parts(hart.get(Register::SP), STACK_BYTES) {
            let Some(copy) = buffer.page(address) else { break };
            state.stack_bytes = part.end;
            copy.read(offset_of(address), &mut state.stack[part]);
        }
        Resumption { pc: hart.pc, miss, reach, state: number }
    }

    fn add_state(&mut self) -> usize {
        if self.states.last().is_none_or(|block| block.len() == BLOCK_STATES) {
            self.states.push(Vec::with_capacity(BLOCK_STATES));
        }
        let last = self.states.len() - 1;
        self.states[last].push(State { x: [0; _], stack: [0; _], stack_bytes: 0 });
        last * BLOCK_STATES + self.states[last].len() - 1
    }

    /// Its blocks go back to the allocator, or else every vCPU would come to keep what its longest pass had.
    pub fn clear(&mut self) {
        self.queue.clear();
        self.free.clear();
        self.states.clear();
    }

    /// Restores the first in the queue. The rest of memory stays as it is, which is only a guess.
    pub fn restore_next(&mut self, hart: &mut Hart, buffer: &StoreBuffer) -> Option<Resumption> {
        let resumption = self.queue.pop_front()?;
        let state = &self.states[resumption.state / BLOCK_STATES][resumption.state % BLOCK_STATES];
        (hart.x, hart.pc, hart.reservation, hart.csrs.sie) = (state.x, resumption.pc, Reservation::NONE, 0);
        for (address, part) in stack_parts(hart.get(Register::SP), state.stack_bytes) {
            let copy = buffer.page(address).expect("a page's copy lasts for all the rounds");
            copy.write(offset_of(address), &state.stack[part]);
        }
        self.free.push(resumption.state);
        Some(resumption)
    }
}

/// Splits so many bytes of a stack by page: an address, and the positions of the bytes from there.
fn stack_parts(top: u64, bytes: usize) -> impl Iterator<Item = (u64, Range<usize>)> {
    let first = bytes.min(PAGE_BYTES - offset_of(top));
    [(top, 0..first), (top.wrapping_add(first as u64), first..bytes)]
        .into_iter()
        .filter(|(_, part)| !part.is_empty())
}
