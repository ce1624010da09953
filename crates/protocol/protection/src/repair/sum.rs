//! One column of a parity, and which slabs each of its rows is the sum of.
//!
//! A row gets its frame with the first byte that is added to it, and keeps it. So a missing frame proves that the page has
//! been zero in every slab that the row includes.

use spanvm_memory::Frame;
use spanvm_planted::planted;
use spanvm_units::{MAX_STRIPE_WIDTH, Parity, SlabId};

use crate::code::Factor;
use crate::column::Column;

/// A slab's part in a parity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Term {
    bit: u16,
    pub factor: Factor,
}

#[derive(Debug, Default)]
pub(crate) struct Sum {
    pub column: Column,
    goal: Goal,
    /// A bit for each of the stripe's terms.
    terms: u16,
    /// For each row, the terms that have been read, and [`PAIRED`]. It is empty once the goal is reached.
    read: Vec<u16>,
}

/// Says of a row that one of its terms came XORed with the lost page.
const PAIRED: u16 = 1 << MAX_STRIPE_WIDTH;

#[derive(Clone, Copy, Debug, Default)]
enum Goal {
    /// Every row includes every term.
    #[default]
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
        let term = |position: usize| Self { bit: 1 << position, factor: Factor::of(parity.code, position) };
        parity.slabs.iter().copied().zip((0..).map(term))
    }
}

impl Sum {
    pub fn empty(parity: &Parity, rows: usize) -> Self {
        Self {
            column: Column::default(),
            goal: Goal::Fill,
            terms: (1 << parity.slabs.len()) - 1,
            read: vec![0; rows],
        }
    }

    /// Sets out to turn a complete parity into a slab, unless an earlier view has.
    pub fn into_rebuild(self, parity: &Parity, slab: SlabId) -> Self {
        let (_, lost) = Term::all_of(parity).find(|it| it.0 == slab).expect("the parity covers the slab");
        let (goal, rows) = (Goal::Rebuild { lost, paired: None }, self.column.rows_from(0));
        match self.goal {
            Goal::Keep => Self { column: self.column, goal, ..Self::empty(parity, rows) },
            Goal::Rebuild { lost: earlier, .. } if earlier == lost => self,
            _ => panic!("slab {slab} would come from an incomplete parity"),
        }
    }

    pub fn is_complete(&self) -> bool {
        matches!(self.goal, Goal::Keep)
    }

    /// Whether a row must follow a slab's changes.
    #[inline]
    pub fn includes(&self, row: usize, term: Term) -> bool {
        match self.goal {
            Goal::Keep => true,
            Goal::Fill => !self.wants(row, term),
            Goal::Rebuild { .. } => self.wants(row, term),
        }
    }

    /// Whether a slab's page has yet to be read for a row.
    pub fn wants(&self, row: usize, term: Term) -> bool {
        self.unread(row) & term.bit != 0
    }

    /// Whether it is the only one.
    pub fn wants_only(&self, row: usize, term: Term) -> bool {
        self.unread(row) == term.bit
    }

    /// No later row wants anything.
    pub fn rows_to_read(&self) -> usize {
        self.read.len()
    }

    pub fn next_wanted(&self, first_row: usize, term: Term) -> Option<usize> {
        (first_row..self.read.len()).find(|&row| self.wants(row, term))
    }

    /// A page that a row wanted has been added to it. Returns the lost page, if only that is left in the row.
    pub fn handle_added(&mut self, row: usize, term: Term, is_paired: bool) -> Option<Frame> {
        self.read[row] |= term.bit;
        let is_last = self.unread(row) == 0;
        let Goal::Rebuild { lost, paired } = &mut self.goal else { return None };
        if is_paired {
            self.read[row] |= PAIRED;
            *paired = Some(lost.factor.plus(term.factor));
        }
        let frame = self.column.slot(row).take_if(|_| is_last)?;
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
            Goal::Rebuild { .. } => self.column = Column::default(),
        }
    }

    fn unread(&self, row: usize) -> u16 {
        match self.goal {
            Goal::Fill => self.terms & !self.read[row],
            Goal::Rebuild { lost, .. } if self.column.get(row).is_some() => {
                self.terms & !self.read[row] & !lost.bit
            }
            Goal::Keep | Goal::Rebuild { .. } => 0,
        }
    }
}
