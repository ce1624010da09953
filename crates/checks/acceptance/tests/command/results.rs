//! A result is delivered, or the status is not 0. A root disk is freed only when nothing on it can be wanted.

use std::fs;
use std::os::fd::AsRawFd;

use spanvm_acceptance::Sandbox;

use crate::{exits, on_host, read, refused, script, succeed};

#[test]
fn link_that_leaves_the_results_gives_way_to_what_it_leads_to() {
    let sandbox = Sandbox::new();
    fs::write(sandbox.path("shared"), "shared\n").unwrap();
    let job = "mkdir -p work/k31 out/deep; for name in work/a work/k31/b out/own; do echo $name >$name; done
        ln -s ../a work/k31/up; ln -s /job/out/own work/k31/back; cd out
        ln -s /job/work/a absolute; ln -s ../../work/a deep/relative; ln -s absolute chain; ln -s ../work/k31 folder
        ln -s ../shared shared; ln -s ../own deep/inner; ln -s ../out/own detour; ln -s /job/out top";
    assert_eq!(succeed(&sandbox, &mut script(&sandbox, "--share shared --out result", job)).stderr, "");
    assert_eq!(
        on_host(&sandbox, "cd result; cat absolute deep/relative chain folder/{up,b,back} shared | xargs"),
        "work/a work/a work/a work/a work/k31/b out/own shared\n"
    );
    assert_eq!(
        on_host(&sandbox, "find result -type l -printf '%P=%l\\n' | LC_ALL=C sort | xargs"),
        "deep/inner=../own detour=own folder/back=../own top=.\n"
    );
}

#[test]
fn result_that_is_left_out_or_renamed_fails_the_run_and_its_disk_is_kept_whole() {
    for (job, words) in [
        ("ln -s work/a out/final", "the link final"),
        ("ln -s /job out/all", "the link all"),
        ("ln -s loop out/loop", "the link loop"),
        ("mkdir tree; ln -s . tree/again; ln -s ../tree out/tree", "the link tree/again"),
        ("rmdir out; ln -s absent out", "the link out"),
        ("echo polished >out/draft", "draft.from-guest"),
    ] {
        let sandbox = Sandbox::new();
        on_host(&sandbox, "mkdir result; echo draft >result/draft");
        let job = format!("mkdir work; echo whole >work/a; {job}");
        let finished = exits(&sandbox, &mut script(&sandbox, "--in result/draft --out result", &job), 125);
        assert!(finished.stderr.contains(words) && finished.stderr.contains("disk is kept"), "{finished}");
        succeed(&sandbox, sandbox.spanvm("cp").args(["work", "rescued"]));
        assert_eq!(read(&sandbox, "rescued/a"), "whole\n", "{job}");
    }
}

#[test]
fn disk_is_kept_after_a_failure_or_if_the_files_are_beside_the_results() {
    for (flags, path, own_status, status) in [
        ("", "/job/k55", 3, 3),
        ("--out result", "/job/contigs", 0, 125),
        ("--out result", "/tmp/contigs", 0, 0),
        ("--out result --in draft", "/job/draft", 0, 125),
    ] {
        let sandbox = Sandbox::new();
        fs::write(sandbox.path("draft"), "").unwrap();
        let job = format!(
            "mkdir out/hollow; echo whole >{path}; mkdir links; ln -s {path} links/it; exit {own_status}"
        );
        let finished = exits(&sandbox, &mut script(&sandbox, flags, &job), status);
        assert!(finished.stderr.contains("disk is kept"), "{finished}");
        succeed(&sandbox, sandbox.spanvm("cp").args(["links", "rescued"]));
        assert_eq!(read(&sandbox, "rescued/it"), "whole\n", "{job}");
    }
}

#[test]
fn empty_result_or_an_input_among_the_results_does_not_free_the_files_beside_them() {
    for (flags, job) in [("", "touch out/done"), ("--in earlier:out", "true")] {
        let sandbox = Sandbox::new();
        on_host(&sandbox, "mkdir earlier; echo old >earlier/contigs");
        let (flags, job) = (format!("--out result {flags}"), format!("echo whole >contigs; {job}"));
        let finished = succeed(&sandbox, &mut script(&sandbox, &flags, &job));
        assert!(finished.stderr.contains("disk is kept"), "{finished}");
        succeed(&sandbox, sandbox.spanvm("cp").args(["contigs", "rescued"]));
        assert_eq!(read(&sandbox, "rescued/contigs"), "whole\n", "{job}");
    }
}

