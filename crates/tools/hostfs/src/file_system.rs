//! What each FUSE request means, and which of its errors the guest may have.
//!
//! Programs take an error for an end or an absence. So the witness is told of every error but three, which are true
//! answers: a name is not in its folder, the user has no right to it, or the guest has asked for nonsense.
//!
//! A node that has gone stale is no fault at first, since Linux then walks the whole path once more. It is one if the same
//! thread comes back to it, as from its working folder.

use std::ffi::{CStr, OsStr, OsString};
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::Path;
use std::time::Duration;

use cap_std::fs::FileExt;
use fuse_backend_rs::abi::fuse_abi::{Attr, stat64};
use fuse_backend_rs::api::filesystem::{
    Context, DirEntry, Entry, FileSystem, FsOptions, OpenOptions, ZeroCopyWriter,
};

use crate::error;
use crate::ledger::{self, Name, Refusal};
use crate::nodes::TOP;
use crate::shared_files::{SharedFiles, is_single};
use crate::tree::NOWHERE;
use crate::version::{Version, digest};

/// How long the guest may rely on a name or an attribute. Opening a file always asks.
pub(crate) const VALIDITY: Duration = Duration::from_secs(10);
/// What `stat` suggests as the size of a read.
const BLOCK_BYTES: u32 = 128 << 10;
const SECTOR_BYTES: u64 = 512;
/// A file's handle is the number of the request that opened it, and below that the generation of its node.
const GENERATION_BITS: u32 = 16;

/// One request that is being answered.
pub(crate) struct Request<'a> {
    pub files: &'a SharedFiles,
    /// The guest's own number for it, which is the same if it is repeated.
    pub unique: u64,
    /// The board's number for it. Unlike the guest's, those come in order.
    pub id: u64,
}

