//! The threads that drive the engine.
//!
//! But for an [usher](crate::usher), all workers are alike: each polls the lanes, does one task, and sends what that
//! produced. So a fault never hops between threads. One with a vCPU leaves the lanes to a spare one that is awake.
//! A worker that runs out of work goes on polling for as long as its [`Patience`] lasts.
//! Then it rests: the last to do so sleeps on the sockets, until the engine's next alarm, and the others sleep
//! where traffic does not wake them.
//!
//! A write to a socket takes longer than most slices that end in a miss. So a node that is *crowded*, with more
//! vCPUs than cores and no worker at rest, lets messages gather while its slices are short. It writes one lane
//! whenever it has nothing to run, which makes batches as large as they can be without leaving a core idle.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;
use spanvm_engine::{Engine, Worked, Worker};
use spanvm_transport::Refused;
use spanvm_units::{Lane, NodeId};

use crate::anchor::Anchor;
use crate::crew::{Crew, FLOOD_BYTES, FLOODED, POLLING};
use crate::patience::Patience;
use crate::ration::{Ration, TURN};
use crate::usher::{NUDGE, Nudges};
use crate::watchdog::Pulse;

/// After a slice this long, a write adds little. Nor does a worker stay from the lanes for longer between slices.
const SHORT_SLICE: Duration = Duration::from_micros(50);
/// How long a crowded node may hold a message that is waited for, and any node one that is not.
const LONGEST_HOLD: Duration = Duration::from_micros(200);
const LONGEST_UNHURRIED: Duration = Duration::from_micros(500);
/// How long a worker with a vCPU may leave the lanes to one that has none.
const LONGEST_RELIEF: Duration = Duration::from_millis(5);
/// A few round trips. A longer wait is worth no worker's dibs.
const LONGEST_DIBS: Duration = Duration::from_micros(200);
/// How long an usher runs vCPUs before it turns to the lanes again.
const USHERS_ROUND: Duration = Duration::from_micros(20);
/// For so long after a task, a worker joins the vigil: its vCPU is probably waiting for a page.
const VIGIL_AFTER_TASK: Duration = Duration::from_millis(5);
/// Answers to so many peers at once, or so many messages in one poll, are work for more than one thread.
const BACKLOG_LANES: usize = 3;
const BACKLOG_MESSAGES: u32 = 64;
/// How long a worker waits for a lane that it has flooded, since the peer may be gone.
const LONGEST_DRAIN: Duration = Duration::from_millis(10);
/// On a packed host, how often a worker polls at the most when its turn ends.
const POLLS_PER_TURN: usize = 64;

/// Starts as many workers as the crew lacks. `origin` is the zero of the engine's time.
pub(crate) fn start(crew: &Arc<Crew>, engine: &Arc<Engine>, origin: Instant) {
    let one_more = |started| (started < crew.wanted.load(Relaxed)).then_some(started + 1);
    while let Ok(number) = crew.started.fetch_update(Relaxed, Relaxed, one_more) {
        let thread = WorkerThread {
            crew: crew.clone(),
            engine: engine.clone(),
            origin,
            number,
            worker: Worker::numbered(number),
            patience: Patience::new(),
            anchor: Anchor::default(),
            worked_at: Duration::ZERO,
            polled_at: Duration::ZERO,
            is_brisk: false,
            is_sentry: false,
            ration: Ration::default(),
            pulse: crew.watchdog.watch(),
        };
        let builder = thread::Builder::new().name(format!("worker {number}"));
        builder.spawn(move || thread.run()).expect("the host can start a thread");
    }
}

