//! Which columns a log has, and which rows come next.
//!
//! A column is *logged* once all of its rows are in the log, and for as long as all of its deltas follow. The sweep goes through
//! a list of columns in a *pass*: at full speed through those that are not logged, and else through the rest of the lap, at
//! one byte for every two of the log's other records. Each shard has its own place in the pass.
//!
//! Only a commit makes progress count, and a view begins a new pass. So rows in a batch that is void are swept again.

use std::collections::BTreeSet;

use spanvm_planted::planted;
use spanvm_units::{Code, NodeId, PAGE_BYTES, Room, SlabId, View};

use super::record::Lap;
use super::recovery::stripes_to_go_on_with;
use super::{Rows, Tuning};
use crate::Holding;

const BYTES_PER_SWEPT_BYTE: usize = 2;
/// About the most that a log takes for each byte of its columns: two laps, each with its rows and their deltas.
pub const LOG_BYTES_PER_BYTE: u64 = 2 * (1 + BYTES_PER_SWEPT_BYTE as u64);
/// A shard's lock is held for no more than this.
const PIECE_BYTES: usize = 64 << 10;

/// The rows that the sweep wants next of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    pub(crate) holding: Holding,
    pub(crate) first: usize,
    pub(crate) most_bytes: usize,
}

/// A home store's answer.
#[derive(Debug)]
pub enum Swept {
    /// Some rows, and whether they are the column's last.
    Rows(Rows, bool),
    /// The next row is under repair. It is never logged half summed.
    NotYet,
    /// The parity has been given up.
    Gone,
}

#[derive(Debug, Default)]
pub(super) struct Sweep {
    /// The node's slabs, and the XORs of its stripes.
    wanted: BTreeSet<Holding>,
    /// The XORs that slabs are being rebuilt from, each with its slab.
    stand_ins: Vec<(Holding, Holding)>,
    /// How many slabs the view has, once there is one.
    slabs: Option<u32>,
    pub logged: BTreeSet<Holding>,
    pub lap: Lap,
    pass: Vec<Holding>,
    cursors: Vec<Cursor>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Cursor {
    /// A position in the pass.
    column: usize,
    row: usize,
    /// How many bytes it may still sweep. The row that crosses zero is owed.
    credit: isize,
}

/// The most that a log takes of its folder, for so many bytes of slabs and parity.
pub fn most_log_bytes(held_bytes: u64) -> u64 {
    LOG_BYTES_PER_BYTE * held_bytes + 2 * Tuning::default().least_lap_bytes as u64
}

/// The same for a member of a view.
pub fn most_log_bytes_in(room: &Room) -> u64 {
    most_log_bytes((room.home_pages + room.parity_pages) * PAGE_BYTES as u64)
}

/// The same for its fullest member.
pub fn most_log_bytes_of(view: &View) -> u64 {
    view.rooms().map(|(_, room)| most_log_bytes_in(&room)).max().unwrap_or(0)
}

/// The columns that a view has a node sweep.
pub(super) fn wanted(view: &View, node: NodeId) -> impl Iterator<Item = Holding> {
    let slabs = Holding::all_of(view, node).filter(|holding| matches!(holding, Holding::Slab(_)));
    slabs.chain(view.stripes.iter().filter(move |it| it.holder == node).map(|it| Holding::Parity(it.id)))
}

/// The XORs that a node inherits slabs from, each with its slab: mirrors, or else those that need a rebuild.
pub(super) fn inherited(
    view: &View,
    node: NodeId,
    mirrors: bool,
) -> impl Iterator<Item = (Holding, Holding)> {
    let own = view.inheritances.iter().filter(move |it| it.from.holder == node && it.from.code == Code::Xor);
    own.filter(move |it| (it.from.slabs.len() == 1) == mirrors)
        .map(|it| (Holding::Parity(it.from.stripe), Holding::Slab(it.slab)))
}

impl Sweep {
    pub fn enter_view(&mut self, view: &View, me: NodeId, shards: usize) {
        self.wanted = wanted(view, me).collect();
        self.stand_ins = inherited(view, me, false).collect();
        // Memory is zero at power-on and in the view that adds it, and all that is loaded comes as deltas.
        let slabs_before = self.slabs.replace(view.shape.slabs());
        if let Some(first) = if view.resume.is_none() { Some(0) } else { slabs_before } {
            let slabs = (first..view.shape.slabs()).map(|slab| Holding::Slab(SlabId(slab)));
            let stripes = view.stripes.iter().filter(|it| it.slabs.iter().all(|slab| slab.0 >= first));
            let blank = slabs.chain(stripes.map(|it| Holding::Parity(it.id)));
            self.logged.extend(blank.filter(|it| self.wanted.contains(it)));
        }
        for columns in [&mut self.logged, &mut self.lap.columns] {
            for (mirror, slab) in inherited(view, me, true) {
                if columns.remove(&mirror) {
                    columns.insert(slab);
                }
            }
            // Its deltas may stop at any time, until it has been filled in this view.
            for stripe in view.stripes.iter().filter(|stripe| !stripe.seeded) {
                columns.remove(&Holding::Parity(stripe.id));
            }
        }
        self.forget_unwanted();
        self.cursors.resize(shards, Cursor::default());
        self.begin_pass();
    }

