//! Where `--in` puts things, what becomes of their links, and how the guest's disk grows to hold them.

use std::fs;
use std::os::unix::fs::symlink;
use std::process::Command;

use spanvm_acceptance::{Sandbox, Signal, guest};

use crate::{LIMIT, PROTECTED, linux, noise, protected_on, read, refused, script, strike_devices, succeed};

#[test]
fn link_leads_the_guest_to_what_it_leads_the_host_to_or_is_reported() {
    let sandbox = Sandbox::new();
    for folder in ["work/deep", "store/lane", "shared", "work/etc", "work/bin", "box/etc"] {
        fs::create_dir_all(sandbox.path(folder)).unwrap();
    }
    for file in ["work/own", "store/a", "store/lane/b", "shared/c", "odd:name", "box/etc/in-box"] {
        fs::write(sandbox.path(file), format!("{file}\n")).unwrap();
    }
    let absolute = [("a", "store/a"), ("lane", "store/lane"), ("c", "shared/c"), ("deep/own", "work/own")];
    absolute
        .iter()
        .for_each(|(name, to)| symlink(sandbox.path(to), sandbox.path("work").join(name)).unwrap());
    for (link, target) in [("work/lost", "absent"), ("work/up", ".."), ("box/link", "/etc/in-box")] {
        symlink(target, sandbox.path(link)).unwrap();
    }
    let job = "cat in/put/{a,lane/b,c,deep/own} odd:name /opt/x/a; readlink in/put/{c,deep/own} box/link";
    let flags = "--in work:in/put --in odd:name --in store/a:/opt/x/a --in box --share shared";
    let finished = succeed(&sandbox, &mut script(&sandbox, flags, job));
    let expected =
        "store/a store/lane/b shared/c work/own odd:name store/a /job/shared/c ../own /etc/in-box ";
    assert_eq!(finished.stdout.replace('\n', " "), expected);
    let is_reported = |words| finished.stderr.contains(words);
    assert!(is_reported("lost leads to absent") && is_reported("up leads to .."), "{finished}");
    assert_eq!(finished.stderr.lines().count(), 2, "{finished}");
}

#[test]
fn shell_has_inputs_shares_and_variables_although_a_node_is_lost_as_they_come() {
    let sandbox = Sandbox::new();
    fs::create_dir(sandbox.path("data")).unwrap();
    fs::write(sandbox.path("data/reads"), noise(24 << 20)).unwrap();
    let mut run = sandbox
        .start(&mut linux(&sandbox, &format!("{PROTECTED} --in data/reads:copy --share data --env K=21")));
    run.wait_for("Run /init", LIMIT);
    strike_devices(&sandbox, Signal::KILL);
    run.wait_for("root@guest:/job# ", LIMIT);
    run.send(b"cmp copy data/reads && echo $((K * 2))nd; exit\n");
    let finished = run.finish(LIMIT);
    assert!(finished.code == Some(0) && finished.stdout.contains("42nd"), "{finished}");
}

/// Makes the image `small`, whose disk has 256 MiB.
fn make_small_image(sandbox: &Sandbox) {
    let shrink = "mkdir small; cp --sparse=always \"$0\"/* small; chmod u+w small/*
        PATH=$PATH:/usr/sbin; resize2fs -f small/rootfs.ext4 256M";
    succeed(sandbox, Command::new("bash").args(["-ec", shrink]).arg(guest("linux")));
}

#[test]
fn disk_grows_to_its_scratch_size_and_is_still_whole_after_a_loss() {
    let sandbox = Sandbox::new();
    make_small_image(&sandbox);
    // Space that is only allocated costs no time, and what follows it lies in the new part of the disk.
    let job = "busybox fallocate -l 900M filler; seq 100000 >out/numbers; sync; echo ready
        read; echo 3 >/proc/sys/vm/drop_caches; seq 100000 | cmp - out/numbers";
    let mut command = sandbox.spanvm("run");
    command.args(PROTECTED.split(' ')).args(["--image=small", "--scratch=1G", "--", "bash", "-ec", job]);
    let mut run = sandbox.start(&mut command);
    run.wait_for("ready\n", LIMIT);
    strike_devices(&sandbox, Signal::KILL);
    protected_on(&sandbox, 3);
    run.send(b"\n");
    let finished = run.finish(LIMIT);
    assert_eq!(finished.code, Some(0), "{finished}");
    succeed(&sandbox, sandbox.spanvm("cp").args(["out", "saved"]));
    assert_eq!(read(&sandbox, "saved/numbers").lines().count(), 100_000);
}

#[test]
fn disk_grows_by_itself_for_more_inputs_than_it_has_inodes() {
    let sandbox = Sandbox::new();
    make_small_image(&sandbox);
    fs::create_dir(sandbox.path("many")).unwrap();
    (0..17_000).for_each(|number| fs::write(sandbox.path(&format!("many/{number}")), "").unwrap());
    let job = ["--image=small", "--in=many", "--", "sh", "-c", "ls -U many | wc -l"];
    assert_eq!(succeed(&sandbox, sandbox.spanvm("run").args(job)).stdout, "17000\n");
}

#[test]
fn disk_grows_by_itself_for_large_inputs() {
    let sandbox = Sandbox::new();
    make_small_image(&sandbox);
    fs::File::create(sandbox.path("reads")).unwrap().set_len(200 << 20).unwrap();
    let job = "--image small --in reads -- busybox fallocate -l 190M more";
    succeed(&sandbox, sandbox.spanvm("run").args(job.split(' ')));
}

#[test]
fn scratch_that_has_no_room_is_refused_at_once() {
    let sandbox = Sandbox::new();
    refused(&sandbox, &mut script(&sandbox, "--scratch 9T", "true"), "can grow to hold");
    refused(&sandbox, &mut script(&sandbox, "--nodes 3 --scratch 7T", "true"), "too little disk");
}
