//! Random programs leave a translated hart and an interpreted one in the same state, at every exit.

use std::ops::Range;

use spanvm_cpu::{Exit, Hart};
use spanvm_jit::{Options, Translator};
use spanvm_units::{PAGE_BYTES, RAM_BASE, VcpuId};

use crate::lockstep::Lockstep;
use crate::random::{self, ENTRY, RAM_BYTES, opcodes};
use crate::trial::{self, TABLE_PAGES};

const INSTRUCTIONS_PER_PROGRAM: u64 = 500_000;
/// Four of these make a billion instructions.
const PROGRAMS_PER_TEST: u64 = 500;

/// `SPANVM_ROUND=N` gives every test other programs.
pub fn seeds(test: u64) -> Range<u64> {
    let round: u64 = std::env::var("SPANVM_ROUND").map_or(0, |round| round.parse().unwrap());
    let first = (4 * round + test) * PROGRAMS_PER_TEST;
    first..first + PROGRAMS_PER_TEST
}

fn hot_programs_agree(test: u64) {
    let (mut instructions, mut exits, mut misses) = (0, 0, 0);
    for seed in seeds(test) {
        let tally =
            std::panic::catch_unwind(|| trial::run(&trial::translator(seed), seed, INSTRUCTIONS_PER_PROGRAM));
        let tally = tally.unwrap_or_else(|_| panic!("the program of seed {seed} went wrong"));
        instructions += tally.instructions;
        exits += tally.exits;
        misses += tally.misses;
    }
    println!("{instructions} instructions, {exits} exits, {misses} misses");
    assert!(misses > instructions / 10_000);
}

#[test]
fn a_first_quarter_billion_instructions_agree() {
    hot_programs_agree(0);
}

#[test]
fn a_second_quarter_billion_instructions_agree() {
    hot_programs_agree(1);
}

#[test]
fn a_third_quarter_billion_instructions_agree() {
    hot_programs_agree(2);
}

#[test]
fn a_fourth_quarter_billion_instructions_agree() {
    hot_programs_agree(3);
}

/// These have every encoding, far and compressed branches too, but no loops. So all is translated at first sight.
#[test]
fn the_programs_that_were_checked_against_qemu_agree() {
    let opcodes = opcodes::all();
    for seed in seeds(0).take(4) {
        let translator = Translator::new(Options { hot_after: 0, ..Options::default() }).unwrap();
        let mut hart = Hart::new(VcpuId(0));
        hart.start(ENTRY, 0);
        let mut pair = Lockstep::new(&translator, &hart, RAM_BASE + RAM_BYTES as u64, seed);
        let image = random::generate(seed, 500, &opcodes).image;
        let pages = (RAM_BASE..).step_by(PAGE_BYTES).zip(image.chunks(PAGE_BYTES));
        pages
            .filter(|(_, page)| *page != [0; PAGE_BYTES])
            .for_each(|(address, page)| pair.write(address, page));
        pair.write_protect();
        while pair.step() != Exit::Sbi {
            if pair.is_settled() {
                pair.disturb();
            }
        }
        pair.compare_memory(TABLE_PAGES);
    }
}
