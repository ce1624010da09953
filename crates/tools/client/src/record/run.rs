//! A run's one durable record, which is `run.json` in its state folder. Only the [machine](crate::lifecycle) changes it.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use spanvm_disk::RunId;
use spanvm_forward::{Forward, Reach};
use spanvm_job::Place;
use spanvm_symbols::Sources;
use spanvm_units::ViewId;

use crate::Size;

/// What was asked for, as far as it matters after the boot, and how far the run has got. Its paths are absolute.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Run {
    pub id: RunId,
    /// The protocol's version in the program that began it, or last resumed it.
    pub version: u32,
    pub stage: Stage,
    pub began: SystemTime,
    pub nodes: Nodes,
    pub keys: PathBuf,
    pub has_job: bool,
    /// The job's command on one line, for people.
    pub command: String,
    /// A digest of the command, and of each flag that bears on its results. It is empty up to format version 3.
    pub asked: BTreeMap<String, Digest>,
    /// Whether the job's output goes to logs in the folder, whoever its client is.
    pub detached: bool,
    pub exit_status: Option<u8>,
    /// How long the job's command has to end, once it is told to.
    pub grace_s: u32,
    /// Whether the root disk may have results that are nowhere else, so that it must outlive the run.
    pub holds_results: bool,
    pub disk: Option<PathBuf>,
    /// What that file held when the run began.
    pub disk_digest: Option<Digest>,
    /// Whether the run has ended but for writing it back, which would undo somebody else's writes. It is also set once the
    /// user has discarded the disk.
    pub disk_has_changed: bool,
    pub forwards: Vec<Forward>,
    pub reaches: Vec<Reach>,
    pub shares: Vec<Place>,
    pub inputs: Vec<Place>,
    /// It is resolved, as `disk` is.
    pub summary: Option<PathBuf>,
    /// Every file and folder that the run was given to read or to replace, by the path that the user gave.
    pub given: Vec<PathBuf>,
    pub sources: Sources,
    /// Whether the user did not name the folder, so that it goes when the run ends well.
    pub temporary: bool,
    /// Whether its client ended it because its nodes had died.
    pub is_lost: bool,
    /// Whether a client has had proof that the guest is over, so that no later one needs the nodes' word for it.
    pub is_proven_over: bool,
    /// The view in which a client saw the guest end, if one did. Any replica of that view has every write.
    pub last_view: Option<ViewId>,
    /// The view that the members were in when they were told to leave, if enough of them said so to rule out a later one.
    pub halted_view: Option<ViewId>,
    /// Whether it has had a generation and witnesses from its start, as no run of format version 1 has.
    pub is_witnessed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// No node has been started, so the replicas hold nothing of value.
    Loading,
    Started,
    /// The guest is in its snapshot, and no node runs it.
    Suspended,
    /// The run is over, with this exit status, but its nodes may be there and its disk is not written back.
    Ending(u8),
    Ended,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Nodes {
    Local(LocalSettings),
    Cluster(Vec<SocketAddr>),
}

/// What each local node is started with.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LocalSettings {
    pub memory: Size,
    pub pin_cores: Option<usize>,
    pub added_round_trip: Duration,
}

/// A hash of some words, or of a file's content, which is the same wherever it has holes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Digest(pub u64);

/// A word to a guest's client, left in its state folder. Unlike a signal, it also reaches another machine.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StopRequest {
    pub signal: i32,
    pub force: bool,
}

impl Run {
    pub fn is_local(&self) -> bool {
        matches!(self.nodes, Nodes::Local(_))
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.stage, Stage::Ending(_) | Stage::Ended)
    }

    pub fn has_image(&self) -> bool {
        self.sources.root_disk.is_some()
    }

    /// Whether its guest has anything to gain from being asked to end.
    pub fn has_work_to_save(&self) -> bool {
        self.has_job || self.has_image() && self.disk.is_some()
    }

    /// Whether the user may still want something of it once it has ended.
    pub fn is_kept(&self) -> bool {
        self.detached || self.holds_results
    }

    /// Whether the replicas may hold writes that the user's file does not.
    pub fn has_unsaved_disk(&self) -> bool {
        self.disk.is_some() && matches!(self.stage, Stage::Started | Stage::Suspended | Stage::Ending(_))
    }
}
