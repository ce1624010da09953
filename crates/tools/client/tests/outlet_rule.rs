//! Whatever a kill, a loss of power and other writers leave of a write, the rule gives the true count or none.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use spanvm_client::outlet::rule::{PAGE_BYTES, Stage, proven_bytes};

/// A write's position and bytes, and a count at which it can stop. Few letters make lines that begin alike.
fn interrupted_write() -> impl Strategy<Value = (u64, Vec<u8>, usize)> {
    let bytes = prop_oneof![vec(b'a'..b'c', 1..20), vec(b'a'..b'c', 1..13_000)];
    (0..3 * PAGE_BYTES, bytes, any::<Index>()).prop_map(|(position, write, pick)| {
        let is_step =
            |&count: &usize| count % write.len() == 0 || (position + count as u64).is_multiple_of(PAGE_BYTES);
        let made = *pick.get(&Vec::from_iter((0..=write.len()).filter(is_step)));
        (position, write, made)
    })
}

proptest! {
    #[test]
    fn undisturbed_file_is_never_refused((position, write, made) in interrupted_write()) {
        prop_assert_eq!(proven_bytes(Stage::Begun, position, &write, Some(&write[..made])), Some(made));
    }

    #[test]
    fn another_writers_line_is_never_taken_for_output(
        (position, write, made) in interrupted_write(),
        line in prop_oneof![vec(b'a'..b'c', 0..4), vec(b'a'..b'c', 0..9000)],
    ) {
        let step = (PAGE_BYTES - (position + made as u64) % PAGE_BYTES).min((write.len() - made) as u64) as usize;
        // A writer that makes the very step that was to come leaves the same file as the client would have.
        prop_assume!(step == 0 || !line.starts_with(&write[made..][..step]));
        let proven = proven_bytes(Stage::Begun, position, &write, Some(&[&write[..made], &line, b"\n"].concat()));
        let is_provable = made == write.len() || made == 0 && line.len() + 1 < step;
        prop_assert_eq!(proven, is_provable.then_some(made));
    }

    #[test]
    fn damaged_byte_is_always_refused(
        (position, write, made) in interrupted_write().prop_filter("some was made", |it| it.2 > 0),
        place: Index,
        change in 1..=u8::MAX,
        line in vec(any::<u8>(), 0..100),
    ) {
        let mut tail = [&write[..made], &line].concat();
        tail[place.index(made)] ^= change;
        for stage in [Stage::Begun, Stage::Synced, Stage::Failed, Stage::Outdated] {
            prop_assert_eq!(proven_bytes(stage, position, &write, Some(&tail)), None);
        }
    }

    #[test]
    fn only_a_clean_end_needs_no_tail((position, write, made) in interrupted_write()) {
        let prove = |stage, tail| proven_bytes(stage, position, &write, tail);
        prop_assert_eq!(prove(Stage::Closed, None), Some(write.len()));
        prop_assert_eq!([Stage::Begun, Stage::Synced, Stage::Failed].map(|stage| prove(stage, None)), [None; 3]);
        prop_assert_eq!(prove(Stage::Synced, Some(&write[..made])), (made == write.len()).then_some(made));
        prop_assert_eq!(prove(Stage::Failed, Some(&write[..made])), (made == 0).then_some(0));
    }
}
