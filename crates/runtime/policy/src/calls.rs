//! A loop of system calls. Each call ends a chunk, so every far page that the loop uses costs it a vote for each lap.
//!
//! Such a loop mostly works on data that only it uses for now, as under a reader's lock. So it takes a page whole once two of its
//! laps have used it. A page that others want back at once is eight times as dear the next time, and so soon stays far.
//!
//! A page that its calls write is a *buffer*, which it will read in order. It keeps that whole too, until others want it.
//!
//! A page that the loop writes may also have words that every other thread's chunks read, as the main thread's stack does. Laps on
//! lines are ten times as slow as on pages, and each vote of those threads would take the page back. So the loop takes *turns*: for some
//! milliseconds it runs on whole pages, and keeps those that it writes, while the votes wait. Between turns it runs on lines, for
//! some laps and some time.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use spanvm_units::PageNumber;

/// So many short chunks in a row that end at a trap are a loop.
const LEAST_LAPS: u32 = 4;
/// What a page costs at first and at the most, in laps that use it.
const LEAST_PRICE: u32 = 2;
const MOST_PRICE: u32 = 8192;
const PRICE_PER_BOUNCE: u32 = 8;
/// A page has *bounced* if it is far again within so many instructions.
const BOUNCE_INSTRUCTIONS: u64 = 4_000_000;
/// What a page has paid lapses after so many laps without it, as in a large table.
const LONGEST_GAP_LAPS: u32 = 4;
const MOST_PAGES: usize = 64;
/// Most of these are only the kernel's.
const MOST_BUFFERS: usize = 32;
/// So many laps that write a page which has bounced earn a loop's first turn, and each later one.
const LAPS_FOR_FIRST_TURN: u32 = 12;
const LAPS_PER_TURN: u32 = 4;
/// Fetching the pages, and the votes that are repeated, cost a busy home milliseconds for each turn. So a turn that is used up is
/// followed by one twice as long.
const SHORTEST_TURN: Duration = Duration::from_millis(10);
const LONGEST_TURN: Duration = Duration::from_millis(40);
/// Others then have the pages for at least this part of the time that it took.
const TURN_PER_PAUSE: u32 = 4;
/// A vCPU that misses more far pages in a turn has left its loop.
const MOST_MISSES_PER_TURN: u32 = 12;

/// What one vCPU knows of its loop.
#[derive(Debug, Default)]
pub struct Calls {
    laps: u32,
    laps_in_a_row: u32,
    pages: FxHashMap<PageNumber, Rent>,
    buffers: VecDeque<PageNumber>,
    laps_for_turn: u32,
    turn: Option<Turn>,
    /// How long the next turn is, if that is more than the shortest.
    next_turn: Duration,
    /// The earliest that it may begin, once this loop has had one.
    paused_until: Option<Duration>,
}

#[derive(Debug)]
struct Turn {
    since: Duration,
    until: Duration,
    misses: u32,
    kept: Vec<PageNumber>,
}

#[derive(Debug)]
struct Rent {
    paid: u32,
    price: u32,
    last_lap: u32,
    /// The count of instructions when the page was taken, until it is seen far again.
    taken_at: Option<u64>,
}

impl Calls {
    /// Whether the vCPU seems to be in a loop.
    pub fn are_looping(&self) -> bool {
        self.laps_in_a_row >= LEAST_LAPS
    }

    /// A long chunk has committed.
    pub fn handle_long_chunk(&mut self) {
        (self.laps_in_a_row, self.laps_for_turn, self.paused_until) = (0, 0, None);
        self.buffers.clear();
    }

    /// The vCPU's kernel has missed a page that it would write. Says whether that is a buffer.
    pub fn handle_kernel_write(&mut self, page: PageNumber) -> bool {
        if self.are_looping() {
            self.buffers.retain(|&other| other != page);
            self.buffers.truncate(MOST_BUFFERS - 1);
            self.buffers.push_front(page);
        }
        self.are_looping()
    }

    /// Whether the loop's calls have lately written a page.
    pub fn is_buffer(&self, page: PageNumber) -> bool {
        self.buffers.contains(&page)
    }

