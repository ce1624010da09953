//! Telling a vCPU that is stalled from one that is idle or merely slow.

use spanvm_policy::{CachePages, Cpu, Ending, History, Policy, Tally};
use spanvm_units::{GuestTime, PageNumber};

const MILLISECOND: u64 = GuestTime::TICKS_PER_SECOND / 1000;
const CONTESTED: PageNumber = PageNumber(1);
const COLD: PageNumber = PageNumber(2);

/// The stall and the fight, in milliseconds, of a vCPU that runs so many instructions and then waits a millisecond, for
/// each of `endings` in turn, for a second.
fn stall_and_fight(instructions: u64, endings: &[Ending]) -> (u64, u64) {
    let (mut policy, mut history) = (Policy::default(), History::default());
    let cpu = Cpu { is_user: true, ..Cpu::default() };
    policy.on_recall(CONTESTED, false);
    for (now, &ending) in (0..1000).map(|ms| GuestTime(ms * MILLISECOND)).zip(endings.iter().cycle()) {
        policy.on_slice_start(&mut history, cpu, now, None, false);
        policy.on_slice_end(&mut history, now, instructions, ending);
    }
    let end = GuestTime(1000 * MILLISECOND);
    policy.on_cut(&mut history, end);
    let Tally { longest_stall, longest_fight, .. } =
        policy.placer.on_cut(end, CachePages { written: 0, room: 0 }, false, false).tally;
    (longest_stall / MILLISECOND, longest_fight / MILLISECOND)
}

#[test]
fn only_contested_pages_make_a_stall_a_fight() {
    assert_eq!(stall_and_fight(25, &[Ending::Missed(CONTESTED)]), (900, 900));
    assert_eq!(stall_and_fight(25, &[Ending::Missed(COLD), Ending::Device]), (900, 0));
}

#[test]
fn vcpu_that_gets_on_or_idles_is_not_stalled() {
    assert_eq!(stall_and_fight(1000, &[Ending::Missed(CONTESTED)]), (1, 1));
    assert_eq!(stall_and_fight(25, &[Ending::Missed(CONTESTED), Ending::Other]), (0, 0));
}
