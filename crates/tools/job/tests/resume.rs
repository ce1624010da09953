//! A client may be killed anywhere, and the guest may be rolled back to any offset that is not acknowledged.

mod common;

use std::fs;
use std::io::{Write, sink};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::time::{Duration, UNIX_EPOCH};

use common::{closing, entry, request, started};
use proptest::prelude::*;
use spanvm_job::record::{Kind, MAX_DATA_BYTES, MAX_RECORD_BYTES, Record};
use spanvm_job::{Destination, Job, JobError, Phase, Request, Results, Stream};
use tempfile::tempdir;

fn pattern(bytes: usize) -> Vec<u8> {
    (0..bytes).map(|index| (index % 251) as u8).collect()
}

fn exit_after(stdout_bytes: usize, status: u32) -> Vec<u8> {
    let end =
        Record { mode: Stream::Stdio.port().into(), number: stdout_bytes as u64, ..Record::new(Kind::End) };
    [end.encode(), Record { mode: status, ..Record::new(Kind::Exit) }.encode()].concat()
}

fn whole_job(result: &[u8], stdout_bytes: usize) -> Vec<u8> {
    let mut bytes = [started(), entry(Kind::Folder, "a", &[]), entry(Kind::File, "a/b", &[])].concat();
    for (number, data) in (0..).step_by(MAX_DATA_BYTES).zip(result.chunks(MAX_DATA_BYTES)) {
        bytes.extend(Record { number, name: b"a/b", data, ..Record::new(Kind::Data) }.encode());
    }
    bytes.extend(closing("a/b", result));
    bytes.extend(["a", ""].map(|name| entry(Kind::Close, name, &[])).concat());
    [bytes, exit_after(stdout_bytes, 7)].concat()
}

fn input(job: &Job, stream: Stream, from: usize, step: usize) -> Result<Vec<u8>, JobError> {
    let (mut bytes, mut buffer) = (Vec::new(), vec![0; step]);
    loop {
        match job.input(stream, (from + bytes.len()) as u64, &mut buffer)? {
            0 => return Ok(bytes),
            count => bytes.extend(&buffer[..count]),
        }
    }
}

fn start(job: &Job) {
    job.handle_output(Stream::Job, 0, &started(), &mut sink()).unwrap();
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn output_arrives_once_however_clients_are_killed(
        steps in prop::collection::vec((0..2usize, 1..30_000usize, any::<bool>()), 0..20),
    ) {
        let root = tempdir().unwrap();
        let (folder, data) = (root.path().join("job"), pattern(70_000));
        let streams = [(Stream::Job, whole_job(&data, data.len())), (Stream::Stdio, data.clone())];
        let (mut job, mut stdout) = (Job::create(&folder, &request(root.path())).unwrap(), Vec::new());
        for (index, count, killed) in steps.into_iter().chain([(0, 1 << 20, true), (1, 1 << 20, true)]) {
            // The guest keeps nothing that is settled, and sends again all that is not.
            let (stream, ref bytes) = streams[index];
            let (from, to) = (job.settled(stream), bytes.len().min(job.received(stream) as usize + count));
            job.handle_output(stream, from, &bytes[from as usize..to], &mut stdout).unwrap();
            prop_assert!(job.received(stream) - job.settled(stream) < MAX_RECORD_BYTES as u64);
            if killed {
                drop(job);
                job = Job::resume(&folder).unwrap();
            }
        }
        prop_assert_eq!(job.phase(), Phase::Exited(7));
        prop_assert!(stdout == data && fs::read(root.path().join("out/a/b")).unwrap() == data);
    }

    #[test]
    fn input_is_the_same_from_any_offset_and_any_client(from in 0..9000usize, step in 1..5000usize) {
        let root = tempdir().unwrap();
        let (folder, tree) = (root.path().join("job"), root.path().join("tree"));
        fs::create_dir(&tree).unwrap();
        for bytes in [0, 1, 3000, 6000] {
            fs::write(tree.join(bytes.to_string()), pattern(bytes)).unwrap();
        }
        let job = Job::create(&folder, &Request { inputs: vec![tree], ..request(root.path()) }).unwrap();
        start(&job);
        job.give_stdin(&pattern(9000)).unwrap();
        let whole = input(&job, Stream::Job, 0, 1 << 20).unwrap();
        drop(job);
        let job = Job::resume(&folder).unwrap();
        prop_assert!(input(&job, Stream::Job, from, step).unwrap() == whole[from..]);
        prop_assert!(input(&job, Stream::Stdio, from, step).unwrap() == pattern(9000)[from..]);
    }
}

