//! Gathering every vCPU on one node, and sending them back.
//!
//! Where the vCPUs run is a property of the epoch. Each node's marker has its tally, so [`Steering`] decides
//! alike on all of them, and all make the change at the following cut. There every node empties its seats,
//! and each vCPU's checkpoint, with the letters that crossed the cut, goes to its new node too.
//!
//! Membership knows nothing of this. Checkpoints are kept where the view says, and a new view starts with
//! every vCPU where it says.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use spanvm_profile::Count;
use spanvm_units::{Epoch, GuestTime, NodeId, VcpuId};
use spanvm_vcpu::{Fences, Letter, Vcpu};

use super::Machine;
use crate::patience::{Mutex, MutexGuard};
use crate::schedule::Schedule;
use crate::seat::{Note, Seat};
use crate::steering::{Lesson, Offer, Seating, Steering, Tally};
use crate::timesheet::Contested;
use crate::tlbs::Tlbs;
use crate::wire::Refused;

pub(super) struct Gathering {
    seating: Seating,
    /// The first epoch in which the vCPUs have been where they are.
    moved_in: Epoch,
    /// When the running epoch began.
    since: GuestTime,
    /// What this node offers, but for its room, which changes.
    offer: Option<Offer>,
    tallies: Mutex<Tallies>,
    arriving: AtomicBool,
    arrivals: Mutex<Arrivals>,
}

#[derive(Default)]
struct Tallies {
    /// This node's, of the running epoch.
    running: Tally,
    /// All nodes', as far as they have come, of the epoch that is being staged.
    staging: Tally,
    steering: Steering,
    /// Where the vCPUs are to be after the next cut.
    next: Seating,
}

#[derive(Default)]
struct Arrivals {
    /// The vCPUs that have yet to come, and one more until this node has every letter that crossed the cut.
    missing: usize,
    /// For the vCPUs, in order, once all of them are here.
    letters: Vec<Letter>,
}

impl Gathering {
    pub fn new(now: GuestTime, offer: Option<Offer>, lesson: Option<Lesson>) -> Self {
        let (seating, moved_in, arriving, arrivals) = Default::default();
        let tallies = Tallies { running: Tally { lesson, ..Tally::default() }, ..Tallies::default() };
        Self { seating, moved_in, since: now, offer, tallies: Mutex::new(tallies), arriving, arrivals }
    }

    /// What the next view should know, which may be what this one has not got round to using.
    pub fn lesson(&self) -> Option<Lesson> {
        let tallies = self.tallies.lock();
        tallies.steering.lesson().or(tallies.staging.lesson).or(tallies.running.lesson)
    }

    pub fn handle_timesheet(&self, sheet: Tally) {
        self.tallies.lock().running.merge(sheet);
    }

    pub fn handle_tally(&self, tally: Tally) {
        self.tallies.lock().staging.merge(tally);
    }

    /// Every node's tally of an epoch has come. Returns their sum.
    pub fn decide(&self, epoch: Epoch) -> Tally {
        let tallies = &mut *self.tallies.lock();
        let tally = std::mem::take(&mut tallies.staging);
        // An epoch that ended with a move says nothing about where the vCPUs are now.
        if !self.moved_after(epoch) {
            tallies.next = tallies.steering.handle_tally(tally);
        }
        tally
    }

    pub fn seating(&self) -> Seating {
        self.seating
    }

    pub fn is_gathered(&self) -> bool {
        self.seating.is_some()
    }

    /// Whether the next cut moves the vCPUs.
    pub fn is_decided(&self) -> bool {
        self.tallies.lock().next != self.seating
    }

    /// Whether the running epoch may lead to a move.
    pub fn awaits_tally(&self, now: GuestTime) -> bool {
        let tallies = self.tallies.lock();
        let elapsed = now.0.saturating_sub(self.since.0);
        tallies.steering.awaits_tally(&Tally { elapsed, offer: self.offer, ..tallies.running })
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
        self.gathering.seating.unwrap_or_else(|| self.view.host_of(vcpu))
    }

    pub(super) fn is_gathered_here(&self) -> bool {
        self.gathering.seating == Some(self.cx.me)
    }

    /// Ends this node's tally of an epoch, at its cut.
    pub(super) fn close_tally(&mut self) -> Tally {
        let now = self.now();
        let mut tally = std::mem::take(&mut self.gathering.tallies.get_mut().running);
        self.seats.iter_mut().for_each(|seat| tally.merge(seat.occupant_mut().timesheet.close(now)));
        tally.elapsed = now.0.saturating_sub(std::mem::replace(&mut self.gathering.since, now).0);
        tally.written_pages = self.writable_pages() as u64;
        tally.offer = self.gathering.offer.map(|offer| Offer { room_pages: self.offered_pages(), ..offer });
        tally
    }

    /// A node that has the vCPUs already, or else the devices, is worth more than its room.
    fn offered_pages(&mut self) -> u64 {
        let eighths =
            if self.is_gathered_here() { 10 } else { 8 + u64::from(self.view.devices == self.cx.me) };
        self.room_pages() as u64 * eighths / 8
    }

    /// Moves the vCPUs, at a cut, once they are saved and their seats are gone.
    ///
    /// A move ends every TLB, and so all fences. The device accesses that they waited for have crossed the cut, and
    /// so reach the board before anything runs.
    pub(super) fn move_vcpus(&mut self) {
        self.gathering.seating = self.gathering.tallies.get_mut().next;
        self.gathering.moved_in = self.epoch;
        self.cx.meter.add(Count::Gatherings, self.is_gathered_here().into());
        tracing::debug!(gathered_on = ?self.gathering.seating, "the vCPUs move in epoch {}", self.epoch);
        let here = (0..self.view.shape.vcpus).map(VcpuId).filter(|&vcpu| self.host_of(vcpu) == self.cx.me);
        self.seats = here.map(Seat::new).collect();
        self.tlbs = Tlbs::new(self.seats.len(), &self.cx, &self.view);
        self.cx.host.expect_vcpus(self.seats.len());
        self.contested = Contested::default();
        self.fences = Mutex::new(Fences::default());
        self.schedule = Schedule::new(&self.cx, &self.view, self.epoch, self.seats.len());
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
            MutexGuard::unlocked(&mut arrivals, || {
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
