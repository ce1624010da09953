//! A node's TLBs, which its vCPUs borrow for a slice at a time.
//!
//! With a core for each vCPU, each has its own. With more vCPUs than cores, those in one address space share as
//! few as can be, so that a page is looked up, and later forgotten, once for each core and not for each vCPU.
//!
//! A vCPU's chunks have one more, which is theirs alone.
//!
//! [`Fenced::prepare`] leaves in a TLB only what its next borrower could have cached itself.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use spanvm_coherence::{TlbId, TlbSet};
use spanvm_cpu::{Hart, Tlb, TlbSizes};
use spanvm_membership::View;
use spanvm_policy::Heuristic;
use spanvm_sync::Mutex;
use spanvm_units::{Access, LineNumber, PAGE_BYTES, PageNumber, TLB_ENTRIES_PER_CHUNK_ENTRY};
use spanvm_vcpu::{FenceClock, TlbLedger};
pub(crate) use spanvm_vcpu::{Fenced, Serial};

use super::guards::Guards;
use super::shared_frames::SharedFrames;
use crate::context::Context;

/// A window that was in use after all takes a few milliseconds to fill again.
const TRIM_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Tlbs {
    /// So many are for harts. Those for chunks follow, in the order of the slots.
    all: Box<[Entry]>,
    for_harts: usize,
    of_chunks: TlbSet,
    are_shared: bool,
    frames: SharedFrames,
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
    state: Mutex<(State, Guards)>,
}

/// What keeps a TLB from giving up a page at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rival {
    /// A vCPU is running with it.
    Hart,
    /// An open chunk may have used the page.
    Chunk,
}

enum State {
    Free(Box<Tlb>),
    /// To the vCPU in this slot, with the pages that it must forget when it comes back.
    Lent(usize, Vec<(PageNumber, Option<Access>)>),
}

impl Tlbs {
    pub fn new(vcpus: usize, are_gathered: bool, cx: &Context, view: &View) -> Self {
        let cores = if cx.switches.is_on(Heuristic::SharedTlbs) { cx.host.cores() } else { vcpus.max(1) };
        let budget_pages = view.member(cx.me).map_or(0, |me| me.budget_pages as usize);
        let TlbSizes { count, entries } = TlbSizes::of(vcpus, cores, budget_pages * PAGE_BYTES);
        let chunk_entries = entries * count / vcpus.max(count).max(1) / TLB_ENTRIES_PER_CHUNK_ENTRY;
        let frames = SharedFrames::new(count, cx, view);
        let new_tlb = |number: usize| {
            let mut tlb = Tlb::with_most_entries(if number < count { entries } else { chunk_entries });
            if number >= count {
                tlb.narrow();
            } else if frames.is_eager_for(number) {
                frames.join(TlbId(number as u16)).into_iter().for_each(|table| tlb.widen_eagerly(table));
            }
            Box::new(tlb)
        };
        let entry = |number| Entry {
            space: u64::MAX.into(),
            lent_at: 0.into(),
            ledger: Mutex::leaf(TlbLedger::new(number)),
            state: Mutex::leaf((State::Free(new_tlb(number)), Guards::default())),
        };
        let of_chunks = count..count + if cx.switches.lines.allows_chunks(are_gathered) { vcpus } else { 0 };
        Self {
            all: (0..of_chunks.end).map(entry).collect(),
            for_harts: count,
            of_chunks: of_chunks.map(|number| TlbId(number as u16)).collect(),
            are_shared: vcpus > cores,
            frames,
            handovers: 0.into(),
            clock: FenceClock::default(),
            trimmed_at: cx.host.now(),
        }
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn frames(&self) -> &SharedFrames {
        &self.frames
    }

    pub fn clock(&self) -> &FenceClock {
        &self.clock
    }

    pub fn next_serial(&self) -> Serial {
        self.clock.next_serial()
    }

    /// Lends a TLB to the vCPU in a slot. A worker would rather have the one that it had `last`.
    pub fn lend(&self, slot: usize, hart: &Hart, fenced: &mut Fenced, last: TlbId) -> (TlbId, Box<Tlb>) {
        let (satp, count) = (hart.satp(), self.for_harts);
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
        let idlest = (0..self.for_harts).min_by_key(|&entry| self.all[entry].lent_at.load(Relaxed));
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
        let State::Lent(_, pages) = &mut state.0 else { unreachable!("only a TLB that was lent comes back") };
        let pages = std::mem::take(pages);
        pages.iter().for_each(|&(page, keep)| tlb.forget(page, keep));
        state.0 = State::Free(tlb);
        drop(state);
        pages.iter().map(|&(page, _)| page).for_each(forgotten);
    }

    /// Takes a page out of a TLB, or else fails with the slot that will, and with what that must end first.
    pub fn forget(
        &self,
        id: TlbId,
        page: PageNumber,
        keep: Option<Access>,
        kick: impl FnOnce(usize),
    ) -> Result<(), (usize, Rival)> {
        let (state, guards) = &mut *self.all[usize::from(id.0)].state.lock();
        if guards.forbid(page, keep) {
            guards.owe(page);
            return Err((usize::from(id.0) - self.for_harts, Rival::Chunk));
        }
        guards.forget(page, keep);
        match state {
            State::Free(tlb) => tlb.forget(page, keep),
            State::Lent(slot, pages) => {
                pages.push((page, keep));
                kick(*slot);
                return Err((*slot, Rival::Hart));
            }
        }
        Ok(())
    }

    /// Takes every right to write out of every TLB, while the node is stopped. Now and then it trims them too.
    pub fn forget_writes(&mut self, now: Duration) {
        self.frames.forget_writes();
        let trims = now >= self.trimmed_at + TRIM_INTERVAL;
        if trims {
            self.trimmed_at = now;
        }
        for entry in &mut self.all {
            let (State::Free(tlb), _) = entry.state.get_mut() else { unreachable!("no vCPU runs") };
            tlb.forget_all(Some(Access::Read));
            if trims {
                tlb.trim();
            }
        }
    }
}

/// For chunks. One begins and ends only while its TLB is not lent.
impl Tlbs {
    pub fn of_chunks(&self) -> TlbSet {
        self.of_chunks
    }

