//! However a job ends, what it has made is not lost.

use std::fs;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use spanvm_acceptance::{Sandbox, Signal, signal};

use crate::{
    LIMIT, PROTECTED, blank_disk, linux, noise, pid, protected_on, read, script, spanvm, start, succeed,
    wait_until, with_role,
};

fn fetch(sandbox: &Sandbox, path: &str) {
    succeed(sandbox, sandbox.spanvm("cp").args([path, "saved"]));
}

#[test]
fn signal_reaches_the_command_and_its_results_and_disk_are_kept_while_a_node_is_lost() {
    let sandbox = Sandbox::new();
    blank_disk(&sandbox);
    let job = "trap 'echo told >out/told; echo unsynced >/mnt/note; exit 3' TERM
        mke2fs /dev/vdb; mount /dev/vdb /mnt; echo k31 >out/k31; echo ready; while :; do sleep 0.1 || :; done";
    let mut run = start(&sandbox, &format!("{PROTECTED} --disk data.img --out result"), job);
    // More than a pipe holds, so that the runner is held up with it.
    run.send(&noise(1 << 20));
    signal(pid(with_role(&protected_on(&sandbox, 4), "devices")), Signal::KILL);
    signal(run.id(), Signal::TERM);
    let finished = run.finish(LIMIT);
    assert_eq!(finished.code, Some(3), "{finished}");
    assert_eq!([read(&sandbox, "result/k31"), read(&sandbox, "result/told")], ["k31\n", "told\n"]);
    let note = succeed(&sandbox, Command::new("/usr/sbin/debugfs").args(["-R", "cat note", "data.img"]));
    assert_eq!(note.stdout, "unsynced\n");
    assert_eq!(sandbox.processes(), [0; 0]);
    succeed(&sandbox, sandbox.spanvm("cp").args(["out", "saved"]));
    assert_eq!(read(&sandbox, "saved/told"), "told\n");
}

#[test]
fn program_may_save_its_work_after_its_shell_has_died() {
    let sandbox = Sandbox::new();
    let job = "(trap 'sleep 2; echo saved >out/work; exit' TERM; echo ready; while :; do sleep 0.1 || :; done); exit 0";
    let run = start(&sandbox, "--out result", job);
    signal(run.id(), Signal::TERM);
    assert_eq!(run.finish(LIMIT).code, Some(143));
    assert_eq!(read(&sandbox, "result/work"), "saved\n");
}

#[test]
fn command_that_ignores_its_signal_is_killed_after_the_grace_and_keeps_its_results() {
    let sandbox = Sandbox::new();
    let run = start(
        &sandbox,
        "--grace 1 --out result",
        "trap '' INT; echo k31 >out/k31; echo ready; sleep infinity",
    );
    signal(run.id(), Signal::INT);
    assert_eq!(run.finish(LIMIT).code, Some(137));
    assert_eq!(read(&sandbox, "result/k31"), "k31\n");
}

#[test]
fn second_signal_forces_and_the_root_disk_is_kept_until_it_is_removed() {
    let sandbox = Sandbox::new();
    let job = "trap '' TERM; mkdir out/k; seq 99999 >out/k/31; ln -s k/31 out/last; sync; echo ready; sleep infinity";
    let run = start(&sandbox, "--grace 9999 --out result", job);
    signal(run.id(), Signal::TERM);
    wait_until("it explains the wait", || run.stderr().contains("a second signal forces").then_some(()));
    signal(run.id(), Signal::TERM);
    let finished = run.finish(LIMIT);
    assert!(finished.code == Some(143) && finished.stderr.contains("spanvm cp --state"), "{finished}");
    assert_eq!(sandbox.processes(), [0; 0]);

    fetch(&sandbox, "/job/out");
    assert!(read(&sandbox, "saved/last").lines().map(|line| line.parse::<u32>().unwrap()).eq(1..=99_999));
    assert_eq!(fs::read_dir(sandbox.path("saved")).unwrap().count(), 2);
    succeed(&sandbox, &mut spanvm("cp --from state/node0 out/k/31 alone"));
    assert_eq!(read(&sandbox, "alone/31"), read(&sandbox, "saved/k/31"));
    succeed(&sandbox, &mut sandbox.spanvm("rm"));
    assert_eq!(sandbox.start(&mut spanvm("cp --from state/node0 out alone")).finish(LIMIT).code, Some(125));
}

