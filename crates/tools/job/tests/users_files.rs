//! What `--out` held before the run is changed by nothing but a whole result of the same name.

mod common;

use std::fs::{self, Permissions};
use std::io::sink;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::PathBuf;

use common::{closing, entry, request, started};
use spanvm_job::record::Kind::{self, Close, Data, File, Folder, Link};
use spanvm_job::{Job, JobError, Request, Stream, resolve};
use tempfile::{TempDir, tempdir};
use xxhash_rust::xxh3::xxh3_64;

/// An `--out` with a file, a private folder, a folder with a link that leads outside, and one with a reserved name.
struct Host {
    root: TempDir,
    job: Job,
}

impl Host {
    fn new() -> Self {
        let root = tempdir().unwrap();
        let out = |name: &str| root.path().join("out").join(name);
        ["private", "links", "reports"].iter().for_each(|name| fs::create_dir_all(out(name)).unwrap());
        fs::write(out("old"), "precious").unwrap();
        fs::set_permissions(out("old"), Permissions::from_mode(0o600)).unwrap();
        fs::set_permissions(out("private"), Permissions::from_mode(0o700)).unwrap();
        symlink("../..", out("links/home")).unwrap();
        let reserved = vec![out("reports/summary"), out("later/key")];
        let job =
            Job::create(&root.path().join("job"), &Request { reserved, ..request(root.path()) }).unwrap();
        job.handle_output(Stream::Job, 0, &started(), &mut sink()).unwrap();
        Self { root, job }
    }

    fn out(&self, name: &str) -> PathBuf {
        self.root.path().join("out").join(name)
    }

    fn hear(&self, records: &[(Kind, &str, &str)]) -> Result<(), JobError> {
        let bytes = records.iter().flat_map(|&(kind, name, data)| entry(kind, name, data.as_bytes()));
        self.job.handle_output(
            Stream::Job,
            self.job.received(Stream::Job),
            &Vec::from_iter(bytes),
            &mut sink(),
        )
    }

    fn mode(&self, name: &str) -> u32 {
        fs::metadata(self.out(name)).unwrap().mode() & 0o7777
    }
}

#[test]
fn file_stays_until_a_whole_result_takes_its_place() {
    for records in [
        &[(Link, "old", "../reads")][..],
        &[(Link, "old", "no\0link")],
        &[(File, "old", ""), (Data, "old", "half")],
        &[(Folder, "old", "")],
        &[(Close, "old", "")],
    ] {
        let host = Host::new();
        let _ = host.hear(records);
        assert_eq!(fs::read(host.out("old")).ok().as_deref(), Some(&b"precious"[..]), "{records:?}");
        assert_eq!(host.mode("old"), 0o600, "{records:?}");
    }
}

#[test]
fn earlier_file_does_not_pass_for_a_result_whose_draft_is_gone() {
    assert!(Host::new().hear(&[(Data, "old", "new")]).is_err());
}

#[test]
fn result_whose_draft_is_gone_is_left_to_cp() {
    let error = Host::new().hear(&[(Data, "missing", "new")]).unwrap_err();
    assert!(format!("{error:?}").contains("spanvm cp"), "{error:?}");
}

#[test]
fn only_a_new_folder_takes_the_guests_mode() {
    let host = Host::new();
    host.hear(&[(Folder, "private", ""), (Close, "private", ""), (Folder, "new", ""), (Close, "new", "")])
        .unwrap();
    assert_eq!([host.mode("private"), host.mode("new")], [0o700, 0o750]);
}

#[test]
fn no_result_passes_for_a_draft() {
    let (host, draft) = (Host::new(), format!(".spanvm-partial-{:016x}", xxh3_64(b"reports")));
    host.hear(&[(Folder, &draft, ""), (Link, &format!("{draft}/summary"), "../old"), (Close, "reports", "")])
        .unwrap();
    assert!(!host.out("reports/summary").is_symlink());
    assert!(host.out(&format!("{draft}.from-guest/summary")).is_symlink());
}

#[test]
fn missing_folder_on_the_way_to_a_reserved_path_is_reserved() {
    let host = Host::new();
    host.hear(&[(Folder, "later", ""), (File, "later/key", "")]).unwrap();
    let offset = host.job.received(Stream::Job);
    host.job.handle_output(Stream::Job, offset, &closing("later/key", b""), &mut sink()).unwrap();
    assert!(!host.out("later").exists() && host.out("later.from-guest/key").exists());
}

#[test]
fn no_link_leads_through_the_users_link_or_to_a_reserved_path() {
    for (target, is_made) in [
        ("links/home/thesis", false),
        ("reports/summary", false),
        ("later/key", false),
        (".", true),
        ("private", true),
        ("reports/other", true),
        ("old", true),
    ] {
        let host = Host::new();
        host.hear(&[(Link, "link", target)]).unwrap();
        assert_eq!(host.out("link").is_symlink(), is_made, "{target}");
    }
}

