//! The lines that this node holds: [`LineHolder`]s, joined to the line cache, the grace periods and the lanes.
//!
//! There is a holder for each home, with a lock of its own, so a batch takes one lock. Records are queued and sent under that
//! lock, which keeps them in order. Those for this node's own home wait in the same way until the caller takes them.
//!
//! Lines leave in the order in which they came, when the cache is a quarter full, so that a request seldom finds its set full.
//! Nearly all are used once, and a page whose lines are used often is fetched whole.

use std::collections::VecDeque;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use spanvm_coherence::{LineHolder, LineHolderAction, Need, Waiter, Ways};
use spanvm_memory::{LineBytes, LineCache};
use spanvm_planted::strikes;
use spanvm_profile::Count;
use spanvm_sync::{Level, Mutex};
use spanvm_units::{Access, Epoch, LineNumber, NodeId, line_cache_bytes};

use super::line_batch::{Batch, Record, records};
use super::{Pending, Wake};
use crate::LineHandover;
use crate::backend::Backend;
use crate::node::{LocalNode, Urgency};
use crate::wire::{Message, Refused};

const WAYS_PER_HELD_LINE: usize = 4;
/// When no line has come for so long, all go home, and then cost a cut nothing.
const LONGEST_IDLE: Duration = Duration::from_secs(2);
/// Lines are evicted many at a time, which saves messages, and the rest are looked at this often.
const EVICTIONS_PER_FILLING: usize = 128;
const EXPIRY_INTERVAL: Duration = Duration::from_millis(10);
const NOTHING_DUE: u64 = u64::MAX;

pub(super) struct Lines {
    /// Made when the first line is wanted.
    cache: OnceLock<LineCache>,
    ways: usize,
    /// In the order of the view's members.
    homes: Box<[PerHome]>,
    /// For each slot, how many lines its vCPU waits for.
    awaited: Box<[AtomicU32]>,
    /// How many lines have been granted, which is the clock that they age by, and how many of those are still here.
    grants: AtomicU64,
    held: AtomicU64,
    last_look: Mutex<Look>,
}

/// A look for old lines.
#[derive(Default)]
struct Look {
    at: Duration,
    /// The count of grants then, and when that was last seen to change.
    grants: u64,
    granted_at: Duration,
}

impl Look {
    /// Says whether lines have stopped coming, unless the last look was too recent.
    fn take(&mut self, now: Duration, grants: u64) -> Option<bool> {
        if now < self.at + EXPIRY_INTERVAL {
            return None;
        }
        *self =
            Self { at: now, grants, granted_at: if grants == self.grants { self.granted_at } else { now } };
        Some(now >= self.granted_at + LONGEST_IDLE)
    }
}

#[repr(align(128))]
struct PerHome {
    id: NodeId,
    /// The grace period that must have passed before any line can be released.
    due: AtomicU64,
    /// The same for trying again the requests that have no way.
    retry_due: AtomicU64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    holder: LineHolder,
    actions: Vec<LineHolderAction<LineBytes>>,
    /// The lines that were granted, each with its time. Some may have gone since.
    ages: VecDeque<(LineNumber, u64)>,
    /// The lines that await a grace period, each with its number.
    leaving: VecDeque<(LineNumber, u64)>,
    outbox: Batch,
    /// Whether a request or a recall waits for what is in the outbox, and for what is leaving.
    is_outbox_awaited: bool,
    are_recalls_pending: bool,
}

/// The line cache as a holder sees it. It reports every change of rights to whoever audits them.
struct AuditedWays<'a> {
    cache: &'a LineCache,
    node: &'a LocalNode,
}

impl Lines {
    pub fn new(node: &LocalNode, room_bytes: usize) -> Self {
        let home = |id| PerHome {
            id,
            due: NOTHING_DUE.into(),
            retry_due: NOTHING_DUE.into(),
            state: Mutex::new(Level::Lines, State::default()),
        };
        Self {
            cache: OnceLock::new(),
            ways: line_cache_bytes(room_bytes) / LineCache::WAY_BYTES,
            homes: node.view.members.iter().map(|member| home(member.id)).collect(),
            awaited: (0..node.view.shape.vcpus).map(|_| 0.into()).collect(),
            grants: 0.into(),
            held: 0.into(),
            last_look: Mutex::default(),
        }
    }

    /// The cache, if there may be any line in it.
    pub fn cache(&self) -> Option<&LineCache> {
        self.cache.get().filter(|_| self.held.load(Relaxed) > 0)
    }

    /// About how many lines are here.
    pub fn count(&self) -> usize {
        self.held.load(Relaxed) as usize
    }

    /// How many lines stay in the cache.
    pub fn capacity(&self) -> usize {
        (self.ways / WAYS_PER_HELD_LINE).max(1)
    }

