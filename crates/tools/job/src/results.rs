//! The `--out` folder, written on the word of a guest that may be hostile.
//!
//! Nothing outside the folder is ever touched. A name is walked one plain component at a time from the folder's
//! own descriptor, and no link is followed, whether the guest made it or it was there before. A file is made
//! anew rather than truncated, and one with a second hard link is refused, since that link may be outside.
//!
//! Nor can a result mislead spanvm later: no link is made that leaves the folder, and [`Reserved`] names are kept.
//!
//! A file is written under a hidden name, and takes its own only once it is whole and synced. The guest closes a
//! folder after its contents, and the folder is synced then.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Permissions};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{self, Path, PathBuf};
use std::{fmt, io};

use parking_lot::Mutex;
use rustix::fs::{AtFlags, FileType, Mode, OFlags, mkdirat, openat, renameat, statat, symlinkat, unlinkat};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::record::{Kind, Record};
use crate::reserved::Reserved;
use crate::{JobError, links, printable};

/// Where a job's command leaves its results.
pub const RESULTS_PATH: &str = "/job/out";
/// What is added to the name of a result that cannot have its own.
const DIVERTED: &str = ".from-guest";

/// `NONBLOCK`, so that a named pipe in the way is an error and not a hang.
const CAREFULLY: OFlags = OFlags::NOFOLLOW.union(OFlags::NONBLOCK).union(OFlags::CLOEXEC);

/// Where some of the guest's files are to go. Its paths are absolute.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Destination {
    origin: OsString,
    folder: OsString,
    reserved: Vec<OsString>,
}

/// A folder that takes the guest's files.
pub struct Results {
    origin: PathBuf,
    path: PathBuf,
    folder: File,
    reserved: Reserved,
    remarks: Mutex<Vec<Remark>>,
}

/// A result that is not as the guest had it, or an input that is not as the host has it.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Remark {
    Diverted { name: String },
    LinkLeftOut { name: String, target: String },
    LinkDangles { link: PathBuf, target: PathBuf },
}

impl Destination {
    /// What is at `origin` in the guest goes into `folder`, but never in place of one of the `reserved` paths.
    pub fn new(origin: &Path, folder: &Path, reserved: &[PathBuf]) -> Result<Self, JobError> {
        let absolute = |path: &Path| path::absolute(path).map(OsString::from).map_err(JobError::output(path));
        let reserved = reserved.iter().map(|path| absolute(path)).collect::<Result<_, _>>()?;
        Ok(Self { origin: origin.into(), folder: absolute(folder)?, reserved })
    }
}

impl Results {
    /// Makes the folder if it is missing, and checks that it can be written.
    pub fn open(destination: &Destination) -> Result<Self, JobError> {
        let path = Path::new(&destination.folder);
        let open = || {
            create_synced(path)?;
            // Asking is not enough: root is told yes even where nothing can be made, as in /proc.
            let probe = path.join(format!(".spanvm-{}", std::process::id()));
            File::create_new(&probe)?;
            fs::remove_file(probe)?;
            File::open(path)
        };
        let folder = open().map_err(JobError::output(path))?;
        let mut reserved = Reserved::default();
        // The next client opens the folder by this path again.
        reserved.add_links_to(path);
        destination.reserved.iter().for_each(|path| reserved.add(path.as_ref()));
        let origin = destination.origin.clone().into();
        Ok(Self { origin, path: path.to_owned(), folder, reserved, remarks: Mutex::default() })
    }

    /// Where the folder is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Carries out a record about a file, a folder or a link. Any other is an error.
    pub fn apply(&self, record: &Record) -> Result<(), JobError> {
        if !matches!(record.kind, Kind::Folder | Kind::File | Kind::Link | Kind::Data | Kind::Close) {
            return Err(JobError::Protocol("a record out of turn"));
        }
        if record.kind == Kind::Close && record.name.is_empty() {
            return self.folder.sync_all().map_err(JobError::output(&self.path));
        }
        let (parents, leaf) = split(record.name)?;
        self.apply_at(&parents, leaf, record).map_err(|source| JobError::Output {
            path: self.path.join(record.name.escape_ascii().to_string()),
            source,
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
                self.entry(self.walk(&parents)?, leaf).sync()?;
            }
            (0..=parents.len()).try_for_each(|depth| File::from(self.walk(&parents[..depth])?).sync_all())
        };
        sync().map_err(JobError::output(&self.path))
    }

    /// What the user should know about the results that have come since the last call.
    pub fn take_remarks(&self) -> Vec<Remark> {
        std::mem::take(&mut self.remarks.lock())
    }

    fn apply_at(&self, parents: &[&OsStr], leaf: &OsStr, record: &Record) -> io::Result<()> {
        let entry = self.entry(self.walk(parents)?, leaf);
        if entry.leaf != leaf && !matches!(record.kind, Kind::Data | Kind::Close) {
            self.remarks.lock().push(Remark::Diverted { name: printable(record.name) });
        }
        match record.kind {
            Kind::Folder => entry.make_folder(),
            Kind::File => entry.make_file(),
            Kind::Link => self.make_link(&entry, parents.len(), record),
            Kind::Data => entry.write(record.number, record.data),
            Kind::Close => entry.close(record.mode),
            kind => unreachable!("{kind:?} is not about a result"),
        }
    }

