//! The host's registers, and what the assembler library lacks.
//!
//! The guest's nine busiest registers live in the same host registers in all translated code, so any block can
//! jump to any other. The rest stay in the hart. `rbp` points into the context, `r11` to the window for data,
//! and `r15` is the budget. `rax`, `rcx` and `rdx` are scratch.

use dynasmrt::x64::X64Relocation;
use dynasmrt::{DynasmApi, VecAssembler};
use spanvm_cpu::assist::layout;
use spanvm_cpu::instruction::Register;

use crate::context::at;

pub(crate) type Ops = VecAssembler<X64Relocation>;

/// The number of a host register.
pub(crate) type Host = u8;
pub(crate) const RAX: Host = 0;
pub(crate) const RCX: Host = 1;
pub(crate) const RDX: Host = 2;

/// `sp`, `s0`, `s1`, and `a0` to `a5`.
pub(crate) const RESIDENTS: [(usize, Host); 9] =
    [(2, 12), (8, 13), (9, 14), (10, 7), (11, 8), (12, 9), (13, 10), (14, 6), (15, 3)];

/// An operand: a host register, or memory at a displacement from `rbp`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Place {
    Host(Host),
    Near(i8),
    Far(i32),
}

impl Place {
    pub fn of(register: Register) -> Self {
        let resident = RESIDENTS.iter().find(|(guest, _)| *guest == register.index());
        resident.map_or(Self::in_hart(register.index()), |&(_, host)| Self::Host(host))
    }

    pub fn in_hart(index: usize) -> Self {
        let displacement = at::hart(layout::X + 8 * index);
        displacement.try_into().map_or(Self::Far(displacement), Self::Near)
    }
}

macro_rules! x64 {
    ($ops:expr; $($line:tt)*) => { dynasmrt::dynasm!($ops; .arch x64; $($line)*) };
}

/// One instruction with a [`Place`] of some size among its operands: `with_place!(ops; [add rax,] q(place) [])`.
macro_rules! with_place {
    ($ops:expr; $before:tt q($place:expr) $after:tt) => { with_place!($ops; $before Rq QWORD $place, $after) };
    ($ops:expr; $before:tt d($place:expr) $after:tt) => { with_place!($ops; $before Rd DWORD $place, $after) };
    ($ops:expr; $before:tt w($place:expr) $after:tt) => { with_place!($ops; $before Rw WORD $place, $after) };
    ($ops:expr; $before:tt b($place:expr) $after:tt) => { with_place!($ops; $before Rb BYTE $place, $after) };
    ($ops:expr; [$($before:tt)*] $family:ident $size:ident $place:expr, [$($after:tt)*]) => {
        match $place {
            Place::Host(host) => x64!($ops; $($before)* $family(host) $($after)*),
            Place::Near(near) => x64!($ops; $($before)* $size [BYTE rbp + near] $($after)*),
            Place::Far(far) => x64!($ops; $($before)* $size [rbp + far] $($after)*),
        }
    };
}

/// A condition of the host, by its number in the opcodes.
#[derive(Clone, Copy)]
pub(crate) enum Condition {
    Below = 2,
    AboveOrEqual = 3,
    Equal = 4,
    NotEqual = 5,
    Less = 12,
    GreaterOrEqual = 13,
}

impl Condition {
    pub fn opposite(self) -> Self {
        match self {
            Self::Below => Self::AboveOrEqual,
            Self::AboveOrEqual => Self::Below,
            Self::Equal => Self::NotEqual,
            Self::NotEqual => Self::Equal,
            Self::Less => Self::GreaterOrEqual,
            Self::GreaterOrEqual => Self::Less,
        }
    }
}

/// A way to reach code that is in the arena already, which the library has no syntax for.
#[derive(Clone, Copy)]
pub(crate) enum Transfer {
    Call,
    Jump,
    If(Condition),
}

impl Transfer {
    /// `origin` is where the first byte of `ops` will be.
    pub fn emit(self, ops: &mut Ops, origin: usize, target: usize) {
        match self {
            Self::Call => ops.push(0xe8),
            Self::Jump => ops.push(0xe9),
            Self::If(condition) => ops.extend([0x0f, 0x80 | condition as u8]),
        }
        let next = origin + ops.offset().0 + size_of::<i32>();
        ops.push_i32(target.wrapping_sub(next) as i32);
    }
}
