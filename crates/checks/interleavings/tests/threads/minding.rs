//! The scheduler's minders, with a worker for each vCPU.
//!
//! As in [`scheduling`](crate::scheduling), a worker leaves as soon as it is told that there is no work. So a minder may be gone
//! when its vCPU is woken.

use std::sync::Arc;

use shuttle::rand::{Rng, thread_rng};
use shuttle::thread;
use spanvm_interleavings::{explore, spawn};

use crate::atomic::AtomicUsize;
use crate::atomic::Ordering::SeqCst;
use crate::scheduler::{Rank, Runner, Scheduler, Task};
use crate::scheduling::{WORKERS, scheduler_for};

const SLICES: usize = 6;

struct Node {
    scheduler: Scheduler,
    /// For each vCPU, how many slices it has had, and how many tasks it has.
    slices: [AtomicUsize; WORKERS],
    tasks: [AtomicUsize; WORKERS],
}

impl Node {
    fn new() -> Self {
        Self { scheduler: scheduler_for(WORKERS), slices: Default::default(), tasks: Default::default() }
    }

    fn queue(&self, slot: usize, runner: Option<&mut Runner>) {
        self.tasks[slot].fetch_add(1, SeqCst);
        match runner {
            Some(runner) => self.scheduler.keep(runner, Task::Vcpu(slot), Rank::Ordinary),
            None => self.scheduler.push(Task::Vcpu(slot), Rank::Ordinary),
        }
    }

    fn run(&self, slot: usize, runner: &mut Runner) {
        assert_eq!(self.tasks[slot].fetch_sub(1, SeqCst), 1, "a task is handed out twice");
        self.scheduler.mind(runner, thread_rng().gen_bool(0.8).then_some(slot));
        if self.slices[slot].fetch_add(1, SeqCst) + 1 < SLICES {
            self.queue(slot, thread_rng().gen_bool(0.3).then_some(runner));
        }
    }

    fn work(&self, number: usize) {
        let runner = &mut Runner::numbered(number);
        self.queue(number, None);
        loop {
            match self.scheduler.pop(runner, true) {
                Some(Task::Vcpu(slot)) => self.run(slot, runner),
                Some(task) => panic!("nobody has queued {task:?}"),
                None if self.scheduler.has_work(true) => thread::yield_now(),
                None => return,
            }
        }
    }
}

#[test]
fn a_minded_vcpu_runs_once_for_each_time_that_it_is_woken() {
    explore(500, || {
        let node = Arc::new(Node::new());
        spawn(&node, WORKERS, Node::work).join();
        assert_eq!(node.slices.each_ref().map(|slices| slices.load(SeqCst)), [SLICES; WORKERS]);
        assert!(!node.scheduler.has_work(true));
    });
}

#[test]
fn a_vcpu_whose_minder_stays_away_is_taken_by_another_worker() {
    explore(10, || {
        let scheduler = Arc::new(scheduler_for(WORKERS));
        let minder = spawn(&scheduler, 1, |it, number| it.mind(&mut Runner::numbered(number), Some(0)));
        scheduler.push(Task::Vcpu(0), Rank::Ordinary);
        minder.join();
        let other = &mut Runner::numbered(1);
        while scheduler.pop(other, true).is_none() {
            assert!(scheduler.has_work(true), "a worker is told to sleep beside a vCPU that waits");
        }
        assert!(!scheduler.has_work(true));
    });
}
