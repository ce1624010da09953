//! The arena: one range of addresses that holds everything that is translated, and so bounds it.
//!
//! Code grows from the bottom and pages' records from the top. Nothing is freed until everything is.
//!
//! No address is ever both writable and executable. Records hold the guest's own bytes, so they are never executable.
//! Code is never writable where it runs. It is written through a [`Window`], a second mapping of its newest pages,
//! because other harts are running in those pages and their protection cannot change.

use std::ffi::c_void;
use std::io;
use std::ops::Range;
use std::ptr;

use libc::{MAP_ANONYMOUS, MAP_FIXED, MAP_NORESERVE, MAP_PRIVATE, MAP_SHARED};
use libc::{PROT_EXEC, PROT_READ, PROT_WRITE};
use spanvm_units::PAGE_BYTES;

const CODE_ALIGNMENT: usize = 64;
/// The first code and the first records stay in small pages, which is all that a small guest touches.
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// There is no room left.
#[derive(Debug)]
pub(crate) struct Full;

pub(crate) struct Arena {
    whole: Mapping,
    window: Window,
    /// Where the next code goes. It is in the window, or at its end.
    bottom: usize,
    /// Where the newest record starts. It is beyond the window.
    top: usize,
    /// Where the code that outlasts a [`Arena::clear`] ends.
    kept: usize,
}

/// The newest executable pages, and the only way to write to any.
struct Window {
    code: Range<usize>,
    writable: Mapping,
}

/// Addresses that are unmapped when this is dropped.
struct Mapping(Range<usize>);

impl Arena {
    /// Any two addresses in it are within a 32-bit displacement. It costs nothing until it is touched.
    pub fn new(bytes: usize) -> io::Result<Self> {
        let bytes = bytes.clamp(16 * PAGE_BYTES, 1 << 30).next_multiple_of(PAGE_BYTES);
        let flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
        // SAFETY: the kernel chooses the address, so nothing of ours is replaced.
        let start = mapped(unsafe { libc::mmap(ptr::null_mut(), bytes, 0, flags, -1, 0) })?;
        let whole = Mapping(start..start + bytes);
        whole.make_data(start..start + bytes)?;
        let window = whole.make_code(start)?;
        Ok(Self { whole, window, bottom: start, top: start + bytes, kept: start })
    }

    pub fn start(&self) -> usize {
        self.whole.0.start
    }

    /// Where the next code will go.
    pub fn next_code(&self) -> usize {
        self.bottom
    }

    pub fn push_code(&mut self, mut code: &[u8]) -> Result<(), Full> {
        while !code.is_empty() {
            if self.bottom == self.window.code.end {
                self.move_window()?;
            }
            let piece;
            (piece, code) = code.split_at(code.len().min(self.window.code.end - self.bottom));
            self.window.write(self.bottom, piece);
            self.bottom = (self.bottom + piece.len()).next_multiple_of(CODE_ALIGNMENT);
        }
        Ok(())
    }

    fn move_window(&mut self) -> Result<(), Full> {
        if self.whole.window_from(self.bottom).end > self.top {
            return Err(Full);
        }
        self.window = self.whole.make_code(self.bottom).expect("the host has memory for code");
        Ok(())
    }

    /// Room for a `T`, which is a whole number of pages.
    pub fn allocate<T>(&mut self) -> Result<*mut T, Full> {
        const { assert!(size_of::<T>().is_multiple_of(PAGE_BYTES)) };
        self.top = Some(self.top - size_of::<T>()).filter(|&top| top >= self.window.code.end).ok_or(Full)?;
        Ok(ptr::with_exposed_provenance_mut(self.top))
    }

    /// Keeps the code so far for ever. Later code starts on a page of its own.
    pub fn keep(&mut self) {
        self.kept = self.bottom.next_multiple_of(PAGE_BYTES);
        self.clear();
    }

    pub fn clear(&mut self) {
        self.whole.make_data(self.kept..self.window.code.end).expect("the host has memory for records");
        (self.bottom, self.top) = (self.kept, self.whole.0.end);
        self.move_window().expect("an empty arena has room");
    }
}

impl Window {
    fn write(&mut self, address: usize, code: &[u8]) {
        assert!(self.code.start <= address && address + code.len() <= self.code.end);
        let target = self.writable.0.start + (address - self.code.start);
        // SAFETY: the range is in the writable mapping, to which nothing else refers.
        unsafe { ptr::with_exposed_provenance_mut::<u8>(target).copy_from(code.as_ptr(), code.len()) };
    }
}

/// What these replace is lost, so the arena gives them only addresses that are free.
impl Mapping {
    /// It ends at a multiple of its greatest size, so that the next can be a huge page.
    fn window_from(&self, start: usize) -> Range<usize> {
        let most_bytes = HUGE_PAGE_BYTES.min(1 << (self.0.len() / 8).ilog2());
        start..(start + 1).next_multiple_of(most_bytes)
    }

    fn make_data(&self, range: Range<usize>) -> io::Result<()> {
        self.replace(&range, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_NORESERVE)?;
        let huge = range.start..range.end.min(self.0.end.saturating_sub(HUGE_PAGE_BYTES));
        // SAFETY: the range is within the mapping, and advice changes no content.
        unsafe { libc::madvise(pointer(huge.start), huge.len(), libc::MADV_HUGEPAGE) };
        Ok(())
    }

    /// The pages are executable from the first, since a confined node may make nothing executable later.
    fn make_code(&self, start: usize) -> io::Result<Window> {
        let code = self.window_from(start);
        let bytes = code.len();
        self.replace(&code, PROT_READ | PROT_EXEC, MAP_SHARED)?;
        if bytes == HUGE_PAGE_BYTES && start != self.0.start {
            // Hosts seldom give shared memory huge pages unless it is collapsed, which needs one page to be there.
            // SAFETY: the range was just mapped, and advice changes no content.
            unsafe {
                libc::madvise(pointer(start), PAGE_BYTES, libc::MADV_POPULATE_READ);
                libc::madvise(pointer(start), bytes, libc::MADV_COLLAPSE);
            }
        }
        // SAFETY: with an old size of zero, this maps the same pages once more, where the kernel chooses.
        let alias = mapped(unsafe { libc::mremap(pointer(start), 0, bytes, libc::MREMAP_MAYMOVE) })?;
        let writable = Mapping(alias..alias + bytes);
        // SAFETY: the mapping was just made, and nothing refers to it.
        match unsafe { libc::mprotect(pointer(alias), bytes, PROT_READ | PROT_WRITE) } {
            0 => Ok(Window { code, writable }),
            _ => Err(io::Error::last_os_error()),
        }
    }

    fn replace(&self, range: &Range<usize>, protection: i32, flags: i32) -> io::Result<()> {
        assert!(self.0.start <= range.start && range.end <= self.0.end);
        if range.is_empty() {
            return Ok(());
        }
        let flags = flags | MAP_ANONYMOUS | MAP_FIXED;
        // SAFETY: the range is ours, and holds no code or record that is in use.
        mapped(unsafe { libc::mmap(pointer(range.start), range.len(), protection, flags, -1, 0) }).map(drop)
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: the mapping is ours, and code runs only while its translator is borrowed.
        unsafe { libc::munmap(pointer(self.0.start), self.0.len()) };
    }
}

fn pointer(address: usize) -> *mut c_void {
    ptr::with_exposed_provenance_mut(address)
}

fn mapped(result: *mut c_void) -> io::Result<usize> {
    if result == libc::MAP_FAILED { Err(io::Error::last_os_error()) } else { Ok(result.expose_provenance()) }
}
