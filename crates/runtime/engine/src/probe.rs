//! Probes: how a profile looks at a vCPU.
//!
//! A probe is a note like any other. A vCPU in its seat is looked at on the spot. One that is running is called
//! back, and looked at where it stops. So a slice costs nothing until somebody asks.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use spanvm_cpu::{Exit, Hart, Privilege, Tlb};
use spanvm_profile::{Code, CodePage, Doing, MissKind, Profile, Sample, Target, Weight};
use spanvm_units::Access;

use crate::seat::Occupant;

/// One miss in this many is looked at, while anybody wants to know.
const MISSES_PER_PROBE: u64 = 16;

/// A profile that is being taken.
pub struct Recording {
    /// Whether it wants instructions, pages and misses, or only each vCPU's time.
    is_detailed: bool,
    /// Taken after every other lock.
    profile: Mutex<Profile>,
}

/// The recordings that want to hear of misses.
#[derive(Default)]
pub(crate) struct Recordings {
    are_any: AtomicBool,
    all: Mutex<Vec<Arc<Recording>>>,
}

/// What a vCPU's TLB knew when its last slice ended, if anybody wanted to know then. Later it may be gone.
#[derive(Clone, Copy, Default)]
pub(crate) struct Clues {
    code_page: Option<CodePage>,
    /// The virtual address that it missed.
    address: Option<u64>,
}

#[derive(Clone)]
pub(crate) struct Probe {
    pub recording: Arc<Recording>,
    pub question: Question,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Question {
    /// Where is it? It was doing this when the probe was sent, which stands for so many nanoseconds.
    Time(Doing, u64),
    /// What has it just missed?
    Miss,
}

impl Recording {
    /// A recording of each vCPU's time, and of nothing else.
    pub fn of_time() -> Arc<Self> {
        Arc::new(Self { is_detailed: false, profile: Mutex::default() })
    }

    /// What has been recorded since this was last called.
    pub fn take(&self) -> Profile {
        std::mem::take(&mut self.profile.lock())
    }
}

impl Recordings {
    pub fn are_any(&self) -> bool {
        self.are_any.load(Relaxed)
    }

    pub fn begin(&self) -> Arc<Recording> {
        let recording = Arc::new(Recording { is_detailed: true, profile: Mutex::default() });
        let mut all = self.all.lock();
        all.push(recording.clone());
        self.are_any.store(true, Relaxed);
        recording
    }

    pub fn end(&self, recording: &Arc<Recording>) {
        let mut all = self.all.lock();
        all.retain(|other| !Arc::ptr_eq(other, recording));
        self.are_any.store(!all.is_empty(), Relaxed);
    }

    /// The probes for a miss after so many instructions. A hash picks them, so that no loop keeps in step.
    pub fn probes_for_miss(&self, retired: u64) -> Vec<Probe> {
        let hash = retired.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let hash = (hash ^ hash >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93);
        if hash > u64::MAX / MISSES_PER_PROBE {
            return Vec::new();
        }
        let all = self.all.lock();
        all.iter().map(|recording| Probe { recording: recording.clone(), question: Question::Miss }).collect()
    }
}

impl Probe {
    pub fn look_at(self, occupant: &Occupant) {
        let weight = match (self.question, occupant.last_exit) {
            (Question::Time(Doing::Running | Doing::Core, nanos), Exit::Spin) => {
                Weight::Time(Doing::Spinning, nanos)
            }
            (Question::Time(doing, nanos), _) => Weight::Time(doing, nanos),
            (Question::Miss, _) => Weight::Misses(kind_of_miss(occupant), MISSES_PER_PROBE),
        };
        let is_placed = self.recording.is_detailed && !matches!(weight, Weight::Time(Doing::Idle, _));
        let code = is_placed.then(|| code_of(occupant));
        let has_missed = matches!(weight, Weight::Time(Doing::Page, _) | Weight::Misses(..));
        let target = (is_placed && has_missed).then(|| target_of(occupant)).flatten();
        self.recording.profile.lock().add(Sample { vcpu: occupant.vcpu.hart.id(), weight, code, target });
    }
}

fn kind_of_miss(occupant: &Occupant) -> MissKind {
    match occupant.last_exit {
        _ if !occupant.parked => MissKind::Local,
        Exit::Miss { access: Access::Write, .. } => MissKind::Write,
        _ => MissKind::Read,
    }
}

fn code_of(Occupant { vcpu, clues, .. }: &Occupant) -> Code {
    Code { pc: vcpu.hart.pc, is_user: vcpu.hart.privilege() == Privilege::User, page: clues.code_page }
}

fn target_of(Occupant { last_exit, clues, .. }: &Occupant) -> Option<Target> {
    let &Exit::Miss { page, .. } = last_exit else { return None };
    Some(Target { page, address: clues.address })
}

impl Clues {
    pub fn gather(hart: &Hart, tlb: &Tlb, exit: Exit) -> Self {
        let frame = (hart.privilege() == Privilege::User).then(|| tlb.code_frame(hart)).flatten();
        Self {
            code_page: frame.map(|frame| CodePage::of(|offset| frame.load::<8>(offset))),
            address: if let Exit::Miss { page, .. } = exit { tlb.address_in(hart, page) } else { None },
        }
    }
}

impl fmt::Debug for Probe {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.question.fmt(f)
    }
}
