//! The `--out` folder, written on the word of a guest that may be hostile.
//!
//! Nothing outside the folder is ever touched. A name is walked one plain component at a time from the folder's
//! own descriptor, and no link is followed, whether the guest made it or it was there before. A file is made
//! anew rather than truncated, and one with a second hard link is refused, since that link may be outside.
//!
//! Nor can a result mislead spanvm later: no link is made that leaves the folder, and [`Reserved`] names are kept.
//!
//! What was there before changes in one way only: a whole file or link is renamed over a file or link. Until then the new
//! one is a *draft*, under a name that no result can have. A mode is given only to what has just been made, and has no
//! right that the umask or the folder's default ACL would withhold. The guest closes a folder after its contents, and the folder is synced then.
//!
//! Anyone may remove or change a draft while no client is there, or from a machine that the lock does not reach. So a file is
//! read once more when it is closed, and must have the guest's digest.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{self, Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};
use std::{fmt, io, thread};

use parking_lot::Mutex;
use rustix::fs::{
    AtFlags, FileType, Mode, OFlags, fchmod, fstat, futimens, mkdirat, openat, renameat, statat, symlinkat,
    unlinkat, utimensat,
};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::file_time::FileTime;
use crate::folder_lock::FolderLock;
use crate::links::Exits;
use crate::own_files::is_a_runs;
use crate::record::{self, Kind, Record};
use crate::reserved::Reserved;
use crate::{JobError, close_written, if_present, links, open_resolved, printable, resolve};

/// Where a job's command leaves its results.
pub const RESULTS_PATH: &str = "/job/out";
/// What is added to the name of a result that cannot have its own.
pub(crate) const DIVERTED: &str = ".from-guest";
/// How the name of every draft and scratch file of spanvm's begins.
pub(crate) const OWN_PREFIX: &str = ".spanvm-";
const DRAFT_GONE: &str = "what was written to it is gone, and `spanvm cp` fetches it again";

/// A guest can make any number of links that are left out.
pub(crate) const MOST_REMARKS: usize = 1000;
/// A wait for the folder that is over sooner than this needs no explaining.
const MOMENT: Duration = Duration::from_secs(3);

/// `NONBLOCK`, so that a named pipe in the way is an error and not a hang.
pub(crate) const CAREFULLY: OFlags = OFlags::NOFOLLOW.union(OFlags::NONBLOCK).union(OFlags::CLOEXEC);

/// Where some of the guest's files are to go. Its paths are absolute.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Destination {
    origin: OsString,
    /// As the user named it.
    given: OsString,
    /// Where that led.
    pub(crate) folder: OsString,
    reserved: Vec<OsString>,
}

/// A folder that takes the guest's files.
pub struct Results {
    origin: PathBuf,
    path: PathBuf,
    folder: File,
    /// The rights that a new file can get there.
    allowed: u32,
    /// Who owns a new file there.
    owner: u32,
    held: Mutex<Option<FolderLock>>,
    reserved: Reserved,
    /// Whether the folder is an input or lies in one, whose files cannot be told from an earlier run's results.
    is_in_an_input: bool,
    exits: Mutex<Exits>,
    remarks: Mutex<Vec<Remark>>,
    /// How many results have been left out or renamed.
    undelivered: AtomicUsize,
}

/// A result that is not as the guest had it or is held up, or an input that is not as the host has it.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Remark {
    Diverted { name: String },
    Conflict { name: String, saved_as: String },
    NotRemoved { name: String },
    LinkLeftOut { name: String, target: String },
    LinkLeadsNowhere { name: String, target: String },
    LinkDangles { link: PathBuf, target: PathBuf },
    SecretLeftOut { path: PathBuf },
    FolderBusy { path: PathBuf },
    AndMore,
}

impl Destination {
    /// What is at `origin` in the guest goes into `folder`, but never in place of one of the `reserved` paths.
    pub fn new(origin: &Path, folder: &Path, reserved: &[PathBuf]) -> Result<Self, JobError> {
        let absolute = |path: &Path| path::absolute(path).map(OsString::from).map_err(JobError::output(path));
        let reserved = reserved.iter().map(|path| absolute(path)).collect::<Result<_, _>>()?;
        let resolved = resolve(folder).map_err(JobError::output(folder))?;
        Ok(Self { origin: origin.into(), given: absolute(folder)?, folder: resolved.into(), reserved })
    }

