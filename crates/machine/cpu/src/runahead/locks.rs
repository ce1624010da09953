//! Locks. A vCPU that waits may hold one, and a runahead that waited for that would find nothing.
//!
//! So to a runahead every lock is free. Nothing marks a word as a lock, but the usual ones have 32 bits, are taken by a
//! swap or by LR and SC, are zero when free, and hold a small number when not.

use std::ops::RangeInclusive;
use std::sync::atomic::AtomicBool;

use crate::instruction::{Atomic, AtomicOp, Instruction, Width};
use crate::interpreter::run_stretch;
use crate::{Bus, Exit, Hart, Tlb};

/// What a runahead reads as zero, in a word that [may be a lock](may_take_lock).
pub const HELD_LOCK: RangeInclusive<i32> = -1..=2;

/// Whether an atomic instruction is of a kind that takes locks. An LR counts only if it `writes`, by a later SC.
pub fn may_take_lock(atomic: &Atomic, writes: bool) -> bool {
    atomic.width == Width::Word && matches!(atomic.op, AtomicOp::Lr | AtomicOp::Swap) && writes
}

/// Runs a hart until it is about to take a lock, or for `most` instructions. It then most likely holds none,
/// so no other waits for it while it waits. Fails with any exit that comes sooner.
///
/// Like any run, it reads the clock on entry and takes interrupts.
pub fn run_to_lock(hart: &mut Hart, tlb: &mut Tlb, bus: &mut impl Bus, most: u32) -> Result<(), Exit> {
    static AT_ONCE: AtomicBool = AtomicBool::new(true);
    hart.observe_time(bus.now());
    for _ in 0..most {
        if let Some(Instruction::Atomic(atomic)) = tlb.next_instruction(hart)
            && may_take_lock(&atomic, true)
            && (atomic.op == AtomicOp::Lr || hart.get(atomic.operands.rs2) != 0)
        {
            break;
        }
        hart.take_interrupt();
        run_stretch(hart, tlb, bus, 1, &AT_ONCE).1.map_or(Ok(()), Err)?;
    }
    Ok(())
}
