//! Pairs of instructions that the host does in one.
//!
//! The second of a pair overwrites the result of the first, and neither can fail, so nothing can tell.

use dynasmrt::DynasmApi;
use spanvm_cpu::instruction::BitOp::{Sh1add, Sh2add, Sh3add};
use spanvm_cpu::instruction::Instruction::*;
use spanvm_cpu::instruction::{RType, Register};

use super::Emitter;
use super::integer::destination;
use crate::assembler::Place;
use crate::region::Op;

impl Emitter<'_> {
    /// Writes the first instructions as one if it can, and returns how many they are.
    pub(super) fn fuse(&mut self, ops: &[Op]) -> Option<usize> {
        let [first, second, ..] = ops else { return None };
        let rd = destination(&first.instruction).filter(|&rd| rd != Register::ZERO)?;
        if destination(&second.instruction) != Some(rd) {
            return None;
        }
        let to = Self::workspace(rd);
        match (first.instruction, second.instruction) {
            (Lui { imm, .. }, Addi(i)) if i.rs1 == rd => self.constant(to, i64::from(imm) + i64::from(i.imm)),
            (Lui { imm, .. }, Addiw(i)) if i.rs1 == rd => {
                self.constant(to, imm.wrapping_add(i.imm.into()).into())
            }
            (Auipc { imm, .. }, Addi(i)) if i.rs1 == rd => {
                self.address_in_page(to, i64::from(first.offset) + i64::from(imm) + i64::from(i.imm));
            }
            (Slli(left), Srli(right)) if right.rs1 == rd => match (left.imm, right.imm) {
                (48, 48) => with_place!(self.ops; [movzx Rd(to),] w(Place::of(left.rs1)) []),
                (32, 32) => with_place!(self.ops; [mov Rd(to),] d(Place::of(left.rs1)) []),
                _ => return None,
            },
            (Slli(i), Add(r)) if (1..=3).contains(&i.imm) && (r.rs1 == rd) != (r.rs2 == rd) => {
                let operands = RType { rd, rs1: i.rs1, rs2: if r.rs1 == rd { r.rs2 } else { r.rs1 } };
                self.bit([Sh1add, Sh2add, Sh3add][i.imm as usize - 1], operands, to);
            }
            _ => return None,
        }
        self.write(rd, to);
        Some(2)
    }
}
