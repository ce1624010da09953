//! Bad input gets one clear line and status 125, before the guest boots, and leaves no process.

use std::fs;
use std::net::TcpListener;

use spanvm_acceptance::{Sandbox, guest};

use crate::{linux, refused, script, succeed, toy};

#[test]
fn impossible_flags_are_refused() {
    let sandbox = Sandbox::new();
    let cases = [
        ("--frobnicate", "--frobnicate"),
        ("minia", "goes after `--`"),
        ("--memory lots", "such as 512M"),
        ("--memory 0", "--memory from"),
        ("--memory 4", "--memory from"),
        ("--scratch 500", "needs a unit"),
        ("--node-disk 50", "needs a unit"),
        ("--env =x", "needs a name"),
        ("--share .:/data:ro", "mount option"),
        ("--memory 999T", "--memory from"),
        ("--memory 2M", "cannot boot"),
        ("--cpus 0", "--cpus from"),
        ("--cpus 5000", "--cpus from"),
        ("--cpus 513", "--cpus 512 or fewer"),
        ("--nodes 0", "--nodes"),
        ("--forward 22", "HOST_PORT:GUEST_PORT"),
        ("--pin-cores 60000", "pin fewer"),
        ("--out result", "COMMAND"),
        ("--in reads.fa", "cannot read --in reads.fa"),
        ("--cluster 127.0.0.1:1", "--keys"),
        ("--summary /proc/summary", "/proc/summary"),
    ];
    for (flags, words) in cases {
        refused(&sandbox, &mut linux(&sandbox, flags), words);
    }
    assert_eq!(sandbox.processes(), [0; 0]);
}

#[test]
fn missing_and_damaged_files_are_refused() {
    let sandbox = Sandbox::new();
    fs::write(sandbox.path("junk"), "not a kernel").unwrap();
    fs::write(sandbox.path("short.elf"), &fs::read(guest("toy.elf")).unwrap()[..5000]).unwrap();
    for (flags, words) in [
        ("--kernel absent", "cannot read absent"),
        ("--kernel /dev/zero", "not a regular file"),
        ("--kernel junk", "cannot boot junk"),
        ("--kernel short.elf --nodes 3", "cannot boot short.elf"),
        ("--kernel junk -- true", "--image"),
        ("--image absent", "absent/Image"),
    ] {
        refused(&sandbox, sandbox.spanvm("run").args(flags.split(' ')), words);
    }
    for (flags, words) in [
        ("--initrd absent", "cannot read absent"),
        ("--disk absent", "cannot read absent"),
        ("--disk junk", "multiple of 512"),
        ("--in absent", "--in absent"),
        ("--out /proc/result", "writable --out"),
        ("--out junk", "writable --out"),
    ] {
        refused(&sandbox, &mut script(&sandbox, flags, "true"), words);
    }
    assert_eq!(sandbox.processes(), [0; 0]);
    succeed(&sandbox, &mut toy(&sandbox, "", "test=hello"));
}

#[test]
fn taken_port_is_refused() {
    let sandbox = Sandbox::new();
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = taken.local_addr().unwrap().port();
    refused(&sandbox, &mut linux(&sandbox, &format!("--forward {port}:22")), "another host port");
}

#[test]
fn guest_that_does_not_fit_is_refused_with_the_arithmetic() {
    let sandbox = Sandbox::new();
    for budgets in ["--node-memory 300M --node-disk 0", "--node-memory 250M"] {
        refused(&sandbox, &mut linux(&sandbox, &format!("--nodes 4 --memory 1G {budgets}")), "parity");
    }
    assert_eq!(sandbox.processes(), [0; 0]);
}

#[test]
fn commands_need_a_guest() {
    let sandbox = Sandbox::new();
    for verb in ["status", "top", "metrics", "profile", "attach", "stop", "add-node", "recover-disk"] {
        refused(&sandbox, &mut sandbox.spanvm(verb), "holds no run");
    }
    succeed(&sandbox, &mut toy(&sandbox, "", "test=hello"));
    assert_eq!(sandbox.status()["state"], "stopped");
    refused(&sandbox, &mut sandbox.spanvm("attach"), "already ended");
    refused(&sandbox, &mut sandbox.spanvm("add-node"), "already ended");
    refused(&sandbox, &mut sandbox.spanvm("recover-disk"), "no --disk");
}

#[test]
fn guest_too_small_for_linux_is_told_a_size_that_boots() {
    let sandbox = Sandbox::new();
    refused(&sandbox, &mut script(&sandbox, "--cpus 8 --memory 16M", "true"), "--memory 40M or more");
    succeed(&sandbox, &mut script(&sandbox, "--cpus 8 --memory 40M", "true"));
    succeed(&sandbox, &mut script(&sandbox, "--cpus 8 --memory 0.1G", "true"));
}

#[test]
fn more_vcpus_than_the_kernel_uses_are_refused() {
    let sandbox = Sandbox::new();
    for words in ["nr_cpus=2", "nr_cpus=2 quiet loglevel=0"] {
        let mut run = linux(&sandbox, "--cpus 3 --kernel");
        run.arg(guest("linux").join("Image")).args(["--append", words, "--", "true"]);
        let finished = crate::exits(&sandbox, &mut run, 125);
        assert!(finished.stderr.contains("--cpus 2 or fewer"), "{finished}");
    }
    refused(
        &sandbox,
        &mut crate::spanvm("plan --memory 8G --nodes 4 --node-memory 8G --cpus 513"),
        "--cpus 512 or fewer",
    );
}
