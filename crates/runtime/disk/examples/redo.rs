//! How fast a redo log is written and replayed, beside plain writes and reads of as many bytes in the same folder.
//!
//! `cargo run --release -p spanvm-disk --example redo FOLDER` needs 1 GiB there.

use std::error::Error;
use std::fs::{self, File};
use std::io::{self, BufReader, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::fs::{Advice, fadvise};
use spanvm_disk::{RedoAppender, RedoFiles, RunId};
use spanvm_membership::first_view;
use spanvm_memory::{LineFrame, Pool};
use spanvm_protection::redo::{Io, Point, Replay, SegmentId, Tuning, Writer};
use spanvm_protection::{Action, HomeStore, Shard};
use spanvm_units::{Epoch, Member, NodeId, PAGE_BYTES, PageNumber, Shape, View};

type Result<T> = std::result::Result<T, Box<dyn Error>>;
type Store = fn(&mut HomeStore, PageNumber, Epoch, &mut ChaCha8Rng);

const ME: NodeId = NodeId(1);
const RUN: RunId = RunId(1);
/// Too many for the host's caches, and for a lap to end.
const PAGES: u32 = 1 << 17;
const SHARDS: u32 = 64;
const EPOCHS: u64 = 12;

fn main() -> Result<()> {
    let folder = PathBuf::from(std::env::args().nth(1).ok_or("name a folder")?);
    measure("whole pages", &folder, 1 << 13, |store, page, epoch, rng| {
        let mut content = [0; PAGE_BYTES];
        rng.fill(&mut content[..]);
        store.take_back(page, epoch, &content);
    })?;
    measure("random words", &folder, 1 << 20, |store, page, epoch, rng| {
        let at = rng.random_range(0..PAGE_BYTES / 8) * 8;
        let mut line = LineFrame::containing(store.frame_to_read(page), at).to_bytes();
        line.as_chunks_mut().0[at / 8 % 8] = rng.random::<[u8; 8]>();
        store.take_back_line(page.line_at(at), epoch, &line);
    })
}

fn measure(name: &str, folder: &Path, writes_per_epoch: usize, write: Store) -> Result<()> {
    let (folder, view) = (tempfile::tempdir_in(folder)?, view()?);
    let (folder, ios) = (folder.path(), log_of(&view, writes_per_epoch, write)?);
    let mut appender = RedoAppender::new(folder, RUN, || false);
    let appending = time(|| Ok(ios.iter().try_for_each(|io| appender.perform(io))?))?;
    let bytes: usize =
        ios.iter().map(|io| if let Io::Append(record) = io { record.bytes() } else { 0 }).sum();

    let run = fs::read_dir(folder.join("disks"))?.next().ok_or("there is no log")??.path();
    fs::read_dir(run)?.try_for_each(|entry| drop_from_cache(&entry?.path()))?;
    let replay_on = |threads| {
        let files = RedoFiles::of(folder, RUN)?;
        let origin = files.survey(|| ())?.origin(Point { view: view.id, epoch: Epoch(EPOCHS) });
        let mut replay = Replay::new(ME, origin.ok_or("the last commit is lost")?, SHARDS, &pool()?);
        replay.use_threads(threads);
        while let Some(link) = replay.next_segment() {
            replay.handle_segment(files.read(link.segment, || ())?)?;
        }
        Ok(replay)
    };
    let threads = std::thread::available_parallelism()?.get();
    let (alone, replaying) = (time(|| replay_on(1))?, time(|| replay_on(threads))?);

    let (plain, block) = (folder.join("plain"), vec![1; 1 << 20]);
    let writing = time(|| {
        let mut file = File::create(&plain)?;
        (0..bytes >> 20).try_for_each(|_| file.write_all(&block))?;
        Ok(file.sync_all()?)
    })?;
    drop_from_cache(&plain)?;
    let reading = time(|| {
        Ok(io::copy(&mut BufReader::with_capacity(block.len(), File::open(&plain)?), &mut io::sink())?)
    })?;
    let [appending, writing, alone, replaying, reading] =
        [appending, writing, alone, replaying, reading].map(|took| bytes as f64 / took.as_secs_f64() / 1e6);
    println!(
        "{name}, {} MB: appended at {appending:.0} MB/s (plain {writing:.0}), replayed at {alone:.0} on one thread and {replaying:.0} on {threads} (plain {reading:.0})",
        bytes / 1_000_000
    );
    Ok(())
}

/// What one home's log asks of its disk, if output waits for every epoch.
fn log_of(view: &Arc<View>, writes_per_epoch: usize, write: Store) -> Result<Vec<Io>> {
    let tuning = Tuning { segment_bytes: 64 << 20, sync_interval: Duration::ZERO, ..Tuning::default() };
    let (mut writer, pool) = (Writer::new(ME, tuning, SegmentId(0), None), pool()?);
    let (mut ios, mut actions, mut rng) = (Vec::new(), Vec::new(), ChaCha8Rng::seed_from_u64(0));
    let store = |number| HomeStore::new(ME, view.shape, Shard { number, count: SHARDS }, pool.clone());
    let mut stores = Vec::from_iter((0..SHARDS).map(store));
    for store in &mut stores {
        store.enter_view(view, &mut actions);
        store.log_changes();
    }
    writer.enter_view(view, stores.len());
    for epoch in (1..=EPOCHS).map(Epoch) {
        for _ in 0..writes_per_epoch {
            let page = PageNumber(rng.random_range(0..PAGES));
            write(&mut stores[Shard::number_of(page, SHARDS)], page, epoch, &mut rng);
        }
        for (shard, store) in stores.iter_mut().enumerate() {
            while let Some(request) = writer.poll_sweep(shard) {
                writer.handle_swept(shard, store.sweep(request));
            }
            store.stage(&mut actions);
            store.commit();
        }
        for action in actions.drain(..) {
            let Action::Send(_, page, deltas) = action else { unreachable!("no page is lost") };
            writer.handle_deltas(page, deltas);
        }
        writer.handle_commit(epoch, []);
        ios.extend(std::iter::from_fn(|| writer.poll_io(Duration::ZERO)));
        writer.handle_synced();
    }
    Ok(ios)
}

/// One node has all of memory and no parity, and each of its syncs is a durable mark.
fn view() -> Result<Arc<View>> {
    let address = ([127, 0, 0, 1], 0).into();
    let me = Member { id: ME, address, pid: 0, budget_pages: 2 * PAGES, spill_pages: 0, file_system: 0 };
    let mut view = first_view(Shape::new(1, PAGES, 1, false), vec![me])?;
    view.shape.protect = true;
    Ok(Arc::new(view))
}

fn pool() -> Result<Arc<Pool>> {
    Ok(Arc::new(Pool::new(2 * PAGES as usize, None)?))
}

fn drop_from_cache(path: &Path) -> Result<()> {
    Ok(fadvise(File::open(path)?, 0, None, Advice::DontNeed)?)
}

/// What the work returns is freed afterwards.
fn time<T>(work: impl FnOnce() -> Result<T>) -> Result<Duration> {
    let start = Instant::now();
    work().map(|_kept| start.elapsed())
}
