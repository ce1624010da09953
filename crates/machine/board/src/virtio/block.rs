//! The virtio block device (section 5.2).
//!
//! It copies a request out of the guest whole, checks it, and hands it to the disk queue. The guest
//! sees the request complete only when the disk has done it, so the device caches nothing, and a read
//! never has to look for writes that are still held.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use virtio_bindings::virtio_blk::*;
use virtio_bindings::virtio_ids::VIRTIO_ID_BLOCK;

use super::chain::{Chain, MAX_QUEUE_SIZE, Message};
use super::queue::Queue;
use super::{Description, Device};
use crate::dma::{Pass, Ram, Stop};
use crate::outside::{DiskQueue, Outside};
use crate::{DiskConfig, DiskOp, Halt};

const SECTOR_BYTES: u64 = 512;
const SECTORS_PER_HOLE: u32 = 8;
const HEADER_BYTES: usize = 16;
const ZERO_RANGE_BYTES: usize = 16;
const MAX_SEGMENTS: u32 = 128;
const MAX_SEGMENT_BYTES: u32 = 32 << 10;
const MAX_REQUEST_BYTES: u32 = MAX_SEGMENTS * MAX_SEGMENT_BYTES;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Block {
    disk: usize,
    serial: [u8; VIRTIO_BLK_ID_BYTES as usize],
    sectors: u64,
    halts_on_error: bool,
    requests: Requests,
}

