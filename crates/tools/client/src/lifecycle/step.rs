//! What the machine has done for it, and what it hears back.
//!
//! Every step can be taken twice. Its answer is [`Event::Done`] or an error, unless it says otherwise.

use std::net::SocketAddr;
use std::path::PathBuf;

use spanvm_board::StreamId;
use spanvm_disk::Unchecked;
use spanvm_job::{Shortfall, Verdict};
use spanvm_units::{NodeId, ViewId};

use crate::Error;
use crate::record::entry::Entry;
use crate::record::run::{Digest, Run, Stage, StopRequest};

/// One effect, or one question.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Step {
    Ask(Question),
    Attend(Duty),
    Say(String),
    Log(Entry),

    /// Keeps other commands from the record, for as long as this one lasts.
    Lock,
    /// Gives the [`Event::Record`] that is in the folder.
    Read,
    /// Makes the record that comes with this step the folder's first, durably.
    Create,
    /// Replaces the folder's record by the one that comes with this step, durably.
    Save,
    /// Has `spanvm list` show the run.
    Register,
    Unregister,
    /// Moves a run that the user may still want to a folder of its own, and says where.
    SetAside,
    /// Removes a run from a folder that is to take the next.
    Clear,
    RemoveFolder,
    /// Lets the next run remove a detached job's logs.
    ReleaseLogs,
    /// Gives the [`Event::Text`] that says how to fetch and free a kept root disk.
    Advise,
    /// Gives the newest [`Event::View`] that a client has seen.
    ReadView,
    StartBackgroundClient,
    PrintFolder,

    /// Makes a new run's files and its job.
    SetUp,
    /// Starts a new run's local nodes, if it has any.
    StartNodes,
    /// Keeps other runs from the `--disk` file.
    ClaimDisk,
    OpenJob,
    /// Puts the streams in doubt if the folder is a copy, so that no output is repeated or skipped in silence.
    DoubtCopiedStreams,
    /// Fails if the job cannot go on with this stdin.
    CheckStdin,
    /// Opens the streams and, unless this client is there to stop the guest, its stdin and its forwarded ports.
    OpenStreams {
        is_stop: bool,
    },
    /// Has the job told of shared files that cannot be read.
    PassReadErrors,

    /// Fails if this is a local run's folder, and the guest has gone on in another.
    RefuseCopy,
    /// Fails if too few nodes answer for an orderly stop.
    CheckReach,
    /// Asks the nodes whose folders are elsewhere, and gives the [`Event::Roll`].
    CallRoll,
    /// Saves the disks from those whose folders have been removed.
    Rescue,
    /// Notes the newest view that they know.
    NoteView,
    /// Tells them that the guest is over. Answers whether enough have left it.
    Dismiss {
        names_the_silent: bool,
    },
    KillLocalNodes,

    /// Gives the [`Event::View`] in which a guest that still has its nodes has halted, if that is proven.
    FindHaltedView,
    /// Replaces the `--disk` file by the newest replica, and gives [`Event::Written`].
    WriteBack(Unchecked),
    /// Writes the disk to another file.
    Export(PathBuf, Leniency),
    /// Gives the [`Event::Digest`] of the `--disk` file.
    DigestDisk,
    /// Removes what a writing back that was cut short has left beside that file.
    RemoveDrafts,
    /// Gives the servers that keep a replica and are [`Event::Unreached`].
    FindUnreached,
    /// Frees the replicas and the snapshot.
    Discard,
    /// The same, only in the folders of local nodes.
    DiscardLocal,
    /// Frees any redo logs, and leaves the replicas.
    DiscardLogs,

    /// Fails unless there is a snapshot that is whole and not spent. The steps below are about the last one found.
    FindSnapshot,
    /// Waits for any suspension or resume that is under way. Answers whether it has found a snapshot, and not a guest.
    AwaitSnapshot,
    /// Frees the nodes of a guest that lives in its snapshot. Answers whether they agree that it does.
    ReleaseNodes,
    /// Notes the snapshot's view, and that it has replaced all before it.
    NoteSnapshot,
    /// Readies the streams for a loss of power.
    SyncStreams,
    /// Fails if a folder that the run writes to has gone.
    CheckDestinations,
    /// Fails if a witness knows of a later view than the snapshot's folders do.
    CheckGeneration,
    /// Makes the files that note the generation, since this may be another machine.
    CreateWitnesses,
    /// Has every node read its share. Nothing changes the snapshot yet.
    LoadShares,
    /// Notes the view in which the guest is to go on.
    NoteNextView,
    /// Has the nodes go on from their shares.
    GoOn,
}

