//! When a vCPU's program should run on another node, and when it should stay with the kernel.
//!
//! Each hart goes on [outings](outings) by its own accounts. The kernel's node sees the whole [crowd](crowd), and calls all of a
//! program's threads back when they fight.

mod crowd;
mod outings;
mod stalls;

use spanvm_units::GuestTime;

pub use self::crowd::{Attendance, Crowd};
pub use self::outings::{Outing, Outings};
pub(crate) use self::stalls::KernelStalls;
use crate::Tally;

const MILLISECOND: u64 = GuestTime::TICKS_PER_SECOND / 1000;

/// When harts are lent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Lending {
    /// Whole vCPUs are gathered, grouped or spread. This is for measurement.
    Never,
    /// When the vCPUs cannot be gathered, and spreading them has [stalled](stalls) their kernel.
    /// So too when they share a vast table behind slow links, and during a [fill](crate::FillSteering).
    #[default]
    AfterStall,
    /// Gathered vCPUs lend the harts of a program's threads too.
    ///
    /// It gives a program's threads the cores of all nodes between their fights. It is off until it has won on ten nodes. See
    /// `journal/lending.md`.
    Adaptive,
    /// The kernel is never spread: where the vCPUs would be, their harts are lent.
    ///
    /// That spares spread threads the kernel's misses, but a build takes half as long again. Turn it on for one program that
    /// seldom calls the kernel. See `journal/lending.md`.
    Always,
    /// As `Always`, but harts come and go at random. This is for tests.
    Random,
}

impl Lending {
    /// Whether one node should have the kernel and lend harts, after an epoch with this tally. They may use a vast table behind slow links, and during a [fill](crate::FillSteering).
    pub(crate) fn applies(self, tally: &Tally, is_gathered: bool, has_slow_table: bool) -> bool {
        match self {
            Self::Never => false,
            _ if tally.has_kernel_stalled && tally.offer.is_none() && !is_gathered => true,
            _ if has_slow_table => true,
            Self::AfterStall => false,
            Self::Adaptive => tally.has_booted && is_gathered,
            Self::Always | Self::Random => tally.has_booted,
        }
    }
}

impl std::str::FromStr for Lending {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        match name {
            "" => Ok(Self::default()),
            "never" => Ok(Self::Never),
            "after-stall" => Ok(Self::AfterStall),
            "adaptive" => Ok(Self::Adaptive),
            "always" => Ok(Self::Always),
            "random" => Ok(Self::Random),
            _ => Err(format!("lending is never, after-stall, adaptive, always or random, and not {name}")),
        }
    }
}
