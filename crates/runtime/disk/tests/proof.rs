//! Which sets of folders prove that a copy is the newest.

use spanvm_disk::{Catalog, Error, Evidence, FlushNumber, Holdings, Seal, SealedCopy, Stamp, ViewRecord};
use spanvm_units::{NodeId, Replica, ViewId};

const VIEW: ViewId = ViewId(4);
const SYNCED: FlushNumber = FlushNumber { view: VIEW, count: 9 };

/// Some folders of a view of so many members, of which nodes 1 to 3 are replicas.
fn folders(members: u32, found: &[u32]) -> Holdings {
    let members = Vec::from_iter((1..=members).map(NodeId));
    let replicas = members.iter().take(3).map(|&node| Replica { node, seeded: true }).collect();
    let copy = |&node| SealedCopy {
        seal: Seal { node: NodeId(node), born: ViewId(0), catalog: Catalog::default() },
        stamp: Some(Stamp { synced: SYNCED, confirmed: FlushNumber::default() }),
    };
    Holdings {
        newest: Some(ViewRecord { id: VIEW, primary: NodeId(1), replicas, members, protect: true }),
        witnesses: found.iter().copied().map(NodeId).collect(),
        copies: found.iter().filter(|&&node| node <= 3).map(copy).collect(),
        ..Holdings::default()
    }
}

#[test]
fn folders_of_nodes_that_the_guest_could_have_lost_prove_nothing() {
    for (members, found) in [
        (2, &[1][..]),
        (3, &[1]),
        (4, &[1, 4]),
        (4, &[2, 3]),
        (5, &[1, 2]),
        (5, &[1, 2, 5]),
        (9, &[1, 4, 5, 6]),
    ] {
        let all = folders(members, found);
        assert!(
            matches!(Evidence::default().newest_copies(&all), Err(Error::Unproven(_))),
            "{found:?} of {members}"
        );
        assert!(Evidence { is_waived: true, ..Evidence::default() }.newest_copies(&all).is_ok());
    }
}

#[test]
fn two_replicas_are_proof_if_too_few_members_are_left_to_go_on() {
    for (members, found) in
        [(1, &[1][..]), (3, &[1, 2]), (4, &[2, 3, 4]), (5, &[1, 2, 4, 5]), (99, &[1, 2, 3])]
    {
        assert!(
            Evidence::default().newest_copies(&folders(members, found)).is_ok(),
            "{found:?} of {members}"
        );
    }
}

#[test]
fn two_replicas_are_proof_of_the_view_in_which_the_guest_was_halted() {
    let judge = |view, found| {
        Evidence { halted_view: Some(view), ..Evidence::default() }.newest_copies(&folders(9, found))
    };
    assert!(judge(VIEW, &[1, 2]).is_ok());
    assert!(judge(VIEW, &[1, 4, 5]).is_err() && judge(VIEW.next(), &[1, 2]).is_err());
}

#[test]
fn record_of_a_replica_that_has_no_copy_left_is_no_proof() {
    let mut all = folders(5, &[1, 2, 3]);
    all.copies.pop();
    assert!(Evidence::default().newest_copies(&all).is_err());
}

#[test]
fn one_replica_is_proof_only_of_the_view_in_which_the_end_was_seen() {
    let judge =
        |last| Evidence { last_view: Some(last), ..Evidence::default() }.newest_copies(&folders(5, &[2]));
    assert!(judge(VIEW).is_ok() && judge(VIEW.next()).is_err());
}

#[test]
fn later_generation_outweighs_every_folder_and_a_seen_end() {
    let (mut all, mut seen) =
        (folders(3, &[1, 2, 3]), Evidence { last_view: Some(VIEW), ..Evidence::default() });
    (seen.reached_view, all.furthest.confirmed) = (VIEW, SYNCED);
    assert!(seen.newest_copies(&all).is_ok());
    assert!(Evidence { reached_view: VIEW.next(), ..seen.clone() }.newest_copies(&all).is_err());
    all.furthest.confirmed.count += 1;
    assert!(seen.newest_copies(&all).is_err());
}
