//! A node's side of coherence: the pages that its vCPUs and devices may use.
//!
//! - A node has one request per page in flight, however many wait for it.
//! - A granted page is *pinned* for each waiter that it satisfies, and a recall waits for the pins. So every
//!   grant serves the access that asked for it.
//! - A page leaves the TLBs before it is released. No request is sent meanwhile, and a page with a request
//!   in flight is never evicted, so the home always knows whether a grant needs the bytes.
//! - A page that code is translated from is *sealed*: it is only read, and leaves every TLB before it is written.
//! - A *dormant* copy is this node's to write, as far as its home knows, but is only read until the caller wakes it.

mod copies;
mod epochs;

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;
use spanvm_units::{Access, PageNumber};

use crate::eviction::Cache;
use crate::{PageMap, Violation};

/// Something on this node that can wait for a page. The caller chooses the numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Waiter(pub u16);

/// A TLB on this node. The caller chooses the numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct TlbId(pub u16);

/// The TLBs that may have a page. Those that are equal modulo 32 share a bit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct TlbSet(u32);

/// Where a granted page's bytes are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Place<F> {
    /// In the home's own frame: this node is the home.
    Home(F),
    /// In a new copy, which counts against the cache.
    Copy(F),
    /// Where they were: the grant is an upgrade.
    Unchanged,
}

/// Why a page is given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Reason {
    /// Something waits for that.
    Recall,
    /// To make room, for which there is no hurry.
    Eviction,
    /// To be compressed, unless something wants it by then.
    Compression,
    /// The epoch has ended, and no TLB can write any more.
    Cut,
}

/// What the end of an epoch does with the right to write a page. For one of the node's own, it stays only if it is owed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fate {
    /// It stays if the epoch has used it, since the next probably will.
    KeptIfUsed,
    /// It stays.
    Kept,
    /// It stays, since a waiter has yet to use it. One that waits longer than an epoch for a core would otherwise never write.
    Owed,
    /// The copy becomes dormant.
    Dormant,
}

/// What a holder must do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[expect(missing_docs, reason = "the fields are those of the protocol's messages")]
pub enum HolderAction<F> {
    /// Ask the home for a page.
    Request { page: PageNumber, access: Access },
    /// Cut the page's entries in these TLBs down to `keep`, then call [`PageCache::handle_unmapped`].
    Unmap { page: PageNumber, keep: Option<Access>, tlbs: TlbSet, reason: Reason },
    /// Tell the home. A copy that `is_written` goes with the message; one that keeps no access is freed.
    Release { page: PageNumber, is_written: bool, keep: Option<Access>, frame: Option<F>, reason: Reason },
    /// Send the home a copy as the epoch has left it. It stays exclusive, and counts as not yet written.
    WriteBack { page: PageNumber, frame: Option<F>, is_dormant: bool },
    /// Keep undo for one of the node's own pages, which the new epoch may write too.
    KeepUndo { page: PageNumber },
    /// Keep a copy's bytes, and free its frame.
    Compress { page: PageNumber, frame: F },
    /// Let a waiter try again. It must call [`PageCache::unpin`] soon.
    Wake { page: PageNumber, waiter: Waiter },
}

/// The pages that a node holds. `F` is a handle to a page's bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PageCache<F> {
    held: PageMap<Held<F>>,
    /// Only pages that something is happening to.
    busy: FxHashMap<PageNumber, Busy>,
    writable: FxHashSet<PageNumber>,
    cache: Cache,
}

/// Sixteen bytes, which is half of all that a touched page costs its home.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Held<F> {
    /// Unless it is compressed.
    frame: Option<F>,
    access: Access,
    tlbs: TlbSet,
    /// How often it has been asked for.
    uses: u8,
    writing: Writing,
    is_sealed: bool,
}

/// What has become of the right to write a page, in this epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Writing {
    Unused,
    Used,
    Dormant,
}

