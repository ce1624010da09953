//! Branches, jumps, calls and returns.
//!
//! Within a page they are direct. To any other page they go through the TLB's window for code, and then the
//! page's entries, so no code is ever patched, and none needs to be unlinked.

use dynasmrt::{DynasmApi, DynasmLabelApi};
use spanvm_cpu::assist::layout;
use spanvm_cpu::instruction::Instruction::*;
use spanvm_cpu::instruction::{IType, Register};
use spanvm_units::PAGE_BYTES;

use super::memory::LINE_SHIFT;
use super::{Detour, Emitter};
use crate::assembler::{Condition, Host, Ops, Place, RAX, RDX, Transfer};
use crate::context::at;
use crate::region::Op;

/// Turns the even guest address in `rdx` into its code in `rax`, and makes its page the present one.
/// Either way out of a failure leaves `rdx` as the stub `leave` wants it.
pub(crate) fn find_entry(ops: &mut Ops, origin: usize, leave: usize) {
    x64!(ops
        ; rorx ecx, edx, LINE_SHIFT
        ; and ecx, [rbp + at::CODE_MASK]
        ; add rcx, [rbp + at::CODE_LINES]
        ; mov rax, [BYTE rcx + layout::READ_TAG as i8]
        ; mov [BYTE rbp + at::PAGE], rax
        ; sub rdx, rax
        ; cmp rdx, PAGE_BYTES as i32
    );
    Transfer::If(Condition::AboveOrEqual).emit(ops, origin, leave);
    x64!(ops; mov rcx, [BYTE rcx + layout::TARGET as i8]);
    read_entry(ops);
}

/// From a page's record in `rcx` and an offset in `rdx` to the code in `rax`.
fn read_entry(ops: &mut Ops) {
    x64!(ops; movsxd rax, DWORD [rcx + rdx * 2]; add rax, rcx);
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
                x64!(self.ops; and rdx, -2);
                self.link(rd, op);
                find_entry(&mut self.ops, self.origin, self.stubs.leave);
                if rd != Register::RA {
                    x64!(self.ops; jmp rax);
                    return None;
                }
                x64!(self.ops; call rax);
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

    fn transfer_indirectly(&mut self, how: Transfer, target: i32) {
        if (0..PAGE_BYTES as i32).contains(&target) {
            x64!(self.ops; mov edx, target; mov rcx, QWORD self.page.address() as i64);
            read_entry(&mut self.ops);
        } else {
            self.address_in_page(RDX, target.into());
            find_entry(&mut self.ops, self.origin, self.stubs.leave);
        }
        if matches!(how, Transfer::Call) { x64!(self.ops; call rax) } else { x64!(self.ops; jmp rax) }
    }
}
