//! What `guest/threads.c` finds in its memory when it starts. That file describes the layout.

use spanvm_board::boot::Segment;
use spanvm_units::{PAGE_BYTES, PageNumber};

use crate::Work;

/// So many pages come before the shared ones and the stacks.
pub(crate) const FIXED_PAGES: u32 = 12;
const PROGRAM: u32 = 2;
const TABLES: u32 = 5;

/// The bits of a page-table entry.
const POINTER: u64 = 0x01;
const FOR_KERNEL: u64 = 0xcf;
const FOR_PROGRAM: u64 = 0xdf;

/// The image for a kind of work, if that has threads.
pub(crate) fn image(work: Work) -> Option<&'static [u8]> {
    match work {
        Work::Threads => Some(include_bytes!(concat!(env!("OUT_DIR"), "/threads.bin"))),
        Work::CallingThreads => Some(include_bytes!(concat!(env!("OUT_DIR"), "/calling.bin"))),
        Work::TrappingThreads => Some(include_bytes!(concat!(env!("OUT_DIR"), "/trapping.bin"))),
        _ => None,
    }
}

pub(crate) fn kernel(image: &[u8]) -> &[u8] {
    &image[..PAGE_BYTES]
}

/// The program's code, and Sv39 tables that show RAM to the kernel where it is, and to the program 1 GiB lower.
pub(crate) fn program(image: &[u8], ram_pages: u32) -> impl Iterator<Item = Segment> {
    let entry = |page, bits| PageNumber(page).address() >> 2 | bits;
    let tables = [
        vec![0, entry(TABLES + 1, POINTER), entry(0, FOR_KERNEL)],
        vec![entry(TABLES + 2, POINTER)],
        (0..ram_pages).map(|page| entry(page, FOR_PROGRAM)).collect(),
    ];
    let tables = tables.map(|entries| entries.into_iter().flat_map(u64::to_le_bytes).collect());
    let code = image.chunks(PAGE_BYTES).skip(PROGRAM as usize).map(Vec::from);
    let pages = (PROGRAM..).zip(code).chain((TABLES..).zip(tables));
    pages.map(|(page, bytes)| Segment { address: PageNumber(page).address(), bytes })
}
