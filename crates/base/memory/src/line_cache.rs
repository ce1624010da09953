//! A vCPU's cache of single lines, from pages that its node does not hold.
//!
//! Each *way* has 64 bytes and a tag, which names the line and the vCPU's rights to it. Those to a *split* line differ from
//! word to word, and are kept beside the tag. The ways in use are [dense](crate::line_index), and so stay in a host core's own cache.
//!
//! A hart checks the tag and then makes its access, with no lock. So the cache may be changed only while its hart is not running.

use std::io;
use std::mem::offset_of;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU32, AtomicU64, AtomicUsize};

use bytemuck::Zeroable;
use spanvm_units::{
    Access, Footprint, LINE_BYTES, LineNumber, MAX_RAM_BYTES, PAGE_BYTES, PAGE_LINES, Rights, Use, Words,
};

use crate::line_index::LineIndex;
use crate::region::Region;
use crate::{LineBytes, LineFrame, prefetch, sparse_table};

/// A victim is the best of so many ways.
const CANDIDATES: usize = 8;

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
    pub(crate) const TAKEN: u64 = SPLIT << 1;
    pub(super) const REQUESTED: u64 = TAKEN << 1;
    /// A runahead has come to the line.
    pub(super) const FORESEEN: u64 = REQUESTED << 1;
    /// What says whose way it is.
    pub(super) const NAME: u64 = TAKEN | (READ - 1);

    const _: () = assert!(FORESEEN < USED);

    pub(crate) fn line(tag: u64) -> LineNumber {
        LineNumber(tag % READ)
    }
}

/// All that is known of a way, but for its content.
#[derive(Zeroable)]
#[repr(C, align(32))]
pub(crate) struct Record {
    pub tag: AtomicU64,
    /// The bits of a [`Footprint`].
    footprint: AtomicU64,
    /// A split line's readable words, and above them the writable.
    split: AtomicU32,
    /// The link to the next way of its chain.
    pub next: AtomicU16,
    /// Whether it need not be added to [`LineCache::listed`].
    is_listed: AtomicBool,
    /// Whether its content need not be copied to its [original](LineCache::original) before it is written.
    is_saved: AtomicBool,
}

/// The cache.
pub struct LineCache {
    index: LineIndex,
    /// The ways' content, in the order of their records. So many frames further on are their originals, if it keeps those.
    content: Region,
    original_frames: usize,
    /// A count, and then the addresses of so many records, among which are all that have a footprint.
    listed: Box<[AtomicUsize]>,
    /// The last [`Use::Lock`]: its words, and above them the address of its record.
    last_lock: Box<AtomicU64>,
    revision: AtomicU64,
}

/// Every way is taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SetFull {
    /// A line that is not requested, if one was found: by preference, one that has been used and is not foreseen.
    pub victim: Option<LineNumber>,
}

/// Where a cache lies in the host's memory, for translated code.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
pub struct Geometry {
    /// The address of the heads of the hash chains. Each is a *link* of 16 bits, which is zero at the end of a chain.
    pub heads: usize,
    /// A line's number times the scatter is shifted down so far to choose its head.
    pub hash_shift: u64,
    /// A way's record, which starts with its tag, is at this plus its link times the size of one.
    pub records_bias: usize,
    /// A way's content is at this plus twice the address of its record.
    pub content_bias: usize,
    /// A way's original is so far beyond its content.
    pub original_offset: usize,
    /// The address of a count, and of a list to which a record's address must be added before the way gets a footprint.
    pub listed: usize,
    /// Where to store the words of a [`Use::Lock`], with the address of its record above them.
    pub last_lock: usize,
}

impl Geometry {
    /// See [`Self::hash_shift`].
    pub const SCATTER: u64 = 0x9e37_79b9_7f4a_7c15;
    /// A home's lines lie in the order in which they will be used. So a search has the host fetch the way that is so far beyond.
    pub const PREFETCHED_WAYS: usize = 3;
    /// The size of a record.
    pub const RECORD_BYTES: usize = size_of::<Record>();
    /// Where a record has its [`Footprint`].
    pub const FOOTPRINT: usize = offset_of!(Record, footprint);
    /// Where it has a split line's readable words, and then the writable.
    pub const SPLIT: usize = offset_of!(Record, split);
    /// Where it has the next link of its chain.
    pub const NEXT: usize = offset_of!(Record, next);
    /// Where it has a byte that is 1 once it need not be listed.
    pub const IS_LISTED: usize = offset_of!(Record, is_listed);
    /// The same for a byte that is 1 once its content need not be copied to its original before it is written.
    pub const IS_SAVED: usize = offset_of!(Record, is_saved);
}

