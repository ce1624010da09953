//! The fixed part of a random program: QEMU's firmware, the loop over rounds, and the trap handler.

use rand::seq::IndexedRandom;
use spanvm_units::RAM_BASE;

use super::{CODE, ENTRY, LOG_BYTES_PER_ROUND, ROUNDS, Random, TRAP_LOG};
use crate::machine::assemble;

/// Where the last case jumps to.
pub const NEXT_ROUND: u64 = ENTRY + 0x100;

/// The registers that random instructions do not write. They differ from program to program.
#[derive(Clone, Copy)]
pub struct Reserved {
    pub log: u32,
    pub operands: u32,
    /// The round's offset in the log.
    pub round: u32,
    /// Scratch, and where the handler goes after a fetch fault or a user's `ecall`.
    pub resume: u32,
    trap_log: u32,
    handler: u32,
}

impl Reserved {
    pub fn new(random: &mut Random) -> Self {
        // Compressed instructions depend on the others.
        let candidates: Vec<u32> = (3..8).chain(16..32).collect();
        let [log, operands, round, resume, trap_log, handler] =
            candidates.choose_multiple_array(random).unwrap();
        Self { log, operands, round, resume, trap_log, handler }
    }

    pub fn contains(self, register: u32) -> bool {
        [self.log, self.operands, self.round, self.resume, self.trap_log, self.handler].contains(&register)
    }
}

pub fn runtime(Reserved { round, resume, trap_log, handler: scratch, .. }: Reserved) -> Vec<u8> {
    let (entry, next_round) = (ENTRY - RAM_BASE, NEXT_ROUND - RAM_BASE);
    assemble(&format!(
        include_str!("runtime.s"),
        entry = entry,
        next_round = next_round,
        code = CODE,
        traps = TRAP_LOG,
        round_bytes = LOG_BYTES_PER_ROUND,
        all_rounds = ROUNDS * LOG_BYTES_PER_ROUND,
        round = format!("x{round}"),
        resume = format!("x{resume}"),
        trap_log = format!("x{trap_log}"),
        scratch = format!("x{scratch}"),
    ))
}
