//! A node's TLBs, which its vCPUs borrow for a slice at a time.
//!
//! With a core for each vCPU, each has its own. With more vCPUs than cores, those in one address space share as
//! few as can be, so that a page is looked up, and later forgotten, once for each core and not for each vCPU.
//!
//! A vCPU's fences go with it: a TLB catches up with them before the vCPU uses it. Entering an address space for
//! the first time counts as one. So a vCPU sees only translations that were valid at some moment after it first
//! entered their space, and after its last fence of them.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use spanvm_coherence::User;
use spanvm_cpu::{Hart, Satp, Tlb};
use spanvm_membership::View;
use spanvm_planted::strikes;
use spanvm_units::{Access, PAGE_BYTES, PageNumber};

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
/// A TLB that has missed more of a vCPU's fences is emptied.
const KEPT_FENCES: usize = 256;
const KEPT_SPACES: usize = 32;
const KEPT_SERIALS: usize = 64;

pub(crate) struct Tlbs {
    slots: Box<[Slot]>,
    are_shared: bool,
    /// Which is given to the next address space that has none.
    hand: AtomicUsize,
    serials: AtomicU64,
}

#[repr(align(128))]
struct Slot {
    /// The `satp` that it was last lent for.
    space: AtomicU64,
    /// Remote fences that it has done. Only its borrower looks at them.
    done: [AtomicU64; KEPT_SERIALS],
    state: Mutex<State>,
}

enum State {
    Free(Box<Tlb>),
    /// To the vCPU in this seat, with the pages that it must forget when it comes back.
    Lent(usize, Vec<(PageNumber, Option<Access>)>),
}

/// Tells one remote fence from another, so that a TLB does it once, however many of its borrowers it names.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Serial(u64);

struct Fence {
    range: Option<Range<u64>>,
    asid: Option<u16>,
    serial: Option<Serial>,
}

/// What one vCPU has fenced, and how much of that each TLB has heard.
#[derive(Default)]
pub(crate) struct Fenced {
    recent: VecDeque<Fence>,
    count: u64,
    heard: Vec<u64>,
    spaces: VecDeque<Satp>,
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
        let slot = |_| Slot {
            space: u64::MAX.into(),
            done: std::array::from_fn(|_| 0.into()),
            state: Mutex::new(State::Free(Box::new(Tlb::with_most_entries(entries)))),
        };
        let slots = (0..count).map(slot).collect();
        Self { slots, are_shared: seats > cores, hand: 0.into(), serials: 1.into() }
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn next_serial(&self) -> Serial {
        Serial(self.serials.fetch_add(1, Relaxed))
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
        let user = User(slot as u16);
        fenced.enter(satp);
        fenced.tell(user, &self.slots[slot], &mut tlb);
        (user, tlb)
    }

    /// Takes a TLB back, and calls `forgotten` for each page that it had to forget.
    pub fn take_back(&self, user: User, mut tlb: Box<Tlb>, forgotten: impl FnMut(PageNumber)) {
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
    /// Notes that a fence is being done, and says whether it was not before.
    fn is_new(&self, Serial(serial): Serial) -> bool {
        self.done[serial as usize % KEPT_SERIALS].swap(serial, Relaxed) != serial
            && !strikes("unheard-fence", 10)
    }

    fn take(&self, seat: usize) -> Option<Box<Tlb>> {
        let state = &mut *self.state.lock();
        match std::mem::replace(state, State::Lent(seat, Vec::new())) {
            State::Free(tlb) => return Some(tlb),
            lent => *state = lent,
        }
        None
    }
}

impl Fenced {
    /// The vCPU must no longer see these translations.
    pub fn add(&mut self, range: Option<Range<u64>>, asid: Option<u16>, serial: Option<Serial>) {
        self.recent.truncate(KEPT_FENCES - 1);
        self.recent.push_front(Fence { range, asid, serial });
        self.count += 1;
    }

    /// As [`Fenced::add`], for a fence that the vCPU has done in the TLB that it has now.
    pub fn add_done(&mut self, user: User, range: Option<Range<u64>>, asid: Option<u16>) {
        self.add(range, asid, None);
        self.heard[usize::from(user.0)] = self.count;
    }

    fn enter(&mut self, satp: Satp) {
        match self.spaces.iter().position(|&known| known == satp) {
            Some(0) => return,
            Some(position) => drop(self.spaces.remove(position)),
            None => self.add(None, Some(satp.asid()), None),
        }
        self.spaces.truncate(KEPT_SPACES - 1);
        self.spaces.push_front(satp);
    }

    fn tell(&mut self, user: User, slot: &Slot, tlb: &mut Tlb) {
        let number = usize::from(user.0);
        self.heard.resize(self.heard.len().max(number + 1), 0);
        let news = (self.count - std::mem::replace(&mut self.heard[number], self.count)) as usize;
        if news > KEPT_FENCES {
            return tlb.fence(None, None);
        }
        for fence in
            self.recent.range(..news).filter(|fence| fence.serial.is_none_or(|serial| slot.is_new(serial)))
        {
            tlb.fence(fence.range.clone(), fence.asid);
        }
    }
}
