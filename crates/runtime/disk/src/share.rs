//! A node's share of a suspended guest, as a file beside its copy of the disks.
//!
//! The file is a [`Manifest`] and then the engine's records, each with its length and a checksum of all that came before,
//! and last an empty record. It is a draft until it is whole and synced. It is renamed as *spent* before anything that
//! the guest does later leaves this node, whether to a client or to the disks, which are a part of the snapshot too.
//! Every member also notes which snapshot is spent, since one that came later has no share to rename.
//!
//! This file is part of the wire format: see `make protocol`.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crc32fast::Hasher;
use serde::{Deserialize, Serialize};
use spanvm_units::{NodeId, View, ViewId};

use crate::image::Image;
use crate::layout::{self, if_present};
use crate::paced_file::Access;
use crate::pulse::Pulse;
use crate::{Error, FlushNumber, Holdings, RedoFiles, RunId, Seal};

const DRAFT: &str = "share.draft";
const CURRENT: &str = "share";
const SPENT: &str = "share.spent";
const NOTE: &str = "spent.json";
const BUFFER_BYTES: usize = 1 << 20;
/// A sync after so much keeps the last one short, so that a slow disk can be told from one that hangs.
const SYNC_BYTES: usize = 256 << 20;
const MAX_RECORD_BYTES: u32 = 1 << 30;
/// A record's length and its checksum.
const RECORD_FRAME_BYTES: u64 = 8;

/// Whose share a file is, and of what.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The protocol's version in the program that wrote it.
    pub version: u32,
    /// The member that wrote it.
    pub node: NodeId,
    /// The held view.
    pub view: Arc<View>,
    /// How far its copy of the disks had got. Zero if it has none, or the share does not say.
    pub synced: FlushNumber,
}

/// What a folder holds of a run's snapshots.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShareReport {
    /// The share that it has, unless not even its start can be read.
    pub manifest: Option<Manifest>,
    /// Why the host, or this build, could not read a share that is there. Unlike damage, that may pass.
    pub fault: Option<String>,
    /// Whether something has left the guest since.
    pub is_spent: bool,
    /// The snapshots of this view and all before it are spent, whether or not the folder had a share of them.
    pub spent_through: ViewId,
    /// The newest view that the folder has on record.
    pub last_view: ViewId,
    /// Whether it has a redo log, which stands for a share.
    pub has_log: bool,
}

/// A share that is being written. If it is dropped unfinished, nothing is left of it.
pub struct ShareWriter {
    draft: PathBuf,
    file: BufWriter<File>,
    checksum: Hasher,
    unsynced_bytes: usize,
}

/// A share that is being read, and checked.
pub struct ShareReader {
    path: PathBuf,
    file: BufReader<File>,
    checksum: Hasher,
}

impl ShareReport {
    /// Looks in a folder, and changes nothing.
    pub fn of(folder: &Path, run: RunId) -> Self {
        let read = |name| ShareReader::open_file(path(folder, run, name)).map(|(manifest, _)| manifest);
        let (current, spent) = (read(CURRENT), read(SPENT).ok());
        let fault = match &current {
            Err(error @ Error::File { path, reason, .. })
                if reason.raw_os_error().is_some() || reason.kind() == io::ErrorKind::Unsupported =>
            {
                path.exists().then(|| error.to_string())
            }
            _ => None,
        };
        let newest = Holdings::of(folder, run).ok().and_then(|holdings| holdings.newest);
        // A folder that was copied over an earlier copy of itself can have both.
        let current = current.ok().filter(|it| spent.as_ref().is_none_or(|spent| spent.view.id < it.view.id));
        Self {
            is_spent: current.is_none() && spent.is_some(),
            manifest: current.or(spent),
            fault,
            spent_through: layout::load(&path(folder, run, NOTE)).ok().flatten().unwrap_or_default(),
            last_view: newest.map(|view| view.id).unwrap_or_default(),
            has_log: RedoFiles::of(folder, run).is_ok_and(|files| !files.is_empty()),
        }
    }
}

impl ShareWriter {
    /// Makes room by removing the last share, which the guest has gone on from.
    pub fn begin(folder: &Path, run: RunId, manifest: &Manifest) -> Result<Self, Error> {
        let draft = path(folder, run, DRAFT);
        let create = || {
            layout::create_directory(layout::parent(&draft))?;
            remove_share(folder, run)?;
            File::create_new(&draft)
        };
        let file = BufWriter::with_capacity(BUFFER_BYTES, create().map_err(Error::on("write", &draft))?);
        let mut writer = Self { draft, file, checksum: Hasher::new(), unsynced_bytes: 0 };
        writer.write(&manifest.encode())?;
        Ok(writer)
    }

