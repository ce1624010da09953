//! A caller that is wrong or hostile is refused and logged, learns nothing, and stalls nobody.

mod common;

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Once};
use std::thread;
use std::time::Duration;

use common::proxy::{Harm, Proxy};
use common::{DEADLINE, Node, greet, settle, transport, wait_until};
use parking_lot::Mutex;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use spanvm_transport::{ConnectionError, Keys, MAX_FRAME_BYTES, VERSION, connect_client, identify};
use spanvm_units::{Lane, NodeId};

static LOG: Mutex<String> = Mutex::new(String::new());

struct LogWriter;

impl Write for LogWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        LOG.lock().push_str(&String::from_utf8_lossy(bytes));
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn expect_log(words: &[&str]) {
    let is_logged = || LOG.lock().lines().any(|line| words.iter().all(|word| line.contains(word)));
    wait_until(&format!("the log has {words:?}"), is_logged);
}

/// Runs an attack on node 1, whose lanes to node 2 must work throughout.
fn attack(run: impl FnOnce(&Node, &Keys)) {
    static CAPTURE: Once = Once::new();
    CAPTURE.call_once(|| tracing_subscriber::fmt().with_writer(|| LogWriter).init());
    let keys = Keys::generate();
    let (victim, peer) = (Node::start(1, &keys), Node::start(2, &keys));
    peer.add(&victim);
    greet(&victim, &peer);
    run(&victim, &keys);
    greet(&victim, &peer);
    settle(&victim, &peer);
}

/// Waits for the node to hang up, and to log why.
fn expect_refusal(mut socket: &TcpStream, reason: &str) {
    socket.set_read_timeout(Some(DEADLINE)).unwrap();
    let ending = socket.read_to_end(&mut Vec::new()).map_err(|error| error.kind());
    assert_ne!(ending, Err(io::ErrorKind::WouldBlock));
    expect_log(&[&socket.local_addr().unwrap().to_string(), reason]);
}

/// A stock TLS client, which trusts the cluster's certificate and proves that it holds `own`.
fn tls(address: SocketAddr, cluster: &Keys, own: Option<&Keys>) -> StreamOwned<ClientConnection, TcpStream> {
    let identity = |keys: &Keys| {
        let file = tempfile::NamedTempFile::new().unwrap();
        keys.save(file.path()).unwrap();
        let pair = rcgen::KeyPair::from_pem(&std::fs::read_to_string(file.path()).unwrap()).unwrap();
        let certificate =
            rcgen::CertificateParams::new(["spanvm".into()]).unwrap().self_signed(&pair).unwrap();
        (certificate.der().clone(), rustls::pki_types::PrivateKeyDer::Pkcs8(pair.serialize_der().into()))
    };
    let mut roots = RootCertStore::empty();
    roots.add(identity(cluster).0).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions().unwrap();
    let builder = builder.with_root_certificates(roots);
    let config = match own.map(identity) {
        Some((certificate, key)) => builder.with_client_auth_cert(vec![certificate], key).unwrap(),
        None => builder.with_no_client_auth(),
    };
    let connection = ClientConnection::new(Arc::new(config), "spanvm".try_into().unwrap()).unwrap();
    let socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(DEADLINE)).unwrap();
    StreamOwned::new(connection, socket)
}

fn hello(version: u32, rest: &[u8]) -> Vec<u8> {
    [&version.to_le_bytes(), rest].concat()
}

fn client_hello(version: u32) -> Vec<u8> {
    hello(version, &[1])
}

/// Offers node 1 the urgent lane from node `from`.
fn lane_hello(from: u8) -> Vec<u8> {
    hello(VERSION, &[2, from, 1, 0, 1, 0])
}

fn segment(offset: u64, received: u64, data: &[u8]) -> Vec<u8> {
    [&offset.to_le_bytes()[..], &received.to_le_bytes(), &[0], data].concat()
}

