//! The page walk for Sv39 and Sv48 (privileged specification, section 10.3.2).
//!
//! Page tables are guest memory like any other: they may be junk, may be missing, and may change under the
//! walk. The accessed and dirty bits are set by a compare-and-swap on the entry that was checked.

use spanvm_memory::Frame;
use spanvm_units::{Access, PAGE_BYTES};

use crate::mmu::{Mmu, Obstacle};
use crate::trap::{Exception, Purpose};

const PAGE_BITS: u32 = PAGE_BYTES.trailing_zeros();
const INDEX_BITS: u32 = 9;
const PAGE_NUMBER_MASK: u64 = (1 << 44) - 1;

const VALID: u8 = 1;
const READ: u8 = 1 << 1;
const WRITE: u8 = 1 << 2;
const EXECUTE: u8 = 1 << 3;
const USER: u8 = 1 << 4;
const ACCESSED: u8 = 1 << 6;
const DIRTY: u8 = 1 << 7;
/// For each [`Purpose`].
const PERMISSIONS: [u8; 3] = [EXECUTE, READ, WRITE];

/// A value of `satp`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Satp(pub u64);

impl Satp {
    pub(crate) fn is_supported(self) -> bool {
        self.is_bare() || matches!(self.0 >> 60, 8 | 9)
    }

    pub(crate) fn is_bare(self) -> bool {
        self.0 >> 60 == 0
    }

    /// The number of its address space.
    pub fn asid(self) -> u16 {
        (self.0 >> 44) as u16
    }

    pub(crate) fn is_canonical(self, address: u64) -> bool {
        matches!(address as i64 >> (span_bits(self.levels()) - 1), 0 | -1)
    }

    fn levels(self) -> u32 {
        if self.0 >> 60 == 8 { 3 } else { 4 }
    }

    fn root(self) -> u64 {
        (self.0 & PAGE_NUMBER_MASK) << PAGE_BITS
    }
}

/// Everything in a hart's state that translation depends on.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Regime {
    pub satp: Satp,
    pub is_user: bool,
    /// `sstatus.SUM`.
    pub reaches_user_pages: bool,
    /// `sstatus.MXR`.
    pub reads_executable_pages: bool,
}

impl Regime {
    pub fn permits(&self, flags: Flags, purpose: Purpose) -> bool {
        let is_reachable = self.satp.is_bare()
            || flags.is_user() == self.is_user
            || (flags.is_user() && self.reaches_user_pages && purpose != Purpose::Fetch);
        let is_read_as_code = purpose == Purpose::Load && self.reads_executable_pages && flags.any(EXECUTE);
        is_reachable && (flags.allow(purpose) || is_read_as_code)
    }

    /// Some flags, and what they must be for a load or a store to be permitted and recorded already.
    pub fn check(&self, purpose: Purpose) -> [Flags; 2] {
        let needed = Flags(PERMISSIONS[purpose as usize]).after(purpose).0;
        match (self.is_user, self.reaches_user_pages) {
            _ if self.satp.is_bare() => [needed, needed],
            (true, _) => [needed | USER, needed | USER],
            (false, true) => [needed, needed],
            (false, false) => [needed | USER, needed],
        }
        .map(Flags)
    }
}

/// The low byte of a page-table entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Flags(pub u8);

impl Flags {
    fn any(self, bits: u8) -> bool {
        self.0 & bits != 0
    }

    pub fn is_user(self) -> bool {
        self.any(USER)
    }

    /// Whether the entry has the permission bit for this purpose.
    pub fn allow(self, purpose: Purpose) -> bool {
        self.any(PERMISSIONS[purpose as usize])
    }

    /// Whether the entry already records a use for this purpose.
    pub fn record(self, purpose: Purpose) -> bool {
        self.after(purpose).0 == self.0
    }

    fn after(self, purpose: Purpose) -> Self {
        Self(self.0 | ACCESSED | if purpose == Purpose::Store { DIRTY } else { 0 })
    }
}

/// Where one 4 KiB page leads, even if it is part of a superpage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Translation {
    /// The guest-physical address of the page's first byte.
    pub base: u64,
    pub flags: Flags,
    /// The level of the leaf: 0 unless it maps a superpage.
    pub level: u8,
}

impl Translation {
    pub fn identity(address: u64) -> Self {
        let flags = Flags(VALID | READ | WRITE | EXECUTE | ACCESSED | DIRTY);
        Self { base: address >> PAGE_BITS << PAGE_BITS, flags, level: 0 }
    }
}

/// The logarithm of the size of what an entry at this level maps.
pub(crate) const fn span_bits(level: u32) -> u32 {
    PAGE_BITS + INDEX_BITS * level
}