#[test]
fn no_link_comes_to_lead_out_by_way_of_a_later_one() {
    for links in [
        &[("first", "next/home"), ("next", "links")][..],
        &[("first", "next/summary"), ("next", "last"), ("last", "reports")],
        &[("next", "private"), ("first", "next/home"), ("next", "links")],
        &[("first", "next/door/home"), ("private/door", "../links"), ("next", "private")],
    ] {
        let host = Host::new();
        links.iter().for_each(|(name, target)| host.hear(&[(Link, name, target)]).unwrap());
        fs::write(host.out("reports/summary"), "").unwrap();
        assert!(!host.out("first").exists(), "{links:?}");
    }
}

#[test]
fn next_client_follows_no_link_to_the_results() {
    let host = Host::new();
    let Host { root, job } = host;
    drop(job);
    fs::rename(root.path().join("out"), root.path().join("moved")).unwrap();
    symlink("moved/private", root.path().join("out")).unwrap();
    assert!(matches!(Job::resume(&root.path().join("job")), Err(JobError::Output { .. })));
}

#[test]
fn link_replaces_no_file_of_an_input_that_holds_the_results() {
    let root = tempdir().unwrap();
    let out = root.path().join("out");
    fs::create_dir(&out).unwrap();
    fs::write(out.join("reads"), "precious").unwrap();
    symlink("reads", out.join("latest")).unwrap();
    let request = Request { reserved: vec![out.clone()], ..request(root.path()) };
    let job = Job::create(&root.path().join("job"), &request).unwrap();
    // What `ln -s reads out/` leaves.
    let records = [started(), entry(Link, "reads", b"reads"), entry(Link, "latest", b"next")].concat();
    job.handle_output(Stream::Job, 0, &records, &mut sink()).unwrap();
    assert_eq!(fs::read(out.join("reads")).ok().as_deref(), Some(&b"precious"[..]));
    assert!(out.join("reads.from-guest").is_symlink() && job.take_remarks().len() == 1);
    assert_eq!(fs::read_link(out.join("latest")).unwrap(), PathBuf::from("next"));
}

#[test]
fn no_link_chooses_where_the_users_link_climbs_to() {
    for (users, links) in [
        ("a/../thesis", &[("a", ".")][..]),
        ("a/b/../../thesis", &[("a", "next"), ("next", ".")]),
        ("private/a/../../thesis", &[("private/a", "../new")]),
    ] {
        let host = Host::new();
        fs::remove_file(host.out("links/home")).unwrap();
        symlink(users, host.out("mine")).unwrap();
        links.iter().for_each(|(name, target)| host.hear(&[(Link, name, target)]).unwrap());
        host.hear(&[(Link, "harmless", "old")]).unwrap();
        assert_eq!(resolve(&host.out("mine")).unwrap(), resolve(&host.out("thesis")).unwrap(), "{users}");
        assert!(host.out("harmless").is_symlink());
    }
}

/// As `cp -r out/. .` would, and as a second run must, whose input holds the results of the first.
#[test]
fn whole_result_replaces_a_file_in_an_input_that_holds_the_results_and_never_one_that_was_named() {
    let root = tempdir().unwrap();
    let out = root.path().join("out");
    fs::create_dir(&out).unwrap();
    ["answer", "reads"].iter().for_each(|name| fs::write(out.join(name), "old").unwrap());
    let request = Request { reserved: vec![out.clone(), out.join("reads")], ..request(root.path()) };
    let job = Job::create(&root.path().join("job"), &request).unwrap();
    let whole = |name| [entry(File, name, b""), entry(Data, name, b"new"), closing(name, b"new")].concat();
    job.handle_output(Stream::Job, 0, &[started(), whole("answer"), whole("reads")].concat(), &mut sink())
        .unwrap();
    let read = |name| fs::read_to_string(out.join(name)).unwrap();
    assert_eq!(["answer", "reads", "reads.from-guest"].map(read), ["new", "old", "new"]);
}

#[test]
fn result_that_was_left_out_fails_the_job_for_a_later_client_even_with_an_old_folder() {
    let root = tempdir().unwrap();
    let [job, backup] = ["job", "backup"].map(|name| root.path().join(name));
    drop(Job::create(&backup, &request(root.path())).unwrap());
    let records = [started(), entry(Link, "lost", b"/elsewhere")].concat();
    let first = Job::create(&job, &request(root.path())).unwrap();
    first.handle_output(Stream::Job, 0, &records, &mut sink()).unwrap();
    drop(first);
    for folder in [job, backup] {
        let (later, offset) = (Job::resume(&folder).unwrap(), records.len() as u64);
        later.continue_output_from(Stream::Job, offset).unwrap();
        let exit = spanvm_job::record::Record::new(Kind::Exit).encode();
        later.handle_output(Stream::Job, offset, &exit, &mut sink()).unwrap();
        assert_eq!(later.phase(), spanvm_job::Phase::Exited(125));
    }
}
