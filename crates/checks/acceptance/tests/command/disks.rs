//! The disks under the nodes fill up, hang or are damaged. A run may fail then, but never give a wrong answer.

use std::fs::{self, File};
use std::mem::ManuallyDrop;
use std::os::unix::fs::{FileExt, symlink};
use std::path::PathBuf;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::Value;
use spanvm_acceptance::{Process, Sandbox, Signal, guest, signal};
use spanvm_disk::Export;

use crate::members::{ENDLESS_WRITES, assert_flushed_writes_saved};
use crate::{
    LIMIT, blank_disk, has_role, pid, protected_on, refused, script, spanvm, succeed, toy, wait_until,
};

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
fn job_whose_write_only_one_disk_can_take_ends_with_an_error() {
    let sandbox = Sandbox::new();
    let job = "echo ready; read; yes | head -c 1M >scratch; sync; echo confirmed";
    let mut run = sandbox.start(&mut script(&sandbox, "--nodes 3 --memory 256M", job));
    run.wait_for("ready\n", LIMIT);
    for node in &protected_on(&sandbox, 3)[1..] {
        let limit = Rlimit { current: Some(1 << 20), maximum: Some(1 << 20) };
        prlimit(Pid::from_raw(pid(node) as i32), Resource::Fsize, limit).unwrap();
    }
    run.send(b"\n");
    let finished = run.finish(LIMIT);
    assert_eq!((finished.code, finished.stdout.as_str()), (Some(125), "ready\n"), "{finished}");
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
    assert_eq!(plan("--scratch 4G --server-disk 9G"), (Some(0), 8));
    assert_eq!(plan("--scratch 4G --server-disk 8G"), (Some(1), 8), "the snapshot takes 1 GiB of that");
    assert_eq!(plan("--scratch 4G --server-disk 7G"), (Some(1), 8));
    assert_eq!(plan("--scratch 14G"), (Some(0), 19), "the image has 16 GiB, and grows");
    assert_eq!(plan("--scratch 9T").0, Some(1), "it grows to 8 TiB");
}

/// A guest on three nodes that writes to its disk for ever. Each has a replica.
fn start_writing(sandbox: &Sandbox) -> (Process, Vec<Value>) {
    blank_disk(sandbox);
    let mut run = sandbox.start(&mut toy(sandbox, "--nodes 3 --disk data.img", ENDLESS_WRITES));
    run.wait_for("flushed version=3\n", LIMIT);
    (run, protected_on(sandbox, 3))
}

fn see_more_flushes(run: &mut Process) {
    run.wait_for(&format!("flushed version={}\n", run.stdout().lines().count() + 5), LIMIT);
}

/// Kills the client and every node, and returns what the guest had said.
fn cut_power(sandbox: &Sandbox, run: Process) -> String {
    signal(run.id(), Signal::KILL);
    let console = run.finish(LIMIT).stdout;
    sandbox.processes().into_iter().for_each(|node| signal(node, Signal::STOP));
    sandbox.processes().into_iter().for_each(|node| signal(node, Signal::KILL));
    wait_until("every node has died", || sandbox.processes().is_empty().then_some(()));
    console
}

/// So that a test of another kind of evidence does not pass by this one.
fn forget_generation(sandbox: &Sandbox) {
    for name in [".data.img.generation", "state/streams/generation"] {
        fs::remove_file(sandbox.path(name)).unwrap();
    }
    crate::on_host(
        sandbox,
        r#"run=$(ls state/node0/disks); for home in "${XDG_STATE_HOME:-$HOME/.local/state}/spanvm-witness" /var/tmp/spanvm-witness-$EUID; do
            rm -f "$home/${run#run-}/generation"
        done"#,
    );
}

