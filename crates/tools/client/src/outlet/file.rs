//! A file that takes a stream: syncing it, and repairing what an earlier client left unsynced.
//!
//! Output counts as delivered only once it is synced. The next client gets the rest again, and writes it over the places
//! that the [ledger](super::ledger) names. It does so even where they look right, since after a failed sync the page cache
//! has bytes that the disk has not.
//!
//! A place may hold neither those bytes nor zeros. If nobody has written to the file since the stream's last write, it holds
//! old blocks, and is overwritten. If it cannot hold old blocks, another writer has taken it after the file lost its end, and
//! from there on the stream is appended. If neither is sure, the file is left as it is, and that is an error.
//!
//! Other programs may share the file's position, which `sendfile` does not lock. So a place is *reserved* by moving that position,
//! and is then filled through a descriptor of our own.

use std::fs::{self, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, Seek, SeekFrom};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use rustix::fs::{OFlags, fcntl_getfl};

use super::ledger::{Extent, FileId, Ledger};
use super::notice;
use super::ordering::{PAGE_BYTES, SECTOR_BYTES, may_have_failed, mount_of, orders_data};

/// How long the process's exit waits for a write.
const EXIT_PATIENCE: Duration = Duration::from_secs(5);

/// Held from the moment at which a place is taken until it is filled.
static WRITING: Mutex<()> = Mutex::new(());

/// The thread that writes to the file shares this with the one that syncs it.
pub struct OutputFile {
    /// Opened anew if that is allowed, so that it writes at any position, and no other user takes a sync's error from it.
    own: File,
    /// Opened anew for appending, so that its position says where a write went, whoever shares the target's.
    appender: Option<File>,
    can_repair: bool,
    appends: bool,
    /// Whether its places are reserved. Otherwise only a plain `write` is safe.
    pub(super) reserves: bool,
    /// Whether the last client that this folder knows of may have had another mount of the file.
    is_mount_new: bool,
    /// Nothing beyond this is an earlier client's.
    inherited_size: u64,
    block_bytes: u64,
    /// Whether a loss of power may leave old blocks, so that the stamp must outlive it.
    is_unordered: bool,
    /// Whether a sync has failed. A second try could succeed although the data is lost. Held during a sync, and taken first.
    has_failed: Mutex<bool>,
    ledger: Mutex<Ledger>,
    store: File,
}

impl OutputFile {
    /// Goes on with the `earlier` ledger if that is this file's, and otherwise from the offset `passed`.
    /// Returns the offset of the first byte that it wants too.
    pub(super) fn open(
        mut target: &File,
        place: &Path,
        earlier: Option<Ledger>,
        passed: impl FnOnce(Option<&Ledger>) -> u64,
    ) -> io::Result<(Self, u64)> {
        let link = PathBuf::from(format!("/proc/self/fd/{}", target.as_raw_fd()));
        let (path, size) = (fs::read_link(&link).unwrap_or_default(), target.metadata()?.len());
        let (id, flags) = (identify(target, &path)?, fcntl_getfl(target)?);
        let (appends, is_writable) =
            (flags.contains(OFlags::APPEND), flags.intersects(OFlags::WRONLY | OFlags::RDWR));
        let reopened = File::options().read(true).write(true).open(&link);
        let can_repair = reopened.is_ok();
        let own = reopened.or_else(|_| File::open(&link)).or_else(|_| target.try_clone())?;
        if can_repair {
            // The inode is enough for a notice, which must fit its place, and a new mount may have changed the path.
            let kept = earlier.as_ref().filter(|ledger| ledger.file[0] == id[0]);
            kept.map_or(Ok(()), |ledger| notice::finish(&own, &ledger.notice))?;
            notice::finish_last(&own)?;
        }
        // A killed client may have left the position at the end of a place that it had reserved and not filled.
        if let Some(last) = earlier.as_ref().filter(|ledger| ledger.file == id).map(Ledger::last)
            && size < last.end_position()
            && target.stream_position()? == last.end_position()
        {
            target.seek(SeekFrom::Start(size.max(last.position)))?;
        }
        // A shell's `>` empties the file on purpose.
        let is_same = |ledger: &Ledger| ledger.file == id && (appends || size > 0);
        let mut ledger = match earlier {
            Some(mut ledger) if is_same(&ledger) && can_repair => {
                ledger.fit(size);
                if ledger.stamp != stamp(&own)? {
                    ledger.doubt();
                }
                // An error that has come since the last client went is about bytes that are now written again.
                if ledger.first().length > 0 && sync_data(&own).is_err() {
                    ledger.failed_size = size;
                }
                if !appends && target.stream_position()? < ledger.last().end_position() {
                    target.seek(SeekFrom::Start(ledger.last().end_position().min(size)))?;
                }
                ledger.path = path;
                ledger
            }
            earlier => {
                let offset = passed(earlier.as_ref());
                if earlier.is_some_and(|ledger| is_same(&ledger) && offset < ledger.last().end()) {
                    return Err(io::Error::other(
                        "the output's file needs repair, and this user cannot open it",
                    ));
                }
                Ledger::new(id, path, offset, size)
            }
        };
        let is_mount_new = ledger.note_mount(mount_of(&own));
        let (store, offset) = (ledger.create(place)?, ledger.first().offset);
        notice::offer_ledger(&own, place)?;
        let block_bytes = own.metadata()?.blksize().max(SECTOR_BYTES);
        let is_unordered = !orders_data(&own).unwrap_or(false);
        let (has_failed, ledger) = (Mutex::new(false), Mutex::new(ledger));
        let file = Self {
            own,
            appender: (appends && is_writable)
                .then(|| File::options().append(true).open(&link).ok())
                .flatten(),
            can_repair,
            appends,
            reserves: can_repair && !appends && is_writable,
            is_mount_new,
            inherited_size: size,
            block_bytes,
            is_unordered,
            has_failed,
            ledger,
            store,
        };
        Ok((file, offset))
    }

