//! The platform-level interrupt controller (RISC-V PLIC 1.0), with context `n` wired to vCPU `n`.
//!
//! Sources are level-triggered: one is pending while its device holds it high, nobody has claimed it, and it is not
//! [resting](crate::moderation). Each change of a context's line is reported once. A set of sources is a word with a
//! bit for each.
//!
//! One store can change every context's line, faster than the vCPUs can hear of it. So they send receipts, and a line
//! that is too far ahead of its vCPU keeps its level until one comes.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use spanvm_units::{GuestTime, VcpuId};

use crate::Event;
use crate::layout::PLIC_SOURCES;
use crate::moderation::Moderation;

/// How many changes of its line a vCPU confirms at a time.
pub const LINE_CHANGES_PER_RECEIPT: u8 = 32;
/// How many changes of one line can be without a receipt.
pub const MOST_UNHEARD_LINE_CHANGES: u8 = 2 * LINE_CHANGES_PER_RECEIPT;

const PENDING: u64 = 0x1000;
const ENABLES: u64 = 0x2000;
const ENABLES_STRIDE: u64 = 0x80;
const CONTEXTS: u64 = 0x20_0000;
const CONTEXT_STRIDE: u64 = 0x1000;
const PRIORITY_MASK: u32 = 7;
/// There is no source 0.
const ALL_SOURCES: u32 = !1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Plic {
    priorities: [u8; PLIC_SOURCES as usize + 1],
    levels: u32,
    claimed: u32,
    moderation: Moderation,
    contexts: Vec<Context>,
    /// Whether some line may differ from what was last reported.
    stale: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Context {
    enabled: u32,
    threshold: u8,
    raised: bool,
    unheard_changes: u8,
}

enum Register {
    Priority { source: usize },
    Pending,
    Enable { context: usize },
    Threshold { context: usize },
    Claim { context: usize },
    Reserved,
}

impl Plic {
    pub fn new(vcpus: usize) -> Self {
        let contexts = vec![Context::default(); vcpus];
        let (priorities, moderation) = Default::default();
        Self { priorities, levels: 0, claimed: 0, moderation, contexts, stale: false }
    }

    pub fn load(&mut self, offset: u64, now: GuestTime) -> u32 {
        match self.decode(offset) {
            Register::Priority { source } => self.priorities[source].into(),
            Register::Pending => self.pending(),
            Register::Enable { context } => self.contexts[context].enabled,
            Register::Threshold { context } => self.contexts[context].threshold.into(),
            Register::Claim { context } => self.claim(context, now),
            Register::Reserved => 0,
        }
    }

    pub fn store(&mut self, offset: u64, value: u32, now: GuestTime) {
        let priority = (value & PRIORITY_MASK) as u8;
        match self.decode(offset) {
            Register::Priority { source } => self.priorities[source] = priority,
            Register::Enable { context } => self.contexts[context].enabled = value & ALL_SOURCES,
            Register::Threshold { context } => self.contexts[context].threshold = priority,
            Register::Claim { .. } => self.complete(value, now),
            Register::Pending | Register::Reserved => return,
        }
        self.stale = true;
    }

    pub fn handle_receipt(&mut self, from: VcpuId) {
        let unheard = &mut self.contexts[from.index()].unheard_changes;
        self.stale |= *unheard == MOST_UNHEARD_LINE_CHANGES;
        *unheard = unheard.saturating_sub(LINE_CHANGES_PER_RECEIPT);
    }

    pub fn handle_time(&mut self, now: GuestTime) {
        self.moderation.handle_time(now);
    }

    /// When a line may rise although no device has changed.
    pub fn deadline(&self) -> Option<GuestTime> {
        self.moderation.deadline()
    }

    /// Takes the devices' levels, and reports the lines that have changed.
    pub fn update(&mut self, levels: u32, events: &mut VecDeque<Event>) {
        let levels = self.moderation.admit(levels);
        if !std::mem::take(&mut self.stale) && levels == self.levels {
            return;
        }
        self.levels = levels;
        let above: [u32; PRIORITY_MASK as usize + 1] =
            std::array::from_fn(|threshold| self.pending_above(threshold as u8));
        for (vcpu, context) in (0..).map(VcpuId).zip(&mut self.contexts) {
            let raised = context.enabled & above[usize::from(context.threshold)] != 0;
            if raised != context.raised && context.unheard_changes < MOST_UNHEARD_LINE_CHANGES {
                context.unheard_changes += 1;
                context.raised = raised;
                events.push_back(Event::ExternalLine { vcpu, raised });
            }
        }
    }

    /// The highest priority wins, then the lowest number. The threshold has no say (chapter 8).
    fn claim(&mut self, context: usize, now: GuestTime) -> u32 {
        let candidates = self.pending_above(0) & self.contexts[context].enabled;
        let best = sources(candidates).rev().max_by_key(|&source| self.priorities[source as usize]);
        let Some(source) = best else { return 0 };
        self.claimed |= 1 << source;
        self.moderation.handle_claim(source, now);
        self.stale = true;
        source
    }

    fn complete(&mut self, source: u32, now: GuestTime) {
        let bit = 1u32.checked_shl(source).unwrap_or(0);
        if self.claimed & bit != 0 {
            self.claimed &= !bit;
            self.moderation.handle_completion(source, now);
        }
    }

    fn pending(&self) -> u32 {
        self.levels & !self.claimed
    }

    fn pending_above(&self, threshold: u8) -> u32 {
        sources(self.pending())
            .filter(|&source| self.priorities[source as usize] > threshold)
            .fold(0, |set, source| set | 1 << source)
    }

    fn decode(&self, offset: u64) -> Register {
        let context = |base, stride| {
            let context = ((offset - base) / stride) as usize;
            (context < self.contexts.len()).then_some((context, (offset - base) % stride))
        };
        match offset {
            4..PENDING if offset / 4 <= PLIC_SOURCES.into() => {
                Register::Priority { source: offset as usize / 4 }
            }
            PENDING => Register::Pending,
            ENABLES..CONTEXTS => match context(ENABLES, ENABLES_STRIDE) {
                Some((context, 0)) => Register::Enable { context },
                _ => Register::Reserved,
            },
            CONTEXTS.. => match context(CONTEXTS, CONTEXT_STRIDE) {
                Some((context, 0)) => Register::Threshold { context },
                Some((context, 4)) => Register::Claim { context },
                _ => Register::Reserved,
            },
            _ => Register::Reserved,
        }
    }
}

fn sources(set: u32) -> impl DoubleEndedIterator<Item = u32> {
    (1..=PLIC_SOURCES).filter(move |source| set >> source & 1 == 1)
}
