//! Loads and stores.
//!
//! A lookup subtracts a line's tag from the address, and goes on only if all of the bytes are then within a
//! page. What is left is added to the line's frame. So no guest address reaches anything but a frame.
//!
//! Accesses near one another from the same register form a *group*, which shares one lookup and keeps its
//! result in `rdx`. If that lookup fails, everything from the first access to the last is interpreted.

use std::ops::Range;

use dynasmrt::{DynamicLabel, DynasmApi, DynasmLabelApi};
use spanvm_cpu::assist::layout;
use spanvm_cpu::instruction::Instruction::*;
use spanvm_cpu::instruction::{IType, Register, SType};
use spanvm_units::PAGE_BYTES;

use super::integer::destination;
use super::{Detour, Emitter};
use crate::assembler::{Host, RAX, RCX, RDX};
use crate::context::at;
use crate::region::Op;

/// Turns an address into the offset of its line, but for a mask.
pub(super) const LINE_SHIFT: i8 = (PAGE_BYTES / layout::LINE_BYTES).ilog2() as i8;

// A line is chosen by the low half of an address.
const _: () = assert!(spanvm_cpu::Tlb::MOST_ENTRIES * PAGE_BYTES <= 1 << 32);

/// A wider group would too often cross a page.
const WIDEST_GROUP_BYTES: usize = 128;
const LONGEST_GROUP: usize = 24;

#[derive(Clone, Copy)]
pub(super) struct Access {
    kind: Kind,
    /// What is loaded or stored.
    register: Register,
    base: Register,
    offset: i32,
    bytes: i32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Signed,
    Unsigned,
    Store,
    FloatLoad,
    FloatStore,
}

impl Access {
    pub fn of(op: &Op) -> Option<Self> {
        let load = |kind, IType { rd, rs1, imm }, bytes| Self {
            kind,
            register: rd,
            base: rs1,
            offset: imm.into(),
            bytes,
        };
        let store =
            |kind, SType { rs1, rs2, offset }, bytes| load(kind, IType { rd: rs2, rs1, imm: offset }, bytes);
        Some(match op.instruction {
            Lb(i) => load(Kind::Signed, i, 1),
            Lh(i) => load(Kind::Signed, i, 2),
            Lw(i) => load(Kind::Signed, i, 4),
            Ld(i) => load(Kind::Signed, i, 8),
            Lbu(i) => load(Kind::Unsigned, i, 1),
            Lhu(i) => load(Kind::Unsigned, i, 2),
            Lwu(i) => load(Kind::Unsigned, i, 4),
            Flw(i) => load(Kind::FloatLoad, i, 4),
            Fld(i) => load(Kind::FloatLoad, i, 8),
            Sb(s) => store(Kind::Store, s, 1),
            Sh(s) => store(Kind::Store, s, 2),
            Sw(s) => store(Kind::Store, s, 4),
            Sd(s) => store(Kind::Store, s, 8),
            Fsw(s) => store(Kind::FloatStore, s, 4),
            Fsd(s) => store(Kind::FloatStore, s, 8),
            _ => return None,
        })
    }

    fn writes(self) -> bool {
        matches!(self.kind, Kind::Store | Kind::FloatStore)
    }

    fn span(self) -> Range<i32> {
        self.offset..self.offset + self.bytes
    }
}

pub(super) struct Group {
    base: Register,
    /// The offsets from the base that the lookup has covered. `rdx` points to the first.
    span: Range<i32>,
    writes: bool,
    /// Where in the page its last access is.
    last: i32,
    resume: DynamicLabel,
}

impl Group {
    fn covers(&self, access: Access) -> bool {
        let is_within = self.span.start <= access.offset && access.span().end <= self.span.end;
        access.base == self.base && is_within && self.writes >= access.writes()
    }
}

