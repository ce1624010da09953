//! A state folder that is older than its guest, as a loss of power or a backup leaves it, still serves.

use std::fs;
use std::process::Command;

use spanvm_acceptance::{Process, Sandbox, Signal, signal};

use crate::cluster::Cluster;
use crate::members::{ENDLESS_WRITES, assert_flushed_writes_saved, leave_writer};
use crate::{
    ENDLESS, LIMIT, blank_disk, noise, protected_on, read, refused, script, spanvm, succeed, toy, wait_until,
};

fn shell(sandbox: &Sandbox, line: &str) {
    succeed(sandbox, Command::new("sh").args(["-ec", line]));
}

fn back_up(sandbox: &Sandbox, client: &Process) {
    signal(client.id(), Signal::STOP);
    shell(sandbox, "cp -a state/streams backup");
    signal(client.id(), Signal::CONT);
}

/// Puts back the streams, and leaves the folder knowing neither that the guest started nor any view.
fn restore(sandbox: &Sandbox) {
    shell(sandbox, "rm -r state/streams; mv backup state/streams; : >state/view.json");
    shell(sandbox, "sed -i s/Started/Loading/ state/run.json");
}

#[test]
fn streams_go_on_from_where_the_guest_is() {
    let sandbox = Sandbox::new();
    let job = "read a; echo $a; read b; seq 500000; echo $b; read c; echo $c; exit 7";
    let mut first = sandbox.start(&mut script(&sandbox, "--nodes 3 --memory 256M", job));
    first.send(b"one\n");
    first.wait_for("one\n", LIMIT);
    back_up(&sandbox, &first);
    first.send(b"two\n");
    first.wait_for("two\n", LIMIT);
    signal(first.id(), Signal::KILL);
    fs::write(sandbox.path("expected"), first.finish(LIMIT).stdout + "three\n").unwrap();
    restore(&sandbox);

    let mut next = sandbox.start(&mut sandbox.spanvm("attach"));
    next.send(b"three\n");
    let finished = next.finish(LIMIT);
    assert_eq!(finished.code, Some(7), "{finished}");
    assert!(finished.stderr.contains("got further than its folder says"), "{finished}");
    assert!(fs::read_to_string(sandbox.path("expected")).unwrap().ends_with(&finished.stdout));
    assert_eq!(finished.last_line(), "three");
}

#[test]
fn results_and_the_exit_status_arrive_though_the_guest_has_forgotten_some() {
    let sandbox = Sandbox::new();
    fs::write(sandbox.path("data"), noise(4 << 20)).unwrap();
    // A folder in the way of the second file stops the first client halfway.
    let job = "echo ready; read; cp data out/a; cp data out/b; ls -U out | tail -1; read; exit 7";
    let mut first = sandbox.start(&mut script(&sandbox, "--in data --out result", job));
    first.wait_for("ready\n", LIMIT);
    back_up(&sandbox, &first);
    first.send(b"\n");
    let last = wait_until("the job names its last file", || first.stdout().lines().nth(1).map(String::from));
    fs::create_dir(sandbox.path("result").join(&last)).unwrap();
    first.send(b"\n");
    assert_eq!(first.finish(LIMIT).code, Some(125));
    fs::remove_dir(sandbox.path("result").join(&last)).unwrap();
    restore(&sandbox);

    let finished = sandbox.start(&mut sandbox.spanvm("attach")).finish(LIMIT);
    assert_eq!(finished.code, Some(7), "{finished}");
    for name in ["result/a", "result/b"] {
        assert!(fs::read(sandbox.path(name)).unwrap() == noise(4 << 20), "{name}");
    }
}

