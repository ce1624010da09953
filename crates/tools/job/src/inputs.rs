//! What `--in` puts on the guest's disk, entry by entry.
//!
//! A link must lead the guest to what it leads the host to. So it stays a link if the guest has that file too, among the
//! inputs or the shared folders, and otherwise gives way to a copy of the file. One that can do neither is reported.
//! One with a second meaning inside its own input is refused, unless the user has said that the input is a container. No file of
//! the host ever takes the place of a container's link.
//!
//! Secrets are left out, by whichever name or link they are reached. Another user's link gives a copy only of that user's own file.

use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::CWD;
use rustix::process::geteuid;

use crate::paths::Trace;
use crate::{JobError, Place, Remark, holds_secrets, if_present};

const GUEST_BLOCK_BYTES: u64 = 4096;

/// The room that inputs take on the guest's disk.
#[derive(Clone, Copy, Debug)]
pub struct Staged {
    /// Their size, each in whole blocks.
    pub bytes: u64,
    /// How many files, folders and links there are.
    pub files: u64,
}

/// Every input, each folder before its contents.
#[derive(Default)]
pub(crate) struct Inputs {
    pub entries: Vec<Entry>,
    pub remarks: Vec<Remark>,
    /// The links that have given way to copies.
    pub followed: Vec<PathBuf>,
}

pub(crate) struct Entry {
    pub source: PathBuf,
    pub guest_path: PathBuf,
    pub metadata: Metadata,
    /// For a link, its target in the guest.
    pub target: Option<PathBuf>,
}

struct Walk<'a> {
    places: &'a [Place],
    /// Each by its device and inode.
    secrets: Vec<(u64, u64)>,
    /// The folders that are being listed, outermost first. A link to one of them, or to above one, would never end.
    open_folders: Vec<PathBuf>,
    /// The inputs that are the root for their own links.
    containers: &'a [Place],
    found: Inputs,
}

impl Inputs {
    pub fn list(
        inputs: &[Place],
        containers: &[Place],
        shares: &[Place],
        secrets: &[PathBuf],
    ) -> Result<Self, JobError> {
        let places = [inputs, shares].concat();
        let secrets = secrets.iter().flat_map(|path| identity(path).transpose()).collect::<Result<_, _>>()?;
        let mut walk =
            Walk { places: &places, secrets, open_folders: Vec::new(), containers, found: Self::default() };
        for place in &places {
            if walk.is_secret(&place.source)? {
                return Err(JobError::InputSecret(place.source.clone()));
            }
        }
        inputs.iter().try_for_each(|tree| walk.add(tree, &tree.source, &tree.guest_path))?;
        Ok(walk.found)
    }

    /// The room that they take.
    pub fn staged(&self) -> Staged {
        let sizes = self.entries.iter().map(|entry| entry.metadata.len().next_multiple_of(GUEST_BLOCK_BYTES));
        Staged { bytes: sizes.fold(0, u64::saturating_add), files: self.entries.len() as u64 }
    }
}

