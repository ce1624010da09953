//! A column of a second parity that is kept on disk, as logs of what has been added to its rows.
//!
//! Each *bin* of rows has a log, so that a random update is a sequential write, and one bin can be added up by itself. That is done
//! when its log has grown to two or three times its rows, and when a rebuild or a snapshot needs it. A record is one of:
//!
//! ```text
//! word   row: u8, factor: u8, the word's number with the top bit set: u16, 8 bytes
//! page   row: u8, factor: u8, length: u16, a delta of that length
//! ```

use std::sync::Mutex;

use spanvm_memory::{Frame, Log, Pool};
use spanvm_units::{LOG_PAGES_PER_PARITY_PAGE, PAGE_BYTES, PageNumber};

use crate::code::Factor;
use crate::column::{Column, Grid};
use crate::word_log::WordChange;
use crate::{Delta, delta};

pub(crate) const BIN_ROWS: usize = 256;
const IS_WORD: u16 = 1 << 15;
/// Up to a block of each bin waits in RAM.
const ROWS_PER_BLOCK_PAGE: usize = 64;

/// Frames to add a bin up in, which are outside every pool. There are never more than a few bins' worth.
static SCRATCH: Mutex<Vec<Frame>> = Mutex::new(Vec::new());

#[derive(Debug)]
pub(crate) struct LoggedColumn {
    bins: Vec<Option<Bin>>,
    block_bytes: usize,
    /// Differs between columns.
    salt: usize,
}

#[derive(Debug)]
struct Bin {
    log: Log,
    /// A bit for each row that something has been added to.
    touched: [u64; BIN_ROWS / 64],
    limit_bytes: usize,
}

impl LoggedColumn {
    pub fn new(grid: Grid, salt: usize) -> Self {
        Self {
            bins: Vec::from_iter((0..grid.rows().div_ceil(BIN_ROWS)).map(|_| None)),
            block_bytes: grid.rows().min(BIN_ROWS).div_ceil(ROWS_PER_BLOCK_PAGE) * PAGE_BYTES,
            salt: salt * grid.shard.count as usize + grid.shard.number as usize,
        }
    }

    pub fn has(&self, row: usize) -> bool {
        self.bins[row / BIN_ROWS].as_ref().is_some_and(|bin| bin.has(row % BIN_ROWS))
    }

    /// The first row that it has, from `row` on.
    pub fn next_from(&self, row: usize) -> Option<usize> {
        (row..self.end()).find(|&row| self.has(row))
    }

    /// It has no row from this one on.
    pub fn end(&self) -> usize {
        let bins = self.bins.iter().rposition(Option::is_some).map_or(0, |last| last + 1);
        (0..bins * BIN_ROWS).rfind(|&row| self.has(row)).map_or(0, |last| last + 1)
    }

    pub fn add_page(&mut self, row: usize, factor: Factor, delta: &[u8], pool: &Pool) {
        self.append(row, pool, |log| push_record(log, row, factor, delta.len() as u16, delta));
    }

    #[inline]
    pub fn add_word(&mut self, row: usize, factor: Factor, change: WordChange, pool: &Pool) {
        self.append(row, pool, |log| push_record(log, row, factor, IS_WORD | change.word, &change.xor));
    }

    /// Moves the bin of a row to a column in RAM, unless it is there already.
    pub fn load(&mut self, row: usize, column: &mut Column, pool: &Pool) {
        if let Some(bin) = self.bins[row / BIN_ROWS].take() {
            add_up(&pool.read_log(&bin.log), |at| column.touch(row - row % BIN_ROWS + at, pool));
        }
    }

    /// Gives a row's empty bin the content of another column's. Returns about how many pages it has copied.
    pub fn fork_bin(&mut self, from: &Self, row: usize) -> usize {
        let bin = &mut self.bins[row / BIN_ROWS];
        assert!(bin.is_none(), "a bin is copied over another");
        *bin = from.bins[row / BIN_ROWS].as_ref().map(|bin| Bin { log: bin.log.fork(), ..*bin });
        bin.as_ref().map_or(0, |_| self.block_bytes / PAGE_BYTES)
    }

    /// The rows of a row's bin, in order, unless its log is lost.
    pub fn rows_beside(&self, row: usize) -> Option<Vec<(usize, Delta)>> {
        let mut rows = Vec::new();
        if let Some(bin) = &self.bins[row / BIN_ROWS] {
            let keep = |at, content: &Delta| rows.push((row - row % BIN_ROWS + at, content.clone()));
            for_each_row(&bin.log.read_or_lose()?, keep);
        }
        Some(rows)
    }

    #[inline]
    fn append(&mut self, row: usize, pool: &Pool, write: impl FnOnce(&mut Vec<u8>)) {
        let (number, at) = (row / BIN_ROWS, row % BIN_ROWS);
        let bin = self.bins[number].get_or_insert_with(|| Bin {
            log: Log::new(pool.logs(), self.block_bytes, compact),
            touched: Default::default(),
            limit_bytes: 0,
        });
        if !bin.has(at) {
            bin.touched[at / 64] |= 1 << (at % 64);
            // The limits differ, or updates that are spread evenly would have all bins compacted at once.
            bin.limit_bytes +=
                LOG_PAGES_PER_PARITY_PAGE as usize * PAGE_BYTES - (self.salt + number) * 2531 % PAGE_BYTES;
        }
        bin.log.append(bin.limit_bytes, write);
    }
}

impl Bin {
    #[inline]
    fn has(&self, row: usize) -> bool {
        self.touched[row / 64] >> (row % 64) & 1 == 1
    }
}

#[inline]
fn push_record(log: &mut Vec<u8>, row: usize, factor: Factor, kind: u16, bytes: &[u8]) {
    let [low, high] = kind.to_le_bytes();
    log.extend_from_slice(&[(row % BIN_ROWS) as u8, factor.0, low, high]);
    log.extend_from_slice(bytes);
}

fn add_up(mut records: &[u8], mut frame_of: impl FnMut(usize) -> Frame) {
    while let Some((&[row, factor, low, high], rest)) = records.split_first_chunk() {
        let (frame, factor, kind) = (frame_of(row.into()), Factor(factor), u16::from_le_bytes([low, high]));
        if kind & IS_WORD == 0 {
            let (delta, rest) = rest.split_at(kind.into());
            delta::apply(delta, factor, frame);
            records = rest;
        } else {
            let (&xor, rest) = rest.split_first_chunk().expect("a log ends with a whole record");
            WordChange { page: PageNumber(0), word: kind & !IS_WORD, xor }.apply(factor, frame);
            records = rest;
        }
    }
}

/// Visits what each row of a bin adds up to, in order.
fn for_each_row(records: &[u8], mut visit: impl FnMut(usize, &Delta)) {
    let scratch = || SCRATCH.lock().expect("nothing panics under this lock");
    let blank = || scratch().pop().inspect(|frame| frame.zero()).unwrap_or_else(Frame::leak);
    let (mut frames, mut content) = ([None; BIN_ROWS], Delta::default());
    add_up(records, |row| *frames[row].get_or_insert_with(blank));
    for row in (0..BIN_ROWS).filter(|&row| frames[row].is_some()) {
        content.compare(None, frames[row]);
        visit(row, &content);
    }
    scratch().extend(frames.into_iter().flatten());
}

fn compact(records: &[u8]) -> Vec<u8> {
    let mut few = Vec::with_capacity(records.len() / 2);
    for_each_row(records, |row, Delta(sum)| push_record(&mut few, row, Factor::ONE, sum.len() as u16, sum));
    few
}
