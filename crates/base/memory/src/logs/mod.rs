//! Many append-only logs in one file, for data that is changed all the time and hardly ever read: a second parity.
//!
//! To append touches only RAM. One thread, the *writer*, moves whole blocks to the file, and compacts a log that has outgrown
//! its limit. Nothing is synced, since the file does not outlive the process.
//!
//! Nobody who appends waits for the disk. Once the backlog is full the disk is *behind*, and its user must take on no more work until
//! [`LogFile::review_backlog`] ends that. A disk that cannot catch up soon holds nothing up: it is *stuck*,
//! and what is appended stays in RAM. Once its logs can be done without, or have taken too much RAM, they are *lost*, as is one that cannot be read back. [`LogFile::has_lost_a_log`] says so until those logs are dropped.

mod blocks;

use std::collections::VecDeque;
use std::fs::File;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{fmt, io, thread};

use parking_lot::{Condvar, Mutex};

use self::blocks::{Block, Blocks};
use crate::SpillFile;
use crate::spill::SHRINK_STEP_BYTES;

/// The writer is not woken for less.
const LEAST_BATCH_BYTES: usize = 256 << 10;
/// How long a full backlog may take to move by a quarter.
const PATIENCE: Duration = Duration::from_secs(1);
/// How long a disk may be behind, however much it has been given. A commit waits that long, and the guest's output with it.
const LONGEST_LAG: Duration = Duration::from_secs(2);
/// How often to review the backlog while the disk is behind.
pub const BACKLOG_REVIEW_INTERVAL: Duration = Duration::from_millis(2);
/// How many full backlogs may wait for a stuck disk, while a failover may need its logs.
const MOST_STUCK_BACKLOGS: usize = 6;
/// For how long a disk that is too slow should get no new logs, which is time enough to plan them elsewhere.
const REST: Duration = Duration::from_secs(5);
/// The first rest of a disk that keeps failing reads. Each return of the parity to it costs a repair.
const UNREADABLE_REST: Duration = Duration::from_secs(30);
/// How often that is doubled. The last rest outlasts any repair.
const MOST_DOUBLINGS: u32 = 8;
/// Small enough that simulated guests fill blocks, and have them compacted.
const RAM_BLOCK_BYTES: usize = 128;
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// Returns few records that mean the same as many.
pub type Compact = fn(&[u8]) -> Vec<u8>;

/// The place for a node's logs. By default it has no file and no writer: all stays in RAM, and whoever appends also compacts.
#[derive(Default)]
pub struct LogFile {
    blocks: Blocks,
    most_backlog_bytes: usize,
    backlog: Mutex<Backlog>,
    has_grown: Condvar,
    /// Whether the backlog has a lag. It spares [`LogFile::is_behind`] the lock.
    is_behind: AtomicBool,
    lost_logs: AtomicUsize,
    is_dispensable: AtomicBool,
    /// Every log in the file, in the order in which they will be scrubbed.
    unscrubbed: Mutex<VecDeque<Weak<Shared>>>,
}

/// The whole blocks that wait for the writer.
#[derive(Default)]
struct Backlog {
    /// A log is here once for each of its blocks.
    logs: VecDeque<Weak<Shared>>,
    /// From when it is full, until a review finds that it is not, or that the disk is stuck.
    lag: Option<Lag>,
    /// Whether nothing waits for the disk, until it has caught up.
    is_stuck: bool,
    /// Until when the disk should get no new logs. It looks well once its logs are lost, and is no better for that.
    rests_until: Option<Instant>,
    /// How often it has lost its logs by failing a read.
    failed_reads: u32,
}

#[derive(Clone, Copy)]
struct Lag {
    began_at: Instant,
    moved_at: Instant,
}

impl Backlog {
    fn stop_waiting(&mut self) {
        if !std::mem::replace(&mut self.is_stuck, true) {
            tracing::warn!("the disk takes no more of the second parity, so this node gives that up");
        }
    }

    fn rest(&mut self, time: Duration) {
        self.rests_until = self.rests_until.max(Some(Instant::now() + time));
    }
}

/// One log.
pub struct Log(Arc<Shared>);

struct Shared {
    file: Arc<LogFile>,
    compact: Compact,
    /// The log's first bytes. This lock is held across reads of the file, but not across the writer's writes, and is taken before that of the tail.
    written: Mutex<Vec<Block>>,
    tail: Mutex<Tail>,
}

#[derive(Clone, Default)]
struct Tail {
    /// The blocks that come before it, for a fork, which must not wait for their lock. A block is freed only after it has left here.
    blocks: Vec<Block>,
    bytes: Vec<u8>,
    /// The most that the log may take of the file.
    limit_bytes: usize,
    is_lost: bool,
}

