//! The journal, whose committed transactions are newer than the blocks that they name.
//!
//! Nothing is written: replaying only notes where in the log each block's newest content is. The log's numbers are big-endian.

use std::collections::{HashMap, HashSet};
use std::io;

use super::{Ext4, Inode, damaged};

const MAGIC: u64 = 0xc03b_3998;
/// Every block of the journal's own begins with the magic number, its kind and its transaction.
const HEADER_BYTES: usize = 12;
const DESCRIPTOR: u64 = 1;
const COMMIT: u64 = 2;
const REVOCATION: u64 = 5;

/// The fields of its superblock, by their offsets.
const BLOCKS: usize = 0x10;
const FIRST_BLOCK: usize = 0x14;
const FIRST_TRANSACTION: usize = 0x18;
const START: usize = 0x1c;
const INCOMPATIBLE: usize = 0x28;
/// The incompatible features that are understood.
const REVOCATIONS: u64 = 0x1;
const WIDE_BLOCK_NUMBERS: u64 = 0x2;
const CHECKSUMS_2: u64 = 0x8;
const CHECKSUMS_3: u64 = 0x10;

/// The flags of a tag, which names one block in a descriptor.
const IS_ESCAPED: u64 = 0x1;
const HAS_NO_UUID: u64 = 0x2;
const IS_LAST: u64 = 0x8;
const UUID_BYTES: usize = 16;

#[derive(Default)]
pub(super) struct Journal(HashMap<u64, Logged>);

/// Where the log has a block's content.
#[derive(Clone, Copy)]
pub(super) struct Logged {
    pub block: u64,
    /// Whether the content begins with the magic number, which the log has left out.
    is_escaped: bool,
}

impl Logged {
    pub fn unescape(&self, content: &mut [u8]) {
        if self.is_escaped {
            content[..4].copy_from_slice(&(MAGIC as u32).to_be_bytes());
        }
    }
}

impl Journal {
    pub fn find(&self, block: u64) -> Option<Logged> {
        self.0.get(&block).copied()
    }

    pub fn replay(disk: &Ext4, inode: &Inode) -> io::Result<Self> {
        let blocks_on_disk = disk.bytes / disk.block_bytes();
        let place_of =
            |block| disk.locate(inode, block)?.place.filter(|&it| it < blocks_on_disk).ok_or_else(unsound);
        let superblock = disk.block(place_of(0)?)?;
        let [blocks, first, mut transaction, start, features] =
            [BLOCKS, FIRST_BLOCK, FIRST_TRANSACTION, START, INCOMPATIBLE].map(|at| word(&superblock, at));
        let is_understood = features & !(REVOCATIONS | WIDE_BLOCK_NUMBERS | CHECKSUMS_2 | CHECKSUMS_3) == 0;
        if start == 0 {
            return Ok(Self::default());
        } else if word(&superblock, 0) != MAGIC || !is_understood || blocks > blocks_on_disk {
            return Err(unsound());
        }
        let mut log = (start..blocks).chain(first..start.min(blocks)).map(place_of);
        let (mut committed, mut written, mut revoked) = (HashMap::new(), HashMap::new(), HashSet::new());
        while let Some(place) = log.next() {
            let block = disk.block(place?)?;
            match word(&block, 4) {
                _ if (word(&block, 0), word(&block, 8)) != (MAGIC, transaction) => break,
                DESCRIPTOR => {
                    for ((number, flags), place) in tags(&block, features).into_iter().zip(&mut log) {
                        written.insert(number, Logged { block: place?, is_escaped: flags & IS_ESCAPED != 0 });
                    }
                }
                REVOCATION => {
                    let is_logged =
                        |number: &u64| committed.contains_key(number) || written.contains_key(number);
                    revoked.extend(revocations(&block, features)?.filter(is_logged));
                }
                COMMIT => {
                    committed.extend(written.drain());
                    revoked.drain().for_each(|number| _ = committed.remove(&number));
                    transaction = (transaction + 1) % (1 << 32);
                }
                _ => break,
            }
        }
        Ok(Self(committed))
    }
}

/// The number and the flags of each block that follows a descriptor in the log.
fn tags(descriptor: &[u8], features: u64) -> Vec<(u64, u64)> {
    let has = |feature| features & feature != 0;
    let older_tag_bytes = 8 + 4 * usize::from(has(WIDE_BLOCK_NUMBERS)) + 2 * usize::from(has(CHECKSUMS_2));
    let tag_bytes = if has(CHECKSUMS_3) { 16 } else { older_tag_bytes };
    let end = descriptor.len() - 4 * usize::from(has(CHECKSUMS_2 | CHECKSUMS_3));
    let (mut tags, mut at) = (Vec::new(), HEADER_BYTES);
    while at + tag_bytes <= end {
        let high = if has(WIDE_BLOCK_NUMBERS) { word(descriptor, at + 8) } else { 0 };
        let flags = word(descriptor, at + 4);
        tags.push((high << 32 | word(descriptor, at), flags));
        if flags & IS_LAST != 0 {
            break;
        }
        at += tag_bytes + if flags & HAS_NO_UUID == 0 { UUID_BYTES } else { 0 };
    }
    tags
}

/// The blocks whose content in the log must not be used, since they have been freed.
fn revocations(block: &[u8], features: u64) -> io::Result<impl Iterator<Item = u64>> {
    let numbers = block.get(HEADER_BYTES + 4..word(block, HEADER_BYTES) as usize).ok_or_else(unsound)?;
    Ok(numbers.chunks_exact(if features & WIDE_BLOCK_NUMBERS == 0 { 4 } else { 8 }).map(big_endian))
}

fn word(block: &[u8], offset: usize) -> u64 {
    big_endian(&block[offset..][..4])
}

fn big_endian(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |value, &byte| value << 8 | u64::from(byte))
}

fn unsound() -> io::Error {
    damaged("its journal is damaged, or of a kind that spanvm cannot read")
}
