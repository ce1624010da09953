//! Judges spanvm from outside. It knows the documents and the command line, and none of the code.
//!
//! A [`scenario`] names a [`workload`] and the [`fault`]s to inject. A [`run`] plays it on the [`rig`], which is
//! real node processes with a proxy on every link, and writes down a [`history`]. Each [`judge`] then holds that
//! history against one promise. The crate's README says which.

pub mod campaign;
pub mod fault;
pub mod history;
pub mod judge;
mod nemesis;
pub mod planted;
pub mod rig;
pub mod run;
pub mod scenario;
pub mod seal;
pub mod workload;
