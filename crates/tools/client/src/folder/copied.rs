//! Whether the records of a job's streams are a copy, as from a backup. A newer client may then have got further than they say.
//!
//! No tool that copies a file can give the copy its time of change. So each client makes an empty file, the *stamp*, and records
//! that time. If the next client finds another, it puts every stream in doubt, until that stream has proof or has been refused.
//! A rollback of the whole file system keeps that time, and shows in the count of a stream's [steps](crate::folder::steps) instead.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use spanvm_control::folder::{load_json, save_json_durably};
use spanvm_disk::RunId;
use spanvm_job::if_present;

use super::steps::{RECORDS, Steps};
use crate::host::files::{beside, sync_folder_of};

const STAMP_RECORD: &str = "stamp.json";

#[derive(PartialEq, Serialize, Deserialize)]
struct Stamp {
    number: u64,
    changed: (i64, i64),
}

/// Puts the streams in doubt if their folder is a copy or has been rolled back, and makes a new stamp.
pub(crate) fn check(streams: &Path, run: RunId) -> io::Result<()> {
    for record in RECORDS.map(|name| streams.join(name)) {
        Steps::catch_up(&record, run, || put_in_doubt(&record))?;
    }
    let path = |number| streams.join(format!("stamp-{number:x}"));
    let read = |number| {
        fs::metadata(path(number)).map(|it| Stamp { number, changed: (it.ctime(), it.ctime_nsec()) })
    };
    let renew = |number| {
        File::create(path(number))?.sync_all()?;
        save_json_durably(&streams.join(STAMP_RECORD), &read(number)?)
    };
    let Some(last) = if_present(load_json::<Stamp>(&streams.join(STAMP_RECORD)))? else {
        return renew(rand::random::<u64>());
    };
    let is_copy = if_present(read(last.number))?.is_none_or(|found| found != last);
    let replace = || renew(rand::random()).map(|()| drop(fs::remove_file(path(last.number))));
    if is_copy {
        RECORDS.iter().try_for_each(|name| put_in_doubt(&streams.join(name)))?;
        replace()?;
    } else {
        // The new stamp exposes tools that put back only what has changed. On a full disk, the old one serves.
        let _ = replace();
    }
    Ok(())
}

pub(crate) fn put_in_doubt(record: &Path) -> io::Result<()> {
    let mark = File::create(beside(record, ".doubt"))?;
    // A file server has a clock of its own, and may let nobody set a time.
    let _ = mark.set_modified(SystemTime::now());
    sync_folder_of(record)
}

pub(crate) fn in_doubt_since(record: &Path) -> io::Result<Option<SystemTime>> {
    is_in_doubt(record)?.then(|| beside(record, ".doubt").metadata()?.modified()).transpose()
}

pub(crate) fn is_in_doubt(record: &Path) -> io::Result<bool> {
    beside(record, ".doubt").try_exists()
}

pub(crate) fn end_doubt(record: &Path) -> io::Result<()> {
    if_present(fs::remove_file(beside(record, ".doubt")))?.map_or(Ok(()), |()| sync_folder_of(record))
}
