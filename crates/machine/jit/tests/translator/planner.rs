//! A planner soon finds the passes that suit a program, and as soon drops what no longer holds.

use std::sync::atomic::AtomicBool;

use spanvm_cpu::{Exit, Findings, Hart, Limits, Planner, Runahead, RunaheadOptions, Tlb, Want};
use spanvm_jit::Translator;
use spanvm_units::{Access, LineNumber};

use crate::ram::Ram;
use crate::runahead::{DRAW, Guest, Watched, scramble};
use crate::same_state::seeds;
use crate::trial;

static NEVER: AtomicBool = AtomicBool::new(false);

/// Puts a random address in the table in `a0`.
const PICK: &str = "slli a0, a0, 42; srli a0, a0, 42; andi a0, a0, -16; add a0, a0, s0";

/// What a vCPU's chunks do at their misses, without links.
pub struct Planned {
    pub planner: Planner,
    runahead: Runahead,
    end_of_trail: Option<LineNumber>,
}

#[derive(Debug, Default)]
struct Costs {
    waits: u64,
    lines: u64,
    instructions: u64,
}

impl Planned {
    pub fn new() -> Self {
        let runahead = Runahead::new(RunaheadOptions::default());
        Self { planner: Planner::default(), runahead, end_of_trail: None }
    }

    /// Also says whether it has laid a trail.
    pub fn pass(
        &mut self,
        (translator, hart, tlb, ram): (&Translator, &Hart, &mut Tlb, &mut Ram),
        limits: Limits,
        border: &[u64],
    ) -> (Findings, bool) {
        self.runahead.start_within(hart, limits, border, self.end_of_trail);
        while !translator.run_ahead(&mut self.runahead, tlb, &mut Watched(ram), 7000, &NEVER) {}
        let findings = self.runahead.take_findings();
        let is_trail = self.planner.handle_pass(&findings, ram.cache());
        (findings, is_trail)
    }

    fn run(&mut self, Guest { translator, hart, tlb, ram }: &mut Guest, instructions: u64) -> Costs {
        let (end, before, mut costs) =
            (hart.retired() + instructions, self.runahead.instructions(), Costs::default());
        while hart.retired() < end {
            let Exit::Miss { page, .. } = translator.run(hart, tlb, ram, 10_000, &NEVER) else { continue };
            let (missed, mut lines) = (ram.missed_line.take(), Vec::new());
            self.end_of_trail.take_if(|&mut line| ram.cache().is_used(line) != Some(false));
            if let Some(limits) = self.planner.handle_miss(hart, ram.cache()) {
                let (findings, is_trail) = self.pass((translator, hart, tlb, ram), limits, &[]);
                lines.extend(findings.wanted.iter().filter_map(Want::line));
                if is_trail {
                    self.end_of_trail = lines.iter().nth_back(3).copied();
                    ram.drop_unforeseen_lines();
                }
            }
            self.planner.handle_batch(lines.len());
            lines.iter().for_each(|&line| ram.grant_line(line, Access::Write));
            ram.missed_line = missed;
            ram.grant(tlb, page, Access::Write);
            (costs.waits, costs.lines) = (costs.waits + 1, costs.lines + lines.len().max(1) as u64);
        }
        Costs { instructions: self.runahead.instructions() - before, ..costs }
    }

    /// The costs of two million instructions, after as many to learn from.
    fn settle(mut self, mut guest: Guest) -> Costs {
        self.run(&mut guest, 2_000_000);
        self.run(&mut guest, 2_000_000)
    }
}

fn delay(instructions: u64) -> String {
    format!("li t0, {instructions} / 2; 8: addi t0, t0, -1; bnez t0, 8b")
}

