//! Making a job's changes in its `--workdir`, on the word of a guest that may be hostile.
//!
//! Only what the host has left untouched is replaced or removed. Where anything else is in the way, the job's version goes beside
//! it, under the first free name. No link is followed, so nothing outside the folder is touched.
//!
//! Each step is one rename or removal, and the draft keeps its files throughout. What an earlier try has put in place equals
//! the job's version, and so is left alone. The whole merge can therefore be repeated after a kill.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::{
    AtFlags, Dir, FileType, Gid, Mode, OFlags, Stat, Uid, chownat, fchmod, fstat, futimens, linkat, mkdirat,
    openat, readlinkat, renameat, statat, symlinkat, unlinkat, utimensat,
};
use rustix::io::Errno;

use super::Workdir;
use super::baseline::Standing;
use super::plan::{Change, Folder};
use crate::file_time::FileTime;
use crate::own_files::is_a_runs;
use crate::reserved::Reserved;
use crate::results::{CAREFULLY, DIVERTED, is_own_name, unless_refused};
use crate::{JobError, Remark, close_written, open_resolved, printable};

/// A guest chooses none of a file's other bits. A folder may be sticky, or pass on its group.
const FILE_BITS: u32 = 0o777;
const FOLDER_BITS: u32 = 0o3777;
const OWNERS_BITS: u32 = 0o700;
/// What is made to be renamed into place has the draft's name, and this.
const NEXT: &str = "-next";

/// What the host has under a name that the job has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Present {
    Nothing,
    /// A file or link as it was before the job.
    Untouched,
    /// One that equals the job's.
    Same,
    Folder,
    /// One that the host has made or changed, or a reserved name.
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    /// Put the job's version there.
    Put,
    /// Remove all that is untouched, and go on only if that frees the name.
    Clear,
    /// Leave the name as it is.
    Done,
    /// Try the next name.
    Divert,
}

/// The rule.
fn step(present: Present, is_folder: bool) -> Step {
    match (present, is_folder) {
        (Present::Nothing, _) | (Present::Untouched, false) | (Present::Folder, true) => Step::Put,
        (Present::Untouched, true) | (Present::Folder, false) => Step::Clear,
        (Present::Same, _) => Step::Done,
        (Present::Other, _) => Step::Divert,
    }
}

struct Merge<'a> {
    workdir: &'a Workdir,
    reserved: &'a Reserved,
    draft: File,
    next: OsString,
    remarks: Vec<Remark>,
    /// The job's links, by their paths below the top.
    links: Vec<PathBuf>,
    /// The path that is being worked on, for an error's message.
    current: PathBuf,
}

/// A name in an open folder.
#[derive(Clone, Copy)]
struct At<'a> {
    folder: &'a File,
    name: &'a OsStr,
    /// Below the top.
    path: &'a Path,
    /// Whether it or a folder above it has another name than the job gave it. The job has then never seen what is there.
    is_diverted: bool,
}

pub(super) fn merge(workdir: &Workdir, reserved: &Reserved, plan: &Folder) -> Result<Vec<Remark>, JobError> {
    let open = || {
        let top = open_folder(&open_resolved(&workdir.path)?.into(), ".".as_ref())?;
        Ok((open_folder(&top, &workdir.draft)?, top))
    };
    let (draft, top) = open().map_err(JobError::workdir(&workdir.path))?;
    let (next, (remarks, links, current)) =
        ([&*workdir.draft, NEXT.as_ref()].join(OsStr::new("")), Default::default());
    let mut merge = Merge { workdir, reserved, draft, next, remarks, links, current };
    let at = At { folder: &top, name: ".".as_ref(), path: "".as_ref(), is_diverted: false };
    let outcome = merge.put_folder(at, plan).and_then(|()| merge.take_back_links());
    outcome.map_err(JobError::workdir(&workdir.path.join(&merge.current)))?;
    Ok(merge.remarks)
}

