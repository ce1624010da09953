//! Which node a path has now, where its metadata alone does not say.
//!
//! A node stands only for what equals all that the guest has had of it. Two things can break that with no change of a version.
//! Another folder can take a folder's path. And a file's bytes can change and leave its times: within one tick of the file
//! system's clock, or through a mapping whose pages are dirty already. Either way the path then gets another node.

use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use cap_std::fs::{File, Metadata, MetadataExt};

use crate::error;
use crate::file_system::VALIDITY;
use crate::ledger::{Entry, Folder, Name, Shown};
use crate::nodes::TOP;
use crate::shared_files::{SharedFiles, has_digests};
use crate::version::{Version, digest, identity_of, vary};

/// For so long after a change, a file's times are not relied on. Linux writes a dirty page back within a minute, and the
/// next store then moves them. The rest is for a file server's clock.
const UNSETTLED: Duration = Duration::from_secs(600);
/// A file of which the guest has had more blocks is checked only as often as its attributes are.
const BLOCKS_CHECKED_EVERY_TIME: usize = 8;
/// The ticks of a file system's clock, if its times have fractions of a second, and if they have none.
const FINE_TICK: Duration = Duration::from_millis(20);
const COARSE_TICK: Duration = Duration::from_secs(2);
/// About how fast a file is checked. Settling a smaller one than takes a tick would gain nothing.
const CHECKED_BYTES_PER_S: f64 = 4e8;
/// These may never write a page back: tmpfs, ramfs, hugetlbfs, and an overlay, which may lie on one of them.
const KEPT_IN_MEMORY: [u32; 4] = [0x0102_1994, 0x8584_58f6, 0x9584_58f6, 0x794c_7630];

impl SharedFiles {
    /// The version at a path, with the node that a lookup gives.
    pub fn version(&self, path: &Path, metadata: &Metadata) -> io::Result<Version> {
        let version = Version::of(path, metadata);
        let number = match version.is_folder() {
            true => self.node_of_folder(path, version.number, identity_of(metadata))?,
            false => self.ledger.lock().successor(version.number),
        };
        Ok(Version { number, ..version })
    }

    /// The node that a lookup gives. A file that has only been moved, linked or copied keeps the one that it had.
    pub fn node_for_lookup(&self, path: &Path, version: Version) -> io::Result<u64> {
        let (name, likeness) = (Name::of(path), self.likeness(path, version)?);
        let last =
            self.ledger.lock().shown(name).filter(|last| last.likeness == likeness).map(|last| last.node);
        if let Some(node) = last
            && self.can_stand_for(node, version)?
        {
            return Ok(node);
        }
        let shown = Some(Shown { node: version.number, likeness });
        self.ledger.lock().record(Entry::Shown { name, shown }).map(|()| version.number)
    }

    fn can_stand_for(&self, node: u64, version: Version) -> io::Result<bool> {
        let mut ledger = self.ledger.lock();
        if ledger.number(node) == version.number {
            return Ok(true);
        } else if version.is_folder() || !ledger.is_whole() {
            return Ok(false);
        } else if ledger.given(node).is_none() || !version.is_file() {
            return ledger.record(Entry::StandsFor { node, version }).map(|()| true);
        }
        drop(ledger);
        Ok(self.open_file(node).is_ok())
    }

    /// A digest of all that the guest can learn of a name without opening it.
    fn likeness(&self, path: &Path, version: Version) -> io::Result<u64> {
        let Version { bytes, modified: (seconds, nanos), mode, .. } = version;
        Ok(match () {
            _ if version.is_folder() => 0,
            _ if version.is_file() => {
                [seconds as u64, nanos as u64, mode.into()].into_iter().fold(bytes, vary)
            }
            _ => digest(&self.tree.own_target(path)?),
        })
    }

