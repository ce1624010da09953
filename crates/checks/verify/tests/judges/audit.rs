//! A line is `time view epoch page right checksum`, with `page.line.vcpu` for a cache line.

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
fn cache_lines_of_one_page_may_have_different_writers() {
    assert!(is_sound(&["1 1 1 5.0 write a", ALIVE], &["2 1 1 5.63 write b", ALIVE]));
    assert!(is_sound(&["1 1 1 5.7 write a", "2 1 1 5.7 none b", ALIVE], &["3 1 1 5.7 write b", ALIVE]));
}

#[test]
fn a_writer_of_a_cache_line_or_its_page_beside_anyone_is_caught() {
    for (ours, theirs) in [("5.7", "5.7"), ("5", "5.7"), ("5.7", "5")] {
        for (first, second) in [("write", "write"), ("write", "read"), ("read", "write")] {
            let (first, second) = (format!("1 1 1 {ours} {first} a"), format!("2 1 1 {theirs} {second} a"));
            assert!(!is_sound(&[&first, ALIVE], &[&second, ALIVE]));
            assert!(ours == theirs || !is_sound(&[&first, &second, ALIVE], &[ALIVE]));
        }
    }
}

#[test]
fn vcpus_of_one_node_hold_cache_lines_each_for_itself() {
    let on_one_node = |lines: &[&str]| is_sound(&[lines, &[ALIVE]].concat(), &[ALIVE]);
    assert!(on_one_node(&["1 1 1 5.7.0 write a", "2 1 1 5.7.0 none b", "3 1 1 5.7.1 write b"]));
    assert!(on_one_node(&["1 1 1 5.7.0 read a", "2 1 1 5.7.1 read a", "3 1 1 5 read c"]));
    assert!(!on_one_node(&["1 1 1 5.7.0 write a", "2 1 1 5.7.1 read a"]));
    assert!(!on_one_node(&["1 1 1 5.7.0 write a", "2 1 1 5.7.0 none b", "3 1 1 5.7.1 read a"]));
    let one_stays = ["1 1 1 5.7.0 read a", "2 1 1 5.7.1 read a", "3 1 1 5.7.0 none a", ALIVE];
    assert!(!is_sound(&one_stays, &["4 1 1 5.7.2 write a", ALIVE]));
}

#[test]
fn a_stale_cache_line_is_caught_unless_its_page_has_been_written() {
    let written = ["1 1 1 5 read c", "2 1 1 5 none c", "3 1 1 5.7 write a", "4 1 1 5.7 none b", ALIVE];
    assert!(!is_sound(&written, &["7 1 1 5.7 read a", ALIVE]));
    let read = ["3 1 1 5.7 read a", "4 1 1 5.7 none a", ALIVE];
    let rewritten = |crc| {
        let left = format!("6 1 1 5 none {crc}");
        is_sound(
            &read,
            &["1 1 1 5 read c", "2 1 1 5 none c", "5 1 1 5 write c", &left, "7 1 1 5.7 read b", ALIVE],
        )
    };
    assert_eq!(["c", "d"].map(rewritten), [false, true]);
}

#[test]
fn a_page_that_lacks_a_write_to_one_of_its_cache_lines_is_caught() {
    for part in [0, 7, 63] {
        let (old, bytes): ([u8; 4096], _) =
            (std::array::from_fn(|at| (at / 3) as u8), part * 64..part * 64 + 64);
        let mut new = old;
        new[bytes.start + 9] ^= 1;
        let whole = |at, right, page: &[u8]| format!("{at} 1 1 5 {right} {:x}", crc32fast::hash(page));
        let line = |at, right, page: &[u8]| {
            format!("{at} 1 1 5.{part} {right} {:x}", crc32fast::hash(&page[bytes.clone()]))
        };
        let first = [
            whole(1, "read", &old),
            whole(2, "none", &old),
            line(3, "write", &old),
            line(4, "none", &new),
            ALIVE.into(),
        ];
        let is_latest = |page: [u8; 4096]| {
            is_sound(&first.each_ref().map(String::as_str), &[&whole(5, "read", &page), ALIVE])
        };
        assert_eq!([old, new].map(is_latest), [false, true]);
    }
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
