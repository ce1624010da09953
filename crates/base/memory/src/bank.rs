//! A bank: some RAM, and those of its frames that have come back.
//!
//! Each thread has the last few that it gave back *at hand*. They are still in its core's cache, and taking one again
//! touches nothing that is shared. They count as used, but go to any thread that would otherwise get none.

use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crossbeam_queue::SegQueue;
use parking_lot::Mutex;

use crate::Frame;
use crate::region::Region;

const HANDS: usize = 64;
const MOST_AT_HAND: usize = 64;
const PAGES_PER_FRAME_AT_HAND: usize = 256;

pub(crate) struct Bank {
    pub region: Region,
    free: SegQueue<Frame>,
    hands: Box<[Hand]>,
    most_at_hand: usize,
}

#[derive(Default)]
#[repr(align(128))]
struct Hand(Mutex<Vec<Frame>>);

impl Bank {
    pub fn new(pages: usize) -> io::Result<Self> {
        Ok(Self {
            region: Region::in_ram(pages.max(1))?,
            free: SegQueue::new(),
            hands: (0..HANDS).map(|_| Hand::default()).collect(),
            most_at_hand: MOST_AT_HAND.min(pages / PAGES_PER_FRAME_AT_HAND),
        })
    }

    pub fn take(&self) -> Option<Frame> {
        let at_hand = |hand: &Hand| hand.0.lock().pop();
        at_hand(self.own_hand())
            .or_else(|| self.free.pop())
            .or_else(|| self.region.take())
            .or_else(|| self.hands.iter().find_map(at_hand))
    }

    pub fn give_back(&self, frame: Frame) {
        let mut hand = self.own_hand().0.lock();
        if hand.len() < self.most_at_hand { hand.push(frame) } else { self.free.push(frame) }
    }

    /// Besides those at hand.
    pub fn free_pages(&self) -> usize {
        self.region.pages() - self.region.taken() + self.free.len()
    }

    pub fn used_pages(&self) -> usize {
        let at_hand: usize = self.hands.iter().map(|hand| hand.0.lock().len()).sum();
        self.region.taken().saturating_sub(self.free.len() + at_hand)
    }

    fn own_hand(&self) -> &Hand {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static HAND: usize = THREADS.fetch_add(1, Relaxed) % HANDS);
        &self.hands[HAND.with(|&hand| hand)]
    }
}

impl Drop for Bank {
    fn drop(&mut self) {
        self.region.retire();
    }
}
