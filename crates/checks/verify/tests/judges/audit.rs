//! A line is `time view epoch page right checksum`, with `page.line.vcpu` for a cache line and `page.line.vcpu.word` for a word.

use super::*;

/// A line that shows the node's log to be whole until late.
const ALIVE: &str = "99 1 1 9 read 0";

fn is_sound(first: &[&str], second: &[&str]) -> bool {
    let log = |node, lines: &[&str]| {
        Log::parse(node, &lines.iter().flat_map(|line| [line, "\n"]).collect::<String>())
    };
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
fn words_of_one_cache_line_may_have_different_writers() {
    assert!(is_sound(
        &["1 1 1 5.7.0.0 write a", ALIVE],
        &["2 1 1 5.7.1.1 write b", "3 1 1 5.8.1.0 write c", ALIVE]
    ));
    assert!(is_sound(&["1 1 1 5.7.0.15 write a", ALIVE], &["2 1 1 5.8.1 write b", ALIVE]));
}

#[test]
fn a_writer_of_a_word_or_what_is_around_it_beside_anyone_is_caught() {
    for other in ["5.7.1.3", "5.7.1", "5.7.0", "5"] {
        for (ours, theirs) in [("5.7.0.3", other), (other, "5.7.0.3")] {
            for (first, second) in [("write", "write"), ("write", "read"), ("read", "write")] {
                let (first, second) =
                    (format!("1 1 1 {ours} {first} a"), format!("2 1 1 {theirs} {second} a"));
                assert!(!is_sound(&[&first, ALIVE], &[&second, ALIVE]));
                assert!(!is_sound(&[&first, &second, ALIVE], &[ALIVE]));
            }
        }
    }
}

#[test]
fn a_stale_word_is_caught_unless_its_cache_line_has_been_written() {
    let written = ["1 1 1 5.7.0.3 write a", "2 1 1 5.7.0.3 write b", "3 1 1 5.7.0.3 none c", ALIVE];
    let finds = |crc| is_sound(&written, &[&format!("4 1 1 5.7.1.3 read {crc}"), ALIVE]);
    assert_eq!(["a", "b", "c"].map(finds), [false, false, true]);
    let rewritten = |crc| {
        let left = format!("5 1 1 5.7.1 none {crc}");
        is_sound(&written, &["4 1 1 5.7.1 write e", &left, "6 1 1 5.7.1.3 read d", ALIVE])
    };
    assert_eq!(["e", "f"].map(rewritten), [false, true]);
}

/// A change at that time to the right to some of `page`'s bytes.
fn change(at: usize, place: &str, right: &str, page: &[u8; 4096]) -> String {
    let numbers: Vec<usize> = place.split('.').map(|number| number.parse().unwrap()).collect();
    let bytes = match numbers[1..] {
        [line, _, word] => &page[line * 64 + word * 4..][..4],
        [line, _] => &page[line * 64..][..64],
        _ => page,
    };
    format!("{at} 1 1 {place} {right} {:x}", crc32fast::hash(bytes))
}

/// Whether node 2 may find `page` at that place after node 1's changes.
fn may_find(first: &[String], place: &str, page: &[u8; 4096]) -> bool {
    let first: Vec<_> = first.iter().map(String::as_str).chain([ALIVE]).collect();
    is_sound(&first, &[&change(90, place, "read", page), ALIVE])
}

#[test]
fn a_cache_line_or_page_that_lacks_a_write_to_one_of_its_words_is_caught() {
    let old: [u8; 4096] = std::array::from_fn(|at| (at / 3) as u8);
    for (line, word) in [(0, 0), (7, 3), (7, 15), (63, 15)] {
        let mut new = old;
        new[line * 64 + word * 4 + 1] ^= 1;
        let place = format!("5.{line}.0.{word}");
        for around in ["5".into(), format!("5.{line}.1")] {
            let first = [
                change(1, &around, "read", &old),
                change(2, &around, "none", &old),
                change(3, &place, "write", &old),
                change(4, &place, "none", &new),
            ];
            assert_eq!([old, new].map(|page| may_find(&first, &around, &page)), [false, true]);
        }
    }
}

#[test]
fn a_cache_line_is_known_by_its_words_alone() {
    let right: [u8; 4096] = std::array::from_fn(|at| (at / 3) as u8);
    let first: Vec<_> = (0..16).map(|word| change(word, &format!("5.7.0.{word}"), "read", &right)).collect();
    let mut wrong = right;
    wrong[7 * 64 + 20] ^= 1;
    assert_eq!([wrong, right].map(|page| may_find(&first, "5.7.1", &page)), [false, true]);
}

#[test]
fn a_whole_line_that_cannot_be_read_is_a_failure() {
    for line in [
        "",
        "junk",
        "1 1 1 5 own a",
        "1 1 1 5 read",
        "1 1 1 5 read a a",
        "1 1 1 5.64.0 read a",
        "1 1 1 5.7.0.16 read a",
        "1 1 1 5.7.0.1.1 read a",
    ] {
        assert!(!is_sound(&[ALIVE, line], &[ALIVE]), "{line}");
    }
    let torn = Log::parse(1, "1 1 1 5 write a\n2 1 1 5.7");
    assert_eq!(Story { audits: vec![torn], ..Story::default() }.broken(), []);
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
