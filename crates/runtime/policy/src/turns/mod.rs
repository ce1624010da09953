//! Taking turns, where a slow link has stalled a vCPU and the vCPUs cannot be gathered.
//!
//! Every path of a kernel touches pages that all of its CPUs write. While all nodes run, each of those is a miss, and on a slow
//! link a tick or a system call takes longer than the next takes to come. So for a while only one node runs at a time. It
//! requests the [pages] that it has lately used, all at once, and then has them to itself.
//!
//! - Out of its node's turn a vCPU rests. Late in the turn it rests as soon as it is in a program or idle, where it holds none of
//!   its kernel's spin locks. The turn is passed on when all rest, or its time is up.
//! - One that spins may be waiting for a vCPU that was stopped elsewhere, so it naps, which counts as resting. But it is not stopped
//!   itself until it has left its kernel. Or else a busy lock's queue would never empty, and would move by one place in a turn.
//! - The turns last for some seconds, and are renewed while the link is slow. Every rest ends with them, whatever has become of
//!   the turn.

mod lag;
mod pages;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use serde::{Deserialize, Serialize};
use spanvm_sync::Mutex;
use spanvm_units::{Epoch, GuestTime, NodeId, PageNumber};

use self::lag::{Lag, Link};
use self::pages::Pages;
use crate::slices::OWING_SLICE_INSTRUCTIONS;
use crate::{Cpu, Guess, Miss};

const MILLISECOND: u64 = GuestTime::TICKS_PER_SECOND / 1000;
/// With more, work that passes from one vCPU to another would wait too long for their nodes' turns, or for a core in them.
const MOST_VCPUS: usize = 5;
/// The turns last so long after a node has asked for them, and it asks again when so little of that is left.
const STAY_TICKS: u64 = 5000 * MILLISECOND;
const RENEWAL_TICKS: u64 = 3000 * MILLISECOND;
/// The vCPUs begin to rest when they have been out of their kernel for so long, which leaves programs a part of a turn
/// that begins with slow handlers. But they do after the second of these in any case, and the turn ends after the third.
const CALM_TICKS: u64 = 30 * MILLISECOND;
const WORK_TICKS: u64 = 150 * MILLISECOND;
const TURN_TICKS: u64 = 250 * MILLISECOND;
/// How often a node looks at its vCPUs in its turn. A look that comes late stands for no more than two.
const LOOK_TICKS: u64 = MILLISECOND;
const NAP_TICKS: u64 = MILLISECOND;

/// What nodes say to each other for the sake of this.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TurnHint {
    /// The nodes should take turns for a while from now.
    Wanted,
    /// It is the receiver's turn.
    Yours,
    /// The receiver has been given its first vCPUs, and would spend many turns on missing what every node needs.
    Welcome {
        /// The sender's busiest copies of the last view, which should be requested once.
        copies: Vec<PageNumber>,
        /// The pages that it requests for its turns.
        often_used: Vec<Guess>,
    },
}

/// What a node should do for the turns.
#[derive(Debug, PartialEq, Eq)]
pub enum TurnAdvice {
    /// Send a hint.
    Send(NodeId, TurnHint),
    /// Wake the vCPUs that rest.
    Wake,
    /// Call [`Turns::on_time`] again by then.
    LookAt(GuestTime),
}

/// What a vCPU is doing, or the busiest of several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Bustle {
    /// It is idle, or rests.
    #[default]
    Still,
    /// Its program waits for a page. It may take an interrupt when that comes.
    Calm,
    /// It can run, or its kernel waits.
    Busy,
}

/// One node's part in this.
#[derive(Default)]
pub struct Turns {
    /// The other hosts of vCPUs, in the order of their turns. There are none if this node has no vCPU, or if the guest is too large.
    others: Vec<NodeId>,
    /// Those of them that had none in the last view.
    newcomers: Vec<NodeId>,
    /// Whether a stall would lead to turns.
    may_begin: AtomicBool,
    /// Whether the others should be asked for turns.
    are_wanted: AtomicBool,
    /// The guest time until which the nodes take turns, or zero.
    until: AtomicU64,
    /// Whether it is this node's turn, and whether it is too early in that to come to rest.
    is_in_turn: AtomicBool,
    is_at_work: AtomicBool,
    link: Link,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// One node of a view has the turn, or is being sent it, even while no turns are taken.
    has_turn: bool,
    turn: Option<Turn>,
    pages: Pages,
}

