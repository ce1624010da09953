//! The floors, by bare TCP on loopback: a round trip between two threads that poll, a stream, and the copy of a file.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::cores::pin_thread;
use crate::figures::median;

/// What a request, an interrupt or an acknowledgment weighs.
pub const SMALL_BYTES: usize = 64;
const COPY_BUFFER_BYTES: usize = 1 << 20;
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
    let pin = |back: usize| {
        let first = nodes.saturating_sub(back) * cores_each;
        pin_thread(first..first + cores_each.min(1))
    };
    thread::scope(|scope| {
        scope.spawn(|| pin(1).and_then(|()| answer(far, reply_bytes)));
        let asker = scope.spawn(|| pin(2).and_then(|()| ask(near, reply_bytes)));
        Ok(asker.join().expect("the asker does not panic")?)
    })
}

/// The seconds that it takes to send a file through a socket into another, and to sync that.
pub fn copy_seconds(from: &Path, to: &Path) -> Result<f64> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let (mut source, mut near) = (File::open(from)?, TcpStream::connect(listener.local_addr()?)?);
    let (mut far, mut sink) = (listener.accept()?.0, File::create(to)?);
    let began = Instant::now();
    let sender = thread::spawn(move || copy(&mut source, &mut near));
    copy(&mut far, &mut sink)?;
    sink.sync_all()?;
    sender.join().expect("the sender does not panic")?;
    Ok(began.elapsed().as_secs_f64())
}

/// The seconds that it takes to send so many bytes through a socket.
pub fn stream_seconds(bytes: u64) -> Result<f64> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let mut near = TcpStream::connect(listener.local_addr()?)?;
    let (mut far, began) = (listener.accept()?.0, Instant::now());
    let sender = thread::spawn(move || copy(&mut io::repeat(1).take(bytes), &mut near));
    copy(&mut far, &mut io::sink())?;
    sender.join().expect("the sender does not panic")?;
    Ok(began.elapsed().as_secs_f64())
}

/// `io::copy` would move 8 KiB at a time from a socket, which makes a floor that is easy to beat.
fn copy(from: &mut impl Read, to: &mut impl Write) -> io::Result<()> {
    let mut buffer = vec![0; COPY_BUFFER_BYTES];
    while let count @ 1.. = from.read(&mut buffer)? {
        to.write_all(&buffer[..count])?;
    }
    Ok(())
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
