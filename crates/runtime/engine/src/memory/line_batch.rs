//! Messages about lines travel in batches, since each is far smaller than a message's own cost.
//!
//! A batch is a row of records. Each is a little-endian word, with the line's number in its low bits and the kind in its top
//! byte, and then the line's 64 bytes if the kind has them and they are not all zero.

use spanvm_coherence::Need;
use spanvm_memory::LineBytes;
use spanvm_units::{Access, LINE_BYTES, LineNumber};

use crate::wire::Refused;

const KIND_SHIFT: u32 = 56;
const IS_ZERO: u64 = 1 << (KIND_SHIFT - 1);
pub(super) const ZEROS: LineBytes = [0; LINE_BYTES];

/// One of the messages of coherence by the line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Record<'a> {
    Request(Need),
    Release(Option<&'a LineBytes>),
    /// The line as the message's epoch has left it. The sender keeps its rights.
    WriteBack(&'a LineBytes),
    Grant(Access, &'a LineBytes),
    Recall,
}

/// Records that have yet to be sent.
#[derive(Default)]
pub(super) struct Batch(Vec<u8>);

impl Record<'_> {
    pub fn is_for_home(&self) -> bool {
        !matches!(self, Self::Grant(..) | Self::Recall)
    }
}

impl Batch {
    #[inline]
    pub fn push(&mut self, line: LineNumber, record: Record) {
        let (kind, bytes) = match record {
            Record::Request(Need::Read) => (0, None),
            Record::Request(Need::ReadOrWrite) => (1, None),
            Record::Request(Need::Write) => (2, None),
            Record::Recall => (3, None),
            Record::Release(None) => (4, None),
            Record::Release(Some(bytes)) => (5, Some(bytes)),
            Record::WriteBack(bytes) => (6, Some(bytes)),
            Record::Grant(Access::Read, bytes) => (7, Some(bytes)),
            Record::Grant(Access::Write, bytes) => (8, Some(bytes)),
        };
        let is_zero = bytes == Some(&ZEROS);
        self.0.extend_from_slice(
            &(line.0 | kind << KIND_SHIFT | if is_zero { IS_ZERO } else { 0 }).to_le_bytes(),
        );
        if let Some(bytes) = bytes.filter(|_| !is_zero) {
            self.0.extend_from_slice(bytes);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}

/// The records of a batch that a peer has sent. There are none after an error.
pub(super) fn records(
    mut batch: &[u8],
) -> impl Iterator<Item = Result<(LineNumber, Record<'_>), Refused>> + Clone {
    std::iter::from_fn(move || {
        let rest = Some(std::mem::take(&mut batch)).filter(|rest| !rest.is_empty())?;
        let split = split_record(rest).ok_or(Refused::Misplaced("a malformed batch of lines"));
        Some(split.map(|(line, record, rest)| {
            batch = rest;
            (line, record)
        }))
    })
}

#[inline]
fn split_record(batch: &[u8]) -> Option<(LineNumber, Record<'_>, &[u8])> {
    let (word, mut rest) = batch.split_first_chunk()?;
    let word = u64::from_le_bytes(*word);
    let mut bytes = || {
        let (bytes, later) = if word & IS_ZERO == 0 { rest.split_first_chunk()? } else { (&ZEROS, rest) };
        rest = later;
        Some(bytes)
    };
    let record = match word >> KIND_SHIFT {
        0 => Record::Request(Need::Read),
        1 => Record::Request(Need::ReadOrWrite),
        2 => Record::Request(Need::Write),
        3 => Record::Recall,
        4 => Record::Release(None),
        5 => Record::Release(Some(bytes()?)),
        6 => Record::WriteBack(bytes()?),
        7 => Record::Grant(Access::Read, bytes()?),
        8 => Record::Grant(Access::Write, bytes()?),
        _ => return None,
    };
    Some((LineNumber(word % IS_ZERO), record, rest))
}
