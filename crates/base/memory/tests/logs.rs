//! Logs in a file. A record here is a number, and a log means their sum.

use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;

use spanvm_memory::{Log, LogFile};

const BLOCK_BYTES: usize = 4096;
const LIMIT_BYTES: usize = 256 * BLOCK_BYTES;
const BACKLOG_BYTES: usize = 256 << 10;

fn sum(records: &[u8]) -> u64 {
    records.as_chunks().0.iter().map(|&record| u64::from_le_bytes(record)).sum()
}

fn compact(records: &[u8]) -> Vec<u8> {
    sum(records).to_le_bytes().into()
}

fn push(log: &mut Log, number: u64) {
    log.append(LIMIT_BYTES, |bytes| bytes.extend_from_slice(&number.to_le_bytes()));
}

fn append(logs: &LogFile, log: &mut Log, number: u64) {
    push(log, number);
    logs.wait_for_disk();
}

/// In RAM, so that a busy disk cannot pass for one that hangs.
fn quick_file() -> File {
    tempfile::tempfile_in("/dev/shm").unwrap()
}

#[test]
fn logs_keep_their_meaning_and_their_limit_while_the_writer_compacts_them() {
    let file = quick_file();
    let logs = LogFile::start(file.try_clone().unwrap(), BACKLOG_BYTES).unwrap();
    for _ in 0..3 {
        let mut pair = [0; 2].map(|total| (Log::new(&logs, BLOCK_BYTES, compact), total));
        for number in 1..=1_000_000 {
            let (log, total) = &mut pair[number as usize % 2];
            append(&logs, log, number);
            *total += number;
            assert!(number % 99_991 != 0 || sum(&log.read().unwrap()) == *total);
        }
    }
    assert!((1..=2 * LIMIT_BYTES as u64).contains(&file.metadata().unwrap().len()));
    assert!(!logs.has_lost_a_log());
}

#[test]
fn fork_keeps_its_records_while_its_origin_is_compacted_and_dropped() {
    let logs = LogFile::start(quick_file(), BACKLOG_BYTES).unwrap();
    let (mut log, mut total) = (Log::new(&logs, BLOCK_BYTES, compact), 0);
    let mut forks = Vec::new();
    for number in 1..=1_000_000 {
        append(&logs, &mut log, number);
        total += number;
        if number % 49_999 == 0 {
            let fork = log.fork();
            forks.push((if forks.len() % 2 == 0 { fork } else { std::mem::replace(&mut log, fork) }, total));
        }
    }
    drop(log);
    while logs.shrink_towards(0).unwrap() {}
    for (fork, total) in forks {
        assert_eq!(sum(&fork.read().unwrap()), total);
    }
}

#[test]
fn fork_of_a_lost_log_is_lost() {
    let logs = std::sync::Arc::new(LogFile::default());
    let mut log = Log::new(&logs, BLOCK_BYTES, compact);
    logs.set_stuck(true);
    logs.set_dispensable(true);
    (0..1000).for_each(|_| push(&mut log, 1));
    let fork = log.fork();
    drop(log);
    assert!(logs.has_lost_a_log() && fork.read().is_err());
}

#[test]
fn disk_that_takes_nothing_loses_the_log_and_stops_nobody() {
    let logs =
        LogFile::start(File::options().read(true).write(true).open("/dev/full").unwrap(), BACKLOG_BYTES)
            .unwrap();
    let (mut busy, mut idle) = (Log::new(&logs, BLOCK_BYTES, compact), Log::new(&logs, BLOCK_BYTES, compact));
    (0..1000).for_each(|_| append(&logs, &mut idle, 1));
    (0..BACKLOG_BYTES).for_each(|_| append(&logs, &mut busy, 1));
    assert!(logs.has_lost_a_log());
    assert_eq!((busy.read().unwrap_err().kind(), sum(&idle.read().unwrap())), (ErrorKind::InvalidData, 1000));
    drop(busy);
    assert!(!logs.has_lost_a_log());
}

#[test]
fn full_backlog_holds_up_no_append_and_is_behind_until_a_review() {
    let full = File::options().read(true).write(true).open("/dev/full").unwrap();
    for (file, is_sound) in [(quick_file(), true), (full, false)] {
        let logs = LogFile::start(file, BACKLOG_BYTES).unwrap();
        let mut log = Log::new(&logs, BLOCK_BYTES, compact);
        while !logs.is_behind() {
            log.append(LIMIT_BYTES, |bytes| bytes.resize(bytes.len() + 2 * BACKLOG_BYTES, 0));
        }
        (0..BLOCK_BYTES).for_each(|_| push(&mut log, 1));
        assert!(logs.is_behind() && !logs.is_stuck());
        logs.wait_for_disk();
        assert!(!logs.is_behind() && !logs.review_backlog());
        assert_eq!((logs.is_stuck(), sum(&log.read().unwrap())), (!is_sound, BLOCK_BYTES as u64));
    }
}

