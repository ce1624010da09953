//! A direct-mapped table from virtual pages to frames, laid out for translated code.
//!
//! A *row* is chosen by the low bits of a page's number. It has a tag for reading, a tag for writing, and an *addend*,
//! which turns the virtual address into the host's. An address is in a row if, less the tag, it is an offset
//! within a page. A tag that lets nothing pass is a page of another row, so all but the first are empty when zero.
//!
//! The three are in separate arrays. The host predicts that the tag matches, so an access waits only for its addend,
//! and the addends of a large heap fit the host's caches. Only the parts that have been filled take memory.

use std::fs;
use std::ptr::{self, NonNull};
use std::sync::LazyLock;

use spanvm_units::PAGE_BYTES;

use crate::Frame;

/// Rows for 64 GiB, in which two heaps seldom meet. They take 384 MiB of addresses.
const MOST_BITS: u8 = 24;
/// The same for a process that is charged for its addresses: 1 GiB, and 6 MiB.
const MOST_BITS_IF_CHARGED: u8 = 18;
/// So that a row's three words do not compete for one set of the host's cache.
const STAGGER_WORDS: usize = 168;
const ALIGNMENT: usize = 1 << 16;

/// The table.
pub struct Rows {
    mapping: *mut libc::c_void,
    addends: *mut u64,
    /// In words, from one array to the next.
    stride: usize,
    /// The number of the last row.
    last: usize,
}

// SAFETY: it owns its mapping, as a `Box` would.
unsafe impl Send for Rows {}
// SAFETY: as for `Send`.
unsafe impl Sync for Rows {}

impl Rows {
    /// The most bits that choose a row.
    pub fn most_bits() -> u8 {
        static BITS: LazyLock<u8> =
            LazyLock::new(|| if are_addresses_charged() { MOST_BITS_IF_CHARGED } else { MOST_BITS });
        *BITS
    }

    /// How many bytes after its addend a row's tag is.
    pub fn tag_offset(writes: bool) -> usize {
        (1 + usize::from(writes)) * stride() * size_of::<u64>()
    }

    /// Empty rows, which are chosen by so many bits.
    ///
    /// # Panics
    /// If the host has no addresses left.
    pub fn new(bits: u8) -> Self {
        assert!((1..=Self::most_bits()).contains(&bits));
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
        // SAFETY: the kernel chooses the address, so nothing of ours is replaced, and advice changes no content.
        let mapping = unsafe {
            let mapping =
                libc::mmap(ptr::null_mut(), mapped_bytes(), libc::PROT_READ | libc::PROT_WRITE, flags, -1, 0);
            assert!(mapping != libc::MAP_FAILED, "cannot map a TLB: {}", std::io::Error::last_os_error());
            libc::madvise(mapping, mapped_bytes(), libc::MADV_NOHUGEPAGE);
            libc::madvise(mapping, mapped_bytes(), libc::MADV_DONTDUMP);
            mapping
        };
        let start = mapping.map_addr(|start| start.next_multiple_of(ALIGNMENT) | usize::from(bits) << 8);
        let mut rows = Self { mapping, addends: start.cast(), stride: stride(), last: (1 << bits) - 1 };
        rows.hide(0);
        rows
    }

    /// The host address of the first addend. Its lowest byte is zero, and the next is the number of bits that choose
    /// a row, as the host's `bextr` wants it.
    pub fn address(&self) -> usize {
        self.addends.expose_provenance()
    }

    /// The only row that can have an address.
    #[inline(always)]
    pub fn index_of(&self, address: u64) -> usize {
        (address as usize / PAGE_BYTES) & self.last
    }

    /// The frame for so many bytes, if they are all in one page that is here.
    #[inline(always)]
    pub fn hit(&self, address: u64, bytes: usize, writes: bool) -> Option<Frame> {
        let [addend, read_tag, write_tag] = self.words(address);
        // SAFETY: the words are within the mapping.
        let (addend, tag) = unsafe { (*addend, if writes { *write_tag } else { *read_tag }) };
        if address.wrapping_sub(tag) > (PAGE_BYTES - bytes.clamp(1, PAGE_BYTES)) as u64 {
            return None;
        }
        let start = ptr::with_exposed_provenance_mut(tag.wrapping_add(addend) as usize);
        // SAFETY: a tag that an address of its own row passes was set by `show`, with this addend and a frame.
        Some(unsafe { Frame::at(NonNull::new_unchecked(start)) })
    }

    /// Puts an address's page in its row. Like [`Self::hide`] it only stores, so it does not wait for the host's memory.
    #[inline]
    pub fn show(&mut self, address: u64, frame: Frame, is_writable: bool) {
        let (page, [addend, read_tag, write_tag]) = (address & !(PAGE_BYTES as u64 - 1), self.words(address));
        // SAFETY: the words are within the mapping.
        unsafe {
            *addend = (frame.as_ptr().expose_provenance() as u64).wrapping_sub(page);
            (*read_tag, *write_tag) = (page, if is_writable { page } else { self.never(address) });
        }
    }

    /// Empties an address's row.
    #[inline]
    pub fn hide(&mut self, address: u64) {
        let [_, read_tag, write_tag] = self.words(address);
        // SAFETY: the words are within the mapping.
        unsafe { (*read_tag, *write_tag) = (self.never(address), self.never(address)) };
    }

    /// Lets an address's row be only read.
    #[inline]
    pub fn protect(&mut self, address: u64) {
        let [.., write_tag] = self.words(address);
        // SAFETY: the word is within the mapping.
        unsafe { *write_tag = self.never(address) };
    }

    #[inline(always)]
    fn words(&self, address: u64) -> [*mut u64; 3] {
        [0, 1, 2].map(|array| self.addends.wrapping_add(array * self.stride + self.index_of(address)))
    }

    fn never(&self, address: u64) -> u64 {
        if self.index_of(address) == 0 { PAGE_BYTES as u64 } else { 0 }
    }
}

impl Drop for Rows {
    fn drop(&mut self) {
        // SAFETY: the mapping is ours.
        unsafe { libc::munmap(self.mapping, mapped_bytes()) };
    }
}

fn stride() -> usize {
    (1 << Rows::most_bits()) + STAGGER_WORDS
}

fn mapped_bytes() -> usize {
    3 * stride() * size_of::<u64>() + 2 * ALIGNMENT
}

/// Whether a limit counts memory that is mapped and never touched.
fn are_addresses_charged() -> bool {
    let is_limited = |resource| {
        let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
        // SAFETY: it fills in a local.
        unsafe { libc::getrlimit(resource, &raw mut limit) };
        limit.rlim_cur != libc::RLIM_INFINITY
    };
    let is_strict = fs::read_to_string("/proc/sys/vm/overcommit_memory").is_ok_and(|mode| mode.trim() == "2");
    is_strict || is_limited(libc::RLIMIT_AS) || is_limited(libc::RLIMIT_DATA)
}
