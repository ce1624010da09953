//! The virtio memory device (section 5.15), through which a running guest is given more RAM.
//!
//! Its region lies above the RAM that the guest boots with. What is plugged is always the start of that region, since Linux
//! plugs from the bottom and unplugs from the top. Any other request is refused, which the specification allows.

use serde::{Deserialize, Serialize};
use spanvm_units::RAM_BASE;
use virtio_bindings::virtio_ids::VIRTIO_ID_MEM;

use super::chain::{MAX_QUEUE_SIZE, Message};
use super::queue::Queue;
use super::{Description, Device};
use crate::dma::{Pass, Ram, Stop};
use crate::growth::{BLOCK_BYTES, RamSizes};
use crate::outside::Outside;

const REQUEST_BYTES: usize = 24;

const PLUG: u64 = 0;
const UNPLUG: u64 = 1;
const UNPLUG_ALL: u64 = 2;
const STATE: u64 = 3;

const ACK: u8 = 0;
const NACK: u8 = 1;
const ERROR: u8 = 3;

const PLUGGED: u8 = 0;
const UNPLUGGED: u8 = 1;
const MIXED: u8 = 2;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Memory {
    pub sizes: RamSizes,
    /// How much of the region the driver is asked to plug, and how much it has.
    pub requested_bytes: u64,
    plugged_bytes: u64,
    arriving: Option<Message>,
    leaving: Option<Message>,
}

impl Memory {
    pub fn new(sizes: RamSizes) -> Self {
        Self { sizes, requested_bytes: 0, plugged_bytes: 0, arriving: None, leaving: None }
    }

    fn serve(&mut self, queue: &mut Queue, ram: &mut Ram) -> Result<(), Stop> {
        loop {
            if let Some(Message { chain, bytes }) = &mut self.leaving {
                chain.write_all(ram, bytes)?;
                queue.finish(chain);
                self.leaving = None;
            }
            let Some(Message { chain, bytes }) = queue.pop_into(&mut self.arriving, ram)? else {
                return Ok(());
            };
            chain.read_until(ram, bytes, REQUEST_BYTES)?;
            let Message { chain, bytes } = self.arriving.take().expect("it was just there");
            let (status, state) = self.answer(&bytes).unwrap_or((ERROR, 0));
            self.leaving = Some(Message { chain, bytes: vec![status, 0, 0, 0, 0, 0, 0, 0, state, 0] });
        }
    }

    /// The response's type and state, unless the request is malformed.
    fn answer(&mut self, request: &[u8]) -> Option<(u8, u8)> {
        let &[kind, address, blocks] = request.as_chunks().0 else { return None };
        let (kind, blocks) = (u64::from_le_bytes(kind) & 0xffff, u64::from_le_bytes(blocks) & 0xffff);
        if kind == UNPLUG_ALL {
            self.plugged_bytes = 0;
            return Some((ACK, 0));
        }
        let start = u64::from_le_bytes(address).checked_sub(RAM_BASE + self.sizes.region_offset())?;
        let end = start.checked_add(blocks * BLOCK_BYTES).filter(|&end| end <= self.sizes.region_bytes())?;
        self.plugged_bytes = match kind {
            _ if blocks == 0 || !start.is_multiple_of(BLOCK_BYTES) => return None,
            PLUG if start == self.plugged_bytes && end <= self.requested_bytes => end,
            UNPLUG if end == self.plugged_bytes => start,
            PLUG if start >= self.plugged_bytes => return Some((NACK, 0)),
            UNPLUG if end < self.plugged_bytes => return Some((NACK, 0)),
            STATE if end <= self.plugged_bytes => return Some((ACK, PLUGGED)),
            STATE => return Some((ACK, if start >= self.plugged_bytes { UNPLUGGED } else { MIXED })),
            _ => return None,
        };
        Some((ACK, 0))
    }
}

impl Device for Memory {
    fn description(&self) -> Description {
        Description { id: VIRTIO_ID_MEM, features: 0, queues: 1, max_queue_size: MAX_QUEUE_SIZE }
    }

    fn config(&self) -> Vec<u8> {
        let (address, bytes, no_node) = (RAM_BASE + self.sizes.region_offset(), self.sizes.region_bytes(), 0);
        let words = [BLOCK_BYTES, no_node, address, bytes, bytes, self.plugged_bytes, self.requested_bytes];
        words.map(u64::to_le_bytes).concat()
    }

    /// The request only grows, and the driver itself changes the rest.
    fn config_generation(&self) -> u32 {
        (self.requested_bytes / BLOCK_BYTES) as u32
    }

    /// What is plugged stays so (section 5.15.5.2).
    fn reset(&mut self) {
        (self.arriving, self.leaving) = (None, None);
    }

    fn advance(&mut self, queues: &mut [Queue], pass: &mut Pass, _: &mut Outside) {
        pass.run(|ram| self.serve(&mut queues[0], ram));
    }
}