#[test]
fn job_is_not_over_until_its_stdout_has_arrived() {
    let root = tempdir().unwrap();
    let job = Job::create(&root.path().join("job"), &request(root.path())).unwrap();
    job.handle_output(Stream::Job, 0, &[started(), exit_after(2, 0)].concat(), &mut sink()).unwrap();
    assert_eq!(job.phase(), Phase::Running);
    job.handle_output(Stream::Stdio, 0, b"ok", &mut sink()).unwrap();
    assert_eq!(job.phase(), Phase::Exited(0));
}

#[test]
fn socket_that_was_reset_has_not_ended_for_the_next_client() {
    let root = tempdir().unwrap();
    let job = Job::create(&root.path().join("job"), &request(root.path())).unwrap();
    start(&job);
    // A peer that closes with unread bytes resets the connection.
    let (mut reset, peer) = UnixStream::pair().unwrap();
    reset.write_all(b"?").unwrap();
    drop(peer);
    assert!(job.siphon_stdin(reset.as_fd(), None, || ()).is_err());
    drop(job);
    let job = Job::resume(&root.path().join("job")).unwrap();
    assert!(job.siphon_stdin(reset.as_fd(), None, || ()).is_err());
    let (ended, _) = UnixStream::pair().unwrap();
    job.siphon_stdin(ended.as_fd(), None, || ()).unwrap();
}

#[test]
fn stdin_is_read_only_a_window_ahead_of_the_guest() {
    let root = tempdir().unwrap();
    let job = Job::create(&root.path().join("job"), &request(root.path())).unwrap();
    start(&job);
    let has = |offset| job.input(Stream::Stdio, offset, &mut [0]).unwrap() == 1;
    std::thread::scope(|scope| {
        scope.spawn(|| job.give_stdin(&vec![1; 6 << 20]).unwrap());
        while !has(3 << 20) {
            std::thread::yield_now();
        }
        std::thread::sleep(Duration::from_millis(100));
        let ran_ahead = has(5 << 20);
        job.acknowledge_input(Stream::Stdio, 3 << 20);
        assert!(!ran_ahead);
    });
    assert!(input(&job, Stream::Stdio, 3 << 20, 1 << 20).unwrap() == vec![1; 3 << 20]);
}

#[test]
fn input_that_changes_on_the_way_is_an_error() {
    let root = tempdir().unwrap();
    let file = root.path().join("reads");
    fs::write(&file, "before").unwrap();
    let request = Request { inputs: vec![file.clone()], ..request(root.path()) };
    let job = Job::create(&root.path().join("job"), &request).unwrap();
    start(&job);
    fs::write(&file, "and afterwards").unwrap();
    assert!(matches!(input(&job, Stream::Job, 0, 100), Err(JobError::InputChanged(_))));
}

#[test]
fn job_has_one_client_at_a_time() {
    let root = tempdir().unwrap();
    let _first = Job::create(root.path(), &request(root.path())).unwrap();
    assert!(matches!(Job::resume(root.path()), Err(JobError::Busy)));
}

#[test]
fn bad_requests_are_refused_before_the_guest_boots() {
    let root = tempdir().unwrap();
    let refusal = |request| Job::create(&root.path().join("job"), &request).err().unwrap();
    let with_inputs =
        |inputs: &[&str]| Request { inputs: inputs.iter().map(Into::into).collect(), ..request(root.path()) };
    assert!(matches!(refusal(with_inputs(&["missing"])), JobError::Input { .. }));
    assert!(matches!(refusal(with_inputs(&["/dev/null"])), JobError::InputKind(_)));
    assert!(matches!(refusal(with_inputs(&["src", "../client/src"])), JobError::InputName(_)));
    assert!(matches!(refusal(Request::default()), JobError::Command));
    let unwritable = Request { out: Some("/proc".into()), ..request(root.path()) };
    assert!(matches!(refusal(unwritable), JobError::Output { .. }));
}

#[test]
fn damaged_request_is_an_error_for_the_next_client() {
    let root = tempdir().unwrap();
    let folder = root.path().join("job");
    drop(Job::create(&folder, &request(root.path())).unwrap());
    let mut bytes = fs::read(folder.join("request")).unwrap();
    // Where the first piece ends.
    bytes[1] += 1;
    fs::write(folder.join("request"), bytes).unwrap();
    assert!(Job::resume(&folder).is_err());
}