/// One vCPU's part.
#[derive(Default)]
pub(crate) struct Taker {
    pub lag: Lag,
    /// If its last slice ended in a spin.
    naps_until: Option<GuestTime>,
    /// Whether it has spun since its node was last at work.
    has_spun: bool,
}

struct Turn {
    began_at: GuestTime,
    looked_at: GuestTime,
    calm_ticks: u64,
    /// When the pages were last requested.
    requested_in: Option<Epoch>,
}

/// Whether turns are taken.
impl Turns {
    /// A view begins, with its vCPUs on these hosts. Turns that were being taken begin anew.
    pub fn enter_view(&mut self, me: NodeId, hosts: &[NodeId]) {
        let (vcpus, mut hosts) = (hosts.len(), hosts.to_vec());
        hosts.sort_unstable();
        hosts.dedup();
        let place = hosts.binary_search(&me).ok().filter(|_| vcpus <= MOST_VCPUS);
        let others = place.map_or(Vec::new(), |place| [&hosts[place + 1..], &hosts[..place]].concat());
        self.newcomers = others.iter().copied().filter(|other| !self.others.contains(other)).collect();
        self.others = others;
        *self.are_wanted.get_mut() = std::mem::take(self.until.get_mut()) > 0;
        (self.is_in_turn, self.is_at_work) = Default::default();
        let state = self.state.get_mut();
        (state.has_turn, state.turn) = (place == Some(0), None);
    }

    /// What to tell the newcomers as the guest starts in that view, given this node's busiest `copies` of the last.
    pub fn welcomes(&self, copies: &[PageNumber], now: GuestTime) -> Vec<(NodeId, TurnHint)> {
        let welcome = || TurnHint::Welcome {
            copies: copies.into(),
            often_used: self.state.lock().pages.often_used(now),
        };
        self.newcomers.iter().filter(|_| self.may_begin.load(Relaxed)).map(|&to| (to, welcome())).collect()
    }

    /// All nodes have found that a stall should lead to turns, or that there should be none.
    pub(crate) fn allow(&self, may_begin: bool) {
        self.may_begin.store(may_begin && !self.others.is_empty(), Relaxed);
        if !may_begin {
            self.until.fetch_min(1, Relaxed);
        }
    }

    /// Asks for turns, as if a vCPU had stalled.
    pub(crate) fn force(&self) {
        self.allow(true);
        self.are_wanted.store(true, Relaxed);
    }

    /// A vCPU has missed a page, whose home `is_remote` or not. Pages are noted before turns begin, for the sake of the first.
    pub(crate) fn handle_miss(&self, taker: &mut Taker, miss: Miss, is_remote: bool, now: GuestTime) {
        if self.may_begin.load(Relaxed) {
            let was_noted =
                self.state.lock().pages.handle_miss((miss.page, miss.access), miss.cpu.is_user, now);
            taker.lag.begin_wait(is_remote, was_noted && !miss.cpu.is_user, now);
        }
    }

    /// A hint has come. [`Turns::on_time`] should follow.
    pub fn on_hint(&self, hint: TurnHint, now: GuestTime) {
        match hint {
            TurnHint::Wanted if self.others.is_empty() => {}
            TurnHint::Wanted => self.until.store(now.0 + STAY_TICKS, Relaxed),
            TurnHint::Welcome { often_used, .. } => self.state.lock().pages.learn(often_used, now),
            TurnHint::Yours => self.state.lock().has_turn = true,
        }
    }

    /// Whether the nodes take turns.
    pub fn are_taken(&self) -> bool {
        self.until.load(Relaxed) > 0
    }
}

/// Whose turn it is.
impl Turns {
    /// Time has passed. `look` says what this node's busiest vCPU is doing.
    pub fn on_time(&self, now: GuestTime, look: impl FnOnce() -> Bustle) -> Vec<TurnAdvice> {
        let mut advice = Vec::new();
        if self.are_wanted.swap(false, Relaxed) {
            advice.extend(self.others.iter().map(|&to| TurnAdvice::Send(to, TurnHint::Wanted)));
            self.on_hint(TurnHint::Wanted, now);
        }
        if self.are_taken() {
            let bustle = look();
            self.advance(&mut self.state.lock(), bustle, now, &mut advice);
        }
        advice
    }