#[test]
fn job_is_not_over_before_its_stdout_though_the_guest_has_forgotten_results() {
    let sandbox = Sandbox::new();
    let job = "echo ready; read; seq 100000; head -c 4M /dev/zero >out/zeros";
    let run = script(&sandbox, "--out result", job);
    // The first client's reader takes one line, so the rest of stdout is still in the guest after the results.
    let mut stalled = Command::new("bash");
    stalled.args(["-c", r#"exec "$@" > >(head -1; sleep 1000)"#, "-"]);
    let mut first = sandbox.start(stalled.arg(run.get_program()).args(run.get_args()));
    first.wait_for("ready\n", LIMIT);
    back_up(&sandbox, &first);
    first.send(b"\n");
    wait_until("the result has come", || sandbox.path("result/zeros").exists().then_some(()));
    signal(first.id(), Signal::KILL);
    first.finish(LIMIT);
    restore(&sandbox);

    let attach = sandbox.spanvm("attach");
    let mut slow = Command::new("bash");
    let steps = r#""$@" | wc -c; echo ${PIPESTATUS[0]}; "$@" | { sleep 2; tail -1; }"#;
    slow.args(["-c", steps, "-"]).arg(attach.get_program());
    assert_eq!(succeed(&sandbox, slow.args(attach.get_args())).stdout, "0\n125\n100000\n");
}

fn forget_start(sandbox: &Sandbox) {
    shell(sandbox, "sed -i 's/Started/Loading/; s/Suspended/Loading/' state/run.json");
}

#[test]
fn folder_from_before_the_start_gives_up_neither_a_guest_nor_its_writes() {
    for verb in ["recover-disk", "stop"] {
        let sandbox = Sandbox::new();
        let mut cluster = Cluster::of_three(&sandbox);
        let console = leave_writer(&sandbox, &cluster.flags());
        if verb == "recover-disk" {
            forget_start(&sandbox);
            refused(&sandbox, &mut sandbox.spanvm(verb), "still lives");
        }
        cluster.nodes.clear();
        cluster.restart(&sandbox);
        forget_start(&sandbox);
        succeed(&sandbox, &mut sandbox.spanvm(verb));
        assert_flushed_writes_saved(&sandbox, &console);
    }
}

#[test]
fn folder_from_before_the_start_resumes_a_snapshot() {
    let sandbox = Sandbox::new();
    let cluster = Cluster::of_three(&sandbox);
    let mut run = sandbox.start(&mut toy(&sandbox, &cluster.flags(), ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    succeed(&sandbox, &mut sandbox.spanvm("suspend"));
    assert_eq!(run.finish(LIMIT).code, Some(75));
    forget_start(&sandbox);
    sandbox.start(&mut sandbox.spanvm("resume")).wait_for("progress", LIMIT);
}

#[test]
fn copy_of_a_local_folder_does_not_take_the_nodes_for_dead() {
    let sandbox = Sandbox::new();
    blank_disk(&sandbox);
    let mut run = sandbox.start(&mut toy(&sandbox, "--nodes 3 --disk data.img", ENDLESS_WRITES));
    run.wait_for("flushed version=3\n", LIMIT);
    protected_on(&sandbox, 3);
    signal(run.id(), Signal::KILL);
    let console = run.finish(LIMIT).stdout;
    shell(&sandbox, "cp -a state backup");
    for verb in ["stop", "stop --force", "attach", "resume"] {
        refused(&sandbox, &mut spanvm(&format!("{verb} --state backup")), "is a copy");
    }
    sandbox.processes().into_iter().for_each(|node| signal(node, Signal::STOP));
    refused(&sandbox, &mut spanvm("stop --state backup"), "is a copy");
    sandbox.processes().into_iter().for_each(|node| signal(node, Signal::CONT));
    assert!(read(&sandbox, "data.img").bytes().all(|byte| byte == 0));
    succeed(&sandbox, &mut sandbox.spanvm("stop"));
    assert_flushed_writes_saved(&sandbox, &console);
}

#[test]
fn copy_does_not_take_paused_nodes_for_dead_once_their_folder_has_moved() {
    let sandbox = Sandbox::new();
    blank_disk(&sandbox);
    let mut run = sandbox.start(&mut toy(&sandbox, "--nodes 3 --disk data.img", ENDLESS_WRITES));
    run.wait_for("flushed version=3\n", LIMIT);
    protected_on(&sandbox, 3);
    signal(run.id(), Signal::KILL);
    let console = run.finish(LIMIT).stdout;
    sandbox.processes().into_iter().for_each(|node| signal(node, Signal::STOP));
    shell(&sandbox, "cp -a state backup; mv state moved");
    refused(&sandbox, &mut spanvm("stop --state backup"), "is a copy");
    assert!(read(&sandbox, "data.img").bytes().all(|byte| byte == 0));
    succeed(&sandbox, &mut spanvm("stop --force --state moved"));
    assert_flushed_writes_saved(&sandbox, &console);
}

#[test]
fn copy_is_refused_once_the_original_has_been_resumed_on_new_nodes() {
    let sandbox = Sandbox::new();
    blank_disk(&sandbox);
    let mut run = sandbox.start(&mut toy(&sandbox, "--nodes 3 --disk data.img", ENDLESS_WRITES));
    run.wait_for("flushed version=3\n", LIMIT);
    protected_on(&sandbox, 3);
    signal(run.id(), Signal::KILL);
    run.finish(LIMIT);
    sandbox.processes().into_iter().for_each(|node| signal(node, Signal::STOP));
    shell(&sandbox, "cp -a state running");
    sandbox.processes().into_iter().for_each(|node| signal(node, Signal::CONT));
    succeed(&sandbox, &mut sandbox.spanvm("suspend"));
    shell(&sandbox, "cp -a state suspended");
    let mut run = sandbox.start(&mut sandbox.spanvm("resume"));
    run.wait_for("flushed version=", LIMIT);
    signal(run.id(), Signal::KILL);
    run.finish(LIMIT);
    for copy in ["running", "suspended"] {
        for verb in ["stop", "stop --force", "attach", "resume", "recover-disk"] {
            refused(&sandbox, &mut spanvm(&format!("{verb} --state {copy}")), "is a copy");
        }
    }
    assert!(read(&sandbox, "data.img").bytes().all(|byte| byte == 0));
    succeed(&sandbox, &mut sandbox.spanvm("stop"));
}

#[test]
fn moved_folder_still_gives_its_disk_back() {
    let sandbox = Sandbox::new();
    blank_disk(&sandbox);
    let mut run = sandbox.start(&mut toy(&sandbox, "--nodes 3 --disk data.img", ENDLESS_WRITES));
    run.wait_for("flushed version=3\n", LIMIT);
    succeed(&sandbox, &mut sandbox.spanvm("suspend"));
    let console = run.finish(LIMIT).stdout;
    shell(&sandbox, "mv state moved");
    succeed(&sandbox, &mut spanvm("stop --state moved"));
    assert_flushed_writes_saved(&sandbox, &console);
}

/// The folder does not know of the snapshot, as when the nodes made it on SIGTERM.
#[test]
fn snapshot_outlives_the_absence_of_two_folders() {
    let sandbox = Sandbox::new();
    blank_disk(&sandbox);
    suspend_unnoted(&sandbox, sandbox.start(&mut toy(&sandbox, "--nodes 4 --disk data.img", ENDLESS)));
    shell(&sandbox, "mv state/node1 state/node2 .");
    refused(&sandbox, &mut sandbox.spanvm("recover-disk"), "suspended");
    refused(&sandbox, &mut toy(&sandbox, "", "test=hello"), "suspended");
    assert_eq!(sandbox.start(&mut sandbox.spanvm("attach")).finish(LIMIT).code, Some(75));
    refused(&sandbox, &mut sandbox.spanvm("resume"), "put back");
    shell(&sandbox, "mv node1 node2 state");
    sandbox.start(&mut sandbox.spanvm("resume")).wait_for("progress", LIMIT);
}

#[test]
fn next_run_removes_no_file_of_the_users_from_a_folder_that_is_named_like_a_nodes() {
    let sandbox = Sandbox::new();
    shell(
        &sandbox,
        "umask 77; mkdir -p state/node0 state/node7; echo mine | tee state/node0/notes >state/node7/notes",
    );
    succeed(&sandbox, &mut toy(&sandbox, "--nodes 2", "test=hello"));
    succeed(&sandbox, &mut toy(&sandbox, "", "test=hello"));
    assert_eq!(read(&sandbox, "state/node0/notes") + &read(&sandbox, "state/node7/notes"), "mine\nmine\n");
    assert!(!sandbox.path("state/node1").exists());
}

/// Leaves a suspended guest whose folder does not know of the snapshot.
fn suspend_unnoted(sandbox: &Sandbox, mut run: Process) {
    run.wait_for("progress", LIMIT);
    succeed(sandbox, &mut sandbox.spanvm("suspend"));
    run.finish(LIMIT);
    shell(sandbox, "sed -i s/Suspended/Started/ state/run.json");
}

/// A folder in the place of a share can be opened, and the host refuses to read it.
#[test]
fn snapshot_outlives_errors_in_reading_its_shares() {
    let sandbox = Sandbox::new();
    suspend_unnoted(&sandbox, sandbox.start(&mut toy(&sandbox, "--nodes 3", ENDLESS)));
    for nodes in ["[01]", "2"] {
        shell(
            &sandbox,
            &format!("for it in state/node{nodes}/disks/*/share; do mv $it $it.away; mkdir $it; done"),
        );
        refused(&sandbox, &mut toy(&sandbox, "", "test=hello"), "suspended");
        refused(&sandbox, &mut sandbox.spanvm("resume"), "try again");
    }
    assert_eq!(sandbox.start(&mut sandbox.spanvm("attach")).finish(LIMIT).code, Some(75));
    shell(&sandbox, "for it in state/node?/disks/*/share; do rmdir $it; mv $it.away $it; done");
    sandbox.start(&mut sandbox.spanvm("resume")).wait_for("progress", LIMIT);
}

/// A share begins with its manifest's length, the manifest, and a CRC of both. A manifest begins with its version.
#[test]
fn snapshot_of_another_protocol_is_not_taken_for_a_lost_guest() {
    let sandbox = Sandbox::new();
    blank_disk(&sandbox);
    suspend_unnoted(&sandbox, sandbox.start(&mut toy(&sandbox, "--nodes 3 --disk data.img", ENDLESS)));
    let found = succeed(&sandbox, Command::new("find").args(["state", "-name", "share"])).stdout;
    let shares =
        Vec::from_iter(found.lines().map(|it| (sandbox.path(it), fs::read(sandbox.path(it)).unwrap())));
    for has_other_form in [false, true] {
        for (path, share) in &shares {
            let length = if has_other_form { 1 } else { u32::from_le_bytes(share[..4].try_into().unwrap()) };
            let mut start = [&length.to_le_bytes(), &share[4..][..length as usize]].concat();
            start[4] ^= 1;
            fs::write(path, [&start[..], &crc32fast::hash(&start).to_le_bytes()].concat()).unwrap();
        }
        assert_eq!(sandbox.status()["suspended"], true);
        refused(&sandbox, &mut sandbox.spanvm("recover-disk"), "suspended");
    }
    shares.iter().for_each(|(path, share)| fs::write(path, share).unwrap());
    sandbox.start(&mut sandbox.spanvm("resume")).wait_for("progress", LIMIT);
}

/// Two of the three would have said if the guest had gone on from it.
#[test]
fn one_share_does_not_show_that_a_guest_which_may_have_moved_is_suspended() {
    let sandbox = Sandbox::new();
    let mut cluster = Cluster::of_three(&sandbox);
    suspend_unnoted(&sandbox, sandbox.start(&mut toy(&sandbox, &cluster.flags(), ENDLESS)));
    cluster.nodes.clear();
    shell(&sandbox, "rm -r server0 server1");
    cluster.restart(&sandbox);
    assert_eq!(sandbox.status()["state"], "frozen");
    let finished = sandbox.start(&mut sandbox.spanvm("attach")).finish(LIMIT);
    assert!(finished.code == Some(125) && finished.stderr.contains("cannot tell"), "{finished}");
}

/// The folders are as after a loss of power when only one node had begun its second share.
#[test]
fn shares_of_an_earlier_snapshot_do_not_make_an_unfinished_one_pass_for_a_suspension() {
    let sandbox = Sandbox::new();
    suspend_unnoted(&sandbox, sandbox.start(&mut toy(&sandbox, "--nodes 3", ENDLESS)));
    shell(&sandbox, "for it in state/node[01]/disks/*; do cp $it/share $it/first; done");
    suspend_unnoted(&sandbox, sandbox.start(&mut sandbox.spanvm("resume")));
    shell(&sandbox, "for it in state/node[01]/disks/*; do rm $it/share; mv $it/first $it/share.spent; done");
    assert_eq!(sandbox.status()["lost"], true);
}

/// Leaves a job on a cluster with no client.
fn leave_job(sandbox: &Sandbox) -> Cluster {
    let cluster = Cluster::of_three(sandbox);
    let run =
        crate::start(sandbox, &format!("{} --memory 128M", cluster.flags()), "echo ready; sleep infinity");
    signal(run.id(), Signal::KILL);
    run.finish(LIMIT);
    cluster
}

#[test]
fn run_is_not_forgotten_while_its_replicas_cannot_be_freed() {
    let sandbox = Sandbox::new();
    let mut cluster = leave_job(&sandbox);
    succeed(&sandbox, sandbox.spanvm("stop").arg("--force"));
    cluster.nodes.clear();
    refused(&sandbox, &mut sandbox.spanvm("rm"), "cannot be reached");
    cluster.restart(&sandbox);
    shell(&sandbox, "find server? -name '*.img' | grep -q .");
    succeed(&sandbox, &mut sandbox.spanvm("rm"));
    shell(&sandbox, "! find server? -name '*.img' | grep .");
}

#[test]
fn force_ends_a_run_whose_cluster_and_key_are_gone() {
    let sandbox = Sandbox::new();
    drop(leave_job(&sandbox));
    shell(&sandbox, "rm -r keys");
    refused(&sandbox, &mut sandbox.spanvm("stop"), "cluster.key");
    for verb in ["stop", "rm"] {
        let finished = succeed(&sandbox, sandbox.spanvm(verb).arg("--force"));
        assert!(finished.stderr.contains("be reached"), "{finished}");
    }
    succeed(&sandbox, &mut toy(&sandbox, "", "test=hello"));
}

#[test]
fn copy_that_the_guest_has_left_behind_is_refused_and_can_be_removed() {
    let sandbox = Sandbox::new();
    blank_disk(&sandbox);
    let write_and_suspend = |command: &mut Command| {
        let mut run = sandbox.start(command);
        run.wait_for("flushed version=", LIMIT);
        protected_on(&sandbox, 3);
        succeed(&sandbox, &mut sandbox.spanvm("suspend"));
        run.finish(LIMIT).stdout
    };
    let mut console = write_and_suspend(&mut toy(&sandbox, "--nodes 3 --disk data.img", ENDLESS_WRITES));
    shell(&sandbox, "cp -a state copy");
    console += &write_and_suspend(&mut sandbox.spanvm("resume"));
    shell(&sandbox, "mv state moved");
    for verb in ["stop", "stop --force", "attach", "resume", "recover-disk", "recover-disk --to saved"] {
        refused(&sandbox, &mut spanvm(&format!("{verb} --state copy")), "has gone on since");
    }
    succeed(&sandbox, &mut spanvm("recover-disk --state copy --stale --to saved"));
    succeed(&sandbox, &mut spanvm("rm --state copy"));
    shell(&sandbox, "! ls copy/node?/disks/*/copy-*");
    assert!(read(&sandbox, "data.img").bytes().all(|byte| byte == 0));
    succeed(&sandbox, &mut spanvm("stop --state moved"));
    assert_flushed_writes_saved(&sandbox, &console);
}
