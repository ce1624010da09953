//! What `make install` and `make deb` make works far from the tree.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::process::Command;

use spanvm_acceptance::{Sandbox, repository};

use crate::{exits, on_host, succeed};

fn script(name: &str) -> Command {
    Command::new(repository().join("scripts").join(name))
}

#[track_caller]
fn assert_works(sandbox: &Sandbox, prefix: &str, final_prefix: &str) {
    let prefix = sandbox.path(prefix);
    let mut run = Command::new(prefix.join("bin/spanvm"));
    run.env_remove("SPANVM_IMAGE").args("run --state state -- uname -m".split(' '));
    assert_eq!(succeed(sandbox, &mut run).stdout, "riscv64\n");

    let root_disk = fs::metadata(prefix.join("share/spanvm/image/rootfs.ext4")).unwrap();
    assert!(root_disk.blocks() * 512 < root_disk.len() / 4, "the root disk has lost its holes");
    let unit = fs::read_to_string(prefix.join("lib/systemd/system/spanvm-node.service")).unwrap();
    assert!(unit.contains(&format!("ExecStart={final_prefix}/bin/spanvm node")), "{unit}");
    assert!(
        fs::read_to_string(prefix.join("share/bash-completion/completions/spanvm"))
            .unwrap()
            .contains("drain")
    );
    let mut manuals = fs::read_dir(prefix.join("share/man/man1")).unwrap().flatten();
    assert!(manuals.any(|page| page.file_name().to_string_lossy().starts_with("spanvm-run.1")));
    assert!(
        prefix.join("share/doc/spanvm/docs").is_dir() && !prefix.join("share/doc/spanvm/journal").exists()
    );
}

#[test]
fn installed_program_finds_its_image() {
    let sandbox = Sandbox::new();
    // The second time is an upgrade.
    (0..2).for_each(|_| drop(succeed(&sandbox, script("install").args(["/opt/lab", "root"]))));
    assert_works(&sandbox, "root/opt/lab", "/opt/lab");
}

#[test]
fn package_installs_and_leaves_nothing_behind() {
    let sandbox = Sandbox::new();
    let package = succeed(&sandbox, script("package").arg(".")).last_line().to_owned();
    fs::create_dir_all(sandbox.path("root/var/lib/dpkg")).unwrap();
    let dpkg = |words: [&str; 2]| {
        let mut command = Command::new("dpkg");
        command.arg("--root").arg(sandbox.path("root")).args(["--log", "dpkg.log"]);
        succeed(&sandbox, command.arg("--force-not-root,script-chrootless,depends,bad-path").args(words));
    };
    dpkg(["--install", &package]);
    assert_works(&sandbox, "root/usr", "/usr");
    dpkg(["--purge", "spanvm"]);
    assert!(!sandbox.path("root/usr").exists());
}

fn installed(sandbox: &Sandbox, words: &str) -> Command {
    let mut command = Command::new(sandbox.path("prefix/bin/spanvm"));
    command.args(words.split(' '));
    command
}

#[test]
fn installed_program_builds_an_image() {
    let sandbox = Sandbox::new();
    succeed(&sandbox, script("install").arg("prefix"));
    on_host(&sandbox, "printf '#!/bin/sh\\necho mine\\n' >tool");
    succeed(&sandbox, &mut installed(&sandbox, "image build --out image --size 1G --add tool"));
    assert_eq!(
        succeed(&sandbox, &mut installed(&sandbox, "run --state state --image image -- tool")).stdout,
        "mine\n"
    );
}

#[test]
#[ignore = "it takes minutes: run `make test-tools`"]
fn installed_program_adds_x86_packages_or_names_what_they_lack() {
    let sandbox = Sandbox::new();
    succeed(&sandbox, script("install").arg("prefix"));
    let clash =
        exits(&sandbox, &mut installed(&sandbox, "image build --out image python3-numpy megahit:amd64"), 1);
    assert!(clash.stderr.contains("Depends: python3") && !sandbox.path("image/Image").exists(), "{clash}");
    succeed(&sandbox, &mut installed(&sandbox, "image build --out image spades:amd64 wtdbg2:amd64"));
    let mut run = installed(&sandbox, "run --state state --image image -- sh -ec");
    let finished = succeed(&sandbox, run.arg("dpkg --audit; spades --version; wtdbg2 --version"));
    assert!(
        finished.stdout.starts_with("SPAdes") && finished.last_line().starts_with("wtdbg2"),
        "{finished}"
    );
}
