//! The dirty limit, against made-up output.

use spanvm_policy::{Cpu, History, Policy, Pressure, Switches, Tally};
use spanvm_units::{Epoch, GuestTime};

fn ms(count: u64) -> GuestTime {
    GuestTime(count * GuestTime::TICKS_PER_SECOND / 1000)
}

/// Whether output presses at each of ten epochs, which commit in 10 ms and begin so far apart.
fn follow(every_ms: u64, is_waiting: bool) -> Vec<bool> {
    let mut pressure = Pressure::default();
    let step = |number: u64| {
        pressure.on_output(Epoch(number), is_waiting, number * 100, ms(number * every_ms));
        let is_pressing = pressure.is_pressing(ms(number * every_ms));
        pressure.on_commit(Epoch(number), ms(number * every_ms + 10));
        is_pressing
    };
    (1..=10).map(step).collect()
}

#[test]
fn only_a_chain_of_waits_is_pressing() {
    assert_eq!(follow(20, true).iter().position(|&is_pressing| is_pressing), Some(2));
    assert_eq!(follow(100, true), [false; 10], "the guest has time for other work between them");
    assert_eq!(follow(20, false), [false; 10], "nobody waits for a line that was printed");
}

#[test]
fn heavy_writer_rests_until_the_cut_but_takes_its_interrupts() {
    let (policy, mut history) = (Policy::new(Switches::default()), History::default());
    let program = Cpu { is_user: true, ..Cpu::default() };
    policy.on_program_writes(&mut history, Epoch(1), 10_000, ms(0));
    assert_eq!(history.rests_until(Epoch(1), program), None, "no output presses");

    policy.on_tally(&Tally { is_output_pressing: true, ..Tally::default() });
    policy.on_program_writes(&mut history, Epoch(2), 20, ms(0));
    assert_eq!(history.rests_until(Epoch(2), program), None, "it writes little");
    policy.on_program_writes(&mut history, Epoch(2), 10_000, ms(0));
    assert!(history.rests_until(Epoch(2), program).is_some_and(|until| until <= ms(50)));
    assert_eq!(history.rests_until(Epoch(2), Cpu { is_interrupt_due: true, ..program }), None);
    assert_eq!(history.rests_until(Epoch(2), Cpu { is_user: false, ..program }), None);
    assert_eq!(history.rests_until(Epoch(3), program), None);
}
