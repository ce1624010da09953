//! Everything that passes between the parts of a guest, other than memory.
//!
//! A [`Vcpu`] turns what its hart asks for into [`VcpuMessage`]s, and takes the messages of others. A message is
//! delivered exactly once, and in order per sender and recipient, wherever the two run: the urgent lane
//! loses and reorders nothing, and a message that is on its way at a cut is saved with its recipient.
//!
//! [`Fences`] counts the acknowledgments of remote fences, which are not saved: a rollback empties every TLB.
//! [`Fenced`] carries a vCPU's fences to whichever TLB it borrows.

mod fences;
mod message;
mod room;
mod shared_tlb;
mod vcpu;

pub use fences::Fences;
pub use message::{Part, Payload, VcpuMessage};
pub use room::most_queued_runs;
pub use shared_tlb::{FenceClock, Fenced, Forgotten, Serial, TlbLedger};
pub use vcpu::{Action, Vcpu};
