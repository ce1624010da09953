//! The virtio file system device (section 5.11), which carries FUSE between the guest and its client.
//!
//! The device reads none of it. The client's server keeps no counts and no handles, so the requests of the high-priority
//! queue, which only tell a server what it may forget, need not leave the board.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use virtio_bindings::virtio_ids::VIRTIO_ID_FS;

use super::chain::{Chain, MAX_QUEUE_SIZE, Message};
use super::queue::Queue;
use super::{Description, Device};
use crate::MAX_FS_REQUEST_BYTES;
use crate::dma::{Pass, Ram, Stop};
use crate::outside::{FsQueue, Outside};

const HIGH_PRIORITY_QUEUE: usize = 0;
const REQUEST_QUEUE: usize = 1;
/// The name by which the guest mounts it.
const TAG: &[u8] = b"spanvm";
const TAG_BYTES: usize = 36;

/// The driver's requests, in the three stages that they go through.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Fs {
    arriving: Option<Message>,
    /// By the request's id.
    at_client: BTreeMap<u64, Chain>,
    leaving: Option<Message>,
}

impl Fs {
    fn take_requests(&mut self, queue: &mut Queue, ram: &mut Ram, host: &mut FsQueue) -> Result<(), Stop> {
        while host.has_room() {
            let Some(Message { chain, bytes }) = queue.pop_into(&mut self.arriving, ram)? else { break };
            chain.read_until(ram, bytes, MAX_FS_REQUEST_BYTES)?;
            let Message { chain, bytes } = self.arriving.take().expect("it was just there");
            self.at_client.insert(host.submit(bytes, chain.writable_bytes()), chain);
        }
        Ok(())
    }

    fn send_replies(&mut self, queue: &mut Queue, ram: &mut Ram, host: &mut FsQueue) -> Result<(), Stop> {
        loop {
            if let Some(Message { chain, bytes }) = &mut self.leaving {
                chain.write_all(ram, bytes)?;
                queue.finish(chain);
                self.leaving = None;
            }
            let Some((id, reply)) = host.collect() else { return Ok(()) };
            // A request from before a reset has no chain.
            self.leaving = self.at_client.remove(&id).map(|chain| Message { chain, bytes: reply.into() });
        }
    }
}

fn drop_requests(queue: &mut Queue, ram: &mut Ram) -> Result<(), Stop> {
    while let Some(chain) = queue.pop(ram)? {
        queue.finish(&chain);
    }
    Ok(())
}

impl Device for Fs {
    fn description(&self) -> Description {
        Description { id: VIRTIO_ID_FS, features: 0, queues: 2, max_queue_size: MAX_QUEUE_SIZE }
    }

    fn config(&self) -> Vec<u8> {
        let request_queues = 1u32;
        [TAG, &[0; TAG_BYTES - TAG.len()], &request_queues.to_le_bytes()].concat()
    }

    fn reset(&mut self) {
        *self = Self::default();
    }

    /// Replies come first, since they make room for requests.
    fn advance(&mut self, queues: &mut [Queue], pass: &mut Pass, outside: &mut Outside) {
        pass.run(|ram| self.send_replies(&mut queues[REQUEST_QUEUE], ram, &mut outside.host_files));
        pass.run(|ram| self.take_requests(&mut queues[REQUEST_QUEUE], ram, &mut outside.host_files));
        pass.run(|ram| drop_requests(&mut queues[HIGH_PRIORITY_QUEUE], ram));
    }

    fn idle(&mut self, outside: &mut Outside) {
        outside.host_files.abandon();
    }
}
