//! A node's cache of single lines, from pages that it does not hold.
//!
//! It is set-associative, and all of the node's workers share it. A line is in one place, so the host's own coherence
//! orders their accesses to it, as it does for a frame. Each *way* has 64 bytes and a tag, which names the line and
//! the node's rights to it.
//!
//! A hart checks the tag and then makes its access, with no lock. So a right that has been
//! [restricted](LineCache::restrict) may still be in use until a *grace period* has passed: until every run of a hart
//! that had begun by then has ended. Only after that is the content final, and may the way be used again.
//!
//! Calls about different lines may race. The caller orders those about one line.

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, SeqCst};

use spanvm_planted::strikes;
use spanvm_units::{Access, LINE_BYTES, LineNumber, MAX_RAM_BYTES, PAGE_LINES};

use crate::region::Region;
use crate::{LineBytes, LineFrame, huge_table};

const WAYS: usize = 8;
/// The clock that dates reservations ticks so many times while the cache fills once.
const TICKS_PER_FILLING: u64 = 32;
/// That clock is coarse, so in a cache of so many sets one line in so many stands for all, and its counter seldom moves between cores.
const LEAST_SAMPLED_SETS: usize = 1024;
const LINES_PER_SAMPLE: u64 = 61;

/// The fields of a tag, which translated code reads too. A free way's tag is zero.
pub mod tag {
    use super::*;

    /// The line's number is in so many low bits.
    pub const LINE_BITS: u32 = (MAX_RAM_BYTES / LINE_BYTES as u64).ilog2();
    /// The line may be read.
    pub const READ: u64 = 1 << LINE_BITS;
    /// The line may be written.
    pub const WRITE: u64 = READ << 1;
    /// A hart has used the line. The marks have bytes to themselves, so that a plain store can set them.
    pub const USED: u64 = 1 << 48;
    /// A hart has used the right to write.
    pub const WRITTEN: u64 = 1 << 56;

    pub(super) const RESERVED: u64 = WRITE << 1;
    /// What says whose way it is.
    pub(super) const NAME: u64 = RESERVED | (READ - 1);
    /// The clock when the way was reserved is in this byte.
    pub(super) const DATE_SHIFT: u32 = 40;

    const _: () = assert!(RESERVED < 1 << DATE_SHIFT);

    pub(super) fn rights(access: Option<Access>) -> u64 {
        match access {
            None => 0,
            Some(Access::Read) => READ,
            Some(Access::Write) => READ | WRITE,
        }
    }

    pub(super) fn access(tag: u64) -> Option<Access> {
        (tag & READ != 0).then_some(if tag & WRITE != 0 { Access::Write } else { Access::Read })
    }

    pub(super) fn line(tag: u64) -> LineNumber {
        LineNumber(tag % READ)
    }
}

/// The tags of a set fill one line of the host's cache.
#[derive(Default)]
#[repr(C, align(64))]
struct Set([AtomicU64; WAYS]);

/// The cache.
pub struct LineCache {
    sets: Box<[Set]>,
    /// The ways' content, in the order of their tags.
    content: Region,
    reservations: Counter,
}

/// It changes all the time, so it shares no line of the host's cache with what harts read.
#[repr(align(64))]
struct Counter(AtomicU64);

/// Every way that could hold a line is taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SetFull {
    /// The line that has been there longest, of those that have rights. The others are on their way in or out.
    pub victim: Option<LineNumber>,
}

/// What harts have done with a line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Marks {
    /// One has accessed it.
    pub is_used: bool,
    /// One may have changed it.
    pub is_written: bool,
}

/// Where a cache lies in the host's memory, for translated code.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
pub struct Geometry {
    /// How many sets there are.
    pub sets: u64,
    /// The address of the first tag.
    pub tags: usize,
    /// A way's content is at this plus eight times the address of its tag.
    pub content_bias: usize,
}

impl Geometry {
    /// The top half of a line's number times this, as a fraction of the sets, chooses its set.
    pub const SCATTER: u64 = 0x9e37_79b9_7f4a_7c15;
}

impl LineCache {
    /// What room for one line costs.
    pub const WAY_BYTES: usize = LINE_BYTES + size_of::<u64>();

