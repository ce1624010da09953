//! Room for copies of single lines.
//!
//! A *tray* is a frame that holds lines of different pages, each at the offset that it has in its own. So a hart
//! reaches a line as it reaches a page, by frame and offset. The lowest trays fill first, so the last ones empty.

use rustc_hash::FxHashMap;
use spanvm_memory::{Frame, Pool};
use spanvm_units::PAGE_LINES;

#[derive(Default)]
pub(crate) struct Trays {
    /// With a bit for each line in use.
    trays: Vec<(Frame, u64)>,
    positions: FxHashMap<Frame, usize>,
    /// For each line, a position below which no tray has room for it.
    full_below: Vec<usize>,
}

impl Trays {
    pub fn allocate(&mut self, line: u8, pool: &Pool) -> Frame {
        self.full_below.resize(PAGE_LINES, 0);
        let position = &mut self.full_below[usize::from(line)];
        while self.trays.get(*position).is_some_and(|(_, used)| used >> line & 1 == 1) {
            *position += 1;
        }
        if *position == self.trays.len() {
            self.trays.push((pool.allocate(), 0));
            self.positions.insert(self.trays[*position].0, *position);
        }
        self.trays[*position].1 |= 1 << line;
        self.trays[*position].0
    }

    pub fn free(&mut self, line: u8, frame: Frame, pool: &Pool) {
        let (position, full_below) = (self.positions[&frame], &mut self.full_below[usize::from(line)]);
        self.trays[position].1 &= !(1 << line);
        *full_below = position.min(*full_below);
        while let Some((frame, _)) = self.trays.pop_if(|(_, used)| *used == 0) {
            self.positions.remove(&frame);
            pool.free(frame);
        }
    }

    pub fn free_all(self, pool: &Pool) {
        self.trays.into_iter().for_each(|(frame, _)| pool.free(frame));
    }
}
