//! One column of a parity, and which slabs each of its rows is the sum of.
//!
//! A row gets its frame with the first byte that is added to it, and keeps it. So a missing frame proves that the page has
//! been zero in every slab that the row includes. A second parity on disk has a bit in the place of that frame, and gets its frames
//! only as a rebuild comes to need them.

use spanvm_memory::{Frame, Pool};
use spanvm_planted::planted;
use spanvm_units::{Code, Fill, MAX_STRIPE_WIDTH, Parity, SlabId};

use crate::code::Factor;
use crate::column::{Column, Grid};
use crate::delta;
use crate::logged_column::{BIN_ROWS, LoggedColumn};

/// A slab's part in a parity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Term {
    bit: u16,
    pub factor: Factor,
}

/// Where something that is added to a row goes.
pub(crate) enum Place<'a> {
    Frame(Frame),
    Log(&'a mut LoggedColumn),
}

#[derive(Debug)]
pub(crate) struct Sum {
    pub column: Column,
    /// The rows that are on disk, if this parity is kept there.
    pub logged: Option<LoggedColumn>,
    goal: Goal,
    /// The bits of the terms that its repair goes by.
    terms: u16,
    /// For each row, the terms that have been read, and [`PAIRED`]. It is empty once the goal is reached.
    read: Vec<u16>,
}

/// Says of a row that one of its terms came XORed with the lost page.
const PAIRED: u16 = 1 << MAX_STRIPE_WIDTH;
/// The bit of all the terms of a [base](Fill::base), which come into a row together.
const COPIED: u16 = PAIRED << 1;

#[derive(Clone, Copy, Debug)]
enum Goal {
    /// Every row includes every term.
    Keep,
    /// A row includes the terms that have been read.
    Fill,
    /// A row with a frame includes the terms that have not been read. The other rows have become pages.
    Rebuild {
        lost: Term,
        /// The coefficient of the lost page in the rows that are paired.
        paired: Option<Factor>,
    },
}

impl Term {
    pub fn all_of(parity: &Parity) -> impl Iterator<Item = (SlabId, Self)> {
        let term =
            |(&slab, at): (&SlabId, u32)| (slab, Self { bit: 1 << at, factor: Factor::of(parity, slab) });
        parity.slabs.iter().zip(0u32..).map(term)
    }

    /// What must be read for a new parity. Each term is the difference between a slab's part in it, and in its base.
    pub fn all_to_read(fill: &Fill) -> impl Iterator<Item = (SlabId, Self)> {
        let is_read = |slab: &SlabId| fill.parity.slabs.contains(slab) || !planted("unread-difference");
        fill.slabs_to_read().filter(is_read).zip(0u32..).map(|(slab, at)| {
            let had = fill.base.map_or(Factor(0), |base| Factor::of(base, slab));
            (slab, Self { bit: 1 << at, factor: Factor::of(&fill.parity, slab).plus(had) })
        })
    }

    /// What a new parity has from its base.
    pub fn all_copied(base: &Parity) -> impl Iterator<Item = (SlabId, Self)> {
        Self::all_of(base).map(|(slab, term)| (slab, Self { bit: COPIED, ..term }))
    }
}

fn all_bits(parity: &Parity) -> u16 {
    (1 << parity.slabs.len()) - 1
}

impl Sum {
    /// The complete parity of slabs that are all zero.
    pub fn blank(parity: &Parity, grid: Grid) -> Self {
        let is_logged = parity.code == Code::Weighted && grid.shape.tolerance.will_log_parity();
        Self {
            column: Column::default(),
            logged: is_logged.then(|| LoggedColumn::new(grid, parity.stripe.0 as usize)),
            goal: Goal::Keep,
            terms: all_bits(parity),
            read: Vec::new(),
        }
    }

    /// A parity that includes no slab yet.
    pub fn empty(fill: &Fill, grid: Grid) -> Self {
        let terms = Term::all_to_read(fill).fold(0, |bits, (_, term)| bits | term.bit);
        assert!(terms < PAIRED, "a base has more differences than its parity has slabs");
        let terms = terms | fill.base.map_or(0, |_| COPIED);
        Self { goal: Goal::Fill, terms, read: vec![0; grid.rows()], ..Self::blank(&fill.parity, grid) }
    }

    /// Copies its base from a row on, until that has cost about so many pages. Returns the next row, and leaves the rest of the pages.
    pub fn copy_from(&mut self, base: &Self, mut row: usize, pages: &mut usize, pool: &Pool) -> usize {
        assert!(base.is_complete(), "a parity is copied from an incomplete one");
        while row < self.read.len() && *pages > 0 {
            let (rows, cost) = match (&mut self.logged, &base.logged) {
                (Some(logged), Some(base)) => (BIN_ROWS, logged.fork_bin(base, row)),
                (None, None) => (1, self.column.copy_row(&base.column, row, pool)),
                _ => panic!("a parity and its base are kept in different ways"),
            };
            for read in self.read.iter_mut().skip(row).take(rows) {
                assert_eq!(std::mem::replace(read, COPIED), 0, "a row is copied over what was read");
            }
            (row, *pages) = (row + rows, pages.saturating_sub(cost));
        }
        row
    }

