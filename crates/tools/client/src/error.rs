//! What can go wrong for a client. Each error is one line that says what to do.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use spanvm_capacity::Bytes;
use spanvm_control::CallError;
use spanvm_membership::DoesNotFit;
use spanvm_units::{MAX_RAM_BYTES, MAX_VCPUS, NodeId};

use crate::{NodeName, Size};

/// What the user is told who has forced an end that is not certain.
pub(crate) const TOO_FEW: &str = "too few members have heard of the end: if the guest still runs, this command stops it once they can be reached";

/// Why a command failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error("a guest cannot have {0} vCPUs: give --cpus from 1 to {MAX_VCPUS}")]
    Vcpus(usize),
    #[error("the image's Linux cannot use {vcpus} vCPUs: give --cpus {most} or fewer")]
    TooManyForLinux { vcpus: usize, most: usize },
    #[error(
        "the guest's kernel cannot use all of its vCPUs: give --cpus {0} or fewer, or a --kernel that is built for more"
    )]
    KernelDropsVcpus(usize),
    #[error(
        "the image's disk cannot hold {files} files: pack them in an archive, use --share, or build the image with a larger --size"
    )]
    TooManyInputs { files: u64 },
    #[error("a guest cannot have {0} bytes of RAM: give --memory from 1M to {most}, in steps of 4K", most = Size(MAX_RAM_BYTES))]
    Memory(Size),
    #[error("--max-{0} is how far --{0} may grow: give {1}")]
    Limit(&'static str, String),
    #[error("cannot resize the guest: {0}")]
    ResizeRefused(String),
    #[error("cannot boot Linux in {memory}: with these vCPUs, give --memory {least} or more")]
    TooSmallForLinux { memory: Size, least: Size },
    #[error("cannot read {}: {reason}; {advice}", path.display())]
    Unreadable { path: PathBuf, reason: io::Error, advice: &'static str },
    #[error("cannot boot {}: {reason}", kernel.display())]
    Boot { kernel: PathBuf, reason: spanvm_board::boot::BootError },
    #[error("{} has {bytes} bytes: a disk needs a multiple of 512, as `truncate -s 1G` makes", path.display())]
    DiskSize { path: PathBuf, bytes: u64 },
    #[error("another guest has {} as its --disk: stop that one, or use a copy", .0.display())]
    DiskInUse(PathBuf),
    #[error(
        "{} has changed since this run began, and is left as it is: `spanvm recover-disk --state {folder} --to FILE` saves the run's disk, and `spanvm rm --state {folder}` discards it",
        disk.display(), folder = folder.display()
    )]
    DiskChanged { disk: PathBuf, folder: PathBuf },
    #[error("{} was this run's --disk and has changed since the run began, so it is left as it is: name another file", .0.display())]
    TargetChanged(PathBuf),
    #[error(
        "the inputs and --scratch take {}, and the image's disk can grow to hold {}: use --share, or build an image with a larger --size",
        Bytes(*.job_bytes), Bytes(*.most_bytes)
    )]
    ImageTooSmall { job_bytes: u64, most_bytes: u64 },
    #[error("--summary would replace {}, which the run reads or writes: name another file", .0.display())]
    SummaryInUse(PathBuf),
    #[error("a COMMAND, --in, --scratch, --reach and growing need an image: give --image")]
    NeedsImage,
    #[error(
        "--initrd takes the place of the runner, which a COMMAND and its inputs need: build the drivers into the kernel"
    )]
    InitrdWithoutRunner,
    #[error(
        "the job cannot read the shared {}: {reason}; put it back as it was, or tell the job with `spanvm attach --pass-read-errors`",
        path.display()
    )]
    SharedFile { path: PathBuf, reason: String },
    #[error(
        "the job has been told to end, but needs its shared files for that: its owner must run `spanvm attach`"
    )]
    AwaitsFiles,
    #[error(
        "the job has ended, and the guest has the only copy of {0} bytes of its output: its owner must run `spanvm attach`"
    )]
    HoldsOutput(u64),
    #[error("{} is there already, and a detached job's output goes to that file: move it, or give another --state", .0.display())]
    LogInTheWay(PathBuf),
    #[error("{0}; add nodes, raise --node-memory or --node-disk, or lower --memory")]
    DoesNotFit(DoesNotFit),
    #[error(transparent)]
    Heuristic(spanvm_policy::UnknownHeuristic),
    #[error("this machine has {0}")]
    Shortage(spanvm_capacity::Shortage),
    #[error("--pin-cores needs {needed} cores, and only {available} can be used here: pin fewer")]
    TooFewCores { needed: usize, available: usize },

    #[error("cannot {action} {}: {reason}", path.display())]
    File { action: &'static str, path: PathBuf, reason: io::Error },
    #[error("cannot {action}: {reason}")]
    Host { action: &'static str, reason: io::Error },
    #[error("{} holds no run: give the --state folder of a `spanvm run`", .0.display())]
    NoRun(PathBuf),
    #[error("{} now holds another run, or a copy of this one: if its own folder was renamed, `spanvm attach --state` with its new name goes on", .0.display())]
    FolderTaken(PathBuf),
    #[error("{} is on a file system that is not mounted: if that is gone for good, remove {}", folder.display(), link.display())]
    NotMounted { folder: PathBuf, link: PathBuf },
    #[error(
        "{} is a copy of a state folder, and the guest's nodes run in the original: give that one as --state", .0.display()
    )]
    CopiedFolder(PathBuf),
    #[error(
        "the guest has gone on since these folders were copied or backed up, as {} shows: use those in which it last ran, and free these with `spanvm rm`; if those are gone, `spanvm recover-disk --stale --to FILE` saves this older disk", .record.display()
    )]
    LeftBehind { record: PathBuf },
    #[error(
        "the state folder is a copy, and nothing here shows that the guest has not gone on since it was made: if it is no backup, and the guest has not been resumed elsewhere, give --moved"
    )]
    MayBeBackup,
    #[error("{} is there already, and --stale replaces nothing: name a new file, or for `cp` a new or empty folder", .0.display())]
    StaleOverExisting(PathBuf),
    #[error("there is no folder of this user's to keep the run's state in: name one with --state")]
    NoHome,
    #[error("found no guest: if it was started with --state, give the same here, which `spanvm list` shows")]
    NoUnnamedRun,
    #[error("found several guests: choose one of {} with --state", listed(.0))]
    WhichRun(Vec<PathBuf>),
    #[error("another client is attached to the guest in {}: end that one first", .0.display())]
    ClientAttached(PathBuf),
    #[error(
        "another client has taken the guest over, from a copy of this state folder: that one has the rest of the output, the results and the exit status"
    )]
    Displaced,
    #[error("a guest still lives in {0}: use `spanvm attach --state {0}`, `spanvm stop --state {0}`, or another folder", .folder.display())]
    GuestLives { folder: PathBuf },
    #[error("the replicas in {0} hold a --disk that was never written back: run `spanvm recover-disk --state {0}`, or give it up with `spanvm rm --force --state {0}`", .folder.display())]
    UnsavedDisk { folder: PathBuf },
    #[error("{} exists already: keep it, or name another folder", .0.display())]
    KeysExist(PathBuf),
    #[error(transparent)]
    Keys(#[from] spanvm_transport::KeyError),

    #[error("the node at {address} failed: {reason}")]
    Node { address: SocketAddr, reason: CallError },
    #[error(
        "cannot reach a node at {address}: {reason}; check that `spanvm node` runs there, with the same --keys"
    )]
    Unreachable { address: SocketAddr, reason: CallError },
    #[error(
        "the node at {0} is busy with another guest: stop that one, leave the node out, or give `spanvm run` --wait"
    )]
    Busy(SocketAddr),
    #[error("the guest in {0} was run with another {what}, so --or-resume does not go on with it: use `spanvm resume --state {0}`, or another folder", .folder.display())]
    AnotherJob { folder: PathBuf, what: String },
    #[error("--cluster names the node at {0} twice: name each node once")]
    NamedTwice(SocketAddr),
    #[error("the new node stopped: see {}", .0.display())]
    NodeStopped(PathBuf),

    #[error("the guest is not running: see `spanvm status`")]
    NotRunning,
    #[error("cannot serve metrics at {address}: {reason}; give another --address")]
    MetricsAddress { address: SocketAddr, reason: io::Error },
    #[error(
        "cannot tell whether the guest in {path} still runs, since too few nodes that know of it answer: try again, or if the others are gone for good, `spanvm stop --force --state {path}`", path = .0.display()
    )]
    InDoubt(PathBuf),
    #[error(
        "too few of the guest's nodes answer, so it may well run on: check that they run, and the network to them"
    )]
    OutOfReach,
    #[error("the run is called off with nothing done, so run it again: {0}")]
    CalledOff(String),
    #[error(
        "the guest has gone on meanwhile, perhaps for a copy of this state folder: `spanvm resume` again takes it over"
    )]
    ResumedElsewhere,
    #[error("the guest has already ended")]
    Ended,
    #[error("the guest never started, since its client was killed before that: run it again")]
    NeverStarted,
    #[error(
        "another build of spanvm, with another protocol, began this run: attach, suspend or stop with that one; `spanvm resume` goes on with a guest that it has suspended"
    )]
    AnotherBuild,
    #[error("node {0} died, and a guest without protection cannot survive that: its node.log may say why")]
    Unprotected(NodeId),
    #[error("every node of the guest has died")]
    AllNodesLost,
    #[error("the guest is lost for good, since it cannot do without {}, which died", nodes(.0))]
    Lost(Vec<NodeId>),
    #[error("the guest was stopped from elsewhere")]
    StoppedElsewhere,
    #[error("this needs a guest that was booted from an --image")]
    NoImage,
    #[error("the guest's runner does not answer")]
    NoRunner,
    #[error("the guest could not do that: {0}")]
    VisitFailed(String),
    #[error("the guest hung up before it had finished, as it does when its job ends")]
    VisitCutShort,
    #[error(
        "only a job that was run with --detach has its output kept; `spanvm logs --console` shows the console"
    )]
    NoLogs,
    #[error("the job's client has ended, and the guest waits: mend what it says, and `spanvm attach --state {}`", .0.display())]
    BackgroundGone(PathBuf),
    #[error("the guest halted before its command ended: see {}", .0.display())]
    HaltedEarly(PathBuf),
    #[error(
        "no replica could read or write the guest's disk, so the guest was halted before it could use wrong data: check the nodes' disks"
    )]
    DiskFailed,
    #[error("the guest's kernel stopped with \"{quote}\": see {}", log.display())]
    Panicked { quote: String, log: PathBuf },
    #[error("the guest in {0} has not ended: `spanvm stop --state {0}` ends it", .folder.display())]
    NotEnded { folder: PathBuf },
    #[error("the run's --disk has not been written back: `spanvm recover-disk --state {0}` does that, and `spanvm rm --force --state {0}` gives it up for good", .folder.display())]
    DiskAwaited { folder: PathBuf },
    #[error(
        "the node at {0} keeps a replica and cannot be reached, so nothing is freed: try again when it runs, or leave that replica with --force"
    )]
    ReplicaOutOfReach(SocketAddr),
    #[error("the guest has ended, and its disk was not kept")]
    NoRemains,
    #[error(
        "{0} of the guest's files are not whole on its disk, since they were shared, mounted or not synced; the rest are saved"
    )]
    PartlySalvaged(usize),
    #[error(
        "the files are saved, but check them: the guest's disk has no journal and was not shut down, so even one that was synced may be missing \
         or have another's bytes; build the image again to give it a journal"
    )]
    NoJournal,
    #[error("{} is a part of the state folder, which the guest must not write: name another folder", .0.display())]
    InStateFolder(PathBuf),
    #[error("{error}; {advice}")]
    Advised { error: String, advice: String },

    #[error("the guest is suspended: `spanvm resume --state {path}` goes on with it, and `spanvm stop --state {path}` gives it up", path = .0.display())]
    Suspended(PathBuf),
    #[error("the guest is suspended: `spanvm resume` with its state folder goes on with it")]
    SuspendedOnCluster,
    #[error(
        "a guest without protection has no commit to stop at, so it cannot be suspended: run it on three nodes or more"
    )]
    CannotSuspend,
    #[error("node {0} could not save its share, so the guest runs on: its node.log says why")]
    NotSuspended(NodeId),
    #[error(
        "found no running guest, and no snapshot of one: start the nodes on their folders, and name them with --config if they have moved"
    )]
    NoSnapshot,
    #[error(
        "the snapshot is older than output that has left the guest, so it cannot be resumed, and is left as it is"
    )]
    StaleSnapshot,
    #[error("the snapshot is damaged beyond repair, and is left as it is: {}", .0.join("; "))]
    BrokenSnapshot(Vec<String>),
    #[error("the snapshot is damaged beyond repair unless a folder is put back, and is left as it is: {}", .0.join("; "))]
    SnapshotLacksFolders(Vec<String>),
    #[error("too few nodes can take the snapshot up now, so try again when they run and are idle: {}", .0.join("; "))]
    SnapshotOutOfReach(Vec<String>),
    #[error(
        "another build of spanvm made the snapshot, in a format that this one does not know: resume with that one"
    )]
    SnapshotOfAnotherBuild,
    #[error("the guest cannot go on from its redo logs until the right folders are back, and they are left as they are: {}", .reasons.join("; "))]
    Logs { reasons: Vec<String>, has_silence: bool },
    #[error("only a protected guest can keep redo logs: run it on three nodes or more")]
    NotDurable,
    #[error(
        "the folder of the node at {0} lacks {1} for its redo log: free some disk, or add nodes; see `spanvm plan`"
    )]
    NoRoomForLog(SocketAddr, spanvm_capacity::Bytes),

    #[error("a guest without protection cannot change its nodes: run it on three or more")]
    FixedMembers,
    #[error(
        "this guest runs on a cluster: start `spanvm node` on the new server, with the others as --peers"
    )]
    NotLocal,
    #[error("{0} is not a member: `spanvm status` lists them")]
    NotAMember(NodeName),
    #[error("cannot evict node {node}: {reason}")]
    EvictionRefused { node: NodeId, reason: &'static str },
    #[error("the guest cannot have a second parity: {0}")]
    NoSecondParity(&'static str),
    #[error("cannot drain node {node}: {reason}")]
    DrainRefused { node: NodeId, reason: String },
    #[error("this run has no --disk")]
    NoDisk,
    #[error("the disk has already been written back to {}", .0.display())]
    DiskSaved(PathBuf),
    #[error(
        "no node that answers has an up-to-date copy of the disk: start the others on their folders, and run `spanvm recover-disk`; if every copy is gone for good, `spanvm rm --force` gives the disk up"
    )]
    NoReplica,

    #[error(transparent)]
    Job(#[from] spanvm_job::JobError),
    #[error(transparent)]
    Disk(#[from] spanvm_disk::Error),
    #[error(
        "the job has been given {taken} bytes of its standard input, and this one is not sure to go on from there: {advice}pass --new-stdin to make all of this one the rest, or with </dev/null to end the input"
    )]
    OtherStdin { taken: u64, advice: String },
    #[error(
        "the job's standard input ended just before its client did, so it may have been cut short, and nothing can be added to it: pass --new-stdin </dev/null if it was whole, or else `spanvm stop --force` and run the job again"
    )]
    StdinMayBeCut,
    #[error(
        "the file on standard input has grown, and the job is past its first {given} bytes: pass --new-stdin with only the rest in a pipe, as `tail -c +{} FILE` gives it",
        given + 1
    )]
    StdinHasGrown { given: u64 },
    #[error(
        "the file on standard input has changed, or may have, since the job got its first {given} bytes: pass --new-stdin with what should follow those in a pipe, or else `spanvm stop --force` and run the job again"
    )]
    StdinHasChanged { given: u64 },
    #[error(transparent)]
    Forward(#[from] spanvm_forward::ForwardError),
}

