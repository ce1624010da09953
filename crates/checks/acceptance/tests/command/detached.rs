//! A job that nobody watches runs to its end, and keeps its output.

use std::process::Command;

use serde_json::Value;
use spanvm_acceptance::{Sandbox, Signal, guest, signal};

use crate::{LIMIT, PROTECTED, read, script, spanvm, strike_devices, succeed, wait_until};

const AWAIT_WORD: &str = "until [ -e word ]; do sleep 0.1; done";

fn give_word(sandbox: &Sandbox) {
    succeed(sandbox, sandbox.spanvm("exec").args(["--", "touch", "word"]));
}

fn counts_to(text: &str, last: u32) -> bool {
    text.lines().map(|line| line.parse::<u32>().unwrap()).eq(1..=last)
}

#[test]
fn job_does_not_wait_for_a_reader_and_its_logs_are_whole_after_a_node_is_lost() {
    let sandbox = Sandbox::new();
    let job = format!(
        "cat; seq 500000; {AWAIT_WORD}; seq 500001 1000000; echo oops >&2; echo k31 >out/k31; exit 9"
    );
    let started =
        succeed(&sandbox, &mut script(&sandbox, &format!("{PROTECTED} --detach --out result"), &job));
    assert_eq!(started.last_line(), sandbox.path("state").to_str().unwrap());
    wait_until("more than a stream holds is logged", || {
        read(&sandbox, "state/stdout.log").ends_with("500000\n").then_some(())
    });
    let follower = sandbox.start(sandbox.spanvm("logs").arg("--follow"));
    strike_devices(&sandbox, Signal::KILL);
    give_word(&sandbox);

    let followed = follower.finish(LIMIT);
    assert!(
        followed.code == Some(0)
            && counts_to(&followed.stdout, 1_000_000)
            && followed.stderr.contains("oops\n"),
        "{followed}"
    );
    assert_eq!(read(&sandbox, "result/k31"), "k31\n");
    wait_until("every process has gone", || sandbox.processes().is_empty().then_some(()));
    assert!(succeed(&sandbox, &mut sandbox.spanvm("logs")).stdout == followed.stdout);
    let attached = sandbox.start(&mut sandbox.spanvm("attach")).finish(LIMIT);
    assert!(attached.code == Some(9) && attached.stdout == followed.stdout, "{attached}");
}

#[test]
fn attach_replaces_a_background_client_that_was_killed_and_passes_on_a_signal() {
    let sandbox = Sandbox::new();
    let job =
        format!("trap 'echo 3; exit 3' TERM; echo 1; {AWAIT_WORD}; echo 2; while :; do sleep 0.1 || :; done");
    succeed(&sandbox, &mut script(&sandbox, "--detach", &job));
    let mut first = sandbox.start(&mut sandbox.spanvm("attach"));
    first.wait_for("1\n", LIMIT);
    let node = crate::pid(&sandbox.status()["nodes"][0]);
    sandbox.processes().into_iter().filter(|&id| id != node).for_each(|id| signal(id, Signal::KILL));
    give_word(&sandbox);

    let mut second = sandbox.start(&mut sandbox.spanvm("attach"));
    second.wait_for("2\n", LIMIT);
    signal(second.id(), Signal::TERM);
    let finished = second.finish(LIMIT);
    assert_eq!((finished.code, &*finished.stdout), (Some(3), "2\n3\n"), "{finished}");
    assert_eq!(read(&sandbox, "state/stdout.log"), "1\n2\n3\n");
}

#[test]
fn list_has_named_and_unnamed_runs_until_they_are_removed() {
    let sandbox = Sandbox::new();
    let at_home = |command: &mut Command| {
        succeed(
            &sandbox,
            command.env("XDG_STATE_HOME", sandbox.path("home")).env("TMPDIR", sandbox.path("tmp")),
        )
        .stdout
    };
    let runs = || serde_json::from_str::<Value>(&at_home(&mut spanvm("list --json"))).unwrap()["runs"].take();
    at_home(&mut script(&sandbox, "--detach", "sleep infinity"));
    let unnamed = at_home(spanvm("run --detach --image").arg(guest("linux")).args(["--", "echo", "hi"]));
    assert_eq!(at_home(spanvm("logs --follow --state").arg(unnamed.trim())), "hi\n");

    let both = runs();
    assert!(both[0]["state"] == "running" && both[0]["command"] == "bash -ec sleep infinity", "{both}");
    assert!(both[1]["exit_status"] == 0 && both[1]["folder"] == unnamed.trim(), "{both}");
    at_home(&mut sandbox.spanvm("stop"));
    assert!(at_home(&mut spanvm("list")).contains("exited with 143"));
    at_home(&mut sandbox.spanvm("rm"));
    at_home(&mut spanvm("rm"));
    assert_eq!(runs(), Value::Array(Vec::new()));
}

/// The test stands for a client in the background that ends the run just as `attach` looks for it.
#[test]
fn client_that_comes_too_late_adds_nothing_to_the_log() {
    let sandbox = Sandbox::new();
    succeed(&sandbox, &mut script(&sandbox, "--detach", "true"));
    succeed(&sandbox, &mut sandbox.spanvm("attach"));
    assert_eq!(succeed(&sandbox, sandbox.spanvm("attach").arg("--in-background")).stderr, "");
}

#[test]
fn job_whose_summary_could_not_be_written_has_not_succeeded() {
    let sandbox = Sandbox::new();
    succeed(&sandbox, &mut script(&sandbox, "--detach --summary summary.json", AWAIT_WORD));
    std::fs::create_dir(sandbox.path("summary.json")).unwrap();
    sandbox.start(sandbox.spanvm("exec").args(["--", "touch", "word"])).finish(LIMIT);
    let finished = sandbox.start(&mut sandbox.spanvm("attach")).finish(LIMIT);
    assert!(finished.code == Some(125) && finished.stderr.contains("summary.json"), "{finished}");
}
