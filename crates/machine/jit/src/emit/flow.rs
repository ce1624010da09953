//! Branches, jumps, calls and returns.
//!
//! They are direct to code of the same page that is translated already. Any other goes through one of the *jumps* in
//! the TLB's window for code, which is filled in from the page's entries. So no code is patched, or has to be unlinked.

use std::hash::BuildHasher;

use dynasmrt::{DynasmApi, DynasmLabelApi};
use rustc_hash::FxBuildHasher;
use spanvm_cpu::assist::layout;
use spanvm_cpu::instruction::Instruction::*;
use spanvm_cpu::instruction::{IType, Register};
use spanvm_units::PAGE_BYTES;

use super::{Detour, Emitter};
use crate::assembler::{Condition, Host, Ops, Place, RAX, RDX, Transfer};
use crate::context::at;
use crate::region::Op;

const ITEM_BYTES: i32 = layout::ITEM_BYTES as i32;

/// Turns the guest address in `rdx` into its key, and points `rcx` to the jump that may have that.
pub(crate) fn find_jump(ops: &mut Ops) {
    x64!(ops
        ; or rdx, 1
        ; rorx ecx, edx, 2 + layout::JUMP_COUNT.ilog2() as i8 - 4
        ; lea eax, [rdx * 4]
        ; xor ecx, eax
        ; and ecx, (layout::JUMP_COUNT as i32 - 1) * ITEM_BYTES
        ; add rcx, [BYTE rbp + at::CODE]
    );
}

/// Compares the key of a page in `rax` with that of its row, which is [`layout::ROWS`] beyond `rcx`.
pub(crate) fn find_row(ops: &mut Ops) {
    x64!(ops
        ; rorx ecx, eax, (PAGE_BYTES / layout::ITEM_BYTES).ilog2() as i8
        ; and ecx, (layout::ROW_COUNT as i32 - 1) * ITEM_BYTES
        ; add rcx, [BYTE rbp + at::CODE]
        ; cmp rax, [rcx + layout::ROWS as i32]
    );
}

/// Takes the jump at `rcx`, whose key is in `rdx`.
pub(crate) fn enter_page(ops: &mut Ops, how: Transfer) {
    x64!(ops; and rdx, -(PAGE_BYTES as i32); mov [BYTE rbp + at::PAGE], rdx);
    match how {
        Transfer::Call => x64!(ops; call QWORD [BYTE rcx + layout::TARGET as i8]),
        _ => x64!(ops; jmp QWORD [BYTE rcx + layout::TARGET as i8]),
    }
}

