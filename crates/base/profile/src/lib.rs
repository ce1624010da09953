//! What a node counts, and where its vCPUs' time goes.
//!
//! Events are *counted*, always. Time is *sampled*: a thread looks at every vCPU at random moments, so a slice
//! pays for no clock. A [`Profile`] is the sum of such samples, with the instruction and the page of each.

mod account;
mod counts;
mod heaviest;
mod profile;
mod readings;
mod tally;

pub use account::{Account, Awaited};
pub use counts::{Count, Meter};
pub use heaviest::Heaviest;
pub use profile::{Code, CodePage, Cost, Doing, MissKind, PageCost, Profile, Sample, Target, Weight};
pub use readings::Readings;
pub use tally::Tally;
