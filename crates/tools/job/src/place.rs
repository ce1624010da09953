//! Where a file or folder of the host's appears in the guest, and where its links should then lead.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};
use std::{fs, io};

use serde::{Deserialize, Serialize};

use crate::paths::Trace;
use crate::{JobError, if_present};

pub(crate) const JOB_PATH: &str = "/job";
const CONTAINER_PATH: &str = "/container";

/// What the guest cannot do without.
const SYSTEM: [&str; 11] = [
    "/.spanvm",
    "/bin",
    "/etc",
    "/lib",
    "/lib64",
    "/proc",
    "/run/containers",
    "/sbin",
    "/sys",
    "/usr/bin",
    "/usr/lib",
];

/// Whether a mount at a path would hide what the guest needs, or lie among that.
pub(crate) fn covers_the_system(path: &Path) -> bool {
    let hides = |own: &&str| Path::new(own).starts_with(path);
    SYSTEM.iter().any(|own| hides(own) || path.starts_with(own))
        || [JOB_PATH, "/dev", "/usr/sbin"].iter().any(hides)
}

/// Whether a link to a path means the guest's file, and not the host's.
pub(crate) fn is_guests_own(path: &Path) -> bool {
    covers_the_system(path)
        || [JOB_PATH, CONTAINER_PATH, "/usr"].iter().any(|own| path.starts_with(own))
        || ["/tmp", "/var", "/var/tmp", "/root", "/dev/shm"].iter().any(|own| path == Path::new(own))
}

/// One `--in` or `--share`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// The host's path. It is absolute, and has no link in it.
    pub source: PathBuf,
    /// The guest's path. It is absolute too.
    pub guest_path: PathBuf,
}

impl Place {
    /// Reads the `SOURCE[:NAME]` of a `flag`.
    pub fn parse(flag: &'static str, word: &Path) -> Result<Self, JobError> {
        let (given, name) = Self::split(flag, word)?;
        Self::new(flag, word, given, name)
    }

    /// Where the guest would have a `SOURCE[:NAME]`, even if that source is missing.
    pub fn guest_path_of(word: &Path) -> PathBuf {
        let (given, name) = Self::split("", word).unwrap_or((word, None));
        Path::new(JOB_PATH).join(name.or(given.file_name().map(Path::new)).unwrap_or(given))
    }

    pub(crate) fn of_container(path: &Path) -> Result<Self, JobError> {
        Self::new("--container", path, path, Some(Path::new(CONTAINER_PATH)))
    }

    fn new(flag: &'static str, word: &Path, given: &Path, name: Option<&Path>) -> Result<Self, JobError> {
        let unreadable = |source| JobError::Input { flag, path: given.to_owned(), source };
        let kind = fs::metadata(given).map_err(unreadable)?;
        if !kind.is_file() && !kind.is_dir() {
            return Err(JobError::InputKind(given.to_owned()));
        }
        let source = fs::canonicalize(given).map_err(unreadable)?;
        let own_name = || given.file_name().or(source.file_name()).map(Path::new);
        let name = name.or_else(own_name).unwrap_or(Path::new(""));
        let guest_path: PathBuf = Path::new(JOB_PATH).join(name).components().collect();
        let climbs = guest_path.components().any(|step| step == Component::ParentDir);
        if climbs || Path::new(JOB_PATH).starts_with(&guest_path) {
            return Err(JobError::InputName(word.to_owned()));
        }
        Ok(Self { source, guest_path })
    }

