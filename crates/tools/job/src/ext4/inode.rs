//! An inode, and the way from an offset in its file to a block of the disk.
//!
//! A hole reads as zeros. So does an extent that has been given room and not written, whose blocks still have an older file's bytes.

use std::io;

use super::superblock::LEAST_INODE_BYTES;
use super::{Ext4, crc, damaged, field};
use crate::file_time::FileTime;

/// The fields of an inode, by their offsets.
const MODE: usize = 0x00;
const SIZE_LOW: usize = 0x04;
const MODIFIED: usize = 0x10;
const NAMES: usize = 0x1a;
const FLAGS: usize = 0x20;
const MAP: usize = 0x28;
const GENERATION: usize = 0x64;
const SIZE_HIGH: usize = 0x6c;
const CHECKSUM_LOW: usize = 0x7c;
const EXTRA_BYTES: usize = 0x80;
const CHECKSUM_HIGH: usize = 0x82;
const MODIFIED_EXTRA: usize = 0x88;
/// Those of a group's descriptor.
const INODE_TABLE_LOW: usize = 0x08;
const INODE_TABLE_HIGH: usize = 0x28;

const HAS_INDEX: u64 = 0x1000;
/// What the runner sets on a file and on a folder that lie under a mount, in `guest/linux/runner/covered.c`.
const COVERED_FILE: u64 = 0x8000;
const COVERED_FOLDER: u64 = 0x2_0000;
const HAS_EXTENTS: u64 = 0x8_0000;
const MAP_BYTES: usize = 60;
const MOST_FILE_BLOCKS: u64 = 1 << 32;
const MOST_LINK_BYTES: u64 = 4095;
const DIRECT_BLOCKS: u64 = 12;
/// A node of an extent tree is a header and entries, all of one size.
const ENTRY_BYTES: usize = 12;
const EXTENT_MAGIC: u64 = 0xf30a;
const MOST_TREE_DEPTH: u64 = 5;
/// An extent that has not been written has this added to its length.
const UNWRITTEN: u64 = 1 << 15;

/// A file, folder or link on the disk.
#[derive(Clone, Debug)]
pub struct Inode {
    /// Which one it is.
    pub number: u64,
    /// Its kind and permissions, as `stat` has them.
    pub mode: u32,
    /// The size that it claims.
    pub bytes: u64,
    pub(crate) modified: FileTime,
    pub(super) is_removed: bool,
    /// Where the checksums of its structures begin.
    pub(super) seed: u32,
    flags: u64,
    /// The root of its extent tree, its first block numbers, or the target of a short link.
    map: [u8; MAP_BYTES],
}

/// What an inode is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it")]
pub enum InodeKind {
    File,
    Folder,
    Link,
    Other,
}

/// Consecutive blocks of a file, which are zeros unless they have a place on the disk.
pub(super) struct Span {
    pub place: Option<u64>,
    blocks: u64,
}

impl Inode {
    /// What it is.
    pub fn kind(&self) -> InodeKind {
        match self.mode & 0o170_000 {
            0o100_000 => InodeKind::File,
            0o040_000 => InodeKind::Folder,
            0o120_000 => InodeKind::Link,
            _ => InodeKind::Other,
        }
    }

    /// The guest did not see what lies under a mount, but another file system's file in its place.
    pub(crate) fn check_uncovered(&self) -> io::Result<()> {
        let mark = if self.kind() == InodeKind::Folder { COVERED_FOLDER } else { COVERED_FILE };
        match self.flags & mark {
            0 => Ok(()),
            _ => Err(io::Error::other("the job had mounted something there, which is not on this disk")),
        }
    }

    pub(super) fn has_index(&self) -> bool {
        self.flags & HAS_INDEX != 0
    }
}

/// A large inode has one more field for it: two higher bits of the seconds, and the nanoseconds.
fn modification_time(raw: &[u8]) -> FileTime {
    let end = MODIFIED_EXTRA + 4;
    let has_extra = raw.len() >= end && LEAST_INODE_BYTES + field(raw, EXTRA_BYTES, 2) >= end as u64;
    let extra = if has_extra { field(raw, MODIFIED_EXTRA, 4) } else { 0 };
    FileTime::new(i64::from(field(raw, MODIFIED, 4) as i32) + ((extra as i64 & 3) << 32), extra >> 2)
}