#[test]
fn results_that_a_loss_of_power_takes_are_asked_for_again() {
    let root = tempdir().unwrap();
    let (folder, data) = (root.path().join("job"), pattern(900_000));
    let (job, bytes) = (Job::create(&folder, &request(root.path())).unwrap(), whole_job(&data, 0));
    job.handle_output(Stream::Job, 0, &bytes[..800_000], &mut sink()).unwrap();
    let synced = job.synced();
    assert!((1..700_000).contains(&synced));
    drop(job);
    // The progress file has reached the disk, and what was written since the sync has not.
    let unfinished = fs::read_dir(root.path().join("out/a")).unwrap().next().unwrap().unwrap().path();
    fs::File::options().write(true).open(unfinished).unwrap().set_len(synced).unwrap();

    let job = Job::resume(&folder).unwrap();
    assert_eq!(job.received(Stream::Job), synced);
    job.handle_output(Stream::Job, synced, &bytes[synced as usize..], &mut sink()).unwrap();
    assert!(job.phase() == Phase::Exited(7) && fs::read(root.path().join("out/a/b")).unwrap() == data);
}

#[test]
fn signal_and_end_of_input_keep_their_order_for_the_next_client() {
    for signal_is_first in [false, true] {
        let root = tempdir().unwrap();
        let folder = root.path().join("job");
        let job = Job::create(&folder, &request(root.path())).unwrap();
        start(&job);
        if signal_is_first { job.stop(15, None).map(drop) } else { job.close_stdin() }.unwrap();
        let sent = input(&job, Stream::Job, 0, 100).unwrap();
        drop(job);
        let job = Job::resume(&folder).unwrap();
        job.stop(2, None).and_then(|_| job.close_stdin()).unwrap();
        let whole = input(&job, Stream::Job, 0, 100).unwrap();
        assert!(whole.starts_with(&sent) && whole.len() > sent.len());
    }
}

#[test]
fn input_is_known_by_its_bytes_and_not_by_its_size_and_time() {
    for (bytes, is_in_place) in [("before", false), ("latter", false), ("latter", true)] {
        let root = tempdir().unwrap();
        let (file, next) = (root.path().join("reads"), root.path().join("next"));
        fs::write(&file, "before").unwrap();
        let modified = fs::metadata(&file).unwrap().modified().unwrap();
        let request = Request { inputs: vec![file.clone()], ..request(root.path()) };
        let job = Job::create(&root.path().join("job"), &request).unwrap();
        start(&job);
        // A file's times may be as coarse as the kernel's tick.
        std::thread::sleep(std::time::Duration::from_millis(20));
        let written = if is_in_place { &file } else { &next };
        fs::write(written, bytes).unwrap();
        fs::File::open(written).unwrap().set_modified(modified).unwrap();
        fs::rename(written, &file).unwrap();
        let outcome = input(&job, Stream::Job, 0, 100);
        assert_eq!(matches!(outcome, Err(JobError::InputChanged(_))), bytes != "before");
    }
}

#[test]
fn replay_that_begins_at_a_closing_knows_the_result_from_an_earlier_file() {
    for (was_renamed, was_removed) in [(true, false), (false, false), (false, true)] {
        let root = tempdir().unwrap();
        let (folder, data) = (root.path().join("job"), pattern(900_000));
        let (job, bytes) = (Job::create(&folder, &request(root.path())).unwrap(), whole_job(&data, 0));
        let (result, close) = (root.path().join("out/a/b"), closing("a/b", &data));
        let closing = bytes.windows(close.len()).position(|it| it == close).unwrap();
        job.handle_output(Stream::Job, 0, &bytes[..closing], &mut sink()).unwrap();
        let draft = fs::read_dir(root.path().join("out/a")).unwrap().next().unwrap().unwrap().path();
        job.handle_output(Stream::Job, 0, &bytes[..closing + close.len()], &mut sink()).unwrap();
        drop(job);
        if !was_renamed {
            fs::rename(&result, &draft).unwrap();
            fs::write(&result, vec![7; data.len()]).unwrap();
            fs::File::open(&result).unwrap().set_modified(UNIX_EPOCH).unwrap();
        }
        if was_removed {
            fs::remove_file(&draft).unwrap();
        }
        let job = Job::resume(&folder).unwrap();
        assert_eq!(job.received(Stream::Job), closing as u64);
        let outcome = job.handle_output(Stream::Job, 0, &bytes, &mut sink());
        assert_eq!([outcome.is_ok(), fs::read(&result).unwrap() == data], [!was_removed; 2]);
    }
}

#[test]
fn replay_from_within_a_file_takes_no_other_that_only_ends_like_it() {
    for is_a_draft in [false, true] {
        let root = tempdir().unwrap();
        let (folder, data) = (root.path().join("job"), pattern(900_000));
        let (job, bytes) = (Job::create(&folder, &request(root.path())).unwrap(), whole_job(&data, 0));
        job.handle_output(Stream::Job, 0, &bytes[..800_000], &mut sink()).unwrap();
        drop(job);
        let draft = fs::read_dir(root.path().join("out/a")).unwrap().next().unwrap().unwrap().path();
        let (other, result) = ([&[7], &data[1..]].concat(), root.path().join("out/a/b"));
        fs::remove_file(&draft).unwrap();
        fs::write(if is_a_draft { &draft } else { &result }, other).unwrap();
        let job = Job::resume(&folder).unwrap();
        assert!(job.handle_output(Stream::Job, 0, &bytes, &mut sink()).is_err());
        assert_eq!(result.exists(), !is_a_draft);
    }
}

