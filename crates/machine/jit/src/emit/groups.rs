//! Finding the accesses of a run that can share a lookup.
//!
//! A *group* is accesses whose addresses differ by small constants, whichever registers they go through and whatever
//! branches lie between them. The first looks up the bytes of them all, and keeps a pointer for the others.

use std::ops::Range;

use spanvm_cpu::instruction::Instruction::*;
use spanvm_cpu::instruction::{IType, RType, Register};

use super::integer::{destination, wide_operands};
use super::memory::Access;
use crate::context::SPARE_POINTERS;
use crate::region::Op;

/// A wider group would too often cross a page.
const WIDEST_GROUP_BYTES: i64 = 256;

pub(super) struct Group {
    /// Each access's number in the run, and its address less the first one's base register. There are two or more.
    pub members: Vec<(usize, i32)>,
    /// The bytes that they touch, counted in the same way.
    pub span: Range<i32>,
    pub writes: bool,
    pub keeper: Keeper,
}

/// Where a group's pointer is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Keeper {
    Rdx,
    Context(usize),
}

impl Group {
    /// The instructions from its first access to its last.
    pub fn extent(&self) -> Range<usize> {
        self.members[0].0..self.members[self.members.len() - 1].0 + 1
    }

    /// Takes in an access, unless that would make it too wide.
    fn admit(&mut self, number: usize, access: Access, offset: i64) -> bool {
        let wider =
            offset.min(self.span.start.into())..(offset + i64::from(access.bytes)).max(self.span.end.into());
        let fits = wider.end - wider.start <= WIDEST_GROUP_BYTES;
        if fits {
            self.members.push((number, offset as i32));
            (self.span, self.writes) = (wider.start as i32..wider.end as i32, self.writes || access.writes());
        }
        fits
    }
}

/// A run's groups, in the order of their first accesses.
pub(super) fn groups(run: &[Op]) -> Vec<Group> {
    let mut kept: Vec<Group> = Vec::new();
    for mut group in candidates(run).filter(|group| group.members.len() > 1) {
        let extent = group.extent();
        let is_free = |keeper: &Keeper| {
            kept.iter().all(|other| other.keeper != *keeper || other.extent().end <= extent.start)
        };
        let rdx = (!run[extent.clone()].iter().any(uses_rdx)).then_some(Keeper::Rdx);
        if let Some(keeper) = rdx.into_iter().chain((0..SPARE_POINTERS).map(Keeper::Context)).find(is_free) {
            group.keeper = keeper;
            kept.push(group);
        }
    }
    kept
}

fn candidates(run: &[Op]) -> impl Iterator<Item = Group> {
    let (mut values, mut found) = (Values::new(), Vec::<(Value, Group)>::new());
    for (number, op) in run.iter().enumerate() {
        if let Some(access) = Access::of(op) {
            let base = values.registers[access.base.index()];
            let address = base.plus(access.offset.into());
            let mut related = found.iter_mut().rev().filter(|(first, _)| first.root == address.root);
            if !related.any(|(first, group)| group.admit(number, access, address.offset - first.offset)) {
                let (members, span) =
                    (vec![(number, access.offset)], access.offset..access.offset + access.bytes);
                found.push((base, Group { members, span, writes: access.writes(), keeper: Keeper::Rdx }));
            }
        }
        values.step(op);
    }
    found.into_iter().map(|(_, group)| group)
}

fn uses_rdx(op: &Op) -> bool {
    matches!(op.instruction, Atomic(_) | CboZero { .. }) || wide_operands(&op.instruction).is_some()
}

/// An unknown number, plus a known one.
#[derive(Clone, Copy)]
struct Value {
    root: usize,
    offset: i64,
}

impl Value {
    fn plus(self, offset: i64) -> Self {
        Self { offset: self.offset + offset, ..self }
    }
}

/// What is known of the registers, and of the page's address.
struct Values {
    registers: [Value; 32],
    page: Value,
    roots: usize,
}

impl Values {
    fn new() -> Self {
        let root = |root| Value { root, offset: 0 };
        Self { registers: std::array::from_fn(root), page: root(32), roots: 32 }
    }

    fn unknown(&mut self) -> Value {
        self.roots += 1;
        Value { root: self.roots, offset: 0 }
    }

    fn step(&mut self, op: &Op) {
        let (rd, value) = match op.instruction {
            Addi(IType { rd, rs1, imm }) => (rd, self.registers[rs1.index()].plus(imm.into())),
            Add(RType { rd, rs1: Register::ZERO, rs2 }) => (rd, self.registers[rs2.index()]),
            Auipc { rd, imm } => (rd, self.page.plus(i64::from(op.offset) + i64::from(imm))),
            // The interpreter may change what the hart can reach, so no group goes on past it.
            CompareAndSwap { .. } | System(_) => {
                (self.registers, self.page) = (std::array::from_fn(|_| self.unknown()), self.unknown());
                return;
            }
            _ => (written(op).unwrap_or(Register::ZERO), self.unknown()),
        };
        if rd != Register::ZERO {
            self.registers[rd.index()] = value;
        }
    }
}

/// The integer register that an instruction within a run may write.
fn written(op: &Op) -> Option<Register> {
    match op.instruction {
        Lb(i) | Lh(i) | Lw(i) | Ld(i) | Lbu(i) | Lhu(i) | Lwu(i) => Some(i.rd),
        Atomic(atomic) => Some(atomic.operands.rd),
        Float(float) => Some(float.operands.rd),
        other => destination(&other).or(wide_operands(&other).map(|r| r.rd)),
    }
}
