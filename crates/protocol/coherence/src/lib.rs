//! Coherence of guest memory, as two state machines that never see a page's bytes.
//!
//! The [`Directory`] is the home's side, and [`PageCache`] is the side of a node that uses pages. A home is
//! a holder like any other, and talks to itself. Between them go four messages:
//!
//! ```text
//! holder -> home   request(page, access)      home -> holder   grant(page, access), with the bytes if needed
//! holder -> home   release(page, keep),       home -> holder   recall(page, keep)
//!                  with the bytes if written
//! ```
//!
//! At the end of an epoch a holder may also *write back* a copy and keep it, which the directory does not see.
//!
//! A page may instead be served by the line, which two more state machines see to: [`LineDirectory`] and [`LineHolder`].
//! [`Leases`] let a node clear blank memory without holding it.
//!
//! All rely on one thing: messages about a page between two nodes arrive in the order in which they were made.

mod directory;
mod eviction;
mod leases;
mod lines;
mod page_cache;
mod page_map;

pub use directory::{BY_CHUNKS, Directory, HomeAction};
pub use leases::{Extent, LeaseAction, LeaseMessage, LeaseUse, Leases};
pub use lines::{
    BY_LINES, HolderId, LineAction, LineDirectory, LineHolder, LineHolderAction, LineRequest, Need, Ways,
};
pub use page_cache::{Fate, HolderAction, PageCache, Place, Reason, TlbId, TlbSet, Waiter};
pub use page_map::PageMap;

/// A message that a correct peer cannot have sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    /// A node gave up more than the directory says it has.
    #[error("a release of page {0}, which the sender does not hold")]
    NotHeld(spanvm_units::PageNumber),
    /// A node asked for what it has, or has asked for already.
    #[error("a request for page {0}, which the sender has or is waiting for")]
    Needless(spanvm_units::PageNumber),
    /// A home granted what was not asked for.
    #[error("a grant of page {0}, which was not requested")]
    NotRequested(spanvm_units::PageNumber),
}
