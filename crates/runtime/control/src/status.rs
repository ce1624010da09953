//! What a node says of itself and of its guest.
//!
//! It is one node's belief. A node that was cut off or paused may describe a view that has ended, so whoever
//! asks several believes the newest view.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spanvm_board::ClientId;
use spanvm_disk::redo::Durability;
use spanvm_disk::{FlushNumber, Health, RunId};
use spanvm_membership::{Member, Replica, Shape, Suspension, View, hub_of};
use spanvm_profile::Readings;
use spanvm_units::{Epoch, NodeId, ViewId};

/// A node's account of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Description {
    /// Who it is.
    pub member: Member,
    /// What it is doing.
    pub activity: Activity,
    /// Those of its guest, or else those that its environment asks for.
    pub settings: crate::GuestSettings,
    /// The last guest that it was told is over.
    pub ended: Option<RunId>,
    /// Whether that guest's nodes had died.
    pub was_lost: bool,
    /// The latest guests that an earlier node in its folder was a member of to the last, each with its last view.
    pub past: Vec<(RunId, ViewId)>,
    /// The latest guests that an earlier node in its folder was told are over, although they were not lost.
    pub stopped: Vec<RunId>,
    /// Whether it has been told to stop.
    pub is_stopping: bool,
    /// Whether it has also tried all that could save its guest.
    pub is_resigned: bool,
    /// Whether its copy of the disks has lost files, and has not put them back.
    pub lacks_files: bool,
    /// What it has used.
    pub usage: Usage,
}

/// How long a node or a client that gets SIGTERM waits, to see whether the whole cluster is being shut down.
pub const SHUTDOWN_SKEW: Duration = Duration::from_secs(2);

/// What a node is doing.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "there is one for each answer")]
pub enum Activity {
    /// Waiting for a guest.
    Idle,
    /// Taking in a guest that has not started.
    Loading(RunId),
    /// Asking to become a member.
    Joining(RunId),
    /// Running its part of a guest.
    Member(GuestStatus),
}

/// What one node has used so far.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// Its dials, which are all at zero while it has no guest.
    pub readings: Readings,
    /// The peak resident size of the process.
    pub peak_resident_bytes: u64,
    /// The job's output that waits there, if it runs the devices.
    pub backlog: Option<Backlog>,
    /// The build id of its program.
    pub build: String,
}

/// A job's output that is ready for its client, and that the client has not taken.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Backlog {
    /// Whether a client is connected.
    pub has_client: bool,
    /// How much there is.
    pub bytes: u64,
    /// How much of that is on stdout and stderr. The rest is on the guest's disk too.
    pub printed_bytes: u64,
    /// How long a stream has been full with none of it taken. The job blocks when it writes to that stream.
    pub blocked: Duration,
    /// Whether the guest has asked about a shared file, and has no answer yet.
    pub awaits_files: bool,
}

/// A member's account of the guest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GuestStatus {
    /// Which guest.
    pub run: RunId,
    /// Its size.
    pub shape: Shape,
    /// What it is doing.
    pub state: GuestState,
    /// Whether it would survive the loss of any one node.
    pub protected: bool,
    /// How many nodes it could lose together now.
    pub survives: usize,
    /// The last commit.
    pub epoch: Epoch,
    /// The member that leads the log, if this one knows.
    pub leader: Option<NodeId>,
    /// The members.
    pub roster: Roster,
    /// The silent members, if it cannot go on without them.
    pub awaited: Vec<NodeId>,
    /// The member of a pair that the other has given up, until a new node has taken its place.
    pub abandoned: Option<NodeId>,
    /// The member that this one would give up on a warrant.
    pub outlivable: Option<NodeId>,
    /// How often it has lost a member and gone on.
    pub failovers: u32,
    /// What has happened to it, oldest first, in sentences for the user.
    pub history: Vec<String>,
    /// The last time that this member had to undo work.
    pub rollback: Option<Rollback>,
    /// What is wrong now, and what the operator can do.
    pub detail: Option<String>,
    /// How the disks are, as far as this member knows.
    pub disks: Health,
    /// The last change to them that has completed, if this node has the devices.
    pub confirmed: FlushNumber,
    /// How far a suspension has got.
    pub suspension: Suspension,
    /// The snapshots of this view and all before it must never be resumed.
    pub spent_through: Option<ViewId>,
    /// Whether its last snapshot could still be resumed.
    pub has_unspent_snapshot: bool,
    /// Whose the streams are, if this member runs the devices.
    pub client: Option<ClientId>,
    /// How its redo logs are, if it keeps any. In a session, what follows rests on no later mark.
    pub durability: Option<Durability>,
}