    /// A share's top has one node for good, so another folder takes its place only at the user's word. So does the bare
    /// folder that a file system leaves where the guest has found it mounted.
    fn node_of_folder(&self, path: &Path, first: u64, identity: u64) -> io::Result<u64> {
        let was_mount = self.nodes.was_mount(path);
        let known = self.ledger.lock().folders(first).to_vec();
        let lacks_mount = |parent| {
            was_mount
                && known.last().is_none_or(|last| last.parent == parent)
                && !self.tree.is_mount(path)
                && !self.witness.passes_errors()
        };
        if let Some(folder) = known.iter().rfind(|it| it.identity == identity)
            && (known.last().is_some_and(|last| last.node == folder.node) || !lacks_mount(folder.parent))
        {
            return Ok(folder.node);
        }
        let parent = match path.parent().filter(|it| !it.as_os_str().is_empty()) {
            Some(above) => self.version(above, &self.tree.metadata(above)?)?.number,
            None => TOP,
        };
        let node = match known.last() {
            None if self.has_all_that_was_inherited(path) => first,
            _ if parent == TOP && self.witness.passes_errors() => first,
            Some(last) if last.parent == parent && self.has_all_that_was_given(path) => last.node,
            _ if parent == TOP || lacks_mount(parent) => return Err(error(libc::ESTALE)),
            _ => vary(first, identity),
        };
        if known.is_empty() {
            self.note_inherited(path)?;
        }
        self.ledger.lock().record(Entry::Folder { first, folder: Folder { node, identity, parent } })?;
        if self.tree.is_mount(path) {
            self.nodes.note_mount(path)?;
        }
        Ok(node)
    }

    /// Fails if the guest has found a file system at or below a path that is missing now. An automounter removes its mount points, and
    /// that must not pass for a folder that the user has removed.
    pub fn check_no_mount_is_lost(&self, missing: &Path) -> io::Result<()> {
        match self.nodes.mounts_within(missing).first() {
            Some(mount) if !self.witness.passes_errors() => Err(self.fault(mount, error(libc::ENOENT))),
            _ => Ok(()),
        }
    }

    /// Whether a folder has every name that the guest last found below it, and the bytes and links that it has had.
    fn has_all_that_was_given(&self, folder: &Path) -> bool {
        self.nodes.below(folder).into_iter().all(|path| {
            let Some(Shown { node, likeness }) = self.ledger.lock().shown(Name::of(&path)) else {
                return true;
            };
            let was_opened = self.ledger.lock().given(node).is_some_and(|it| it.version.is_file());
            self.tree.metadata(&path).is_ok_and(|metadata| match Version::of(&path, &metadata) {
                _ if was_opened => self.open_file(node).is_ok(),
                version => version.is_file() || self.likeness(&path, version).is_ok_and(|it| it == likeness),
            })
        })
    }

    /// The same for a folder that the ledger does not know, because it was lost or is of format version 1 or 2. It has no record of
    /// the names that have gone. So they may be missing only from the very same folder, which a file that is untouched shows.
    fn has_all_that_was_inherited(&self, folder: &Path) -> bool {
        let mut has_all = true;
        for (path, nodes) in self.nodes.inherited_below(folder) {
            let Ok(version) = self.tree.metadata(path).map(|it| Version::of(path, &it)) else {
                has_all = false;
                continue;
            };
            if !version.is_folder() && nodes.contains(&version.number) {
                return true;
            }
            let was_opened =
                |&&node: &&u64| self.ledger.lock().given(node).is_some_and(|it| it.version.is_file());
            let opened = Vec::from_iter(nodes.iter().filter(was_opened));
            has_all =
                has_all && (opened.is_empty() || opened.iter().any(|&&node| self.open_file(node).is_ok()));
        }
        has_all
    }

