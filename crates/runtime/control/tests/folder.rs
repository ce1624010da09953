//! What a node finds in its folder.

use std::fs;

use spanvm_control::folder::NodeFolder;
use spanvm_disk::RunId;

#[test]
fn end_that_an_older_build_noted_is_still_known() {
    let folder = NodeFolder(env!("CARGO_TARGET_TMPDIR").into());
    for (text, was_lost) in [("7", false), ("[7, true]", true)] {
        fs::write(folder.ended(), text).unwrap();
        assert_eq!(folder.load_ended(), Some((RunId(7), was_lost)));
    }
}
