//! Advice for a node's worker threads: how many there are, which of them polls the lanes, and when they sleep.
//!
//! The engine never sees any of this. The threads, and the system calls that follow the advice, are in `spanvm-node`.

mod busy_poll;
mod dedicated_poller;
mod host_load;
mod neighbours;
mod poll_lease;
mod rush;
mod throttle;

pub use busy_poll::{AdaptiveSpin, BusyPollWindow};
pub use dedicated_poller::PollerDemand;
pub use host_load::{CoreTime, HostLoad, LoadLook};
pub use neighbours::Neighbours;
pub use poll_lease::PollLease;
pub use rush::Rush;
pub use throttle::Throttle;
