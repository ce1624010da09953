//! The host's files by node. Whatever is done with a node first checks that the file is the version that it stands for.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::ffi::OsString;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use cap_std::fs::{Dir, File, FileExt, MetadataExt};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::ledger::{BLOCK_BYTES, Entry, Ledger};
use crate::nodes::{Nodes, TOP};
use crate::tree::Tree;
use crate::version::Version;
use crate::{Witness, error};

/// How often a read starts again because the file was moved or linked during it.
const READ_TRIES: usize = 16;
/// Each takes one of the client's descriptors.
const MOST_WATCHED: usize = 32;

/// A folder's names, each after its offset, in order. An offset is a hash of the name, so it means the same to the next
/// server, and while other names come and go.
type Listing = Arc<Vec<(u64, OsString)>>;

pub(crate) struct SharedFiles {
    pub tree: Tree,
    pub nodes: Nodes,
    pub ledger: Mutex<Ledger>,
    pub witness: Box<dyn Witness>,
    /// The large files whose cached bytes were checked lately. It is locked after the ledger.
    pub checked: Mutex<HashMap<u64, Instant>>,
    /// The last folder that was listed, by node and inode, since a long one is asked for in many pieces.
    listed: Mutex<((u64, u64), Listing)>,
    /// The folders that were used last, newest first, by node and inode. They are held open to tell a removal from a move.
    watched: Mutex<VecDeque<(u64, u64, Arc<Dir>)>>,
}

impl SharedFiles {
    pub fn new(tree: Tree, nodes: Nodes, ledger: Ledger, witness: Box<dyn Witness>) -> Self {
        Self {
            tree,
            nodes,
            ledger: Mutex::new(ledger),
            witness,
            checked: Mutex::default(),
            listed: Mutex::default(),
            watched: Mutex::default(),
        }
    }

    pub fn path(&self, node: u64) -> io::Result<PathBuf> {
        self.nodes.path(node, &self.tree)
    }

    /// A stale node makes Linux look its name up again. It cannot do so for a share by itself, which moves on instead.
    pub fn find(&self, node: u64) -> io::Result<(PathBuf, Version)> {
        let path = self.path(node)?;
        let version = self.version(&path, &self.tree.metadata(&path)?)?;
        let mut ledger = self.ledger.lock();
        if ledger.number(node) != version.number {
            if !is_single(&path, version) || ledger.may_be_open(node) {
                return Err(error(libc::ESTALE));
            }
            ledger.record(Entry::Replaced { node, version })?;
        }
        Ok((path, version))
    }

    /// Its path and its inode. A link is never a folder here. The guest follows links itself, in its own tree.
    pub fn find_folder(&self, node: u64) -> io::Result<(PathBuf, u64)> {
        if node == TOP {
            return Ok((PathBuf::new(), 0));
        }
        let path = self.path(node)?;
        let metadata = self.tree.metadata(&path)?;
        match self.version(&path, &metadata)? {
            version if version.number != node => Err(error(libc::ESTALE)),
            version if !version.is_folder() => Err(error(libc::ENOTDIR)),
            _ => {
                self.watch(node, &path, metadata.ino());
                Ok((path, metadata.ino()))
            }
        }
    }

    fn watch(&self, node: u64, path: &Path, inode: u64) {
        let mut watched = self.watched.lock();
        let known = watched.iter().position(|it| it.0 == node).and_then(|at| watched.remove(at));
        if let Some(known) = known.filter(|it| it.1 == inode) {
            return watched.push_front(known);
        }
        drop(watched);
        if let Some(folder) = self.tree.hold_folder(path) {
            let mut watched = self.watched.lock();
            watched.truncate(MOST_WATCHED - 1);
            watched.push_front((node, inode, Arc::new(folder)));
        }
    }

    /// Whether a folder is known to be gone for good, and not only moved, while its share is there.
    pub fn was_removed(&self, node: u64) -> bool {
        let folder = self.watched.lock().iter().find(|it| it.0 == node).map(|it| it.2.clone());
        let is_absent =
            |path: &Path| self.tree.metadata(path).err().map(|it| it.kind() == io::ErrorKind::NotFound);
        folder.is_some_and(|folder| folder.dir_metadata().is_ok_and(|it| it.nlink() == 0))
            && self.path(node).is_ok_and(|path| {
                is_absent(&path) == Some(true)
                    && is_absent(&PathBuf::from_iter(path.iter().take(1))).is_none()
            })
    }