    /// Adds a record, which must not be empty.
    pub fn write(&mut self, record: &[u8]) -> Result<(), Error> {
        assert!(!record.is_empty() && record.len() <= MAX_RECORD_BYTES as usize);
        self.append(record).map_err(Error::on("write", &self.draft))
    }

    /// Makes the share survive a loss of power. It fails if the draft has been [spent](spend_share) meanwhile.
    pub fn finish(mut self) -> Result<(), Error> {
        let mut publish = || {
            self.append(&[])?;
            self.sync()?;
            fs::rename(&self.draft, self.draft.with_file_name(CURRENT))?;
            layout::sync_parent(&self.draft)
        };
        publish().map_err(Error::on("write", &self.draft))
    }

    fn append(&mut self, record: &[u8]) -> io::Result<()> {
        let length = (record.len() as u32).to_le_bytes();
        let checksum = extend(&mut self.checksum, length, record);
        [&length, record, &checksum].into_iter().try_for_each(|bytes| self.file.write_all(bytes))?;
        self.unsynced_bytes += record.len();
        if self.unsynced_bytes >= SYNC_BYTES { self.sync() } else { Ok(()) }
    }

    fn sync(&mut self) -> io::Result<()> {
        self.unsynced_bytes = 0;
        self.file.flush()?;
        self.file.get_ref().sync_all()
    }
}

impl Drop for ShareWriter {
    fn drop(&mut self) {
        // One that stays only wastes room until the next.
        let _ = fs::remove_file(&self.draft);
    }
}

impl ShareReader {
    /// Opens the share in a folder, unless it is spent.
    pub fn open(folder: &Path, run: RunId) -> Result<(Manifest, Self), Error> {
        Self::open_file(path(folder, run, CURRENT))
    }

    /// The next record, unless the share has ended where it should.
    pub fn read(&mut self) -> Result<Option<Vec<u8>>, Error> {
        let explain = |error: io::Error| match error.kind() {
            io::ErrorKind::UnexpectedEof => io::Error::other("it is cut short"),
            _ => error,
        };
        let record = self.read_record().map_err(explain).map_err(Error::on("use", &self.path))?;
        Ok(Some(record).filter(|record| !record.is_empty()))
    }

    fn open_file(path: PathBuf) -> Result<(Manifest, Self), Error> {
        let file =
            BufReader::with_capacity(BUFFER_BYTES, File::open(&path).map_err(Error::on("open", &path))?);
        let mut reader = Self { path, file, checksum: Hasher::new() };
        let manifest = Manifest::decode(&reader.read()?.unwrap_or_default());
        let is_sound =
            |it: &Manifest| it.view.check().is_ok() && it.view.is_held() && it.view.member(it.node).is_some();
        match manifest.filter(is_sound) {
            Some(manifest) => Ok((manifest, reader)),
            None => {
                let reason = io::Error::new(io::ErrorKind::Unsupported, "it is not a share of this version");
                Err(Error::on("use", &reader.path)(reason))
            }
        }
    }

    /// Memory is taken as the bytes arrive, never on the word of a length.
    fn read_record(&mut self) -> io::Result<Vec<u8>> {
        let (mut length, mut record, mut checksum) = ([0; 4], Vec::new(), [0; 4]);
        self.file.read_exact(&mut length)?;
        let bytes = u32::from_le_bytes(length).min(MAX_RECORD_BYTES);
        record.reserve(BUFFER_BYTES.min(bytes as usize));
        self.file.by_ref().take(bytes.into()).read_to_end(&mut record)?;
        self.file.read_exact(&mut checksum)?;
        if checksum != extend(&mut self.checksum, length, &record) {
            return Err(io::Error::other("it does not match its checksums"));
        }
        Ok(record)
    }
}

/// Durably marks a folder's share as older than something that is about to leave the guest. It needs no free room.
pub fn spend_share(folder: &Path, run: RunId) -> io::Result<()> {
    // The draft first, so that it cannot become a share afterwards.
    if_present(fs::remove_file(path(folder, run, DRAFT)))?;
    let spent = path(folder, run, SPENT);
    if_present(fs::rename(path(folder, run, CURRENT), &spent))?;
    if spent.exists() { layout::sync_parent(&spent) } else { Ok(()) }
}

