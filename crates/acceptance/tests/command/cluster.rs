//! Nodes that were started by hand, and strangers who call them.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use rustls::pki_types::PrivateKeyDer;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use spanvm_acceptance::{Process, Sandbox, Signal, program, signal};

use crate::{ENDLESS, LIMIT, assert_progress_is_whole, blank_disk, noise, protected_on, refused, succeed};
use crate::{toy, wait_until};

struct Cluster {
    nodes: Vec<Process>,
    addresses: Vec<String>,
}

impl Cluster {
    fn new(sandbox: &Sandbox) -> Self {
        succeed(sandbox, Command::new(program("spanvm")).args(["keygen", "keys"]));
        Self { nodes: Vec::new(), addresses: Vec::new() }
    }

    fn of_three(sandbox: &Sandbox) -> Self {
        let mut cluster = Self::new(sandbox);
        (0..3).for_each(|_| cluster.add(sandbox, "--node-memory 128M"));
        cluster
    }

    fn add(&mut self, sandbox: &Sandbox, flags: &str) {
        let folder = sandbox.path(&format!("server{}", self.nodes.len()));
        let mut command = Command::new(program("spanvm"));
        command.args("node --listen 127.0.0.1:0 --keys keys --state".split(' ')).arg(&folder);
        self.nodes.push(sandbox.start(command.args(flags.split_whitespace())));
        let note = wait_until("the node listens", || fs::read(folder.join("node.json")).ok());
        let note: serde_json::Value = serde_json::from_slice(&note).unwrap();
        self.addresses.push(note["address"].as_str().unwrap().to_owned());
    }

    fn flags(&self) -> String {
        format!("--cluster {} --keys keys", self.addresses.join(","))
    }
}

#[test]
fn cluster_runs_one_guest_after_another_and_keeps_the_disk() {
    let sandbox = Sandbox::new();
    let cluster = Cluster::of_three(&sandbox);
    blank_disk(&sandbox);
    let flags = format!("{} --cpus 6 --disk data.img", cluster.flags());
    for program in ["test=disk rounds=3", "test=disk verify=3", "test=counter rounds=50"] {
        let finished = succeed(&sandbox, &mut toy(&sandbox, &flags, program));
        assert!(finished.last_line().contains("cpus=6") && finished.stderr.is_empty(), "{finished}");
    }
    assert_eq!(sandbox.processes().len(), 3);
}

#[test]
fn cluster_refuses_what_it_cannot_run_and_stays_idle() {
    let sandbox = Sandbox::new();
    let cluster = Cluster::of_three(&sandbox);
    let first = &cluster.addresses[0];
    succeed(&sandbox, Command::new(program("spanvm")).args(["keygen", "other"]));
    refused(&sandbox, &mut crate::linux(&sandbox, &format!("{} --memory 1G", cluster.flags())), "parity");
    for (flags, words) in [
        (format!("--cluster {first},{first} --keys keys"), "twice"),
        (format!("--cluster {first},127.0.0.1:1 --keys keys"), "cannot reach a node at 127.0.0.1:1"),
        (format!("--cluster {first} --keys other"), "this cluster's key"),
        (format!("--cluster {first} --keys absent"), "keygen"),
    ] {
        refused(&sandbox, &mut toy(&sandbox, &flags, "test=hello"), words);
    }
    succeed(&sandbox, &mut toy(&sandbox, &cluster.flags(), "test=hello"));
}

