//! The harness itself: what the other tests rely on it for.

use std::process::Command;
use std::time::Duration;

use spanvm_acceptance::Sandbox;

#[test]
fn a_sandbox_ends_even_processes_that_left_their_parent() {
    let sandbox = Sandbox::new();
    let script = "setsid sh -c 'echo up; while sleep 600; do :; done' & read line";
    let mut parent = sandbox.start(Command::new("sh").args(["-c", script]));
    parent.wait_for("up", Duration::from_secs(60));
    parent.finish(Duration::from_secs(60));
    let orphan = *sandbox.processes().first().expect("the orphan runs on");
    let folder = sandbox.path("");

    drop(sandbox);
    assert!(std::fs::read(format!("/proc/{orphan}/environ")).unwrap_or_default().is_empty());
    assert!(!folder.exists());
}

#[test]
#[should_panic(expected = "still running")]
fn a_program_that_overruns_fails_its_test() {
    Sandbox::new().start(Command::new("sleep").arg("600")).finish(Duration::from_millis(100));
}
