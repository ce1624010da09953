//! A command finds the guest that the user means, or says how to name it.

use std::fs;
use std::os::unix::fs::FileExt;

use spanvm_acceptance::{Sandbox, Signal, signal};

use crate::{ENDLESS, LIMIT, blank_disk, pid, protected_on, refused, spanvm, succeed, toy, wait_until};

#[test]
fn with_no_guest_the_user_is_asked_for_its_folder() {
    let sandbox = Sandbox::new();
    let mut status = spanvm("status");
    status.env("XDG_STATE_HOME", sandbox.path("home")).env("TMPDIR", sandbox.path("tmp"));
    refused(&sandbox, &mut status, "found no guest");
}

#[test]
fn state_folder_beats_the_cluster_file() {
    let sandbox = Sandbox::new();
    succeed(&sandbox, &mut spanvm("init lab --cluster 127.0.0.1:1"));
    let mut run = sandbox.start(&mut toy(&sandbox, "", ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    let status = succeed(&sandbox, sandbox.spanvm("status").args(["--config", "lab/cluster.toml"]));
    assert!(status.stdout.starts_with("running"), "{status}");
}

#[test]
fn status_tells_the_history_in_order_and_says_where_a_lost_node_was() {
    let sandbox = Sandbox::new();
    let mut run = sandbox.start(&mut toy(&sandbox, "--nodes 4", ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    let victim = protected_on(&sandbox, 4).remove(3);
    signal(pid(&victim), Signal::KILL);
    protected_on(&sandbox, 3);
    succeed(&sandbox, &mut sandbox.spanvm("add-node"));
    let history = sandbox.status()["history"].take();
    let lines = history.as_array().unwrap().iter().map(|line| line.as_str().unwrap());
    let views = lines.filter_map(|line| line.strip_prefix("view ")?.split_once(':')?.0.parse::<u32>().ok());
    assert!(views.is_sorted() && history.to_string().contains("joined"), "{history}");
    assert!(
        history.to_string().contains(&format!("lost at {}", victim["address"].as_str().unwrap())),
        "{history}"
    );
}

#[test]
fn one_runs_disk_is_recovered_from_folders_that_hold_several() {
    let sandbox = Sandbox::new();
    let mut runs = Vec::new();
    for (folder, mark) in [("first", b"1"), ("second", b"2")] {
        let disk = blank_disk(&sandbox);
        fs::OpenOptions::new().write(true).open(disk).unwrap().write_all_at(mark, 0).unwrap();
        let mut run = sandbox.start(&mut toy(&sandbox, "--disk data.img", ENDLESS));
        run.wait_for("progress 1 ", LIMIT);
        sandbox.processes().into_iter().for_each(|id| signal(id, Signal::KILL));
        wait_until("the run is gone", || sandbox.processes().is_empty().then_some(()));
        run.finish(LIMIT);
        fs::rename(sandbox.path("state/node0"), sandbox.path(folder)).unwrap();
        fs::remove_dir_all(sandbox.path("state")).unwrap();
        let entry = fs::read_dir(sandbox.path(folder).join("disks")).unwrap().next().unwrap().unwrap();
        runs.push((entry.file_name().to_str().unwrap().replace("run-", ""), mark));
    }
    let recover = "recover-disk --from first --from second --to copy";
    for (id, mark) in runs {
        refused(&sandbox, &mut spanvm(recover), &id);
        succeed(&sandbox, &mut spanvm(&format!("{recover} --run {id}")));
        assert!(fs::read(sandbox.path("copy")).unwrap().starts_with(mark));
    }
}