/// Cuts a spent share down to its manifest, which is all that is read of it. It needs no free room, but may take seconds.
pub fn free_spent_share(folder: &Path, run: RunId) -> io::Result<()> {
    let opened = File::options().read(true).write(true).open(path(folder, run, SPENT));
    let Some(mut file) = if_present(opened)? else { return Ok(()) };
    let (metadata, mut length) = (file.metadata()?, [0; 4]);
    file.read_exact(&mut length)?;
    let end = u64::from(u32::from_le_bytes(length)) + RECORD_FRAME_BYTES;
    // Another name for the file may be someone's backup.
    if metadata.nlink() == 1 { file.set_len(end.min(metadata.len())) } else { Ok(()) }
}

/// Durably notes that the snapshot of a view is spent. It does need room.
pub fn note_spent(folder: &Path, run: RunId, view: ViewId) -> io::Result<()> {
    layout::create_directory(&layout::run_path(folder, run))?;
    layout::store(&path(folder, run, NOTE), &view)
}

/// Whether a folder has a share that is not spent, be it unreadable, or cannot tell.
pub(crate) fn may_have_share(folder: &Path, run: RunId) -> bool {
    path(folder, run, CURRENT).try_exists().unwrap_or(true)
}

/// Spends a share before a change to the folder's copy of the disks, unless the share is known to have none.
///
/// A resume without a replica's folder at once fills a new copy elsewhere, which changes nothing of the snapshot.
pub(crate) fn spend_share_with_copy(folder: &Path, run: RunId) -> io::Result<()> {
    if may_need_copy(folder, run) { spend_share(folder, run) } else { Ok(()) }
}

/// Durably removes a share whose copy of the disks is about to be replaced. The snapshot is not spent: it only lacks this share.
pub(crate) fn remove_share_with_copy(folder: &Path, run: RunId) -> io::Result<()> {
    let share = path(folder, run, CURRENT);
    if may_need_copy(folder, run) {
        if_present(fs::remove_file(&share).and_then(|()| layout::sync_parent(&share)))?;
    }
    Ok(())
}

fn may_need_copy(folder: &Path, run: RunId) -> bool {
    !ShareReader::open(folder, run)
        .is_ok_and(|(Manifest { node, view, .. }, _)| view.replicas.iter().all(|it| it.node != node))
}

/// Makes the copy of the disks that [goes with a share](Holdings::copy_of_share) the import of another life of the node.
///
/// The files only get second names, so the copy stays that of its last keeper until a view on record says otherwise.
pub fn adopt_copy(folder: &Path, seal: &Seal, me: NodeId) -> Result<(), Error> {
    let old = layout::copy_path(folder, seal);
    let seal = Seal { node: me, born: ViewId::default(), ..seal.clone() };
    let new = layout::copy_path(folder, &seal);
    let link = || {
        layout::create_directory(&new)?;
        for (disk, spec) in seal.catalog.disks.iter().enumerate() {
            Image::open(&old, disk, spec.bytes, Access::Write, &Pulse::new())?;
            for name in [layout::image_path, layout::sums_path] {
                fs::hard_link(name(&old, disk), name(&new, disk))?;
            }
        }
        layout::sync_parent(&layout::seal_path(&new))?;
        seal.store(&layout::seal_path(&new))
    };
    link().map_err(|error: io::Error| error.downcast().unwrap_or_else(Error::on("use", &old)))
}

/// Readies a copy for [`adopt_copy`] whose keeper may have lost power in the middle of a change. The guest makes that change again.
pub fn settle_copy(folder: &Path, seal: &Seal) -> Result<(), Error> {
    let path = layout::copy_path(folder, seal);
    let mut disks = seal.catalog.disks.iter().enumerate();
    disks
        .try_for_each(|(disk, spec)| {
            Image::open(&path, disk, spec.bytes, Access::Write, &Pulse::new())?.settle()
        })
        .map_err(|error| error.downcast().unwrap_or_else(Error::on("use", &path)))
}

pub(crate) fn remove_share(folder: &Path, run: RunId) -> io::Result<()> {
    let remove = |name| if_present(fs::remove_file(path(folder, run, name))).map(drop);
    [DRAFT, CURRENT, SPENT].into_iter().try_for_each(remove)
}

fn path(folder: &Path, run: RunId, name: &str) -> PathBuf {
    layout::run_path(folder, run).join(name)
}

fn extend(checksum: &mut Hasher, length: [u8; 4], record: &[u8]) -> [u8; 4] {
    checksum.update(&length);
    checksum.update(record);
    checksum.clone().finalize().to_le_bytes()
}
