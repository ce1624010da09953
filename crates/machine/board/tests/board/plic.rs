//! The platform-level interrupt controller.

use spanvm_board::layout::{PLIC, RTC, RTC_IRQ, UART, UART_IRQ};
use spanvm_board::{Event, MOST_UNHEARD_LINE_CHANGES, Request};
use spanvm_units::{GuestTime, MAX_VCPUS, VcpuId};

use crate::rig::*;

fn priority(source: u32) -> u64 {
    PLIC.base + 4 * u64::from(source)
}

fn enable(context: u64) -> u64 {
    PLIC.base + 0x2000 + 0x80 * context
}

fn threshold(context: u64) -> u64 {
    PLIC.base + 0x20_0000 + 0x1000 * context
}

fn claim(context: u64) -> u64 {
    threshold(context) + 4
}

fn raised(rig: &Rig) -> Vec<usize> {
    (0..rig.lines.len()).filter(|&vcpu| rig.lines[vcpu]).collect()
}

/// The UART and the clock both hold their sources high, at priority 1.
fn rig_with_two_sources(vcpus: usize) -> Rig {
    let mut rig = Rig::new(vcpus);
    rig.store(UART.base + 1, 1, 2);
    rig.store(RTC.base + 0x10, 4, 1);
    rig.store(RTC.base + 0x08, 4, 0);
    [UART_IRQ, RTC_IRQ].into_iter().for_each(|source| rig.store(priority(source), 4, 1));
    rig
}

#[test]
fn one_context_claims_an_interrupt_and_it_returns_while_the_level_stays() {
    let mut rig = rig_with_two_sources(MAX_VCPUS);
    [7, 4095].into_iter().for_each(|context| rig.store(enable(context), 4, 1 << UART_IRQ));
    assert_eq!(raised(&rig), [7, 4095]);

    assert_eq!([0, 4095, 7].map(|context| rig.load(claim(context), 4)), [0, UART_IRQ.into(), 0]);
    assert_eq!(raised(&rig), []);
    rig.store(claim(4095), 4, UART_IRQ.into());
    assert_eq!(raised(&rig), [7, 4095]);
    rig.store(UART.base + 1, 1, 0);
    assert_eq!(raised(&rig), []);
}

#[test]
fn line_needs_a_priority_above_the_threshold() {
    let mut rig = rig_with_two_sources(1);
    rig.store(enable(0), 4, 1 << UART_IRQ);
    for (level, limit, expected) in [(1, 1, false), (2, 1, true), (0, 0, false), (7, 7, false)] {
        rig.store(priority(UART_IRQ), 4, level);
        rig.store(threshold(0), 4, limit);
        assert_eq!(rig.lines, [expected]);
    }
}

#[test]
fn highest_priority_is_claimed_first_and_then_the_lowest_number() {
    for (clock_priority, order) in [(1, [UART_IRQ, RTC_IRQ]), (2, [RTC_IRQ, UART_IRQ])] {
        let mut rig = rig_with_two_sources(1);
        rig.store(enable(0), 4, u32::MAX.into());
        rig.store(priority(RTC_IRQ), 4, clock_priority);
        assert_eq!([(); 2].map(|()| rig.load(claim(0), 4) as u32), order);
    }
}

#[test]
fn line_falls_before_the_claim_is_answered() {
    let mut rig = rig_with_two_sources(1);
    rig.store(enable(0), 4, 1 << UART_IRQ);
    let vcpu = VcpuId(0);
    rig.board.handle_request(vcpu, Request::Load { address: claim(0), bytes: 4 }, rig.now);
    assert_eq!(rig.board.poll_event(), Some(Event::ExternalLine { vcpu, raised: false }));
    assert_eq!(rig.board.poll_event(), Some(Event::Reply { to: vcpu, result: Ok(UART_IRQ.into()) }));
}

#[test]
fn line_that_flaps_waits_for_its_vcpu_and_then_takes_its_latest_level() {
    let mut rig = rig_with_two_sources(2);
    rig.store(enable(1), 4, 1 << UART_IRQ);
    let mut changes = |from, request| -> Vec<bool> {
        rig.board.handle_request(VcpuId(from), request, rig.now);
        let level = |event| if let Event::ExternalLine { raised, .. } = event { Some(raised) } else { None };
        std::iter::from_fn(|| rig.board.poll_event()).filter_map(level).collect()
    };
    let flap = |value| Request::Store { address: priority(UART_IRQ), bytes: 4, value };
    let told: Vec<bool> = (0..=1000).flat_map(|count| changes(0, flap(count % 2))).collect();
    assert_eq!((told.len(), told.last()), (MOST_UNHEARD_LINE_CHANGES.into(), Some(&true)));
    assert_eq!(changes(1, Request::LineReceipt), [false]);
}

const MILLISECOND: u64 = GuestTime::TICKS_PER_SECOND / 1000;

/// How many milliseconds of a second go to the handlers of the UART and of the clock, which both ask without end.
fn milliseconds_in_handlers(handler_milliseconds: u64) -> [u64; 2] {
    let (mut rig, mut spent) = (rig_with_two_sources(1), [0; 2]);
    rig.store(enable(0), 4, u32::MAX.into());
    let end = rig.now.0 + 1000 * MILLISECOND;
    while rig.now.0 < end {
        if rig.lines[0] {
            let source = rig.load(claim(0), 4);
            rig.now.0 += handler_milliseconds * MILLISECOND;
            spent[usize::from(source == RTC_IRQ.into())] += handler_milliseconds;
            rig.store(claim(0), 4, source);
        } else {
            rig.now = rig.board.deadline().expect("a line that is held back will rise");
            rig.settle();
        }
    }
    spent
}

#[test]
fn slow_handlers_take_turns_and_leave_most_of_the_time_to_the_guest() {
    for handler_milliseconds in [1, 5, 25] {
        let [uart, clock] = milliseconds_in_handlers(handler_milliseconds);
        assert!((100..200).contains(&uart) && (100..200).contains(&clock), "{uart} and {clock} ms");
    }
}

#[test]
fn handler_that_was_paused_delays_its_source_only_briefly() {
    let mut rig = rig_with_two_sources(1);
    rig.store(enable(0), 4, 1 << UART_IRQ);
    let source = rig.load(claim(0), 4);
    rig.now.0 += 60_000 * MILLISECOND;
    rig.store(claim(0), 4, source);
    rig.now.0 += 200 * MILLISECOND;
    rig.settle();
    assert_eq!(raised(&rig), [0]);
}
