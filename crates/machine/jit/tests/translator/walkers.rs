//! Walkers follow independent chains in step, cost little where there is only one, and change nothing.

use std::sync::atomic::AtomicBool;

use spanvm_cpu::{Exit, Hart, Runahead, RunaheadOptions, Tlb};
use spanvm_jit::Translator;
use spanvm_units::{Access, PageNumber};

use crate::ram::{Ram, page_of};
use crate::runahead::{Guest, NEAR, TABLE, Watched};
use crate::same_state::seeds;
use crate::trial;

static NEVER: AtomicBool = AtomicBool::new(false);

const VERTICES: u64 = 12_000;
/// Multiplying by one undoes the other, for numbers of lines.
const SCATTER: u64 = 40_503;
const GATHER: u64 = 30_599;
const LINES: u64 = 1 << 16;

/// Answers a miss, and runs the round that is due. Returns how many lines and pages that has wanted.
pub fn handle_miss(
    runahead: &mut Runahead,
    (translator, hart, tlb, ram): (&Translator, &Hart, &mut Tlb, &mut Ram),
    (page, access): (PageNumber, Access),
) -> u64 {
    let missed = ram.missed_line.take();
    if runahead.walkers.handle_miss(hart, tlb, page, ram.cache()) {
        assert!(translator.run_ahead(runahead, tlb, &mut Watched(ram), 1, &NEVER));
    }
    if runahead.walkers.needs_room(ram.cache()) {
        runahead.walkers.handle_sweep(ram.cache());
        ram.drop_unforeseen_lines();
    }
    ram.missed_line = missed;
    ram.grant(tlb, page, access);
    let wanted = runahead.walkers.take_findings().wanted;
    wanted.iter().for_each(|&want| ram.grant_wanted(tlb, want));
    wanted.len() as u64
}

/// Walks chains of so many vertices, each of which has the number of the next. Across each miss it keeps its place on the stack and in a
/// near page, so walkers that shared either would lose their ways. Returns the waits, and the lines that walkers have wanted.
fn walk(length: u64) -> (u64, u64) {
    let source = format!(
        "li s4, {SCATTER}; li s6, {length}; li s7, {VERTICES}; li s2, 0
         1: mv a0, s2
         2: mul t0, a0, s4; slli t0, t0, 48; srli t0, t0, 42; add t0, t0, s0; sd a0, 8(sp); sd a0, 64(s1)
            ld t1, (t0); beqz t1, 3f; ld t2, 8(sp); ld t3, 64(s1); sub t2, t2, a0; sub t3, t3, a0; or t2, t2, t3; add a0, t1, t2
            addi s3, s3, 1; j 2b
         3: ld t0, (s1); addi t0, t0, 1; sd t0, (s1); add s2, s2, s6; bltu s2, s7, 1b; 9: li s5, 1; j 9b"
    );
    let mut guest = Guest::new(&source, |address| {
        let next = (address - TABLE.start) / 64 * GATHER % LINES + 1;
        if next.is_multiple_of(length) { 0 } else { next }
    });
    let Guest { translator, hart, tlb, ram } = &mut guest;
    let (mut runahead, mut waits, mut lines) = (Runahead::new(RunaheadOptions::default()), 0, 0);
    while hart.x[21] == 0 {
        if let Exit::Miss { page, access } = translator.run(hart, tlb, ram, 10_000, &NEVER) {
            waits += 1;
            lines += handle_miss(&mut runahead, (translator, hart, tlb, ram), (page, access));
        }
    }
    let chains = VERTICES / length;
    assert_eq!(hart.x[19], VERTICES - chains);
    assert_eq!(ram.contents(page_of(NEAR))[..8], chains.to_le_bytes());
    (waits, lines)
}

#[test]
fn independent_chains_are_walked_together_whatever_their_length() {
    for length in [3, 40, 300] {
        let (waits, lines) = walk(length);
        assert!(
            8 * waits < VERTICES && lines < VERTICES * 5 / 4,
            "{waits} waits and {lines} lines for chains of {length}"
        );
    }
}

#[test]
fn one_long_chain_is_sent_little_else() {
    let (waits, lines) = walk(VERTICES);
    assert!(waits >= VERTICES && 20 * lines < VERTICES, "{waits} waits and {lines} lines");
}

/// The interpreted hart has no walkers, and the two machines' memories, page tables included, must stay equal.
#[test]
fn random_programs_cannot_tell_that_they_had_walkers() {
    let mut wanted = 0;
    for seed in seeds(4).take(60) {
        let tally = trial::run_with(&trial::translator(seed), seed, 100_000, |pair| {
            pair.serve_by_lines(1000);
            pair.start_walkers();
        });
        wanted += tally.linked_lines;
    }
    assert!(wanted > 100, "only {wanted} lines were wanted");
}
