//! What a home refuses. The simulator's exhaustive tests have all that a correct holder can say.

use spanvm_coherence::{Directory, Violation};
use spanvm_units::{Access, NodeId, PageNumber};

const PAGE: PageNumber = PageNumber(7);

fn ask(directory: &mut Directory, node: u32, access: Access) -> Result<(), Violation> {
    directory.handle_request(PAGE, NodeId(node), access, &mut Vec::new())
}

#[test]
fn writer_that_asks_to_read_is_refused_and_keeps_its_page() {
    let mut directory = Directory::new(NodeId(1));
    ask(&mut directory, 2, Access::Write).unwrap();
    assert_eq!(ask(&mut directory, 2, Access::Read), Err(Violation::Needless(PAGE)));
    assert_eq!(directory.access_of(PAGE, NodeId(2)), Some(Access::Write));
}

#[test]
fn node_that_is_waiting_to_write_cannot_also_ask_to_read() {
    let mut directory = Directory::new(NodeId(1));
    ask(&mut directory, 2, Access::Write).unwrap();
    ask(&mut directory, 3, Access::Write).unwrap();
    assert_eq!(ask(&mut directory, 3, Access::Read), Err(Violation::Needless(PAGE)));
    directory.handle_release(PAGE, NodeId(2), None, &mut Vec::new()).unwrap();
    assert_eq!(directory.access_of(PAGE, NodeId(3)), Some(Access::Write));
}