/// The driver's requests, in the three stages that they go through.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Requests {
    arriving: Option<Message>,
    /// By the disk request's id.
    at_disk: BTreeMap<u64, Chain>,
    /// Only the first holds data from the disk.
    leaving: VecDeque<Reply>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Reply {
    message: Message,
    status: Status,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Status {
    Ok = VIRTIO_BLK_S_OK as isize,
    IoError = VIRTIO_BLK_S_IOERR as isize,
    Unsupported = VIRTIO_BLK_S_UNSUPP as isize,
}

/// What a request turns out to want.
enum Action {
    Disk(DiskOp),
    Answer(Vec<u8>),
}

impl Block {
    pub fn new(disk: usize, config: &DiskConfig) -> Self {
        let serial = std::array::from_fn(|i| config.serial.as_bytes().get(i).copied().unwrap_or(0));
        let (sectors, halts_on_error) = (config.bytes / SECTOR_BYTES, config.halts_on_error);
        Self { disk, serial, sectors, halts_on_error, requests: Requests::default() }
    }

    fn take_requests(&mut self, queue: &mut Queue, ram: &mut Ram, disks: &mut DiskQueue) -> Result<(), Stop> {
        while let Some(Message { chain, bytes }) = queue.pop_into(&mut self.requests.arriving, ram)? {
            if chain.writable_bytes() == 0 {
                // There is nowhere to put even an error.
                return Err(Stop::Violation);
            }
            let length = bytes.len() as u64 + chain.readable_bytes();
            let size = length.saturating_sub(HEADER_BYTES as u64) + chain.writable_bytes() - 1;
            let acceptable = size <= MAX_REQUEST_BYTES.into();
            if acceptable {
                if !disks.has_room(size as usize) {
                    break;
                }
                bytes.reserve_exact(length as usize - bytes.len());
                chain.read_until(ram, bytes, length as usize)?;
            }
            let Message { chain, bytes } = self.requests.arriving.take().expect("it was just there");
            let action = if acceptable { self.decode(bytes, &chain) } else { Err(Status::IoError) };
            match action {
                Ok(Action::Disk(op)) => {
                    drop(self.requests.at_disk.insert(disks.submit(self.disk, op), chain))
                }
                Ok(Action::Answer(data)) => self.reply(chain, Ok(data)),
                Err(status) => self.reply(chain, Err(status)),
            }
        }
        Ok(())
    }

    fn decode(&self, request: Vec<u8>, chain: &Chain) -> Result<Action, Status> {
        let header = u128::from_le_bytes(*request.first_chunk::<HEADER_BYTES>().ok_or(Status::IoError)?);
        let (kind, sector) = (header as u32, (header >> 64) as u64);
        let request = Bytes::from(request).slice(HEADER_BYTES..);
        let room = chain.writable_bytes() - 1;
        let op = match kind {
            VIRTIO_BLK_T_IN => DiskOp::Read { offset: self.offset(sector, room)?, len: room as u32 },
            VIRTIO_BLK_T_OUT => {
                DiskOp::Write { offset: self.offset(sector, request.len() as u64)?, data: request }
            }
            VIRTIO_BLK_T_WRITE_ZEROES => {
                self.decode_zero_range(&request, VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP)?
            }
            VIRTIO_BLK_T_DISCARD => self.decode_zero_range(&request, 0)?,
            VIRTIO_BLK_T_FLUSH => DiskOp::Flush,
            VIRTIO_BLK_T_GET_ID => {
                return Ok(Action::Answer(self.serial.iter().copied().take(room as usize).collect()));
            }
            _ => return Err(Status::Unsupported),
        };
        Ok(Action::Disk(op))
    }

    fn decode_zero_range(&self, range: &[u8], known_flags: u32) -> Result<DiskOp, Status> {
        let range: [u8; ZERO_RANGE_BYTES] = range.try_into().map_err(|_| Status::IoError)?;
        let range = u128::from_le_bytes(range);
        let (sector, sectors, flags) = (range as u64, (range >> 64) as u32, (range >> 96) as u32);
        if flags & !known_flags != 0 {
            return Err(Status::Unsupported);
        }
        let len = u64::from(sectors) * SECTOR_BYTES;
        Ok(DiskOp::Zero { offset: self.offset(sector, len)?, len: len as u32 })
    }

    /// The byte offset of a transfer, if it is whole sectors inside the disk.
    fn offset(&self, sector: u64, len: u64) -> Result<u64, Status> {
        let inside = sector.checked_add(len / SECTOR_BYTES).is_some_and(|end| end <= self.sectors);
        let valid = inside && len.is_multiple_of(SECTOR_BYTES) && len <= MAX_REQUEST_BYTES.into();
        if valid { Ok(sector * SECTOR_BYTES) } else { Err(Status::IoError) }
    }

    fn reply(&mut self, chain: Chain, result: Result<Vec<u8>, Status>) {
        let (bytes, status) = result.map_or_else(|status| (Vec::new(), status), |data| (data, Status::Ok));
        self.requests.leaving.push_back(Reply { message: Message { chain, bytes }, status });
    }

    fn send_replies(&mut self, queue: &mut Queue, ram: &mut Ram, outside: &mut Outside) -> Result<(), Stop> {
        loop {
            while let Some(Reply { message: Message { chain, bytes }, status }) =
                self.requests.leaving.front_mut()
            {
                chain.write_all(ram, bytes)?;
                chain.skip_to_last_byte();
                chain.write_some(ram, &[*status as u8])?;
                queue.finish(chain);
                self.requests.leaving.pop_front();
            }
            let Some(result) = outside.disks.collect(self.disk) else { return Ok(()) };
            if result.data.is_err() && self.halts_on_error {
                outside.halt.get_or_insert(Halt::DiskFailed);
                continue;
            }
            // A request from before a reset has no chain.
            if let Some(chain) = self.requests.at_disk.remove(&result.id) {
                self.reply(chain, result.data.map(|data| data.into()).map_err(|_| Status::IoError));
            }
        }
    }
}

impl Device for Block {
    fn description(&self) -> Description {
        let features = 1 << VIRTIO_BLK_F_SIZE_MAX
            | 1 << VIRTIO_BLK_F_SEG_MAX
            | 1 << VIRTIO_BLK_F_FLUSH
            | 1 << VIRTIO_BLK_F_DISCARD
            | 1 << VIRTIO_BLK_F_WRITE_ZEROES;
        Description { id: VIRTIO_ID_BLOCK, features, queues: 1, max_queue_size: MAX_QUEUE_SIZE }
    }

    fn config(&self) -> Vec<u8> {
        let (unused_fields, sectors, ranges) = ([0; 20], MAX_REQUEST_BYTES / SECTOR_BYTES as u32, 1);
        let discard_limits = [sectors, ranges, SECTORS_PER_HOLE].map(u32::to_le_bytes);
        let zero_limits = [sectors, ranges].map(u32::to_le_bytes);
        [
            &self.sectors.to_le_bytes()[..],
            &MAX_SEGMENT_BYTES.to_le_bytes(),
            &MAX_SEGMENTS.to_le_bytes(),
            &unused_fields,
            discard_limits.as_flattened(),
            zero_limits.as_flattened(),
        ]
        .concat()
    }

    fn reset(&mut self) {
        self.requests = Requests::default();
    }

    fn advance(&mut self, queues: &mut [Queue], pass: &mut Pass, outside: &mut Outside) {
        pass.run(|ram| self.take_requests(&mut queues[0], ram, &mut outside.disks));
        pass.run(|ram| self.send_replies(&mut queues[0], ram, outside));
    }

    /// Results that nobody will hear of must not keep the other disks' room.
    fn idle(&mut self, outside: &mut Outside) {
        while outside.disks.collect(self.disk).is_some() {}
    }
}
