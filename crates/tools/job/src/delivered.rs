//! The list of the results that the guest has been let forget.
//!
//! `--out` may have lost some by the time that the next client comes, or lie on a file system that is not mounted. The rest
//! would then pass for all.
//!
//! The list is only appended to. Each entry is a zero, and then a checksum, a size and a name, parted by spaces. One that a loss of
//! power has torn is passed over, since the guest still has its result. Before the first zero, format version 2 has one bare name.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_64;

use crate::{JobError, Results, if_present};

pub(crate) const DELIVERED_FILE: &str = "delivered";

pub(crate) struct Delivered {
    folder: PathBuf,
    unsynced: Vec<u8>,
}

impl Delivered {
    pub fn of_job(folder: &Path) -> Self {
        Self { folder: folder.to_owned(), unsynced: Vec::new() }
    }

    /// Adds a result that has just been put in its place, unless it was left out.
    pub fn add(&mut self, results: &Results, name: &[u8]) -> Result<(), JobError> {
        if let Some(size) = results.size_of(name)? {
            self.unsynced.push(0);
            self.unsynced.extend(encode(size, name));
        }
        Ok(())
    }

    pub fn sync(&mut self) -> Result<(), JobError> {
        let path = self.folder.join(DELIVERED_FILE);
        let append = || {
            let mut file = File::options().append(true).create(true).open(&path)?;
            file.write_all(&self.unsynced).and_then(|()| file.sync_all())?;
            File::open(&self.folder)?.sync_all()
        };
        if !self.unsynced.is_empty() {
            append().map_err(JobError::state(&path))?;
            self.unsynced.clear();
        }
        Ok(())
    }

    /// Fails unless every result on the list is there, with its size.
    pub fn check(&self, results: &Results) -> Result<(), JobError> {
        let path = self.folder.join(DELIVERED_FILE);
        let Some(file) = if_present(File::open(&path)).map_err(JobError::state(&path))? else {
            return Ok(());
        };
        for (index, entry) in BufReader::new(file).split(0).enumerate() {
            let entry = entry.map_err(JobError::state(&path))?;
            let lost = match decode(&entry) {
                Some((size, name)) => (results.size_of(name)? != Some(size)).then_some(name),
                None if index == 0 && !entry.is_empty() => {
                    results.size_of(&entry)?.is_none().then_some(&entry[..])
                }
                None => None,
            };
            if let Some(name) = lost {
                return Err(JobError::ResultsGone(results.path().join(OsStr::from_bytes(name))));
            }
        }
        Ok(())
    }
}

fn encode(size: u64, name: &[u8]) -> Vec<u8> {
    let covered = [format!("{size} ").as_bytes(), name].concat();
    [format!("{:016x} ", xxh3_64(&covered)).into_bytes(), covered].concat()
}

fn decode(entry: &[u8]) -> Option<(u64, &[u8])> {
    let mut fields = entry.splitn(3, |&byte| byte == b' ').skip(1);
    let (size, name) = (str::from_utf8(fields.next()?).ok()?.parse().ok()?, fields.next()?);
    (encode(size, name) == entry).then_some((size, name))
}
