//! What a client and a node say to each other.
//!
//! A client sends a [`Request`] and reads a [`Reply`], as often as it likes. [`Request::Attach`] turns the
//! connection into a session, on which [`Upstream`] and [`Downstream`] messages flow freely.

mod connection;
pub mod folder;
mod request;
mod session;
mod settings;
mod status;
pub mod wire;

pub use connection::{CallError, Connection, key_file, receive_reply};
pub use request::{BUSY, LEASE, LONGEST_PROFILE, Plan, Replay, Reply, Request};
pub use session::{Downstream, HEARTBEAT, INPUT_WINDOW_BYTES, InputProgress, Offsets, Upstream};
pub use settings::GuestSettings;
pub use status::{
    Activity, Assignment, Backlog, Description, GuestState, GuestStatus, Rollback, Roster, SHUTDOWN_SKEW,
    Usage,
};
