//! Host memory that holds guest pages: a [`Frame`] is one page of it, and a [`Pool`] hands them out.

#![allow(unsafe_code)]

#[cfg(feature = "cache-model")]
mod cache_model;
mod frame;
mod pool;
mod region;
mod table;

pub use frame::Frame;
pub use pool::{Pool, Usage};
pub use table::huge_table;

/// The content of a page.
pub type PageBytes = [u8; spanvm_units::PAGE_BYTES];
