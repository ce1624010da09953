//! The record of a translated page: its bytes, and where the code for each of its addresses starts.
//!
//! The bytes never change. An entry changes once, after its code is written, so harts read it unlocked.

use std::num::NonZeroU64;
use std::ptr;
use std::sync::atomic::{AtomicI32, Ordering};

use spanvm_cpu::assist::Code;
use spanvm_memory::PageBytes;
use spanvm_units::PAGE_BYTES;

use crate::arena::{Arena, Full};

#[repr(C)]
pub(crate) struct Page {
    /// For each even offset, its code's address less the record's. Translated code reads these too.
    entries: [AtomicI32; PAGE_BYTES / 2],
    pub source: PageBytes,
}

impl Page {
    /// Where in a record its bytes are.
    pub const SOURCE: i32 = std::mem::offset_of!(Self, source) as i32;

    /// A page whose every entry leads to `untranslated`.
    pub fn create(arena: &mut Arena, source: &PageBytes, untranslated: usize) -> Result<Code, Full> {
        let page = arena.allocate::<Self>()?;
        let entry = untranslated.wrapping_sub(page.addr()) as i32;
        // SAFETY: the arena has just set the room aside.
        unsafe { page.write(Self { entries: [entry; _].map(AtomicI32::new), source: *source }) };
        Ok(Code(NonZeroU64::new(page.addr() as u64).expect("nothing is mapped at zero")))
    }

    /// # Safety
    /// The address must be a record's, and its arena must not be cleared or dropped during `'a`.
    pub unsafe fn at<'a>(address: usize) -> &'a Self {
        // SAFETY: the caller's promise.
        unsafe { &*ptr::with_exposed_provenance(address) }
    }

    pub fn address(&self) -> usize {
        ptr::from_ref(self).addr()
    }

    pub fn entry(&self, offset: usize) -> usize {
        self.address().wrapping_add_signed(self.entries[offset / 2].load(Ordering::Acquire) as isize)
    }

    pub fn set_entry(&self, offset: usize, code: usize) {
        self.entries[offset / 2].store(code.wrapping_sub(self.address()) as i32, Ordering::Release);
    }
}
