//! A node's side of coherence: the pages that its vCPUs and devices may use.
//!
//! - A node has one request per page in flight, however many wait for it.
//! - A granted page is *pinned* for each waiter that it satisfies, and a recall waits for the pins. So every
//!   grant serves the access that asked for it.
//! - A page leaves the TLBs before it is released. No request is sent meanwhile, and a page with a request
//!   in flight is never evicted, so the home always knows whether a grant needs the bytes.
//! - A page that code is translated from is *sealed*: it is only read, and leaves every TLB before it is written.
//! - Copies of other homes' pages are bounded in number, and evicted in turn.

use std::cmp::Reverse;

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;
use spanvm_units::{Access, PageNumber};

use crate::{Unit, Violation};

/// Something on this node that can wait for a page. The caller chooses the numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Waiter(pub u16);

/// The waiters whose TLBs may have a page. Waiters that are equal modulo 64 share a bit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Users(u64);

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

/// What a holder must do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[expect(missing_docs, reason = "the fields are those of the protocol's messages")]
pub enum HolderAction<F, U = PageNumber> {
    /// Ask the home for a page.
    Request { page: U, access: Access },
    /// Cut the users' TLB entries down to `keep`, then call [`Holdings::handle_unmapped`].
    Unmap { page: U, keep: Option<Access>, users: Users },
    /// Tell the home. A copy that `had` write access goes with the message; one that keeps none is freed.
    Release { page: U, had: Access, keep: Option<Access>, frame: F },
    /// Let a waiter try again. It must call [`Holdings::unpin`] soon.
    Wake { page: U, waiter: Waiter },
}

