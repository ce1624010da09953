//! A vCPU's cache of single lines, from pages that its node does not hold.
//!
//! It is set-associative, and small enough to stay in a host core's own cache. Each *way* has 64 bytes and a tag, which
//! names the line and the vCPU's rights to it. Those to a *split* line differ from word to word, and are kept apart.
//!
//! A hart checks the tag and then makes its access, with no lock. So the cache may be changed only while its hart is not running.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use spanvm_units::{
    Access, Footprint, LINE_BYTES, LineNumber, MAX_RAM_BYTES, PAGE_LINES, Rights, Use, Words,
};

use crate::region::Region;
use crate::{LineBytes, LineFrame, prefetch, sparse_table};

const WAYS: usize = 8;

/// The fields of a tag, which translated code reads too. A free way's tag is zero.
pub mod tag {
    use super::*;

    /// The line's number is in so many low bits.
    pub const LINE_BITS: u32 = (MAX_RAM_BYTES / LINE_BYTES as u64).ilog2();
    /// The line may be read.
    pub const READ: u64 = 1 << LINE_BITS;
    /// The line may be written.
    pub const WRITE: u64 = READ << 1;
    /// The line is split, and has neither of those.
    pub const SPLIT: u64 = WRITE << 1;
    /// A hart has used the line. The marks have bytes to themselves, so that a plain store can set them.
    pub const USED: u64 = 1 << 48;
    /// A hart has used the right to write.
    pub const WRITTEN: u64 = 1 << 56;

    /// The way is taken.
    pub(super) const TAKEN: u64 = SPLIT << 1;
    pub(super) const REQUESTED: u64 = TAKEN << 1;
    /// A runahead has come to the line.
    pub(super) const FORESEEN: u64 = REQUESTED << 1;
    /// What says whose way it is.
    pub(super) const NAME: u64 = TAKEN | (READ - 1);

    /// A mark that has been [drained](LineCache::drain_marks) moves up so far, within its byte.
    pub(super) const DRAINED_SHIFT: u32 = 1;

    const _: () = assert!(FORESEEN < USED);

    pub(super) fn or_drained(mark: u64) -> u64 {
        mark | mark << DRAINED_SHIFT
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
    /// In the same order, a split line's readable words, and above them the writable.
    splits: Box<[AtomicU32]>,
    /// In the same order, the bits of each [`Footprint`], if the cache keeps them.
    footprints: Box<[AtomicU64]>,
    /// The last [`Use::Lock`]: its words, and above them the address of its footprint.
    last_lock: Box<AtomicU64>,
}

/// Every way that could hold a line is taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SetFull {
    /// A line that is not requested, if there is one: by preference, one that has been used and is not foreseen.
    pub victim: Option<LineNumber>,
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
    /// A split line's rights are at this plus half the address of its tag.
    pub splits_bias: usize,
    /// A way's [`Footprint`] is at this plus the address of its tag. It is zero if there are none.
    pub footprints_bias: usize,
    /// Where to store the words of a [`Use::Lock`], with the address of its footprint above them.
    pub last_lock: usize,
}

impl Geometry {
    /// The top half of a line's number times this, as a fraction of the sets, chooses its set.
    pub const SCATTER: u64 = 0x9e37_79b9_7f4a_7c15;
}

impl LineCache {
    /// An empty cache, with room for at least so many lines.
    pub fn new(lines: usize) -> io::Result<Self> {
        let sets = lines.div_ceil(WAYS).max(1);
        assert!(u32::try_from(sets).is_ok(), "half of a hash chooses the set");
        let content = Region::in_ram((sets * WAYS).div_ceil(PAGE_LINES))?;
        let splits = sparse_table(sets * WAYS);
        let (footprints, last_lock) = Default::default();
        Ok(Self { sets: (0..sets).map(|_| Set::default()).collect(), content, splits, footprints, last_lock })
    }

    /// Marks a line as requested, in a way of its own.
    #[inline]
    pub fn reserve(&self, line: LineNumber) -> Result<(), SetFull> {
        assert!(line.0 < tag::READ, "there is no line {line}");
        let free = || self.first_way(line, |tag| tag == 0);
        let (way, tag) = self.search(line).or_else(free).ok_or_else(|| self.choose_victim(line))?;
        self.tag(way).store(tag | line.0 | tag::TAKEN | tag::REQUESTED, Relaxed);
        Ok(())
    }

