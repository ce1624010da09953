//! What a node's [workers](crate::workers) share, and how the engine reaches them.
//!
//! Work is never left unseen: whoever makes some finds a worker that is searching, or wakes one.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, fence};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use spanvm_transport::Transport;
use spanvm_units::{Lane, NodeId, PAGE_BYTES};

use crate::dibs::Dibs;
use crate::neighbours::Neighbours;
use crate::patience::Vigil;
use crate::usher::{self, Duty};
use crate::watchdog::Watchdog;

/// A task that leaves more than this on a pages lane has *flooded* it. Its worker takes no other until that has
/// drained, so that a cut's pages go as they are copied.
pub(crate) const FLOOD_BYTES: usize = 1 << 20;

thread_local! {
    /// Whether this thread is handling messages, and so will look for work next.
    pub(crate) static POLLING: Cell<bool> = const { Cell::new(false) };
    /// The last peer whose pages lane this thread has flooded.
    pub(crate) static FLOODED: Cell<Option<NodeId>> = const { Cell::new(None) };
}

/// What a node's workers share.
pub(crate) struct Crew {
    pub transport: Arc<Transport>,
    cores: usize,
    neighbours: Mutex<Neighbours>,
    /// Whether the host has several nodes for each core.
    pub is_packed: AtomicBool,
    pub wanted: AtomicUsize,
    pub started: AtomicUsize,
    /// How many are awake with nothing to run.
    pub searching: AtomicUsize,
    pub resting: AtomicUsize,
    vcpus: AtomicUsize,
    pub vigil: Vigil,
    pub duty: Duty,
    pub usherings: AtomicU64,
    pub dibs: Dibs,
    /// Whether a searcher has undertaken to stay for the whole vigil.
    pub has_sentry: AtomicBool,
    pub sleepers: Mutex<Sleepers>,
    pub roused: Condvar,
    pub watchdog: Arc<Watchdog>,
}

#[derive(Default)]
pub(crate) struct Sleepers {
    /// When the one that sleeps on the sockets will wake by itself, in the engine's time.
    pub listening_until: Option<Duration>,
    /// Work came when nobody was asleep, but somebody may have been about to be.
    pub called: bool,
}

impl Crew {
    pub fn new(transport: Arc<Transport>) -> Self {
        let cores = spanvm_capacity::cores();
        let (started, searching, resting, vcpus, vigil, has_sentry, sleepers, roused) = Default::default();
        Self {
            transport,
            cores,
            neighbours: Mutex::default(),
            is_packed: false.into(),
            wanted: 1.into(),
            started,
            searching,
            resting,
            vcpus,
            vigil,
            duty: Duty::default(),
            usherings: 0.into(),
            dibs: Dibs::default(),
            has_sentry,
            sleepers,
            roused,
            watchdog: Watchdog::start(),
        }
    }

    pub fn cores(&self) -> usize {
        self.cores
    }

    pub fn is_packed(&self) -> bool {
        self.is_packed.load(Relaxed)
    }

    pub fn may_gather(&self) -> bool {
        self.neighbours.lock().may_gather(self.cores)
    }

    pub fn share_host(&self, neighbours: Neighbours) {
        self.is_packed.store(neighbours.are_packed(self.cores), Relaxed);
        *self.neighbours.lock() = neighbours;
    }

    /// One worker for each vCPU and one for the lanes, as far as this node's share of the cores goes.
    pub fn size_for(&self, vcpus: usize) {
        self.wanted.fetch_max((vcpus + 1).min(self.neighbours.lock().share_of(self.cores, vcpus)), Relaxed);
        self.vcpus.store(vcpus, Relaxed);
    }

    pub fn has_spare_worker(&self) -> bool {
        self.vcpus.load(Relaxed) < self.started.load(Relaxed)
    }

    /// Whether a worker with no vCPU to run is sure to be attending to the lanes.
    pub fn is_spare_worker_awake(&self) -> bool {
        self.has_spare_worker() && self.resting.load(Relaxed) == 0
    }

    /// Whether cores, and not round trips, are what the vCPUs lack.
    pub fn is_crowded(&self) -> bool {
        let wanted = self.wanted.load(Relaxed);
        self.vcpus.load(Relaxed) > wanted
            && self.resting.load(Relaxed) == 0
            && self.started.load(Relaxed) == wanted
    }

    /// Whether the first worker should be an [usher](crate::usher).
    pub fn needs_usher(&self, now: Duration) -> bool {
        self.duty.is_on(now)
            && self.is_crowded()
            && !self.is_packed()
            && self.wanted.load(Relaxed) >= usher::LEAST_WORKERS
    }

    /// Queues a message that cannot wait. If this node is busy enough for an usher, its peer probably is too.
    pub fn send_at_once(&self, to: NodeId, lane: Lane, message: &[u8], now: Duration) {
        self.transport.send_at_once(to, lane, message);
        if self.needs_usher(now) {
            self.transport.send(to, Lane::Urgent, usher::NUDGE);
        }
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
        if POLLING.get() {
            return;
        }
        // Against a searcher that gives up: either it sees the work, or we see that it has gone.
        fence(SeqCst);
        if self.searching.load(SeqCst) == 0 && self.resting.load(SeqCst) > 0 {
            let mut sleepers = self.sleepers.lock();
            if sleepers.listening_until.is_some() {
                self.transport.wake();
            } else if !self.roused.notify_one() {
                sleepers.called = true;
            }
        }
    }
}
