//! The threads that drive the engine.
//!
//! But for a dedicated poller, all workers are alike: each polls the lanes, does one task, and sends what that
//! produced. So a miss never hops between threads. One with a vCPU leaves the lanes to a spare one that is awake.
//! A worker that runs out of work *searches*: it goes on polling for as long as [policy](spanvm_policy::workers)
//! advises. Then it [sleeps](sleepers).
//!
//! A write to a socket takes longer than most slices that end in a miss. So a node that is *CPU-bound*, with more
//! vCPUs than cores and no worker asleep, holds messages back while its slices are short. It writes one lane
//! whenever it has nothing to run, which makes batches as large as they can be without leaving a core idle.

mod host_scheduler;
mod pool;
mod sleepers;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use nix::sys::resource::{UsageWho, getrusage};
use spanvm_engine::{Engine, Worked, Worker};
use spanvm_policy::Heuristic;
use spanvm_policy::workers::{AdaptiveSpin, LoadLook, Rush, Throttle};
use spanvm_transport::Refused;
use spanvm_units::{Lane, NodeId};

pub(crate) use self::host_scheduler::ask_for_short_slices;
use self::host_scheduler::core_time;
pub(crate) use self::pool::WorkerPool;
use self::pool::{FLOOD_BYTES, FLOODED, POLLING};
use self::sleepers::Sleeper;
use crate::watchdog::Pulse;

/// After a slice this long, a write adds little. Nor does a worker stay from the lanes for longer between slices.
const SHORT_SLICE: Duration = Duration::from_micros(50);
/// How long a CPU-bound node may hold a message that is waited for, and any node one that is not.
const LONGEST_HOLD: Duration = Duration::from_micros(200);
const LONGEST_UNHURRIED: Duration = Duration::from_micros(500);
/// How long a worker with a vCPU may leave the lanes to one that has none.
const LONGEST_RELIEF: Duration = Duration::from_millis(5);
/// A few round trips. A longer wait is not worth a poll lease.
const LONGEST_LEASE: Duration = Duration::from_micros(200);
/// How long the dedicated poller runs vCPUs before it polls again.
const POLLERS_ROUND: Duration = Duration::from_micros(20);
/// For so long after a task, a worker busy-polls too: its vCPU is probably waiting for a page.
const BUSY_POLL_AFTER_TASK: Duration = Duration::from_millis(5);
/// Answers to so many peers at once, or so many messages in one poll, are work for more than one thread.
const BACKLOG_LANES: usize = 3;
const BACKLOG_MESSAGES: u32 = 64;
/// How long a worker waits for a lane that it has flooded, since the peer may be gone.
const LONGEST_DRAIN: Duration = Duration::from_millis(10);
/// On a loaded host a worker sleeps for so long instead of yielding, unless a message wakes it.
const NAP: Duration = Duration::from_micros(100);
/// How often a throttled worker polls at the most when a burst ends.
const POLLS_PER_BURST: usize = 64;

/// Starts as many workers as the pool lacks. `origin` is the zero of the engine's time.
pub(crate) fn start(pool: &Arc<WorkerPool>, engine: &Arc<Engine>, origin: Instant) {
    while let Some(number) = pool.claim_vacancy() {
        let thread = WorkerThread {
            pool: pool.clone(),
            engine: engine.clone(),
            origin,
            number,
            worker: Worker::numbered(number),
            spin: AdaptiveSpin::default(),
            preemptions: 0,
            load_look: LoadLook::default(),
            worked_at: Duration::ZERO,
            polled_at: Duration::ZERO,
            was_task_short: false,
            polls_in_a_row: 0,
            is_busy_poller: false,
            throttle: Throttle::default(),
            pulse: pool.watchdog.watch(),
        };
        let builder = thread::Builder::new().name(format!("worker {number}"));
        builder.spawn(move || thread.run()).expect("the host can start a thread");
    }
}