    /// Requests some lines. The slot is woken once all have come, which may be at once.
    pub fn request(
        &self,
        node: &LocalNode,
        slot: usize,
        wanted: &mut [(LineNumber, Need)],
        pending: &mut Pending,
    ) {
        self.cache.get_or_init(|| LineCache::new(self.ways).expect("the host has room for the line cache"));
        let (awaited, home_of) = (&self.awaited[slot], |line: LineNumber| node.view.home_of(line.page()));
        // One more, until all have been counted.
        awaited.fetch_add(1, SeqCst);
        wanted.sort_by_cached_key(|&(line, _)| home_of(line));
        for lines in wanted.chunk_by(|a, b| home_of(a.0) == home_of(b.0)) {
            self.change(node, self.home(home_of(lines[0].0)), pending, |state, ways| {
                lines.iter().for_each(|&(line, _)| ways.cache.expect_tags(line));
                let mut must_wait = |&&(line, need): &_| {
                    state.holder.handle_miss(line, need, Waiter(slot as u16), ways, &mut state.actions)
                };
                awaited.fetch_add(lines.iter().filter(&mut must_wait).count() as u32, SeqCst);
            });
        }
        self.count_arrival(slot, pending);
        self.collect(node, pending);
    }

    /// Takes a batch of grants and recalls.
    pub fn handle_batch(
        &self,
        node: &LocalNode,
        from: NodeId,
        batch: &[u8],
        pending: &mut Pending,
    ) -> Result<(), Refused> {
        if batch.is_empty() {
            return Ok(());
        }
        self.cache.get().ok_or(Refused::Misplaced("lines that were not asked for"))?;
        let outcome = self.change(node, self.home(from), pending, |state, ways| {
            let (now, before) = (self.grants.load(Relaxed), state.ages.len());
            ways.expect(records(batch).flatten().map(|(line, _)| line));
            let outcome = records(batch).try_for_each(|record| state.handle_record(from, record?, now, ways));
            let granted = (state.ages.len() - before) as u64;
            self.held.fetch_add(granted, Relaxed);
            let now = self.grants.fetch_add(granted, Relaxed) + granted;
            let (oldest_kept, at_once) =
                (now.saturating_sub(self.capacity() as u64), self.capacity() / EVICTIONS_PER_FILLING);
            if state.ages.get(at_once).is_some_and(|&(_, granted_at)| granted_at < oldest_kept) {
                self.evict_older(state, oldest_kept, ways);
            }
            outcome
        });
        self.collect(node, pending);
        outcome
    }

    /// Releases the lines whose grace periods have passed, and tries again the requests that had no way.
    pub fn collect(&self, node: &LocalNode, pending: &mut Pending) {
        let is_pending =
            |home: &PerHome| home.due.load(SeqCst).min(home.retry_due.load(SeqCst)) != NOTHING_DUE;
        if self.cache.get().is_none() || !self.homes.iter().any(is_pending) {
            return;
        }
        let mut passed = node.cpus.oldest_grace();
        loop {
            for home in self.homes.iter().filter(|home| home.due.load(SeqCst) < passed) {
                self.change(node, home, pending, |state, ways| state.release_older(passed, ways));
            }
            for home in self.homes.iter().filter(|home| home.retry_due.load(SeqCst) < passed) {
                self.change(node, home, pending, |state, ways| state.holder.retry(ways, &mut state.actions));
            }
            // A retry may have displaced a line, whose grace period may be over already.
            passed = node.cpus.oldest_grace();
            if self.homes.iter().all(|home| home.due.load(SeqCst) >= passed) {
                return;
            }
        }
    }

    /// Evicts the old lines of homes that have granted none lately, and all lines if no home has.
    pub fn expire(&self, node: &LocalNode, now: Duration, pending: &mut Pending) {
        let grants = self.grants.load(Relaxed);
        let look = self.cache().and_then(|_| self.last_look.lock().take(now, grants));
        if let Some(is_idle) = look {
            let oldest_kept = if is_idle { u64::MAX } else { grants.saturating_sub(self.capacity() as u64) };
            for home in &self.homes {
                self.change(node, home, pending, |state, ways| self.evict_older(state, oldest_kept, ways));
            }
        }
        self.collect(node, pending);
    }

