//! The lines that this node's vCPUs hold: a [`LineHolder`] for each, joined to its cache and to the lanes.
//!
//! A vCPU uses its cache with no lock. So a batch that comes while it runs waits in its inbox, and its worker takes that in
//! when the run ends. Records are queued and sent under the holder's lock, which keeps them in order.
//!
//! The line that a vCPU has missed stays until it has run, or two that want it would only pass it to and fro. That delays a recall
//! only while the vCPU waits for nothing but a core, and no longer than the epoch lasts.
//!
//! A holder lasts for the view, even if its vCPU moves, since grants and recalls may still be on their way to it.

use std::ops::RangeInclusive;
use std::sync::OnceLock;
use std::time::Duration;

use rustc_hash::FxHashMap;
use spanvm_coherence::{LineHolder, LineHolderAction, Need, Ways};
use spanvm_memory::{LineBytes, LineCache};
use spanvm_planted::strikes;
use spanvm_policy::{Retention, Upgrades};
use spanvm_profile::Count;
use spanvm_sync::{Level, Mutex};
use spanvm_units::{Access, LineNumber, NodeId, VcpuId, Words};

use super::audited_ways::AuditedWays;
use super::line_batch::{Batch, Record, records};
use super::line_post::LinePost;
use super::shard::OWN_MESSAGE;
use super::{Pending, Wake};
use crate::node::{LocalNode, Urgency};
use crate::wire::{Message, Refused};

/// When a vCPU has asked for no line for so long, all of its lines go home, and then cost it and a cut nothing.
const LONGEST_IDLE: Duration = Duration::from_secs(2);

/// Each is made when its vCPU first wants a line on this node.
pub(super) struct Lines(Box<[OnceLock<Box<Holder>>]>);

/// The lines that a vCPU wants.
pub(crate) struct WantedLines<'a> {
    pub missed: Option<(LineNumber, Access, Words)>,
    pub found: &'a [(LineNumber, Access)],
    /// If runahead has run, the passes whose lines the vCPU may yet use. The last has found these.
    pub live_passes: Option<RangeInclusive<u64>>,
}

struct Holder {
    vcpu: VcpuId,
    cache: LineCache,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    holder: LineHolder,
    /// While the vCPU runs, the batches that have come.
    inbox: Option<Vec<(NodeId, Vec<u8>)>>,
    /// For each home. All are empty whenever the holder is unlocked.
    outboxes: FxHashMap<NodeId, Batch>,
    retention: Retention,
    /// The line that the vCPU has missed, if it has not run since, and what a recall that waits would leave of it.
    pinned: Option<(LineNumber, Option<Words>)>,
    last_request: Duration,
    upgrades: Upgrades,
}

/// A locked holder, with all that it needs to act.
struct OpenHolder<'a> {
    state: &'a mut State,
    ways: AuditedWays<'a>,
    post: &'a LinePost,
    pending: &'a mut Pending,
}

/// A call on the holders.
pub(super) struct LinesCall<'a> {
    pub lines: &'a Lines,
    pub node: &'a LocalNode,
    pub post: &'a LinePost,
    pub pending: &'a mut Pending,
}

impl Lines {
    pub fn new(node: &LocalNode) -> Self {
        Self((0..node.view.shape.vcpus).map(|_| OnceLock::new()).collect())
    }

    /// Lends a vCPU's cache for a run, if it holds any line. [`LinesCall::end_run`] must then follow.
    pub fn begin_run(&self, vcpu: VcpuId) -> Option<&LineCache> {
        let holder = self.0[vcpu.index()].get()?;
        let state = &mut *holder.state.lock();
        state.inbox = state.holder.holds_any().then(Vec::new);
        state.pinned.take_if(|(_, recall)| recall.is_none());
        state.inbox.as_ref().map(|_| &holder.cache)
    }
}

