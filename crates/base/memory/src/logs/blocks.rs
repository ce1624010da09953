//! A file of equal blocks, each with a checksum that stays in RAM.
//!
//! The file has a *goal* for its length. A block beyond that is taken only if all before it are in use, so that the file can shrink.

use std::collections::BTreeSet;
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
    /// Held while the file is written or shortened, and taken before `space`, which is never held across a system call.
    length: Mutex<()>,
    space: Mutex<Space>,
}

#[derive(Default)]
struct Space {
    blocks: u32,
    goal: Option<u32>,
    /// The free blocks before the goal, and the rest.
    free: Vec<u32>,
    surplus: BTreeSet<u32>,
    /// For each block, how many logs have it beside the first.
    sharers: Vec<u16>,
    ram: Vec<u8>,
}

/// A block that has been written.
#[derive(Clone, Copy)]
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
        let _length = self.length.lock();
        let block = Block { number: self.space.lock().take(), checksum: checksum_of(bytes) };
        let offset = self.offset_of(&block);
        if let Some(file) = &self.file {
            let written = file.as_file().write_all_at(bytes, offset as u64);
            written.inspect_err(|_| self.space.lock().give_back(block.number))?;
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

    /// Another log has these blocks too. Each stays in use until all have freed it.
    pub fn share(&self, blocks: &[Block]) {
        let mut space = self.space.lock();
        let length = space.blocks as usize;
        space.sharers.resize(length, 0);
        blocks.iter().for_each(|block| space.sharers[block.number as usize] += 1);
    }

    /// They are taken again in the same order, so that neighbours stay together.
    pub fn free(&self, blocks: &mut Vec<Block>) {
        let mut space = self.space.lock();
        blocks.drain(..).rev().for_each(|block| space.give_back(block.number));
    }

    /// Sets the goal, and gives back the last of the free blocks beyond it. Says whether there were any.
    pub fn shorten_towards(&self, bytes: u64) -> io::Result<bool> {
        let block_bytes = || self.block_bytes.get().map_or(0, |&it| it as u64);
        let least_bytes = || bytes.max(u64::from(self.space.lock().trim()) * block_bytes());
        self.space.lock().set_goal(bytes.checked_div(block_bytes()).and_then(|it| it.try_into().ok()));
        // A writer may hang with its disk, so nobody waits for one needlessly.
        let Some(file) = self.file.as_ref().filter(|it| it.is_longer_than(least_bytes())) else {
            return Ok(false);
        };
        let _length = self.length.lock();
        file.shorten_towards(least_bytes())
    }

    /// Whether a block beyond the goal could move to a free one before it.
    pub fn can_pack(&self) -> bool {
        let space = self.space.lock();
        !space.free.is_empty() && space.goal.is_some_and(|goal| space.blocks > goal)
    }

    /// Copies a block there, if it is such a one.
    pub fn copy_if_surplus(&self, block: Block) -> io::Result<Option<Block>> {
        if !self.space.lock().is_surplus(block.number) || !self.can_pack() {
            return Ok(None);
        }
        self.write(&self.read(&[block])?).map(Some)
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
        self.free.pop().or_else(|| self.surplus.pop_first()).unwrap_or_else(|| {
            self.blocks += 1;
            self.blocks - 1
        })
    }

    fn is_surplus(&self, number: u32) -> bool {
        self.goal.is_some_and(|goal| number >= goal)
    }

    fn give_back(&mut self, number: u32) {
        if let Some(sharers @ 1..) = self.sharers.get_mut(number as usize) {
            *sharers -= 1;
        } else if self.is_surplus(number) {
            self.surplus.insert(number);
        } else {
            self.free.push(number);
        }
    }

    /// It is never less than the blocks in use.
    fn set_goal(&mut self, goal: Option<u32>) {
        let used = self.blocks - (self.free.len() + self.surplus.len()) as u32;
        let goal = goal.map(|goal| goal.max(used));
        if std::mem::replace(&mut self.goal, goal) != goal {
            let (free, surplus) = (std::mem::take(&mut self.free), std::mem::take(&mut self.surplus));
            surplus.into_iter().rev().chain(free).for_each(|number| self.give_back(number));
        }
    }

    /// Forgets the surplus at the end, and returns how many blocks are left.
    fn trim(&mut self) -> u32 {
        while self.blocks > 0 && self.surplus.remove(&(self.blocks - 1)) {
            self.blocks -= 1;
        }
        self.blocks
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;
    use std::time::Duration;

    use crate::{Log, LogFile};

    #[test]
    fn log_is_read_whole_while_a_write_of_it_hangs() {
        let logs = LogFile::start(tempfile::tempfile().unwrap(), 256 << 10).unwrap();
        let (mut log, records) = (Log::new(&logs, 4096, <[u8]>::to_vec), vec![7; 1 << 20]);
        let _hang = logs.blocks.length.lock();
        log.append(usize::MAX, |bytes| bytes.extend(&records));
        logs.wait_for_disk();
        assert!(logs.is_stuck());
        let (sender, read) = mpsc::channel();
        thread::spawn(move || sender.send(log.read().unwrap()));
        assert!(read.recv_timeout(Duration::from_secs(20)).is_ok_and(|bytes| bytes == records));
    }
}
