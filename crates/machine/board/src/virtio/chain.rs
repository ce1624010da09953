//! Descriptor chains (section 2.7.5): reading them out of their table, and copying through them.
//!
//! A [`Chain`] holds only buffers that lie in RAM, and a bounded number of them, so a loop is a
//! violation like any other. Copying uses a chain up, and so what is left of it is the progress made.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use spanvm_units::{Access, PAGE_BYTES};
use virtio_bindings::virtio_ring::{VRING_DESC_F_INDIRECT, VRING_DESC_F_NEXT, VRING_DESC_F_WRITE};

use crate::dma::{Ram, Stop};

pub(super) const DESCRIPTOR_BYTES: usize = 16;
/// No chain may be longer than its queue (section 2.7.5.3.1), and no queue is longer than this.
pub(super) const MAX_QUEUE_SIZE: u16 = 256;

/// Smaller buffers are headers and statuses, whose pages the driver goes on using.
const LEAST_EXPECTED_BYTES: u32 = 512;
/// As much as the longest request of a disk.
const MOST_EXPECTED_BYTES: u64 = 4 << 20;

/// A run of guest RAM, never empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Buffer {
    address: u64,
    len: u32,
}

/// Buffers that are used up from the front.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Buffers(VecDeque<Buffer>);

impl Buffers {
    fn bytes(&self) -> u64 {
        self.0.iter().map(|buffer| u64::from(buffer.len)).sum()
    }

    fn use_front(&mut self, len: usize) {
        let front = &mut self.0[0];
        front.address += len as u64;
        front.len -= len as u32;
        if front.len == 0 {
            self.0.pop_front();
        }
    }
}

/// One request of the driver's: what the device may still read, then what it may still write.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Chain {
    head: u16,
    readable: Buffers,
    writable: Buffers,
    written: u32,
}

impl Chain {
    pub fn head(&self) -> u16 {
        self.head
    }

    pub fn written(&self) -> u32 {
        self.written
    }

    pub fn readable_bytes(&self) -> u64 {
        self.readable.bytes()
    }

    pub fn writable_bytes(&self) -> u64 {
        self.writable.bytes()
    }

    /// Says that its data will soon be used, so that all of the pages can be fetched at once.
    pub fn expect(&self, ram: &mut Ram) {
        let mut left = MOST_EXPECTED_BYTES;
        for (buffers, access) in [(&self.readable, Access::Read), (&self.writable, Access::Write)] {
            for buffer in buffers.0.iter().filter(|buffer| buffer.len >= LEAST_EXPECTED_BYTES) {
                let len = left.min(buffer.len.into());
                ram.expect(buffer.address, len, access);
                left -= len;
            }
        }
    }

    /// Reads some of the next bytes and says how many: none only if the chain or `into` is exhausted.
    pub fn read_some(&mut self, ram: &mut Ram, into: &mut [u8]) -> Result<usize, Stop> {
        let Some(buffer) = self.readable.0.front().filter(|_| !into.is_empty()) else { return Ok(0) };
        let wanted = into.len().min(buffer.len as usize);
        let copied = ram.read_some(buffer.address, &mut into[..wanted])?;
        self.readable.use_front(copied);
        Ok(copied)
    }

    /// Writes some of `from` and says how much: none only if the chain or `from` is exhausted.
    pub fn write_some(&mut self, ram: &mut Ram, from: &[u8]) -> Result<usize, Stop> {
        let Some(buffer) = self.writable.0.front().filter(|_| !from.is_empty()) else { return Ok(0) };
        let copied = ram.write_some(buffer.address, &from[..from.len().min(buffer.len as usize)])?;
        self.writable.use_front(copied);
        self.written += copied as u32;
        Ok(copied)
    }

    /// Reads on until `into` is `len` long, or the chain ends.
    pub fn read_until(&mut self, ram: &mut Ram, into: &mut Vec<u8>, len: usize) -> Result<(), Stop> {
        let mut page = [0; PAGE_BYTES];
        loop {
            let wanted = len.saturating_sub(into.len()).min(PAGE_BYTES);
            match self.read_some(ram, &mut page[..wanted])? {
                0 => return Ok(()),
                copied => into.extend_from_slice(&page[..copied]),
            }
        }
    }

