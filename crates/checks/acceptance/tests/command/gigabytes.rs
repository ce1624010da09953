//! Gigabytes go through every path into and out of a guest of 8 GiB, with default settings, and through the loss of a node.
//!
//! Windows and queues reach their full size only here. Each test takes up to 15 GB of disk, so `make test-gigabytes` runs
//! them one at a time.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;

use spanvm_acceptance::{Process, Sandbox, Signal, guest, program, signal};

use crate::{LIMIT, noise, pid, protected_on, read, succeed, wait_until, with_role};

/// More than a signed 32-bit number counts.
const DATA_BYTES: u64 = (2 << 30) + (1 << 20);
const REPLICAS: u64 = 3;
const RUN: &str = "run --state state --nodes 4 --memory 8G";

#[test]
#[ignore = "make test-gigabytes"]
fn input_is_synced_and_comes_back_as_a_result() {
    let sandbox = with_data();
    let job = "sh -ec 'sync; mv data out/copy'";
    let run = spanvm(&sandbox, &format!("{RUN} --summary summary --in data --out result -- {job}"));
    lose_devices_halfway(&sandbox, &run, "result", 1);
    finish(run, 0);
    assert_whole_after_one_loss(&sandbox, "result/copy");
}

#[test]
#[ignore = "make test-gigabytes"]
fn shared_file_is_synced_to_a_disk_and_written_back() {
    let sandbox = with_data();
    File::create(sandbox.path("disk")).unwrap().set_len(DATA_BYTES).unwrap();
    let job = "dd if=data of=/dev/vdb bs=1M conv=fsync status=none";
    let run = spanvm(&sandbox, &format!("{RUN} --summary summary --share data --disk disk -- {job}"));
    lose_devices_halfway(&sandbox, &run, "state", REPLICAS);
    finish(run, 0);
    assert_whole_after_one_loss(&sandbox, "disk");
}

#[test]
#[ignore = "make test-gigabytes"]
fn stdin_is_suspended_in_memory_and_comes_back_as_stdout() {
    let sandbox = with_data();
    let job = "sh -ec 'cd /dev/shm; cat >data; mkfifo gate; echo ready >&2; read go <gate; cat data'";
    let mut run = spanvm(&sandbox, &format!("{RUN} --summary summary -- {job} <data 2>&1 >>copy"));
    run.wait_for("ready\n", LIMIT);
    succeed(&sandbox, &mut sandbox.spanvm("suspend"));
    finish(run, 75);
    let run = spanvm(&sandbox, "resume --state state <data >>copy");
    await_that(&sandbox, &run, || read(&sandbox, "state/events.jsonl").contains("resumed"));
    protected_on(&sandbox, 4);
    succeed(&sandbox, sandbox.spanvm("exec").args(["--", "sh", "-c", "echo >/dev/shm/gate"]));
    lose_devices_halfway(&sandbox, &run, "copy", 1);
    finish(run, 0);
    assert_whole_after_one_loss(&sandbox, "copy");
}

/// A sandbox with the file `data`, of which no two pages are alike.
fn with_data() -> Sandbox {
    let sandbox = Sandbox::new();
    let (mut file, mut chunk) = (File::create(sandbox.path("data")).unwrap(), noise(1 << 20));
    for number in 0..DATA_BYTES >> 20 {
        chunk.chunks_mut(4096).for_each(|page| page[..8].copy_from_slice(&number.to_le_bytes()));
        file.write_all(&chunk).unwrap();
    }
    file.sync_all().unwrap();
    sandbox
}

/// Starts `spanvm` with words that a shell reads.
fn spanvm(sandbox: &Sandbox, words: &str) -> Process {
    let mut shell = Command::new("sh");
    shell.args(["-c", &format!("exec \"$0\" {words}")]).arg(program("spanvm"));
    sandbox.start(shell.env("SPANVM_IMAGE", guest("linux")))
}

#[track_caller]
fn await_that(sandbox: &Sandbox, run: &Process, holds: impl Fn() -> bool) {
    wait_until("the job gets so far", || {
        let is_running = sandbox.processes().contains(&run.id());
        holds().then_some(()).or_else(|| {
            assert!(is_running, "the client has ended: {}", run.stderr());
            None
        })
    })
}

/// Kills the node with the devices, once half of the data has reached a file or folder that takes so many copies of it.
fn lose_devices_halfway(sandbox: &Sandbox, run: &Process, destination: &str, copies: u64) {
    await_that(sandbox, run, || stored_bytes(&sandbox.path(destination)) > copies * DATA_BYTES / 2);
    signal(pid(with_role(&protected_on(sandbox, 4), "devices")), Signal::KILL);
}

fn stored_bytes(path: &Path) -> u64 {
    let children = fs::read_dir(path).into_iter().flatten().flatten();
    let own = fs::metadata(path).map_or(0, |file| file.blocks() * 512);
    own + children.map(|child| stored_bytes(&child.path())).sum::<u64>()
}

#[track_caller]
fn finish(run: Process, status: i32) {
    let finished = run.finish(LIMIT);
    assert_eq!(finished.code, Some(status), "{finished}");
}

/// No node but the one that was killed may have failed.
#[track_caller]
fn assert_whole_after_one_loss(sandbox: &Sandbox, copy: &str) {
    succeed(sandbox, Command::new("cmp").args(["data", copy]));
    let summary: serde_json::Value = serde_json::from_str(&read(sandbox, "summary")).unwrap();
    assert_eq!(summary["failovers"], 1, "{}", read(sandbox, "state/events.jsonl"));
}