/// One replica is left, which proves nothing, and has every write all the same.
pub fn assert_lone_replica_has_flushed_writes(sandbox: &Sandbox, console: &str) {
    refused(sandbox, sandbox.spanvm("recover-disk").args(["--to", "saved"]), "--stale");
    assert!(fs::read(sandbox.path("data.img")).unwrap().iter().all(|&byte| byte == 0));
    refused(
        sandbox,
        sandbox.spanvm("recover-disk").args(["--to", "data.img", "--stale"]),
        "replaces nothing",
    );
    succeed(sandbox, sandbox.spanvm("recover-disk").args(["--to", "saved", "--stale"]));
    fs::rename(sandbox.path("saved"), sandbox.path("data.img")).unwrap();
    assert_flushed_writes_saved(sandbox, console);
}

fn run_folder(sandbox: &Sandbox, node: usize) -> PathBuf {
    fs::read_dir(sandbox.path(&format!("state/node{node}/disks"))).unwrap().next().unwrap().unwrap().path()
}

#[test]
fn recovery_prefers_a_current_replica_to_one_from_a_backup() {
    let sandbox = Sandbox::new();
    let (mut run, _) = start_writing(&sandbox);
    succeed(&sandbox, Command::new("cp").args(["-a", "state/node0/disks", "backup"]));
    see_more_flushes(&mut run);
    let console = cut_power(&sandbox, run);
    fs::remove_dir_all(sandbox.path("state/node0/disks")).unwrap();
    fs::rename(sandbox.path("backup"), sandbox.path("state/node0/disks")).unwrap();
    succeed(&sandbox, &mut sandbox.spanvm("recover-disk"));
    assert_flushed_writes_saved(&sandbox, &console);
}

#[test]
fn recovery_mends_a_damaged_replica_from_the_other() {
    let sandbox = Sandbox::new();
    let (run, nodes) = start_writing(&sandbox);
    let console = cut_power(&sandbox, run);
    let image = run_folder(&sandbox, 0).join(format!("copy-0-{}/0.img", nodes[0]["id"]));
    File::options().write(true).open(image).unwrap().write_all_at(&vec![7; 16 << 20], 0).unwrap();
    succeed(&sandbox, &mut sandbox.spanvm("recover-disk"));
    assert_flushed_writes_saved(&sandbox, &console);
}

#[test]
fn recovery_refuses_a_replica_that_only_a_lost_view_could_show_to_be_stale() {
    let sandbox = Sandbox::new();
    let (mut run, nodes) = start_writing(&sandbox);
    signal(pid(&nodes[0]), Signal::KILL);
    see_more_flushes(&mut run);
    cut_power(&sandbox, run);
    File::create(sandbox.path("state/view.json")).unwrap();
    forget_generation(&sandbox);
    (1..3).for_each(|node| fs::remove_dir_all(run_folder(&sandbox, node)).unwrap());
    refused(&sandbox, sandbox.spanvm("recover-disk").args(["--to", "copy"]), "view.json");
}

#[test]
fn replicas_whose_disks_hang_are_reported_and_given_up_once_two_others_are_whole() {
    let sandbox = Sandbox::new();
    let (mut run, nodes) = start_writing(&sandbox);
    // A replica records each view through this name, and opening a pipe that nobody reads blocks for ever.
    let pipes =
        [0, 1, 2].map(|node| run_folder(&sandbox, node).join(format!("view-{}.new", nodes[node]["id"])));
    succeed(&sandbox, Command::new("mkfifo").args(&pipes));
    succeed(&sandbox, &mut sandbox.spanvm("add-node"));
    let keepers = || {
        let members = sandbox.status()["nodes"].as_array().unwrap().clone();
        assert!(members.len() == 4 && members.iter().zip(&nodes).all(|(now, then)| now["id"] == then["id"]));
        Vec::from_iter((0..3).filter(|&node| has_role(&members[node], "disk")))
    };
    sleep(Duration::from_secs(24));
    let (status, hung) = (sandbox.status(), keepers());
    assert!(status["detail"].as_str().is_some_and(|detail| detail.contains("does not answer")), "{status}");
    assert!(status["protected"] == false && hung.len() >= 2, "{status}");

    fs::rename(&pipes[hung[0]], sandbox.path("pipe")).unwrap();
    fs::read(sandbox.path("pipe")).unwrap();
    let mended = Instant::now();
    see_more_flushes(&mut run);
    assert!(mended.elapsed() < Duration::from_secs(30) && keepers() == [hung[0]]);
    signal(run.id(), Signal::INT);
    assert_flushed_writes_saved(&sandbox, &run.finish(LIMIT).stdout);
}

