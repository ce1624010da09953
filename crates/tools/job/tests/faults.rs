//! A file server's fault is an error, or changes nothing. `strace` fails each call of the test's thread in turn.

mod common;

use std::fs;
use std::io::{BufRead, BufReader, Read, sink};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use common::{closing, entry, request, started};
use parking_lot::Mutex;
use rustix::process::{PTracer, Pid, Signal, kill_process, set_ptracer};
use spanvm_job::record::Kind::{Data, File, Link};
use spanvm_job::{Job, JobError, Request, Setup, Stream};
use tempfile::tempdir;

const LOOKS: [&str; 6] = ["statx", "newfstatat", "fstat", "readlink", "readlinkat", "getdents64"];

/// A process that another test is starting would hold a job's lock for a moment.
static ALONE: Mutex<()> = Mutex::new(());

/// Also says whether the work came to such a call.
fn with_fault<T>(call: &str, when: &str, work: impl FnOnce() -> T) -> (T, bool) {
    // Only a kernel with Yama knows this, or needs it.
    let _ = set_ptracer(PTracer::Any);
    let thread = rustix::thread::gettid().as_raw_nonzero();
    let words = format!("-p {thread} -e trace={call} -e inject={call}:error=EIO:when={when}");
    let mut strace = Command::new("strace").args(words.split(' ')).stderr(Stdio::piped()).spawn().unwrap();
    let (mut stderr, mut log) = (BufReader::new(strace.stderr.take().unwrap()), String::new());
    stderr.read_line(&mut log).unwrap();
    assert!(log.contains("attached"), "{log}");
    let outcome = std::thread::scope(|scope| {
        scope.spawn(|| stderr.read_to_string(&mut log).unwrap());
        let outcome = work();
        kill_process(Pid::from_child(&strace), Signal::INT).unwrap();
        outcome
    });
    strace.wait().unwrap();
    (outcome, log.contains("INJECTED"))
}

/// Whichever one call fails, the work ends in an error, or with what it gives and leaves without a fault.
fn sweep<T: PartialEq + std::fmt::Debug>(
    calls: &[&str],
    prepare: impl Fn(&Path),
    work: impl Fn(&Path) -> Result<T, JobError>,
) {
    let (_alone, scratch) = (ALONE.lock(), tempdir().unwrap());
    let root = &scratch.path().join("root");
    let attempt = |call, when: u32| {
        fs::create_dir_all(root.join("out")).unwrap();
        prepare(root);
        let (outcome, has_failed) = with_fault(call, &when.to_string(), || work(root));
        let outcome = outcome.map(|answer| (answer, contents(&root.join("out"))));
        fs::remove_dir_all(root).unwrap();
        (outcome, has_failed)
    };
    let (right, mut errors) = (attempt(calls[0], u16::MAX.into()).0.unwrap(), 0);
    for &call in calls {
        for when in 1.. {
            match attempt(call, when) {
                (_, false) => break,
                (Ok(found), true) => assert_eq!(found, right, "{call} number {when}"),
                (Err(_), true) => errors += 1,
            }
        }
    }
    assert!(errors > 0);
}

/// Each name with its text, or its target.
fn contents(folder: &Path) -> Vec<(PathBuf, String)> {
    let mut found = Vec::new();
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        match fs::read_link(&path) {
            Ok(target) => found.push((path, format!("-> {}", target.display()))),
            Err(_) if path.is_dir() => found.extend(contents(&path)),
            Err(_) => found.push((path.clone(), fs::read_to_string(path).unwrap())),
        }
    }
    found.sort();
    found
}

fn run(root: &Path, request: &Request, records: &[Vec<u8>]) -> Result<Job, JobError> {
    let job = Job::create(&root.join("job"), request)?;
    job.handle_output(Stream::Job, 0, &[started(), records.concat()].concat(), &mut sink()).map(|()| job)
}

fn sent(job: &Job, stream: Stream) -> Result<String, JobError> {
    let mut buffer = vec![0; 4096];
    job.input(stream, 0, &mut buffer).map(|count| buffer[..count].escape_ascii().to_string())
}

#[test]
fn no_fault_lets_a_result_take_a_reserved_path() {
    let prepare = |root: &Path| {
        fs::write(root.join("out/reads"), "precious").unwrap();
        symlink("out/reads", root.join("staged")).unwrap();
    };
    sweep(&LOOKS, prepare, |root| {
        let request =
            Request { reserved: vec![root.join("staged"), root.join("out/summary")], ..request(root) };
        let file = |name| [entry(File, name, b""), closing(name, b"")].concat();
        run(root, &request, &[file("reads"), file("summary")]).map(drop)
    });
}

#[test]
fn no_fault_makes_a_link_or_leaves_one_out() {
    let prepare = |root: &Path| {
        fs::write(root.join("out/reads"), "precious").unwrap();
        symlink("..", root.join("out/home")).unwrap();
    };
    sweep(&LOOKS, prepare, |root| {
        let request = Request { reserved: vec![root.join("out")], ..request(root) };
        let links =
            [("reads", "x"), ("first", "next/home"), ("next", "."), ("way", "home/thesis"), ("top", ".")];
        run(root, &request, &links.map(|(name, target)| entry(Link, name, target.as_bytes()))).map(drop)
    });
}

#[test]
fn no_fault_changes_what_the_guest_is_given() {
    let prepare = |root: &Path| {
        ["system/etc", "system/bin", "tree"].iter().for_each(|it| fs::create_dir_all(root.join(it)).unwrap());
        ["a", "a:b", "tree/key"].iter().for_each(|name| fs::write(root.join(name), name).unwrap());
        symlink(root.join("a"), root.join("system/bin/sh")).unwrap();
        let same_times = ["-exec", "touch", "-h", "-d", "@1", "{}", "+"];
        assert!(Command::new("find").arg(root).args(same_times).status().unwrap().success());
    };
    sweep(&LOOKS, prepare, |root| {
        let inputs = ["system", "tree", "a:b"].map(|name| root.join(name)).into();
        let request = Request { inputs, secrets: vec![root.join("tree/key")], out: None, ..request(root) };
        let mut sent = sent(&run(root, &request, &[])?, Stream::Job)?.into_bytes();
        // A folder may be listed in any order.
        sent.sort();
        Ok(sent)
    });
}

#[test]
fn no_fault_gives_a_job_the_input_of_an_earlier_one() {
    let prepare = |root: &Path| run(root, &request(root), &[]).unwrap().give_stdin(b"earlier").unwrap();
    sweep(&["unlink", "unlinkat", "ftruncate"], prepare, |root| {
        drop(run(root, &request(root), &[])?);
        sent(&Job::resume(&root.join("job"))?, Stream::Stdio)
    });
}

#[test]
fn no_fault_hides_a_setup() {
    let prepare = |root: &Path| drop(Setup::save(&root.join("setup"), &Request::default()).unwrap());
    sweep(&["statx", "openat"], prepare, |root| Setup::load(&root.join("setup")).map(|it| it.is_some()));
}

#[test]
fn write_that_fails_when_its_file_is_closed_is_an_error() {
    let (_alone, root) = (ALONE.lock(), tempdir().unwrap());
    let job = run(root.path(), &request(root.path()), &[entry(File, "answer", b"")]).unwrap();
    let (offset, data) = (job.received(Stream::Job), entry(Data, "answer", b"42"));
    let write = || job.handle_output(Stream::Job, offset, &data, &mut sink());
    assert!(with_fault("close", "1+", write).0.is_err());
}
