//! What the kernel's node knows of all its vCPUs: how many want its cores, and which programs' threads fight.
//!
//! A thread that comes back alone goes on fighting with those that are still away. So a program is *grounded*, and none of its
//! threads is lent, when they have lost more time to fights than they have run, and this node alone could have run as much. That
//! lasts twice as long each time, until the program has been at peace for a while.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use spanvm_sync::Mutex;
use spanvm_units::{GuestTime, VcpuId};

use super::{Lending, MILLISECOND};
use crate::{Cpu, Space};

/// A lent hart comes back for each tick, so this hears from every thread. It also gives splits time to work.
const WINDOW: u64 = 30 * MILLISECOND;
const SHORTEST_GROUNDING: u64 = 40 * MILLISECOND;
const LONGEST_GROUNDING: u64 = 320 * MILLISECOND;
const PEACE: u64 = 150 * MILLISECOND;
/// A program that has changed its vCPU so often has several threads, or has run for long.
const CHANGES_OF_THREADS: u8 = 8;
const PLACES: usize = 251;

/// The vCPUs of the kernel's node.
#[derive(Default)]
#[repr(align(128))]
pub struct Crowd {
    pub(super) lending: Lending,
    /// Zero if programs are to leave even though cores are free.
    cores: usize,
    awake: AtomicUsize,
    lent: AtomicUsize,
    /// Programs share the places.
    programs: Box<[Mutex<Program>]>,
}

/// What a vCPU counts as in the [`Crowd`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Attendance {
    /// It waits for an interrupt.
    #[default]
    Idle,
    /// It has work here.
    Awake,
    /// Its hart is on another node.
    Lent,
}

/// What a thread learns of its program.
#[derive(Default)]
pub(super) struct Standing {
    pub grounded_until: GuestTime,
    pub has_threads: bool,
}

/// Times are in ticks.
#[derive(Default)]
struct Program {
    space: Space,
    last_vcpu: VcpuId,
    changes_of_vcpu: u8,
    window_began: u64,
    ran: u64,
    fought: u64,
    grounding: u64,
    grounded_until: u64,
}

impl Crowd {
    /// For a node that keeps programs while it has one of so many cores for each.
    pub fn new(lending: Lending, cores: usize) -> Self {
        Self { lending, cores, programs: (0..PLACES).map(|_| Mutex::default()).collect(), ..Self::default() }
    }

    /// A vCPU that was `counted` as one thing is now another.
    pub fn on_change(&self, counted: &mut Attendance, now: Attendance) {
        let count_of = |attendance| match attendance {
            Attendance::Idle => None,
            Attendance::Awake => Some(&self.awake),
            Attendance::Lent => Some(&self.lent),
        };
        if *counted != now {
            count_of(std::mem::replace(counted, now)).map(|count| count.fetch_sub(1, Relaxed));
            count_of(now).map(|count| count.fetch_add(1, Relaxed));
        }
    }

    /// Whether any hart is on another node.
    pub fn has_lent(&self) -> bool {
        self.lent.load(Relaxed) > 0
    }

    /// For how many quarters of a tick a hart here waits for a core, for each tick that it runs. Once harts are lent, a core
    /// should be free for their visits.
    pub(super) fn queueing(&self) -> usize {
        let wanted = self.awake.load(Relaxed) + usize::from(self.has_lent());
        if self.cores == 0 {
            usize::MAX
        } else {
            (4 * wanted.saturating_sub(self.cores)).div_ceil(self.cores)
        }
    }

    /// A thread has run and fought for so many ticks.
    pub(super) fn report(&self, Cpu { id, space, .. }: Cpu, ran: u64, fought: u64, now: u64) -> Standing {
        let program = &mut *self.programs[space as usize % PLACES].lock();
        if program.space != space {
            *program = Program { space, window_began: now, ..Program::default() };
        }
        (program.ran, program.fought) = (program.ran + ran, program.fought + fought);
        let has_changed = std::mem::replace(&mut program.last_vcpu, id) != id;
        program.changes_of_vcpu = program.changes_of_vcpu.saturating_add(has_changed.into());
        let elapsed = now.saturating_sub(program.window_began);
        if elapsed >= WINDOW && program.fought > program.ran && program.ran < self.cores as u64 * elapsed {
            let last = if now < program.grounded_until + PEACE { program.grounding } else { 0 };
            program.grounding = (2 * last).clamp(SHORTEST_GROUNDING, LONGEST_GROUNDING);
            program.grounded_until = now + program.grounding;
        }
        if elapsed >= WINDOW || now < program.grounded_until {
            (program.window_began, program.ran, program.fought) = (now, 0, 0);
        }
        Standing {
            grounded_until: GuestTime(program.grounded_until),
            has_threads: program.changes_of_vcpu >= CHANGES_OF_THREADS,
        }
    }
}