/// The node in `node1` is lost, and the one in `node3`, which is to take its replica, has a disk that `spoil` has harmed.
fn fill_on_a_bad_disk(nodes: usize, spoil: impl Fn(&Sandbox, &Value)) {
    let sandbox = Sandbox::new();
    blank_disk(&sandbox);
    let mut run =
        sandbox.start(&mut toy(&sandbox, &format!("--nodes {nodes} --disk data.img"), ENDLESS_WRITES));
    run.wait_for("flushed version=3\n", LIMIT);
    let before = protected_on(&sandbox, nodes);
    spoil(&sandbox, &before[3]);
    signal(pid(&before[1]), Signal::KILL);
    wait_until("the guest has failed over", || (sandbox.status()["failovers"] == 1).then_some(()));
    let failed_over = Instant::now();
    let _spare = (nodes == 4).then(|| sandbox.start(&mut sandbox.spanvm("add-node")));
    let is_sealed = || {
        let children = |path: PathBuf| fs::read_dir(path).into_iter().flatten().flatten().map(|it| it.path());
        children(sandbox.path("state/node4/disks"))
            .flat_map(children)
            .any(|copy| copy.join("seal.json").exists())
    };
    while sandbox.status()["protected"] == false || !is_sealed() {
        assert!(failed_over.elapsed() < Duration::from_secs(60), "{}", sandbox.status());
        sleep(Duration::from_millis(200));
    }
    // The new replica must be good enough to be the only one.
    see_more_flushes(&mut run);
    let console = cut_power(&sandbox, run);
    (0..4).for_each(|node| fs::remove_dir_all(run_folder(&sandbox, node)).unwrap());
    assert_lone_replica_has_flushed_writes(&sandbox, &console);
}

#[test]
fn new_replica_whose_disk_hangs_moves_to_a_node_that_joins() {
    fill_on_a_bad_disk(4, |sandbox, node| {
        let pipe = run_folder(sandbox, 3).join(format!("view-{}.new", node["id"]));
        succeed(sandbox, Command::new("mkfifo").arg(pipe));
    });
}

#[test]
fn new_replica_whose_disk_is_full_moves_to_another_member() {
    fill_on_a_bad_disk(5, |_, node| {
        let limit = Rlimit { current: Some(1 << 20), maximum: None };
        prlimit(Pid::from_raw(pid(node) as i32), Resource::Fsize, limit).unwrap();
    });
}

#[test]
fn recovery_gives_blocks_that_it_cannot_check_only_when_told_to() {
    let sandbox = Sandbox::new();
    blank_disk(&sandbox);
    let job = "yes | dd of=/dev/vdb bs=4K count=2 iflag=fullblock oflag=direct; echo ready; sleep 1000";
    let run = crate::start(&sandbox, "--nodes 3 --memory 256M --disk data.img", job);
    let nodes = protected_on(&sandbox, 3);
    cut_power(&sandbox, run);
    for (node, member) in nodes.iter().enumerate() {
        let image = run_folder(&sandbox, node).join(format!("copy-0-{}/1.img", member["id"]));
        File::options().write(true).open(image).unwrap().write_all_at(b"?", 20_000).unwrap();
    }

    let finished = sandbox.start(&mut sandbox.spanvm("recover-disk")).finish(LIMIT);
    assert!(finished.code == Some(125) && finished.stderr.contains("--unchecked"), "{finished}");
    assert!(fs::read(sandbox.path("data.img")).unwrap().iter().all(|&byte| byte == 0));
    let finished = succeed(&sandbox, sandbox.spanvm("recover-disk").args(["--to", "copy", "--unchecked"]));
    assert!(finished.stderr.contains("offsets 16384"), "{finished}");
    assert!(fs::read(sandbox.path("copy")).unwrap().starts_with(b"y\n"));
}

