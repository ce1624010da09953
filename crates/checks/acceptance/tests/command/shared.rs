//! `--share`: the guest reads the host's files where they lie, and nothing else, whatever happens meanwhile.

use std::fs;
use std::os::unix::fs::symlink;

use spanvm_acceptance::{Process, Sandbox, Signal, signal};

use crate::{
    LIMIT, PROTECTED, noise, protected_on, read, refused, script, start, strike_devices, succeed, wait_until,
};

/// It opens a file and a folder, and reads the file in two steps, of which the second cannot be in its cache.
const READS_LATER: &str = "cd data/lane; exec 3<reads; head -c 4096 <&3 >/job/out/copy; echo ready
    read; cat <&3 >>/job/out/copy; ls";

fn make_reads(sandbox: &Sandbox, bytes: usize) -> Vec<u8> {
    let data = noise(bytes);
    fs::create_dir_all(sandbox.path("data/lane")).unwrap();
    fs::write(sandbox.path("data/lane/reads"), &data).unwrap();
    data
}

#[track_caller]
fn finish_reading(sandbox: &Sandbox, mut client: Process, data: &[u8]) {
    client.send(b"\n");
    let finished = client.finish(LIMIT);
    assert!(finished.code == Some(0) && finished.stdout.ends_with("reads\n"), "{finished}");
    assert!(fs::read(sandbox.path("result/copy")).unwrap() == data);
}

#[test]
fn every_read_is_right_while_the_node_with_the_devices_is_lost_twice() {
    let sandbox = Sandbox::new();
    make_reads(&sandbox, 6 << 20);
    let job = "cp data/lane/reads first; echo ready
        until read -t 0; do echo 3 >/proc/sys/vm/drop_caches; cmp first data/lane/reads; done
        echo 3 >/proc/sys/vm/drop_caches; cmp first data/lane/reads; cp first out";
    let mut run = start(&sandbox, &format!("{PROTECTED} --share data --out result"), job);
    strike_devices(&sandbox, Signal::KILL);
    signal(crate::pid(crate::with_role(&protected_on(&sandbox, 3), "devices")), Signal::STOP);
    wait_until("two nodes are left", || (sandbox.status()["failovers"] == 2).then_some(()));
    run.send(b"\n");
    let finished = run.finish(LIMIT);
    assert_eq!(finished.code, Some(0), "{finished}");
    assert!(fs::read(sandbox.path("result/first")).unwrap() == noise(6 << 20));
}

#[test]
fn open_file_outlives_a_suspension_a_folder_and_all_that_the_client_knew_of_it() {
    let sandbox = Sandbox::new();
    let data = make_reads(&sandbox, 2 << 20);
    let run = start(&sandbox, &format!("{PROTECTED} --share data --out result"), READS_LATER);
    succeed(&sandbox, &mut sandbox.spanvm("suspend"));
    assert_eq!(run.finish(LIMIT).code, Some(75));
    fs::remove_dir_all(sandbox.path("state/node0")).unwrap();
    fs::remove_file(sandbox.path("state/streams/shared-names")).unwrap();
    finish_reading(&sandbox, sandbox.start(&mut sandbox.spanvm("resume")), &data);
}

#[test]
fn failed_read_waits_for_the_next_client_even_through_a_loss() {
    let sandbox = Sandbox::new();
    let data = make_reads(&sandbox, 2 << 20);
    let mut run = start(&sandbox, &format!("{PROTECTED} --share data --out result"), READS_LATER);
    fs::rename(sandbox.path("data/lane"), sandbox.path("away")).unwrap();
    run.send(b"\n");
    let finished = run.finish(LIMIT);
    assert!(
        finished.code == Some(125) && finished.stderr.contains("data/lane/reads: No such file"),
        "{finished}"
    );
    let says_why =
        || sandbox.status()["detail"].as_str().is_some_and(|it| it.contains("waits for a shared file"));
    wait_until("the status says why", || says_why().then_some(()));
    // Otherwise the loss would undo the read.
    let epoch = || sandbox.status()["epoch"].as_u64().unwrap();
    let asked_in = epoch();
    wait_until("the read is in a checkpoint", || (epoch() > asked_in + 2).then_some(()));
    strike_devices(&sandbox, Signal::KILL);
    protected_on(&sandbox, 3);
    wait_until("the status still says why", || says_why().then_some(()));
    fs::rename(sandbox.path("away"), sandbox.path("data/lane")).unwrap();
    finish_reading(&sandbox, sandbox.start(&mut sandbox.spanvm("attach")), &data);
}

