//! A job cannot turn spanvm against the user's files, even if what spanvm writes lies inside `--out`.

use std::fs;
use std::os::unix::fs::symlink;

use spanvm_acceptance::Sandbox;

use crate::{blank_disk, refused, script, succeed};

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
    let finished =
        succeed(&sandbox, &mut script(&sandbox, "--out . --disk here/data.img --summary summary.json", job));

    victims.iter().for_each(|name| assert_eq!(fs::read(sandbox.path(name)).unwrap(), b"precious", "{name}"));
    assert!(fs::read(sandbox.path("data.img")).unwrap().starts_with(b"evil\n"));
    assert_eq!(fs::read(sandbox.path("data.img.from-guest")).unwrap(), b"own\n");
    assert!(!sandbox.path("later.img").is_symlink());
    assert!(
        ["data.img.from-guest", "later.img"].iter().all(|name| finished.stderr.contains(name)),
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
