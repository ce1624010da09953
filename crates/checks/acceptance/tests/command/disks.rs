//! The disks under the nodes fill up, hang or are damaged. A run may fail then, but never give a wrong answer.

use std::fs::{self, File};
use std::os::unix::fs::symlink;

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use spanvm_acceptance::{Sandbox, guest};

use crate::{LIMIT, pid, protected_on, refused, script, spanvm};

fn sparse_file(sandbox: &Sandbox, name: &str, bytes: u64) {
    File::create(sandbox.path(name)).unwrap().set_len(bytes).unwrap();
}

#[test]
fn job_whose_write_no_replica_can_take_never_succeeds() {
    let sandbox = Sandbox::new();
    // Like an assembler, it does not ask whether its file has reached the disk.
    let job =
        "echo ready; read; yes | head -c 1M >scratch; sync; echo 3 >/proc/sys/vm/drop_caches; md5sum scratch";
    let mut run = sandbox.start(&mut script(&sandbox, "--nodes 3 --memory 256M", job));
    run.wait_for("ready\n", LIMIT);
    for node in protected_on(&sandbox, 3) {
        let limit = Rlimit { current: Some(1 << 20), maximum: Some(1 << 20) };
        prlimit(Pid::from_raw(pid(&node) as i32), Resource::Fsize, limit).unwrap();
    }
    run.send(b"\n");
    let finished = run.finish(LIMIT);
    assert_eq!((finished.code, finished.stdout.as_str()), (Some(125), "ready\n"), "{finished}");
    assert!(finished.stderr.contains("no replica could"), "{finished}");
}

#[test]
fn job_whose_root_file_system_is_damaged_never_succeeds() {
    let sandbox = Sandbox::new();
    let job = "echo damage >/sys/fs/ext4/vda/trigger_fs_error";
    let finished = sandbox.start(&mut script(&sandbox, "--memory 256M", job)).finish(LIMIT);
    assert_eq!(finished.code, Some(125), "{finished}");
}

#[test]
fn inputs_that_have_no_room_are_refused_before_any_is_sent() {
    let sandbox = Sandbox::new();
    sparse_file(&sandbox, "reads", 14 << 40);
    refused(&sandbox, &mut script(&sandbox, "--in reads", "true"), "larger --size");

    fs::create_dir(sandbox.path("vast")).unwrap();
    symlink(guest("linux/Image"), sandbox.path("vast/Image")).unwrap();
    sparse_file(&sandbox, "vast/rootfs.ext4", 15 << 40);
    let mut run = sandbox.spanvm("run");
    refused(&sandbox, run.args("--nodes 3 --image vast --in reads -- true".split(' ')), "too little disk");
}

#[test]
fn plan_counts_inputs_scratch_and_results() {
    let sandbox = Sandbox::new();
    sparse_file(&sandbox, "reads", 1 << 30);
    let plan = |more: &str| {
        let words =
            format!("plan --json --nodes 3 --memory 1G --node-memory 4G --in reads --results 2G {more}");
        let finished = sandbox.start(spanvm(&words).arg("--image").arg(guest("linux"))).finish(LIMIT);
        let plan: serde_json::Value = serde_json::from_str(&finished.stdout).unwrap();
        (finished.code, plan["storage"]["folder_bytes"].as_u64().unwrap() >> 30)
    };
    assert_eq!(plan("--scratch 4G --server-disk 8G"), (Some(0), 7));
    assert_eq!(plan("--scratch 4G --server-disk 7G"), (Some(1), 7));
    assert_eq!(plan("--scratch 14G"), (Some(1), 17), "the image has 16 GiB");
}
