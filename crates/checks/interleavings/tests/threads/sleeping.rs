//! Workers that sleep whenever they find nothing to do, and the three things that must wake one.
//!
//! No timer goes off unless a test says so. Thus a lost wake-up, which a real node would hide until its next tick, is a deadlock.

use std::sync::Arc;
use std::time::Duration;

use spanvm_interleavings::{Monitor, explore, spawn};

use crate::sleepers::{Sleeper, Sleepers};

const WORKERS: usize = 3;
const EVENTS: usize = 3;

#[derive(Default)]
struct Node {
    sleepers: Sleepers,
    state: Monitor<State>,
}

#[derive(Default)]
struct State {
    /// Each task sets the alarm.
    tasks: usize,
    messages: usize,
    alarm: Option<Duration>,
    now: Duration,
    is_interrupted: bool,
    is_over: bool,
    /// How many tasks, messages and alarms have been dealt with.
    handled: usize,
}

impl State {
    fn poll(&mut self) {
        let has_rung = self.alarm.take_if(|&mut alarm| alarm <= self.now).is_some();
        self.handled += std::mem::take(&mut self.messages) + usize::from(has_rung);
    }

    fn work(&mut self) {
        if self.tasks > 0 {
            (self.tasks, self.handled) = (self.tasks - 1, self.handled + 1);
            self.alarm = Some(self.now + Duration::from_secs(1));
        }
    }
}

impl Sleeper for Node {
    fn flush(&self) {}

    fn has_work(&self) -> bool {
        self.state.update(|state| state.tasks > 0 || state.is_over)
    }

    fn alarm(&self) -> Duration {
        self.state.update(|state| state.alarm.unwrap_or(Duration::MAX))
    }

    fn listen(&self, until: Duration) -> bool {
        self.state.wait_until(|state| {
            std::mem::take(&mut state.is_interrupted) || state.messages > 0 || until <= state.now
        });
        true
    }

    fn interrupt_listener(&self) {
        self.state.update(|state| state.is_interrupted = true);
    }

    fn beat(&self) {}
}

impl Node {
    fn run_worker(&self, _: usize) {
        while !self.state.update(|state| state.is_over) {
            self.sleepers.begin_search();
            self.state.update(State::poll);
            while !self.has_work() {
                self.sleepers.sleep(self);
                self.state.update(State::poll);
            }
            self.sleepers.end_search();
            self.state.update(State::work);
        }
        self.wake();
    }

    fn wake(&self) {
        self.sleepers.wake(|| self.interrupt_listener());
    }

    fn add_task(&self) {
        self.state.update(|state| state.tasks += 1);
        self.wake();
    }

    /// Waits until the workers have dealt with one more thing.
    fn await_handling(&self) {
        self.state.wait_until(|state| std::mem::take(&mut state.handled) > 0);
    }
}

fn repeat_beside_workers(event: fn(&Node)) {
    let node = Arc::new(Node::default());
    let workers = spawn(&node, WORKERS, Node::run_worker);
    for _ in 0..EVENTS {
        event(&node);
        node.await_handling();
    }
    node.state.update(|state| state.is_over = true);
    node.wake();
    workers.join();
}

#[test]
fn a_task_is_always_seen() {
    explore(2000, || repeat_beside_workers(Node::add_task));
}

#[test]
fn somebody_always_listens_to_the_sockets() {
    explore(2000, || {
        repeat_beside_workers(|node| {
            node.add_task();
            node.await_handling();
            node.state.update(|state| state.messages += 1);
        })
    });
}

#[test]
fn the_listener_wakes_for_an_alarm_that_another_worker_has_set() {
    explore(2000, || {
        repeat_beside_workers(|node| {
            node.add_task();
            node.await_handling();
            node.state.update(|state| state.now += Duration::from_secs(1));
        })
    });
}
