//! A checkpoint that comes in pieces, of which some repeat the last one's.

use spanvm_protection::{Checkpoints, Violation};

#[test]
fn nothing_of_an_older_checkpoint_shows_in_a_newer_one() {
    let mut checkpoints = Checkpoints::default();
    for (epoch, length) in [900, 700, 10, 1, 2000, 3].into_iter().enumerate() {
        let saved: Vec<u8> = (0..length).map(|at| (at + epoch) as u8).collect();
        let before = checkpoints.committed(&'d');
        for (number, piece) in saved.chunks(64).enumerate() {
            checkpoints.stage('d', number * 64, piece.to_vec()).unwrap();
        }
        assert_eq!(checkpoints.committed(&'d'), before);
        checkpoints.commit();
        assert_eq!(checkpoints.committed(&'d'), Some(saved));
    }
    checkpoints.commit();
    assert_eq!(checkpoints.committed(&'d'), None);
}

#[test]
fn half_a_checkpoint_is_forgotten_with_its_epoch() {
    let mut checkpoints = Checkpoints::default();
    checkpoints.stage('d', 0, "half").unwrap();
    checkpoints.roll_back();
    checkpoints.stage('d', 0, "whole").unwrap();
    checkpoints.commit();
    assert_eq!(checkpoints.committed(&'d'), Some(b"whole".to_vec()));
}

#[test]
fn piece_that_is_out_of_place_is_refused() {
    let mut checkpoints = Checkpoints::default();
    checkpoints.stage('d', 0, "first").unwrap();
    for offset in [0, 4, 6, usize::MAX] {
        assert!(matches!(checkpoints.stage('d', offset, "next"), Err(Violation::MisplacedPiece)));
    }
}

#[test]
fn any_range_of_the_committed_checkpoint_can_be_repeated() {
    let text = "abcdefghij";
    for (start, end) in
        (0..text.len()).flat_map(|start| (start + 1..=text.len()).map(move |end| (start, end)))
    {
        let mut checkpoints = Checkpoints::default();
        [0..3, 3..4, 4..10].into_iter().for_each(|it| checkpoints.stage('d', it.start, &text[it]).unwrap());
        checkpoints.commit();
        checkpoints.stage('d', 0, "<").unwrap();
        checkpoints.repeat('d', 1, start..end).unwrap();
        checkpoints.stage('d', 1 + end - start, ">").unwrap();
        assert_eq!(checkpoints.committed(&'d').unwrap(), text.as_bytes());
        checkpoints.commit();
        assert_eq!(checkpoints.committed(&'d').unwrap(), format!("<{}>", &text[start..end]).as_bytes());
    }
}

#[test]
fn repeat_of_what_was_not_committed_is_refused() {
    let mut checkpoints = Checkpoints::default();
    checkpoints.load('d', b"first".to_vec());
    for (part, offset, range) in [('d', 0, 3..6), ('d', 0, 2..2), ('d', 1, 0..5), ('v', 0, 0..1)] {
        assert!(matches!(checkpoints.repeat(part, offset, range), Err(Violation::MisplacedPiece)));
    }
    assert_eq!(checkpoints.staged_parts().count(), 0);
}