    /// Writes on until all of `message` is in the chain, or the chain ends. Every call for one chain
    /// must pass the same message.
    pub fn write_all(&mut self, ram: &mut Ram, message: &[u8]) -> Result<(), Stop> {
        while self.write_some(ram, &message[self.written as usize..])? > 0 {}
        Ok(())
    }

    /// Gives up all writable bytes but the last.
    pub fn skip_to_last_byte(&mut self) {
        if let Some(last) = self.writable.0.pop_back() {
            self.writable.0.clear();
            self.writable.0.push_back(Buffer { address: last.address + u64::from(last.len) - 1, len: 1 });
        }
    }
}

/// A chain whose descriptors are being read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Walk {
    chain: Chain,
    table: u64,
    table_len: u32,
    indirect: bool,
    buffers_seen: u16,
    next: u16,
    /// Descriptor `next`, so far. It may straddle two pages.
    descriptor: [u8; DESCRIPTOR_BYTES],
    descriptor_bytes_read: usize,
}

impl Walk {
    pub fn new(table: u64, table_len: u16, head: u16) -> Self {
        Self {
            chain: Chain { head, ..Chain::default() },
            table,
            table_len: table_len.into(),
            indirect: false,
            buffers_seen: 0,
            next: head,
            descriptor: [0; DESCRIPTOR_BYTES],
            descriptor_bytes_read: 0,
        }
    }

    pub fn advance(&mut self, ram: &mut Ram) -> Result<Chain, Stop> {
        loop {
            let descriptor = self.read_descriptor(ram)?;
            let buffer = Buffer { address: descriptor as u64, len: (descriptor >> 64) as u32 };
            let flags = u32::from((descriptor >> 96) as u16);
            if buffer.len > 0 && !ram.extent.contains(buffer.address, buffer.len.into()) {
                return Err(Stop::Violation);
            }
            if flags & VRING_DESC_F_INDIRECT != 0 {
                self.enter_table(buffer)?;
                continue;
            }
            self.add(buffer, flags & VRING_DESC_F_WRITE != 0)?;
            if flags & VRING_DESC_F_NEXT == 0 {
                return Ok(std::mem::take(&mut self.chain));
            }
            self.next = (descriptor >> 112) as u16;
        }
    }

    fn read_descriptor(&mut self, ram: &mut Ram) -> Result<u128, Stop> {
        if u32::from(self.next) >= self.table_len {
            return Err(Stop::Violation);
        }
        let address = self.table + u64::from(self.next) * DESCRIPTOR_BYTES as u64;
        let read = &mut self.descriptor_bytes_read;
        while *read < DESCRIPTOR_BYTES {
            *read += ram.read_some(address + *read as u64, &mut self.descriptor[*read..])?;
        }
        *read = 0;
        Ok(u128::from_le_bytes(self.descriptor))
    }

    fn enter_table(&mut self, table: Buffer) -> Result<(), Stop> {
        if self.indirect || !table.len.is_multiple_of(DESCRIPTOR_BYTES as u32) {
            return Err(Stop::Violation);
        }
        self.indirect = true;
        self.table = table.address;
        self.table_len = table.len / DESCRIPTOR_BYTES as u32;
        self.next = 0;
        Ok(())
    }

    fn add(&mut self, buffer: Buffer, writable: bool) -> Result<(), Stop> {
        self.buffers_seen += 1;
        let out_of_order = !writable && !self.chain.writable.0.is_empty();
        if self.buffers_seen > MAX_QUEUE_SIZE || out_of_order {
            return Err(Stop::Violation);
        }
        let buffers = if writable { &mut self.chain.writable } else { &mut self.chain.readable };
        if buffer.len > 0 {
            buffers.0.push_back(buffer);
        }
        Ok(())
    }
}

/// A chain, and the bytes that have come out of it or are going into it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Message {
    pub chain: Chain,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

impl From<Chain> for Message {
    fn from(chain: Chain) -> Self {
        Self { chain, bytes: Vec::new() }
    }
}
