//! Nothing that a guest puts in the file system device's registers and rings harms the board.

#![no_main]

#[allow(dead_code, reason = "the rig belongs to the board's tests")]
#[path = "../../crates/machine/board/tests/board/rig/mod.rs"]
mod rig;

use rig::attack::{Target, attack};

libfuzzer_sys::fuzz_target!(|script: &[u8]| attack(Target::Fs, script));
