//! The links that have something to write, in the order in which they should.
//!
//! A write costs microseconds whatever its size, so it pays to let frames gather. A link is listed by its first
//! frame, at that frame's [`Priority`], and the one that has waited longest has most likely gathered most.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};

use crate::poller::LinkId;
use crate::socket::briefly;

const NEVER: u64 = u64::MAX;

/// How soon a frame should leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// With the next flush of any kind.
    Urgent,
    /// Somebody waits for it, but a busy node may let others join it.
    Prompt,
    /// Nobody waits for it, so it is sent with a later frame if one comes.
    Unhurried,
}

/// The links that are listed at one [`Priority`], each once. Times count from the transport's start.
#[repr(align(128))]
pub struct Queue {
    links: Mutex<VecDeque<(LinkId, u64)>>,
    /// When the first link was listed, so that a flush with nothing to do takes no lock.
    since_ns: AtomicU64,
}

impl Default for Queue {
    fn default() -> Self {
        Self { links: Mutex::default(), since_ns: NEVER.into() }
    }
}

impl Queue {
    pub fn push(&self, link: LinkId, now: Duration) {
        let mut links = self.links();
        links.push_back((link, now.as_nanos() as u64));
        self.since_ns.store(links[0].1, Ordering::Release);
    }

    pub fn is_empty(&self) -> bool {
        self.since_ns.load(Ordering::Acquire) == NEVER
    }

    pub fn len(&self) -> usize {
        if self.is_empty() { 0 } else { self.links().len() }
    }

    /// The first link, if it was listed by `time`.
    pub fn pop(&self, time: Duration) -> Option<LinkId> {
        let time_ns = time.as_nanos().min(u128::from(NEVER - 1)) as u64;
        if self.since_ns.load(Ordering::Acquire) > time_ns {
            return None;
        }
        let mut links = self.links();
        links.front().filter(|&&(_, since_ns)| since_ns <= time_ns)?;
        let first = links.pop_front();
        self.since_ns.store(links.front().map_or(NEVER, |&(_, since_ns)| since_ns), Ordering::Release);
        first.map(|(link, _)| link)
    }

    fn links(&self) -> MutexGuard<'_, VecDeque<(LinkId, u64)>> {
        briefly(|| self.links.try_lock()).unwrap_or_else(|| self.links.lock())
    }
}
