//! The faults, and what the documents say must happen under each.

use std::fmt;

use serde::Serialize;

/// What goes wrong. Unless it says otherwise, it strikes one node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Kind {
    /// SIGKILL, and a restart on the old folder after the failover.
    Kill,
    /// SIGKILL, and a restart on an empty folder after the failover.
    Wipe,
    /// SIGKILL, and a restart on the old folder before anyone can have noticed.
    Bounce,
    /// It stops for good with its sockets open, and is replaced after the failover.
    Silence,
    /// SIGSTOP for up to two and a half seconds: either side of the timeout.
    ShortPause,
    /// SIGSTOP until it has been dropped, and then it wakes.
    LongPause,
    /// It runs on with all its links cut. Clients can still reach it.
    Isolate,
    /// Nothing that it sends arrives.
    Mute,
    /// Nothing that is sent to it arrives.
    Deafen,
    /// Two nodes are cut off from the rest.
    Split,
    /// The same, for a minute.
    LongSplit,
    /// One link is cut.
    CutLink,
    /// One link is cut in one direction.
    CutOneWay,
    /// Large packets to it and from it are lost, and small ones pass.
    LoseLargePackets,
    /// Only large packets to it are lost.
    LoseLargeInbound,
    /// Only large packets from it are lost.
    LoseLargeOutbound,
    /// One link loses its large packets.
    NarrowLink,
    /// Two nodes stop together, and wake together.
    PauseTwo,
    /// Its connections, or everyone's, are reset several times over.
    Reset,
    /// Every link has a 3 ms round trip and carries 65 MB/s.
    SlowLinks,
    /// It is killed or stopped while the links are slow.
    SlowLoss,
    /// It is killed, and connections are reset all through the failover.
    ResetInRecovery,
    /// It is killed, and a second node is stopped or cut off for a while during the recovery.
    SecondFault,
    /// The same, at a given moment of the recovery.
    SecondFaultAt(Moment),
    /// It is killed, and connections are reset from about when the rebuild and the seeding begin.
    ResetInRebuild,
    /// `spanvm drain`, and a restart.
    Drain,
    /// The client is killed, and `spanvm attach` takes over.
    KillClient,
    /// Every write to a file fails for a while.
    FullDisk,
    /// Its links carry no packet of more than 1,500 bytes, for ten seconds, whether or not it is dropped.
    ShrinkMtu,
    /// The disk under its folder hangs, and it has a replica there.
    HungReplica,
    /// It is killed while the disk under another node's folder hangs.
    LossBesideHungFolder,
    /// The same, where only the other node's log hangs.
    LossBesideHungLog,
    /// A byte changes in every block of its replica.
    DamagedReplica,
    /// A byte changes in every page of its spill file. It may stop, and is killed in the end.
    DamagedSpill,
    /// The client is killed, and `spanvm attach` takes over with the state folder of some seconds before.
    OldClient,
    /// The client's connections lead to an idle node of the same cluster for a while.
    Redirect,
    /// `spanvm suspend`, all nodes are killed and started again, and `spanvm resume`.
    Suspend,
    /// The same, and its folder is gone meanwhile.
    SuspendAndWipe,
    /// The same, and one bit changes in its share.
    SuspendAndDamage,
    /// The same, and it is killed as it begins to write its share.
    LossInSuspend,
    /// The same, but all lose power as soon as the other nodes have written their shares.
    PowerLossInSuspend,
    /// All lose power at a stage of `suspend` or `resume`, and `resume` is run. If that must refuse, it ends a run.
    PowerLossAt(Stage),
    /// It is killed, just before or after the client gets SIGTERM. It ends a job.
    Terminate,
    /// The same with SIGINT, as from Ctrl-C.
    Interrupt,
    /// It is killed while the results are copied out, and the client gets SIGTERM. It ends a job.
    TerminateInCopyOut,
    /// The same, and a second SIGTERM follows.
    ForceInCopyOut,
    /// Every node's disk fills while the job writes its results. It ends a job.
    FullDisks,
    /// A result is damaged in all replicas but one, and the node with that one is killed. It ends a job.
    DamagedLastReplica,
    /// It is killed, and then all lose power, and come back with old, empty or damaged files. It ends a run.
    PowerLossAndMishaps,
    /// Two nodes are killed together, and then all lose power. It ends a run.
    KillTwo,
    /// All nodes and the client are killed together. It ends a run.
    PowerLoss,
}

/// When a second fault strikes, in the recovery from a kill.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Moment {
    /// At random, within two and a half seconds of the kill.
    Soon,
    /// As soon as `status` names the new view.
    NewView,
    /// At random, in the rebuild or the seeding.
    Repair,
    /// When three quarters of the repair are done.
    EndOfSeeding,
    /// As soon as new work of every vCPU has been seen.
    FirstOutput,
    /// About a second later, when the recovery grace ends.
    EndOfGrace,
}

impl Moment {
    /// The state that it is meant to [reach](crate::judge::Reach), if that shows from outside.
    pub fn aim(self) -> Option<&'static str> {
        match self {
            Self::Soon => Some("old_view"),
            Self::NewView => Some("lost_in_repair"),
            Self::Repair => Some("unprotected"),
            Self::EndOfSeeding => Some("end_of_seeding"),
            Self::FirstOutput => Some("first_output"),
            Self::EndOfGrace => None,
        }
    }
}

