//! What a job has done to its `--workdir`, as the guest lists it.
//!
//! The list is made of [`Record`]s, each about one name in the folder that is open. `Folder` opens one and `Close` ends it, and the last
//! `Close` ends the top and has its mode. A `Folder` is whole if its `number` is 1. A `File` has the contents that were sent under
//! its `number`. Both have their time in `data`. `Link` is as among results, and `Remove` has only a name.
//!
//! This file is part of the wire format: see `make protocol`.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use crate::JobError;
use crate::file_time::FileTime;
use crate::record::{Kind, Record};

/// Each level takes a descriptor and some stack while it is merged.
const MOST_DEPTH: usize = 256;
const MALFORMED: JobError = JobError::Protocol("a malformed list of changes to --workdir");

/// What a name is to be.
#[derive(Debug)]
pub(super) enum Change {
    Folder(Folder),
    File { number: u64, mode: u32, time: FileTime },
    Link { target: OsString, time: FileTime },
    Removed,
}

#[derive(Debug)]
pub(super) struct Folder {
    pub mode: u32,
    pub time: FileTime,
    /// Whether it has no names but these. Otherwise the job has left the others as they were.
    pub is_whole: bool,
    pub changes: BTreeMap<OsString, Change>,
}

/// Returns the top folder.
pub(super) fn decode(mut bytes: &[u8]) -> Result<Folder, JobError> {
    let (changes, last) = decode_contents(&mut bytes, 0)?;
    Ok(Folder { mode: last.mode, time: time_in(&last)?, is_whole: false, changes })
}

/// Also returns the record that closes them.
fn decode_contents<'a>(
    bytes: &mut &'a [u8],
    depth: usize,
) -> Result<(BTreeMap<OsString, Change>, Record<'a>), JobError> {
    if depth > MOST_DEPTH {
        return Err(JobError::Protocol("folders in --workdir that lie more than 256 deep"));
    }
    let mut changes = BTreeMap::new();
    loop {
        let record = Record::decode(bytes)?.ok_or(MALFORMED)?;
        let Record { mode, number, name, data, .. } = record;
        *bytes = &bytes[record.encoded_bytes()..];
        let change = match record.kind {
            Kind::Close => return Ok((changes, record)),
            Kind::Folder => Change::Folder(Folder {
                mode,
                time: time_in(&record)?,
                is_whole: number == 1,
                changes: decode_contents(bytes, depth + 1)?.0,
            }),
            Kind::File => Change::File { number, mode, time: time_in(&record)? },
            Kind::Link => Change::Link {
                target: OsStr::from_bytes(data).into(),
                time: FileTime::new(number as i64, mode.into()),
            },
            Kind::Remove => Change::Removed,
            _ => return Err(MALFORMED),
        };
        let name = OsStr::from_bytes(name);
        if Path::new(name).file_name() != Some(name) || changes.insert(name.into(), change).is_some() {
            return Err(MALFORMED);
        }
    }
}

fn time_in(record: &Record) -> Result<FileTime, JobError> {
    FileTime::decode(record.data).ok_or(MALFORMED)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list(records: &[(Kind, &str)]) -> Result<Folder, JobError> {
        let encode = |&(kind, name): &(Kind, &str)| {
            Record { name: name.as_bytes(), data: &[0; 16], ..Record::new(kind) }.encode()
        };
        decode(&Vec::from_iter(records.iter().flat_map(encode)))
    }

    #[test]
    fn name_that_leaves_its_folder_is_refused() {
        assert!(list(&[(Kind::Remove, "plain"), (Kind::Close, "")]).is_ok());
        for name in ["", ".", "..", "/etc", "a/b", "a/", "../a"] {
            assert!(list(&[(Kind::Remove, name), (Kind::Close, "")]).is_err(), "{name}");
        }
    }

    #[test]
    fn list_that_is_cut_short_or_endlessly_deep_is_refused() {
        assert!(list(&[(Kind::Folder, "a"), (Kind::Close, "")]).is_err());
        assert!(
            list(&[vec![(Kind::Folder, "a"); 100_000], vec![(Kind::Close, ""); 100_001]].concat()).is_err()
        );
    }
}
