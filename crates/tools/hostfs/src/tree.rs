//! All shares as one tree, and the only code that opens the host's files.
//!
//! A path here begins with its share's position, as in `0/lane1/reads.fq`. The rest is resolved by `cap-std`, beneath a
//! folder that is held open, so neither `..` nor a link can lead out, however the host's files are moved meanwhile.

use std::ffi::{OsStr, OsString};
use std::os::fd::OwnedFd;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use cap_std::fs::{Dir, File, Metadata, MetadataExt, OpenOptions, OpenOptionsExt};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, Mode, OFlags, StatxAttributes, StatxFlags, fstat, makedev, statx};
use spanvm_job::{Place, holds_secrets, if_present, open_resolved, resolve};

use crate::error;

/// A folder that no guest has.
pub(crate) const NOWHERE: &str = "/proc/not-shared";

/// A folder, and a place's name in it.
type Anchor = (Arc<Dir>, PathBuf);

pub(crate) struct Tree {
    places: Vec<Place>,
    /// Those, and the inputs that the guest has copies of.
    given: Vec<Place>,
    /// The host's paths of inputs whose places in the guest may not be on record.
    pub unplaced: Vec<PathBuf>,
    /// For each place, once it has been opened.
    anchors: Vec<Mutex<Option<Anchor>>>,
    /// Whatever comes to be at these paths is hidden, such as a new copy of the key.
    hidden_paths: Vec<PathBuf>,
    /// By device and inode, so that no other name leads to them either. Each is held open, since a new file would otherwise
    /// get the inode of one that was removed.
    hidden: Vec<((u64, u64), OwnedFd)>,
}

impl Tree {
    pub fn new(places: Vec<Place>, inputs: Vec<Place>, secrets: &[PathBuf]) -> io::Result<Self> {
        let given = [places.clone(), inputs].concat();
        let anchors = places.iter().map(|_| Mutex::default()).collect();
        let hidden_paths = secrets.iter().map(|path| resolve(path)).collect::<io::Result<_>>()?;
        let hold = |path: &PathBuf| {
            let held = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
            io::Result::Ok((fstat(&held).map(|it| (it.st_dev, it.st_ino))?, held))
        };
        let hidden = secrets.iter().flat_map(|path| if_present(hold(path)).transpose());
        let hidden = hidden.collect::<io::Result<_>>()?;
        Ok(Self { places, given, unplaced: Vec::new(), anchors, hidden_paths, hidden })
    }

    fn hides(&self, path: &Path, identity: (u64, u64)) -> bool {
        self.hidden.iter().any(|(it, _)| *it == identity) || self.hidden_paths.contains(&self.host_path(path))
    }

