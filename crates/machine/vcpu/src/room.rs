//! Back-pressure on interrupts, which bounds what a target must queue without losing or reordering any.
//!
//! A target keeps repeats of one interrupt as a count, so only a *run* takes room: an interrupt that differs from the
//! last one between the same pair. A sender may start a *window* of runs at each target, and must then ask for the
//! next. The target grants it while it has few runs in all, or has taken all but one of that sender's. So a masked
//! sender never blocks another, and no delay of a message can make a target hold more than [`most_queued_runs`].

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use spanvm_cpu::{Interrupt, InterruptController};
use spanvm_units::VcpuId;

/// A target with more runs than this grants no window to a sender that has a backlog.
const SHARED_RUNS: usize = 2048;
const LONGEST_WINDOW_RUNS: usize = 256;

/// The most runs that can wait for one vCPU, in a guest with so many.
pub fn most_queued_runs(vcpus: usize) -> usize {
    SHARED_RUNS + vcpus * (window_runs(vcpus) + 1)
}

fn window_runs(vcpus: usize) -> usize {
    (SHARED_RUNS / vcpus).clamp(1, LONGEST_WINDOW_RUNS)
}

/// Whether a target can grant a sender another window.
pub(crate) fn has_room(queued: &InterruptController, sender: VcpuId) -> bool {
    queued.total_backlog() <= SHARED_RUNS || queued.backlog(sender) <= 1
}

/// A sender's windows. One that only ever sends one kind of interrupt, as Linux does, needs none and never waits.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Windows {
    /// The first interrupt that it sent, which is also the last for each target that has no window here.
    usual: Option<Interrupt>,
    windows: BTreeMap<VcpuId, Window>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Window {
    last: Interrupt,
    started_runs: u16,
}

impl Windows {
    /// Whether an interrupt may be sent now.
    pub fn allows(&self, to: VcpuId, interrupt: Interrupt, vcpus: usize) -> bool {
        let fits = |window: &Window| usize::from(window.started_runs) < window_runs(vcpus);
        self.windows.get(&to).is_none_or(|window| window.last == interrupt || fits(window))
    }

    /// Counts an interrupt that is being sent. Says whether it has filled its window, so that it is time to ask.
    #[must_use]
    pub fn handle_send(&mut self, to: VcpuId, interrupt: Interrupt, vcpus: usize) -> bool {
        let usual = *self.usual.get_or_insert(interrupt);
        if self.windows.get(&to).map_or(usual, |window| window.last) == interrupt {
            return false;
        }
        let window = self.windows.entry(to).or_insert(Window { last: usual, started_runs: 0 });
        *window = Window { last: interrupt, started_runs: window.started_runs + 1 };
        usize::from(window.started_runs) == window_runs(vcpus)
    }

    /// A target has granted the next window.
    pub fn handle_grant(&mut self, by: VcpuId) {
        if let Some(window) = self.windows.remove(&by).filter(|window| Some(window.last) != self.usual) {
            self.windows.insert(by, Window { started_runs: 0, ..window });
        }
    }
}
