//! The arena: one mapping that holds everything that is translated, and so bounds it.
//!
//! Code grows from the bottom and pages' records from the top, so no host page has both: a processor takes a
//! write near code that it has run for self-modification. Nothing is freed until everything is.

use std::io;
use std::ptr;

use spanvm_units::PAGE_BYTES;

const CODE_ALIGNMENT: usize = 64;

/// There is no room left.
#[derive(Debug)]
pub(crate) struct Full;

pub(crate) struct Arena {
    start: usize,
    bytes: usize,
    /// The addresses between which it is free.
    bottom: usize,
    top: usize,
    /// Where the code that outlasts a [`Arena::clear`] ends.
    kept: usize,
}

impl Arena {
    /// Any two addresses in it are within a 32-bit displacement. It costs nothing until it is touched.
    pub fn new(bytes: usize) -> io::Result<Self> {
        let bytes = bytes.clamp(16 * PAGE_BYTES, 1 << 30).next_multiple_of(PAGE_BYTES);
        let protection = libc::PROT_READ | libc::PROT_WRITE | libc::PROT_EXEC;
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
        // SAFETY: the kernel chooses the address, so nothing of ours is replaced.
        let mapping = unsafe { libc::mmap(ptr::null_mut(), bytes, protection, flags, -1, 0) };
        if mapping == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        // The first and last of it stay in small pages, which is all that a small guest touches.
        const SMALL_BYTES: usize = 2 << 20;
        if let Some(middle) = bytes.checked_sub(2 * SMALL_BYTES) {
            // SAFETY: the range is within the mapping, and advice changes no content.
            unsafe { libc::madvise(mapping.byte_add(SMALL_BYTES), middle, libc::MADV_HUGEPAGE) };
        }
        let start = mapping.expose_provenance();
        Ok(Self { start, bytes, bottom: start, top: start + bytes, kept: start })
    }

    pub fn start(&self) -> usize {
        self.start
    }

    /// Where the next code will go.
    pub fn next_code(&self) -> usize {
        self.bottom
    }

    pub fn push_code(&mut self, code: &[u8]) -> Result<(), Full> {
        let end = (self.bottom + code.len()).next_multiple_of(CODE_ALIGNMENT);
        if end > self.top {
            return Err(Full);
        }
        // SAFETY: the range is in the mapping, and was free.
        unsafe { ptr::with_exposed_provenance_mut::<u8>(self.bottom).copy_from(code.as_ptr(), code.len()) };
        self.bottom = end;
        Ok(())
    }

    /// Room for a `T`, which is a whole number of pages.
    pub fn allocate<T>(&mut self) -> Result<*mut T, Full> {
        const { assert!(size_of::<T>().is_multiple_of(PAGE_BYTES)) };
        self.top = Some(self.top - size_of::<T>()).filter(|&top| top >= self.bottom).ok_or(Full)?;
        Ok(ptr::with_exposed_provenance_mut(self.top))
    }

    /// Keeps the code so far for ever.
    pub fn keep(&mut self) {
        self.kept = self.bottom;
    }

    pub fn clear(&mut self) {
        (self.bottom, self.top) = (self.kept, self.start + self.bytes);
    }
}

impl Drop for Arena {
    fn drop(&mut self) {
        // SAFETY: the mapping is ours, and its code runs only while its translator is borrowed.
        unsafe { libc::munmap(ptr::with_exposed_provenance_mut(self.start), self.bytes) };
    }
}
