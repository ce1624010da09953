//! Everything in a node that is there only for speed.
//!
//! Like a congestion controller, policy observes and advises. It holds no page, runs no vCPU and sends no message, and
//! this crate cannot reach the code that does. So bad advice costs time and nothing else, and many of the tables here
//! let their updates race. Each [`Heuristic`] has a switch, for measuring what it is worth.
//!
//! [`Policy`] is what a node has learned, and [`History`] is what one vCPU has done lately.

mod arrangement;
mod background;
mod backoff;
mod boost;
mod boot_steering;
mod bounces;
mod calls;
pub mod compression;
mod conflicts;
mod delegation;
mod dirty_limit;
mod dozing;
mod far_steering;
mod fill_steering;
mod filler;
mod grace;
mod grain;
pub mod lease_ahead;
mod lending;
mod line_streams;
mod load;
mod placement;
mod policy;
mod quantum;
mod recent_pages;
mod regions;
mod renting;
mod retention;
mod runahead;
mod scatter;
mod seniority;
mod slices;
mod steering;
mod streamers;
mod stride_prefetch;
mod switches;
mod time_slicing;
mod timesheet;
mod users;
mod whereabouts;
pub mod workers;
mod working_set;
mod write_predictor;
mod write_share;

pub use arrangement::Arrangement;
pub use background::{Backlog, LastLook, Staffing};
pub use boot_steering::{BootSteering, Fills};
pub use calls::Calls;
pub use conflicts::Conflicts;
pub use dirty_limit::Pressure;
pub use dozing::Doze;
pub use far_steering::{Course, FarSteering};
pub use fill_steering::{FillSteering, Scanner};
pub use filler::Filler;
pub use grace::RecoveryGrace;
pub use grain::{Grain, Grains, LineUse, Upgrades};
pub use lending::{Attendance, Crowd, Lending, Outing, Outings};
pub use line_streams::LineStreams;
pub use load::{Activity, Load, Space};
pub use placement::{CachePages, Placer, Report};
pub use policy::{Advice, History, Lookahead, Miss, Policy, Situation};
pub use quantum::{LONGEST_SLICE_INSTRUCTIONS, Quantum};
pub use renting::Renting;
pub use retention::Retention;
pub use runahead::Account;
pub use seniority::HEADWAY_INSTRUCTIONS;
pub use slices::{Cpu, Ending, PinHold, SliceAdvice, TimerHold};
pub use steering::{Lesson, Offer, Placement, Steering, Tally, WINDOW_TICKS};
pub use stride_prefetch::Streams;
pub use switches::{Heuristic, Switches, UnknownHeuristic};
pub use users::Users;
pub use whereabouts::Whereabouts;
pub use working_set::{Hint, RecentWrites, WORKING_SET_PAGES_PER_SHARD, WorkingSet, WorkingSetAdvice};
pub use write_share::WriteShare;

/// A page that is expected to be missed. It may lie outside RAM.
pub type Guess = (spanvm_units::PageNumber, spanvm_units::Access);
