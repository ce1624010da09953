//! A frame: 4 KiB of host memory that several vCPUs may use at once.
//!
//! Frames are never unmapped, so a stale handle can give a wrong value but never touches anything except
//! guest memory. Who may use a frame, and when, is the business of coherence.
//!
//! Each of a vCPU's accesses is one x86-64 instruction, which the compiler may not move, merge or split. So
//! the guest gets the host's memory model, x86-TSO, mixed sizes included.

use std::arch::asm;
use std::ptr::NonNull;

use spanvm_units::{LINE_BYTES, PAGE_BYTES};

use crate::{LineBytes, LineWords, PageBytes};

/// A handle to one page of host memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[repr(transparent)]
pub struct Frame(NonNull<u8>);

// SAFETY: the memory lives for ever, and no Rust reference to it is ever made.
unsafe impl Send for Frame {}
// SAFETY: as for `Send`.
unsafe impl Sync for Frame {}
// SAFETY: it is a transparent `NonNull`, whose `None` is zero.
unsafe impl bytemuck::ZeroableInOption for Frame {}

impl Frame {
    /// A zeroed frame of its own, outside any pool, that is never freed. For tests and tools.
    pub fn leak() -> Self {
        #[repr(align(4096))]
        struct Aligned(#[expect(dead_code)] [u8; PAGE_BYTES]);
        Self(NonNull::from(Box::leak(Box::new(Aligned([0; PAGE_BYTES])))).cast())
    }

    /// # Safety
    /// `start` must begin a page of memory that is never unmapped, and that no Rust reference points to.
    pub(crate) unsafe fn at(start: NonNull<u8>) -> Self {
        Self(start)
    }

    /// The frame's first byte, which is page-aligned and valid for [`PAGE_BYTES`] for ever.
    pub fn as_ptr(self) -> *mut u8 {
        self.0.as_ptr()
    }

    /// Loads `BYTES` (1, 2, 4 or 8) bytes, zero-extended. This is atomic unless it crosses a cache line.
    #[inline(always)]
    pub fn load<const BYTES: usize>(self, offset: usize) -> u64 {
        let at = self.word::<BYTES>(offset);
        let value;
        macro_rules! load {
            ($text:literal) => {
                asm!($text, out(reg) value, in(reg) at, options(nostack, preserves_flags, readonly))
            };
        }
        // SAFETY: `word` checked that the bytes are inside the frame.
        unsafe {
            match BYTES {
                1 => load!("movzx {:e}, byte ptr [{}]"),
                2 => load!("movzx {:e}, word ptr [{}]"),
                4 => load!("mov {:e}, [{}]"),
                _ => load!("mov {}, [{}]"),
            }
        }
        value
    }

    /// Stores the low `BYTES` (1, 2, 4 or 8) bytes of `value`. This is atomic unless it crosses a cache line.
    #[inline(always)]
    pub fn store<const BYTES: usize>(self, offset: usize, value: u64) {
        let at = self.word::<BYTES>(offset);
        macro_rules! store {
            ($text:literal) => {
                asm!($text, in(reg) at, in(reg) value, options(nostack, preserves_flags))
            };
        }
        // SAFETY: `word` checked that the bytes are inside the frame.
        unsafe {
            match BYTES {
                1 => store!("mov [{}], {:l}"),
                2 => store!("mov [{}], {:x}"),
                4 => store!("mov [{}], {:e}"),
                _ => store!("mov [{}], {}"),
            }
        }
    }

    /// Stores `new` in `BYTES` (4 or 8) bytes of one line if they hold `expected`, atomically and as a
    /// full fence. Returns what they held, zero-extended. Only the low `BYTES` bytes of the arguments count.
    #[inline]
    pub fn compare_and_swap<const BYTES: usize>(self, offset: usize, expected: u64, new: u64) -> u64 {
        const { assert!(BYTES >= 4) };
        assert!(offset % LINE_BYTES <= LINE_BYTES - BYTES, "a split lock would stall the whole host");
        let at = self.word::<BYTES>(offset);
        let mut held = if BYTES == 4 { u64::from(expected as u32) } else { expected };
        macro_rules! exchange {
            ($text:literal) => {
                asm!($text, in(reg) at, in(reg) new, inout("rax") held, options(nostack))
            };
        }
        // SAFETY: `word` checked that the bytes are inside the frame.
        unsafe {
            match BYTES {
                4 => exchange!("lock cmpxchg [{}], {:e}"),
                _ => exchange!("lock cmpxchg [{}], {}"),
            }
        }
        held
    }

    /// The same for an aligned pair of words, of which the lower comes first.
    pub fn compare_and_swap_pair(self, offset: usize, expected: [u64; 2], new: [u64; 2]) -> [u64; 2] {
        assert!(offset.is_multiple_of(16));
        let (at, [mut low, mut high]) = (self.word::<8>(offset), expected);
        // SAFETY: the pair is aligned, and so inside the frame. The compiler's own `rbx` is put back.
        unsafe {
            asm!(
                "xchg rsi, rbx", "lock cmpxchg16b [rdi]", "mov rbx, rsi",
                in("rdi") at, inout("rsi") new[0] => _, in("rcx") new[1], inout("rax") low, inout("rdx") high,
                options(nostack),
            );
        }
        [low, high]
    }

    #[inline(always)]
    fn word<const BYTES: usize>(self, offset: usize) -> *mut u8 {
        const { assert!(matches!(BYTES, 1 | 2 | 4 | 8)) };
        assert!(offset <= PAGE_BYTES - BYTES);
        self.as_ptr().wrapping_add(offset)
    }

    /// Copies bytes out, as DMA does: in no particular order, and not atomically.
    #[inline]
    pub fn read(self, offset: usize, into: &mut [u8]) {
        assert!(offset <= PAGE_BYTES && into.len() <= PAGE_BYTES - offset);
        // SAFETY: the range is inside the frame, which no slice can overlap.
        unsafe { self.as_ptr().add(offset).copy_to_nonoverlapping(into.as_mut_ptr(), into.len()) }
    }

    /// Copies bytes in, as DMA does: in no particular order, and not atomically.
    #[inline]
    pub fn write(self, offset: usize, from: &[u8]) {
        assert!(offset <= PAGE_BYTES && from.len() <= PAGE_BYTES - offset);
        // SAFETY: the range is inside the frame, which no slice can overlap.
        unsafe { self.as_ptr().add(offset).copy_from_nonoverlapping(from.as_ptr(), from.len()) }
    }

    /// The frame's content.
    pub fn to_bytes(self) -> PageBytes {
        // SAFETY: the frame is a page of initialised bytes.
        unsafe { self.as_ptr().cast::<PageBytes>().read() }
    }

    /// Whether the frame holds only zeros.
    pub fn is_blank(self) -> bool {
        // A copy has all of its misses in flight at once, and a loop that may end at any word has not.
        self.load::<8>(0) == 0 && self.to_bytes() == [0; PAGE_BYTES]
    }

    /// The line that a frame which nothing is writing has in all of its lines, if it has.
    pub fn repeated_line(self) -> Option<LineWords> {
        let (start, rest_bytes) = (self.as_ptr(), PAGE_BYTES - LINE_BYTES);
        // SAFETY: both ranges are inside the frame, which is a page of initialised bytes.
        unsafe {
            let repeats = libc::memcmp(start.cast(), start.add(LINE_BYTES).cast(), rest_bytes) == 0;
            repeats.then(|| start.cast::<LineWords>().read())
        }
    }

    /// Gives every line of the frame the same content, as [`Frame::write`] does.
    pub fn fill(self, line: LineWords) {
        for offset in (0..PAGE_BYTES).step_by(LINE_BYTES) {
            self.write(offset, bytemuck::bytes_of(&line));
        }
    }

    /// Gives the frame the content of another.
    pub fn copy_from(self, other: Self) {
        // SAFETY: both are whole pages.
        unsafe { self.as_ptr().copy_from(other.as_ptr(), PAGE_BYTES) }
    }

    /// Clears the frame.
    pub fn zero(self) {
        self.write(0, &[0; PAGE_BYTES]);
    }
}

/// A handle to one line's worth of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LineFrame(NonNull<u8>);

// SAFETY: as for a `Frame`.
unsafe impl Send for LineFrame {}
// SAFETY: as for a `Frame`.
unsafe impl Sync for LineFrame {}

impl LineFrame {
    /// The part of a frame that has the byte at an offset.
    #[inline]
    pub fn containing(frame: Frame, offset: usize) -> Self {
        assert!(offset < PAGE_BYTES);
        // SAFETY: it is inside the frame.
        Self(unsafe { frame.0.add(offset / LINE_BYTES * LINE_BYTES) })
    }