    /// Writes back every line that the epoch has written. No vCPU is running, and the epoch has not ended yet.
    pub fn end_epoch(&self, node: &LocalNode, pending: &mut Pending) {
        self.collect(node, pending);
        let Some(cache) = self.cache().filter(|_| node.is_protected()) else { return };
        let (ways, mut written) = (AuditedWays { cache, node }, vec![Vec::new(); self.homes.len()]);
        cache
            .written_lines()
            .for_each(|line| written[self.position(node.view.home_of(line.page()))].push(line));
        for (home, lines) in self.homes.iter().zip(written) {
            node.count(Count::LineWriteBacks, lines.len() as u64);
            self.change(node, home, pending, |state, _| {
                for (position, &line) in lines.iter().enumerate() {
                    if position % 64 == 0 {
                        ways.expect(lines[position..].iter().take(64).copied());
                    }
                    let bytes = ways.clean(line);
                    if !strikes("dropped-line-write-back", 10) {
                        state.queue(node, home.id, line, Record::WriteBack(&bytes));
                    }
                }
            });
        }
    }

    /// The vCPUs are leaving this node.
    pub fn forget_vcpus(&mut self) {
        self.homes.iter_mut().for_each(|home| home.state.get_mut().holder.forget_waiters());
        self.awaited.iter_mut().for_each(|count| *count.get_mut() = 0);
    }

    /// Swaps an empty batch for what this node has to say to its own home.
    pub fn take_own_batch(&self, node: &LocalNode, batch: &mut Batch) {
        std::mem::swap(&mut self.home(node.id).state.lock().outbox, batch);
    }

    /// Changes one home's holder, and does all that it asks.
    fn change<R>(
        &self,
        node: &LocalNode,
        home: &PerHome,
        pending: &mut Pending,
        change: impl FnOnce(&mut State, &AuditedWays) -> R,
    ) -> R {
        let ways = AuditedWays { cache: self.cache.get().expect("a line has been wanted"), node };
        let (mut displaced, mut state) = (Vec::new(), home.state.lock());
        let result = change(&mut state, &ways);
        self.act(node, home, &mut state, pending, &mut displaced);
        drop(state);
        for &line in &displaced {
            let victims_home = self.home(node.view.home_of(line.page()));
            let state = &mut *victims_home.state.lock();
            state.holder.evict(line, &ways, &mut state.actions);
            self.act(node, victims_home, state, pending, &mut Vec::new());
        }
        if !displaced.is_empty() {
            // A retry before then would only displace more.
            home.retry_due.store(node.cpus.begin_grace(false), SeqCst);
        }
        result
    }

    fn act(
        &self,
        node: &LocalNode,
        home: &PerHome,
        state: &mut State,
        pending: &mut Pending,
        displaced: &mut Vec<LineNumber>,
    ) {
        let (mut actions, mut grace, mut requests) = (std::mem::take(&mut state.actions), None, 0);
        for action in actions.drain(..) {
            match action {
                LineHolderAction::Request(line, need) => {
                    (state.is_outbox_awaited, requests) = (true, requests + 1);
                    state.queue(node, home.id, line, Record::Request(need));
                }
                LineHolderAction::Release(line, bytes) => {
                    state.queue(node, home.id, line, Record::Release(bytes.as_ref()))
                }
                // Every line in the list has been revoked by now, so one grace period serves all.
                LineHolderAction::AwaitGrace(line) => {
                    let begin = || node.cpus.begin_grace(state.are_recalls_pending);
                    let grace = *grace.get_or_insert_with(begin);
                    state.leaving.push_back((line, grace));
                }
                LineHolderAction::Displace(line) => displaced.push(line),
                LineHolderAction::Wake(waiter) => self.count_arrival(waiter.0.into(), pending),
            }
        }
        state.actions = actions;
        node.count(Count::LineRequests, requests);
        pending.has_own_lines |= home.id == node.id && !state.outbox.is_empty();
        state.flush(node, home.id);
        let next_grace = state.leaving.front().map_or(NOTHING_DUE, |&(_, grace)| grace);
        home.due.store(next_grace, SeqCst);
        match (state.holder.lacks_ways(), home.retry_due.load(SeqCst)) {
            (true, NOTHING_DUE) => home.retry_due.store(0, SeqCst),
            (false, due) if due != NOTHING_DUE => home.retry_due.store(NOTHING_DUE, SeqCst),
            _ => {}
        }
    }

    fn evict_older(&self, state: &mut State, oldest_kept: u64, ways: &AuditedWays) {
        let before = state.ages.len();
        let old = state.ages.iter().take_while(|(_, granted_at)| *granted_at < oldest_kept);
        old.for_each(|&(line, _)| ways.cache.expect_tags(line));
        while let Some((line, _)) = state.ages.pop_front_if(|(_, granted_at)| *granted_at < oldest_kept) {
            state.holder.evict(line, ways, &mut state.actions);
        }
        self.held.fetch_sub((before - state.ages.len()) as u64, Relaxed);
    }

