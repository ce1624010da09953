//! The records of the job stream. `guest/linux/runner/record.h` is the guest's copy of this file.
//!
//! Every record has one shape: a little-endian header of kind (4 bytes), mode (4), number (8), and the lengths
//! of a name (4) and of data (4), followed by the name and the data.
//!
//! A record from the guest means the same without those before it, and does no harm if it is repeated. So a
//! new client needs to know only where the last whole record ended.
//!
//! A *visit* is a TCP connection to the runner that carries the same records. The runner says `Ready`, takes one request,
//! and ends with `Exit` or `Failure`. There, `Start` asks for a terminal if `mode` is 1, of the size that `Resize` would give,
//! and the runner's `Start` has the process's id in `number`. `Data` is then input, or output for the port `mode`, and `End`
//! ends the input. `Signal` is a request of its own, for the process group `number`, and its `Exit` has `mode` 1 if the
//! group's leader had ended. The runner's `Ready` has a [`JobStage`] in `number`. As a request, `Ready` waits until the inputs are in place.
//!
//! This file is part of the wire format: see `make protocol`.

use std::io::{self, Read};

use crate::JobError;

/// The version that the runner must state in [`Kind::Ready`].
pub const VERSION: u32 = 6;
/// The longest name in a record.
pub const MAX_NAME_BYTES: usize = 4096;
/// The most data in a record from the guest.
pub const MAX_DATA_BYTES: usize = 16 << 10;
/// The longest record from the guest. Whoever carries output must let this much stay unsettled.
pub const MAX_RECORD_BYTES: usize = HEADER_BYTES + MAX_NAME_BYTES + MAX_DATA_BYTES;

/// In the `number` of the host's [`Kind::Start`]: send `/job/out` when the command has ended.
pub const WANTS_RESULTS: u64 = 1;
/// Likewise: kill what the command leaves running at once, and keep the command's status.
pub const KILLS_LEFTOVERS: u64 = 2;
/// Likewise, and on a visit: give the command one pipe for stdout and stderr, which is then all stdout.
pub const MERGES_OUTPUT: u64 = 1 << 32;

const HEADER_BYTES: usize = 24;

/// What a record says. Names are absolute on the way in, and relative to `/job/out` on the way out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Out: the ports are open. `mode` is the version. Linux drops what a closed port is sent, so input waits.
    Ready = 1,
    /// In: `data` is the command's next argument.
    Argument,
    /// Both: make the folder `name`, with `mode`.
    Folder,
    /// Both: make the file `name` anew. In: with `mode`, and its `number` bytes follow the record.
    File,
    /// Both: make `name` a symbolic link to `data`. Out: it was modified `mode` nanoseconds after the second `number`, unless that is 0.
    Link,
    /// In: run the command with `mode` seconds of grace, and the options in `number`, such as [`WANTS_RESULTS`].
    /// `data` has the paths at which shares show the folder for the results, each ended by a zero.
    /// Out: the command has started.
    Start,
    /// Both: the stream on port `mode` ends at offset `number`.
    End,
    /// Out: `data` belongs at offset `number` of the file `name`.
    Data,
    /// Both: `name` is complete, and any `data` is its modification time, as seconds and nanoseconds of 8 bytes each.
    /// Out: it is a file or a folder. A file has `mode`, and `number` is its [`digest`].
    Close,
    /// Out: the command's status is `mode`, and its results have been sent and its disk synced. Unless `number` is 0, it is one
    /// more than the bytes of stdin that the command has read. Any `data` is the guest's peak memory, in 8 bytes.
    /// In: all of that has arrived, so power off.
    Exit,
    /// Out: the runner gave up, and `data` says why.
    Failure,
    /// In: give the command the signal `mode`, and kill it if it outlasts its grace. Unless `number` is 0, first close its pipe to that port.
    Signal,
    /// Out: `/job/out` was not asked for and is not empty. From a runner of format 3 or older, also: it was asked for, and has
    /// none of the files that the job has made. The root disk is synced.
    Unsent,
    /// In: `data` is `NAME=VALUE`, for the command's environment.
    Variable,
    /// In, on a visit: the terminal's size is now `number`, with the rows above 16 bits of columns.
    Resize,
    /// In, on a visit: send the file or folder `name`. `data` is as in [`Kind::Start`]. With a `mode` of 1, links to
    /// shared files are left out.
    Fetch,
    /// In, on a visit: give the job the signal `mode`, or SIGTERM for 0, or power off a guest that has none.
    /// The `mode` of the [`Kind::Exit`] that follows is a [`JobStage`].
    Stop,
    /// In: grow the root file system to `number` bytes. On a visit: use at least `mode` CPUs, and wait until `number` bytes of RAM
    /// have been added since the boot. The `mode` of the [`Kind::Exit`] that follows is how many CPUs are in use.
    Grow,
    /// In: mount at `name` what the client shares as entry `number` of the virtio-fs device.
    Mount,
    /// In: every read of the command's stdin is to fail, as for a folder if `mode` is 1, and else as for a file that is open for writing.
    Unreadable,
    /// In: set the clock forward to the time in `data`, if it is behind.
    Clock,
    /// Out: the link `name` is not sent, since its target `data` leads to nothing that can be.
    LeftOut,
    /// Out: the command has succeeded, and some of its files stay on the root disk. `data` is a [`Tally`](crate::Tally).
    /// `number` of its bytes are in `/dev/shm` instead.
    Tally,
    /// In: show the share `number` at `name`, and let the job write there. The command starts there, with the umask `mode`.
    /// `data` may be another path for it. Out: all changes to it have been sent, as files whose names begin with a slash.
    Workdir,
    /// Only in the list of those changes: `name` is gone.
    Remove,
    /// In: mount the data disk at `name`.
    MountDisk,
    /// In: take calls for the next server of `--reach` at the IPv4 address `number` and the port `mode`. Any `name` is for that address.
    Reach,
    /// Out, before a [`Kind::Tally`]: `data` lies at `number` in a tar archive of the smallest files that stay.
    Archive,
}