#[test]
fn disk_that_has_changed_is_left_alone_and_the_runs_own_is_kept() {
    let sandbox = Sandbox::new();
    let (run, _) = start_writing(&sandbox);
    let disk = File::options().write(true).open(sandbox.path("data.img")).unwrap();
    let modified = disk.metadata().unwrap().modified().unwrap();
    disk.write_all_at(b"newer", 0).and_then(|()| disk.set_modified(modified)).unwrap();
    signal(run.id(), Signal::INT);
    let finished = run.finish(LIMIT);
    assert!(finished.code == Some(125) && finished.stderr.contains("has changed"), "{finished}");
    for verb in ["attach", "stop", "recover-disk"] {
        assert_eq!(sandbox.start(&mut sandbox.spanvm(verb)).finish(LIMIT).code, Some(125), "{verb}");
    }
    assert!(fs::read(sandbox.path("data.img")).unwrap().starts_with(b"newer"));

    succeed(&sandbox, sandbox.spanvm("recover-disk").args(["--to", "own.img"]));
    succeed(&sandbox, &mut sandbox.spanvm("rm"));
    succeed(&sandbox, &mut toy(&sandbox, "", "test=hello"));
    fs::rename(sandbox.path("own.img"), sandbox.path("data.img")).unwrap();
    assert_flushed_writes_saved(&sandbox, &finished.stdout);
}

#[test]
fn disk_is_not_written_back_under_another_runs_lock_and_can_be_written_back_twice() {
    let sandbox = Sandbox::new();
    let (run, _) = start_writing(&sandbox);
    let console = cut_power(&sandbox, run);
    let other = File::open(sandbox.path("data.img")).unwrap();
    other.lock().unwrap();
    let finished = sandbox.start(&mut sandbox.spanvm("recover-disk")).finish(LIMIT);
    assert!(finished.code == Some(125) && finished.stderr.contains("another guest"), "{finished}");
    // As a client leaves it that is killed between replacing the file and saying so.
    succeed(&sandbox, sandbox.spanvm("recover-disk").args(["--to", "own.img"]));
    fs::rename(sandbox.path("own.img"), sandbox.path("data.img")).unwrap();
    succeed(&sandbox, &mut sandbox.spanvm("recover-disk"));
    assert_flushed_writes_saved(&sandbox, &console);
}

#[test]
fn disk_that_has_changed_is_not_replaced_by_being_named_nor_reported_as_saved() {
    let sandbox = Sandbox::new();
    let (run, _) = start_writing(&sandbox);
    cut_power(&sandbox, run);
    File::options().write(true).open(sandbox.path("data.img")).unwrap().write_all_at(b"newer", 0).unwrap();
    symlink("data.img", sandbox.path("alias")).unwrap();
    for verb in ["recover-disk --to data.img", "recover-disk --to alias --unchecked", "recover-disk"] {
        let mut command = spanvm(&format!("{verb} --state state"));
        let finished = sandbox.start(&mut command).finish(LIMIT);
        assert!(finished.code == Some(125) && finished.stderr.contains("has changed"), "{finished}");
    }
    let other = File::create(sandbox.path("other.img")).unwrap();
    other.lock().unwrap();
    for source in ["--state state", "--from state/node0 --from state/node1"] {
        refused(&sandbox, &mut spanvm(&format!("recover-disk {source} --to other.img")), "another guest");
    }
    succeed(&sandbox, &mut sandbox.spanvm("rm"));
    refused(&sandbox, &mut sandbox.spanvm("recover-disk"), "not kept");
    assert!(fs::read(sandbox.path("data.img")).unwrap().starts_with(b"newer"));
}