/// `Results` by itself takes no lock, and so stands for a client on a machine that the lock does not reach.
#[test]
fn second_writer_of_a_draft_makes_no_mixture_pass_for_the_result() {
    let root = tempdir().unwrap();
    let (out, data) = (root.path().join("out"), pattern(40_000));
    let (job, bytes) =
        (Job::create(&root.path().join("job"), &request(root.path())).unwrap(), whole_job(&data, 0));
    job.handle_output(Stream::Job, 0, &bytes[..20_000], &mut sink()).unwrap();
    let other = Results::open(&Destination::new("/job/out".as_ref(), &out, &[]).unwrap()).unwrap();
    other.apply(&Record { name: b"a/b", ..Record::new(Kind::File) }).unwrap();
    other.apply(&Record { name: b"a/b", data: &[7; MAX_DATA_BYTES], ..Record::new(Kind::Data) }).unwrap();
    assert!(job.handle_output(Stream::Job, 0, &bytes, &mut sink()).is_err() && !out.join("a/b").exists());
}

#[test]
fn rest_of_the_results_does_not_pass_for_all_once_the_first_are_gone() {
    let root = tempdir().unwrap();
    let (folder, out, data) = (root.path().join("job"), root.path().join("out"), pattern(MAX_DATA_BYTES));
    let file =
        |name: &str| [entry(Kind::File, name, &[]), entry(Kind::Data, name, &data), closing(name, &data)];
    let records = [started()].into_iter().chain((0..200).flat_map(|name| file(&name.to_string())));
    let job = Job::create(&folder, &request(root.path())).unwrap();
    for record in records.take(400) {
        job.handle_output(Stream::Job, job.received(Stream::Job), &record, &mut sink()).unwrap();
    }
    drop(job);
    fs::rename(&out, root.path().join("away")).unwrap();
    assert!(matches!(Job::resume(&folder), Err(JobError::ResultsGone(_))));
    fs::rename(root.path().join("away"), &out).unwrap();
    Job::resume(&folder).unwrap();
}

#[test]
fn every_result_that_had_arrived_must_still_be_whole() {
    let root = tempdir().unwrap();
    let (folder, result, data) =
        (root.path().join("job"), root.path().join("out/50"), pattern(MAX_DATA_BYTES));
    let file =
        |name: &str| [entry(Kind::File, name, &[]), entry(Kind::Data, name, &data), closing(name, &data)];
    let job = Job::create(&folder, &request(root.path())).unwrap();
    for record in [started()].into_iter().chain((0..130).flat_map(|name| file(&name.to_string()))) {
        job.handle_output(Stream::Job, job.received(Stream::Job), &record, &mut sink()).unwrap();
    }
    drop(job);
    fs::write(&result, "").unwrap();
    assert!(matches!(Job::resume(&folder), Err(JobError::ResultsGone(_))));
    fs::remove_file(&result).unwrap();
    assert!(matches!(Job::resume(&folder), Err(JobError::ResultsGone(_))));
    fs::write(&result, &data).unwrap();
    // A loss of power has torn the list's last entry.
    fs::File::options()
        .append(true)
        .open(folder.join("delivered"))
        .unwrap()
        .write_all(b"\0abc 1 tor")
        .unwrap();
    Job::resume(&folder).unwrap();
}

#[test]
fn folder_that_is_moved_while_results_arrive_takes_no_more() {
    let root = tempdir().unwrap();
    let job = Job::create(&root.path().join("job"), &request(root.path())).unwrap();
    fs::write(root.path().join("out/a"), "old").unwrap();
    let first = [started(), entry(Kind::File, "a", &[]), entry(Kind::Data, "a", b"new")].concat();
    job.handle_output(Stream::Job, 0, &first, &mut sink()).unwrap();
    fs::rename(root.path().join("out"), root.path().join("saved")).unwrap();
    assert!(job.handle_output(Stream::Job, first.len() as u64, &closing("a", b"new"), &mut sink()).is_err());
    assert_eq!(fs::read(root.path().join("saved/a")).unwrap(), b"old");
}

#[test]
fn input_that_is_longer_than_its_size_is_not_sent_as_empty() {
    let root = tempdir().unwrap();
    let request = Request { inputs: vec!["/proc/version".into()], ..request(root.path()) };
    assert!(matches!(Job::create(&root.path().join("job"), &request), Err(JobError::Input { .. })));
}