impl Error {
    /// The same line, with what the user can do next at its end.
    pub(crate) fn with_advice(self, advice: String) -> Self {
        let chain = std::iter::successors(Some(&self as &dyn std::error::Error), |error| error.source());
        Self::Advised { error: chain.map(ToString::to_string).collect::<Vec<_>>().join(": "), advice }
    }

    /// Whether the guest's memory is gone from its nodes.
    pub(crate) fn means_nodes_are_lost(&self) -> bool {
        matches!(self, Self::AllNodesLost | Self::Lost(_))
    }

    /// Whether the guest has died with one of its nodes, or with several.
    pub(crate) fn means_a_death(&self) -> bool {
        self.means_nodes_are_lost() || matches!(self, Self::Unprotected(_))
    }

    /// Whether the guest has nothing left to lose: it is dead, it has halted, or its job can never run.
    /// After any other error, another client may be able to go on.
    pub(crate) fn means_guest_is_over(&self) -> bool {
        use spanvm_job::JobError::{InputChanged, Runner, Version};
        matches!(
            self,
            Self::Unprotected(_)
                | Self::AllNodesLost
                | Self::Lost(_)
                | Self::HaltedEarly(_)
                | Self::Panicked { .. }
                | Self::KernelDropsVcpus(_)
                | Self::DiskFailed
                | Self::CalledOff(_)
                | Self::Job(Runner(_) | Version(_) | InputChanged(_))
        )
    }
}

