//! The judges of pauses, freezes and reports, on made-up histories.

use spanvm_verify::history::Record;

use super::*;

#[test]
fn five_seconds_is_the_limit() {
    let pause = |ms| Story::default().suffers(Kind::Kill).after_ms(ms).hears(b'A').all_work().broken();
    assert_eq!(pause(5000), []);
    assert_eq!(pause(5001), [Check::Pause]);
}

#[test]
fn work_from_before_the_fault_does_not_end_a_pause() {
    let mut story = Story::default();
    story.suffers(Kind::Silence).all_work().after_ms(6000).hears(b'A').all_work();
    assert_eq!(story.broken(), [Check::Pause]);
}

#[test]
fn one_vcpu_that_never_resumes_is_caught() {
    let mut story = Story::default();
    story.suffers(Kind::Kill).hears(b'A').prints("pulse cpu=0").after_ms(6000).prints("pulse cpu=0");
    assert_eq!(story.broken(), [Check::Pause]);
}

#[test]
fn a_frozen_guest_may_release_old_work_and_resume_on_healing() {
    let mut story = Story::default();
    story.suffers(Kind::Split).all_work().after_ms(60_000).then(Event::Healing).hears(b'A').all_work();
    assert_eq!(story.broken(), []);
}

#[test]
fn new_work_from_a_frozen_guest_is_caught() {
    assert_eq!(Story::default().suffers(Kind::Split).hears(b'A').all_work().broken(), [Check::Freeze]);
    assert_eq!(Story::default().suffers(Kind::CutLink).after_ms(5000).all_work().broken(), [Check::Freeze]);

    let record = Record { number: 0, payload: 1, stamp: 0 };
    let mut story = Story::default();
    story
        .suffers(Kind::Split)
        .then(Event::Offered(record))
        .then(Event::Confirmed(Record { stamp: 1, ..record }));
    assert_eq!(story.broken(), [Check::Freeze]);
}

#[test]
fn a_connection_may_break_only_with_the_client() {
    let broken = |kind| Story::default().suffers(kind).then(Event::Disconnected("reset".into())).broken();
    assert_eq!(broken(Kind::KillClient), []);
    assert_eq!(broken(Kind::Kill), [Check::Connection]);
}

#[test]
fn a_hang_or_an_unasked_exit_is_caught() {
    for event in
        [Event::GaveUp("hang".into()), Event::NodeDied("panic".into()), Event::ClientExited(Some(125))]
    {
        assert_eq!(Story::default().then(event).broken(), [Check::Liveness]);
    }
}

#[test]
fn dropping_a_member_of_a_slow_cluster_is_a_false_alarm() {
    let mut story = Story::default();
    story.has_members(1, &[1, 2, 3]).suffers(Kind::SlowLinks).has_members(3, &[1, 2, 4]);
    assert_eq!(story.broken(), [Check::Membership]);
}

#[test]
fn a_rollback_or_freeze_that_nobody_is_told_of_is_caught() {
    assert_eq!(Story::default().suffers_quietly(Kind::Kill).broken(), [Check::Reporting]);
    assert_eq!(Story::default().suffers(Kind::Split).has_members(1, &[1, 2, 3]).broken(), [Check::Reporting]);
}
