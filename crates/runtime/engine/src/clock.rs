//! Guest time, as one node keeps it.
//!
//! It follows the host's monotonic clock, and jumps forward to any later time that a message brings. So it
//! never runs backwards between vCPUs that communicate, however the hosts' clocks drift. It also runs on a
//! lease: a node that is frozen or paused stops its clock, and the guest does not see the time that it lost.
//! Nor does it see the time of work that a failover undid.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use spanvm_units::GuestTime;

const LEASE_TICKS: i64 = 2 * GuestTime::TICKS_PER_SECOND as i64;

pub(crate) struct Clock {
    /// Guest time less host time.
    offset: AtomicI64,
    /// The guest time at which the clock stops.
    lease_end: AtomicI64,
}

impl Clock {
    pub fn starting_at(time: GuestTime, host: Duration) -> Self {
        let time = time.0 as i64;
        Self { offset: (time - ticks(host)).into(), lease_end: (time + LEASE_TICKS).into() }
    }

    pub fn now(&self, host: Duration) -> GuestTime {
        GuestTime(self.unleased(host).min(self.lease_end.load(SeqCst)) as u64)
    }

    /// A peer's clock has read this.
    pub fn observe(&self, time: GuestTime, host: Duration) {
        if time > self.now(host) {
            self.offset.fetch_max(time.0 as i64 - ticks(host), SeqCst);
            self.lease_end.fetch_max(time.0 as i64, SeqCst);
        }
    }

    /// Lets the clock run on. If it has stopped, this fails, and it must be started afresh.
    #[must_use]
    pub fn renew(&self, host: Duration) -> bool {
        let now = self.unleased(host);
        self.lease_end
            .fetch_update(SeqCst, SeqCst, |end| (now <= end).then(|| end.max(now + LEASE_TICKS)))
            .is_ok()
    }

    /// Ends the lease now.
    pub fn stop(&mut self, host: Duration) {
        *self.lease_end.get_mut() = self.now(host).0 as i64;
    }

    /// The host time at which a running clock reads `time`.
    pub fn host_time_of(&self, time: GuestTime) -> Duration {
        let ticks = time.0.saturating_add_signed(-self.offset.load(SeqCst));
        Duration::from_nanos(ticks.saturating_mul(GuestTime::NANOS_PER_TICK))
    }

    fn unleased(&self, host: Duration) -> i64 {
        ticks(host) + self.offset.load(SeqCst)
    }
}

fn ticks(host: Duration) -> i64 {
    (host.as_nanos() as u64 / GuestTime::NANOS_PER_TICK) as i64
}
