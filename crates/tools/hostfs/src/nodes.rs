//! The numbers by which the guest knows files, which FUSE calls nodes.
//!
//! A number is a hash of the path, and for anything but a folder also of its version. So every
//! server gives the same one, and a file that has changed is another node: the guest never reads a mixture of two versions.
//!
//! The way back, from a number to its path, is only a cache. It is kept in a file that is never synced, and if a number is
//! not there, every share is searched once.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Bound;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Once;

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::error;
use crate::tree::Tree;
use crate::version::{Version, digest, vary};

/// The top folder's number, which FUSE fixes. Zero means that there is no such file.
pub(crate) const TOP: u64 = 1;

pub(crate) struct Nodes {
    paths: Mutex<HashMap<u64, PathBuf>>,
    /// The nodes that earlier servers gave, by path.
    inherited: BTreeMap<PathBuf, Vec<u64>>,
    /// The paths at which the guest has found a file system mounted.
    mounts: Mutex<BTreeSet<PathBuf>>,
    /// For each node: a zero, its number and a checksum in hexadecimal, and its path.
    log: File,
    search: Once,
}

impl Nodes {
    pub fn open(log: &Path) -> io::Result<Self> {
        let (mut log, mut bytes) =
            (File::options().read(true).append(true).create(true).open(log)?, Vec::new());
        log.read_to_end(&mut bytes)?;
        let paths: HashMap<_, _> =
            bytes.split(|&byte| byte == 0).filter_map(decode).chain([(TOP, PathBuf::new())]).collect();
        let mut inherited = BTreeMap::<_, Vec<_>>::new();
        paths.iter().for_each(|(&node, path)| inherited.entry(path.clone()).or_default().push(node));
        let mounts = paths.iter().filter(|&(&node, path)| node == mount_mark(path));
        let mounts = Mutex::new(mounts.map(|(_, path)| path.clone()).collect());
        Ok(Self { paths: Mutex::new(paths), inherited, mounts, log, search: Once::new() })
    }

    /// Numbers a file that the guest is about to hear of. Of two paths with one hash, the second is refused.
    pub fn add(&self, path: &Path, node: u64) -> io::Result<u64> {
        let mut paths = self.paths.lock();
        let known = paths.entry(node).or_insert_with(|| {
            // A log that cannot be written costs the next server a search.
            let _ = (&self.log).write_all(&encode(node, path));
            path.to_owned()
        });
        if known == path { Ok(node) } else { Err(error(libc::EOVERFLOW)) }
    }

    pub fn path(&self, node: u64, tree: &Tree) -> io::Result<PathBuf> {
        let known = || self.paths.lock().get(&node).cloned();
        let after_search = || {
            self.search.call_once(|| self.add_all(tree));
            known()
        };
        known().or_else(after_search).ok_or(error(libc::ESTALE))
    }

    /// This is kept here, since a crash of the machine costs both its mounts and the ledger.
    pub fn note_mount(&self, path: &Path) -> io::Result<()> {
        self.mounts.lock().insert(path.to_owned());
        self.add(path, mount_mark(path)).map(drop)
    }

    /// Whether the guest has ever found a file system mounted there.
    pub fn was_mount(&self, path: &Path) -> bool {
        self.mounts.lock().contains(path)
    }

    /// The paths at or below a folder where it has.
    pub fn mounts_within(&self, folder: &Path) -> Vec<PathBuf> {
        let mounts = self.mounts.lock();
        let later = mounts.range::<Path, _>((Bound::Included(folder), Bound::Unbounded));
        later.take_while(|path| path.starts_with(folder)).cloned().collect()
    }

    /// The known paths below a folder.
    pub fn below(&self, folder: &Path) -> HashSet<PathBuf> {
        self.paths
            .lock()
            .values()
            .filter(|path| path.starts_with(folder) && *path != folder)
            .cloned()
            .collect()
    }

    /// The paths below a folder that earlier servers told the guest of, each with all its nodes.
    pub fn inherited_below(&self, folder: &Path) -> impl Iterator<Item = (&PathBuf, &Vec<u64>)> {
        let later = self.inherited.range::<Path, _>((Bound::Excluded(folder), Bound::Unbounded));
        later.take_while(move |(path, _)| path.starts_with(folder))
    }

    fn add_all(&self, tree: &Tree) {
        let mut folders = vec![PathBuf::new()];
        while let Some(folder) = folders.pop() {
            for path in tree.names(&folder).into_iter().flatten().map(|name| folder.join(name)) {
                let Ok(metadata) = tree.metadata(&path) else { continue };
                let _ = self.add(&path, Version::of(&path, &metadata).number);
                folders.extend(metadata.is_dir().then_some(path));
            }
        }
    }
}

/// A second number of a mount point's, which the guest is never given.
fn mount_mark(path: &Path) -> u64 {
    vary(digest(path), TOP)
}

/// A record has a checksum, since a loss of power may leave part of one.
fn encode(node: u64, path: &Path) -> Vec<u8> {
    let path = path.as_os_str().as_bytes();
    [format!("\0{node:016x}{:016x}", xxh3_64_with_seed(path, node)).as_bytes(), path].concat()
}

fn decode(record: &[u8]) -> Option<(u64, PathBuf)> {
    let node = u64::from_str_radix(str::from_utf8(record.get(..16)?).ok()?, 16).ok()?;
    let path = Path::new(OsStr::from_bytes(record.get(32..)?));
    (encode(node, path)[1..] == *record).then(|| (node, path.to_owned()))
}
