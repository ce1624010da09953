//! One RISC-V hart, which knows nothing of nodes.
//!
//! It is RV64GC in supervisor and user mode, with Sv39, Sv48, Sstc, Ssaia, Zawrs, Zba, Zbb, Zbs, Zicboz,
//! Zihintpause and Ztso. Section numbers refer to the unprivileged and privileged specifications of 2024-04-11.
//!
//! A [`Hart`] is plain data, and a [`Tlb`] is soft state that may be thrown away. [`run`] executes until the
//! hart needs something from outside, and says what in an [`Exit`]. Memory comes from a [`Bus`], by pages or by lines.
//! An instruction that needs a missing one is not begun, so a hart can be parked, saved or moved at any exit.

pub mod assist;
mod bus;
mod csr;
pub mod decode;
mod hart;
mod inspect;
pub mod instruction;
mod interpreter;
mod interrupts;
mod mmu;
mod runahead;
mod softfloat;
mod spin;
mod tick;
mod tlb;
mod trap;
mod walk;

pub use bus::{AccessFault, Bus, DeviceAccess, Exit, Lookup};
pub use hart::{Hart, Privilege, Reservation};
pub use inspect::Touch;
pub use interpreter::{Delegation, Followed, Progress, Standstill, Watch, follow_load, run};
pub use interrupts::{Interrupt, InterruptController};
pub use runahead::locks::run_to_lock;
pub use runahead::{
    Company, Findings, Guessed, Limits, Links, Plan, Planner, Runahead, RunaheadOptions, Want, run_ahead,
};
pub use spin::run_looking_for_spin;
pub use tlb::{Tlb, TlbSizes};
pub use walk::Satp;

/// How much `cbo.zero` clears. The device tree must say the same.
pub const CACHE_BLOCK_BYTES: usize = spanvm_units::LINE_BYTES;
