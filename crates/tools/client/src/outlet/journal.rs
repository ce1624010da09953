//! The record of a stream's last write to a file, which is synced before that write is made.
//!
//! Records go to two files in turn. One that a kill or a loss of power has torn fails its checksum, and then the other holds,
//! since no write has followed. A record's head is replaced by one write of less than a sector, which cannot be torn.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use spanvm_job::if_present;
use xxhash_rust::xxh3::xxh3_64;

use super::rule::Stage;
use crate::host::files::{beside, sync_folder_of};
use crate::host::identity::FileId;

const ENDINGS: [&str; 2] = [".write0", ".write1"];
const HEAD_BYTES: usize = 256;
/// Each file always has this much room, so that a message about a full disk has a record too.
const LEAST_BYTES: u64 = 4096;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Mark {
    pub stage: Stage,
    pub file: FileId,
    /// Where the write begins in the stream.
    pub offset: u64,
    /// Where it begins in the file.
    pub position: u64,
    /// When the file had last been changed before the write.
    pub modified_ns: i128,
    /// Whether it is a message of spanvm's own, which is no part of the stream.
    pub is_message: bool,
    /// The target with which a client was refused, and told the offset.
    pub refused: Option<FileId>,
}

#[derive(Clone, Debug)]
pub(super) struct LastWrite {
    pub mark: Mark,
    pub path: PathBuf,
    pub bytes: Vec<u8>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Body {
    sequence: u64,
    path_bytes: u32,
    total_bytes: u32,
    checksum: u64,
}

pub(super) struct Journal {
    files: [File; 2],
    body: Body,
}

impl Mark {
    /// Says that all before `offset` is synced, and that the file had `position` bytes then.
    pub fn new(file: FileId, offset: u64, position: u64) -> Self {
        Self {
            stage: Stage::Synced,
            file,
            offset,
            position,
            modified_ns: 0,
            is_message: false,
            refused: None,
        }
    }

    /// The place after so many bytes of this write.
    pub fn after(&self, count: usize) -> Self {
        let offset = self.offset + if self.is_message { 0 } else { count as u64 };
        Self::new(self.file, offset, self.position + count as u64)
    }
}

impl Journal {
    /// Adds `first` to the journal that lies beside `record`.
    pub fn open(record: &Path, first: &LastWrite) -> io::Result<Self> {
        let open = |ending| {
            let path = beside(record, ending);
            let file = File::options().write(true).create(true).truncate(false).mode(0o600).open(path)?;
            let size = file.metadata()?.len();
            file.write_all_at(&vec![0; LEAST_BYTES.saturating_sub(size) as usize], size).map(|()| file)
        };
        let body = newest(record)?.map(|(body, _)| body).unwrap_or_default();
        let mut journal = Self { files: [open(ENDINGS[0])?, open(ENDINGS[1])?], body };
        journal.add(first.mark, &first.path, &first.bytes)?;
        sync_folder_of(record).map(|()| journal)
    }

    /// Records a write, and syncs that.
    pub fn add(&mut self, mark: Mark, path: &Path, bytes: &[u8]) -> io::Result<()> {
        let path = path.as_os_str().as_bytes();
        let contents = [path, bytes].concat();
        let body = Body {
            sequence: self.body.sequence + 1,
            path_bytes: path.len() as u32,
            total_bytes: contents.len() as u32,
            checksum: xxh3_64(&contents),
        };
        let file = self.file_of(body);
        file.write_all_at(&contents, HEAD_BYTES as u64)?;
        write_head(file, body, mark)?;
        file.sync_data().map(|()| self.body = body)
    }

    /// Says more of the last write. That outlives a kill, but perhaps not the power.
    pub fn amend(&self, mark: Mark) -> io::Result<()> {
        write_head(self.file_of(self.body), self.body, mark)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file_of(self.body).sync_data()
    }

    /// Frees the room that copies of large writes took. The last record must have no bytes.
    pub fn shrink(&self) -> io::Result<()> {
        let size = LEAST_BYTES.max(HEAD_BYTES as u64 + u64::from(self.body.total_bytes));
        self.files.iter().try_for_each(|file| file.set_len(size))
    }

    fn file_of(&self, body: Body) -> &File {
        &self.files[(body.sequence % 2) as usize]
    }
}

pub(super) fn load(record: &Path) -> io::Result<Option<LastWrite>> {
    Ok(newest(record)?.map(|(_, write)| write))
}

/// The newest mark, without the cost of reading the write's bytes.
pub(super) fn peek(record: &Path) -> io::Result<Option<Mark>> {
    Ok(heads(record)?.pop().map(|(_, mark, _)| mark))
}

/// The older file goes first, so that it is never the only one.
pub(super) fn remove(record: &Path) -> io::Result<()> {
    heads(record)?.into_iter().try_for_each(|(body, ..)| {
        fs::remove_file(beside(record, ENDINGS[(body.sequence % 2) as usize]))?;
        sync_folder_of(record)
    })
}

fn newest(record: &Path) -> io::Result<Option<(Body, LastWrite)>> {
    for (body, mark, file) in heads(record)?.into_iter().rev() {
        let mut contents = Vec::new();
        file.take(body.total_bytes.into()).read_to_end(&mut contents)?;
        if xxh3_64(&contents) == body.checksum
            && let Some((path, bytes)) = contents.split_at_checked(body.path_bytes as usize)
        {
            return Ok(Some((
                body,
                LastWrite { mark, path: OsStr::from_bytes(path).into(), bytes: bytes.into() },
            )));
        }
    }
    Ok(None)
}

/// The sound heads, oldest first, each with its file positioned after it.
fn heads(record: &Path) -> io::Result<Vec<(Body, Mark, File)>> {
    let mut heads = Vec::new();
    for ending in ENDINGS {
        let Some(file) = if_present(File::open(beside(record, ending)))? else { continue };
        let mut head = Vec::new();
        (&file).take(HEAD_BYTES as u64).read_to_end(&mut head)?;
        if let Some((checksum, rest)) = head.split_first_chunk()
            && u64::from_le_bytes(*checksum) == xxh3_64(rest)
        {
            let (body, mark): (Body, Mark) = postcard::from_bytes(rest).map_err(io::Error::other)?;
            heads.push((body, mark, file));
        }
    }
    heads.sort_by_key(|(body, ..)| body.sequence);
    Ok(heads)
}

fn write_head(file: &File, body: Body, mark: Mark) -> io::Result<()> {
    let mut head = [0; HEAD_BYTES];
    let (checksum, rest) = head.split_at_mut(size_of::<u64>());
    postcard::to_slice(&(body, mark), rest).expect("a head fits");
    checksum.copy_from_slice(&xxh3_64(rest).to_le_bytes());
    file.write_all_at(&head, 0)
}
