//! The list of heuristics, and a switch for each. The switches are for measurement only.

use std::str::FromStr;

use crate::{Lending, LineUse};

macro_rules! heuristics {
    ($($kind:ident $name:literal $meaning:literal,)*) => {
        /// Something that a node does only for speed.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Heuristic {
            $(#[doc = $meaning] $kind,)*
        }

        impl Heuristic {
            /// Every one, with its name.
            pub const ALL: &[(Self, &str)] = &[$((Self::$kind, $name)),*];
        }
    };
}

heuristics! {
    WritePredictor "write-predictor" "A load that is usually followed by a store asks to write at once",
    StridePrefetch "stride-prefetch" "Pages at a constant stride are requested ahead of need",
    Runahead "runahead" "A copy of a waiting vCPU runs on, to find its next misses",
    DeepRunahead "deep-runahead" "A vCPU that misses lines often runs far ahead, and requests them in batches",
    CallLoops "call-loops" "A loop of system calls takes its pages whole, and holds the rest of a buffer that stays far",
    QuietCopies "quiet-copies" "Regions of far pages that nobody writes are copied, if all of them fit",
    Bounces "bounces" "A page that bounces between a program's threads turns far by itself",
    DmaPrefetch "dma-prefetch" "The pages of a device's next requests are requested ahead of need",
    DirtyLimit "dirty-limit" "While output waits for commit after commit, epochs are short, and programs write little in each",
    WriteShare "write-share" "A full epoch still grants each vCPU, and the devices, a few pages",
    Hurry "hurry" "Epochs write and seed less while an exchange waits for commits or a vCPU is stalled",
    Delegation "delegation" "A vCPU that misses a lock's page runs a few instructions at its home",
    TimeSlicing "time-slicing" "A page that several nodes write all the time stays on each for a while",
    PinHold "pin-hold" "A page that was granted for writing stays for a thousand instructions",
    Seniority "seniority" "The vCPU that has polled a lock for longest gets the best chance at it",
    Boost "boost" "A vCPU that others wait for runs first",
    SpinDetection "spin-detection" "A vCPU that spins without saying so gets short slices",
    TimerHold "timer-hold" "Ticks come less often while the kernel's pages are fought over",
    Backoff "backoff" "In a long boot, a vCPU that has kept a tick waiting while it queued for a lock rests, and only the first ticks often",
    Gathering "gathering" "All vCPUs move to one node when that is faster",
    BootSteering "boot-steering" "A large kernel boots gathered, but is spread while it writes its records of all pages",
    Credit "credit" "A gathered node writes its copies again after a cut with no round trip",
    Compression "compression" "Cold copies are compressed before they are evicted",
    WorkingSet "working-set" "On a slow link, the working set follows the vCPUs",
    Refetch "refetch" "A new view requests the busiest copies of the last",
    Leases "leases" "A node that clears blank memory takes a lease on its extent, and skips the stores",
    Drafts "drafts" "Leases are asked for ahead, and blank memory is read and filled under them with no message for each page",
    ShedFrames "shed-frames" "A new home page that holds only zeros gives its frame back",
    Quantum "quantum" "A vCPU that runs a program keeps its core for many slices",
    KernelFirst "kernel-first" "A gathered vCPU that has waited in its kernel resumes before those that run programs",
    WorkerQueues "worker-queues" "Each worker has a run queue of its own",
    SharedTlbs "shared-tlbs" "vCPUs in one address space share TLBs",
    FrameTable "frame-table" "TLBs that thrash look a program's huge pages up in one table of the node's frames",
    BackgroundWork "background-work" "Staging is left to idle cores where it can be",
    Keepalives "keepalives" "A node whose keepalives are overdue is given up on before its heartbeats are",
    RecoveryGrace "recovery-grace" "Rebuilding and planned views wait after a failover, and while they stall a vCPU",
    Hub "hub" "Where memory is short, one node is home to nothing, so that all of its memory is a cache",
    AdaptiveSpin "adaptive-spin" "A worker with nothing to do polls for a while before it sleeps",
    BusyPollWindow "busy-poll-window" "A worker goes on polling for milliseconds after traffic in pages",
    PollLease "poll-lease" "The worker whose vCPU waits is the one that reads the answer",
    SparePoller "spare-poller" "A worker with a vCPU leaves the lanes to one that has none",
    DedicatedPoller "dedicated-poller" "On a busy node, one worker attends only to interrupts and fences",
    Batching "batching" "Messages are held for some microseconds, to leave with others",
    HostLoad "host-load" "Workers on a loaded host sleep, and neither poll nor yield their cores",
    Throttling "throttling" "Workers rest between bursts of work where a host has several nodes for each core",
}

/// Which heuristics are on. By default all are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Switches {
    off: u64,
    /// When to fetch single lines.
    pub lines: LineUse,
    /// Whether to lend harts.
    pub lending: Lending,
    /// Whether every other TLB uses the node's table of frames from the start, for all pages. This is for tests.
    pub widens_tlbs: bool,
    /// With a seed, all advice on where the vCPUs should run is random. This is for the simulator.
    pub erratic_seed: Option<u64>,
}

/// A name that is not in [`Heuristic::ALL`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("there is no heuristic called {0}: give SPANVM_WITHOUT `all`, or some of {names}", names = names())]
pub struct UnknownHeuristic(String);

fn names() -> String {
    Heuristic::ALL.iter().map(|&(_, name)| name).collect::<Vec<_>>().join(",")
}

impl Switches {
    /// No heuristic at all.
    pub const ALL_OFF: Self = Self {
        off: u64::MAX,
        lines: LineUse::Never,
        lending: Lending::Never,
        widens_tlbs: false,
        erratic_seed: None,
    };

    /// All but those that `SPANVM_WITHOUT` names.
    pub fn from_environment() -> Result<Self, UnknownHeuristic> {
        std::env::var("SPANVM_WITHOUT").unwrap_or_default().parse()
    }

    /// Whether a heuristic is in use.
    #[inline]
    pub fn is_on(self, heuristic: Heuristic) -> bool {
        self.off >> heuristic as u8 & 1 == 0
    }
}

/// Reads the heuristics to switch off: names with commas between them, or `all`.
impl FromStr for Switches {
    type Err = UnknownHeuristic;

    fn from_str(names: &str) -> Result<Self, Self::Err> {
        let bits = |name: &str| match Heuristic::ALL.iter().find(|&&(_, known)| known == name) {
            Some(&(heuristic, _)) => Ok(1 << heuristic as u8),
            None if name == "all" => Ok(Self::ALL_OFF.off),
            None => Err(UnknownHeuristic(name.into())),
        };
        let off = names.split_terminator(',').try_fold(0, |off, name| Ok(off | bits(name)?))?;
        Ok(Self { off, ..Self::default() })
    }
}
