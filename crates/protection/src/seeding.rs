//! How much of the parity that is being made anew an epoch may carry.
//!
//! Until it is complete a second loss freezes the guest, so seeding takes all that the links have to spare. Its
//! measure is the time that an epoch takes to commit, which output waits for.

use std::time::Duration;

const FIRST_PAGES: usize = 2048;
const LEAST_PAGES: usize = 128;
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

    /// An epoch that used its quota up has committed, so long after its cut.
    pub fn handle_commit(&mut self, took: Duration) {
        if took < QUICK_COMMIT {
            self.pages += self.pages / 2;
        } else if took > SLOW_COMMIT {
            self.pages = LEAST_PAGES.max(self.pages / 2);
        }
        self.pages = self.pages.min(self.most_pages);
    }
}
