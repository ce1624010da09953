//! Which vCPUs resume their quanta first.

use spanvm_policy::{Cpu, History, Policy, Quantum};
use spanvm_units::GuestTime;

/// For how many misses in a row a vCPU resumes first.
fn first_turns(is_user: bool, is_gathered: bool) -> usize {
    let (policy, mut history, cpu) =
        (Policy::default(), History::default(), Cpu { is_user, ..Cpu::default() });
    history.quantum = Quantum::among(11);
    let resumes_first = |_: &u32| {
        policy.on_slice_start(&mut history, cpu, GuestTime(0), None, is_gathered);
        history.quantum.handle_slice(100, true);
        history.resumes_first(cpu)
    };
    (0..100_000).take_while(resumes_first).count()
}

#[test]
fn gathered_kernel_resumes_before_programs_until_its_quantum_is_spent() {
    assert!((100..1000).contains(&first_turns(false, true)));
    assert_eq!([first_turns(true, true), first_turns(false, false)], [0, 0]);
}
