//! When a vCPU's slice goes to its [`Runahead`], and not to the vCPU itself.
//!
//! ```text
//! Real --misses lines often--> Due --reaches a lock, or misses again--> Ahead --the pass or round ends--> Fetching
//!   ^                                                                     ^                                  |
//!   |                                                                     +------ there are resumptions -----+
//!   +----------------------------------------------------- there are none, or an interrupt is due ----------+
//! ```
//!
//! Runahead has no effect on the guest, so all of this may be dropped at any time.

use spanvm_cpu::{Bus, Hart, Runahead, RunaheadOptions};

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
}

impl Lookout {
    /// Says what the slice that begins is for.
    pub fn begin_slice(&mut self, hart: &Hart) -> Phase {
        self.phase = match self.phase {
            Phase::Ahead | Phase::Fetching if hart.is_interrupt_due() => Phase::Real,
            Phase::Fetching => {
                if self.runahead().resume() {
                    Phase::Ahead
                } else {
                    Phase::Real
                }
            }
            phase => phase,
        };
        self.phase
    }

    /// The vCPU must wait for a line.
    pub fn handle_miss(&mut self, hart: &Hart, bus: &impl Bus, depth_instructions: u64) {
        let options = RunaheadOptions { depth_instructions, ..RunaheadOptions::default() };
        if self.runahead.get_or_insert_with(|| Runahead::new(options).into()).handle_miss(hart, bus) {
            if self.phase == Phase::Due { self.start(hart) } else { self.phase = Phase::Due }
        }
    }

    pub fn start(&mut self, hart: &Hart) {
        self.runahead().start(hart);
        self.phase = Phase::Ahead;
    }

    pub fn runahead(&mut self) -> &mut Runahead {
        self.runahead.as_mut().expect("the vCPU has missed a line")
    }
}
