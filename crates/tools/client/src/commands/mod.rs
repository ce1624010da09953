//! One file for each command, or for a few of a kind.

pub(crate) mod attach;
pub(crate) mod copy;
pub(crate) mod exec;
pub(crate) mod list;
pub(crate) mod logs;
pub(crate) mod maintenance;
pub(crate) mod recover;
pub(crate) mod resize;
pub(crate) mod resume;
pub(crate) mod run;
pub(crate) mod stop;
pub(crate) mod suspend;
