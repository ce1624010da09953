//! Host memory that holds guest pages: a [`Frame`] is one page of it, and a [`Pool`] hands them out.

#![allow(unsafe_code)]

mod attic;
mod bank;
mod frame;
mod heap;
mod packed;
mod pool;
mod region;
mod rows;
mod table;

pub use attic::Attic;
pub use frame::Frame;
pub use heap::{return_free_pages, return_large_blocks};
pub use packed::{Packed, Packer};
pub use pool::{Pool, Usage};
pub use rows::Rows;
pub use table::{huge_table, sparse_table};

/// The content of a page.
pub type PageBytes = [u8; spanvm_units::PAGE_BYTES];
