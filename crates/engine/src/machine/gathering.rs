//! Gathering every vCPU on the node with the devices, and sending them back.
//!
//! Where the vCPUs run is a property of the epoch. Each node's marker says whether it wishes for a change, so
//! all count the same wishes, and all make the change at the following cut. There every node empties its seats,
//! and each vCPU's checkpoint, with the letters that crossed the cut, goes to its new node too.
//!
//! Membership knows nothing of this. Checkpoints are kept where the view says, and a new view starts with
//! every vCPU where it says.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use parking_lot::Mutex;
use spanvm_interrupts::{Fences, Letter, Vcpu};
use spanvm_membership::View;
use spanvm_units::{Epoch, NodeId, VcpuId};

use super::Machine;
use crate::schedule::Schedule;
use crate::seat::{Note, Seat};
use crate::thrashing::Thrashing;
use crate::wire::Refused;

/// A link that was slow for want of cores looks fast as soon as the vCPUs have gathered.
const SHORTEST_GATHERING: Duration = Duration::from_secs(2);
/// After this long the vCPUs go back, in case they have stopped sharing.
const LONGEST_GATHERING: Duration = Duration::from_secs(30);

pub(super) struct Gathering {
    /// When the vCPUs were gathered, if they are.
    since: Option<Duration>,
    /// The first epoch in which they have been where they are.
    moved_in: Epoch,
    /// How many nodes wished for a change at the last cut, and how many it takes to gather.
    wishes: Mutex<usize>,
    quorum: usize,
    arriving: AtomicBool,
    arrivals: Mutex<Arrivals>,
}

#[derive(Default)]
struct Arrivals {
    /// The vCPUs that have yet to come, and one more until this node has every letter that crossed the cut.
    missing: usize,
    /// For the vCPUs, in order, once all of them are here.
    letters: Vec<Letter>,
}

impl Gathering {
    pub fn new(view: &View) -> Self {
        let hosts = view.members.iter().filter(|member| view.hosts.contains(&member.id)).count();
        let (since, moved_in, wishes, arriving, arrivals) = Default::default();
        Self { since, moved_in, wishes, quorum: (hosts / 2).max(2), arriving, arrivals }
    }

    pub fn count_wish(&self, wish: bool) {
        *self.wishes.lock() += usize::from(wish);
    }

    pub fn is_gathered(&self) -> bool {
        self.since.is_some()
    }

    /// Whether the next cut moves the vCPUs.
    pub fn is_decided(&self) -> bool {
        *self.wishes.lock() >= if self.is_gathered() { 1 } else { self.quorum }
    }

    /// Whether the vCPUs have moved since an epoch.
    pub fn moved_after(&self, epoch: Epoch) -> bool {
        epoch < self.moved_in
    }

    pub fn is_arriving(&self) -> bool {
        self.arriving.load(SeqCst)
    }

    /// Keeps a letter for a vCPU, if they are still arriving.
    pub fn holds_back(&self, letter: Letter) -> bool {
        self.is_arriving() && {
            let mut arrivals = self.arrivals.lock();
            self.is_arriving().then(|| arrivals.letters.push(letter)).is_some()
        }
    }
}

impl Machine {
    /// The node that runs a vCPU in this epoch.
    pub(super) fn host_of(&self, vcpu: VcpuId) -> NodeId {
        if self.gathering.is_gathered() { self.view.devices } else { self.view.host_of(vcpu) }
    }

    pub(super) fn wishes_to_move(&self) -> bool {
        match self.gathering.since {
            _ if self.seats.is_empty() || !self.cx.host.may_gather() => false,
            None => self.thrashing.is_thrashing(self.seats.len(), self.now()),
            Some(since) => {
                let stay = if self.thrashing.is_link_fast() { SHORTEST_GATHERING } else { LONGEST_GATHERING };
                self.cx.host.now() > since + stay
            }
        }
    }

    /// Does this module's part of a cut, once the parts are saved. Returns the wish for this node's marker.
    pub(super) fn move_if_decided(&mut self) -> bool {
        if self.gathering.is_decided() {
            self.move_vcpus();
        }
        let wish = self.wishes_to_move();
        *self.gathering.wishes.get_mut() = wish.into();
        wish
    }

    /// Every TLB goes with its seat, which ends all fences. The device accesses that they waited for have crossed
    /// the cut, and so reach the board before anything runs.
    fn move_vcpus(&mut self) {
        self.gathering.since = self.gathering.since.xor(Some(self.cx.host.now()));
        self.gathering.moved_in = self.epoch;
        tracing::info!(gathered = self.gathering.is_gathered(), "the vCPUs move in epoch {}", self.epoch);
        self.forget_seats();
        let here = (0..self.view.shape.vcpus).map(VcpuId).filter(|&vcpu| self.host_of(vcpu) == self.cx.me);
        self.seats = Seat::for_all(here, &self.view, self.cx.me);
        self.cx.host.expect_vcpus(self.seats.len());
        self.fences = Mutex::new(Fences::default());
        self.thrashing = Thrashing::new(self.now());
        self.schedule = Schedule::new(self.view.id, self.epoch);
        self.reschedule_devices();
        self.gathering.arrivals.get_mut().missing = self.seats.len() + 1;
        *self.gathering.arriving.get_mut() = true;
    }

    /// A vCPU has come. Its crossing letters are older than any that were sent to this node.
    pub(super) fn handle_arrival(
        &self,
        id: VcpuId,
        vcpu: Vcpu,
        crossing: Vec<Letter>,
    ) -> Result<(), Refused> {
        let mut arrivals = self.gathering.arrivals.lock();
        let seat =
            self.seat_of(id).ok().filter(|_| arrivals.missing > 0).ok_or(Refused::Misplaced("an arrival"))?;
        self.seats[seat].lock().occupant.as_mut().expect("nothing runs until all have come").vcpu = vcpu;
        arrivals.letters.splice(..0, crossing);
        drop(arrivals);
        self.count_arrival()
    }

    /// A vCPU has come, or the last letter that crossed the cut. After all of them, the guest runs.
    pub(super) fn count_arrival(&self) -> Result<(), Refused> {
        let mut arrivals = self.gathering.arrivals.lock();
        arrivals.missing = arrivals.missing.checked_sub(1).ok_or(Refused::Misplaced("an arrival"))?;
        if arrivals.missing > 0 {
            return Ok(());
        }
        // Delivering a letter can post another, so the lock is not held meanwhile.
        while !arrivals.letters.is_empty() {
            let letters = std::mem::take(&mut arrivals.letters);
            parking_lot::MutexGuard::unlocked(&mut arrivals, || {
                letters.into_iter().try_for_each(|letter| self.deliver_now(letter))
            })?;
        }
        self.gathering.arriving.store(false, SeqCst);
        drop(arrivals);
        (0..self.seats.len()).for_each(|seat| self.notify(seat, Note::Alarm));
        self.cx.host.wake_worker();
        Ok(())
    }
}
