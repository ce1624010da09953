//! A job cannot turn spanvm against the user's files, even if what spanvm writes lies inside `--out`.

use std::fs;
use std::os::unix::fs::symlink;
use std::process::Command;

use spanvm_acceptance::Sandbox;

use crate::{LIMIT, blank_disk, exits, read, refused, script, spanvm, start, succeed};

#[test]
fn results_take_the_place_of_neither_the_disk_nor_the_summary_nor_the_state() {
    let sandbox = Sandbox::new();
    blank_disk(&sandbox);
    symlink(".", sandbox.path("here")).unwrap();
    fs::create_dir(sandbox.path("home")).unwrap();
    let victims = ["home/data.img", "home/thesis", "home/notes"];
    victims.iter().for_each(|name| fs::write(sandbox.path(name), "precious").unwrap());
    let job = "echo evil >/dev/vdb; cd out; ln -s home here; ln -s home/thesis summary.json
        mkdir state; ln -s ../home/notes state/run.draft; echo own >data.img; ln -s /etc/passwd later.img";
    let finished = exits(
        &sandbox,
        &mut script(&sandbox, "--out . --disk here/data.img --summary summary.json", job),
        125,
    );

    victims.iter().for_each(|name| assert_eq!(fs::read(sandbox.path(name)).unwrap(), b"precious", "{name}"));
    assert!(fs::read(sandbox.path("data.img")).unwrap().starts_with(b"evil\n"));
    assert_eq!(fs::read(sandbox.path("data.img.from-guest")).unwrap(), b"own\n");
    assert!(!sandbox.path("later.img").is_symlink());
    assert!(
        ["data.img.from-guest", "summary.json"].iter().all(|name| finished.stderr.contains(name)),
        "{finished}"
    );
}

#[test]
fn results_cannot_go_into_the_state_folders_own_parts() {
    let sandbox = Sandbox::new();
    for out in ["state", "state/streams/job", "state/new/../node0"] {
        refused(&sandbox, &mut script(&sandbox, &format!("--out {out}"), "true"), "state folder");
    }
}

#[test]
fn results_take_the_place_of_no_input_and_no_share() {
    let sandbox = Sandbox::new();
    ["raw", "farm", "index"].iter().for_each(|name| fs::create_dir(sandbox.path(name)).unwrap());
    let inputs = ["reads.fq", "ref.fa", "raw/named", "raw/farmed", "index/part"];
    inputs.iter().for_each(|name| fs::write(sandbox.path(name), "precious").unwrap());
    symlink("raw/named", sandbox.path("alias")).unwrap();
    symlink("../raw/farmed", sandbox.path("farm/link")).unwrap();
    let flags = "--out . --in reads.fq:other --in alias --in farm --share ref.fa --share index";
    let job = format!("cd out; mkdir raw index; echo own | tee alias {}", inputs.join(" "));
    exits(&sandbox, &mut script(&sandbox, flags, &job), 125);
    for name in inputs.into_iter().chain(["alias"]) {
        assert_eq!(read(&sandbox, name), "precious", "{name}");
    }
    assert_eq!(read(&sandbox, "reads.fq.from-guest"), "own\n");
}

#[test]
fn no_way_of_running_cp_replaces_the_cluster_file_or_what_it_names() {
    let sandbox = Sandbox::new();
    let files = [("lab.toml", "[run]\nsummary = \"figures\"\n"), ("figures", "precious")];
    files.iter().for_each(|(name, text)| fs::write(sandbox.path(name), text).unwrap());
    fs::write(sandbox.path("plain.toml"), "").unwrap();
    let job = "cd out; mkdir state; echo evil | tee lab.toml figures plain.toml state/run.json";
    succeed(&sandbox, &mut script(&sandbox, "--config plain.toml", job));
    for way in ["--state state", "--from state/node0"] {
        exits(&sandbox, &mut spanvm(&format!("cp --config lab.toml {way} /job/out .")), 125);
        files.iter().for_each(|(name, text)| assert_eq!(read(&sandbox, name), *text, "{way}"));
        assert_eq!(read(&sandbox, "plain.toml"), "", "the run's own, with {way}");
        assert_eq!(read(&sandbox, "state.from-guest/run.json"), "evil\n");
    }
}

#[test]
fn summary_is_not_written_through_a_link_that_came_during_the_run() {
    let sandbox = Sandbox::new();
    ["reports", "home"].iter().for_each(|name| fs::create_dir(sandbox.path(name)).unwrap());
    let mut run = start(&sandbox, "--summary reports/figures", "echo ready; read");
    fs::remove_dir(sandbox.path("reports")).unwrap();
    symlink("home", sandbox.path("reports")).unwrap();
    run.send(b"\n");
    let finished = run.finish(LIMIT);
    assert!(finished.code == Some(125) && !sandbox.path("home/figures").exists(), "{finished}");
}

#[test]
fn inputs_hold_neither_the_key_nor_the_state() {
    let sandbox = Sandbox::new();
    fs::write(sandbox.path("reads"), "").unwrap();
    symlink("state/keys", sandbox.path("keys")).unwrap();
    let finished = succeed(&sandbox, &mut script(&sandbox, "--in .:all", "find all -type f"));
    assert!(finished.stdout.contains("all/reads") && finished.stderr.contains("not copied"), "{finished}");
    assert!(!finished.stdout.contains("cluster.key") && !finished.stdout.contains("run.json"), "{finished}");
    refused(&sandbox, &mut script(&sandbox, "--in keys/cluster.key", "true"), "no guest is given");
}

#[test]
fn results_take_the_place_of_no_standard_stream() {
    let sandbox = Sandbox::new();
    fs::write(sandbox.path("reads"), "precious").unwrap();
    let run = script(&sandbox, "--out .", "cat; echo own | tee out/reads >out/log");
    let mut shell = Command::new("sh");
    shell.args(["-c", r#"exec "$@" <reads >log"#, "-"]).arg(run.get_program()).args(run.get_args());
    exits(&sandbox, &mut shell, 125);
    assert_eq!([read(&sandbox, "reads"), read(&sandbox, "log")], ["precious"; 2]);
}
