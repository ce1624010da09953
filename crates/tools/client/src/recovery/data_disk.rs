//! The user's `--disk` file, which a run reads at its start and replaces at its end.
//!
//! A run replaces only the content that it read. Its client keeps other runs away with a lock, but the lock dies with the
//! client, and other programs do not heed it. So the content is compared too, under the lock. Times and inode numbers would
//! not do: a copy or another machine changes them, and a write need not.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, Weak};
use std::{env, io};

use parking_lot::Mutex;
use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;
use spanvm_disk::{Export, Extents, Recovered, Unchecked};
use spanvm_job::{if_present, printable, resolve};
use xxhash_rust::xxh3::Xxh3;

use super::evidence;
use crate::folder::generation::Generation;
use crate::lifecycle::Leniency;
use crate::record::run::{Digest, Run};
use crate::sizing::machine::DATA_SERIAL;
use crate::{Error, StateFolder};

/// A divisor of the size of every block, so that no hole begins within one.
const SECTOR_BYTES: usize = 512;

/// The file that this process has locked. A second lock on it would be refused, so all claims share the first.
static CLAIMED: Mutex<Weak<File>> = Mutex::new(Weak::new());

impl Digest {
    pub fn of(path: &Path) -> Result<Self, Error> {
        let (extents, mut hash) = (Extents::open(path)?, Xxh3::new());
        hash.update(&extents.bytes().to_le_bytes());
        for extent in extents {
            let extent = extent?;
            let sectors = (extent.offset..).step_by(SECTOR_BYTES).zip(extent.data.chunks(SECTOR_BYTES));
            for (offset, sector) in sectors.filter(|(_, sector)| **sector != [0; SECTOR_BYTES]) {
                hash.update(&offset.to_le_bytes());
                hash.update(sector);
            }
        }
        Ok(Self(hash.digest()))
    }
}

/// Makes an ext4 in a file that has only zeros. Its tables and its journal stay holes, so that even terabytes take little room.
pub(crate) fn format_if_blank(path: &Path) -> Result<(), Error> {
    for extent in Extents::open(path)? {
        if extent?.data.iter().any(|&byte| byte != 0) {
            return Ok(());
        }
    }
    let search = [env::var_os("PATH").unwrap_or_default(), "/usr/sbin:/sbin".into()].join(":".as_ref());
    let mut command = Command::new("mkfs.ext4");
    command.env("PATH", search).args(["-q", "-F", "-m0", "-Elazy_itable_init=1,lazy_journal_init=1", "--"]);
    let outcome = command.arg(path).output().and_then(|output| match output.status.success() {
        true => Ok(()),
        false => Err(io::Error::other(printable(output.stderr.trim_ascii()))),
    });
    outcome.map_err(Error::file("have mkfs.ext4, of e2fsprogs, format", path))
}

/// Keeps other clients from a `--disk` until the last copy of the claim is dropped. `None` if there is no such file.
pub(crate) fn claim_disk(path: &Path) -> Result<Option<Arc<File>>, Error> {
    let mut claimed = CLAIMED.lock();
    if let Some(file) = claimed.upgrade().filter(|file| is_at(file, path)) {
        return Ok(Some(file));
    }
    // Opening a named pipe would hang.
    if !if_present(fs::metadata(path)).map_err(Error::file("open", path))?.is_some_and(|it| it.is_file()) {
        return Ok(None);
    }
    // NFS locks only a file that is open for writing: see flock(2). Elsewhere a read-only one can be locked, and replaced.
    let file = File::options().read(true).write(true).open(path).or_else(|_| File::open(path));
    let file = Arc::new(file.map_err(Error::file("open", path))?);
    let is_taken = match flock(&*file, FlockOperation::NonBlockingLockExclusive) {
        // A file system may have no locks.
        Ok(()) | Err(Errno::NOLCK | Errno::NOSYS | Errno::NOTSUP) => false,
        Err(Errno::WOULDBLOCK) => true,
        Err(Errno::BADF) => return Err(Error::file("lock", path)(io::Error::other("it is read-only"))),
        Err(error) => return Err(Error::file("lock", path)(error.into())),
    };
    // The last holder may have replaced the file since it was opened.
    if is_taken || !is_at(&file, path) {
        return Err(Error::DiskInUse(path.to_owned()));
    }
    *claimed = Arc::downgrade(&file);
    Ok(Some(file))
}

/// Replaces the run's `disk` by its replicas, unless that would undo what has been written to the file since the run began.
///
/// It can be done twice: a file that has the new content already loses nothing.
pub(crate) fn write_back(
    state: &StateFolder,
    run: &Run,
    disk: &Path,
    unchecked: Unchecked,
) -> Result<Recovered, Error> {
    let _claim = claim_disk(disk)?;
    Export::remove_drafts(disk);
    let (export, leniency) = (Export::begin(disk, 0)?, Leniency { unchecked, takes_stale: false });
    let recovered = evidence::export(state, run, DATA_SERIAL, export.draft(), leniency)?;
    // It is compared last, to leave the least time for another change.
    let has_changed = would_undo_writes(disk, run.disk_digest, export.draft())?;
    if has_changed || resolve(disk).map_err(Error::file("use", disk))? != disk {
        return Err(Error::DiskChanged { disk: disk.to_owned(), folder: state.path().to_owned() });
    }
    export.finish()?;
    // The disk is saved even if this fails, and its new content keeps an older copy from replacing it.
    let _ = Generation { view: recovered.synced.view, confirmed: recovered.synced, is_original: false }
        .note(state, run);
    Ok(recovered)
}

/// Whether `disk` has neither its `original` content nor that of the `draft` that is to replace it.
pub(crate) fn would_undo_writes(disk: &Path, original: Option<Digest>, draft: &Path) -> Result<bool, Error> {
    let present =
        disk.try_exists().map_err(Error::file("read", disk))?.then(|| Digest::of(disk)).transpose()?;
    Ok(present.is_some() && present != original && present != Some(Digest::of(draft)?))
}

fn is_at(file: &File, path: &Path) -> bool {
    let id = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
    file.metadata().is_ok_and(|open| fs::metadata(path).is_ok_and(|named| id(named) == id(open)))
}