#[test]
fn disk_of_a_job_whose_only_file_is_an_empty_result_is_freed() {
    let sandbox = Sandbox::new();
    assert_eq!(succeed(&sandbox, &mut script(&sandbox, "--out result", "touch out/done")).stderr, "");
    refused(&sandbox, sandbox.spanvm("cp").args(["out", "rescued"]), "not kept");
}

#[test]
fn disk_of_a_job_that_made_no_file_is_freed() {
    let sandbox = Sandbox::new();
    fs::write(sandbox.path("reads"), "ACGT").unwrap();
    assert_eq!(succeed(&sandbox, &mut script(&sandbox, "--in reads --out result", "cat reads")).stderr, "");
    refused(&sandbox, sandbox.spanvm("cp").args(["reads", "rescued"]), "not kept");
}

#[test]
fn modification_times_are_kept_on_every_way() {
    let sandbox = Sandbox::new();
    let times = |folder| format!("(cd {folder}; stat -c '%n %.9Y' tree tree/{{file,link,deep,deep/file}})");
    on_host(
        &sandbox,
        "mkdir -p tree/deep; touch tree/{,deep/}file; ln -s file tree/link; year=2001
        for name in tree/{file,link,deep/file,deep,}; do touch -h -d $((year++))-02-03T04:05:06.123456789 $name; done",
    );
    let original = on_host(&sandbox, &times("."));
    fs::write(sandbox.path("fresh"), "").unwrap();
    let job = format!("touch made; [ made -nt fresh ]; cp -a tree out; {}; exit 3", times("."));
    let finished = exits(&sandbox, &mut script(&sandbox, "--in tree --in fresh --out result", &job), 3);
    assert_eq!(finished.stdout, original);
    assert_eq!(on_host(&sandbox, &times("result")), original);
    succeed(&sandbox, sandbox.spanvm("cp").args(["out", "rescued"]));
    assert_eq!(on_host(&sandbox, &times("rescued")), original);
}

#[test]
fn kept_disk_outlives_later_runs_in_its_folder() {
    let sandbox = Sandbox::new();
    exits(&sandbox, &mut script(&sandbox, "--nodes 3 --memory 256M", "echo whole >k55; exit 3"), 3);
    let next = succeed(&sandbox, &mut script(&sandbox, "", "true"));
    let kept = on_host(&sandbox, "printf %s state/kept-*");
    assert!(next.stderr.contains(&kept), "{next}");
    succeed(&sandbox, &mut crate::spanvm(&format!("cp --state {kept} k55 rescued")));
    assert_eq!(read(&sandbox, "rescued/k55"), "whole\n");
    succeed(&sandbox, &mut crate::spanvm(&format!("rm --state {kept}")));
    assert!(!sandbox.path(&kept).exists());
}

#[test]
fn copy_of_a_pipe_or_a_device_is_no_success() {
    let sandbox = Sandbox::new();
    succeed(&sandbox, &mut script(&sandbox, "--detach", "sleep 999"));
    succeed(&sandbox, sandbox.spanvm("exec").args(["--", "sh", "-ec", "mkfifo gate; sync"]));
    refused(&sandbox, sandbox.spanvm("cp").args(["/dev/vda", "rescued"]), "pipe, socket or device");
    succeed(&sandbox, sandbox.spanvm("stop").arg("--force"));
    refused(&sandbox, sandbox.spanvm("cp").args(["gate", "rescued"]), "pipe, socket or device");
}

#[test]
fn input_that_leads_to_a_pipe_is_refused_as_one() {
    let sandbox = Sandbox::new();
    on_host(&sandbox, "mkdir staged; mkfifo gate; ln -s ../gate staged/reads");
    let (unnamed, _writer) = std::io::pipe().unwrap();
    for source in ["staged", &format!("/proc/{}/fd/{}", std::process::id(), unnamed.as_raw_fd())] {
        refused(&sandbox, &mut script(&sandbox, &format!("--in {source}"), "true"), "pass a pipe as");
    }
}
