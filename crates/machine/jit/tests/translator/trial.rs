//! One random program, in lockstep, while everything happens to it that a node may do.

use std::ops::Range;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use spanvm_cpu::Hart;
use spanvm_jit::{Options, Translator};
use spanvm_units::{PAGE_BYTES, VcpuId};

use crate::lockstep::Lockstep;
use crate::program::{self, END};
use crate::random::TABLES;

pub const TABLE_PAGES: Range<u64> = TABLES..TABLES + 4 * PAGE_BYTES as u64;

/// What a trial has been through.
pub struct Tally {
    pub instructions: u64,
    pub exits: u64,
    pub misses: u64,
    pub line_misses: u64,
    pub linked_lines: u64,
}

/// Runs the program of a seed for at least so many instructions, and panics if the two harts ever differ.
pub fn run(translator: &Translator, seed: u64, instructions: u64) -> Tally {
    run_with(translator, seed, instructions, |_| {})
}

/// The same, for a pair that `prepare` has seen first.
pub fn run_with<'a>(
    translator: &'a Translator,
    seed: u64,
    instructions: u64,
    prepare: impl FnOnce(&mut Lockstep<'a>),
) -> Tally {
    let (program, mut random) = (program::generate(seed), ChaCha8Rng::seed_from_u64(!seed));
    let mut hart = Hart::new(VcpuId(0));
    hart.start(program.entry, seed);
    let mut pair = Lockstep::new(translator, &hart, END, seed);
    prepare(&mut pair);
    program.segments.iter().for_each(|(address, bytes)| pair.write(*address, bytes));
    let mut compared_at = 0;
    while pair.retired() < instructions {
        pair.step();
        assert!(pair.exits < 10 * pair.retired() + 1000, "the translated hart gets nowhere");
        if pair.retired() > compared_at + 10_000 {
            pair.compare_memory(TABLE_PAGES);
            compared_at = pair.retired();
        }
        if !pair.is_settled() {
            continue;
        }
        pair.disturb();
        match (random.random_range(0..1000), program.patches.choose(&mut random)) {
            (0..50, _) => pair.interrupt(),
            (50, Some(patch)) => pair.write(patch + 3, &[random.random()]),
            _ => {}
        }
    }
    pair.compare_memory(TABLE_PAGES);
    Tally {
        instructions: pair.retired(),
        exits: pair.exits,
        misses: pair.misses,
        line_misses: pair.line_misses(),
        linked_lines: pair.linked_lines,
    }
}

/// One that translates early or late, with room for all of a program or only for a part.
pub fn translator(seed: u64) -> Translator {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let arena_bytes = *[256 << 10, 16 << 20, 16 << 20, 16 << 20].choose(random).unwrap();
    let hot_after = *[0, 1, 3, Options::default().hot_after].choose(random).unwrap();
    Translator::new(Options { arena_bytes, hot_after }).unwrap()
}
