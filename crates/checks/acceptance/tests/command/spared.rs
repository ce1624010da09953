//! A client neither ends a guest that it was not told to end, nor takes a living one for ended.

use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::thread;

use spanvm_acceptance::{Sandbox, Signal, signal};

use crate::cluster::{Cluster, carry};
use crate::{ENDLESS, LIMIT, protected_on, refused, script, spanvm, succeed, toy, wait_until};

/// Someone on the client's path to a node, who has no key and can lead its calls elsewhere.
struct Meddler {
    address: String,
    target: Arc<Mutex<String>>,
    calls: Arc<Mutex<Vec<TcpStream>>>,
}

impl Meddler {
    fn new(target: &str) -> Self {
        let listener = TcpListener::bind("127.0.0.2:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let meddler = Self { address, target: Arc::new(Mutex::new(target.into())), calls: Arc::default() };
        let (target, calls) = (meddler.target.clone(), meddler.calls.clone());
        thread::spawn(move || {
            for caller in listener.incoming().flatten() {
                let target = target.lock().unwrap();
                let Ok(callee) = TcpStream::connect(&*target) else { continue };
                calls.lock().unwrap().push(caller.try_clone().unwrap());
                carry(caller.try_clone().unwrap(), callee.try_clone().unwrap(), Arc::default());
                carry(callee, caller, Arc::default());
            }
        });
        meddler
    }

    fn lead_to(&self, target: &str) {
        *self.target.lock().unwrap() = target.into();
        self.calls.lock().unwrap().drain(..).for_each(|call| drop(call.shutdown(Shutdown::Both)));
    }
}

#[test]
fn calls_that_are_led_to_an_idle_node_end_nothing() {
    let sandbox = Sandbox::new();
    let mut cluster = Cluster::new(&sandbox);
    let real = TcpListener::bind("127.0.0.4:0").unwrap().local_addr().unwrap().to_string();
    let meddler = Meddler::new(&real);
    cluster.add(&sandbox, &real, &format!("--advertise {}", meddler.address));
    let flags = cluster.flags();
    cluster.add(&sandbox, "127.0.0.1:0", "");
    let mut run = sandbox.start(&mut toy(&sandbox, &flags, ENDLESS));
    run.wait_for("progress 1 ", LIMIT);

    meddler.lead_to(&cluster.addresses[1]);
    assert_eq!(sandbox.status()["state"], "frozen");
    wait_until("the client says that it waits", || (!run.stderr().is_empty()).then_some(()));
    meddler.lead_to(&real);
    run.wait_for(&format!("progress {} ", run.stdout().lines().count() + 20), LIMIT);

    signal(run.id(), Signal::KILL);
    run.finish(LIMIT);
    meddler.lead_to(&cluster.addresses[1]);
    refused(&sandbox, &mut sandbox.spanvm("stop"), "cannot tell");
    refused(&sandbox, &mut toy(&sandbox, "", "test=hello"), "still lives");
    meddler.lead_to(&real);
    assert_eq!(sandbox.status()["state"], "running");
}

#[test]
fn stop_that_no_node_takes_leaves_the_run_as_it_was() {
    let sandbox = Sandbox::new();
    let cluster = Cluster::of_three(&sandbox);
    let mut run = sandbox.start(&mut toy(&sandbox, &cluster.flags(), ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    signal(run.id(), Signal::KILL);
    run.finish(LIMIT);

    std::fs::rename(sandbox.path("keys"), sandbox.path("right")).unwrap();
    succeed(&sandbox, &mut spanvm("keygen keys"));
    refused(&sandbox, &mut sandbox.spanvm("stop"), "cannot tell");
    refused(&sandbox, &mut toy(&sandbox, "", "test=hello"), "still lives");
    std::fs::rename(sandbox.path("right/cluster.key"), sandbox.path("keys/cluster.key")).unwrap();
    protected_on(&sandbox, 3);
    succeed(&sandbox, &mut sandbox.spanvm("stop"));
    assert_eq!(sandbox.status()["state"], "stopped");
}

#[test]
fn output_that_cannot_be_written_waits_for_the_next_client() {
    let sandbox = Sandbox::new();
    let run = script(&sandbox, "", "echo precious");
    let mut to_full_disk = Command::new("sh");
    to_full_disk.args(["-c", r#"exec "$@" >/dev/full"#, "-"]).arg(run.get_program()).args(run.get_args());
    let finished = sandbox.start(&mut to_full_disk).finish(LIMIT);
    assert!(finished.code == Some(125) && finished.stderr.contains("spanvm attach"), "{finished}");
    assert_eq!(succeed(&sandbox, &mut sandbox.spanvm("attach")).stdout, "precious\n");
}