    fn make_link(&self, entry: &Entry, depth: usize, record: &Record) -> io::Result<()> {
        entry.remove(&entry.leaf)?;
        match links::confine(OsStr::from_bytes(record.data).as_ref(), depth, &self.origin) {
            Some(target) => symlinkat(target, &entry.parent, &entry.leaf)?,
            None => {
                let (name, target) = (printable(record.name), printable(record.data));
                self.remarks.lock().push(Remark::LinkLeftOut { name, target });
            }
        }
        Ok(())
    }

    fn walk(&self, parents: &[&OsStr]) -> io::Result<OwnedFd> {
        parents.iter().try_fold(self.folder.try_clone()?.into(), |folder, &name| {
            let Entry { parent, leaf } = self.entry(folder, name);
            Ok(openat(parent, leaf, OFlags::DIRECTORY | CAREFULLY, Mode::empty())?)
        })
    }

    fn entry(&self, parent: OwnedFd, name: &OsStr) -> Entry {
        let mut leaf = name.to_owned();
        while self.reserved.contains(&parent, &leaf) {
            leaf.push(DIVERTED);
        }
        Entry { parent, leaf }
    }
}

impl fmt::Display for Remark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Diverted { name } => {
                write!(
                    f,
                    "the result {name} is saved as {name}{DIVERTED}, since spanvm itself uses that path"
                )
            }
            Self::LinkLeftOut { name, target } => {
                write!(f, "the link {name} is left out, since it leads outside the results, to {target}")
            }
            Self::LinkDangles { link, target } => {
                let (link, target) = (link.display(), target.display());
                write!(f, "the link {link} leads to {target}, which the guest has not been given")
            }
        }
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
struct Entry {
    parent: OwnedFd,
    leaf: OsString,
}

impl Entry {
    fn make_folder(&self) -> io::Result<()> {
        let present = statat(&self.parent, &self.leaf, AtFlags::SYMLINK_NOFOLLOW);
        if present.is_ok_and(|stat| FileType::from_raw_mode(stat.st_mode).is_dir()) {
            return Ok(());
        }
        self.remove(&self.leaf)?;
        Ok(mkdirat(&self.parent, &self.leaf, Mode::RWXU)?)
    }

    /// An earlier run's file goes now, so that it cannot pass for this one's if the copy is cut short.
    fn make_file(&self) -> io::Result<()> {
        self.remove(&self.leaf)?;
        self.remove(&self.draft())?;
        self.open(&self.draft(), OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL).map(drop)
    }

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let Some(file) = self.open_draft(OFlags::WRONLY)? else {
            // The record is a repeat, if the file has been closed already.
            return self.open(&self.leaf, OFlags::RDONLY).map(drop);
        };
        if offset > file.metadata()?.len() {
            return Err(io::Error::other("it is shorter than what was written to it"));
        }
        file.write_all_at(data, offset)
    }

    fn close(&self, mode: u32) -> io::Result<()> {
        let Some(draft) = self.open_draft(OFlags::RDONLY)? else {
            return finish(&self.open(&self.leaf, OFlags::RDONLY)?, mode);
        };
        finish(&draft, mode)?;
        Ok(renameat(&self.parent, self.draft(), &self.parent, &self.leaf)?)
    }

    fn sync(&self) -> io::Result<()> {
        self.open_draft(OFlags::RDONLY)?.map_or_else(|| self.open(&self.leaf, OFlags::RDONLY), Ok)?.sync_all()
    }

    /// The name of a file that is still being written. It is a hash, since a name may be as long as any can be.
    fn draft(&self) -> OsString {
        format!(".spanvm-partial-{:016x}", xxh3_64(self.leaf.as_bytes())).into()
    }

    fn open_draft(&self, flags: OFlags) -> io::Result<Option<File>> {
        match self.open(&self.draft(), flags) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            draft => draft.map(Some),
        }
    }

    fn open(&self, name: &OsStr, flags: OFlags) -> io::Result<File> {
        let file = File::from(openat(&self.parent, name, flags | CAREFULLY, Mode::RUSR | Mode::WUSR)?);
        let metadata = file.metadata()?;
        if metadata.is_dir() || metadata.is_file() && metadata.nlink() == 1 {
            Ok(file)
        } else {
            Err(io::Error::other("it is not a plain file with one name"))
        }
    }

    fn remove(&self, name: &OsStr) -> io::Result<()> {
        match unlinkat(&self.parent, name, AtFlags::empty()) {
            Ok(()) | Err(Errno::NOENT) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }
}

/// The guest is root and the user is not: set-id bits go, and the user keeps the use of the result.
fn finish(file: &File, mode: u32) -> io::Result<()> {
    let usable = if file.metadata()?.is_dir() { 0o700 } else { 0o400 };
    file.set_permissions(Permissions::from_mode(mode & 0o777 | usable))?;
    file.sync_all()
}
