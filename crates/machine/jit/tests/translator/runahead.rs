//! Runahead changes nothing, and finds what the real hart will miss.

use std::cell::Cell;
use std::ops::Range;
use std::sync::atomic::AtomicBool;

use spanvm_cpu::{Bus, Exit, Hart, Lookup, Runahead, RunaheadOptions, Tlb, Want};
use spanvm_jit::{Options, Translator};
use spanvm_memory::{Frame, LineCache};
use spanvm_units::{Access, GuestTime, LineNumber, PAGE_BYTES, PageNumber, RAM_BASE, VcpuId};

use crate::machine::assemble;
use crate::ram::{Ram, page_of};
use crate::same_state::seeds;
use crate::trial;

static NEVER: AtomicBool = AtomicBool::new(false);

const STACK: u64 = RAM_BASE + 0x1_0000;
/// Whole pages, and then 4 MiB that are served by lines.
pub const NEAR: u64 = RAM_BASE + 0x2_0000;
pub const TABLE: Range<u64> = RAM_BASE + (4 << 20)..RAM_BASE + (8 << 20);
/// Puts the next of some random numbers in `a0`, from the state in `s2`.
pub const DRAW: &str = "li t0, 6364136223846793005; mul s2, s2, t0; addi s2, s2, 1; srli a0, s2, 32";

/// RAM that refuses whatever a runahead must not ask for.
pub struct Watched<'a>(pub &'a mut Ram);

impl Bus for Watched<'_> {
    fn frame(&mut self, page: PageNumber, access: Access) -> Lookup {
        assert_eq!(access, Access::Read);
        self.0.frame(page, access)
    }

    fn lines(&self) -> Option<&LineCache> {
        self.0.lines()
    }

    fn may_write(&self, page: PageNumber) -> bool {
        self.0.may_write(page)
    }

    fn seal(&mut self, page: PageNumber) -> Option<Frame> {
        self.0.seal(page)
    }

    fn note_fence(&mut self, _: Option<Range<u64>>, _: Option<u16>) {
        panic!("a runahead has fenced");
    }

    fn now(&self) -> GuestTime {
        self.0.now()
    }
}

/// Runs a pass or a round to its end, in pieces.
pub fn finish(translator: &Translator, runahead: &mut Runahead, tlb: &mut Tlb, ram: &mut Ram) -> Vec<Want> {
    while !translator.run_ahead(runahead, tlb, &mut Watched(ram), 7000, &NEVER) {}
    runahead.take_wanted()
}

/// Runs a pass and its rounds, and grants what they want. Returns how many batches that takes.
fn explore(
    translator: &Translator,
    runahead: &mut Runahead,
    hart: &Hart,
    tlb: &mut Tlb,
    ram: &mut Ram,
) -> u64 {
    runahead.start(hart);
    (1..)
        .find(|_| {
            finish(translator, runahead, tlb, ram).into_iter().for_each(|want| ram.grant_wanted(tlb, want));
            !runahead.resume()
        })
        .unwrap()
}

/// The interpreted hart has no runahead, and the two machines' memories, page tables included, must stay equal.
#[test]
fn random_programs_cannot_tell_that_they_were_run_ahead() {
    let instructions = &Cell::new(0);
    for seed in seeds(1).take(60) {
        let mut runahead = Runahead::new(RunaheadOptions { depth_instructions: 3000, ..Default::default() });
        trial::run_with(&trial::translator(seed), seed, 100_000, |pair| {
            pair.serve_by_lines(1000);
            pair.meddle(move |translator, hart, tlb, ram| {
                let before = runahead.instructions();
                explore(translator, &mut runahead, hart, tlb, ram);
                instructions.set(instructions.get() + runahead.instructions() - before);
            });
        });
    }
    println!("{} instructions were run ahead", instructions.get());
    assert!(instructions.get() > 1_000_000);
}

/// Only a group of loads can differ, by missing the first store to its page, and that is rare.
#[test]
fn translated_and_interpreted_passes_agree() {
    let (passes, differences) = (&Cell::new(0), &Cell::new(0));
    for seed in seeds(2).take(60) {
        trial::run_with(&trial::translator(seed), seed, 100_000, |pair| {
            pair.serve_by_lines(1000);
            pair.meddle(|translator, hart, tlb, ram| {
                ram.luck = u64::MAX;
                let pass = |depth_instructions| {
                    let mut runahead =
                        Runahead::new(RunaheadOptions { depth_instructions, ..Default::default() });
                    runahead.start(hart);
                    runahead
                };
                let mut ours = pass(2000);
                let wanted = finish(translator, &mut ours, tlb, ram);
                let mut theirs = pass(ours.instructions());
                assert!(spanvm_cpu::run_ahead(&mut theirs, tlb, &mut Watched(ram), u64::MAX, &NEVER));
                // An SC that fails has asked for its line only in translated code.
                let is_wanted = |want| wanted.contains(&want);
                let agree = ours.hart() == theirs.hart() && theirs.take_wanted().into_iter().all(is_wanted);
                passes.set(passes.get() + 1);
                differences.set(differences.get() + u64::from(!agree));
            });
        });
    }
    println!("{} of {} passes differ", differences.get(), passes.get());
    assert!(passes.get() > 1000 && differences.get() * 1000 < passes.get());
}

