//! The judge of stalls, on made-up histories.

use spanvm_verify::history::Record;

use super::*;

fn booted() -> Story {
    let mut story = Story { audits: vec![Log::parse(1, "1 1 1 5 write a\n")], ..Story::default() };
    story.all_work().then(Event::Booted);
    story
}

/// Both vCPUs work, once a second.
fn runs_for(story: &mut Story, seconds: u64) -> &mut Story {
    (0..seconds).fold(story, |story, _| story.after_ms(1000).all_work())
}

#[test]
fn a_vcpu_that_works_once_after_a_failover_and_then_stops_is_caught() {
    let stalls = |ms: u64| {
        let mut story = booted();
        story.suffers(Kind::Kill).after_ms(2000).hears(b'A').all_work().then(Event::Healing);
        story.after_ms(3000).prints("pulse cpu=1").after_ms(ms - 3000).all_work().broken()
    };
    assert_eq!(stalls(5000), []);
    assert_eq!(stalls(5001), [Check::Stall]);
}

#[test]
fn a_stall_that_never_ends_is_caught_with_no_fault_at_all() {
    let mut story = booted();
    story.after_ms(3000).prints("pulse cpu=1").after_ms(3000).prints("pulse cpu=1");
    assert_eq!(story.broken(), [Check::Stall]);
}

#[test]
fn input_or_tcp_that_stalls_beside_working_vcpus_is_caught() {
    let record = Record { number: 0, payload: 1, stamp: 0 };
    for (seconds, broken) in [(5, &[][..]), (6, &[Check::Stall])] {
        assert_eq!(
            runs_for(booted().then(Event::Sent(b'.')), seconds).hears(b'.').all_work().broken(),
            broken
        );
        let mut story = booted();
        runs_for(story.then(Event::Offered(record)), seconds).then(Event::Confirmed(record));
        assert_eq!(story.broken(), broken);
    }
}

#[test]
fn a_freeze_is_excused_only_until_it_is_healed() {
    let resumes = |ms| {
        let mut story = booted();
        story.suffers(Kind::Split).after_ms(60_000).then(Event::Healing);
        story.after_ms(ms).hears(b'A').all_work().broken()
    };
    assert_eq!(resumes(5000), []);
    assert_eq!(resumes(5001), [Check::Stall]);
}

#[test]
fn a_guest_that_stands_still_may_not_be_called_running() {
    let says = |state: &str| {
        let mut story = booted();
        story
            .suffers(Kind::Mute)
            .after_ms(7000)
            .then(Event::Status(Status { state: state.into(), ..Status::default() }));
        story.then(Event::Healing).hears(b'A').all_work().broken()
    };
    assert_eq!(says("frozen"), []);
    assert_eq!(says("running"), [Check::Stall]);
}

#[test]
fn a_hung_replica_may_cost_thirty_seconds() {
    let costs = |ms| booted().suffers(Kind::HungReplica).after_ms(ms).hears(b'A').all_work().broken();
    assert_eq!(costs(30_000), []);
    assert_eq!(costs(30_001), [Check::Stall]);
}

#[test]
fn a_moment_of_frozen_in_a_failover_is_a_false_alarm() {
    let alarm = Event::Glimpsed { state: "frozen".into(), detail: None };
    assert_eq!(Story::default().suffers(Kind::Kill).then(alarm.clone()).broken(), [Check::Reporting]);
    assert_eq!(Story::default().suffers(Kind::Split).then(alarm).broken(), []);
}
