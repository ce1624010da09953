//! Instructions with a memory operand whose registers are chosen while translating.
//!
//! The assembler library gives each of these its longest form, and they are a third of all that is written.

use dynasmrt::DynasmApi;

use crate::assembler::{Host, Ops};

const REX: u8 = 0x40;
const RSP: Host = 4;
const RBP: Host = 5;

/// `[base + index + displacement]`.
#[derive(Clone, Copy)]
pub(crate) struct Address {
    pub base: Host,
    pub index: Option<Host>,
    pub displacement: i32,
}

impl Address {
    pub fn at(base: Host, displacement: i32) -> Self {
        Self { base, index: None, displacement }
    }
}

/// What to do with a register and an address. The numbers are of bytes.
#[derive(Clone, Copy)]
pub(crate) enum Operation {
    Sum,
    LoadSigned(i32),
    LoadUnsigned(i32),
    Store(i32),
}

impl Operation {
    /// Whether it has 64 bits, and its opcode.
    fn opcode(self) -> (bool, &'static [u8]) {
        match self {
            Self::Sum => (true, &[0x8d]),
            Self::LoadSigned(1) => (true, &[0x0f, 0xbe]),
            Self::LoadSigned(2) => (true, &[0x0f, 0xbf]),
            Self::LoadSigned(4) => (true, &[0x63]),
            Self::LoadUnsigned(1) => (false, &[0x0f, 0xb6]),
            Self::LoadUnsigned(2) => (false, &[0x0f, 0xb7]),
            Self::LoadSigned(bytes) | Self::LoadUnsigned(bytes) => (bytes == 8, &[0x8b]),
            Self::Store(1) => (false, &[0x88]),
            Self::Store(bytes) => (bytes == 8, &[0x89]),
        }
    }

    /// Intel's manual, volume 2, sections 2.1 and 2.2.
    pub fn emit(self, ops: &mut Ops, register: Host, Address { base, index, displacement }: Address) {
        let (is_wide, opcode) = self.opcode();
        if matches!(self, Self::Store(2)) {
            ops.push(0x66);
        }
        let rex =
            REX | u8::from(is_wide) << 3 | register >> 3 << 2 | index.unwrap_or(0) >> 3 << 1 | base >> 3;
        if rex != REX || matches!(self, Self::Store(1)) {
            ops.push(rex);
        }
        ops.extend(opcode);
        let (mode, bytes) = match i8::try_from(displacement) {
            Ok(0) if base & 7 != RBP => (0, 0),
            Ok(_) => (1, 1),
            Err(_) => (2, 4),
        };
        let start = mode << 6 | (register & 7) << 3;
        if index.is_some() || base & 7 == RSP {
            ops.extend([start | RSP, (index.unwrap_or(RSP) & 7) << 3 | base & 7]);
        } else {
            ops.push(start | base & 7);
        }
        ops.extend(&displacement.to_le_bytes()[..bytes]);
    }
}
