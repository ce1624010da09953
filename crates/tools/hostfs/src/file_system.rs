//! What each FUSE request means. Any that names a node first checks that the file is still the one that had that number.

use std::ffi::{CStr, OsStr, OsString};
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use cap_std::fs::{File, FileExt, Metadata, MetadataExt};
use fuse_backend_rs::abi::fuse_abi::{Attr, stat64};
use fuse_backend_rs::api::filesystem::{
    Context, DirEntry, Entry, FileSystem, FsOptions, OpenOptions, ZeroCopyWriter,
};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::nodes::{Nodes, TOP, number};
use crate::tree::Tree;
use crate::{Witness, error};

/// How long the guest may rely on a name or an attribute. Opening a file always asks.
const VALIDITY: Duration = Duration::from_secs(10);
/// What `stat` suggests as the size of a read.
const BLOCK_BYTES: u32 = 128 << 10;
const SECTOR_BYTES: u64 = 512;

/// A folder's names, each after its offset, in order. An offset is a hash of the name, so it means the same to the next
/// server, and while other names come and go.
type Listing = Arc<Vec<(u64, OsString)>>;

pub(crate) struct SharedFiles {
    tree: Tree,
    nodes: Nodes,
    /// The last folder that was listed, since a long one is asked for in many pieces.
    listed: Mutex<(u64, Listing)>,
    witness: Box<dyn Witness>,
}

impl SharedFiles {
    pub fn new(tree: Tree, nodes: Nodes, witness: Box<dyn Witness>) -> Self {
        Self { tree, nodes, listed: Mutex::default(), witness }
    }

    fn find(&self, node: u64) -> io::Result<(PathBuf, Metadata)> {
        let path = self.nodes.path(node, &self.tree)?;
        let metadata = check_version(node, &path, self.tree.metadata(&path))?;
        Ok((path, metadata))
    }

    /// A link is never a folder here. The guest follows links itself, in its own tree.
    fn find_folder(&self, node: u64) -> io::Result<PathBuf> {
        if node == TOP {
            return Ok(PathBuf::new());
        }
        let (path, metadata) = self.find(node)?;
        if metadata.is_dir() { Ok(path) } else { Err(error(libc::ENOTDIR)) }
    }

    fn open_file(&self, node: u64) -> io::Result<(PathBuf, File)> {
        let (path, metadata) = self.find(node)?;
        let file = if metadata.is_file() { self.tree.open(&path)? } else { return Err(error(libc::EINVAL)) };
        Ok((path, file))
    }

    /// Linux takes a short read for the end of the file. The version is checked last, so a change during the read shows.
    fn read_file(&self, node: u64, offset: u64, size: u32) -> io::Result<Vec<u8>> {
        let (path, file) = self.open_file(node)?;
        let mut bytes = vec![0; file.metadata()?.len().saturating_sub(offset).min(size.into()) as usize];
        let outcome = file.read_exact_at(&mut bytes, offset);
        check_version(node, &path, file.metadata())?;
        outcome.map(|()| bytes)
    }

    fn report(&self, node: u64, reason: &io::Error) {
        let path = self.nodes.path(node, &self.tree).unwrap_or_default();
        self.witness.handle_failed_read(&self.tree.host_path(&path), reason);
    }

    fn entry(&self, path: &Path) -> io::Result<Entry> {
        let metadata = self.tree.metadata(path)?;
        let inode = self.nodes.add(path, &metadata)?;
        let attr = attributes(inode, &metadata);
        Ok(Entry { inode, attr, attr_timeout: VALIDITY, entry_timeout: VALIDITY, ..Entry::default() })
    }

    fn list(&self, node: u64, folder: &Path, is_anew: bool) -> io::Result<Listing> {
        let (listed, listing) = self.listed.lock().clone();
        if listed == node && !is_anew {
            return Ok(listing);
        }
        let with_offset = |name: OsString| ((xxh3_64(name.as_bytes()) >> 1).max(3), name);
        let names = self.tree.names(folder)?.into_iter().map(with_offset);
        let mut listing = Vec::from_iter([(1, ".".into()), (2, "..".into())].into_iter().chain(names));
        listing.sort();
        let listing = Arc::new(listing);
        *self.listed.lock() = (node, listing.clone());
        Ok(listing)
    }
}

impl FileSystem for SharedFiles {
    type Inode = u64;
    type Handle = u64;

    fn init(&self, _: FsOptions) -> io::Result<FsOptions> {
        Ok(FsOptions::ASYNC_READ
            | FsOptions::MAX_PAGES
            | FsOptions::DO_READDIRPLUS
            | FsOptions::PARALLEL_DIROPS)
    }