/// How far a suspension, and the resume after it, have got.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Stage {
    /// The guest is held, and no share has been begun.
    Held,
    /// All shares but two are written.
    Saving,
    /// The nodes are reading their shares.
    Loading,
    /// A node has taken its replica over.
    Adopted,
    /// The client has recorded the view in which the guest goes on.
    Recorded,
    /// The nodes are in that view, and nothing has left the guest.
    Started,
    /// New output has left. Then the victim's folder is lost, and the client's is put back.
    Released,
}

impl Stage {
    /// Whether there is a snapshot to go on from.
    pub fn has_snapshot(self) -> bool {
        (Self::Loading..=Self::Started).contains(&self)
    }
}

/// What must become of the guest until a fault is lifted.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    /// Every vCPU works again within five seconds.
    Survives,
    /// Nothing new is released.
    Freezes,
    /// It depends on who notices what first. The guest may do either.
    Either,
}

impl Kind {
    /// Those that any workload can meet, in any order.
    pub const MIXED: &[Self] = {
        use Kind::*;
        &[
            Kill,
            Wipe,
            Bounce,
            Silence,
            ShortPause,
            LongPause,
            Isolate,
            Mute,
            Deafen,
            Split,
            CutLink,
            CutOneWay,
            PauseTwo,
            Reset,
            SlowLinks,
            SlowLoss,
            ResetInRecovery,
            SecondFault,
            Drain,
            KillClient,
        ]
    };

    /// What the crate's README allows this fault to cost.
    pub fn outcome(self) -> Outcome {
        use Kind::*;
        match self {
            Kill | Wipe | Bounce | Silence | ShortPause | LongPause | Isolate | Reset | SlowLinks
            | SlowLoss | ResetInRecovery | ResetInRebuild | Drain | KillClient => Outcome::Survives,
            LoseLargePackets | LoseLargeInbound | LoseLargeOutbound => Outcome::Survives,
            ShrinkMtu | LossBesideHungFolder | LossBesideHungLog | DamagedReplica | DamagedSpill
            | OldClient => Outcome::Survives,
            // A hung replica has a limit of its own. The others keep the guest from its client, or end it.
            HungReplica | Redirect | Terminate | Interrupt | TerminateInCopyOut | ForceInCopyOut
            | FullDisks | DamagedLastReplica | PowerLossAndMishaps => Outcome::Either,
            Split | LongSplit | CutLink | CutOneWay | PauseTwo | KillTwo => Outcome::Freezes,
            NarrowLink => Outcome::Freezes,
            Suspend | SuspendAndWipe | SuspendAndDamage | LossInSuspend | PowerLossInSuspend => {
                Outcome::Either
            }
            PowerLossAt(_) => Outcome::Either,
            // A node whose links all fail one way cannot keep a connection up, and then looks like one cut off.
            Mute | Deafen | SecondFault | SecondFaultAt(_) | FullDisk | PowerLoss => Outcome::Either,
        }
    }

    /// Whether a member is certain to be lost, and so work to be rolled back.
    pub fn loses_a_node(self) -> bool {
        use Kind::*;
        matches!(
            self,
            Kill | Wipe
                | Bounce
                | Silence
                | LongPause
                | Isolate
                | SlowLoss
                | ResetInRecovery
                | ResetInRebuild
                | LoseLargePackets
                | LoseLargeInbound
                | LoseLargeOutbound
                | LossBesideHungFolder
                | LossBesideHungLog
                | DamagedSpill
        )
    }

    /// Whether the guest is saved in the course of it, and gets a new client.
    pub fn suspends(self) -> bool {
        use Kind::*;
        matches!(self, PowerLossAt(_))
            || matches!(
                self,
                Suspend | SuspendAndWipe | SuspendAndDamage | LossInSuspend | PowerLossInSuspend
            )
    }

    /// Whether the guest's memory is gone afterwards.
    pub fn is_fatal(self) -> bool {
        matches!(self, Self::PowerLossAt(stage) if !stage.has_snapshot())
            || matches!(self, Self::KillTwo | Self::PowerLoss | Self::PowerLossAndMishaps)
    }

    /// Whether the client exits in the course of it, with a status that need not be 0.
    pub fn ends_the_job(self) -> bool {
        use Kind::*;
        matches!(
            self,
            Terminate | Interrupt | TerminateInCopyOut | ForceInCopyOut | FullDisks | DamagedLastReplica
        )
    }
}

/// Whom a fault strikes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub enum Target {
    /// A node that `status` gives this role.
    Role(&'static str),
    /// A node with a replica that is not beside the devices.
    SecondReplica,
    /// The node that has most of the guest's memory on its disk.
    MostSpilled,
    /// Whichever the seed picks.
    Any,
    /// The node in this folder.
    Node(usize),
}

impl Target {
    /// Every role, and chance.
    pub const MIXED: &[Self] = &[Self::Role("leader"), Self::Role("devices"), Self::Role("disk"), Self::Any];
}

/// A fault and its victim.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct Fault {
    /// What.
    pub kind: Kind,
    /// Whom.
    pub target: Target,
}

impl fmt::Display for Fault {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self.target {
            Target::Role(role) => write!(out, "{:?} of the {role} node", self.kind),
            Target::SecondReplica => write!(out, "{:?} of a node with a further replica", self.kind),
            Target::MostSpilled => write!(out, "{:?} of the node that has spilled most", self.kind),
            Target::Any => write!(out, "{:?} of any node", self.kind),
            Target::Node(node) => write!(out, "{:?} of node{node}", self.kind),
        }
    }
}
