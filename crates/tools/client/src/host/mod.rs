//! This process and its machine. Nothing here knows of a run.

pub(crate) mod fanout;
pub(crate) mod files;
pub(crate) mod identity;
pub(crate) mod keys;
pub(crate) mod messages;
pub(crate) mod progress;
pub(crate) mod signals;
pub mod terminal;
pub(crate) mod trusted;
pub(crate) mod waiting;
