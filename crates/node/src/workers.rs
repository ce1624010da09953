//! The threads that drive the engine.
//!
//! All workers are alike: each polls the lanes, does one task, and sends what that produced. So a fault never
//! hops between threads. Waking a thread costs more than a message, so a worker that runs out of work goes on
//! polling for a while. Then it rests: the last to do so sleeps on the sockets, until the engine's next
//! alarm, and the others sleep where traffic does not wake them.

use std::cell::Cell;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicUsize, fence};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use spanvm_engine::{Engine, Worked, Worker};
use spanvm_transport::{Refused, Transport};

/// How long a worker polls after it last ran something or had a message. It grows while short sleeps show that
/// it gave up just too soon, since peers that all do so keep each other slow, and it shrinks after long ones.
const LEAST_PATIENCE: Duration = Duration::from_micros(50);
const MOST_PATIENCE: Duration = Duration::from_micros(1600);

thread_local! {
    /// Whether this thread is handling messages, and so will look for work next.
    static POLLING: Cell<bool> = const { Cell::new(false) };
}

/// What a node's workers share.
pub(crate) struct Crew {
    transport: Arc<Transport>,
    cores: usize,
    wanted: AtomicUsize,
    started: AtomicUsize,
    /// How many are awake with nothing to run.
    searching: AtomicUsize,
    sleepers: Mutex<Sleepers>,
    roused: Condvar,
}

#[derive(Default)]
struct Sleepers {
    /// When the one that sleeps on the sockets will wake by itself, in the engine's time.
    listening_until: Option<Duration>,
    /// Work came when nobody was asleep, but somebody may have been about to be.
    called: bool,
}

impl Crew {
    pub fn new(transport: Arc<Transport>) -> Self {
        let cores = thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let (searching, sleepers, roused) = Default::default();
        Self { transport, cores, wanted: 1.into(), started: 0.into(), searching, sleepers, roused }
    }

    /// One worker for each vCPU and one for the lanes, as far as there are cores.
    pub fn size_for(&self, vcpus: usize) {
        self.wanted.fetch_max((vcpus + 1).min(self.cores), Relaxed);
    }

    /// Makes sure that some worker will look for work.
    pub fn wake(&self) {
        // Against a searcher that gives up: either it sees the work, or we see that it has gone.
        fence(SeqCst);
        if !POLLING.get() && self.searching.load(SeqCst) == 0 {
            let mut sleepers = self.sleepers.lock();
            if sleepers.listening_until.is_some() {
                self.transport.wake();
            } else if !self.roused.notify_one() {
                sleepers.called = true;
            }
        }
    }
}

/// Starts as many workers as the crew lacks. `origin` is the zero of the engine's time.
pub(crate) fn start(crew: &Arc<Crew>, engine: &Arc<Engine>, origin: Instant) {
    let one_more = |started| (started < crew.wanted.load(Relaxed)).then_some(started + 1);
    while let Ok(number) = crew.started.fetch_update(Relaxed, Relaxed, one_more) {
        let thread = WorkerThread {
            crew: crew.clone(),
            engine: engine.clone(),
            origin,
            worker: Worker::default(),
            patience: LEAST_PATIENCE,
        };
        let builder = thread::Builder::new().name(format!("worker {number}"));
        builder.spawn(move || thread.run()).expect("the host can start a thread");
    }
}

struct WorkerThread {
    crew: Arc<Crew>,
    engine: Arc<Engine>,
    origin: Instant,
    worker: Worker,
    patience: Duration,
}

impl WorkerThread {
    fn run(mut self) {
        loop {
            self.search();
            self.work();
        }
    }

    /// Does tasks until there are none, and attends to the lanes between them.
    fn work(&mut self) {
        for round in 0u64.. {
            // Before a slice as well as after it, since other nodes wait for what messages produced.
            self.crew.transport.flush();
            let worked = self.engine.work(&mut self.worker);
            self.crew.transport.flush();
            match worked {
                Worked::No => return,
                Worked::Spun => thread::yield_now(),
                Worked::Yes => {}
            }
            if self.crew.searching.load(Relaxed) == 0 {
                self.poll(None);
                self.call_for_help(round > 0);
            }
            self.engine.handle_time();
        }
    }

    /// Wakes another worker if there is work for it, or if this one is `busy` and nobody minds the lanes.
    fn call_for_help(&self, busy: bool) {
        start(&self.crew, &self.engine, self.origin);
        if self.engine.has_work() {
            self.crew.wake();
        } else if busy && self.crew.sleepers.lock().listening_until.is_none() {
            self.crew.roused.notify_one();
        }
    }

    /// Handles messages and time until there is a task.
    fn search(&mut self) {
        self.crew.searching.fetch_add(1, SeqCst);
        let mut active_at = Instant::now();
        while !self.engine.has_work() {
            let had_message = self.poll(None);
            self.engine.handle_time();
            self.crew.transport.flush();
            if had_message {
                active_at = Instant::now();
            } else if active_at.elapsed() < self.patience {
                thread::yield_now();
            } else if self.rest() {
                let was_short = active_at.elapsed() < MOST_PATIENCE;
                let patience = if was_short { self.patience * 2 } else { self.patience / 2 };
                self.patience = patience.clamp(LEAST_PATIENCE, MOST_PATIENCE);
                active_at = Instant::now();
            }
        }
        self.crew.searching.fetch_sub(1, SeqCst);
    }

    /// Sleeps, and says whether it was woken for a reason other than the time.
    fn rest(&self) -> bool {
        let crew = &self.crew;
        let is_last = crew.searching.fetch_sub(1, SeqCst) == 1;
        // Read only now, so that the last to rest sees every alarm that the others set before they did.
        let woken = self.engine.has_work() || self.sleep(is_last, self.engine.alarm());
        crew.searching.fetch_add(1, SeqCst);
        woken
    }

    fn sleep(&self, is_last: bool, alarm: Duration) -> bool {
        let crew = &self.crew;
        let mut sleepers = crew.sleepers.lock();
        if std::mem::take(&mut sleepers.called) {
            return true;
        }
        match sleepers.listening_until {
            None if is_last => {
                sleepers.listening_until = Some(alarm);
                let wait = alarm.saturating_sub(self.origin.elapsed());
                let had_message = MutexGuard::unlocked(&mut sleepers, || self.poll(Some(wait)));
                sleepers.listening_until = None;
                return had_message;
            }
            Some(until) if alarm < until => crew.transport.wake(),
            _ => {}
        }
        crew.roused.wait(&mut sleepers);
        true
    }

    fn poll(&self, wait: Option<Duration>) -> bool {
        POLLING.set(true);
        let had_message = self.crew.transport.poll(wait, |from, _, bytes| {
            self.engine.handle_message(from, bytes).map_err(|refused| {
                tracing::error!("refused from node {from}: {refused}");
                Refused
            })
        });
        POLLING.set(false);
        had_message
    }
}
