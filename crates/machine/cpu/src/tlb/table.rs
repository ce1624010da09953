//! The TLB's entries, reachable by virtual address and by physical page.
//!
//! An address has one *place*, which names the entry that it had last. New addresses take entries in turn.
//!
//! Exactly the entries that hold a frame are on a chain, chosen by their physical page. There are as many
//! chains as entries, so forgetting a page takes constant time for each entry that it ends. An entry leaves
//! every window before it changes, unless it only loses the right to write.

use spanvm_memory::{Frame, huge_table, sparse_table};
use spanvm_units::{Access, PAGE_BYTES, PageNumber};

use super::code_window::CodeWindow;
use super::window::Window;
use super::{REACHES, Space, Tlb};
use crate::assist::Code;
use crate::trap::Purpose;
use crate::walk::Translation;

/// A virtual page in a space.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Key {
    page: u64,
    space: Space,
}

impl Key {
    const NONE: Self = Self::new(0, Space::NONE);

    pub const fn new(address: u64, space: Space) -> Self {
        Self { page: address & !(PAGE_BYTES as u64 - 1), space }
    }
}

/// A position in the table.
type Slot = u32;
const END: Slot = Slot::MAX;

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Entry {
    key: Key,
    translation: Translation,
    frame: Option<Frame>,
    /// The frame's translated code, which is on loan with it.
    code: Option<Code>,
    /// What the frame may be used for. `None` exactly when there is no frame.
    access: Option<Access>,
    /// The place that it was taken for, which it keeps even without a key.
    place: u32,
    previous: Slot,
    next: Slot,
    /// A bit for each data window, and above them for each code window, that may show this entry.
    shown_in: u8,
    /// Whether this slot is in [`Table::written`].
    is_listed: bool,
}

pub(super) struct Table {
    /// A power of two of them.
    entries: Box<[Entry]>,
    places: Box<[Slot]>,
    /// The next slot to be taken.
    hand: usize,
    /// The first slot of each chain.
    chains: Box<[Slot]>,
    /// Every slot that has had write access since writes were last forgotten, once.
    written: Vec<Slot>,
    /// For each [`Reach`](super::Reach), and then the same for runaheads, which never show the guest's frames
    /// for writing.
    pub data: [Window; 2 * REACHES],
    pub most_patches: [usize; 2 * REACHES],
    /// For the supervisor, and for the user.
    pub code: [CodeWindow; 2],
}

impl Table {
    pub fn new(entries: usize, most_patches: [usize; 2 * REACHES]) -> Self {
        let (data, code) = Default::default();
        let mut table = Self {
            entries: [].into(),
            places: [].into(),
            hand: 0,
            chains: [].into(),
            written: Vec::new(),
            data,
            most_patches,
            code,
        };
        table.start_again(entries);
        table
    }

