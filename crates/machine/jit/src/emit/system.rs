//! The supervisor's busiest registers: `sstatus`, for masking interrupts, and those that a trap handler saves.

use dynasmrt::{DynamicLabel, DynasmApi, DynasmLabelApi};
use spanvm_cpu::assist::{PlainCsr, layout};
use spanvm_cpu::instruction::{Csr, CsrOp, Register};

use super::Emitter;
use crate::assembler::{RAX, RCX};
use crate::context::at;
use crate::region::Op;

impl Emitter<'_> {
    /// Returns the label of the instruction's errand.
    pub(super) fn require_supervisor(&mut self, op: &Op) -> DynamicLabel {
        let slow = self.slow(op);
        x64!(self.ops; cmp BYTE [rbp + at::IS_USER], 0; jne =>slow);
        slow
    }

    pub(super) fn csr(&mut self, op: &Op, csr: Csr) {
        let Some(PlainCsr { offset, writable }) = PlainCsr::numbered(csr.number) else {
            return self.interpret(op);
        };
        let (slow, place, is_status) =
            (self.require_supervisor(op), at::hart(offset), offset == layout::SSTATUS);
        x64!(self.ops; mov rax, [rbp + place]);
        if csr.op == CsrOp::Write || csr.rs1 != Register::ZERO {
            if csr.immediate {
                self.constant(RCX, csr.rs1.index() as i64)
            } else {
                self.copy(RCX, csr.rs1)
            }
            match csr.op {
                CsrOp::Write => {}
                CsrOp::Set => x64!(self.ops; or rcx, rax),
                CsrOp::Clear => x64!(self.ops; not rcx; and rcx, rax),
            }
            x64!(self.ops; and rcx, writable);
            if is_status {
                x64!(self.ops; mov rdx, rcx; xor rdx, rax; test [rbp + at::STATUS_GUARD], rdx; jnz =>slow);
            }
            x64!(self.ops; mov [rbp + place], rcx);
        }
        if is_status {
            x64!(self.ops; or rax, [rbp + at::STATUS_EXTRAS]);
        }
        self.write(csr.rd, RAX);
    }
}
