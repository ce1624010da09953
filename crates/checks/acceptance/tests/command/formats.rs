//! What each format version stored still opens whole. tests/formats/README.md describes the fixtures.

use std::env;
use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::PathBuf;
use std::process::Command;
use std::time::UNIX_EPOCH;

use spanvm_acceptance::{Sandbox, repository};

use crate::cluster::Cluster;
use crate::{LIMIT, assert_progress_is_whole, exits, protected_on, read, refused, spanvm, succeed};

/// The fixture's guests write so many blocks of their disks.
const BLOCKS: usize = 4;

/// The last format version that has a fixture.
const LATEST: u32 = 3;

/// Unpacks a fixture as if it had been made in the sandbox, with one of its runs as `state`, and checks it.
fn open(version: u32, run: &str, check: impl Fn(&Sandbox)) {
    open_archive(&version.to_string(), run, check);
}

fn open_archive(name: &str, run: &str, check: impl Fn(&Sandbox)) {
    let sandbox = Sandbox::new();
    // A file that has a checksum stays as it was stored.
    let script = r#"tar --no-same-owner -xzf "$0"; mv "$1" state; old=$(cat made-in)
        find . -name '*.json' ! -exec grep -q '"checksum"' {} ';' \
            -exec sed -Ei "s|$old/$1([/\"])|$PWD/state\1|; s|$old|$PWD|" {} +"#;
    let fixture = repository().join(format!("tests/formats/{name}.tar.gz"));
    succeed(&sandbox, Command::new("bash").args(["-ec", script]).arg(fixture).arg(run));
    let _alone = (name != "1").then(|| install_witnesses(&sandbox));
    check(&sandbox);
}

fn open_each(run: &str, check: impl Fn(&Sandbox)) {
    open_from(1, run, check);
}

fn open_from(first: u32, run: &str, check: impl Fn(&Sandbox)) {
    (first..=LATEST).for_each(|version| open(version, run, &check));
}

/// Puts the run's witnesses where the client looks, as originals. All tests of the run share them, so this returns a lock.
fn install_witnesses(sandbox: &Sandbox) -> File {
    let run: serde_json::Value = serde_json::from_str(&read(sandbox, "state/run.json")).unwrap();
    let name = format!("{:016x}", run["id"].as_u64().unwrap());
    let user = fs::metadata(sandbox.path("state")).unwrap().uid();
    let given = env::var_os("XDG_STATE_HOME").filter(|path| !path.is_empty()).map(PathBuf::from);
    let home = given.or_else(|| Some(env::home_dir()?.join(".local/state")));
    let public = PathBuf::from(format!("/var/tmp/spanvm-witness-{user}/{name}"));
    DirBuilder::new().recursive(true).mode(0o700).create(&public).unwrap();
    let lock = File::open(&public).unwrap();
    lock.lock().unwrap();

    home.iter().for_each(|home| _ = fs::remove_dir_all(home.join("spanvm-witness").join(&name)));
    // From version 3, a run that has counted nothing may have no such file.
    let steps = sandbox.path(&format!("home/spanvm-witness/{name}/steps"));
    ["steps", "shown"].into_iter().for_each(|name| _ = fs::remove_file(public.join(name)));
    if steps.exists() {
        fs::copy(steps, public.join("steps")).unwrap();
    }
    let stored = read(sandbox, &format!("home/spanvm-witness/{name}/generation"));
    let about = File::create(public.join("generation")).unwrap().metadata().unwrap();
    let path = public.join("generation").canonicalize().unwrap();
    let add = |sum: u64, byte: u8| sum.wrapping_mul(257).wrapping_add(byte.into());
    let birth = match about.created() {
        Ok(time) => time.duration_since(UNIX_EPOCH).unwrap().as_nanos() as u64,
        Err(_) => path.to_str().unwrap().bytes().fold(0, add),
    };
    fs::write(path, format!("[[{},{birth}]{}", about.ino(), stored.split_once(']').unwrap().1)).unwrap();
    lock
}

/// Resumes the guest, and suspends it again once it has printed five more lines, each of `words` and its number.
fn go_on(sandbox: &Sandbox, flags: &str, nodes: usize, words: &str, console: &mut String) {
    let mut client = sandbox.start(sandbox.spanvm("resume").args(flags.split_whitespace()));
    client.wait_for(&format!("{words}{}", console.lines().count() + 5), LIMIT);
    // A pair is never called protected, but its output has waited for the mirror.
    if nodes > 2 {
        protected_on(sandbox, nodes);
    }
    succeed(sandbox, &mut sandbox.spanvm("suspend"));
    let finished = client.finish(LIMIT);
    assert_eq!(finished.code, Some(75), "{finished}");
    *console += &finished.stdout;
}

/// Checks that the console has every version in turn, and that the disk has the last.
fn assert_disk_is_saved(sandbox: &Sandbox, disk: &str, console: &str) {
    let lines = Vec::from_iter(console[..console.rfind('\n').unwrap()].lines().skip(1));
    assert_eq!(lines, Vec::from_iter((1..=lines.len()).map(|n| format!("flushed version={n}"))));
    for (number, block) in fs::read(sandbox.path(disk)).unwrap()[..BLOCKS * 4096].chunks(4096).enumerate() {
        let word = |i: usize| usize::from_le_bytes(block.as_chunks().0[i]);
        assert!(word(0) == number && word(1) >= lines.len(), "block {number} has version {}", word(1));
    }
}

