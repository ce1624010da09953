//! How many writes or reads a job's clients have made on each of the user's streams.
//!
//! The count is raised in the state folder first, and then in its [witnesses](crate::folder::witness). So a witness is ahead only if the folder
//! has been put back, or a copy of it has gone on. The folder's record of that stream is then [in doubt](crate::folder::copied).

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use spanvm_disk::RunId;

use super::witness::{self, Writers};

pub(crate) const RECORDS: [&str; 5] =
    ["stdin.json", "stdout.offset", "stderr.offset", "stdout.shown", "stderr.shown"];
/// The file has a count for each of the [`RECORDS`], and is less than a sector.
const NAME: &str = "steps";
const COUNT_BYTES: usize = size_of::<u64>();

/// The count of one stream.
pub(crate) struct Steps {
    own: File,
    witnesses: Writers<u64>,
    position: u64,
}

impl Steps {
    /// `record` is the path of one of the [`RECORDS`].
    pub fn open(record: &Path, run: RunId) -> io::Result<Self> {
        let position = position_of(record);
        let witnesses = Writers::start(move |home| {
            let open = move || open(&witness::folder_in(&home, run)?.join(NAME)).ok();
            let mut file = open();
            move |count| {
                // A slow disk may only now have made the witness.
                file = file.take().or_else(&open);
                file.iter().for_each(|file| _ = write(file, position, count));
            }
        });
        Ok(Self { own: open(&record.with_file_name(NAME))?, witnesses, position })
    }

    /// If a witness is ahead, this calls `put_in_doubt`, and then takes over its count.
    pub fn catch_up(
        record: &Path,
        run: RunId,
        put_in_doubt: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let (own, position) = (open(&record.with_file_name(NAME))?, position_of(record));
        let witnesses = witness::folders(run).flat_map(|folder| File::open(folder.join(NAME)));
        let most = witnesses.flat_map(|file| read(&file, position)).max().unwrap_or(0);
        if most <= read(&own, position)? {
            return Ok(());
        }
        put_in_doubt().and_then(|()| write(&own, position, most)).and_then(|()| own.sync_data())
    }

    /// Counts one more. It must be durable if the stream's record is, or a loss of power would look like a rollback.
    pub fn add(&self, is_durable: bool) -> io::Result<()> {
        let count = read(&self.own, self.position)?.saturating_add(1);
        write(&self.own, self.position, count)?;
        if is_durable {
            self.sync()?;
        }
        self.witnesses.note(count);
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        self.own.sync_data()
    }
}

fn position_of(record: &Path) -> u64 {
    let index = RECORDS.iter().position(|name| record.ends_with(name)).expect("it is a stream's record");
    (index * COUNT_BYTES) as u64
}

fn read(file: &File, position: u64) -> io::Result<u64> {
    let mut bytes = [0; COUNT_BYTES];
    file.read_exact_at(&mut bytes, position).map(|()| u64::from_le_bytes(bytes))
}

fn write(file: &File, position: u64, count: u64) -> io::Result<()> {
    file.write_all_at(&count.to_le_bytes(), position)
}

/// A new file is written and not merely sized, so that counting needs no room.
fn open(path: &Path) -> io::Result<File> {
    let file = File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
    let size = file.metadata()?.len();
    let lacking = (RECORDS.len() * COUNT_BYTES).saturating_sub(size as usize);
    file.write_all_at(&vec![0; lacking], size).map(|()| file)
}