    /// An empty cache, with room for at least so many lines.
    pub fn new(lines: usize) -> io::Result<Self> {
        let sets = lines.div_ceil(WAYS).max(1);
        assert!(u32::try_from(sets).is_ok(), "half of a hash chooses the set");
        let content = Region::in_ram((sets * WAYS).div_ceil(PAGE_LINES))?;
        Ok(Self { sets: huge_table(sets, |_| Set::default()), content, reservations: Counter(0.into()) })
    }

    /// How many lines it has room for.
    pub fn capacity(&self) -> usize {
        self.sets.len() * WAYS
    }

    /// Takes a way for a line that has none. The line has no rights yet.
    pub fn reserve(&self, line: LineNumber) -> Result<(), SetFull> {
        assert!(line.0 < tag::READ && !self.is_reserved(line), "line {line} cannot be reserved");
        let (ways, now) = (&self.sets[self.set_of(line)].0, self.now());
        let new = line.0 | tag::RESERVED | u64::from(now) << tag::DATE_SHIFT;
        let take = |way: &AtomicU64| {
            way.load(Relaxed) == 0 && way.compare_exchange(0, new, Acquire, Relaxed).is_ok()
        };
        if ways.iter().any(take) {
            self.count_reservation(line);
            return Ok(());
        }
        let age = |tag: &u64| now.wrapping_sub((tag >> tag::DATE_SHIFT) as u8);
        let with_rights = ways.iter().map(|way| way.load(Relaxed)).filter(|tag| tag & tag::READ != 0);
        Err(SetFull { victim: with_rights.max_by_key(age).map(tag::line) })
    }

    /// Sets the content of a line that no hart can be using.
    pub fn fill(&self, line: LineNumber, bytes: &LineBytes) {
        let way = self.way_of(line);
        assert_eq!(tag::access(self.tag(way).load(Relaxed)), None, "line {line} is in use");
        self.frame(way).write(bytes);
    }

    /// Lets harts use a line from now on.
    pub fn grant(&self, line: LineNumber, access: Access) {
        self.tag(self.way_of(line)).fetch_or(tag::rights(Some(access)), SeqCst);
    }

    /// Takes away all but `keep` of the rights to a line. That is complete only after a grace period.
    pub fn restrict(&self, line: LineNumber, keep: Option<Access>) {
        let lost = tag::rights(Some(Access::Write)) & !tag::rights(keep);
        self.tag(self.way_of(line)).fetch_and(!lost, SeqCst);
    }

    /// The content of a line that no hart can be writing.
    pub fn read(&self, line: LineNumber) -> LineBytes {
        let way = self.way_of(line);
        assert!(self.tag(way).load(Relaxed) & tag::WRITE == 0, "line {line} may be changing");
        self.frame(way).to_bytes()
    }

    /// Clears and returns the marks of a line that no hart can be writing.
    pub fn take_marks(&self, line: LineNumber) -> Marks {
        let old = self.tag(self.way_of(line)).fetch_and(!(tag::USED | tag::WRITTEN), SeqCst);
        assert!(old & tag::WRITE == 0, "line {line} may be changing");
        Marks { is_used: old & tag::USED != 0, is_written: old & tag::WRITTEN != 0 }
    }

    /// The lines that may have changed. No hart may be running.
    pub fn written_lines(&self) -> impl Iterator<Item = LineNumber> {
        let tags = self.sets.iter().flat_map(|set| &set.0).map(|way| way.load(Relaxed));
        tags.filter(|tag| tag & tag::WRITTEN != 0).map(tag::line)
    }

    /// The content of such a line, which then counts as unchanged. No hart may be running.
    pub fn clean(&self, line: LineNumber) -> LineBytes {
        let way = self.way_of(line);
        self.tag(way).store(self.tag(way).load(Relaxed) & !tag::WRITTEN, Relaxed);
        self.frame(way).to_bytes()
    }

    /// Frees the way of a line that no hart can be using.
    pub fn release(&self, line: LineNumber) {
        let old = self.tag(self.way_of(line)).swap(0, SeqCst);
        assert_eq!(tag::access(old), None, "line {line} is in use");
    }

    fn count_reservation(&self, line: LineNumber) {
        let lines = if self.sets.len() < LEAST_SAMPLED_SETS { 1 } else { LINES_PER_SAMPLE };
        if line.0.is_multiple_of(lines) {
            self.reservations.0.fetch_add(lines, Relaxed);
        }
    }