impl Emitter<'_> {
    /// Starts a group, if the first of these instructions leads one.
    pub(super) fn open_group(&mut self, ops: &[Op]) {
        let Some(first) = Access::of(&ops[0]).filter(|_| self.group.is_none()) else { return };
        let (mut span, mut writes, mut count) = (first.span(), false, 0);
        for (number, op) in ops.iter().take(LONGEST_GROUP).enumerate() {
            let access = Access::of(op);
            if let Some(access) = access.filter(|access| access.base == first.base) {
                let wider = span.start.min(access.offset)..span.end.max(access.span().end);
                if wider.len() <= WIDEST_GROUP_BYTES {
                    (span, writes, count) = (wider, writes || access.writes(), number + 1);
                }
            }
            let keeps_base_and_pointer = match (access, op.instruction) {
                (Some(access), _) => {
                    !matches!(access.kind, Kind::Signed | Kind::Unsigned) || access.register != first.base
                }
                (_, Float(float)) => float.operands.rd != first.base,
                (_, other) => destination(&other).is_some_and(|rd| rd != first.base),
            };
            if !keeps_base_and_pointer {
                break;
            }
        }
        if count > 1 {
            let resume = self.ops.new_dynamic_label();
            let slow = self.detour(Detour::Errand { errand: self.errand(&ops[0], count), resume });
            self.sum(RDX, first.base, span.start);
            self.look_up(RDX, span.len() as i32, writes, slow);
            self.group = Some(Group { base: first.base, span, writes, last: ops[count - 1].offset, resume });
        }
    }

    pub(super) fn close_group(&mut self, op: &Op) {
        if let Some(group) = self.group.take_if(|group| group.last == op.offset) {
            x64!(self.ops; =>group.resume);
        }
    }

    /// Turns the guest address in `rax` or `rdx` into a host address. Leaves its line in `rcx`.
    pub(super) fn look_up(&mut self, address: Host, bytes: i32, writes: bool, slow: DynamicLabel) {
        let tag = if writes { layout::WRITE_TAG } else { layout::READ_TAG } as i8;
        // Spelled out for each register, since the library encodes a fixed one in fewer bytes.
        macro_rules! look_up {
            ($whole:ident, $half:ident) => {
                x64!(self.ops
                    ; rorx ecx, $half, LINE_SHIFT
                    ; and ecx, [BYTE rbp + at::DATA_MASK]
                    ; add rcx, [BYTE rbp + at::DATA_LINES]
                    ; sub $whole, [BYTE rcx + tag]
                    ; cmp $whole, PAGE_BYTES as i32 - bytes
                    ; ja =>slow
                    ; add $whole, [BYTE rcx + layout::TARGET as i8]
                )
            };
        }
        if address == RAX { look_up!(rax, eax) } else { look_up!(rdx, edx) }
    }

    pub(super) fn access(&mut self, op: &Op, access: Access) {
        if matches!(access.kind, Kind::FloatLoad | Kind::FloatStore) {
            self.require_float(op);
        }
        let (pointer, displacement) = match self.group.as_ref().filter(|group| group.covers(access)) {
            Some(group) => (RDX, access.offset - group.span.start),
            None => {
                let slow = self.slow(op);
                self.sum(RAX, access.base, access.offset);
                self.look_up(RAX, access.bytes, access.writes(), slow);
                (RAX, 0)
            }
        };
        if access.writes() {
            self.store(access, pointer, displacement)
        } else {
            self.load(access, pointer, displacement)
        }
    }

    fn load(&mut self, Access { kind, register, bytes, .. }: Access, pointer: Host, displacement: i32) {
        let to = if kind == Kind::FloatLoad { RAX } else { Self::workspace(register) };
        match (kind, bytes) {
            (_, 8) => with_memory!(self.ops; [mov Rq(to),] (pointer, displacement) []),
            (Kind::Signed, 4) => with_memory!(self.ops; [movsxd Rq(to), DWORD] (pointer, displacement) []),
            (Kind::Signed, 2) => with_memory!(self.ops; [movsx Rq(to), WORD] (pointer, displacement) []),
            (Kind::Signed, _) => with_memory!(self.ops; [movsx Rq(to), BYTE] (pointer, displacement) []),
            (_, 4) => with_memory!(self.ops; [mov Rd(to),] (pointer, displacement) []),
            (_, 2) => with_memory!(self.ops; [movzx Rd(to), WORD] (pointer, displacement) []),
            _ => with_memory!(self.ops; [movzx Rd(to), BYTE] (pointer, displacement) []),
        }
        if kind == Kind::FloatLoad {
            self.write_float_bits(register, bytes == 4)
        } else {
            self.write(register, to)
        }
    }

    fn store(&mut self, Access { kind, register, bytes, .. }: Access, pointer: Host, displacement: i32) {
        let from = if kind == Kind::FloatStore {
            x64!(self.ops; mov rcx, [rbp + super::float::place(register)]);
            RCX
        } else {
            self.read(register, RCX)
        };
        match bytes {
            8 => with_memory!(self.ops; [mov] (pointer, displacement) [, Rq(from)]),
            4 => with_memory!(self.ops; [mov] (pointer, displacement) [, Rd(from)]),
            2 => with_memory!(self.ops; [mov] (pointer, displacement) [, Rw(from)]),
            _ => with_memory!(self.ops; [mov] (pointer, displacement) [, Rb(from)]),
        }
    }

    pub(super) fn zero_block(&mut self, op: &Op, rs1: Register) {
        const BYTES: i32 = spanvm_cpu::CACHE_BLOCK_BYTES as i32;
        let slow = self.require_supervisor(op);
        self.copy(RAX, rs1);
        x64!(self.ops; and rax, -BYTES);
        self.look_up(RAX, BYTES, true, slow);
        x64!(self.ops; vpxor xmm0, xmm0, xmm0);
        (0..BYTES).step_by(16).for_each(|offset| x64!(self.ops; vmovdqa [BYTE rax + offset as i8], xmm0));
    }
}