#[test]
fn stock_tls_client_understands_our_records_and_key_updates() {
    attack(|victim, keys| {
        let mut stream = tls(victim.address(), keys, Some(keys));
        stream.sock.set_nodelay(true).unwrap();
        stream.write_all(&client_hello(VERSION)).and_then(|()| stream.read_exact(&mut [0; 6])).unwrap();
        // The node echoes each record as one, so it updates its key on the way.
        for round in 0..70u8 {
            (0..1000).for_each(|_| stream.write_all(&[round]).unwrap());
            let mut echoed = [0; 1000];
            stream.read_exact(&mut echoed).unwrap();
            assert_eq!(echoed, [round; 1000]);
        }
    });
}

#[test]
fn wrong_key_is_refused_at_both_ends() {
    attack(|victim, keys| {
        let other = Keys::generate();
        assert!(matches!(identify(victim.address(), &other), Err(ConnectionError::WrongKey)));
        assert!(matches!(connect_client(victim.address(), &other, DEADLINE), Err(ConnectionError::WrongKey)));
        for own in [Some(&other), None] {
            let mut stream = tls(victim.address(), keys, own);
            stream.write_all(&lane_hello(2)).ok();
            assert!(stream.read(&mut [0]).is_err());
            expect_refusal(&stream.sock, "cluster's key");
        }

        let impostor = Node::start(7, &other);
        impostor.add(victim);
        victim.add(&impostor);
        greet(victim, &impostor);
        expect_log(&["peer=7", "cluster's key"]);
        assert_eq!(impostor.transport.last_heard(victim.id()), None);
        assert_eq!(victim.transport.last_heard(impostor.id()), None);
    });
}

#[test]
fn wrong_version_is_refused_and_told_ours() {
    attack(|victim, keys| {
        let (mut stream, mut version) = (tls(victim.address(), keys, Some(keys)), [0; 4]);
        stream.write_all(&client_hello(0x99)).and_then(|()| stream.read_exact(&mut version)).unwrap();
        assert_eq!(version, VERSION.to_le_bytes());
        expect_refusal(&stream.sock, "version 153 ");
    });
}

#[test]
fn junk_in_place_of_a_handshake_is_refused() {
    attack(|victim, _| {
        let cases: [(&[u8], _); 5] = [
            (b"GET / HTTP/1.1\r\n\r\n", "not TLS"),
            (&[22, 3, 3, 255, 255], "oversized record"),
            (&[22, 3, 3, 63, 0], "oversized handshake"),
            (&[22, 3, 3, 0, 5, 1, 0, 0, 1, 0], "handshake failed"),
            (&[22, 3, 3, 0, 50, 1], "closed"),
        ];
        for (junk, reason) in cases {
            let mut socket = TcpStream::connect(victim.address()).unwrap();
            socket.write_all(junk).unwrap();
            socket.shutdown(Shutdown::Write).ok();
            expect_refusal(&socket, reason);
        }
    });
}

#[test]
fn junk_from_a_holder_of_the_key_is_refused() {
    attack(|victim, keys| {
        let oversized = (MAX_FRAME_BYTES as u32 + 1).to_le_bytes();
        let cases = [
            (vec![1, 2, 3], "malformed segment"),
            (segment(0, 0, &oversized), "oversized frame"),
            (segment(5, 0, b"x"), "skipped"),
            (segment(0, 5, b""), "never sent"),
        ];
        for (from, (junk, reason)) in (10..).zip(cases) {
            let mut stream = tls(victim.address(), keys, Some(keys));
            stream.write_all(&lane_hello(from)).and_then(|()| stream.read_exact(&mut [0; 6])).unwrap();
            stream.write_all(&junk).unwrap();
            assert!(stream.read(&mut [0]).is_err());
            expect_log(&[&format!("peer={from}"), reason]);
            assert_eq!(victim.received(NodeId(from.into()), Lane::Urgent), 0);
        }
        let mut stream = tls(victim.address(), keys, Some(keys));
        stream.write_all(&hello(VERSION, &[77])).unwrap();
        expect_refusal(&stream.sock, "malformed hello");
    });
}

