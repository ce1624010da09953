//! Lanes lose and repeat nothing, whatever happens to their connections.

mod common;

use std::sync::atomic::Ordering;
use std::thread;
use std::time::Duration;

use common::proxy::{Harm, Proxy};
use common::{Node, greet, settle, transport, wait_until};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use spanvm_transport::Keys;
use spanvm_units::Lane;

/// Two nodes that reach each other only through proxies.
fn pair(harm: Harm, both_dial: bool) -> (Node, Node, Vec<Proxy>) {
    let keys = Keys::generate();
    let (a, b) = (Node::start(1, &keys), Node::start(2, &keys));
    let route = |(from, to): (&Node, &Node)| {
        let proxy = Proxy::start(to.address(), harm);
        from.transport.add_peer(to.id(), proxy.address);
        proxy
    };
    let proxies = [(&b, &a), (&a, &b)].into_iter().take(1 + usize::from(both_dial)).map(route).collect();
    (a, b, proxies)
}

fn survives(harm: Harm, both_dial: bool) {
    let (a, b, proxies) = pair(harm, both_dial);
    thread::scope(|scope| {
        for (seed, lane) in Lane::ALL.into_iter().enumerate() {
            for (from, to) in [(&a, &b), (&b, &a)] {
                scope.spawn(move || {
                    let mut random = StdRng::seed_from_u64(seed as u64);
                    for _ in 0..1500 {
                        wait_until("there is room", || {
                            from.transport.backlog_bytes(to.id(), lane) < 256 << 10
                        });
                        let bits = random.random_range(4..17);
                        from.send(to.id(), lane, random.random_range(8..1 << bits));
                    }
                    // Longer than any connection lives.
                    from.send(to.id(), lane, 2 << 20);
                });
            }
        }
    });
    settle(&a, &b);
    assert!(proxies.iter().map(Proxy::connections).sum::<u64>() > 30, "the proxy did too little harm");
}

#[test]
fn cut_connections_lose_and_repeat_nothing() {
    survives(Harm::Cut(400_000), true);
}

#[test]
fn cut_connections_lose_nothing_when_only_one_side_can_dial() {
    survives(Harm::Cut(400_000), false);
}

#[test]
fn corrupted_bytes_are_never_delivered() {
    survives(Harm::Corrupt(400_000), true);
}

#[test]
fn replayed_bytes_are_never_delivered() {
    survives(Harm::Replay(400_000), true);
}

#[test]
fn lanes_get_through_when_most_handshakes_are_cut() {
    let (a, b, _proxies) = pair(Harm::Cut(1600), true);
    for lane in Lane::ALL {
        (0..10).for_each(|_| a.send(b.id(), lane, 100));
    }
    settle(&a, &b);
}

fn heals(both_dial: bool, one_way: bool, send: impl Fn(&Node, &Node)) {
    let (a, b, proxies) = pair(Harm::None, both_dial);
    greet(&a, &b);
    settle(&a, &b);
    for proxy in &proxies {
        proxy.control.one_way.store(one_way, Ordering::SeqCst);
        proxy.open_black_hole();
    }
    send(&a, &b);
    thread::sleep(Duration::from_millis(2500));
    assert!(!a.owes_nothing_to(&b), "the black hole leaked");
    proxies.iter().for_each(Proxy::heal);
    settle(&a, &b);
}

#[test]
fn silent_connections_are_replaced_after_a_black_hole() {
    heals(true, false, greet);
}

#[test]
fn connections_that_are_silent_one_way_are_replaced() {
    heals(true, true, greet);
}

#[test]
fn idle_dialer_mends_the_lane_for_a_peer_that_cannot_dial() {
    heals(false, false, |a, b| a.send(b.id(), Lane::Pages, 64));
}

#[test]
fn peer_that_does_not_poll_for_a_while_loses_nothing() {
    let keys = Keys::generate();
    let (a, paused) = (Node::start(1, &keys), transport(2, &keys));
    a.transport.add_peer(paused.me(), paused.local_address());
    (0..3000).for_each(|_| a.send(paused.me(), Lane::Bulk, 4096));
    thread::sleep(Duration::from_millis(3500));
    settle(&a, &Node::around(paused, 2));
}

#[test]
fn healthy_connections_are_kept() {
    let (a, b, proxies) = pair(Harm::None, false);
    for _ in 0..10 {
        greet(&a, &b);
        thread::sleep(Duration::from_millis(250));
    }
    settle(&a, &b);
    assert_eq!(proxies[0].connections(), 3);
}