    /// Tells which names in a folder are mounts that are shown. It asks none of their file servers, which may hang.
    pub fn mounts_in(&self, path: &Path) -> impl Fn(&OsStr) -> bool {
        let folder = self.resolve(path).and_then(|(folder, rest)| folder.open_dir(rest)).ok();
        let flags = AtFlags::STATX_DONT_SYNC | AtFlags::SYMLINK_NOFOLLOW | AtFlags::NO_AUTOMOUNT;
        move |name| {
            let found = folder.as_ref().and_then(|folder| statx(folder, name, flags, StatxFlags::INO).ok());
            found.is_some_and(|it| {
                it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)
                    && matches!(u32::from(it.stx_mode) & libc::S_IFMT, libc::S_IFDIR | libc::S_IFREG)
                    && !self
                        .hides(&path.join(name), (makedev(it.stx_dev_major, it.stx_dev_minor), it.stx_ino))
            })
        }
    }

    /// A share's top does not count as one.
    pub fn is_mount(&self, path: &Path) -> bool {
        path.parent().zip(path.file_name()).is_some_and(|(folder, name)| self.mounts_in(folder)(name))
    }

    /// What is not shown is not there.
    pub fn metadata(&self, path: &Path) -> io::Result<Metadata> {
        self.find(path)?.ok_or(error(libc::ENOENT))
    }

    /// `None` if it is not shown. Pipes, sockets and devices mean nothing to the guest. A link is not followed.
    pub fn find(&self, path: &Path) -> io::Result<Option<Metadata>> {
        let (folder, rest) = self.resolve(path)?;
        let metadata = folder.symlink_metadata(&rest)?;
        let is_plain = metadata.is_file() || metadata.is_dir() || metadata.is_symlink();
        let is_secret = path.iter().count() > 1 && holds_secrets(&*folder, &rest)?;
        let is_shown = is_plain && !is_secret && !self.hides(path, (metadata.dev(), metadata.ino()));
        Ok(is_shown.then_some(metadata))
    }

    /// The names in a folder, including any that are not shown. The empty path is the top.
    pub fn names(&self, path: &Path) -> io::Result<Vec<OsString>> {
        if path.as_os_str().is_empty() {
            return Ok((0..self.places.len()).map(|position| position.to_string().into()).collect());
        }
        let (folder, rest) = self.resolve(path)?;
        folder.read_dir(rest)?.map(|entry| Ok(entry?.file_name())).collect()
    }

    /// A folder that may be read but not searched can be opened, and yet has no [`Tree::names`].
    pub fn check_listable(&self, path: &Path) -> io::Result<()> {
        let (folder, rest) = self.resolve(path)?;
        folder.read_dir(rest).map(drop)
    }

    /// It does not wait if a pipe has taken the file's place.
    pub fn open(&self, path: &Path) -> io::Result<File> {
        let (folder, rest) = self.resolve(path)?;
        folder.open_with(rest, OpenOptions::new().read(true).custom_flags(libc::O_NONBLOCK | libc::O_NOCTTY))
    }

    /// `None` for a folder on another file system than its share, which could not be unmounted while it is held.
    pub fn hold_folder(&self, path: &Path) -> Option<Dir> {
        let (share, rest) = self.resolve(path).ok()?;
        let folder = share.open_dir(rest).ok()?;
        (folder.dir_metadata().ok()?.dev() == share.dir_metadata().ok()?.dev()).then_some(folder)
    }

    /// A link's target on the host.
    pub fn own_target(&self, path: &Path) -> io::Result<PathBuf> {
        let (folder, rest) = self.resolve(path)?;
        folder.read_link_contents(rest)
    }

    /// A link's target in the guest, and whether that is known to lead nowhere.
    pub fn link_target(&self, path: &Path) -> io::Result<(PathBuf, bool)> {
        let (own_target, place) = (self.own_target(path)?, &self.places[self.split(path)?.0]);
        let link = self.host_path(path);
        let end = if_present(fs::canonicalize(&link))?;
        if end.is_none() && place.has_own_end(&link)?
            || end.is_some() && Place::has_the_same_way(&link, &self.places)?
        {
            return Ok((own_target, false));
        }
        let is_input = end.as_ref().is_some_and(|end| self.unplaced.iter().any(|it| end.starts_with(it)));
        match end.as_ref().map(|end| place.retarget(&link, &own_target, end, &self.given)) {
            Some(Some(target)) => Ok((target, false)),
            Some(None) if is_input => Ok((own_target, false)),
            // Beside the share, the guest has other files than the host.
            Some(None) if climbs_out(path, &own_target) && place.source != place.guest_path => {
                Ok((Path::new(NOWHERE).join(own_target), true))
            }
            _ => Ok((own_target, true)),
        }
    }

    /// The name by which the user knows it.
    pub fn host_path(&self, path: &Path) -> PathBuf {
        let on_host =
            |(position, rest): (usize, &Path)| self.places[position].source.iter().chain(rest).collect();
        self.split(path).map(on_host).unwrap_or_default()
    }

    fn split<'a>(&self, path: &'a Path) -> io::Result<(usize, &'a Path)> {
        let mut steps = path.iter();
        let first = steps.next().and_then(|name| name.to_str()).unwrap_or_default();
        let position =
            first.parse().ok().filter(|&it: &usize| it < self.places.len() && it.to_string() == first);
        Ok((position.ok_or(error(libc::ENOENT))?, steps.as_path()))
    }

    /// A folder that has been removed would pass for an empty one, so its path is opened again.
    fn resolve(&self, path: &Path) -> io::Result<(Arc<Dir>, PathBuf)> {
        let (position, rest) = self.split(path)?;
        let known = self.anchors[position].lock().clone();
        let (folder, name) = match known {
            Some(anchor) if anchor.0.dir_metadata().is_ok_and(|it| it.nlink() > 0) => anchor,
            _ => {
                let anchor = open_anchor(&self.places[position].source)?;
                self.anchors[position].lock().insert(anchor).clone()
            }
        };
        Ok((folder, name.iter().chain(rest).collect()))
    }
}

/// Whether the relative target of the link at `path` leaves its share.
fn climbs_out(path: &Path, target: &Path) -> bool {
    let step = |depth: usize, step| match step {
        Component::ParentDir => depth.checked_sub(1),
        Component::Normal(_) => Some(depth + 1),
        _ => Some(depth),
    };
    target.is_relative()
        && target.components().try_fold(path.iter().count().saturating_sub(2), step).is_none()
}

/// A single file is reached through its folder. Nothing else in that folder has a path in the tree.
fn open_anchor(source: &Path) -> io::Result<Anchor> {
    let is_folder = fs::metadata(source)?.is_dir();
    let in_parent = source.parent().zip(source.file_name()).filter(|_| !is_folder);
    let (folder, name) = in_parent.unwrap_or((source, ".".as_ref()));
    Ok((Arc::new(open_resolved(folder)?.into()), name.into()))
}
