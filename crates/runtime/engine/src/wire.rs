//! The messages between engines.
//!
//! Each message about the guest carries a stamp: its sender's view, epoch and guest time. The receiver must
//! have reached all three before it looks at the message.

use std::cell::RefCell;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use spanvm_board::sbi::{Fence, HartSet};
use spanvm_chunks::{Answer, Ask, Ticket};
use spanvm_cpu::{Delegation, Progress};
use spanvm_memory::{Compressed, Compressor, Frame, LineWords, PageBytes, Pool};
use spanvm_policy::{Arrangement, Hint, Report};
use spanvm_units::{Access, Epoch, GuestTime, Lane, NodeId, PAGE_BYTES, PageNumber, VcpuId, ViewId};
use spanvm_vcpu::{Part, VcpuMessage};

use crate::vcpus::LoanStep;

/// A checkpoint can be larger than any frame, so it travels in pieces of this size.
pub(crate) const PIECE_BYTES: usize = 32 << 10;
/// What a thread keeps of the memory in which it has encoded a long message.
const KEPT_BUFFER_BYTES: usize = 1 << 20;

/// Why a message was not taken. Unless a stranger sent it, its epoch is undone.
#[derive(Debug, thiserror::Error)]
pub enum Refused {
    /// It is not a message.
    #[error("a malformed message: {0}")]
    Malformed(#[from] postcard::Error),
    /// It is for the disks, which cannot read it.
    #[error("{0}")]
    ForDisks(String),
    /// It does not come from a member, and so is no part of any epoch.
    #[error("a message from a node that is not a member")]
    Stranger,
    /// With it, an epoch would not save each vCPU and the devices exactly once.
    #[error("the end of an epoch that does not save {0:?} exactly once")]
    NotSavedOnce(Part),
    /// It is about something that is not here.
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
    Redo(spanvm_protection::redo::News),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub view: ViewId,
    pub epoch: Epoch,
    pub time: GuestTime,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message<'a> {
    Coherence(PageNumber, #[serde(borrow)] Coherence<'a>),
    Store(PageNumber, spanvm_protection::Message),
    /// For a home: the sender has little room left for writing its dormant copies, or its drafts.
    CreditWanted,
    /// The answer, in pages. It may wait for the next epoch.
    Credit(u16),
    /// About the extent that starts at this page.
    Lease(PageNumber, spanvm_coherence::LeaseMessage),
    /// What the sender has written under a sole lease, from this page on.
    Draft(PageNumber, #[serde(borrow)] Draft<'a>),
    Vcpu(VcpuMessage),
    /// About this vCPU's delegation to a page.
    Delegation(VcpuId, PageNumber, Step),
    /// This vCPU fences those of the harts that the receiver runs.
    Fence(VcpuId, HartSet, Fence),
    /// The sender's vCPUs have all done this vCPU's fence.
    Fenced(VcpuId),
    /// The sender has nothing more on this lane for the epoch that is being staged.
    Marker(Lane),
    /// The marker of the urgent lane, with what the sender's vCPUs did in the epoch.
    Report(Box<Report>),
    /// For a lane's aggregator: the sender has sent its markers, to these peers.
    Marked(Lane, Vec<NodeId>, Option<Box<Report>>),
    /// From the aggregator: how many peers have marked the receiver, and the sum of all tallies.
    MarkersDue(Lane, u32, Option<Box<Report>>),
    /// Without protection there is no log, so the node with the devices hears that the sender has staged.
    Staged,
    /// And says when all have.
    Committed(Epoch),
    /// For the receiver to run, since the vCPUs moved at the last cut.
    Arrival(VcpuId, #[serde(with = "serde_bytes")] &'a [u8]),
    /// For the sender's backup to keep: the piece that starts at this offset.
    Checkpoint(Part, usize, #[serde(with = "serde_bytes")] &'a [u8]),
    /// The same for a piece that is this range of the part's last checkpoint.
    Repeat(Part, usize, Range<usize>),
    /// For the receiver to run, at the start of a view: the next piece, and whether it is the last.
    Restore(Part, #[serde(with = "serde_bytes")] &'a [u8], bool),
    Hint(Hint),
    /// Advice from a home: only one of the receiver's vCPUs has lately used these far pages.
    OwnPages(Vec<PageNumber>),
    /// A batch of a vCPU's requests, releases and write-backs of lines.
    LinesForHome(VcpuId, #[serde(with = "serde_bytes")] &'a [u8]),
    /// A batch of grants and recalls of lines.
    LinesForHolder(VcpuId, #[serde(with = "serde_bytes")] &'a [u8]),
    /// From a vCPU's chunks.
    ForFarHome(VcpuId, Ticket, Ask),
    FromFarHome(VcpuId, Ticket, Answer),
    /// Between the kernel's node and the borrower of this vCPU's hart.
    Loan(VcpuId, LoanStep),
    /// From the node with the devices: where the vCPUs run after the next cut.
    Move(Arrangement),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Coherence<'a> {
    Request(Request),
    Grant(Access, #[serde(borrow)] Content<'a>),
    Recall(Option<Access>),
    Release(Option<Access>, #[serde(borrow)] Content<'a>),
    /// The page as the epoch before this message's left it. The sender goes on writing it, unless it is dormant.
    WriteBack {
        #[serde(borrow)]
        content: Content<'a>,
        is_dormant: bool,
    },
    /// The sender's request to write has this claim now, if it still waits for room.
    Raise(Claim),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Request {
    pub access: Access,
    pub claim: Claim,
}

/// How full an epoch may be, and still grant a write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Claim {
    #[default]
    Ordinary,
    /// The page is one of the few that its writer may have in any epoch, out of the home's reserve.
    Share,
    /// Others wait for the writer, so it may use the room that is kept back from ordinary ones, and then the reserve.
    Boosted,
    /// The page completes a store across two, and the cut would take the other away. It needs no room.
    Overdraft,
}

/// The bytes that go with a page.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Content<'a> {
    /// The receiver has them.
    Unchanged,
    Zero,
    Compressed(#[serde(with = "compressed_bytes", borrow)] Compressed<'a>),
}

/// The new content of some pages in a row.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Draft<'a> {
    /// Every line of each is this one.
    Run { pages: u16, line: LineWords },
    /// One page, for which the sender may have spent credit.
    Page {
        #[serde(borrow)]
        content: Content<'a>,
        is_paid: bool,
    },
}

/// A step of a delegation.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Step {
    Run(Box<Delegation>),
    /// The same, on the urgent lane.
    RunBoosted(Box<Delegation>),
    /// An interrupt or a fence has come for the vCPU.
    Recall,
    Return(Box<Outcome>),
}

/// What came of a delegation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Outcome {
    pub progress: Progress,
    pub has_waited: bool,
}

impl Coherence<'_> {
    pub fn is_for_home(&self) -> bool {
        matches!(self, Self::Request(..) | Self::Raise(_) | Self::Release(..) | Self::WriteBack { .. })
    }
}

impl Message<'_> {
    pub fn returning(vcpu: VcpuId, page: PageNumber, outcome: Outcome) -> Self {
        Self::Delegation(vcpu, page, Step::Return(Box::new(outcome)))
    }

    /// Whether its lane must be marked at the end of the epoch.
    pub fn needs_marker(&self) -> bool {
        !matches!(self, Self::Marker(_) | Self::Marked(..) | Self::MarkersDue(..))
    }

    pub fn lane(&self) -> Lane {
        match self {
            Self::Vcpu(_) | Self::Fence(..) | Self::Fenced(_) | Self::Loan(..) => Lane::Urgent,
            Self::Report(_) | Self::Staged | Self::Committed(_) => Lane::Urgent,
            Self::Marked(..) | Self::MarkersDue(..) => Lane::Urgent,
            Self::Delegation(_, _, Step::Return(_) | Step::Recall | Step::RunBoosted(_)) => Lane::Urgent,
            Self::Coherence(..) | Self::Lease(..) | Self::Draft(..) | Self::Delegation(..) => Lane::Pages,
            Self::Checkpoint(..) | Self::Arrival(..) | Self::Restore(..) | Self::Move(_) => Lane::Bulk,
            Self::Repeat(..) | Self::Hint(Hint::WorkingSet(_)) => Lane::Bulk,
            Self::Hint(_) => Lane::Urgent,
            Self::LinesForHome(..) | Self::LinesForHolder(..) => Lane::Pages,
            Self::ForFarHome(..) | Self::FromFarHome(..) | Self::OwnPages(_) => Lane::Pages,
            Self::CreditWanted | Self::Credit(_) => Lane::Pages,
            Self::Store(_, message) => message.lane(),
            Self::Marker(lane) => *lane,
        }
    }
}

impl Draft<'_> {
    pub fn pages(self) -> u16 {
        if let Self::Run { pages, .. } = self { pages } else { 1 }
    }
}

impl<'a> Content<'a> {
    /// Of a frame that nothing is writing. A missing one is zero.
    pub fn of(frame: Option<Frame>, compressor: &'a mut Compressor) -> Self {
        frame
            .map(|frame| compressor.compress(frame))
            .filter(|compressed| !compressed.is_blank())
            .map_or(Self::Zero, Self::Compressed)
    }

    /// The bytes, unless the receiver has them.
    pub fn bytes(self) -> Option<PageBytes> {
        match self {
            Self::Unchanged => None,
            Self::Zero => Some([0; PAGE_BYTES]),
            Self::Compressed(compressed) => Some(compressed.to_page()),
        }
    }

    /// Puts the bytes, if there are any, in a new frame.
    pub fn store(self, pool: &Pool) -> Option<Frame> {
        match self {
            Self::Unchanged => None,
            Self::Zero => Some(pool.allocate_zeroed()),
            Self::Compressed(compressed) => {
                Some(pool.allocate()).inspect(|&frame| compressed.decompress(frame))
            }
        }
    }
}

mod compressed_bytes {
    use serde::de::Error;
    use serde::{Deserializer, Serializer};
    use spanvm_memory::Compressed;

    pub fn serialize<S: Serializer>(compressed: &Compressed, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(compressed.bytes())
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Compressed<'a>, D::Error> {
        Compressed::parse(serde_bytes::deserialize(from)?)
            .ok_or_else(|| D::Error::custom("not a compressed page"))
    }
}

impl<'a> Envelope<'a> {
    pub fn decode(bytes: &'a [u8]) -> Result<Self, Refused> {
        Ok(postcard::from_bytes(bytes)?)
    }

    pub fn encode(&self, with_bytes: impl FnOnce(&[u8])) {
        thread_local!(static BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });
        BUFFER.with_borrow_mut(|buffer| {
            with_bytes(postcard::to_io(self, &mut *buffer).expect("a message can be encoded"));
            buffer.clear();
            buffer.shrink_to(KEPT_BUFFER_BYTES);
        });
    }
}

/// Wraps a message from one node's disks to another's, to be sent on the bulk lane.
pub fn for_disks(message: &[u8], send: impl FnOnce(&[u8])) {
    Envelope::Disks(message).encode(send);
}
