//! Callers leave the client files for its other work. This test has a process to itself, since it lowers the limit.

use std::fs::File;
use std::io;
use std::net::TcpStream;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use spanvm_forward::{Forward, Forwarder};

#[test]
fn callers_cannot_use_up_the_clients_files() {
    setrlimit(Resource::Nofile, Rlimit { current: Some(64), ..getrlimit(Resource::Nofile) }).unwrap();
    let forwarder = Forwarder::start(&[Forward { host_port: 0, guest_port: 22 }], |_| {}).unwrap();
    // The gateway keeps its end until the guest has answered, which this one never does.
    for _ in 0..100 {
        TcpStream::connect(("127.0.0.1", forwarder.forwards()[0].host_port)).unwrap();
    }
    std::thread::sleep(Duration::from_millis(500));
    (0..16).map(|_| File::open("/dev/null")).collect::<io::Result<Vec<_>>>().unwrap();
}
