//! The scheduler and its run queues, with more vCPUs than workers.
//!
//! A worker leaves as soon as the scheduler tells it that there is no work, as a real one would go to sleep. So a task that is
//! dropped, hidden from `has_work`, or kept by a worker that is told of none, never runs.

use std::net::Ipv4Addr;
use std::sync::Arc;

use shuttle::rand::{Rng, thread_rng};
use shuttle::thread;
use spanvm_interleavings::{explore, spawn};
use spanvm_membership::first_view;
use spanvm_policy::Switches;
use spanvm_units::{Epoch, Member, NodeId, Shape};

use crate::atomic::AtomicUsize;
use crate::atomic::Ordering::SeqCst;
use crate::scheduler::{Rank, Runner, Scheduler, Task};

pub const WORKERS: usize = 2;
const VCPUS: usize = 4;
/// Enough slices for a worker to come to a look at the other's queue.
const SLICES: usize = 12;
const OTHER_TASKS: [Task; 3] = [Task::Devices, Task::Cross(0), Task::Stage(0)];
const RANKS: [Rank; 6] =
    [Rank::Boosted, Rank::Pinning, Rank::Resuming, Rank::Continuing, Rank::Ordinary, Rank::Spinning];

/// As much of the engine's context as the scheduler needs.
pub mod context {
    pub struct Context {
        pub me: spanvm_units::NodeId,
        pub host: Host,
        pub switches: spanvm_policy::Switches,
    }

    pub struct Host;

    impl Host {
        pub fn cores(&self) -> usize {
            super::WORKERS
        }
    }
}

pub fn scheduler_for(vcpus: usize) -> Scheduler {
    let me = Member {
        id: NodeId(1),
        address: (Ipv4Addr::LOCALHOST, 1).into(),
        pid: 0,
        budget_pages: 4096,
        spill_pages: u32::MAX,
        file_system: 0,
    };
    let view = first_view(Shape::new(vcpus as u16, 64, 1, false), vec![me]).expect("the guest fits");
    let cx = context::Context { me: me.id, host: context::Host, switches: Switches::default() };
    Scheduler::new(&cx, &view, Epoch(1), vcpus)
}

struct Node {
    scheduler: Scheduler,
    /// For each vCPU, how many slices it has had, and how many tasks it has.
    slices: [AtomicUsize; VCPUS],
    tasks: [AtomicUsize; VCPUS],
    other_tasks_done: AtomicUsize,
}

impl Node {
    fn new() -> Self {
        let (slices, tasks, other_tasks_done) = Default::default();
        Self { scheduler: scheduler_for(VCPUS), slices, tasks, other_tasks_done }
    }

    fn queue(&self, slot: usize, runner: Option<&mut Runner>) {
        let rank = RANKS[thread_rng().gen_range(0..RANKS.len())];
        self.tasks[slot].fetch_add(1, SeqCst);
        match runner {
            Some(runner) => self.scheduler.keep(runner, Task::Vcpu(slot), rank),
            None => self.scheduler.push(Task::Vcpu(slot), rank),
        }
    }

    fn run(&self, task: Task, runner: &mut Runner) {
        let Task::Vcpu(slot) = task else {
            self.other_tasks_done.fetch_add(1, SeqCst);
            if task == Task::Stage(0) {
                self.scheduler.handle_piece(runner, None);
            }
            return;
        };
        assert_eq!(self.tasks[slot].fetch_sub(1, SeqCst), 1, "a task is handed out twice");
        self.scheduler.handle_slice(runner, 50_000, true);
        if self.slices[slot].fetch_add(1, SeqCst) + 1 < SLICES {
            self.queue(slot, thread_rng().gen_bool(0.7).then_some(runner));
        }
    }

    /// One worker runs all that it is told of.
    fn drain(&self) {
        let runner = &mut Runner::numbered(0);
        while self.scheduler.has_work(true) {
            self.scheduler.pop(runner, true).into_iter().for_each(|task| self.run(task, runner));
        }
    }

    /// Each worker brings some tasks of its own. The first is the dedicated poller now and then.
    fn work(&self, number: usize) {
        let (scheduler, runner) = (&self.scheduler, &mut Runner::numbered(number));
        (0..VCPUS).filter(|slot| slot * WORKERS / VCPUS == number).for_each(|slot| self.queue(slot, None));
        OTHER_TASKS.into_iter().for_each(|task| scheduler.push(task, Rank::Pinning));
        loop {
            let is_poller = number == 0 && thread_rng().gen_bool(0.1);
            let boosted = is_poller.then(|| scheduler.pop_only_boosted(runner, true)).flatten();
            match boosted.map(Task::Vcpu).or_else(|| scheduler.pop(runner, true)) {
                Some(task) => self.run(task, runner),
                None if scheduler.has_work(true) => {}
                None => return,
            }
        }
    }
}

#[test]
fn every_task_runs_once_and_no_worker_is_told_to_sleep_before() {
    explore(200, || {
        let node = Arc::new(Node::new());
        spawn(&node, WORKERS, Node::work).join();
        assert_eq!(node.slices.each_ref().map(|slices| slices.load(SeqCst)), [SLICES; VCPUS]);
        assert_eq!(node.other_tasks_done.load(SeqCst), WORKERS * OTHER_TASKS.len());
        for slot in 0..VCPUS {
            node.queue(slot, None);
            node.drain();
            assert_eq!(node.slices[slot].load(SeqCst), SLICES + 1, "a woken vCPU is hidden from the workers");
        }
    });
}

#[test]
fn a_task_that_is_stolen_under_its_owners_hand_runs_once() {
    explore(500, || {
        let node = Arc::new(Node::new());
        let (owner, mut thief) = (Runner::numbered(0), Runner::numbered(1));
        // By then it is about to steal, or to even the queues out.
        for _ in 0..[12, 31][thread_rng().gen_range(0..2)] {
            assert_eq!(node.scheduler.pop(&mut thief, true), None);
        }
        node.scheduler.push(Task::Vcpu(0), Rank::Ordinary);
        let workers = [owner, thief].map(|mut runner| {
            let node = node.clone();
            thread::spawn(move || node.scheduler.pop(&mut runner, true))
        });
        let popped = workers.map(|worker| worker.join().unwrap());
        assert_eq!(popped.iter().flatten().collect::<Vec<_>>(), [&Task::Vcpu(0)]);
        assert!(!node.scheduler.has_work(true));
    });
}
