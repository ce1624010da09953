//! The image is an ordinary one: it runs jobs on QEMU, through the same protocol as on spanvm.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use spanvm_bench::built_guest;
use spanvm_bench::qemu::Qemu;
use spanvm_bench::workload::{Sample, Workload};
use spanvm_job::Request;
use tempfile::TempDir;

struct Scene {
    folder: TempDir,
    qemu: Qemu,
    kills_leftovers: bool,
}

impl Scene {
    fn new() -> Self {
        let timeout = Duration::from_secs(600);
        let qemu = Qemu { image: built_guest("linux"), cpus: 2, memory_mib: 512, disk: None, timeout };
        Self { folder: tempfile::tempdir().unwrap(), qemu, kills_leftovers: false }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn read(&self, name: &str) -> Vec<u8> {
        fs::read(self.path(name)).unwrap()
    }

    fn run(&self, command: &[&str], inputs: &[&str], stdin: &[u8]) -> u8 {
        let request = Request {
            command: command.iter().map(Into::into).collect(),
            inputs: inputs.iter().map(|name| self.path(name)).collect(),
            out: Some(self.path("out")),
            kills_leftovers: self.kills_leftovers,
            ..Request::default()
        };
        self.qemu.run(&request, stdin, self.folder.path()).unwrap().status
    }

    fn bash(&self, script: &str) -> u8 {
        self.run(&["bash", "-ec", script], &[], &[])
    }
}

fn pattern(bytes: usize) -> Vec<u8> {
    (0..bytes).map(|index| (index % 251) as u8).collect()
}

#[test]
fn command_has_its_arguments_streams_and_status() {
    let (scene, stdin) = (Scene::new(), pattern(6 << 20));
    let script = r#"cat; printf '[%s]' "$PWD" "$@" >/dev/stderr; exit 42"#;
    assert_eq!(scene.run(&["bash", "-c", script, "name", "", "a b\n"], &[], &stdin), 42);
    assert!(scene.read("stdout") == stdin);
    assert_eq!(scene.read("stderr"), b"[/job][][a b\n]");
}

#[test]
fn signal_and_missing_program_give_the_shells_statuses() {
    assert_eq!(Scene::new().bash("kill -KILL $$"), 128 + 9);
    assert_eq!(Scene::new().run(&["no-such-program"], &[], &[]), 127);
}

#[test]
fn job_ends_despite_unread_input_and_a_process_left_behind() {
    let scene = Scene { kills_leftovers: true, ..Scene::new() };
    assert_eq!(scene.run(&["bash", "-c", "sleep infinity <&0 & yes | head -1"], &[], &pattern(16 << 20)), 0);
    assert_eq!((scene.read("stdout"), scene.read("stderr")), (b"y\n".to_vec(), Vec::new()));
}

#[test]
fn tree_comes_back_with_its_contents_modes_and_links() {
    let scene = Scene::new();
    fs::create_dir_all(scene.path("tree/hollow")).unwrap();
    fs::write(scene.path("tree/large"), pattern(3_000_001)).unwrap();
    fs::write(scene.path("tree/empty"), "").unwrap();
    symlink("large", scene.path("tree/link")).unwrap();
    fs::write(scene.path("copy"), "#!/bin/sh\ncp -a tree out").unwrap();
    for name in ["copy", "tree/large"] {
        fs::set_permissions(scene.path(name), Permissions::from_mode(0o751)).unwrap();
    }
    assert_eq!(scene.run(&["./copy"], &["tree", "copy"], &[]), 0);
    assert!(scene.read("out/tree/large") == pattern(3_000_001));
    assert_eq!(fs::metadata(scene.path("out/tree/large")).unwrap().mode() & 0o777, 0o751);
    assert_eq!(fs::read_link(scene.path("out/tree/link")).unwrap(), PathBuf::from("large"));
    assert!(scene.read("out/tree/empty").is_empty() && scene.path("out/tree/hollow").is_dir());
}

#[test]
fn file_system_left_mounted_on_the_data_disk_is_synced() {
    let mut scene = Scene::new();
    File::create(scene.path("disk")).unwrap().set_len(16 << 20).unwrap();
    assert!(
        Command::new("/usr/sbin/mkfs.ext4").arg("-q").arg(scene.path("disk")).status().unwrap().success()
    );
    scene.qemu.disk = Some(scene.path("disk"));
    assert_eq!(scene.bash("mount /dev/vdb /mnt; echo kept >/mnt/file"), 0);
    let file = Command::new("/usr/sbin/debugfs").args(["-R", "cat file"]).arg(scene.path("disk")).output();
    assert_eq!(file.unwrap().stdout, b"kept\n");
}

#[test]
fn image_serves_http_and_ssh_on_its_own_address() {
    let scene = Scene { kills_leftovers: true, ..Scene::new() };
    let script = "echo page >index.html; httpd; dropbear -R; mkdir -p ~/.ssh
        dropbearkey -t ed25519 -f key | grep ^ssh- >~/.ssh/authorized_keys
        wget -qO- http://10.0.2.15/; dbclient -y -i key 10.0.2.15 echo shell";
    assert_eq!(scene.bash(script), 0, "{}", scene.read("stderr").escape_ascii());
    assert_eq!(scene.read("stdout"), b"page\nshell\n");
}

fn gets_the_right_answer(workload: Workload) {
    let scene = Scene::new();
    let sample = Sample::new(Some(30_000), 1, scene.folder.path()).unwrap();
    let request = workload.request(&sample, scene.qemu.cpus, &scene.path("out"));
    assert_eq!(scene.qemu.run(&request, &[], scene.folder.path()).unwrap().status, 0);
    workload.check(&sample, &scene.path("out")).unwrap();
    assert!(String::from_utf8_lossy(&scene.read("stdout")).contains("tick\n"));
}

#[test]
fn idba_assembles_a_genome() {
    gets_the_right_answer(Workload::Idba);
}

#[test]
fn abyss_assembles_a_genome() {
    gets_the_right_answer(Workload::Abyss);
}

#[test]
fn minia_assembles_a_genome() {
    gets_the_right_answer(Workload::Minia);
}

#[test]
fn kmer_counter_matches_the_hosts_count() {
    gets_the_right_answer(Workload::Kmers);
}
