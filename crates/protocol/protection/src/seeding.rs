//! How much of the parity that is being made anew an epoch may carry.
//!
//! Until it is complete a second loss freezes the guest, so seeding takes all that the links have to spare. Its
//! measure is the time that an epoch takes to commit, which output waits for.

use std::time::Duration;

use crate::pace::EASY_STAGING;

const FIRST_PAGES: usize = 512;
/// Seeds wait in the lanes' buffers, outside the pool.
const MOST_PAGES: usize = 32_768;
const QUICK_COMMIT: Duration = Duration::from_millis(200);
const SLOW_COMMIT: Duration = Duration::from_millis(450);

/// One node's quota of seeds.
#[derive(Clone, Debug)]
pub struct Seeding {
    pages: usize,
    most_pages: usize,
}

impl Seeding {
    /// For a node that has `room_pages` to spare for an epoch.
    pub fn new(room_pages: usize) -> Self {
        Self { pages: FIRST_PAGES.min(room_pages), most_pages: MOST_PAGES.min(room_pages) }
    }

    /// How many pages the next epoch may seed.
    pub fn pages(&self) -> usize {
        self.pages
    }

    /// Whether an epoch with so many seeds says anything about the quota. While slabs are being rebuilt there may be
    /// none to send, and a quota that grew meanwhile would meet all of them at once.
    pub fn is_tried_by(&self, seeds: usize) -> bool {
        2 * seeds >= self.pages
    }

    /// Seeding has left too little for the guest.
    pub fn handle_stall(&mut self) {
        self.pages = (self.pages / 2).max(FIRST_PAGES).min(self.most_pages);
    }

    /// An epoch that tried the quota has committed, so long after its cut. The guest's own writes can make
    /// commits slow, so the quota stays at least as large as their limit.
    pub fn handle_commit(&mut self, took: Duration, write_limit_pages: usize) {
        if took < QUICK_COMMIT {
            self.pages += self.pages / 2;
        } else if took < EASY_STAGING {
            self.pages += self.pages / 8;
        } else if took > SLOW_COMMIT {
            self.pages /= 2;
        }
        self.pages = self.pages.max(write_limit_pages).min(self.most_pages);
    }
}
