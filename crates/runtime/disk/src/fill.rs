//! The orders that fill a new copy from the primary's.
//!
//! A chunk is read at the moment it joins the replica's stream of orders, in which the guest's changes travel
//! too. So it holds every change before it, and every later change lands on top of it. Zeros are never sent: the
//! new copy starts as zeros, and has had each change that the primary has had since.

use std::io;

use crate::cursor::Cursor;
use crate::keeper::Keeper;
use crate::message::Order;
use crate::sparse::non_zero_extents;
use crate::{Stamp, Storage};

/// How many chunks may wait for a sync, and so how long the replica answers nothing.
const CHUNKS_PER_SYNC: u32 = 64;

/// How far the filling of one copy has got.
#[derive(Default)]
pub(crate) struct Fill {
    begun: bool,
    cursor: Cursor,
    unsynced_chunks: u32,
}

impl Fill {
    /// Whether the replica has been told to begin a copy, before which it can take no change.
    pub fn has_begun(&self) -> bool {
        self.begun
    }

    /// The next order, of which the last is the seal, as often as it is asked for. A chunk of zeros is still an order,
    /// so that the answers pace the reading as well as the sending.
    pub fn next_order(&mut self, source: &mut Keeper<impl Storage>, stamp: Stamp) -> io::Result<Order> {
        source.check_intact()?;
        if !self.begun {
            let (catalog, used_bytes) = (source.catalog()?.clone(), source.storage.used_bytes()?);
            self.begun = true;
            return Ok(Order::Begin { catalog, used_bytes });
        }
        let next = self.cursor.next_chunk(source)?;
        // The guest's changes wait for the seal, so that is left little to sync.
        if self.unsynced_chunks == CHUNKS_PER_SYNC || (next.is_none() && self.unsynced_chunks > 0) {
            self.unsynced_chunks = 0;
            return Ok(Order::Sync(stamp));
        }
        let Some(span) = next else { return Ok(Order::Seal(stamp)) };
        let chunk = source.read(span)?;
        self.cursor.pass(span);
        self.unsynced_chunks += 1;
        Ok(Order::Write { disk: span.disk, extents: non_zero_extents(span.offset, &chunk) })
    }
}