    fn advance(&self, state: &mut State, bustle: Bustle, now: GuestTime, advice: &mut Vec<TurnAdvice>) {
        let until = self.until.load(Relaxed);
        if now.0 >= until {
            // A hint may have renewed them meanwhile.
            let _ = self.until.compare_exchange(until, 0, Relaxed, Relaxed);
            self.end_turn(state);
            return advice.push(TurnAdvice::Wake);
        }
        if !state.has_turn {
            return;
        }
        let turn = state.turn.get_or_insert_with(|| {
            self.is_in_turn.store(true, Relaxed);
            advice.push(TurnAdvice::Wake);
            Turn { began_at: now, looked_at: now, calm_ticks: 0, requested_in: None }
        });
        let passed = now.0.saturating_sub(std::mem::replace(&mut turn.looked_at, now).0);
        turn.calm_ticks += if bustle == Bustle::Busy { 0 } else { passed.min(2 * LOOK_TICKS) };
        let age = now.0.saturating_sub(turn.began_at.0);
        let is_at_work = turn.calm_ticks < CALM_TICKS && age < WORK_TICKS;
        // A vCPU may have woken since the look, so it takes another after they were told to rest.
        let was_at_work = self.is_at_work.swap(is_at_work, Relaxed);
        if is_at_work || was_at_work || bustle != Bustle::Still && age < TURN_TICKS {
            return advice.push(TurnAdvice::LookAt(GuestTime(now.0 + LOOK_TICKS)));
        }
        self.end_turn(state);
        state.has_turn = false;
        advice.extend(self.others.first().map(|&next| TurnAdvice::Send(next, TurnHint::Yours)));
        if until < now.0 + RENEWAL_TICKS && self.link.take_is_slow() {
            self.are_wanted.store(true, Relaxed);
        }
    }

    fn end_turn(&self, state: &mut State) {
        state.turn = None;
        self.is_in_turn.store(false, Relaxed);
        self.is_at_work.store(false, Relaxed);
    }
}

/// What a vCPU does in and out of its node's turn.
impl Turns {
    /// A vCPU is about to run. Returns the most instructions that the slice should have, if the vCPU owes a rest.
    pub(crate) fn begin_slice(&self, taker: &mut Taker, cpu: Cpu, now: GuestTime) -> Option<u64> {
        if taker.lag.end_wait(&self.link, now) && !self.are_taken() {
            self.are_wanted.store(true, Relaxed);
        }
        taker.naps_until = None;
        match self.rests_until(taker, cpu, false) {
            // It still has to use the page that it may have pinned.
            Some(_) => Some(1),
            None => (self.are_taken() && !self.is_at_work.load(Relaxed)).then_some(OWING_SLICE_INSTRUCTIONS),
        }
    }

    pub(crate) fn end_slice(&self, taker: &mut Taker, has_spun: bool, now: GuestTime) {
        taker.has_spun = has_spun || taker.has_spun && self.are_taken() && !self.is_at_work.load(Relaxed);
        taker.naps_until = has_spun.then_some(GuestTime(now.0 + NAP_TICKS));
    }

    /// Until when a vCPU should rest, unless it is [woken](TurnAdvice::Wake).
    pub(crate) fn rests_until(&self, taker: &Taker, cpu: Cpu, is_idle: bool) -> Option<GuestTime> {
        let until = Some(GuestTime(self.until.load(Relaxed))).filter(|until| until.0 > 0)?;
        let may_run = match cpu.is_user || is_idle {
            true => self.is_at_work.load(Relaxed),
            false => self.is_in_turn.load(Relaxed) || taker.has_spun,
        };
        if may_run { taker.naps_until } else { Some(until) }
    }

    /// A vCPU wants a page in its TLB, as it does at its first use of one that has been away.
    pub fn on_use(&self, guess: Guess, now: GuestTime) {
        self.state.lock().pages.handle_use(guess, now);
    }

    /// The pages to request as this node's turn begins, and again after each cut in it, which takes away rights to write.
    pub fn poll_pages(&self, epoch: Epoch, now: GuestTime) -> Vec<Guess> {
        let State { turn, pages, .. } = &mut *self.state.lock();
        let is_due = turn.as_mut().is_some_and(|turn| turn.requested_in.replace(epoch) != Some(epoch));
        if is_due { pages.likely(now) } else { Vec::new() }
    }
}
