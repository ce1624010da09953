//! Running ahead of a vCPU that waits, to learn which pages it will miss next, and deciding when that pays.

mod lately;
mod scout;
mod worth;

pub(crate) use self::lately::Lately;
pub(crate) use self::scout::{Scout, Sight, Terrain};
pub(crate) use self::worth::Worth;
