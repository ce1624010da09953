//! The state folder, and the files that show whether it is a copy.

pub(crate) mod background;
pub(crate) mod copied;
pub(crate) mod events;
pub(crate) mod generation;
pub(crate) mod links;
pub(crate) mod shown;
pub(crate) mod state;
pub(crate) mod steps;
pub(crate) mod stop_request;
pub(crate) mod witness;