    /// The frame that it is part of.
    #[inline]
    pub fn frame(self) -> Frame {
        // SAFETY: a frame is aligned to a page.
        Frame(unsafe { self.0.sub(self.offset()) })
    }

    /// Where in that frame it starts.
    #[inline]
    pub fn offset(self) -> usize {
        self.0.addr().get() % PAGE_BYTES
    }

    /// The host address of its first byte.
    #[inline]
    pub fn address(self) -> usize {
        self.0.as_ptr().expose_provenance()
    }

    /// Copies its content out, as [`Frame::read`] does.
    #[inline]
    pub fn to_bytes(self) -> LineBytes {
        let mut bytes = [0; LINE_BYTES];
        self.frame().read(self.offset(), &mut bytes);
        bytes
    }

    /// Copies content in, as [`Frame::write`] does.
    #[inline]
    pub fn write(self, bytes: &LineBytes) {
        self.frame().write(self.offset(), bytes);
    }
}

/// Says that this core will soon use the bytes at a host address. Many such hints in a row overlap their misses.
#[inline]
pub fn prefetch(address: usize) {
    // SAFETY: a prefetch is only a hint, and never faults.
    unsafe { asm!("prefetchw [{}]", in(reg) address, options(nostack, readonly, preserves_flags)) }
}

/// The same for all of a table that it is about to use at random. In order, its lines come many times as fast.
pub fn prefetch_all<T>(table: &[T]) {
    (0..size_of_val(table)).step_by(LINE_BYTES).for_each(|offset| prefetch(table.as_ptr().addr() + offset));
}