const _: () = assert!(2 * Geometry::RECORD_BYTES == LINE_BYTES);

impl LineCache {
    /// An empty cache, with room for at least so many lines, which must be fewer than 65,536.
    pub fn new(lines: usize) -> io::Result<Self> {
        let cache = Self::build(lines, false)?;
        for record in &cache.index.records {
            record.is_listed.store(true, Relaxed);
            record.is_saved.store(true, Relaxed);
        }
        Ok(cache)
    }

    /// Marks a line as requested, in a way of its own.
    #[inline]
    pub fn reserve(&self, line: LineNumber) -> Result<(), SetFull> {
        let way =
            self.way_of(line).or_else(|| self.index.add(line)).ok_or_else(|| self.choose_victim(line))?;
        self.tag(way).store(self.tag(way).load(Relaxed) | tag::REQUESTED, Relaxed);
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
        match rights.most() {
            Some(_) => self.set_rights(way, tag & !tag::WRITTEN, rights),
            None if tag & tag::REQUESTED != 0 => {
                self.set_rights(way, tag & (tag::NAME | tag::REQUESTED), rights)
            }
            None => self.free(way),
        }
        (tag & tag::WRITTEN != 0).then(|| self.frame(way).to_bytes())
    }

    /// Every line that was written, with its content. Each then counts as unwritten.
    pub fn clean(&self) -> impl Iterator<Item = (LineNumber, LineBytes)> {
        self.revise();
        self.tags().filter(|(_, tag)| tag & tag::WRITTEN != 0).map(|(way, tag)| {
            self.tag(way).store(tag & !tag::WRITTEN, Relaxed);
            (tag::line(tag), self.frame(way).to_bytes())
        })
    }

    /// Frees every way.
    pub fn clear(&mut self) {
        self.taken_ways().for_each(|way| self.free(way));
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
        Some(self.search(line)?.1 & tag::USED != 0)
    }

    /// Whether the hart has written a line.
    pub fn is_written(&self, line: LineNumber) -> bool {
        self.search(line).is_some_and(|(_, tag)| tag & tag::WRITTEN != 0)
    }

    /// Every line that has a way.
    pub fn lines(&self) -> impl Iterator<Item = LineNumber> {
        self.tags().map(|(_, tag)| tag::line(tag))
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

    /// [Foresees](Self::foresee) a line, and shows it as [`Self::peek`] does, but in place. Also says whether it has been used.
    #[inline]
    pub fn preview(&self, line: LineNumber, foresees: bool) -> Option<(LineFrame, Access, bool)> {
        let (way, tag) = self.search(line)?;
        prefetch(self.tag(way).as_ptr().addr() + Geometry::PREFETCHED_WAYS * Geometry::RECORD_BYTES);
        prefetch(self.frame(way).address() + Geometry::PREFETCHED_WAYS * LINE_BYTES);
        let most = self.rights(way, tag).most()?;
        self.tag(way).store(if foresees { tag | tag::FORESEEN } else { tag }, Relaxed);
        Some((self.frame(way), most, tag & tag::USED != 0))
    }

    /// It changes whenever a right, a mark or a footprint is taken away. Until then an access that has hit would hit again, in
    /// the same way, and leave nothing new.
    #[inline]
    pub fn revision(&self) -> u64 {
        self.revision.load(Relaxed)
    }

    /// Where it lies, for as long as it lives.
    pub fn geometry(&self) -> Geometry {
        let (records, (heads, hash_shift)) =
            (self.index.records.as_ptr().expose_provenance(), self.index.heads());
        Geometry {
            heads,
            hash_shift: hash_shift.into(),
            records_bias: records - Geometry::RECORD_BYTES,
            content_bias: self.frame(0).address().wrapping_sub(records.wrapping_mul(2)),
            original_offset: self.original_frames * PAGE_BYTES,
            listed: self.listed.as_ptr().expose_provenance(),
            last_lock: self.last_lock.as_ptr().expose_provenance(),
        }
    }
}

/// For lines that are only copies, whose user chooses which to drop and needs to know what was done to them.
impl LineCache {
    /// As [`Self::new`], but it lists the ways that have a [`Footprint`], and keeps their [originals](Self::original).
    pub fn with_footprints(lines: usize) -> io::Result<Self> {
        Self::build(lines, true)
    }

