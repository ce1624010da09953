//! A command in the guest behaves like one on the host.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::process::Command;

use spanvm_acceptance::{Sandbox, Signal, guest, program, signal};

use crate::{ENDLESS, LIMIT, blank_disk, linux, noise, refused, script, succeed, toy};

#[test]
fn job_has_its_own_streams_and_status() {
    let sandbox = Sandbox::new();
    let mut job = sandbox.start(&mut script(&sandbox, "--cpus 2", "pwd; tr a-z A-Z; echo oops >&2; exit 7"));
    job.send(b"quiet please\n");
    let finished = job.finish(LIMIT);
    let (stderr, _) = finished.stderr.split_once("spanvm: the guest's disk is kept").unwrap();
    assert_eq!((finished.stdout.as_str(), stderr), ("/job\nQUIET PLEASE\n", "oops\n"));
    assert_eq!(finished.code, Some(7));
    assert!(fs::read_to_string(sandbox.path("state/console.log")).unwrap().contains("Linux version"));
    assert_eq!(sandbox.processes(), [0; 0]);
}

#[test]
fn missing_and_killed_commands_have_a_shells_status() {
    let sandbox = Sandbox::new();
    assert_eq!(sandbox.start(&mut linux(&sandbox, "-- no-such-program")).finish(LIMIT).code, Some(127));
    assert_eq!(sandbox.start(&mut script(&sandbox, "", "kill -9 $$")).finish(LIMIT).code, Some(137));
}

#[test]
fn files_and_large_streams_cross_whole_on_a_protected_guest() {
    let sandbox = Sandbox::new();
    let data = noise(5 << 20);
    fs::create_dir_all(sandbox.path("tree/deep")).unwrap();
    fs::write(sandbox.path("tree/deep/data"), &data).unwrap();
    fs::write(sandbox.path("tool"), "#!/bin/sh\ncp -r tree out; cat >out/stdin; seq 300000\n").unwrap();
    fs::set_permissions(sandbox.path("tool"), Permissions::from_mode(0o755)).unwrap();
    let flags =
        "--nodes 3 --cpus 2 --memory 256M --in tree --in tool --out result --summary figures -- ./tool";
    let mut job = sandbox.start(&mut linux(&sandbox, flags));
    job.send(&data);
    let finished = job.finish(LIMIT);
    assert_eq!(finished.code, Some(0), "{finished}");
    assert!(finished.stdout.lines().map(|line| line.parse::<u32>().unwrap()).eq(1..=300_000));
    assert!(fs::read(sandbox.path("result/tree/deep/data")).unwrap() == data);
    assert!(fs::read(sandbox.path("result/stdin")).unwrap() == data);

    let figures: serde_json::Value =
        serde_json::from_slice(&fs::read(sandbox.path("figures")).unwrap()).unwrap();
    assert!(figures["job_seconds"].as_f64().unwrap() < figures["seconds"].as_f64().unwrap(), "{figures}");
    assert!(figures["instructions"].as_u64().unwrap() > figures["misses"].as_u64().unwrap(), "{figures}");
    assert!(figures["nodes"][2]["peak_resident_bytes"].as_u64().unwrap() > 0, "{figures}");
}

#[test]
fn disk_keeps_what_the_guest_wrote_and_the_image_does_not() {
    let sandbox = Sandbox::new();
    blank_disk(&sandbox);
    let write = "mke2fs /dev/vdb; mount /dev/vdb /mnt; echo kept >/mnt/note; echo lost >/note; sync";
    succeed(&sandbox, &mut script(&sandbox, "--disk data.img", write));
    let read = "mount /dev/vdb /mnt; cat /mnt/note; test ! -e /note";
    assert_eq!(succeed(&sandbox, &mut script(&sandbox, "--disk data.img", read)).stdout, "kept\n");
}

#[test]
fn guest_that_dies_under_its_job_is_our_error() {
    let sandbox = Sandbox::new();
    refused(&sandbox, &mut script(&sandbox, "", "busybox poweroff -f; sleep 600"), "console.log");
    assert_eq!(sandbox.processes(), [0; 0]);
}

#[test]
fn interrupt_and_terminate_leave_no_process_even_a_paused_one() {
    let sandbox = Sandbox::new();
    for (sent, status) in [(Signal::INT, 130), (Signal::TERM, 143)] {
        let mut run = sandbox.start(&mut toy(&sandbox, "--nodes 3", ENDLESS));
        run.wait_for("progress 1 ", LIMIT);
        signal(crate::pid(&sandbox.status()["nodes"][1]), Signal::STOP);
        signal(run.id(), sent);
        assert_eq!(run.finish(LIMIT).code, Some(status));
        assert_eq!(sandbox.processes(), [0; 0]);
    }
}

#[test]
fn reader_that_goes_away_stops_the_guest() {
    let sandbox = Sandbox::new();
    let mut shell = Command::new("bash");
    shell.args(["-c", r#""$0" run --state state --image "$1" -- yes | head -1; exit ${PIPESTATUS[0]}"#]);
    let finished = sandbox.start(shell.arg(program("spanvm")).arg(guest("linux"))).finish(LIMIT);
    assert_eq!(
        (finished.code, finished.stdout.as_str(), finished.stderr.lines().count()),
        (Some(141), "y\n", 1)
    );
    assert!(finished.stderr.contains("disk is kept"), "{finished}");
    assert_eq!(sandbox.processes(), [0; 0]);
}

#[test]
fn run_needs_no_root_and_leaves_no_folder_that_it_was_not_asked_for() {
    const NOBODY: u32 = 65534;
    let sandbox = Sandbox::new();
    fs::set_permissions(sandbox.path(""), Permissions::from_mode(0o777)).unwrap();
    fs::copy(guest("toy.elf"), sandbox.path("toy.elf")).unwrap();
    // Copied by another process, so that no thread of this one can fork while the program is open for writing.
    succeed(&sandbox, Command::new("cp").arg(program("spanvm")).arg("spanvm"));
    let mut run = Command::new(sandbox.path("spanvm"));
    run.args("run --nodes 3 --memory 64M --kernel toy.elf".split(' '))
        .env("XDG_STATE_HOME", sandbox.path("home"));
    if rustix::process::getuid().is_root() {
        run.uid(NOBODY).gid(NOBODY);
    }
    assert_eq!(succeed(&sandbox, &mut run).last_line(), "ok hello cpus=3");
    assert_eq!(fs::read_dir(sandbox.path("home/spanvm")).unwrap().count(), 0);
}

/// It is the probe of the full-size benchmark, which would otherwise count its own backlog as a pause.
#[test]
fn ballast_hears_all_the_bytes_that_wait_in_one_turn() {
    let sandbox = Sandbox::new();
    let flags =
        format!("--nodes 1 --cpus 2 --memory 1280M --in {}", spanvm_acceptance::guest("ballast").display());
    let job = "printf %0999dq 0 >typed; ./ballast 1 <typed | grep -c pulse";
    let finished = sandbox.start(&mut script(&sandbox, &flags, job)).finish(LIMIT);
    assert_eq!(finished.stdout, "1\n", "{finished}");
}