#[test]
fn strangers_are_refused_and_logged_while_the_guest_runs_on() {
    let sandbox = Sandbox::new();
    let cluster = Cluster::of_three(&sandbox);
    let mut run = sandbox.start(&mut toy(&sandbox, &cluster.flags(), ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    let (target, members) = (&cluster.addresses[0], protected_on(&sandbox, 3));
    let log = sandbox.path("server0/node.log");
    let logged =
        |words| wait_until(words, || fs::read_to_string(&log).unwrap().contains(words).then_some(()));

    for (junk, words) in
        [(&noise(9000)[1..], "not TLS"), (&[22, 3, 3, 255, 255], "oversized"), (&[22, 3], "closed")]
    {
        let _ = TcpStream::connect(target).unwrap().write_all(junk);
        logged(words);
    }
    say_with_key(&sandbox, target, &[&[99, 0, 1]]);
    logged("version 99");
    say_with_key(&sandbox, target, &[CLIENT_HELLO, &[255; 4]]);
    logged("too long");
    say_with_key(&sandbox, target, &[CLIENT_HELLO, &[2, 0, 0, 0, 99, 99]]);
    logged("not a message");
    succeed(&sandbox, Command::new(program("spanvm")).args(["keygen", "other"]));
    let mut status = Command::new(program("spanvm"));
    refused(&sandbox, status.args(["status", "--cluster", target, "--keys", "other"]), "this cluster's key");
    logged("key");
    let mut rival = Command::new(program("spanvm"));
    rival.args("run --state rival".split(' ')).args(toy(&sandbox, &cluster.flags(), "").get_args().skip(3));
    refused(&sandbox, &mut rival, "busy");

    let later = run.stdout().lines().count() + 20;
    run.wait_for(&format!("progress {later} "), LIMIT);
    assert!(
        protected_on(&sandbox, 3).iter().map(|node| &node["id"]).eq(members.iter().map(|node| &node["id"]))
    );
    signal(run.id(), Signal::TERM);
    assert_progress_is_whole(&run.finish(LIMIT).stdout);
}

#[test]
fn route_leads_a_link_through_a_proxy() {
    let sandbox = Sandbox::new();
    let proxies = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let names = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let [via_0, via_1] = proxies.each_ref().map(|proxy| proxy.local_addr().unwrap());
    let [at_0, at_1] = names.map(|name| name.local_addr().unwrap());
    let mut cluster = Cluster::new(&sandbox);
    for (folder, at, route) in
        [("a", at_0, format!("{at_1}={via_1}")), ("b", at_1, format!("{at_0}={via_0}"))]
    {
        let flags = format!("node --listen {at} --route {route} --keys keys --state {folder}");
        cluster.nodes.push(sandbox.start(Command::new(program("spanvm")).args(flags.split(' '))));
        cluster.addresses.push(at.to_string());
        wait_until("the node listens", || sandbox.path(folder).join("node.json").exists().then_some(()));
    }
    let carried = Arc::new(AtomicU64::new(0));
    for (proxy, target) in proxies.into_iter().zip([at_0, at_1]) {
        let carried = carried.clone();
        thread::spawn(move || {
            for caller in proxy.incoming().flatten() {
                let Ok(callee) = TcpStream::connect(target) else { continue };
                carry(caller.try_clone().unwrap(), callee.try_clone().unwrap(), carried.clone());
                carry(callee, caller, carried.clone());
            }
        });
    }
    succeed(&sandbox, &mut toy(&sandbox, &cluster.flags(), "test=memory rounds=2 bytes=256K"));
    wait_until("the pages went through", || (carried.load(Ordering::Relaxed) > 256 << 10).then_some(()));
}

fn carry(mut from: TcpStream, mut to: TcpStream, carried: Arc<AtomicU64>) {
    to.set_nodelay(true).unwrap();
    thread::spawn(move || {
        let mut bytes = [0; 16 << 10];
        while let Ok(count @ 1..) = from.read(&mut bytes) {
            carried.fetch_add(count as u64, Ordering::Relaxed);
            let _ = to.write_all(&bytes[..count]);
        }
        let _ = to.shutdown(Shutdown::Both);
    });
}

const CLIENT_HELLO: &[u8] = &[1, 0, 1];

/// Sends records over stock TLS with the cluster's key, and waits for the node to hang up.
fn say_with_key(sandbox: &Sandbox, address: &str, records: &[&[u8]]) {
    let pair =
        rcgen::KeyPair::from_pem(&fs::read_to_string(sandbox.path("keys/cluster.key")).unwrap()).unwrap();
    let certificate = rcgen::CertificateParams::new(["spanvm".into()]).unwrap().self_signed(&pair).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(certificate.der().clone()).unwrap();
    let key = PrivateKeyDer::Pkcs8(pair.serialize_der().into());
    let config = ClientConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()));
    let config = config.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    let config = config.with_client_auth_cert(vec![certificate.der().clone()], key).unwrap();
    let connection = ClientConnection::new(Arc::new(config), "spanvm".try_into().unwrap()).unwrap();
    let mut stream = StreamOwned::new(connection, TcpStream::connect(address).unwrap());
    stream.sock.set_read_timeout(Some(LIMIT)).unwrap();
    records.iter().for_each(|record| stream.write_all(record).and_then(|()| stream.flush()).unwrap());
    let ending = stream.read_to_end(&mut Vec::new()).map_err(|error| error.kind());
    assert_ne!(ending, Err(io::ErrorKind::WouldBlock));
}