/// A page-table entry, and the guest-physical address where it was read.
#[derive(Clone, Copy)]
struct Entry {
    bits: u64,
    address: u64,
}

impl Entry {
    fn flags(self) -> Flags {
        Flags(self.bits as u8)
    }

    fn target(self) -> u64 {
        (self.bits >> 10 & PAGE_NUMBER_MASK) << PAGE_BITS
    }

    fn is_leaf(self) -> bool {
        self.flags().any(READ | EXECUTE)
    }

    /// Where an address leads, if this is a leaf at that level and is aligned.
    fn translation(self, address: u64, level: u32) -> Option<Translation> {
        let inside_leaf = (1 << span_bits(level)) - 1;
        let base = self.target() | (address & inside_leaf) >> PAGE_BITS << PAGE_BITS;
        let translation = Translation { base, flags: self.flags(), level: level as u8 };
        (self.target() & inside_leaf == 0).then_some(translation)
    }

    fn is_valid(self) -> bool {
        let flags = self.flags();
        let is_reserved = self.bits >> 54 != 0
            || (flags.any(WRITE) && !flags.any(READ))
            || (!self.is_leaf() && flags.any(USER | ACCESSED | DIRTY));
        flags.any(VALID) && !is_reserved
    }
}

/// The page table in which a walk has ended. It is good until the TLB next forgets a page.
#[derive(Clone, Copy)]
pub(crate) struct LastTable {
    frame: Frame,
    level: u32,
}

impl LastTable {
    /// Where another of its addresses leads, if that has a leaf here that has been accessed. A hart may keep those unasked.
    pub fn translation(self, address: u64) -> Option<Translation> {
        let entry = Entry { bits: self.frame.load::<8>(entry_offset(address, self.level)), address: 0 };
        let is_used = entry.is_valid() && entry.is_leaf() && entry.flags().any(ACCESSED);
        entry.translation(address, self.level).filter(|_| is_used)
    }
}

/// Where in a page table at some level an address's entry is.
fn entry_offset(address: u64, level: u32) -> usize {
    8 * (address >> span_bits(level) & ((1 << INDEX_BITS) - 1)) as usize
}

impl Mmu<'_> {
    /// Translates an address through the page tables, and records the use in its leaf.
    pub(crate) fn walk(
        &mut self,
        address: u64,
        purpose: Purpose,
    ) -> Result<(Translation, LastTable), Obstacle> {
        let (leaf, table) = self.find_leaf(address, purpose)?;
        let permitted =
            leaf.translation(address, table.level).filter(|it| self.regime.permits(it.flags, purpose));
        let mut translation = permitted.ok_or(Exception::PageFault(purpose, address))?;
        if !translation.flags.record(purpose) {
            translation.flags = self.record(leaf, address, purpose)?;
        }
        Ok((translation, table))
    }

    /// Records a use in a leaf, and returns its flags. A runahead leaves it as it is, so the real hart will walk again.
    fn record(&mut self, leaf: Entry, address: u64, purpose: Purpose) -> Result<Flags, Obstacle> {
        if self.tlb.is_speculating() {
            // The windows for code would show the page to the real hart too.
            return if purpose == Purpose::Fetch { Err(Obstacle::DeadEnd) } else { Ok(leaf.flags()) };
        }
        let (flags, outside_ram) = (leaf.flags().after(purpose), Exception::AccessFault(purpose, address));
        let (table, offset) = self.page_table(leaf.address, Access::Write)?.ok_or(outside_ram)?;
        let held = table.compare_and_swap::<8>(offset, leaf.bits, leaf.bits | u64::from(flags.0));
        if held == leaf.bits { Ok(flags) } else { Err(Obstacle::Raced) }
    }

    fn find_leaf(&mut self, address: u64, purpose: Purpose) -> Result<(Entry, LastTable), Obstacle> {
        let page_fault = Err(Exception::PageFault(purpose, address).into());
        let levels = self.regime.satp.levels();
        if !self.regime.satp.is_canonical(address) {
            return page_fault;
        }
        let mut table = self.regime.satp.root();
        for level in (0..levels).rev() {
            let at = table + entry_offset(address, level) as u64;
            let outside_ram = Exception::AccessFault(purpose, address);
            let (frame, offset) = self.page_table(at, Access::Read)?.ok_or(outside_ram)?;
            let entry = Entry { bits: frame.load::<8>(offset), address: at };
            if !entry.is_valid() {
                break;
            }
            if entry.is_leaf() {
                return Ok((entry, LastTable { frame, level }));
            }
            table = entry.target();
        }
        page_fault
    }
}