    /// Ends a line's request, and lets the hart use it. The words that it can read already keep their content.
    #[inline]
    pub fn grant(&self, line: LineNumber, rights: impl Into<Rights>, bytes: &LineBytes) {
        let (way, tag) = self.search(line).expect("the line is requested");
        let (frame, new) = (self.frame(way), !self.rights(way, tag).readable);
        frame.write(&new.blend(|| frame.to_bytes(), bytes));
        self.set_rights(way, tag & !tag::REQUESTED, rights.into());
    }

    /// Takes every right to a line away, and returns its content if that was written. Only a request keeps the way.
    #[inline]
    pub fn revoke(&self, line: LineNumber) -> Option<LineBytes> {
        self.cut_down(line, Words::NONE)
    }

    /// The same, but the rights to some words stay, if there are any. The line then counts as unwritten.
    #[inline]
    pub fn cut_down(&self, line: LineNumber, keep: Words) -> Option<LineBytes> {
        let (way, tag) = self.search(line).expect("the line is held");
        let rights = self.rights(way, tag).within(keep);
        let kept = match rights.most() {
            Some(_) => !tag::WRITTEN,
            None if tag & tag::REQUESTED != 0 => tag::NAME | tag::REQUESTED,
            None => 0,
        };
        self.set_rights(way, tag & kept, rights);
        (tag & tag::WRITTEN != 0).then(|| self.frame(way).to_bytes())
    }

    /// Every line that was written, with its content. Each then counts as unwritten.
    pub fn clean(&self) -> impl Iterator<Item = (LineNumber, LineBytes)> {
        self.tags().filter(|(_, tag)| tag & tag::WRITTEN != 0).map(|(way, tag)| {
            self.tag(way).store(tag & !tag::WRITTEN, Relaxed);
            (tag::line(tag), self.frame(way).to_bytes())
        })
    }

    /// Hands over the lines that the hart has used since the last call, and how. [`Self::is_used`] and [`Self::is_written`]
    /// still know, but [`Self::clean`] and [`Self::revoke`] do not, so this is only for lines that never go home.
    pub fn drain_marks(&mut self, mut take: impl FnMut(LineNumber, Access)) {
        let tags = self.sets.iter_mut().flat_map(|set| &mut set.0).map(AtomicU64::get_mut);
        for tag in tags.filter(|tag| **tag & tag::USED != 0) {
            let marks = *tag & (tag::USED | tag::WRITTEN);
            take(tag::line(*tag), if marks == tag::USED { Access::Read } else { Access::Write });
            *tag = *tag & !marks | marks << tag::DRAINED_SHIFT;
        }
    }

    /// Frees every way.
    pub fn clear(&mut self) {
        self.sets.fill_with(Set::default);
    }

    /// Whether a line has been [foreseen](Self::foresee) since this was last asked.
    #[inline]
    pub fn take_foreseen(&self, line: LineNumber) -> bool {
        self.way_of(line).is_some_and(|way| self.take_foreseen_in(way))
    }

    /// The same for a way's line.
    #[inline]
    pub fn take_foreseen_in(&self, way: usize) -> bool {
        let tag = self.tag(way).load(Relaxed);
        self.tag(way).store(tag & !tag::FORESEEN, Relaxed);
        tag & tag::FORESEEN != 0
    }

    /// The hart's rights to a line, and whether it is requested.
    #[inline]
    pub fn standing(&self, line: LineNumber) -> (Rights, bool) {
        let standing = |(way, tag)| (self.rights(way, tag), tag & tag::REQUESTED != 0);
        self.search(line).map(standing).unwrap_or_default()
    }

    /// Whether the hart has used a line, if the line has a way.
    pub fn is_used(&self, line: LineNumber) -> Option<bool> {
        Some(self.search(line)?.1 & tag::or_drained(tag::USED) != 0)
    }

    /// Whether the hart has written a line.
    pub fn is_written(&self, line: LineNumber) -> bool {
        self.search(line).is_some_and(|(_, tag)| tag & tag::or_drained(tag::WRITTEN) != 0)
    }

    /// Every line that has a way.
    pub fn lines(&self) -> impl Iterator<Item = LineNumber> {
        self.tags().filter(|&(_, tag)| tag != 0).map(|(_, tag)| tag::line(tag))
    }

    /// Says that this core is about to use some lines, so that its misses in the host's caches overlap.
    pub fn expect(&self, lines: impl Iterator<Item = LineNumber> + Clone) {
        lines.clone().for_each(|line| self.expect_search(line));
        lines.filter_map(|line| self.search(line)).for_each(|(way, _)| prefetch(self.frame(way).address()));
    }
}