impl LinesCall<'_> {
    /// Takes in what has come while a vCPU ran.
    pub fn end_run(&mut self, vcpu: VcpuId) {
        self.open(self.lines.0[vcpu.index()].get().expect("its cache was lent"), |holder| {
            holder.unpin();
            for (from, batch) in holder.state.inbox.take().expect("its cache was lent") {
                if let Err(refused) = holder.take_in(from, &batch) {
                    tracing::error!("refused from node {from}: {refused}");
                }
            }
        });
    }

    /// Requests lines for a vCPU that is not running. It is woken once it waits for none, which may be at once.
    pub fn request(&mut self, vcpu: VcpuId, wanted: WantedLines) {
        let holder = self.lines.0[vcpu.index()].get_or_init(|| Holder::new(self.node, vcpu));
        self.open(holder, |holder| holder.request(wanted));
    }

    /// A batch of grants and recalls has come for a vCPU.
    pub fn handle_batch(&mut self, from: NodeId, vcpu: VcpuId, batch: &[u8]) -> Result<(), Refused> {
        let holder = self.lines.0.get(vcpu.index()).and_then(OnceLock::get);
        self.open(holder.ok_or(Refused::Misplaced("lines that were not asked for"))?, |holder| {
            match holder.state.inbox.as_mut().filter(|_| !strikes("recall-under-running-vcpu", 4)) {
                Some(inbox) => inbox.push((from, batch.into())),
                None => return holder.take_in(from, batch),
            }
            holder.pending.wakes.push(Wake::Inbox(vcpu));
            Ok(())
        })
    }

    /// Writes back every line that the epoch has written, and says how many. No vCPU is running, and the epoch has not ended yet.
    pub fn end_epoch(&mut self) -> usize {
        let holders = self.lines.0.iter().filter_map(OnceLock::get);
        holders.map(|holder| self.open(holder, |holder| holder.end_epoch())).sum()
    }

    fn open<R>(&mut self, holder: &Holder, change: impl FnOnce(&mut OpenHolder) -> R) -> R {
        let ways = AuditedWays { vcpu: holder.vcpu, cache: &holder.cache, node: self.node };
        change(&mut OpenHolder {
            state: &mut holder.state.lock(),
            ways,
            post: self.post,
            pending: self.pending,
        })
    }
}

impl Holder {
    fn new(node: &LocalNode, vcpu: VcpuId) -> Box<Self> {
        let lines = node.line_cache_lines();
        let cache = LineCache::new(lines).expect("the host has room for a cache of lines");
        Box::new(Self { vcpu, cache, state: Mutex::new(Level::Lines, State::default()) })
    }
}

