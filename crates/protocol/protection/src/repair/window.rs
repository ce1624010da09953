//! How many pages a node's repair may have asked for at once.
//!
//! Their answers stand in the bulk lane ahead of an epoch's deltas. The links' speed is not known, so the window follows the
//! time that an epoch takes to commit, which output waits for.
//!
//! They also fill the links' queues, in which every miss and every step of a commit then waits. That hardly shows in one commit,
//! but an exchange on a slow link waits for ten, and for hundreds of misses. So the window can *give way*: it is then
//! kept so small that commits take no more than twice as long as the quickest.

use std::time::Duration;

const LEAST_PAGES: usize = 512;
/// Answers wait in the lanes' buffers, outside the pool.
const MOST_PAGES: usize = 4096;
/// That keeps a link of 3 ms and 65 MB/s busy, with no queue.
const LEAST_PAGES_GIVING_WAY: usize = 64;
const QUICK_COMMIT: Duration = Duration::from_millis(200);
const SLOW_COMMIT: Duration = Duration::from_millis(450);
/// The queues must have drained before the quickest commit means anything, and that takes a few.
const COMMITS_BEFORE_GROWTH: u32 = 4;

/// One node's window, which its shards share equally.
#[derive(Clone, Debug)]
pub struct ReadWindow {
    pages: usize,
    room_pages: usize,
    giving_way: Option<GivingWay>,
}

/// The commits since a window began to give way.
#[derive(Clone, Copy, Debug)]
struct GivingWay {
    quickest: Duration,
    /// How many in a row have taken about that long, at the window's present size.
    steady: u32,
}

impl GivingWay {
    /// Says whether the window should shrink, and whether it may grow.
    fn handle_commit(&mut self, took: Duration) -> (bool, bool) {
        let is_steady = took.abs_diff(self.quickest) < took.min(self.quickest) / 2;
        self.steady = if is_steady { self.steady % COMMITS_BEFORE_GROWTH + 1 } else { 0 };
        self.quickest = self.quickest.min(took);
        (took > 2 * self.quickest, self.steady == COMMITS_BEFORE_GROWTH)
    }
}

impl ReadWindow {
    /// For a node that has `room_pages` to spare.
    pub fn new(room_pages: usize) -> Self {
        Self { pages: LEAST_PAGES, room_pages, giving_way: None }
    }

    /// Its size.
    pub fn pages(&self) -> usize {
        self.pages.min(self.room_pages)
    }

    /// The repair has left too little for the guest.
    pub fn handle_stall(&mut self) {
        let least = if self.giving_way.is_some() { LEAST_PAGES_GIVING_WAY } else { LEAST_PAGES };
        self.pages = least.max(self.pages / 2);
    }

    /// Says whether it should give way. It begins at its smallest, to learn what a commit takes with no queue.
    pub fn set_giving_way(&mut self, gives_way: bool) {
        if !gives_way {
            (self.pages, self.giving_way) = (self.pages.max(LEAST_PAGES), None);
        } else if self.giving_way.is_none() {
            self.pages = LEAST_PAGES_GIVING_WAY;
            self.giving_way = Some(GivingWay { quickest: Duration::MAX, steady: 0 });
        }
    }

    /// An epoch in which so many pages were read has committed, so long after its cut, which counts as `weighted` if commits
    /// are hurried. A window that was hardly used does not grow, since it has not been tried.
    pub fn handle_commit(&mut self, took: Duration, weighted: Duration, read_pages: usize) {
        let (is_slow, is_quick) = match &mut self.giving_way {
            Some(giving_way) => giving_way.handle_commit(took),
            None => (weighted > SLOW_COMMIT, weighted < QUICK_COMMIT),
        };
        if is_slow {
            self.handle_stall();
        } else if is_quick && 2 * read_pages >= self.pages() {
            self.pages = MOST_PAGES.min(2 * self.pages);
        }
    }
}