impl Ext4 {
    pub(super) fn inode(&self, number: u64) -> io::Result<Inode> {
        let mut raw = self.raw_inode(number)?;
        let seed = crc(self.superblock.checksum_seed(), &(number as u32).to_le_bytes());
        let inode = Inode {
            number,
            mode: field(&raw, MODE, 2) as u32,
            bytes: field(&raw, SIZE_HIGH, 4) << 32 | field(&raw, SIZE_LOW, 4),
            modified: modification_time(&raw),
            is_removed: field(&raw, NAMES, 2) == 0,
            seed: crc(seed, &raw[GENERATION..][..4]),
            flags: field(&raw, FLAGS, 4),
            map: *raw[MAP..].first_chunk().expect("every inode has a map"),
        };
        let has_high_half = raw.len() as u64 > LEAST_INODE_BYTES && field(&raw, EXTRA_BYTES, 2) >= 4;
        let halves = &[CHECKSUM_LOW, CHECKSUM_HIGH][..1 + usize::from(has_high_half)];
        let stored = Vec::from_iter(halves.iter().flat_map(|&at| [raw[at], raw[at + 1]]));
        halves.iter().for_each(|&at| raw[at..][..2].fill(0));
        if self.superblock.has_checksums() && !crc(inode.seed, &raw).to_le_bytes().starts_with(&stored) {
            return Err(damaged("its inode does not match its checksum"));
        } else if inode.mode == 0 || inode.bytes > MOST_FILE_BLOCKS * self.block_bytes() {
            return Err(damaged("its inode is damaged"));
        }
        Ok(inode)
    }

    fn raw_inode(&self, number: u64) -> io::Result<Vec<u8>> {
        let (layout, index) = (&self.superblock, number.checked_sub(1).ok_or(damaged("it has no inode"))?);
        let (group, index) = (index / layout.inodes_per_group(), index % layout.inodes_per_group());
        let descriptor =
            self.table_entry(layout.first_descriptor_block(), group, layout.descriptor_bytes())?;
        let high =
            if descriptor.len() > INODE_TABLE_HIGH { field(&descriptor, INODE_TABLE_HIGH, 4) } else { 0 };
        self.table_entry(high << 32 | field(&descriptor, INODE_TABLE_LOW, 4), index, layout.inode_bytes())
    }

    fn table_entry(&self, first_block: u64, index: u64, entry_bytes: u64) -> io::Result<Vec<u8>> {
        let offset = index * entry_bytes;
        let block = self.block(first_block.saturating_add(offset / self.block_bytes()))?;
        Ok(block[(offset % self.block_bytes()) as usize..][..entry_bytes as usize].to_vec())
    }

    /// Where a link leads.
    pub fn link_target(&self, link: &Inode) -> io::Result<Vec<u8>> {
        let target = match link.bytes {
            long if long > MOST_LINK_BYTES => Vec::new(),
            short if short < MAP_BYTES as u64 => link.map[..short as usize].to_vec(),
            _ => self.read(link, 0, MOST_LINK_BYTES)?,
        };
        if target.is_empty() || target.contains(&0) {
            Err(damaged("the link is damaged"))
        } else {
            Ok(target)
        }
    }

    /// A file's bytes from `offset` on: `most_bytes` of them, unless it ends first.
    pub fn read(&self, inode: &Inode, offset: u64, most_bytes: u64) -> io::Result<Vec<u8>> {
        let (block_bytes, end) = (self.block_bytes(), inode.bytes.min(offset.saturating_add(most_bytes)));
        let (mut bytes, mut at) = (Vec::with_capacity(end.saturating_sub(offset) as usize), offset);
        while at < end {
            let Span { place, blocks } = self.locate(inode, at / block_bytes)?;
            for step in 0..blocks.min(end.div_ceil(block_bytes) - at / block_bytes) {
                let zeros = || Ok(vec![0; block_bytes as usize]);
                let block = place.map_or_else(zeros, |place| self.block(place + step))?;
                let rest = &block[(at % block_bytes) as usize..];
                bytes.extend(&rest[..rest.len().min((end - at) as usize)]);
                at = offset + bytes.len() as u64;
            }
        }
        Ok(bytes)
    }

