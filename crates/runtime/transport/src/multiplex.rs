//! Light traffic is multiplexed onto the urgent lane.
//!
//! Among many peers, most pairs exchange a few pages now and then, and a connection of their own would cost more than
//! all of those. After a loss, thousands would be opened at once. So such a lane's frames share the pair's urgent
//! lane, which is always connected, for as long as little waits there.
//!
//! The first frame that finds no room moves the lane to a dedicated connection for good. The lane keeps its order, since
//! it is held until the peer has acknowledged the last multiplexed frame.
//!
//! This file is part of the wire format: see `make protocol`.

use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

use crate::link::Link;

/// Half of this may be only waiting for its acknowledgment. An interrupt waits behind the rest.
const MOST_BACKLOG_BYTES: usize = 256 << 10;

/// One lane's use of the urgent lane to the same peer.
#[derive(Default)]
pub struct Multiplexer {
    is_dedicated: AtomicBool,
    /// Where the last multiplexed frame ends in the urgent lane. Locked from the choice of a lane until a frame is in it.
    end: Mutex<u64>,
}

impl Multiplexer {
    /// Calls `push` with the link that is to take one of `own`'s frames.
    /// `frame_bytes` is `None` if it may not be multiplexed.
    pub fn route<R>(
        &self,
        own: &Link,
        urgent: &Link,
        frame_bytes: Option<usize>,
        push: impl FnOnce(&Link) -> R,
    ) -> R {
        if self.is_dedicated.load(Ordering::Acquire) {
            return push(own);
        }
        let mut end = self.end.lock();
        let has_room = frame_bytes.is_some_and(|bytes| urgent.backlog_bytes() + bytes <= MOST_BACKLOG_BYTES);
        if !self.is_dedicated.load(Ordering::Acquire) {
            if has_room {
                let pushed = push(urgent);
                *end = urgent.unacknowledged().end;
                return pushed;
            }
            own.set_held(urgent.unacknowledged().start < *end);
            self.is_dedicated.store(true, Ordering::Release);
        }
        push(own)
    }

    /// Lets a link that is held go, if its multiplexed frames have arrived.
    pub fn release(&self, own: &Link, urgent: &Link) {
        if urgent.unacknowledged().start >= *self.end.lock() {
            own.set_held(false);
            own.write();
        }
    }
}
