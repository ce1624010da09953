//! Large tables that are read at random, in the host's huge pages.

use crate::region::HUGE_PAGE_BYTES;

/// A slice of `count` items. As much of it as can be is in huge pages, so a lookup does not miss the host's TLB.
pub fn huge_table<T>(count: usize, item: impl FnMut(usize) -> T) -> Box<[T]> {
    let mut table = Vec::<T>::with_capacity(count);
    let start = table.as_mut_ptr().cast::<libc::c_void>();
    let skipped = start.addr().next_multiple_of(HUGE_PAGE_BYTES) - start.addr();
    let bytes = (count * size_of::<T>()).saturating_sub(skipped) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    if bytes > 0 {
        // SAFETY: the range is within the allocation, and advice changes no content.
        unsafe { libc::madvise(start.byte_add(skipped), bytes, libc::MADV_HUGEPAGE) };
    }
    table.extend((0..count).map(item));
    table.into()
}
