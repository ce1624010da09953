//! The machine around the vCPUs: devices, SBI calls, the device tree and kernel loading.
//!
//! A guest has one [`Board`], run by one node at a time. It is plain data with no thread, clock or
//! socket, so it can be saved between any two calls and carried on elsewhere. The guest is hostile:
//! whatever it does earns at worst an access fault or a device that needs a reset, and costs bounded
//! work and memory.

mod board;
pub mod boot;
mod config;
mod dma;
mod growth;
pub mod imsic;
pub mod layout;
mod moderation;
mod outside;
mod plic;
mod request;
mod rtc;
pub mod sbi;
mod terminal;
mod uart;
mod virtio;

pub use board::Board;
pub use config::{Config, DiskConfig};
pub use dma::{Dma, Miss, Progress};
pub use growth::RamSizes;
pub use outside::{
    ClientId, DiskError, DiskOp, DiskRequest, Flow, FsRequest, MAX_FRAME_BYTES, MAX_FS_PENDING_BYTES,
    MAX_FS_PENDING_REQUESTS, MAX_FS_REPLY_BYTES, MAX_FS_REQUEST_BYTES, MAX_PENDING_DISK_BYTES, Mark, Output,
    STREAM_BUFFER_BYTES, StreamId,
};
pub use plic::{LINE_CHANGES_PER_RECEIPT, MOST_UNHEARD_LINE_CHANGES};
pub use request::{AccessFault, Event, Halt, Request};
pub use terminal::CONSOLE_PATIENCE_TICKS;
