//! What lanes and clients' streams promise on a network that works.

mod common;

use std::io::{ErrorKind, Read, Write};
use std::net::Shutdown;
use std::os::unix::fs::PermissionsExt;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use common::{DEADLINE, Node, greet, settle, transport, transport_at, wait_until};
use spanvm_transport::{KeyError, Keys, Refused, Transport, connect_client, identify};
use spanvm_units::{Lane, NodeId};

fn take_frames(transport: &Transport, count: usize) -> Vec<Vec<u8>> {
    let mut frames = Vec::new();
    wait_until("the frames have arrived", || {
        transport.poll(None, |_, _, frame| {
            frames.push(frame.to_vec());
            if frame == b"junk" { Err(Refused) } else { Ok(()) }
        });
        frames.len() >= count
    });
    frames
}

fn with_every_lane_open() -> (Transport, Transport) {
    let keys = Keys::generate();
    let (a, b) = (transport(1, &keys), transport(2, &keys));
    a.add_peer(b.me(), b.local_address());
    Lane::ALL.into_iter().for_each(|lane| _ = a.send(b.me(), lane, b"hello"));
    a.flush();
    take_frames(&b, 3);
    (a, b)
}

/// More than the devices' largest window, and than any socket buffers.
const LONG_FRAME_BYTES: usize = 33 << 20;

#[test]
fn frames_of_every_size_arrive_in_order() {
    let keys = Keys::generate();
    let (a, b) = (Node::start(1, &keys), Node::start(2, &keys));
    a.add(&b);
    b.add(&a);
    for bytes in (8..200).chain(16_340..16_400).chain([1 << 20, LONG_FRAME_BYTES, 8]) {
        a.send(b.id(), Lane::Bulk, bytes);
        b.send(a.id(), Lane::Pages, bytes);
    }
    settle(&a, &b);
    assert!(a.transport.last_heard(b.id()).is_some());
    assert_eq!(a.transport.last_heard(NodeId(3)), None);
}

#[test]
fn unhurried_frames_keep_their_place_and_leave_without_a_flush() {
    let keys = Keys::generate();
    let (a, b) = (transport(1, &keys), transport(2, &keys));
    a.add_peer(b.me(), b.local_address());
    a.send_unhurried(b.me(), Lane::Pages, b"first");
    assert_eq!(a.awaited_lanes(), 0);
    a.send(b.me(), Lane::Pages, b"second");
    a.send_unhurried(b.me(), Lane::Pages, b"third");
    assert_eq!(a.awaited_lanes(), 1);
    assert!(a.flush_one() && !a.flush_one());
    assert_eq!(take_frames(&b, 3), [&b"first"[..], b"second", b"third"]);
    a.send_unhurried(b.me(), Lane::Pages, b"alone");
    assert_eq!(take_frames(&b, 1), [b"alone"]);
}

#[test]
fn urgent_frames_are_never_held() {
    let keys = Keys::generate();
    let (a, b) = (transport(1, &keys), transport(2, &keys));
    a.send(b.me(), Lane::Pages, b"page");
    a.send_unhurried(b.me(), Lane::Urgent, b"interrupt");
    assert_eq!(a.awaited_lanes(), 2);
    a.flush_overdue(DEADLINE, DEADLINE);
    assert_eq!(a.awaited_lanes(), 1);
    a.flush();
    assert_eq!(a.awaited_lanes(), 0);
}

#[test]
fn frame_that_is_sent_at_once_keeps_its_place_in_its_own_lane() {
    let (a, b) = with_every_lane_open();
    a.send(b.me(), Lane::Pages, b"held");
    a.send_at_once(b.me(), Lane::Pages, b"pressing");
    a.send(b.me(), Lane::Urgent, b"urgent");
    a.flush_urgent();

    let mut frames = Vec::new();
    let mut keep = |_, _, frame: &[u8]| {
        frames.push(frame.to_vec());
        Ok(())
    };
    wait_until("the urgent frame has arrived", || b.poll_urgent(&mut keep));
    wait_until("the others have", || b.poll(None, &mut keep));
    assert_eq!(frames, [&b"urgent"[..], b"held", b"pressing"]);
}

