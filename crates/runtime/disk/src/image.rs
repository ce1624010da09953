//! One disk of a copy: a sparse file with its content, and another with its checksums.
//!
//! Nothing is read without being checked. A write to a part of a block checks the rest of it first, so that damage
//! never gets a good checksum.

use std::borrow::Cow;
use std::collections::btree_map::{BTreeMap, Entry};
use std::io;
use std::ops::Range;
use std::path::Path;

use serde::{Deserialize, Serialize};
use spanvm_protection::redo::Point;

use crate::audit::Audit;
use crate::checksums::{Checksums, Sum};
use crate::intent::Intent;
use crate::ledger::{SECTOR_SPAN_BYTES, term};
use crate::paced_file::{Access, PacedFile};
use crate::pulse::Pulse;
use crate::sparse::{BLOCK_BYTES, CHUNK_BYTES, non_zero_extents};
use crate::{Damage, Edit, Extent, Span, Stamp, layout};

const BLOCK: usize = BLOCK_BYTES as usize;

/// A part of a disk, as recovery finds it. Whatever no piece covers is sound, and all zeros.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Piece {
    /// Blocks that match their checksums, or the intent of the last change.
    Sound(Extent),
    /// A block that does not, or whose checksum may be an old one.
    Damaged(Extent),
}

impl Piece {
    /// What was found.
    pub fn extent(&self) -> &Extent {
        let (Self::Sound(extent) | Self::Damaged(extent)) = self;
        extent
    }
}

#[derive(Debug)]
pub(crate) struct Image {
    disk: usize,
    bytes: u64,
    data: PacedFile,
    sums: Checksums,
}

impl Image {
    pub fn open(copy: &Path, disk: usize, bytes: u64, access: Access, pulse: &Pulse) -> io::Result<Self> {
        let data =
            PacedFile::open(layout::image_path(copy, disk), bytes, access, pulse.clone())?.exactly(bytes)?;
        let sums = Checksums::open(layout::sums_path(copy, disk), bytes, access, pulse.clone())?;
        let mut image = Self { disk, bytes, data, sums };
        if access == Access::Write {
            image.sums.keep_ledger(Audit::of(&image, || io::Result::Ok(()))?.into_ledger()?);
        }
        Ok(image)
    }

    pub fn files(&mut self) -> [&mut PacedFile; 2] {
        [&mut self.data, self.sums.file()]
    }

    /// Refuses files that have been cut short or overwritten from outside.
    pub fn check_files(&self) -> io::Result<()> {
        self.data.check_length().and_then(|()| self.sums.check_header())
    }

