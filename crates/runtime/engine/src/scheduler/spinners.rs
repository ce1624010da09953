//! The vCPUs that spin, and whose turn it is.
//!
//! A fair lock goes to its waiters in the order in which they came. If hundreds of them took turns on a few cores, each handover would
//! wait for half a round. So those that wait on a reserved word are kept in the order of their *arrival* there, and every other turn goes
//! to the first at each word. The other turns go round all of them, so a wrong guess costs only time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use crossbeam_queue::SegQueue;
use spanvm_sync::Mutex;
use spanvm_sync::atomic::AtomicUsize;
use spanvm_sync::atomic::Ordering::SeqCst;

/// A vCPU that has run no more than this between two waits has only gone round its loop.
const LONGEST_LAP_INSTRUCTIONS: u64 = 64;

/// A vCPU's wait for a word to change.
#[derive(Clone, Copy, Debug)]
pub(crate) struct WordWait {
    /// The word's guest-physical address.
    word: u64,
    arrival: u64,
}

/// What a vCPU was like when it last began to wait for a word.
#[derive(Debug, Default)]
pub(crate) struct Laps {
    wait: Option<WordWait>,
    retired: u64,
    registers: [u64; 32],
    /// A bit for each register that a lap has changed.
    changing: u32,
}

impl Laps {
    /// The vCPU waits for a word. It keeps its place after a lap, and after an interrupt, which leaves its ticket in its register.
    pub fn handle_wait(&mut self, word: u64, retired: u64, registers: &[u64; 32], now: impl FnOnce() -> u64) {
        let pairs = registers.iter().zip(&self.registers).enumerate();
        let changed = pairs.fold(0, |bits, (number, (new, old))| bits | u32::from(new != old) << number);
        let is_lap = retired.wrapping_sub(self.retired) <= LONGEST_LAP_INSTRUCTIONS;
        if self.wait.is_some_and(|wait| wait.word == word) && (is_lap || changed & !self.changing == 0) {
            self.changing |= changed;
        } else {
            (self.wait, self.changing) = (Some(WordWait { word, arrival: now() }), 0);
        }
        (self.retired, self.registers) = (retired, *registers);
    }

    /// The wait of a vCPU that has retired so many instructions, if it has done nothing since.
    pub fn wait(&self, retired: u64) -> Option<WordWait> {
        self.wait.filter(|_| self.retired == retired)
    }
}

/// A word, an arrival and a slot.
type Place = (u64, u64, usize);

pub(super) struct Spinners<T> {
    /// Those whose words are not known.
    others: SegQueue<T>,
    waiters: Mutex<Waiters<T>>,
    /// How many waiters there are, which changes under their lock.
    count: AtomicUsize,
}

struct Waiters<T> {
    by_slot: BTreeMap<usize, (Place, T)>,
    places: BTreeSet<Place>,
    turns: u64,
    /// The word whose first waiter had a turn last, and the slot that the round has come to.
    last_word: u64,
    last_slot: usize,
}

impl<T> Default for Spinners<T> {
    fn default() -> Self {
        let waiters = Waiters {
            by_slot: BTreeMap::new(),
            places: BTreeSet::new(),
            turns: 0,
            last_word: 0,
            last_slot: 0,
        };
        Self { others: SegQueue::default(), waiters: Mutex::leaf(waiters), count: 0.into() }
    }
}

impl<T> Spinners<T> {
    pub fn push(&self, task: T) {
        self.others.push(task);
    }

    pub fn push_waiter(&self, task: T, slot: usize, WordWait { word, arrival }: WordWait) {
        let mut waiters = self.waiters.lock();
        // A vCPU that was boosted has two tasks.
        if waiters.by_slot.contains_key(&slot) {
            return self.others.push(task);
        }
        waiters.by_slot.insert(slot, ((word, arrival, slot), task));
        waiters.places.insert((word, arrival, slot));
        self.count.fetch_add(1, SeqCst);
    }

    pub fn is_empty(&self) -> bool {
        self.others.is_empty() && self.count.load(SeqCst) == 0
    }

    pub fn pop(&self) -> Option<T> {
        if self.count.load(SeqCst) == 0 {
            return self.others.pop();
        }
        let waiters = &mut *self.waiters.lock();
        waiters.turns += 1;
        if let Some(other) = (waiters.turns % 4 == 1).then(|| self.others.pop()).flatten() {
            return Some(other);
        }
        let slot =
            if waiters.turns.is_multiple_of(2) { waiters.next_first() } else { waiters.next_in_round() };
        let Some((place, task)) = slot.and_then(|slot| waiters.by_slot.remove(&slot)) else {
            return self.others.pop();
        };
        waiters.places.remove(&place);
        self.count.fetch_sub(1, SeqCst);
        Some(task)
    }
}

impl<T> Waiters<T> {
    /// The slot of the first waiter at the next word.
    fn next_first(&mut self) -> Option<usize> {
        let later = (Excluded((self.last_word, u64::MAX, usize::MAX)), Unbounded);
        let &(word, _, slot) = self.places.range(later).next().or(self.places.first())?;
        self.last_word = word;
        Some(slot)
    }

    fn next_in_round(&mut self) -> Option<usize> {
        let (&slot, _) =
            self.by_slot.range(self.last_slot + 1..).next().or(self.by_slot.first_key_value())?;
        self.last_slot = slot;
        Some(slot)
    }
}