    /// For a folder of spanvm's own, whose path is resolved already.
    pub(crate) fn at(origin: &Path, folder: &Path) -> Self {
        Self { origin: origin.into(), given: folder.into(), folder: folder.into(), reserved: Vec::new() }
    }
}

impl Results {
    /// Makes the folder if it is missing, and checks that it can be written.
    pub fn open(destination: &Destination) -> Result<Self, JobError> {
        let path = Path::new(&destination.folder);
        let open = || {
            let folder = create_synced(path)?;
            // Asking is not enough: root is told yes even where nothing can be made, as in /proc.
            let probe = Entry { parent: folder, leaf: format!("{OWN_PREFIX}{}", std::process::id()).into() };
            probe.begin_draft()?;
            let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | CAREFULLY;
            let made = fstat(openat(&probe.parent, probe.draft(), flags, Mode::from_raw_mode(0o777))?)?;
            probe.remove_draft()?;
            Ok((open_folder(&probe.parent, ".".as_ref())?, made))
        };
        let (folder, made) = open().map_err(JobError::output(path))?;
        let mut reserved = Reserved::default();
        // The user will look for the results by this path.
        reserved.add_links_to(destination.given.as_ref()).map_err(JobError::output(path))?;
        for path in destination.reserved.iter().map(Path::new) {
            reserved.add(path).map_err(|source| JobError::Protect { path: path.to_owned(), source })?;
        }
        let (origin, exits) = (destination.origin.clone().into(), Exits::new(path.to_owned()).into());
        let is_in_an_input = reserved.contains_any(path.ancestors()).map_err(JobError::output(path))?;
        Ok(Self {
            origin,
            path: path.to_owned(),
            folder,
            allowed: made.st_mode,
            owner: made.st_uid,
            held: Mutex::default(),
            reserved,
            is_in_an_input,
            exits,
            remarks: Mutex::default(),
            undelivered: AtomicUsize::new(0),
        })
    }

    /// Where the folder is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Waits until no other client of this user's writes here, and keeps them out. One that has been displaced may still have records to
    /// apply, to the very drafts that its successor is writing. Where no lock can be had, the digests alone guard the results.
    pub(crate) fn lock(&self) {
        let mut explain_at = Some(Instant::now() + MOMENT);
        let mut held = self.held.lock();
        while held.is_none() {
            if let Some(outcome) = FolderLock::try_take(&self.folder, self.owner).transpose() {
                *held = outcome.ok();
                return;
            }
            if explain_at.take_if(|&mut time| Instant::now() > time).is_some() {
                self.remarks.lock().push(Remark::FolderBusy { path: self.path.clone() });
            }
            thread::sleep(Duration::from_millis(10));
        }
    }

    pub(crate) fn unlock(&self) {
        *self.held.lock() = None;
    }

    /// Carries out a record about a file, a folder or a link. Any other is an error.
    pub fn apply(&self, record: &Record) -> Result<(), JobError> {
        if record.kind == Kind::LeftOut {
            let (name, target) = (printable(record.name), printable(record.data));
            self.note_undelivered(Remark::LinkLeadsNowhere { name, target });
            return Ok(());
        }
        if !matches!(record.kind, Kind::Folder | Kind::File | Kind::Link | Kind::Data | Kind::Close) {
            return Err(JobError::Protocol("a record out of turn"));
        }
        if record.kind != Kind::Data {
            self.check_in_place()?;
        }
        if record.kind == Kind::Close && record.name.is_empty() {
            return self.folder.sync_all().map_err(JobError::output(&self.path));
        }
        let (parents, leaf) = split(record.name)?;
        self.apply_at(&parents, leaf, record).map_err(self.error_at(record.name))
    }

    fn check_in_place(&self) -> Result<(), JobError> {
        if self.is_in_place()? { Ok(()) } else { Err(JobError::OutMoved(self.path.clone())) }
    }

    /// Syncs the entry that `record` is about to add to, and the folders above it. All else has been closed.
    pub(crate) fn sync_before(&self, record: &Record) -> Result<(), JobError> {
        if record.name.is_empty() {
            return self.folder.sync_all().map_err(JobError::output(&self.path));
        }
        let (parents, leaf) = split(record.name)?;
        let sync = || {
            if matches!(record.kind, Kind::Data | Kind::Close) {
                self.entry(self.walk(&parents)?.0, leaf)?.sync()?;
            }
            (0..=parents.len()).try_for_each(|depth| File::from(self.walk(&parents[..depth])?.0).sync_all())
        };
        sync().map_err(self.error_at(record.name))
    }

