//! The last durable mark that a client has seen of a guest with [redo logs](crate::cluster::redo). Logs that end before it are refused.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;

use spanvm_disk::RunId;
use spanvm_disk::redo::Point;

use super::witness::{self, Writers};
use crate::host::trusted;
use crate::{Error, StateFolder};

const NAME: &str = "shown";
const SECTOR_BYTES: usize = 512;

/// Notes the durable marks of a guest that runs: in its state folder, and in the witnesses that outlast a rollback of that.
#[derive(Clone, Default)]
pub(crate) struct Shown {
    noted: Point,
    witnesses: Option<Arc<Writers<Point>>>,
}

impl Shown {
    /// Whether a client has seen any, so that the guest keeps logs.
    pub fn exists(state: &StateFolder) -> bool {
        state.streams().join(NAME).exists()
    }

    /// The newest mark that is on record.
    pub fn of(state: &StateFolder, run: RunId) -> Result<Point, Error> {
        let path = state.streams().join(NAME);
        let own = read(&path, run).map_err(Error::file("read", &path))?;
        Ok(witness::folders(run)
            .filter_map(|folder| read(&folder.join(NAME), run).ok())
            .fold(own, Point::max))
    }

    /// Returns once the state folder's note is durable.
    pub fn note(&mut self, state: &StateFolder, run: RunId, mark: Point) -> Result<(), Error> {
        if mark <= self.noted {
            return Ok(());
        }
        let path = state.streams().join(NAME);
        let sync_name =
            || if self.witnesses.is_none() { File::open(state.streams())?.sync_all() } else { Ok(()) };
        let noted = raise(&path, run, mark).and_then(|file| file.sync_data()).and_then(|()| sync_name());
        noted.map_err(Error::file("write", &path))?;
        let start = || {
            Writers::start(move |home| {
                move |mark| _ = witness::folder_in(&home, run).map(|it| raise(&it.join(NAME), run, mark))
            })
        };
        self.witnesses.get_or_insert_with(|| Arc::new(start())).note(mark);
        self.noted = mark;
        Ok(())
    }
}

/// The file is one sector, which is written over. Any number of commands may do that at once.
fn raise(path: &Path, run: RunId, mark: Point) -> io::Result<File> {
    let opened = trusted::open(path, File::options().write(true).create(true).truncate(false).mode(0o644))?;
    let file = opened.ok_or(io::ErrorKind::NotFound)?;
    file.lock()?;
    let content = serde_json::to_string(&(run, mark.max(read(path, run).unwrap_or_default())))?;
    file.write_all_at(format!("{content:SECTOR_BYTES$}").as_bytes(), 0)?;
    file.unlock().map(|()| file)
}

/// A file that is missing, has never been synced, or is another run's tells nothing.
fn read(path: &Path, run: RunId) -> io::Result<Point> {
    let file = trusted::open(path, File::options().read(true))?;
    let bytes = file.map(|file| trusted::read(&file, SECTOR_BYTES)).transpose()?.unwrap_or_default();
    if bytes.iter().all(|&byte| byte == 0) {
        return Ok(Point::default());
    }
    let (its_run, mark): (RunId, Point) = serde_json::from_slice(&bytes)?;
    Ok(if its_run == run { mark } else { Point::default() })
}

#[cfg(test)]
mod tests {
    use spanvm_units::{Epoch, ViewId};

    use super::*;

    #[test]
    fn noted_mark_only_rises_and_is_of_one_run() {
        let folder = tempfile::tempdir().unwrap();
        let (path, point) =
            (folder.path().join(NAME), |view, epoch| Point { view: ViewId(view), epoch: Epoch(epoch) });
        for mark in [point(1, 9), point(2, 7), point(1, 10)] {
            raise(&path, RunId(1), mark).unwrap();
        }
        assert_eq!([1, 2].map(|run| read(&path, RunId(run)).unwrap()), [point(2, 7), Point::default()]);
    }
}
