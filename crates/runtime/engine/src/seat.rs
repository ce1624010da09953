//! A seat: where a vCPU is kept on its node, and how others reach it.
//!
//! A worker takes the vCPU out of its seat to run it. A note for a vCPU that is in its seat is applied on
//! the spot, by the sender. A note for one that is out waits in the seat, and the worker is told to come
//! back; it applies every note before it puts the vCPU down. So an idle or parked vCPU delays nobody.

use std::sync::atomic::{AtomicBool, Ordering};

use spanvm_board::sbi::Fence;
use spanvm_cpu::Exit;
use spanvm_planted::strikes;
use spanvm_units::{GuestTime, PageNumber, VcpuId};
use spanvm_vcpu::{Action, Post, Vcpu};

use crate::foresight::RecentLoads;
use crate::habits::Habits;
use crate::haste::Haste;
use crate::machine::Outcome;
use crate::patience::{Mutex, MutexGuard};
use crate::pins::Pins;
use crate::probe::{Clues, Probe};
use crate::runs::Runs;
use crate::schedule::Rank;
use crate::stint::Quantum;
use crate::timesheet::Timesheet;
use crate::tlbs::{Fenced, Serial};

#[repr(align(64))]
pub(crate) struct Seat {
    pub id: VcpuId,
    /// Set while notes are waiting, or the gate is about to shut.
    pub attention: AtomicBool,
    state: Mutex<SeatState>,
}

pub(crate) struct SeatState {
    pub occupant: Option<Box<Occupant>>,
    pub notes: Vec<Note>,
    /// Whether the vCPU is running, or waits only for a worker.
    pub scheduled: bool,
    /// How many tasks the schedule has for this seat. There is a second if the vCPU became hasty while it waited.
    pub tasks: u8,
}

/// A vCPU, with all that a new view starts without.
pub(crate) struct Occupant {
    pub vcpu: Vcpu,
    pub fenced: Fenced,
    /// It waits for a page or for its fence.
    pub parked: bool,
    /// Why its last slice ended.
    pub last_exit: Exit,
    pub clues: Clues,
    pub pins: Pins,
    pub habits: Habits,
    pub haste: Haste,
    pub quantum: Quantum,
    /// The count of retired instructions when it last missed a page that it would write.
    pub write_missed_at: Option<u64>,
    pub recent_loads: RecentLoads,
    pub runs: Runs,
    pub timesheet: Timesheet,
    pub alarm: Option<GuestTime>,
    /// Senders of fences that wait for its device access or its visit to end.
    fences_owed: Vec<VcpuId>,
}

#[derive(Clone, Debug)]
pub(crate) enum Note {
    Post(Post),
    /// The page that it missed is here, and pinned.
    Granted,
    /// Its visit has ended.
    Returned(Box<Outcome>),
    /// It may run on the crowded page that it has pinned.
    Turn,
    /// It no longer waits for the page that it missed.
    Roused,
    Fence(VcpuId, Fence, Serial),
    FenceDone,
    Alarm,
    Probe(Probe),
}

/// What applying notes leaves to be done, once the seat is unlocked.
#[derive(Default)]
pub(crate) struct Sequel {
    pub actions: Vec<Action>,
    pub fenced: Vec<VcpuId>,
    /// The page from which the vCPU is to be called back.
    pub summons: Option<PageNumber>,
    /// The page that it should stop waiting for, to take an interrupt.
    pub rouse: Option<PageNumber>,
}

impl Seat {
    pub fn new(id: VcpuId) -> Self {
        let occupant = Occupant {
            vcpu: Vcpu::new(id),
            fenced: Fenced::default(),
            parked: false,
            last_exit: Exit::Limit,
            clues: Clues::default(),
            pins: Pins::default(),
            habits: Habits::default(),
            haste: Haste::default(),
            quantum: Quantum::default(),
            write_missed_at: None,
            timesheet: Timesheet::default(),
            recent_loads: RecentLoads::default(),
            runs: Runs::default(),
            alarm: None,
            fences_owed: Vec::new(),
        };
        let state =
            SeatState { occupant: Some(Box::new(occupant)), notes: Vec::new(), scheduled: false, tasks: 0 };
        Self { id, attention: AtomicBool::new(false), state: Mutex::new(state) }
    }

