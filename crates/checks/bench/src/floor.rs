//! The floor: a bare TCP round trip on loopback, between two threads that poll.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::figures::median;

/// What a request, an interrupt or an acknowledgment weighs.
pub const SMALL_BYTES: usize = 64;
const SPELL: Duration = Duration::from_secs(1);

/// The median time from a small request to the end of its reply, in microseconds. The two threads run on the first
/// cores of the last two of `nodes` nodes that have `cores_each`, or anywhere if that is 0.
pub fn round_trip_us(reply_bytes: usize, nodes: usize, cores_each: usize) -> Result<f64> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let near = TcpStream::connect(listener.local_addr()?)?;
    let (far, _) = listener.accept()?;
    for socket in [&near, &far] {
        socket.set_nodelay(true)?;
        socket.set_nonblocking(true)?;
    }
    let pin =
        |back: usize| if cores_each == 0 { Ok(()) } else { pin_to(nodes.saturating_sub(back) * cores_each) };
    thread::scope(|scope| {
        scope.spawn(|| pin(1).and_then(|()| answer(far, reply_bytes)));
        let asker = scope.spawn(|| pin(2).and_then(|()| ask(near, reply_bytes)));
        Ok(asker.join().expect("the asker does not panic")?)
    })
}

fn pin_to(index: usize) -> io::Result<()> {
    let (usable, mut chosen) = (sched_getaffinity(None)?, CpuSet::new());
    let core = (0..CpuSet::MAX_CPU).filter(|&core| usable.is_set(core)).nth(index);
    chosen.set(core.ok_or_else(|| io::Error::other("there are too few cores"))?);
    Ok(sched_setaffinity(None, &chosen)?)
}

fn ask(mut socket: TcpStream, reply_bytes: usize) -> io::Result<f64> {
    let (start, mut reply, mut times) = (Instant::now(), vec![0; reply_bytes], Vec::new());
    while start.elapsed() < SPELL {
        let before = Instant::now();
        socket.write_all(&[1; SMALL_BYTES])?;
        poll_for(&mut socket, &mut reply)?;
        times.push(before.elapsed().as_secs_f64() * 1e6);
    }
    Ok(median(times))
}

/// Ends with an error, when the other side hangs up.
fn answer(mut socket: TcpStream, reply_bytes: usize) -> io::Result<()> {
    let reply = vec![2; reply_bytes];
    loop {
        poll_for(&mut socket, &mut [0; SMALL_BYTES])?;
        socket.write_all(&reply)?;
    }
}

fn poll_for(socket: &mut TcpStream, mut rest: &mut [u8]) -> io::Result<()> {
    while !rest.is_empty() {
        match socket.read(rest) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(count) => rest = &mut rest[count..],
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}
