//! The judges of a job's results and of recovered disks, on made-up histories.

use spanvm_verify::history::Record;
use spanvm_verify::workload::{LATE_RESULTS, SIGNALLED_STATUS};

use super::*;

/// `changes` replace or remove files of a job that has left all that it can.
fn is_sound(ending: Kind, status: i32, changes: &[(&str, Option<&str>)]) -> bool {
    let late = (1..=LATE_RESULTS).map(|number| (format!("late{number}"), b"ACAC".into()));
    let others = [("early".into(), b"AC".into()), ("signals".into(), b"TERM\n".into())];
    let mut results = Results { reads: b"AC".into(), files: late.chain(others).collect() };
    for &(name, bytes) in changes {
        results.files.remove(name);
        results.files.extend(bytes.map(|bytes| (name.into(), bytes.into())));
    }
    let mut story = Story { results: Some(results), ..Story::default() };
    let broken = story.prints("ok witness").suffers(ending).then(Event::ClientExited(Some(status))).broken();
    assert!(broken.iter().all(|&check| check == Check::Results), "{broken:?}");
    broken.is_empty()
}

#[test]
fn a_stopped_job_is_told_once_and_keeps_its_results_and_its_status() {
    assert!(is_sound(Kind::Terminate, SIGNALLED_STATUS, &[("late1", None)]));
    assert!(!is_sound(Kind::Terminate, 0, &[]));
    for change in
        [("early", None), ("signals", None), ("signals", Some("TERM\nTERM\n")), ("signals", Some("INT\n"))]
    {
        assert!(!is_sound(Kind::Terminate, SIGNALLED_STATUS, &[change]));
    }
}

#[test]
fn only_a_second_signal_may_cut_the_copy_short_and_then_not_within_a_file() {
    assert!(is_sound(Kind::TerminateInCopyOut, 0, &[]));
    assert!(!is_sound(Kind::TerminateInCopyOut, 143, &[("late2", None)]));
    assert!(is_sound(Kind::ForceInCopyOut, 143, &[("late2", None)]));
    assert!(!is_sound(Kind::ForceInCopyOut, 143, &[("late2", Some("AC"))]));
    assert!(!is_sound(Kind::ForceInCopyOut, 0, &[("late2", None)]));
}

#[test]
fn success_on_full_disks_means_right_bytes() {
    assert!(is_sound(Kind::FullDisks, 0, &[]));
    assert!(is_sound(Kind::FullDisks, 125, &[("late2", None)]));
    assert!(!is_sound(Kind::FullDisks, 0, &[("late2", Some("AC\0\0"))]));
}

#[test]
fn a_recovered_disk_is_current_and_is_refused_only_with_cause() {
    let record = Record { number: 0, payload: 1, stamp: 2 };
    let broken = |may_refuse, disk| {
        let recoveries = vec![Recovery { how: "somehow".into(), may_refuse, disk }];
        let mut story = Story { recoveries, ..Story::default() };
        story.then(Event::Offered(Record { stamp: 0, ..record })).then(Event::Confirmed(record)).broken()
    };
    assert_eq!(broken(false, Ok(record.to_bytes())), []);
    assert_eq!(broken(true, Err("no replica".into())), []);
    assert_eq!(broken(false, Err("no replica".into())), [Check::Durability]);
    assert_eq!(broken(true, Ok(vec![0; 512])), [Check::Durability]);
}
