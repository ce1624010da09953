//! Measures one busy node that keeps requests in flight to nine others, which only answer.
//!
//! Three threads stand for the busy node's cores. Each answer is followed by a microsecond of work and a request to
//! a random peer. The rest of the host's cores serve.
//!
//! `cargo run --release -p spanvm-transport --example fan_out`

use std::net::TcpListener;
use std::num::NonZeroUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread;
use std::time::{Duration, Instant};

use rand::Rng;
use spanvm_transport::{Keys, Transport};
use spanvm_units::{Lane, NodeId};

const PEERS: u32 = 9;
const WORKERS: usize = 3;
const WORK: Duration = Duration::from_micros(1);
const SPELL: Duration = Duration::from_millis(500);
static BYTES: [u8; 4096] = [1; 4096];

#[derive(Clone, Copy)]
struct Load {
    in_flight: usize,
    request_bytes: usize,
    reply_bytes: usize,
    /// Whether to write one lane when there is nothing else to do, and not every request at once.
    gathers: bool,
}

fn serve<'a>(peers: impl Iterator<Item = &'a Transport> + Clone, load: Load, done: &AtomicBool) {
    for peer in peers.cycle().take_while(|_| !done.load(Relaxed)) {
        peer.poll(None, |from, lane, _| {
            peer.send(from, lane, &BYTES[..load.reply_bytes]);
            Ok(())
        });
        peer.flush();
    }
}

/// Returns how many requests it made. `ready` counts the answers that no thread has followed up.
fn ask(node: &Transport, load: Load, ready: &AtomicUsize, done: &AtomicBool) -> usize {
    let mut requests = 0;
    while !done.load(Relaxed) {
        let has_work = ready.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1)).is_ok();
        if has_work {
            let began = Instant::now();
            let to = NodeId(rand::rng().random_range(1..=PEERS));
            while began.elapsed() < WORK {}
            node.send(to, Lane::Pages, &BYTES[..load.request_bytes]);
            requests += 1;
        }
        if !load.gathers {
            node.flush();
        } else if has_work {
            continue;
        }
        let had_answer = node.poll(None, |_, _, _| {
            ready.fetch_add(1, Relaxed);
            Ok(())
        });
        if !had_answer {
            node.flush_one();
        }
    }
    requests
}

fn requests_per_second(keys: &Keys, load: Load) -> f64 {
    let start =
        |id| Transport::new(NodeId(id), TcpListener::bind("127.0.0.1:0").unwrap(), keys, drop).unwrap();
    let (node, peers) = (&start(0), &(1..=PEERS).map(start).collect::<Vec<_>>());
    peers.iter().for_each(|peer| node.add_peer(peer.me(), peer.local_address()));
    thread::sleep(SPELL / 4);
    let cores = thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let servers = cores.saturating_sub(WORKERS).clamp(1, peers.len());
    let (ready, done) = (&AtomicUsize::new(load.in_flight), &AtomicBool::new(false));
    thread::scope(|scope| {
        for first in 0..servers {
            scope.spawn(move || serve(peers[first..].iter().step_by(servers), load, done));
        }
        let workers = [(); WORKERS].map(|()| scope.spawn(move || ask(node, load, ready, done)));
        thread::sleep(SPELL);
        done.store(true, Relaxed);
        workers.into_iter().map(|worker| worker.join().unwrap()).sum::<usize>() as f64 / SPELL.as_secs_f64()
    })
}

fn main() {
    let keys = Keys::generate();
    for (request_bytes, reply_bytes) in [(400, 400), (32, 4096), (4096, 4096)] {
        for in_flight in [20, 100, 400] {
            let [at_once, gathered] = [false, true].map(|gathers| {
                requests_per_second(&keys, Load { in_flight, request_bytes, reply_bytes, gathers }) / 1e6
            });
            println!(
                "{request_bytes:4} B out, {reply_bytes:4} B back, {in_flight:3} in flight: \
                 {at_once:.2} M/s written at once, {gathered:.2} M/s gathered"
            );
        }
    }
}
