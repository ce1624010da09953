//! What a person or a monitor is shown of a running guest. Nothing here talks to a node.

mod findings;
pub mod words;

pub use findings::{Findings, NodeProfile};
