//! What is known of a run, as plain data.

pub(crate) mod entry;
pub(crate) mod formats;
pub(crate) mod run;
pub(crate) mod status;