/// A program whose table is all absent.
pub struct Guest {
    pub translator: Translator,
    pub hart: Hart,
    pub tlb: Tlb,
    pub ram: Ram,
}

impl Guest {
    /// The program starts with the table in `s0`, and whole pages in `s1`.
    pub fn new(source: &str, table: impl Fn(u64) -> u64) -> Self {
        let (mut hart, mut tlb, mut ram) = (Hart::new(VcpuId(0)), Tlb::new(), Ram::new(TABLE.end));
        hart.start(RAM_BASE, 0);
        (hart.x[2], hart.x[8], hart.x[9]) = (STACK, TABLE.start, NEAR);
        ram.lines = Some(LineCache::new(16_384).unwrap());
        ram.write(&mut tlb, RAM_BASE, &assemble(source));
        ram.write_protect(&mut tlb);
        let content: Vec<u8> = TABLE.step_by(8).flat_map(|address| table(address).to_le_bytes()).collect();
        ram.write(&mut tlb, TABLE.start, &content);
        TABLE.step_by(PAGE_BYTES).for_each(|address| ram.split(&mut tlb, page_of(address)));
        Self { translator: Translator::new(Options::default()).unwrap(), hart, tlb, ram }
    }

    /// Runs as a node would. Returns how often it waited, and how many instructions were run ahead.
    fn run(&mut self, mut runahead: Option<&mut Runahead>, instructions: u64) -> (u64, u64) {
        let Self { translator, hart, tlb, ram } = self;
        let (end, mut waits) = (hart.retired() + instructions, 0);
        let before = runahead.as_deref().map_or(0, Runahead::instructions);
        while hart.retired() < end {
            let Exit::Miss { page, .. } = translator.run(hart, tlb, ram, 10_000, &NEVER) else { continue };
            ram.grant(tlb, page, Access::Write);
            waits += 1;
            if let Some(runahead) = &mut runahead
                && runahead.handle_miss(hart, ram, 40_000).is_some()
            {
                waits += explore(translator, runahead, hart, tlb, ram);
            }
        }
        (waits, runahead.map_or(0, |runahead| runahead.instructions() - before))
    }

    /// Once runahead has learned, it must spare nineteen waits in twenty, at a bounded cost.
    fn assert_that_runahead_pays(mut self) {
        const INSTRUCTIONS: u64 = 2_000_000;
        let mut runahead = Runahead::new(RunaheadOptions::default());
        let (alone, _) = self.run(None, INSTRUCTIONS);
        self.run(Some(&mut runahead), INSTRUCTIONS);
        let (waits, ahead) = self.run(Some(&mut runahead), INSTRUCTIONS);
        println!("{alone} waits became {waits}, for {ahead} instructions");
        assert!(20 * waits < alone && ahead < 3 * INSTRUCTIONS);
    }

    fn pass(&mut self, options: RunaheadOptions) -> (Runahead, Vec<Want>) {
        let mut runahead = Runahead::new(options);
        runahead.start(&self.hart);
        let wanted = finish(&self.translator, &mut runahead, &mut self.tlb, &mut self.ram);
        (runahead, wanted)
    }
}

pub fn scramble(number: u64) -> u64 {
    (0..2).fold(number, |value, _| (value ^ value >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15)) >> 32
}

fn line(address: u64) -> LineNumber {
    LineNumber::containing(address).unwrap()
}

/// Each quarter of the table points into the next, and the last has counts. A resumption needs its stack.
#[test]
fn resumptions_follow_chains_of_pointers() {
    const QUARTER: u64 = 1 << 20;
    let source = format!(
        "1: {DRAW}; li t0, {QUARTER} - 64; and a0, a0, t0; add a0, a0, s0; addi sp, sp, -16; sd a0, 8(sp)
            ld a1, (a0); beqz a1, 3f; ld t0, 8(sp); bne t0, a0, 3f
            ld a1, (a1); beqz a1, 3f; ld a1, (a1); beqz a1, 3f; li t0, 1; amoadd.d zero, t0, (a1)
         3: sd zero, 8(sp); addi sp, sp, 16; li t0, 400; 4: addi t0, t0, -1; bnez t0, 4b; j 1b"
    );
    let next = |address: u64| (address / QUARTER + 1) * QUARTER + scramble(address) % QUARTER / 64 * 64;
    Guest::new(&source, next).assert_that_runahead_pays();
}

/// Zeros would end each lookup at its first probe, and there are more probes than rounds.
#[test]
fn a_bloom_filter_is_soon_guessed_to_be_full() {
    let source = format!(
        "1: {DRAW}; li a1, 16; ori a2, a0, 1
         2: add a0, a0, a2; slli t0, a0, 42; srli t0, t0, 42; add t0, t0, s0; lbu t0, (t0); beqz t0, 3f
            addi a1, a1, -1; bnez a1, 2b
         3: li t0, 2000; 4: addi t0, t0, -1; bnez t0, 4b; j 1b"
    );
    Guest::new(&source, |_| u64::MAX).assert_that_runahead_pays();
}

