//! The files of a redo log.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use spanvm_disk::{RedoAppender, RedoFiles, RunId};
use spanvm_memory::Pool;
use spanvm_protection::redo::{Io, Origin, Point, Recovery, Replay, Tuning, Writer};
use spanvm_units::{Epoch, Member, NodeId, Shape, View};

const ME: NodeId = NodeId(1);
const RUN: RunId = RunId(7);
const STATE_BYTES: usize = 100_000;

struct Log {
    writer: Writer,
    appender: RedoAppender,
    folder: PathBuf,
}

/// Its one member has no slab, so a lap ends with every fifth commit.
fn view() -> Arc<View> {
    let address = ([127, 0, 0, 1], 0).into();
    let me = Member { id: ME, address, pid: 0, budget_pages: 1024, spill_pages: 0, file_system: 0 };
    let view = spanvm_membership::first_view(Shape::new(1, 64, 1, false), vec![me]).unwrap();
    Arc::new(View { homes: vec![NodeId(2)], ..view })
}

fn segments(folder: &Path) -> Vec<PathBuf> {
    let run = fs::read_dir(folder.join("disks")).unwrap().next().unwrap().unwrap().path();
    let mut paths = Vec::from_iter(fs::read_dir(run).unwrap().map(|entry| entry.unwrap().path()));
    paths.sort_by_key(|path| (path.as_os_str().len(), path.clone()));
    paths
}

/// The epoch that the folder goes on from, once its replay has been checked.
fn replayed_epoch(folder: &Path) -> u64 {
    let files = RedoFiles::of(folder, RUN).unwrap();
    let mut recovery = Recovery::choose(&[files.survey(|| ()).unwrap()], Point::default()).unwrap();
    let mut replay =
        Replay::new(ME, recovery.origins.remove(0).1, 1, &Arc::new(Pool::new(64, None).unwrap()));
    while let Some(link) = replay.next_segment() {
        replay.handle_segment(files.read(link.segment, || ()).unwrap()).unwrap();
    }
    assert!(replay.finish(&recovery.held).state == [vec![recovery.point.epoch.0 as u8; STATE_BYTES]]);
    recovery.point.epoch.0
}

impl Log {
    fn new(folder: &Path) -> Self {
        Self::in_view(folder, view(), None)
    }

    fn resumed(folder: &Path) -> Self {
        let survey = RedoFiles::of(folder, RUN).unwrap().survey(|| ()).unwrap();
        let Recovery { mut held, origins, .. } = Recovery::choose(&[survey], Point::default()).unwrap();
        held.resume.as_mut().unwrap().is_held = false;
        Self::in_view(folder, held.into(), Some(&origins[0].1))
    }

    fn in_view(folder: &Path, view: Arc<View>, origin: Option<&Origin>) -> Self {
        let tuning = Tuning {
            segment_bytes: 2 * STATE_BYTES,
            least_lap_bytes: 5 * STATE_BYTES,
            sync_interval: Duration::ZERO,
            ..Tuning::default()
        };
        let files = RedoFiles::of(folder, RUN).unwrap();
        let mut writer = Writer::new(ME, tuning, files.unused_segment(), origin);
        writer.enter_view(&view, 1);
        Self { writer, appender: RedoAppender::new(folder, RUN, || false), folder: folder.into() }
    }

    fn commit(&mut self, epoch: u64) -> Result<(), spanvm_disk::Error> {
        self.writer.handle_commit(Epoch(epoch), [vec![epoch as u8; STATE_BYTES]]);
        while let Some(io) = self.writer.poll_io(Duration::ZERO) {
            self.appender.perform(&io)?;
            if matches!(io, Io::Sync) {
                self.writer.handle_synced();
            }
        }
        RedoFiles::of(&self.folder, RUN)?.remove_before(self.writer.first_needed())
    }
}

#[test]
fn every_synced_commit_is_replayed_and_old_segments_are_freed() {
    let folder = tempfile::tempdir().unwrap();
    let mut log = Log::new(folder.path());
    for epoch in 1..=40 {
        log.commit(epoch).unwrap();
        assert_eq!(replayed_epoch(folder.path()), epoch);
        assert!(segments(folder.path()).len() <= 7);
    }
}

#[test]
fn log_stays_short_although_no_life_lasts_for_a_lap() {
    let folder = tempfile::tempdir().unwrap();
    let mut log = Log::new(folder.path());
    for epoch in 1..=40 {
        log.commit(epoch).unwrap();
        assert_eq!(replayed_epoch(folder.path()), epoch);
        assert!(segments(folder.path()).len() <= 13);
        log = Log::resumed(folder.path());
    }
}

#[test]
fn torn_tail_costs_only_its_commit() {
    let folder = tempfile::tempdir().unwrap();
    let mut log = Log::new(folder.path());
    (1..=8).for_each(|epoch| log.commit(epoch).unwrap());
    let last = segments(folder.path()).pop().unwrap();
    let bytes = fs::read(&last).unwrap();
    assert!(bytes.len() > STATE_BYTES);
    for length in [bytes.len() - 1, STATE_BYTES, 3, 0] {
        fs::write(&last, &bytes[..length]).unwrap();
        assert_eq!(replayed_epoch(folder.path()), 7);
    }
}

#[test]
fn nothing_is_synced_after_a_failure() {
    let folder = tempfile::tempdir().unwrap();
    let mut log = Log::new(folder.path());
    log.commit(1).unwrap();
    let obstacle = segments(folder.path())[0].with_file_name("redo-1");
    fs::write(&obstacle, "").unwrap();
    let error = log.commit(2).unwrap_err().to_string();
    assert!(error.contains("redo log") && error.contains("exists"), "{error}");
    fs::remove_file(obstacle).unwrap();
    assert!(log.appender.perform(&Io::Sync).is_err());
}