impl Emitter<'_> {
    pub(super) fn branch(&mut self, op: &Op) {
        let branch = op.branch().expect("it is a branch");
        let condition = self.compare(op);
        self.transfer(Transfer::If(condition), op.offset + i32::from(branch.offset));
    }

    /// Compares a branch's operands, and returns the condition on which it is taken.
    pub(super) fn compare(&mut self, op: &Op) -> Condition {
        let (s, condition) = match op.instruction {
            Beq(s) => (s, Condition::Equal),
            Bne(s) => (s, Condition::NotEqual),
            Blt(s) => (s, Condition::Less),
            Bge(s) => (s, Condition::GreaterOrEqual),
            Bltu(s) => (s, Condition::Below),
            Bgeu(s) => (s, Condition::AboveOrEqual),
            _ => unreachable!("it is a branch"),
        };
        self.compare_registers(s.rs1, s.rs2);
        condition
    }

    pub(super) fn compare_registers(&mut self, left: Register, right: Register) {
        match (Place::of(left), Place::of(right)) {
            (Place::Host(host), _) if right == Register::ZERO => x64!(self.ops; test Rq(host), Rq(host)),
            (place, _) if right == Register::ZERO => with_place!(self.ops; [cmp] q(place) [, 0]),
            (place, Place::Host(host)) => with_place!(self.ops; [cmp] q(place) [, Rq(host)]),
            (_, place) => {
                let host = self.read(left, RAX);
                with_place!(self.ops; [cmp Rq(host),] q(place) []);
            }
        }
    }

    /// Writes the jump that ends a run. Returns the offset that control goes on to, if it does.
    pub(super) fn end_run(&mut self, op: &Op) -> Option<i32> {
        match op.instruction {
            Jal { rd: Register::RA, offset } => {
                self.link(Register::RA, op);
                self.transfer(Transfer::Call, op.offset + offset);
            }
            Jal { rd, offset } => {
                self.link(rd, op);
                return Some(op.offset + offset);
            }
            Jalr(IType { rd: Register::ZERO, rs1: Register::RA, imm: 0 }) => {
                self.copy(RDX, Register::RA);
                x64!(self.ops; cmp rdx, [rsp + 8]);
                Transfer::If(Condition::NotEqual).emit(&mut self.ops, self.origin, self.stubs.jump);
                x64!(self.ops; ret);
                return None;
            }
            Jalr(IType { rd, rs1, imm }) => {
                self.sum(RDX, rs1, imm.into());
                self.link(rd, op);
                find_jump(&mut self.ops);
                if rd != Register::RA {
                    self.take_jump(Transfer::Jump);
                    return None;
                }
                self.take_jump(Transfer::Call);
            }
            // Its errand never comes back.
            _ => return None,
        }
        x64!(self.ops; pop rax; sub rax, op.next; mov [BYTE rbp + at::PAGE], rax);
        Some(op.next)
    }

    /// Sets the link register. For a call, the address goes on the host's stack too.
    fn link(&mut self, rd: Register, op: &Op) {
        if rd != Register::ZERO {
            self.address_in_page(RAX, op.next.into());
            self.write(rd, RAX);
        }
        if rd == Register::RA {
            x64!(self.ops; push rax);
        }
    }

    /// Sets a register to the present page's virtual address plus an offset.
    pub(super) fn address_in_page(&mut self, to: Host, offset: i64) {
        match i32::try_from(offset) {
            Ok(offset) => x64!(self.ops; mov Rq(to), [BYTE rbp + at::PAGE]; add Rq(to), offset),
            Err(_) => x64!(self.ops; mov Rq(to), QWORD offset; add Rq(to), [BYTE rbp + at::PAGE]),
        }
    }

    /// Goes to an offset from the start of this page, which need not be within it.
    pub(super) fn transfer(&mut self, how: Transfer, target: i32) {
        if let Some(entry) = self.old_entry(target) {
            return how.emit(&mut self.ops, self.origin, entry);
        }
        let label = match (self.label(target), how) {
            (Some(label), _) => label,
            (None, Transfer::If(_)) => self.detour(Detour::Jump(target)),
            (None, _) => return self.transfer_indirectly(how, target),
        };
        match how {
            Transfer::Call => x64!(self.ops; call =>label),
            Transfer::Jump => x64!(self.ops; jmp =>label),
            Transfer::If(Condition::Below) => x64!(self.ops; jb =>label),
            Transfer::If(Condition::AboveOrEqual) => x64!(self.ops; jae =>label),
            Transfer::If(Condition::Equal) => x64!(self.ops; je =>label),
            Transfer::If(Condition::NotEqual) => x64!(self.ops; jne =>label),
            Transfer::If(Condition::Less) => x64!(self.ops; jl =>label),
            Transfer::If(Condition::GreaterOrEqual) => x64!(self.ops; jge =>label),
        }
    }

    /// Any jump would do for any target, so the choice is made now.
    fn transfer_indirectly(&mut self, how: Transfer, target: i32) {
        let jump = FxBuildHasher.hash_one((self.record, target)) as usize % layout::JUMP_COUNT;
        self.address_in_page(RDX, i64::from(target) + 1);
        x64!(self.ops; mov rcx, [BYTE rbp + at::CODE]; add rcx, jump as i32 * ITEM_BYTES);
        self.take_jump(how);
    }

    fn take_jump(&mut self, how: Transfer) {
        let resume = self.ops.new_dynamic_label();
        let link = self.detour(Detour::Link { resume });
        x64!(self.ops; cmp rdx, [rcx]; jne =>link; =>resume);
        enter_page(&mut self.ops, how);
    }
}