struct WorkerThread {
    pool: Arc<WorkerPool>,
    engine: Arc<Engine>,
    origin: Instant,
    number: usize,
    worker: Worker,
    spin: AdaptiveSpin,
    /// How often another thread has had the core. Time alone would not tell one from a busy virtual host.
    preemptions: i64,
    load_look: LoadLook,
    /// When its last task ended, and whether that was a short one.
    worked_at: Duration,
    was_task_short: bool,
    polled_at: Duration,
    /// How many of its polls have found messages, since one that found none or its last task.
    polls_in_a_row: u32,
    is_busy_poller: bool,
    throttle: Throttle,
    pulse: Arc<Pulse>,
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
        let (mut began, mut burst_began, mut last) = (self.polled_at, self.polled_at, Worked::No);
        loop {
            self.pulse.beat();
            if self.number == 0 && self.pool.needs_dedicated_poller(began) {
                began = self.serve_as_poller();
            }
            // Before a slice as well as after it, since other nodes wait for what messages produced.
            self.flush_overdue();
            let worked = self.engine.work(&mut self.worker);
            if worked == Worked::No {
                // What is left to run may be for other workers.
                self.pool.transport.flush_one();
                return;
            }
            let now = self.origin.elapsed();
            self.was_task_short = now - began < SHORT_SLICE;
            if !self.was_task_short {
                self.pool.poller_demand.on_long_task(now);
            }
            (self.worked_at, began, self.polls_in_a_row) = (now, now, 0);
            // A vCPU that spins gets two slices in a row only if nothing else can run.
            let is_dry = (last, worked) == (Worked::Spun, Worked::Spun);
            let is_relieved = worked == Worked::Yes
                && now - self.polled_at < LONGEST_RELIEF
                && self.pool.has_spare_poller();
            if is_relieved && self.pool.rush.is_on(now) {
                began = self.help_with_rush();
            } else if !is_relieved && (is_dry || !self.is_holding() || now - self.polled_at >= SHORT_SLICE) {
                self.flush_overdue();
                let had_message = self.attend(now, last != Worked::No);
                if is_dry && !had_message && !self.pool.transport.flush_one() {
                    self.yield_core(now);
                } else if had_message {
                    began = self.origin.elapsed();
                }
            }
            if let Some(peer) = FLOODED.take() {
                self.drain(peer);
            }
            if self.is_throttled() && now - burst_began >= Throttle::BURST {
                self.end_burst();
                began = self.origin.elapsed();
                burst_began = began;
            }
            last = worked;
        }
    }

    /// Answers until nothing is left, or for a while, and returns the time.
    fn help_with_rush(&mut self) -> Duration {
        self.flush_overdue();
        for _ in (0..Rush::MOST_POLLS).take_while(|_| self.poll(None)) {
            self.flush_overdue();
        }
        self.engine.handle_time();
        self.polled_at = self.origin.elapsed();
        self.polled_at
    }

    /// Serves as the dedicated poller for as long as one is needed, and returns the time.
    fn serve_as_poller(&mut self) -> Duration {
        let transport = self.pool.transport.clone();
        self.pool.dedicated_polls.fetch_add(1, Relaxed);
        loop {
            self.pulse.beat();
            let now = self.origin.elapsed();
            if !self.pool.needs_dedicated_poller(now) {
                return now;
            }
            let had_message = transport.poll_urgent(|from, _, bytes| deliver(&self.engine, from, bytes));
            transport.flush_urgent();
            let mut has_worked = false;
            while self.origin.elapsed() - now < POLLERS_ROUND
                && self.engine.work_for_boosted(&mut self.worker) != Worked::No
            {
                has_worked = true;
            }
            transport.flush_urgent();
            if !had_message && !has_worked {
                self.yield_core(now);
            }
        }
    }

    /// Answers all who wait, and lets the other nodes have the core unless they wait for an epoch here.
    fn end_burst(&mut self) {
        let _ = (0..POLLS_PER_BURST).all(|_| self.poll(None));
        self.engine.handle_time();
        self.pool.transport.flush();
        if !self.engine.has_staging()
            && let Some(rest) = self.throttle.on_yield(timed_yield())
        {
            self.poll(Some(rest));
        }
    }

    fn drain(&mut self, peer: NodeId) {
        let deadline = self.worked_at + LONGEST_DRAIN;
        while self.polled_at < deadline && self.pool.transport.backlog_bytes(peer, Lane::Pages) > FLOOD_BYTES
        {
            self.pool.transport.flush();
            self.poll(None);
            self.engine.handle_time();
            self.polled_at = self.origin.elapsed();
            self.yield_core(self.polled_at);
        }
    }

    /// Handles time, and messages unless a searcher will soon. Says whether there were any.
    fn attend(&mut self, now: Duration, busy: bool) -> bool {
        self.polled_at = now;
        self.watch_load(now);
        let mut had_message = false;
        // A searcher may be deep in another lane, and after a long slice a look costs nothing.
        if !self.was_task_short || self.pool.sleepers.searching() == 0 {
            had_message = self.poll(None);
            self.call_for_help(busy);
        }
        self.engine.handle_time();
        had_message
    }

    fn is_holding(&self) -> bool {
        self.was_task_short && self.pool.is_cpu_bound() && self.pool.uses(Heuristic::Batching)
    }

    fn flush_overdue(&self) {
        let hold = if self.is_holding() { LONGEST_HOLD } else { Duration::ZERO };
        let unhurried = if self.pool.uses(Heuristic::Batching) { LONGEST_UNHURRIED } else { Duration::ZERO };
        self.pool.transport.flush_overdue(hold, unhurried);
    }

    fn is_throttled(&self) -> bool {
        self.pool.is_oversubscribed() && self.pool.uses(Heuristic::Throttling)
    }

    fn watch_load(&mut self, now: Duration) {
        self.pool.host_load.on_time(&mut self.load_look, now, || core_time().unwrap_or_default());
    }

    /// Lets another thread run, unless none wanted to a moment ago.
    fn yield_core(&mut self, now: Duration) {
        if self.pool.is_host_loaded(now) {
            self.poll(Some(NAP));
        } else if self.spin.should_yield(now) {
            let away = timed_yield();
            let usage = getrusage(UsageWho::RUSAGE_THREAD).expect("a thread can ask about itself");
            let before = std::mem::replace(&mut self.preemptions, usage.involuntary_context_switches());
            self.spin.on_yield(now, (self.preemptions != before).then_some(away));
        }
    }

    /// Wakes another worker if there is work for it, or if this one is `busy` and nobody minds the lanes.
    fn call_for_help(&self, busy: bool) {
        start(&self.pool, &self.engine, self.origin);
        if self.engine.has_work() {
            self.pool.wake();
        } else if busy {
            self.pool.sleepers.wake_unless_one_listens();
        }
    }

    /// Handles messages and time until there is a task.
    fn search(&mut self) {
        self.pool.sleepers.begin_search();
        self.polled_at = self.origin.elapsed();
        self.spin.on_activity(self.polled_at);
        let wants_lease = self.was_task_short
            && !self.worker.is_minding()
            && self.pool.may_poll(self.polled_at)
            && self.pool.has_spare_worker()
            && self.pool.uses(Heuristic::PollLease);
        if wants_lease && self.polled_at < self.worked_at + SHORT_SLICE {
            self.pool.poll_lease.take(self.number, self.polled_at);
        }
        loop {
            if wants_lease && self.polled_at < self.worked_at + LONGEST_LEASE {
                self.pool.poll_lease.renew(self.number, self.polled_at);
            }
            self.wait_out_lease();
            let had_message = self.poll(None);
            self.engine.handle_time();
            self.polled_at = self.origin.elapsed();
            self.polls_in_a_row = if had_message { self.polls_in_a_row.saturating_add(1) } else { 0 };
            self.pool.rush.on_polls(self.polls_in_a_row, self.polled_at);
            if self.engine.has_work() {
                break;
            }
            if had_message && self.share_backlog() {
                self.spin.on_activity(self.polled_at);
            }
            if !self.pool.transport.flush_one() && !had_message {
                self.idle(self.polled_at);
            }
        }
        self.stop_busy_polling();
        self.pool.sleepers.end_search();
    }

    /// Stays awake meanwhile: were it to sleep on the sockets, every message would have to wake it.
    fn wait_out_lease(&mut self) {
        while self.pool.poll_lease.is_anothers(self.number, self.polled_at) {
            self.pulse.beat();
            self.spin.on_activity(self.polled_at);
            self.yield_core(self.polled_at);
            self.polled_at = self.origin.elapsed();
        }
    }

    /// Calls for help if many peers await answers. Says whether this worker is needed for the traffic.
    fn share_backlog(&self) -> bool {
        let has_backlog = self.pool.transport.awaited_lanes() >= BACKLOG_LANES;
        if has_backlog {
            self.wake_helper();
        }
        has_backlog || self.pool.sleepers.searching() == 1
    }

    fn wake_helper(&self) {
        if !self.spin.has_rival(self.polled_at) {
            self.pool.sleepers.wake_helper();
        }
    }

    fn idle(&mut self, now: Duration) {
        self.flush_overdue();
        self.watch_load(now);
        if self.pool.may_poll(now) && (self.spins(now) || self.busy_polls(now)) {
            return self.yield_core(now);
        }
        self.stop_busy_polling();
        if self.pool.sleepers.sleep(self) {
            self.spin.on_waking(self.origin.elapsed());
        }
    }

    fn spins(&self, now: Duration) -> bool {
        !self.spin.is_spent(now) && self.pool.uses(Heuristic::AdaptiveSpin)
    }

    fn busy_polls(&mut self, now: Duration) -> bool {
        if !self.pool.busy_poll_window.is_open(now) || self.spin.has_rival(now) {
            return false;
        }
        let has_busy_poller = &self.pool.has_busy_poller;
        self.is_busy_poller =
            self.is_busy_poller || !has_busy_poller.load(Relaxed) && !has_busy_poller.swap(true, Relaxed);
        self.is_busy_poller || now - self.worked_at < BUSY_POLL_AFTER_TASK
    }

    fn stop_busy_polling(&mut self) {
        if std::mem::take(&mut self.is_busy_poller) {
            self.pool.has_busy_poller.store(false, Relaxed);
        }
    }

    fn poll(&self, wait: Option<Duration>) -> bool {
        self.pulse.beat();
        POLLING.set(true);
        let (mut messages, mut about_pages) = (0, 0);
        let had_message = self.pool.transport.poll(wait, |from, lane, bytes| {
            self.pulse.beat();
            messages += 1;
            if messages == BACKLOG_MESSAGES {
                self.wake_helper();
            }
            about_pages += u32::from(lane == Lane::Pages);
            deliver(&self.engine, from, bytes)
        });
        POLLING.set(false);
        if about_pages > 0 && self.pool.uses(Heuristic::BusyPollWindow) {
            self.pool.busy_poll_window.on_messages(about_pages, self.origin.elapsed());
        }
        had_message
    }
}

impl Sleeper for WorkerThread {
    fn flush(&self) {
        self.pool.transport.flush();
    }

    fn has_work(&self) -> bool {
        self.engine.has_work()
    }

    fn alarm(&self) -> Duration {
        self.engine.alarm()
    }

    fn listen(&self, until: Duration) -> bool {
        self.poll(Some(until.saturating_sub(self.origin.elapsed())))
    }

    fn interrupt_listener(&self) {
        self.pool.transport.wake();
    }

    fn beat(&self) {
        self.pulse.beat_in_sleep();
    }
}

/// Offers this thread's core to others, and says how long it took to get it back.
fn timed_yield() -> Duration {
    let began = Instant::now();
    thread::yield_now();
    began.elapsed()
}

fn deliver(engine: &Engine, from: NodeId, bytes: &[u8]) -> Result<(), Refused> {
    engine.handle_message(from, bytes).map_err(|_| Refused)
}