#[test]
fn disk_whose_replicas_cannot_be_found_is_given_up_only_by_force() {
    for is_gone_for_good in [true, false] {
        let sandbox = Sandbox::new();
        let (run, _) = start_writing(&sandbox);
        cut_power(&sandbox, run);
        refused(&sandbox, sandbox.spanvm("rm").arg("--force"), "has not ended");
        let places = [0, 1, 2].map(|it| ["state/node", "away"].map(|at| sandbox.path(&format!("{at}{it}"))));
        places.iter().for_each(|[home, away]| fs::rename(home, away).unwrap());
        let finished = sandbox.start(sandbox.spanvm("stop").arg("--force")).finish(LIMIT);
        assert!(finished.code == Some(125) && finished.stderr.contains("rm --force"), "{finished}");
        if !is_gone_for_good {
            places.iter().for_each(|[home, away]| fs::rename(away, home).unwrap());
        }
        refused(&sandbox, &mut sandbox.spanvm("rm"), "rm --force");
        refused(&sandbox, &mut toy(&sandbox, "", "test=hello"), "rm --force");
        if !is_gone_for_good {
            succeed(&sandbox, sandbox.spanvm("recover-disk").args(["--to", "copy"]));
        }
        succeed(&sandbox, sandbox.spanvm("rm").arg("--force"));
        refused(&sandbox, &mut sandbox.spanvm("recover-disk"), "not kept");
        assert!(fs::read(sandbox.path("data.img")).unwrap().iter().all(|&byte| byte == 0));
        succeed(&sandbox, &mut toy(&sandbox, "", "test=hello"));
    }
}

#[test]
fn job_whose_disk_was_not_written_back_has_not_succeeded() {
    let sandbox = Sandbox::new();
    blank_disk(&sandbox);
    let home = [("XDG_STATE_HOME", sandbox.path("home")), ("TMPDIR", sandbox.path(""))];
    let job = "echo own >/dev/vdb; echo ready; read";
    let mut run = sandbox.start(script(&sandbox, "--disk data.img", job).envs(home.clone()));
    run.wait_for("ready\n", LIMIT);
    File::options().write(true).open(sandbox.path("data.img")).unwrap().write_all_at(b"newer", 0).unwrap();
    run.send(b"\n");
    assert_eq!(run.finish(LIMIT).code, Some(125));
    let listing = succeed(&sandbox, spanvm("list").envs(home)).stdout;
    assert!(listing.contains("stopped, disk kept"), "{listing}");
    succeed(&sandbox, &mut sandbox.spanvm("rm"));
    assert_eq!(sandbox.start(&mut sandbox.spanvm("attach")).finish(LIMIT).code, Some(125));
}

