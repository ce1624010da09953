//! Chunks that commit by value.
//!
//! A page that threads share at random is *far*: it stays at its home. A vCPU runs a *chunk* of instructions on lines
//! that it has only peeked at, and then asks their homes to commit what it did.
//!
//! ```text
//! vCPU -> home   peek(lines)          home -> vCPU   their bytes, which promise nothing
//! vCPU -> home   prepare(proposal)    home -> vCPU   yes, stale or busy; after busy, ready
//! vCPU -> home   decide(commit or abort)
//! ```
//!
//! A home that says yes *holds* the proposal's words until the decision. So at the last yes, every word that the chunk
//! read has the value that it saw, and nobody else can use one that it writes. The chunk is atomic at that instant,
//! which TSO allows. A request never waits at a home, so there is no deadlock.
//!
//! A commit belongs to the epoch in which it was decided. A new view drops every hold.

mod coordinator;
mod holds;
mod home;
mod plain;
mod proposal;
mod wire;

pub use coordinator::{Asks, Coordinator, Proposals, Verdict};
pub use home::{FarPage, FarPages, Home, Request, Ticket, Vote};
pub use proposal::{Change, Counter, Proposal, Slack};
pub use wire::{Answer, Ask, Lines};

/// The content of a line.
pub type LineWords = [u32; spanvm_units::LINE_WORDS];
