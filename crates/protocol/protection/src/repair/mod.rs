//! Repair by reading: one operation fills new parity and rebuilds lost slabs.
//!
//! Each row of a parity is a [`Sum`] of some of its stripe's pages, as of the last commit. Its holder reads a slab's pages
//! from their home, and adds them. That puts the slab into a sum that lacked it, or takes it out of one that had it.
//! A new parity is complete when every slab is in. An old one has become a lost slab when all the others are out.
//!
//! - A commit applies a slab's changes to just those rows that include the slab. So each answer stands by itself, and a
//!   view may interrupt a repair between any two.
//! - An answer is added only if it is of the holder's last commit. A home that has staged the next epoch sends both versions.
//!   One that has not answers ahead of its marker on the bulk lane, without which the holder cannot commit. So reads
//!   never wait for commits. Only an answer on the pages lane can be too old, and it is then asked for on the bulk lane.
//! - An answer goes into every new parity that wants it, so the heir of a slab gets the XOR of the stripe's other slabs for nothing.
//! - A new parity with a [base](spanvm_units::Fill) first copies that row by row, and then reads the slabs in which the two differ.
//!   The base stays as it is, so a second loss finds what it would have found without the copy.
//! - A read of a page that is itself lost waits at its home. [`Sweep`] orders the reads so that no such wait is circular.

mod message;
mod progress;
mod sum;
mod sweep;
mod window;

pub use message::{Answer, Purpose, Read};
pub use progress::RepairProgress;
pub(crate) use sum::{Place, Sum, Term};
pub(crate) use sweep::{BaseCopy, Phase, Source, Sweep};
pub use window::ReadWindow;
