//! A node process: where the engine meets threads, sockets and disks.

mod guest;
mod workers;

pub use guest::{Guest, Origin, Setup};
