//! Messages about lines travel in batches, since each is far smaller than a message's own cost.
//!
//! A batch is a row of records. Each is a little-endian word, with the line's number in its low bits, a set of words above
//! that, and the kind in its top byte. A grant's writable words follow, and then the line's 64 bytes if the kind has them and they are not all zero.

use spanvm_coherence::Need;
use spanvm_memory::LineBytes;
use spanvm_units::{LINE_BYTES, LineNumber, MAX_RAM_BYTES, Rights, Words};

use crate::wire::Refused;

const KIND_SHIFT: u32 = 56;
const IS_ZERO: u64 = 1 << (KIND_SHIFT - 1);
const WORDS_SHIFT: u32 = IS_ZERO.ilog2() - u16::BITS;
const _: () = assert!(MAX_RAM_BYTES / LINE_BYTES as u64 <= 1 << WORDS_SHIFT);
pub(super) const ZEROS: LineBytes = [0; LINE_BYTES];

/// One of the messages of coherence by the line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Record<'a> {
    Request(Need, Words),
    /// With the words that the sender keeps.
    Release(Words, Option<&'a LineBytes>),
    /// The words that the sender may write, as the message's epoch has left them. A grant of more may be on its way to it.
    WriteBack(Words, &'a LineBytes),
    Grant(Rights, &'a LineBytes),
    /// With the words that the holder may keep.
    Recall(Words),
}

/// Room for one home's part of a pass. Each vCPU has a batch for each home, and a cut fills them far beyond this.
const KEPT_BYTES: usize = 8 << 10;

/// Records that have yet to be sent.
#[derive(Default)]
pub(super) struct Batch(Vec<u8>);

impl Record<'_> {
    pub fn is_for_home(&self) -> bool {
        !matches!(self, Self::Grant(..) | Self::Recall(_))
    }
}

impl Batch {
    #[inline]
    pub fn push(&mut self, line: LineNumber, record: Record) {
        let (kind, words, bytes) = match record {
            Record::Request(Need::Read, words) => (0, words, None),
            Record::Request(Need::ReadOrWrite, words) => (1, words, None),
            Record::Request(Need::Write, words) => (2, words, None),
            Record::Recall(keep) => (3, keep, None),
            Record::Release(kept, None) => (4, kept, None),
            Record::Release(kept, Some(bytes)) => (5, kept, Some(bytes)),
            Record::WriteBack(words, bytes) => (6, words, Some(bytes)),
            Record::Grant(rights, bytes) => (7, rights.readable, Some(bytes)),
        };
        let is_zero = bytes == Some(&ZEROS);
        let head = line.0 | u64::from(words.0) << WORDS_SHIFT | kind << KIND_SHIFT;
        self.0.extend_from_slice(&(head | if is_zero { IS_ZERO } else { 0 }).to_le_bytes());
        if let Record::Grant(rights, _) = record {
            self.0.extend_from_slice(&rights.writable.0.to_le_bytes());
        }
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
        if self.0.capacity() > 2 * KEPT_BYTES {
            self.0.shrink_to(KEPT_BYTES);
        }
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
    let (head, mut rest) = batch.split_first_chunk()?;
    let head = u64::from_le_bytes(*head);
    let words = Words((head >> WORDS_SHIFT) as u16);
    let bytes = |rest: &mut _| if head & IS_ZERO == 0 { take(rest) } else { Some(&ZEROS) };
    let record = match head >> KIND_SHIFT {
        0 => Record::Request(Need::Read, words),
        1 => Record::Request(Need::ReadOrWrite, words),
        2 => Record::Request(Need::Write, words),
        3 => Record::Recall(words),
        4 => Record::Release(words, None),
        5 => Record::Release(words, Some(bytes(&mut rest)?)),
        6 => Record::WriteBack(words, bytes(&mut rest)?),
        7 => {
            let writable = words & Words(u16::from_le_bytes(*take(&mut rest)?));
            Record::Grant(Rights { readable: words, writable }, bytes(&mut rest)?)
        }
        _ => return None,
    };
    Some((LineNumber(head % (1 << WORDS_SHIFT)), record, rest))
}

#[inline]
fn take<'a, const BYTES: usize>(rest: &mut &'a [u8]) -> Option<&'a [u8; BYTES]> {
    let (taken, later) = rest.split_first_chunk()?;
    *rest = later;
    Some(taken)
}
