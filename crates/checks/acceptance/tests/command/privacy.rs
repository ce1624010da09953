//! Keys and state are their owner's alone, even in a folder that others can enter.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, lchown, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;

use spanvm_acceptance::{Sandbox, guest, program, repository};

use crate::{LIMIT, blank_disk, refused, spanvm, succeed, toy, wait_until};

/// `spanvm`, for a user whose files are open to all unless a program says otherwise.
fn careless(words: &str) -> Command {
    let mut command = Command::new("sh");
    command.args(["-c", r#"umask 0; exec "$@""#, "-"]).arg(program("spanvm")).args(words.split_whitespace());
    command
}

fn open_folder(sandbox: &Sandbox, name: &str) -> PathBuf {
    let path = sandbox.path(name);
    fs::create_dir(&path).unwrap();
    fs::set_permissions(&path, Permissions::from_mode(0o755)).unwrap();
    path
}

/// What is inside a private folder is out of reach, so one level is enough.
#[track_caller]
fn assert_entries_are_private(folder: &Path) {
    for entry in fs::read_dir(folder).unwrap().flatten() {
        // A draft may be gone by now.
        let mode = entry.metadata().map_or(0, |metadata| metadata.permissions().mode());
        assert_eq!(mode & 0o077, 0, "{} is open to others", entry.path().display());
    }
}

#[test]
fn state_of_a_run_is_private() {
    let sandbox = Sandbox::new();
    let state = open_folder(&sandbox, "state");
    blank_disk(&sandbox);
    let mut run = careless("run --state state --memory 64M --disk data.img --append test=hello --kernel");
    succeed(&sandbox, run.arg(guest("toy.elf")));
    assert_entries_are_private(&state);
}

#[test]
fn keys_and_a_nodes_folder_are_private_and_an_exposed_key_is_pointed_out() {
    let sandbox = Sandbox::new();
    succeed(&sandbox, &mut careless("init lab --cluster 127.0.0.1:0"));
    let (keys, key) = (sandbox.path("lab/keys"), sandbox.path("lab/keys/cluster.key"));
    for path in [&keys, &key] {
        assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o077, 0);
        fs::set_permissions(path, Permissions::from_mode(0o755)).unwrap();
    }
    let folder = open_folder(&sandbox, "server");
    let node = sandbox.start(&mut careless("node --config lab/cluster.toml --state server"));
    wait_until("the node warns", || node.stderr().contains("other users can read").then_some(()));
    assert_entries_are_private(&folder);
}

#[test]
fn cluster_file_is_private_in_a_folder_that_is_not() {
    let sandbox = Sandbox::new();
    let folder = open_folder(&sandbox, "lab");
    succeed(&sandbox, &mut careless("init lab --cluster 127.0.0.1:0"));
    assert_entries_are_private(&folder);
}

#[test]
fn folder_that_others_can_write_in_is_refused() {
    let sandbox = Sandbox::new();
    let state = open_folder(&sandbox, "state");
    succeed(&sandbox, &mut toy(&sandbox, "", "test=hello"));
    fs::set_permissions(&state, Permissions::from_mode(0o1777)).unwrap();
    refused(&sandbox, &mut toy(&sandbox, "", "test=hello"), "other users can write");
    refused(&sandbox, &mut sandbox.spanvm("stop"), "other users can write");
    refused(&sandbox, &mut spanvm("keygen state"), "other users can write");
    refused(&sandbox, &mut spanvm("init state --cluster 127.0.0.1:0"), "other users can write");
    refused(
        &sandbox,
        &mut spanvm("node --listen 127.0.0.1:0 --keys state/keys --state state"),
        "other users",
    );
}

#[test]
fn key_that_another_user_planted_is_refused() {
    const STRANGER: Option<u32> = Some(60_001);
    let sandbox = Sandbox::new();
    succeed(&sandbox, &mut spanvm("keygen state/keys"));
    for planted in ["state/keys/cluster.key", "state/keys", "state"].map(|name| sandbox.path(name)) {
        // Only root can give a file away.
        if std::os::unix::fs::chown(&planted, STRANGER, None).is_err() {
            return;
        }
        let words = format!("{} belongs to another user", planted.display());
        refused(&sandbox, &mut toy(&sandbox, "", "test=hello"), &words);
    }
}

#[test]
fn slurm_job_refuses_a_folder_that_is_not_its_own_before_it_touches_anything() {
    let sandbox = Sandbox::new();
    let open = open_folder(&sandbox, "spanvm-1");
    fs::create_dir(open.join("next")).unwrap();
    fs::write(open.join("scratch"), "").unwrap();
    fs::set_permissions(&open, Permissions::from_mode(0o777)).unwrap();
    symlink(open_folder(&sandbox, "elsewhere"), sandbox.path("spanvm-2")).unwrap();
    for (job, resumed) in [("1", ""), ("2", ""), ("3", "spanvm-1")] {
        let mut batch = Command::new(repository().join("deploy/spanvm.sbatch"));
        batch.env("SLURM_JOB_ID", job).env("SPANVM_RESUME", resumed);
        let finished = sandbox.start(&mut batch).finish(LIMIT);
        assert!(finished.code == Some(125) && finished.stderr.contains("another user has it"), "{finished}");
    }
    assert!(open.join("next").exists());
}

#[test]
fn folder_below_one_that_a_stranger_made_in_a_public_place_is_refused() {
    let sandbox = Sandbox::new();
    let public = open_folder(&sandbox, "public");
    symlink(open_folder(&sandbox, "mine"), public.join("link")).unwrap();
    symlink(open_folder(&sandbox, "public/theirs"), sandbox.path("door")).unwrap();
    // Only root can give a file away.
    if ["link", "theirs"].iter().any(|name| lchown(public.join(name), Some(60_001), None).is_err()) {
        return;
    }
    // A colleague's folder, where only the administrator could have put it.
    succeed(&sandbox, &mut spanvm("keygen public/theirs/keys"));
    fs::set_permissions(&public, Permissions::from_mode(0o1777)).unwrap();
    succeed(&sandbox, &mut spanvm("keygen public/keys"));
    for above in ["public/theirs", "public/link", "door"] {
        let mut init = spanvm(&format!("init {above}/new/lab --cluster 127.0.0.1:0"));
        refused(&sandbox, &mut init, "belongs to another user");
    }
}
