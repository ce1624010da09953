//! The orders that fill a new copy from the primary's.
//!
//! A chunk is read at the moment it joins the replica's stream of orders, in which the guest's changes travel
//! too. So it holds every change before it, and every later change lands on top of it. Zeros are never sent: the
//! new copy starts as zeros, and has had each change that the primary has had since.

use std::io;

use crate::Storage;
use crate::keeper::Keeper;
use crate::message::Order;
use crate::sparse::{CHUNK_BYTES, non_zero_extents};

/// How many chunks may wait for a sync, and so how long a guest's flush can be stuck behind them.
const CHUNKS_PER_SYNC: u32 = 64;

/// How far the filling of one copy has got.
#[derive(Default)]
pub(crate) struct Fill {
    begun: bool,
    disk: usize,
    offset: u64,
    unsynced_chunks: u32,
}

impl Fill {
    /// The next order, of which the last is the seal. A chunk of zeros is still an order, so that the answers
    /// pace the reading as well as the sending.
    pub fn next_order(&mut self, source: &mut Keeper<impl Storage>) -> io::Result<Order> {
        source.check_intact()?;
        if !std::mem::replace(&mut self.begun, true) {
            let catalog = source.catalog()?.clone();
            return Ok(Order::Begin { catalog, used_bytes: source.storage.used_bytes()? });
        }
        if self.unsynced_chunks == CHUNKS_PER_SYNC {
            self.unsynced_chunks = 0;
            return Ok(Order::Sync);
        }
        while let Some(disk_bytes) = source.catalog()?.disks.get(self.disk).map(|disk| disk.bytes) {
            match source.storage.next_data(self.disk, self.offset)?.filter(|&start| start < disk_bytes) {
                Some(start) => return self.read_chunk(source, start, disk_bytes),
                None => (self.disk, self.offset) = (self.disk + 1, 0),
            }
        }
        Ok(Order::Seal)
    }

    fn read_chunk(&mut self, source: &mut Keeper<impl Storage>, start: u64, end: u64) -> io::Result<Order> {
        let bytes = CHUNK_BYTES.min(end - start);
        let chunk = source.read(self.disk, start, bytes as usize)?;
        self.offset = start + bytes;
        self.unsynced_chunks += 1;
        Ok(Order::Write { disk: self.disk, extents: non_zero_extents(start, &chunk) })
    }
}