/// For the hart, which may use what it finds until its run ends.
impl LineCache {
    /// Finds a line for an access, and marks it.
    #[inline]
    pub fn hit(&self, line: LineNumber, usage: impl Into<Use>, words: Words) -> Option<LineFrame> {
        let usage = usage.into();
        let access = usage.access();
        let (way, tag) =
            self.search(line).filter(|&(way, tag)| self.rights(way, tag).allow(access, words))?;
        let marks = if access == Access::Write { tag::USED | tag::WRITTEN } else { tag::USED };
        self.tag(way).store(tag | marks, Relaxed);
        self.note(way, usage, words);
        Some(self.frame(way))
    }

    /// A copy of a line, and the most that may be done with any of it. Words that may not be read are stale. It leaves no mark.
    #[inline]
    pub fn peek(&self, line: LineNumber) -> Option<(LineBytes, Access)> {
        let (way, tag) = self.search(line)?;
        self.rights(way, tag).most().map(|access| (self.frame(way).to_bytes(), access))
    }

    /// The hart is likely to use a line again soon. Says whether the line has a way.
    #[inline]
    pub fn foresee(&self, line: LineNumber) -> bool {
        self.search(line).inspect(|&(way, tag)| self.tag(way).store(tag | tag::FORESEEN, Relaxed)).is_some()
    }

    /// Where it lies, for as long as it lives.
    pub fn geometry(&self) -> Geometry {
        let tags = self.sets.as_ptr().expose_provenance();
        let content_bias = self.frame(0).address().wrapping_sub(tags.wrapping_mul(8));
        let splits_bias = self.splits.as_ptr().expose_provenance().wrapping_sub(tags / 2);
        let footprints = (!self.footprints.is_empty()).then(|| self.footprints.as_ptr().expose_provenance());
        let footprints_bias = footprints.map_or(0, |first| first.wrapping_sub(tags));
        let last_lock = self.last_lock.as_ptr().expose_provenance();
        Geometry { sets: self.sets.len() as u64, tags, content_bias, splits_bias, footprints_bias, last_lock }
    }
}

/// For lines that are only copies, whose user chooses their ways and needs to know what was done to them.
impl LineCache {
    /// As [`Self::new`], but it keeps a [`Footprint`] for each way.
    pub fn with_footprints(lines: usize) -> io::Result<Self> {
        let mut cache = Self::new(lines)?;
        cache.footprints = sparse_table(cache.ways());
        Ok(cache)
    }

    /// How many ways it has.
    pub fn ways(&self) -> usize {
        self.sets.len() * WAYS
    }

    /// Says that this core is about to look for a line.
    #[inline]
    pub fn expect_search(&self, line: LineNumber) {
        prefetch(&raw const self.sets[self.set_of(line)] as usize);
    }

    /// Says that this core is about to look at a way's tag and footprint.
    #[inline]
    pub fn expect_way(&self, way: usize) {
        prefetch(self.tag(way).as_ptr().addr());
        prefetch(self.footprints[way].as_ptr().addr());
    }

    /// The way that has a line.
    #[inline]
    pub fn way_of(&self, line: LineNumber) -> Option<usize> {
        Some(self.search(line)?.0)
    }

    /// A free way that could have a line. Sets fill from different ways, or else the lines would crowd into a part of the host's cache.
    #[inline]
    pub fn free_way_for(&self, line: LineNumber) -> Option<usize> {
        let set = self.set_of(line);
        let first = (set.wrapping_mul(Geometry::SCATTER as usize) >> (usize::BITS - WAYS.ilog2())) as u32;
        let free = self.suiting(set, |tag| tag == 0).rotate_right(first);
        (free != 0).then(|| set * WAYS + (first + free.trailing_zeros()) as usize % WAYS)
    }

    /// All ways that could.
    pub fn ways_for(&self, line: LineNumber) -> Range<usize> {
        self.set_of(line) * WAYS..(self.set_of(line) + 1) * WAYS
    }

    /// The line that a way has.
    #[inline]
    pub fn line_in(&self, way: usize) -> Option<LineNumber> {
        Some(self.tag(way).load(Relaxed)).filter(|&tag| tag != 0).map(tag::line)
    }

    /// Gives a way to a line, or frees it. The hart may do anything with that line.
    #[inline]
    pub fn assign(&self, way: usize, line: Option<LineNumber>) {
        self.tag(way).store(line.map_or(0, |line| line.0 | tag::TAKEN | tag::READ | tag::WRITE), Relaxed);
    }

    /// Sets the rights to a way's line. A word may be writable and not readable.
    #[inline]
    pub fn restrict(&self, way: usize, rights: Rights) {
        self.set_rights(way, self.tag(way).load(Relaxed), rights);
    }

