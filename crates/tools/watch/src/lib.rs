//! What a person or a monitor is shown of a running guest. Nothing here talks to a node.

mod diagnosis;
mod findings;
mod flame;
pub mod metrics;
mod report;
mod room;
mod summary;
mod top;
mod words;

pub use findings::{Findings, NodeProfile};
pub use flame::FlameGraph;
pub use report::{Dials, NodeReport, Output, Repair, Report};
pub use room::{ROOM_SCRIPT, Room};
pub use summary::Summary;
pub use top::Top;
