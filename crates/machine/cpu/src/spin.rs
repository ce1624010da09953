//! Telling that a hart only waits for a word to change, when its code does not say so with `pause`.
//!
//! A spin is a short loop that stores nothing, and looks at the same addresses each time round. It may count
//! its laps. A wrong guess changes only when the hart is run.

use std::sync::atomic::AtomicBool;

use crate::inspect::accessed_by;
use crate::instruction::Instruction::{self, *};
use crate::instruction::{Atomic as AtomicInstruction, AtomicOp};
use crate::interpreter::run_stretch;
use crate::{Bus, Exit, Hart, Tlb};

const LONGEST_SPIN_INSTRUCTIONS: usize = 16;

/// Runs a hart that has just reached its limit for a few more instructions, and returns [`Exit::Spin`] if it spins.
pub fn run_looking_for_spin(hart: &mut Hart, tlb: &mut Tlb, bus: &mut impl Bus) -> Exit {
    let mut two_laps = || Ok::<_, Exit>([lap(hart, tlb, bus)?, lap(hart, tlb, bus)?]);
    match two_laps() {
        Ok([first, second]) if first == second && first != 0 => Exit::Spin,
        Ok(_) => Exit::Limit,
        Err(exit) => exit,
    }
}

/// Goes once round a loop that could be a spin, and returns a digest of the addresses that it looked at.
fn lap(hart: &mut Hart, tlb: &mut Tlb, bus: &mut dyn Bus) -> Result<u64, Exit> {
    static AT_ONCE: AtomicBool = AtomicBool::new(true);
    let (start, mut digest) = (hart.pc, 0u64);
    for _ in 0..LONGEST_SPIN_INSTRUCTIONS {
        let instruction = tlb.next_instruction(hart).filter(can_be_in_spin).ok_or(Exit::Limit)?;
        if let Some(address) = accessed_by(instruction, hart) {
            digest = digest.rotate_left(17) ^ address;
        }
        run_stretch(hart, tlb, bus, 1, &AT_ONCE).1.map_or(Ok(()), Err)?;
        if hart.pc == start {
            return Ok(digest);
        }
    }
    Err(Exit::Limit)
}

fn can_be_in_spin(instruction: &Instruction) -> bool {
    match instruction {
        Atomic(AtomicInstruction { op, .. }) => matches!(op, AtomicOp::Lr | AtomicOp::Swap | AtomicOp::Or),
        Sb(_) | Sh(_) | Sw(_) | Sd(_) | Fsw(_) | Fsd(_) | CboZero { .. } | Float(_) | System(_) => false,
        CompareAndSwap { .. } => false,
        _ => true,
    }
}