    /// Says that a line's tags will soon be needed. Many such hints in a row overlap their misses in the host's caches.
    #[inline]
    pub fn expect_tags(&self, line: LineNumber) {
        prefetch(&raw const self.sets[self.set_of(line)] as usize);
    }

    /// The same for its content, if it has a way.
    #[inline]
    pub fn expect_content(&self, line: LineNumber) {
        self.search(line).inspect(|&(way, _)| prefetch(self.frame(way).address()));
    }

    /// Whether a line has a way, with rights or without.
    pub fn is_reserved(&self, line: LineNumber) -> bool {
        self.search(line).is_some()
    }

    /// The node's rights to a line.
    pub fn access(&self, line: LineNumber) -> Option<Access> {
        tag::access(self.search(line)?.1)
    }

    /// Whether a hart has used a line, if the line has a way.
    pub fn is_used(&self, line: LineNumber) -> Option<bool> {
        Some(self.search(line)?.1 & tag::USED != 0)
    }

    /// Every line that has a way, with its rights.
    pub fn lines(&self) -> impl Iterator<Item = (LineNumber, Option<Access>)> {
        let tags = self.sets.iter().flat_map(|set| &set.0).map(|way| way.load(Acquire));
        tags.filter(|&tag| tag != 0).map(|tag| (tag::line(tag), tag::access(tag)))
    }
}

/// For harts, which may use what they find until their run ends.
impl LineCache {
    /// Finds a line for an access, and marks it.
    #[inline]
    pub fn hit(&self, line: LineNumber, access: Access) -> Option<LineFrame> {
        let (way, tag) = self.search(line).filter(|&(_, tag)| tag::access(tag) >= Some(access))?;
        let marks = if access == Access::Write { tag::USED | tag::WRITTEN } else { tag::USED };
        if tag & marks != marks {
            self.tag(way).fetch_or(marks, Relaxed);
        }
        // As if the host had preempted the hart here, which only a grace period makes harmless.
        if strikes("preempted-line-access", 50) || strikes("no-grace-period", 50) {
            std::thread::sleep(std::time::Duration::from_micros(500));
        }
        Some(self.frame(way))
    }

    /// A copy of a line that may be read, and the rights to it. It leaves no mark.
    #[inline]
    pub fn peek(&self, line: LineNumber) -> Option<(LineBytes, Access)> {
        let (way, tag) = self.search(line)?;
        tag::access(tag).map(|access| (self.frame(way).to_bytes(), access))
    }

    /// Where it lies, for as long as it lives.
    pub fn geometry(&self) -> Geometry {
        let tags = self.sets.as_ptr().expose_provenance();
        let content_bias = self.frame(0).address().wrapping_sub(tags.wrapping_mul(8));
        Geometry { sets: self.sets.len() as u64, tags, content_bias }
    }
}

impl LineCache {
    #[inline]
    fn set_of(&self, line: LineNumber) -> usize {
        (((line.0.wrapping_mul(Geometry::SCATTER) >> 32) * self.sets.len() as u64) >> 32) as usize
    }

    /// The number of a line's way, and its tag.
    #[inline]
    fn search(&self, line: LineNumber) -> Option<(usize, u64)> {
        let set = self.set_of(line);
        let tags = self.sets[set].0.iter().map(|way| way.load(Acquire));
        (set * WAYS..).zip(tags).find(|(_, tag)| tag & tag::NAME == line.0 | tag::RESERVED)
    }

    fn way_of(&self, line: LineNumber) -> usize {
        self.search(line).unwrap_or_else(|| panic!("line {line} is not reserved")).0
    }

    fn tag(&self, way: usize) -> &AtomicU64 {
        &self.sets[way / WAYS].0[way % WAYS]
    }

    #[inline]
    fn frame(&self, way: usize) -> LineFrame {
        LineFrame::containing(self.content.frame(way / PAGE_LINES), way % PAGE_LINES * LINE_BYTES)
    }

    fn now(&self) -> u8 {
        (self.reservations.0.load(Relaxed) / (self.capacity() as u64).div_ceil(TICKS_PER_FILLING)) as u8
    }
}

#[inline]
fn prefetch(address: usize) {
    // SAFETY: a prefetch is only a hint, and never faults.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::without_provenance(address)) }
}

impl Drop for LineCache {
    fn drop(&mut self) {
        self.content.retire();
    }
}