    /// Empties the table, and gives it a new size.
    pub fn start_again(&mut self, entries: usize) {
        assert!(entries.is_power_of_two() && entries < END as usize);
        self.clear_windows();
        let empty = Entry {
            key: Key::NONE,
            translation: Translation::default(),
            frame: None,
            code: None,
            access: None,
            place: u32::MAX,
            previous: END,
            next: END,
            shown_in: 0,
            is_listed: false,
        };
        (self.entries, self.chains) = (huge_table(entries, |_| empty), vec![END; entries].into());
        (self.places, self.hand) = (sparse_table(Tlb::places_for(entries)), 0);
        self.written.clear();
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Higher bits are folded in, since stacks and heaps are often aligned to many megabytes.
    #[inline(always)]
    fn place_of(&self, address: u64) -> usize {
        (address >> 12 ^ address >> 23) as usize & self.places.len().wrapping_sub(1)
    }

    /// The only slot that can have an address.
    #[inline(always)]
    fn slot_of(&self, address: u64) -> usize {
        self.places[self.place_of(address)] as usize
    }

    /// The slot that an address would be put in.
    fn slot_for(&self, address: u64) -> usize {
        Some(self.slot_of(address))
            .filter(|&slot| self.entries[slot].place as usize == self.place_of(address))
            .unwrap_or(self.hand)
    }

    fn chain_of(&self, physical_address: u64) -> usize {
        (physical_address / PAGE_BYTES as u64) as usize & (self.chains.len() - 1)
    }

    fn find(&self, key: Key) -> Option<usize> {
        Some(self.slot_of(key.page)).filter(|&slot| self.entries[slot].key == key)
    }

    pub fn translation(&self, key: Key) -> Option<Translation> {
        self.find(key).map(|slot| self.entries[slot].translation)
    }

    pub fn frame(&self, key: Key, access: Access) -> Option<Frame> {
        Some(&self.entries[self.find(key)?]).filter(|entry| entry.access >= Some(access))?.frame
    }

    /// The space of the entry that inserting this key would push out.
    pub fn rival(&self, key: Key) -> Option<Space> {
        let held = self.entries[self.slot_for(key.page)].key;
        (held != key && held != Key::NONE).then_some(held.space)
    }

    /// Keeps a translation. If the slot has the same physical page's frame, it keeps that too.
    pub fn insert(&mut self, key: Key, translation: Translation) {
        let (slot, place) = (self.slot_for(key.page), self.place_of(key.page));
        if std::mem::replace(&mut self.entries[slot].place, place as u32) != place as u32 {
            (self.places[place], self.hand) = (slot as Slot, (slot + 1) % self.entries.len());
        }
        self.hide(slot);
        if self.entries[slot].translation.base != translation.base {
            self.detach(slot);
        }
        (self.entries[slot].key, self.entries[slot].translation) = (key, translation);
    }

    /// Ends the translation of an address. The frame stays, since the next walk often leads to it again.
    pub fn remove_any_space(&mut self, address: u64) {
        let slot = self.slot_of(address);
        if (self.entries[slot].key.page ^ address) < PAGE_BYTES as u64 {
            self.hide(slot);
            self.entries[slot].key = Key::NONE;
        }
    }

    pub fn attach(&mut self, key: Key, frame: Frame, access: Access) {
        let Some(slot) = self.find(key) else { return };
        self.hide(slot);
        if self.entries[slot].frame.replace(frame).is_none() {
            self.link(slot);
        }
        let entry = &mut self.entries[slot];
        entry.access = Some(access);
        if access == Access::Write && !entry.is_listed {
            entry.is_listed = true;
            self.written.push(slot as Slot);
        }
    }

    pub fn forget(&mut self, page: PageNumber, keep: Option<Access>) {
        let mut slot = self.chains[self.chain_of(page.address())];
        while slot != END {
            let Entry { next, translation, .. } = self.entries[slot as usize];
            if translation.base == page.address() {
                self.restrict(slot as usize, keep);
            }
            slot = next;
        }
    }

    pub fn forget_writes(&mut self) {
        while let Some(slot) = self.written.pop() {
            self.entries[slot as usize].is_listed = false;
            self.restrict(slot as usize, Some(Access::Read));
        }
    }

    pub fn forget_frames(&mut self) {
        self.code.iter_mut().for_each(CodeWindow::clear);
        for chain in 0..self.chains.len() {
            while self.chains[chain] != END {
                self.detach(self.chains[chain] as usize);
            }
        }
    }

    fn restrict(&mut self, slot: usize, keep: Option<Access>) {
        if keep.is_none() {
            self.detach(slot);
        } else if self.entries[slot].access > keep {
            let entry = &mut self.entries[slot];
            entry.access = keep;
            let windows = (0..REACHES).filter(|window| entry.shown_in >> window & 1 != 0);
            windows.for_each(|window| self.data[window].protect(entry.key.page));
        }
    }

    fn link(&mut self, slot: usize) {
        let chain = self.chain_of(self.entries[slot].translation.base);
        let next = std::mem::replace(&mut self.chains[chain], slot as Slot);
        (self.entries[slot].previous, self.entries[slot].next) = (END, next);
        if next != END {
            self.entries[next as usize].previous = slot as Slot;
        }
    }

    /// Takes away an entry's frame, if it has one.
    fn detach(&mut self, slot: usize) {
        self.hide(slot);
        let entry = &mut self.entries[slot];
        if entry.frame.take().is_none() {
            return;
        }
        (entry.access, entry.code) = (None, None);
        let Entry { previous, next, translation, .. } = *entry;
        match previous {
            END => self.chains[self.chain_of(translation.base)] = next,
            _ => self.entries[previous as usize].next = next,
        }
        if next != END {
            self.entries[next as usize].previous = previous;
        }
    }
}

/// The windows. Whoever shows an entry has checked that the page is the user's, or not, as it must be.
impl Table {
    pub fn show_data(&mut self, key: Key, window: usize) {
        let Some(slot) = self.find(key) else { return };
        let entry = &mut self.entries[slot];
        let flags = entry.translation.flags;
        let passes = |purpose: Purpose| {
            entry.access >= Some(purpose.access()) && flags.allow(purpose) && flags.record(purpose)
        };
        if let Some(frame) = entry.frame.filter(|_| passes(Purpose::Load)) {
            self.data[window].show(
                key.page,
                frame,
                window < REACHES && passes(Purpose::Store),
                self.most_patches[window],
            );
            entry.shown_in |= 1 << window;
        }
    }

    /// Shows the code that an entry has, or is now given with its frame.
    pub fn show_code(&mut self, key: Key, is_user: bool, new: Option<Code>) -> Option<Code> {
        let entry = &mut self.entries[self.find(key)?];
        entry.code = entry.frame.and(new.or(entry.code));
        self.code[usize::from(is_user)].show(key.page, entry.code?);
        entry.shown_in |= 1 << (self.data.len() + usize::from(is_user));
        entry.code
    }

    pub fn clear_windows(&mut self) {
        self.code.iter_mut().for_each(CodeWindow::clear);
        if self.data.iter().any(Window::has_lost_count) {
            (0..self.len()).for_each(|slot| self.hide(slot));
        }
        self.data.iter_mut().for_each(Window::clear);
    }

    fn hide(&mut self, slot: usize) {
        let entry = &mut self.entries[slot];
        while entry.shown_in != 0 {
            let window = entry.shown_in.trailing_zeros() as usize;
            entry.shown_in &= entry.shown_in - 1;
            match window.checked_sub(self.data.len()) {
                None => self.data[window].hide(entry.key.page),
                Some(window) => self.code[window].hide(entry.key.page),
            }
        }
    }
}

const _: () = assert!(size_of::<Entry>() == 64);
