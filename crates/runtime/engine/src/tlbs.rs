//! A node's TLBs, which its vCPUs borrow for a slice at a time.
//!
//! With a core for each vCPU, each has its own. With more vCPUs than cores, those in one address space share as
//! few as can be, so that a page is looked up, and later forgotten, once for each core and not for each vCPU.
//!
//! [`Fenced::prepare`] leaves in a TLB only what its next borrower could have cached itself.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use spanvm_coherence::User;
use spanvm_cpu::{Hart, Tlb};
use spanvm_membership::View;
use spanvm_units::{Access, PAGE_BYTES, PageNumber};
use spanvm_vcpu::{FenceClock, TlbLedger};
pub(crate) use spanvm_vcpu::{Fenced, Serial};

use crate::context::Context;
use crate::patience::Mutex;

/// So many address spaces can take turns on a core, each with a TLB of its own.
const TLBS_PER_CORE: usize = 4;
/// But a large node has no memory for so many.
const MOST_IDLE_TLBS: usize = 16;
/// A TLB that thrashes may grow to so many entries, or until those in use take this part of the node's RAM.
const LEAST_ENTRIES: usize = 32_768;
const RAM_PER_TLB_BYTE: usize = 8;
/// TLBs are not in the pool, so they have a bound of their own.
const MOST_BYTES_IN_USE: usize = 2 << 30;

pub(crate) struct Tlbs {
    slots: Box<[Slot]>,
    are_shared: bool,
    /// Which is given to the next address space that has none.
    hand: AtomicUsize,
    clock: FenceClock,
}

#[repr(align(128))]
struct Slot {
    /// The `satp` that it was last lent for.
    space: AtomicU64,
    /// Only its borrower locks this.
    ledger: Mutex<TlbLedger>,
    state: Mutex<State>,
}

enum State {
    Free(Box<Tlb>),
    /// To the vCPU in this seat, with the pages that it must forget when it comes back.
    Lent(usize, Vec<(PageNumber, Option<Access>)>),
}

/// How many TLBs a node has, and how far each may grow.
#[derive(Clone, Copy, Debug)]
pub struct TlbSizes {
    count: usize,
    entries: usize,
}

impl TlbSizes {
    /// For a node that runs so many vCPUs.
    pub fn of(seats: usize, cores: usize, budget_bytes: usize) -> Self {
        let bytes = MOST_BYTES_IN_USE.min(budget_bytes / RAM_PER_TLB_BYTE);
        let entries = LEAST_ENTRIES.max(bytes / seats.clamp(1, cores) / Tlb::ENTRY_BYTES);
        Self {
            count: seats.min(cores * TLBS_PER_CORE).min(cores + MOST_IDLE_TLBS),
            entries: 1 << entries.min(Tlb::MOST_ENTRIES).ilog2(),
        }
    }

    /// The most that their tables take.
    pub fn table_bytes(self) -> usize {
        self.count * self.entries * Tlb::ENTRY_BYTES
    }

    /// The most that their windows take.
    pub fn window_bytes(self) -> usize {
        self.count * Tlb::WINDOW_BYTES
    }
}

impl Tlbs {
    pub fn new(seats: usize, cx: &Context, view: &View) -> Self {
        let (cores, budget_pages) =
            (cx.host.cores(), view.member(cx.me).map_or(0, |me| me.budget_pages as usize));
        let TlbSizes { count, entries } = TlbSizes::of(seats, cores, budget_pages * PAGE_BYTES);
        let slot = |number| Slot {
            space: u64::MAX.into(),
            ledger: Mutex::new(TlbLedger::new(number)),
            state: Mutex::new(State::Free(Box::new(Tlb::with_most_entries(entries)))),
        };
        let slots = (0..count).map(slot).collect();
        Self { slots, are_shared: seats > cores, hand: 0.into(), clock: FenceClock::default() }
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn next_serial(&self) -> Serial {
        self.clock.next_serial()
    }

    /// Lends a TLB to the vCPU in a seat. A worker would rather have the one that it had `last`.
    pub fn lend(&self, seat: usize, hart: &Hart, fenced: &mut Fenced, last: User) -> (User, Box<Tlb>) {
        let (satp, count) = (hart.satp(), self.slots.len());
        let first = if self.are_shared { usize::from(last.0) } else { seat };
        let suits = |&slot: &usize| !self.are_shared || self.slots[slot].space.load(Relaxed) == satp.0;
        let suitable = (first..first + count).map(|slot| slot % count).filter(suits);
        let any = std::iter::repeat_with(|| self.hand.fetch_add(1, Relaxed) % count);
        let take = |slot: usize| Some((slot, self.slots[slot].take(seat)?));
        let (slot, mut tlb) = suitable.chain(any).find_map(take).expect("the search has no end");
        self.slots[slot].space.store(satp.0, Relaxed);
        fenced.prepare(hart, &mut tlb, &mut self.slots[slot].ledger.lock(), &self.clock);
        (User(slot as u16), tlb)
    }

    /// Takes a TLB back, and calls `forgotten` for each page that it had to forget.
    pub fn take_back(
        &self,
        user: User,
        mut tlb: Box<Tlb>,
        fenced: &mut Fenced,
        forgotten: impl FnMut(PageNumber),
    ) {
        fenced.handle_stop(&self.clock);
        let mut state = self.slots[usize::from(user.0)].state.lock();
        let State::Lent(_, pages) = &mut *state else { unreachable!("only a TLB that was lent comes back") };
        let pages = std::mem::take(pages);
        pages.iter().for_each(|&(page, keep)| tlb.forget(page, keep));
        *state = State::Free(tlb);
        drop(state);
        pages.iter().map(|&(page, _)| page).for_each(forgotten);
    }

    /// Takes a page out of a TLB, and says whether that is done. If not, `lent_to` hears which seat has it.
    pub fn forget(
        &self,
        user: User,
        page: PageNumber,
        keep: Option<Access>,
        lent_to: impl FnOnce(usize),
    ) -> bool {
        let state = &mut *self.slots[usize::from(user.0)].state.lock();
        match state {
            State::Free(tlb) => tlb.forget(page, keep),
            State::Lent(seat, pages) => {
                pages.push((page, keep));
                lent_to(*seat);
            }
        }
        matches!(state, State::Free(_))
    }

    /// Takes every right to write out of every TLB, while the node is stopped.
    pub fn forget_writes(&mut self) {
        for slot in &mut self.slots {
            let State::Free(tlb) = slot.state.get_mut() else { unreachable!("no vCPU runs") };
            tlb.forget_all(Some(Access::Read));
        }
    }
}

impl Slot {
    fn take(&self, seat: usize) -> Option<Box<Tlb>> {
        let state = &mut *self.state.lock();
        match std::mem::replace(state, State::Lent(seat, Vec::new())) {
            State::Free(tlb) => return Some(tlb),
            lent => *state = lent,
        }
        None
    }
}
