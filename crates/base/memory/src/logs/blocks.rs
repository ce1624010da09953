//! A file of equal blocks, each with a checksum that stays in RAM.

use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;

use parking_lot::Mutex;

use crate::SpillFile;
use crate::spill::checksum_of;

/// Without a file, the blocks are RAM.
#[derive(Default)]
pub(super) struct Blocks {
    pub file: Option<SpillFile>,
    pub block_bytes: OnceLock<usize>,
    space: Mutex<Space>,
}

#[derive(Default)]
struct Space {
    blocks: u32,
    free: Vec<u32>,
    ram: Vec<u8>,
}

/// A block that has been written.
pub(super) struct Block {
    number: u32,
    checksum: u32,
}

impl Blocks {
    pub fn in_file(file: SpillFile) -> Self {
        Self { file: Some(file), ..Self::default() }
    }

    pub fn block_bytes(&self) -> usize {
        *self.block_bytes.get().expect("the first log says how large blocks are")
    }

    pub fn write(&self, bytes: &[u8]) -> io::Result<Block> {
        let block = Block { number: self.space.lock().take(), checksum: checksum_of(bytes) };
        let offset = self.offset_of(&block);
        if let Some(file) = &self.file {
            let written = file.as_file().write_all_at(bytes, offset as u64);
            written.inspect_err(|_| self.space.lock().free.push(block.number))?;
        } else {
            let ram = &mut self.space.lock().ram;
            ram.resize(ram.len().max(offset + bytes.len()), 0);
            ram[offset..][..bytes.len()].copy_from_slice(bytes);
        }
        Ok(block)
    }

    /// The bytes of some blocks, in order. A block that does not match its checksum is [`io::ErrorKind::InvalidData`].
    pub fn read(&self, blocks: &[Block]) -> io::Result<Vec<u8>> {
        let block_bytes = self.block_bytes();
        let runs = || {
            let runs = blocks.chunk_by(|a, b| a.number + 1 == b.number);
            runs.map(|run| (self.offset_of(&run[0]), run.len() * block_bytes))
        };
        runs().for_each(|(offset, length)| self.read_ahead(offset, length));
        let mut bytes = vec![0; blocks.len() * block_bytes];
        let mut rest = &mut bytes[..];
        for (offset, length) in runs() {
            let part = rest.split_off_mut(..length).expect("the runs add up");
            match &self.file {
                Some(file) => file.as_file().read_exact_at(part, offset as u64)?,
                None => part.copy_from_slice(&self.space.lock().ram[offset..][..length]),
            }
        }
        let is_sound = bytes.chunks(block_bytes).map(checksum_of).eq(blocks.iter().map(|it| it.checksum));
        is_sound
            .then_some(bytes)
            .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "a block does not match its checksum"))
    }

    /// They are taken again in the same order, so that neighbours stay together.
    pub fn free(&self, blocks: &mut Vec<Block>) {
        self.space.lock().free.extend(blocks.drain(..).rev().map(|block| block.number));
    }

    fn read_ahead(&self, offset: usize, length: usize) {
        if let Some(file) = &self.file {
            let (descriptor, advice) = (file.as_file().as_raw_fd(), libc::POSIX_FADV_WILLNEED);
            // SAFETY: a plain system call on a descriptor that is open.
            unsafe { libc::posix_fadvise(descriptor, offset as libc::off_t, length as libc::off_t, advice) };
        }
    }

    fn offset_of(&self, block: &Block) -> usize {
        block.number as usize * self.block_bytes()
    }
}

impl Space {
    fn take(&mut self) -> u32 {
        self.free.pop().unwrap_or_else(|| {
            self.blocks += 1;
            self.blocks - 1
        })
    }
}