impl Walk<'_> {
    fn add(&mut self, tree: &Place, source: &Path, guest_path: &Path) -> Result<(), JobError> {
        let metadata = fs::symlink_metadata(source).map_err(JobError::input(source))?;
        if self.secrets.contains(&(metadata.dev(), metadata.ino())) {
            self.found.remarks.push(Remark::SecretLeftOut { path: source.to_owned() });
            return Ok(());
        }
        let kind = metadata.file_type();
        let entry = Entry { source: source.into(), guest_path: guest_path.into(), metadata, target: None };
        if kind.is_symlink() {
            return self.add_link(tree, entry);
        } else if !kind.is_file() && !kind.is_dir() {
            // A container gets the guest's devices.
            let is_container = self.containers.contains(tree);
            return if is_container { Ok(()) } else { Err(JobError::InputKind(source.to_owned())) };
        }
        self.found.entries.push(entry);
        if kind.is_dir() { self.add_contents(tree, source, guest_path) } else { Ok(()) }
    }

    fn is_secret(&self, path: &Path) -> Result<bool, JobError> {
        Ok(identity(path)?.is_some_and(|it| self.secrets.contains(&it)))
    }

    fn add_contents(&mut self, tree: &Place, folder: &Path, guest_path: &Path) -> Result<(), JobError> {
        self.open_folders.push(folder.to_owned());
        for child in fs::read_dir(folder).map_err(JobError::input(folder))? {
            let child = child.map_err(JobError::input(folder))?;
            if holds_secrets(CWD, &child.path()).map_err(JobError::input(folder))? {
                self.found.remarks.push(Remark::SecretLeftOut { path: child.path() });
            } else {
                self.add(tree, &child.path(), &guest_path.join(child.file_name()))?;
            }
        }
        self.open_folders.pop();
        Ok(())
    }

    fn add_link(&mut self, tree: &Place, link: Entry) -> Result<(), JobError> {
        let unreadable = |reason| JobError::input(&link.source)(reason);
        let own_target = fs::read_link(&link.source).map_err(unreadable)?;
        let find_end = || io::Result::Ok((fs::metadata(&link.source)?, fs::canonicalize(&link.source)?));
        let (kind, end) = if_present(find_end()).map_err(unreadable)?.unzip();
        let retarget = |end: &PathBuf| tree.retarget(&link.source, &own_target, end, self.places);
        let is_container = self.containers.contains(tree);
        let is_pipe = kind.as_ref().is_some_and(|kind| kind.file_type().is_fifo());
        if is_pipe && !is_container && !own_target.starts_with("/dev") && !own_target.starts_with("/proc") {
            return Err(JobError::InputKind(end.unwrap_or(link.source)));
        }
        // The guest has devices and a /proc of its own.
        let way = Trace::of(&link.source).map_err(unreadable)?;
        let target = if way.links.iter().chain([&way.end]).any(|step| step.starts_with("/proc"))
            || kind.is_some_and(|kind| !kind.is_file() && !kind.is_dir())
            || is_container && tree.has_own_end(&link.source).map_err(unreadable)?
        {
            own_target
        } else if let Some(target) = end.as_ref().and_then(retarget) {
            target
        } else if tree.has_own_end(&link.source).map_err(unreadable)? {
            if let Some(end) = end {
                return Err(JobError::LinkIsAmbiguous { link: link.source, end });
            }
            own_target
        } else if let Some(source) =
            end.filter(|end| !is_container && !self.open_folders.iter().any(|it| it.starts_with(end)))
        {
            // The input itself may lie in a state folder, among the user's own files.
            for above in source.ancestors().filter(|it| !tree.source.starts_with(it)) {
                if self.is_secret(above)? || holds_secrets(CWD, above).map_err(unreadable)? {
                    self.found.remarks.push(Remark::SecretLeftOut { path: link.source });
                    return Ok(());
                }
            }
            if has_a_strangers_link(&way).map_err(unreadable)? {
                return Err(JobError::StrangersLink { link: link.source, end: source });
            }
            self.found.followed.push(link.source);
            let copy = Place { source, guest_path: link.guest_path };
            return self.add(&copy, &copy.source, &copy.guest_path);
        } else {
            self.found
                .remarks
                .push(Remark::LinkDangles { link: link.source.clone(), target: own_target.clone() });
            own_target
        };
        self.found.entries.push(Entry { target: Some(target), ..link });
        Ok(())
    }
}

/// Whether a link on the way belongs neither to this user or root, nor to the owner of what it leads to.
pub(crate) fn has_a_strangers_link(way: &Trace) -> io::Result<bool> {
    let owner = |path: &PathBuf| fs::symlink_metadata(path).map(|it| it.uid());
    let trusted = [0, geteuid().as_raw(), owner(&way.end)?];
    way.links.iter().try_fold(false, |has, link| Ok(has || !trusted.contains(&owner(link)?)))
}

/// Its device and inode, if it is there.
fn identity(path: &Path) -> Result<Option<(u64, u64)>, JobError> {
    Ok(if_present(fs::metadata(path)).map_err(JobError::input(path))?.map(|it| (it.dev(), it.ino())))
}