#[test]
fn a_lane_that_fills_every_poll_starves_no_other() {
    let (a, b) = with_every_lane_open();
    let send = |lane| {
        a.send(b.me(), lane, b"more");
        a.flush();
        std::thread::sleep(std::time::Duration::from_millis(10));
    };
    [Lane::Pages, Lane::Bulk].into_iter().for_each(send);

    let mut has_bulk = false;
    for _ in 0..20 {
        b.poll(Some(DEADLINE), |_, lane, _| {
            has_bulk |= lane == Lane::Bulk;
            send(Lane::Pages);
            Ok(())
        });
    }
    assert!(has_bulk);
}

#[test]
fn one_side_adding_the_other_is_enough() {
    let keys = Keys::generate();
    for (adder, other) in [(1, 2), (2, 1)] {
        let (a, b) = (Node::start(adder, &keys), Node::start(other, &keys));
        greet(&a, &b);
        assert_eq!(identify(b.address(), &keys).unwrap(), b.id());
        a.add(&b);
        settle(&a, &b);
    }
}

#[test]
fn many_threads_share_lanes_across_key_updates() {
    let keys = Keys::generate();
    let (a, b) = (Node::start(1, &keys), Node::start(2, &keys));
    a.add(&b);
    greet(&a, &b);
    settle(&a, &b);
    thread::scope(|scope| {
        for (from, to) in [(&a, &b), (&b, &a), (&a, &b), (&b, &a)] {
            scope.spawn(move || (0..100_000).for_each(|i| from.send(to.id(), Lane::Pages, 8 + i % 100)));
        }
    });
    settle(&a, &b);
}

#[test]
fn every_pair_of_a_large_cluster_connects() {
    let keys = Keys::generate();
    let nodes: Vec<_> = (1..=24).map(|id| Node::around(transport(id * 1024, &keys), 1)).collect();
    let pairs =
        || nodes.iter().flat_map(|a| nodes.iter().map(move |b| (a, b))).filter(|(a, b)| a.id() != b.id());
    pairs().for_each(|(a, b)| a.add(b));
    pairs().for_each(|(a, b)| greet(a, b));
    pairs().for_each(|(a, b)| settle(a, b));
}

#[test]
fn removed_node_that_wakes_gets_only_what_was_sent_since() {
    let keys = Keys::generate();
    let (member, sleeper) = (transport(1, &keys), transport(2, &keys));
    sleeper.add_peer(member.me(), member.local_address());
    member.add_peer(sleeper.me(), sleeper.local_address());
    member.send(sleeper.me(), Lane::Bulk, b"first");
    member.send(sleeper.me(), Lane::Bulk, &vec![7; LONG_FRAME_BYTES]);
    sleeper.send(member.me(), Lane::Bulk, b"before");
    assert_eq!(take_frames(&sleeper, 1), [b"first"]);

    member.remove_peer(sleeper.me());
    assert_eq!(member.backlog_bytes(sleeper.me(), Lane::Bulk), 0);
    member.send(sleeper.me(), Lane::Bulk, b"dropped");
    sleeper.send(member.me(), Lane::Bulk, b"awake!");
    assert_eq!(take_frames(&sleeper, 1), [b"dropped"]);
    assert_eq!(take_frames(&member, 2), [b"before", b"awake!"]);
}

#[test]
fn new_process_at_an_old_address_is_another_peer() {
    let keys = Keys::generate();
    // An address of its own, so that no other test's connection takes the port meanwhile.
    let (a, old) = (Node::start(1, &keys), Node::around(transport_at(2, &keys, "127.0.0.77:0"), 1));
    a.add(&old);
    greet(&a, &old);
    settle(&a, &old);
    let (old_id, address) = (old.id(), old.address());
    drop(old);

    let new = Node::around(transport_at(3, &keys, &address.to_string()), 1);
    a.send(old_id, Lane::Urgent, 100);
    thread::sleep(Duration::from_millis(300));
    assert_eq!(new.transport.last_heard(a.id()), None);
    a.add(&new);
    greet(&a, &new);
    settle(&a, &new);
    assert!(a.transport.backlog_bytes(old_id, Lane::Urgent) >= 100);
}

