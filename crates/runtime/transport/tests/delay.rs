//! With time added to the round trip, frames are never early, and lanes keep their promises.

mod common;

use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use common::{DEADLINE, Node, settle, transport, wait_until};
use spanvm_transport::{Keys, Transport};
use spanvm_units::Lane;

fn pair(added: Duration) -> [Transport; 2] {
    let keys = Keys::generate();
    let pair = [1, 2].map(|id| transport(id, &keys).with_added_round_trip(added));
    pair[0].add_peer(pair[1].me(), pair[1].local_address());
    pair
}

fn pass(from: &Transport, to: &Transport, wait: Option<Duration>) {
    from.send(to.me(), Lane::Pages, b"ball");
    from.flush();
    let start = Instant::now();
    while !to.poll(wait, |_, _, _| Ok(())) && start.elapsed() < DEADLINE {}
    assert!(start.elapsed() < DEADLINE, "a held frame did not end the sleep");
}

#[test]
fn no_round_trip_is_shorter_than_what_was_added() {
    for added in [Duration::from_micros(200), Duration::from_millis(10)] {
        let [a, b] = pair(added);
        for wait in [None, Some(DEADLINE * 2)].repeat(20) {
            let start = Instant::now();
            pass(&a, &b, wait);
            pass(&b, &a, wait);
            assert!(start.elapsed() >= added);
        }
    }
}

#[test]
fn frame_read_by_a_thread_that_leaves_reaches_one_that_sleeps() {
    let [a, b] = pair(Duration::from_millis(2));
    pass(&a, &b, None);
    let arrived = AtomicUsize::new(0);
    let poll = |wait| {
        b.poll(wait, |_, _, _| {
            arrived.fetch_add(1, Ordering::Relaxed);
            Ok(())
        })
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            while arrived.load(Ordering::Relaxed) < 100 {
                poll(Some(DEADLINE * 2));
            }
        });
        for count in 1..=100 {
            a.send(b.me(), Lane::Pages, b"ball");
            a.flush();
            poll(None);
            wait_until("the frame has arrived", || arrived.load(Ordering::Relaxed) == count);
        }
        b.wake();
    });
}

#[test]
fn delayed_frames_arrive_once_and_in_order_with_many_threads() {
    let [a, b] = pair(Duration::from_micros(50)).map(|transport| Node::around(transport, 3));
    thread::scope(|scope| {
        for (from, to) in [(&a, &b), (&b, &a)] {
            for lane in Lane::ALL {
                scope.spawn(move || (0..3000).for_each(|n| from.send(to.id(), lane, 8 + n * 37 % 5000)));
            }
        }
    });
    settle(&a, &b);
}

#[test]
fn backlog_in_one_lane_holds_up_no_other() {
    const BACKLOG: usize = 1000;
    let added = Duration::from_secs(1);
    let [a, b] = pair(added);
    Lane::ALL.into_iter().for_each(|lane| _ = a.send(b.me(), lane, b"hello"));
    a.flush();
    let mut lanes = Vec::new();
    let mut poll = || {
        a.poll(None, |_, _, _| Ok(()));
        b.poll(None, |_, lane, _| {
            lanes.push(lane);
            Ok(())
        });
        lanes.len()
    };
    wait_until("every lane is open", || poll() == Lane::ALL.len());

    for (lane, count) in [(Lane::Bulk, BACKLOG), (Lane::Pages, 1), (Lane::Urgent, 1)] {
        (0..count).for_each(|_| _ = a.send(b.me(), lane, &[0; 1024]));
        a.flush();
        let sent_at = Instant::now();
        while sent_at.elapsed() < added / 10 {
            poll();
        }
    }
    let before = poll();
    thread::sleep(added);
    wait_until("all have arrived", || poll() == Lane::ALL.len() + BACKLOG + 2);
    for lane in [Lane::Urgent, Lane::Pages] {
        let overtaken_by = lanes[before..].iter().position(|&arrived| arrived == lane);
        assert!(overtaken_by.is_none_or(|frames| frames < BACKLOG / 2), "{lane:?}: {overtaken_by:?}");
    }
}
