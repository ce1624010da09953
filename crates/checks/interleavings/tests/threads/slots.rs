//! A vCPU's slot, between two workers and two threads that send it requests.
//!
//! The vCPU computes until it is kicked, so a lost kick is a deadlock, as is a lost task.

use std::sync::Arc;

use shuttle::rand::{Rng, thread_rng};
use spanvm_interleavings::{Monitor, explore, spawn};

use crate::slot::{Driver, Slot};

const WORKERS: usize = 2;
const SENDERS: usize = 2;
const REQUESTS: usize = 3;

#[derive(Default)]
struct Vcpu {
    /// How many requests of each sender's it has had.
    applied: [usize; SENDERS],
    /// How many of them it has yet to act on. With none, it is idle.
    pending: usize,
    is_boosted: bool,
}

struct Request {
    sender: usize,
    serial: usize,
    boosts: bool,
}

struct Node {
    slot: Slot<Vcpu, Request>,
    state: Monitor<State>,
}

#[derive(Default)]
struct State {
    tasks: usize,
    is_kicked: bool,
    handled: usize,
}

impl State {
    fn is_done(&self) -> bool {
        self.handled == SENDERS * REQUESTS
    }
}

impl Driver for &Node {
    type Vcpu = Vcpu;
    type Request = Request;

    fn apply(&mut self, vcpu: &mut Vcpu, Request { sender, serial, boosts }: Request) {
        assert_eq!(vcpu.applied[sender], serial, "a request is lost, repeated or overtaken");
        vcpu.applied[sender] += 1;
        vcpu.pending += 1;
        vcpu.is_boosted |= boosts;
    }

    fn poll_runnable(&mut self, vcpu: &mut Vcpu) -> bool {
        vcpu.pending > 0
    }

    fn is_boosted(&self, vcpu: &Vcpu) -> bool {
        vcpu.is_boosted
    }

    fn set_kicked(&mut self, is_kicked: bool) {
        self.state.update(|state| state.is_kicked = is_kicked);
    }

    fn schedule(&mut self, _: &Vcpu) {
        self.state.update(|state| {
            state.tasks += 1;
            assert!(state.tasks <= 2, "a slot floods the scheduler");
        });
    }
}

fn send(mut node: &Node, sender: usize) {
    for serial in 0..REQUESTS {
        node.slot.request(Request { sender, serial, boosts: thread_rng().gen_bool(0.5) }, &mut node);
    }
}

/// Waits for a task, unless all is done.
fn pop_task(node: &Node) -> bool {
    let mut has_task = false;
    node.state.wait_until(|state| {
        has_task = state.tasks > 0;
        state.tasks -= usize::from(has_task);
        has_task || state.is_done()
    });
    has_task
}

fn work(mut node: &Node, _: usize) {
    while pop_task(node) {
        let Some(mut vcpu) = node.slot.take() else { continue };
        assert!(vcpu.pending > 0, "an idle vCPU runs");
        node.state.update(|state| state.handled += std::mem::take(&mut vcpu.pending));
        vcpu.is_boosted = false;
        if thread_rng().gen_bool(0.5) {
            node.state.wait_until(|state| state.is_kicked || state.is_done());
        }
        node.slot.put_back(vcpu, &mut node);
    }
}

#[test]
fn every_request_is_applied_once_and_in_order_and_the_vcpu_then_runs() {
    explore(4000, || {
        let node = Arc::new(Node { slot: Slot::new(Vcpu::default()), state: Monitor::default() });
        let (workers, senders) = (spawn(&node, WORKERS, work), spawn(&node, SENDERS, send));
        senders.join();
        workers.join();
        assert!(!node.state.update(|state| state.is_kicked), "a kick outlives its request");
    });
}
