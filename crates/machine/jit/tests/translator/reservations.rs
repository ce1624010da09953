//! An SC never succeeds where the hart could have seen its word change and change back.

use std::sync::atomic::AtomicBool;

use spanvm_cpu::Exit;
use spanvm_jit::{Options, Translator};
use spanvm_units::RAM_BASE;

use crate::fences::Sealing;
use crate::machine::Machine;

const WORD: u64 = RAM_BASE + (1 << 20);
const ROUNDS: u64 = 100;

/// How many of the SCs succeed with these instructions after their LRs, in the interpreter and in the translator.
fn successes(between: &str) -> [u64; 2] {
    let source = format!(
        "li t0, 1 << 13; csrs sstatus, t0; li s1, {WORD}; addi s2, s1, 64; li s3, {ROUNDS}; li a0, 0
         1: ld t0, (s2); lr.d t1, (s1); {between}; sc.d t1, t1, (s1); seqz t1, t1; add a0, a0, t1
            addi s3, s3, -1; bnez s3, 1b; ecall"
    );
    let Machine { mut hart, mut tlb, ram } = Machine::with_program(&source);
    let translator = Translator::new(Options::default()).unwrap();
    let exit = translator.run(&mut hart, &mut tlb, &mut Sealing(ram), u64::MAX, &AtomicBool::new(false));
    assert_eq!((exit, hart.x[26]), (Exit::Sbi, u64::MAX));
    [Machine::with_program(&source).run_to_call()[0], hart.x[10]]
}

#[test]
fn sc_fails_after_anything_that_could_tell_when_its_lr_happened() {
    let accesses = ["lbu t2, (s2)", "sd t2, (s2)", "fld f0, (s2)", "amoadd.w t2, t2, (s2)", "cbo.zero (s2)"];
    let others =
        ["rdtime t2", "csrr t2, sip", "fence.i", "sfence.vma", "bnez s3, 2f; j 3f; 2: ld t2, (s2); 3:"];
    for between in accesses.into_iter().chain(others) {
        assert_eq!(successes(between), [0; 2], "{between}");
    }
}

#[test]
fn sc_of_a_constrained_loop_succeeds() {
    for between in ["", "addi t1, t1, 1", "bnez s3, 2f; ld t2, (s2); 2:", "j 2f; ret; 2: xor t1, t1, s3"] {
        assert_eq!(successes(between), [ROUNDS; 2], "{between}");
    }
}