fn resume_twice_and_stop(sandbox: &Sandbox, run: &str, nodes: usize) {
    let mut console = read(sandbox, &format!("{run}.out"));
    (0..2).for_each(|_| go_on(sandbox, "", nodes, "flushed version=", &mut console));
    succeed(sandbox, sandbox.spanvm("stop").arg("--force"));
    assert_disk_is_saved(sandbox, &format!("{run}.img"), &console);
}

#[test]
fn suspended_guest_goes_on_with_its_disk_and_its_output() {
    open_each("suspended", |sandbox| resume_twice_and_stop(sandbox, "suspended", 3));
}

#[test]
fn stored_parity_stands_in_for_a_folder_that_is_gone() {
    open_each("suspended", |sandbox| {
        fs::remove_dir_all(sandbox.path("state/node0")).unwrap();
        resume_twice_and_stop(sandbox, "suspended", 3);
    });
}

#[test]
fn guest_whose_nodes_all_died_goes_on_from_its_redo_logs() {
    open_archive("logs-1", "cut", |sandbox| resume_twice_and_stop(sandbox, "cut", 3));
}

#[test]
fn logged_parity_stands_in_for_a_folder_that_is_gone() {
    open_archive("logs-1", "cut", |sandbox| {
        fs::remove_dir_all(sandbox.path("state/node0")).unwrap();
        resume_twice_and_stop(sandbox, "cut", 3);
    });
}

#[test]
fn cluster_goes_on_with_its_file_its_key_and_its_folders() {
    open_each("clustered", |sandbox| {
        std::os::unix::fs::symlink("lab/keys", sandbox.path("keys")).unwrap();
        let mut cluster = Cluster { nodes: Vec::new(), addresses: Vec::new() };
        (0..3).for_each(|_| cluster.add(sandbox, "127.0.0.1:0", "--config lab/cluster.toml"));
        let flags = format!("--config lab/cluster.toml --cluster {}", cluster.addresses.join(","));
        let mut console = read(sandbox, "clustered.out");
        go_on(sandbox, &flags, 3, "progress ", &mut console);
        assert_progress_is_whole(&console);
    });
}

#[test]
fn disk_of_a_killed_guest_is_recovered() {
    open_each("killed", |sandbox| {
        let console = read(sandbox, "killed.out");
        succeed(
            sandbox,
            &mut spanvm("recover-disk --from state/node0 --from state/node1 --from state/node2 --to new"),
        );
        assert_disk_is_saved(sandbox, "new", &console);
        succeed(sandbox, &mut sandbox.spanvm("recover-disk"));
        assert_disk_is_saved(sandbox, "killed.img", &console);
    });
}

#[test]
fn root_disk_with_no_journal_gives_its_files_but_is_not_called_whole() {
    open_each("kept", |sandbox| {
        refused(sandbox, sandbox.spanvm("cp").args(["out", "saved"]), "no journal");
        assert_eq!(read(sandbox, "saved/numbers"), String::from_iter((1..=3000).map(|n| format!("{n}\n"))));
        succeed(sandbox, &mut sandbox.spanvm("rm"));
    });
}

#[test]
fn root_disk_with_no_journal_is_whole_once_the_guest_has_told_of_its_results() {
    open_each("kept", |sandbox| {
        let path = sandbox.path("state/streams/job/progress");
        let mut progress = fs::read(&path).unwrap();
        // It ends with `has_unsent_results`.
        *progress.last_mut().unwrap() = 1;
        fs::write(path, progress).unwrap();
        succeed(sandbox, sandbox.spanvm("cp").args(["out", "saved"]));
        assert_eq!(read(sandbox, "saved/numbers").lines().count(), 3000);
        let finished = exits(sandbox, sandbox.spanvm("cp").args(["--stale", "out", "unproven"]), 125);
        assert!(finished.stderr.contains("no journal"), "{finished}");
    });
}

#[test]
fn snapshot_of_a_later_build_is_refused() {
    open_each("suspended", |sandbox| {
        let mut run: serde_json::Value = serde_json::from_str(&read(sandbox, "state/run.json")).unwrap();
        run["version"] = (spanvm_transport::VERSION + 1).into();
        fs::write(sandbox.path("state/run.json"), run.to_string()).unwrap();
        refused(sandbox, &mut sandbox.spanvm("resume"), "another build");
    });
}

#[test]
fn guest_with_a_second_parity_goes_on_without_a_folder() {
    open_from(2, "doubled", |sandbox| {
        fs::remove_dir_all(sandbox.path("state/node1")).unwrap();
        resume_twice_and_stop(sandbox, "doubled", 5);
    });
}

#[test]
fn pair_goes_on_with_its_disk_and_its_output() {
    open_from(3, "paired", |sandbox| resume_twice_and_stop(sandbox, "paired", 2));
}
