//! A tape: bytes that are only appended, laid in the pool's frames so that they count against the node's memory.

use std::fmt;

use spanvm_memory::{Frame, Pool};
use spanvm_units::PAGE_BYTES;

#[derive(Default)]
pub(crate) struct Tape {
    frames: Vec<Frame>,
    /// The bytes before this have been taken, and their whole frames are back in the pool.
    start: usize,
    end: usize,
}

impl Tape {
    pub fn end(&self) -> usize {
        self.end
    }

    #[inline]
    pub fn append(&mut self, mut bytes: &[u8], pool: &Pool) {
        while !bytes.is_empty() {
            let offset = self.end % PAGE_BYTES;
            if offset == 0 {
                self.frames.push(pool.allocate());
            }
            let (part, rest) = bytes.split_at(bytes.len().min(PAGE_BYTES - offset));
            self.frames[self.end / PAGE_BYTES].write(offset, part);
            (self.end, bytes) = (self.end + part.len(), rest);
        }
    }

    pub fn read(&self, mut position: usize, mut into: &mut [u8]) {
        assert!(self.start <= position && position + into.len() <= self.end, "a read is off the tape");
        while !into.is_empty() {
            let offset = position % PAGE_BYTES;
            let (part, rest) = into.split_at_mut(into.len().min(PAGE_BYTES - offset));
            self.frames[position / PAGE_BYTES].read(offset, part);
            (position, into) = (position + part.len(), rest);
        }
    }

    /// Removes the first bytes.
    pub fn take(&mut self, bytes: usize, pool: &Pool) -> Vec<u8> {
        let mut taken = vec![0; bytes];
        self.read(self.start, &mut taken);
        let passed = self.start / PAGE_BYTES..(self.start + bytes) / PAGE_BYTES;
        self.frames[passed].iter().for_each(|&frame| pool.free(frame));
        self.start += bytes;
        taken
    }

    pub fn clear(&mut self, pool: &Pool) {
        self.frames.drain(..).skip(self.start / PAGE_BYTES).for_each(|frame| pool.free(frame));
        (self.start, self.end) = (0, 0);
    }
}

/// What is on it, wherever that lies.
impl fmt::Debug for Tape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = vec![0; self.end - self.start];
        self.read(self.start, &mut bytes);
        bytes.fmt(f)
    }
}
