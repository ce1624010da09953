//! The small files that jobs have left on root disks that were freed.
//!
//! Nothing tells a small result in `/tmp` from a scratch file, and a kept disk takes room on three servers. So such files are
//! kept on this machine, as a tar archive for each run, until later ones have pushed it out.

use std::cmp::Reverse;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use spanvm_control::folder;
use spanvm_disk::RunId;
use spanvm_job::{Job, if_present};

use crate::folder::state::temporary_homes;
use crate::host::files::{beside, sync_folder_of};
use crate::record::run::Run;
use crate::{Error, StateFolder};

const MOST_ARCHIVES: usize = 1000;
const MOST_BYTES: u64 = 256 << 20;

/// Each lies beside a home of state folders, which so holds nothing once its runs have ended.
fn places(run: &Run) -> impl Iterator<Item = PathBuf> {
    let name = format!("{}.tar", run.id);
    temporary_homes().map(move |home| beside(&home, "-stayed").join(&name))
}

pub(crate) fn find(run: &Run) -> Option<PathBuf> {
    places(run).find(|path| path.exists())
}

/// Copies the job's archive to where it outlives the state folder, if it has one. This can be done again after a kill.
pub(crate) fn keep(state: &StateFolder, run: &Run) -> Result<Option<PathBuf>, Error> {
    let source = Job::archive(&state.job());
    let Some(bytes) = if_present(fs::read(&source)).map_err(Error::file("read", &source))? else {
        return Ok(None);
    };
    let write = |path: &Path| {
        let shelf = path.parent().expect("a file is in a folder");
        folder::create_private(shelf)?;
        make_room(shelf, bytes.len() as u64)?;
        let written = fs::write(path, &bytes).and_then(|()| File::open(path)?.sync_all());
        written.inspect_err(|_| _ = fs::remove_file(path))?;
        sync_folder_of(path).and_then(|()| sync_folder_of(shelf))
    };
    let mut attempts = places(run)
        .map(|path| write(&path).map_err(Error::file("write", &path)).map(|()| Some(path.clone())));
    let first = attempts.next().ok_or(Error::NoHome)?;
    first.or_else(|error| attempts.find(Result::is_ok).unwrap_or(Err(error)))
}

/// Removes the oldest archives, so that one of `bytes` fits.
fn make_room(shelf: &Path, mut bytes: u64) -> io::Result<()> {
    let describe = |entry: fs::DirEntry| {
        let (path, file) = (entry.path(), entry.metadata().ok()?);
        path.file_name()?.to_str()?.strip_suffix(".tar")?.parse::<RunId>().ok()?;
        Some((Reverse(file.modified().ok()?), file.len(), path))
    };
    let mut archives = Vec::from_iter(fs::read_dir(shelf)?.flatten().filter_map(describe));
    archives.sort();
    for (count, (_, size, path)) in (2..).zip(archives) {
        bytes += size;
        if count > MOST_ARCHIVES || bytes > MOST_BYTES {
            if_present(fs::remove_file(path))?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

    use super::*;

    #[test]
    fn oldest_archives_give_way_and_nothing_else_does() {
        let shelf = tempfile::tempdir().unwrap();
        let names = ["contigs.tar", "000000000000000c.tar", "000000000000000a.tar", "000000000000000b.tar"];
        for (second, name) in (0..).zip(names) {
            let file = File::create(shelf.path().join(name)).unwrap();
            file.set_len(MOST_BYTES / 3).unwrap();
            file.set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(second)).unwrap();
        }
        make_room(shelf.path(), 1024).unwrap();
        assert_eq!(names.map(|name| shelf.path().join(name).exists()), [true, false, true, true]);
    }
}
