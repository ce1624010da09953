//! Floating-point computation (unprivileged specification, chapters 20 and 21).
//!
//! A single is boxed in a NaN when it is written to a register, and reads as the canonical NaN if it is not
//! boxed. Any change to a floating-point register or to the flags marks the state dirty.

use super::Stop;
use crate::csr::status;
use crate::hart::{Destination, Hart};
use crate::instruction::{Float, FloatOp, Register, Rounding, Width};
use crate::softfloat::{Double, Format, Single, with_rounding};

/// A result, and the kind of register that it goes to.
enum Value {
    Float(u64),
    /// Its sign is extended from this many bytes.
    Integer(u64, usize),
}

#[inline(never)]
pub(super) fn execute(hart: &mut Hart, instruction: &Float) -> Result<(), Stop> {
    let rounding = instruction.rounding.or_else(|| Rounding::from_bits(hart.csrs.frm.into()));
    let rounding = rounding.filter(|_| hart.csrs.is_float_on()).ok_or(Stop::Illegal)?;
    match instruction.width {
        Width::Word => execute_in::<Single>(hart, instruction, rounding),
        Width::Double => execute_in::<Double>(hart, instruction, rounding),
    }
    Ok(())
}

fn execute_in<F: Format>(hart: &mut Hart, instruction: &Float, rounding: Rounding) {
    let (value, flags) = with_rounding(rounding, || compute::<F>(hart, instruction, rounding));
    if flags != 0 {
        hart.csrs.fflags |= flags;
        hart.csrs.sstatus |= status::FS;
    }
    let rd = instruction.operands.rd;
    match value {
        Value::Float(bits) => hart.deliver(Destination::Float(rd), F::BYTES, bits),
        Value::Integer(bits, bytes) => hart.deliver(Destination::Signed(rd), bytes, bits),
    }
}

fn compute<F: Format>(hart: &Hart, instruction: &Float, rounding: Rounding) -> Value {
    use FloatOp::*;
    use Value::{Float, Integer};

    let rs1 = instruction.operands.rs1;
    let [a, b, c] = [rs1, instruction.operands.rs2, instruction.rs3].map(|source| unbox::<F>(hart, source));
    let integer = hart.get(rs1);
    match instruction.op {
        Madd => Float(F::mul_add(a, b, c)),
        Msub => Float(F::mul_add(a, b, c ^ F::SIGN)),
        Nmsub => Float(F::mul_add(a ^ F::SIGN, b, c)),
        Nmadd => Float(F::mul_add(a ^ F::SIGN, b, c ^ F::SIGN)),
        Add => Float(F::add(a, b)),
        Sub => Float(F::sub(a, b)),
        Mul => Float(F::mul(a, b)),
        Div => Float(F::div(a, b)),
        Sqrt => Float(F::sqrt(a)),
        Sgnj => Float(a & !F::SIGN | b & F::SIGN),
        Sgnjn => Float(a & !F::SIGN | !b & F::SIGN),
        Sgnjx => Float(a ^ b & F::SIGN),
        Min => Float(choose::<F>(a, b, precedes::<F>(a, b))),
        Max => Float(choose::<F>(a, b, precedes::<F>(b, a))),
        Eq => Integer(F::eq(a, b).into(), 8),
        Lt => Integer(F::lt(a, b).into(), 8),
        Le => Integer(F::le(a, b).into(), 8),
        Class => Integer(1 << class::<F>(a), 8),
        ToW => Integer(F::to_i32(a, rounding), 4),
        ToWu => Integer(F::to_u32(a, rounding), 4),
        ToL => Integer(F::to_i64(a, rounding), 8),
        ToLu => Integer(F::to_u64(a, rounding), 8),
        FromW => Float(F::from_i64((integer as i32).into())),
        FromWu => Float(F::from_u64((integer as u32).into())),
        FromL => Float(F::from_i64(integer as i64)),
        FromLu => Float(F::from_u64(integer)),
        FromOtherWidth => Float(F::from_other(unbox::<F::Other>(hart, rs1))),
        MoveToInteger => Integer(hart.f[rs1.index()], F::BYTES),
        MoveFromInteger => Float(integer),
    }
}

fn unbox<F: Format>(hart: &Hart, register: Register) -> u64 {
    let (bits, mask) = (hart.f[register.index()], F::SIGN | (F::SIGN - 1));
    if bits | mask == u64::MAX { bits & mask } else { F::CANONICAL_NAN }
}

fn is_nan<F: Format>(bits: u64) -> bool {
    bits & !F::SIGN > F::INFINITY
}

/// Less than, where −0 comes before +0.
fn precedes<F: Format>(a: u64, b: u64) -> bool {
    F::lt_quiet(a, b) || (a == F::SIGN && b == 0)
}

/// The result of `fmin` or `fmax`, which prefer any number to a NaN.
fn choose<F: Format>(a: u64, b: u64, prefers_a: bool) -> u64 {
    match (is_nan::<F>(a), is_nan::<F>(b)) {
        (true, true) => F::CANONICAL_NAN,
        (false, b_is_nan) if b_is_nan || prefers_a => a,
        _ => b,
    }
}

/// The bit that `fclass` sets: 0 to 7 run from −∞ to +∞, and 8 and 9 are signaling and quiet NaNs.
fn class<F: Format>(bits: u64) -> u32 {
    let steps_from_zero = match bits & !F::SIGN {
        0 => 0,
        magnitude if magnitude < F::SMALLEST_NORMAL => 1,
        magnitude if magnitude < F::INFINITY => 2,
        magnitude if magnitude == F::INFINITY => 3,
        magnitude if magnitude < F::CANONICAL_NAN => return 8,
        _ => return 9,
    };
    if bits & F::SIGN == 0 { 4 + steps_from_zero } else { 3 - steps_from_zero }
}
