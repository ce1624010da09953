//! The virtio network device (section 5.1), with no offloads.
//!
//! When the frames going out are not taken, the guest's transmit queue fills. A frame that is too long
//! for the guest's buffer, or for Ethernet, is dropped.

use serde::{Deserialize, Serialize};
use virtio_bindings::virtio_ids::VIRTIO_ID_NET;
use virtio_bindings::virtio_net::VIRTIO_NET_F_MAC;

use super::chain::{MAX_QUEUE_SIZE, Message};
use super::queue::Queue;
use super::{Description, Device};
use crate::MAX_FRAME_BYTES;
use crate::dma::{Pass, Ram, Stop};
use crate::layout::GUEST_MAC;
use crate::outside::{FrameQueue, Outside};

const RECEIVE_QUEUE: usize = 0;
const TRANSMIT_QUEUE: usize = 1;
/// A header that says nothing, except that the frame is in one chain.
const HEADER: [u8; 12] = [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0];

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Net {
    receiving: Option<Message>,
    transmitting: Option<Message>,
}

impl Net {
    fn receive(&mut self, queue: &mut Queue, ram: &mut Ram, frames: &mut FrameQueue) -> Result<(), Stop> {
        while !frames.is_empty() || self.receiving.is_some() {
            let Some(Message { chain, bytes }) = queue.pop_into(&mut self.receiving, ram)? else { break };
            if bytes.is_empty() {
                let Some(frame) = frames.pop() else { break };
                if (HEADER.len() + frame.len()) as u64 > chain.writable_bytes() {
                    continue;
                }
                *bytes = [&HEADER[..], &frame].concat();
            }
            chain.write_all(ram, bytes)?;
            queue.finish(chain);
            self.receiving = None;
        }
        Ok(())
    }

    fn transmit(&mut self, queue: &mut Queue, ram: &mut Ram, frames: &mut FrameQueue) -> Result<(), Stop> {
        while frames.has_room() {
            let Some(Message { chain, bytes }) = queue.pop_into(&mut self.transmitting, ram)? else { break };
            let length = bytes.len() + chain.readable_bytes() as usize;
            if (1..=MAX_FRAME_BYTES).contains(&length.saturating_sub(HEADER.len())) {
                chain.read_until(ram, bytes, length)?;
                frames.push(bytes.split_off(HEADER.len()));
            }
            queue.finish(chain);
            self.transmitting = None;
        }
        Ok(())
    }
}

impl Device for Net {
    fn description(&self) -> Description {
        let features = 1 << VIRTIO_NET_F_MAC;
        Description { id: VIRTIO_ID_NET, features, queues: 2, max_queue_size: MAX_QUEUE_SIZE }
    }

    fn config(&self) -> Vec<u8> {
        GUEST_MAC.to_vec()
    }

    fn reset(&mut self) {
        *self = Self::default();
    }

    fn advance(&mut self, queues: &mut [Queue], pass: &mut Pass, outside: &mut Outside) {
        pass.run(|ram| self.receive(&mut queues[RECEIVE_QUEUE], ram, &mut outside.frames_in));
        pass.run(|ram| self.transmit(&mut queues[TRANSMIT_QUEUE], ram, &mut outside.frames_out));
    }
}
