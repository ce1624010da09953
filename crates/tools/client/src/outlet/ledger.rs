//! Where in a file a stream's output lies, for as long as that output is not known to be on the file's disk.
//!
//! Each write is entered, and the ledger synced, before the write is made. So whatever becomes of a client or its machine,
//! the next one knows which of the file's bytes may be the stream's, and that all others belong to other writers.
//!
//! The entries are replaced by one write of less than a sector, which neither a kill nor a loss of power can tear.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use bytemuck::{Pod, Zeroable};

/// As many as fit in a sector.
const MOST_EXTENTS: usize = 19;
/// Where the ledger's file may have the record of a [notice](super::notice). No path reaches this far.
const NOTICE_POSITION: usize = 8192;

/// One write of the stream, or the rest of one.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Extent {
    /// Where it begins in the stream.
    pub offset: u64,
    /// Where it begins in the file.
    pub position: u64,
    pub length: u64,
}

/// Tells a file from any other, even from a later one that has its inode.
pub(super) type FileId = [u64; 2];

/// The mount through which the file was last opened.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Mount {
    pub id: u64,
    /// From this offset on, the places were entered while it was mounted, so no loss of power has touched them.
    pub from: u64,
}

#[derive(Clone, Debug)]
pub(super) struct Ledger {
    pub file: FileId,
    /// Where the file was when it was opened.
    pub path: PathBuf,
    /// The file's size when a sync of it failed, or zero. Below that, the extents may hold anything.
    pub failed_size: u64,
    /// How much of the file, whoever wrote it, is known to have been synced.
    pub synced_size: u64,
    /// The file's size, if it was found to end inside the write that is now the last extent, or else zero.
    pub short_size: u64,
    /// The file's stamp just after the last write that ended, which a later write spoils by itself. It is not saved while a place is in doubt.
    pub stamp: u32,
    /// From this offset on, no other writer can be in the places. Only `stamp` tells the next client.
    pub sure_from: u64,
    pub mount: Mount,
    /// What [`keep_notice`] had left when the ledger was loaded.
    pub notice: Vec<u8>,
    /// Each follows the last in the stream. There is always one, and the stream is synced up to its start.
    extents: Vec<Extent>,
}

/// The start of the ledger's file. The path follows it, then a zero, and then the mount.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Sector {
    file: FileId,
    failed_size: u64,
    count: u32,
    stamp: u32,
    extents: [Extent; MOST_EXTENTS],
    synced_size: u64,
    short_size: u64,
    unused: u64,
}

impl Extent {
    pub fn end(&self) -> u64 {
        self.offset + self.length
    }

    pub fn end_position(&self) -> u64 {
        self.position + self.length
    }
}

impl Ledger {
    /// For a file that will have the stream from `offset` on, at about `position`.
    pub fn new(file: FileId, path: PathBuf, offset: u64, position: u64) -> Self {
        Self {
            file,
            path,
            failed_size: 0,
            synced_size: 0,
            short_size: 0,
            stamp: 0,
            sure_from: 0,
            mount: Mount::default(),
            notice: Vec::new(),
            extents: vec![Extent { offset, position, length: 0 }],
        }
    }