#[test]
fn stuck_disk_keeps_a_log_whole_until_it_is_dispensable() {
    let full = File::options().read(true).write(true).open("/dev/full").unwrap();
    let logs = LogFile::start(full, BACKLOG_BYTES).unwrap();
    let (mut log, records) = (Log::new(&logs, BLOCK_BYTES, compact), BACKLOG_BYTES as u64 / 4);
    (0..records).for_each(|_| append(&logs, &mut log, 1));
    assert!(logs.is_stuck() && !logs.has_lost_a_log());
    assert_eq!(sum(&log.read().unwrap()), records);
    logs.set_dispensable(true);
    (0..BLOCK_BYTES).for_each(|_| append(&logs, &mut log, 1));
    assert!(logs.has_lost_a_log());
}

#[test]
fn damaged_log_is_never_read_and_is_lost_at_its_next_compaction() {
    let file = quick_file();
    let logs = LogFile::start(file.try_clone().unwrap(), BACKLOG_BYTES).unwrap();
    let mut log = Log::new(&logs, BLOCK_BYTES, compact);
    (0..2 * BACKLOG_BYTES / 8).for_each(|_| append(&logs, &mut log, 1));
    file.write_all_at(&[2], 0).unwrap();
    assert_eq!(log.read().unwrap_err().kind(), ErrorKind::InvalidData);
    (0..2 * LIMIT_BYTES / 8).for_each(|_| append(&logs, &mut log, 1));
    assert!(logs.has_lost_a_log());
}

#[test]
fn scrub_loses_a_damaged_log_unless_it_is_needed() {
    let file = quick_file();
    let logs = LogFile::start(file.try_clone().unwrap(), BACKLOG_BYTES).unwrap();
    let mut pair = [(); 2].map(|()| Log::new(&logs, BLOCK_BYTES, compact));
    pair.iter_mut().rev().for_each(|log| (0..2 * BACKLOG_BYTES / 8).for_each(|_| append(&logs, log, 1)));
    logs.scrub(usize::MAX, || true);
    file.write_all_at(&[2], 0).unwrap();
    logs.scrub(usize::MAX, || false);
    assert!(!logs.has_lost_a_log());
    (0..2).for_each(|_| logs.scrub(1, || true));
    assert!(logs.has_lost_a_log());
    assert_eq!(pair.map(|log| log.read_or_lose().is_some()), [true, false]);
}

#[test]
fn disk_that_fails_reads_again_is_unfit() {
    let file = quick_file();
    let logs = LogFile::start(file.try_clone().unwrap(), BACKLOG_BYTES).unwrap();
    for is_again in [false, true] {
        let mut log = Log::new(&logs, BLOCK_BYTES, compact);
        (0..2 * BACKLOG_BYTES / 8).for_each(|_| append(&logs, &mut log, 1));
        file.write_all_at(&vec![2; file.metadata().unwrap().len() as usize], 0).unwrap();
        assert!(log.read_or_lose().is_none());
        drop(log);
        assert_eq!(logs.is_unfit(), is_again);
    }
}

#[test]
fn file_shrinks_to_its_goal_while_logs_at_its_end_are_appended_to() {
    let (file, goal_bytes) = (quick_file(), 2 * LIMIT_BYTES as u64);
    let logs = LogFile::start(file, BACKLOG_BYTES).unwrap();
    logs.file().unwrap().reserve(32 * LIMIT_BYTES as u64).unwrap();
    let filled = |_| {
        let mut log = Log::new(&logs, BLOCK_BYTES, compact);
        (0..100_000).for_each(|_| append(&logs, &mut log, 1));
        log
    };
    let mut kept = Vec::from_iter((0..16).map(filled)).split_off(14);
    let shrink = || while logs.shrink_towards(goal_bytes).unwrap() {};
    std::thread::scope(|scope| {
        scope.spawn(|| (0..1_000_000).for_each(|_| append(&logs, &mut kept[0], 1)));
        shrink();
    });
    shrink();
    assert_eq!(logs.file().unwrap().held_bytes(), goal_bytes);
    assert!(kept.iter().map(|log| sum(&log.read().unwrap())).eq([1_100_000, 100_000]));
}
