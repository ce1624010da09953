//! A node process: where the engine meets threads, sockets and disks.
//!
//! A `process` starts as an idle `node`. It comes by a `guest` when a client's `requests` lead to `loading` one,
//! or when its `lookout` finds one to join. The `workers` then run the guest, and on the node with the devices a
//! `session` joins it to its client. `suspending` saves the node's share of the guest, and `resuming` is the third way to
//! come by one, from that share or by `replaying` the log that `redo` keeps. Each life of the process leaves the next a `heritage`, and each process leaves its `past` in the folder.

mod account;
mod audit;
mod backlog;
mod disk_watch;
mod farewell;
mod growth;
mod guest;
mod heritage;
mod keepalive;
mod loading;
mod log;
mod lookout;
mod node;
mod past;
mod process;
mod redo;
mod relay;
mod replaying;
mod requests;
mod resuming;
mod sampler;
mod session;
mod shutdown;
mod spending;
mod spill_room;
mod spill_scrub;
mod suspending;
mod switch;
mod visit;
mod watchdog;
mod workers;

pub use heritage::Heritage;
pub use process::{NodeError, NodeOptions, run_later_life, run_node};
