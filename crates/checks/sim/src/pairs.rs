//! The loss of two nodes: every pair of 3, 4, 5 and 10 nodes, together or one in the repair of the other.
//!
//! The guest must finish wherever a majority is left at each loss. Where none is, no view may follow.

use std::time::Duration;

use rand::Rng;
use spanvm_units::{MIN_MEMBERS_FOR_TWO_LOSSES, NodeId};

use crate::faults::{Fault, LOOK_AGAIN, RECOVERY_GRACE};
use crate::world::{Event, World};

const SIZES: [u32; 4] = [3, 4, 5, 10];
/// How many consecutive seeds try every pair with every timing.
pub const PAIR_SEEDS: u64 = (3 + 6 + 10 + 45) * TIMINGS.len() as u64;
const TIMINGS: [Timing; 4] = [Timing::Evicted, Timing::TimedOut, Timing::InRestoring, Timing::InRepair];
/// Far longer than a failover takes.
const OPERATOR_DELAY: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Timing {
    /// Together, and the operator says that they are gone.
    Evicted,
    /// Together, and their time runs out.
    TimedOut,
    /// The second around the first commits after the first.
    InRestoring,
    /// The second when the repair's reads begin.
    InRepair,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Pair {
    pub nodes: u32,
    victims: [NodeId; 2],
    timing: Timing,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Step {
    First,
    Second,
    Evict,
}

impl Pair {
    pub fn of(seed: u64) -> Self {
        let pairs_of =
            |nodes| (1..=nodes).flat_map(move |a| (1..a).map(move |b| (nodes, [NodeId(a), NodeId(b)])));
        let number = (seed % PAIR_SEEDS) as usize;
        let (nodes, mut victims) =
            SIZES.into_iter().flat_map(pairs_of).nth(number / TIMINGS.len()).expect("all are counted");
        victims.rotate_left((seed / PAIR_SEEDS % 2) as usize);
        Self { nodes, victims, timing: TIMINGS[number % TIMINGS.len()] }
    }

    pub fn evict_after_s(self) -> Option<u32> {
        (self.timing == Timing::TimedOut).then_some(OPERATOR_DELAY.as_secs() as u32 + 1)
    }

    fn leaves_a_majority(self) -> bool {
        self.nodes as usize >= MIN_MEMBERS_FOR_TWO_LOSSES
    }
}

impl World {
    pub fn take_pair_step(&mut self, step: Step) {
        let pair @ Pair { victims: [first, second], timing, .. } = Pair::of(self.seed);
        match step {
            Step::First if !self.can_survive_a_crash() => self.plan_pair_step(LOOK_AGAIN, step),
            Step::First if matches!(timing, Timing::InRestoring | Timing::InRepair) => self.kill(first),
            Step::First => {
                pair.victims.into_iter().for_each(|victim| self.kill(victim));
                self.coverage.lost_pairs += 1;
                self.nemesis.may_have_lost_two = !pair.leaves_a_majority();
                self.nemesis.no_view_before =
                    if pair.leaves_a_majority() { self.now + OPERATOR_DELAY } else { Duration::MAX };
                if timing == Timing::Evicted {
                    self.plan_pair_step(OPERATOR_DELAY, Step::Evict);
                }
            }
            Step::Second => {
                // Of four nodes three vote, so the log needs a moment to replace the first victim.
                self.nemesis.may_have_lost_two = !pair.leaves_a_majority() && !self.can_survive_a_crash();
                self.coverage.lost_pairs += 1;
                self.coverage.faults_in_repair += u64::from(self.is_in_repair());
                self.kill(second);
            }
            Step::Evict if self.view.member(first).is_some() => {
                let (&id, node) = self.nodes.last_key_value().expect("a node is left");
                pair.victims.into_iter().for_each(|victim| node.engine.declare_gone(victim));
                self.plan_turn(id, self.now);
                self.plan_pair_step(10 * LOOK_AGAIN, step);
            }
            Step::Evict => {}
        }
    }

    /// A view has begun.
    pub fn plan_second_crash(&mut self) {
        let (pair, jitter) =
            (Pair::of(self.seed), self.scenario.latency.mul_f64(self.rng.random_range(0.0..20.0)));
        let grace = RECOVERY_GRACE.mul_f64(self.rng.random_range(0.95..1.03));
        if self.nodes.contains_key(&pair.victims[1]) {
            self.plan_pair_step(
                if pair.timing == Timing::InRepair { grace + jitter } else { jitter },
                Step::Second,
            );
        }
    }

    fn kill(&mut self, victim: NodeId) {
        self.cut_some_lanes_of(victim);
        self.stop(victim, false);
        self.nemesis.last_fault_at = self.now;
    }

    fn plan_pair_step(&mut self, delay: Duration, step: Step) {
        self.plan(self.now + delay, Event::Fault(Fault::Pair(step)));
    }
}
