//! Finding the few pages that *bounce* between the threads of a program that shares little else.
//!
//! Such a page turns far by itself, and all others still come whole. So false sharing costs a vote for each chunk, and
//! no more. The page comes whole again when its home has seen one vCPU alone use it, or when it has only been read for long.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use spanvm_units::{GuestTime, PageNumber};

const PLACES: usize = 1021;
/// A page bounces if a node's programs miss it so often in one *era*, each time after a rival has taken it.
const ENOUGH_BOUNCES: u64 = 8;
const ERA_TICKS: u64 = GuestTime::TICKS_PER_SECOND / 50;
const COUNT_BITS: u32 = 8;
const ERA_BITS: u32 = 24;

/// Each place has a page, an era and a count. Pages share the places, and updates may race.
pub(crate) struct Bounces(Box<[AtomicU64]>);

impl Default for Bounces {
    fn default() -> Self {
        Self((0..PLACES).map(|_| AtomicU64::new(u64::MAX)).collect())
    }
}

impl Bounces {
    /// A program misses a page that a rival has taken. Says whether the page bounces.
    pub fn handle_miss(&self, page: PageNumber, now: GuestTime) -> bool {
        let place = &self.0[page.index() % PLACES];
        let era = now.0 / ERA_TICKS % (1 << ERA_BITS);
        let (last, key) = (place.load(Relaxed), u64::from(page.0) << ERA_BITS | era);
        let count =
            if last >> COUNT_BITS == key { ENOUGH_BOUNCES.min(last % (1 << COUNT_BITS) + 1) } else { 1 };
        place.store(key << COUNT_BITS | count, Relaxed);
        count == ENOUGH_BOUNCES
    }
}
