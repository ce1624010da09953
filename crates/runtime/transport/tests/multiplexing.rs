//! Among many peers, light traffic uses the urgent lane, and heavy traffic moves to its own without losing its order.

mod common;

use std::net::TcpListener;
use std::thread;
use std::time::{Duration, Instant};

use common::proxy::{Harm, Proxy};
use common::{DEADLINE, transport};
use spanvm_transport::{Keys, Transport};
use spanvm_units::{Lane, NodeId};

const FRAME_BYTES: usize = 4096;

/// Two transports that each know forty more, to which nothing is ever sent.
fn pair_among_many() -> [Transport; 2] {
    let (keys, nobody) = (Keys::generate(), TcpListener::bind("127.0.0.1:0").unwrap());
    let pair = [1, 2].map(|id| transport(id, &keys));
    for (one, other) in [(&pair[0], &pair[1]), (&pair[1], &pair[0])] {
        (10..50).for_each(|id| one.add_peer(NodeId(id), nobody.local_addr().unwrap()));
        one.add_peer(other.me(), other.local_address());
    }
    pair
}

fn send(from: &Transport, to: &Transport, numbers: std::ops::Range<u32>) {
    for number in numbers {
        from.send(to.me(), Lane::Pages, &number.to_le_bytes().repeat(FRAME_BYTES / 4));
    }
    from.flush();
}

/// The lanes on which some frames came, each of which must have the next number.
fn receive(from: &Transport, to: &Transport, mut numbers: std::ops::Range<u32>) -> Vec<Lane> {
    let (mut lanes, started) = (Vec::new(), Instant::now());
    while !numbers.is_empty() {
        assert!(started.elapsed() < DEADLINE, "frames {numbers:?} never came");
        from.poll(None, |_, _, _| Ok(()));
        to.poll(Some(Duration::from_millis(1)), |_, lane, frame| {
            assert_eq!(frame[..4], numbers.next().expect("no frame comes twice").to_le_bytes());
            lanes.push(lane);
            Ok(())
        });
    }
    lanes.dedup();
    lanes
}

#[test]
fn light_traffic_needs_no_connection_of_its_own() {
    let [a, b] = pair_among_many();
    for first in (0..1000).step_by(4) {
        send(&a, &b, first..first + 4);
        assert_eq!(receive(&a, &b, first..first + 4), [Lane::Urgent]);
        // Traffic is light only if it does not outrun its acknowledgments, which another thread may be slow to write.
        let started = Instant::now();
        while a.backlog_bytes(b.me(), Lane::Urgent) > 192 << 10 {
            assert!(started.elapsed() < DEADLINE, "no acknowledgment came");
            [&a, &b].into_iter().for_each(|side| _ = side.poll(None, |_, _, _| Ok(())));
        }
    }
}

/// A timer acknowledges only a few times a second. Other threads may delay one acknowledgment, but not most of them.
#[test]
fn steady_traffic_is_acknowledged_as_it_is_read_and_not_by_the_timer() {
    const ROUNDS: u32 = 200;
    const FRAMES: u32 = 40;
    let [a, b] = pair_among_many();
    let backlog = || Lane::ALL.map(|lane| a.backlog_bytes(b.me(), lane)).into_iter().sum::<usize>();
    let is_acknowledged_in = |&round: &u32| {
        let frames = round * FRAMES..(round + 1) * FRAMES;
        send(&a, &b, frames.clone());
        receive(&a, &b, frames);
        a.poll(Some(Duration::from_millis(1)), |_, _, _| Ok(()));
        backlog() < FRAMES as usize * FRAME_BYTES
    };
    let acknowledged = (0..ROUNDS).filter(is_acknowledged_in).count() as u32;
    assert!(acknowledged > ROUNDS / 2, "only {acknowledged} of {ROUNDS} rounds were acknowledged");
}

#[test]
fn lane_that_gets_its_own_connection_is_held_until_its_multiplexed_frames_have_arrived() {
    let [a, b] = pair_among_many();
    send(&a, &b, 0..1000);
    // Both lanes connect meanwhile, and all of the first frames that fit their sockets would be there to read.
    thread::sleep(Duration::from_millis(500));
    assert_eq!(receive(&a, &b, 0..1000), [Lane::Urgent, Lane::Pages]);
    send(&a, &b, 1000..1001);
    assert_eq!(receive(&a, &b, 1000..1001), [Lane::Pages]);
}

#[test]
fn a_lane_keeps_its_order_when_connections_are_cut_as_it_alights() {
    for _ in 0..5 {
        let [a, b] = pair_among_many();
        let _proxies = [(&a, &b), (&b, &a)].map(|(from, to)| {
            let proxy = Proxy::start(to.local_address(), Harm::Cut(100_000));
            from.add_peer(to.me(), proxy.address);
            proxy
        });
        send(&a, &b, 0..150);
        assert_eq!(receive(&a, &b, 0..150), [Lane::Urgent, Lane::Pages]);
    }
}
