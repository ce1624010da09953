//! Backing off, which keeps the ticks of a booting kernel on time.

use spanvm_policy::{Cpu, Ending, History, Policy, Tally};
use spanvm_units::{GuestTime, VcpuId};

const LONG_BOOT_MS: u64 = 10_000;

fn ms(count: u64) -> GuestTime {
    GuestTime(count * GuestTime::TICKS_PER_SECOND / 1000)
}

/// A vCPU's slices end like this for 20 ms, with its interrupts masked and a tick due. Then it unmasks them.
fn wait(policy: &Policy, id: u16, from_ms: u64, ending: Ending, is_gathered: bool) -> (History, Cpu) {
    let mut history = History::default();
    let cpu = Cpu { id: VcpuId(id), are_interrupts_masked: true, timer: Some(ms(from_ms)), ..Cpu::default() };
    for now in (from_ms..=from_ms + 20).map(ms) {
        policy.on_slice_start(&mut history, cpu, now, None, is_gathered);
        policy.on_slice_end(&mut history, now, 10, ending);
    }
    let cpu = Cpu { are_interrupts_masked: false, ..cpu };
    policy.on_slice_start(&mut history, cpu, ms(from_ms + 20), None, is_gathered);
    (history, cpu)
}

#[test]
fn vcpu_that_queued_for_a_lock_in_a_long_boot_rests_where_it_holds_up_nobody() {
    let (history, cpu) = wait(&Policy::default(), 1, LONG_BOOT_MS, Ending::Spinning, false);
    let until = history.backs_off_until(cpu).expect("it rests");
    assert!((ms(LONG_BOOT_MS + 200)..=ms(LONG_BOOT_MS + 1020)).contains(&until));
    assert_eq!(history.backs_off_until(Cpu { are_interrupts_masked: true, ..cpu }), None);
    assert_eq!(history.backs_off_until(Cpu { is_called: true, ..cpu }), None);
}

#[test]
fn only_ticks_that_nobody_counts_in_a_long_spread_boot_are_thinned() {
    let policy = Policy::default();
    let thins = |id, now_ms, is_gathered| {
        let cpu = Cpu { id: VcpuId(id), ..Cpu::default() };
        policy.on_slice_start(&mut History::default(), cpu, ms(now_ms), None, is_gathered).thins_ticks
    };
    assert!(thins(1, LONG_BOOT_MS, false));
    assert!(!thins(0, LONG_BOOT_MS, false) && !thins(1, 1000, false) && !thins(1, LONG_BOOT_MS, true));
    policy.on_tally(&Tally { has_booted: true, ..Tally::default() });
    assert!(!thins(1, LONG_BOOT_MS, false));
}

#[test]
fn no_other_vcpu_backs_off() {
    let rests = |(history, cpu): (History, Cpu)| history.backs_off_until(cpu).is_some();
    let policy = Policy::default();
    assert!(!rests(wait(&policy, 0, LONG_BOOT_MS, Ending::Spinning, false)), "it counts the ticks");
    assert!(!rests(wait(&policy, 1, LONG_BOOT_MS, Ending::Preempted, false)), "it was at work");
    assert!(!rests(wait(&policy, 1, 1000, Ending::Spinning, false)), "the boot is short");
    assert!(!rests(wait(&policy, 1, 3_600_000, Ending::Spinning, false)), "the guest has no programs");
    assert!(!rests(wait(&policy, 1, LONG_BOOT_MS, Ending::Spinning, true)), "they are gathered");
    policy.on_tally(&Tally { has_booted: true, ..Tally::default() });
    assert!(!rests(wait(&policy, 1, LONG_BOOT_MS, Ending::Spinning, false)), "another node ran a program");
}
