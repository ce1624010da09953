//! A fence ends with its last acknowledgment, and with no other.

use std::num::NonZeroUsize;

use spanvm_units::VcpuId;
use spanvm_vcpu::Fences;

const TWO: NonZeroUsize = NonZeroUsize::new(2).unwrap();

#[test]
fn fences_of_different_senders_are_counted_apart() {
    let mut fences = Fences::default();
    assert!(fences.begin(VcpuId(0), TWO) && fences.begin(VcpuId(1), TWO));
    let ends = [0, 1, 1, 0].map(|sender| fences.handle_acknowledgment(VcpuId(sender)));
    assert_eq!(ends, [false, false, true, true].map(Some));
}

#[test]
fn an_acknowledgment_too_many_is_not_kept_for_the_next_fence() {
    let mut fences = Fences::default();
    for _ in 0..2 {
        assert!(fences.begin(VcpuId(0), TWO));
        assert_eq!(
            [(); 3].map(|()| fences.handle_acknowledgment(VcpuId(0))),
            [Some(false), Some(true), None]
        );
    }
}

#[test]
fn a_second_fence_from_one_sender_is_refused_and_leaves_the_first_alone() {
    let mut fences = Fences::default();
    assert!(fences.begin(VcpuId(0), TWO));
    assert!(!fences.begin(VcpuId(0), NonZeroUsize::MIN));
    assert_eq!([(); 2].map(|()| fences.handle_acknowledgment(VcpuId(0))), [Some(false), Some(true)]);
}