impl Merge<'_> {
    fn apply(&mut self, wanted: At, change: &Change) -> io::Result<()> {
        wanted.path.clone_into(&mut self.current);
        if matches!(change, Change::Removed) {
            return self.remove(wanted, true);
        }
        let mut name = wanted.name.to_owned();
        loop {
            let (path, is_diverted) = (wanted.path.with_file_name(&name), name != wanted.name);
            let at =
                At { name: &name, path: &path, is_diverted: is_diverted || wanted.is_diverted, ..wanted };
            let next = step(self.look_at(at, change)?, matches!(change, Change::Folder(_)));
            if next == Step::Divert || next == Step::Clear && !self.clear(at)? {
                name.push(DIVERTED);
                continue;
            }
            if is_diverted {
                self.remarks.push(Remark::Conflict { name: shown(wanted.path), saved_as: shown(&path) });
            }
            return match change {
                Change::Folder(folder) => self.put_folder(at, folder),
                Change::Link { target, time } => {
                    self.links.push(path.clone());
                    if next == Step::Done { Ok(()) } else { self.put_link(at, target, *time) }
                }
                &Change::File { number, mode, time } if next != Step::Done => {
                    self.put_file(at, number, mode, time)
                }
                _ => Ok(()),
            };
        }
    }

    fn look_at(&self, at: At, change: &Change) -> io::Result<Present> {
        if self.is_reserved(at)? {
            return Ok(Present::Other);
        }
        let Some(file) = at.status()? else { return Ok(Present::Nothing) };
        let is_same = || match (FileType::from_raw_mode(file.st_mode), change) {
            (FileType::RegularFile, Change::File { number, .. }) => self.has_contents(at, &file, *number),
            (FileType::Symlink, Change::Link { target, .. }) => {
                Ok(readlinkat(at.folder, at.name, [])?.as_bytes() == target.as_bytes())
            }
            _ => Ok(false),
        };
        Ok(match () {
            _ if is_folder(&file) => Present::Folder,
            _ if self.standing(at, &file) == Standing::Untouched => Present::Untouched,
            _ if is_same()? => Present::Same,
            _ => Present::Other,
        })
    }

    fn is_reserved(&self, at: At) -> io::Result<bool> {
        Ok(is_own_name(at.name)
            || is_a_runs(at.folder, at.name)?
            || self.reserved.contains(at.folder, at.name)?)
    }

    fn standing(&self, at: At, file: &Stat) -> Standing {
        if at.is_diverted { Standing::New } else { self.workdir.baseline.standing(at.path, file) }
    }

    /// Whether a file has the bytes that were sent under a number.
    fn has_contents(&self, at: At, file: &Stat, number: u64) -> io::Result<bool> {
        let sent = statat(&self.draft, number.to_string(), AtFlags::SYMLINK_NOFOLLOW)?;
        let is_that_file = (sent.st_dev, sent.st_ino) == (file.st_dev, file.st_ino);
        if is_that_file || sent.st_size != file.st_size {
            return Ok(is_that_file);
        }
        let present = match open_file(at.folder, at.name) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => return Ok(false),
            present => present?,
        };
        let sent = open_file(&self.draft, number.to_string().as_ref())?;
        let [mut one, mut other] = [present, sent].map(|file| BufReader::with_capacity(1 << 20, file));
        loop {
            let (first, second) = (one.fill_buf()?, other.fill_buf()?);
            let count = first.len().min(second.len());
            if count == 0 || first[..count] != second[..count] {
                return Ok(first.is_empty() && second.is_empty());
            }
            one.consume(count);
            other.consume(count);
        }
    }

    /// A folder that was there keeps its mode, unless the host has left that to the job.
    fn put_folder(&mut self, at: At, plan: &Folder) -> io::Result<()> {
        let before = at.status()?;
        if before.is_none() {
            mkdirat(at.folder, at.name, Mode::from_raw_mode(plan.mode & FOLDER_BITS | OWNERS_BITS))?;
        }
        let folder = open_folder(at.folder, at.name)?;
        let mode = match before {
            Some(before) if self.standing(at, &before) != Standing::Untouched => before.st_mode,
            Some(_) => plan.mode & FOLDER_BITS,
            None => plan.mode & FOLDER_BITS | fstat(&folder)?.st_mode & Mode::SGID.bits(),
        };
        open_to_owner(&folder)?;
        if plan.is_whole {
            self.remove_contents(&folder, at, |name| !plan.changes.contains_key(name))?;
        }
        for (name, change) in &plan.changes {
            self.apply(At { folder: &folder, name, path: &at.path.join(name), ..at }, change)?;
        }
        at.path.clone_into(&mut self.current);
        unless_refused(fchmod(&folder, Mode::from_raw_mode(mode)))?;
        unless_refused(futimens(&folder, &plan.time.timestamps()))?;
        folder.sync_all()
    }

    /// The file is linked into its place. Only if it cannot be, as on another file system, is it copied.
    fn put_file(&self, at: At, number: u64, mode: u32, time: FileTime) -> io::Result<()> {
        let (sent, mode) = (number.to_string(), Mode::from_raw_mode(mode & FILE_BITS));
        self.remove_next(at)?;
        if linkat(&self.draft, &sent, at.folder, &self.next, AtFlags::empty()).is_err() {
            let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | CAREFULLY;
            let mut copy = File::from(openat(at.folder, &self.next, flags, Mode::RUSR | Mode::WUSR)?);
            io::copy(&mut open_file(&self.draft, sent.as_ref())?, &mut copy)?;
            copy.sync_all().and_then(|()| close_written(copy))?;
        }
        // The user keeps the right to read it, as with any result.
        unless_refused(fchmod(open_file(at.folder, &self.next)?, mode | Mode::RUSR))?;
        self.adopt_next(at, time)
    }

    fn put_link(&self, at: At, target: &OsStr, time: FileTime) -> io::Result<()> {
        self.remove_next(at)?;
        symlinkat(target, at.folder, &self.next)?;
        self.adopt_next(at, time)
    }

    /// It gets the owner and the group of what it replaces, as far as this user can give those.
    fn adopt_next(&self, at: At, time: FileTime) -> io::Result<()> {
        let itself = AtFlags::SYMLINK_NOFOLLOW;
        unless_refused(utimensat(at.folder, &self.next, &time.timestamps(), itself))?;
        if let Some(Stat { st_uid, st_gid, .. }) = at.status()? {
            let _ = chownat(at.folder, &self.next, None, Some(Gid::from_raw(st_gid)), itself);
            let _ = chownat(at.folder, &self.next, Some(Uid::from_raw(st_uid)), None, itself);
        }
        // A copy may have taken long, and the host may have written meanwhile.
        match at.status()? {
            Some(file) if self.standing(at, &file) != Standing::Untouched => {
                Err(io::Error::other("it has changed just now"))
            }
            _ => Ok(renameat(at.folder, &self.next, at.folder, at.name)?),
        }
    }

    fn remove_next(&self, at: At) -> io::Result<()> {
        match unlinkat(at.folder, &self.next, AtFlags::empty()) {
            Ok(()) | Err(Errno::NOENT) => Ok(()),
            Err(errno) => Err(errno.into()),
        }
    }

    /// Says whether the name is free afterwards.
    fn clear(&mut self, at: At) -> io::Result<bool> {
        self.remove(at, false)?;
        Ok(at.status()?.is_none())
    }

    /// What the host has added stays, and is remarked on only if the job has removed it `by_name`.
    fn remove(&mut self, at: At, by_name: bool) -> io::Result<()> {
        let Some(file) = at.status()? else { return Ok(()) };
        at.path.clone_into(&mut self.current);
        let standing = self.standing(at, &file);
        if standing == Standing::New && !by_name {
            return Ok(());
        } else if standing != Standing::Untouched || self.is_reserved(at)? {
            self.remarks.push(Remark::NotRemoved { name: shown(at.path) });
            return Ok(());
        } else if !is_folder(&file) {
            return Ok(unlinkat(at.folder, at.name, AtFlags::empty())?);
        }
        let folder = open_folder(at.folder, at.name)?;
        open_to_owner(&folder)?;
        self.remove_contents(&folder, at, |_| true)?;
        match unlinkat(at.folder, at.name, AtFlags::REMOVEDIR) {
            Err(Errno::NOTEMPTY | Errno::EXIST | Errno::BUSY) => {
                unless_refused(fchmod(&folder, Mode::from_raw_mode(file.st_mode)))?;
                folder.sync_all()
            }
            outcome => Ok(outcome?),
        }
    }

    fn remove_contents(&mut self, folder: &File, at: At, is_gone: impl Fn(&OsStr) -> bool) -> io::Result<()> {
        for entry in Dir::read_from(folder)?.collect::<Result<Vec<_>, _>>()? {
            let name = OsStr::from_bytes(entry.file_name().to_bytes());
            if name != "." && name != ".." && is_gone(name) {
                self.remove(At { folder, name, path: &at.path.join(name), ..at }, false)?;
            }
        }
        Ok(())
    }

    /// The next job would be shown what a link leads to, so a job cannot leave one to a file that it was not shown itself.
    /// They are looked at last, since one may lead through another.
    fn take_back_links(&mut self) -> io::Result<()> {
        for name in std::mem::take(&mut self.links) {
            let link = self.workdir.path.join(&name);
            if let Some(end) = self.workdir.end_to_share(&link)?
                && let Some((folder, leaf)) = link.parent().zip(link.file_name())
            {
                unlinkat(open_resolved(folder)?, leaf, AtFlags::empty())?;
                File::open(folder)?.sync_all()?;
                self.remarks.push(Remark::LinkLeftOut { name: shown(&name), target: shown(&end) });
            }
        }
        Ok(())
    }
}

impl At<'_> {
    fn status(self) -> io::Result<Option<Stat>> {
        match statat(self.folder, self.name, AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT) => Ok(None),
            outcome => Ok(Some(outcome?)),
        }
    }
}

/// The job is root, and writes in a folder whatever its mode.
fn open_to_owner(folder: &File) -> io::Result<()> {
    let mode = fstat(folder)?.st_mode;
    if mode & OWNERS_BITS != OWNERS_BITS {
        unless_refused(fchmod(folder, Mode::from_raw_mode(mode | OWNERS_BITS)))?;
    }
    Ok(())
}

fn is_folder(file: &Stat) -> bool {
    FileType::from_raw_mode(file.st_mode).is_dir()
}

fn open_folder(parent: &File, name: &OsStr) -> io::Result<File> {
    Ok(openat(parent, name, OFlags::DIRECTORY | CAREFULLY, Mode::empty())?.into())
}

fn open_file(parent: &File, name: &OsStr) -> io::Result<File> {
    Ok(openat(parent, name, CAREFULLY, Mode::empty())?.into())
}

fn shown(path: &Path) -> String {
    printable(path.as_os_str().as_bytes())
}
