//! What the superblock says about a root disk's layout and size.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::{crc, damaged, field};

const SUPERBLOCK_AT: u64 = 1024;
const LEAST_BLOCK_BYTES: u64 = 1024;
const LEAST_DESCRIPTOR_BYTES: u64 = 32;
pub(super) const LEAST_INODE_BYTES: u64 = 128;

/// The fields that are read, by their offsets.
const BLOCKS_LOW: usize = 0x04;
const FREE_BLOCKS_LOW: usize = 0x0c;
const FREE_INODES: usize = 0x10;
const LOG_BLOCK_SIZE: usize = 0x18;
const BLOCKS_PER_GROUP: usize = 0x20;
const INODES_PER_GROUP: usize = 0x28;
const MAGIC: usize = 0x38;
const STATE: usize = 0x3a;
const INODE_BYTES: usize = 0x58;
const COMPATIBLE: usize = 0x5c;
const INCOMPATIBLE: usize = 0x60;
const READ_ONLY_COMPATIBLE: usize = 0x64;
const UUID: usize = 0x68;
const RESERVED_DESCRIPTOR_BLOCKS: usize = 0xce;
const JOURNAL_INODE: usize = 0xe0;
const DESCRIPTOR_BYTES: usize = 0xfe;
const BLOCKS_HIGH: usize = 0x150;
const FREE_BLOCKS_HIGH: usize = 0x158;
const CHECKSUM_SEED: usize = 0x270;

/// Linux takes this state away while a file system with no journal is mounted for writing.
const CLEAN: u64 = 1;
/// The incompatible features that are understood.
const FILE_TYPES: u64 = 0x2;
const NEEDS_RECOVERY: u64 = 0x4;
const EXTENTS: u64 = 0x40;
const WIDE_BLOCK_NUMBERS: u64 = 0x80;
const FLEXIBLE_GROUPS: u64 = 0x200;
const HAS_SEED: u64 = 0x2000;
const UNDERSTOOD: u64 =
    FILE_TYPES | NEEDS_RECOVERY | EXTENTS | WIDE_BLOCK_NUMBERS | FLEXIBLE_GROUPS | HAS_SEED;
/// A feature that is compatible with any use.
const HAS_JOURNAL: u64 = 0x4;
/// A feature that is compatible with reading.
const METADATA_CHECKSUMS: u64 = 0x400;

pub(super) struct Superblock([u8; 1024]);

impl Superblock {
    pub fn of(file: &File) -> io::Result<Self> {
        let mut bytes = [0; 1024];
        file.read_exact_at(&mut bytes, SUPERBLOCK_AT).map(|()| Self(bytes))
    }

    /// The count of blocks is not relied on: while a file system grows, it names groups that have no descriptors yet.
    pub fn check(&self) -> io::Result<()> {
        let fits =
            |bytes: u64, least| bytes.is_power_of_two() && (least..=self.block_bytes()).contains(&bytes);
        let is_sound = self.has_magic()
            && fits(self.inode_bytes(), LEAST_INODE_BYTES)
            && fits(self.descriptor_bytes(), LEAST_DESCRIPTOR_BYTES)
            && self.inodes_per_group() > 0;
        match field(&self.0, INCOMPATIBLE, 4) & !UNDERSTOOD {
            _ if !is_sound => Err(damaged("its file system is damaged")),
            0 => Ok(()),
            others => {
                Err(damaged(format!("its file system has features that spanvm cannot read: {others:#x}")))
            }
        }
    }

    fn has_magic(&self) -> bool {
        field(&self.0, MAGIC, 2) == 0xef53
    }

    pub fn block_bytes(&self) -> u64 {
        LEAST_BLOCK_BYTES << field(&self.0, LOG_BLOCK_SIZE, 4).min(6)
    }

    pub fn inode_bytes(&self) -> u64 {
        field(&self.0, INODE_BYTES, 2)
    }

    pub fn inodes_per_group(&self) -> u64 {
        field(&self.0, INODES_PER_GROUP, 4)
    }

    pub fn descriptor_bytes(&self) -> u64 {
        if self.has(WIDE_BLOCK_NUMBERS) {
            field(&self.0, DESCRIPTOR_BYTES, 2)
        } else {
            LEAST_DESCRIPTOR_BYTES
        }
    }

    /// The groups' descriptors follow the block that has the superblock.
    pub fn first_descriptor_block(&self) -> u64 {
        SUPERBLOCK_AT / self.block_bytes() + 1
    }

    pub fn has_checksums(&self) -> bool {
        field(&self.0, READ_ONLY_COMPATIBLE, 4) & METADATA_CHECKSUMS != 0
    }

    pub fn checksum_seed(&self) -> u32 {
        if self.has(HAS_SEED) {
            field(&self.0, CHECKSUM_SEED, 4) as u32
        } else {
            crc(!0, &self.0[UUID..][..16])
        }
    }

    pub fn is_consistent(&self) -> bool {
        field(&self.0, COMPATIBLE, 4) & HAS_JOURNAL != 0 || field(&self.0, STATE, 2) == CLEAN
    }

    pub fn journal_to_replay(&self) -> Option<u64> {
        self.has(NEEDS_RECOVERY).then(|| field(&self.0, JOURNAL_INODE, 4))
    }

    fn has(&self, feature: u64) -> bool {
        field(&self.0, INCOMPATIBLE, 4) & feature != 0
    }
}

/// The room in an image's root disk.
#[derive(Clone, Copy, Debug)]
pub struct RootDiskRoom {
    /// How large the guest can make it.
    ///
    /// It has blocks set aside for the descriptors of more groups. Beyond those, Linux would change to a layout that
    /// [`Ext4`](super::Ext4) cannot read, and results could not be saved from a guest that was lost.
    pub most_bytes: u64,
    /// What is free before it grows.
    pub free_bytes: u64,
    /// How many more files it can have before it grows.
    pub free_inodes: u64,
    /// How much it must grow for each file beyond those.
    pub bytes_per_inode: u64,
}

impl RootDiskRoom {
    /// `None` unless the file holds an ext4 file system.
    pub fn of(path: &Path) -> Option<Self> {
        let superblock = Superblock::of(&File::open(path).ok()?).ok().filter(Superblock::has_magic)?;
        let (fields, block_bytes) = (&superblock.0, superblock.block_bytes());
        let bytes =
            |high, low| (field(fields, high, 4) << 32 | field(fields, low, 4)).checked_mul(block_bytes);
        let group_bytes = field(fields, BLOCKS_PER_GROUP, 4) * block_bytes;
        let groups_per_block = block_bytes / superblock.descriptor_bytes().max(LEAST_DESCRIPTOR_BYTES);
        let spare_groups = field(fields, RESERVED_DESCRIPTOR_BLOCKS, 2) * groups_per_block;
        Some(Self {
            most_bytes: bytes(BLOCKS_HIGH, BLOCKS_LOW)?
                .checked_add(spare_groups.checked_mul(group_bytes)?)?,
            free_bytes: bytes(FREE_BLOCKS_HIGH, FREE_BLOCKS_LOW)?,
            free_inodes: field(fields, FREE_INODES, 4),
            bytes_per_inode: group_bytes.div_ceil(superblock.inodes_per_group().max(1)),
        })
    }
}
