//! Any bits decode without a panic, and a compressed instruction ignores what follows it.

#![no_main]

use spanvm_cpu::decode::{decode, length};

libfuzzer_sys::fuzz_target!(|bits: u32| {
    let own_bits = if length(bits) == 2 { bits & 0xffff } else { bits };
    assert_eq!(decode(bits), decode(own_bits));
});