    /// What has been done to a way's line since that was last cleared.
    #[inline]
    pub fn footprint(&self, way: usize) -> Option<Footprint> {
        Some(self.footprints[way].load(Relaxed)).filter(|&bits| bits != 0).map(Footprint::from_bits)
    }

    /// Adds to that.
    #[inline]
    pub fn note(&self, way: usize, usage: Use, words: Words) {
        if let Some(bits) = self.footprints.get(way) {
            let mut footprint = Footprint::from_bits(bits.load(Relaxed));
            footprint.note(usage, words);
            bits.store(footprint.to_bits(), Relaxed);
            if usage == Use::Lock {
                self.last_lock
                    .store((bits.as_ptr().addr() as u64) << u16::BITS | u64::from(words.0), Relaxed);
            }
        }
    }

    /// Clears it.
    #[inline]
    pub fn clear_footprint(&self, way: usize) {
        self.footprints[way].store(0, Relaxed);
    }

    /// The way and the position of the word that a [`Use::Lock`] last had.
    pub fn last_lock(&self) -> Option<(usize, usize)> {
        let bits = self.last_lock.load(Relaxed);
        let offset = ((bits >> u16::BITS) as usize).checked_sub(self.footprints.as_ptr().addr())?;
        Some((offset / size_of::<Footprint>(), bits.trailing_zeros() as usize))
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
        self.first_way(line, |tag| tag & tag::NAME == line.0 | tag::TAKEN)
    }

    /// A bit for each way of a set that suits. Trying them all spares the host a branch that it cannot predict.
    #[inline]
    fn suiting(&self, set: usize, suits: impl Fn(u64) -> bool) -> u8 {
        self.sets[set].0.iter().rev().fold(0, |found, way| found << 1 | u8::from(suits(way.load(Relaxed))))
    }

    #[inline]
    fn first_way(&self, line: LineNumber, suits: impl Fn(u64) -> bool) -> Option<(usize, u64)> {
        let (set, ways) = (self.set_of(line), &self.sets[self.set_of(line)].0);
        let first = self.suiting(set, suits).trailing_zeros() as usize;
        Some((set * WAYS + first, ways.get(first)?.load(Relaxed)))
    }

    /// The search starts at a way that depends on the line, so that no way is always the one to go.
    #[cold]
    fn choose_victim(&self, line: LineNumber) -> SetFull {
        let ways = self.sets[self.set_of(line)].0.iter().cycle().skip(line.0 as usize % WAYS).take(WAYS);
        let held = ways.map(|way| way.load(Relaxed)).filter(|tag| tag & tag::REQUESTED == 0);
        SetFull {
            victim: held.min_by_key(|tag| tag & (tag::USED | tag::FORESEEN) != tag::USED).map(tag::line),
        }
    }

    #[inline]
    fn rights(&self, way: usize, tag: u64) -> Rights {
        if tag & tag::SPLIT != 0 {
            let both = self.splits[way].load(Relaxed);
            return Rights { readable: Words(both as u16), writable: Words((both >> u16::BITS) as u16) };
        }
        let words = |right| if tag & right != 0 { Words::ALL } else { Words::NONE };
        Rights { readable: words(tag::READ), writable: words(tag::WRITE) }
    }

    /// Gives a way a tag, with other rights.
    #[inline]
    fn set_rights(&self, way: usize, tag: u64, rights: Rights) {
        let bits = match rights.most() {
            Some(most) if rights != most.into() => {
                self.splits[way]
                    .store(u32::from(rights.writable.0) << u16::BITS | u32::from(rights.readable.0), Relaxed);
                tag::SPLIT
            }
            Some(Access::Write) => tag::READ | tag::WRITE,
            Some(Access::Read) => tag::READ,
            None => 0,
        };
        self.tag(way).store(tag & !(tag::READ | tag::WRITE | tag::SPLIT) | bits, Relaxed);
    }

    fn tags(&self) -> impl Iterator<Item = (usize, u64)> {
        self.sets.iter().flat_map(|set| &set.0).map(|way| way.load(Relaxed)).enumerate()
    }

    #[inline]
    fn tag(&self, way: usize) -> &AtomicU64 {
        &self.sets[way / WAYS].0[way % WAYS]
    }

    /// A way's content.
    #[inline]
    pub fn frame(&self, way: usize) -> LineFrame {
        LineFrame::containing(self.content.frame(way / PAGE_LINES), way % PAGE_LINES * LINE_BYTES)
    }
}

impl Drop for LineCache {
    fn drop(&mut self) {
        self.content.retire();
    }
}