    /// The size of what is in the place of the result with a name, if anything is. A folder counts as empty.
    pub(crate) fn size_of(&self, name: &[u8]) -> Result<Option<u64>, JobError> {
        let present =
            self.look_at(name, |it| Ok(statat(&it.parent, &it.leaf, AtFlags::SYMLINK_NOFOLLOW)?))?;
        Ok(present.map(|it| if FileType::from_raw_mode(it.st_mode).is_dir() { 0 } else { it.st_size as u64 }))
    }

    /// Opens the file that the result with a name would replace, if there is one that can be read.
    pub(crate) fn open_present(&self, name: &[u8]) -> Result<Option<File>, JobError> {
        self.look_at(name, |entry| match entry.kind()? {
            Some(FileType::RegularFile) => {
                Ok(openat(&entry.parent, &entry.leaf, CAREFULLY, Mode::empty())?.into())
            }
            _ => Err(Errno::NOENT.into()),
        })
    }

    fn look_at<T>(
        &self,
        name: &[u8],
        look: impl FnOnce(Entry) -> io::Result<T>,
    ) -> Result<Option<T>, JobError> {
        let (parents, leaf) = split(name)?;
        let found = self.walk(&parents).and_then(|(parent, _)| look(self.entry(parent, leaf)?));
        if_present(found).map_err(self.error_at(name))
    }

    /// Whether its path still leads to the folder. One that the user has moved away is theirs, and takes no more results.
    pub(crate) fn is_in_place(&self) -> Result<bool, JobError> {
        let look = || {
            let (held, named) = (self.folder.metadata()?, if_present(self.path.metadata())?);
            Ok(named.is_some_and(|named| (named.dev(), named.ino()) == (held.dev(), held.ino())))
        };
        look().map_err(JobError::output(&self.path))
    }

    /// Adds a hole to a file that has been made and not closed, so that it has so many bytes.
    pub(crate) fn extend(&self, name: &[u8], bytes: u64) -> Result<(), JobError> {
        let (parents, leaf) = split(name)?;
        let extend = || {
            let entry = self.entry(self.walk(&parents)?.0, leaf)?;
            entry.open(&entry.draft(), OFlags::WRONLY)?.set_len(bytes)
        };
        extend().map_err(self.error_at(name))
    }

    /// Closes a file or folder for which no guest has given a digest.
    pub(crate) fn close_salvaged(&self, name: &[u8], mode: u32, time: FileTime) -> Result<(), JobError> {
        self.check_in_place()?;
        let (parents, leaf) = split(name)?;
        let close = || {
            let entry = self.entry(self.walk(&parents)?.0, leaf)?;
            let is_there = entry.is_folder()? || entry.open_draft(OFlags::RDONLY)?.is_some();
            if is_there {
                entry.close(mode & self.allowed, None, Some(time))
            } else {
                Err(io::Error::other(DRAFT_GONE))
            }
        };
        close().map_err(self.error_at(name))
    }

    /// What the user should know about the results that have come since the last call.
    pub fn take_remarks(&self) -> Vec<Remark> {
        std::mem::take(&mut self.remarks.lock())
    }

    /// How many results have been left out, or saved under another name than their own.
    pub(crate) fn undelivered(&self) -> usize {
        self.undelivered.load(Ordering::Relaxed)
    }

    /// An error if any result has been left out, or saved under another name than its own.
    pub fn check_all_delivered(&self) -> Result<(), JobError> {
        if self.undelivered() == 0 { Ok(()) } else { Err(JobError::Undelivered(self.path.clone())) }
    }

    /// Marks the folder as lacking a result, or takes that mark away. A client whose own folder is old learns it only from here.
    pub(crate) fn mark_incomplete(&self, is_incomplete: bool) -> Result<(), JobError> {
        let change = |mark: Entry| {
            if is_incomplete {
                mark.make_file().and_then(|()| self.folder.sync_all())
            } else {
                mark.remove_draft()
            }
        };
        self.mark().and_then(change).map_err(JobError::output(&self.path))
    }

