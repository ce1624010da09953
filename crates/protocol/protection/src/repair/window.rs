//! How many pages a node's repair may have asked for at once.
//!
//! Their answers stand in the bulk lane ahead of an epoch's deltas. The links' speed is not known, so the window follows the
//! time that an epoch takes to commit, which output waits for.

use std::time::Duration;

const LEAST_PAGES: usize = 512;
/// Answers wait in the lanes' buffers, outside the pool.
const MOST_PAGES: usize = 4096;
const QUICK_COMMIT: Duration = Duration::from_millis(200);
const SLOW_COMMIT: Duration = Duration::from_millis(450);

/// One node's window, which its shards share equally.
#[derive(Clone, Debug)]
pub struct ReadWindow {
    pages: usize,
    room_pages: usize,
}

impl ReadWindow {
    /// For a node that has `room_pages` to spare.
    pub fn new(room_pages: usize) -> Self {
        Self { pages: LEAST_PAGES, room_pages }
    }

    /// Its size.
    pub fn pages(&self) -> usize {
        self.pages.min(self.room_pages)
    }

    /// The repair has left too little for the guest.
    pub fn handle_stall(&mut self) {
        self.pages = LEAST_PAGES.max(self.pages / 2);
    }

    /// An epoch in which so many pages were read has committed, so long after its cut. A window that was hardly used
    /// does not grow, since it has not been tried.
    pub fn handle_commit(&mut self, took: Duration, read_pages: usize) {
        if took > SLOW_COMMIT {
            self.handle_stall();
        } else if took < QUICK_COMMIT && 2 * read_pages >= self.pages() {
            self.pages = MOST_PAGES.min(2 * self.pages);
        }
    }
}
