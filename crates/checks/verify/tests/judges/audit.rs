//! A line is `time view epoch page right checksum`.

use super::*;

/// A line that shows the node's log to be whole until late.
const ALIVE: &str = "99 1 1 9 read 0";

fn is_sound(first: &[&str], second: &[&str]) -> bool {
    let log = |node, lines: &[&str]| Log::parse(node, &(lines.join("\n") + "\n"));
    let mut story = Story { audits: vec![log(1, first), log(2, second)], ..Story::default() };
    story.has_members(2, &[2]).broken().is_empty()
}

#[test]
fn a_page_may_be_handed_over_or_shared() {
    assert!(is_sound(&["1 1 1 5 write a", "2 1 1 5 none b", ALIVE], &["3 1 1 5 write b", ALIVE]));
    assert!(is_sound(&["1 1 1 5 write a", "2 1 1 5 read b", ALIVE], &["3 1 1 5 read b", ALIVE]));
}

#[test]
fn a_writer_beside_anyone_is_caught() {
    for (first, second) in [("write", "write"), ("write", "read"), ("read", "write")] {
        assert!(!is_sound(&[&format!("1 1 1 5 {first} a"), ALIVE], &[&format!("2 1 1 5 {second} a"), ALIVE]));
    }
}

#[test]
fn a_handover_that_loses_a_write_is_caught() {
    assert!(!is_sound(&["1 1 1 5 write a", "2 1 1 5 none b", ALIVE], &["3 1 1 5 read a", ALIVE]));
}

#[test]
fn a_killed_nodes_missing_lines_accuse_nobody() {
    assert!(is_sound(&["1 1 1 5 write a"], &["3 1 1 5 write b", ALIVE]));
}

#[test]
fn a_dropped_node_keeps_to_its_own_view() {
    assert!(is_sound(&["1 1 1 5 write a", ALIVE], &["3 2 1 5 write a"]));
    assert!(!is_sound(&["1 2 1 5 write a"], &[]));
    assert!(!is_sound(&[], &["1 2 1 5 write a", "2 1 1 6 write a"]));
}

#[test]
fn logs_that_are_missing_or_empty_prove_nothing() {
    let broken = |logs: &[(u64, &str)]| {
        let counts = [("instructions".into(), 9), ("misses".into(), 1)].into();
        let dials = Some(Dials { counts, ..Dials::default() });
        let nodes = [1, 2].map(|id| Member { id, dials: dials.clone(), ..Member::default() }).into();
        let audits = logs.iter().map(|&(node, text)| Log::parse(node, text)).collect();
        let mut story = Story { audits, ..Story::default() };
        story.then(Event::Booted).then(Event::Status(Status { view: 1, nodes, ..Status::default() })).broken()
    };
    let (writes, reads) = ("1 1 1 5 write a\n", "1 1 1 6 read a\n");
    assert_eq!(broken(&[(1, writes), (2, reads)]), []);
    for logs in [
        &[][..],
        &[(1, writes)],
        &[(1, writes), (2, "")],
        &[(1, writes), (2, "junk\n")],
        &[(1, reads), (2, reads)],
    ] {
        assert_eq!(broken(logs), [Check::OneWriter]);
    }
}
