//! A node process: where the engine meets threads, sockets and disks.

mod audit;
mod guest;
mod workers;

pub use guest::{Guest, Origin, Setup};