impl LogFile {
    /// Starts the writer of an empty file. It lasts as long as the process.
    pub fn start(file: File, most_backlog_bytes: usize) -> io::Result<Arc<Self>> {
        assert!(most_backlog_bytes >= LEAST_BATCH_BYTES, "a full backlog must wake the writer");
        let blocks = Blocks::in_file(SpillFile::new(file));
        let logs = Arc::new(Self { blocks, most_backlog_bytes, ..Self::default() });
        let written = logs.clone();
        thread::Builder::new().name("parity writer".into()).spawn(move || written.keep_writing())?;
        Ok(logs)
    }

    /// The file, so that room can be set aside for it.
    pub fn file(&self) -> Option<&SpillFile> {
        self.blocks.file.as_ref()
    }

    /// Takes a step towards a file of so many bytes: cuts off its end, or moves blocks away from there. Says whether there was one.
    pub fn shrink_towards(&self, bytes: u64) -> io::Result<bool> {
        let is_shorter = self.blocks.shorten_towards(bytes)?;
        if is_shorter || !self.blocks.can_pack() {
            return Ok(is_shorter);
        }
        let (logs, mut moved_bytes) = (self.unscrubbed.lock().clone(), 0);
        for log in logs.iter().filter_map(Weak::upgrade) {
            moved_bytes += (log.pack()? * self.blocks.block_bytes()) as u64;
            if moved_bytes >= SHRINK_STEP_BYTES {
                break;
            }
        }
        Ok(moved_bytes > 0)
    }

    /// Whether a log that has not been dropped lacks some of its records.
    pub fn has_lost_a_log(&self) -> bool {
        self.lost_logs.load(SeqCst) > 0
    }

    /// Whether work that leads to more appends must wait.
    pub fn is_behind(&self) -> bool {
        self.is_behind.load(SeqCst)
    }

    /// Judges a disk that is behind. Says whether it has just ceased to be, so that the work which waited can go on.
    pub fn review_backlog(&self) -> bool {
        let backlog = &mut *self.backlog.lock();
        let Some(Lag { began_at, moved_at }) = backlog.lag else { return false };
        if self.is_full(backlog) && !backlog.is_stuck {
            if began_at.elapsed() > LONGEST_LAG {
                backlog.rest(REST);
            } else if moved_at.elapsed() <= PATIENCE {
                return false;
            }
            backlog.stop_waiting();
        }
        backlog.lag = None;
        self.is_behind.store(false, SeqCst);
        true
    }

    /// Waits while the disk is behind. This is for a thread that holds nothing, where nobody else reviews the backlog.
    pub fn wait_for_disk(&self) {
        while self.is_behind() && !self.review_backlog() {
            thread::sleep(BACKLOG_REVIEW_INTERVAL);
        }
    }

    /// Whether the disk takes next to nothing.
    pub fn is_stuck(&self) -> bool {
        self.backlog.lock().is_stuck
    }

    /// Says whether nothing counts on the logs, so that a stuck disk may lose them at once.
    pub fn set_dispensable(&self, is_dispensable: bool) {
        self.is_dispensable.store(is_dispensable, SeqCst);
    }

    /// Whether the disk is stuck, has just been too slow, or keeps failing reads.
    pub fn is_unfit(&self) -> bool {
        let backlog = self.backlog.lock();
        backlog.is_stuck || backlog.rests_until.is_some_and(|end| Instant::now() < end)
    }

    /// Reads back the next logs, of about so many bytes. One that fails is lost, if it may be. This may hang with the disk.
    pub fn scrub(&self, mut bytes: usize, may_lose: impl Fn() -> bool) {
        let logs = self.unscrubbed.lock().len();
        for _ in 0..logs {
            let mut unscrubbed = self.unscrubbed.lock();
            let Some(next) = unscrubbed.pop_front_if(|_| bytes > 0) else { return };
            let Some(log) = next.upgrade() else { continue };
            unscrubbed.push_back(next);
            drop(unscrubbed);
            let outcome = self.blocks.read(&log.written.lock());
            match outcome {
                Ok(read) => bytes = bytes.saturating_sub(read.len()),
                Err(error) if may_lose() => return log.lose_to(&error),
                Err(_) => return,
            }
        }
    }

    /// Says whether the disk takes nothing more. A writer finds that out by itself, so this is for simulated disks.
    pub fn set_stuck(&self, is_stuck: bool) {
        self.backlog.lock().is_stuck = is_stuck;
    }

