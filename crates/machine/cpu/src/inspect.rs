//! Looking at a hart that is not running, from what its TLB already holds.
//!
//! Nothing here walks a page table, asks the bus or changes anything, so the guest cannot tell.

use spanvm_memory::Frame;
use spanvm_units::{Access, LineNumber, PAGE_BYTES, PageNumber};

use crate::decode::decode;
use crate::instruction::AtomicOp;
use crate::instruction::Instruction::{self, *};
use crate::mmu::offset_of;
use crate::{Hart, Tlb};

/// A kind of access.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Touch {
    /// An ordinary load.
    Load,
    /// An ordinary store, or an SC.
    Store,
    /// An AMO or an LR.
    Atomic,
}

impl Tlb {
    /// The frame that the hart's next instruction starts in.
    pub fn code_frame(&self, hart: &Hart) -> Option<Frame> {
        self.frame(self.shown(), hart.pc, Access::Read)
    }

    /// The virtual address that the hart's next instruction loads or stores, if that is in `page`.
    pub fn address_in(&self, hart: &Hart, page: PageNumber) -> Option<u64> {
        let address = accessed_by(self.next_instruction(hart)?, hart)?;
        (self.translation(self.shown(), address)?.base == page.address()).then_some(address)
    }

    /// The line that a virtual address leads to, if the hart has used lines near it.
    pub fn far_line_at(&self, address: u64) -> Option<LineNumber> {
        LineNumber::containing(self.leaf(address)?.base + offset_of(address) as u64)
    }

    /// What the hart's next instruction does to `page`, if anything.
    pub fn next_touch(&self, hart: &Hart, page: PageNumber) -> Option<Touch> {
        self.address_in(hart, page)?;
        Some(match self.next_instruction(hart)? {
            Atomic(atomic) if atomic.op != AtomicOp::Sc => Touch::Atomic,
            instruction if stores(instruction) => Touch::Store,
            _ => Touch::Load,
        })
    }

    pub(crate) fn next_instruction(&self, hart: &Hart) -> Option<Instruction> {
        let offset = Some(offset_of(hart.pc)).filter(|&offset| offset <= PAGE_BYTES - 4)?;
        let bits = self.code_frame(hart)?.load::<4>(offset) as u32;
        Some(decode(bits))
    }
}

pub(crate) fn stores(instruction: Instruction) -> bool {
    match instruction {
        Atomic(atomic) => atomic.op != AtomicOp::Lr,
        CompareAndSwap { .. } => true,
        _ => matches!(instruction, Sb(_) | Sh(_) | Sw(_) | Sd(_) | Fsw(_) | Fsd(_) | CboZero { .. }),
    }
}

pub(crate) fn accessed_by(instruction: Instruction, hart: &Hart) -> Option<u64> {
    let (base, offset) = match instruction {
        Lb(i) | Lh(i) | Lw(i) | Ld(i) | Lbu(i) | Lhu(i) | Lwu(i) | Flw(i) | Fld(i) => (i.rs1, i.imm),
        Sb(s) | Sh(s) | Sw(s) | Sd(s) | Fsw(s) | Fsd(s) => (s.rs1, s.offset),
        Atomic(atomic) => (atomic.operands.rs1, 0),
        CompareAndSwap { operands, .. } => (operands.rs1, 0),
        CboZero { rs1 } => (rs1, 0),
        _ => return None,
    };
    Some(hart.get(base).wrapping_add_signed(offset.into()))
}
