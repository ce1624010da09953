//! The software TLB: from a virtual page to a host frame in one comparison.
//!
//! An entry holds two things that end separately. The *translation* is the guest's, and ends with a fence.
//! The *frame* is on loan from the bus, and ends when the TLB is told to forget the physical page. So losing
//! a page to another node costs no page walk, and a fence costs no message.
//!
//! The table is direct-mapped. It starts small, since there may be thousands, and doubles when it thrashes.

mod spaces;
mod table;

use std::ops::Range;

use spanvm_memory::Frame;
use spanvm_units::{Access, PAGE_BYTES, PageNumber};

use crate::trap::Purpose;
use crate::walk::{Regime, Translation};
pub(crate) use spaces::Space;
use spaces::Spaces;
use table::{Key, Table};

const FIRST_ENTRIES: usize = 128;
const MOST_ENTRIES: usize = 16_384;
/// A fence over more pages than this drops the whole address space.
const MOST_PAGES_FENCED_SINGLY: u64 = 128;

/// One hart's cache of translations and frames. It may be replaced by an empty one between any two runs.
pub struct Tlb {
    table: Table,
    spaces: Spaces,
    /// How many useful translations have been pushed out since the table last grew.
    evictions: usize,
}

/// What a hart compares entries with, until its regime changes or the TLB is fenced.
#[derive(Clone, Copy)]
pub(crate) struct Probe {
    /// The low bits of a matching tag: the space, and whether user pages match.
    low_bits: u64,
    /// Makes a supervisor page's tag look like a user page's, when both kinds match.
    either: u64,
}

impl Probe {
    pub fn new(space: Space, regime: &Regime, purpose: Purpose) -> Self {
        let reaches_both = regime.satp.is_bare()
            || (!regime.is_user && regime.reaches_user_pages && purpose != Purpose::Fetch);
        let low_bits = Key::new(0, space).tag(regime.is_user || reaches_both);
        Self { low_bits, either: reaches_both.into() }
    }
}

impl Default for Tlb {
    fn default() -> Self {
        Self::new()
    }
}

impl Tlb {
    /// An empty TLB, of about 9 KiB. It can grow to about 1 MiB.
    pub fn new() -> Self {
        Self { table: Table::new(FIRST_ENTRIES), spaces: Spaces::new(), evictions: 0 }
    }

    /// Gives up all but `keep` of the access to a physical page, under every virtual address that it has.
    pub fn forget(&mut self, page: PageNumber, keep: Option<Access>) {
        self.table.forget(page, keep);
    }

    /// Gives up all but `keep` of the access to every page. Keeping reads costs only as much as was written.
    pub fn forget_all(&mut self, keep: Option<Access>) {
        match keep {
            None => self.table.forget_frames(),
            Some(Access::Read) => self.table.forget_writes(),
            Some(Access::Write) => {}
        }
    }

    /// Drops the translations of a range of virtual addresses, or of all, in one address space, or in all.
    ///
    /// A range whose end is not above its start has wrapped, and is taken to reach the top of the space.
    pub fn fence(&mut self, range: Option<Range<u64>>, asid: Option<u16>) {
        let Some(Range { start, end }) = range else {
            return self.spaces.retire(asid);
        };
        let last = if end > start { end - 1 } else { u64::MAX };
        let pages = start / PAGE_BYTES as u64..last / PAGE_BYTES as u64 + 1;
        if pages.end - pages.start > MOST_PAGES_FENCED_SINGLY {
            return self.spaces.retire(asid);
        }
        let addresses = pages.map(|page| page * PAGE_BYTES as u64);
        if addresses.clone().any(|address| self.spaces.may_be_in_superpage(address)) {
            // Retiring every space also empties the filter, which would otherwise fill up.
            return self.spaces.retire(None);
        }
        addresses.for_each(|address| self.table.remove_any_space(address));
    }

    /// The space in which a regime's translations are kept, until the next fence or change of regime.
    pub(crate) fn space(&mut self, regime: &Regime) -> Space {
        self.spaces.of(regime.satp).unwrap_or_else(|| {
            self.table = Table::new(self.table.len());
            self.spaces = Spaces::new();
            self.spaces.of(regime.satp).expect("no number is in use")
        })
    }

    /// The fast path: the frame, if it and the guest's permission are both at hand.
    #[inline(always)]
    pub(crate) fn hit(&self, probe: Probe, address: u64, purpose: Purpose) -> Option<Frame> {
        let (tag, frame) = self.table.tag_and_frame(address, purpose);
        frame.filter(|_| tag | probe.either == address & !(PAGE_BYTES as u64 - 1) | probe.low_bits)
    }

    pub(crate) fn translation(&self, space: Space, address: u64) -> Option<Translation> {
        self.table.translation(Key::new(address, space))
    }

    pub(crate) fn frame(&self, space: Space, address: u64, access: Access) -> Option<Frame> {
        self.table.frame(Key::new(address, space), access)
    }

    pub(crate) fn insert(&mut self, space: Space, address: u64, translation: Translation) {
        let key = Key::new(address, space);
        if self.table.rival(key).is_some_and(|rival| self.spaces.is_live(rival)) {
            self.note_eviction();
        }
        self.spaces.note_leaf(address, translation.level);
        self.table.insert(key, translation);
    }

    /// Keeps a frame with the address's translation, unless that has been pushed out.
    pub(crate) fn attach(&mut self, space: Space, address: u64, frame: Frame, access: Access) {
        self.table.attach(Key::new(address, space), frame, access);
    }

    fn note_eviction(&mut self) {
        let entries = self.table.len();
        if entries < MOST_ENTRIES {
            self.evictions += 1;
            if self.evictions > 2 * entries {
                (self.table, self.evictions) = (Table::new(2 * entries), 0);
            }
        }
    }
}