    /// Puts the stream on the disk up to `offset`, which has been written.
    pub fn sync(&self, offset: u64) -> io::Result<()> {
        let mut has_failed = self.has_failed.lock();
        if *has_failed {
            return Err(io::Error::other("an earlier sync of the file has failed"));
        }
        if offset <= self.ledger.lock().first().offset {
            return Ok(());
        }
        let size = self.own.metadata()?.len();
        let outcome = sync_data(&self.own);
        *has_failed = outcome.is_err();
        let mut ledger = self.ledger.lock();
        match outcome {
            Ok(()) => {
                ledger.forget_before(offset);
                ledger.synced_size = size;
            }
            Err(_) => ledger.failed_size = self.own.metadata().map_or(u64::MAX, |file| file.len().max(1)),
        }
        outcome.and(ledger.save(&self.store).and_then(|()| self.store.sync_data()))
    }

    /// The guest has forgotten the stream before `offset`, so an earlier client has synced it. If that was a client that
    /// this folder knows nothing of, the rest of the file may be the stream's too.
    pub(super) fn skip_to(&self, offset: u64) {
        let mut ledger = self.ledger.lock();
        let is_unknown = offset > ledger.last().end();
        ledger.forget_before(offset);
        if is_unknown && self.can_repair {
            let first = ledger.first();
            ledger.enter(Extent { length: self.inherited_size.saturating_sub(first.position), ..first });
            (ledger.failed_size, ledger.synced_size) = (0, first.position);
            if self.is_mount_new {
                ledger.note_mount(None);
            }
            ledger.doubt();
        }
    }

    /// Writes as many of the bytes at `offset` as already have a place in the file, and says how many that was.
    pub(super) fn repair(&self, offset: u64, bytes: &[u8]) -> io::Result<usize> {
        let ledger = self.ledger.lock();
        let Some(Extent { position, length, .. }) = ledger.find(offset) else { return Ok(0) };
        let mut found = vec![0; length.min(bytes.len() as u64) as usize];
        let count = match ledger.failed_size.saturating_sub(position) {
            0 => {
                let count = self.own.read_at(&mut found, position)?;
                let mut pairs = found[..count].iter().zip(bytes);
                match pairs.position(|(found, byte)| found != byte && *found != 0) {
                    None => count,
                    Some(_) if offset >= ledger.sure_from => count,
                    Some(0) => return self.check_other_writer(&ledger, offset, position).map(|()| 0),
                    Some(sound) => sound,
                }
            }
            failed => failed.min(found.len() as u64) as usize,
        };
        self.own.write_all_at(&bytes[..count], position).map(|()| count)
    }