    /// Where a file's first data is from `offset` on, or else its end.
    pub fn next_data(&self, inode: &Inode, mut offset: u64) -> io::Result<u64> {
        while offset < inode.bytes
            && let Span { place: None, blocks } = self.locate(inode, offset / self.block_bytes())?
        {
            offset = (offset / self.block_bytes() + blocks) * self.block_bytes();
        }
        Ok(offset.min(inode.bytes))
    }

    /// The span that begins with a block of a file. It has at least that block.
    pub(super) fn locate(&self, inode: &Inode, block: u64) -> io::Result<Span> {
        if inode.flags & HAS_EXTENTS == 0 {
            return self.locate_by_block_map(inode, block);
        }
        let (mut node, mut most_depth) = (inode.map.to_vec(), MOST_TREE_DEPTH);
        let mut next_entry = u64::from(u32::MAX).max(block) + 1;
        loop {
            let (entries, depth) = entries_of(&node, most_depth)?;
            let begun = entries.partition_point(|entry| field(entry, 0, 4) <= block);
            next_entry = entries.get(begun).map_or(next_entry, |entry| next_entry.min(field(entry, 0, 4)));
            let hole = Span { place: None, blocks: next_entry - block };
            let Some(entry) = entries[..begun].last() else { return Ok(hole) };
            if depth == 0 {
                return Ok(span_in(entry, block).unwrap_or(hole));
            }
            node = self.block(field(entry, 4, 6))?;
            let covered = ENTRY_BYTES * (1 + field(&node, 4, 2) as usize);
            let checksum = node.get(covered..covered + 4).ok_or(damaged("its extent tree is damaged"))?;
            self.verify(inode, &node[..covered], field(checksum, 0, 4), "its extent tree")?;
            most_depth = depth - 1;
        }
    }

    /// The older way: twelve block numbers, and then those of trees of block numbers that are one, two and three deep.
    fn locate_by_block_map(&self, inode: &Inode, block: u64) -> io::Result<Span> {
        let (fan_out, mut rest) = (self.block_bytes() / 4, block);
        let depths = (0..DIRECT_BLOCKS).map(|_| 0).chain(1..=3);
        for (root, depth) in inode.map.as_chunks::<4>().0.iter().zip(depths) {
            if let Some(beyond) = rest.checked_sub(fan_out.pow(depth)) {
                rest = beyond;
                continue;
            }
            // `place` is that of a table for so many `blocks`, or in the end that of the one block.
            let (mut place, mut blocks) = (field(root, 0, 4), fan_out.pow(depth));
            while place != 0 && blocks > 1 {
                blocks /= fan_out;
                place = field(&self.table_entry(place, rest / blocks % fan_out, 4)?, 0, 4);
            }
            return Ok(Span {
                place: Some(place).filter(|&place| place != 0),
                blocks: blocks - rest % blocks,
            });
        }
        Err(damaged("it is longer than its block map"))
    }
}

/// The entries of a node of an extent tree, and the node's height above the leaves.
fn entries_of(node: &[u8], most_depth: u64) -> io::Result<(&[[u8; ENTRY_BYTES]], u64)> {
    let (count, depth) = (field(node, 2, 2) as usize, field(node, 6, 2));
    let is_sound = field(node, 0, 2) == EXTENT_MAGIC && depth <= most_depth;
    let entries = node.as_chunks().0.get(1..=count).filter(|_| is_sound);
    let entries = entries.filter(|entries| entries.is_sorted_by_key(|entry| field(entry, 0, 4)));
    Ok((entries.ok_or(damaged("its extent tree is damaged"))?, depth))
}

/// The data that an extent which begins at or before a block has from there on.
fn span_in(extent: &[u8], block: u64) -> Option<Span> {
    let (skipped, length) = (block - field(extent, 0, 4), field(extent, 4, 2));
    let place = Some((field(extent, 6, 2) << 32 | field(extent, 8, 4)) + skipped);
    (length <= UNWRITTEN && skipped < length).then(|| Span { place, blocks: length - skipped })
}
