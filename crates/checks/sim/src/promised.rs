//! Taking `status` at its word: as many nodes die as `survives` says, at any moment, amid bad disks, joins and drains.
//!
//! No link is cut and no node is paused, since `survives` cannot know of those in time. Every disk is mended in the end.

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use spanvm_membership::Status;
use spanvm_units::NodeId;

use crate::faults::{Fault, LOOK_AGAIN};
use crate::world::{Event, World};

#[derive(Clone, Copy, Debug)]
pub(crate) enum Step {
    Kill,
    /// The operator says that a dead node is gone for good.
    Evict(NodeId),
    Mend(NodeId),
}

/// How a node's disk is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Disk {
    Sound,
    /// It keeps what it has, and its node reports no room.
    Full,
    /// It takes no write, and its node says so.
    Failed,
    /// It takes no write, and gives no answer.
    Hung,
}

impl World {
    pub fn strike_beside_bad_disks(&mut self, victim: NodeId, other: NodeId) {
        match self.rng.random_range(0..9) {
            kind @ 0..3 => {
                self.set_disk(victim, [Disk::Full, Disk::Failed, Disk::Hung][kind]);
                let delay = self.outage();
                self.plan_step(delay, Step::Mend(victim));
            }
            3 => self.join_beside(victim),
            4 => self.drain(victim, other),
            _ => self.take_step(Step::Kill),
        }
    }

    pub fn take_step(&mut self, step: Step) {
        match step {
            Step::Kill => match self.status().filter(|status| status.survives > 0) {
                Some(status) => self.kill_as_many_as_it_survives(&status),
                None => self.plan_step(LOOK_AGAIN, step),
            },
            Step::Evict(dead) if self.view.member(dead).is_some() => {
                self.nodes.values().for_each(|node| node.engine.declare_gone(dead));
                self.plan_step(10 * LOOK_AGAIN, step);
            }
            Step::Evict(..) => {}
            Step::Mend(id) => self.set_disk(id, Disk::Sound),
        }
    }

    /// What the member that `status` believes would say, unless the last loss has yet to be noticed.
    fn status(&self) -> Option<Status> {
        let accounts =
            self.view.members.iter().map(|it| Some((it.id, self.nodes.get(&it.id)?.engine.membership())));
        let accounts = accounts.collect::<Option<Vec<_>>>().unwrap_or_default();
        let best = accounts.into_iter().max_by_key(|(id, it)| (it.view, it.epoch, it.leader == Some(*id)));
        best.map(|(_, status)| status)
    }

    fn kill_as_many_as_it_survives(&mut self, status: &Status) {
        let count = status.survives;
        let victims = self.view.members.iter().map(|it| it.id).choose_multiple(&mut self.rng, count);
        self.coverage.lost_pairs += u64::from(count == 2);
        self.coverage.losses_beside_bad_disks +=
            u64::from(self.nodes.iter().any(|(id, node)| node.disk != Disk::Sound && !victims.contains(id)));
        if self.view.members.len() == 2 {
            (self.nemesis.may_have_lost_two, self.last_shown_in) = (true, status.view);
        }
        for victim in victims {
            self.cut_some_lanes_of(victim);
            self.stop(victim, true);
            self.plan_step(LOOK_AGAIN, Step::Evict(victim));
        }
        self.nemesis.last_fault_at = self.now;
    }

    fn set_disk(&mut self, id: NodeId, disk: Disk) {
        let Some(node) = self.nodes.get_mut(&id) else { return };
        node.set_disk(disk, self.scenario.setup.frames);
        self.note(format!("the disk of node {id} is {disk:?}"));
    }

    fn plan_step(&mut self, delay: Duration, step: Step) {
        self.plan(self.now + delay, Event::Fault(Fault::Promised(step)));
    }
}
