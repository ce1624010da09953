//! A node's TLBs, which its vCPUs borrow for a slice at a time.
//!
//! With a core for each vCPU, each has its own. With more vCPUs than cores, those in one address space share as
//! few as can be, so that a page is looked up, and later forgotten, once for each core and not for each vCPU.
//!
//! [`Fenced::prepare`] leaves in a TLB only what its next borrower could have cached itself.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use spanvm_coherence::TlbId;
use spanvm_cpu::{Hart, Tlb, TlbSizes};
use spanvm_membership::View;
use spanvm_policy::Heuristic;
use spanvm_sync::Mutex;
use spanvm_units::{Access, PAGE_BYTES, PageNumber};
use spanvm_vcpu::{FenceClock, TlbLedger};
pub(crate) use spanvm_vcpu::{Fenced, Serial};

use crate::context::Context;

/// A window that was in use after all takes a few milliseconds to fill again.
const TRIM_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Tlbs {
    all: Box<[Entry]>,
    are_shared: bool,
    /// How often one has been given to another address space.
    handovers: AtomicU64,
    clock: FenceClock,
    trimmed_at: Duration,
}

#[repr(align(128))]
struct Entry {
    /// The `satp` that it was last lent for.
    space: AtomicU64,
    /// The count of handovers when it was last lent.
    lent_at: AtomicU64,
    /// Only its borrower locks this.
    ledger: Mutex<TlbLedger>,
    state: Mutex<State>,
}

enum State {
    Free(Box<Tlb>),
    /// To the vCPU in this slot, with the pages that it must forget when it comes back.
    Lent(usize, Vec<(PageNumber, Option<Access>)>),
}

impl Tlbs {
    pub fn new(vcpus: usize, cx: &Context, view: &View) -> Self {
        let cores = if cx.switches.is_on(Heuristic::SharedTlbs) { cx.host.cores() } else { vcpus.max(1) };
        let budget_pages = view.member(cx.me).map_or(0, |me| me.budget_pages as usize);
        let TlbSizes { count, entries } = TlbSizes::of(vcpus, cores, budget_pages * PAGE_BYTES);
        let entry = |number| Entry {
            space: u64::MAX.into(),
            lent_at: 0.into(),
            ledger: Mutex::leaf(TlbLedger::new(number)),
            state: Mutex::leaf(State::Free(Box::new(Tlb::with_most_entries(entries)))),
        };
        let all = (0..count).map(entry).collect();
        Self {
            all,
            are_shared: vcpus > cores,
            handovers: 0.into(),
            clock: FenceClock::default(),
            trimmed_at: cx.host.now(),
        }
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn next_serial(&self) -> Serial {
        self.clock.next_serial()
    }

    /// Lends a TLB to the vCPU in a slot. A worker would rather have the one that it had `last`.
    pub fn lend(&self, slot: usize, hart: &Hart, fenced: &mut Fenced, last: TlbId) -> (TlbId, Box<Tlb>) {
        let (satp, count) = (hart.satp(), self.all.len());
        let first = if self.are_shared { usize::from(last.0) } else { slot };
        let suits = |&entry: &usize| !self.are_shared || self.all[entry].space.load(Relaxed) == satp.0;
        let suitable = (first..first + count).map(|entry| entry % count).filter(suits);
        let any = std::iter::repeat_with(|| self.hand_over_idlest());
        let take = |entry: usize| Some((entry, self.all[entry].take(slot)?));
        let (entry, mut tlb) = suitable.chain(any).find_map(take).expect("the search has no end");
        self.all[entry].space.store(satp.0, Relaxed);
        self.all[entry].lent_at.store(self.handovers.load(Relaxed), Relaxed);
        fenced.prepare(hart, &mut tlb, &mut self.all[entry].ledger.lock(), &self.clock);
        (TlbId(entry as u16), tlb)
    }

    /// Chooses the one that was lent least recently. Were they taken in turn, a large program would pass through them
    /// all, and leave each with its table and its windows grown.
    fn hand_over_idlest(&self) -> usize {
        let idlest = (0..self.all.len()).min_by_key(|&entry| self.all[entry].lent_at.load(Relaxed));
        let idlest = idlest.expect("a node with a vCPU has a TLB");
        self.all[idlest].lent_at.store(self.handovers.fetch_add(1, Relaxed) + 1, Relaxed);
        idlest
    }

    /// Takes a TLB back, and calls `forgotten` for each page that it had to forget.
    pub fn take_back(
        &self,
        id: TlbId,
        mut tlb: Box<Tlb>,
        hart: &Hart,
        fenced: &mut Fenced,
        forgotten: impl FnMut(PageNumber),
    ) {
        fenced.handle_stop(hart, &self.clock);
        let mut state = self.all[usize::from(id.0)].state.lock();
        let State::Lent(_, pages) = &mut *state else { unreachable!("only a TLB that was lent comes back") };
        let pages = std::mem::take(pages);
        pages.iter().for_each(|&(page, keep)| tlb.forget(page, keep));
        *state = State::Free(tlb);
        drop(state);
        pages.iter().map(|&(page, _)| page).for_each(forgotten);
    }

    /// Takes a page out of a TLB, and says whether that is done. If not, `lent_to` hears which slot has it.
    pub fn forget(
        &self,
        id: TlbId,
        page: PageNumber,
        keep: Option<Access>,
        lent_to: impl FnOnce(usize),
    ) -> bool {
        let state = &mut *self.all[usize::from(id.0)].state.lock();
        match state {
            State::Free(tlb) => tlb.forget(page, keep),
            State::Lent(slot, pages) => {
                pages.push((page, keep));
                lent_to(*slot);
            }
        }
        matches!(state, State::Free(_))
    }

    /// Takes every right to write out of every TLB, while the node is stopped. Now and then it trims them too.
    pub fn forget_writes(&mut self, now: Duration) {
        let trims = now >= self.trimmed_at + TRIM_INTERVAL;
        if trims {
            self.trimmed_at = now;
        }
        for entry in &mut self.all {
            let State::Free(tlb) = entry.state.get_mut() else { unreachable!("no vCPU runs") };
            tlb.forget_all(Some(Access::Read));
            if trims {
                tlb.trim();
            }
        }
    }
}

impl Entry {
    fn take(&self, slot: usize) -> Option<Box<Tlb>> {
        let state = &mut *self.state.lock();
        match std::mem::replace(state, State::Lent(slot, Vec::new())) {
            State::Free(tlb) => return Some(tlb),
            lent => *state = lent,
        }
        None
    }
}
