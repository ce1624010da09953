//! An allocator that keeps a few large blocks for their next use.
//!
//! Each large block is [mapped by itself](crate::return_large_blocks), and a fresh page costs several times as much as copying it. Data
//! on its way in or out passes through many such blocks. So a bounded amount of them is kept, in one list for all threads.

use std::alloc::{GlobalAlloc, Layout, System};
use std::ptr;
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::heap::LARGE_BYTES;

const LARGEST_BYTES: usize = 16 << 20;
/// A block is a little longer than was asked for, so that it fits more requests.
const SIZES_PER_DOUBLING: usize = 4;
const ALIGN: usize = 16;
const MOST_BLOCKS: usize = 64;

/// This lock never allocates.
static SPARES: Mutex<Spares> =
    Mutex::new(Spares { blocks: [Block::NONE; _], count: 0, bytes: 0, most_bytes: 0 });

/// The system's allocator, with the [spare blocks](keep_spare_blocks) in front of it.
pub struct SpareBlocks;

struct Spares {
    /// The first `count` are free, and the oldest is first.
    blocks: [Block; MOST_BLOCKS],
    count: usize,
    bytes: usize,
    most_bytes: usize,
}

#[derive(Clone, Copy)]
struct Block {
    start: *mut u8,
    layout: Layout,
}

// SAFETY: a free block belongs to no thread.
unsafe impl Send for Block {}

/// From now on, [`SpareBlocks`] keeps up to so many bytes.
pub fn keep_spare_blocks(most_bytes: usize) {
    spares().most_bytes = most_bytes;
}

/// Gives them all back to the host.
pub(crate) fn free_all() {
    drop(free_oldest_while(|_| true));
}

fn spares() -> MutexGuard<'static, Spares> {
    SPARES.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Returns with the lock held. No block is freed under it.
fn free_oldest_while(is_crowded: impl Fn(&Spares) -> bool) -> MutexGuard<'static, Spares> {
    loop {
        let mut spares = spares();
        if spares.count == 0 || !is_crowded(&spares) {
            return spares;
        }
        let Block { start, layout } = spares.remove(0);
        drop(spares);
        // SAFETY: the system gave this block for this layout, and it has left the list.
        unsafe { System.dealloc(start, layout) };
    }
}

/// What the system is asked for in a layout's place, if such blocks are kept.
#[inline]
fn rounded(layout: Layout) -> Option<Layout> {
    let size = Some(layout.size())
        .filter(|it| (LARGE_BYTES..=LARGEST_BYTES).contains(it) && layout.align() <= ALIGN)?;
    Layout::from_size_align(size.next_multiple_of(size.next_power_of_two() / 2 / SIZES_PER_DOUBLING), ALIGN)
        .ok()
}

fn take(layout: Layout) -> Option<*mut u8> {
    let mut spares = spares();
    let newest = spares.blocks[..spares.count].iter().rposition(|it| it.layout == layout)?;
    Some(spares.remove(newest).start)
}

/// Says whether the block was kept.
fn keep(block: Block) -> bool {
    let size = block.layout.size();
    if size > spares().most_bytes / 2 {
        return false;
    }
    let spares = &mut *free_oldest_while(|it| it.count == MOST_BLOCKS || it.bytes + size > it.most_bytes);
    spares.blocks[spares.count] = block;
    (spares.count, spares.bytes) = (spares.count + 1, spares.bytes + size);
    true
}

impl Block {
    const NONE: Self = Self { start: ptr::null_mut(), layout: Layout::new::<()>() };
}

impl Spares {
    fn remove(&mut self, index: usize) -> Block {
        let block = self.blocks[index];
        self.blocks.copy_within(index + 1..self.count, index);
        (self.count, self.bytes) = (self.count - 1, self.bytes - block.layout.size());
        block
    }
}

// SAFETY: every block is the system's, for a layout that is a function of the caller's and at least as large and as aligned.
// A block is in the list only between its `dealloc` and its next `alloc`.
unsafe impl GlobalAlloc for SpareBlocks {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let large = rounded(layout);
        // SAFETY: the size is not zero, as the caller's is not.
        large.and_then(take).unwrap_or_else(|| unsafe { System.alloc(large.unwrap_or(layout)) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let large = rounded(layout);
        // SAFETY: as above, and a spare block has room for the caller's size.
        unsafe {
            let spare = large.and_then(take).inspect(|start| start.write_bytes(0, layout.size()));
            spare.unwrap_or_else(|| System.alloc_zeroed(large.unwrap_or(layout)))
        }
    }

    #[inline]
    unsafe fn dealloc(&self, start: *mut u8, layout: Layout) {
        let large = rounded(layout);
        if !large.is_some_and(|layout| keep(Block { start, layout })) {
            // SAFETY: this is the layout that the system was asked for.
            unsafe { System.dealloc(start, large.unwrap_or(layout)) };
        }
    }

    #[inline]
    unsafe fn realloc(&self, start: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller vouches for the new layout. The new block is another than the caller's, and both hold what is copied.
        unsafe {
            let (old, new) =
                (rounded(layout), rounded(Layout::from_size_align_unchecked(size, layout.align())));
            if old.is_some() && old == new {
                return start;
            } else if old.or(new).is_none() {
                return System.realloc(start, layout, size);
            }
            let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(start, layout.size().min(size));
                self.dealloc(start, layout);
            }
            moved
        }
    }
}
