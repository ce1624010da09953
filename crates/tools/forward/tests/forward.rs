//! Forwarded connections behave like direct ones, whatever happens to the frames between.

mod guest;

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::{Duration, Instant};

use guest::{COUNT, DEADLINE, ECHO, Guest, RESET, UNUSED};
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use spanvm_forward::{Forward, ForwardError, Forwarder};

fn wait_until(what: &str, condition: impl Fn() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < DEADLINE, "timed out waiting until {what}");
        thread::sleep(Duration::from_millis(1));
    }
}

/// Sends, half-closes, and expects everything back and then the end. Starts to read after `delay`.
fn check_echo(mut stream: &TcpStream, bytes: usize, delay: Duration) {
    let (mut sent, mut echoed) = (vec![0; bytes], Vec::new());
    StdRng::seed_from_u64(bytes as u64).fill_bytes(&mut sent);
    thread::scope(|scope| {
        let (mut writer, sent) = (stream, &sent);
        scope.spawn(move || writer.write_all(sent).and_then(|()| writer.shutdown(Shutdown::Write)).unwrap());
        thread::sleep(delay);
        stream.read_to_end(&mut echoed).unwrap();
    });
    assert!(echoed == sent, "{} of {bytes} bytes came back, or wrong ones", echoed.len());
}

fn check_echoes(guest: &Guest, connections: usize, bytes: usize) {
    let streams: Vec<_> = (0..connections).map(|_| guest.connect(ECHO)).collect();
    thread::scope(|scope| {
        for (index, stream) in streams.iter().enumerate() {
            scope.spawn(move || check_echo(stream, bytes + index, Duration::ZERO));
        }
    });
}

fn expect_reset(mut stream: TcpStream) {
    assert_eq!(stream.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
}

#[test]
fn long_stream_comes_back_whole_after_the_host_half_closes() {
    check_echoes(&Guest::start(false), 1, 20 << 20);
}

#[test]
fn many_connections_run_at_once_and_all_close() {
    let guest = Guest::start(false);
    check_echoes(&guest, 200, 20_000);
    wait_until("the guest's side has closed", || guest.control.open_connections.load(SeqCst) == 0);
}

#[test]
fn host_can_send_after_the_guest_half_closes() {
    let guest = Guest::start(false);
    let mut stream = guest.connect(COUNT);
    assert_eq!(stream.read(&mut [0]).unwrap(), 0);
    stream.write_all(&vec![1; 1 << 20]).unwrap();
    drop(stream);
    wait_until("the guest has read it all", || guest.control.counted_bytes.load(SeqCst) == 1 << 20);
}

#[test]
fn lost_repeated_reordered_and_damaged_frames_change_nothing() {
    let guest = Guest::start(false);
    guest.control.harm_percent.store(2, SeqCst);
    check_echoes(&guest, 16, 150_000);
}

#[test]
fn connections_live_through_a_freeze_of_a_minute() {
    let guest = Guest::start(false);
    let mut idle = guest.connect(ECHO);
    idle.write_all(b"?").and_then(|()| idle.read_exact(&mut [0])).unwrap();
    let mut busy = guest.connect(ECHO);
    busy.write_all(b"?").and_then(|()| busy.read_exact(&mut [0])).unwrap();
    guest.control.frozen.store(true, SeqCst);
    let new = guest.connect(ECHO);
    thread::scope(|scope| {
        scope.spawn(|| check_echo(&busy, 1 << 20, Duration::ZERO));
        scope.spawn(|| check_echo(&new, 1 << 20, Duration::ZERO));
        thread::sleep(Duration::from_secs(62));
        guest.control.frozen.store(false, SeqCst);
    });
    check_echo(&idle, 1000, Duration::ZERO);
}

#[test]
fn caller_waits_for_a_guest_that_is_still_booting() {
    let guest = Guest::start(true);
    thread::scope(|scope| {
        scope.spawn(|| check_echoes(&guest, 3, 0));
        thread::sleep(Duration::from_secs(2));
        guest.control.frozen.store(false, SeqCst);
    });
}

#[test]
fn slow_reader_gets_the_last_bytes_and_holds_up_nobody() {
    let guest = Guest::start(false);
    // One of these sizes leaves the guest's last bytes in the gateway when the host's buffers are full.
    thread::scope(|scope| {
        for step in 1..=48 {
            let stream = guest.connect(ECHO);
            scope.spawn(move || check_echo(&stream, step * 100_000, Duration::from_secs(12)));
        }
        check_echoes(&guest, 1, 1000);
    });
}

#[test]
fn resets_cross_in_both_directions() {
    let guest = Guest::start(false);
    expect_reset(guest.connect(UNUSED));
    let mut stream = guest.connect(RESET);
    stream.write_all(b"?").unwrap();
    expect_reset(stream);

    let mut stream = guest.connect(ECHO);
    stream.write_all(b"?").and_then(|()| stream.peek(&mut [0])).unwrap();
    drop(stream);
    wait_until("the guest's side has closed", || guest.control.open_connections.load(SeqCst) == 0);
}

#[test]
fn stopping_resets_what_the_guest_had_not_closed() {
    let guest = Guest::start(false);
    let mut stream = guest.connect(ECHO);
    stream.write_all(b"?").and_then(|()| stream.read_exact(&mut [0])).unwrap();
    drop(guest);
    expect_reset(stream);
}

#[test]
fn bad_forwards_are_refused() {
    assert_eq!("2222:22".parse::<Forward>().unwrap(), Forward { host_port: 2222, guest_port: 22 });
    for text in ["", "22", "22:", "a:1", "1:0", "70000:1", "1:2:3"] {
        assert!(text.parse::<Forward>().is_err(), "{text}");
    }
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let forward = Forward { host_port: taken.local_addr().unwrap().port(), guest_port: 22 };
    assert!(matches!(Forwarder::start(&[forward], |_| {}), Err(ForwardError::Listen(..))));
}