    /// Fails with [`Damage`] for the first run of blocks that do not match their checksums.
    pub fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let blocks = self.blocks_around(offset, buffer.len());
        if blocks != (offset..offset + buffer.len() as u64) {
            let mut whole = vec![0; (blocks.end - blocks.start) as usize];
            self.read(blocks.start, &mut whole)?;
            buffer.copy_from_slice(&whole[(offset - blocks.start) as usize..][..buffer.len()]);
            return Ok(());
        }
        let matches = self.read_and_compare(offset, buffer)?;
        let Some(first) = matches.iter().position(|&matches| !matches) else { return Ok(()) };
        let run = matches[first..].iter().take_while(|&&matches| !matches).count();
        let start = offset + (first * BLOCK) as u64;
        let bytes = ((run * BLOCK) as u64).min(blocks.end - start).min(CHUNK_BYTES);
        Err(Damage { file: self.data.path().clone(), span: Span { disk: self.disk, offset: start, bytes } }
            .into())
    }

    pub fn write(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        let blocks = self.blocks_around(offset, data.len());
        let mut whole = Vec::new();
        if blocks != (offset..offset + data.len() as u64) {
            whole.resize((blocks.end - blocks.start) as usize, 0);
            let (before, rest) = whole.split_at_mut((offset - blocks.start) as usize);
            let (middle, after) = rest.split_at_mut(data.len());
            middle.copy_from_slice(data);
            for (at, edge) in [(blocks.start, before), (offset + data.len() as u64, after)] {
                if !edge.is_empty() {
                    self.read(at, edge)?;
                }
            }
        }
        self.write_blocks(&blocks, if whole.is_empty() { data } else { &whole })
    }

    pub fn zero(&mut self, offset: u64, bytes: u64) -> io::Result<()> {
        let (hole, edges) = hole_and_edges(offset, bytes);
        for (at, zeros) in edges {
            self.write(at, zeros)?;
        }
        if hole.is_empty() {
            return Ok(());
        }
        self.data.zero(hole.clone())?;
        self.sums.zero(&hole)
    }

    pub fn note_mark(&mut self, mark: Point) {
        self.sums.note_mark(mark);
    }

    /// Durably says what these edits, and no others, may leave until the next sync.
    pub fn announce<'a>(&mut self, edits: impl Iterator<Item = &'a Edit>) -> io::Result<()> {
        let mut draft = Draft { image: self, intent: Intent::default(), blocks: BTreeMap::new() };
        for edit in edits {
            match *edit {
                Edit::Write { offset, ref data, .. } => draft.write(offset, data),
                Edit::Zero(span) => draft.zero(span),
            }
        }
        let intent = draft.intent;
        self.sums.write_intent(&intent)
    }

    pub fn sync(&mut self, stamp: Stamp) -> io::Result<()> {
        self.data.sync()?;
        self.sums.sync(stamp)
    }

    /// Durably gives their checksums to the blocks that the last change has left in any state that its intent allows.
    pub fn settle(&mut self) -> io::Result<()> {
        let intent = self.sums.read_intent();
        for Range { start: mut from, end } in intent.ranges() {
            while let Some(start) = self.next_data_in(from..end.min(self.bytes), &intent)? {
                from = end.min(self.bytes).min(start + CHUNK_BYTES);
                let mut chunk = vec![0; (from - start) as usize];
                let matches = self.read_and_compare(start, &mut chunk)?;
                for ((offset, block), matches) in
                    (start..).step_by(BLOCK).zip(chunk.chunks_mut(BLOCK)).zip(matches)
                {
                    if !matches && intent.settle(offset, block, self.sums.digest()) {
                        self.write_blocks(&(offset..offset + block.len() as u64), block)?;
                    }
                }
            }
        }
        // The header then ends the intent, so the table must not come after it.
        self.files().into_iter().try_for_each(PacedFile::sync)?;
        self.sync(Stamp::default())
    }

    /// Skips the holes of a range that may be gigabytes long.
    fn next_data_in(&self, range: Range<u64>, intent: &Intent) -> io::Result<Option<u64>> {
        let is_written = intent.has_block_at(range.start) || range.is_empty();
        let start = if is_written { Some(range.start) } else { self.next_data(range.start)? };
        Ok(start.filter(|start| range.contains(start)))
    }

    pub fn sums(&self) -> &Checksums {
        &self.sums
    }

    /// For each block under a sector of the table, how the sector's digest would differ with the block's own checksum.
    /// `None` if that cannot be read, or if a block of the last change is damaged, whose checksum may not have been synced.
    pub fn differences(&self, sector: u64, intent: &Intent) -> Option<Vec<u64>> {
        let range = sector * SECTOR_SPAN_BYTES..self.bytes.min((sector + 1) * SECTOR_SPAN_BYTES);
        let (sums, digest) = (self.sums.read(&range).ok()?, self.sums.digest());
        let is_hole = self.data.next_data(range.start).ok()?.is_none_or(|start| start >= range.end);
        if is_hole && sums.iter().all(|&sum| sum == Sum::default()) {
            return Some(Vec::new());
        }
        let mut blocks = vec![0; (range.end - range.start) as usize];
        self.data.read(range.start, &mut blocks).ok()?;
        let all = range.step_by(BLOCK).zip(blocks.chunks_mut(BLOCK)).zip(sums);
        all.filter(|((_, block), sum)| digest.sum_of(block) != *sum)
            .map(|((offset, block), sum)| {
                let is_known = intent.settle(offset, block, digest) || !intent.has_block_at(offset);
                let number = offset / BLOCK_BYTES;
                is_known.then(|| term(number, sum) ^ term(number, digest.sum_of(block)))
            })
            .collect()
    }

    /// Skips holes, but not one where a checksum says that there should be data.
    pub fn next_data(&self, from: u64) -> io::Result<Option<u64>> {
        let data = self.data.next_data(from)?.map(|start| from.max(start - start % BLOCK_BYTES));
        let hole = from.next_multiple_of(BLOCK_BYTES)..data.unwrap_or(self.bytes);
        Ok(self.sums.next_written(hole)?.or(data))
    }

    pub fn used_bytes(&self) -> io::Result<u64> {
        Ok(self.data.used_bytes()? + self.sums.used_bytes()?)
    }

    /// The pieces of the first chunk that has data, from a block on, and where that chunk ends.
    ///
    /// A block counts as damaged if it or its checksum cannot be read, or if the audit doubts it.
    pub fn next_pieces(&self, from: u64, audit: &Audit) -> Option<(Vec<Piece>, u64)> {
        let data = self.next_data(from).unwrap_or(Some(from));
        let start =
            data.into_iter().chain(audit.next_doubt(from)).min().filter(|&start| start < self.bytes)?;
        let mut chunk = vec![0; CHUNK_BYTES.min(self.bytes - start) as usize];
        let matches = match self.read_and_compare(start, &mut chunk) {
            Ok(matches) => Vec::from_iter(matches.into_iter().map(Some)),
            Err(_) => {
                let blocks = (start..).step_by(BLOCK).zip(chunk.chunks_mut(BLOCK));
                blocks.map(|(offset, block)| self.read_and_compare(offset, block).ok()?.pop()).collect()
            }
        };
        let mut pieces = Vec::new();
        for ((offset, block), matches) in (start..).step_by(BLOCK).zip(chunk.chunks_mut(BLOCK)).zip(matches) {
            let is_doubted = audit.next_doubt(offset) == Some(offset);
            let is_sound = |matches| matches || audit.intent.settle(offset, block, self.sums.digest());
            if !matches.is_some_and(is_sound) || is_doubted {
                pieces.push(Piece::Damaged(Extent { offset, data: block.to_vec() }));
                block.fill(0);
            }
        }
        pieces.extend(non_zero_extents(start, &chunk).into_iter().map(Piece::Sound));
        Some((pieces, start + chunk.len() as u64))
    }

    fn blocks_around(&self, offset: u64, bytes: usize) -> Range<u64> {
        offset - offset % BLOCK_BYTES..(offset + bytes as u64).next_multiple_of(BLOCK_BYTES).min(self.bytes)
    }

    /// Says for each block whether it matches its checksum.
    fn read_and_compare(&self, offset: u64, blocks: &mut [u8]) -> io::Result<Vec<bool>> {
        self.data.read(offset, blocks)?;
        let sums = self.sums.read(&(offset..offset + blocks.len() as u64))?;
        Ok(blocks
            .chunks(BLOCK)
            .zip(sums)
            .map(|(block, sum)| self.sums.digest().sum_of(block) == sum)
            .collect())
    }

    /// The checksums go first, so that a disk with no room for them fails before any data has changed.
    fn write_blocks(&mut self, range: &Range<u64>, blocks: &[u8]) -> io::Result<()> {
        let old = self.sums.read(range)?;
        let new = Vec::from_iter(blocks.chunks(BLOCK).map(|block| self.sums.digest().sum_of(block)));
        let outcome = self.sums.write(range.start, &new).and_then(|()| self.data.write(range.start, blocks));
        // If this fails too, the blocks count as damaged, which is safe.
        outcome.inspect_err(|_| drop(self.restore_sums(range, old)))
    }

    /// Gives each block that a failed write did not reach its old checksum back.
    fn restore_sums(&mut self, range: &Range<u64>, mut old: Vec<Sum>) -> io::Result<()> {
        let matches = self.read_and_compare(range.start, &mut vec![0; (range.end - range.start) as usize])?;
        for ((old, present), matches) in old.iter_mut().zip(self.sums.read(range)?).zip(matches) {
            *old = if matches { present } else { *old };
        }
        self.sums.write(range.start, &old)
    }
}

