//! Harts on several host threads, sharing frames, see x86-TSO.

use spanvm_units::RAM_BASE;

use crate::machine::{Machine, Ram};

const SHARED: u64 = RAM_BASE + 0x1_0000;
const RESULTS: u64 = RAM_BASE + 0x10_0000;
const STEPS: u64 = 1 << 17;

/// Runs `source` on two harts that start together, with their numbers in `s0` and [`SHARED`] in `s1`.
fn race(source: &str) -> Ram {
    let meet = "li t0, 1; addi t1, s1, 1024; amoadd.d zero, t0, (t1); 9: ld t2, (t1); beq t2, t0, 9b";
    let first = Machine::with_program(&format!("li s1, {SHARED}; li s2, {STEPS}; {meet}; {source}; ecall"));
    std::thread::scope(|scope| {
        for number in 0..2 {
            let mut machine = Machine::new(first.ram.clone(), RAM_BASE);
            machine.hart.x[8] = number;
            scope.spawn(move || {
                while machine.run() != spanvm_cpu::Exit::Sbi {}
                assert_eq!(machine.hart.x[26], u64::MAX);
            });
        }
    });
    first.ram
}

/// Store buffering: each hart counts up in its own word, and notes the other's after each step. Returns how
/// many pairs of steps each missed the other's store.
fn buffered_stores(store: &str, load: &str) -> usize {
    let ram = race(&format!(
        "slli t0, s0, 7; add a0, s1, t0; xori a1, a0, 128; addi a2, a0, 256
         li a3, {RESULTS}; slli t0, s0, 20; add a3, a3, t0; li t1, 0
         1: addi t1, t1, 1; {store}; {load}; sd t2, (a3); addi a3, a3, 8; bne t1, s2, 1b"
    ));
    let seen = |hart: u64, step: u64| ram.get(RESULTS + (hart << 20) + 8 * (step - 1));
    (1..=STEPS).filter(|&step| seen(0, step) < STEPS && seen(1, seen(0, step) + 1) < step).count()
}

#[test]
fn fences_and_atomics_keep_a_load_behind_an_earlier_store() {
    println!("with no fence: {} reorderings", buffered_stores("sd t1, (a0)", "ld t2, (a1)"));
    for (store, load) in [
        ("sd t1, (a0); fence w, r", "ld t2, (a1)"),
        ("amoswap.d zero, t1, (a0)", "ld t2, (a1)"),
        ("sd t1, (a0); amoadd.d zero, zero, (a2)", "ld t2, (a1)"),
        ("sd t1, (a0); 2: lr.d t3, (a2); sc.d t3, t3, (a2); bnez t3, 2b", "ld t2, (a1)"),
        ("sd t1, (a0)", "lr.d.aqrl t2, (a1)"),
    ] {
        assert_eq!(buffered_stores(store, load), 0, "{store}; {load}");
    }
}

#[test]
fn stores_are_seen_in_order_and_whole_within_a_cache_line() {
    let ram = race(
        "li t1, 0; li t4, 0x100000001; bnez s0, 2f
         1: addi t1, t1, 1; mul t2, t1, t4; sd t2, 3(s1); sd t1, 128(s1); bne t1, s2, 1b; j 4f
         2: ld t1, 128(s1); ld t2, 3(s1); srli t3, t2, 32; sext.w t2, t2
            bne t2, t3, 3f; bltu t2, t1, 3f; bne t1, s2, 2b; j 4f
         3: sd s2, 256(s1)
         4:",
    );
    assert_eq!(ram.get(SHARED + 256), 0);
}

#[test]
fn contended_atomics_lose_no_update() {
    let ram = race(
        "li t0, 1; addi a0, s1, 8
         1: amoadd.w zero, t0, (s1)
         2: lr.d t1, (a0); addi t1, t1, 1; sc.d t1, t1, (a0); bnez t1, 2b
            addi s2, s2, -1; bnez s2, 1b",
    );
    assert_eq!([ram.get(SHARED), ram.get(SHARED + 8)], [2 * STEPS; 2]);
}
