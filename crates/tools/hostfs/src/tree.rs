//! All shares as one tree, and the only code that opens the host's files.
//!
//! A path here begins with its share's position, as in `0/lane1/reads.fq`. The rest is resolved by `cap-std`, beneath a
//! folder that is held open, so neither `..` nor a link can lead out, however the host's files are moved meanwhile.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::{fs, io};

use cap_std::fs::{Dir, File, Metadata, MetadataExt, OpenOptions, OpenOptionsExt};
use spanvm_job::{Place, open_resolved};

use crate::error;

/// The true reasons why a link leads nowhere.
const DEAD_ENDS: [i32; 5] = [libc::ENOENT, libc::ENOTDIR, libc::EACCES, libc::ELOOP, libc::ENAMETOOLONG];

pub(crate) struct Tree {
    places: Vec<Place>,
    /// For each place, once it has been opened: a folder, and the place's name in it.
    anchors: Vec<OnceLock<(Dir, PathBuf)>>,
    /// By device and inode, so that no other name leads to them either.
    hidden: Vec<(u64, u64)>,
}

impl Tree {
    pub fn new(places: Vec<Place>, hidden: &[PathBuf]) -> Self {
        let anchors = places.iter().map(|_| OnceLock::new()).collect();
        let hidden = hidden.iter().flat_map(fs::metadata).map(Metadata::from_just_metadata);
        Self { places, anchors, hidden: hidden.map(|it| (it.dev(), it.ino())).collect() }
    }

    /// What is not shown is not there.
    pub fn metadata(&self, path: &Path) -> io::Result<Metadata> {
        self.find(path)?.ok_or(error(libc::ENOENT))
    }

    /// `None` if it is not shown. Pipes, sockets and devices mean nothing to the guest. A link is not followed.
    pub fn find(&self, path: &Path) -> io::Result<Option<Metadata>> {
        let (folder, rest) = self.resolve(path)?;
        let metadata = folder.symlink_metadata(rest)?;
        let is_plain = metadata.is_file() || metadata.is_dir() || metadata.is_symlink();
        let is_shown = is_plain && !self.hidden.contains(&(metadata.dev(), metadata.ino()));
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

    /// It does not wait if a pipe has taken the file's place.
    pub fn open(&self, path: &Path) -> io::Result<File> {
        let (folder, rest) = self.resolve(path)?;
        folder.open_with(rest, OpenOptions::new().read(true).custom_flags(libc::O_NONBLOCK | libc::O_NOCTTY))
    }

    /// A link's target in the guest, and whether that is known to lead nowhere.
    pub fn link_target(&self, path: &Path) -> io::Result<(PathBuf, bool)> {
        let ((folder, rest), place) = (self.resolve(path)?, &self.places[self.split(path)?.0]);
        let own_target = folder.read_link_contents(rest)?;
        if place.is_a_system() {
            return Ok((own_target, false));
        }
        // A fault on the way to its end must not pass for a link that leads nowhere.
        if let Err(reason) = fs::canonicalize(self.host_path(path))
            && !DEAD_ENDS.contains(&reason.raw_os_error().unwrap_or(0))
        {
            return Err(reason);
        }
        Ok(place.retarget(&self.host_path(path), &self.places).map_or((own_target, true), |it| (it, false)))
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

    fn resolve(&self, path: &Path) -> io::Result<(&Dir, PathBuf)> {
        let (position, rest) = self.split(path)?;
        let (folder, name) = match self.anchors[position].get() {
            Some(anchor) => anchor,
            None => {
                let anchor = open_anchor(&self.places[position].source)?;
                self.anchors[position].get_or_init(|| anchor)
            }
        };
        Ok((folder, name.iter().chain(rest).collect()))
    }
}

/// A single file is reached through its folder. Nothing else in that folder has a path in the tree.
fn open_anchor(source: &Path) -> io::Result<(Dir, PathBuf)> {
    let in_parent = source.parent().zip(source.file_name()).filter(|_| !source.is_dir());
    let (folder, name) = in_parent.unwrap_or((source, ".".as_ref()));
    Ok((open_resolved(folder)?.into(), name.into()))
}
