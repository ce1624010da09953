//! The guest does not need its client, and the next one goes on from the very byte.

use std::fs;
use std::process::Command;

use spanvm_acceptance::{Sandbox, Signal, signal};

use crate::{
    ENDLESS, LIMIT, assert_progress_is_whole, noise, pid, protected_on, refused, script, succeed, toy,
};
use crate::{wait_until, with_role};

/// Counts to three million, and on until there is a file `stop`, so that every client that is killed has more to come, however
/// fast it is. It leaves its last number in `lines`.
const COUNT_UNTIL_STOPPED: &str =
    "n=0; until [ $n -ge 3000000 -a -e stop ]; do seq $((n + 1)) $((n += 100000)); done; echo $n >lines";

#[test]
fn killed_clients_lose_and_repeat_no_output() {
    let sandbox = Sandbox::new();
    fs::write(sandbox.path("data"), noise(2 << 20)).unwrap();
    let job =
        format!("({COUNT_UNTIL_STOPPED}) & cat >out/stdin; touch stop; wait; cp data lines out; exit 9");
    let mut client = sandbox.start(&mut script(&sandbox, "--in data --out result", &job));
    let mut stdout = String::new();
    for _ in 0..8 {
        client.wait_for("\n", LIMIT);
        signal(client.id(), Signal::KILL);
        stdout += &client.finish(LIMIT).stdout;
        client = sandbox.start(&mut sandbox.spanvm("attach"));
    }
    client.send(b"from the last client");
    let finished = client.finish(LIMIT);
    assert_eq!(finished.code, Some(9), "{finished}");
    let lines: u32 = fs::read_to_string(sandbox.path("result/lines")).unwrap().trim().parse().unwrap();
    assert!((stdout + &finished.stdout).lines().map(|line| line.parse::<u32>().unwrap()).eq(1..=lines));
    assert_eq!(fs::read_to_string(sandbox.path("result/stdin")).unwrap(), "from the last client");
    assert!(fs::read(sandbox.path("result/data")).unwrap() == noise(2 << 20));
    assert_eq!(sandbox.processes(), [0; 0]);
}

#[test]
fn killed_clients_lose_and_repeat_nothing_between_a_pipe_and_a_file() {
    let sandbox = Sandbox::new();
    // Every client has the same pipe as its stdin, and appends to the same file.
    let clients = r#"| { "$@" <&0 & for _ in 1 2 3 4 5 6 7 8; do
        size=$(stat -c %s echoed); until [ $(stat -c %s echoed) -gt $size ]; do sleep 0.01; done
        kill -9 $!; wait $!; "$1" attach --state state <&0 & done; touch stop; wait $!; } >>echoed
        seq $(<lines) | cmp - echoed"#;
    let clients = format!("({COUNT_UNTIL_STOPPED}) {clients}");
    let run = script(&sandbox, "", "cat");
    succeed(
        &sandbox,
        Command::new("bash").args(["-c", &clients, "clients"]).arg(run.get_program()).args(run.get_args()),
    );
}

#[test]
fn results_wait_in_the_guest_while_they_cannot_be_written() {
    let sandbox = Sandbox::new();
    fs::create_dir_all(sandbox.path("result/answer/in-the-way")).unwrap();
    let finished = sandbox.start(&mut script(&sandbox, "--out result", "echo 42 >out/answer")).finish(LIMIT);
    assert!(finished.code == Some(125) && finished.stderr.contains("spanvm attach"), "{finished}");
    fs::remove_dir_all(sandbox.path("result/answer")).unwrap();
    succeed(&sandbox, &mut sandbox.spanvm("attach"));
    assert_eq!(fs::read_to_string(sandbox.path("result/answer")).unwrap(), "42\n");
}