impl<F> Held<F> {
    /// The most that may be done with it now.
    fn usable(&self) -> Access {
        if self.writing == Writing::Dormant { Access::Read } else { self.access }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Busy {
    waiters: SmallVec<[(Waiter, Access); 4]>,
    requested: bool,
    pins: u16,
    /// What the page is to be cut down to, once it can be.
    recalled: Option<Keep>,
    /// What it is being cut down to now.
    unmapping: Option<(Keep, Reason)>,
}

type Keep = Option<Access>;
type Out<F> = Vec<HolderAction<F>>;

impl FromIterator<TlbId> for TlbSet {
    fn from_iter<I: IntoIterator<Item = TlbId>>(tlbs: I) -> Self {
        Self(tlbs.into_iter().fold(0, |bits, tlb| bits | 1 << (tlb.0 % 32)))
    }
}

impl std::ops::BitAnd for TlbSet {
    type Output = Self;

    fn bitand(self, others: Self) -> Self {
        Self(self.0 & others.0)
    }
}

impl std::ops::BitOr for TlbSet {
    type Output = Self;

    fn bitor(self, others: Self) -> Self {
        Self(self.0 | others.0)
    }
}

impl TlbSet {
    /// Whether it has no TLB.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Those of its TLBs whose numbers are below `count`.
    pub fn below(self, count: usize) -> impl Iterator<Item = TlbId> {
        let lowest_first = std::iter::successors(Some(self.0), |bits| Some(bits & bits.wrapping_sub(1)));
        let bits = lowest_first.take_while(|&bits| bits != 0).map(|bits| bits.trailing_zeros() as usize);
        bits.flat_map(move |bit| (bit..count).step_by(32)).map(|number| TlbId(number as u16))
    }
}

impl<F> Default for PageCache<F> {
    fn default() -> Self {
        let (held, busy, writable, cache) = Default::default();
        Self { held, busy, writable, cache }
    }
}

impl<F: Copy> PageCache<F> {
    /// A page's frame, if it can be used now. Whoever writes to a copy must get it from [`PageCache::access`].
    pub fn lookup(&self, page: PageNumber, access: Access) -> Option<F> {
        self.held
            .get(&page)
            .filter(|held| held.usable() >= access && self.is_staying(page, access))
            .and_then(|held| held.frame)
    }

    /// Whether the home has nothing more to grant for an access, though the page may be compressed or dormant.
    pub fn has_right(&self, page: PageNumber, access: Access) -> bool {
        self.held.get(&page).is_some_and(|held| held.access >= access) && self.is_staying(page, access)
    }

    /// A page's frame, for use before any other call.
    pub fn access(&mut self, page: PageNumber, access: Access) -> Option<F> {
        self.note_use(page, access)?.frame
    }

    /// A page's frame, for a TLB to keep until [`HolderAction::Unmap`] names the TLB, and what it may do with it.
    /// That is more than was asked if the page has been written already, which saves asking again.
    pub fn map(&mut self, page: PageNumber, access: Access, tlb: TlbId) -> Option<(F, Access)> {
        let is_idle = !self.busy.contains_key(&page);
        let held = self.note_use(page, access)?;
        held.tlbs.0 |= 1 << (tlb.0 % 32);
        Some((held.frame?, if held.writing == Writing::Used && is_idle { Access::Write } else { access }))
    }

    /// The TLBs that may have a page.
    pub fn tlbs_of(&self, page: PageNumber) -> TlbSet {
        self.held.get(&page).map(|held| held.tlbs).unwrap_or_default()
    }

    /// Whether any of those may have the right to write it.
    pub fn may_be_written(&self, page: PageNumber) -> bool {
        self.held.get(&page).is_some_and(|held| held.access == Access::Write)
    }

    /// No TLB but these has a page any more.
    pub fn keep_tlbs(&mut self, page: PageNumber, tlbs: TlbSet) {
        self.held.get_mut(&page).into_iter().for_each(|held| held.tlbs = held.tlbs & tlbs);
    }

    fn note_use(&mut self, page: PageNumber, access: Access) -> Option<&mut Held<F>> {
        let is_staying = self.is_staying(page, access);
        let held = self
            .held
            .get_mut(&page)
            .filter(|held| held.usable() >= access && is_staying && held.frame.is_some())?;
        held.uses = held.uses.saturating_add(1);
        if access == Access::Write {
            held.writing = Writing::Used;
        }
        Some(held)
    }

    fn is_staying(&self, page: PageNumber, access: Access) -> bool {
        self.busy.get(&page).and_then(|busy| busy.unmapping).is_none_or(|(keep, _)| keep >= Some(access))
    }

    /// As [`PageCache::map`] for reading, but the page will not change until the TLB has been told to unmap it.
    /// A page that may be written is refused, and is cut down to reading for the next time.
    pub fn seal(&mut self, page: PageNumber, tlb: TlbId, out: &mut Out<F>) -> Option<F> {
        if self.held.get(&page)?.access == Access::Write {
            self.handle_recall(page, Some(Access::Read), out);
            return None;
        }
        let is_changing = self.busy.get(&page).is_some_and(|busy| busy.requested);
        let (frame, _) = self.map(page, Access::Read, tlb).filter(|_| !is_changing)?;
        self.held.get_mut(&page)?.is_sealed = true;
        Some(frame)
    }

    /// Seals a page that is only read and that nobody is waiting for, and pins it, as if the TLB had been woken.
    pub fn seal_and_pin(&mut self, page: PageNumber, tlb: TlbId) -> Option<F> {
        let is_calm = |busy: &Busy| *busy == Busy { pins: busy.pins, ..Busy::default() };
        if self.held.get(&page)?.access == Access::Write || !self.busy.get(&page).is_none_or(is_calm) {
            return None;
        }
        let frame = self.seal(page, tlb, &mut Vec::new())?;
        self.busy.entry(page).or_default().pins += 1;
        Some(frame)
    }

    /// Pins a page that may be written now, as if a waiter had been woken. Says whether it has.
    pub fn pin_writable(&mut self, page: PageNumber) -> bool {
        self.lookup(page, Access::Write).map(|_| self.busy.entry(page).or_default().pins += 1).is_some()
    }

    /// Whether a page will go as soon as it is unpinned.
    pub fn is_recalled(&self, page: PageNumber) -> bool {
        self.busy.get(&page).is_some_and(|busy| busy.recalled.is_some())
    }

    /// Every page, with the most that a TLB may still be doing with it.
    pub fn pages(&self) -> impl Iterator<Item = (PageNumber, Access, Option<F>)> {
        self.held.iter().map(|(page, held)| (page, held.access, held.frame))
    }

    /// A waiter needs a page that is not compressed. It is woken when the page is here, which may be at once.
    pub fn handle_miss(&mut self, page: PageNumber, access: Access, waiter: Waiter, out: &mut Out<F>) {
        assert!(!self.is_compressed(page), "nothing waits for a compressed page");
        let waiters = &mut self.busy.entry(page).or_default().waiters;
        if !waiters.contains(&(waiter, access)) {
            waiters.push((waiter, access));
        }
        self.advance(page, out);
    }

    /// Whether a request for a page is in flight.
    pub fn is_requested(&self, page: PageNumber) -> bool {
        self.busy.get(&page).is_some_and(|busy| busy.requested)
    }

    /// A waiter no longer waits, unless it has been woken already. What was requested for it still comes.
    pub fn withdraw(&mut self, page: PageNumber, waiter: Waiter) -> bool {
        let Some(busy) = self.busy.get_mut(&page) else { return false };
        let position = busy.waiters.iter().position(|&(waiting, _)| waiting == waiter);
        position.map(|position| busy.waiters.remove(position)).is_some()
    }

    /// Some waiters no longer wait. What was requested for them still comes.
    pub fn forget_waiters(&mut self, is_gone: impl Fn(Waiter) -> bool) {
        self.busy.values_mut().for_each(|busy| busy.waiters.retain(|(waiter, _)| !is_gone(*waiter)));
    }

    /// The home grants the page that was asked for. Returns its frame.
    pub fn handle_grant(
        &mut self,
        page: PageNumber,
        access: Access,
        place: Place<F>,
        out: &mut Out<F>,
    ) -> Result<F, Violation> {
        let busy =
            self.busy.get_mut(&page).filter(|busy| busy.requested).ok_or(Violation::NotRequested(page))?;
        busy.requested = false;
        let fresh = |frame| Held {
            frame: Some(frame),
            access,
            tlbs: TlbSet::default(),
            uses: 0,
            is_sealed: false,
            writing: Writing::Unused,
        };
        match (self.held.get_mut(&page), place) {
            (Some(held), Place::Unchanged) => held.access = access,
            (None, Place::Home(frame)) => self.held.insert_in_run(page, fresh(frame)),
            (None, Place::Copy(frame)) => {
                self.cache.insert(page);
                self.held.insert(page, fresh(frame));
            }
            _ => return Err(Violation::NotRequested(page)),
        }
        if access == Access::Write {
            self.writable.insert(page);
        }
        self.advance(page, out);
        Ok(self.held[&page].frame.expect("a page that was asked for is not compressed"))
    }

    /// The home wants a page back. If a release crossed this recall, there may be nothing left to do.
    pub fn handle_recall(&mut self, page: PageNumber, keep: Keep, out: &mut Out<F>) {
        let busy = self.busy.entry(page).or_default();
        busy.recalled = Some(busy.recalled.map_or(keep, |earlier| earlier.min(keep)));
        self.advance(page, out);
    }

    /// A woken waiter has used its page, or has given up on it.
    pub fn unpin(&mut self, page: PageNumber, out: &mut Out<F>) {
        self.busy.get_mut(&page).expect("a pinned page is busy").pins -= 1;
        self.advance(page, out);
    }

    /// No TLB has more of a page than [`HolderAction::Unmap`] allowed.
    pub fn handle_unmapped(&mut self, page: PageNumber, out: &mut Out<F>) {
        let (keep, reason) =
            self.busy.get_mut(&page).and_then(|busy| busy.unmapping.take()).expect("an unmap was asked for");
        if reason == Reason::Compression {
            return self.finish_compressing(page, out);
        }
        let held = self.held.get_mut(&page).expect("a page is held until it is released");
        let is_written = held.writing == Writing::Used;
        out.push(HolderAction::Release { page, is_written, keep, frame: held.frame, reason });
        self.writable.remove(&page);
        match keep {
            Some(access) => (held.access, held.writing) = (access, Writing::Unused),
            None => drop(self.held.remove(&page)),
        }
        self.advance(page, out);
    }

    /// Takes whatever step a busy page is ready for.
    fn advance(&mut self, page: PageNumber, out: &mut Out<F>) {
        let held = self.held.get(&page);
        let (access, is_sealed) = (held.map(|held| held.access), held.is_some_and(|held| held.is_sealed));
        let is_dormant = held.is_some_and(|held| held.writing == Writing::Dormant);
        let busy = self.busy.get_mut(&page).expect("only a busy page advances");
        if busy.unmapping.is_some() {
            return;
        }
        let is_wanted_for_writing = busy.waiters.iter().any(|&(_, need)| need == Access::Write);
        if is_sealed && is_wanted_for_writing {
            busy.recalled = Some(None);
        }
        if is_dormant && is_wanted_for_writing {
            busy.recalled.get_or_insert(Some(Access::Read));
        }
        busy.recalled = busy.recalled.filter(|&keep| keep < access);
        match busy.recalled {
            Some(keep) if busy.pins == 0 => self.start_unmapping(page, keep, Reason::Recall, out),
            // New pins would keep the recall waiting for ever.
            Some(_) => {}
            None => {
                busy.serve_waiters(page, access, out);
                if *busy == Busy::default() {
                    self.busy.remove(&page);
                }
            }
        }
    }

    fn start_unmapping(&mut self, page: PageNumber, keep: Keep, reason: Reason, out: &mut Out<F>) {
        let earlier = self.busy.entry(page).or_default().unmapping.replace((keep, reason));
        assert!(earlier.is_none(), "page {page} is being unmapped already");
        out.push(HolderAction::Unmap { page, keep, tlbs: self.held[&page].tlbs, reason });
        if keep.is_none() {
            self.cache.remove(page);
        }
    }
}

impl Busy {
    /// Wakes the waiters that `access` satisfies, and asks for what the others need.
    fn serve_waiters<F>(&mut self, page: PageNumber, access: Option<Access>, out: &mut Out<F>) {
        self.waiters.retain(|&mut (waiter, need)| {
            let satisfied = Some(need) <= access;
            if satisfied {
                self.pins += 1;
                out.push(HolderAction::Wake { page, waiter });
            }
            !satisfied
        });
        if let Some(access) = self.waiters.iter().map(|&(_, need)| need).max().filter(|_| !self.requested) {
            self.requested = true;
            out.push(HolderAction::Request { page, access });
        }
    }
}
