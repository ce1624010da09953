//! From bits to an [`Instruction`].
//!
//! Decoding is a pure function of the bits: whatever depends on the hart's state is checked on execution.
//! Every reserved encoding is [`Instruction::Illegal`].

mod bit;
mod compressed;
mod float;
mod standard;

use crate::instruction::Instruction;

/// Decodes the instruction that starts in the low half of `bits`. A compressed one ignores the high half.
pub fn decode(bits: u32) -> Instruction {
    let instruction =
        if length(bits) == 2 { compressed::decode(Bits(bits)) } else { standard::decode(Bits(bits)) };
    instruction.unwrap_or(Instruction::Illegal)
}

/// The length in bytes of the instruction that starts in the low half of `bits`.
pub const fn length(bits: u32) -> u8 {
    if bits & 0b11 == 0b11 { 4 } else { 2 }
}

#[derive(Clone, Copy)]
struct Bits(u32);

impl Bits {
    /// Bits `high` down to `low`, inclusive, as the specification writes them.
    fn field(self, high: u32, low: u32) -> u32 {
        (self.0 >> low) & ((2 << (high - low)) - 1)
    }

    /// Joins fields into a number, the most significant first, with `zeros` zero bits below them.
    fn unsigned<const N: usize>(self, fields: [(u32, u32); N], zeros: u32) -> i32 {
        let joined =
            fields.iter().fold(0, |sum, &(high, low)| sum << (high - low + 1) | self.field(high, low));
        (joined << zeros) as i32
    }

    /// As [`Self::unsigned`], where the first bit is the sign.
    fn signed<const N: usize>(self, fields: [(u32, u32); N], zeros: u32) -> i32 {
        let spare = 32 - zeros - fields.iter().map(|(high, low)| high - low + 1).sum::<u32>();
        self.unsigned(fields, zeros) << spare >> spare
    }
}