    /// A word that names a file is all SOURCE, whatever colons it has.
    pub(crate) fn split<'a>(
        flag: &'static str,
        word: &'a Path,
    ) -> Result<(&'a Path, Option<&'a Path>), JobError> {
        let unreadable = |source| JobError::Input { flag, path: word.to_owned(), source };
        let is_absent = if_present(word.symlink_metadata()).map_err(unreadable)?.is_none();
        let bytes = word.as_os_str().as_bytes();
        if is_absent
            && matches!(Vec::from_iter(bytes.split(|&byte| byte == b':'))[..], [_, [b'/', ..], b"ro" | b"rw"])
        {
            return Err(JobError::MountOption(word.to_owned()));
        }
        let colon = bytes.iter().rposition(|&byte| byte == b':').filter(|_| is_absent);
        let path = |bytes| Path::new(OsStr::from_bytes(bytes));
        Ok(colon.map_or((word, None), |colon| (path(&bytes[..colon]), Some(path(&bytes[colon + 1..])))))
    }

    /// Like [`Place::parse`], for each time that the flag was given.
    pub fn parse_all(flag: &'static str, words: &[PathBuf]) -> Result<Vec<Self>, JobError> {
        words.iter().map(|word| Self::parse(flag, word)).collect()
    }

    /// Each path at which these places show the host's resolved `path`, with a zero after it.
    pub fn list_showings(places: &[Self], path: &Path) -> Vec<u8> {
        let shown = places
            .iter()
            .filter_map(|it| Some(it.guest_path.iter().chain(path.strip_prefix(&it.source).ok()?)));
        shown.flat_map(|steps| [PathBuf::from_iter(steps).as_os_str().as_bytes(), &[0]].concat()).collect()
    }

    /// Whether the guest has it at the host's own path.
    pub(crate) fn is_at_own_path(&self) -> bool {
        self.source == self.guest_path
    }

    /// Refuses places of which one would hide another, or be made twice.
    pub(crate) fn check_apart<'a>(places: impl IntoIterator<Item = &'a Self>) -> Result<(), JobError> {
        let mut sorted = Vec::from_iter(places);
        sorted.sort_by_key(|place| &place.guest_path);
        let clash = sorted.windows(2).find(|pair| pair[1].guest_path.starts_with(&pair[0].guest_path));
        clash.map_or(Ok(()), |pair| Err(JobError::InputName(pair[1].source.clone())))
    }

    /// The target to give to a link that lies in this place, at the host's path `link`, so that it leads the guest to the
    /// file `end`, as its `target` does the host. `None` if that file is in none of the `places`.
    pub fn retarget(&self, link: &Path, target: &Path, end: &Path, places: &[Self]) -> Option<PathBuf> {
        let depth = link.strip_prefix(&self.source).ok()?.components().count().checked_sub(1)?;
        let in_guest = |place: &Self| {
            let rest = end.strip_prefix(&place.source).ok()?;
            Some(place.guest_path.iter().chain(rest).collect())
        };
        // A link that stays within its own tree is left relative, so that the tree can be copied.
        let within = crate::links::confine(target, depth, &self.source);
        within
            .filter(|_| end.starts_with(&self.source))
            .or_else(|| [self].into_iter().chain(places).find_map(in_guest))
    }

    /// Whether the link at the host's path `link` needs no other target, since the guest has every step of its way at the same path.
    pub fn has_the_same_way(link: &Path, places: &[Self]) -> io::Result<bool> {
        let Trace { end, links, turns, .. } = Trace::of(link)?;
        let is_shown =
            |step: &PathBuf| places.iter().any(|it| it.is_at_own_path() && step.starts_with(&it.source));
        let is_above =
            |step: &PathBuf| places.iter().any(|it| it.is_at_own_path() && it.source.starts_with(step));
        Ok(links.iter().chain([&end]).all(is_shown) && turns.iter().all(|it| is_shown(it) || is_above(it)))
    }

    /// Whether the link at the host's path `link` would lead to a file of this place if this place were the root, as in a container.
    pub fn has_own_end(&self, link: &Path) -> io::Result<bool> {
        let Ok(rest) = link.strip_prefix(&self.source) else { return Ok(false) };
        let Trace { end, turns, .. } = Trace::under(&self.source, rest)?;
        Ok(!turns.contains(&self.source)
            && if_present(end.symlink_metadata())?.is_some_and(|it| !it.is_symlink()))
    }
}