    /// Sets out to turn a complete parity into a slab, unless an earlier view has.
    pub fn into_rebuild(self, parity: &Parity, slab: SlabId) -> Self {
        let (_, lost) = Term::all_of(parity).find(|it| it.0 == slab).expect("the parity covers the slab");
        let (goal, rows) = (Goal::Rebuild { lost, paired: None }, self.rows_from(0));
        match self.goal {
            Goal::Keep => Self { goal, terms: all_bits(parity), read: vec![0; rows], ..self },
            Goal::Rebuild { lost: earlier, .. } if earlier == lost => self,
            _ => panic!("slab {slab} would come from an incomplete parity"),
        }
    }

    /// A mirror is its slab, times a coefficient if it is the second parity of a stripe with a gap.
    pub fn into_slab(mut self, coefficient: Factor, pool: &Pool) -> Column {
        if let Some(logged) = &mut self.logged {
            (0..logged.end()).for_each(|row| logged.load(row, &mut self.column, pool));
        }
        if coefficient != Factor::ONE {
            let (inverse, mut from) = (coefficient.inverse(), 0);
            while let Some(row) = self.column.next_from(from) {
                inverse.scale(self.column.touch(row, pool));
                from = row + 1;
            }
        }
        self.column
    }

    /// Whether something has been added to a row.
    pub fn has(&self, row: usize) -> bool {
        self.column.get(row).is_some() || self.logged.as_ref().is_some_and(|logged| logged.has(row))
    }

    /// How many rows there are from `row` on, up to the last that it has.
    pub fn rows_from(&self, row: usize) -> usize {
        let logged_rows = self.logged.as_ref().map_or(0, |logged| logged.end().saturating_sub(row));
        self.column.rows_from(row).max(logged_rows)
    }

    /// A rebuild appends to no log, since a log may be lost by that.
    #[inline]
    pub fn place(&mut self, row: usize, pool: &Pool) -> Place<'_> {
        match (&mut self.logged, self.goal) {
            (None, _) => {}
            (Some(logged), Goal::Rebuild { .. }) => logged.load(row, &mut self.column, pool),
            (Some(logged), _) => return Place::Log(logged),
        }
        Place::Frame(self.column.touch(row, pool))
    }

    /// Adds a multiple of a sound delta to a row.
    pub fn add(&mut self, row: usize, factor: Factor, delta: &[u8], pool: &Pool) {
        if self.logged.is_none() {
            return self.column.add(row, factor, delta, pool);
        }
        match self.place(row, pool) {
            Place::Frame(frame) => delta::apply(delta, factor, frame),
            Place::Log(logged) => logged.add_page(row, factor, delta, pool),
        }
    }

    pub fn is_complete(&self) -> bool {
        matches!(self.goal, Goal::Keep)
    }

    pub fn is_filling(&self) -> bool {
        matches!(self.goal, Goal::Fill)
    }

    /// Whether a row must follow a slab's changes.
    #[inline]
    pub fn includes(&self, row: usize, term: Term) -> bool {
        match self.goal {
            Goal::Keep => true,
            Goal::Fill => self.read[row] & term.bit != 0,
            Goal::Rebuild { .. } => self.wants(row, term),
        }
    }

    /// Whether a slab's page has yet to be read for a row. Its base comes first.
    pub fn wants(&self, row: usize, term: Term) -> bool {
        let unread = self.unread(row);
        unread & term.bit != 0 && unread & COPIED == 0
    }

    /// Whether it is the only one.
    pub fn wants_only(&self, row: usize, term: Term) -> bool {
        self.unread(row) == term.bit
    }

    /// No later row wants anything.
    pub fn rows_to_read(&self) -> usize {
        self.read.len()
    }

    /// A page that a row wanted has been added to it. Returns the lost page, if only that is left in the row.
    pub fn handle_added(&mut self, row: usize, term: Term, is_paired: bool, pool: &Pool) -> Option<Frame> {
        self.read[row] |= term.bit;
        let is_last = self.unread(row) == 0;
        let Goal::Rebuild { lost, paired } = &mut self.goal else { return None };
        if is_paired {
            self.read[row] |= PAIRED;
            *paired = Some(lost.factor.plus(term.factor));
        }
        self.logged.iter_mut().for_each(|logged| logged.load(row, &mut self.column, pool));
        self.column.get(row).filter(|_| is_last)?;
        let frame = self.column.touch(row, pool);
        *self.column.slot(row) = None;
        let factor = paired.filter(|_| self.read[row] & PAIRED != 0).unwrap_or(lost.factor);
        if planted("wrong-coefficient") { factor } else { factor.inverse() }.scale(frame);
        Some(frame)
    }

    /// Every slab has been read.
    pub fn finish(&mut self) {
        assert!((0..self.read.len()).all(|row| self.unread(row) == 0), "a repair has passed a row over");
        self.read = Vec::new();
        match self.goal {
            Goal::Keep | Goal::Fill => self.goal = Goal::Keep,
            Goal::Rebuild { .. } => (self.column, self.logged) = Default::default(),
        }
    }

    fn unread(&self, row: usize) -> u16 {
        match self.goal {
            Goal::Fill => self.terms & !self.read[row],
            Goal::Rebuild { lost, .. } if self.has(row) => self.terms & !self.read[row] & !lost.bit,
            Goal::Keep | Goal::Rebuild { .. } => 0,
        }
    }
}