/// Each of these is for `map_err`.
impl Error {
    pub(crate) fn file(action: &'static str, path: &Path) -> impl Fn(io::Error) -> Self {
        move |reason| Self::File { action, path: path.to_owned(), reason }
    }

    pub(crate) fn host<E: Into<io::Error>>(action: &'static str) -> impl Fn(E) -> Self {
        move |reason| Self::Host { action, reason: reason.into() }
    }

    pub(crate) fn shared_file(path: &Path, reason: &io::Error) -> Self {
        let has_changed = reason.kind() == io::ErrorKind::StaleNetworkFileHandle;
        let reason =
            if has_changed { "it has changed since it was opened".into() } else { reason.to_string() };
        // A file that changed while there was no client may have no known name.
        Self::SharedFile {
            path: if path.as_os_str().is_empty() { "file".into() } else { path.into() },
            reason,
        }
    }

    pub(crate) fn node(address: SocketAddr) -> impl Fn(CallError) -> Self {
        move |reason| Self::Node { address, reason }
    }
}

fn nodes(ids: &[NodeId]) -> String {
    ids.iter().map(|id| format!("node {id}")).collect::<Vec<_>>().join(" and ")
}

fn listed(paths: &[PathBuf]) -> String {
    paths.iter().map(|path| path.display().to_string()).collect::<Vec<_>>().join(", ")
}