    pub(crate) fn is_marked_incomplete(&self) -> Result<bool, JobError> {
        let mark = self.mark().and_then(|mark| mark.open_draft(OFlags::RDONLY));
        Ok(mark.map_err(JobError::output(&self.path))?.is_some())
    }

    /// The mark is the draft of a result that no guest can name.
    fn mark(&self) -> io::Result<Entry> {
        Ok(Entry { parent: self.folder.try_clone()?.into(), leaf: OWN_PREFIX.into() })
    }

    fn note_undelivered(&self, remark: Remark) {
        match self.undelivered.fetch_add(1, Ordering::Relaxed) {
            ..MOST_REMARKS => self.remarks.lock().push(remark),
            MOST_REMARKS => self.remarks.lock().push(Remark::AndMore),
            _ => {}
        }
    }

    pub(crate) fn error_at(&self, name: &[u8]) -> impl Fn(io::Error) -> JobError {
        move |source| JobError::Output { path: self.path.join(name.escape_ascii().to_string()), source }
    }

    fn apply_at(&self, parents: &[&OsStr], leaf: &OsStr, record: &Record) -> io::Result<()> {
        let (parent, parent_path) = self.walk(parents)?;
        let mut entry = self.entry(parent, leaf)?;
        // A link has no content to put in a file's place.
        while record.kind == Kind::Link && self.is_in_an_input && entry.kind()? == Some(FileType::RegularFile)
        {
            entry.leaf.push(DIVERTED);
            entry = self.entry(entry.parent, &entry.leaf)?;
        }
        if entry.leaf != leaf && !matches!(record.kind, Kind::Data | Kind::Close) {
            self.note_undelivered(Remark::Diverted { name: printable(record.name) });
        }
        match record.kind {
            Kind::Folder => entry.make_folder(record.mode),
            Kind::File => entry.make_file(),
            Kind::Link => self.make_link(&entry, &parent_path, parents.len(), record),
            Kind::Data => entry.write(record.number, record.data),
            Kind::Close => {
                entry.close(record.mode & self.allowed, Some(record.number), FileTime::decode(record.data))
            }
            kind => unreachable!("{kind:?} is not about a result"),
        }
    }

    fn make_link(&self, entry: &Entry, parent: &Path, depth: usize, record: &Record) -> io::Result<()> {
        let target = links::confine(OsStr::from_bytes(record.data).as_ref(), depth, &self.origin);
        match target {
            Some(target)
                if self.exits.lock().allow(&parent.join(&entry.leaf), &target, &self.reserved)? =>
            {
                let time = FileTime::new(record.number as i64, record.mode.into());
                entry.make_link(&target, (record.number != 0).then_some(time))?
            }
            _ => {
                let (name, target) = (printable(record.name), printable(record.data));
                self.note_undelivered(Remark::LinkLeftOut { name, target });
            }
        }
        Ok(())
    }

    /// The folder that the guest knows by these names, and its path on the host.
    fn walk(&self, parents: &[&OsStr]) -> io::Result<(OwnedFd, PathBuf)> {
        parents.iter().try_fold(
            (self.folder.try_clone()?.into(), self.path.clone()),
            |(folder, path), &name| {
                let Entry { parent, leaf } = self.entry(folder, name)?;
                Ok((open_folder(&parent, &leaf)?.into(), path.join(leaf)))
            },
        )
    }

    fn entry(&self, parent: OwnedFd, name: &OsStr) -> io::Result<Entry> {
        let mut leaf = name.to_owned();
        while is_own_name(&leaf) || is_a_runs(&parent, &leaf)? || self.reserved.contains(&parent, &leaf)? {
            leaf.push(DIVERTED);
        }
        Ok(Entry { parent, leaf })
    }
}

/// Its names may be a stranger's, so they are made safe for a terminal.
impl fmt::Display for Remark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut words = String::new();
        self.word(&mut words)?;
        f.write_str(&printable(words.as_bytes()))
    }
}