struct WorkerThread {
    crew: Arc<Crew>,
    engine: Arc<Engine>,
    origin: Instant,
    number: usize,
    worker: Worker,
    patience: Patience,
    anchor: Anchor,
    /// When its last task ended, and whether that was a short one.
    worked_at: Duration,
    is_brisk: bool,
    polled_at: Duration,
    is_sentry: bool,
    ration: Ration,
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
        let (mut began, mut turn_began, mut last) = (self.polled_at, self.polled_at, Worked::No);
        loop {
            self.pulse.beat();
            if self.crew.needs_usher(began) {
                self.anchor.hold(self.number, self.crew.wanted.load(Relaxed), began);
                began = if self.number == 0 { self.usher() } else { began };
            } else {
                self.anchor.weigh_if_due(began);
            }
            // Before a slice as well as after it, since other nodes wait for what messages produced.
            self.flush();
            let worked = self.engine.work(&mut self.worker);
            if worked == Worked::No {
                // What is left to run may be for other workers.
                self.crew.transport.flush_one();
                return;
            }
            let now = self.origin.elapsed();
            self.is_brisk = now - began < SHORT_SLICE;
            if !self.is_brisk {
                self.crew.duty.handle_long_task(now);
            }
            (self.worked_at, began) = (now, now);
            // A vCPU that spins gets two turns in a row only if nothing else can run.
            let is_dry = (last, worked) == (Worked::Spun, Worked::Spun);
            let is_relieved = worked == Worked::Yes
                && now - self.polled_at < LONGEST_RELIEF
                && self.crew.is_spare_worker_awake();
            if !is_relieved && (is_dry || !self.is_holding() || now - self.polled_at >= SHORT_SLICE) {
                self.flush();
                let had_message = self.attend(now, last != Worked::No);
                if is_dry && !had_message && !self.crew.transport.flush_one() {
                    self.patience.offer_core(now);
                } else if had_message {
                    began = self.origin.elapsed();
                }
            }
            if let Some(peer) = FLOODED.take() {
                self.drain(peer);
            }
            if self.crew.is_packed() && now - turn_began >= TURN {
                self.end_turn();
                began = self.origin.elapsed();
                turn_began = began;
            }
            last = worked;
        }
    }

    /// Serves as the [usher](crate::usher) for as long as one is needed, and returns the time.
    fn usher(&mut self) -> Duration {
        let (transport, mut nudges) = (&self.crew.transport, Nudges::default());
        self.crew.usherings.fetch_add(1, Relaxed);
        loop {
            self.pulse.beat();
            let now = self.origin.elapsed();
            if !self.crew.needs_usher(now) {
                return now;
            }
            self.anchor.hold(self.number, self.crew.wanted.load(Relaxed), now);
            let had_message = transport.poll_urgent(|from, _, bytes| {
                if bytes == NUDGE {
                    nudges.add(from, now);
                }
                deliver(&self.engine, from, bytes)
            });
            nudges.follow(now, |peer| {
                transport.poll_lane(peer, Lane::Pages, |from, _, bytes| deliver(&self.engine, from, bytes))
            });
            transport.flush_urgent();
            let mut has_worked = false;
            while self.origin.elapsed() - now < USHERS_ROUND
                && self.engine.work_for_boosted(&mut self.worker) != Worked::No
            {
                has_worked = true;
            }
            transport.flush_urgent();
            if !had_message && !has_worked {
                self.patience.offer_core(now);
            }
        }
    }

    /// Answers all who wait, and lets the other nodes have the core unless they wait for an epoch here.
    fn end_turn(&mut self) {
        let _ = (0..POLLS_PER_TURN).all(|_| self.poll(None));
        self.engine.handle_time();
        self.crew.transport.flush();
        if !self.engine.has_staging()
            && let Some(rest) = self.ration.offer_core()
        {
            self.poll(Some(rest));
        }
    }

    fn drain(&mut self, peer: NodeId) {
        let deadline = self.worked_at + LONGEST_DRAIN;
        while self.polled_at < deadline && self.crew.transport.backlog_bytes(peer, Lane::Pages) > FLOOD_BYTES
        {
            self.crew.transport.flush();
            self.poll(None);
            self.engine.handle_time();
            self.polled_at = self.origin.elapsed();
            self.patience.offer_core(self.polled_at);
        }
    }

    /// Handles time, and messages unless a searcher will soon. Says whether there were any.
    fn attend(&mut self, now: Duration, busy: bool) -> bool {
        self.polled_at = now;
        let mut had_message = false;
        // A searcher may be deep in another lane, and after a long slice a look costs nothing.
        if !self.is_brisk || self.crew.searching.load(Relaxed) == 0 {
            had_message = self.poll(None);
            self.call_for_help(busy);
        }
        self.engine.handle_time();
        had_message
    }

    fn is_holding(&self) -> bool {
        self.is_brisk && self.crew.is_crowded()
    }

    fn flush(&self) {
        let hold = if self.is_holding() { LONGEST_HOLD } else { Duration::ZERO };
        self.crew.transport.flush_overdue(hold, LONGEST_UNHURRIED);
    }

    /// Wakes another worker if there is work for it, or if this one is `busy` and nobody minds the lanes.
    fn call_for_help(&self, busy: bool) {
        start(&self.crew, &self.engine, self.origin);
        if self.engine.has_work() {
            self.crew.wake();
        } else if busy
            && self.crew.resting.load(Relaxed) > 0
            && self.crew.sleepers.lock().listening_until.is_none()
        {
            self.crew.roused.notify_one();
        }
    }

    /// Handles messages and time until there is a task.
    fn search(&mut self) {
        self.crew.searching.fetch_add(1, SeqCst);
        self.polled_at = self.origin.elapsed();
        self.patience.handle_activity(self.polled_at);
        let has_dibs = self.is_brisk && !self.crew.is_packed() && self.crew.has_spare_worker();
        if has_dibs && self.polled_at < self.worked_at + SHORT_SLICE {
            self.crew.dibs.call(self.number, self.polled_at);
        }
        loop {
            if has_dibs && self.polled_at < self.worked_at + LONGEST_DIBS {
                self.crew.dibs.renew(self.number, self.polled_at);
            }
            self.respect_dibs();
            let had_message = self.poll(None);
            self.engine.handle_time();
            self.polled_at = self.origin.elapsed();
            if self.engine.has_work() {
                break;
            }
            if had_message && self.share_backlog() {
                self.patience.handle_activity(self.polled_at);
            }
            if !self.crew.transport.flush_one() && !had_message {
                self.idle(self.polled_at);
            }
        }
        self.stand_down();
        self.crew.searching.fetch_sub(1, SeqCst);
    }

    /// Stays awake meanwhile: were it to sleep on the sockets, every message would have to wake it.
    fn respect_dibs(&mut self) {
        while self.crew.dibs.are_anothers(self.number, self.polled_at) {
            self.pulse.beat();
            self.patience.handle_activity(self.polled_at);
            self.patience.offer_core(self.polled_at);
            self.polled_at = self.origin.elapsed();
        }
    }

    /// Calls for help if many peers await answers. Says whether this worker is needed for the traffic.
    fn share_backlog(&self) -> bool {
        let has_backlog = self.crew.transport.awaited_lanes() >= BACKLOG_LANES;
        if has_backlog {
            self.rouse_helper();
        }
        has_backlog || self.crew.searching.load(Relaxed) == 1
    }

    fn rouse_helper(&self) {
        if !self.patience.has_rival(self.polled_at) {
            self.crew.roused.notify_one();
        }
    }

    fn idle(&mut self, now: Duration) {
        self.flush();
        if !self.crew.is_packed() && (!self.patience.is_spent(now) || self.keeps_vigil(now)) {
            return self.patience.offer_core(now);
        }
        self.stand_down();
        if self.rest() {
            self.patience.handle_waking(self.origin.elapsed());
        }
    }

    fn keeps_vigil(&mut self, now: Duration) -> bool {
        if now >= self.crew.vigil.until() || self.patience.has_rival(now) {
            return false;
        }
        let has_sentry = &self.crew.has_sentry;
        self.is_sentry = self.is_sentry || !has_sentry.load(Relaxed) && !has_sentry.swap(true, Relaxed);
        self.is_sentry || now - self.worked_at < VIGIL_AFTER_TASK
    }

    fn stand_down(&mut self) {
        if std::mem::take(&mut self.is_sentry) {
            self.crew.has_sentry.store(false, Relaxed);
        }
    }

    /// Sleeps, and says whether it was woken for a reason other than the time.
    fn rest(&self) -> bool {
        let crew = &self.crew;
        crew.resting.fetch_add(1, SeqCst);
        crew.transport.flush();
        let is_last = crew.searching.fetch_sub(1, SeqCst) == 1;
        // Read only now, so that the last to rest sees every alarm that the others set before they did.
        let woken = self.engine.has_work() || self.sleep(is_last, self.engine.alarm());
        crew.searching.fetch_add(1, SeqCst);
        crew.resting.fetch_sub(1, SeqCst);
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
        self.pulse.sleep(|| crew.roused.wait(&mut sleepers));
        true
    }

    fn poll(&self, wait: Option<Duration>) -> bool {
        self.pulse.beat();
        POLLING.set(true);
        let (mut messages, mut about_pages) = (0, 0);
        let had_message = self.crew.transport.poll(wait, |from, lane, bytes| {
            self.pulse.beat();
            messages += 1;
            if messages == BACKLOG_MESSAGES {
                self.rouse_helper();
            }
            about_pages += u32::from(lane == Lane::Pages);
            deliver(&self.engine, from, bytes)
        });
        POLLING.set(false);
        if about_pages > 0 {
            self.crew.vigil.handle_messages(about_pages, self.origin.elapsed());
        }
        had_message
    }
}

fn deliver(engine: &Engine, from: NodeId, bytes: &[u8]) -> Result<(), Refused> {
    if bytes == NUDGE {
        return Ok(());
    }
    engine.handle_message(from, bytes).map_err(|refused| {
        tracing::error!("refused from node {from}: {refused}");
        Refused
    })
}
