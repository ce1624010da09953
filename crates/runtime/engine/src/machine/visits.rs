//! Delegation: a vCPU that misses a page that vCPUs wait on visits it at its home, and the page stays there.
//!
//! The home holds the page as any node would, so a visitor's accesses are ordered like those of the home's own vCPUs.
//!
//! - The vCPU is parked meanwhile, with its code page pinned, and a fence waits for it to come back.
//! - A visit runs only in the epoch in which it was sent, and a cut first sends every visitor back.
//! - It comes back on the urgent lane. If that crosses its node's cut, its checkpoint gets the progress too.
//! - A visitor that would only spin waits in the page's lobby, until its word changes, it is summoned or its time is up.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spanvm_coherence::{User, Waiter};
use spanvm_cpu::{Hart, Progress, Standstill, Tlb, Visit, Watch};
use spanvm_memory::Frame;
use spanvm_planted::planted;
use spanvm_profile::Count;
use spanvm_units::{Access, Epoch, NodeId, PageNumber, VcpuId};

use super::Machine;
use super::pages::Shard;
use crate::habits::Habits;
use crate::patience::Mutex;
use crate::pins::Pins;
use crate::seat::Note;
use crate::wire::{Claim, Message, Refused};

/// Waits for a page on behalf of its lobby.
pub(super) const VISITORS: Waiter = Waiter(u16::MAX - 8);

/// This is how late a visitor's timer can be.
const LONGEST_STAY: Duration = Duration::from_millis(4);
/// The home's own vCPUs change words without a trace, so lobbies are looked at between slices: this often at least,
/// and at most.
const LOOK_EVERY: Duration = Duration::from_micros(50);
const LOOK_AT_MOST_EVERY: Duration = Duration::from_micros(20);