impl Remark {
    fn word(&self, f: &mut impl fmt::Write) -> fmt::Result {
        match self {
            Self::AndMore => write!(f, "more results are left out or renamed than can be named here"),
            Self::Diverted { name } => {
                write!(
                    f,
                    "the result {name} is saved as {name}{DIVERTED}, since that path is an input or spanvm's own"
                )
            }
            Self::Conflict { name, saved_as } => {
                write!(
                    f,
                    "the job's {name} is saved as {saved_as}, since the host has changed that path meanwhile, or spanvm uses it"
                )
            }
            Self::NotRemoved { name } => {
                write!(
                    f,
                    "the job removed {name}, which stays, since the host has changed it meanwhile, or spanvm uses it"
                )
            }
            Self::LinkLeftOut { name, target } => {
                write!(f, "the link {name} is left out, since it leads outside the results, to {target}")
            }
            Self::LinkLeadsNowhere { name, target } => {
                write!(
                    f,
                    "the link {name} is left out, since {target} is missing, is no file, holds the link itself, or may be a container's"
                )
            }
            Self::LinkDangles { link, target } => {
                let (link, target) = (link.display(), target.display());
                write!(f, "the link {link} leads to {target}, which the guest has not been given")
            }
            Self::FolderBusy { path } => {
                write!(
                    f,
                    "waiting for another process that has locked {}: end it if it is a client that was stopped",
                    path.display()
                )
            }
            Self::SecretLeftOut { path } => {
                write!(
                    f,
                    "{} is not copied to the guest, since it holds spanvm's key or state",
                    path.display()
                )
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

/// Some file systems do not tell capitals apart.
pub(crate) fn is_own_name(name: &OsStr) -> bool {
    let name = name.as_bytes().to_ascii_lowercase();
    name.starts_with(OWN_PREFIX.as_bytes()) && !name.ends_with(DIVERTED.as_bytes())
}

fn open_folder(parent: &OwnedFd, name: &OsStr) -> io::Result<File> {
    Ok(openat(parent, name, OFlags::DIRECTORY | CAREFULLY, Mode::empty())?.into())
}

/// Like [`open_resolved`], and it makes the missing folders so that they survive a loss of power.
fn create_synced(path: &Path) -> io::Result<OwnedFd> {
    match (open_resolved(path), path.parent().zip(path.file_name())) {
        (Err(error), Some((parent, name))) if error.kind() == io::ErrorKind::NotFound => {
            let parent = create_synced(parent)?;
            match mkdirat(&parent, name, Mode::RWXU | Mode::RWXG | Mode::RWXO) {
                Ok(()) | Err(Errno::EXIST) => open_folder(&parent, ".".as_ref())?.sync_all()?,
                Err(errno) => return Err(errno.into()),
            }
            open_resolved(path)
        }
        (folder, _) => folder,
    }
}

/// A name in a folder that is known to be inside the results.
struct Entry {
    parent: OwnedFd,
    leaf: OsString,
}

impl Entry {
    /// A folder that is there already is used as it is.
    fn make_folder(&self, mode: u32) -> io::Result<()> {
        match mkdirat(&self.parent, &self.leaf, usable(mode, 0o700)) {
            Ok(()) => Ok(()),
            Err(Errno::EXIST) if self.is_folder()? => Ok(()),
            Err(Errno::EXIST) => {
                Err(io::Error::other("the result is a folder, and a file or link is in its way"))
            }
            Err(errno) => Err(errno.into()),
        }
    }

    fn make_file(&self) -> io::Result<()> {
        self.begin_draft()?;
        self.open(&self.draft(), OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL).map(drop)
    }

    fn make_link(&self, target: &Path, time: Option<FileTime>) -> io::Result<()> {
        self.begin_draft()?;
        symlinkat(target, &self.parent, self.draft())?;
        if let Some(time) = time {
            unless_refused(utimensat(
                &self.parent,
                self.draft(),
                &time.timestamps(),
                AtFlags::SYMLINK_NOFOLLOW,
            ))?;
        }
        self.adopt_draft()
    }

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let Some(file) = self.open_draft(OFlags::WRONLY)? else { return self.check_repeat(offset, data) };
        if offset > file.metadata()?.len() {
            return Err(io::Error::other("it is shorter than what was written to it"));
        }
        file.write_all_at(data, offset).and_then(|()| close_written(file))
    }

    /// Data with no draft is a repeat if the file has been closed. An earlier run's file must not pass for that.
    fn check_repeat(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let mut present = vec![0; data.len()];
        self.open_closed()?.read_exact_at(&mut present, offset)?;
        if present == data { Ok(()) } else { Err(io::Error::other(DRAFT_GONE)) }
    }

    /// With no draft, this is a folder or a repeat.
    fn close(&self, mode: u32, digest: Option<u64>, time: Option<FileTime>) -> io::Result<()> {
        let check = |file: &File| {
            let is_right =
                digest.is_none() || file.metadata()?.is_dir() || Some(record::digest(file)?) == digest;
            if is_right { file.sync_all() } else { Err(io::Error::other(DRAFT_GONE)) }
        };
        let set_time =
            |file: &File| time.map_or(Ok(()), |time| unless_refused(futimens(file, &time.timestamps())));
        let Some(draft) = self.open_draft(OFlags::RDONLY)? else {
            let closed = self.open_closed()?;
            if closed.metadata()?.is_dir() {
                set_time(&closed)?;
            }
            return check(&closed);
        };
        set_time(&draft)?;
        unless_refused(fchmod(&draft, usable(mode & !self.closed_to()?, 0o400)))?;
        check(&draft)?;
        self.adopt_draft()?;
        // Another writer may have just begun the draft anew.
        let adopted = self.open(&self.leaf, OFlags::RDONLY)?;
        if adopted.metadata()?.ino() == draft.metadata()?.ino() { Ok(()) } else { check(&adopted) }
    }

    /// The rights of the group and of others, for each that has none at all to the file that is to be replaced.
    fn closed_to(&self) -> io::Result<u32> {
        let present = if_present(statat(&self.parent, &self.leaf, AtFlags::SYMLINK_NOFOLLOW))?;
        Ok([0o070, 0o007].into_iter().filter(|class| present.is_some_and(|it| it.st_mode & class == 0)).sum())
    }

    fn sync(&self) -> io::Result<()> {
        self.open_draft(OFlags::RDONLY)?.map_or_else(|| self.open_closed(), Ok)?.sync_all()
    }

    /// Opens what has no draft, and so must be under its own name.
    fn open_closed(&self) -> io::Result<File> {
        self.open(&self.leaf, OFlags::RDONLY).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => io::Error::other(DRAFT_GONE),
            _ => error,
        })
    }

    fn is_folder(&self) -> io::Result<bool> {
        Ok(self.kind()? == Some(FileType::Directory))
    }

    fn kind(&self) -> io::Result<Option<FileType>> {
        let present = if_present(statat(&self.parent, &self.leaf, AtFlags::SYMLINK_NOFOLLOW))?;
        Ok(present.map(|stat| FileType::from_raw_mode(stat.st_mode)))
    }

    /// It is a hash, since a name may be as long as any can be.
    fn draft(&self) -> OsString {
        format!("{OWN_PREFIX}partial-{:016x}", xxh3_64(self.leaf.as_bytes())).into()
    }

    fn begin_draft(&self) -> io::Result<()> {
        if self.is_folder()? { Err(Errno::ISDIR.into()) } else { self.remove_draft() }
    }

    /// A folder has no draft, whatever an earlier run has left under that name.
    fn open_draft(&self, flags: OFlags) -> io::Result<Option<File>> {
        match self.open(&self.draft(), flags) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            _ if self.is_folder()? => Ok(None),
            Ok(draft) if draft.metadata()?.is_dir() => Err(Errno::ISDIR.into()),
            draft => draft.map(Some),
        }
    }

    fn adopt_draft(&self) -> io::Result<()> {
        Ok(renameat(&self.parent, self.draft(), &self.parent, &self.leaf)?)
    }

    fn remove_draft(&self) -> io::Result<()> {
        match unlinkat(&self.parent, self.draft(), AtFlags::empty()) {
            Ok(()) | Err(Errno::NOENT) => Ok(()),
            Err(error) => Err(error.into()),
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
}

/// The guest is root and the user is not: set-id bits go, and the user keeps the `least` rights to the result.
fn usable(mode: u32, least: u32) -> Mode {
    Mode::from_raw_mode(mode & 0o777 | least)
}

/// Only its owner can set a file's mode or time, and some file servers let nobody. The result is whole without them.
pub(crate) fn unless_refused(change: Result<(), Errno>) -> Result<(), Errno> {
    match change {
        Err(Errno::PERM | Errno::OPNOTSUPP | Errno::NOSYS) => Ok(()),
        change => change,
    }
}
