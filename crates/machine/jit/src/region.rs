//! Finding what to translate: all that direct branches reach from one address, within its page.
//!
//! A *head* is an address that control may arrive at from elsewhere. Every head becomes an entry of the page,
//! and a region stops at the entries that there are already. A *run* goes from one head to the next, or to a
//! jump, past any branches. A call's target is left to become hot by itself.

use spanvm_cpu::assist::instruction_bits;
use spanvm_cpu::decode::{decode, length};
use spanvm_cpu::instruction::Instruction::{self, *};
use spanvm_cpu::instruction::{Register, SType, System};
use spanvm_memory::PageBytes;
use spanvm_units::PAGE_BYTES;

/// In instructions. The budget is checked at the head of each run.
pub(crate) const LONGEST_RUN: usize = 64;

/// An instruction in a page.
#[derive(Clone, Copy)]
pub(crate) struct Op {
    pub instruction: Instruction,
    /// Where in the page it starts and ends.
    pub offset: i32,
    pub next: i32,
}

impl Op {
    /// The instruction at an offset, unless it is not wholly in the page.
    pub fn at(source: &PageBytes, offset: i32) -> Option<Self> {
        let bits = instruction_bits(source, offset.try_into().ok()?)?;
        Some(Self::new(bits, offset))
    }

    pub fn new(bits: u32, offset: i32) -> Self {
        Self { instruction: decode(bits), offset, next: offset + i32::from(length(bits)) }
    }

    pub fn branch(&self) -> Option<SType> {
        match self.instruction {
            Beq(s) | Bne(s) | Blt(s) | Bge(s) | Bltu(s) | Bgeu(s) => Some(s),
            _ => None,
        }
    }

    /// Whether control never falls through to the next instruction.
    pub fn ends_run(&self) -> bool {
        !matches!(self.instruction, System(System::Csr(_)))
            && matches!(self.instruction, Jal { .. } | Jalr(_) | System(_) | Illegal)
    }

    /// Where else control will arrive because of it.
    fn successor(&self) -> Option<i32> {
        match self.instruction {
            Jal { rd: Register::ZERO, offset } => Some(self.offset + offset),
            Jalr(i) if i.rd == Register::ZERO => None,
            Illegal | System(System::Sret | System::Ebreak) => None,
            _ if self.ends_run() => Some(self.next),
            _ => self.branch().map(|branch| self.offset + i32::from(branch.offset)),
        }
    }
}

/// The heads of the region that starts at `entry`, in the order of their addresses.
pub(crate) fn heads(source: &PageBytes, entry: i32, is_translated: impl Fn(i32) -> bool) -> Vec<i32> {
    let new_op = |offset| Op::at(source, offset).filter(|_| !is_translated(offset));
    let (mut heads, mut is_seen) = (vec![entry], [false; PAGE_BYTES / 2]);
    let mut explored = 0;
    while let Some(&head) = heads.get(explored) {
        explored += 1;
        let (mut offset, mut count) = (head, 0);
        while let Some(op) = new_op(offset) {
            if count == LONGEST_RUN || std::mem::replace(&mut is_seen[offset as usize / 2], true) {
                heads.extend(Some(offset).filter(|_| count > 0));
                break;
            }
            heads.extend(op.successor());
            if op.ends_run() {
                break;
            }
            (offset, count) = (op.next, count + 1);
        }
    }
    heads.sort_unstable();
    heads.dedup();
    heads.retain(|&head| new_op(head).is_some());
    heads
}
