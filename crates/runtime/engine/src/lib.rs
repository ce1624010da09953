//! One node's share of a guest: where the CPU, the board and the protocols meet.
//!
//! An [`Engine`] has no thread, socket, file or clock of its own. It gets those from a [`Host`], which is
//! either a real node or the simulator, and does nothing except when it is called. Any number of threads
//! may call it at once.
//!
//! Locks are taken in this order: membership, the gate, staging, the board, a shard, a seat or a TLB.

mod benches;
mod chores;
mod clock;
mod context;
mod engine;
mod foresight;
mod gate;
mod habits;
mod haste;
mod hinge;
mod host;
mod machine;
mod patience;
mod pins;
mod pressing;
mod probe;
mod runs;
mod schedule;
mod scouting;
mod seat;
mod sharing;
mod status;
mod steering;
mod stint;
mod timesheet;
mod tlbs;
mod turnover;
mod waiting;
pub mod wire;

pub use engine::{BootSpec, Engine};
pub use host::{Handover, Host, Translation};
pub use machine::packing_table_bytes;
pub use probe::Recording;
pub use schedule::{Worked, Worker};
pub use status::{Counters, Rollback, Status};
pub use tlbs::TlbSizes;