/// A search goes on through the slots that are full, which a third are. So one in eight leaves its line.
#[test]
fn a_table_with_linear_probing_takes_a_few_waits_for_a_thousand_lines() {
    let source = format!(
        "1: {DRAW}; {PICK}; 2: ld t0, (a0); addi a0, a0, 16; bnez t0, 2b; sd zero, -16(a0); {}; j 1b",
        delay(100)
    );
    let costs =
        Planned::new().settle(Guest::new(&source, |address| scramble(address).is_multiple_of(3).into()));
    let searches = 2_000_000 / 120;
    assert!(200 * costs.waits < searches && 2 * costs.lines < 3 * searches, "{costs:?}");
    assert!(costs.instructions < 3 * 2_000_000, "{costs:?}");
}

/// Zeros would end each lookup at its first probe.
#[test]
fn a_bloom_filter_is_soon_guessed_to_be_full() {
    let source = format!(
        "1: {DRAW}; li a1, 8; mv a3, a0; ori a2, a0, 1
         2: add a3, a3, a2; mv a0, a3; {PICK}; lbu t0, (a0); beqz t0, 3f; addi a1, a1, -1; bnez a1, 2b
         3: {}; j 1b",
        delay(1000)
    );
    let costs = Planned::new().settle(Guest::new(&source, |_| u64::MAX));
    assert!(costs.waits < 30 && costs.instructions < 3_000_000, "{costs:?}");
}

/// While `s6` is set each address depends on the last line, and a guess leads to lines that are never used.
fn chain_or_table() -> Guest {
    let source =
        format!("1: add s2, s2, a1; {DRAW}; {PICK}; ld a1, (a0); mul a1, a1, s6; {}; j 1b", delay(400));
    Guest::new(&source, scramble)
}

#[test]
fn one_long_chain_is_soon_left_alone() {
    let mut guest = chain_or_table();
    guest.hart.x[22] = 1;
    let costs = Planned::new().settle(guest);
    assert!(costs.instructions < 1_000_000 && 2 * costs.lines < 3 * costs.waits, "{costs:?}");
}

/// A vCPU that stayed without passes would keep all others waiting at the next barrier.
#[test]
fn passes_come_back_within_a_hundred_misses_however_long_they_have_failed() {
    let (mut planned, mut guest) = (Planned::new(), chain_or_table());
    for chain_instructions in [100_000, 1_000_000, 5_000_000, 333_333] {
        guest.hart.x[22] = 1;
        planned.run(&mut guest, chain_instructions);
        (0..100).for_each(|_| planned.planner.handle_stale_chunk(1_000_000));
        guest.hart.x[22] = 0;
        let costs = planned.run(&mut guest, 2_000_000);
        assert!(costs.waits < 100, "{costs:?} after {chain_instructions} instructions");
    }
}

#[test]
fn trails_get_shorter_while_their_chunks_are_stale_and_then_longer_again() {
    let (mut planned, mut guest) = (Planned::new(), chain_or_table());
    planned.run(&mut guest, 3_000_000);
    (0..100).for_each(|_| planned.planner.handle_stale_chunk(1_000_000));
    let [stale, .., later] = [(); 12].map(|()| planned.run(&mut guest, 4_000_000));
    assert!(stale.waits > 2 * later.waits, "{stale:?}, {later:?}");
}

/// The interpreted hart has no passes, and the two machines' memories, page tables included, must stay equal.
#[test]
fn random_programs_cannot_tell_that_passes_have_read_their_lines_in_place() {
    let wanted = &std::cell::Cell::new(0);
    for seed in seeds(4).take(60) {
        trial::run_with(&trial::translator(seed), seed, 100_000, |pair| {
            pair.serve_by_lines(1000);
            pair.meddle(move |translator, hart, tlb, ram| {
                let mut planned = Planned::new();
                let limits =
                    planned.planner.handle_miss(hart, ram.cache()).expect("a new origin gets a pass");
                let (findings, _) = planned.pass((translator, hart, tlb, ram), limits, &[]);
                wanted.set(wanted.get() + findings.wanted.len());
                findings.wanted.into_iter().for_each(|want| ram.grant_wanted(tlb, want));
            });
        });
    }
    assert!(wanted.get() > 1000, "only {} lines were wanted", wanted.get());
}
