//! The vCPUs that a node runs: their [slots](slot), the fences that they owe, and their queues for hot pages.
//!
//! Whatever a vCPU needs of memory, the devices or another vCPU comes back to the caller as [`Effects`].

mod arrivals;
mod loan;
mod pins;
mod slot;
mod state;

use std::collections::VecDeque;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use spanvm_profile::Doing;
use spanvm_sync::{Mutex, MutexGuard};
use spanvm_units::{GuestTime, PageNumber, VcpuId};
use spanvm_vcpu::{Fences, Vcpu, VcpuMessage};

use self::arrivals::Arrivals;
pub(crate) use self::loan::{LoanStep, Loans};
pub(crate) use self::pins::Pins;
use self::slot::{Driver, Slot, Whereabouts};
pub(crate) use self::state::{Effects, Request, VcpuState, Wait};
use crate::backend::Backend;
use crate::node::LocalNode;
use crate::probe::{Probe, Question, Recording};
use crate::scheduler::{Rank, Runner, Task};
use crate::wire::Refused;

const TIME_SLICE_QUEUES: usize = 61;

pub(crate) struct Vcpus {
    /// In rising order. A vCPU's position is the number of its slot.
    ids: Box<[VcpuId]>,
    slots: Box<[Slot<VcpuState, Request>]>,
    fences: Mutex<Fences>,
    /// Slots whose vCPUs have a hot page pinned. The first has the time slice, and the others are parked. Pages share
    /// the queues, and so may have to wait for each other.
    time_slices: [Mutex<VecDeque<usize>>; TIME_SLICE_QUEUES],
    arrivals: Arrivals,
}

/// Joins one slot to the node, for one operation.
struct SlotDriver<'a> {
    node: &'a LocalNode,
    slot: usize,
    /// The worker that has just run the vCPU, and is offered it first.
    runner: Option<&'a mut Runner>,
    effects: Effects,
}

impl Vcpus {
    /// Slots for the vCPUs that a node is to run, each with one that is stopped.
    pub fn new(node: &LocalNode) -> Self {
        let ids: Box<[VcpuId]> = node.vcpus().collect();
        node.cx.host.expect_vcpus(ids.len());
        Self {
            slots: ids.iter().map(|&id| Slot::new(VcpuState::new(id, node))).collect(),
            ids,
            fences: Mutex::default(),
            time_slices: std::array::from_fn(|_| Mutex::default()),
            arrivals: Arrivals::default(),
        }
    }

    /// The same after a move. Nothing runs until each has [arrived](Vcpus::handle_arrival).
    pub fn arriving(node: &LocalNode) -> Self {
        let vcpus = Self::new(node);
        Self { arrivals: Arrivals::expecting(if node.is_borrower() { 0 } else { vcpus.len() }), ..vcpus }
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn id_in(&self, slot: usize) -> VcpuId {
        self.ids[slot]
    }

    pub fn slot_of(&self, vcpu: VcpuId) -> Result<usize, Refused> {
        self.ids.binary_search(&vcpu).map_err(|_| Refused::Misplaced("a vCPU"))
    }

    /// Every vCPU, while the world is stopped.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut VcpuState> {
        self.slots.iter_mut().map(Slot::get_mut)
    }

    /// Changes a vCPU that has not run on this node yet.
    pub fn install(&self, id: VcpuId, change: impl FnOnce(&mut Vcpu)) -> Result<(), Refused> {
        self.slots[self.slot_of(id)?].install(|state| change(&mut state.vcpu));
        Ok(())
    }

    /// Gives a task to each vCPU that can run, at the start of a view.
    pub fn start(&self, node: &LocalNode) {
        for (number, slot) in self.slots.iter().enumerate() {
            slot.schedule_if_runnable(&mut SlotDriver::new(node, number, None));
        }
    }

    /// Gives a task to each vCPU that has rested until the cut which has just been made.
    pub fn wake_resting(&mut self, node: &LocalNode) {
        for (number, slot) in self.slots.iter_mut().enumerate() {
            if slot.get_mut().history.has_rested() {
                slot.schedule_if_runnable(&mut SlotDriver::new(node, number, None));
            }
        }
    }

    /// Takes a vCPU out for its task, unless there is nothing for that to do.
    pub fn take(&self, slot: usize) -> Option<Box<VcpuState>> {
        self.slots[slot].take()
    }

    pub fn put_back(
        &self,
        node: &LocalNode,
        slot: usize,
        state: Box<VcpuState>,
        runner: &mut Runner,
    ) -> Effects {
        let mut driver = SlotDriver::new(node, slot, Some(runner));
        self.slots[slot].put_back(state, &mut driver);
        driver.effects
    }

    pub fn request(&self, node: &LocalNode, slot: usize, request: Request) -> Effects {
        let mut driver = SlotDriver::new(node, slot, None);
        self.slots[slot].request(request, &mut driver);
        driver.effects
    }

    /// Changes a vCPU's chunks while the world is stopped. `change` may call the other owners.
    pub fn change(&self, node: &LocalNode, slot: usize, change: impl FnOnce(&mut VcpuState)) -> Effects {
        let mut driver = SlotDriver::new(node, slot, None);
        self.slots[slot].change(change, Request::EndChunk, &mut driver);
        driver.effects
    }

