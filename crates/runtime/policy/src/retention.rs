//! Which of a vCPU's lines should go home before they must.
//!
//! Most are used once, and one that stayed would only have to be recalled. So those that a pass of runahead has found go when
//! the vCPU is past them, unless a later pass has come to them too, and only the last few that it has missed are kept.
//!
//! A line that is wanted again soon after it went is part of a working set. That stays until its way is needed.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use spanvm_units::LineNumber;

const MOST_MISSED: usize = 512;
/// More than a cache holds, so the oldest has gone, or has been found again.
const MOST_FOUND: usize = 8192;
/// So many of the lines that have gone are remembered, by a hash.
const GHOSTS: usize = 8192;

/// One vCPU's lines that are to go. Some may have gone already.
pub struct Retention {
    /// Each with the number of the pass that found it.
    found: VecDeque<(LineNumber, u64)>,
    missed: VecDeque<LineNumber>,
    ghosts: Box<[u16; GHOSTS]>,
}

impl Default for Retention {
    fn default() -> Self {
        Self { found: VecDeque::new(), missed: VecDeque::new(), ghosts: Box::new([0; GHOSTS]) }
    }
}

impl Retention {
    /// The vCPU has missed a line. Returns an earlier one that should go.
    pub fn on_miss(&mut self, line: LineNumber) -> Option<LineNumber> {
        self.missed.extend((!self.has_gone_lately(line)).then_some(line));
        let oldest = (self.missed.len() > MOST_MISSED).then(|| self.missed.pop_front()).flatten();
        oldest.inspect(|&line| self.remember(line))
    }

    /// The last of the passes whose lines the vCPU may yet use has found some more. Names those of earlier passes that should go.
    pub fn on_finds(
        &mut self,
        lines: impl Iterator<Item = LineNumber>,
        live_passes: RangeInclusive<u64>,
        is_foreseen: impl Fn(LineNumber) -> bool,
        mut evict: impl FnMut(LineNumber),
    ) {
        while let Some((line, _)) = self.found.pop_front_if(|(_, pass)| !live_passes.contains(pass)) {
            if is_foreseen(line) {
                self.found.push_back((line, *live_passes.end()));
            } else {
                self.remember(line);
                evict(line);
            }
        }
        for line in lines {
            if !self.has_gone_lately(line) {
                if self.found.len() == MOST_FOUND {
                    self.found.pop_front();
                }
                self.found.push_back((line, *live_passes.end()));
            }
        }
    }

    fn remember(&mut self, line: LineNumber) {
        let (place, print) = ghost_of(line);
        self.ghosts[place] = print;
    }

    fn has_gone_lately(&self, line: LineNumber) -> bool {
        let (place, print) = ghost_of(line);
        self.ghosts[place] == print
    }
}

fn ghost_of(line: LineNumber) -> (usize, u16) {
    let hash = line.0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((hash >> 48) as usize % GHOSTS, (hash >> 32) as u16 | 1)
}
