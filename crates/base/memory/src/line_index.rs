//! Which way of a [`LineCache`](crate::LineCache) has which line.
//!
//! Any way can have any line, and the lowest that is free is taken first. So the ways in use lie close together, and in the
//! order in which their lines came. Only the heads of the hash chains are read at random, and those are small.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU16, AtomicU64, AtomicUsize};

use bytemuck::Zeroable;
use spanvm_units::LineNumber;

use crate::line_cache::{Geometry, Record, tag};
use crate::{prefetch_all, sparse_table};

/// A *link* is the number of a way plus one, or zero at the end of a chain.
pub(crate) struct LineIndex {
    heads: Box<[AtomicU16]>,
    pub records: Box<[Record]>,
    /// A bit for each way, and the first word that may have a free one.
    taken: Box<[AtomicU64]>,
    first_free: AtomicUsize,
}

impl LineIndex {
    pub fn new(ways: usize) -> Self {
        assert!(ways <= u16::MAX.into(), "a link has 16 bits");
        Self {
            heads: sparse_table(1 << ways.ilog2()),
            records: sparse_table(ways),
            taken: sparse_table(ways.div_ceil(u64::BITS as usize)),
            first_free: Zeroable::zeroed(),
        }
    }

    /// A line's way, and its tag.
    #[inline]
    pub fn search(&self, line: LineNumber) -> Option<(usize, u64)> {
        let mut link = self.head(line);
        loop {
            let way = usize::from(link.load(Relaxed)).checked_sub(1)?;
            let found = self.records[way].tag.load(Relaxed);
            if tag::line(found) == line {
                return Some((way, found));
            }
            link = &self.records[way].next;
        }
    }

    /// Gives a way to a line that has none, with no rights, unless all are taken.
    #[inline]
    pub fn add(&self, line: LineNumber) -> Option<usize> {
        assert!(line.0 < tag::READ, "there is no line {line}");
        let positions = self.first_free.load(Relaxed)..self.taken.len();
        let (position, word) =
            positions.map(|at| (at, self.taken[at].load(Relaxed))).find(|it| it.1 != !0)?;
        self.first_free.store(position, Relaxed);
        let way = position * u64::BITS as usize + word.trailing_ones() as usize;
        let (record, head) = (self.records.get(way)?, self.head(line));
        self.taken[position].store(word | (word + 1), Relaxed);
        record.tag.store(line.0 | tag::TAKEN, Relaxed);
        record.next.store(head.load(Relaxed), Relaxed);
        head.store(way as u16 + 1, Relaxed);
        Some(way)
    }

    /// Frees a way that is taken.
    #[inline]
    pub fn remove(&self, way: usize) {
        let record = &self.records[way];
        let mut link = self.head(tag::line(record.tag.load(Relaxed)));
        while usize::from(link.load(Relaxed)) != way + 1 {
            link = &self.records[usize::from(link.load(Relaxed)) - 1].next;
        }
        link.store(record.next.load(Relaxed), Relaxed);
        record.tag.store(0, Relaxed);
        let (position, bit) = (way / u64::BITS as usize, 1 << (way % u64::BITS as usize));
        self.taken[position].store(self.taken[position].load(Relaxed) & !bit, Relaxed);
        self.first_free.store(position.min(self.first_free.load(Relaxed)), Relaxed);
    }

    /// The ways that are taken, in order. Each may be freed once it has been reached.
    #[inline]
    pub fn taken_ways(&self) -> impl Iterator<Item = usize> {
        self.taken.iter().enumerate().flat_map(|(position, word)| {
            let mut left = word.load(Relaxed);
            std::iter::from_fn(move || {
                let bit = (left != 0).then(|| left.trailing_zeros())?;
                left &= left - 1;
                Some(position * u64::BITS as usize + bit as usize)
            })
        })
    }

    /// Says that this core is about to search for many lines.
    pub fn expect_many(&self) {
        let words = self.taken.iter().rposition(|word| word.load(Relaxed) != 0).map_or(0, |last| last + 1);
        prefetch_all(&self.records[..self.records.len().min(words * u64::BITS as usize)]);
        prefetch_all(&self.heads);
    }

    /// The address of the first head, and how far a line's hash is shifted down to choose one.
    pub fn heads(&self) -> (usize, u32) {
        (self.heads.as_ptr().expose_provenance(), u64::BITS - self.heads.len().trailing_zeros())
    }

    #[inline]
    pub fn head(&self, line: LineNumber) -> &AtomicU16 {
        &self.heads[(line.0.wrapping_mul(Geometry::SCATTER) >> self.heads().1) as usize]
    }
}
