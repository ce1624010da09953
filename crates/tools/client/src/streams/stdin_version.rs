//! Whether a file on stdin still has the bytes that it had for the last client.
//!
//! Any user can put back its size and its time of modification, but not its time of change. A move, a copy or a `chmod` changes that
//! time too, and no byte, so then a digest decides. The digest is made beside the job, which need not wait for it.

use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::{io, thread};

use serde::{Deserialize, Serialize};
use spanvm_control::folder::{load_json, save_json_durably};
use spanvm_job::if_present;
use xxhash_rust::xxh3::Xxh3;

#[derive(Serialize, Deserialize)]
struct Version {
    changed: (i64, i64),
    digest: Option<u64>,
}

/// Records the version of a `file` at `path`.
pub(crate) fn note(path: PathBuf, file: &File) -> io::Result<()> {
    let (file, changed) = (file.try_clone()?, changed(file)?);
    save_json_durably(&path, &Version { changed, digest: None })?;
    // Without a digest, the next client goes on only with a file that has not been touched.
    thread::spawn(move || {
        let digest = digest(&file, u64::MAX)?;
        save_json_durably(
            &path,
            &Version { changed, digest: (self::changed(&file)? == changed).then_some(digest) },
        )
    });
    Ok(())
}

/// A file `looks_the_same` by its inode, size and time of modification. Format version 2 has no record, and goes by that alone.
pub(crate) fn is_same(path: &Path, file: &File, looks_the_same: bool) -> io::Result<bool> {
    let Some(last) = if_present(load_json::<Version>(path))? else { return Ok(looks_the_same) };
    Ok(looks_the_same && last.changed == changed(file)?
        || last.digest.is_some() && last.digest == Some(digest(file, u64::MAX)?))
}

/// Whether a `file` is proven to begin with all of the recorded one, which had so many `bytes`.
pub(crate) fn begins_the_same(path: &Path, file: &File, bytes: u64) -> io::Result<bool> {
    let Some(Version { digest: Some(last), .. }) = if_present(load_json(path))? else { return Ok(false) };
    Ok(last == digest(file, bytes)?)
}

fn changed(file: &File) -> io::Result<(i64, i64)> {
    file.metadata().map(|it| (it.ctime(), it.ctime_nsec()))
}

fn digest(file: &File, max_bytes: u64) -> io::Result<u64> {
    let (mut digest, mut buffer, mut offset) = (Xxh3::new(), vec![0; 1 << 20], 0);
    while let count @ 1.. = (file.read_at(&mut buffer, offset)? as u64).min(max_bytes - offset) {
        digest.update(&buffer[..count as usize]);
        offset += count;
    }
    Ok(digest.digest())
}
