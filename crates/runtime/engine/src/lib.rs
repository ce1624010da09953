//! One node's share of a guest: where the CPU, the board and the protocols meet.
//!
//! An [`Engine`] has no thread, socket, file or clock of its own. It gets those from a [`Host`], which is
//! either a real node or the simulator, and does nothing except when it is called. Any number of threads
//! may call it at once.
//!
//! Its modules are in three layers, and each imports only from the layers below.
//!
//! | Layer | Modules | Rule |
//! |---|---|---|
//! | Routing | `engine`, `dispatch` | Gives each event to its owner, and routes the effects that come back. |
//! | Owners | `memory`, `vcpus`, `checkpoint`, `devices` | Each keeps its state and its locks private, and never calls another. |
//! | Services | `node`, `scheduler`, `backend`, `chunker`, `clock`, `gate_wait`, `wire`, `refusal`, `redo` | What any owner may use: sending, time, run queues, the CPU, and policy. |
//!
//! [`spanvm_sync::Level`] gives the order of all locks. Methods that take `&self` run on many threads at once. Those that
//! take `&mut self` run while the world is stopped: no vCPU is running, and no message is half handled.

mod backend;
mod checkpoint;
mod chunker;
mod clock;
mod context;
mod date;
mod devices;
mod dispatch;
mod engine;
mod gate_wait;
mod host;
mod memory;
mod node;
mod probe;
mod redo;
mod refusal;
mod scheduler;
mod status;
mod turnover;
mod vcpus;
pub mod wire;

pub use dispatch::{BootSpec, Replaying, Share, ShareCursor, Worked, Worker};
pub use engine::{Engine, ViewEnded};
pub use host::{CommittedChunk, Handover, Host, LineHandover, NearPage, Translation};
pub use probe::Recording;
pub use redo::RedoLog;
pub use spanvm_policy::{Heuristic, Lending, LineUse, Switches};
pub use status::{Counters, Rollback, Status};