#[test]
fn one_long_chain_is_soon_left_alone() {
    let mut guest = Guest::new(
        "1: ld t0, (s0); addi s2, s2, 64; add s0, s2, t0; slli s0, s0, 42; srli s0, s0, 42; li t0, 0x80400000
            add s0, s0, t0; li t0, 400; 2: addi t0, t0, -1; bnez t0, 2b; j 1b",
        |address| scramble(address) * 64,
    );
    let mut runahead = Runahead::new(RunaheadOptions::default());
    guest.run(Some(&mut runahead), 5_000_000);
    let (_, ahead) = guest.run(Some(&mut runahead), 5_000_000);
    assert!(ahead < 500_000, "{ahead} instructions were run ahead");
}

#[test]
fn a_lock_that_another_holds_does_not_stop_a_pass() {
    for take in [
        "2: lr.w t0, (s1); bnez t0, 2b; sc.w t0, t1, (s1); bnez t0, 2b",
        "2: amoswap.w t0, t1, (s1); bnez t0, 2b",
    ] {
        let source = format!(
            "li t1, 1; li a0, 100; 1: {take}; ld t0, (s0); addi s0, s0, 64; addi s1, s1, 4; addi a0, a0, -1; bnez a0, 1b; ecall"
        );
        let mut guest = Guest::new(&source, |_| 0);
        guest.ram.write(&mut guest.tlb, NEAR, &[1, 0, 0, 0].repeat(100));
        assert_eq!(guest.pass(RunaheadOptions { frees_locks: false, ..Default::default() }).1, []);
        assert_eq!(guest.pass(RunaheadOptions::default()).1.len(), 100);
        assert_eq!(guest.ram.contents(page_of(NEAR))[..4], [1, 0, 0, 0]);
    }
}

#[test]
fn a_hart_can_be_stopped_just_before_it_takes_a_lock() {
    let Guest { mut hart, mut tlb, mut ram, .. } =
        Guest::new("li t1, 1; amoswap.w t0, zero, (s1); li a0, 1; amoswap.w t0, t1, (s1); ecall", |_| 0);
    assert_eq!(spanvm_cpu::run_to_lock(&mut hart, &mut tlb, &mut ram, 2000), Ok(()));
    assert_eq!(hart.retired(), 3);
}

#[test]
fn a_pass_wants_each_thing_with_the_access_that_it_needs() {
    let mut guest = Guest::new(
        "ld t0, (s0); ld t0, 64(s0); sd t0, 72(s0); ld t0, 128(s0); sd t0, 192(s0); sd t0, (s1); jr s1",
        |_| 0,
    );
    let Guest { tlb, ram, hart, .. } = &mut guest;
    [128, 192].into_iter().for_each(|offset| ram.grant_line(line(TABLE.start + offset), Access::Read));
    ram.write(tlb, NEAR, &assemble("jr a5"));
    ram.take(tlb, page_of(NEAR), Some(Access::Read));
    hart.x[15] = TABLE.end - 4096;
    let table = |offset, access| Want::Line(line(TABLE.start + offset), access);
    let code = Want::Page(page_of(TABLE.end - 4096), Access::Read);
    let near = Want::Line(line(NEAR), Access::Write);
    let expected = [near, code, table(0, Access::Read), table(64, Access::Write), table(192, Access::Write)];
    assert_eq!(guest.pass(RunaheadOptions::default()).1, expected);
}

/// It adds to bytes all over more pages than it can copy, by every size and across lines and pages, and sums them.
#[test]
fn a_pass_with_nothing_absent_computes_what_the_real_hart_does() {
    let source = format!(
        "li a5, 1200
         1: {DRAW}; li t0, 0x7ffff; and a1, a0, t0; add a1, a1, s1; andi a2, a0, 0x7ff; add a2, a2, s0
            ld t0, (a1); add t0, t0, s2; sd t0, (a1); add a4, a4, t0; lw t0, (a2); add t0, t0, a4; sw t0, (a2)
            andi a1, a1, -8; amoadd.d t0, a4, (a1); xor a4, a4, t0; lhu t0, 7(a1); add a4, a4, t0; sb a4, -1(sp)
            addi a5, a5, -1; bnez a5, 1b; ecall"
    );
    let mut guest = Guest::new(&source, scramble);
    page_of(TABLE.start).lines().for_each(|line| guest.ram.grant_line(line, Access::Write));
    let (runahead, wanted) = guest.pass(RunaheadOptions::default());
    let Guest { mut hart, mut tlb, mut ram, .. } = guest;
    assert_eq!(spanvm_cpu::run(&mut hart, &mut tlb, &mut ram, runahead.instructions(), &NEVER), Exit::Limit);
    assert_eq!((runahead.hart().x, runahead.hart().pc, wanted), (hart.x, hart.pc, vec![]));
    assert!(runahead.instructions() > 15_000);
}