/// The pages that a node holds. `F` is a handle to a page's bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Holdings<F, U: Unit = PageNumber> {
    held: FxHashMap<U, Held<F>>,
    /// Only pages that something is happening to.
    busy: FxHashMap<U, Busy>,
    writable: FxHashSet<U>,
    /// The copies that eviction may choose from, and where it looks next.
    copies: Vec<U>,
    hand: usize,
    /// In the weights of the copies.
    load: usize,
    capacity: usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Held<F> {
    frame: F,
    access: Access,
    users: Users,
    /// How often it has been put in a TLB.
    uses: u8,
    /// Whether it has been put in one to be written, since that was last granted.
    written: bool,
    is_sealed: bool,
    /// Its position in `copies`.
    position: Option<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Busy {
    waiters: SmallVec<[(Waiter, Access); 4]>,
    requested: bool,
    pins: u16,
    /// What the page is to be cut down to, once it can be.
    recalled: Option<Keep>,
    /// What it is being cut down to now.
    unmapping: Option<Keep>,
}

type Keep = Option<Access>;
type Out<F, U> = Vec<HolderAction<F, U>>;

impl Users {
    /// The users among the waiters numbered below `count`.
    pub fn below(self, count: usize) -> impl Iterator<Item = Waiter> {
        let lowest_first = std::iter::successors(Some(self.0), |bits| Some(bits & bits.wrapping_sub(1)));
        let bits = lowest_first.take_while(|&bits| bits != 0).map(|bits| bits.trailing_zeros() as usize);
        bits.flat_map(move |bit| (bit..count).step_by(64)).map(|number| Waiter(number as u16))
    }
}

impl<F: Copy, U: Unit> Holdings<F, U> {
    /// No pages, and room for `capacity` copies besides those that are pinned or on their way out.
    pub fn new(capacity: usize) -> Self {
        let (held, busy, writable) = Default::default();
        Self {
            held,
            busy,
            writable,
            copies: Vec::new(),
            hand: 0,
            load: 0,
            capacity: capacity * U::PAGE_WEIGHT,
        }
    }

    /// A page's frame, for use before any other call.
    pub fn lookup(&self, page: U, access: Access) -> Option<F> {
        let held = self.held.get(&page).filter(|held| held.access >= access)?;
        let leaving = self.busy.get(&page).and_then(|busy| busy.unmapping);
        leaving.is_none_or(|keep| keep >= Some(access)).then_some(held.frame)
    }

    /// A page's frame, for a TLB to keep until [`HolderAction::Unmap`] names the user.
    pub fn map(&mut self, page: U, access: Access, user: Waiter) -> Option<F> {
        let frame = self.lookup(page, access)?;
        let held = self.held.get_mut(&page)?;
        held.users.0 |= 1 << (user.0 % 64);
        held.uses = held.uses.saturating_add(1);
        held.written |= access == Access::Write;
        Some(frame)
    }

    /// As [`Holdings::map`] for reading, but the page will not change until the user has been told to unmap it.
    /// A page that may be written is refused, and is cut down to reading for the next time.
    pub fn seal(&mut self, page: U, user: Waiter, out: &mut Out<F, U>) -> Option<F> {
        if self.held.get(&page)?.access == Access::Write {
            self.handle_recall(page, Some(Access::Read), out);
            return None;
        }
        let is_changing = self.busy.get(&page).is_some_and(|busy| busy.requested);
        let frame = self.map(page, Access::Read, user).filter(|_| !is_changing)?;
        self.held.get_mut(&page)?.is_sealed = true;
        Some(frame)
    }

    /// Every page, with the most that a TLB may still be doing with it.
    pub fn pages(&self) -> impl Iterator<Item = (U, Access, F)> {
        self.held.iter().map(|(&page, held)| (page, held.access, held.frame))
    }

    /// Up to `count` of the copies, the most used ones.
    pub fn favourites(&self, count: usize) -> Vec<U> {
        let mut copies = self.copies.clone();
        if copies.len() > count {
            copies.select_nth_unstable_by_key(count, |page| Reverse(self.held[page].uses));
            copies.truncate(count);
        }
        copies
    }

    /// A waiter needs a page. It is woken when the page is here, which may be at once.
    pub fn handle_miss(&mut self, page: U, access: Access, waiter: Waiter, out: &mut Out<F, U>) {
        let waiters = &mut self.busy.entry(page).or_default().waiters;
        if !waiters.contains(&(waiter, access)) {
            waiters.push((waiter, access));
        }
        self.advance(page, out);
    }

    /// Some waiters no longer wait. What was requested for them still comes.
    pub fn forget_waiters(&mut self, is_gone: impl Fn(Waiter) -> bool) {
        self.busy.values_mut().for_each(|busy| busy.waiters.retain(|(waiter, _)| !is_gone(*waiter)));
    }

    /// The home grants the page that was asked for. Returns its frame.
    pub fn handle_grant(
        &mut self,
        page: U,
        access: Access,
        place: Place<F>,
        out: &mut Out<F, U>,
    ) -> Result<F, Violation> {
        let busy = self
            .busy
            .get_mut(&page)
            .filter(|busy| busy.requested)
            .ok_or(Violation::NotRequested(page.page()))?;
        busy.requested = false;
        let fresh = |frame, position| Held {
            frame,
            access,
            users: Users::default(),
            uses: 0,
            is_sealed: false,
            written: false,
            position,
        };
        match (self.held.get_mut(&page), place) {
            (Some(held), Place::Unchanged) => held.access = access,
            (None, Place::Home(frame)) => drop(self.held.insert(page, fresh(frame, None))),
            (None, Place::Copy(frame)) => {
                self.held.insert(page, fresh(frame, Some(self.copies.len() as u32)));
                self.copies.push(page);
                self.load += page.weight();
            }
            _ => return Err(Violation::NotRequested(page.page())),
        }
        if access == Access::Write {
            self.writable.insert(page);
        }
        self.advance(page, out);
        self.evict_surplus(out);
        Ok(self.held[&page].frame)
    }

    /// The home will not grant what was asked for. All that wait for it are woken, to ask for something else.
    pub fn handle_refusal(&mut self, page: U, out: &mut Out<F, U>) -> Result<(), Violation> {
        let busy = self
            .busy
            .get_mut(&page)
            .filter(|busy| busy.requested)
            .ok_or(Violation::NotRequested(page.page()))?;
        busy.requested = false;
        busy.serve_waiters(page, Some(Access::Write), out);
        self.advance(page, out);
        Ok(())
    }

    /// The home wants a page back. If a release crossed this recall, there may be nothing left to do.
    pub fn handle_recall(&mut self, page: U, keep: Keep, out: &mut Out<F, U>) {
        let busy = self.busy.entry(page).or_default();
        busy.recalled = Some(busy.recalled.map_or(keep, |earlier| earlier.min(keep)));
        self.advance(page, out);
    }

    /// A woken waiter has used its page, or has given up on it.
    pub fn unpin(&mut self, page: U, out: &mut Out<F, U>) {
        self.busy.get_mut(&page).expect("a pinned page is busy").pins -= 1;
        self.advance(page, out);
    }

    /// No TLB has more of a page than [`HolderAction::Unmap`] allowed.
    pub fn handle_unmapped(&mut self, page: U, out: &mut Out<F, U>) {
        let keep =
            self.busy.get_mut(&page).and_then(|busy| busy.unmapping.take()).expect("an unmap was asked for");
        let held = self.held.get_mut(&page).expect("a page is held until it is released");
        out.push(HolderAction::Release { page, had: held.access, keep, frame: held.frame });
        self.writable.remove(&page);
        match keep {
            Some(access) => (held.access, held.written) = (access, false),
            None => drop(self.held.remove(&page)),
        }
        self.advance(page, out);
    }

    /// The copies that a vCPU may be writing.
    pub fn written_copies(&self) -> impl Iterator<Item = U> {
        self.writable
            .iter()
            .copied()
            .filter(|page| self.held[page].written && self.held[page].position.is_some())
    }

    /// Gives up every right to write, pinned or not, to end an epoch. No unmap may be under way.
    pub fn give_up_writing(&mut self, out: &mut Out<F, U>) {
        for page in std::mem::take(&mut self.writable) {
            self.start_unmapping(page, Some(Access::Read), out);
        }
    }

    /// Takes whatever step a busy page is ready for.
    fn advance(&mut self, page: U, out: &mut Out<F, U>) {
        let held = self.held.get(&page);
        let (access, is_sealed) = (held.map(|held| held.access), held.is_some_and(|held| held.is_sealed));
        let busy = self.busy.get_mut(&page).expect("only a busy page advances");
        if busy.unmapping.is_some() {
            return;
        }
        if is_sealed && busy.waiters.iter().any(|&(_, need)| need == Access::Write) {
            busy.recalled = Some(None);
        }
        busy.recalled = busy.recalled.filter(|&keep| keep < access);
        match busy.recalled {
            Some(keep) if busy.pins == 0 => self.start_unmapping(page, keep, out),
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

    fn start_unmapping(&mut self, page: U, keep: Keep, out: &mut Out<F, U>) {
        let earlier = self.busy.entry(page).or_default().unmapping.replace(keep);
        assert!(earlier.is_none(), "page {page} is being unmapped already");
        let held = self.held.get_mut(&page).expect("only a held page is unmapped");
        out.push(HolderAction::Unmap { page, keep, users: held.users });
        if let Some(position) = held.position.take_if(|_| keep.is_none()) {
            self.copies.swap_remove(position as usize);
            self.load -= page.weight();
            if let Some(moved) = self.copies.get(position as usize) {
                self.held.get_mut(moved).expect("a copy is held").position = Some(position);
            }
        }
    }

    fn evict_surplus(&mut self, out: &mut Out<F, U>) {
        for _ in 0..self.copies.len() {
            if self.load <= self.capacity {
                return;
            }
            self.hand = (self.hand + 1) % self.copies.len();
            let page = self.copies[self.hand];
            if !self.busy.contains_key(&page) {
                self.start_unmapping(page, None, out);
            }
        }
    }
}

impl Busy {
    /// Wakes the waiters that `access` satisfies, and asks for what the others need.
    fn serve_waiters<F, U: Unit>(&mut self, page: U, access: Option<Access>, out: &mut Out<F, U>) {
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
