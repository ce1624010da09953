//! IEEE 754 arithmetic on raw bits, by Berkeley SoftFloat with its RISC-V rules for NaNs and conversions.
//!
//! The library keeps its rounding mode and flags per thread. [`with_rounding`] brackets every use, so nothing
//! is left there that belongs to a hart.

#![expect(unsafe_code, reason = "calls into C")]

use softfloat_sys as sys;

use crate::instruction::Rounding;

/// Runs `compute` in a rounding mode, and returns the flags that it raised, laid out as in `fflags`.
pub(crate) fn with_rounding<T>(rounding: Rounding, compute: impl FnOnce() -> T) -> (T, u8) {
    // SAFETY: these only write thread-local bytes. The library numbers modes and flags as RISC-V does.
    unsafe {
        sys::softfloat_roundingMode_write_helper(rounding as u8);
        sys::softfloat_exceptionFlags_write_helper(0);
    }
    let result = compute();
    // SAFETY: this only reads a thread-local byte.
    (result, unsafe { sys::softfloat_exceptionFlags_read_helper() })
}

/// A floating-point format. Its values are the low bits of a `u64`, and so are integers.
pub(crate) trait Format {
    /// The format that `fcvt` converts from.
    type Other: Format;
    const BYTES: usize;
    const FRACTION_BITS: u32;

    const SIGN: u64 = 1 << (8 * Self::BYTES - 1);
    const SMALLEST_NORMAL: u64 = 1 << Self::FRACTION_BITS;
    const INFINITY: u64 = Self::SIGN - Self::SMALLEST_NORMAL;
    const CANONICAL_NAN: u64 = Self::INFINITY | Self::SMALLEST_NORMAL >> 1;

    fn add(a: u64, b: u64) -> u64;
    fn sub(a: u64, b: u64) -> u64;
    fn mul(a: u64, b: u64) -> u64;
    fn div(a: u64, b: u64) -> u64;
    fn sqrt(a: u64) -> u64;
    fn mul_add(a: u64, b: u64, c: u64) -> u64;
    fn eq(a: u64, b: u64) -> bool;
    fn lt(a: u64, b: u64) -> bool;
    fn le(a: u64, b: u64) -> bool;
    /// As `lt`, but only a signaling NaN raises the invalid flag.
    fn lt_quiet(a: u64, b: u64) -> bool;
    fn to_i32(a: u64, rounding: Rounding) -> u64;
    fn to_u32(a: u64, rounding: Rounding) -> u64;
    fn to_i64(a: u64, rounding: Rounding) -> u64;
    fn to_u64(a: u64, rounding: Rounding) -> u64;
    fn from_i64(a: i64) -> u64;
    fn from_u64(a: u64) -> u64;
    fn from_other(a: u64) -> u64;
}

pub(crate) struct Single;
pub(crate) struct Double;

fn single(bits: u64) -> sys::float32_t {
    sys::float32_t { v: bits as u32 }
}

fn double(bits: u64) -> sys::float64_t {
    sys::float64_t { v: bits }
}

/// Defines each function as one call into the library.
macro_rules! calls {
    ($(fn $name:ident($($argument:ident: $type:ty),*) -> $result:ty = $call:expr;)*) => {$(
        fn $name($($argument: $type),*) -> $result {
            // SAFETY: the library's functions take any bits by value, and touch only thread-local state.
            unsafe { $call }
        }
    )*};
}

impl Format for Single {
    type Other = Double;
    const BYTES: usize = 4;
    const FRACTION_BITS: u32 = 23;

    calls! {
        fn add(a: u64, b: u64) -> u64 = sys::f32_add(single(a), single(b)).v.into();
        fn sub(a: u64, b: u64) -> u64 = sys::f32_sub(single(a), single(b)).v.into();
        fn mul(a: u64, b: u64) -> u64 = sys::f32_mul(single(a), single(b)).v.into();
        fn div(a: u64, b: u64) -> u64 = sys::f32_div(single(a), single(b)).v.into();
        fn sqrt(a: u64) -> u64 = sys::f32_sqrt(single(a)).v.into();
        fn mul_add(a: u64, b: u64, c: u64) -> u64 = sys::f32_mulAdd(single(a), single(b), single(c)).v.into();
        fn eq(a: u64, b: u64) -> bool = sys::f32_eq(single(a), single(b));
        fn lt(a: u64, b: u64) -> bool = sys::f32_lt(single(a), single(b));
        fn le(a: u64, b: u64) -> bool = sys::f32_le(single(a), single(b));
        fn lt_quiet(a: u64, b: u64) -> bool = sys::f32_lt_quiet(single(a), single(b));
        fn to_i32(a: u64, mode: Rounding) -> u64 = sys::f32_to_i32(single(a), mode as u8, true) as u64;
        fn to_u32(a: u64, mode: Rounding) -> u64 = sys::f32_to_ui32(single(a), mode as u8, true) as u64;
        fn to_i64(a: u64, mode: Rounding) -> u64 = sys::f32_to_i64(single(a), mode as u8, true) as u64;
        fn to_u64(a: u64, mode: Rounding) -> u64 = sys::f32_to_ui64(single(a), mode as u8, true) as u64;
        fn from_i64(a: i64) -> u64 = sys::i64_to_f32(a).v.into();
        fn from_u64(a: u64) -> u64 = sys::ui64_to_f32(a).v.into();
        fn from_other(a: u64) -> u64 = sys::f64_to_f32(double(a)).v.into();
    }
}

impl Format for Double {
    type Other = Single;
    const BYTES: usize = 8;
    const FRACTION_BITS: u32 = 52;

    calls! {
        fn add(a: u64, b: u64) -> u64 = sys::f64_add(double(a), double(b)).v;
        fn sub(a: u64, b: u64) -> u64 = sys::f64_sub(double(a), double(b)).v;
        fn mul(a: u64, b: u64) -> u64 = sys::f64_mul(double(a), double(b)).v;
        fn div(a: u64, b: u64) -> u64 = sys::f64_div(double(a), double(b)).v;
        fn sqrt(a: u64) -> u64 = sys::f64_sqrt(double(a)).v;
        fn mul_add(a: u64, b: u64, c: u64) -> u64 = sys::f64_mulAdd(double(a), double(b), double(c)).v;
        fn eq(a: u64, b: u64) -> bool = sys::f64_eq(double(a), double(b));
        fn lt(a: u64, b: u64) -> bool = sys::f64_lt(double(a), double(b));
        fn le(a: u64, b: u64) -> bool = sys::f64_le(double(a), double(b));
        fn lt_quiet(a: u64, b: u64) -> bool = sys::f64_lt_quiet(double(a), double(b));
        fn to_i32(a: u64, mode: Rounding) -> u64 = sys::f64_to_i32(double(a), mode as u8, true) as u64;
        fn to_u32(a: u64, mode: Rounding) -> u64 = sys::f64_to_ui32(double(a), mode as u8, true) as u64;
        fn to_i64(a: u64, mode: Rounding) -> u64 = sys::f64_to_i64(double(a), mode as u8, true) as u64;
        fn to_u64(a: u64, mode: Rounding) -> u64 = sys::f64_to_ui64(double(a), mode as u8, true) as u64;
        fn from_i64(a: i64) -> u64 = sys::i64_to_f64(a).v;
        fn from_u64(a: u64) -> u64 = sys::ui64_to_f64(a).v;
        fn from_other(a: u64) -> u64 = sys::f32_to_f64(single(a)).v;
    }
}
