//! An epoch's writes by the line, as a log of 8-byte words: for each, its address and the XOR of its two versions.
//!
//! The log is both the undo and the parity's delta. Its records may be applied in any order, so they are never merged.
//!
//! This file is part of the wire format: see `make protocol`.

use std::cell::RefCell;
use std::iter::successors;

use rustc_hash::FxHashMap;
use spanvm_memory::{Frame, Pool};
use spanvm_units::{PAGE_BYTES, PageNumber};

use crate::Violation;
use crate::code::Factor;
use crate::tape::Tape;

pub(crate) const RECORD_BYTES: usize = 14;
const PAGE_WORDS: u16 = (PAGE_BYTES / 8) as u16;

/// How one word changed.
#[derive(Clone, Copy)]
pub(crate) struct WordChange {
    pub page: PageNumber,
    pub word: u16,
    pub xor: [u8; 8],
}

impl WordChange {
    #[inline]
    pub fn encode(self) -> [u8; RECORD_BYTES] {
        let mut record = [0; RECORD_BYTES];
        record[..4].copy_from_slice(&self.page.0.to_le_bytes());
        record[4..6].copy_from_slice(&self.word.to_le_bytes());
        record[6..].copy_from_slice(&self.xor);
        record
    }

    #[inline]
    fn decode(&[a, b, c, d, low, high, ref xor @ ..]: &[u8; RECORD_BYTES]) -> Self {
        Self {
            page: PageNumber(u32::from_le_bytes([a, b, c, d])),
            word: u16::from_le_bytes([low, high]),
            xor: *xor,
        }
    }

    pub fn all_in(records: &[u8]) -> impl Iterator<Item = Self> {
        records.as_chunks().0.iter().map(Self::decode)
    }

    /// Checks records that came from a peer.
    pub fn check(records: &[u8]) -> Result<(), Violation> {
        let is_sound = records.len().is_multiple_of(RECORD_BYTES)
            && Self::all_in(records).all(|it| it.word < PAGE_WORDS);
        is_sound.then_some(()).ok_or(Violation::MalformedDelta)
    }

    pub fn offset(self) -> usize {
        usize::from(self.word) * 8
    }

    /// Adds a multiple of it to a frame that nothing else is using.
    #[inline]
    pub fn apply(self, factor: Factor, frame: Frame) {
        let term = u64::from_le_bytes(factor.times(self.xor));
        frame.store::<8>(self.offset(), frame.load::<8>(self.offset()) ^ term);
    }
}

#[derive(Debug, Default)]
pub(crate) struct WordLog {
    tape: Tape,
    /// It is brought up to date only when a page is looked for, which a write never does.
    index: RefCell<Index>,
}

/// A chain through each page's records, from the last.
#[derive(Debug, Default)]
struct Index {
    last: FxHashMap<PageNumber, u32>,
    previous: Vec<Option<u32>>,
}

impl WordLog {
    pub fn bytes(&self) -> usize {
        self.tape.end()
    }

    #[inline]
    pub fn push(&mut self, change: WordChange, pool: &Pool) {
        self.tape.append(&change.encode(), pool);
    }

    /// Up to `most` records, from a position in bytes.
    pub fn records_from(&self, position: usize, most: usize) -> Vec<u8> {
        let mut records = vec![0; (self.bytes() - position).min(most * RECORD_BYTES)];
        self.tape.read(position, &mut records);
        records
    }

    pub fn all(&self) -> impl Iterator<Item = WordChange> {
        (0..self.len()).map(|number| self.get(number))
    }

    pub fn of_page(&self, page: PageNumber) -> impl Iterator<Item = WordChange> {
        let Index { last, previous } = &mut *self.index.borrow_mut();
        previous.extend(
            (previous.len() as u32..self.len()).map(|number| last.insert(self.get(number).page, number)),
        );
        successors(last.get(&page).copied(), |&number| self.index.borrow().previous[number as usize])
            .map(|number| self.get(number))
    }

    pub fn clear(&mut self, pool: &Pool) {
        self.tape.clear(pool);
        self.index.take();
    }

    fn len(&self) -> u32 {
        u32::try_from(self.bytes() / RECORD_BYTES).expect("a shard's log is under 56 GiB")
    }

    fn get(&self, number: u32) -> WordChange {
        let mut record = [0; RECORD_BYTES];
        self.tape.read(number as usize * RECORD_BYTES, &mut record);
        WordChange::decode(&record)
    }
}