#[test]
fn blocked_lane_holds_up_no_other() {
    let keys = Keys::generate();
    let (a, b) = (Node::start(1, &keys), transport(2, &keys));
    a.transport.add_peer(b.me(), b.local_address());
    a.send(b.me(), Lane::Bulk, 8);
    a.send(b.me(), Lane::Bulk, LONG_FRAME_BYTES);
    let ((entered, has_entered), (release, released)) = (mpsc::channel(), mpsc::channel::<()>());
    thread::scope(|scope| {
        let b = &b;
        let block = move |_, _, _: &[u8]| {
            entered.send(()).ok();
            released.recv().or(Ok(()))
        };
        scope.spawn(move || wait_until("the bulk frame has arrived", || b.poll(None, &block)));
        has_entered.recv().unwrap();
        a.send(b.me(), Lane::Urgent, 64);
        assert_eq!(take_frames(b, 1)[0].len(), 64);
        assert!(a.transport.backlog_bytes(b.me(), Lane::Bulk) > LONG_FRAME_BYTES);
        drop(release);
    });
}

#[test]
fn refused_frame_is_skipped_and_the_lane_goes_on() {
    let keys = Keys::generate();
    let (a, b) = (transport(1, &keys), transport(2, &keys));
    a.add_peer(b.me(), b.local_address());
    let frames = [&b""[..], b"junk", b"next"];
    frames.iter().for_each(|frame| _ = a.send(b.me(), Lane::Urgent, frame));
    assert_eq!(take_frames(&b, 3), frames);
}

#[test]
fn wake_is_not_used_up_by_a_poll_that_only_looks() {
    let node = transport(1, &Keys::generate());
    let poll = |wait| node.poll(wait, |_, _, _| Ok(()));
    let start = Instant::now();
    for _ in 0..2000 {
        thread::scope(|scope| {
            let sleeper = scope.spawn(|| poll(Some(DEADLINE)));
            node.wake();
            while !sleeper.is_finished() {
                poll(None);
                thread::yield_now();
            }
        });
        assert!(start.elapsed() < DEADLINE);
    }
    let start = Instant::now();
    assert!(!poll(Some(Duration::from_micros(1500))));
    assert!(start.elapsed() >= Duration::from_micros(1500));
}

#[test]
fn client_stream_carries_both_ways_and_half_closes() {
    let keys = Keys::generate();
    let node = transport(9, &keys);
    let mut stream = connect_client(node.local_address(), &keys, DEADLINE).unwrap();
    assert_eq!(stream.node(), node.me());
    stream.socket().set_read_timeout(Some(Duration::from_millis(10))).unwrap();
    assert_eq!(stream.read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
    stream.socket().set_read_timeout(Some(DEADLINE)).unwrap();

    let sent: Vec<u8> = (0..8_000_000u32).map(|at| (at % 253) as u8).collect();
    let (mut reader, mut writer) = stream.split();
    let mut echoed = Vec::new();
    thread::scope(|scope| {
        scope.spawn(|| {
            // One record each, which is more than one key may seal.
            let (small, large) = sent.split_at(140_000);
            small.chunks(2).chain([large]).for_each(|chunk| writer.write_all(chunk).unwrap());
            writer.socket().shutdown(Shutdown::Write).unwrap();
        });
        reader.read_to_end(&mut echoed).unwrap();
    });
    assert!(echoed == sent);
}

#[test]
fn saved_key_is_private_and_opens_the_same_cluster() {
    let (keys, folder) = (Keys::generate(), tempfile::tempdir().unwrap());
    let path = folder.path().join("cluster.key");
    assert!(matches!(Keys::load(&path), Err(KeyError::Read(..))));
    std::fs::write(&path, "junk").unwrap();
    assert!(matches!(Keys::load(&path), Err(KeyError::Damaged(_))));
    keys.save(&path).unwrap();
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    let node = transport(5, &keys);
    assert_eq!(identify(node.local_address(), &Keys::load(&path).unwrap()).unwrap(), node.me());
}
