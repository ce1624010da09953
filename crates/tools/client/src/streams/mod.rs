//! Carrying a guest's input, output, shared files and frames.

pub(crate) mod carrier;
pub(crate) mod console;
pub(crate) mod doorbell;
pub(crate) mod follower;
pub(crate) mod host_files;
pub(crate) mod kernel_log;
pub(crate) mod narrator;
pub(crate) mod notice;
pub(crate) mod pipe_end;
pub(crate) mod protected;
pub(crate) mod read_ahead;
pub(crate) mod session;
pub(crate) mod stdin;
pub(crate) mod stdin_version;
