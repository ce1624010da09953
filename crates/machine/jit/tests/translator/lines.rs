//! Pages of which a node has only some lines.

use std::sync::atomic::AtomicBool;

use spanvm_cpu::{Bus, Exit, Hart, Lookup, Tlb};
use spanvm_jit::{Options, Translator};
use spanvm_memory::{Frame, LineCache};
use spanvm_units::{Access, GuestTime, LINE_BYTES, LineNumber, PageNumber, RAM_BASE, Words};

use crate::machine::{Machine, Ram, page};
use crate::race::{self, SHARED};
use crate::runahead::{Guest, NEAR};
use crate::same_state::seeds;
use crate::trial;

const ROOT: u64 = RAM_BASE + 0x2_0000;
const SUPERPAGE: u64 = RAM_BASE + (2 << 20);

/// RAM whose one page, or superpage, is served by the lines that are in a cache.
struct Split<'a> {
    ram: Ram,
    pages: std::ops::RangeInclusive<PageNumber>,
    lines: &'a LineCache,
    missed: Option<LineNumber>,
    /// How many hits have been left to the interpreter.
    reported_hits: u64,
}

impl<'a> Split<'a> {
    fn new(ram: Ram, first: u64, last: u64, lines: &'a LineCache) -> Self {
        Self { ram, pages: page(first)..=page(last), lines, missed: None, reported_hits: 0 }
    }

    fn run(&mut self, translator: &Translator, hart: &mut Hart, tlb: &mut Tlb) -> Exit {
        loop {
            match translator.run(hart, tlb, self, u64::MAX, &AtomicBool::new(false)) {
                Exit::Limit => {}
                exit => return exit,
            }
        }
    }
}

impl Bus for Split<'_> {
    fn frame(&mut self, page: PageNumber, access: Access) -> Lookup {
        if self.pages.contains(&page) { Lookup::Missing } else { self.ram.frame(page, access) }
    }

    fn lines(&self) -> Option<&LineCache> {
        Some(self.lines)
    }

    fn note_missed_line(&mut self, line: LineNumber, _: Words) {
        self.missed = Some(line);
    }

    fn note_line_hit(&mut self, _: LineNumber) -> bool {
        self.reported_hits += 1;
        false
    }

    fn seal(&mut self, page: PageNumber) -> Option<Frame> {
        let Lookup::Present(frame) = self.frame(page, Access::Read) else { return None };
        Some(frame)
    }

    fn now(&self) -> GuestTime {
        self.ram.now()
    }
}

fn line(address: u64) -> LineNumber {
    LineNumber::containing(address).unwrap()
}

fn add(lines: &LineCache, line: LineNumber, access: Access) {
    lines.reserve(line).unwrap();
    lines.grant(line, access, &[0; LINE_BYTES]);
}

fn word(lines: &LineCache, address: u64) -> u64 {
    let (bytes, _) = lines.peek(line(address)).unwrap();
    u64::from_le_bytes(*bytes[address as usize % LINE_BYTES..].first_chunk().unwrap())
}

fn translator() -> Translator {
    Translator::new(Options { hot_after: 0, ..Options::default() }).unwrap()
}

#[test]
fn random_programs_agree_while_lines_come_and_go() {
    let (mut instructions, mut line_misses) = (0, 0);
    for seed in seeds(0).take(120) {
        let lines = [64, 1000, 20_000][seed as usize % 3];
        let run =
            || trial::run_with(&trial::translator(seed), seed, 200_000, |pair| pair.serve_by_lines(lines));
        let tally =
            std::panic::catch_unwind(run).unwrap_or_else(|_| panic!("the program of seed {seed} went wrong"));
        instructions += tally.instructions;
        line_misses += tally.line_misses;
    }
    println!("{instructions} instructions, {line_misses} misses of lines");
    assert!(line_misses > instructions / 1000);
}

#[test]
fn random_programs_agree_while_they_are_given_only_the_words_that_they_miss() {
    for seed in seeds(0).take(60) {
        trial::run_with(&trial::translator(seed), seed, 200_000, |pair| {
            pair.serve_by_lines(1000);
            pair.serve_by_words();
        });
    }
}

