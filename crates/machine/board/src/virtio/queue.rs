//! A split virtqueue (section 2.7): chains come in on the available ring, and go back on the used ring.
//!
//! Whatever is read from a ring is read once and kept, so the driver cannot change it after it has been
//! checked. The device never holds more chains than the ring has entries, however the driver sets its
//! index.
//!
//! With *event indices* (sections 2.7.7 and 2.7.10), each side says at which entry it next wants to be told. So a side that is behind is
//! told nothing, which spares the guest an exit and an interrupt for each buffer of a stream.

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

/// The device is told of buffers that it is only to fill once so many parts of the ring have come back.
const REFILL_SHARE: u16 = 4;

/// When a queue's device and driver tell each other of new entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Signals {
    /// Every time, unless the driver's flag says otherwise.
    #[default]
    Always,
    /// By event indices.
    OnEvent,
    /// The same, for a ring that the driver keeps full of empty buffers. The device has no use for each as it comes back.
    OnRefill,
}

/// What the device knows of the driver's index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Watch {
    /// The driver will tell when it has moved.
    #[default]
    Awaiting,
    /// It may have moved since it was read.
    Stale,
    /// The same, and the event index has been written, so the driver will tell of what the next reading misses.
    Armed,
}

/// How far the driver's news of a batch of used entries has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Announcing {
    #[default]
    No,
    /// The entries are written, and the index or the flags are next.
    Begun,
    /// The index has moved on from this, and the event index is next.
    Since(u16),
}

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

    /// The entry of the used ring after which the driver wants an interrupt.
    fn used_event(self) -> u64 {
        self.available + RING_ENTRIES + u64::from(self.size) * AVAILABLE_ENTRY_BYTES
    }

    /// The entry of the available ring after which the device wants to be notified.
    fn available_event(self) -> u64 {
        self.used + RING_ENTRIES + u64::from(self.size) * USED_ENTRY_BYTES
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
    /// It follows from the driver's features, and is set only for the length of a turn.
    #[serde(skip)]
    signals: Signals,
    watch: Watch,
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
    announcing: Announcing,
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
        self.watch = Watch::Stale;
    }

    pub fn set_signals(&mut self, signals: Signals) {
        self.signals = signals;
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
        self.announcing = if self.announced != self.used { Announcing::Begun } else { Announcing::No };
        self.announce_if_begun(ram)
    }

    pub fn take_interrupt(&mut self) -> bool {
        std::mem::take(&mut self.interrupt)
    }

    fn announce_if_begun(&mut self, ram: &mut Ram) -> Result<(), Stop> {
        if self.announcing == Announcing::Begun && self.announced != self.used {
            ram.store_u16(self.layout.used + RING_INDEX, self.used)?;
            let since = std::mem::replace(&mut self.announced, self.used);
            if self.signals != Signals::Always {
                self.announcing = Announcing::Since(since);
            }
        }
        self.interrupt |= match self.announcing {
            Announcing::No => false,
            Announcing::Begun => {
                u32::from(ram.load_u16(self.layout.available)?) & VRING_AVAIL_F_NO_INTERRUPT == 0
            }
            Announcing::Since(since) => {
                ram.load_u16(self.layout.used_event())?.wrapping_sub(since)
                    < self.announced.wrapping_sub(since)
            }
        };
        self.announcing = Announcing::No;
        Ok(())
    }

    /// The event index is written before the driver's index is read, so an entry is either seen or told of.
    fn has_available(&mut self, ram: &mut Ram) -> Result<bool, Stop> {
        if self.taken == self.available && self.watch != Watch::Awaiting {
            if !self.layout.is_valid(ram.extent) {
                return Err(Stop::Violation);
            }
            if self.signals != Signals::Always && self.watch == Watch::Stale {
                let untold =
                    if self.signals == Signals::OnRefill { (self.layout.size - 1) / REFILL_SHARE } else { 0 };
                ram.store_u16(self.layout.available_event(), self.taken.wrapping_add(untold))?;
                self.watch = Watch::Armed;
            }
            let available = ram.load_u16(self.layout.available + RING_INDEX)?;
            let free = self.layout.size - self.taken.wrapping_sub(self.announced);
            if available.wrapping_sub(self.taken) > free {
                return Err(Stop::Violation);
            }
            self.available = available;
            // The driver may have passed the event index, and then tells no more until that is written again.
            let is_passed = self.watch == Watch::Armed && available != self.taken;
            self.watch = if is_passed { Watch::Stale } else { Watch::Awaiting };
        }
        Ok(self.taken != self.available)
    }
}