    /// A vCPU that is still out has only just begun to wait.
    pub fn seniority_ticks(&self, slot: usize, now: GuestTime) -> Option<u64> {
        self.slots[slot].look_if_waiting(|state| state.cpu().seniority_ticks(now))
    }

    /// Probes every vCPU. If the guest `is_held`, those that have anything to do are waiting for that to end.
    pub fn sample(&self, node: &LocalNode, recording: &Arc<Recording>, weight: Duration, is_held: bool) {
        let probe = |whereabouts: Whereabouts<VcpuState>| {
            let doing = match whereabouts {
                Whereabouts::Running => Doing::Running,
                Whereabouts::Runnable => Doing::Core,
                Whereabouts::Waiting(state) => state.wait().into(),
            };
            let doing = if is_held && doing != Doing::Idle { Doing::Epoch } else { doing };
            let question = Question::Time(doing, weight.as_nanos() as u64);
            Request::Probe(Probe { recording: recording.clone(), question })
        };
        for (number, slot) in self.slots.iter().enumerate() {
            slot.probe(probe, &mut SlotDriver::new(node, number, None));
        }
    }
}

/// Remote fences.
impl Vcpus {
    /// Starts to count the acknowledgments of a vCPU's fence.
    pub fn begin_fence(&self, sender: VcpuId, acknowledgments: NonZeroUsize) -> Result<(), Refused> {
        let is_first = self.fences.lock().begin(sender, acknowledgments);
        is_first.then_some(()).ok_or(Refused::Misplaced("a second fence from one vCPU"))
    }

    /// Counts one, and says whether it was the last.
    pub fn acknowledge_fence(&self, sender: VcpuId) -> Result<bool, Refused> {
        self.fences.lock().handle_acknowledgment(sender).ok_or(Refused::Misplaced("a fence's end"))
    }
}

/// Time slices on hot pages.
impl Vcpus {
    /// Says whether a vCPU may have its time slice now. If not, it must park until it gets [`Request::TimeSlice`].
    pub fn begin_time_slice(&self, slot: usize, page: PageNumber) -> bool {
        let mut queue = self.time_slices_of(page);
        if queue.front() != Some(&slot) {
            queue.push_back(slot);
        }
        queue.front() == Some(&slot)
    }

    /// Returns the slot that has the next one.
    pub fn end_time_slice(&self, page: PageNumber) -> Option<usize> {
        let mut queue = self.time_slices_of(page);
        queue.pop_front();
        queue.front().copied()
    }

    fn time_slices_of(&self, page: PageNumber) -> MutexGuard<'_, VecDeque<usize>> {
        self.time_slices[page.index() % TIME_SLICE_QUEUES].lock()
    }
}

/// Moving between nodes.
impl Vcpus {
    pub fn are_arriving(&self) -> bool {
        self.arrivals.is_open()
    }

    /// Keeps a message for a vCPU, if they are still arriving.
    pub fn holds_back(&self, message: VcpuMessage) -> bool {
        self.arrivals.holds_back(message)
    }

    /// A vCPU has come. [`Vcpus::count_arrival`] must follow.
    pub fn handle_arrival(&self, id: VcpuId, vcpu: Vcpu, crossing: Vec<VcpuMessage>) -> Result<(), Refused> {
        self.slot_of(id)?;
        self.arrivals.admit(crossing)?;
        self.install(id, |place| *place = vcpu)
    }

    /// A vCPU has come, or the last message that crossed the cut. Says whether that was all, in which case the caller
    /// must deliver what [`Vcpus::take_held_messages`] returns until that is nothing.
    pub fn count_arrival(&self) -> Result<bool, Refused> {
        self.arrivals.count()
    }

    pub fn take_held_messages(&self) -> Option<Vec<VcpuMessage>> {
        self.arrivals.take_held()
    }
}

impl<'a> SlotDriver<'a> {
    fn new(node: &'a LocalNode, slot: usize, runner: Option<&'a mut Runner>) -> Self {
        Self { node, slot, runner, effects: Effects::default() }
    }
}

impl Driver for SlotDriver<'_> {
    type Vcpu = VcpuState;
    type Request = Request;

    fn apply(&mut self, state: &mut VcpuState, request: Request) {
        state.apply(self.node, request, &mut self.effects);
    }

    fn poll_runnable(&mut self, state: &mut VcpuState) -> bool {
        state.poll_runnable(self.node, self.slot)
    }

    fn is_boosted(&self, state: &VcpuState) -> bool {
        state.rank() == Rank::Boosted
    }

    fn set_kicked(&mut self, is_kicked: bool) {
        self.node.cpus.set_kicked(self.slot, is_kicked);
    }

    fn schedule(&mut self, state: &VcpuState) {
        match (&mut self.runner, state.rank(), state.word_wait()) {
            (Some(_), Rank::Spinning, Some(wait)) => self.node.scheduler.keep_waiter(self.slot, wait),
            (Some(runner), rank, _) => self.node.scheduler.keep(runner, Task::Vcpu(self.slot), rank),
            (None, rank, _) => self.node.enqueue(Task::Vcpu(self.slot), rank),
        }
    }
}
