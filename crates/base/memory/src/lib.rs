//! Host memory that holds guest pages: a [`Frame`] is one page of it, and a [`Pool`] hands them out.
//! A [`LineCache`] holds single lines of other pages.

#![allow(unsafe_code)]

mod bank;
mod compressed;
mod compressed_cache;
mod far_frames;
mod frame;
mod frame_table;
mod heap;
mod line_cache;
mod line_index;
mod logs;
mod patterns;
mod pool;
mod region;
mod rows;
mod spare_blocks;
mod spill;
mod table;

pub use compressed::{Compressed, Compressor};
pub use compressed_cache::CompressedCache;
pub use far_frames::FarFrames;
pub use frame::{Frame, LineFrame, prefetch, prefetch_all};
pub use frame_table::{FrameTable, FrameTableShape, OutOfReach};
pub use heap::{return_free_pages, return_large_blocks};
pub use line_cache::{Geometry, LineCache, SetFull, tag};
pub use logs::{BACKLOG_REVIEW_INTERVAL, Log, LogFile};
pub use pool::{Pool, Usage};
pub use rows::Rows;
pub use spare_blocks::{SpareBlocks, keep_spare_blocks};
pub use spill::{SpillError, SpillFile};
pub use table::{huge_table, sparse_table};

/// The content of a line.
pub type LineBytes = [u8; spanvm_units::LINE_BYTES];
/// The same, eight bytes at a time.
pub type LineWords = [u64; spanvm_units::LINE_BYTES / 8];
/// The content of a page.
pub type PageBytes = [u8; spanvm_units::PAGE_BYTES];
