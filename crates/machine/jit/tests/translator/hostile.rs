//! Guests that try to overrun the arena or the host's stack, or never to give the host back.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use spanvm_cpu::{Exit, Hart, Tlb};
use spanvm_jit::{MOST_OVERRUN, Options, Translator};
use spanvm_units::{RAM_BASE, VcpuId};

use crate::lockstep::Lockstep;
use crate::machine::assemble;
use crate::ram::Ram;
use crate::trial::{self, TABLE_PAGES};

const END: u64 = RAM_BASE + (1 << 20);

/// None of them ends or leaves the hart.
const ENDLESS: [&str; 7] = [
    "1: j 1b",
    "1: jal 1b",
    "la t0, 1f; 1: jalr t0",
    "la ra, 1f; 1: ret",
    "1: jal 2f; .org 4094; 2: jal 1b",
    "la t0, 1f; csrw stvec, t0; .balign 4; 1: unimp",
    "la t0, 1f; csrw stvec, t0; .balign 4; 1: li ra, 1; ret",
];

fn translator() -> Translator {
    Translator::new(Options { hot_after: 0, ..Options::default() }).unwrap()
}

fn hart() -> Hart {
    let mut hart = Hart::new(VcpuId(0));
    hart.start(RAM_BASE, 0);
    hart
}

/// Runs code that is translated at first sight.
fn run(source: &str, limit: u64, attention: &AtomicBool) -> (Exit, Hart) {
    let (mut hart, mut tlb, mut ram) = (hart(), Tlb::new(), Ram::new(END));
    ram.write(&mut tlb, RAM_BASE, &assemble(source));
    ram.write_protect(&mut tlb);
    (translator().run(&mut hart, &mut tlb, &mut ram, limit, attention), hart)
}

#[test]
fn no_loop_outlasts_its_limit_or_fills_the_stack() {
    const LIMIT: u64 = 3_000_000;
    for source in ENDLESS {
        let small_stack = thread::Builder::new().stack_size(256 << 10);
        let (exit, hart) = small_stack.spawn(|| run(source, LIMIT, &false.into())).unwrap().join().unwrap();
        assert!(exit == Exit::Limit && hart.retired() <= LIMIT + MOST_OVERRUN, "{source}");
    }
}

#[test]
fn no_loop_ignores_a_call_for_attention() {
    for source in ENDLESS {
        let attention = AtomicBool::new(false);
        thread::scope(|scope| {
            let running = scope.spawn(|| run(source, u64::MAX, &attention).0);
            thread::sleep(Duration::from_millis(100));
            attention.store(true, Ordering::Relaxed);
            assert_eq!(running.join().unwrap(), Exit::Limit, "{source}");
        });
    }
}

/// The host's stack predicts returns, so these are the ways in which a guest can lie to it.
#[test]
fn returns_go_where_the_guest_says() {
    for source in [
        "2: li a0, 3000; jal 1f; j 2b
         1: addi sp, sp, -8; sd ra, (sp); addi a0, a0, -1; beqz a0, 3f; jal 1b; 3: ld ra, (sp); addi sp, sp, 8; ret",
        "1: jal 2f; addi a0, a0, 1; j 1b; 2: mv s0, ra; jal 3f; unimp; 3: mv ra, s0; ret",
        "1: jal 2f; addi a0, a0, 1; j 1b; .org 8192; 2: addi ra, ra, 1; ret",
        "1: jal 2f; addi a0, a0, 1; j 1b; .org 4092; 2: jalr ra; j 2b",
    ] {
        agrees(source);
    }
}

/// The caller runs at 0x4000, and the page at 0x5000 is one of two in turn.
#[test]
fn jumps_follow_a_page_of_code_that_is_mapped_anew() {
    for fence in ["sfence.vma s2", "sfence.vma"] {
        agrees(&format!(
            "li s0, {RAM_BASE} + 0x10000; li s1, {RAM_BASE} + 0x12028; li s2, 0x5000
             li t0, {RAM_BASE} >> 2 | 0xcf; sd t0, 16(s0); sd t0, -8(s1); addi t0, t0, 0x400; sd t0, (s1)
             li t0, ({RAM_BASE} + 0x11000) >> 2 | 1; sd t0, (s0)
             li t1, {RAM_BASE} + 0x11000; addi t0, t0, 0x400; sd t0, (t1)
             srli t0, s0, 12; li t1, 8 << 60; or t0, t0, t1; csrw satp, t0
             la t0, 1f; li t1, 0x4000 - {RAM_BASE}; add t0, t0, t1; jr t0
             1: li a1, 20; 2: jal 3f; jalr s2; addi a1, a1, -1; bnez a1, 2b
             ld t0, (s1); li t1, 0xc00; xor t0, t0, t1; sd t0, (s1); {fence}; j 1b
             .org 4096; 3: addi a0, a0, 1; ret
             .org 8192; addi a2, a2, 1; ret"
        ));
    }
}

/// Now and then the budget runs out just before it.
#[test]
fn an_instruction_across_two_pages_raises_no_flag_until_it_retires() {
    agrees(
        "li t0, 3 << 13; csrs sstatus, t0
         1: csrw fflags, zero; fmv.d.x f0, zero; addi a0, a0, 3; andi a1, a0, 2047
         2: addi a1, a1, -1; bgez a1, 2b; .rept 40; nop; .endr; j 3f
         .org 4094; 3: fdiv.d f1, f0, f0; j 1b",
    );
}

fn agrees(source: &str) {
    let (translator, mut hart) = (translator(), hart());
    hart.x[2] = END;
    let mut pair = Lockstep::new(&translator, &hart, END, 0);
    pair.write(RAM_BASE, &assemble(source));
    while pair.retired() < 1_000_000 {
        pair.step();
        if pair.is_settled() {
            pair.disturb();
        }
    }
    pair.compare_memory(TABLE_PAGES);
}

/// Each has its own program at the same addresses, so the arena is emptied again and again under them all.
#[test]
fn harts_that_flood_one_arena_all_stay_right() {
    let translator = &Translator::new(Options { arena_bytes: 512 << 10, hot_after: 1 }).unwrap();
    thread::scope(|scope| {
        for thread in 0..4 {
            scope.spawn(move || {
                (0..40).for_each(|seed| _ = trial::run(translator, 40 * thread + seed, 300_000))
            });
        }
    });
}
