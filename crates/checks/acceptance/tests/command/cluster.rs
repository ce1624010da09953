//! Nodes that were started by hand, and strangers who call them.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use rustls::pki_types::PrivateKeyDer;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use spanvm_acceptance::{Process, Sandbox, Signal, program, signal};
use spanvm_transport::VERSION;

use crate::members::{assert_flushed_writes_saved, leave_writer};
use crate::{ENDLESS, LIMIT, assert_progress_is_whole, blank_disk, noise, protected_on, refused, succeed};
use crate::{toy, wait_until, with_role};

pub struct Cluster {
    pub nodes: Vec<Process>,
    pub addresses: Vec<String>,
}

impl Cluster {
    pub fn new(sandbox: &Sandbox) -> Self {
        succeed(sandbox, Command::new(program("spanvm")).args(["keygen", "keys"]));
        Self { nodes: Vec::new(), addresses: Vec::new() }
    }

    pub fn of_three(sandbox: &Sandbox) -> Self {
        let mut cluster = Self::new(sandbox);
        (0..3).for_each(|_| cluster.add(sandbox, "127.0.0.1:0", "--node-memory 128M"));
        cluster
    }

    pub fn add(&mut self, sandbox: &Sandbox, listen: &str, flags: &str) {
        let folder = sandbox.path(&format!("server{}", self.nodes.len()));
        let mut command = Command::new(program("spanvm"));
        let _ = fs::remove_file(folder.join("node.json"));
        command.args(["node", "--listen", listen, "--keys", "keys", "--state"]).arg(&folder);
        self.nodes.push(sandbox.start(command.args(flags.split_whitespace())));
        let note = wait_until("the node listens", || fs::read(folder.join("node.json")).ok());
        let note: serde_json::Value = serde_json::from_slice(&note).unwrap();
        self.addresses.push(note["address"].as_str().unwrap().to_owned());
    }

    /// Starts a new node on each address and folder. The old ones have been killed.
    pub fn restart(&mut self, sandbox: &Sandbox) {
        assert!(self.nodes.is_empty());
        for address in std::mem::take(&mut self.addresses) {
            self.add(sandbox, &address, "--node-memory 128M");
        }
    }

    pub fn flags(&self) -> String {
        format!("--cluster {} --keys keys", self.addresses.join(","))
    }
}