    /// Hands the writer a block of a log. Says whether the log is kept.
    fn submit(&self, log: &Arc<Shared>) -> bool {
        if self.blocks.file.is_none() {
            log.write_out().expect("RAM takes every write");
            return self.keeps_logs(&self.backlog.lock());
        }
        let (mut backlog, block_bytes) = (self.backlog.lock(), self.blocks.block_bytes());
        backlog.logs.push_back(Arc::downgrade(log));
        if backlog.logs.len() * block_bytes >= LEAST_BATCH_BYTES {
            self.has_grown.notify_one();
        }
        if self.is_full(&backlog) && !backlog.is_stuck && backlog.lag.is_none() {
            let now = Instant::now();
            backlog.lag = Some(Lag { began_at: now, moved_at: now });
            self.is_behind.store(true, SeqCst);
        }
        self.keeps_logs(&backlog)
    }

    fn is_full(&self, backlog: &Backlog) -> bool {
        backlog.logs.len() * self.blocks.block_bytes() > self.most_backlog_bytes
    }

    fn keeps_logs(&self, backlog: &Backlog) -> bool {
        let has_room =
            backlog.logs.len() * self.blocks.block_bytes() <= MOST_STUCK_BACKLOGS * self.most_backlog_bytes;
        !backlog.is_stuck || has_room && !self.is_dispensable.load(SeqCst)
    }

    fn keep_writing(&self) {
        // Since the backlog last moved by a quarter: how far it has moved, and for how long it has been full.
        let (mut moved_bytes, mut full_for) = (0, Duration::ZERO);
        loop {
            let mut backlog = self.backlog.lock();
            self.has_grown.wait_while(&mut backlog, |backlog| backlog.logs.is_empty());
            let next = backlog.logs.pop_front().expect("the backlog is not empty");
            drop(backlog);
            let (began, block_bytes) = (Instant::now(), self.blocks.block_bytes());
            while next.upgrade().is_some_and(|log| log.write_out().is_err()) {
                thread::sleep(RETRY_INTERVAL);
            }
            let mut backlog = self.backlog.lock();
            if self.is_full(&backlog) {
                full_for += began.elapsed();
            }
            if full_for > PATIENCE && !backlog.is_stuck {
                backlog.rest(REST);
                backlog.stop_waiting();
            }
            moved_bytes += block_bytes;
            if moved_bytes >= self.most_backlog_bytes / 4 || backlog.logs.is_empty() {
                (moved_bytes, full_for) = (0, Duration::ZERO);
            }
            backlog.is_stuck &= !backlog.logs.is_empty();
            backlog.lag.iter_mut().for_each(|lag| lag.moved_at = Instant::now());
        }
    }
}

impl Log {
    /// An empty log. All logs of a file have blocks of one size, which is a power of two.
    pub fn new(file: &Arc<LogFile>, block_bytes: usize, compact: Compact) -> Self {
        let block_bytes = if file.blocks.file.is_some() { block_bytes } else { RAM_BLOCK_BYTES };
        let is_the_size = *file.blocks.block_bytes.get_or_init(|| block_bytes) == block_bytes;
        assert!(is_the_size && block_bytes.is_power_of_two(), "a block cannot have {block_bytes} bytes");
        Self::with_blocks(file, Vec::new(), compact)
    }

    fn with_blocks(file: &Arc<LogFile>, blocks: Vec<Block>, compact: Compact) -> Self {
        let (written, tail) = (Mutex::new(blocks.clone()), Mutex::new(Tail { blocks, ..Tail::default() }));
        let shared = Arc::new(Shared { file: file.clone(), compact, written, tail });
        file.unscrubbed.lock().extend(file.file().map(|_| Arc::downgrade(&shared)));
        Self(shared)
    }

    /// Appends what `write` adds to a vector. The log is compacted before it takes more than `limit_bytes` of the file.
    #[inline]
    pub fn append(&mut self, limit_bytes: usize, write: impl FnOnce(&mut Vec<u8>)) {
        let (mut tail, shift) = (self.0.tail.lock(), self.0.file.blocks.block_bytes().trailing_zeros());
        if tail.is_lost {
            return;
        }
        let blocks_before = tail.bytes.len() >> shift;
        write(&mut tail.bytes);
        tail.limit_bytes = limit_bytes;
        let mut new_blocks = blocks_before..tail.bytes.len() >> shift;
        drop(tail);
        if !new_blocks.all(|_| self.0.file.submit(&self.0)) {
            self.0.lose();
        }
    }

    /// Another log with the same records. The two share what is in the file, so this never waits for the disk.
    pub fn fork(&self) -> Self {
        let (Shared { file, compact, .. }, tail) = (&*self.0, self.0.tail.lock());
        let Tail { blocks, bytes, limit_bytes, is_lost } = tail.clone();
        file.blocks.share(&blocks);
        drop(tail);
        let mut fork = Self::with_blocks(file, blocks, *compact);
        match is_lost {
            true => fork.0.lose(),
            false => fork.append(limit_bytes, |tail| *tail = bytes),
        }
        fork
    }

