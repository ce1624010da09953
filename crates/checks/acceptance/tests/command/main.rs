//! The `spanvm` command, as docs/usage.md describes it.

mod assemblers;
mod clients;
mod cluster;
mod cluster_file;
mod code;
mod confinement;
mod console;
mod containers;
mod detached;
mod disks;
mod endings;
mod escapes;
mod faults;
mod finding;
mod formats;
mod gigabytes;
mod habits;
mod half_ended;
mod inputs;
mod install;
mod jobs;
mod key_holder;
mod large_jobs;
mod leftovers;
mod liveness;
mod members;
mod mistakes;
mod network;
mod old_folder;
mod parities;
mod pipelines;
mod privacy;
mod profile;
mod programs;
mod proof;
mod results;
mod room;
mod shared;
mod spared;
mod stdin;
mod stored;
mod suspend;
mod terminal;
mod upgrade;
mod visits;
mod watch;

use std::fs::File;
use std::path::PathBuf;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use serde_json::Value;
use spanvm_acceptance::{Finished, Process, Sandbox, Signal, guest, program, signal};

/// Far beyond what any run needs. It is there to turn a hang into a failure.
const LIMIT: Duration = Duration::from_secs(600);

/// A toy program that goes on for ever, and prints numbered lines.
const ENDLESS: &str = "test=timer rounds=20 longest_us=20000 seconds=100000 progress=1";

/// A Linux guest that is protected again after the loss of a node.
const PROTECTED: &str = "--nodes 4 --cpus 2 --memory 256M";

/// `spanvm` with just these words, and so with no state folder.
fn spanvm(words: &str) -> Command {
    let mut command = Command::new(program("spanvm"));
    command.args(words.split_whitespace());
    command
}

/// `spanvm run` of the Linux image, with more flags.
fn linux(sandbox: &Sandbox, flags: &str) -> Command {
    let mut command = sandbox.spanvm("run");
    command.arg("--image").arg(guest("linux")).args(flags.split_whitespace());
    command
}

/// `spanvm run` of a shell script in the Linux image.
fn script(sandbox: &Sandbox, flags: &str, script: &str) -> Command {
    let mut command = linux(sandbox, flags);
    command.args(["--", "bash", "-ec", script]);
    command
}

/// Starts a script, and waits until it prints `ready`.
fn start(sandbox: &Sandbox, flags: &str, text: &str) -> Process {
    let mut run = sandbox.start(&mut script(sandbox, flags, text));
    run.wait_for("ready\n", LIMIT);
    run
}

#[track_caller]
fn read(sandbox: &Sandbox, name: &str) -> String {
    std::fs::read_to_string(sandbox.path(name)).unwrap_or_else(|error| panic!("{name}: {error}"))
}

/// Sends a signal to the node with the devices, once the guest is protected on four.
fn strike_devices(sandbox: &Sandbox, with: Signal) {
    signal(pid(with_role(&protected_on(sandbox, 4), "devices")), with);
}

/// `spanvm run` of a program of the toy guest.
fn toy(sandbox: &Sandbox, flags: &str, program: &str) -> Command {
    let mut command = sandbox.spanvm("run");
    command.arg("--kernel").arg(guest("toy.elf")).args(["--append", program]);
    if !flags.contains("--memory") {
        command.args(["--memory", "64M"]);
    }
    command.args(flags.split_whitespace());
    command
}

/// Runs a command, which must succeed.
#[track_caller]
fn succeed(sandbox: &Sandbox, command: &mut Command) -> Finished {
    exits(sandbox, command, 0)
}

/// Runs a command, which must exit with `status`.
#[track_caller]
fn exits(sandbox: &Sandbox, command: &mut Command, status: i32) -> Finished {
    let finished = sandbox.start(command).finish(LIMIT);
    assert_eq!(finished.code, Some(status), "{finished}");
    finished
}

/// Runs a shell script on the host, and returns its stdout.
#[track_caller]
fn on_host(sandbox: &Sandbox, script: &str) -> String {
    succeed(sandbox, Command::new("bash").args(["-ec", script])).stdout
}

/// Runs a command, which must be refused in one line that has `words` in it.
#[track_caller]
fn refused(sandbox: &Sandbox, command: &mut Command, words: &str) {
    let finished = sandbox.start(command).finish(LIMIT);
    assert_eq!((finished.code, finished.stdout.as_str()), (Some(125), ""), "{finished}");
    assert_eq!(finished.stderr.lines().count(), 1, "{finished}");
    assert!(
        finished.stderr.starts_with("spanvm: ") && finished.stderr.contains(words),
        "no {words:?}: {finished}"
    );
}

#[track_caller]
fn wait_until<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + LIMIT;
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(Instant::now() < deadline, "it never came about that {what}");
        sleep(Duration::from_millis(50));
    }
}

/// Waits until the guest is protected on so many nodes, and returns them.
#[track_caller]
fn protected_on(sandbox: &Sandbox, count: usize) -> Vec<Value> {
    wait_until("the guest is protected", || {
        let status = sandbox.status();
        let nodes = status["nodes"].as_array().unwrap();
        (status["protected"] == true && nodes.len() == count).then(|| nodes.clone())
    })
}

fn has_role(node: &Value, role: &str) -> bool {
    node["roles"].as_array().unwrap().contains(&role.into())
}

#[track_caller]
fn with_role<'a>(nodes: &'a [Value], role: &str) -> &'a Value {
    nodes.iter().find(|node| has_role(node, role)).unwrap()
}

fn pid(node: &Value) -> u32 {
    node["pid"].as_u64().unwrap() as u32
}

/// Checks that the toy guest's progress lines count up from 1, with none lost or repeated.
#[track_caller]
fn assert_progress_is_whole(console: &str) {
    let whole_lines = &console[..console.rfind('\n').unwrap()];
    let lines: Vec<_> = whole_lines.lines().skip(1).collect();
    assert!(!lines.is_empty());
    for (number, line) in (1..).zip(lines) {
        assert!(line.starts_with(&format!("progress {number} cpu=")), "line {number} is {line:?}");
    }
}

fn blank_disk(sandbox: &Sandbox) -> PathBuf {
    let path = sandbox.path("data.img");
    File::create(&path).unwrap().set_len(16 << 20).unwrap();
    path
}

/// Bytes in which a lost or repeated piece shows.
fn noise(count: usize) -> Vec<u8> {
    (0..count as u64).map(|i| (i.wrapping_mul(i).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8).collect()
}