    pub fn lock(&self) -> MutexGuard<'_, SeatState> {
        self.state.lock()
    }

    /// The occupant, while the node is stopped.
    pub fn occupant_mut(&mut self) -> &mut Occupant {
        self.state.get_mut().occupant.as_mut().expect("no vCPU runs while the gate is shut")
    }

    /// Leaves a note for a vCPU that is out.
    pub fn leave(&self, state: &mut SeatState, note: Note) {
        state.notes.push(note);
        self.attention.store(true, Ordering::Relaxed);
    }
}

impl SeatState {
    /// Takes the vCPU out for one of its tasks, unless another has done so already.
    pub fn take_for_task(&mut self) -> Option<Box<Occupant>> {
        self.tasks -= 1;
        self.occupant.take_if(|_| self.scheduled)
    }

    /// Counts a new task for a vCPU that can run, unless the one that it has will do.
    pub fn needs_task(&mut self, rank: Rank) -> bool {
        let is_needed = self.tasks == 0 || self.tasks == 1 && rank == Rank::Hasty;
        self.tasks += u8::from(is_needed);
        is_needed
    }
}

impl Occupant {
    pub fn rank(&self) -> Rank {
        match self.last_exit {
            Exit::Spin if !self.vcpu.hart.is_interrupt_due() => Rank::Spinning,
            _ if self.haste.is_on(&self.vcpu.hart) => Rank::Hasty,
            _ if !self.pins.is_empty() => Rank::Pinning,
            _ => self.quantum.rank(),
        }
    }

    fn awaited_page(&self) -> Option<PageNumber> {
        let Exit::Miss { page, .. } = self.last_exit else { return None };
        (self.parked && self.habits.visiting.is_none()).then_some(page)
    }

    /// Whether an access that it has translated is still under way, which a fence must wait for.
    fn is_using_translation(&self) -> bool {
        self.vcpu.is_accessing_device() || self.habits.visiting.is_some()
    }

    pub fn apply(&mut self, note: Note, sequel: &mut Sequel) {
        if matches!(note, Note::Post(_) | Note::Fence(..)) {
            sequel.summons = sequel.summons.or(self.habits.summon());
        }
        match note {
            Note::Post(post @ Post::Interrupt { .. }) => {
                self.haste.handle_interrupt(&self.vcpu.hart, self.vcpu.is_idle());
                self.vcpu.handle_post(post, &mut sequel.actions);
                sequel.rouse = self.awaited_page().filter(|_| self.vcpu.hart.is_interrupt_due());
            }
            Note::Post(post) => self.vcpu.handle_post(post, &mut sequel.actions),
            Note::Granted => {
                self.parked = false;
                self.pins.handle_grant();
            }
            Note::Fence(sender, fence, serial) => {
                // Every fetch goes to coherent memory, so a fence of instructions has nothing to forget.
                if let Fence::Translations { range, asid } = fence
                    && !strikes("stale-tlb-entry", 20)
                {
                    self.fenced.add(range, asid, (!self.is_using_translation()).then_some(serial));
                }
                self.fences_owed.push(sender);
            }
            Note::Returned(outcome) if self.habits.visiting.is_some() => {
                if outcome.has_waited {
                    self.timesheet.handle_spinning_elsewhere();
                }
                self.vcpu.hart.take_back(&outcome.progress);
                self.habits.handle_return(outcome.progress.retired == 0);
                self.parked = false;
            }
            Note::Returned(_) => {}
            Note::FenceDone | Note::Turn => self.parked = false,
            Note::Roused => (self.parked, self.habits.turn_on) = (false, None),
            Note::Alarm => self.alarm = None,
            Note::Probe(probe) => probe.look_at(self),
        }
        if !self.is_using_translation() {
            sequel.fenced.append(&mut self.fences_owed);
        }
    }
}
