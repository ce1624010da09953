//! The platform-level interrupt controller.

use spanvm_board::layout::{PLIC, RTC, RTC_IRQ, UART, UART_IRQ};
use spanvm_board::{Event, MOST_UNHEARD_LINE_CHANGES, Request};
use spanvm_units::{MAX_VCPUS, VcpuId};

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