/// A hash of a file that is cheap for the guest. It finds accidents, and is never zero, which stands for none.
pub fn digest(mut file: impl Read) -> io::Result<u64> {
    let mix = |digest: u64, word: u64| (digest ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
    let (mut digest, mut piece) = (1, Vec::with_capacity(MAX_DATA_BYTES));
    loop {
        piece.clear();
        let count = file.by_ref().take(MAX_DATA_BYTES as u64).read_to_end(&mut piece)?;
        piece.resize(count.next_multiple_of(8), 0);
        let words = piece.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word));
        digest = words.chain([count as u64]).fold(digest, mix);
        if count < MAX_DATA_BYTES {
            return Ok(digest | 1);
        }
    }
}

/// How far the job had got, by the runner's own word, when a visit began.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobStage {
    /// The guest has a shell on its console.
    NoJob,
    /// The inputs have not all come.
    Staging,
    /// The command has started.
    Running,
    /// The command has ended, and the disks are synced.
    Ended,
}

impl JobStage {
    /// The stage that a record's `mode` stands for.
    pub fn from_mode(mode: u32) -> Option<Self> {
        [Self::NoJob, Self::Staging, Self::Running, Self::Ended].get(mode as usize).copied()
    }
}

impl Kind {
    /// Every kind.
    pub const ALL: [Self; 28] = [
        Self::Ready,
        Self::Argument,
        Self::Folder,
        Self::File,
        Self::Link,
        Self::Start,
        Self::End,
        Self::Data,
        Self::Close,
        Self::Exit,
        Self::Failure,
        Self::Signal,
        Self::Unsent,
        Self::Variable,
        Self::Resize,
        Self::Fetch,
        Self::Stop,
        Self::Grow,
        Self::Mount,
        Self::Unreadable,
        Self::Clock,
        Self::LeftOut,
        Self::Tally,
        Self::Workdir,
        Self::Remove,
        Self::MountDisk,
        Self::Reach,
        Self::Archive,
    ];
}

/// One record. Its [`Kind`] says what the other fields mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each kind explains them")]
pub struct Record<'a> {
    pub kind: Kind,
    pub mode: u32,
    pub number: u64,
    pub name: &'a [u8],
    pub data: &'a [u8],
}

impl<'a> Record<'a> {
    /// A record with nothing in it but its kind.
    pub const fn new(kind: Kind) -> Self {
        Self { kind, mode: 0, number: 0, name: &[], data: &[] }
    }

    /// The record's length on the stream.
    pub const fn encoded_bytes(&self) -> usize {
        HEADER_BYTES + self.name.len() + self.data.len()
    }

    /// The record as it travels.
    pub fn encode(&self) -> Vec<u8> {
        [
            &(self.kind as u32).to_le_bytes()[..],
            &self.mode.to_le_bytes(),
            &self.number.to_le_bytes(),
            &(self.name.len() as u32).to_le_bytes(),
            &(self.data.len() as u32).to_le_bytes(),
            self.name,
            self.data,
        ]
        .concat()
    }

    /// As [`Record::decode`], but data goes on through the records that continue it, within `most_bytes` of the stream.
    /// Also returns how much of the stream that was.
    pub(crate) fn decode_joined(
        bytes: &'a [u8],
        most_bytes: usize,
        data: &'a mut Vec<u8>,
    ) -> Result<Option<(Self, usize)>, JobError> {
        let Some(first) = Self::decode(bytes)? else { return Ok(None) };
        let (mut used, near) = (first.encoded_bytes(), &bytes[..bytes.len().min(most_bytes)]);
        first.data.clone_into(data);
        while first.kind == Kind::Data
            && let Some(Ok(Some(next))) = near.get(used..).map(Self::decode)
            && (next.kind, next.name) == (Kind::Data, first.name)
            && first.number.checked_add(data.len() as u64) == Some(next.number)
        {
            data.extend_from_slice(next.data);
            used += next.encoded_bytes();
        }
        Ok(Some((Self { data, ..first }, used)))
    }

    /// The record from the guest at the start of `bytes`, or `None` if it has not all arrived.
    pub fn decode(bytes: &'a [u8]) -> Result<Option<Self>, JobError> {
        let Some((header, body)) = bytes.split_first_chunk::<HEADER_BYTES>() else { return Ok(None) };
        let word = |index: usize| u32::from_le_bytes(header.as_chunks().0[index]);
        let kind = Kind::ALL.into_iter().find(|&kind| kind as u32 == word(0));
        let kind = kind.ok_or(JobError::Protocol("a record of an unknown kind"))?;
        let (name_bytes, data_bytes) = (word(4) as usize, word(5) as usize);
        if name_bytes > MAX_NAME_BYTES || data_bytes > MAX_DATA_BYTES {
            return Err(JobError::Protocol("a record that is too long"));
        }
        let number = u64::from(word(2)) | u64::from(word(3)) << 32;
        Ok(body.get(..name_bytes + data_bytes).map(|body| {
            let (name, data) = body.split_at(name_bytes);
            Self { kind, mode: word(1), number, name, data }
        }))
    }
}
