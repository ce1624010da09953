//! The scenarios. Each is short: a long campaign is many runs with different seeds.

use rand::Rng;
use rand::seq::IndexedRandom;

use crate::fault::Kind::{self, *};
use crate::fault::{Fault, Target};
use crate::workload::Workload::{self, Linux, Toy, ToyDisk};

/// A cluster, a workload and the faults that it meets.
#[derive(Debug, Clone, Copy)]
pub struct Scenario {
    /// What it is called on the command line.
    pub name: &'static str,
    /// What the guest does.
    pub workload: Workload,
    /// What it runs on.
    pub shape: Shape,
    faults: Faults,
}

/// The size of a guest and its cluster.
#[derive(Debug, Clone, Copy)]
pub struct Shape {
    /// How many node processes.
    pub nodes: usize,
    /// `--cpus`.
    pub cpus: usize,
    /// `--memory`.
    pub memory: &'static str,
    /// `--node-memory`. A tight one makes stripes wide, and a generous one makes them mirrors.
    pub node_memory: &'static str,
}

#[derive(Debug, Clone, Copy)]
enum Faults {
    /// So many different ones of [`Kind::MIXED`].
    Mixed(usize),
    /// These, in this order, against random targets.
    Listed(&'static [Kind]),
    /// These, in this order, against one role.
    Against(&'static str, &'static [Kind]),
    /// Every node in turn is killed or silently stopped.
    EachNode,
}

const THREE: Shape = Shape { nodes: 3, cpus: 6, memory: "128M", node_memory: "1G" };
const MIRRORED: Shape = Shape { nodes: 4, cpus: 8, memory: "128M", node_memory: "1G" };
const STRIPED: Shape = Shape { nodes: 5, cpus: 8, memory: "512M", node_memory: "200M" };
const SMALL_LINUX: Shape = Shape { nodes: 5, cpus: 5, memory: "512M", node_memory: "200M" };
const TEN_CAPPED: Shape = Shape { nodes: 10, cpus: 10, memory: "1G", node_memory: "180M" };

const RACE: Workload = Toy("test=race");
/// Its vCPUs seldom need each other, so it would run on across a cut unless it is frozen.
const LONERS: Workload = Toy("test=timer rounds=3000");
const MEMORY: Workload = Toy("test=memory rounds=1 bytes=128K");
const INTERRUPTS: Workload = Toy("test=interrupts rounds=1 queued=1 burst=8");

const fn scenario(name: &'static str, workload: Workload, shape: Shape, faults: Faults) -> Scenario {
    Scenario { name, workload, shape, faults }
}

/// All of them, the longest first.
pub const SCENARIOS: &[Scenario] = {
    use Faults::*;
    &[
        scenario("each-node", Linux, TEN_CAPPED, EachNode),
        scenario("cut-links", LONERS, STRIPED, Listed(&[CutLink, CutOneWay, CutLink])),
        scenario("long-freeze", Linux, SMALL_LINUX, Listed(&[LongSplit])),
        scenario("linux", Linux, SMALL_LINUX, Mixed(8)),
        scenario(
            "connection",
            Linux,
            SMALL_LINUX,
            Against("devices", &[Kill, Silence, Isolate, Drain, KillClient]),
        ),
        scenario("two-lost", Linux, SMALL_LINUX, Against("disk", &[Wipe, KillTwo])),
        scenario("full-disk", Linux, SMALL_LINUX, Against("disk", &[FullDisk, Wipe])),
        scenario("partitions", RACE, STRIPED, Listed(&[Isolate, Split, CutLink, CutOneWay, Mute, Deafen])),
        scenario("crashes", MEMORY, STRIPED, Listed(&[Kill, Wipe, Bounce, Silence, Kill, Wipe])),
        scenario("pauses", RACE, MIRRORED, Listed(&[ShortPause, LongPause, PauseTwo, ShortPause, LongPause])),
        scenario("zombies", MEMORY, STRIPED, Listed(&[Isolate, LongPause, Isolate, LongPause])),
        scenario("links", INTERRUPTS, STRIPED, Listed(&[Reset, SlowLinks, SlowLoss, ResetInRecovery])),
        scenario("second-fault", MEMORY, STRIPED, Listed(&[SecondFault, SecondFault, SecondFault])),
        scenario("three-nodes", RACE, THREE, Listed(&[Kill, LongPause, CutLink, Isolate])),
        scenario("power-loss", ToyDisk, MIRRORED, Against("disk", &[Wipe, Wipe, PowerLoss])),
        scenario("litmus", Toy("test=litmus rounds=1 placement=far layout=homes"), MIRRORED, Mixed(4)),
        scenario("race", RACE, STRIPED, Mixed(4)),
        scenario("memory", MEMORY, STRIPED, Mixed(4)),
        scenario("counter", Toy("test=counter rounds=50"), MIRRORED, Mixed(4)),
        scenario("interrupts", INTERRUPTS, MIRRORED, Mixed(4)),
        scenario("shootdown", Toy("test=shootdown rounds=4"), STRIPED, Mixed(4)),
        scenario("timer", Toy("test=timer rounds=8"), MIRRORED, Mixed(4)),
        scenario("clock", Toy("test=clock rounds=8"), STRIPED, Mixed(4)),
        scenario("disk", ToyDisk, STRIPED, Mixed(4)),
        scenario("net", Toy("test=net rounds=4"), MIRRORED, Mixed(4)),
    ]
};

impl Scenario {
    /// The scenario of that name.
    pub fn named(name: &str) -> Option<Self> {
        SCENARIOS.iter().find(|scenario| scenario.name == name).copied()
    }

    /// The faults of one run.
    pub fn plan(&self, random: &mut impl Rng) -> Vec<Fault> {
        let kinds: Vec<Kind> = match self.faults {
            Faults::Mixed(count) => Kind::MIXED.choose_multiple(random, count).copied().collect(),
            Faults::Listed(kinds) | Faults::Against(_, kinds) => kinds.to_vec(),
            Faults::EachNode => [Kill, Silence]
                .into_iter()
                .cycle()
                .skip(random.random_range(0..2))
                .take(self.shape.nodes)
                .collect(),
        };
        let mut target = |turn| match self.faults {
            Faults::Against(role, _) => Target::Role(role),
            Faults::EachNode => Target::Node(turn),
            _ => Target::MIXED[random.random_range(0..Target::MIXED.len())],
        };
        kinds.into_iter().enumerate().map(|(turn, kind)| Fault { kind, target: target(turn) }).collect()
    }
}
