//! The real-time clock and its alarm.

use spanvm_board::layout::{RTC, RTC_IRQ};
use spanvm_units::GuestTime;

use crate::rig::*;

const TIME: u64 = RTC.base;
const ALARM: u64 = RTC.base + 8;

fn time(rig: &mut Rig) -> u64 {
    rig.load(TIME, 4) | rig.load(TIME + 4, 4) << 32
}

fn set(rig: &mut Rig, register: u64, ns: u64) {
    rig.store(register + 4, 4, ns >> 32);
    rig.store(register, 4, ns);
}

#[test]
fn clock_follows_guest_time_from_wherever_it_was_set() {
    let mut rig = Rig::new(1);
    rig.now = GuestTime(5);
    assert_eq!(time(&mut rig), BOOT_TIME_NS + 500);
    set(&mut rig, TIME, 1 << 40);
    rig.now = GuestTime(7);
    assert_eq!(time(&mut rig), (1 << 40) + 200);
}

#[test]
fn halves_of_the_time_belong_together() {
    let mut rig = Rig::new(1);
    let low = rig.load(TIME, 4);
    rig.now = GuestTime(1 << 40);
    assert_eq!(low | rig.load(TIME + 4, 4) << 32, BOOT_TIME_NS);
}

#[test]
fn alarm_rings_once_and_never_early() {
    let mut rig = Rig::new(1);
    rig.store(RTC.base + 0x10, 4, 1);
    set(&mut rig, ALARM, BOOT_TIME_NS + 1001);
    rig.now = GuestTime(10);
    assert_eq!((rig.is_pending(RTC_IRQ), rig.board.deadline()), (false, Some(GuestTime(11))));
    rig.now = GuestTime(11);
    rig.settle();
    assert_eq!((rig.is_pending(RTC_IRQ), rig.board.deadline()), (true, None));
    rig.store(RTC.base + 0x1c, 4, 1);
    assert!(!rig.is_pending(RTC_IRQ));
}

#[test]
fn clock_that_is_advanced_never_goes_back_and_rings_the_alarm_that_it_passes() {
    let mut rig = Rig::new(1);
    rig.store(RTC.base + 0x10, 4, 1);
    set(&mut rig, ALARM, BOOT_TIME_NS + 5000);
    for (given, shown) in [(0, BOOT_TIME_NS), (BOOT_TIME_NS + 9000, BOOT_TIME_NS + 9000)] {
        rig.board.advance_wall_clock(given, rig.now);
        rig.settle();
        assert_eq!((rig.is_pending(RTC_IRQ), time(&mut rig)), (given > 0, shown));
    }
}