    fn build(lines: usize, has_footprints: bool) -> io::Result<Self> {
        let ways = lines.max(CANDIDATES);
        let (frames, last_lock, revision) = (ways.div_ceil(PAGE_LINES), Box::default(), AtomicU64::new(0));
        let (original_frames, most_listed) = if has_footprints { (frames, ways) } else { (0, 0) };
        let (index, content) = (LineIndex::new(ways), Region::in_ram(frames + original_frames)?);
        Ok(Self {
            index,
            content,
            original_frames,
            listed: sparse_table(1 + most_listed),
            last_lock,
            revision,
        })
    }

    /// A way's content as it was when the footprints were last cleared, or when it came.
    #[inline]
    pub fn original(&self, way: usize) -> LineFrame {
        let is_saved = self.index.records[way].is_saved.load(Relaxed);
        self.frame(way + if is_saved { self.original_frames * PAGE_LINES } else { 0 })
    }

    /// Says that this core is about to search for many lines.
    pub fn expect_many(&self) {
        self.index.expect_many();
    }

    /// How many ways it has.
    pub fn ways(&self) -> usize {
        self.index.records.len()
    }

    /// Those that have a line, in order. Each may be freed once it has been reached.
    #[inline]
    pub fn taken_ways(&self) -> impl Iterator<Item = usize> {
        self.index.taken_ways()
    }

    /// Says that this core is about to look for a line.
    #[inline]
    pub fn expect_search(&self, line: LineNumber) {
        prefetch(self.index.head(line).as_ptr().addr());
    }

    /// The way that has a line.
    #[inline]
    pub fn way_of(&self, line: LineNumber) -> Option<usize> {
        Some(self.search(line)?.0)
    }

    /// The line that a way has.
    #[inline]
    pub fn line_in(&self, way: usize) -> Option<LineNumber> {
        Some(self.tag(way).load(Relaxed)).filter(|&tag| tag != 0).map(tag::line)
    }

    /// Gives a way to a line that has none, if one is free. The hart may do anything with that line.
    #[inline]
    pub fn add(&self, line: LineNumber) -> Option<usize> {
        let way = self.index.add(line)?;
        self.tag(way).store(line.0 | tag::TAKEN | tag::READ | tag::WRITE, Relaxed);
        Some(way)
    }

    /// Frees a way that has a line.
    #[inline]
    pub fn free(&self, way: usize) {
        self.revise();
        self.index.remove(way);
    }

    /// Sets the rights to a way's line. A word may be writable and not readable.
    #[inline]
    pub fn restrict(&self, way: usize, rights: Rights) {
        self.set_rights(way, self.tag(way).load(Relaxed), rights);
    }

    /// What has been done to a way's line since that was last cleared.
    #[inline]
    pub fn footprint(&self, way: usize) -> Option<Footprint> {
        Some(self.index.records[way].footprint.load(Relaxed))
            .filter(|&bits| bits != 0)
            .map(Footprint::from_bits)
    }

    /// Adds to that, before the access is made.
    #[inline]
    pub fn note(&self, way: usize, usage: Use, words: Words) {
        let record = &self.index.records[way];
        let address = std::ptr::from_ref(record).addr();
        if !record.is_listed.load(Relaxed) {
            record.is_listed.store(true, Relaxed);
            let count = self.listed[0].load(Relaxed) + 1;
            self.listed[0].store(count, Relaxed);
            self.listed[count].store(address, Relaxed);
        }
        if usage != Use::Load && !record.is_saved.load(Relaxed) {
            record.is_saved.store(true, Relaxed);
            self.original(way).write(&self.frame(way).to_bytes());
        }
        let mut footprint = Footprint::from_bits(record.footprint.load(Relaxed));
        footprint.note(usage, words);
        record.footprint.store(footprint.to_bits(), Relaxed);
        if usage == Use::Lock {
            self.last_lock.store((address as u64) << u16::BITS | u64::from(words.0), Relaxed);
        }
    }

