//! Stopping a guest that has waited long at a closed [`Gate`].
//!
//! Nothing that such a guest sends is answered, so in the end its own timeouts would take its disks and callers for dead.
//! So its vCPUs, devices and clock stop. Epochs go on, since repairs and planned views need commits.
//! Each node decides for itself: to stop early or late is only to be slow.

use std::time::Duration;

use spanvm_membership::Gate;

/// A wait for room has no bound, so it is hidden once it has outlasted any failover.
const PATIENCE: Duration = Duration::from_secs(5);
/// The guest works on through a repair, but for less than the 15 minutes after which Linux gives up on what it has sent.
const REPAIR_PATIENCE: Duration = Duration::from_secs(600);

/// The default is for a node that joins or resumes, and so cannot know how long the guest has waited already.
#[derive(Default)]
pub(crate) struct GateWait {
    /// The host time at which the guest stops.
    stops_at: Duration,
    lacks_room_since: Option<Duration>,
    is_repairing: bool,
}

impl GateWait {
    pub fn at_power_on() -> Self {
        Self { stops_at: Duration::MAX, ..Self::default() }
    }

    pub fn handle_gate(&mut self, gate: Gate, now: Duration) {
        let lacks_room = matches!(gate, Gate::AwaitsRoom | Gate::AwaitsDisk);
        let is_repairing = !lacks_room && gate != Gate::Open;
        self.stops_at = match gate {
            Gate::Open => Duration::MAX,
            _ if lacks_room => self.stops_at.min(now + PATIENCE),
            _ if self.is_repairing => self.stops_at,
            _ => now + REPAIR_PATIENCE,
        };
        self.is_repairing = is_repairing;
        self.lacks_room_since = lacks_room.then(|| self.lacks_room_since.unwrap_or(now));
    }

    /// The devices need a turn, to end a guest that no repair can save.
    pub fn handle_disk_failure(&mut self, now: Duration) {
        self.stops_at = self.stops_at.max(now + PATIENCE);
    }

    pub fn stops_guest(&self, now: Duration) -> bool {
        now >= self.stops_at
    }

    pub fn room_awaited_for(&self, now: Duration) -> Duration {
        now.saturating_sub(self.lacks_room_since.unwrap_or(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second from which a guest is stopped that has met these gates, each at its second.
    fn stop_after(mut wait: GateWait, gates: &[(u64, Gate)]) -> Option<u64> {
        gates.iter().for_each(|&(second, gate)| wait.handle_gate(gate, Duration::from_secs(second)));
        (0..2000).find(|&second| wait.stops_guest(Duration::from_secs(second)))
    }

    #[test]
    fn guest_works_through_a_repair_and_stops_for_want_of_room() {
        let stop = |gates| stop_after(GateWait::at_power_on(), gates);
        assert_eq!(stop(&[(10, Gate::AwaitsCommit), (11, Gate::AwaitsRepair)]), Some(610));
        assert_eq!(
            stop(&[(10, Gate::AwaitsRepair), (20, Gate::AwaitsRoom), (22, Gate::AwaitsDisk)]),
            Some(25)
        );
        assert_eq!(stop(&[(10, Gate::AwaitsRoom), (900, Gate::Open)]), None);
    }

    #[test]
    fn joiner_stops_when_the_others_do() {
        let gates = [(10, Gate::AwaitsRoom), (900, Gate::AwaitsRepair)];
        assert_eq!(stop_after(GateWait::at_power_on(), &gates), Some(1500));
        assert_eq!(stop_after(GateWait::default(), &gates[1..]), Some(1500));
        assert_eq!(stop_after(GateWait::default(), &[(900, Gate::AwaitsRoom)]), Some(0));
    }
}
