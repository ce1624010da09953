//! Work that is in flight when a command ends is finished, or the run fails. No process is taken for a daemon.

use std::io::Read;
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use spanvm_acceptance::{Sandbox, Signal, signal};

use crate::{LIMIT, blank_disk, exits, read, script, start, succeed};

const LATE: &str = "(sleep 3; echo late) &";
const ENDLESS_WRITER: &str =
    "(while [ -e /proc/$$ ]; do sleep 0.1; done; echo ready; sleep 9999; echo late) &";

#[test]
fn writers_that_outlive_the_command_are_waited_for() {
    for (job, stdout, result) in [
        (format!("touch out/file; {LATE}"), "late\n", ""),
        ("echo late > >(exec &>/dev/null; sleep 3; cat >out/file)".into(), "", "late\n"),
        (format!("exec >out/file 2>&1; {LATE}"), "", "late\n"),
        ("{ sleep 3; echo late; } 2>/dev/null | cat >out/file 2>&1 &".into(), "", "late\n"),
        ("setsid sh -c '{ sleep 3; echo late; } | cat >out/file' &>/dev/null & until [ -e out/file ]; do :; done".into(), "", "late\n"),
    ] {
        let sandbox = Sandbox::new();
        assert_eq!(succeed(&sandbox, &mut script(&sandbox, "--out result", &job)).stdout, stdout);
        assert_eq!(read(&sandbox, "result/file"), result, "{job}");
    }
}

#[test]
fn process_that_opens_a_result_only_later_is_waited_for() {
    for job in [
        "(for _ in 1 2 3 4 5 6; do sleep 0.5; done; echo late >out/file) &>/dev/null &",
        "(SECONDS=0; while ((SECONDS < 3)); do :; done; echo late >out/file) &>/dev/null &",
        "setsid sh -c 'sleep 3; echo late >out/file' &>/dev/null &",
        "exec > >(exec &>/dev/null; sort >sorted; mv sorted out/file) 2>&1; sleep 2 & echo late",
    ] {
        let sandbox = Sandbox::new();
        succeed(&sandbox, &mut script(&sandbox, "--out result", job));
        assert_eq!(read(&sandbox, "result/file"), "late\n", "{job}");
    }
}

#[test]
fn whatever_outlasts_the_grace_is_named_and_fails_the_run() {
    for (flags, job, name) in [
        ("--out result", "(sleep 9999; echo late >out/file) &>/dev/null &", "bash ("),
        (
            "--out result",
            "setsid sh -c ': >began; while :; do :; done' &>/dev/null & until [ -e began ]; do :; done",
            " sh (",
        ),
        ("--out result", "while sleep 0.5; do echo tick >>out/file; done &>/dev/null &", "bash ("),
        ("--out result", "echo 'sh hop &' >hop; sh hop &>/dev/null", " sh ("),
        ("--disk data.img", "httpd", "httpd ("),
        ("", "sleep 9999 & until [ $(</proc/$!/comm) = sleep ]; do :; done", "sleep ("),
    ] {
        let sandbox = Sandbox::new();
        blank_disk(&sandbox);
        let finished = exits(&sandbox, &mut script(&sandbox, &format!("--grace 1 {flags}"), job), 125);
        assert!(finished.stderr.contains("--grace") && finished.stderr.contains(name), "{job}: {finished}");
    }
}

#[test]
fn leftovers_do_not_replace_a_status_of_failure() {
    let sandbox = Sandbox::new();
    exits(&sandbox, &mut script(&sandbox, "--grace 1", "sleep 9999 & exit 3"), 3);
}

#[test]
fn leftovers_that_cannot_matter_or_are_said_not_to_are_killed_at_once() {
    for (flags, job) in [
        (
            "--kill-leftovers --out result",
            "sleep 9999 & httpd -f >out/log & setsid sh -c 'while :; do :; done' & echo done",
        ),
        ("", "(exec &>/dev/null; sleep 9999; :) & echo done"),
    ] {
        let sandbox = Sandbox::new();
        let finished = succeed(&sandbox, &mut script(&sandbox, &format!("--grace 9999 {flags}"), job));
        assert_eq!((&*finished.stdout, &*finished.stderr), ("done\n", ""), "{job}");
    }
}

#[test]
fn exec_that_is_under_way_is_no_leftover() {
    let sandbox = Sandbox::new();
    let mut run = start(&sandbox, "--grace 9999 --out result", "echo ready; read");
    let mut visit = sandbox.start(sandbox.spanvm("exec").args(["--", "sh", "-c", "echo here; sleep 9999"]));
    visit.wait_for("here\n", LIMIT);
    run.send(b"\n");
    assert_eq!(run.finish(LIMIT).code, Some(0));
}

#[test]
fn writer_that_another_session_feeds_is_waited_for() {
    for job in [
        "setsid sh -c 'sleep 3; echo late' 2>/dev/null | cat &",
        "mkfifo pipe; setsid sh -c 'sleep 3; echo late' &>/dev/null >pipe & exec 3<pipe; cat /dev/fd/3 &",
        "setsid nc -l -p 81 -e sh -c 'sleep 3; echo late' &>/dev/null &
        until grep -q ':0051 ' /proc/net/tcp*; do sleep 0.1; done; exec 3</dev/tcp/127.0.0.1/81; cat <&3 &",
        "mkfifo pipe; setsid sh -c 'sleep 4; echo late' &>/dev/null >pipe & (cat pipe &>got; cat got) & sleep 1",
    ] {
        let sandbox = Sandbox::new();
        assert_eq!(succeed(&sandbox, &mut script(&sandbox, "", job)).stdout, "late\n", "{job}");
    }
}

