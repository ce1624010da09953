//! What the superblock of an image's root disk says about its size.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use ext4_view::Ext4;

const SUPERBLOCK_AT: u64 = 1024;
const LEAST_BLOCK_BYTES: u64 = 1024;

/// The fields that are read, by their offsets in ext4's superblock.
const BLOCKS_LOW: usize = 0x04;
const LOG_BLOCK_SIZE: usize = 0x18;
const BLOCKS_PER_GROUP: usize = 0x20;
const RESERVED_DESCRIPTOR_BLOCKS: usize = 0xce;
const DESCRIPTOR_BYTES: usize = 0xfe;
const BLOCKS_HIGH: usize = 0x150;

struct Superblock([u8; 1024]);

impl Superblock {
    fn of(file: &File) -> Option<Self> {
        let mut bytes = [0; 1024];
        file.read_exact_at(&mut bytes, SUPERBLOCK_AT).ok().map(|()| Self(bytes))
    }

    fn field(&self, offset: usize, bytes: usize) -> u64 {
        self.0[offset..][..bytes].iter().rev().fold(0, |value, &byte| value << 8 | u64::from(byte))
    }

    fn blocks(&self) -> u64 {
        self.field(BLOCKS_HIGH, 4) << 32 | self.field(BLOCKS_LOW, 4)
    }
}

/// Opens a root disk, and says how many bytes it has. The library takes memory on the superblock's word, so that must
/// first claim no more blocks than the file has.
pub fn open_root_disk(path: &Path) -> Option<(Ext4, u64)> {
    let file = File::open(path).ok()?;
    let bytes = file.metadata().ok()?.len();
    let is_sane = Superblock::of(&file)?.blocks() <= bytes / LEAST_BLOCK_BYTES;
    is_sane.then(|| Some((Ext4::load_from_path(path).ok()?, bytes)))?
}

/// How large the guest can make a root disk, if it was built to grow.
///
/// It has blocks set aside for the descriptors of more groups. Beyond those, Linux would change to a layout that
/// [`open_root_disk`] cannot read, and results could not be saved from a guest that was lost.
pub fn most_root_disk_bytes(path: &Path) -> Option<u64> {
    let superblock = Superblock::of(&File::open(path).ok()?)?;
    let block_bytes = LEAST_BLOCK_BYTES << superblock.field(LOG_BLOCK_SIZE, 4).min(6);
    let group_bytes = superblock.field(BLOCKS_PER_GROUP, 4) * block_bytes;
    let groups_per_block = block_bytes / superblock.field(DESCRIPTOR_BYTES, 2).max(32);
    let spare_groups = superblock.field(RESERVED_DESCRIPTOR_BLOCKS, 2) * groups_per_block;
    let bytes = superblock.blocks().checked_mul(block_bytes)?;
    bytes.checked_add(spare_groups.checked_mul(group_bytes)?).filter(|_| spare_groups > 0)
}
