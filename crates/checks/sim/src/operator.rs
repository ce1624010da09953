//! The operator of a guest that waits for room. It frees every folder: at once for odd seeds, and for even ones after the guest has stopped.

use std::collections::BTreeMap;
use std::time::Duration;

use spanvm_profile::Count;
use spanvm_units::NodeId;

use crate::scenario::ROOMY_BUDGET_PAGES;
use crate::world::{Event, World};
use crate::{Violation, ensure};

const INTERVAL: Duration = Duration::from_secs(1);
/// The engine's five seconds, and a tick.
const STOPS_WITHIN: Duration = Duration::from_millis(5100);

/// How many instructions each node that must have stopped has run.
pub(crate) type Standstill = BTreeMap<NodeId, u64>;

impl World {
    pub fn look_for_want_of_room(&mut self, before: &Standstill) -> Result<(), Violation> {
        let delay = if self.seed.is_multiple_of(2) { STOPS_WITHIN + 2 * INTERVAL } else { Duration::ZERO };
        let (mut standstill, mut is_due) = (Standstill::new(), false);
        for (&id, node) in self.nodes.iter().filter(|(_, node)| !node.paused) {
            let readings = node.engine.readings();
            if readings.room_awaited_for > STOPS_WITHIN {
                let count = readings.counts.get(Count::Instructions);
                ensure!(before.get(&id).is_none_or(|&it| it == count), "node {id} runs on at a closed gate");
                standstill.insert(id, count);
            }
            is_due |= readings.room_awaited_for > delay;
        }
        if is_due {
            self.note("the folders are given room".into());
            self.coverage.stops_at_gate += u64::from(!before.is_empty());
            self.nodes.values().for_each(|node| node.engine.set_spill_room(ROOMY_BUDGET_PAGES));
        }
        self.plan(self.now + INTERVAL, Event::Operator(standstill));
        Ok(())
    }
}