#[test]
fn writer_that_waits_for_a_child_in_another_session_or_for_an_orphan_is_waited_for() {
    for job in [
        "(setsid sleep 3 &>/dev/null; echo late) & sleep 1",
        "(word=$(sleep 3 2>&1 & echo late); echo $word) &",
        "exec 3< <(exec setsid sh -c 'sleep 3; echo late' 2>/dev/null); cat /dev/fd/3 &",
        "({ sleep 3 & } 2>&1 | cat; echo late) &",
    ] {
        let sandbox = Sandbox::new();
        assert_eq!(succeed(&sandbox, &mut script(&sandbox, "", job)).stdout, "late\n", "{job}");
    }
}

#[test]
fn writer_that_never_ends_fails_the_run_and_the_results_arrive() {
    for writer in ["while sleep 0.2; do echo tick; done", "yes", "echo | while :; do :; done"] {
        let sandbox = Sandbox::new();
        let job = format!("echo k31 >out/k31; {writer} &");
        let finished = sandbox.start(&mut script(&sandbox, "--grace 1 --out result", &job)).finish(LIMIT);
        assert!(finished.code == Some(125) && finished.stderr.contains("--grace"), "{finished}");
        assert_eq!(read(&sandbox, "result/k31"), "k31\n");
    }
}

#[test]
fn signal_that_ends_a_lingering_writer_is_no_success() {
    let sandbox = Sandbox::new();
    let run = start(&sandbox, "--grace 9999", ENDLESS_WRITER);
    signal(run.id(), Signal::TERM);
    assert_eq!(run.finish(LIMIT).code, Some(143));
}

#[test]
fn exec_waits_for_writers_and_leaves_daemons_running() {
    let sandbox = Sandbox::new();
    let _run = start(&sandbox, "", "echo ready; while :; do sleep 0.1; done");
    let exec =
        |text: &str| succeed(&sandbox, sandbox.spanvm("exec").args(["--", "bash", "-ec", text])).stdout;
    assert_eq!(exec(LATE), "late\n");
    assert_eq!(exec("httpd -f &>/dev/null & echo done"), "done\n");
    exec("ps | grep -q '[h]ttpd -f'");

    let mut visit = sandbox.start(sandbox.spanvm("exec").args(["--", "bash", "-ec", ENDLESS_WRITER]));
    visit.wait_for("ready\n", LIMIT);
    signal(visit.id(), Signal::TERM);
    assert_eq!(visit.finish(LIMIT).code, Some(143));
}

#[test]
fn listing_that_fails_is_not_taken_for_an_empty_folder() {
    // Once a process has ended, and until its parent has heard of that, this folder can be opened but not read.
    let sandbox = Sandbox::new();
    let job = "sh -c 'sleep 1 & echo $! >id; exec sleep 9999' &>/dev/null &
        until grep -qs zombie /proc/$(cat id)/status; do sleep 0.1; done; ln -s /proc/$(<id)/net folder; echo ready; wait";
    let _run = start(&sandbox, "", job);
    let finished = sandbox.start(sandbox.spanvm("cp").args(["folder", "copy"])).finish(LIMIT);
    assert!(finished.code == Some(125) && finished.stderr.contains("cannot read"), "{finished}");
}

#[test]
fn slow_caller_gets_all_that_the_job_has_sent() {
    // The job fills every buffer on the way, and ends with the last bytes in the guest or in the gateway.
    let sandbox = Sandbox::new();
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let job = r#"echo 'while timeout 2 head -c 65536 /dev/zero; do echo $((n += 65536)) >sent; done' >serve
        nc -l -p 81 -e sh serve & until grep -q ':0051 ' /proc/net/tcp; do sleep 0.1; done
        echo ready; wait; cat sent; echo ended >&2"#;
    let run = start(&sandbox, &format!("--forward {}:81", address.port()), job);
    let mut caller = TcpStream::connect(address).unwrap();
    crate::wait_until("the command has ended", || run.stderr().contains("ended").then_some(()));
    sleep(Duration::from_secs(4));
    let received = caller.read_to_end(&mut Vec::new()).unwrap();
    let finished = run.finish(LIMIT);
    assert!(finished.code == Some(0) && received >= finished.last_line().parse().unwrap(), "{finished}");
}

#[test]
fn data_disk_is_synced_under_a_loop_device() {
    let sandbox = Sandbox::new();
    blank_disk(&sandbox);
    let job = "mke2fs /dev/vdb; busybox losetup -f /dev/vdb; mount /dev/loop0 /mnt; seq 1500000 >/mnt/note";
    succeed(&sandbox, &mut script(&sandbox, "--disk data.img", job));
    crate::on_host(&sandbox, "/usr/sbin/debugfs -R 'cat note' data.img >note; seq 1500000 | cmp - note");
}

#[test]
fn data_disk_is_synced_whatever_has_become_of_its_names() {
    let sandbox = Sandbox::new();
    blank_disk(&sandbox);
    let job = "mke2fs /dev/vdb; mv /dev/vdb /dev/data; cd /dev; mount data /mnt; seq 1500000 >/mnt/note
        mount -t tmpfs none /mnt; umount -l /proc";
    succeed(&sandbox, &mut script(&sandbox, "--disk data.img", job));
    let note = succeed(&sandbox, Command::new("/usr/sbin/debugfs").args(["-R", "cat note", "data.img"]));
    assert!(note.stdout.lines().map(str::parse).eq((1..=1_500_000u32).map(Ok)));
}