    /// Opens the version that the node stands for, or one that equals it in all that the guest has been given.
    pub fn open_file(&self, node: u64) -> io::Result<(PathBuf, File, Version)> {
        let path = self.path(node)?;
        match Version::of(&path, &self.tree.metadata(&path)?) {
            version if version.is_file() => {}
            version => return Err(error(if version.number == node { libc::EINVAL } else { libc::ESTALE })),
        }
        let file = self.tree.open(&path)?;
        let version = self.version(&path, &file.metadata()?)?;
        let mut ledger = self.ledger.lock();
        match ledger.given(node) {
            Some(given) if given.version.number == version.number => return Ok((path, file, version)),
            None if version.number == node => {}
            Some(given)
                if ledger.is_whole()
                    && given.version.resembles(version)
                    && has_digests(&file, version, &given.digests)? => {}
            _ => return Err(error(libc::ESTALE)),
        }
        ledger.record(Entry::StandsFor { node, version })?;
        Ok((path, file, version))
    }

    /// Linux takes a short read for the end of the file. The version is checked last, so a change during the read shows.
    pub fn read_file(&self, node: u64, offset: u64, size: u32) -> io::Result<Vec<u8>> {
        for _ in 0..READ_TRIES {
            let (path, file, version) = self.open_file(node)?;
            let outcome = self.read_with_digests(node, &file, version, offset, size);
            let is_unchanged = self.version(&path, &file.metadata()?)? == version;
            let mut ledger = self.ledger.lock();
            if is_unchanged && ledger.number(node) == version.number {
                let (bytes, entries) = outcome?;
                return entries.into_iter().try_for_each(|entry| ledger.record(entry)).map(|()| bytes);
            }
        }
        Err(error(libc::ESTALE))
    }

    /// Also returns an entry for each block that the guest has had nothing of yet.
    fn read_with_digests(
        &self,
        node: u64,
        file: &File,
        version: Version,
        offset: u64,
        size: u32,
    ) -> io::Result<(Vec<u8>, Vec<Entry>)> {
        let (bytes, mut entries) = (read_up_to(file, version, offset, size.into())?, Vec::new());
        let blocks = offset / BLOCK_BYTES..(offset + bytes.len() as u64).div_ceil(BLOCK_BYTES);
        for block in blocks.filter(|_| !bytes.is_empty()) {
            if !self.ledger.lock().given(node).is_some_and(|given| given.digests.contains_key(&block)) {
                let is_at_hand = (offset, bytes.len() as u64) == (block * BLOCK_BYTES, BLOCK_BYTES)
                    || bytes.len() as u64 == version.bytes && version.bytes <= BLOCK_BYTES;
                let digest = match is_at_hand {
                    true => xxh3_64(&bytes),
                    false => xxh3_64(&read_up_to(file, version, block * BLOCK_BYTES, BLOCK_BYTES)?),
                };
                entries.push(Entry::Served { node, block, digest });
            }
        }
        Ok((bytes, entries))
    }

    pub fn list(&self, folder: &Path, identity: (u64, u64), is_anew: bool) -> io::Result<Listing> {
        let (listed, listing) = self.listed.lock().clone();
        if listed == identity && !is_anew {
            return Ok(listing);
        }
        let with_offset = |name: OsString| ((xxh3_64(name.as_bytes()) >> 1).max(3), name);
        let names = self.tree.names(folder)?;
        for mount in self.nodes.mounts_within(folder) {
            let step =
                mount.iter().nth(folder.iter().count()).filter(|step| !names.iter().any(|it| it == step));
            step.map_or(Ok(()), |step| self.check_no_mount_is_lost(&folder.join(step)))?;
        }
        self.ledger.lock().keep_only(folder, &names)?;
        let names = names.into_iter().map(with_offset);
        let mut listing = Vec::from_iter([(1, ".".into()), (2, "..".into())].into_iter().chain(names));
        listing.sort();
        let listing = Arc::new(listing);
        *self.listed.lock() = (identity, listing.clone());
        Ok(listing)
    }

    /// Tells of an error that is no true answer about the file, before the guest can have it.
    pub fn fault(&self, path: &Path, reason: io::Error) -> io::Error {
        self.witness.handle_failed_read(&self.tree.host_path(path), &reason);
        reason
    }
}

/// Whether it is a file that is a share by itself. The guest mounts its node, and keeps that one for good.
pub(crate) fn is_single(path: &Path, version: Version) -> bool {
    version.is_file() && path.iter().count() == 1
}

/// Whether a file's blocks have these digests.
pub(crate) fn has_digests(file: &File, version: Version, digests: &BTreeMap<u64, u64>) -> io::Result<bool> {
    for (&block, &digest) in digests {
        if xxh3_64(&read_up_to(file, version, block * BLOCK_BYTES, BLOCK_BYTES)?) != digest {
            return Ok(false);
        }
    }
    Ok(true)
}

fn read_up_to(file: &File, version: Version, offset: u64, most_bytes: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; version.bytes.saturating_sub(offset).min(most_bytes) as usize];
    file.read_exact_at(&mut bytes, offset).map(|()| bytes)
}
