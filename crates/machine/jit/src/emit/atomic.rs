//! Atomic instructions and fences, with the same host instructions behind them as in the interpreter.

use dynasmrt::{DynamicLabel, DynasmApi, DynasmLabelApi};
use spanvm_cpu::assist::{HELD_LOCK, instruction_bits, layout, leads_to_store_conditional, may_take_lock};
use spanvm_cpu::instruction::{Atomic, AtomicOp, Instruction, RType, Width};
use spanvm_planted::planted;

use super::{Detour, Emitter};
use crate::assembler::{Place, RAX, RCX, RDX};
use crate::context::at;
use crate::region::Op;

const RESERVED_BYTES: i32 = at::hart(layout::RESERVED_BYTES);
const RESERVED_VALUE: i32 = at::hart(layout::RESERVED_VALUE);

/// Instructions on the word that `rdx` points to, with `rax` and `rcx` at its width.
macro_rules! at_width {
    ($ops:expr, $width:expr; $($line:tt)*) => {
        match $width {
            Width::Word => x64!($ops; .alias old, eax; .alias new, ecx; $($line)*),
            Width::Double => x64!($ops; .alias old, rax; .alias new, rcx; $($line)*),
        }
    };
}

impl Emitter<'_> {
    /// A locked instruction is a full fence, and cheaper than `mfence`.
    pub(super) fn fence(&mut self) {
        if !planted("missing-fence") {
            x64!(self.ops; lock or DWORD [rsp - 8], 0);
        }
    }

    pub(super) fn atomic(&mut self, op: &Op, atomic: Atomic) {
        let Atomic { op: kind, width, release, operands: RType { rd, rs1, rs2 } } = atomic;
        let bytes: i8 = if width == Width::Word { 4 } else { 8 };
        let code = |offset| instruction_bits(&self.page.source, offset as usize);
        let writes = kind != AtomicOp::Lr || leads_to_store_conditional(code, op.next as u64);
        let slow = self.slow(op);
        self.copy(RDX, rs1);
        x64!(self.ops; test dl, bytes - 1; jnz =>slow);
        self.look_up(op, bytes.into(), writes);
        if may_take_lock(&atomic, writes) {
            let resume = self.ops.new_dynamic_label();
            let free = self.detour(Detour::FreeLock { resume });
            x64!(self.ops; cmp BYTE [rbp + at::FREES_LOCKS], 0; jne =>free; =>resume);
        }
        match kind {
            AtomicOp::Lr => self.load_reserved(width, bytes, release),
            AtomicOp::Sc => {
                x64!(self.ops
                    ; cmp rax, [rbp + at::RESERVED]
                    ; jne =>slow
                    ; cmp BYTE [rbp + RESERVED_BYTES], bytes
                    ; jne =>slow
                );
                self.copy(RCX, rs2);
                self.store_conditional(width);
            }
            AtomicOp::Swap | AtomicOp::Add => {
                self.copy(RAX, rs2);
                if kind == AtomicOp::Swap {
                    at_width!(self.ops, width; xchg [rdx], old);
                } else {
                    at_width!(self.ops, width; lock xadd [rdx], old);
                }
            }
            _ => self.update(kind, width, Place::of(rs2)),
        }
        if width == Width::Word {
            x64!(self.ops; cdqe);
        }
        self.write(rd, RAX);
    }

    /// Ends the reservation if the last of these instructions of a run is the first to do so since its head or an LR.
    pub(super) fn end_reservation_after(&mut self, ops: &[Op]) {
        let is_lr = |op: &&Op| matches!(op.instruction, Instruction::Atomic(Atomic { op: AtomicOp::Lr, .. }));
        let (last, earlier) = ops.split_last().expect("an instruction has been written");
        let has_ended =
            earlier.iter().rev().take_while(|op| !is_lr(op)).any(|op| op.instruction.ends_reservation());
        if last.instruction.ends_reservation() && !has_ended {
            x64!(self.ops; mov BYTE [rbp + RESERVED_BYTES], 0);
        }
    }

    /// Clears the word at `rdx`, which is in a runahead's store buffer, if it looks like a lock that is held.
    pub(super) fn free_lock(&mut self, resume: DynamicLabel) {
        x64!(self.ops
            ; mov ecx, [rdx]
            ; sub ecx, *HELD_LOCK.start()
            ; cmp ecx, HELD_LOCK.end() - HELD_LOCK.start()
            ; ja =>resume
            ; mov DWORD [rdx], 0
            ; jmp =>resume
        );
    }

    /// The virtual address is in `rax`. The physical one is worked out only if the SC is left to the interpreter.
    fn load_reserved(&mut self, width: Width, bytes: i8, release: bool) {
        x64!(self.ops; mov [rbp + at::RESERVED], rax; mov BYTE [rbp + RESERVED_BYTES], bytes);
        if release {
            self.fence();
        }
        at_width!(self.ops, width; mov old, [rdx]);
        x64!(self.ops; mov [rbp + RESERVED_VALUE], rax);
    }

    fn store_conditional(&mut self, width: Width) {
        x64!(self.ops; mov rax, [rbp + RESERVED_VALUE]);
        at_width!(self.ops, width; lock cmpxchg [rdx], new);
        x64!(self.ops; mov eax, 0; setne al);
    }

    /// An operation that the host can do only in a loop.
    fn update(&mut self, kind: AtomicOp, width: Width, operand: Place) {
        let again = self.ops.new_dynamic_label();
        at_width!(self.ops, width; mov old, [rdx]; =>again);
        with_place!(self.ops; [mov rcx,] q(operand) []);
        match kind {
            AtomicOp::Xor => x64!(self.ops; xor rcx, rax),
            AtomicOp::And => x64!(self.ops; and rcx, rax),
            AtomicOp::Or => x64!(self.ops; or rcx, rax),
            AtomicOp::Min => at_width!(self.ops, width; cmp old, new; cmovl new, old),
            AtomicOp::Max => at_width!(self.ops, width; cmp old, new; cmovg new, old),
            AtomicOp::Minu => at_width!(self.ops, width; cmp old, new; cmovb new, old),
            _ => at_width!(self.ops, width; cmp old, new; cmova new, old),
        }
        at_width!(self.ops, width; lock cmpxchg [rdx], new; jne =>again);
    }
}