    pub fn open_chunk(&self, slot: usize) {
        self.between_runs(slot, |_, guards| guards.open());
    }

    /// Returns the pages whose revocations have waited for the chunk.
    pub fn close_chunk(&self, slot: usize) -> Vec<PageNumber> {
        self.between_runs(slot, |tlb, guards| guards.close(tlb))
    }

    pub(super) fn lend_to_chunk(&self, slot: usize, hart: &Hart, fenced: &mut Fenced) -> (TlbId, Box<Tlb>) {
        let entry = &self.all[self.for_harts + slot];
        let mut tlb = entry.take(slot).expect("only its own vCPU borrows it");
        fenced.prepare(hart, &mut tlb, &mut entry.ledger.lock(), &self.clock);
        (TlbId((self.for_harts + slot) as u16), tlb)
    }

    /// A chunk's TLB is about to be given a page, under the lock of its shard.
    pub fn guard(&self, id: TlbId, page: PageNumber, access: Access) {
        debug_assert!(
            self.frames.most_of(page).is_none_or(|shared| shared.max(access) == Access::Read),
            "a wide TLB can use page {page} under a chunk"
        );
        self.all[usize::from(id.0)].state.lock().1.add(page, access);
    }

    /// Takes a page out of that TLB, between two chunks.
    pub fn unguard(&self, slot: usize, page: PageNumber) {
        self.between_runs(slot, |tlb, guards| {
            guards.forget(page, None);
            tlb.forget(page, None);
        });
    }

    pub fn guarded(&self, slot: usize) -> Vec<PageNumber> {
        self.all[self.for_harts + slot].state.lock().1.pages()
    }

    pub fn is_guarded(&self, slot: usize, page: PageNumber) -> bool {
        self.all[self.for_harts + slot].state.lock().1.has(page)
    }

    /// Takes out the lines of guarded pages, and returns those pages.
    pub fn take_guarded(&self, slot: usize, lines: &mut Vec<(LineNumber, Access)>) -> Vec<PageNumber> {
        let guards = &self.all[self.for_harts + slot].state.lock().1;
        lines.extract_if(.., |(line, _)| guards.has(line.page())).map(|(line, _)| line.page()).collect()
    }

    /// Takes a page out of some TLBs, unless one would have to be waited for. A chunk's may keep it as a page table.
    pub fn try_to_forget(
        &self,
        tlbs: TlbSet,
        minds_harts: bool,
        except: Option<TlbId>,
        page: PageNumber,
        keep: Option<Access>,
    ) -> Result<(), Rival> {
        if minds_harts && self.frames.allows_more(page, keep) {
            return Err(Rival::Hart);
        }
        // TLBs share a set's bits, so a set of the chunks' may name the very hart that asks.
        let counts = |&id: &TlbId| Some(id) != except && (minds_harts || usize::from(id.0) >= self.for_harts);
        for id in tlbs.below(self.all.len()).filter(counts) {
            match &mut *self.all[usize::from(id.0)].state.lock() {
                (_, guards) if guards.forbid(page, keep) => return Err(Rival::Chunk),
                (State::Lent(..), _) if usize::from(id.0) < self.for_harts => return Err(Rival::Hart),
                (State::Lent(..), _) => {}
                (State::Free(tlb), guards) => {
                    guards.forget(page, keep);
                    tlb.forget(page, keep);
                }
            }
        }
        Ok(())
    }

    fn between_runs<R>(&self, slot: usize, change: impl FnOnce(&mut Tlb, &mut Guards) -> R) -> R {
        match &mut *self.all[self.for_harts + slot].state.lock() {
            (State::Free(tlb), guards) => change(tlb, guards),
            (State::Lent(..), _) => unreachable!("the chunk is not running"),
        }
    }
}

impl Entry {
    fn take(&self, slot: usize) -> Option<Box<Tlb>> {
        let state = &mut self.state.lock().0;
        match std::mem::replace(state, State::Lent(slot, Vec::new())) {
            State::Free(tlb) => return Some(tlb),
            lent => *state = lent,
        }
        None
    }
}