    /// Records the inherited names that such a folder has, so that the next one in its place must have them too.
    fn note_inherited(&self, folder: &Path) -> io::Result<()> {
        for (path, nodes) in self.nodes.inherited_below(folder) {
            let name = Name::of(path);
            if self.ledger.lock().shown(name).is_none()
                && let Ok(version) = self.tree.metadata(path).map(|it| Version::of(path, &it))
                && let Ok(likeness) = self.likeness(path, version)
            {
                let mut ledger = self.ledger.lock();
                let node = nodes.iter().copied().find(|&node| ledger.number(node) == version.number);
                let shown = Some(Shown { node: node.unwrap_or(version.number), likeness });
                ledger.record(Entry::Shown { name, shown })?;
            }
        }
        Ok(())
    }

    /// To be called as a file is opened. If the bytes that the guest may have cached are no longer the host's, its node goes stale.
    pub fn check_cached_bytes(&self, node: u64) -> io::Result<()> {
        let (now, (_, file, version)) = (SystemTime::now(), self.open_file(node)?);
        let (metadata, mut checked) = (file.metadata()?, self.checked.lock());
        checked.retain(|_, at| at.elapsed() < VALIDITY);
        let was_checked = checked.contains_key(&node);
        drop(checked);
        if was_checked || self.ledger.lock().given(node).is_none_or(|given| given.is_settled) {
            return Ok(());
        }
        let changed = UNIX_EPOCH + Duration::from_secs(metadata.ctime().max(0) as u64);
        let is_settled =
            now.duration_since(changed).is_ok_and(|age| age > UNSETTLED) || settle(&file, &metadata);
        // No lock is held while the file is read, so other requests go on.
        let digests = self.ledger.lock().given(node).map(|given| given.digests.clone()).unwrap_or_default();
        let (is_intact, mut ledger) = (has_digests(&file, version, &digests)?, self.ledger.lock());
        let Some(given) = ledger.given(node).filter(|given| given.version == version) else { return Ok(()) };
        if !is_intact {
            return ledger.record(Entry::Outdated { number: version.number });
        }
        self.checked
            .lock()
            .extend((digests.len() > BLOCKS_CHECKED_EVERY_TIME).then(|| (node, Instant::now())));
        let identity = identity_of(&metadata);
        let is_news = is_settled || given.identity != Some(identity);
        if is_news { ledger.record(Entry::Checked { node, identity, is_settled }) } else { Ok(()) }
    }

    /// The size that a file which the guest has opened has now, unless another is known to have taken its path.
    pub fn size_in_place(&self, node: u64) -> Option<u64> {
        let metadata = self.tree.metadata(&self.path(node).ok()?).ok()?;
        let identity = self.ledger.lock().given(node)?.identity;
        identity.is_none_or(|it| it == identity_of(&metadata)).then_some(metadata.len())
    }
}

/// Sees to it that any later change of a file moves its times, and says whether it has. Once the tick of its last change is over, a new
/// write does, and so does the first store to a new mapping. One that is under way has moved them already.
fn settle(file: &File, metadata: &Metadata) -> bool {
    let tick = if metadata.ctime_nsec() == 0 { COARSE_TICK } else { FINE_TICK };
    let is_written_back =
        || rustix::fs::fstatfs(file).is_ok_and(|it| !KEPT_IN_MEMORY.contains(&(it.f_type as u32)));
    if metadata.len() as f64 / CHECKED_BYTES_PER_S < tick.as_secs_f64() || !is_written_back() {
        return false;
    }
    std::thread::sleep(tick);
    has_no_writer(file)
}

/// Linux leases a file for reading only while nobody has it open or mapped for writing. It refuses another user's file too, and
/// a file server may refuse any.
fn has_no_writer(file: &File) -> bool {
    const F_SETSIG: i32 = 10;
    #[allow(unsafe_code)]
    // SAFETY: the descriptor is open, and these commands take an integer.
    let set = |command, value: i32| unsafe { libc::fcntl(file.as_raw_fd(), command, value) } == 0;
    // A writer that comes before the lease is given back raises a signal, which must be one that is ignored.
    set(F_SETSIG, libc::SIGURG)
        && set(libc::F_SETLEASE, libc::F_RDLCK)
        && set(libc::F_SETLEASE, libc::F_UNLCK)
}
