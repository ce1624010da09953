//! What lets the guest outlive any one node, as state machines.
//!
//! [`Epochs`] is a node's progress through cut, stage and commit, and [`Pace`] says how much an epoch may
//! hold. A [`HomeStore`] keeps one shard of the node's lasting memory: its home pages, their undo, and the
//! parity that it holds for others. [`Checkpoints`] keeps the rest of the guest: vCPUs and devices. The [`redo`] log
//! keeps all of that on disk.

mod changes;
mod checkpoints;
mod code;
mod column;
mod delta;
mod epochs;
mod excerpt;
mod home_store;
mod logged_column;
mod pace;
mod parity;
mod piece;
pub mod redo;
mod repair;
mod room;
mod scratch;
mod shelf;
mod sinks;
mod store;
mod tape;
mod undo;
mod word_log;

pub use changes::Changes;
pub use checkpoints::Checkpoints;
pub use column::Shard;
pub use delta::Delta;
pub use epochs::{Epochs, Step};
pub use excerpt::{Excerpt, Holding};
pub use home_store::{Action, HomeStore, Message, StagedShard};
pub use pace::{Awaited, Pace};
pub use piece::Piece;
pub use repair::{Answer, Purpose, Read, ReadWindow, RepairProgress};

/// A message that a correct peer cannot have sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    /// A delta's masks and bytes disagree.
    #[error("a malformed delta")]
    MalformedDelta,
    /// A piece of a checkpoint or a snapshot does not start where the last one ended.
    #[error("a piece of a checkpoint is out of place")]
    MisplacedPiece,
    /// A delta for a parity that is elsewhere.
    #[error("a delta for page {0}, whose parity is not here")]
    NotTheHolder(spanvm_units::PageNumber),
    /// A read of a page that is elsewhere, or for a parity that does not cover it.
    #[error("a read of page {0}, which this node does not owe")]
    NotTheHome(spanvm_units::PageNumber),
    /// A marker when none is awaited.
    #[error("a marker on the {0:?} lane, where none is due")]
    UnexpectedMarker(spanvm_units::Lane),
    /// A peer cannot be further ahead than one cut.
    #[error("a message from epoch {0}, which cannot be open")]
    ImpossibleEpoch(spanvm_units::Epoch),
}
