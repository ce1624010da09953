//! Rebuilding a lost slab in the place of its parity.
//!
//! The parity's holder is the slab's *rebuild target*. Each other slab of the stripe *contributes* each of its pages
//! exactly once, as of the commit that the view started from: when the target asks, or just before that
//! version would be forgotten. The target XORs them out, and when the last is in, the frame is the lost page.
//!
//! A contribution is of committed data, so it needs no undo. It cannot be made twice, so no new view may
//! come until the rebuild is over.

use std::collections::VecDeque;

use rustc_hash::{FxHashMap, FxHashSet};
use spanvm_memory::Frame;
use spanvm_units::{NodeId, SlabId};

use crate::Delta;
use crate::column::Column;

/// How many pages of a column may be asked for at once. The rest of a fault storm waits at the rebuild target.
const MAX_ASKED: usize = 2;

/// The rebuild target's side: one column of a lost slab.
#[derive(Debug)]
pub(crate) struct Rebuild {
    /// The rows that are still lost. A row without a frame was zero, or has been rebuilt.
    parity: Column,
    /// The stripe's other slabs, and their homes.
    pub contributors: Vec<(SlabId, NodeId)>,
    arrived: FxHashMap<usize, usize>,
    asked: FxHashSet<usize>,
    /// Rows that a vCPU waits for, in order.
    demanded: VecDeque<usize>,
    /// No row before this one is lost.
    swept: usize,
}

impl Rebuild {
    pub fn new(parity: Column, contributors: Vec<(SlabId, NodeId)>) -> Self {
        let (arrived, asked, demanded) = Default::default();
        Self { parity, contributors, arrived, asked, demanded, swept: 0 }
    }

    pub fn is_lost(&self, row: usize) -> bool {
        self.parity.get(row).is_some()
    }

    /// The most rows that are still to be rebuilt, and that will then be seeded.
    pub fn rows_left(&self) -> usize {
        self.parity.rows_from(self.swept) + self.parity.rows_from(0)
    }

    pub fn demand(&mut self, row: usize) {
        self.demanded.push_back(row);
    }

    /// The next row that a vCPU waits for, if there is room to ask for it.
    pub fn ask_demanded(&mut self) -> Option<usize> {
        while self.asked.len() < MAX_ASKED {
            let row = self.demanded.pop_front()?;
            if self.is_lost(row) && self.asked.insert(row) {
                return Some(row);
            }
        }
        None
    }

    pub fn is_asking(&self) -> bool {
        !self.asked.is_empty()
    }

    /// The next row that is lost, to rebuild in the background. Nothing else may be asked for.
    pub fn ask_next(&mut self) -> Option<usize> {
        self.swept = self.parity.next_from(self.swept)?;
        self.asked.insert(self.swept);
        Some(self.swept)
    }

    /// XORs a contribution out, and returns the page if it was the last.
    pub fn handle_contribution(&mut self, row: usize, content: &Delta) -> Option<Frame> {
        content.apply(self.parity.get(row)?);
        let arrived = self.arrived.entry(row).or_default();
        *arrived += 1;
        if *arrived < self.contributors.len() {
            return None;
        }
        self.arrived.remove(&row);
        self.asked.remove(&row);
        self.parity.slot(row).take()
    }
}

/// A contributor's side: what one column of a surviving slab owes to a rebuild target.
#[derive(Debug)]
pub(crate) struct Debt {
    pub lost: SlabId,
    pub target: NodeId,
    paid: Vec<u64>,
}

impl Debt {
    pub fn new(lost: SlabId, target: NodeId) -> Self {
        Self { lost, target, paid: Vec::new() }
    }

    /// Notes that a row is being contributed, and says whether this is the first time.
    pub fn pay(&mut self, row: usize) -> bool {
        let (word, bit) = (row / 64, 1 << (row % 64));
        if word >= self.paid.len() {
            self.paid.resize(word + 1, 0);
        }
        let owed = self.paid[word] & bit == 0;
        self.paid[word] |= bit;
        owed
    }
}