    /// A new log begins, between two batches.
    pub fn begin_anew(&mut self) {
        (self.logged, self.lap) = Default::default();
        self.begin_pass();
    }

    /// Whether the log has all that a recovery would need of it without another member's folder.
    pub fn can_do_without_a_folder(&self, view: &View, me: NodeId) -> bool {
        let stripes = stripes_to_go_on_with(view);
        let parities = stripes.iter().filter(|it| it.holder == me).map(|it| Holding::Parity(it.id));
        let slabs = self.wanted.iter().copied().filter(|it| matches!(it, Holding::Slab(_)));
        view.covers_all(&stripes) && slabs.chain(parities).all(|it| self.logged.contains(&it))
    }

    /// Whether the log has every slab, or what it would be rebuilt from.
    pub fn has_slabs(&self) -> bool {
        let has_stand_in = |slab| self.stand_ins.iter().any(|it| it.1 == slab && self.logged.contains(&it.0));
        let mut lacking = self.wanted.difference(&self.logged);
        planted("mark-without-rows")
            || lacking.all(|&it| matches!(it, Holding::Parity(_)) || has_stand_in(it))
    }

    /// Whether it has every column.
    pub fn is_whole(&self) -> bool {
        self.wanted.is_subset(&self.logged)
    }

    pub fn poll(&self, shard: usize) -> Option<Request> {
        let Cursor { column, row, credit } = self.cursors[shard];
        let most_bytes = usize::try_from(credit).ok().filter(|&bytes| bytes > 0)?.min(PIECE_BYTES);
        Some(Request { holding: *self.pass.get(column)?, first: row, most_bytes })
    }

    /// Takes the answer to the shard's last request, which took so many bytes of the log.
    pub fn handle_swept(&mut self, shard: usize, swept: &Swept, bytes: usize) {
        let cursor = &mut self.cursors[shard];
        let holding = self.pass[cursor.column];
        cursor.credit -= bytes as isize;
        match swept {
            Swept::Rows(rows, is_last) => {
                assert_eq!(
                    (rows.holding, rows.first),
                    (holding, cursor.row),
                    "the sweep has passed rows over"
                );
                (cursor.column, cursor.row) =
                    if *is_last { (cursor.column + 1, 0) } else { (cursor.column, rows.end) };
            }
            Swept::NotYet => cursor.credit = 0,
            Swept::Gone => {
                assert!(!self.logged.contains(&holding), "{holding:?} is logged, and has been given up");
                self.wanted.remove(&holding);
                (cursor.column, cursor.row) = (cursor.column + 1, 0);
            }
        }
    }

    /// A batch has committed, with so many bytes besides rows. Says whether it has ended the lap.
    pub fn handle_commit(&mut self, other_bytes: usize, tuning: &Tuning) -> bool {
        let done = self.cursors.iter().map(|cursor| cursor.column).min().expect("a node has a shard");
        for &holding in self.pass[..done].iter().filter(|it| self.wanted.contains(it)) {
            self.logged.insert(holding);
            self.lap.columns.insert(holding);
        }
        self.forget_unwanted();
        assert!(self.lap.columns.is_subset(&self.logged), "a column has been swept, and is not logged");
        self.lap.bytes += other_bytes;
        let has_lapped = self.wanted.is_subset(&self.lap.columns) && self.lap.bytes >= tuning.least_lap_bytes;
        if has_lapped {
            self.lap = Lap::default();
        }
        if has_lapped || done == self.pass.len() {
            self.begin_pass();
        }

        let earned =
            other_bytes / BYTES_PER_SWEPT_BYTE + if self.is_whole() { 0 } else { tuning.catch_up_bytes };
        let share = earned.div_ceil(self.cursors.len()) as isize;
        // What a shard has not used is lost, so that no epoch sweeps much more than the last one logged.
        self.cursors.iter_mut().for_each(|cursor| cursor.credit = cursor.credit.min(0) + share);
        has_lapped
    }

    /// A stand-in goes as soon as its slab is logged. Its deltas stop later, since the view cannot be whole before that.
    fn forget_unwanted(&mut self) {
        self.stand_ins.retain(|(_, slab)| !self.logged.contains(slab));
        self.logged
            .retain(|it| self.wanted.contains(it) || self.stand_ins.iter().any(|(from, _)| from == it));
        self.lap.columns.retain(|it| self.wanted.contains(it));
    }

    /// Slabs come before parities, as they do in a repair.
    fn begin_pass(&mut self) {
        let done = if self.is_whole() { &self.lap.columns } else { &self.logged };
        self.pass = self.wanted.difference(done).copied().collect();
        self.cursors.iter_mut().for_each(|cursor| (cursor.column, cursor.row) = (0, 0));
    }
}