#[test]
fn guest_fails_over_with_no_client() {
    let sandbox = Sandbox::new();
    let mut run = sandbox.start(&mut toy(&sandbox, "--nodes 4", ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    let nodes = protected_on(&sandbox, 4);
    signal(run.id(), Signal::KILL);
    let before = run.finish(LIMIT).stdout;
    signal(pid(with_role(&nodes, "devices")), Signal::KILL);
    protected_on(&sandbox, 3);

    let mut attach = sandbox.start(&mut sandbox.spanvm("attach"));
    attach.wait_for(&format!("progress {} ", before.lines().count() + 50), LIMIT);
    signal(attach.id(), Signal::TERM);
    let finished = attach.finish(LIMIT);
    assert!(finished.stderr.contains("rolled back"), "{finished}");
    assert_progress_is_whole(&(before + &finished.stdout));
    assert_eq!(sandbox.processes(), [0; 0]);
}

#[test]
fn input_is_seen_once_when_the_devices_move() {
    let sandbox = Sandbox::new();
    let mut run = sandbox.start(&mut script(&sandbox, "--nodes 3 --cpus 2 --memory 256M", "cat"));
    let lines = |range: std::ops::Range<u32>| range.map(|number| format!("{number}\n")).collect::<String>();
    run.send(b"0\n");
    run.wait_for("0\n", LIMIT);
    let devices = pid(with_role(&protected_on(&sandbox, 3), "devices"));
    run.send(lines(1..300_000).as_bytes());
    signal(devices, Signal::STOP);
    run.send(lines(300_000..600_000).as_bytes());
    let finished = run.finish(LIMIT);
    assert!(finished.code == Some(0) && finished.stdout == lines(0..600_000), "{finished}");
}

#[test]
fn guest_has_one_client_and_its_folder_one_guest() {
    let sandbox = Sandbox::new();
    let mut run = sandbox.start(&mut toy(&sandbox, "--nodes 2", ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    refused(&sandbox, &mut sandbox.spanvm("attach"), "another client");
    refused(&sandbox, &mut sandbox.spanvm("add-node"), "without protection");
    signal(run.id(), Signal::KILL);
    run.finish(LIMIT);
    refused(&sandbox, &mut toy(&sandbox, "", "test=hello"), "still lives");
    succeed(&sandbox, &mut sandbox.spanvm("stop"));
    assert_eq!(sandbox.processes(), [0; 0]);
    succeed(&sandbox, &mut toy(&sandbox, "", "test=hello"));
}

#[test]
fn attach_collects_a_guest_that_halted_meanwhile() {
    let sandbox = Sandbox::new();
    let mut run =
        sandbox.start(&mut toy(&sandbox, "", "test=timer seconds=3 progress=1 rounds=1 longest_us=50000"));
    run.wait_for("progress 1 ", LIMIT);
    signal(run.id(), Signal::STOP);
    wait_until("the guest halted", || (sandbox.status()["state"] == "stopped").then_some(()));
    signal(run.id(), Signal::KILL);
    run.finish(LIMIT);
    assert!(succeed(&sandbox, &mut sandbox.spanvm("attach")).last_line().starts_with("ok timer"));
    assert_eq!(sandbox.processes(), [0; 0]);
}

#[test]
fn client_of_another_build_is_refused_and_leaves_the_guest_running() {
    let sandbox = Sandbox::new();
    let mut first = sandbox.start(&mut toy(&sandbox, "--nodes 3", ENDLESS));
    first.wait_for("progress 1 ", LIMIT);
    signal(first.id(), Signal::KILL);
    first.finish(LIMIT);
    let path = sandbox.path("state/run.json");
    let mut run: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    run["version"] = (run["version"].as_u64().unwrap() ^ 1).into();
    fs::write(&path, run.to_string()).unwrap();

    refused(&sandbox, &mut sandbox.spanvm("attach"), "another build");
    protected_on(&sandbox, 3);
    succeed(&sandbox, &mut sandbox.spanvm("stop"));
    assert_eq!(sandbox.processes(), [0; 0]);
}