    fn lookup(&self, _: &Context, parent: u64, name: &CStr) -> io::Result<Entry> {
        let name = OsStr::from_bytes(name.to_bytes());
        if Path::new(name).file_name() != Some(name) {
            return Err(error(libc::EINVAL));
        }
        self.entry(&self.find_folder(parent)?.join(name))
    }

    /// With a handle, this is part of a read that reaches the end of the file.
    fn getattr(&self, _: &Context, node: u64, handle: Option<u64>) -> io::Result<(stat64, Duration)> {
        if node == TOP {
            return Ok((plain_folder(TOP), VALIDITY));
        }
        let found =
            self.find(node).inspect_err(|reason| handle.iter().for_each(|_| self.report(node, reason)));
        Ok((attributes(node, &found?.1), VALIDITY))
    }

    fn readlink(&self, _: &Context, node: u64) -> io::Result<Vec<u8>> {
        let (path, _) = self.find(node)?;
        let (target, leads_out) = self.tree.link_target(&path)?;
        if leads_out {
            self.witness.handle_link_leading_out(&self.tree.host_path(&path), &target);
        }
        Ok(target.into_os_string().into_vec())
    }

    /// A node's content never changes, so the guest may keep what it has cached.
    fn open(
        &self,
        _: &Context,
        node: u64,
        flags: u32,
        _: u32,
    ) -> io::Result<(Option<u64>, OpenOptions, Option<u32>)> {
        if flags as i32 & libc::O_ACCMODE != libc::O_RDONLY {
            return Err(error(libc::EROFS));
        }
        self.open_file(node).map(|_| (None, OpenOptions::KEEP_CACHE, None))
    }

    fn read(
        &self,
        _: &Context,
        node: u64,
        _: u64,
        reply: &mut dyn ZeroCopyWriter,
        size: u32,
        offset: u64,
        _: Option<u64>,
        _: u32,
    ) -> io::Result<usize> {
        if size as usize > reply.available_bytes() {
            return Err(error(libc::EINVAL));
        }
        let bytes = self.read_file(node, offset, size).inspect_err(|reason| self.report(node, reason))?;
        reply.write_all(&bytes).map(|()| bytes.len())
    }

    fn readdirplus(
        &self,
        _: &Context,
        node: u64,
        _: u64,
        _: u32,
        after: u64,
        add: &mut dyn FnMut(DirEntry, Entry) -> io::Result<usize>,
    ) -> io::Result<()> {
        let folder = self.find_folder(node)?;
        let listing = self.list(node, &folder, after == 0)?;
        for (offset, name) in &listing[listing.partition_point(|&(offset, _)| offset <= after)..] {
            let is_dots = name == "." || name == "..";
            let dots = Entry { attr: plain_folder(node), ..Entry::default() };
            let entry = match if is_dots { Ok(dots) } else { self.entry(&folder.join(name)) } {
                Err(reason) if reason.kind() == io::ErrorKind::NotFound => continue,
                entry => entry?,
            };
            let (ino, type_) = (entry.attr.st_ino, (entry.attr.st_mode & libc::S_IFMT) >> 12);
            if add(DirEntry { ino, offset: *offset, type_, name: name.as_bytes() }, entry)? == 0 {
                break;
            }
        }
        Ok(())
    }
}

/// A stale node makes Linux look its name up again.
fn check_version(node: u64, path: &Path, metadata: io::Result<Metadata>) -> io::Result<Metadata> {
    metadata.and_then(|it| if number(path, &it) == node { Ok(it) } else { Err(error(libc::ESTALE)) })
}

/// Everything is root's, as the job is. The host checks the client's own rights when a file is opened.
fn attributes(node: u64, metadata: &Metadata) -> stat64 {
    let (size, seconds, nanos) = (metadata.len(), metadata.mtime() as u64, metadata.mtime_nsec() as u32);
    let times = Attr { atime: seconds, mtime: seconds, ctime: seconds, ..Attr::default() };
    let (blocks, mode) = (size.div_ceil(SECTOR_BYTES), metadata.mode());
    Attr { ino: node, size, blocks, mode, mtimensec: nanos, nlink: 1, blksize: BLOCK_BYTES, ..times }.into()
}

fn plain_folder(node: u64) -> stat64 {
    Attr { ino: node, mode: libc::S_IFDIR | 0o555, nlink: 1, ..Attr::default() }.into()
}