#[test]
fn stale_folder_alone_is_refused_while_anything_else_of_its_run_can_show_that() {
    let sandbox = Sandbox::new();
    let (mut run, nodes) = start_writing(&sandbox);
    signal(pid(&nodes[0]), Signal::KILL);
    wait_until("the guest has failed over", || (sandbox.status()["failovers"] == 1).then_some(()));
    see_more_flushes(&mut run);
    let mark = sandbox.path("state/node0/superseded.json");
    wait_until("the folder is marked", || fs::metadata(&mark).ok().filter(|it| it.len() > 0));
    let console = cut_power(&sandbox, run);
    succeed(&sandbox, Command::new("cp").args(["-a", "state/node0", "marked"]));
    fs::remove_file(mark).unwrap();
    succeed(&sandbox, Command::new("cp").args(["-a", "state/node0", "stale"]));
    succeed(&sandbox, &mut spanvm("recover-disk --from state/node1 --to data.img"));
    assert_flushed_writes_saved(&sandbox, &console);
    forget_generation(&sandbox);
    let assert_refused = |folder: &str| {
        // Any lone folder is refused, so only the reason shows that this one was found to be stale.
        let reason = "may lack confirmed writes";
        refused(&sandbox, &mut spanvm(&format!("recover-disk --from {folder} --to copy")), reason);
        assert!(!sandbox.path("copy").exists());
    };

    // By the other nodes' folders alone, even after a move, and then by the client's last view alone.
    fs::rename(sandbox.path("state/view.json"), sandbox.path("view")).unwrap();
    assert_refused("stale");
    fs::rename(sandbox.path("state"), sandbox.path("moved")).unwrap();
    assert_refused("moved/node0");
    fs::rename(sandbox.path("moved"), sandbox.path("state")).unwrap();
    fs::rename(sandbox.path("view"), sandbox.path("state/view.json")).unwrap();
    (1..3).for_each(|node| fs::remove_dir_all(run_folder(&sandbox, node)).unwrap());
    assert_refused("stale");
    let said = succeed(&sandbox, &mut spanvm("recover-disk --from stale --to taken --stale")).stderr;
    assert!(said.contains("may lack confirmed writes") && !said.contains("every confirmed"), "{said}");

    // By the client's mark alone.
    fs::remove_dir_all(sandbox.path("state")).unwrap();
    assert_refused("marked");
    fs::write(sandbox.path("marked/superseded.json"), "damaged").unwrap();
    refused(&sandbox, &mut spanvm("recover-disk --from marked --to copy"), "superseded.json");
    succeed(&sandbox, &mut spanvm("recover-disk --from marked --to again --stale"));
}

#[test]
fn backup_alone_is_refused_once_its_run_has_ended_and_discarded_its_copies() {
    let sandbox = Sandbox::new();
    let (mut run, _) = start_writing(&sandbox);
    fs::create_dir(sandbox.path("backup")).unwrap();
    succeed(&sandbox, Command::new("cp").args(["-a", "state/node0/disks", "backup"]));
    see_more_flushes(&mut run);
    succeed(&sandbox, sandbox.spanvm("stop").arg("--force"));
    run.finish(LIMIT);
    refused(&sandbox, &mut spanvm("recover-disk --from backup --to copy --unchecked"), "--stale");
    succeed(&sandbox, &mut spanvm("recover-disk --from backup --to copy --unchecked --stale"));
}

#[test]
fn backup_alone_is_refused_while_another_folder_of_its_run_has_got_further() {
    let sandbox = Sandbox::new();
    let (mut run, _) = start_writing(&sandbox);
    fs::create_dir(sandbox.path("backup")).unwrap();
    succeed(&sandbox, Command::new("cp").args(["-a", "state/node0/disks", "backup"]));
    see_more_flushes(&mut run);
    cut_power(&sandbox, run);
    refused(&sandbox, &mut spanvm("recover-disk --from backup --to copy --unchecked"), "--stale");
}

#[test]
fn disk_that_has_changed_is_not_replaced_from_a_folder_even_without_the_state_folder() {
    let sandbox = Sandbox::new();
    let (run, _) = start_writing(&sandbox);
    let console = cut_power(&sandbox, run);
    fs::rename(sandbox.path("state/node1"), sandbox.path("folder")).unwrap();
    fs::rename(sandbox.path("state/node2"), sandbox.path("second")).unwrap();
    fs::remove_dir_all(sandbox.path("state")).unwrap();
    for _ in 0..2 {
        succeed(&sandbox, &mut spanvm("recover-disk --from folder --from second --to data.img"));
        assert_flushed_writes_saved(&sandbox, &console);
    }
    File::options().write(true).open(sandbox.path("data.img")).unwrap().write_all_at(b"newer", 0).unwrap();
    symlink("data.img", sandbox.path("alias")).unwrap();
    for target in ["data.img", "alias"] {
        refused(
            &sandbox,
            &mut spanvm(&format!("recover-disk --from folder --from second --to {target}")),
            "has changed",
        );
    }
    assert!(fs::read(sandbox.path("data.img")).unwrap().starts_with(b"newer"));
}

