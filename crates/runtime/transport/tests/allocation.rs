//! The path that a page fault takes through the transport does not allocate.

#![allow(unsafe_code)]

mod common;

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use common::{DEADLINE, transport};
use spanvm_transport::{Keys, Transport};
use spanvm_units::Lane;

thread_local!(static ALLOCATIONS: Cell<u64> = const { Cell::new(0) });

struct Counting;

// SAFETY: every call goes on to the system's allocator unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATIONS.set(ALLOCATIONS.get() + 1);
        // SAFETY: the caller keeps the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the caller keeps the same contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn pass(from: &Transport, to: &Transport, frame: &[u8]) {
    from.send(to.me(), Lane::Pages, frame);
    from.flush();
    while !to.poll(Some(DEADLINE), |_, _, _| Ok(())) {}
}

#[test]
fn request_and_page_cross_without_allocating() {
    let keys = Keys::generate();
    let (a, b) = (transport(1, &keys), transport(2, &keys));
    a.add_peer(b.me(), b.local_address());
    let count_allocations = || {
        let before = ALLOCATIONS.get();
        for _ in 0..1000 {
            pass(&a, &b, &[1; 64]);
            pass(&b, &a, &[2; 4096]);
        }
        ALLOCATIONS.get() - before
    };
    assert!(count_allocations() > 0, "the buffers grow at first");
    // A probe, or a trim by the connection manager, can make a buffer grow in any one round.
    assert!((0..20).any(|_| count_allocations() == 0), "every round allocates");
}