/// A step that only a client with open streams can take.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Duty {
    /// From now on, another run in the folder is an error. Records where the input comes from.
    Begin,
    /// Begins to load a new guest.
    Load,
    /// Waits for [`Event::Loaded`] or an [`Event::Signal`].
    AwaitLoad,
    SwitchOn,
    /// Notes that the writer of stdin may have died of a hangup before it was watched.
    DoubtWriter,
    /// Has other threads carry the streams.
    Follow,
    /// Waits a moment for news. Whatever befalls the guest or its streams is this step's error.
    Wait,
    /// Answers [`Event::NodesBack`]: whether the guest is looked for again, or left to its logs.
    FollowOn(bool),
    /// Tells the job's remarks, and gives any [`Event::Request`] that is in the folder.
    Poll,
    /// [Holds a signal back](crate::cluster::shutdown), and answers whether it has.
    Hold(i32),
    /// Gives the job a signal, or presses the guest's power button. No signal is held after this.
    AskToEnd(i32),
    /// Closes one of the job's outputs.
    CloseOutput(StreamId),
    /// Answers whether the callers of forwarded ports have taken their last bytes.
    AwaitCallers,
    /// Gives back the terminal.
    StopFollowing,
    /// Readies the input and the pipes for the next client.
    Leave,
    /// Hands the host the last bytes of its connections.
    ClosePorts,
    /// Gives the job's [`Event::Results`], and tells the user of what has not left the guest.
    Judge,
    /// Fetches any files that the job has left in `/dev/shm`, to be kept with its root disk. An [`Event::Signal`] or
    /// [`Event::NodesBack`] may come first, and asking again then goes on with it.
    SaveMemoryFiles,
    /// Answers no more requests for shared files.
    StopServing,
    GiveSummary,
    /// A guest that takes its job for a success syncs its root disk only as it powers off.
    AwaitPowerOff,
    /// Answers whether the guest may be running a command of ours, or have its results.
    HasCommand,
    HasJobStarted,
    /// Answers whether the signal that is held belongs to a shutdown of the whole cluster.
    IsShutdown,
    IsSignalDue,
    /// Answers whether the guest has been asked to end in a way that it can hear.
    IsTold,
    /// Answers whether it is frozen, or has long waited for room.
    IsStuck,
    /// Answers whether the nodes have given the streams to another client.
    IsDisplaced,
    HasDroppedOutput,
    MayHaveCutInput,
}

/// These change nothing, and get an [`Event::Answer`].
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Question {
    HasClient,
    /// Before there are keys, no node has been called.
    HasKeys,
    HasLocalNodes,
    /// Whether the folder of any node is not in the state folder.
    HasNodesElsewhere,
    /// Whether the nodes show that the guest was switched on, whatever its record says.
    HasStarted,
    /// Whether any node answers as a member of the guest.
    HasMember,
    /// Whether the guest may still be on its nodes, if only frozen.
    Lives,
    /// Whether it is neither frozen nor stopped.
    Runs,
    IsSuspended,
    /// Whether ending a run that has started might throw a snapshot away.
    MayHaveSnapshot,
    /// Whether a file that a client wrote while the guest ran shows that the guest has got no further.
    HasOriginal,
    /// Whether the user has asked for the power to be cut.
    IsForced,
    /// Whether the logs of a detached job may be the only copy of its output.
    HasUnreadLogs,
    /// Whether output has died in an earlier client's pipe, which the user is then told.
    HasGap,
    /// Whether this path leads to the `--disk` file.
    IsOwnDisk(PathBuf),
}

/// What came of a step.
#[derive(Debug)]
pub(crate) enum Event {
    Done,
    Answer(bool),
    Record(Box<Run>),
    Text(String),
    View(Option<ViewId>),
    Roll(Roll),
    /// With any node whose replica could not be read, and may have got further.
    Written(Option<NodeId>),
    Digest(Digest),
    Unreached(Vec<SocketAddr>),
    Results(Option<Shortfall>, Verdict),
    Request(StopRequest),

    Loaded,
    Signal(i32),
    /// The user has typed the keys that stop the guest.
    StopKey,
    DetachKey,
    /// Whatever read this output has gone, and the rest of it is dropped.
    ReaderGone(StreamId),
    /// The guest has lost its nodes, and enough are back with its redo logs. It was not being suspended.
    NodesBack,
    /// The job has ended, or the guest has halted, with this exit status.
    Finished(u8),
}

/// What the nodes have said of themselves, before any is told that the guest is over.
#[derive(Debug)]
pub(crate) struct Roll {
    /// Whether telling those that answer ends the guest.
    pub is_enough: bool,
    pub has_member: bool,
    /// The view that rules out a later one, if any does.
    pub halted_view: Option<ViewId>,
    /// The error of a node that has the key, and speaks another protocol.
    pub other_build: Option<Error>,
}

/// What the user lets a recovery take, beyond what is proven.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Leniency {
    /// What becomes of blocks that are damaged in every replica.
    pub unchecked: Unchecked,
    /// Whether a copy is wanted that is not proven to be the newest.
    pub takes_stale: bool,
}

impl Step {
    /// A step that cannot be undone is taken only once the durable record allows it.
    pub(super) fn is_allowed_by(&self, record: &Run) -> bool {
        match self {
            Self::Attend(Duty::SwitchOn) | Self::GoOn => record.stage == Stage::Started,
            Self::DiscardLogs => record.stage == Stage::Ended,
            Self::Discard | Self::DiscardLocal | Self::RemoveFolder => {
                record.stage == Stage::Ended && !record.holds_results
            }
            _ => true,
        }
    }
}

impl From<Question> for Step {
    fn from(question: Question) -> Self {
        Self::Ask(question)
    }
}

impl From<Duty> for Step {
    fn from(duty: Duty) -> Self {
        Self::Attend(duty)
    }
}