#[test]
fn disk_that_is_resting_is_tried_in_time_for_a_failover() {
    let sandbox = Sandbox::new();
    blank_disk(&sandbox);
    let mut run = sandbox.start(&mut toy(&sandbox, "--nodes 4 --disk data.img", ENDLESS_WRITES));
    run.wait_for("flushed version=3\n", LIMIT);
    let nodes = protected_on(&sandbox, 4);
    let limit = |current| {
        let limit = Rlimit { current, maximum: None };
        prlimit(Pid::from_raw(pid(&nodes[2]) as i32), Resource::Fsize, limit).unwrap();
    };
    let find = |words: &str| sandbox.status()["history"].to_string().find(words);
    limit(Some(0));
    wait_until("the replica is given up", || find("is given up"));
    limit(None);
    sleep(Duration::from_millis(1200));
    signal(pid(&nodes[1]), Signal::KILL);
    let lost = wait_until("the guest has failed over", || find("was lost"));
    assert!(find("works again").is_some_and(|mended| mended < lost), "{}", sandbox.status());
}

#[test]
fn backup_of_every_folder_is_refused_by_the_generation_beside_the_disk() {
    let sandbox = Sandbox::new();
    let (mut run, _) = start_writing(&sandbox);
    // Files come and go meanwhile, which `cp` reports.
    sandbox.start(Command::new("cp").args(["-a", "state", "backup"])).finish(LIMIT);
    // Two notes can be on their way.
    for _ in 0..4 {
        see_more_flushes(&mut run);
        let noted = || fs::read(sandbox.path(".data.img.generation")).unwrap();
        let before = noted();
        wait_until("a later generation is noted", || (noted() != before).then_some(()));
    }
    cut_power(&sandbox, run);
    fs::remove_dir_all(sandbox.path("state")).unwrap();
    fs::rename(sandbox.path("backup"), sandbox.path("state")).unwrap();
    let all = "recover-disk --from state/node0 --from state/node1 --from state/node2 --to copy";
    for words in [all, "recover-disk --state state --to copy", "stop --force --state state"] {
        let finished = sandbox.start(&mut spanvm(words)).finish(LIMIT);
        assert!(finished.code == Some(125) && finished.stderr.contains("--stale"), "{finished}");
    }
    assert!(fs::read(sandbox.path("data.img")).unwrap().iter().all(|&byte| byte == 0));
    succeed(&sandbox, sandbox.spanvm("recover-disk").args(["--to", "copy", "--stale", "--unchecked"]));
    succeed(&sandbox, sandbox.spanvm("rm").arg("--force"));
}

#[test]
fn one_replica_is_written_back_if_the_client_saw_the_end_and_old_drafts_are_removed() {
    let sandbox = Sandbox::new();
    let disk = blank_disk(&sandbox);
    let mut run = crate::start(
        &sandbox,
        "--nodes 3 --memory 256M --disk data.img",
        "echo own >/dev/vdb; echo ready; read",
    );
    // A change to the file keeps this client from writing it back.
    let change = |byte| File::options().write(true).open(&disk).unwrap().write_all_at(&[byte], 0).unwrap();
    change(1);
    run.send(b"\n");
    assert_eq!(run.finish(LIMIT).code, Some(125));
    change(0);
    (0..2).for_each(|node| fs::remove_dir_all(sandbox.path(&format!("state/node{node}"))).unwrap());
    let abandon = |target: &PathBuf| ManuallyDrop::new(Export::begin(target, 0).unwrap()).draft().to_owned();
    let (draft, anothers) = (abandon(&disk), abandon(&sandbox.path("other.img")));
    let inner = abandon(&draft);
    succeed(&sandbox, &mut sandbox.spanvm("attach"));
    assert!(fs::read(&disk).unwrap().starts_with(b"own"));
    assert!(!draft.exists() && !inner.exists() && anothers.exists());
}
