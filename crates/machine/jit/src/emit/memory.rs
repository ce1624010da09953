//! Loads and stores.
//!
//! A lookup subtracts a [row's](Rows) tag from the address, and goes on only if all of the bytes are then within a
//! page. The access adds the row's addend to the address. So no guest address reaches anything but a frame.
//! If the lookup fails, a detour [searches the lines](crate::lines) for an addend, before it settles for an errand.

use dynasmrt::{DynamicLabel, DynasmApi, DynasmLabelApi};
use spanvm_cpu::assist::use_of;
use spanvm_cpu::instruction::Instruction::*;
use spanvm_cpu::instruction::{IType, Register, SType};
use spanvm_memory::Rows;
use spanvm_units::{PAGE_BYTES, Use};

use super::groups::{Group, Keeper};
use super::{Detour, Emitter};
use crate::assembler::{Place, RAX, RCX, RDX, Transfer};
use crate::context::{BY_LINE, DATA_BIAS, Search, at};
use crate::operand::{Address, Operation};
use crate::region::Op;

/// From `r11` to the first addend.
const ADDENDS: i8 = -(DATA_BIAS as i8);

#[derive(Clone, Copy)]
pub(super) struct Access {
    kind: Kind,
    /// What is loaded or stored.
    register: Register,
    pub base: Register,
    pub offset: i32,
    pub bytes: i32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Signed,
    Unsigned,
    Store,
    FloatLoad,
    FloatStore,
}

/// What a detour needs to look for an access's bytes among the lines.
pub(super) struct LineSearch {
    operand: Operand,
    search: Search,
    usage: Use,
    found: DynamicLabel,
    slow: DynamicLabel,
}

/// Where a lookup has its guest address, and so where it leaves its result.
#[derive(Clone, Copy)]
enum Operand {
    /// In a guest's register, less an offset. The addend goes in `rcx`.
    Sum(Register, i32),
    /// In `rdx`, as for [`Emitter::look_up`].
    Rdx,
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

    pub fn writes(self) -> bool {
        matches!(self.kind, Kind::Store | Kind::FloatStore)
    }
}