    fn count_arrival(&self, slot: usize, pending: &mut Pending) {
        if self.awaited[slot].fetch_sub(1, SeqCst) == 1 {
            pending.wakes.push(Wake::Lines(slot));
        }
    }

    fn home(&self, id: NodeId) -> &PerHome {
        &self.homes[self.position(id)]
    }

    fn position(&self, id: NodeId) -> usize {
        self.homes.iter().position(|home| home.id == id).expect("a home is a member")
    }
}

impl State {
    fn handle_record(
        &mut self,
        from: NodeId,
        (line, record): (LineNumber, Record),
        now: u64,
        ways: &AuditedWays,
    ) -> Result<(), Refused> {
        if ways.node.home_of_line(line) != Some(from) {
            return Err(Refused::Misplaced("a line with another home"));
        }
        match record {
            Record::Grant(access, bytes) => {
                self.holder.handle_grant(line, access, bytes, ways, &mut self.actions)?;
                self.ages.push_back((line, now));
            }
            Record::Recall => {
                ways.node.count(Count::LineRecalls, 1);
                self.are_recalls_pending = true;
                self.holder.handle_recall(line, ways, &mut self.actions);
            }
            _ => return Err(Refused::Misplaced("a record for a home")),
        }
        Ok(())
    }

    fn release_older(&mut self, passed: u64, ways: &AuditedWays) {
        ways.expect(self.leaving.iter().take_while(|(_, grace)| *grace < passed).map(|&(line, _)| line));
        while let Some((line, _)) = self.leaving.pop_front_if(|(_, grace)| *grace < passed) {
            self.holder.handle_grace(line, ways, &mut self.actions);
        }
        self.is_outbox_awaited |= self.are_recalls_pending;
        self.are_recalls_pending &= !self.leaving.is_empty();
    }

    fn queue(&mut self, node: &LocalNode, home: NodeId, line: LineNumber, record: Record) {
        if self.outbox.is_full() {
            self.flush(node, home);
        }
        self.outbox.push(line, record);
    }

    fn flush(&mut self, node: &LocalNode, home: NodeId) {
        if home != node.id && !self.outbox.is_empty() {
            let urgency = if std::mem::take(&mut self.is_outbox_awaited) {
                Urgency::Ordinary
            } else {
                Urgency::Unhurried
            };
            node.send_in(node.epoch, home, Message::LinesForHome(self.outbox.bytes()), urgency);
            self.outbox.clear();
        }
    }
}

impl AuditedWays<'_> {
    /// Overlaps the host's cache misses for lines whose content is about to be used.
    fn expect(&self, lines: impl Iterator<Item = LineNumber> + Clone) {
        lines.clone().for_each(|line| self.cache.expect_tags(line));
        lines.for_each(|line| self.cache.expect_content(line));
    }

    /// The bytes of a written line, which now counts as unwritten. No vCPU is running.
    fn clean(&self, line: LineNumber) -> LineBytes {
        let bytes = self.cache.clean(line);
        self.record(self.node.epoch, line, Some(Access::Read), || bytes);
        self.record(self.node.epoch.next(), line, Some(Access::Write), || bytes);
        bytes
    }

    fn record(
        &self,
        epoch: Epoch,
        line: LineNumber,
        access: Option<Access>,
        bytes: impl FnOnce() -> LineBytes,
    ) {
        if self.node.cx.is_audited {
            self.node.cx.host.record_line_handover(LineHandover {
                view: self.node.view.id,
                epoch,
                line,
                access,
                bytes: bytes(),
            });
        }
    }
}

impl Ways for AuditedWays<'_> {
    type Bytes = LineBytes;

    fn access(&self, line: LineNumber) -> Option<Access> {
        self.cache.access(line)
    }

    fn reserve(&self, line: LineNumber) -> Result<(), Option<LineNumber>> {
        self.cache.reserve(line).map_err(|full| full.victim)
    }

    fn grant(&self, line: LineNumber, access: Access, bytes: &LineBytes) {
        if self.cache.access(line).is_none() {
            self.cache.fill(line, bytes);
        }
        self.record(self.node.epoch, line, Some(access), || self.cache.read(line));
        self.cache.grant(line, access);
    }

    fn revoke(&self, line: LineNumber) -> bool {
        self.cache.access(line).inspect(|_| self.cache.restrict(line, None)).is_some()
    }

    fn take_written(&self, line: LineNumber) -> Option<LineBytes> {
        self.record(self.node.epoch, line, None, || self.cache.read(line));
        self.cache.take_marks(line).is_written.then(|| self.cache.read(line))
    }

    fn free(&self, line: LineNumber) {
        if strikes("usable-recalled-line", 2000) {
            return self.cache.grant(line, Access::Read);
        }
        self.cache.release(line);
    }
}
