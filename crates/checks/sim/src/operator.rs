//! The operator. For a guest that waits for room it frees every folder: at once for odd seeds, and for even ones after the guest has stopped.
//!
//! A pair that waits for room gets a third node, and the survivor of a pair a warrant and a second.

use std::collections::BTreeMap;
use std::time::Duration;

use spanvm_membership::Warrant;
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
    /// Says whether a guest that has stalled is a pair with one member left, which can go on. It must, if the pair has spoken.
    pub fn rescue_survivor(&mut self) -> Result<bool, Violation> {
        let (left, gone): (Vec<_>, Vec<_>) =
            self.view.members.iter().map(|it| it.id).partition(|id| self.nodes.contains_key(id));
        let &[gone] = &gone[..] else { return Ok(false) };
        let Some(survivor) =
            left.iter().copied().find(|id| self.nodes[id].engine.membership().outlivable == Some(gone))
        else {
            ensure!(
                left.len() > 1 || self.last_shown_in != self.view.id,
                "a pair has spoken, and does not outlive node {gone}"
            );
            return Ok(false);
        };
        let engine = &self.nodes[&survivor].engine;
        Warrant::after(None, survivor, gone, engine.membership().epoch)
            .into_iter()
            .for_each(|it| engine.go_on_alone(it));
        self.note(format!("node {survivor} gives up node {gone}"));
        self.coverage.outlived_pairs += 1;
        (self.nemesis.may_have_lost_two, self.nemesis.last_fault_at) = (false, self.now);
        self.plan_turn(survivor, self.now);
        self.join_beside(survivor);
        Ok(true)
    }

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
            if let [first, _] = Vec::from_iter(self.nodes.keys().copied())[..] {
                self.join_beside(first);
            }
        }
        self.plan(self.now + INTERVAL, Event::Operator(standstill));
        Ok(())
    }
}