#[test]
fn copy_that_is_cut_short_leaves_no_file_under_its_final_name() {
    let sandbox = Sandbox::new();
    let run = start(&sandbox, "--out result", "truncate -s 8G out/contigs; echo ready");
    wait_until("the copy has begun", || {
        let mut files = fs::read_dir(sandbox.path("result")).unwrap().flatten();
        files.find(|file| file.metadata().is_ok_and(|file| file.len() > 0))
    });
    while !sandbox.processes().is_empty() {
        signal(run.id(), Signal::TERM);
        sleep(Duration::from_millis(200));
    }
    assert_eq!(run.finish(LIMIT).code, Some(143));
    assert!(!sandbox.path("result/contigs").exists());
}

#[test]
fn stop_tells_a_command_that_has_no_client_and_fetches_its_results() {
    let sandbox = Sandbox::new();
    let job = "trap 'echo told | tee out/told; exit' TERM; echo ready; while :; do sleep 0.1 || :; done";
    let run = start(&sandbox, "--out result", job);
    signal(run.id(), Signal::KILL);
    run.finish(LIMIT);
    assert_eq!(succeed(&sandbox, &mut sandbox.spanvm("stop")).stdout, "told\n");
    assert_eq!(read(&sandbox, "result/told"), "told\n");
    assert_eq!(sandbox.processes(), [0; 0]);
}

