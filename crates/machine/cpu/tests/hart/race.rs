//! Two harts that race on two host threads, however their code is run.

use spanvm_units::RAM_BASE;

use crate::machine::{Machine, Ram};

pub const SHARED: u64 = RAM_BASE + 0x1_0000;
pub const STEPS: u64 = 1 << 17;
const RESULTS: u64 = RAM_BASE + 0x10_0000;

/// Runs `source` on two harts that start together, with their numbers in `s0`, [`SHARED`] in `s1` and [`STEPS`]
/// in `s2`. `run` must take a machine as far as its `ecall`.
pub fn race(source: &str, run: impl Fn(Machine) + Sync) -> Ram {
    let meet = "li t0, 1; addi t1, s1, 1024; amoadd.d zero, t0, (t1); 9: ld t2, (t1); beq t2, t0, 9b";
    let first = Machine::with_program(&format!("li s1, {SHARED}; li s2, {STEPS}; {meet}; {source}; ecall"));
    std::thread::scope(|scope| {
        for number in 0..2 {
            let mut machine = Machine::new(first.ram.clone(), RAM_BASE);
            machine.hart.x[8] = number;
            scope.spawn(|| run(machine));
        }
    });
    first.ram
}

/// Tries each way of keeping a load behind an earlier store, in so many races.
pub fn assert_no_store_is_buffered(races: usize, race: impl Fn(&str) -> Ram) {
    let count = |store, load| (0..races).map(|_| buffered_stores(store, load, &race)).sum::<usize>();
    println!("with no fence: {} reorderings", count("sd t1, (a0)", "ld t2, (a1)"));
    for (store, load) in [
        ("sd t1, (a0); fence w, r", "ld t2, (a1)"),
        ("amoswap.d zero, t1, (a0)", "ld t2, (a1)"),
        ("sd t1, (a0); amoadd.d zero, zero, (a2)", "ld t2, (a1)"),
        ("sd t1, (a0); amoor.d zero, zero, (a2)", "ld t2, (a1)"),
        ("sd t1, (a0); 2: lr.d t3, (a2); sc.d t3, t3, (a2); bnez t3, 2b", "ld t2, (a1)"),
        ("sd t1, (a0)", "lr.d.aqrl t2, (a1)"),
    ] {
        assert_eq!(count(store, load), 0, "{store}; {load}");
    }
}

/// Both harts count in one word with an AMO, and in the next with LR and SC.
pub fn assert_contended_atomics_lose_no_update(race: impl Fn(&str) -> Ram) {
    let ram = race(
        "li t0, 1; addi a0, s1, 8
         1: amoadd.w zero, t0, (s1)
         2: lr.d t1, (a0); addi t1, t1, 1; sc.d t1, t1, (a0); bnez t1, 2b
            addi s2, s2, -1; bnez s2, 1b",
    );
    assert_eq!([ram.get(SHARED), ram.get(SHARED + 8)], [2 * STEPS; 2]);
}

/// Both harts count in both words of a pair with `amocas.q`, and trap if plain loads see only one word's new value.
pub fn assert_pairs_change_as_one(race: impl Fn(&str) -> Ram) {
    let ram = race(
        "1: ld a0, (s1); ld a1, 8(s1); ld t0, (s1); bltu a1, a0, 2f; bgeu t0, a1, 3f
         2: unimp
         3: mv t0, a0; mv t1, a1; addi a2, a0, 1; addi a3, a1, 1; .insn r 0x2f, 4, 0x17, a0, s1, a2
            bne a0, t0, 1b; bne a1, t1, 1b; addi s2, s2, -1; bnez s2, 1b",
    );
    assert_eq!([ram.get(SHARED), ram.get(SHARED + 8)], [2 * STEPS; 2]);
}

/// Store buffering: each hart counts up in its own word, and notes the other's after each step. Returns how
/// many pairs of steps each missed the other's store.
fn buffered_stores(store: &str, load: &str, race: impl Fn(&str) -> Ram) -> usize {
    let ram = race(&format!(
        "slli t0, s0, 7; add a0, s1, t0; xori a1, a0, 128; addi a2, a0, 256
         li a3, {RESULTS}; slli t0, s0, 20; add a3, a3, t0; li t1, 0
         1: addi t1, t1, 1; {store}; {load}; sd t2, (a3); addi a3, a3, 8; bne t1, s2, 1b"
    ));
    let seen = |hart: u64, step: u64| ram.get(RESULTS + (hart << 20) + 8 * (step - 1));
    (1..=STEPS).filter(|&step| seen(0, step) < STEPS && seen(1, seen(0, step) + 1) < step).count()
}
