//! When a vCPU's slice goes to its [`Runahead`], and not to the vCPU itself.
//!
//! ```text
//! Real --wants a deep pass---> Due --reaches a lock, or misses again--> Ahead --the pass or round ends--> Fetching
//!   ^                                                                     ^                                  |
//!   |                                                                     +------ there are resumptions -----+
//!   +----------------------------------------------------- there are none, or an interrupt is due ----------+
//! ```
//!
//! A short pass begins at the miss itself, so that its lines leave in one batch with the line that was missed.
//!
//! Runahead has no effect on the guest, so all of this may be dropped at any time.

use spanvm_cpu::{Bus, Hart, Runahead, RunaheadOptions, Want};
use spanvm_memory::LineCache;
use spanvm_units::LineNumber;

use super::Ahead;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Phase {
    /// The vCPU runs.
    #[default]
    Real,
    /// It runs on to where it holds no lock, and a pass starts there.
    Due,
    /// A pass or a round of resumptions runs.
    Ahead,
    /// What that has found is on its way.
    Fetching,
}

/// One vCPU's runahead.
#[derive(Default)]
pub(super) struct Lookout {
    pub phase: Phase,
    /// Made when the vCPU first misses a line.
    runahead: Option<Box<Runahead>>,
    /// The lines that the pass and its rounds have wanted, and how many of them were wanted before the last of those.
    fetched: Vec<LineNumber>,
    earlier: usize,
}

impl Lookout {
    /// Says what the slice that begins is for.
    pub fn begin_slice(&mut self, hart: &Hart, lines: Option<&LineCache>) -> Phase {
        self.phase = match self.phase {
            Phase::Ahead | Phase::Fetching if hart.is_interrupt_due() => Phase::Real,
            Phase::Fetching => {
                let goes_on = self.runahead().resume();
                // Another core may have taken the lines in, and this one would stall at each.
                let next_used = &self.fetched[if goes_on { self.earlier } else { 0 }..];
                lines.inspect(|cache| cache.expect(next_used.iter().copied()));
                self.earlier = self.fetched.len();
                if goes_on { Phase::Ahead } else { Phase::Real }
            }
            phase => phase,
        };
        self.phase
    }

    /// The vCPU must wait for a line, which costs as much as so many instructions. A pass may begin, or become due.
    pub fn handle_miss(&mut self, hart: &Hart, bus: &impl Bus, miss_instructions: u64) {
        let runahead = self.runahead.get_or_insert_with(|| Runahead::new(RunaheadOptions::default()).into());
        if self.phase == Phase::Due {
            return self.start(hart);
        }
        match runahead.handle_miss(hart, bus, miss_instructions) {
            Some(plan) if plan.is_deep() => self.phase = Phase::Due,
            Some(_) => self.start(hart),
            None => {}
        }
    }

    pub fn start(&mut self, hart: &Hart) {
        self.runahead().start(hart);
        (self.phase, self.earlier) = (Phase::Ahead, 0);
        self.fetched.clear();
    }

    /// Runahead has had a slice, in which the pass or the round may have ended.
    pub fn end_slice(&mut self, instructions: u64, is_over: bool) -> Ahead {
        let (wanted, live_passes) = (self.runahead().take_wanted(), self.runahead().live_passes());
        self.fetched.extend(wanted.iter().filter_map(Want::line));
        if is_over {
            self.phase = Phase::Fetching;
        }
        Ahead { instructions, wanted, live_passes }
    }

    pub fn runahead(&mut self) -> &mut Runahead {
        self.runahead.as_mut().expect("the vCPU has missed a line")
    }
}
