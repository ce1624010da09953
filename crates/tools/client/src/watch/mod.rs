//! Watching a guest. None of this is needed by the guest or its job, so none of it may hold them up.

mod metrics;
mod monitor;
mod profile;
mod rooms;
pub(crate) mod samples;
pub(crate) mod summary;
mod top;

pub use metrics::{metrics, serve_metrics};
pub use profile::profile;
pub use top::top;