    /// Every way that has a footprint, in about the order of their first uses. The host fetches them ahead of need.
    #[inline]
    pub fn footprints(&self) -> impl Iterator<Item = (usize, Footprint)> {
        const AHEAD: usize = 8;
        let later = |position: usize| {
            Some(self.way_at(self.listed[..self.most_footprints()].get(position)?.load(Relaxed)))
        };
        self.listed_ways().enumerate().filter_map(move |(position, way)| {
            if let Some(way) = later(position + 2 * AHEAD) {
                prefetch(self.tag(way).as_ptr().addr());
                prefetch(self.frame(way).address());
            }
            later(position + AHEAD).inspect(|&way| prefetch(self.original(way).address()));
            Some((way, self.footprint(way)?))
        })
    }

    /// There are no more of those than this.
    pub fn most_footprints(&self) -> usize {
        self.listed[0].load(Relaxed)
    }

    /// Clears them all.
    pub fn clear_footprints(&self) {
        self.revise();
        for record in self.listed_ways().map(|way| &self.index.records[way]) {
            record.footprint.store(0, Relaxed);
            record.is_listed.store(false, Relaxed);
            record.is_saved.store(false, Relaxed);
        }
        self.listed[0].store(0, Relaxed);
    }

    /// The way and the position of the word that a [`Use::Lock`] last had.
    pub fn last_lock(&self) -> Option<(usize, usize)> {
        let bits = Some(self.last_lock.load(Relaxed)).filter(|&bits| bits != 0)?;
        Some((self.way_at((bits >> u16::BITS) as usize), bits.trailing_zeros() as usize))
    }

    #[inline]
    fn listed_ways(&self) -> impl Iterator<Item = usize> {
        self.listed[1..][..self.most_footprints()].iter().map(|record| self.way_at(record.load(Relaxed)))
    }

    #[inline]
    fn way_at(&self, record: usize) -> usize {
        (record - self.index.records.as_ptr().addr()) / Geometry::RECORD_BYTES
    }
}

impl LineCache {
    /// The number of a line's way, and its tag.
    #[inline]
    fn search(&self, line: LineNumber) -> Option<(usize, u64)> {
        self.index.search(line)
    }

    #[inline]
    fn revise(&self) {
        self.revision.store(self.revision() + 1, Relaxed);
    }

    /// The search starts at a way that depends on the line, so that no way is always the one to go.
    #[cold]
    fn choose_victim(&self, line: LineNumber) -> SetFull {
        let first = (line.0.wrapping_mul(Geometry::SCATTER) >> u32::BITS) as usize;
        let ways = (0..CANDIDATES).map(|number| (first + number * self.ways() / CANDIDATES) % self.ways());
        let held = ways.map(|way| self.tag(way).load(Relaxed)).filter(|tag| tag & tag::REQUESTED == 0);
        SetFull {
            victim: held.min_by_key(|tag| tag & (tag::USED | tag::FORESEEN) != tag::USED).map(tag::line),
        }
    }

    #[inline]
    fn rights(&self, way: usize, tag: u64) -> Rights {
        if tag & tag::SPLIT != 0 {
            let both = self.index.records[way].split.load(Relaxed);
            return Rights { readable: Words(both as u16), writable: Words((both >> u16::BITS) as u16) };
        }
        let words = |right| if tag & right != 0 { Words::ALL } else { Words::NONE };
        Rights { readable: words(tag::READ), writable: words(tag::WRITE) }
    }

    /// Gives a way a tag, with other rights.
    #[inline]
    fn set_rights(&self, way: usize, tag: u64, rights: Rights) {
        self.revise();
        let bits = match rights.most() {
            Some(most) if rights != most.into() => {
                self.index.records[way]
                    .split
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
        self.taken_ways().map(|way| (way, self.tag(way).load(Relaxed)))
    }

    #[inline]
    fn tag(&self, way: usize) -> &AtomicU64 {
        &self.index.records[way].tag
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
