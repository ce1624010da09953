//! A split virtqueue (section 2.7): chains come in on the available ring, and go back on the used ring.
//!
//! Whatever is read from a ring is read once and kept, so the driver cannot change it after it has been
//! checked. The device never holds more chains than the ring has entries, however the driver sets its
//! index.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use virtio_bindings::virtio_ring::VRING_AVAIL_F_NO_INTERRUPT;

use super::chain::{Chain, DESCRIPTOR_BYTES, Walk};
use crate::dma::{Ram, RamExtent, Stop};

/// Both rings are a word of flags, an index, and then the entries.
const RING_INDEX: u64 = 2;
const RING_ENTRIES: u64 = 4;
const AVAILABLE_ENTRY_BYTES: u64 = 2;
const USED_ENTRY_BYTES: u64 = 8;

/// Chains are read ahead of their use, so that their pages are on the way by then, until they have so many bytes.
const LOOKAHEAD_BYTES: u64 = 1 << 20;

/// Where the driver has put a queue.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Layout {
    pub size: u16,
    pub descriptors: u64,
    pub available: u64,
    pub used: u64,
}

impl Layout {
    /// The specification asks drivers for more alignment, but QEMU does not, and drivers rely on that.
    /// Only the indices need any here, to be atomic.
    fn is_valid(self, ram: RamExtent) -> bool {
        let size = u64::from(self.size);
        let fits = |address: u64, align, len| address.is_multiple_of(align) && ram.contains(address, len);
        size.is_power_of_two()
            && fits(self.descriptors, 1, size * DESCRIPTOR_BYTES as u64)
            && fits(self.available, 2, RING_ENTRIES + size * AVAILABLE_ENTRY_BYTES)
            && fits(self.used, 2, RING_ENTRIES + size * USED_ENTRY_BYTES)
    }

    fn available_entry(self, index: u16) -> u64 {
        self.available + RING_ENTRIES + u64::from(index % self.size) * AVAILABLE_ENTRY_BYTES
    }

    fn used_entry(self, index: u16) -> u64 {
        self.used + RING_ENTRIES + u64::from(index % self.size) * USED_ENTRY_BYTES
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum State {
    /// The only state in which the layout may change.
    #[default]
    New,
    Ready,
    Withdrawn,
}

/// The four indices run freely and wrap, and `announced <= used <= taken <= available`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Queue {
    layout: Layout,
    state: State,
    /// The driver's index may have moved since it was read.
    notified: bool,
    /// The driver's index, as last read.
    available: u16,
    /// The available entries that have been read.
    taken: u16,
    /// The chain of the last entry taken, while its descriptors are being read.
    walk: Option<Walk>,
    /// The chains before that, which the device has yet to pop, and the bytes of their buffers.
    ahead: VecDeque<Chain>,
    ahead_bytes: u64,
    /// The used entries yet to be written, and how much of the first one is.
    finished: VecDeque<[u8; USED_ENTRY_BYTES as usize]>,
    finished_bytes_written: usize,
    /// The used entries that have been written.
    used: u16,
    /// The used index, as the driver sees it.
    announced: u16,
    /// A batch of used entries is written, and the index or the flags are next.
    announcing: bool,
    interrupt: bool,
}

impl Queue {
    pub fn layout_mut(&mut self) -> Option<&mut Layout> {
        (self.state == State::New).then_some(&mut self.layout)
    }

    pub fn is_ready(&self) -> bool {
        self.state == State::Ready
    }

    pub fn set_ready(&mut self, ready: bool) {
        if ready {
            self.state = State::Ready;
            self.notify();
        } else if self.is_ready() {
            self.state = State::Withdrawn;
        }
    }

    pub fn notify(&mut self) {
        self.notified = true;
    }

    /// The next chain, with all of its descriptors read.
    pub fn pop(&mut self, ram: &mut Ram) -> Result<Option<Chain>, Stop> {
        if !self.is_ready() {
            return Ok(None);
        }
        while self.ahead_bytes < LOOKAHEAD_BYTES
            && let Some(chain) = self.walk_next(ram)?
        {
            chain.expect(ram);
            self.ahead_bytes += chain.readable_bytes() + chain.writable_bytes();
            self.ahead.push_back(chain);
        }
        let chain = self.ahead.pop_front();
        Ok(chain.inspect(|chain| self.ahead_bytes -= chain.readable_bytes() + chain.writable_bytes()))
    }

    fn walk_next(&mut self, ram: &mut Ram) -> Result<Option<Chain>, Stop> {
        if self.walk.is_none() && self.has_available(ram)? {
            let head = ram.load_u16(self.layout.available_entry(self.taken))?;
            self.taken = self.taken.wrapping_add(1);
            self.walk = Some(Walk::new(self.layout.descriptors, self.layout.size, head));
        }
        let Some(walk) = &mut self.walk else { return Ok(None) };
        let chain = walk.advance(ram)?;
        self.walk = None;
        Ok(Some(chain))
    }

    /// Pops a chain into `current`, unless that still holds one.
    pub fn pop_into<'a, T: From<Chain>>(
        &mut self,
        current: &'a mut Option<T>,
        ram: &mut Ram,
    ) -> Result<Option<&'a mut T>, Stop> {
        if current.is_none() {
            *current = self.pop(ram)?.map(T::from);
        }
        Ok(current.as_mut())
    }

    /// Gives a chain back. The driver hears of it in [`Queue::publish`].
    pub fn finish(&mut self, chain: &Chain) {
        let entry = u64::from(chain.written()) << 32 | u64::from(chain.head());
        self.finished.push_back(entry.to_le_bytes());
    }

    /// Writes the used entries, then the index, and only then asks whether the driver wants an
    /// interrupt. A driver that clears the flag and then looks at the index misses nothing (2.7.7).
    pub fn publish(&mut self, ram: &mut Ram) -> Result<(), Stop> {
        if !self.is_ready() {
            return Ok(());
        }
        // Each batch is seen through before the next, so that a stream of work cannot put off its news.
        self.announce_if_begun(ram)?;
        while let Some(entry) = self.finished.front() {
            let written = &mut self.finished_bytes_written;
            let address = self.layout.used_entry(self.used) + *written as u64;
            *written += ram.write_some(address, &entry[*written..])?;
            if *written == entry.len() {
                *written = 0;
                self.finished.pop_front();
                self.used = self.used.wrapping_add(1);
            }
        }
        self.announcing = self.announced != self.used;
        self.announce_if_begun(ram)
    }

    pub fn take_interrupt(&mut self) -> bool {
        std::mem::take(&mut self.interrupt)
    }

    fn announce_if_begun(&mut self, ram: &mut Ram) -> Result<(), Stop> {
        if !self.announcing {
            return Ok(());
        }
        if self.announced != self.used {
            ram.store_u16(self.layout.used + RING_INDEX, self.used)?;
            self.announced = self.used;
        }
        let flags = ram.load_u16(self.layout.available)?;
        self.interrupt |= u32::from(flags) & VRING_AVAIL_F_NO_INTERRUPT == 0;
        self.announcing = false;
        Ok(())
    }

    fn has_available(&mut self, ram: &mut Ram) -> Result<bool, Stop> {
        if self.taken == self.available && self.notified {
            if !self.layout.is_valid(ram.extent) {
                return Err(Stop::Violation);
            }
            let available = ram.load_u16(self.layout.available + RING_INDEX)?;
            let free = self.layout.size - self.taken.wrapping_sub(self.announced);
            if available.wrapping_sub(self.taken) > free {
                return Err(Stop::Violation);
            }
            self.available = available;
            self.notified = false;
        }
        Ok(self.taken != self.available)
    }
}