impl Request<'_> {
    fn fault(&self, node: u64, reason: io::Error) -> io::Error {
        self.files.fault(&self.files.path(node).unwrap_or_default(), reason)
    }

    /// The reply for a node that a thread's walk of a path could not get past.
    fn judge(&self, thread: &Context, node: u64, reason: io::Error) -> io::Error {
        match reason.raw_os_error() {
            Some(libc::EACCES | libc::EPERM) => return reason,
            Some(libc::ESTALE | libc::ENOENT | libc::ENOTDIR | libc::ELOOP) => {}
            _ => return self.fault(node, reason),
        }
        if self.was_refused(thread, node) {
            return self.fault(node, reason);
        }
        let path_digest = digest(&self.files.path(node).unwrap_or_default());
        let (thread, refusal) = (thread.pid as u32, Some(Refusal { request: self.unique, path_digest }));
        let outcome = self.files.ledger.lock().record(ledger::Entry::Refused { thread, refusal });
        outcome.map_or_else(|reason| self.fault(node, reason), |()| error(libc::ESTALE))
    }

    fn was_refused(&self, thread: &Context, node: u64) -> bool {
        let path_digest = digest(&self.files.path(node).unwrap_or_default());
        let refusal = self.files.ledger.lock().refusal(thread.pid as u32);
        refusal.is_some_and(|last| last.path_digest == path_digest && last.request != self.unique)
    }

    /// The thread's walk has ended in a true answer, so its next one starts afresh.
    fn conclude(&self, thread: &Context) -> io::Result<()> {
        let (thread, mut ledger) = (thread.pid as u32, self.files.ledger.lock());
        ledger
            .refusal(thread)
            .map_or(Ok(()), |_| ledger.record(ledger::Entry::Refused { thread, refusal: None }))
    }

    /// A walk asks for a file's attributes once, so the next such request is another walk's. An opening may still be this one's.
    fn note_inspection(&self, thread: &Context, path: &Path) -> io::Result<()> {
        let (thread, mut ledger) = (thread.pid as u32, self.files.ledger.lock());
        match ledger.refusal(thread) {
            Some(last) if last.request != Refusal::INSPECTED && last.path_digest == digest(path) => {
                let refusal = Some(Refusal { request: Refusal::INSPECTED, ..last });
                ledger.record(ledger::Entry::Refused { thread, refusal })
            }
            _ => Ok(()),
        }
    }

    /// `None` if it is not shown.
    fn entry(&self, path: &Path) -> io::Result<Option<Entry>> {
        let Some(metadata) = self.files.tree.find(path)? else { return Ok(None) };
        let version = self.files.version(path, &metadata)?;
        let inode = self.files.nodes.add(path, self.files.node_for_lookup(path, version)?)?;
        let (attr, attr_timeout) = self.attributes(inode, path, version);
        Ok(Some(Entry { inode, attr, attr_timeout, entry_timeout: VALIDITY, ..Entry::default() }))
    }

    /// Everything is root's, as the job is. The host checks the client's own rights when a file is opened. A share by itself
    /// may have another size at each opening, so the guest asks for that every time. It keeps its node, so its time of change
    /// tells its generations apart.
    fn attributes(&self, node: u64, path: &Path, version: Version) -> (stat64, Duration) {
        let Version { bytes: size, modified: (seconds, nanos), mode, .. } = version;
        let (seconds, mtimensec, blocks) = (seconds as u64, nanos as u32, size.div_ceil(SECTOR_BYTES));
        let times = Attr { atime: seconds, mtime: seconds, ctime: seconds, mtimensec, ..Attr::default() };
        let ctimensec = (self.files.ledger.lock().generation(node) % (1 << GENERATION_BITS)) as u32;
        let attr = Attr { ino: node, ctimensec, size, blocks, mode, nlink: 1, blksize: BLOCK_BYTES, ..times };
        (attr.into(), if is_single(path, version) { Duration::ZERO } else { VALIDITY })
    }

    /// A rollback may bring back a handle that was closed, after its node has moved on.
    fn check_handle(&self, node: u64, handle: u64) -> io::Result<()> {
        let is_current =
            (handle ^ self.files.ledger.lock().generation(node)).trailing_zeros() >= GENERATION_BITS;
        if is_current { Ok(()) } else { Err(self.fault(node, error(libc::ESTALE))) }
    }

    /// Linux has one size and one cache for a node, so such a handle would read the new version without asking.
    fn check_other_handles(&self, node: u64) -> io::Result<()> {
        let is_mixed = self.files.ledger.lock().has_outdated_handle(node, self.unique);
        if is_mixed { Err(self.fault(node, error(libc::ESTALE))) } else { Ok(()) }
    }

    /// Returns its generation.
    fn open_file(&self, node: u64) -> io::Result<u64> {
        // This lets a share by itself move on. Any failure shows again below.
        let move_on = || _ = self.files.find(node);
        move_on();
        self.files.check_cached_bytes(node)?;
        move_on();
        let (path, file, version) = self.files.open_file(node)?;
        // A file that is made as it is read, as in /proc, has no true size, and Linux would not even ask for its bytes.
        if version.bytes == 0
            && file.read_at(&mut [0], 0)? > 0
            && self.files.version(&path, &file.metadata()?)? == version
        {
            return Err(io::Error::other("it is longer than its size, so only a copy of it can be shared"));
        }
        let mut ledger = self.files.ledger.lock();
        if ledger.number(node) != version.number {
            return Err(error(libc::ESTALE));
        } else if is_single(&path, version) {
            ledger.record(ledger::Entry::Opened { handle: self.unique, node })?;
        }
        Ok(ledger.generation(node))
    }

    /// Its handle: its inode, with a digest of its names over the upper half.
    fn open_folder(&self, node: u64) -> io::Result<u64> {
        let (path, inode) = self.files.find_folder(node)?;
        if node == TOP {
            return Ok(inode);
        }
        self.files.tree.check_listable(&path)?;
        let names = self.files.tree.names(&path);
        let version = Version::of(&path, &self.files.tree.open(&path)?.metadata()?);
        let mut ledger = self.files.ledger.lock();
        if ledger.given(node).is_none() && version.number == node {
            ledger.record(ledger::Entry::StandsFor { node, version })?;
        }
        // Any failure to list it shows when it is read.
        Ok(names.map_or(0, |names| u64::from(digest_names(names.iter()))) << 32 | inode & u64::from(u32::MAX))
    }
}

