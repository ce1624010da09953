//! The home's side of delegation: a vCPU that misses a lock's page sends its next instructions there, and the page stays.
//!
//! The home holds the page as any node would, so delegated accesses are ordered like those of the home's own vCPUs.
//!
//! - The vCPU is parked meanwhile, with its code page pinned, and a fence waits for it to come back.
//! - A delegation runs only in the epoch in which it was sent, and a cut first sends every one back.
//! - One that would only spin stays in the page's *wait queue*, until its word changes, it is recalled or its time is up.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use spanvm_cpu::{Delegation, Standstill, Watch};
use spanvm_memory::Frame;
use spanvm_profile::Count;
use spanvm_sync::Mutex;
use spanvm_units::{Access, NodeId, PageNumber, VcpuId};

use crate::node::LocalNode;
use crate::wire::{Message, Outcome};

/// This is how late a delegated vCPU's timer can be.
const LONGEST_STAY: Duration = Duration::from_millis(4);
/// The home's own vCPUs change words without a trace, so the queues are looked at between slices: this often at least,
/// and at most.
const LOOK_EVERY: Duration = Duration::from_micros(50);
const LOOK_AT_MOST_EVERY: Duration = Duration::from_micros(20);

/// The delegations at this home that cannot go on yet. A page's queue is taken out only under its shard's lock.
#[derive(Default)]
pub(super) struct WaitQueues {
    by_page: Mutex<BTreeMap<PageNumber, Vec<Delegated>>>,
    are_any: AtomicBool,
    looked_at_ns: AtomicU64,
}

/// A vCPU's instructions, at the home.
pub(super) struct Delegated {
    vcpu: VcpuId,
    from: NodeId,
    work: Box<Delegation>,
    leaves_at: Duration,
    /// What it waits for: a right that the home lacks, or else a word to change.
    needs: Access,
    watch: Option<Watch>,
    has_waited: bool,
}

impl WaitQueues {
    /// Changes a page's queue, and runs it in order for as long as that lets any leave. The home has `held` of the page.
    /// Returns the access that it must request for the rest.
    pub fn serve(
        &self,
        node: &LocalNode,
        page: PageNumber,
        held: Option<(Frame, Access)>,
        change: impl FnOnce(&mut Vec<Delegated>),
    ) -> Option<Access> {
        let (mut queue, now) = (self.take(page), node.host_time());
        change(&mut queue);
        let leaves = |waiting: &mut Delegated| {
            held.is_some_and(|(frame, access)| waiting.run(page, frame, access)) || waiting.leaves_at <= now
        };
        while queue.extract_if(.., leaves).map(|done| done.send_back(node, page)).count() > 0 {}
        let needs = queue.iter().map(|waiting| waiting.needs).max()?;
        self.put(page, queue);
        node.cx.alarm.ring_by(now + LOOK_EVERY);
        held.is_none_or(|(_, access)| access < needs).then_some(needs)
    }

    /// The pages that have a queue.
    pub fn pages(&self) -> Vec<PageNumber> {
        if self.are_any.load(Relaxed) { self.by_page.lock().keys().copied().collect() } else { Vec::new() }
    }

    /// Whether the caller should serve every queue, between two slices.
    pub fn is_look_due(&self, node: &LocalNode) -> bool {
        self.are_any.load(Relaxed) && {
            let now = node.host_time();
            let is_due = |last| {
                (now >= Duration::from_nanos(last) + LOOK_AT_MOST_EVERY).then_some(now.as_nanos() as u64)
            };
            self.looked_at_ns.fetch_update(Relaxed, Relaxed, is_due).is_ok()
        }
    }

    pub fn dismiss_all(&mut self, node: &LocalNode) {
        for (page, queue) in std::mem::take(self).by_page.into_inner() {
            queue.into_iter().for_each(|waiting| waiting.send_back(node, page));
        }
    }

    fn take(&self, page: PageNumber) -> Vec<Delegated> {
        if !self.are_any.load(Relaxed) {
            return Vec::new();
        }
        let mut by_page = self.by_page.lock();
        let queue = by_page.remove(&page);
        self.are_any.store(!by_page.is_empty(), Relaxed);
        queue.unwrap_or_default()
    }

    fn put(&self, page: PageNumber, queue: Vec<Delegated>) {
        let mut by_page = self.by_page.lock();
        by_page.insert(page, queue);
        self.are_any.store(true, Relaxed);
    }
}

impl Delegated {
    pub fn new(from: NodeId, vcpu: VcpuId, work: Box<Delegation>, now: Duration) -> Self {
        let leaves_at = now + LONGEST_STAY;
        Self { vcpu, from, work, leaves_at, needs: Access::Read, watch: None, has_waited: false }
    }

    /// Ends its stay, if it is this vCPU's and is only waiting for a word.
    pub fn recall_if(&mut self, vcpu: VcpuId) {
        if self.vcpu == vcpu && self.has_waited {
            self.leaves_at = Duration::ZERO;
        }
    }

    /// Runs it if that can do anything new, and says whether it is done.
    fn run(&mut self, page: PageNumber, frame: Frame, held: Access) -> bool {
        if held < self.needs || self.watch.is_some_and(|watch| watch.is_unchanged(frame)) {
            return false;
        }
        (self.needs, self.watch) = match self.work.run(page, frame, held) {
            Standstill::Done => return true,
            Standstill::NeedsWrite => (Access::Write, None),
            Standstill::Waits(watch) => (Access::Read, Some(watch)),
        };
        self.has_waited |= self.watch.is_some();
        false
    }

    fn send_back(self, node: &LocalNode, page: PageNumber) {
        node.count(Count::DelegationWaits, self.has_waited.into());
        let outcome = Outcome { progress: self.work.progress, has_waited: self.has_waited };
        node.send(self.from, Message::returning(self.vcpu, page, outcome));
    }
}