/// Works out the intent of some edits, and changes nothing.
struct Draft<'a> {
    image: &'a Image,
    intent: Intent,
    /// The blocks that the edits so far have written, as they will be then.
    blocks: BTreeMap<u64, Cow<'a, [u8]>>,
}

impl<'a> Draft<'a> {
    fn write(&mut self, offset: u64, data: &'a [u8]) {
        let (range, end) = (self.image.blocks_around(offset, data.len()), offset + data.len() as u64);
        let mut old = vec![0; (range.end - range.start) as usize];
        // What cannot be read must not stop the write that would mend it.
        let matches = self.image.read_and_compare(range.start, &mut old).unwrap_or_default();
        for (index, (start, old)) in range.step_by(BLOCK).zip(old.chunks(BLOCK)).enumerate() {
            let (from, to) = (start.max(offset), end.min(start + old.len() as u64));
            let is_sound = matches.get(index) == Some(&true);
            let new = &data[(from - offset) as usize..(to - offset) as usize];
            let is_whole = new.len() == old.len();
            let unless_whole = |rest: &[u8]| if is_whole { Cow::Borrowed(new) } else { rest.to_vec().into() };
            let block = match self.blocks.entry(start) {
                Entry::Occupied(block) => block.into_mut(),
                Entry::Vacant(block) if self.intent.has_hole_at(start) => {
                    block.insert(unless_whole(&[0; BLOCK][..old.len()]))
                }
                Entry::Vacant(block) if is_sound => {
                    self.intent.add_version(start, old, self.image.sums.digest());
                    block.insert(unless_whole(old))
                }
                Entry::Vacant(block) if is_whole => block.insert(new.into()),
                // This write will fail, and the damage that it leaves must get no checksum.
                Entry::Vacant(_) => continue,
            };
            match is_whole {
                true => *block = new.into(),
                false => block.to_mut()[(from - start) as usize..][..new.len()].copy_from_slice(new),
            }
            self.intent.add_version(start, block, self.image.sums.digest());
        }
    }

    fn zero(&mut self, span: Span) {
        let (hole, edges) = hole_and_edges(span.offset, span.bytes);
        edges.for_each(|(at, zeros)| self.write(at, zeros));
        self.blocks.range_mut(hole.clone()).for_each(|(_, block)| block.to_mut().fill(0));
        self.intent.add_hole(hole);
    }
}

/// The whole blocks in a range, and zeros for the parts of blocks before and after them.
fn hole_and_edges(offset: u64, bytes: u64) -> (Range<u64>, impl Iterator<Item = (u64, &'static [u8])>) {
    let end = offset + bytes;
    let start_of_hole = offset.next_multiple_of(BLOCK_BYTES).min(end);
    let hole = start_of_hole..(end - end % BLOCK_BYTES).max(start_of_hole);
    let edges = [offset..hole.start, hole.end..end].into_iter().filter(|edge| !edge.is_empty());
    (hole, edges.map(|edge| (edge.start, &[0; BLOCK][..(edge.end - edge.start) as usize])))
}
