//! Random programs that leave a record of everything that they compute.
//!
//! A program is a chain of cases, each a few dozen random instructions in a random mode and address space.
//! Every result is stored in a log, and every trap in another. The chain runs several times, on other
//! operands each time. So two machines agree on a program exactly when their RAM is equal afterwards.

pub mod code;
pub mod data;
mod generator;
pub mod opcodes;
mod runtime;

pub use generator::{Program, Site, generate};
use spanvm_units::RAM_BASE;

pub const RAM_BYTES: usize = 64 << 20;
/// Where the supervisor starts. Before it is machine-mode code, for QEMU alone.
pub const ENTRY: u64 = RAM_BASE + 0x1000;
pub const TABLES: u64 = RAM_BASE + 0x1_0000;
pub const OPERANDS: u64 = RAM_BASE + 0x10_0000;
const OPERAND_BYTES_PER_ROUND: u64 = 1 << 16;
/// The 2 MiB that random loads and stores reach.
pub const ARENA: u64 = RAM_BASE + 0x20_0000;
pub const CODE: u64 = RAM_BASE + 0x40_0000;
pub const LOG: u64 = RAM_BASE + 0x100_0000;
pub const LOG_BYTES_PER_ROUND: u64 = 1 << 21;
pub const TRAP_LOG: u64 = LOG + ROUNDS * LOG_BYTES_PER_ROUND;
/// QEMU puts its device tree from here up.
pub const END: u64 = RAM_BASE + 0x3c0_0000;
const ROUNDS: u64 = 8;
/// User mode sees RAM this far above where the supervisor does.
pub const USER_OFFSET: u64 = 1 << 30;

type Random = rand_chacha::ChaCha8Rng;