/// What nodes say about a vCPU's visit to a page.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Errand {
    Visit(Box<Visit>),
    /// The same, on the urgent lane.
    HastyVisit(Box<Visit>),
    /// An interrupt or a fence has come for it.
    Summon,
    Return(Box<Outcome>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Outcome {
    pub progress: Progress,
    pub has_waited: bool,
}

/// The visitors of this home that cannot go on yet. A page's lobby is taken out only under its shard's lock.
#[derive(Default)]
pub(super) struct Lobbies {
    by_page: Mutex<BTreeMap<PageNumber, Vec<Visitor>>>,
    are_any: AtomicBool,
    looked_at_ns: AtomicU64,
}

struct Visitor {
    vcpu: VcpuId,
    from: NodeId,
    visit: Box<Visit>,
    leaves_at: Duration,
    /// What it waits for: a right that the home lacks, or else a word to change.
    needs: Access,
    watch: Option<Watch>,
    has_waited: bool,
}

/// The vCPU's side.
impl Machine {
    /// Whether a vCPU that has missed a page had better not fetch it.
    pub(super) fn should_visit(&self, page: PageNumber, habits: &mut Habits) -> bool {
        !std::mem::take(&mut habits.came_back_empty)
            && self.cx.sharing.is_worth_a_visit(page)
            && !self.gathering.is_gathered()
            && self.view.home_of(page) != self.cx.me
    }

    /// Sends a hart to a page, unless its instruction cannot travel or its code cannot be pinned.
    pub(super) fn send_visitor(
        &self,
        hart: &Hart,
        (user, tlb): (User, &mut Tlb),
        pins: &mut Pins,
        page: PageNumber,
        is_hasty: bool,
    ) -> bool {
        let hold_code = |code| {
            let frame = self.shard(code).holdings.seal_and_pin(code, user)?;
            pins.replace_with(code, hart.retired(), |page| self.unpin(page));
            Some(frame)
        };
        let Some(visit) = Visit::begin(hart, tlb, page, hold_code) else { return false };
        self.cx.meter.add(Count::Visits, 1);
        self.cx.meter.add(Count::Misses, 1);
        let errand = if is_hasty { Errand::HastyVisit } else { Errand::Visit };
        self.send(self.view.home_of(page), Message::Errand(hart.id(), page, errand(Box::new(visit))));
        true
    }

    pub(super) fn summon(&self, seat: usize, page: PageNumber) {
        self.send(self.view.home_of(page), Message::Errand(self.seats[seat].id, page, Errand::Summon));
    }

    pub(super) fn handle_errand(
        &self,
        (from, sent_in): (NodeId, Epoch),
        vcpu: VcpuId,
        page: PageNumber,
        errand: Errand,
    ) -> Result<(), Refused> {
        let home = if let Errand::Return(_) = errand { from } else { self.cx.me };
        if page.0 >= self.view.shape.ram_pages || self.view.home_of(page) != home {
            return Err(Refused::Misplaced("a visit to a page with another home"));
        }
        match errand {
            Errand::Visit(visit) | Errand::HastyVisit(visit) => {
                self.receive_visitor((from, sent_in), vcpu, page, visit)
            }
            Errand::Summon => self.in_lobby(page, |visitors| {
                let summoned = visitors.iter_mut().filter(|visitor| visitor.vcpu == vcpu);
                summoned
                    .filter(|visitor| visitor.has_waited)
                    .for_each(|visitor| visitor.leaves_at = Duration::ZERO)
            }),
            Errand::Return(outcome) => return self.handle_return(sent_in, vcpu, page, outcome),
        }
        Ok(())
    }

    fn handle_return(
        &self,
        sent_in: Epoch,
        vcpu: VcpuId,
        page: PageNumber,
        outcome: Box<Outcome>,
    ) -> Result<(), Refused> {
        if outcome.progress.retired > 0 {
            match outcome.has_waited {
                true => self.cx.sharing.handle_wait(page),
                false => self.cx.sharing.handle_short_visit(page),
            }
            if sent_in < self.epoch && !planted("unsaved-visit") {
                self.cx.meter.add(Count::CrossingVisits, 1);
                self.save_crossing_progress(vcpu, &outcome.progress)?;
            }
        }
        if !self.gathering.moved_after(sent_in) {
            self.notify(self.seat_of(vcpu)?, Note::Returned(outcome));
        }
        Ok(())
    }
}

/// The home's side.
impl Machine {
    fn receive_visitor(
        &self,
        (from, sent_in): (NodeId, Epoch),
        vcpu: VcpuId,
        page: PageNumber,
        visit: Box<Visit>,
    ) {
        let leaves_at = self.cx.host.now() + LONGEST_STAY;
        let visitor =
            Visitor { vcpu, from, visit, leaves_at, needs: Access::Read, watch: None, has_waited: false };
        if sent_in == self.epoch && self.guest_may_run() {
            self.in_lobby(page, |visitors| visitors.push(visitor));
        } else if !self.gathering.moved_after(sent_in) {
            // One whose vCPU has moved since has nowhere to go back to, and its checkpoint has not begun the visit.
            self.send_back(page, visitor);
        }
    }

    /// A vCPU of this node has run, and may have changed a word that visitors wait for.
    pub(super) fn glance_at_visitors(&self) {
        if self.lobbies.are_any.load(Relaxed) {
            let now = self.cx.host.now();
            let is_due = |last| {
                (now >= Duration::from_nanos(last) + LOOK_AT_MOST_EVERY).then_some(now.as_nanos() as u64)
            };
            if self.lobbies.looked_at_ns.fetch_update(Relaxed, Relaxed, is_due).is_ok() {
                self.attend_to_visitors();
            }
        }
    }

    /// Looks at every lobby, if there are any.
    pub(super) fn attend_to_visitors(&self) {
        if self.lobbies.are_any.load(Relaxed) {
            let pages: Vec<PageNumber> = self.lobbies.by_page.lock().keys().copied().collect();
            pages.into_iter().for_each(|page| self.in_lobby(page, |_| {}));
        }
    }

    /// The page that a lobby asked for is here, and pinned.
    pub(super) fn wake_visitors(&self, shard: &mut Shard, page: PageNumber) {
        self.serve(shard, page, self.lobbies.take(page));
        shard.holdings.unpin(page, &mut shard.holder_actions);
    }

    /// Before a cut.
    pub(super) fn dismiss_visitors(&mut self) {
        for (page, visitors) in std::mem::take(std::mem::take(&mut self.lobbies).by_page.get_mut()) {
            visitors.into_iter().for_each(|visitor| self.send_back(page, visitor));
        }
    }

    fn in_lobby(&self, page: PageNumber, change: impl FnOnce(&mut Vec<Visitor>)) {
        let shard = &mut *self.shard(page);
        let mut visitors = self.lobbies.take(page);
        change(&mut visitors);
        self.serve(shard, page, visitors);
        self.settle(shard);
    }

    /// Runs the visitors in the order in which they came, for as long as that lets any leave.
    fn serve(&self, shard: &mut Shard, page: PageNumber, mut visitors: Vec<Visitor>) {
        let mut lookup = |access| Some((shard.holdings.access(page, access)?, access));
        let (held, now) = (lookup(Access::Write).or_else(|| lookup(Access::Read)), self.cx.host.now());
        loop {
            let leaves = |visitor: &mut Visitor| {
                held.is_some_and(|(frame, access)| visitor.run(page, frame, access))
                    || visitor.leaves_at <= now
            };
            if visitors.extract_if(.., leaves).map(|visitor| self.send_back(page, visitor)).count() == 0 {
                break;
            }
        }
        let Some(needs) = visitors.iter().map(|visitor| visitor.needs).max() else { return };
        if held.is_none_or(|(_, access)| access < needs) {
            if needs == Access::Write {
                shard.raise_claim(page, Claim::Hasty);
            }
            self.wait_for(shard, page, needs, VISITORS);
        }
        self.lobbies.put(page, visitors);
        self.cx.alarm.ring_by(now + LOOK_EVERY);
    }

    fn send_back(&self, page: PageNumber, Visitor { vcpu, from, visit, has_waited, .. }: Visitor) {
        self.cx.meter.add(Count::VisitWaits, has_waited.into());
        let outcome = Outcome { progress: visit.progress, has_waited };
        self.send(from, Message::Errand(vcpu, page, Errand::Return(Box::new(outcome))));
    }
}

impl Visitor {
    /// Runs it if that can do anything new, and says whether it is done.
    fn run(&mut self, page: PageNumber, frame: Frame, held: Access) -> bool {
        if held < self.needs || self.watch.is_some_and(|watch| watch.is_unchanged(frame)) {
            return false;
        }
        (self.needs, self.watch) = match self.visit.run(page, frame, held) {
            Standstill::Done => return true,
            Standstill::NeedsWrite => (Access::Write, None),
            Standstill::Waits(watch) => (Access::Read, Some(watch)),
        };
        self.has_waited |= self.watch.is_some();
        false
    }
}

impl Lobbies {
    fn take(&self, page: PageNumber) -> Vec<Visitor> {
        if !self.are_any.load(Relaxed) {
            return Vec::new();
        }
        let mut by_page = self.by_page.lock();
        let visitors = by_page.remove(&page);
        self.are_any.store(!by_page.is_empty(), Relaxed);
        visitors.unwrap_or_default()
    }

    fn put(&self, page: PageNumber, visitors: Vec<Visitor>) {
        let mut by_page = self.by_page.lock();
        by_page.insert(page, visitors);
        self.are_any.store(true, Relaxed);
    }
}
