//! The board, driven as a guest and a node would drive it.

mod block;
mod boot;
mod console;
mod fs;
mod hostile;
mod memory;
mod net;
mod plic;
mod ports;
mod queues;
mod rig;
mod rtc;
mod sbi;
