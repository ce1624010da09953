//! The list of heuristics, and a switch for each. The switches are for measurement only.

use std::str::FromStr;

use crate::LineUse;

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
    Delegation "delegation" "A vCPU that misses a lock's page runs a few instructions at its home",
    TimeSlicing "time-slicing" "A page that several nodes write all the time stays on each for a while",
    PinHold "pin-hold" "A page that was granted for writing stays for a thousand instructions",
    Boost "boost" "A vCPU that others wait for runs first",
    SpinDetection "spin-detection" "A vCPU that spins without saying so gets short slices",
    TimerHold "timer-hold" "Ticks come less often while the kernel's pages are fought over",
    Gathering "gathering" "All vCPUs move to one node when that is faster",
    Credit "credit" "A gathered node writes its copies again after a cut with no round trip",
    Compression "compression" "Cold copies are compressed before they are evicted",
    WorkingSet "working-set" "On a slow link, the working set follows the vCPUs",
    Refetch "refetch" "A new view requests the busiest copies of the last",
    ShedFrames "shed-frames" "A new home page that holds only zeros gives its frame back",
    LoadControl "load-control" "When the cache thrashes, each worker prefers one vCPU",
    Quantum "quantum" "A vCPU that runs a program keeps its core for many slices",
    WorkerQueues "worker-queues" "Each worker has a run queue of its own",
    SharedTlbs "shared-tlbs" "vCPUs in one address space share TLBs",
    BackgroundWork "background-work" "Staging is left to idle cores where it can be",
    RecoveryGrace "recovery-grace" "Rebuilding and planned views wait for the first second after a failover",
}

/// Which heuristics are on. By default all are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Switches {
    off: u64,
    /// When to fetch single lines.
    pub lines: LineUse,
}

/// A name that is not in [`Heuristic::ALL`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("there is no heuristic called {0}")]
pub struct UnknownHeuristic(String);

impl Switches {
    /// No heuristic at all.
    pub const ALL_OFF: Self = Self { off: u64::MAX, lines: LineUse::Never };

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
