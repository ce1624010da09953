//! The instruction that starts in one page and ends in the next.
//!
//! It is translated alone, with the second half that it had then. Each time, its code first checks that the hart
//! may run translated code from the next page, and that this starts with that half. If not, or if it would
//! need an errand, it leaves with the instruction not begun.

use dynasmrt::DynasmApi;
use spanvm_cpu::assist::layout;
use spanvm_cpu::instruction::Instruction::Float;
use spanvm_units::PAGE_BYTES;

use super::Emitter;
use super::flow::find_row;
use crate::arena::{Arena, Full};
use crate::assembler::{Condition, RAX, Transfer};
use crate::context::at;
use crate::page::Page;
use crate::region::Op;
use crate::stubs::Stubs;

/// Where it starts.
pub(crate) const STRADDLE: usize = PAGE_BYTES - 2;

/// Translates it, unless it is translated already.
pub(crate) fn translate_straddle(
    arena: &mut Arena,
    stubs: &Stubs,
    page: &Page,
    overhang: u16,
) -> Result<(), Full> {
    if page.entry(STRADDLE) == stubs.leave {
        let [low, high] = [page.source[STRADDLE], page.source[STRADDLE + 1]].map(u32::from);
        let mut emitter = Emitter::new(arena, stubs, page);
        let entry = emitter.origin;
        emitter.check_overhang(overhang);
        let op = Op::new(u32::from(overhang) << 16 | high << 8 | low, STRADDLE as i32);
        if matches!(op.instruction, Float(_)) {
            x64!(emitter.ops; stmxcsr [rbp + at::OLD_MXCSR]);
        }
        emitter.run(vec![op], None);
        emitter.finish(arena)?;
        page.set_entry(STRADDLE, entry);
    }
    Ok(())
}

impl Emitter<'_> {
    fn check_overhang(&mut self, overhang: u16) {
        self.address_in_page(RAX, PAGE_BYTES as i64 + 1);
        x64!(self.ops; mov edx, STRADDLE as i32);
        find_row(&mut self.ops);
        Transfer::If(Condition::NotEqual).emit(&mut self.ops, self.origin, self.stubs.leave);
        x64!(self.ops
            ; mov rcx, [rcx + (layout::ROWS + layout::TARGET) as i32]
            ; movzx eax, WORD [rcx + Page::SOURCE]
            ; cmp eax, overhang.into()
        );
        Transfer::If(Condition::NotEqual).emit(&mut self.ops, self.origin, self.stubs.leave);
    }

    /// Gives the instruction back to the budget, takes back any flag that it has raised, and leaves.
    pub(super) fn leave_straddle(&mut self, op: &Op) {
        if matches!(op.instruction, Float(_)) {
            x64!(self.ops; ldmxcsr [rbp + at::OLD_MXCSR]);
        }
        x64!(self.ops; inc r15; mov edx, STRADDLE as i32);
        Transfer::Jump.emit(&mut self.ops, self.origin, self.stubs.leave);
    }
}
