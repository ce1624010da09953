//! Translated harts on several host threads keep the guest's fences, and lose no atomic update.

use std::sync::atomic::AtomicBool;

use spanvm_cpu::{Bus, Exit, Lookup};
use spanvm_jit::{Options, Translator};
use spanvm_memory::Frame;
use spanvm_units::{Access, GuestTime, PageNumber, RAM_BASE};

use crate::machine::{Machine, Ram};

const SHARED: u64 = RAM_BASE + 0x1_0000;
const RESULTS: u64 = RAM_BASE + 0x10_0000;
const STEPS: u64 = 1 << 17;
/// A race is over in a millisecond, and on a busy host its harts may not meet.
const RACES: usize = 10;

/// For programs that never write their code.
struct Sealing(Ram);

impl Bus for Sealing {
    fn frame(&mut self, page: PageNumber, access: Access) -> Lookup {
        self.0.frame(page, access)
    }

    fn seal(&mut self, page: PageNumber) -> Option<Frame> {
        let Lookup::Present(frame) = self.0.frame(page, Access::Read) else { return None };
        Some(frame)
    }

    fn now(&self) -> GuestTime {
        self.0.now()
    }
}

/// Runs `source` on two harts that start together, with their numbers in `s0` and [`SHARED`] in `s1`.
fn race(source: &str) -> Ram {
    let meet = "li t0, 1; addi t1, s1, 1024; amoadd.d zero, t0, (t1); 9: ld t2, (t1); beq t2, t0, 9b";
    let first = Machine::with_program(&format!("li s1, {SHARED}; li s2, {STEPS}; {meet}; {source}; ecall"));
    let translator = &Translator::new(Options::default()).unwrap();
    std::thread::scope(|scope| {
        for number in 0..2 {
            let Machine { mut hart, mut tlb, ram } = Machine::new(first.ram.clone(), RAM_BASE);
            hart.x[8] = number;
            scope.spawn(move || {
                let exit =
                    translator.run(&mut hart, &mut tlb, &mut Sealing(ram), u64::MAX, &AtomicBool::new(false));
                assert_eq!((exit, hart.x[26]), (Exit::Sbi, u64::MAX));
            });
        }
    });
    first.ram
}

/// Store buffering: each hart counts up in its own word, and notes the other's after each step. Returns how
/// many pairs of steps each missed the other's store.
fn buffered_stores(store: &str, load: &str) -> usize {
    let source = format!(
        "slli t0, s0, 7; add a0, s1, t0; xori a1, a0, 128; addi a2, a0, 256
         li a3, {RESULTS}; slli t0, s0, 20; add a3, a3, t0; li t1, 0
         1: addi t1, t1, 1; {store}; {load}; sd t2, (a3); addi a3, a3, 8; bne t1, s2, 1b"
    );
    let count = |ram: Ram| {
        let seen = |hart: u64, step: u64| ram.get(RESULTS + (hart << 20) + 8 * (step - 1));
        (1..=STEPS).filter(|&step| seen(0, step) < STEPS && seen(1, seen(0, step) + 1) < step).count()
    };
    (0..RACES).map(|_| count(race(&source))).sum()
}

#[test]
fn fences_and_atomics_keep_a_load_behind_an_earlier_store() {
    println!("with no fence: {} reorderings", buffered_stores("sd t1, (a0)", "ld t2, (a1)"));
    for (store, load) in [
        ("sd t1, (a0); fence w, r", "ld t2, (a1)"),
        ("amoswap.d zero, t1, (a0)", "ld t2, (a1)"),
        ("sd t1, (a0); amoadd.d zero, zero, (a2)", "ld t2, (a1)"),
        ("sd t1, (a0); amoor.d zero, zero, (a2)", "ld t2, (a1)"),
        ("sd t1, (a0); 2: lr.d t3, (a2); sc.d t3, t3, (a2); bnez t3, 2b", "ld t2, (a1)"),
        ("sd t1, (a0)", "lr.d.aqrl t2, (a1)"),
    ] {
        assert_eq!(buffered_stores(store, load), 0, "{store}; {load}");
    }
}

#[test]
fn contended_atomics_lose_no_update() {
    for _ in 0..RACES {
        let ram = race(
            "li t0, 1; addi a0, s1, 8; addi a1, s1, 16; sll a2, t0, s0
             1: amoadd.w zero, t0, (s1)
             2: lr.d t1, (a0); addi t1, t1, 1; sc.d t1, t1, (a0); bnez t1, 2b
                amoxor.d t1, a2, (a1); srl t1, t1, s0; xor t1, t1, s2; andi t1, t1, 1; beqz t1, 3f; unimp
             3: addi s2, s2, -1; bnez s2, 1b",
        );
        assert_eq!([ram.get(SHARED), ram.get(SHARED + 8), ram.get(SHARED + 16)], [2 * STEPS, 2 * STEPS, 0]);
    }
}
