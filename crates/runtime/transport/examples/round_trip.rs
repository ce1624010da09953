//! Measures a lane against bare TCP, on loopback, between two threads that poll.
//!
//! `cargo run --release -p spanvm-transport --example round_trip`

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use spanvm_transport::{Keys, Transport};
use spanvm_units::{Lane, NodeId};

const REQUEST: [u8; 64] = [1; 64];
const REPLY: [u8; 4096] = [2; 4096];
const SPELL: Duration = Duration::from_millis(500);

/// The median time of `step`, while another thread repeats `serve`.
fn median(mut step: impl FnMut(), mut serve: impl FnMut() + Send) -> Duration {
    let (done, mut times) = (AtomicBool::new(false), Vec::new());
    thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Ordering::Relaxed) {
                serve();
            }
        });
        step();
        let start = Instant::now();
        while start.elapsed() < SPELL {
            let before = Instant::now();
            step();
            times.push(before.elapsed());
        }
        done.store(true, Ordering::Relaxed);
    });
    times.sort();
    times[times.len() / 2]
}

fn bare(batch: usize) -> Duration {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (far, _) = listener.accept().unwrap();
    for socket in [&near, &far] {
        socket.set_nodelay(true).and_then(|()| socket.set_nonblocking(true)).unwrap();
    }
    let read = |mut socket: &TcpStream, buffer: &mut [u8]| match socket.read(buffer) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
        result => result.unwrap(),
    };
    let (requests, replies) = (REQUEST.repeat(batch), REPLY.repeat(batch));
    let (mut near_buffer, mut far_buffer) = (replies.clone(), requests.clone());
    let ask = || {
        (&near).write_all(&requests).unwrap();
        let mut bytes = 0;
        while bytes < replies.len() {
            bytes += read(&near, &mut near_buffer[bytes..]);
        }
    };
    median(ask, || {
        let count = read(&far, &mut far_buffer) / REQUEST.len();
        (&far).write_all(&replies[..count * REPLY.len()]).unwrap();
    })
}

fn lane([near, far]: &[Transport; 2], batch: usize, reply: &[u8], wait: Option<Duration>) -> Duration {
    let ask = || {
        (0..batch).for_each(|_| _ = near.send(far.me(), Lane::Pages, &REQUEST));
        near.flush();
        let mut replies = 0;
        while replies < batch {
            near.poll(wait, |_, _, _| {
                replies += 1;
                Ok(())
            });
        }
    };
    median(ask, || {
        far.poll(wait, |from, lane, _| {
            far.send(from, lane, reply);
            Ok(())
        });
        far.flush();
    })
}

fn main() {
    let keys = Keys::generate();
    let start = |id| Transport::new(NodeId(id), TcpListener::bind("127.0.0.1:0").unwrap(), &keys, drop);
    let connect = |added| {
        let pair = [1, 2].map(|id| start(id).unwrap().with_added_round_trip(added));
        pair[0].add_peer(pair[1].me(), pair[1].local_address());
        pair
    };
    let (pair, delayed) = (connect(Duration::ZERO), connect(Duration::from_micros(50)));
    for batch in [1, 16] {
        let (bare, lane) = (bare(batch), lane(&pair, batch, &REPLY, None));
        println!("{batch:2} x (64 B, then 4 KiB back): bare TCP {bare:.1?}, lane {lane:.1?}");
    }
    println!("one, between threads that sleep: {:.1?}", lane(&pair, 1, &REPLY, Some(SPELL / 10)));
    for (wait, threads) in [(None, "poll"), (Some(SPELL / 10), "sleep")] {
        println!("50 µs added, between threads that {threads}: {:.1?}", lane(&delayed, 1, &REPLY, wait));
    }
    let bulk = vec![3; 1 << 20];
    let rate = (8 * bulk.len()) as f64 / lane(&pair, 8, &bulk, None).as_secs_f64();
    println!("frames of 1 MiB: {:.0} MB/s", rate / 1e6);
    let nap = || _ = pair[0].poll(Some(Duration::from_micros(100)), |_, _, _| Ok(()));
    println!("a sleep of 100 µs: {:.1?}", median(nap, || thread::sleep(SPELL)));
}
