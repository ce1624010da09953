//! Requests and their replies.
//!
//! Every request about a guest names its run, so that a client left over from one guest cannot touch the next.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spanvm_board::{ClientId, Config};
use spanvm_disk::redo::Origin;
use spanvm_disk::{CopyPart, Extent, Holdings, Piece, RedoReport, RunId, Seal, ShareReport};
use spanvm_membership::View;
use spanvm_profile::Profile;
use spanvm_units::{NodeId, ViewId};

use crate::{Description, GuestSettings, Offsets};

/// A longer profile is taken in pieces, so a node soon stops working for a client that has gone.
pub const LONGEST_PROFILE: Duration = Duration::from_secs(5);

/// A node that is reserved is idle again when its client has said nothing for so long.
pub const LEASE: Duration = Duration::from_secs(30);

/// How a node refuses a guest while it has another.
pub const BUSY: &str = "it is busy with another guest";

/// What a client asks of a node. Unless it says otherwise, the reply is [`Reply::Done`] or [`Reply::Refused`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Request {
    /// Who are you, and what are you doing? The reply is [`Reply::Description`].
    Describe,
    /// Reserves an idle node for a guest. If the connection ends before `Start`, or the [`LEASE`] does, the node is idle again.
    Load(Box<Plan>),
    /// A part of a disk, for a replica that is loading. It has no reply: `Prepare` tells of any failure.
    DiskExtent { disk: usize, extent: Extent },
    /// Bytes of the boot image, for their home. It has no reply either.
    Segment {
        address: u64,
        #[serde(with = "serde_bytes")]
        bytes: Vec<u8>,
    },
    /// Everything has been sent. Once this is done, `Start` will not be refused.
    Prepare,
    /// Switches the guest on.
    Start(GuestSettings),
    /// Opens the guest's only session, on the node that runs the devices in `view`. Output goes on from `wanted`.
    /// A client `claims` the streams until its first [`Progress`](crate::Downstream::Progress), and never again.
    Attach { run: RunId, view: ViewId, wanted: Offsets, client: ClientId, claims: bool },
    /// Opens a session that carries only the frames of the station `mac`, and heartbeats. There may be any number.
    /// Unless the visitor `notes_marks` in a state folder, its frames wait until the redo logs have noted them.
    Visit { run: RunId, view: ViewId, mac: [u8; 6], notes_marks: bool },
    /// Begins to take a member out.
    Drain { run: RunId, node: NodeId },
    /// Says that these silent members are gone for good.
    Evict { run: RunId, nodes: Vec<NodeId> },
    /// The guest is over. The node leaves it, if it is in it, and never joins it. It tells watchers whether it `is_lost`.
    Stop { run: RunId, is_lost: bool },
    /// What does your folder hold of a run's disks? The reply is [`Reply::Holdings`].
    Holdings(RunId),
    /// The replies are the [`Reply::Piece`]s of a range of one disk in a sealed copy, and then `Done`.
    ReadCopy { seal: Seal, serial: String, range: Range<u64> },
    /// Frees the room that an ended run's disks take.
    Discard(RunId),
    /// Watch your vCPUs for this long, up to [`LONGEST_PROFILE`]. The reply is [`Reply::Profile`].
    Profile { run: RunId, duration: Duration },
    /// Asks once for the guest to be suspended. It is void if `view` has ended.
    Suspend { run: RunId, view: ViewId },
    /// What does your folder hold of a run's snapshots? The reply is [`Reply::Share`].
    Share(RunId),
    /// Reserves an idle node, which reads its share of a held view. Any number of [`Reply::Working`] come first.
    LoadShare { run: RunId, view: ViewId },
    /// Goes on from that view, in which the nodes that have read a share have taken their writers' places.
    Resume { held: Arc<View>, lost: Option<NodeId>, settings: GuestSettings },
    /// The guest lives in its `snapshot`, and no view is on record beyond `last_view`. The node leaves it, if it is in it, and may take
    /// part in it again. It refuses if it knows better, since the guest may have gone on after the caller looked.
    Leave { run: RunId, snapshot: ViewId, last_view: ViewId },
    /// Renews the [`LEASE`] on a node that this connection has reserved, as any request does. It has no reply.
    Renew,
    /// How much free space has your folder? The reply is [`Reply::Room`].
    Room,
    /// If your copy has lost files that you cannot put back, the replies are its [`Reply::CopyPart`]s. Then comes `Done`.
    RemovedCopy(RunId),
    /// Call this member of your view. Once that is done, the rest of this connection goes to it.
    Relay { run: RunId, to: NodeId },
    /// Lets one member of a pair give up the other.
    GoOnAlone { run: RunId, warrant: spanvm_membership::Warrant },
    /// Which runs does your folder hold something of? The reply is [`Reply::Stored`].
    Stored,
    /// What does your folder hold of a run's redo log? The reply is [`Reply::Log`], after any number of [`Reply::Working`].
    /// If the answer `is_final`, a node that has a part in the guest refuses, since its log may grow.
    Log { run: RunId, is_final: bool },
    /// As `LoadShare`, from the redo log.
    Replay(Box<Replay>),
    /// Frees the room of an ended run's redo log, and keeps its disks.
    DiscardLog(RunId),
    /// Asks the node with the devices once for the guest to have so much RAM. The reply is [`Reply::Offered`].
    Grow { run: RunId, ram_bytes: u64 },
}

/// What a node answers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// The request was carried out.
    Done,
    /// It was not, for a reason that the user can read.
    Refused(String),
    /// See [`Request::Describe`].
    Description(Box<Description>),
    /// See [`Request::Holdings`].
    Holdings(Holdings),
    /// See [`Request::ReadCopy`].
    Piece(Piece),
    /// See [`Request::Profile`].
    Profile(Box<Profile>),
    /// See [`Request::Share`].
    Share(ShareReport),
    /// The real reply is still to come.
    Working,
    /// A refusal of [`Request::LoadShare`] for which the share itself is to blame, so that asking again would not help.
    Damaged(String),
    /// See [`Request::Room`]. Not every file system says.
    Room(Option<u64>),
    /// See [`Request::RemovedCopy`].
    CopyPart(CopyPart),
    /// See [`Request::Stored`].
    Stored(Vec<spanvm_disk::Stored>),
    /// See [`Request::Log`].
    Log(Box<RedoReport>),
    /// How much the guest has been offered beyond the RAM that it booted with, unless the request must be made again.
    Offered(Option<u64>),
}

/// One node's part in a recovery from redo logs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Replay {
    /// The guest.
    pub run: RunId,
    /// The view that stands for a suspension at the commit.
    pub held: Arc<View>,
    /// What to replay.
    pub origin: Origin,
    /// The copy of the disks to go on with, if that view counts on one here.
    pub copy: Option<Seal>,
}

/// A guest that is about to boot, less the contents of its memory and its disks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    /// Its identity.
    pub run: RunId,
    /// The client's note of where it began, for every copy of its disks to keep.
    pub origin: String,
    /// The first view.
    pub view: Arc<View>,
    /// Its devices.
    pub board: Config,
    /// The room that a replica of its disks will take once the job's inputs are on them.
    pub replica_bytes: u64,
    /// Where vCPU 0 starts.
    pub entry: u64,
    /// The address of the device tree.
    pub device_tree: u64,
}
