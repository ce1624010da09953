//! A branch over a few computations of one register, as a conditional move.
//!
//! RV64GC has none, so every minimum is a branch that depends on data. The host mispredicts it, and then cannot
//! overlap the cache misses on either side.

use dynasmrt::DynasmApi;
use spanvm_cpu::instruction::Instruction::{Add, Addi};
use spanvm_cpu::instruction::{IType, RType, Register};

use super::Emitter;
use super::integer::destination;
use crate::assembler::{Condition, Host, Place, RAX};
use crate::context::at;
use crate::region::Op;

const MOST_SKIPPED: usize = 3;

/// Instructions that a branch may skip, and the one register that they write.
pub(super) struct Skipped<'a> {
    pub ops: &'a [Op],
    rd: Register,
}

impl<'a> Skipped<'a> {
    /// The end of a run, if that is what its last branch skips.
    pub fn ending(run: &'a [Op]) -> Option<Self> {
        let position = run.iter().rposition(|op| op.branch().is_some())?;
        let (branch, ops) = (&run[position], &run[position + 1..]);
        let rd = destination(&ops.first()?.instruction).filter(|&rd| rd != Register::ZERO)?;
        let is_skipped = branch.offset + i32::from(branch.branch()?.offset) == ops.last()?.next;
        let is_simple =
            ops.len() <= MOST_SKIPPED && ops.iter().all(|op| destination(&op.instruction) == Some(rd));
        (is_skipped && is_simple).then_some(Self { ops, rd })
    }
}

impl Emitter<'_> {
    /// Does the work whichever way the branch goes. If it is taken, the old value is put back.
    ///
    /// Skipped instructions are refunded through the horizon. The budget must not depend on data, or every later
    /// block's check would wait for a cache miss.
    pub(super) fn select(&mut self, branch: &Op, Skipped { ops, rd }: &Skipped) {
        x64!(self.ops; xor edx, edx);
        let taken = self.compare(branch);
        match taken {
            Condition::Below => x64!(self.ops; setb dl),
            Condition::AboveOrEqual => x64!(self.ops; setae dl),
            Condition::Equal => x64!(self.ops; sete dl),
            Condition::NotEqual => x64!(self.ops; setne dl),
            Condition::Less => x64!(self.ops; setl dl),
            Condition::GreaterOrEqual => x64!(self.ops; setge dl),
        }
        let new = if let [Op { instruction, .. }] = ops
            && let Addi(IType { rs1: source, imm: 0, .. })
            | Add(RType { rs1: Register::ZERO, rs2: source, .. }) = *instruction
        {
            let new = self.read(*rd, RAX);
            self.move_if(taken.opposite(), new, Place::of(source));
            new
        } else {
            let old = self.read(*rd, RAX);
            x64!(self.ops; mov [rsp - 8], Rq(old));
            ops.iter().for_each(|op| self.integer(op));
            let new = self.read(*rd, RAX);
            x64!(self.ops; test edx, edx; cmovnz Rq(new), [rsp - 8]);
            new
        };
        self.write(*rd, new);
        let count = ops.len() as i8;
        if count > 1 {
            x64!(self.ops; imul edx, edx, BYTE count);
        }
        x64!(self.ops; sub [rbp + at::HORIZON], rdx);
    }

    fn move_if(&mut self, condition: Condition, to: Host, from: Place) {
        match condition {
            Condition::Below => with_place!(self.ops; [cmovb Rq(to),] q(from) []),
            Condition::AboveOrEqual => with_place!(self.ops; [cmovae Rq(to),] q(from) []),
            Condition::Equal => with_place!(self.ops; [cmove Rq(to),] q(from) []),
            Condition::NotEqual => with_place!(self.ops; [cmovne Rq(to),] q(from) []),
            Condition::Less => with_place!(self.ops; [cmovl Rq(to),] q(from) []),
            Condition::GreaterOrEqual => with_place!(self.ops; [cmovge Rq(to),] q(from) []),
        }
    }
}
