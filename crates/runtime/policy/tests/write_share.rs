//! Every writer has a few pages in each epoch.

use spanvm_policy::History;
use spanvm_units::Epoch;

#[test]
fn a_program_that_has_used_its_share_leaves_its_kernels_and_has_another_in_the_next_epoch() {
    let mut history = History::default();
    let mut taken = |epoch, is_user| (0..1000).filter(|_| history.takes_share(Epoch(epoch), is_user)).count();
    assert_eq!([taken(1, true), taken(1, true), taken(1, false), taken(2, true)], [64, 0, 64, 64]);
}
