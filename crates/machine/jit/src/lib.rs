//! Translation of guest code to x86-64.
//!
//! [`Translator::run`] is [`spanvm_cpu::run`], only faster. Code is interpreted until it is hot. Then all that
//! direct branches reach within its page is translated at once, and whatever is rare goes back to the
//! interpreter an instruction at a time, so every miss and trap is the interpreter's own.
//!
//! A translation belongs to a physical page and to a copy of its bytes, and works at any virtual address.
//! A hart reaches it only through its TLB, and only while the bus has the page [sealed](spanvm_cpu::Bus::seal).
//! When a page is sealed again, it is compared with the copy. So code is as coherent as data.

#![expect(unsafe_code, reason = "writes machine code, and runs it")]
#![expect(clippy::useless_conversion, reason = "the assembler library converts every register number")]

#[macro_use]
mod assembler;
mod arena;
mod context;
mod emit;
mod frames;
mod heat;
mod leaves;
mod lines;
mod memo;
mod operand;
mod page;
mod region;
mod stubs;
mod translator;

pub use translator::{Options, Translator, Unavailable};

/// The most instructions by which a run exceeds its limit.
pub const MOST_OVERRUN: u64 = 3 * region::LONGEST_RUN as u64;
