//! How many writes or reads a job's clients have made on each of the user's streams.
//!
//! The count is raised in the state folder first, and then in its [witnesses](crate::witness). So a witness is ahead only if the folder
//! has been put back, or a copy of it has gone on. The folder's record of that stream is then [in doubt](crate::copied).

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use spanvm_disk::RunId;

use crate::copied::RECORDS;
use crate::witness;

/// The file has a count for each of the [`RECORDS`], and is less than a sector.
const NAME: &str = "steps";
const COUNT_BYTES: usize = size_of::<u64>();

/// The count of one stream.
pub(crate) struct Steps {
    own: File,
    witnesses: Vec<File>,
    position: u64,
}

impl Steps {
    /// `record` is the path of one of the [`RECORDS`].
    pub fn open(record: &Path, run: RunId) -> io::Result<Self> {
        let index = RECORDS.iter().position(|name| record.ends_with(name)).expect("it is a stream's record");
        let witnesses = witness::folders(run).flat_map(|folder| open(&folder.join(NAME))).collect();
        Ok(Self {
            own: open(&record.with_file_name(NAME))?,
            witnesses,
            position: (index * COUNT_BYTES) as u64,
        })
    }

    /// If a witness is ahead, this calls `put_in_doubt`, and then takes over its count.
    pub fn catch_up(&self, put_in_doubt: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let most = self.witnesses.iter().flat_map(|file| self.read(file)).max().unwrap_or(0);
        if most <= self.read(&self.own)? {
            return Ok(());
        }
        put_in_doubt().and_then(|()| self.write(&self.own, most)).and_then(|()| self.sync())
    }

    /// Counts one more. It must be durable if the stream's record is, or a loss of power would look like a rollback.
    pub fn add(&self, is_durable: bool) -> io::Result<()> {
        let count = self.read(&self.own)?.saturating_add(1);
        self.write(&self.own, count)?;
        if is_durable {
            self.sync()?;
        }
        self.witnesses.iter().for_each(|file| _ = self.write(file, count));
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        self.own.sync_data()
    }

    fn read(&self, file: &File) -> io::Result<u64> {
        let mut bytes = [0; COUNT_BYTES];
        file.read_exact_at(&mut bytes, self.position).map(|()| u64::from_le_bytes(bytes))
    }

    fn write(&self, file: &File, count: u64) -> io::Result<()> {
        file.write_all_at(&count.to_le_bytes(), self.position)
    }
}

/// A new file is written and not merely sized, so that counting needs no room.
fn open(path: &Path) -> io::Result<File> {
    let file = File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
    let size = file.metadata()?.len();
    let lacking = (RECORDS.len() * COUNT_BYTES).saturating_sub(size as usize);
    file.write_all_at(&vec![0; lacking], size).map(|()| file)
}
