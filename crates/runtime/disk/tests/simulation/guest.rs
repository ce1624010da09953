//! A guest that uses its disks at random, and knows from what it was told what each sector may hold.
//!
//! Like the board, it is plain data: a commit clones it, and a new view puts the clone back.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand::seq::IndexedRandom;
use spanvm_board::{DiskError, DiskOp, DiskRequest};
use spanvm_disk::{Catalog, DiskSpec, RunId};

use crate::drive::{Content, SECTOR_BYTES, Sector, sector_of, value_of};

/// The guest uses three sectors at each of these places, far enough apart for a fill to outrun its window.
const PLACES_PER_DISK: u64 = 7;
const PLACE_BYTES: u64 = 300 << 10;
const MAX_PENDING: usize = 12;

type Possible = BTreeMap<Sector, BTreeSet<u64>>;

pub fn catalog() -> Catalog {
    let disks =
        ["root", "data"].map(|name| DiskSpec { serial: name.into(), bytes: PLACES_PER_DISK * PLACE_BYTES });
    Catalog { run: RunId(1), disks: disks.into(), ..Catalog::default() }
}

/// Every sector that the guest uses, with the value that it has before boot.
pub fn initial_content() -> Content {
    let places = (0..2).flat_map(|disk| (0..PLACES_PER_DISK).map(move |place| (disk, place * PLACE_BYTES)));
    let sectors = places.flat_map(|(disk, at)| (0..3).map(move |n| (disk, at + n * SECTOR_BYTES as u64)));
    sectors.zip(0..).map(|(sector, n)| (sector, if n % 7 < 3 { 0 } else { n })).collect()
}

#[derive(Clone)]
pub struct Guest {
    pub next_id: u64,
    pub pending: BTreeMap<u64, DiskRequest>,
    pub errors: u64,
    /// One value for each sector, except after a write that failed.
    current: Possible,
    /// What each pending read may return.
    reads: BTreeMap<u64, (Sector, BTreeSet<u64>)>,
}

impl Guest {
    pub fn new() -> Self {
        let current: Possible =
            initial_content().into_iter().map(|(at, value)| (at, [value].into())).collect();
        let (pending, reads) = Default::default();
        Self { next_id: 0, pending, errors: 0, current, reads }
    }

    pub fn issue(&mut self, rng: &mut impl Rng) {
        if self.pending.len() == MAX_PENDING {
            return;
        }
        let disk = rng.random_range(0..2);
        // Half the requests go to one place, so that pending ones overlap.
        let place = *[0, rng.random_range(0..PLACES_PER_DISK)].choose(rng).unwrap();
        let offset = place * PLACE_BYTES + rng.random_range(0..2) * SECTOR_BYTES as u64;
        let op = match rng.random_range(0..10) {
            0..3 => DiskOp::Read { offset, len: SECTOR_BYTES as u32 },
            3..8 => {
                DiskOp::Write { offset, data: sector_of(rng.random()).repeat(rng.random_range(1..=2)).into() }
            }
            8 => DiskOp::Zero { offset, len: SECTOR_BYTES as u32 },
            _ => DiskOp::Flush,
        };
        let request = DiskRequest { id: self.next_id, disk, op };
        if let DiskOp::Read { .. } = request.op {
            self.reads.insert(request.id, ((disk, offset), self.with_pending((disk, offset))));
        }
        for (written, value) in effects(&request) {
            let overlapping = self.reads.values_mut().filter(|(sector, _)| *sector == written);
            overlapping.for_each(|(_, possible)| possible.extend([value]));
        }
        self.pending.insert(request.id, request);
        self.next_id += 1;
    }

    pub fn handle_done(&mut self, id: u64, result: Result<Vec<u8>, DiskError>) {
        let request = self.pending.remove(&id).expect("a request is reported once in a view");
        self.errors += u64::from(result.is_err());
        if let Some((sector, possible)) = self.reads.remove(&id) {
            let value = result.ok().map(|data| value_of(&data));
            return assert!(value.is_none_or(|value| possible.contains(&value)), "wrong read of {sector:?}");
        }
        assert!(self.pending.range(..id).all(|(id, _)| self.reads.contains_key(id)), "changes end in order");
        for (sector, value) in effects(&request) {
            let current = self.current.get_mut(&sector).unwrap();
            current.retain(|_| result.is_err());
            current.insert(value);
        }
    }

    pub fn assert_holds_every_write(&self, content: &Content) {
        for &sector in self.current.keys() {
            let value = content.get(&sector).copied().unwrap_or(0);
            assert!(self.with_pending(sector).contains(&value), "a write to {sector:?} is lost");
        }
    }

    fn with_pending(&self, sector: Sector) -> BTreeSet<u64> {
        let pending = self.pending.values().flat_map(effects).filter(|&(written, _)| written == sector);
        pending.map(|(_, value)| value).chain(self.current[&sector].iter().copied()).collect()
    }
}

fn effects(request: &DiskRequest) -> Vec<(Sector, u64)> {
    match &request.op {
        DiskOp::Write { offset, data } => {
            let sectors = (*offset..).step_by(SECTOR_BYTES).map(|at| (request.disk, at));
            sectors.zip(data.chunks(SECTOR_BYTES).map(value_of)).collect()
        }
        DiskOp::Zero { offset, .. } => vec![((request.disk, *offset), 0)],
        DiskOp::Read { .. } | DiskOp::Flush => Vec::new(),
    }
}