#[test]
fn job_never_reads_a_mixture_of_two_versions() {
    for (verb, flags) in [("attach", &["--pass-read-errors"][..]), ("stop", &[])] {
        let sandbox = Sandbox::new();
        let data = make_reads(&sandbox, 2 << 20);
        let mut run = start(&sandbox, "--share data --out result", READS_LATER);
        fs::write(sandbox.path("data/lane/reads"), vec![0; data.len() + 1]).unwrap();
        run.send(b"\n");
        let finished = run.finish(LIMIT);
        assert!(finished.code == Some(125) && finished.stderr.contains("has changed"), "{finished}");
        let finished = sandbox.start(sandbox.spanvm(verb).args(flags)).finish(LIMIT);
        assert_eq!(finished.code, Some((verb == "attach").into()), "{finished}");
        assert!(data.starts_with(&fs::read(sandbox.path("result/copy")).unwrap()));
    }
}

#[test]
fn guest_can_neither_write_nor_reach_beyond() {
    let sandbox = Sandbox::new();
    make_reads(&sandbox, 10);
    fs::write(sandbox.path("secret"), "secret").unwrap();
    fs::write(sandbox.path("genome"), "ACGT\n").unwrap();
    symlink("../secret", sandbox.path("data/near")).unwrap();
    symlink(sandbox.path("secret"), sandbox.path("data/far")).unwrap();
    symlink(sandbox.path("genome"), sandbox.path("data/reference")).unwrap();
    let job = "cat data/reference; fails() { ! \"$@\" 2>/dev/null; }
        fails cat data/near; fails cat data/far; mount -o remount,rw data
        fails sh -c 'echo >>data/lane/reads'; fails touch data/new; fails rm data/far; fails chmod 0 data/lane";
    let finished =
        succeed(&sandbox, &mut script(&sandbox, "--share data --share genome:/ref/genome.fa", job));
    assert_eq!(finished.stdout, "ACGT\n");
    assert!(
        finished.stderr.lines().count() == 2 && finished.stderr.contains("near leads to ../secret"),
        "{finished}"
    );
    assert_eq!(fs::read(sandbox.path("data/lane/reads")).unwrap(), noise(10));
    assert_eq!(read(&sandbox, "data/far"), "secret");

    let job = "test -e all/genome; test ! -e all/state; ls all | grep -c '^state$' || true";
    assert_eq!(succeed(&sandbox, &mut script(&sandbox, "--share .:all", job)).stdout, "0\n");
}

#[test]
fn impossible_shares_are_refused() {
    let sandbox = Sandbox::new();
    make_reads(&sandbox, 10);
    for (flags, words) in [
        ("--share absent", "cannot read --share absent"),
        ("--share /dev/null", "not a file"),
        ("--share data:/", "a place of its own"),
        ("--share data:../usr", "a place of its own"),
        ("--share data --in data/lane/reads:data/more", "a place of its own"),
    ] {
        refused(&sandbox, &mut script(&sandbox, flags, "true"), words);
    }
}

