//! Translated harts on several host threads keep the guest's fences, and lose no atomic update.

use std::sync::atomic::AtomicBool;

use spanvm_cpu::{Bus, Exit, Lookup};
use spanvm_jit::{Options, Translator};
use spanvm_memory::Frame;
use spanvm_units::{Access, GuestTime, PageNumber};

use crate::machine::{Machine, Ram};
use crate::race::{self, SHARED, STEPS};

/// A race is over in a millisecond, and on a busy host its harts may not meet.
const RACES: usize = 10;

/// For programs that never write their code.
pub struct Sealing(pub Ram);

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

fn race(source: &str) -> Ram {
    let translator = Translator::new(Options::default()).unwrap();
    race::race(source, |Machine { mut hart, mut tlb, ram }| {
        let exit = translator.run(&mut hart, &mut tlb, &mut Sealing(ram), u64::MAX, &AtomicBool::new(false));
        assert_eq!((exit, hart.x[26]), (Exit::Sbi, u64::MAX));
    })
}

#[test]
fn fences_and_atomics_keep_a_load_behind_an_earlier_store() {
    race::assert_no_store_is_buffered(RACES, race);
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

#[test]
fn pairs_change_as_one() {
    race::assert_pairs_change_as_one(race);
}
