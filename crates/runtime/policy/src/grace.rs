//! The *recovery grace*: a second that belongs to the guest, and not to the *repair* of its protection.
//!
//! A failover's pause lasts until every vCPU has been heard from, and each starts with no copies, so each has hundreds of
//! misses to get through, one after another. Nothing that can wait should slow those down or undo them. So for a second:
//!
//! - only pages that are missed are rebuilt, since a sweep of the rest makes every miss wait milliseconds;
//! - nothing is seeded, for the same reason.
//!
//! But while output is held until the repair is done, the pause lasts as long as that. So the repair then waits only as long as the hold says.
//! On a slow link a second is too little for a request that waits for ten commits. So exchanges there prolong it, to three at the most.
//!
//! A planned view would empty the caches again, and protects nothing. So it waits until even a slow host's pause is over,
//! unless it takes the devices off a bad disk.
//!
//! Afterwards repair takes whatever the cores and the links can give. If that stalls a vCPU, in any view, repair waits for
//! another second, and so does the planned view that follows it. Repair still has half of the time. Every node has the
//! same tallies, so all of them wait together: a miss is quick only while no node is busy.
//!
//! On a slow link, a repair that fills the queues makes every miss and commit several times as long, with no vCPU stalled. So it
//! *gives way* there, with shorter queues and about two thirds of its speed, for two seconds after a view begins or an exchange goes on.
//!
//! Nodes do not all hear of a planned view in the same epoch. Once one has stopped for it, the guest gains nothing by a wait.

use std::time::Duration;

use spanvm_units::GuestTime;

use crate::Tally;
use crate::timesheet::LONGEST_STALL_TICKS;

const GRACE_FROM_VIEWS: Duration = Duration::from_secs(3);
const LENGTH_TICKS: u64 = GuestTime::TICKS_PER_SECOND;
/// Longer than the load that a repair itself puts on a host is remembered.
const GIVES_WAY_TICKS: u64 = 2 * LENGTH_TICKS;
/// A guest that writes more in an epoch fills a slow link by itself.
const MOST_LIGHTLY_WRITTEN_PAGES: u64 = 1_024;

/// What a node puts off for the guest's sake, and until which host time.
#[derive(Clone, Copy, Debug, Default)]
pub struct RecoveryGrace {
    repair_waits_until: Option<Duration>,
    views_wait_until: Option<Duration>,
    /// Whether output is held until the repair is done.
    is_repair_awaited: bool,
    /// Whether a stall has made repair wait, in this view.
    was_renewed: bool,
    /// How long until one may. This is counted in tallies, since the hosts' clocks would not agree on the epoch.
    ticks_to_renewal: u64,
    /// For how long an exchange may still prolong a failover's grace.
    ticks_to_prolong: u64,
    /// Since the view began, or an exchange waited for a commit that neither the guest's writes nor the host's load made slow.
    ticks_since_exchange: u64,
}

impl RecoveryGrace {
    /// How long a grace lasts.
    pub const LENGTH: Duration = Duration::from_nanos(LENGTH_TICKS * GuestTime::NANOS_PER_TICK);

    /// For a view that has undone work.
    pub fn after_failover(now: Duration) -> Self {
        Self {
            repair_waits_until: Some(now + Self::LENGTH),
            views_wait_until: Some(now + GRACE_FROM_VIEWS),
            is_repair_awaited: false,
            was_renewed: false,
            ticks_to_renewal: LENGTH_TICKS,
            ticks_to_prolong: 2 * LENGTH_TICKS,
            ticks_since_exchange: 0,
        }
    }

    /// Whether rebuilding and seeding should wait.
    pub fn defers_rebuild(self) -> bool {
        self.repair_waits_until.is_some() && !self.is_repair_awaited
    }

    /// Whether they should give way, after an epoch with this tally.
    pub fn slows_repair(self, tally: &Tally) -> bool {
        tally.is_link_slow && !tally.is_repair_awaited && self.ticks_since_exchange < GIVES_WAY_TICKS
    }

    /// Whether a planned view should wait.
    pub fn defers_views(self) -> bool {
        self.views_wait_until.is_some()
    }

    /// Lets a planned view come at once.
    pub fn admit_views(&mut self) {
        self.views_wait_until = None;
    }

    /// Whether this is the grace that a failover begins with.
    pub fn is_failovers(self) -> bool {
        self.repair_waits_until.is_some() && !self.was_renewed
    }

    /// When to call [`RecoveryGrace::advance`].
    pub fn next_step_at(self) -> Option<Duration> {
        self.repair_waits_until.into_iter().chain(self.views_wait_until).min()
    }

    /// Ends the waits that are over.
    pub fn advance(&mut self, now: Duration) {
        self.repair_waits_until.take_if(|until| *until <= now);
        self.views_wait_until.take_if(|until| *until <= now);
    }

    /// Takes all nodes' tally of the last epoch. Says whether another grace begins.
    pub fn handle_tally(&mut self, tally: &Tally, now: Duration) -> bool {
        self.is_repair_awaited = tally.is_repair_awaited;
        let would_gain = tally.written_pages <= MOST_LIGHTLY_WRITTEN_PAGES && !tally.is_host_loaded;
        self.ticks_since_exchange = if tally.has_exchange && would_gain {
            0
        } else {
            self.ticks_since_exchange.saturating_add(tally.elapsed)
        };
        // However long the epochs are, repair runs in every other one.
        self.ticks_to_renewal = self.ticks_to_renewal.saturating_sub(tally.elapsed.min(LENGTH_TICKS));
        self.ticks_to_prolong = self.ticks_to_prolong.saturating_sub(tally.elapsed);
        if self.ticks_to_prolong > 0 && tally.has_exchange && tally.is_link_slow {
            self.repair_waits_until = self.repair_waits_until.map(|_| now + Self::LENGTH);
            self.ticks_to_renewal = 2 * LENGTH_TICKS;
        }
        let has_stalled = tally.is_repairing && tally.longest_stall >= LONGEST_STALL_TICKS;
        let is_renewed = has_stalled && self.ticks_to_renewal == 0;
        if is_renewed {
            self.repair_waits_until = Some(now + Self::LENGTH);
            (self.was_renewed, self.ticks_to_renewal) = (true, 2 * LENGTH_TICKS);
        }
        if tally.is_quiesced {
            self.views_wait_until = None;
        } else if tally.is_repairing && self.was_renewed {
            self.views_wait_until = self.views_wait_until.max(Some(now + Self::LENGTH));
        }
        is_renewed
    }
}
