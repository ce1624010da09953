//! Large tables that are read at random.

use bytemuck::Zeroable;
use spanvm_units::PAGE_BYTES;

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

/// A slice of `count` zeros, which takes the host's memory only where it is written.
pub fn sparse_table<T: Zeroable>(count: usize) -> Box<[T]> {
    let mut table = Box::<[T]>::new_uninit_slice(count);
    let (start, bytes) = (table.as_mut_ptr().cast::<u8>(), size_of_val(&*table));
    let head = bytes.min(start.align_offset(PAGE_BYTES));
    let whole = (bytes - head) / PAGE_BYTES * PAGE_BYTES;
    // SAFETY: the three ranges make up the allocation. The heap is private and anonymous memory, which reads as
    // zeros once it has been discarded, and zeros are a valid `T`.
    unsafe {
        let is_discarded = libc::madvise(start.add(head).cast(), whole, libc::MADV_DONTNEED) == 0;
        let zeroed = if is_discarded { whole } else { 0 };
        start.write_bytes(0, head);
        start.add(head + zeroed).write_bytes(0, bytes - head - zeroed);
        table.assume_init()
    }
}
