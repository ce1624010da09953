//! A checkpoint that comes in pieces, and is put together in an older one's memory.

use spanvm_protection::{Checkpoints, Violation};

#[test]
fn nothing_of_an_older_checkpoint_shows_in_a_newer_one() {
    let mut checkpoints = Checkpoints::default();
    for (epoch, length) in [900, 700, 10, 1, 2000, 3].into_iter().enumerate() {
        let saved: Vec<u8> = (0..length).map(|at| (at + epoch) as u8).collect();
        let before = checkpoints.committed(&'d').map(<[u8]>::to_vec);
        for (number, piece) in saved.chunks(64).enumerate() {
            checkpoints.stage('d', number * 64, piece).unwrap();
        }
        assert_eq!(checkpoints.committed(&'d'), before.as_deref());
        checkpoints.commit();
        assert_eq!(checkpoints.committed(&'d'), Some(&saved[..]));
    }
    checkpoints.commit();
    assert_eq!(checkpoints.committed(&'d'), None);
}

#[test]
fn half_a_checkpoint_is_forgotten_with_its_epoch() {
    let mut checkpoints = Checkpoints::default();
    checkpoints.stage('d', 0, b"half").unwrap();
    checkpoints.roll_back();
    checkpoints.stage('d', 0, b"whole").unwrap();
    checkpoints.commit();
    assert_eq!(checkpoints.committed(&'d'), Some(&b"whole"[..]));
}

#[test]
fn piece_that_is_out_of_place_is_refused() {
    let mut checkpoints = Checkpoints::default();
    checkpoints.stage('d', 0, b"first").unwrap();
    for offset in [0, 4, 6, usize::MAX] {
        assert!(matches!(checkpoints.stage('d', offset, b"next"), Err(Violation::MisplacedPiece)));
    }
}
