//! Keeping the heap, which is outside the pool, no larger than what is in it.
//!
//! glibc has an arena for each thread, and each time that a large block is freed it learns to keep blocks of that
//! size there. Any worker may grow a TLB or take a disk write, so every arena would come to keep the most that its
//! worker ever had.

/// A block of this size is mapped by itself. No miss needs one.
pub(crate) const LARGE_BYTES: usize = 256 << 10;
/// What an arena may keep free at its end, so that an ordinary epoch does not shrink it and grow it again.
const KEPT_BYTES: i32 = 2 << 20;

/// From now on, this process gives a large block back to the host as soon as it is freed.
pub fn return_large_blocks() {
    // SAFETY: these only change when the allocator asks the host for memory, and when it gives it back.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, LARGE_BYTES as i32);
        libc::mallopt(libc::M_TRIM_THRESHOLD, KEPT_BYTES);
    }
}

/// Gives the host every whole page that is free in the heap. What one worker's arena keeps is of no use to another's.
pub fn return_free_pages() {
    crate::spare_blocks::free_all();
    // SAFETY: this touches only memory that is free, under the allocator's own locks.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}