#[test]
fn single_file_shows_each_new_version_whole_when_it_is_opened() {
    let sandbox = Sandbox::new();
    fs::write(sandbox.path("reads"), noise(100_000)).unwrap();
    let job = "cat reads >/dev/null; echo ready; for turn in 1 2 3; do read; cp reads out/$turn; echo copied $turn; done";
    let mut run = start(&sandbox, "--share reads --out result", job);
    let versions = [vec![1; 300_000], vec![2; 300_000], vec![3; 10]];
    for (turn, bytes) in (1..).zip(&versions) {
        fs::write(sandbox.path("next"), bytes).unwrap();
        fs::rename(sandbox.path("next"), sandbox.path("reads")).unwrap();
        run.send(b"\n");
        run.wait_for(&format!("copied {turn}"), LIMIT);
    }
    assert_eq!(run.finish(LIMIT).code, Some(0));
    for (turn, bytes) in (1..).zip(&versions) {
        assert!(fs::read(sandbox.path(&format!("result/{turn}"))).unwrap() == *bytes);
    }
}

#[test]
fn open_file_outlives_a_new_link_and_a_copy_in_its_place() {
    let sandbox = Sandbox::new();
    let data = make_reads(&sandbox, 12 << 20);
    let run = start(&sandbox, "--share data --out result", READS_LATER);
    fs::rename(sandbox.path("data"), sandbox.path("old")).unwrap();
    succeed(&sandbox, std::process::Command::new("cp").args(["-a", "old", "data"]));
    fs::hard_link(sandbox.path("old/lane/reads"), sandbox.path("linked")).unwrap();
    signal(run.id(), Signal::KILL);
    run.finish(LIMIT);
    finish_reading(&sandbox, sandbox.start(&mut sandbox.spanvm("attach")), &data);
}

#[test]
fn file_that_changes_between_openings_is_no_fault_but_a_working_folder_that_goes_is() {
    let sandbox = Sandbox::new();
    make_reads(&sandbox, 10);
    fs::write(sandbox.path("data/note"), "old\n").unwrap();
    let job = "cat data/note; cd data/lane; echo ready; read; cat /job/data/note; read; cat reads | wc -c";
    let mut run = start(&sandbox, "--share data", job);
    fs::write(sandbox.path("data/note"), "newer\n").unwrap();
    run.send(b"\n");
    run.wait_for("newer", LIMIT);
    fs::rename(sandbox.path("data/lane"), sandbox.path("away")).unwrap();
    run.send(b"\n");
    let finished = run.finish(LIMIT);
    assert!(finished.code == Some(125) && finished.stderr.contains("data/lane"), "{finished}");
    fs::rename(sandbox.path("away"), sandbox.path("data/lane")).unwrap();
    let finished = succeed(&sandbox, &mut sandbox.spanvm("attach"));
    assert!(finished.stdout.ends_with("10\n"), "{finished}");
}

/// The guest has the folder in its cache, and the name too, but may no longer rely on that.
#[test]
fn name_in_a_folder_that_was_removed_is_absent() {
    let sandbox = Sandbox::new();
    make_reads(&sandbox, 1);
    let job =
        "test -e data/lane/reads; sleep 11; test -d data/lane; echo ready; read; test ! -e data/lane/reads";
    let mut run = start(&sandbox, "--share data", job);
    fs::remove_dir_all(sandbox.path("data/lane")).unwrap();
    run.send(b"\n");
    let finished = run.finish(LIMIT);
    assert_eq!(finished.code, Some(0), "{finished}");
}

#[test]
fn link_out_of_a_share_leads_to_no_other_input_of_that_name() {
    let sandbox = Sandbox::new();
    crate::on_host(
        &sandbox,
        "mkdir -p lab/reads; echo human >lab/ref.fa; echo mouse >ref.fa; ln -s ../ref.fa lab/reads",
    );
    let finished =
        crate::exits(&sandbox, &mut script(&sandbox, "--share lab/reads --in ref.fa", "cat reads/ref.fa"), 1);
    assert!(finished.stdout.is_empty() && finished.stderr.contains("leads to ../ref.fa"), "{finished}");
}