#[test]
fn all_but_a_sample_of_the_hits_in_a_superpage_stay_in_translated_code() {
    const PAGES: u64 = 512;
    let Machine { mut hart, mut tlb, ram } = Machine::with_program(&format!(
        "li t0, 8 << 60 | {ROOT} >> 12; csrw satp, t0; li a0, 0; li a1, {PAGES}; li a2, 4096; li t1, 1
         1: cbo.zero (a0); sd a1, 8(a0); ld t0, 8(a0); amoadd.d zero, t0, (a0); lbu t0, 63(a0)
         2: lr.d t0, (a0); add t0, t0, t1; sc.d t0, t0, (a0); bnez t0, 2b
         add a0, a0, a2; addi a1, a1, -1; bnez a1, 1b; ecall"
    ));
    ram.set(ROOT + 8 * (RAM_BASE >> 30), RAM_BASE >> 2 | 0xcf);
    ram.set(ROOT, (ROOT + 4096) >> 2 | 1);
    ram.set(ROOT + 4096, SUPERPAGE >> 2 | 0xc7);
    let lines = LineCache::new(4 * PAGES as usize).unwrap();
    let addresses = || (0..PAGES).map(|number| SUPERPAGE + 4096 * number);
    // Other lines take some ways of each set first, so that these are in all of them.
    let others = || (0..2 * PAGES).map(LineNumber);
    others()
        .filter(|&other| lines.reserve(other).is_ok())
        .for_each(|other| lines.grant(other, Access::Read, &[0; _]));
    for address in addresses() {
        while lines.reserve(line(address)).is_err() {
            lines.revoke(others().find(|&other| lines.peek(other).is_some()).unwrap());
        }
        lines.grant(line(address), Access::Write, &[0; _]);
    }
    let mut bus = Split::new(ram, SUPERPAGE, SUPERPAGE + (2 << 20) - 1, &lines);
    assert_eq!((bus.run(&translator(), &mut hart, &mut tlb), hart.x[26]), (Exit::Sbi, u64::MAX));
    assert!(addresses().map(|address| word(&lines, address)).eq((2..=PAGES + 1).rev()));
    assert!((5..12).contains(&bus.reported_hits), "{} of 3,584 hits were reported", bus.reported_hits);
}

#[test]
fn a_store_across_two_lines_changes_neither_until_it_has_both() {
    let Machine { mut hart, mut tlb, ram } =
        Machine::with_program(&format!("li a0, {SHARED}; li a1, -1; sd a1, 60(a0); ecall"));
    let (lines, translator) = (LineCache::new(64).unwrap(), translator());
    let mut bus = Split::new(ram, SHARED, SHARED, &lines);
    add(&lines, line(SHARED), Access::Read);
    let miss = Exit::Miss { page: page(SHARED), access: Access::Write };
    assert_eq!((bus.run(&translator, &mut hart, &mut tlb), bus.missed), (miss, Some(line(SHARED))));
    add(&lines, line(SHARED), Access::Write);
    assert_eq!((bus.run(&translator, &mut hart, &mut tlb), bus.missed), (miss, Some(line(SHARED + 64))));
    assert_eq!(word(&lines, SHARED + 56), 0);
    add(&lines, line(SHARED + 64), Access::Write);
    assert_eq!(bus.run(&translator, &mut hart, &mut tlb), Exit::Sbi);
    assert_eq!([word(&lines, SHARED + 56), word(&lines, SHARED + 64)], [u64::MAX << 32, u64::MAX >> 32]);
}

/// As [`race::race`], with all of the shared page in one cache of lines.
fn race(source: &str) -> Ram {
    let (lines, translator) = (LineCache::new(1024).unwrap(), translator());
    page(SHARED).lines().for_each(|line| add(&lines, line, Access::Write));
    let ram = race::race(source, |Machine { mut hart, mut tlb, ram }| {
        let exit = Split::new(ram, SHARED, SHARED, &lines).run(&translator, &mut hart, &mut tlb);
        assert_eq!((exit, hart.x[26]), (Exit::Sbi, u64::MAX));
    });
    (SHARED..SHARED + 4096).step_by(8).for_each(|address| ram.set(address, word(&lines, address)));
    ram
}

#[test]
fn fences_and_atomics_on_lines_keep_a_load_behind_an_earlier_store() {
    race::assert_no_store_is_buffered(3, race);
}

#[test]
fn contended_atomics_on_a_line_lose_no_update() {
    race::assert_contended_atomics_lose_no_update(race);
}

/// The two pages want the same row, so the window is widened on the way, and narrowed again by the eras that follow.
#[test]
fn a_narrow_window_keeps_pages_apart_that_share_a_row() {
    const LAPS: u64 = 40_000;
    let mut guest = Guest::new(
        &format!(
            "li s2, {LAPS}; li s4, {NEAR} + (8 << 20)
             1: ld t0, (s1); addi t0, t0, 1; sd t0, (s1); ld t1, (s4); addi t1, t1, 3; sd t1, (s4); addi s2, s2, -1; bnez s2, 1b
                ecall"
        ),
        |_| 0,
    );
    let Guest { translator, hart, tlb, ram } = &mut guest;
    ram.grow_to(NEAR + (9 << 20));
    tlb.narrow();
    for round in 1..4 {
        let mut hart = hart.clone();
        while translator.run(&mut hart, tlb, ram, u64::MAX, &AtomicBool::new(false)) == Exit::Limit {}
        assert_eq!([hart.x[5], hart.x[6]], [round * LAPS, 3 * round * LAPS]);
        (0..10).for_each(|_| tlb.trim());
    }
}