    pub fn load(place: &Path) -> io::Result<Option<Self>> {
        let bytes = match fs::read(place) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            bytes => bytes?,
        };
        // One that is not whole was being made, and so no write has followed it.
        let Some((sector, rest)) = bytes.split_at_checked(size_of::<Sector>()) else { return Ok(None) };
        let Sector { file, failed_size, count, stamp, extents, synced_size, short_size, .. } =
            bytemuck::pod_read_unaligned(sector);
        let is_small = |it: &Extent| (it.offset | it.position | it.length) < 1 << 62;
        let is_sound = |all: &&[Extent]| {
            all.iter().all(is_small) && all.windows(2).all(|pair| pair[0].end() == pair[1].offset)
        };
        let extents = extents.get(..count as usize).filter(is_sound).ok_or(io::ErrorKind::InvalidData)?;
        let mut parts = rest.splitn(2, |&byte| byte == 0);
        let path = OsString::from_vec(parts.next().unwrap_or_default().to_vec()).into();
        let mount = parts.next().and_then(|it| it.get(..size_of::<Mount>()));
        Ok((count > 0).then(|| Self {
            file,
            path,
            failed_size,
            synced_size,
            short_size,
            stamp,
            sure_from: 0,
            mount: mount.map(bytemuck::pod_read_unaligned).unwrap_or_default(),
            notice: bytes.get(NOTICE_POSITION..).unwrap_or_default().to_vec(),
            extents: extents.to_vec(),
        }))
    }

    /// Puts it at `place` for good, and returns the file for [`Ledger::save`].
    pub fn create(&self, place: &Path) -> io::Result<File> {
        let store = File::options().write(true).create(true).truncate(false).mode(0o600).open(place)?;
        let (path, mount) = (self.path.as_os_str().as_bytes(), bytemuck::bytes_of(&self.mount));
        replace_from(&store, 0, &[bytemuck::bytes_of(&self.sector()), path, &[0], mount].concat())?;
        sync_folder_of(place).map(|()| store)
    }

    /// What is saved outlives a kill. Only a sync of `store` makes it outlive the power.
    pub fn save(&self, store: &File) -> io::Result<()> {
        store.write_all_at(bytemuck::bytes_of(&self.sector()), 0)
    }

    /// Where the first byte is that may not be on the disk.
    pub fn first(&self) -> Extent {
        self.extents[0]
    }

    pub fn last(&self) -> Extent {
        self.extents[self.extents.len() - 1]
    }

    pub fn is_full(&self) -> bool {
        self.extents.len() == MOST_EXTENTS
    }

    /// Says that the places which it has now may not be exact, or may have been taken since.
    pub fn doubt(&mut self) {
        self.sure_from = self.sure_from.max(self.last().end());
    }

    /// Says which mount the file is open through, if that is known. Returns whether it may be a new one.
    pub fn note_mount(&mut self, id: Option<u64>) -> bool {
        let is_new = id != Some(self.mount.id);
        if is_new {
            self.mount = Mount { id: id.unwrap_or(0), from: self.last().end() };
        }
        is_new
    }

    /// The rest of the extent that has the byte at `offset`.
    pub fn find(&self, offset: u64) -> Option<Extent> {
        let extent = self.extents.iter().find(|it| (it.offset..it.end()).contains(&offset))?;
        Some(Extent {
            offset,
            position: extent.position + offset - extent.offset,
            length: extent.end() - offset,
        })
    }

    /// Says where the stream is from `extent.offset` on, and that no later part of it is anywhere.
    pub fn enter(&mut self, extent: Extent) {
        self.extents.retain(|it| it.offset < extent.offset);
        if let Some(last) = self.extents.last_mut() {
            assert!(extent.offset <= last.end(), "a ledger has no gaps");
            last.length = extent.offset - last.offset;
        }
        if extent.length > 0 || self.extents.is_empty() {
            self.extents.push(extent);
        }
        self.synced_size = self.synced_size.min(extent.position);
        self.short_size = 0;
    }

    /// The stream is on the disk up to `offset`. If the ledger ends before that, the file is taken to go on as it ends.
    pub fn forget_before(&mut self, offset: u64) {
        let last = self.last();
        match self.find(offset) {
            Some(rest) => {
                self.extents.retain(|it| it.end() > offset);
                self.extents[0] = rest;
            }
            None if offset >= last.end() => {
                self.extents =
                    vec![Extent { offset, position: last.position + (offset - last.offset), length: 0 }]
            }
            None => {}
        }
    }

    /// Drops what a file of this size cannot hold, before another writer puts something there.
    pub fn fit(&mut self, size: u64) {
        if let Some(&cut) = self.extents.iter().find(|it| it.end_position() > size) {
            self.enter(Extent { length: size.saturating_sub(cut.position), ..cut });
            self.short_size = if size > cut.position { size } else { 0 };
        }
        self.synced_size = self.synced_size.min(size);
        if size < self.failed_size {
            self.failed_size = 0;
        }
    }

    fn sector(&self) -> Sector {
        let mut extents = [Extent::zeroed(); MOST_EXTENTS];
        extents[..self.extents.len()].copy_from_slice(&self.extents);
        let Self { file, failed_size, synced_size, short_size, .. } = *self;
        let stamp = if self.first().offset < self.sure_from { 0 } else { self.stamp };
        let count = self.extents.len() as u32;
        Sector { file, failed_size, count, stamp, extents, synced_size, short_size, unused: 0 }
    }
}

/// Has the ledger at `place` keep the record of a notice, until the next one or the next client.
pub(super) fn keep_notice(place: &Path, record: &[u8]) -> io::Result<()> {
    replace_from(&File::options().write(true).open(place)?, NOTICE_POSITION as u64, record)
}

fn replace_from(store: &File, position: u64, bytes: &[u8]) -> io::Result<()> {
    store.write_all_at(bytes, position)?;
    store.set_len(position + bytes.len() as u64)?;
    store.sync_data()
}

/// Removes the ledger at `place` for good, if there is one.
pub(super) fn remove(place: &Path) -> io::Result<()> {
    match fs::remove_file(place) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| sync_folder_of(place)),
    }
}

fn sync_folder_of(place: &Path) -> io::Result<()> {
    File::open(place.parent().expect("a file is in a folder"))?.sync_all()
}
