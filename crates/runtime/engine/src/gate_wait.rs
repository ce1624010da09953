//! Stopping a guest that has waited long at a closed [`Gate`].
//!
//! Nothing that such a guest sends is answered, so its own timeouts would take its disks, callers and console for dead.
//! So its vCPUs, devices and clock stop until the gate opens. Epochs go on, since repairs and planned views need commits.
//! Each node decides for itself: to stop early or late is only to be slow.

use std::time::Duration;

use spanvm_membership::Gate;

/// The longest pause of a failover. Within it, the guest fills its caches while its output waits.
const PATIENCE: Duration = Duration::from_secs(5);

/// The default is for a node that joins or resumes, and so cannot know how long the guest has waited already.
#[derive(Default)]
pub(crate) struct GateWait {
    /// The host time at which the guest stops.
    stops_at: Duration,
    lacks_room_since: Option<Duration>,
}

impl GateWait {
    pub fn at_power_on() -> Self {
        Self { stops_at: Duration::MAX, lacks_room_since: None }
    }

    pub fn handle_gate(&mut self, gate: Gate, now: Duration) {
        self.stops_at = if gate == Gate::Open { Duration::MAX } else { self.stops_at.min(now + PATIENCE) };
        self.lacks_room_since =
            matches!(gate, Gate::AwaitsRoom | Gate::AwaitsDisk).then(|| self.lacks_room_since.unwrap_or(now));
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
