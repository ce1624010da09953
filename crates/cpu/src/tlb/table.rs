//! The TLB's entries, reachable by virtual address and by physical page.
//!
//! Exactly the entries that hold a frame are on a chain, chosen by their physical page. There are as many
//! chains as entries, so forgetting a page takes constant time for each entry that it ends.

use spanvm_memory::Frame;
use spanvm_units::{Access, PAGE_BYTES, PageNumber};

use super::Space;
use crate::trap::Purpose;
use crate::walk::Translation;

const OFFSET_MASK: u64 = PAGE_BYTES as u64 - 1;

/// A virtual page in a space: the page's address, with the space in bits 1 to 11.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Key(u64);

impl Key {
    const NONE: Self = Self::new(0, Space::NONE);

    pub const fn new(address: u64, space: Space) -> Self {
        Self(address & !OFFSET_MASK | (space.0 as u64) << 1)
    }

    /// The key, with bit 0 set for a user page.
    pub const fn tag(self, is_user: bool) -> u64 {
        self.0 | is_user as u64
    }

    fn space(self) -> Space {
        Space((self.0 & OFFSET_MASK) as u16 >> 1)
    }
}

/// A position in the table.
type Slot = u16;
const END: Slot = Slot::MAX;

/// One host cache line.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Entry {
    /// For each purpose, the key's tag if an access needs no further check, and otherwise one that never matches.
    tags: [u64; 3],
    frame: Option<Frame>,
    /// What the frame may be used for. `None` exactly when there is no frame.
    access: Option<Access>,
    key: Key,
    translation: Translation,
    previous: Slot,
    next: Slot,
    /// Whether this slot is in [`Table::written`].
    is_listed: bool,
}

impl Entry {
    fn set_access(&mut self, access: Option<Access>) {
        let flags = self.translation.flags;
        self.access = access;
        self.tags = Purpose::ALL.map(|purpose| {
            let is_ready = access >= Some(purpose.access()) && flags.allow(purpose) && flags.record(purpose);
            if is_ready { self.key.tag(flags.is_user()) } else { Key::NONE.0 }
        });
    }
}

pub(super) struct Table {
    /// A power of two of them.
    entries: Box<[Entry]>,
    /// The first slot of each chain.
    chains: Box<[Slot]>,
    /// Every slot that has had write access since writes were last forgotten, once.
    written: Vec<Slot>,
}

impl Table {
    pub fn new(entries: usize) -> Self {
        assert!(entries.is_power_of_two() && entries < END.into());
        let empty = Entry {
            tags: [Key::NONE.0; 3],
            frame: None,
            access: None,
            key: Key::NONE,
            translation: Translation::default(),
            previous: END,
            next: END,
            is_listed: false,
        };
        Self { entries: vec![empty; entries].into(), chains: vec![END; entries].into(), written: Vec::new() }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Higher bits are folded in, since stacks and heaps are often aligned to many megabytes.
    #[inline(always)]
    fn slot_of(&self, address: u64) -> usize {
        (address >> 12 ^ address >> 23) as usize & self.entries.len().wrapping_sub(1)
    }

    fn chain_of(&self, physical_address: u64) -> usize {
        (physical_address / PAGE_BYTES as u64) as usize & (self.chains.len() - 1)
    }

    fn find(&self, key: Key) -> Option<&Entry> {
        Some(&self.entries[self.slot_of(key.0)]).filter(|entry| entry.key == key)
    }

    #[inline(always)]
    pub fn tag_and_frame(&self, address: u64, purpose: Purpose) -> (u64, Option<Frame>) {
        let entry = &self.entries[self.slot_of(address)];
        (entry.tags[purpose as usize], entry.frame)
    }

    pub fn translation(&self, key: Key) -> Option<Translation> {
        self.find(key).map(|entry| entry.translation)
    }

    pub fn frame(&self, key: Key, access: Access) -> Option<Frame> {
        self.find(key).filter(|entry| entry.access >= Some(access))?.frame
    }

    /// The space of the entry that inserting this key would push out.
    pub fn rival(&self, key: Key) -> Option<Space> {
        let held = self.entries[self.slot_of(key.0)].key;
        (held != key && held != Key::NONE).then(|| held.space())
    }

    /// Keeps a translation. If the slot has the same physical page's frame, it keeps that too.
    pub fn insert(&mut self, key: Key, translation: Translation) {
        let slot = self.slot_of(key.0);
        if self.entries[slot].translation.base != translation.base {
            self.detach(slot);
        }
        let entry = &mut self.entries[slot];
        (entry.key, entry.translation) = (key, translation);
        entry.set_access(entry.access);
    }

    pub fn remove_any_space(&mut self, address: u64) {
        let slot = self.slot_of(address);
        let entry = &mut self.entries[slot];
        if (entry.key.0 ^ address) & !OFFSET_MASK == 0 {
            entry.key = Key::NONE;
            self.detach(slot);
        }
    }

    pub fn attach(&mut self, key: Key, frame: Frame, access: Access) {
        let slot = self.slot_of(key.0);
        if self.entries[slot].key != key {
            return;
        }
        if self.entries[slot].frame.replace(frame).is_none() {
            self.link(slot);
        }
        let entry = &mut self.entries[slot];
        entry.set_access(Some(access));
        if access == Access::Write && !entry.is_listed {
            entry.is_listed = true;
            self.written.push(slot as Slot);
        }
    }

    pub fn forget(&mut self, page: PageNumber, keep: Option<Access>) {
        let mut slot = self.chains[self.chain_of(page.address())];
        while slot != END {
            let entry = &mut self.entries[usize::from(slot)];
            let next = entry.next;
            if entry.translation.base == page.address() && entry.access > keep {
                if keep.is_some() { entry.set_access(keep) } else { self.detach(slot.into()) }
            }
            slot = next;
        }
    }

    pub fn forget_writes(&mut self) {
        for slot in self.written.drain(..) {
            let entry = &mut self.entries[usize::from(slot)];
            entry.is_listed = false;
            entry.set_access(entry.access.min(Some(Access::Read)));
        }
    }

    pub fn forget_frames(&mut self) {
        for chain in 0..self.chains.len() {
            while self.chains[chain] != END {
                self.detach(self.chains[chain].into());
            }
        }
    }

    fn link(&mut self, slot: usize) {
        let chain = self.chain_of(self.entries[slot].translation.base);
        let next = std::mem::replace(&mut self.chains[chain], slot as Slot);
        (self.entries[slot].previous, self.entries[slot].next) = (END, next);
        if next != END {
            self.entries[usize::from(next)].previous = slot as Slot;
        }
    }

    /// Takes away an entry's frame, if it has one.
    fn detach(&mut self, slot: usize) {
        let entry = &mut self.entries[slot];
        if entry.frame.take().is_none() {
            return;
        }
        entry.set_access(None);
        let Entry { previous, next, translation, .. } = *entry;
        match previous {
            END => self.chains[self.chain_of(translation.base)] = next,
            _ => self.entries[usize::from(previous)].next = next,
        }
        if next != END {
            self.entries[usize::from(next)].previous = previous;
        }
    }
}
