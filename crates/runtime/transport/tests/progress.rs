//! A lane that delivers nothing is told apart from one that is slow, and from a peer that pauses.

mod common;

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use common::proxy::{Harm, Proxy};
use common::{Node, settle, transport, wait_until};
use spanvm_transport::{Keys, Transport};
use spanvm_units::{Lane, NodeId};

const HEARTBEAT: Duration = Duration::from_millis(100);

/// Runs `test` while two threads poll `peer`. One of them calls `handle_page` for each frame on the pages lane.
fn while_polling(peer: &Transport, handle_page: impl Fn() + Sync, test: impl FnOnce()) {
    let is_over = AtomicBool::new(false);
    let poll = || {
        while !is_over.load(SeqCst) {
            peer.poll(Some(HEARTBEAT), |_, lane, _| {
                (lane == Lane::Pages).then(&handle_page);
                Ok(())
            });
        }
    };
    thread::scope(|scope| {
        let _pollers = [scope.spawn(poll), scope.spawn(poll)];
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(test));
        is_over.store(true, SeqCst);
        outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
    });
}

fn pair() -> (Node, Transport) {
    let keys = Keys::generate();
    let (node, peer) = (Node::start(1, &keys), transport(2, &keys));
    node.transport.add_peer(peer.me(), peer.local_address());
    (node, peer)
}

/// Keeps the urgent lane in use for so long, and says whether a lane was stuck meanwhile.
fn gets_stuck_within(span: Duration, node: &Node, peer: &Transport) -> bool {
    let end = Instant::now() + span;
    while Instant::now() < end && !node.transport.is_stuck(peer.me()) {
        node.send(peer.me(), Lane::Urgent, 8);
        thread::sleep(HEARTBEAT);
    }
    node.transport.is_stuck(peer.me())
}

#[test]
fn lane_that_stands_still_beside_a_live_one_is_stuck_until_it_moves() {
    assert_stuck_until_it_moves(pair(), 4096);
}

#[test]
fn lane_that_stands_still_is_stuck_as_soon_among_many_peers() {
    let (node, peer) = pair();
    (10..50).for_each(|id| node.transport.add_peer(NodeId(id), ([127, 0, 0, 1], 1).into()));
    // Too large to be multiplexed.
    assert_stuck_until_it_moves((node, peer), 1 << 20);
}

#[test]
fn peers_that_were_removed_do_not_count_as_many() {
    let (node, peer) = pair();
    for id in (10..50).map(NodeId) {
        node.transport.add_peer(id, ([127, 0, 0, 1], 1).into());
        node.transport.remove_peer(id);
    }
    node.send(peer.me(), Lane::Pages, 4096);
    assert!(node.transport.backlog_bytes(peer.me(), Lane::Pages) > 0, "the frame was multiplexed");
}

fn assert_stuck_until_it_moves((node, peer): (Node, Transport), frame_bytes: usize) {
    let may_go_on = AtomicBool::new(false);
    let hang = || wait_until("the handler may go on", || may_go_on.load(SeqCst));
    while_polling(&peer, hang, || {
        node.send(peer.me(), Lane::Pages, frame_bytes);
        // Sooner than the five seconds after which any lane is.
        let was_stuck = gets_stuck_within(Duration::from_secs(4), &node, &peer);
        may_go_on.store(true, SeqCst);
        assert!(was_stuck);
        wait_until("the lane is no longer stuck", || !node.transport.is_stuck(peer.me()));
    });
}

#[test]
fn lane_with_seconds_of_backlog_is_not_stuck_while_it_moves() {
    let (node, peer) = pair();
    let dawdle = || thread::sleep(Duration::from_millis(5));
    while_polling(&peer, dawdle, || {
        (0..1000).for_each(|_| node.send(peer.me(), Lane::Pages, 4096));
        assert!(!gets_stuck_within(Duration::from_secs(3), &node, &peer));
        assert!(node.transport.backlog_bytes(peer.me(), Lane::Pages) > 0);
    });
}

#[test]
fn lane_to_a_peer_that_is_wholly_paused_is_stuck_only_after_seconds() {
    let (node, peer) = pair();
    node.send(peer.me(), Lane::Pages, 4096);
    assert!(!gets_stuck_within(Duration::from_secs(3), &node, &peer));
    wait_until("the lane is stuck", || node.transport.is_stuck(peer.me()));
}

#[test]
fn keepalives_are_seen_without_a_poll_and_show_no_progress() {
    let (node, peer) = pair();
    let (me, nap) = (node.id(), Some(Duration::from_millis(1)));
    peer.add_peer(me, node.address());
    peer.send(me, Lane::Urgent, &0u64.to_le_bytes());
    wait_until("the frame is acknowledged", || {
        peer.poll(nap, |_, _, _| Ok(()));
        peer.backlog_bytes(me, Lane::Urgent) == 0
    });
    wait_until("the lane is quiet", || peer.quiet_for(me) > Some(HEARTBEAT));
    let last_heard = peer.last_heard(me);
    wait_until("a keepalive has come", || {
        node.transport.send_keepalive(peer.me());
        peer.quiet_for(me).is_some_and(|gap| gap < HEARTBEAT)
    });
    assert!(!peer.poll(nap, |_, _, _| Ok(())));
    assert_eq!(peer.last_heard(me), last_heard);
}

#[test]
fn probe_fills_a_packet_unseen_and_only_one_is_on_its_way() {
    let keys = Keys::generate();
    let (a, b) = (Node::start(1, &keys), Node::start(2, &keys));
    let proxy = Proxy::start(b.address(), Harm::None);
    proxy.open_black_hole();
    a.transport.add_peer(b.id(), proxy.address);
    for _ in 0..10 {
        a.transport.probe_path(b.id());
        a.send(b.id(), Lane::Urgent, 8);
    }
    assert!((9000..18_000).contains(&a.transport.backlog_bytes(b.id(), Lane::Urgent)));
    proxy.heal();
    settle(&a, &b);
    a.transport.probe_path(b.id());
    assert!(a.transport.backlog_bytes(b.id(), Lane::Urgent) > 9000);
}
