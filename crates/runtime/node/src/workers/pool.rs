//! What a node's [workers](super) share, and how the engine reaches them.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use parking_lot::Mutex;
use spanvm_policy::workers::{BusyPollWindow, HostLoad, Neighbours, PollLease, PollerDemand, Rush};
use spanvm_policy::{Heuristic, Switches};
use spanvm_transport::Transport;
use spanvm_units::{Lane, NodeId, PAGE_BYTES};

use super::sleepers::Sleepers;
use crate::watchdog::Watchdog;

/// A task that leaves more than this on a pages lane has *flooded* it. Its worker takes no other until that has
/// drained, so that a cut's pages go as they are copied.
pub(super) const FLOOD_BYTES: usize = 1 << 20;

thread_local! {
    /// Whether this thread is handling messages, and so will look for work next.
    pub(super) static POLLING: Cell<bool> = const { Cell::new(false) };
    /// The last peer whose pages lane this thread has flooded.
    pub(super) static FLOODED: Cell<Option<NodeId>> = const { Cell::new(None) };
}

/// What a node's workers share.
pub(crate) struct WorkerPool {
    pub(super) transport: Arc<Transport>,
    switches: Switches,
    cores: usize,
    neighbours: Mutex<Neighbours>,
    is_oversubscribed: AtomicBool,
    pub(super) host_load: HostLoad,
    wanted: AtomicUsize,
    started: AtomicUsize,
    vcpus: AtomicUsize,
    pub(super) sleepers: Sleepers,
    pub(super) busy_poll_window: BusyPollWindow,
    /// Whether a worker has undertaken to poll through the whole of that window.
    pub(super) has_busy_poller: AtomicBool,
    pub(super) poll_lease: PollLease,
    pub(super) poller_demand: PollerDemand,
    pub(super) rush: Rush,
    pub(super) dedicated_polls: AtomicU64,
    pub watchdog: Arc<Watchdog>,
}

impl WorkerPool {
    pub fn new(transport: Arc<Transport>, switches: Switches) -> Self {
        Self {
            transport,
            switches,
            cores: spanvm_capacity::cores(),
            neighbours: Mutex::default(),
            is_oversubscribed: false.into(),
            host_load: HostLoad::default(),
            wanted: 1.into(),
            started: 0.into(),
            vcpus: 0.into(),
            sleepers: Sleepers::default(),
            busy_poll_window: BusyPollWindow::default(),
            has_busy_poller: false.into(),
            poll_lease: PollLease::default(),
            poller_demand: PollerDemand::default(),
            rush: Rush::default(),
            dedicated_polls: 0.into(),
            watchdog: Watchdog::start(),
        }
    }

    /// How often a worker has become the dedicated poller.
    pub fn dedicated_polls(&self) -> u64 {
        self.dedicated_polls.load(Relaxed)
    }

    pub fn cores(&self) -> usize {
        self.cores
    }

    pub fn may_gather(&self) -> bool {
        self.neighbours.lock().may_gather(self.cores)
    }

    pub fn is_starved(&self, now: Duration) -> bool {
        self.host_load.is_starved(now) && self.is_host_loaded(now)
    }

    pub fn share_host(&self, neighbours: Neighbours) {
        self.is_oversubscribed.store(neighbours.oversubscribe(self.cores), Relaxed);
        *self.neighbours.lock() = neighbours;
    }

    /// One worker for each vCPU and one for the lanes, as far as this node's share of the cores goes.
    pub fn size_for(&self, vcpus: usize) {
        self.wanted.fetch_max((vcpus + 1).min(self.neighbours.lock().share_of(self.cores, vcpus)), Relaxed);
        self.vcpus.store(vcpus, Relaxed);
    }

    /// So many vCPUs have been interrupted or fenced from another node, or have done that to others.
    pub fn expect_boosts(&self, vcpus: u32, now: Duration) {
        self.poller_demand.on_targets(vcpus, now);
    }

    /// Queues a message, which a worker will write.
    pub fn send(&self, to: NodeId, lane: Lane, message: &[u8]) {
        let backlog_bytes = self.transport.send(to, lane, message);
        if backlog_bytes > FLOOD_BYTES && lane == Lane::Pages && message.len() > PAGE_BYTES && !POLLING.get()
        {
            FLOODED.set(Some(to));
        }
    }

    /// Makes sure that some worker will look for work.
    pub fn wake(&self) {
        if !POLLING.get() {
            self.sleepers.wake(|| self.transport.wake());
        }
    }
}

/// What the workers ask.
impl WorkerPool {
    pub(super) fn uses(&self, heuristic: Heuristic) -> bool {
        self.switches.is_on(heuristic)
    }

    /// How many workers there should be.
    pub(super) fn size(&self) -> usize {
        self.wanted.load(Relaxed)
    }

    /// The number of a worker that the caller must start, if any is lacking.
    pub(super) fn claim_vacancy(&self) -> Option<usize> {
        let one_more = |started| (started < self.size()).then_some(started + 1);
        self.started.fetch_update(Relaxed, Relaxed, one_more).ok()
    }

    /// Whether the host has several nodes for each core.
    pub(super) fn is_oversubscribed(&self) -> bool {
        self.is_oversubscribed.load(Relaxed)
    }

    /// Whether the host has far more work than cores. Where that is the nodes' own, they are throttled instead.
    pub(super) fn is_host_loaded(&self, now: Duration) -> bool {
        self.host_load.is_loaded(now) && !self.is_oversubscribed() && self.uses(Heuristic::HostLoad)
    }

    /// Whether a worker with nothing to do may stay awake.
    pub(super) fn may_poll(&self, now: Duration) -> bool {
        !self.is_oversubscribed() && !self.is_host_loaded(now)
    }

    pub(super) fn has_spare_worker(&self) -> bool {
        self.vcpus.load(Relaxed) < self.started.load(Relaxed)
    }

    /// Whether a worker with no vCPU to run is sure to be polling the lanes.
    pub(super) fn has_spare_poller(&self) -> bool {
        self.has_spare_worker() && self.sleepers.asleep() == 0 && self.uses(Heuristic::SparePoller)
    }

    /// Whether cores, and not round trips, are what the vCPUs lack.
    pub(super) fn is_cpu_bound(&self) -> bool {
        let size = self.size();
        self.vcpus.load(Relaxed) > size && self.sleepers.asleep() == 0 && self.started.load(Relaxed) == size
    }

    /// Whether the first worker should be the dedicated poller.
    pub(super) fn needs_dedicated_poller(&self, now: Duration) -> bool {
        self.poller_demand.is_on(now)
            && self.is_cpu_bound()
            && !self.is_oversubscribed()
            && self.size() >= PollerDemand::LEAST_WORKERS
            && self.uses(Heuristic::DedicatedPoller)
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use spanvm_policy::workers::{CoreTime, LoadLook};
    use spanvm_transport::Keys;

    use super::*;

    #[test]
    fn idle_workers_sleep_on_a_loaded_host_and_poll_again_when_the_load_has_passed() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let transport = Transport::new(NodeId(1), listener, &Keys::generate(), drop).unwrap();
        let (pool, now) = (WorkerPool::new(Arc::new(transport), Switches::default()), Duration::from_secs(6));
        assert!(pool.may_poll(now) && !pool.is_starved(now));

        let time = CoreTime { running: now / 6, waiting: now * 5 / 6, turns: 1000 };
        pool.host_load.on_time(&mut LoadLook::default(), now, || time);
        assert!(!pool.may_poll(now) && pool.is_starved(now));
        assert!(pool.may_poll(now * 2) && !pool.is_starved(now * 2));
    }
}
