//! What every part of an engine shares, in every view.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use spanvm_jit::Translator;
use spanvm_membership::Staged;
use spanvm_memory::Pool;
use spanvm_policy::Switches;
use spanvm_profile::{Count, Meter, Readings};
use spanvm_sync::Mutex;
use spanvm_units::{Access, Epoch, GuestTime, NodeId, PageNumber, ViewId};

use crate::clock::Clock;
use crate::date::CommittedLag;
use crate::probe::Recordings;
use crate::refusal::Refusals;
use crate::turnover::Turnover;
use crate::wire::Refused;
use crate::{Counters, Host, RedoLog};

pub(crate) struct Context {
    pub me: NodeId,
    pub host: Arc<dyn Host>,
    pub pool: Arc<Pool>,
    pub alarm: Alarm,
    pub translator: Option<Arc<Translator>>,
    pub switches: Switches,
    pub is_audited: bool,
    /// Set while membership wants the guest stopped for lack of a node.
    pub frozen: AtomicBool,
    /// Set while the guest has [waited too long](crate::gate_wait) at the gate. It changes only while the world is stopped.
    pub stopped_at_gate: AtomicBool,
    /// The epoch of a snapshot that could still be resumed, or zero.
    current_snapshot: AtomicU64,
    /// A staged epoch that membership has not heard of yet. Its lock comes before the stop-the-world lock, so it must wait.
    pub report: Mutex<Option<(ViewId, Epoch, Staged)>>,
    pub refusals: Refusals,
    pub redo: Option<Arc<RedoLog>>,
    pub committed_lag: CommittedLag,
    pub epochs: AtomicU64,
    pub meter: Meter,
    pub turnover: Turnover,
    pub recordings: Recordings,
}

/// The host time at which the engine next has something to do. Too early is harmless.
#[derive(Default)]
pub(crate) struct Alarm {
    nanos: AtomicU64,
}

impl Context {
    pub fn new(me: NodeId, host: Arc<dyn Host>, pool: Arc<Pool>) -> Self {
        let (alarm, frozen, report, epochs) = Default::default();
        let translator = host.translation().and_then(|options| {
            Translator::new(options).inspect_err(|why| tracing::warn!("only interpreting: {why}")).ok()
        });
        Self {
            translator: translator.map(Arc::new),
            switches: host.switches(),
            is_audited: host.is_audited(),
            redo: host.redo_log(),
            me,
            host,
            pool,
            alarm,
            frozen,
            stopped_at_gate: AtomicBool::new(false),
            current_snapshot: AtomicU64::new(0),
            report,
            refusals: Refusals::default(),
            committed_lag: CommittedLag::default(),
            epochs,
            meter: Meter::default(),
            turnover: Turnover::default(),
            recordings: Recordings::default(),
        }
    }

    /// This node has [refused](crate::refusal) a message while it was in a view.
    pub fn refuse(&self, view: ViewId, from: NodeId, refused: &Refused) {
        tracing::error!("refused from node {from}: {refused}");
        if !matches!(refused, Refused::Stranger) {
            self.refusals.note(view, from, refused);
            self.alarm.ring_now();
        }
    }

    /// Gives the redo log some deltas of the epoch that is being staged.
    pub fn log_deltas(&self, page: PageNumber, deltas: spanvm_protection::Message) {
        self.redo.as_ref().expect("the node keeps a log").with(|log| log.handle_deltas(page, deltas));
    }

    /// A clock that reads `time` now, and runs unless the guest is stopped at the gate.
    pub fn clock_at(&self, time: GuestTime) -> Clock {
        let now = self.host.now();
        let mut clock = Clock::starting_at(time, now);
        if self.stopped_at_gate.load(Relaxed) {
            clock.stop(now);
        }
        clock
    }

    /// The commit in the last snapshot, for as long as that is not spent.
    pub fn current_snapshot(&self) -> Option<Epoch> {
        Some(self.current_snapshot.load(SeqCst)).filter(|&epoch| epoch != 0).map(Epoch)
    }

    pub fn set_current_snapshot(&self, epoch: Option<Epoch>) {
        self.current_snapshot.store(epoch.map_or(0, |epoch| epoch.0), SeqCst);
    }

    pub fn readings(&self) -> Readings {
        let (mut counts, usage) = (self.meter.read(), self.pool.usage());
        counts.add(Count::Epochs, self.epochs.load(Relaxed));
        Readings {
            uptime: self.host.now(),
            counts,
            ram_pages: usage.ram_pages as u64,
            peak_ram_pages: usage.peak_ram_pages as u64,
            spilled_pages: usage.spilled_pages as u64,
            busiest_page_transfers: self.turnover.most(Access::Write),
            busiest_page_copies: self.turnover.most(Access::Read),
            ..Readings::default()
        }
    }

    pub fn counters(&self) -> Counters {
        let usage = self.pool.usage();
        Counters {
            instructions: self.meter.total(Count::Instructions),
            misses: self.meter.total(Count::Misses),
            epochs: self.epochs.load(Relaxed),
            peak_ram_pages: usage.peak_ram_pages as u64,
            peak_spilled_pages: usage.peak_spilled_pages as u64,
        }
    }
}

impl Alarm {
    pub fn ring_by(&self, time: Duration) {
        self.nanos.fetch_min(time.as_nanos().try_into().unwrap_or(u64::MAX), SeqCst);
    }

    pub fn ring_now(&self) {
        self.nanos.store(0, SeqCst);
    }

    pub fn time(&self) -> Duration {
        Duration::from_nanos(self.nanos.load(SeqCst))
    }

    /// Silences the alarm if it is due. The one caller that does so must set it again.
    pub fn answer(&self, now: Duration) -> bool {
        self.time() <= now
            && Duration::from_nanos(self.nanos.swap(u64::MAX, SeqCst)) < Duration::from_nanos(u64::MAX)
    }
}
