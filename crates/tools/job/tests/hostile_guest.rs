//! Whatever the guest says, nothing outside `--out` changes.

mod common;

use std::fs;
use std::io::sink;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::PathBuf;

use common::{closing, entry, request, started};
use proptest::prelude::*;
use spanvm_job::record::{Kind, Record};
use spanvm_job::{Job, JobError, Phase, Stream};
use tempfile::{TempDir, tempdir};

/// An `--out` that already holds every kind of way to `outside/precious`.
struct Host {
    root: TempDir,
    job: Job,
    modes: [u32; 2],
}

impl Host {
    fn new() -> Self {
        let root = tempdir().unwrap();
        let job = Job::create(&root.path().join("job"), &request(root.path())).unwrap();
        let mut host = Self { root, job, modes: [0; 2] };
        fs::create_dir(host.path("outside")).unwrap();
        fs::write(host.path("outside/precious"), "kept").unwrap();
        fs::hard_link(host.path("outside/precious"), host.path("out/hard")).unwrap();
        symlink(host.path("outside/precious"), host.path("out/soft")).unwrap();
        symlink(host.path("outside"), host.path("out/door")).unwrap();
        host.modes = host.outside_modes();
        host.hear(&started()).unwrap();
        host
    }

    fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    fn outside_modes(&self) -> [u32; 2] {
        ["outside", "outside/precious"].map(|name| fs::metadata(self.path(name)).unwrap().mode())
    }

    fn hear(&self, bytes: &[u8]) -> Result<(), JobError> {
        self.job.handle_output(Stream::Job, self.job.received(Stream::Job), bytes, &mut sink())
    }

    fn assert_unharmed(&self) {
        assert_eq!(fs::read(self.path("outside/precious")).unwrap(), b"kept");
        assert_eq!(fs::read_dir(self.path("outside")).unwrap().count(), 1);
        assert_eq!(fs::read_dir(self.root.path()).unwrap().count(), 3);
        assert_eq!(self.outside_modes(), self.modes);
    }
}

#[test]
fn no_record_reaches_outside_by_path_or_link() {
    for kind in [Kind::File, Kind::Folder, Kind::Link, Kind::Data, Kind::Close] {
        for way in
            ["hard", "soft", "door", "..", "../outside", "a/../../outside", "a/own", "ABSOLUTE", "", "."]
        {
            for tail in ["", "/", "/precious", "/new"] {
                let host = Host::new();
                host.hear(
                    &[entry(Kind::Folder, "a", &[]), entry(Kind::Link, "a/own", b"../../outside")].concat(),
                )
                .unwrap();
                let name = way.replace("ABSOLUTE", host.path("outside").to_str().unwrap()) + tail;
                let _ = host.hear(&[entry(kind, &name, b"lost"), entry(Kind::Data, &name, b"lost")].concat());
                host.assert_unharmed();
            }
        }
    }
}

#[test]
fn result_replaces_a_link_and_loses_its_set_id_bits() {
    let host = Host::new();
    for name in ["hard", "soft"] {
        host.hear(&[Kind::File, Kind::Data].map(|kind| entry(kind, name, b"new")).concat()).unwrap();
        host.hear(&closing(name, b"new")).unwrap();
        assert_eq!(fs::read(host.path("out").join(name)).unwrap(), b"new");
        assert_eq!(fs::metadata(host.path("out").join(name)).unwrap().mode() & 0o7777, 0o750);
    }
    host.assert_unharmed();
}

#[test]
fn guests_complaint_cannot_drive_the_terminal() {
    let error = Host::new().hear(&entry(Kind::Failure, "", b"disk\x1b[2J\nfull")).unwrap_err();
    assert_eq!(error.to_string(), "the guest could not run the job: disk [2J full");
}

#[test]
fn nothing_is_written_after_the_exit() {
    let host = Host::new();
    host.hear(&Record::new(Kind::Exit).encode()).unwrap();
    assert!(host.hear(&entry(Kind::File, "late", &[])).is_err());
    assert_eq!(host.job.phase(), Phase::Exited(0));
}

fn any_record() -> impl Strategy<Value = Vec<u8>> {
    let name = r"(a|hard|soft|door|\.\.|\x00)(/(a|precious|outside|\.\.)){0,2}";
    let number = prop_oneof![Just(0), any::<u64>()];
    let fields = (prop::sample::select(&Kind::ALL[..]), any::<u32>(), number, name, name);
    let record = fields.prop_map(|(kind, mode, number, name, data)| {
        Record { kind, mode, number, name: name.as_bytes(), data: data.as_bytes() }.encode()
    });
    prop_oneof![9 => record, 1 => any::<Vec<u8>>()]
}

proptest! {
    #[test]
    fn junk_is_an_error_at_worst(records in prop::collection::vec(any_record(), 1..8)) {
        let host = Host::new();
        let _ = host.hear(&records.concat());
        host.assert_unharmed();
    }
}

#[test]
fn only_links_that_stay_among_the_results_are_made() {
    for (target, made) in [
        ("../b/c", Some("../b/c")),
        ("/job/out/b", Some("../b")),
        ("../../outside", None),
        ("/etc/passwd", None),
        ("/job/out/../reads", None),
        ("up/..", None),
    ] {
        let host = Host::new();
        let links = [entry(Kind::Link, "a/up", b".."), entry(Kind::Link, "a/link", target.as_bytes())];
        host.hear(&[entry(Kind::Folder, "a", &[]), links.concat()].concat()).unwrap();
        assert_eq!(fs::read_link(host.path("out/a/link")).ok(), made.map(PathBuf::from), "{target}");
        assert_eq!(host.job.take_remarks().len(), usize::from(made.is_none()));
    }
}
