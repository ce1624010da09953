//! Messages that their receivers must refuse. Each takes the place of a sound one, so a node that went on would lack that.

use rand::Rng;
use spanvm_units::{Epoch, NodeId};

use crate::world::World;

/// The first byte of a message that is neither for membership nor for the disks.
const ABOUT_THE_GUEST: u8 = 0;

impl World {
    pub fn plan_damage(&mut self, messages: usize) {
        let length = self.scenario.length;
        self.damage_at = (0..messages).map(|_| length.mul_f64(self.rng.random())).collect();
        self.damage_at.sort_unstable_by(|a, b| b.cmp(a));
    }

    /// Cuts a message short if that is due, and says whether it did.
    pub fn damages(&mut self, to: NodeId, frame: &mut Vec<u8>) -> bool {
        let has_committed =
            || !self.view.shape.protect || self.nodes[&to].engine.membership().epoch > Epoch(0);
        if frame[0] != ABOUT_THE_GUEST
            || !self.damage_at.last().is_some_and(|&due| due <= self.now && has_committed())
        {
            return false;
        }
        self.damage_at.pop();
        frame.pop();
        self.coverage.refusals += 1;
        self.note(format!("a message for node {to} is damaged"));
        true
    }

    /// Whether every member says that the guest is frozen for a refusal.
    pub fn is_frozen_by_refusal(&self) -> bool {
        self.coverage.refusals > 0
            && self.view.members.iter().filter_map(|member| self.nodes.get(&member.id)).all(|node| {
                node.engine
                    .membership()
                    .advice
                    .is_some_and(|it| it.contains("frozen") && it.contains("refused"))
            })
    }
}
