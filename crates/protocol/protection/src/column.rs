//! Shards and columns: how a node's lasting memory is cut up.
//!
//! A shard has every n-th page of every slab. So the pages of a stripe that share a parity page are in the
//! same shard on every node, and a parity can become a slab without leaving its shard.

use spanvm_memory::{Frame, Pool};
use spanvm_units::{PageNumber, Shape, SlabId};

use crate::code::Factor;
use crate::delta;

/// One of a node's equal parts of the page space.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shard {
    /// Which one this is.
    pub number: u32,
    /// How many there are: a power of two that divides the size of a slab.
    pub count: u32,
}

impl Shard {
    /// The shard of a page, among `count`.
    pub fn number_of(page: PageNumber, count: u32) -> usize {
        (page.0 & (count - 1)) as usize
    }
}

/// Where one shard's pages are in their columns.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Grid {
    pub shape: Shape,
    pub shard: Shard,
}

impl Grid {
    /// A page's slab, and its row in that slab's column.
    #[inline]
    pub fn locate(&self, page: PageNumber) -> (SlabId, usize) {
        let (slab, offset) = self.shape.locate(page);
        (slab, (offset >> self.shard.count.trailing_zeros()) as usize)
    }

    pub fn page(&self, slab: SlabId, row: usize) -> PageNumber {
        self.shape.page(slab, row as u32 * self.shard.count + self.shard.number)
    }

    /// The length of a whole column.
    pub fn rows(&self) -> usize {
        (self.shape.slab_pages / self.shard.count) as usize
    }
}

/// One shard's part of a slab or a parity. A row without a frame is zero.
///
/// A row that repeats one line may share a [pattern](Pool::pattern). So only a frame that [`Column::touch`] has given may be written or kept.
#[derive(Debug, Default)]
pub(crate) struct Column(Vec<Option<Frame>>);

impl Column {
    pub fn get(&self, row: usize) -> Option<Frame> {
        self.0.get(row).copied().flatten()
    }

    pub fn slot(&mut self, row: usize) -> &mut Option<Frame> {
        if row >= self.0.len() {
            self.0.resize(row + 1, None);
        }
        &mut self.0[row]
    }

    /// A row's own frame, which is made if it has none.
    #[inline]
    pub fn touch(&mut self, row: usize, pool: &Pool) -> Frame {
        match self.get(row) {
            Some(frame) if !pool.is_pattern(frame) => frame,
            pattern => {
                let frame = pool.allocate_lasting();
                pattern.inspect(|&pattern| frame.copy_from(pattern));
                *self.slot(row).insert(frame)
            }
        }
    }

    /// Adds a multiple of a sound delta to a row. One that repeats a line takes no frame, if the row has none of its own.
    pub fn add(&mut self, row: usize, factor: Factor, delta: &[u8], pool: &Pool) {
        let before = self.get(row);
        let change = delta::repeated(delta).filter(|_| before.is_none_or(|frame| pool.is_pattern(frame)));
        let pattern = change.map(|change| factor.times(*change)).and_then(|change| {
            let word = |at: usize| before.map_or(0, |frame| frame.load::<8>(8 * at));
            pool.pattern(std::array::from_fn(|at| word(at) ^ u64::from_le_bytes(change.as_chunks().0[at])))
        });
        match pattern {
            Some(pattern) => *self.slot(row) = Some(pattern),
            None => delta::apply(delta, factor, self.touch(row, pool)),
        }
    }

    /// Gives an empty row the content of another column's. Returns how many pages it has copied.
    pub fn copy_row(&mut self, from: &Self, row: usize, pool: &Pool) -> usize {
        assert!(self.get(row).is_none(), "a row is copied over another");
        let Some(frame) = from.get(row) else { return 0 };
        match pool.is_pattern(frame) {
            true => *self.slot(row) = Some(frame),
            false => self.touch(row, pool).copy_from(frame),
        }
        1
    }

    /// How many rows there are from `row` on, up to the last that has had a frame.
    pub fn rows_from(&self, row: usize) -> usize {
        self.0.len().saturating_sub(row)
    }

    /// The first row with a frame, from `row` on.
    pub fn next_from(&self, row: usize) -> Option<usize> {
        (row..self.0.len()).find(|&row| self.0[row].is_some())
    }

    /// Frees the last rows, and says whether any remain.
    pub fn free_some(&mut self, rows: usize, pool: &Pool) -> bool {
        self.0.drain(self.0.len().saturating_sub(rows)..).flatten().for_each(|frame| pool.free(frame));
        !self.0.is_empty()
    }
}
