//! The messages between engines.
//!
//! Each message about the guest carries a stamp: its sender's view, epoch and guest time. The receiver must
//! have reached all three before it looks at the message.

use std::cell::RefCell;

use serde::{Deserialize, Serialize};
use spanvm_board::sbi::{Fence, HartSet};
use spanvm_interrupts::{Letter, Part};
use spanvm_units::{Access, Block, Epoch, GuestTime, Lane, PAGE_BYTES, PageNumber, VcpuId, ViewId};

static ZEROS: [u8; PAGE_BYTES] = [0; PAGE_BYTES];

/// Why a message was not taken. The guest is none the worse for it.
#[derive(Debug, thiserror::Error)]
pub enum Refused {
    /// It is not a message.
    #[error("a malformed message: {0}")]
    Malformed(#[from] postcard::Error),
    /// It does not come from a member, or is about something that is not here.
    #[error("a message that has no place on this node: {0}")]
    Misplaced(&'static str),
    /// It breaks the rules of coherence.
    #[error(transparent)]
    Coherence(#[from] spanvm_coherence::Violation),
    /// It breaks the rules of protection.
    #[error(transparent)]
    Protection(#[from] spanvm_protection::Violation),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Envelope<'a> {
    Guest(Stamp, #[serde(borrow)] Message<'a>),
    Membership(spanvm_membership::Message),
    Disks(#[serde(with = "serde_bytes")] &'a [u8]),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub view: ViewId,
    pub epoch: Epoch,
    pub time: GuestTime,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message<'a> {
    Coherence(Block, #[serde(borrow)] Coherence<'a>),
    Vault(PageNumber, spanvm_protection::Message),
    Letter(Letter),
    /// This vCPU fences those of the harts that the receiver runs.
    Fence(VcpuId, HartSet, Fence),
    /// The sender's vCPUs have all done this vCPU's fence.
    Fenced(VcpuId),
    /// The sender has nothing more on this lane for the epoch that is being staged.
    Marker {
        lane: Lane,
        /// Whether the sender would have the vCPUs gathered, or sent back if they are.
        wish: bool,
    },
    /// For the receiver to run, since the vCPUs moved at the last cut.
    Arrival(VcpuId, #[serde(with = "serde_bytes")] &'a [u8]),
    /// For the sender's second to keep.
    Checkpoint(Part, #[serde(with = "serde_bytes")] &'a [u8]),
    /// For the receiver to run, at the start of a view.
    Restore(Part, #[serde(with = "serde_bytes")] &'a [u8]),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Coherence<'a> {
    Request(Request),
    Grant(Access, #[serde(borrow)] Content<'a>),
    /// The request was for a line of a whole page, or for the whole of a split one.
    Refusal,
    /// Checking accesses to the page has cost a vCPU about as much as a miss.
    Complaint,
    Recall(Option<Access>),
    Release(Option<Access>, #[serde(borrow)] Content<'a>),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Request {
    pub access: Access,
    /// Whether to grant a write even if the epoch has no room left.
    pub overdraft: bool,
    /// Whether only the whole page will do.
    pub insists: bool,
}

/// The bytes that go with a page.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Content<'a> {
    /// The receiver has them.
    Unchanged,
    Zero,
    Bytes(#[serde(with = "serde_bytes", borrow)] &'a [u8]),
}

impl Message<'_> {
    pub fn lane(&self) -> Lane {
        match self {
            Self::Letter(_) | Self::Fence(..) | Self::Fenced(_) => Lane::Urgent,
            Self::Coherence(..) => Lane::Pages,
            Self::Checkpoint(..) | Self::Arrival(..) | Self::Restore(..) => Lane::Bulk,
            Self::Vault(_, message) => message.lane(),
            Self::Marker { lane, .. } => *lane,
        }
    }
}

impl<'a> Content<'a> {
    pub fn of(bytes: &'a [u8]) -> Self {
        if *bytes == ZEROS[..bytes.len()] { Self::Zero } else { Self::Bytes(bytes) }
    }

    /// The block's bytes, unless the receiver has them.
    pub fn bytes(self, block: Block) -> Result<Option<&'a [u8]>, Refused> {
        match self {
            Self::Unchanged => Ok(None),
            Self::Zero => Ok(Some(&ZEROS[block.bytes()])),
            Self::Bytes(bytes) if bytes.len() == block.bytes().len() => Ok(Some(bytes)),
            Self::Bytes(_) => Err(Refused::Misplaced("content of the wrong size")),
        }
    }
}

impl<'a> Envelope<'a> {
    pub fn decode(bytes: &'a [u8]) -> Result<Self, Refused> {
        Ok(postcard::from_bytes(bytes)?)
    }

    pub fn encode(&self, with_bytes: impl FnOnce(&[u8])) {
        thread_local!(static BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });
        BUFFER.with_borrow_mut(|buffer| {
            buffer.clear();
            with_bytes(postcard::to_io(self, buffer).expect("a message can be encoded"));
        });
    }
}

/// Wraps a message from one node's disks to another's, to be sent on the bulk lane.
pub fn for_disks(message: &[u8], send: impl FnOnce(&[u8])) {
    Envelope::Disks(message).encode(send);
}