#[test]
fn results_arrive_although_the_reader_of_the_output_has_gone() {
    let sandbox = Sandbox::new();
    let run = script(&sandbox, "--out result", "echo k31 >out/k31; yes");
    let mut shell = Command::new("bash");
    shell
        .args(["-c", r#""$@" | head -1; exit ${PIPESTATUS[0]}"#, "-"])
        .arg(run.get_program())
        .args(run.get_args());
    assert_eq!(sandbox.start(&mut shell).finish(LIMIT).code, Some(141));
    assert_eq!(read(&sandbox, "result/k31"), "k31\n");
}

#[test]
fn kernel_panic_is_quoted_and_what_was_synced_can_be_fetched() {
    let sandbox = Sandbox::new();
    let job = "echo k31 >out/k31; sync out/k31; echo 2 >/proc/sys/vm/panic_on_oom; tail /dev/zero";
    let finished = sandbox.start(&mut script(&sandbox, "--memory 64M --out result", job)).finish(LIMIT);
    assert_eq!(finished.code, Some(125), "{finished}");
    for words in ["Kernel panic - not syncing: Out of memory", "spanvm cp --state"] {
        assert!(finished.stderr.contains(words), "{finished}");
    }
    fetch(&sandbox, "out");
    assert_eq!(read(&sandbox, "saved/k31"), "k31\n");
}

/// `mem=` leaves Linux too little for what it allocates first.
#[test]
fn kernel_panic_before_the_console_is_quoted_and_ends_the_run() {
    for job in ["-- true", ""] {
        let sandbox = Sandbox::new();
        let mut run = linux(&sandbox, &format!("--memory 64M --append mem=8M {job}"));
        let finished = sandbox.start(&mut run).finish(LIMIT);
        assert_eq!(finished.code, Some(125), "{finished}");
        assert!(finished.stderr.contains("Kernel panic - not syncing"), "{finished}");
        assert!(sandbox.processes().is_empty());
    }
}

#[test]
fn synced_results_outlive_the_loss_of_a_guest() {
    let sandbox = Sandbox::new();
    let run = start(
        &sandbox,
        &format!("{PROTECTED} --out result"),
        "echo k31 >out/k31; sync; echo ready; sleep infinity",
    );
    protected_on(&sandbox, 4).iter().for_each(|node| signal(pid(node), Signal::KILL));
    assert_eq!(run.finish(LIMIT).code, Some(125));
    fetch(&sandbox, "out");
    assert_eq!(read(&sandbox, "saved/k31"), "k31\n");
}

#[test]
fn results_that_nobody_asked_for_are_kept_and_the_user_is_told() {
    let sandbox = Sandbox::new();
    let finished = succeed(&sandbox, &mut script(&sandbox, "", "echo k31 >out/k31"));
    assert!(
        finished.stderr.contains("no --out") && finished.stderr.contains("spanvm cp --state"),
        "{finished}"
    );
    fetch(&sandbox, "out");
    assert_eq!(read(&sandbox, "saved/k31"), "k31\n");
}

#[test]
fn child_that_was_killed_for_memory_is_reported_although_the_command_succeeds() {
    let sandbox = Sandbox::new();
    let finished = succeed(&sandbox, &mut script(&sandbox, "--memory 64M", "tail /dev/zero || :"));
    assert!(
        finished.stderr.contains("ran out of memory") && finished.stderr.contains("(tail)"),
        "{finished}"
    );
}

#[test]
fn status_and_metrics_show_a_job_that_is_blocked_on_its_output() {
    let sandbox = Sandbox::new();
    let run = start(&sandbox, PROTECTED, "echo ready; while :; do seq 10000; sleep 0.01; done");
    wait_until("the client is seen", || {
        (sandbox.status()["output"]["client_attached"] == true).then_some(())
    });
    signal(run.id(), Signal::KILL);
    signal(pid(with_role(&protected_on(&sandbox, 4), "devices")), Signal::KILL);
    protected_on(&sandbox, 3);
    let status = wait_until("the blockage is seen", || {
        Some(sandbox.status()).filter(|status| status["detail"].to_string().contains("job is blocked"))
    });
    assert!(
        status["output"]["client_attached"] == false
            && status["output"]["blocked_seconds"].as_f64() > Some(1.0)
    );
    let page = succeed(&sandbox, sandbox.spanvm("metrics").arg("--print")).stdout;
    assert!(
        page.contains("\nspanvm_client_attached 0") && page.contains("\nspanvm_output_blocked_seconds "),
        "{page}"
    );

    let _attach = sandbox.start(&mut sandbox.spanvm("attach"));
    wait_until("the job goes on", || {
        let status = sandbox.status();
        let is_attached = status["state"] == "running" && status["output"]["client_attached"] == true;
        (is_attached && !status["detail"].to_string().contains("job")).then_some(())
    });
}

#[test]
fn stop_works_through_a_client_that_is_attached() {
    let sandbox = Sandbox::new();
    let job = "trap 'echo told >out/told; exit 3' TERM; echo ready; while :; do sleep 0.1 || :; done";
    let run = start(&sandbox, "--out result", job);
    succeed(&sandbox, &mut sandbox.spanvm("stop"));
    assert_eq!(read(&sandbox, "result/told"), "told\n");
    assert_eq!(run.finish(LIMIT).code, Some(3));
}

#[test]
fn guest_with_a_shell_syncs_its_disk_before_it_is_stopped() {
    let sandbox = Sandbox::new();
    blank_disk(&sandbox);
    let mut run = sandbox.start(&mut crate::linux(&sandbox, "--disk data.img"));
    run.wait_for("/job# ", LIMIT);
    run.send(b"mke2fs /dev/vdb; mount /dev/vdb /mnt; echo unsynced >/mnt/note; echo $((6 * 7))nd\n");
    run.wait_for("42nd", LIMIT);
    signal(run.id(), Signal::TERM);
    assert_eq!(run.finish(LIMIT).code, Some(143));
    let note = succeed(&sandbox, Command::new("/usr/sbin/debugfs").args(["-R", "cat note", "data.img"]));
    assert_eq!(note.stdout, "unsynced\n");
}

#[test]
fn client_waits_for_a_node_that_is_paused_and_ends_once_the_guest_is_lost_for_good() {
    let sandbox = Sandbox::new();
    let run = start(&sandbox, PROTECTED, "echo k31 >out/k31; sync; echo ready; sleep infinity");
    let nodes = protected_on(&sandbox, 4);
    let others: Vec<_> = nodes.iter().filter(|node| !node["roles"].to_string().contains("devices")).collect();
    signal(pid(others[0]), Signal::STOP);
    signal(pid(others[1]), Signal::KILL);
    sleep(Duration::from_secs(14));
    assert!(sandbox.status()["state"] == "frozen" && !run.stderr().contains("lost for good"));

    signal(pid(others[0]), Signal::KILL);
    let finished = run.finish(LIMIT);
    assert!(finished.code == Some(125) && finished.stderr.contains("lost for good"), "{finished}");
    assert_eq!(sandbox.status()["lost"], true);
    assert_eq!(sandbox.processes(), [0; 0]);
    fetch(&sandbox, "out");
    assert_eq!(read(&sandbox, "saved/k31"), "k31\n");
}

#[test]
fn stop_that_is_hung_up_on_has_not_succeeded() {
    let sandbox = Sandbox::new();
    let job = "trap 'echo told' TERM; echo ready; while :; do sleep 0.1 || :; done";
    drop(crate::start(&sandbox, "--grace 600", job));
    let mut stop = sandbox.start(&mut sandbox.spanvm("stop"));
    stop.wait_for("told", LIMIT);
    signal(stop.id(), Signal::HUP);
    let finished = stop.finish(LIMIT);
    assert!(finished.code == Some(125) && finished.stderr.contains("has not ended"), "{finished}");
}