    /// Fails unless the strange byte at `position` is sure to be another writer's.
    fn check_other_writer(&self, ledger: &Ledger, offset: u64, position: u64) -> io::Result<()> {
        let was_synced = |unit_bytes: u64| position - position % unit_bytes < ledger.synced_size;
        // Had the stream's write given the file this byte, the file would reach the end of that write or of this page.
        // But `sendfile` also stops at the end of a page of the stream.
        let is_beyond_the_end = (ledger.last().position..ledger.short_size).contains(&position)
            && position / PAGE_BYTES == ledger.short_size / PAGE_BYTES
            && !ledger.last().end().is_multiple_of(PAGE_BYTES);
        if was_synced(SECTOR_BYTES) || is_beyond_the_end {
            return Ok(());
        }
        let is_same_mount = offset >= ledger.mount.from;
        if (is_same_mount || orders_data(&self.own)?)
            && (was_synced(self.block_bytes) || !may_have_failed(&self.own, is_same_mount)?)
        {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "from byte {position} on, {} holds either old blocks of its disk or another writer's lines, where output was not \
             synced: cut the file to that size, or send the rest to another file",
            ledger.path.display()
        )))
    }

    /// Has `write` add the bytes at `offset` to `target`, once the ledger knows of that. It says how many it wrote.
    pub(super) fn add(
        &self,
        mut target: &File,
        offset: u64,
        bytes: &[u8],
        mut write: impl FnMut(&File, &[u8]) -> io::Result<usize>,
    ) -> io::Result<()> {
        let length = bytes.len();
        if self.ledger.lock().is_full() {
            self.sync(offset)?;
        }
        let mut ledger = self.ledger.lock();
        let enter = |ledger: &mut Ledger, position: u64, length: usize| {
            ledger.enter(Extent { offset, position, length: length as u64 });
            ledger.save(&self.store)
        };
        let next_position = |mut target: &File| match self.appends {
            true => target.metadata().map(|file| file.len()),
            false => target.stream_position(),
        };
        let first_position = next_position(target)?;
        // The file has been cut, so the earlier places are anybody's.
        if first_position < ledger.last().end_position() {
            ledger.doubt();
        }
        enter(&mut ledger, first_position, length)?;
        self.store.sync_data()?;
        let writing = WRITING.lock();
        // Another writer may have come first meanwhile, and may yet.
        let expected = match self.reserves {
            true => target.seek(SeekFrom::Current(length as i64))?.saturating_sub(length as u64),
            false => next_position(target)?,
        };
        enter(&mut ledger, expected, length)?;
        let (position, count, written) = if self.reserves {
            let (count, written) = self.fill(target, expected, bytes, write)?;
            (expected, count, written)
        } else {
            let mut sink = self.appender.as_ref().unwrap_or(target);
            let written = write(sink, bytes);
            let count = *written.as_ref().unwrap_or(&0);
            (sink.stream_position()?.saturating_sub(count as u64), count, written.map(drop))
        };
        drop(writing);
        ledger.stamp = stamp(target)?;
        if position != expected || expected < first_position {
            ledger.sure_from = ledger.sure_from.max(offset + count as u64);
        }
        enter(&mut ledger, if self.appends { position } else { expected }, count).and(written)?;
        if self.is_unordered {
            self.store.sync_data()?;
        }
        // A short write that begins a block is synced at once, since only that would tell a later line there from old bytes.
        let is_due = count < SECTOR_BYTES as usize
            && (position + count as u64).div_ceil(self.block_bytes)
                > ledger.synced_size.div_ceil(self.block_bytes).max(1);
        drop(ledger);
        if is_due { self.sync(offset + count as u64) } else { Ok(()) }
    }

    /// Fills a reserved place, and says how much of it the stream keeps. What an error leaves is given back, unless another writer is beyond it.
    fn fill(
        &self,
        mut target: &File,
        position: u64,
        bytes: &[u8],
        mut write: impl FnMut(&File, &[u8]) -> io::Result<usize>,
    ) -> io::Result<(usize, io::Result<()>)> {
        (&self.own).seek(SeekFrom::Start(position))?;
        let (mut count, mut written) = (0, Ok(()));
        while count < bytes.len() && written.is_ok() {
            written = write(&self.own, &bytes[count..]).map(|more| count += more);
        }
        if written.is_err() && target.stream_position()? == position + bytes.len() as u64 {
            target.seek(SeekFrom::Start(position + count as u64))?;
            return Ok((count, written));
        }
        Ok((bytes.len(), written))
    }
}

/// Lets a write to a file end, and no other begin, so that the process's exit leaves no hole. Nothing may be printed afterwards.
pub fn stop_writing() {
    std::mem::forget(WRITING.try_lock_for(EXIT_PATIENCE));
}

/// Syncs what an earlier client wrote to a file that no longer takes the stream, and says whether that is sure to be whole.
/// A file that has gone needs nothing.
pub(super) fn sync_abandoned(ledger: &Ledger) -> bool {
    ledger.failed_size == 0
        && open_again(ledger).is_ok_and(|file| file.is_none_or(|it| sync_data(&it).is_ok()))
}

/// Opens a ledger's file for reading, unless it has gone from its path.
pub(super) fn open_again(ledger: &Ledger) -> io::Result<Option<File>> {
    let file = File::options().read(true).custom_flags(OFlags::NONBLOCK.bits() as i32).open(&ledger.path);
    let Some(file) = spanvm_job::if_present(file)? else { return Ok(None) };
    Ok((identify(&file, &ledger.path)? == ledger.file).then_some(file))
}

/// Where a file system keeps no time of birth, the path stands in for it. A device's number would not outlive a boot.
fn identify(file: &File, path: &Path) -> io::Result<FileId> {
    let metadata = file.metadata()?;
    let birth = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    let name = || {
        path.as_os_str()
            .as_bytes()
            .iter()
            .fold(0u64, |sum, &byte| sum.wrapping_mul(257).wrapping_add(byte.into()))
    };
    Ok([metadata.ino(), birth.map_or_else(name, |birth| birth.as_nanos() as u64)])
}

/// Changes with any write to the file. It is never zero.
fn stamp(file: &File) -> io::Result<u32> {
    let (metadata, mut hasher) = (file.metadata()?, DefaultHasher::new());
    (metadata.ino(), metadata.len(), metadata.mtime(), metadata.mtime_nsec()).hash(&mut hasher);
    Ok((hasher.finish() as u32).max(1))
}

/// Some file systems have nothing to sync, and say so with an error.
fn sync_data(file: &File) -> io::Result<()> {
    match file.sync_data() {
        Err(error) if matches!(error.kind(), io::ErrorKind::InvalidInput | io::ErrorKind::Unsupported) => {
            Ok(())
        }
        outcome => outcome,
    }
}
