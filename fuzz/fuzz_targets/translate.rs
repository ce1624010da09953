//! Any code, run round and round, leaves a translated hart that keeps losing its pages as it leaves the interpreter.

#![no_main]

#[allow(dead_code, reason = "the translator's tests use the rest")]
#[path = "../../crates/machine/jit/tests/translator/lockstep.rs"]
mod lockstep;
#[path = "../../crates/machine/jit/tests/translator/ram.rs"]
mod ram;

use libfuzzer_sys::arbitrary::{self, Arbitrary};
use lockstep::Lockstep;
use spanvm_cpu::Hart;
use spanvm_jit::{Options, Translator};
use spanvm_units::{PAGE_BYTES, RAM_BASE, VcpuId};

const RAM_BYTES: u64 = 8 * PAGE_BYTES as u64;
const MOST_INSTRUCTIONS: u64 = 3000;
const MOST_EXITS: u64 = 40;

/// Sets `stvec` and `sstatus` from `t0` and `t1`, and jumps to `t2`.
const PROLOGUE: [u32; 3] = [0x1052_9073, 0x1003_1073, 0x0003_8067];
/// Skips the instruction that trapped.
const HANDLER: [u32; 4] = [0x1410_22f3, 0x0042_8293, 0x1412_9073, 0x1020_0073];
const HANDLER_ADDRESS: u64 = RAM_BASE + 16;
/// Jumps to `t2` again. The two `c.nop`s are for the handler to skip.
const EPILOGUE: [u16; 3] = [0x0001, 0x0001, 0x8382];

#[derive(Arbitrary, Debug)]
struct Input<'a> {
    seed: u8,
    hot_after: bool,
    status: u32,
    bytes_before_page_end: u8,
    /// Each value goes to a floating-point register, and either it or an address in RAM to an integer one.
    registers: Vec<(u8, u64, bool)>,
    code: &'a [u8],
}

fn hart(input: &Input, start: u64) -> Hart {
    let mut hart = Hart::new(VcpuId(0));
    hart.start(RAM_BASE, 0);
    for &(number, value, is_address) in &input.registers {
        hart.x[usize::from(number % 31 + 1)] = if is_address { RAM_BASE + value % RAM_BYTES } else { value };
        hart.f[usize::from(number % 32)] = value;
    }
    hart.x[5..8].copy_from_slice(&[HANDLER_ADDRESS, input.status.into(), start]);
    hart
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let translator =
        Translator::new(Options { arena_bytes: 1 << 20, hot_after: input.hot_after.into() }).unwrap();
    let start = RAM_BASE + 2 * PAGE_BYTES as u64 - u64::from(input.bytes_before_page_end & !1);
    let code = &input.code[..input.code.len().min(PAGE_BYTES) & !1];
    let mut pair = Lockstep::new(&translator, &hart(&input, start), RAM_BASE + RAM_BYTES, input.seed.into());
    pair.write(RAM_BASE, PROLOGUE.map(u32::to_le_bytes).as_flattened());
    pair.write(HANDLER_ADDRESS, HANDLER.map(u32::to_le_bytes).as_flattened());
    pair.write(start, &[code, EPILOGUE.map(u16::to_le_bytes).as_flattened()].concat());
    pair.write_protect();
    while pair.retired() < MOST_INSTRUCTIONS && pair.exits < MOST_EXITS {
        pair.step_for(MOST_INSTRUCTIONS / 10);
        if pair.is_settled() {
            pair.disturb();
        }
    }
    pair.compare_memory(RAM_BASE..RAM_BASE + RAM_BYTES);
});
