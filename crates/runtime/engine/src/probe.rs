//! Probes: how a profile looks at a vCPU.
//!
//! A probe is a request like any other. A vCPU in its slot is looked at on the spot. One that is running is kicked,
//! and looked at where it stops. So a slice costs nothing until somebody asks.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use spanvm_policy::Cpu;
use spanvm_profile::{Account, Awaited, Code, CodePage, Doing, MissKind, Profile, Sample, Target, Weight};
use spanvm_sync::{Level, Mutex};
use spanvm_units::{Access, PageNumber, VcpuId};

/// One miss in this many is looked at, while anybody wants to know.
const MISSES_PER_PROBE: u64 = 16;

/// Where the answers to probes go.
pub struct Recording(Mutex<Record>);

enum Record {
    /// Those that a node always keeps.
    Accounts(BTreeMap<VcpuId, Account>),
    /// One that is being taken, with instructions, pages and misses.
    Profile(Profile),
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
    pub code_page: Option<CodePage>,
    /// The virtual address that it missed.
    pub address: Option<u64>,
}

/// A vCPU that is not running, as a probe sees it.
pub(crate) struct Subject {
    pub id: VcpuId,
    pub cpu: Cpu,
    pub clues: Clues,
    /// What its last slice ended with.
    pub was_spinning: bool,
    pub missed: Option<(PageNumber, Access)>,
    pub is_waiting: bool,
    /// What it lacks, if it waits for memory.
    pub awaited: Awaited,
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
    /// A recording of each vCPU's account. A node has only one, since it takes the vCPUs' counts of instructions.
    pub fn of_accounts() -> Arc<Self> {
        Arc::new(Self(Mutex::new(Level::Leaf, Record::Accounts(BTreeMap::new()))))
    }

    /// The accounts so far, if it keeps any.
    pub fn accounts(&self) -> BTreeMap<VcpuId, Account> {
        match &*self.0.lock() {
            Record::Accounts(accounts) => accounts.clone(),
            Record::Profile(_) => BTreeMap::new(),
        }
    }

    /// The profile that has been recorded since this was last called.
    pub fn take(&self) -> Profile {
        match &mut *self.0.lock() {
            Record::Accounts(_) => Profile::default(),
            Record::Profile(profile) => std::mem::take(profile),
        }
    }
}

impl Recordings {
    pub fn are_any(&self) -> bool {
        self.are_any.load(Relaxed)
    }

    pub fn begin(&self) -> Arc<Recording> {
        let recording = Arc::new(Recording(Mutex::new(Level::Leaf, Record::Profile(Profile::default()))));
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
    pub fn look_at(self, subject: Subject, unsampled_instructions: &mut u64) {
        let Subject { id, cpu, clues, was_spinning, missed, is_waiting, awaited } = subject;
        let weight = match (self.question, missed) {
            (Question::Time(Doing::Running | Doing::Core, nanos), _) if was_spinning => {
                Weight::Time(Doing::Spinning, nanos)
            }
            (Question::Time(doing, nanos), _) => Weight::Time(doing, nanos),
            (Question::Miss, _) if !is_waiting => Weight::Misses(MissKind::Local, MISSES_PER_PROBE),
            (Question::Miss, Some((_, Access::Write))) => Weight::Misses(MissKind::Write, MISSES_PER_PROBE),
            (Question::Miss, _) => Weight::Misses(MissKind::Read, MISSES_PER_PROBE),
        };
        match (&mut *self.recording.0.lock(), weight) {
            (Record::Accounts(accounts), Weight::Time(doing, nanos)) => {
                let account = accounts.entry(id).or_default();
                account.instructions += std::mem::take(unsampled_instructions);
                account.nanos.add(doing, nanos);
                if doing == Doing::Page {
                    account.memory_nanos.add(awaited, nanos);
                }
            }
            (Record::Accounts(_), Weight::Misses(..)) => {}
            (Record::Profile(profile), _) => {
                let is_placed = !matches!(weight, Weight::Time(Doing::Idle, _));
                let code =
                    is_placed.then_some(Code { pc: cpu.pc, is_user: cpu.is_user, page: clues.code_page });
                let has_missed = matches!(weight, Weight::Time(Doing::Page, _) | Weight::Misses(..));
                let target =
                    missed.filter(|_| has_missed).map(|(page, _)| Target { page, address: clues.address });
                profile.add(Sample { vcpu: id, weight, code, target });
            }
        }
    }
}

impl fmt::Debug for Probe {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.question.fmt(f)
    }
}
