//! Asking nodes how things stand, and telling them what to do.

pub(crate) mod canvass;
pub(crate) mod dismissal;
pub(crate) mod local;
pub(crate) mod loss;
pub(crate) mod reach;
pub(crate) mod recruit;
pub(crate) mod redo;
pub(crate) mod replicas;
pub(crate) mod report;
pub(crate) mod route;
pub(crate) mod saved;
pub(crate) mod shares;
pub(crate) mod shutdown;
pub(crate) mod snapshot;
pub(crate) mod survivor;
pub(crate) mod target;
pub(crate) mod tenure;
pub(crate) mod visit;
pub(crate) mod window;
