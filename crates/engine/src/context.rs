//! What every part of an engine shares, in every view.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;
use spanvm_jit::Translator;
use spanvm_membership::Staged;
use spanvm_memory::Pool;
use spanvm_units::{Epoch, NodeId, ViewId};

use crate::foresight::Foresight;
use crate::{Counters, Host};

pub(crate) struct Context {
    pub me: NodeId,
    pub host: Arc<dyn Host>,
    pub pool: Arc<Pool>,
    pub alarm: Alarm,
    pub foresight: Foresight,
    pub translator: Option<Translator>,
    /// Set while membership wants the guest stopped for lack of a node.
    pub frozen: AtomicBool,
    /// A staged epoch that membership has not heard of yet. Its lock comes before the gate, so it must wait.
    pub report: Mutex<Option<(ViewId, Epoch, Staged)>>,
    pub instructions: AtomicU64,
    pub misses: AtomicU64,
    pub epochs: AtomicU64,
    pub may_split: bool,
    /// Off, a page stays split until something needs it whole.
    pub may_merge: bool,
    pub splits: AtomicU64,
    pub merges: AtomicU64,
    pub refusals: AtomicU64,
    pub line_misses: AtomicU64,
    pub checked: AtomicU64,
}

/// The host time at which the engine next has something to do. Too early is harmless.
#[derive(Default)]
pub(crate) struct Alarm {
    nanos: AtomicU64,
}

impl Context {
    pub fn new(me: NodeId, host: Arc<dyn Host>, pool: Pool) -> Self {
        let (alarm, foresight, frozen, report, instructions, misses, epochs) = Default::default();
        let translator = host.translation().and_then(|options| {
            Translator::new(options).inspect_err(|why| tracing::warn!("only interpreting: {why}")).ok()
        });
        Self {
            translator,
            may_split: std::env::var_os("SPANVM_NO_SPLIT").is_none(),
            may_merge: std::env::var_os("SPANVM_NO_MERGE").is_none(),
            splits: 0.into(),
            merges: 0.into(),
            refusals: 0.into(),
            line_misses: 0.into(),
            checked: 0.into(),
            me,
            host,
            pool: Arc::new(pool),
            alarm,
            foresight,
            frozen,
            report,
            instructions,
            misses,
            epochs,
        }
    }

    pub fn counters(&self) -> Counters {
        let [splits, merges, refusals, line_misses, checked] =
            [&self.splits, &self.merges, &self.refusals, &self.line_misses, &self.checked]
                .map(|count| count.load(Relaxed));
        tracing::info!(
            splits,
            merges,
            refusals,
            line_misses,
            checked,
            spilled = self.pool.usage().peak_spilled_pages,
            cuts = self.epochs.load(Relaxed),
            "split pages"
        );
        let usage = self.pool.usage();
        Counters {
            instructions: self.instructions.load(Relaxed),
            misses: self.misses.load(Relaxed),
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