impl Emitter<'_> {
    /// Checks the guest address in `rax`, which is lost. Leaves the number of its row in `rcx`.
    fn check(&mut self, bytes: i32, writes: bool, slow: DynamicLabel) {
        let tags = Rows::tag_offset(writes) as i32 + i32::from(ADDENDS);
        x64!(self.ops
            ; bextr rcx, rax, r11
            ; sub rax, [r11 + rcx * 8 + tags]
            ; cmp rax, PAGE_BYTES as i32 - bytes
            ; ja =>slow
        );
    }

    /// As [`Self::check`], but the bytes may be in a line too. The caller places the label at which it then goes on.
    fn check_or_search(&mut self, op: &Op, operand: Operand, bytes: i32, writes: bool) -> DynamicLabel {
        let (found, slow) = (self.ops.new_dynamic_label(), self.slow(op));
        let search = Search { bytes: bytes as u8, prepaid: self.prepaid as u8, offset: op.offset as u16 };
        let usage = match op.instruction {
            _ if !writes => Use::Load,
            Atomic(atomic) => use_of(&atomic),
            _ => Use::Store,
        };
        let search = self.detour(Detour::Line(LineSearch { operand, search, usage, found, slow }));
        self.load_operand(operand);
        self.check(bytes, writes, search);
        found
    }

    fn load_operand(&mut self, operand: Operand) {
        match operand {
            Operand::Sum(base, offset) => self.sum(RAX, base, offset),
            Operand::Rdx => x64!(self.ops; mov rax, rdx),
        }
    }

    pub(super) fn search_lines(&mut self, LineSearch { operand, search, usage, found, slow }: LineSearch) {
        self.load_operand(operand);
        x64!(self.ops; mov ecx, search.to_bits());
        Transfer::Call.emit(&mut self.ops, self.origin, self.stubs.find_line[usage as usize]);
        match operand {
            Operand::Sum(..) => x64!(self.ops; jz =>found; jmp =>slow),
            Operand::Rdx => {
                x64!(self.ops; jnz =>slow; lea rax, [BYTE rdx + BY_LINE as i8]; add rdx, rcx; jmp =>found)
            }
        }
    }

    /// Turns the aligned guest address in `rdx` into a host address. Leaves in `rax` what a reservation calls it.
    pub(super) fn look_up(&mut self, op: &Op, bytes: i32, writes: bool) {
        let found = self.check_or_search(op, Operand::Rdx, bytes, writes);
        x64!(self.ops; mov rax, rdx; add rdx, [BYTE r11 + rcx * 8 + ADDENDS]; =>found);
    }

    /// Looks up the bytes of a whole group, and keeps the host address that stands for `base`.
    pub(super) fn open_group(&mut self, group: &Group, base: Register, copy: DynamicLabel) {
        self.sum(RAX, base, group.span.start);
        self.check(group.span.len() as i32, group.writes, copy);
        let pointer = if group.keeper == Keeper::Rdx { RDX } else { RAX };
        self.copy(pointer, base);
        match group.keeper {
            Keeper::Rdx => x64!(self.ops; add rdx, [BYTE r11 + rcx * 8 + ADDENDS]),
            Keeper::Context(number) => {
                x64!(self.ops; add rax, [BYTE r11 + rcx * 8 + ADDENDS]; mov [rbp + spare_pointer(number)], rax)
            }
        }
    }

    pub(super) fn access_in_group(&mut self, op: &Op, access: Access, keeper: Keeper, displacement: i32) {
        self.prepare(op, access);
        let pointer = match keeper {
            Keeper::Rdx => RDX,
            Keeper::Context(number) => {
                x64!(self.ops; mov rcx, [rbp + spare_pointer(number)]);
                RCX
            }
        };
        self.access(access, Address::at(pointer, displacement));
    }

    pub(super) fn access_alone(&mut self, op: &Op, access: Access) {
        self.prepare(op, access);
        let operand = Operand::Sum(access.base, access.offset);
        let found = self.check_or_search(op, operand, access.bytes, access.writes());
        x64!(self.ops; mov rcx, [BYTE r11 + rcx * 8 + ADDENDS]; =>found);
        let address = match Place::of(access.base) {
            Place::Host(base) => Address { base, index: Some(RCX), displacement: access.offset },
            place => {
                with_place!(self.ops; [add rcx,] q(place) []);
                Address::at(RCX, access.offset)
            }
        };
        self.access(access, address);
    }

    fn prepare(&mut self, op: &Op, access: Access) {
        if matches!(access.kind, Kind::FloatLoad | Kind::FloatStore) {
            self.require_float(op);
        }
    }

    /// The address does not use `rax`.
    fn access(&mut self, Access { kind, register, bytes, .. }: Access, address: Address) {
        match kind {
            Kind::Signed | Kind::Unsigned => {
                let load = if kind == Kind::Signed { Operation::LoadSigned } else { Operation::LoadUnsigned };
                load(bytes).emit(&mut self.ops, Self::workspace(register), address);
                self.write(register, Self::workspace(register));
            }
            Kind::Store => {
                let from = self.read(register, RAX);
                Operation::Store(bytes).emit(&mut self.ops, from, address);
            }
            Kind::FloatLoad => {
                Operation::LoadUnsigned(bytes).emit(&mut self.ops, RAX, address);
                self.write_float_bits(register, bytes == 4);
            }
            Kind::FloatStore => {
                x64!(self.ops; mov rax, [rbp + super::float::place(register)]);
                Operation::Store(bytes).emit(&mut self.ops, RAX, address);
            }
        }
    }

    pub(super) fn zero_block(&mut self, op: &Op, rs1: Register) {
        const BYTES: i32 = spanvm_cpu::CACHE_BLOCK_BYTES as i32;
        self.require_supervisor(op);
        self.copy(RDX, rs1);
        let done = self.ops.new_dynamic_label();
        x64!(self.ops
            ; mov rax, rdx
            ; and rax, -(PAGE_BYTES as i32)
            ; cmp rax, [rbp + at::BLANK_PAGE]
            ; je =>done
            ; and rdx, -BYTES
        );
        self.look_up(op, BYTES, true);
        x64!(self.ops; vpxor xmm0, xmm0, xmm0);
        (0..BYTES).step_by(16).for_each(|offset| x64!(self.ops; vmovdqa [BYTE rdx + offset as i8], xmm0));
        x64!(self.ops; =>done);
    }
}

fn spare_pointer(number: usize) -> i32 {
    at::POINTERS + (number * size_of::<usize>()) as i32
}
