//! The `--out` folder, written on the word of a guest that may be hostile.
//!
//! Nothing outside the folder is ever touched. A name is walked one plain component at a time from the folder's
//! own descriptor, and no link is followed, whether the guest made it or it was there before. A file is made
//! anew rather than truncated, and one with a second hard link is refused, since that link may be outside.
//!
//! Each file and folder is synced when it is closed, and the guest closes a folder after its contents.

use std::ffi::OsStr;
use std::fs::{self, File, Permissions};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, FileType, Mode, OFlags, mkdirat, openat, statat, symlinkat, unlinkat};
use rustix::io::Errno;

use crate::JobError;
use crate::record::{Kind, Record};

/// `NONBLOCK`, so that a named pipe in the way is an error and not a hang.
const CAREFULLY: OFlags = OFlags::NOFOLLOW.union(OFlags::NONBLOCK).union(OFlags::CLOEXEC);

pub(crate) struct Results {
    path: PathBuf,
    folder: File,
}

impl Results {
    /// Makes the folder if it is missing, and checks that it can be written.
    pub(crate) fn open(path: &Path) -> Result<Self, JobError> {
        let open = || {
            create_synced(path)?;
            // Asking is not enough: root is told yes even where nothing can be made, as in /proc.
            let probe = path.join(format!(".spanvm-{}", std::process::id()));
            File::create_new(&probe)?;
            fs::remove_file(probe)?;
            File::open(path)
        };
        Ok(Self { path: path.to_owned(), folder: open().map_err(JobError::output(path))? })
    }

    pub(crate) fn apply(&self, record: &Record) -> Result<(), JobError> {
        if record.kind == Kind::Close && record.name.is_empty() {
            return self.folder.sync_all().map_err(JobError::output(&self.path));
        }
        let (parents, leaf) = split(record.name)?;
        self.walk(&parents).and_then(|parent| Entry { parent, leaf }.apply(record)).map_err(|source| {
            JobError::Output { path: self.path.join(record.name.escape_ascii().to_string()), source }
        })
    }

    /// Syncs the entry that `record` is about to add to, and the folders above it. All else has been closed.
    pub(crate) fn sync_before(&self, record: &Record) -> Result<(), JobError> {
        if record.name.is_empty() {
            return self.folder.sync_all().map_err(JobError::output(&self.path));
        }
        let (parents, leaf) = split(record.name)?;
        let sync = || {
            if matches!(record.kind, Kind::Data | Kind::Close) {
                Entry { parent: self.walk(&parents)?, leaf }.sync()?;
            }
            (0..=parents.len()).try_for_each(|depth| File::from(self.walk(&parents[..depth])?).sync_all())
        };
        sync().map_err(JobError::output(&self.path))
    }

    fn walk(&self, parents: &[&OsStr]) -> io::Result<OwnedFd> {
        parents.iter().try_fold(self.folder.try_clone()?.into(), |folder: OwnedFd, &name| {
            Ok(openat(folder, name, OFlags::DIRECTORY | CAREFULLY, Mode::empty())?)
        })
    }
}

/// The folders in a result's name, and its last part.
fn split(name: &[u8]) -> Result<(Vec<&OsStr>, &OsStr), JobError> {
    let mut parents: Vec<_> = name.split(|&byte| byte == b'/').map(OsStr::from_bytes).collect();
    if parents.iter().any(|part| matches!(part.as_bytes(), b"" | b"." | b"..")) {
        return Err(JobError::Protocol("a result whose name leaves its folder"));
    }
    let leaf = parents.pop().expect("a split yields at least one part");
    Ok((parents, leaf))
}

/// Like `create_dir_all`, and the new folders survive a loss of power.
fn create_synced(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_synced(parent)?;
    fs::create_dir_all(path)?;
    File::open(parent)?.sync_all()
}

/// A name in a folder that is known to be inside the results.
struct Entry<'a> {
    parent: OwnedFd,
    leaf: &'a OsStr,
}

impl Entry<'_> {
    fn apply(&self, record: &Record) -> io::Result<()> {
        match record.kind {
            Kind::Folder => self.make_folder(),
            Kind::File => self.make_file(),
            Kind::Link => self.make_link(record.data),
            Kind::Data => self.write(record.number, record.data),
            Kind::Close => self.close(record.mode),
            kind => unreachable!("{kind:?} is not about a result"),
        }
    }

    fn make_folder(&self) -> io::Result<()> {
        let present = statat(&self.parent, self.leaf, AtFlags::SYMLINK_NOFOLLOW);
        if present.is_ok_and(|stat| FileType::from_raw_mode(stat.st_mode).is_dir()) {
            return Ok(());
        }
        self.remove()?;
        Ok(mkdirat(&self.parent, self.leaf, Mode::RWXU)?)
    }

    fn make_file(&self) -> io::Result<()> {
        self.remove()?;
        self.open(OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL).map(drop)
    }

    fn make_link(&self, target: &[u8]) -> io::Result<()> {
        self.remove()?;
        Ok(symlinkat(OsStr::from_bytes(target), &self.parent, self.leaf)?)
    }

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let file = self.open(OFlags::WRONLY)?;
        if offset > file.metadata()?.len() {
            return Err(io::Error::other("it is shorter than what was written to it"));
        }
        file.write_all_at(data, offset)
    }

    /// The guest is root and the user is not: set-id bits go, and the user keeps the use of the result.
    fn close(&self, mode: u32) -> io::Result<()> {
        let file = self.open(OFlags::RDONLY)?;
        let usable = if file.metadata()?.is_dir() { 0o700 } else { 0o400 };
        file.set_permissions(Permissions::from_mode(mode & 0o777 | usable))?;
        file.sync_all()
    }

    fn sync(&self) -> io::Result<()> {
        self.open(OFlags::RDONLY)?.sync_all()
    }

    fn open(&self, flags: OFlags) -> io::Result<File> {
        let file = File::from(openat(&self.parent, self.leaf, flags | CAREFULLY, Mode::RUSR | Mode::WUSR)?);
        let metadata = file.metadata()?;
        if metadata.is_dir() || metadata.is_file() && metadata.nlink() == 1 {
            Ok(file)
        } else {
            Err(io::Error::other("it is not a plain file with one name"))
        }
    }

    fn remove(&self) -> io::Result<()> {
        match unlinkat(&self.parent, self.leaf, AtFlags::empty()) {
            Ok(()) | Err(Errno::NOENT) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }
}