impl OpenHolder<'_> {
    fn request(&mut self, WantedLines { missed, found, live_passes }: WantedLines) {
        let (State { holder, outboxes, upgrades, retention, .. }, ways) = (&mut *self.state, &self.ways);
        let (mut requests, mut out) = (0, queue_in(outboxes, ways.node));
        let mut evict = |line| holder.evict(line, ways, &mut out);
        missed.and_then(|(line, ..)| retention.on_miss(line)).into_iter().for_each(&mut evict);
        if let Some(passes) = live_passes {
            let found = found.iter().map(|&(line, _)| line);
            retention.on_finds(found, passes, |line| ways.cache.take_foreseen(line), evict);
        }
        // Runahead does not say which words it has used, so a part of the line may well do.
        let is_split = |line| !ways.standing(line).0.are_uniform();
        let found = found
            .iter()
            .filter(|&&(line, _)| !is_split(line))
            .map(|&(line, access)| (line, access, Words::ALL));
        for (line, access, words) in missed.into_iter().chain(found) {
            if access == Access::Write && ways.standing(line) == (Access::Read.into(), false) {
                upgrades.handle_upgrade();
            }
            let need = match access {
                Access::Write => Need::Write,
                Access::Read if upgrades.are_likely() => Need::ReadOrWrite,
                Access::Read => Need::Read,
            };
            holder.handle_miss(line, need, words, ways, &mut |action| {
                requests += u64::from(matches!(action, LineHolderAction::Request(..)));
                out(action)
            });
        }
        drop(out);
        self.state.pinned = missed.map(|(line, ..)| (line, None));
        self.state.last_request = ways.node.host_time();
        ways.node.count(Count::LineRequests, requests);
        self.flush(Urgency::Ordinary);
        self.wake_unless_waiting();
    }

    fn take_in(&mut self, from: NodeId, batch: &[u8]) -> Result<(), Refused> {
        let (State { holder, outboxes, upgrades, pinned, .. }, ways) = (&mut *self.state, &self.ways);
        let (node, was_waiting, mut out) = (ways.node, holder.is_waiting(), queue_in(outboxes, ways.node));
        ways.cache.expect(records(batch).flatten().map(|(line, _)| line));
        let outcome = records(batch).try_for_each(|record| match record? {
            (line, _) if node.home_of_line(line) != Some(from) => {
                Err(Refused::Misplaced("a line with another home"))
            }
            (line, Record::Grant(rights, bytes)) => Ok(holder.handle_grant(line, rights, bytes, ways)?),
            (line, Record::Recall(keep))
                if *pinned == Some((line, None))
                    && !holder.is_waiting()
                    && ways.standing(line).0.most().is_some() =>
            {
                *pinned = Some((line, Some(keep)));
                Ok(())
            }
            (line, Record::Recall(keep)) => {
                node.count(Count::LineRecalls, 1);
                node.policy.on_line_recall(line, node.is_gathered());
                // A line that was never used says nothing of what the vCPU does with those that it reads.
                let is_writable =
                    ways.standing(line).0 == Access::Write.into() && ways.cache.is_used(line) == Some(true);
                holder.handle_recall(line, keep, ways, &mut |action| {
                    if is_writable && matches!(action, LineHolderAction::Release(.., None)) {
                        upgrades.handle_needless_recall();
                    }
                    out(action)
                });
                Ok(())
            }
            _ => Err(Refused::Misplaced("a record for a home")),
        });
        drop(out);
        self.flush(Urgency::Ordinary);
        if was_waiting {
            self.wake_unless_waiting();
        }
        outcome
    }

    fn unpin(&mut self) {
        if let Some((line, Some(keep))) = self.state.pinned.take() {
            let mut recall = Batch::default();
            recall.push(line, Record::Recall(keep));
            self.take_in(self.ways.node.view.home_of(line.page()), recall.bytes()).expect(OWN_MESSAGE);
        }
    }

    fn end_epoch(&mut self) -> usize {
        self.unpin();
        let (State { holder, outboxes, last_request, .. }, ways) = (&mut *self.state, &self.ways);
        let (node, mut written) = (ways.node, 0);
        if holder.holds_any() && (node.is_move_due() || node.host_time() >= *last_request + LONGEST_IDLE) {
            let mut out = queue_in(outboxes, node);
            ways.cache.lines().for_each(|line| holder.evict(line, ways, &mut out));
        }
        if holder.holds_any() && node.is_protected() {
            for (line, bytes) in ways.cache.clean() {
                let words = ways.cross_cut(line);
                if !strikes("dropped-line-write-back", 10) {
                    outbox_for(outboxes, node, line).push(line, Record::WriteBack(words, &bytes));
                }
                written += 1;
            }
        }
        node.count(Count::LineWriteBacks, written as u64);
        self.flush(Urgency::Unhurried);
        written
    }

    fn wake_unless_waiting(&mut self) {
        if !self.state.holder.is_waiting() {
            self.pending.wakes.push(Wake::Lines(self.ways.vcpu));
        }
    }

    fn flush(&mut self, urgency: Urgency) {
        let AuditedWays { vcpu, node, .. } = self.ways;
        for (&home, outbox) in self.state.outboxes.iter_mut().filter(|(_, outbox)| !outbox.is_empty()) {
            self.post.send(node, home, Message::LinesForHome(vcpu, outbox.bytes()), urgency, self.pending);
            outbox.clear();
        }
    }
}

fn queue_in<'a>(
    outboxes: &'a mut FxHashMap<NodeId, Batch>,
    node: &'a LocalNode,
) -> impl FnMut(LineHolderAction<LineBytes>) + 'a {
    |action| match action {
        LineHolderAction::Request(line, need, words) => {
            outbox_for(outboxes, node, line).push(line, Record::Request(need, words))
        }
        LineHolderAction::Release(line, kept, bytes) => {
            outbox_for(outboxes, node, line).push(line, Record::Release(kept, bytes.as_ref()))
        }
    }
}

fn outbox_for<'a>(
    outboxes: &'a mut FxHashMap<NodeId, Batch>,
    node: &LocalNode,
    line: LineNumber,
) -> &'a mut Batch {
    outboxes.entry(node.view.home_of(line.page())).or_default()
}
