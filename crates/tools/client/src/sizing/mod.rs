//! What a guest needs, and whether it fits.

mod cache;
pub(crate) mod containers;
pub(crate) mod growth;
pub(crate) mod machine;
pub(crate) mod plan;
pub(crate) mod protection;
pub(crate) mod root_disk;
pub(crate) mod storage;