#[test]
fn servers_run_one_guest_after_another_and_keep_the_disk() {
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
fn servers_refuse_what_they_cannot_run_and_stay_idle() {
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
fn server_that_could_not_hold_its_share_warns_and_then_refuses_the_guest() {
    let sandbox = Sandbox::new();
    let mut cluster = Cluster::new(&sandbox);
    cluster.add(&sandbox, "127.0.0.1:0", "--server-memory 1G --node-memory 4G");
    let flags = format!("{} --memory 2G", cluster.flags());
    refused(&sandbox, &mut toy(&sandbox, &flags, "test=hello"), "too little memory");
    assert!(fs::read_to_string(sandbox.path("server0/node.log")).unwrap().contains("may run out of memory"));
    succeed(&sandbox, &mut toy(&sandbox, &cluster.flags(), "test=hello"));
}

#[test]
fn node_waits_for_an_address_that_its_last_process_has_not_let_go() {
    let sandbox = Sandbox::new();
    let mut cluster = Cluster::new(&sandbox);
    let dying = TcpListener::bind("127.0.0.3:0").unwrap();
    let address = dying.local_addr().unwrap().to_string();
    thread::spawn(move || {
        thread::sleep(Duration::from_secs(1));
        drop(dying);
    });
    cluster.add(&sandbox, &address, "");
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
    say_with_key(&sandbox, target, &[&client_hello(0x99)]);
    logged("version 153 ");
    say_with_key(&sandbox, target, &[&client_hello(VERSION), &[255; 4]]);
    logged("too long");
    say_with_key(&sandbox, target, &[&client_hello(VERSION), &[2, 0, 0, 0, 99, 99]]);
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

/// Its peers cannot hear the node, and the client still can, so its silence is not what moves the client on.
#[test]
fn client_leaves_a_node_that_is_cut_off_from_its_peers() {
    let sandbox = Sandbox::new();
    let mut cluster = Cluster::new(&sandbox);
    let addresses = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let addresses = addresses.map(|listener| listener.local_addr().unwrap());
    let is_cut = Arc::new(AtomicBool::new(false));
    let route = |peer| format!("--route {peer}={}", proxy(peer, is_cut.clone()));
    cluster.add(
        &sandbox,
        &addresses[0].to_string(),
        &format!("{} {}", route(addresses[1]), route(addresses[2])),
    );
    addresses[1..]
        .iter()
        .for_each(|address| cluster.add(&sandbox, &address.to_string(), &route(addresses[0])));
    let mut run = sandbox.start(&mut toy(&sandbox, &cluster.flags(), ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    assert_eq!(with_role(&protected_on(&sandbox, 3), "devices")["address"], cluster.addresses[0]);

    is_cut.store(true, Ordering::Relaxed);
    wait_until("the client saw the failover", || run.stderr().contains("rolled back").then_some(()));
    run.wait_for(&format!("progress {} ", run.stdout().lines().count() + 50), LIMIT);
    is_cut.store(false, Ordering::Relaxed);
    protected_on(&sandbox, 3);
    signal(run.id(), Signal::TERM);
    assert_progress_is_whole(&run.finish(LIMIT).stdout);
}

#[test]
fn large_cluster_without_a_guest_is_idle_and_not_frozen() {
    let sandbox = Sandbox::new();
    let mut cluster = Cluster::new(&sandbox);
    (0..64).for_each(|_| cluster.add(&sandbox, "127.0.0.1:0", "--node-memory 32M"));
    let mut status = Command::new(program("spanvm"));
    status.arg("status").args(cluster.flags().split(' '));
    let answer = wait_until("every node has answered", || {
        Some(succeed(&sandbox, &mut status)).filter(|answer| answer.stderr.contains("every node is idle"))
    });
    assert_eq!(answer.stdout, "stopped\n");
}

#[test]
fn node_that_slept_through_the_end_of_its_guest_becomes_idle() {
    let sandbox = Sandbox::new();
    let cluster = Cluster::of_three(&sandbox);
    let mut run = sandbox.start(&mut toy(&sandbox, &cluster.flags(), ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    signal(cluster.nodes[2].id(), Signal::STOP);
    signal(run.id(), Signal::TERM);
    assert!(run.finish(LIMIT).stderr.contains("does not answer"));
    signal(cluster.nodes[2].id(), Signal::CONT);
    let mut status = Command::new(program("spanvm"));
    status.arg("status").args(cluster.flags().split(' '));
    wait_until("every node is idle", || (succeed(&sandbox, &mut status).stdout == "stopped\n").then_some(()));
    succeed(&sandbox, &mut toy(&sandbox, &cluster.flags(), "test=hello"));
}

#[test]
fn disk_is_recovered_through_nodes_that_were_started_again() {
    let sandbox = Sandbox::new();
    let mut cluster = Cluster::of_three(&sandbox);
    let console = leave_writer(&sandbox, &cluster.flags());
    cluster.nodes.clear();
    refused(&sandbox, sandbox.spanvm("recover-disk").args(["--to", "early"]), "start the others");

    std::mem::take(&mut cluster.addresses).iter().for_each(|address| cluster.add(&sandbox, address, ""));
    for more in ["--to of-two", "--from server2 --to of-all"] {
        let words = format!("recover-disk --from server0 --from server1 {more}");
        succeed(&sandbox, Command::new(program("spanvm")).args(words.split(' ')));
    }
    succeed(&sandbox, &mut sandbox.spanvm("recover-disk"));
    assert_flushed_writes_saved(&sandbox, &console);
    assert!(fs::read(sandbox.path("of-all")).unwrap() == fs::read(sandbox.path("data.img")).unwrap());
    // The third replica alone may have a write that was never confirmed.
    fs::rename(sandbox.path("of-two"), sandbox.path("data.img")).unwrap();
    assert_flushed_writes_saved(&sandbox, &console);
}

/// Returns an address that leads to `target`, and carries nothing while the link is cut.
fn proxy(target: SocketAddr, is_cut: Arc<AtomicBool>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.2:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for caller in listener.incoming().flatten() {
            let Ok(callee) = TcpStream::connect(target) else { continue };
            carry(caller.try_clone().unwrap(), callee.try_clone().unwrap(), is_cut.clone());
            carry(callee, caller, is_cut.clone());
        }
    });
    address
}

pub fn carry(mut from: TcpStream, mut to: TcpStream, is_cut: Arc<AtomicBool>) {
    to.set_nodelay(true).unwrap();
    thread::spawn(move || {
        let mut bytes = [0; 16 << 10];
        while let Ok(count @ 1..) = from.read(&mut bytes) {
            wait_until("the link healed", || (!is_cut.load(Ordering::Relaxed)).then_some(()));
            let _ = to.write_all(&bytes[..count]);
        }
        let _ = to.shutdown(Shutdown::Both);
    });
}

fn client_hello(version: u32) -> Vec<u8> {
    [&version.to_le_bytes()[..], &[1]].concat()
}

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