    /// All of its records. A log that is lost or damaged is [`io::ErrorKind::InvalidData`].
    pub fn read(&self) -> io::Result<Vec<u8>> {
        let written = self.0.written.lock();
        let mut bytes = self.0.file.blocks.read(&written)?;
        let tail = self.0.tail.lock();
        if tail.is_lost {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "it has been given up"));
        }
        bytes.extend_from_slice(&tail.bytes);
        Ok(bytes)
    }

    /// The same for a log that can be done without, which is lost if it cannot be read.
    pub fn read_or_lose(&self) -> Option<Vec<u8>> {
        self.read().inspect_err(|error| self.0.lose_to(error)).ok()
    }
}

/// The writer may keep the rest for as long as its disk hangs.
impl Drop for Log {
    fn drop(&mut self) {
        let tail = std::mem::replace(&mut *self.0.tail.lock(), Tail { is_lost: true, ..Tail::default() });
        self.0.file.lost_logs.fetch_sub(tail.is_lost.into(), SeqCst);
    }
}

impl fmt::Debug for Log {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Log").finish_non_exhaustive()
    }
}

impl Shared {
    /// Moves the tail's whole blocks to the file. If that fails, the rest stay in the tail. Only one thread ever does this.
    fn write_out(&self) -> io::Result<()> {
        let (mut written, blocks) = (self.written.lock(), &self.file.blocks);
        let (tail, block_bytes) = (self.tail.lock(), blocks.block_bytes());
        let (tail_bytes, limit_bytes) = (tail.bytes.len(), tail.limit_bytes);
        drop(tail);
        if tail_bytes < block_bytes {
            return Ok(());
        } else if written.len() * block_bytes + tail_bytes > limit_bytes {
            self.compact(&mut written);
        }
        // A rebuild may read the log meanwhile, and finds these bytes in the tail.
        drop(written);

        let (bytes, mut new) = (self.tail.lock().bytes.clone(), Vec::new());
        let outcome = (bytes.chunks_exact(block_bytes))
            .try_for_each(|bytes| blocks.write(bytes).map(|block| new.push(block)));
        // Room for the record that will end the next block, so that the tail never doubles.
        let rest = Vec::with_capacity(block_bytes + block_bytes / 3);
        let mut written = self.written.lock();
        written.extend(&new);
        self.replace_start_of_tail(new.len() * block_bytes, rest, &written);
        outcome
    }

    /// Moves its blocks that are beyond the file's goal, and says how many it has.
    fn pack(&self) -> io::Result<usize> {
        let (mut written, blocks, mut moved) = (self.written.lock(), &self.file.blocks, 0);
        for (at, block) in written.iter_mut().enumerate() {
            if let Some(copy) = blocks.copy_if_surplus(*block)? {
                self.tail.lock().blocks.get_mut(at).into_iter().for_each(|listed| *listed = copy);
                blocks.free(&mut vec![std::mem::replace(block, copy)]);
                moved += 1;
            }
        }
        Ok(moved)
    }

    /// Afterwards all of the log is in its tail.
    fn compact(&self, written: &mut Vec<Block>) {
        match self.file.blocks.read(written) {
            Ok(mut records) => {
                let tail = self.tail.lock();
                records.extend_from_slice(&tail.bytes);
                let (tail_bytes, is_lost) = (tail.bytes.len(), tail.is_lost);
                drop(tail);
                if !is_lost {
                    self.replace_start_of_tail(tail_bytes, (self.compact)(&records), &[]);
                }
            }
            Err(error) => self.lose_to(&error),
        }
        self.file.blocks.free(written);
    }

    fn replace_start_of_tail(&self, bytes: usize, mut new: Vec<u8>, blocks: &[Block]) {
        let mut tail = self.tail.lock();
        if !tail.is_lost {
            new.extend_from_slice(&tail.bytes[bytes..]);
            (tail.bytes, tail.blocks) = (new, blocks.to_vec());
        }
    }

    fn lose_to(&self, error: &io::Error) {
        // Held throughout, so that two threads count one failure once.
        let mut backlog = self.file.backlog.lock();
        let was_lost = self.tail.lock().is_lost;
        if !was_lost && !self.file.has_lost_a_log() {
            tracing::warn!("the second parity cannot be read back, so this node gives it up: {error}");
            // One failure earns no rest, since writing anew mends most damage. Later rests grow, or two such disks could take turns for ever.
            if self.file.file().is_some() {
                let rests = (1 << backlog.failed_reads.min(MOST_DOUBLINGS)) - 1;
                backlog.rest(UNREADABLE_REST * rests);
                backlog.failed_reads += 1;
            }
        }
        self.lose();
    }

    fn lose(&self) {
        let mut tail = self.tail.lock();
        self.file.lost_logs.fetch_add((!tail.is_lost).into(), SeqCst);
        *tail = Tail { is_lost: true, ..Tail::default() };
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.file.blocks.free(self.written.get_mut());
    }
}
