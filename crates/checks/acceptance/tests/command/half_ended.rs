//! A client that is killed when it has recorded a run's end, and has done nothing about it yet.

use std::fs;

use spanvm_acceptance::{Sandbox, Signal, signal};

use crate::cluster::Cluster;
use crate::{ENDLESS, LIMIT, read, refused, succeed, toy};

fn leave_half_ended(sandbox: &Sandbox, flags: &str, status: u8) {
    let mut run = sandbox.start(&mut toy(sandbox, flags, ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    signal(run.id(), Signal::KILL);
    run.finish(LIMIT);
    let record = read(sandbox, "state/run.json").replace("\"Started\"", &format!("{{\"Ending\": {status}}}"));
    fs::write(sandbox.path("state/run.json"), record).unwrap();
}

#[test]
fn next_run_does_not_take_the_folder_of_a_guest_whose_nodes_have_not_heard() {
    let sandbox = Sandbox::new();
    let cluster = Cluster::of_three(&sandbox);
    leave_half_ended(&sandbox, &cluster.flags(), 143);
    refused(&sandbox, &mut toy(&sandbox, "--nodes 1", "test=hello"), "has not ended");
    succeed(&sandbox, &mut sandbox.spanvm("stop"));
    succeed(&sandbox, &mut toy(&sandbox, &cluster.flags(), "test=hello"));
}

#[test]
fn output_that_died_with_the_client_is_no_success() {
    let sandbox = Sandbox::new();
    leave_half_ended(&sandbox, "--nodes 1", 0);
    fs::write(sandbox.path("state/streams/stdout.offset.unread"), "up to 9 bytes before byte 9\n").unwrap();
    refused(&sandbox, &mut sandbox.spanvm("attach"), "never read");
    assert_eq!(sandbox.processes().len(), 0);
}
