//! How long a vCPU's next slice should be, and how long it should keep what it has waited for.

use spanvm_units::{GuestTime, PageNumber, VcpuId};

use crate::Space;

/// A vCPU that was spinning is likely to be so still.
pub(crate) const SPINNERS_SLICE_INSTRUCTIONS: u64 = 200;
/// One that owes a rest is looked at this often, until it comes to where it may rest.
pub(crate) const OWING_SLICE_INSTRUCTIONS: u64 = 1_000;

const HELD_INSTRUCTIONS_PER_NANO: u64 = 16;
const HELD_TIME_PER_WAIT: u64 = 8;
const MOST_HELD_INSTRUCTIONS: u64 = 100_000_000;

/// What policy may know of a processor's state.
#[derive(Clone, Copy, Debug, Default)]
#[expect(missing_docs, reason = "the names are those of the architecture")]
pub struct Cpu {
    pub id: VcpuId,
    pub pc: u64,
    pub retired: u64,
    pub space: Space,
    pub is_user: bool,
    pub is_interrupt_due: bool,
    pub are_interrupts_masked: bool,
    /// Whether another vCPU or a device has raised an interrupt.
    pub is_called: bool,
    /// The deadline of its timer.
    pub timer: Option<GuestTime>,
    /// When it last made [headway](crate::HEADWAY_INSTRUCTIONS).
    pub headway_at: GuestTime,
}

/// How to run a slice.
#[derive(Clone, Copy, Debug)]
pub struct SliceAdvice {
    /// The most instructions, if that is fewer than usual.
    pub limit: Option<u64>,
    /// Whether to stop now and then, and see if the vCPU spins.
    pub looks_for_spin: bool,
    /// Whether it should try to end outside any lock, since others will have its core or its pages next.
    pub leaves_lock: bool,
    /// For how long to hold its timer back first.
    pub timer_hold: Option<TimerHold>,
    /// How many instructions the wait before the slice stands for, in the spacing of timer interrupts.
    pub waited_instructions: u64,
    /// Whether its ticks should be rare, since the boot is long and nobody counts them.
    pub thins_ticks: bool,
}

/// Why a slice has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// The vCPU has had its share, and can go on.
    Preempted,
    /// It waits for another vCPU to change a word.
    Spinning,
    /// It waits for a page.
    Missed(PageNumber),
    /// It waits for the homes of far pages.
    Homes,
    /// It waits for a device to answer.
    Device,
    /// It waits for something else, or is to have a time slice on a hot page.
    Other,
}

/// A kernel's tick touches data that every vCPU shares. When that is slow, ticks should come less often, so that a vCPU
/// spends several times as long between them as it has waited in the kernel.
#[derive(Clone, Copy, Debug)]
pub struct TimerHold {
    /// The timer waits for so many more instructions.
    pub instructions: u64,
    /// But never for more than this in all.
    pub most_instructions: u64,
    /// Nor for more than so many more ticks of the clock.
    pub ticks: u64,
}

/// How long a vCPU keeps a page that it was granted for writing. Such a page often has a lock or a count that will be
/// written again in a moment.
#[derive(Clone, Copy, Debug)]
pub struct PinHold {
    /// The most instructions. It is at least one.
    pub instructions: u64,
    /// The most further misses.
    pub misses: u64,
}

impl TimerHold {
    /// For a kernel that has waited so long for a contested page.
    pub(crate) fn after(waited_ticks: u64) -> Self {
        Self {
            instructions: waited_ticks * GuestTime::NANOS_PER_TICK * HELD_INSTRUCTIONS_PER_NANO,
            most_instructions: MOST_HELD_INSTRUCTIONS,
            ticks: waited_ticks * HELD_TIME_PER_WAIT,
        }
    }
}

impl PinHold {
    pub(crate) const USUAL: Self = Self { instructions: 1_000, misses: 8 };
    /// For a booting kernel that is spread to [fill](crate::filler) memory, where fillers fetch their counter. Among many nodes, one of them would always hold the clock's page so.
    pub(crate) const FILLING: Self = Self { instructions: 200_000, misses: 0 };
    /// The longest loop of `lr` and `sc` that must succeed in the end: see the unprivileged specification's "Eventual Success of Store-Conditional Instructions".
    pub(crate) const LEAST: Self = Self { instructions: 16, misses: 0 };
}
