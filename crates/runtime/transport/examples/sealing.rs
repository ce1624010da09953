//! Measures our record layer against that of rustls, with the same cipher, in memory and across loopback.
//!
//! rustls has the best case: its unbuffered interface, no lock, and no copy of what it opens. One thread plays both
//! ends and the two layers take turns, so that a busy machine slows both alike.
//!
//! `cargo run --release -p spanvm-transport --example sealing`

#![allow(dead_code, reason = "three private modules are borrowed whole")]

#[path = "../src/keys.rs"]
mod keys;
#[path = "../src/knock.rs"]
mod knock;
#[path = "../src/record.rs"]
mod record;

use std::collections::VecDeque;
use std::hint::black_box;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use rustls::client::UnbufferedClientConnection as Client;
use rustls::server::UnbufferedServerConnection as Server;
use rustls::unbuffered::{ConnectionState, UnbufferedStatus};
use spanvm_transport::ConnectionError;

const TURNS: usize = 20_000;
/// What TLS 1.3 adds to a record's content.
const OVERHEAD_BYTES: usize = 22;

/// What is written to it can then be read from it.
trait Wire: Read + Write {}

impl<T: Read + Write> Wire for T {}

type Layer = Box<dyn FnMut(&mut dyn Wire, &[u8], usize)>;

struct Loopback(TcpStream, TcpStream);

impl Write for Loopback {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

impl Read for Loopback {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        self.1.read(buffer)
    }
}

/// Takes one step of a handshake, and says how many incoming bytes it has finished with.
fn step<Side>(status: UnbufferedStatus<Side>, outgoing: &mut Vec<u8>) -> usize {
    match status.state.unwrap() {
        ConnectionState::EncodeTlsData(mut data) => {
            let mut buffer = [0; 4096];
            let length = data.encode(&mut buffer).unwrap();
            outgoing.extend(&buffer[..length]);
        }
        ConnectionState::TransmitTlsData(data) => data.done(),
        _ => {}
    }
    status.discard
}

fn shake_hands() -> (Client, Server) {
    let keys = keys::Keys::generate();
    let mut client = Client::new(keys.client, keys::SERVER_NAME.try_into().unwrap()).unwrap();
    let (mut server, mut up, mut down) = (Server::new(keys.server).unwrap(), Vec::new(), Vec::new());
    for _ in 0..32 {
        let used = step(client.process_tls_records(&mut down), &mut up);
        down.drain(..used);
        let used = step(server.process_tls_records(&mut up), &mut down);
        up.drain(..used);
    }
    (client, server)
}

/// Sends a record's content so many times in one write, and opens them all.
fn ours() -> impl FnMut(&mut dyn Wire, &[u8], usize) {
    let (client, server) = shake_hands();
    let (_, mut writer) = record::take_over(client.dangerous_into_kernel_connection().unwrap());
    let (mut reader, _) = record::take_over(server.dangerous_into_kernel_connection().unwrap());
    move |wire, content, mut count| {
        (0..count).for_each(|_| _ = writer.seal(|out| out.extend_from_slice(content)));
        writer.write_to(&mut *wire).unwrap();
        while count > 0 {
            reader.read_from(&mut *wire).unwrap();
            while let Some(range) = reader.open().unwrap() {
                assert_eq!(black_box(reader.content(range)).len(), content.len());
                count -= 1;
            }
        }
    }
}

fn theirs() -> impl FnMut(&mut dyn Wire, &[u8], usize) {
    let (mut client, mut server) = shake_hands();
    let (mut sealed, mut received) = (vec![0; record::BATCH_BYTES], vec![0; record::BATCH_BYTES]);
    move |wire, content, count| {
        let bytes = content.len() + OVERHEAD_BYTES;
        for out in sealed.chunks_mut(bytes).take(count) {
            let Ok(ConnectionState::WriteTraffic(mut state)) = client.process_tls_records(&mut []).state
            else {
                panic!()
            };
            state.encrypt(content, out).unwrap();
        }
        wire.write_all(&sealed[..count * bytes]).unwrap();
        wire.read_exact(&mut received[..count * bytes]).unwrap();
        for record in received.chunks_mut(bytes).take(count) {
            let Ok(ConnectionState::ReadTraffic(mut state)) = server.process_tls_records(record).state else {
                panic!()
            };
            assert_eq!(black_box(state.next_record().unwrap().unwrap().payload).len(), content.len());
        }
    }
}

fn main() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    near.set_nodelay(true).unwrap();
    let (mut loopback, mut memory) = (Loopback(near, listener.accept().unwrap().0), VecDeque::new());
    let mut layers: [Layer; 2] = [Box::new(ours()), Box::new(theirs())];
    for (name, wire) in [("in memory", &mut memory as &mut dyn Wire), ("over loopback", &mut loopback)] {
        for (bytes, count) in [(86, 1), (4118, 1), (record::MAX_CONTENT_BYTES, 3)] {
            let (content, mut times) = (vec![1; bytes], [Vec::new(), Vec::new()]);
            for turn in 0..2 * TURNS {
                let start = Instant::now();
                layers[turn % 2](wire, &content, count);
                times[turn % 2].push(start.elapsed());
            }
            let [ours, theirs]: [Duration; 2] =
                times.map(|mut times| *times.select_nth_unstable(TURNS / 2).1);
            println!("{count} x {bytes} bytes {name}: ours {ours:.2?}, rustls {theirs:.2?}");
        }
    }
}
