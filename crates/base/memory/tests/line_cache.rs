//! The cache of lines, as its owner sees it.

use spanvm_memory::{LineCache, SetFull};
use spanvm_units::Access::{Read, Write};
use spanvm_units::{LineNumber, Rights, Words};

#[test]
fn a_line_is_found_only_with_the_rights_that_it_has() {
    let (cache, line) = (LineCache::new(100).unwrap(), LineNumber(0));
    let hits = || [Read, Write].map(|access| cache.hit(line, access, Words::ALL).is_some());
    assert_eq!(hits(), [false, false]);
    cache.reserve(line).unwrap();
    assert_eq!((hits(), cache.standing(line)), ([false, false], (Rights::default(), true)));
    cache.grant(line, Read, &[7; 64]);
    assert_eq!((hits(), cache.standing(line)), ([true, false], (Read.into(), false)));
    cache.reserve(line).unwrap();
    assert_eq!(cache.revoke(line), None);
    assert_eq!((hits(), cache.standing(line)), ([false, false], (Rights::default(), true)));
    cache.grant(line, Write, &[7; 64]);
    cache.hit(line, Write, Words::ALL).unwrap().write(&[8; 64]);
    assert_eq!(cache.revoke(line), Some([8; 64]));
    assert_eq!((hits(), cache.lines().count()), ([false, false], 0));
}

#[test]
fn a_line_stays_readable_through_an_upgrade_and_keeps_its_bytes() {
    let (cache, line) = (LineCache::new(100).unwrap(), LineNumber(5));
    cache.reserve(line).unwrap();
    cache.grant(line, Read, &[7; 64]);
    cache.reserve(line).unwrap();
    assert_eq!((cache.peek(line), cache.is_used(line)), (Some(([7; 64], Read)), Some(false)));
    assert_eq!([Read, Write].map(|access| cache.hit(line, access, Words::ALL).is_some()), [true, false]);
    cache.grant(line, Write, &[9; 64]);
    assert_eq!((cache.peek(line), cache.is_used(line)), (Some(([7; 64], Write)), Some(true)));
    assert_eq!(cache.revoke(line), None);
}

#[test]
fn a_written_line_is_cleaned_once_for_each_time_that_it_is_written() {
    let (cache, line) = (LineCache::new(100).unwrap(), LineNumber(5));
    cache.reserve(line).unwrap();
    cache.grant(line, Write, &[0; 64]);
    for byte in 1..3 {
        assert_eq!(cache.clean().count(), 0);
        cache.hit(line, Write, Words::ALL).unwrap().write(&[byte; 64]);
        assert_eq!(Vec::from_iter(cache.clean()), [(line, [byte; 64])]);
    }
    assert_eq!(cache.revoke(line), None);
}

#[test]
fn a_full_set_offers_a_line_that_is_done_with_and_never_one_that_is_requested() {
    let (cache, new) = (LineCache::new(1).unwrap(), LineNumber(1000));
    let lines = Vec::from_iter((0..).map(LineNumber).take_while(|&line| cache.reserve(line).is_ok()));
    assert_eq!(cache.reserve(new), Err(SetFull { victim: None }));
    lines.iter().for_each(|&line| cache.grant(line, Read, &[0; 64]));
    lines[2..4].iter().for_each(|&line| _ = cache.hit(line, Read, Words::ALL));
    cache.foresee(lines[2]);
    assert_eq!(cache.reserve(new), Err(SetFull { victim: Some(lines[3]) }));
    assert_eq!([cache.take_foreseen(lines[2]), cache.take_foreseen(lines[2])], [true, false]);
}

#[test]
fn a_split_line_is_found_only_for_its_own_words_which_a_later_grant_leaves_alone() {
    let (cache, line, (first, second)) = (LineCache::new(100).unwrap(), LineNumber(5), (Words(1), Words(2)));
    let hits = |words| [Read, Write].map(|access| cache.hit(line, access, words).is_some());
    cache.reserve(line).unwrap();
    cache.grant(line, Rights { readable: first | second, writable: first }, &[7; 64]);
    assert_eq!(
        [first, second, first | second, Words(6)].map(hits),
        [[true; 2], [true, false], [true, false], [false; 2]]
    );
    assert_eq!((cache.cut_down(line, first), hits(second)), (Some([7; 64]), [false; 2]));
    cache.reserve(line).unwrap();
    cache.grant(line, Write, &[9; 64]);
    assert_eq!(cache.peek(line).unwrap().0[2..6], [7, 7, 9, 9]);
}