    /// A short chunk that used some far pages has ended at a trap, after so many instructions of the vCPU's. Returns those to take.
    pub fn handle_lap(&mut self, pages: impl Iterator<Item = PageNumber>, retired: u64) -> Vec<PageNumber> {
        (self.laps, self.laps_in_a_row) = (self.laps.wrapping_add(1), self.laps_in_a_row.saturating_add(1));
        if !self.are_looping() {
            return Vec::new();
        }
        let lap = self.laps;
        if self.pages.len() >= MOST_PAGES {
            self.pages.retain(|_, rent| lap.wrapping_sub(rent.last_lap) <= LONGEST_GAP_LAPS);
        }
        let first_use =
            || Rent { paid: 0, price: LEAST_PRICE, last_lap: lap.wrapping_sub(1), taken_at: None };
        pages.filter(|&page| self.pages.entry(page).or_insert_with(first_use).pay(lap, retired)).collect()
    }
}

/// Turns.
impl Calls {
    /// The last lap has written some far pages. Says whether a turn begins.
    pub fn handle_writes(&mut self, mut pages: impl Iterator<Item = PageNumber>, now: Duration) -> bool {
        let has_bounced = |page| self.pages.get(&page).is_some_and(|rent| rent.price > LEAST_PRICE);
        self.laps_for_turn += u32::from(self.are_looping() && pages.any(has_bounced));
        let begins = match self.paused_until {
            None => self.laps_for_turn >= LAPS_FOR_FIRST_TURN,
            Some(until) => self.laps_for_turn >= LAPS_PER_TURN && now >= until,
        };
        if begins {
            self.pages.values_mut().for_each(|rent| (rent.paid, rent.taken_at) = (0, None));
            let until = now + self.next_turn.max(SHORTEST_TURN);
            (self.laps_for_turn, self.turn) =
                (0, Some(Turn { since: now, until, misses: 0, kept: Vec::new() }));
        }
        begins
    }

    /// Whether a turn has begun, and has not been ended since. Its time may be up.
    pub fn has_turn(&self) -> bool {
        self.turn.is_some()
    }

    /// The program has missed a far page. Says whether to ask for all of it.
    pub fn handle_far_miss(&mut self, now: Duration) -> bool {
        self.turn.as_mut().is_some_and(|turn| {
            turn.misses += 1;
            now < turn.until && turn.misses <= MOST_MISSES_PER_TURN
        })
    }

    /// The vCPU is about to write a whole page. Says until when to keep that from other nodes, if at all.
    pub fn handle_whole_write(&mut self, page: PageNumber, now: Duration) -> Option<Duration> {
        let turn = self.turn.as_mut().filter(|turn| now < turn.until && !turn.kept.contains(&page))?;
        self.pages.contains_key(&page).then(|| {
            turn.kept.push(page);
            turn.until
        })
    }

    /// Whether the turn keeps a page.
    pub fn keeps(&self, page: PageNumber) -> bool {
        self.turn.as_ref().is_some_and(|turn| turn.kept.contains(&page))
    }

    /// The turn is over.
    pub fn end_turn(&mut self, now: Duration) {
        let Some(Turn { since, until, .. }) = self.turn.take() else { return };
        let (end, length) = (now.min(until), until - since);
        self.paused_until = Some(end + (end - since) / TURN_PER_PAUSE);
        self.next_turn =
            if now >= until { LONGEST_TURN.min(2 * length) } else { length.min(4 * (end - since)) };
    }
}

impl Rent {
    /// Says whether the page should be taken.
    fn pay(&mut self, lap: u32, retired: u64) -> bool {
        let gap = lap.wrapping_sub(std::mem::replace(&mut self.last_lap, lap));
        if gap == 0 {
            return false;
        }
        if let Some(taken_at) = self.taken_at.take() {
            let has_bounced = retired.wrapping_sub(taken_at) < BOUNCE_INSTRUCTIONS;
            self.price =
                if has_bounced { MOST_PRICE.min(PRICE_PER_BOUNCE * self.price) } else { LEAST_PRICE };
        }
        self.paid = if gap <= LONGEST_GAP_LAPS { self.paid + 1 } else { 1 };
        let is_taken = self.paid >= self.price;
        if is_taken {
            (self.paid, self.taken_at) = (0, Some(retired));
        }
        is_taken
    }
}
