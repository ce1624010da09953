//! A longer wire, for measuring: every frame is held for a fixed time after it is read.
//!
//! Time that a frame spent in its socket while no thread looked is taken off, since on a longer wire it would
//! have passed on the way. Each lane's frames still go in order, to one thread at a time. Only frames are late:
//! the lanes' own acknowledgments are not.
//!
//! A longer wire adds time and nothing else. So held frames are served as sockets are: urgent lanes first, and the others
//! in turn, a batch at a time. A backlog in one lane holds up no other, and keeps no thread for long.
//! Nor does a poll that finds nothing due take a lock, for which others would sleep.

use std::cell::Cell;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use spanvm_units::Lane;

use crate::link::Link;
use crate::poller::LinkId;
use crate::record::BATCH_BYTES;
use crate::socket::briefly;
use crate::sys;

/// A sleep ends tens of microseconds late, so the last of a frame's time is spent polling.
const SLEEP_MARGIN: Duration = Duration::from_micros(200);
const NEVER: u64 = u64::MAX;

pub struct DelayLine {
    delay: Duration,
    origin: Instant,
    /// When a thread last looked at the sockets, and when the next batch is due.
    looked_ns: AtomicU64,
    due_ns: AtomicU64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The links that have held frames or a batch with a handler, in the order of their next turns.
    queues: VecDeque<Queue>,
}

struct Queue {
    link: LinkId,
    frames: VecDeque<Held>,
    /// Whether a batch is with a handler.
    is_busy: bool,
}

struct Held {
    due: Instant,
    bytes: Vec<u8>,
}

impl Queue {
    fn due_at(&self) -> Option<Instant> {
        self.frames.front().filter(|_| !self.is_busy).map(|held| held.due)
    }

    fn take_batch(&mut self, now: Instant) -> Vec<Held> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while let Some(held) = self.frames.pop_front_if(|held| held.due <= now && bytes < BATCH_BYTES) {
            bytes += held.bytes.len();
            batch.push(held);
        }
        self.is_busy = true;
        batch
    }
}

impl State {
    fn hold(&mut self, link: LinkId, held: Held) {
        match self.queues.iter_mut().find(|queue| queue.link == link) {
            Some(queue) => queue.frames.push_back(held),
            None => self.queues.push_back(Queue { link, frames: [held].into(), is_busy: false }),
        }
    }

    /// A batch that was due by `now`, from the first link that is urgent, or that is not.
    fn begin_turn(&mut self, now: Instant, is_urgent: bool) -> Option<(LinkId, Vec<Held>)> {
        let mut queues =
            self.queues.iter_mut().filter(|queue| (queue.link.lane == Lane::Urgent) == is_urgent);
        let queue = queues.find(|queue| queue.due_at().is_some_and(|due| due <= now))?;
        Some((queue.link, queue.take_batch(now)))
    }

    fn end_turn(&mut self, link: LinkId) {
        let index = self.queues.iter().position(|queue| queue.link == link);
        let queue = index.and_then(|index| self.queues.remove(index)).expect("a busy link has a queue");
        if !queue.frames.is_empty() {
            self.queues.push_back(Queue { is_busy: false, ..queue });
        }
    }
}

impl DelayLine {
    pub fn new(delay: Duration) -> Self {
        let (looked_ns, state) = Default::default();
        Self { delay, origin: Instant::now(), looked_ns, due_ns: NEVER.into(), state }
    }

    /// Notes the end of a look at the sockets, and returns the time before it in which nobody looked.
    pub fn end_look(&self, began: Instant) -> Range<Instant> {
        let looked_ns = self.looked_ns.fetch_max(self.nanos(Instant::now()), Ordering::Relaxed);
        self.origin + Duration::from_nanos(looked_ns)..began
    }

    /// Reads a link as [`Link::read`] does, and holds its frames.
    pub fn read(&self, link: &Link, ended: bool, unwatched: &Range<Instant>) -> bool {
        let due = Cell::new(Instant::now());
        link.read(
            ended,
            |socket, buffer| {
                let (count, stamp) = sys::read_stamped(socket, buffer)?;
                let age = stamp.and_then(|stamp| SystemTime::now().duration_since(stamp).ok());
                let now = Instant::now();
                let arrived = age.and_then(|age| now.checked_sub(age)).unwrap_or(now);
                let waited = unwatched.end.saturating_duration_since(arrived.max(unwatched.start));
                due.set(now + self.delay.saturating_sub(waited));
                Ok(count)
            },
            |frame| {
                let held = Held { due: due.get(), bytes: frame.to_vec() };
                self.change(|state| state.hold(link.id, held))
            },
        )
    }

    /// Delivers the urgent frames whose time has come, and begins batches of the others for as long as `budget`.
    pub fn release(&self, budget: Duration, mut deliver: impl FnMut(LinkId, &[u8])) {
        // Read once, since other threads may read frames as fast as this one delivers them. They release too.
        let Some(now) = self.next_due().map(|_| Instant::now()) else { return };
        while self.serve_next(now, true, &mut deliver) {}
        let Some(began) = self.is_due(now).then(Instant::now) else { return };
        while self.serve_next(now, false, &mut deliver) && began.elapsed() <= budget {}
    }

    fn serve_next(&self, now: Instant, is_urgent: bool, mut deliver: impl FnMut(LinkId, &[u8])) -> bool {
        let turn = self.is_due(now).then(|| self.change(|state| state.begin_turn(now, is_urgent)));
        let Some((link, batch)) = turn.flatten() else { return false };
        batch.into_iter().for_each(|held| deliver(link, &held.bytes));
        self.change(|state| state.end_turn(link));
        true
    }

    /// How long a poll may sleep, if a frame is waiting for one.
    pub fn longest_sleep(&self) -> Option<Duration> {
        Some(self.next_due()?.saturating_duration_since(Instant::now() + SLEEP_MARGIN))
    }

    fn is_due(&self, now: Instant) -> bool {
        self.next_due().is_some_and(|due| due <= now)
    }

    fn next_due(&self) -> Option<Instant> {
        let due_ns = self.due_ns.load(Ordering::SeqCst);
        (due_ns != NEVER).then(|| self.origin + Duration::from_nanos(due_ns))
    }

    fn change<R>(&self, change: impl FnOnce(&mut State) -> R) -> R {
        let mut state = briefly(|| self.state.try_lock()).unwrap_or_else(|| self.state.lock());
        let result = change(&mut state);
        let due = state.queues.iter().filter_map(Queue::due_at).min();
        self.due_ns.store(due.map_or(NEVER, |due| self.nanos(due)), Ordering::SeqCst);
        result
    }

    fn nanos(&self, time: Instant) -> u64 {
        (time - self.origin).as_nanos() as u64
    }
}