/// Work that was undone, and done again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rollback {
    /// The view that began with it.
    pub view: ViewId,
    /// The commit that the guest went back to.
    pub epoch: Epoch,
    /// How long the guest had run since then.
    pub work_lost: Duration,
}

/// What a guest is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum GuestState {
    /// Its nodes are being loaded, or have not all met yet.
    Booting,
    /// Its vCPUs run.
    Running,
    /// A failover is under way.
    Recovering,
    /// It waits for nodes to come back.
    Frozen,
    /// It has halted, or its nodes are gone.
    Stopped,
}

/// The part of a view that concerns people and clients.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// The view.
    pub view: ViewId,
    /// Whether the guest runs with protection, and so whether its members can change.
    pub protect: bool,
    /// The members, oldest first.
    pub assignments: Vec<Assignment>,
    /// The node that runs the devices.
    pub devices: NodeId,
    /// The nodes that keep the disks.
    pub replicas: Vec<Replica>,
    /// How often the guest has lost a member, up to this view.
    #[serde(default)]
    pub failovers: u32,
    /// Whether the next view may go on without two of the members.
    #[serde(default)]
    pub may_lose_two: bool,
}

/// One member of a [`Roster`], and what it is given to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// The member.
    pub member: Member,
    /// How many vCPUs it runs.
    pub vcpus: usize,
    /// Whether it is home to no slab, so that all of its memory is a cache.
    pub is_hub: bool,
}

impl Description {
    /// The node's account of a guest, if it is a member of that one.
    pub fn guest(&self, run: RunId) -> Option<&GuestStatus> {
        match &self.activity {
            Activity::Member(status) if status.run == run => Some(status),
            _ => None,
        }
    }
}

impl GuestStatus {
    /// Whether the guest cannot run until a node comes, or comes back.
    pub fn awaits_a_node(&self) -> bool {
        self.state == GuestState::Frozen || self.abandoned.is_some()
    }

    /// What to tell the operator, if the disk of the member whose account this is holds the guest up.
    pub fn disk_stall(&self, member: NodeId) -> Option<String> {
        matches!(self.disks, Health::Stalled(_)).then(|| {
            format!(
                "The disk of node {member} does not answer, and the guest's writes wait for it. Its replica is \
                 given up as soon as two others are whole."
            )
        })
    }
}

impl Activity {
    /// The guest that the node is busy with.
    pub fn run(&self) -> Option<RunId> {
        match self {
            Self::Idle => None,
            Self::Loading(run) | Self::Joining(run) | Self::Member(GuestStatus { run, .. }) => Some(*run),
        }
    }
}

impl Roster {
    /// The fewest members that no next view can do without.
    pub fn vital_members(&self) -> usize {
        2 + usize::from(self.may_lose_two)
    }

    /// The members, oldest first.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.assignments.iter().map(|assignment| &assignment.member)
    }

    /// The member with an identity.
    pub fn member(&self, node: NodeId) -> Option<&Member> {
        self.members().find(|member| member.id == node)
    }
}

impl From<&View> for Roster {
    fn from(view: &View) -> Self {
        let mut hosts = view.hosts.clone();
        hosts.sort_unstable();
        let vcpus =
            |node| hosts.partition_point(|&host| host <= node) - hosts.partition_point(|&host| host < node);
        let hub = hub_of(view);
        let assignment =
            |&member: &Member| Assignment { member, vcpus: vcpus(member.id), is_hub: hub == Some(member.id) };
        Self {
            view: view.id,
            protect: view.shape.protect,
            may_lose_two: view.shape.tolerance.losses() > 1
                && view.members.len() >= spanvm_units::MIN_MEMBERS_FOR_TWO_LOSSES,
            assignments: view.members.iter().map(assignment).collect(),
            devices: view.devices,
            replicas: view.replicas.clone(),
            failovers: view.resume.as_ref().map_or(0, |resume| resume.failovers),
        }
    }
}

impl fmt::Display for Rollback {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (view, epoch, seconds) = (self.view, self.epoch, self.work_lost.as_secs_f64());
        write!(
            f,
            "view {view}: rolled back to epoch {epoch}; {seconds:.2} s of work that nobody had seen is redone"
        )
    }
}

impl fmt::Display for GuestState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Booting => "booting",
            Self::Running => "running",
            Self::Recovering => "recovering",
            Self::Frozen => "frozen",
            Self::Stopped => "stopped",
        })
    }
}