#[test]
fn slow_and_flooding_strangers_keep_nobody_out() {
    attack(|victim, keys| {
        let connect = || TcpStream::connect(victim.address()).unwrap();
        let idlers: Vec<_> = (0..2500).map(|_| connect()).collect();
        let done = AtomicBool::new(false);
        thread::scope(|scope| {
            scope.spawn(|| {
                for _ in (0..5000).take_while(|_| !done.load(Ordering::Relaxed)) {
                    connect().write_all(&[0x55; 1000]).ok();
                }
            });
            let newcomer = Node::start(3, keys);
            newcomer.add(victim);
            greet(victim, &newcomer);
            settle(victim, &newcomer);
            assert_eq!(identify(victim.address(), keys).unwrap(), victim.id());
            done.store(true, Ordering::Relaxed);
        });
        let mut trickler = connect();
        trickler.write_all(&[22, 3, 3, 16, 0]).unwrap();
        while trickler.write_all(&[1]).is_ok() {
            thread::sleep(Duration::from_millis(100));
        }
        idlers.iter().for_each(|mut idler| assert_eq!(idler.read(&mut [0]).unwrap_or(0), 0));
        expect_log(&["did not answer in time"]);
        expect_log(&["refused more connections"]);
    });
}

#[test]
fn eavesdropper_sees_no_frame() {
    let keys = Keys::generate();
    let (a, b) = (transport(1, &keys), transport(2, &keys));
    let proxy = Proxy::start(b.local_address(), Harm::None);
    a.add_peer(b.me(), proxy.address);
    a.send(b.me(), Lane::Pages, &b"GATTACA".repeat(1000));
    wait_until("the frame has arrived", || b.poll(None, |_, _, _| Ok(())));
    let overheard = proxy.control.overheard.lock();
    assert!(overheard.len() > 7000 && !overheard.windows(7).any(|window| window == b"GATTACA"));
}

/// Takes a call, and its first record.
fn answer(listener: &TcpListener) -> (TcpStream, Vec<u8>) {
    let (mut socket, mut first) = (listener.accept().unwrap().0, vec![0; 8192]);
    let length = socket.read(&mut first).unwrap();
    (socket, first[..length].to_vec())
}

/// Says a first record, and waits until the node has answered that.
fn call(victim: &Node, first: &[u8]) -> TcpStream {
    let mut socket = TcpStream::connect(victim.address()).unwrap();
    socket.write_all(first).and_then(|()| socket.peek(&mut [0])).unwrap();
    socket
}

/// A holder of the key must get in, although a whole flood comes within its first round trip. The flood is given its record.
fn outlast(victim: &Node, keys: &Keys, flood: impl FnOnce(&[u8]) -> Vec<TcpStream>) {
    let relay = TcpListener::bind("127.0.0.1:0").unwrap();
    thread::scope(|scope| {
        let caller = scope.spawn(|| connect_client(relay.local_addr().unwrap(), keys, DEADLINE).map(drop));
        let (near, first) = answer(&relay);
        let far = call(victim, &first);
        let _flood = flood(&first);
        for (mut from, mut to) in
            [(&near, &far), (&far, &near)].map(|(a, b)| (a.try_clone().unwrap(), b.try_clone().unwrap()))
        {
            scope.spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
        }
        caller.join().unwrap().unwrap();
    });
}

#[test]
fn far_holder_of_the_key_outlasts_a_flood_that_repeats_its_first_record() {
    attack(|victim, keys| outlast(victim, keys, |first| (0..2100).map(|_| call(victim, first)).collect()));
}

/// Whoever takes the port of a node that is down is called again and again, and needs to overhear nothing.
#[test]
fn knocks_that_a_stranger_has_collected_serve_for_one_flood_only() {
    attack(|victim, keys| {
        let squatter = TcpListener::bind("127.0.0.1:0").unwrap();
        let records: Vec<_> = thread::scope(|scope| {
            scope.spawn(|| (0..2100).for_each(|_| _ = identify(squatter.local_addr().unwrap(), keys)));
            (0..2100).map(|_| answer(&squatter).1).collect()
        });
        records.iter().for_each(|first| drop(call(victim, first)));
        outlast(victim, keys, |_| records.iter().map(|first| call(victim, first)).collect());
    });
}