impl FileSystem for Request<'_> {
    type Inode = u64;
    type Handle = u64;

    fn init(&self, _: FsOptions) -> io::Result<FsOptions> {
        let recorded = self.files.ledger.lock().record(ledger::Entry::Mounted);
        recorded.map_err(|reason| self.fault(TOP, reason))?;
        Ok(FsOptions::ASYNC_READ
            | FsOptions::MAX_PAGES
            | FsOptions::DO_READDIRPLUS
            | FsOptions::PARALLEL_DIROPS)
    }

    fn lookup(&self, thread: &Context, parent: u64, name: &CStr) -> io::Result<Entry> {
        let name = OsStr::from_bytes(name.to_bytes());
        if Path::new(name).file_name() != Some(name) {
            return Err(error(libc::EINVAL));
        }
        let find_folder = || match self.files.find_folder(parent) {
            Err(reason) if self.files.find(parent).is_ok_and(|(_, it)| !it.is_folder()) => Err(reason),
            // Linux asks twice in one walk for a name that it has cached, and a folder that was removed truly has none.
            Err(_) if self.was_refused(thread, parent) && self.files.was_removed(parent) => Err(self
                .conclude(thread)
                .map_or_else(|trouble| self.fault(parent, trouble), |()| error(libc::ENOENT))),
            found => found.map_err(|reason| self.judge(thread, parent, reason)),
        };
        let path = find_folder()?.0.join(name);
        let reason = match self.entry(&path) {
            Ok(Some(entry)) => {
                if entry.attr.st_mode & libc::S_IFMT == libc::S_IFDIR {
                    // This has it watched. Any failure shows when it is used.
                    let _ = self.files.find_folder(entry.inode);
                }
                return Ok(entry);
            }
            Ok(None) => error(libc::ENOENT),
            Err(reason) => reason,
        };
        let Some(libc::ENOENT | libc::EACCES | libc::ENAMETOOLONG) = reason.raw_os_error() else {
            return Err(self.files.fault(&path, reason));
        };
        // It may be the folder that has just gone.
        find_folder()?;
        if reason.raw_os_error() == Some(libc::ENOENT) {
            self.files.check_no_mount_is_lost(&path)?;
        }
        let noted = self.files.ledger.lock().note_absence(Name::of(&path));
        Err(noted
            .and_then(|()| self.conclude(thread))
            .map_or_else(|trouble| self.files.fault(&path, trouble), |()| reason))
    }

    /// What has been opened keeps the attributes that it had, as it would on the host. Linux does not always say that it
    /// asks for an open file, and asks in the middle of a read that reaches the end. A file that has grown says so, or its old
    /// end would pass for the true one.
    fn getattr(&self, thread: &Context, node: u64, handle: Option<u64>) -> io::Result<(stat64, Duration)> {
        if node == TOP {
            return Ok((plain_folder(TOP), VALIDITY));
        }
        self.check_other_handles(node)?;
        let found = self.files.find(node).or_else(|reason| {
            let ledger = self.files.ledger.lock();
            let (opened, is_whole) = (ledger.given(node).map(|given| given.version), ledger.is_whole());
            let may_be_open = ledger.may_be_open(node);
            drop(ledger);
            let is_gone = matches!(reason.raw_os_error(), Some(libc::ESTALE | libc::ENOENT | libc::EACCES));
            match self.files.path(node).ok().zip(opened) {
                Some((path, version)) if is_gone && (may_be_open || !is_single(&path, version)) => {
                    let bytes = version.bytes.max(self.files.size_in_place(node).unwrap_or(0));
                    Ok((path, Version { bytes, ..version }))
                }
                None if handle.is_none() && is_whole => {
                    let refusal = self.files.ledger.lock().refusal(thread.pid as u32);
                    if refusal.is_some_and(|it| it.request == Refusal::INSPECTED) {
                        self.conclude(thread).map_err(|trouble| self.fault(node, trouble))?;
                    }
                    Err(self.judge(thread, node, reason))
                }
                _ => Err(self.fault(node, reason)),
            }
        });
        let (path, version) = found?;
        handle.filter(|_| version.is_file()).map_or(Ok(()), |handle| self.check_handle(node, handle))?;
        if version.is_file() {
            self.note_inspection(thread, &path).map_err(|trouble| self.fault(node, trouble))?;
        }
        Ok(self.attributes(node, &path, version))
    }

    fn readlink(&self, thread: &Context, node: u64) -> io::Result<Vec<u8>> {
        let read = || {
            let (path, _) = self.files.find(node)?;
            let target = self.files.tree.link_target(&path)?;
            // A link is no end of a walk, which may be on its way back to another node that was refused.
            let refusal = self.files.ledger.lock().refusal(thread.pid as u32);
            if refusal.is_some_and(|it| it.path_digest == digest(&path)) {
                self.conclude(thread)?;
            }
            Ok((path, target))
        };
        let (path, (target, leads_out)) = read().map_err(|reason| self.judge(thread, node, reason))?;
        if leads_out {
            let on_host = target.strip_prefix(NOWHERE).unwrap_or(&target);
            self.files.witness.handle_link_leading_out(&self.files.tree.host_path(&path), on_host);
        }
        Ok(target.into_os_string().into_vec())
    }

    fn open(
        &self,
        thread: &Context,
        node: u64,
        flags: u32,
        _: u32,
    ) -> io::Result<(Option<u64>, OpenOptions, Option<u32>)> {
        if flags as i32 & libc::O_ACCMODE != libc::O_RDONLY {
            return Err(error(libc::EROFS));
        }
        self.check_other_handles(node)?;
        let opened = self.open_file(node).and_then(|generation| self.conclude(thread).map(|()| generation));
        let generation = opened.map_err(|reason| self.judge(thread, node, reason))?;
        // The guest may keep what it has cached of a node, unless that has stood for other bytes.
        let options = if generation == 0 { OpenOptions::KEEP_CACHE } else { OpenOptions::empty() };
        Ok((Some(self.unique << GENERATION_BITS | (generation % (1 << GENERATION_BITS))), options, None))
    }

    fn release(
        &self,
        _: &Context,
        node: u64,
        _: u32,
        handle: u64,
        _: bool,
        _: bool,
        _: Option<u64>,
    ) -> io::Result<()> {
        let closed = self.files.ledger.lock().release(handle >> GENERATION_BITS, self.id);
        closed.map_err(|reason| self.fault(node, reason))
    }

    fn read(
        &self,
        _: &Context,
        node: u64,
        handle: u64,
        reply: &mut dyn ZeroCopyWriter,
        size: u32,
        offset: u64,
        _: Option<u64>,
        _: u32,
    ) -> io::Result<usize> {
        if size as usize > reply.available_bytes() {
            return Err(error(libc::EINVAL));
        }
        let bytes = self.files.read_file(node, offset, size).map_err(|reason| self.fault(node, reason))?;
        self.check_handle(node, handle)?;
        reply.write_all(&bytes).map(|()| bytes.len())
    }

    fn opendir(&self, thread: &Context, node: u64, _: u32) -> io::Result<(Option<u64>, OpenOptions)> {
        let opened = self.open_folder(node).and_then(|inode| self.conclude(thread).map(|()| inode));
        Ok((Some(opened.map_err(|reason| self.judge(thread, node, reason))?), OpenOptions::empty()))
    }

    /// A listing goes on in another folder only if that has the names that this one was opened with. A copy may be unfinished.
    fn readdirplus(
        &self,
        _: &Context,
        node: u64,
        handle: u64,
        _: u32,
        after: u64,
        add: &mut dyn FnMut(DirEntry, Entry) -> io::Result<usize>,
    ) -> io::Result<()> {
        let list = || {
            let (folder, inode) = self.files.find_folder(node)?;
            let listing = self.files.list(&folder, (node, inode), after == 0)?;
            let is_a_copy = || {
                (handle >> 32) as u32
                    == digest_names(listing.iter().map(|it| &it.1).filter(|it| *it != "." && *it != ".."))
            };
            if handle == 0 || handle as u32 == inode as u32 || is_a_copy() {
                return Ok((folder, listing));
            }
            Err(error(libc::ESTALE))
        };
        let (folder, listing) = list().map_err(|reason| self.fault(node, reason))?;
        let is_mount = self.files.tree.mounts_in(&folder);
        for (offset, name) in &listing[listing.partition_point(|&(offset, _)| offset <= after)..] {
            // It has no node. Whoever wants more looks it up, and meets the error or the wait then.
            let only_name =
                Entry { attr: Attr { ino: *offset, ..Attr::default() }.into(), ..Entry::default() };
            let entry = if name == "." || name == ".." {
                Some(Entry { attr: plain_folder(node), ..Entry::default() })
            } else if is_mount(name) {
                Some(only_name)
            } else {
                self.entry(&folder.join(name)).unwrap_or(Some(only_name))
            };
            let Some(entry) = entry else { continue };
            let (ino, type_) = (entry.attr.st_ino, (entry.attr.st_mode & libc::S_IFMT) >> 12);
            if add(DirEntry { ino, offset: *offset, type_, name: name.as_bytes() }, entry)? == 0 {
                break;
            }
        }
        Ok(())
    }
}

/// It is the same in any order, and not zero for an empty folder.
fn digest_names<'a>(names: impl Iterator<Item = &'a OsString>) -> u32 {
    names.fold(1, |sum, name| sum.wrapping_add(digest(name.as_ref()) as u32))
}

fn plain_folder(node: u64) -> stat64 {
    Attr { ino: node, mode: libc::S_IFDIR | 0o555, nlink: 1, ..Attr::default() }.into()
}
