//! `--workdir`: a folder of the host's that the job can write, and whose changes come back when it ends.
//!
//! The guest lays an overlay on a share of it. At the end it sends each changed file under a number, and then a [`plan`]. Those
//! arrive as results do, in a hidden *draft* folder. Only when all are whole and synced does the [`merge`] begin. The draft is
//! removed once the job's folder says that the merge is over, so a client that is killed at any point leaves the rest to the next.

mod baseline;
mod merge;
mod plan;
mod survey;

use std::ffi::OsString;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::fs::{Mode, mkdirat};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use self::baseline::Baseline;
use crate::record::{Kind, Record};
use crate::reserved::Reserved;
use crate::{Destination, JobError, Place, Remark, Results, if_present, open_resolved};

/// Where the guest's root disk has what the job has made or changed, as in `guest/linux/runner/workdir.c`.
pub const CHANGES_PATH: &str = "/.spanvm/changes";
const PLAN: &str = "plan";

/// A `--workdir`, as it was before its job. Its paths are absolute.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Workdir {
    /// It has no link in it.
    path: PathBuf,
    /// Another path by which the user knows it.
    alias: Option<PathBuf>,
    umask: u32,
    /// The name of the draft folder.
    draft: OsString,
    /// What is shared only since a link leads to it.
    linked: Vec<PathBuf>,
    /// All else that the guest is given.
    given: Vec<PathBuf>,
    /// Paths that no change may take or remove.
    reserved: Vec<OsString>,
    baseline: Baseline,
}

impl Workdir {
    /// Where it is, on the host and in the guest.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// What is shared for it. The folder itself is last.
    pub(crate) fn places(&self) -> impl Iterator<Item = Place> {
        let paths = self.linked.iter().chain([&self.path]);
        paths.map(|path| Place { source: path.clone(), guest_path: path.clone() })
    }

    /// The record that mounts it, if it is the share with this `number`.
    pub(crate) fn record(&self, number: u64) -> Record<'_> {
        let data = self.alias.as_deref().unwrap_or("".as_ref()).as_os_str().as_bytes();
        let name = self.path.as_os_str().as_bytes();
        Record { number, name, data, mode: self.umask, ..Record::new(Kind::Workdir) }
    }

    /// What the job's folder keeps of it. No change may take one of the `reserved` paths.
    pub(crate) fn encode(&self, reserved: &[PathBuf]) -> Result<Vec<u8>, JobError> {
        let absolute = |path: &PathBuf| std::path::absolute(path).map(OsString::from);
        let reserved = reserved.iter().map(absolute).collect::<io::Result<_>>();
        let encode =
            |reserved| postcard::to_stdvec(&Self { reserved, ..self.clone() }).map_err(io::Error::other);
        reserved.and_then(encode).map_err(JobError::workdir(&self.path))
    }

    pub(crate) fn load(file: &Path) -> Result<Self, JobError> {
        let decode = |bytes: Vec<u8>| postcard::from_bytes(&bytes).map_err(io::Error::other);
        fs::read(file).and_then(decode).map_err(JobError::state(file))
    }

    /// Makes the draft folder if it is missing. It is private, since its files may be bound for private folders.
    pub(crate) fn open_draft(&self) -> Result<Results, JobError> {
        let make = |top: OwnedFd| match mkdirat(&top, &self.draft, Mode::RWXU) {
            Ok(()) | Err(Errno::EXIST) => fs::File::open(&self.path)?.sync_all(),
            Err(errno) => Err(errno.into()),
        };
        open_resolved(&self.path).and_then(make).map_err(JobError::workdir(&self.path))?;
        Results::open(&Destination::at(CHANGES_PATH.as_ref(), &self.path.join(&self.draft)))
    }

    /// Carries out the plan in the draft, and syncs all that it has changed. Returns what could not be done as the job did it.
    pub(crate) fn merge(&self) -> Result<Vec<Remark>, JobError> {
        let (draft, mut reserved) = (self.path.join(&self.draft), Reserved::default());
        let plan = fs::read(draft.join(PLAN)).map_err(JobError::workdir(&draft))?;
        for path in self.reserved.iter().map(Path::new) {
            reserved.add(path).map_err(|source| JobError::Protect { path: path.to_owned(), source })?;
        }
        merge::merge(self, &reserved, &plan::decode(&plan)?)
    }

    pub(crate) fn remove_draft(&self) -> Result<(), JobError> {
        let draft = self.path.join(&self.draft);
        if_present(fs::remove_dir_all(&draft)).map(drop).map_err(JobError::workdir(&draft))
    }
}
