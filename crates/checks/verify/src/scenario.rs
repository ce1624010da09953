//! The scenarios. Each is short: a long campaign is many runs with different seeds.

use rand::Rng;
use rand::seq::IndexedRandom;

use crate::fault::Kind::{self, *};
use crate::fault::Moment::*;
use crate::fault::Stage::*;
use crate::fault::{Fault, Target};
use crate::workload::Workload::{self, *};

/// A cluster, a workload and the faults that it meets.
#[derive(Debug, Clone, Copy)]
pub struct Scenario {
    /// What it is called on the command line.
    pub name: &'static str,
    /// What the guest does.
    pub workload: Workload,
    /// What it runs on.
    pub shape: Shape,
    /// What it must [reach](crate::judge::Reach).
    pub paths: &'static [&'static str],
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
    /// Whether the nodes are kept from gathering the vCPUs.
    pub is_spread: bool,
    /// How many cores each node takes itself to have, if not the host's. vCPUs that outnumber them share TLBs.
    pub cores: Option<usize>,
    /// When the nodes fetch single cache lines, if not as they would by default.
    pub lines: Option<&'static str>,
    /// The heuristics that they do without.
    pub without: Option<&'static str>,
    /// `--node-disk`, if not the default.
    pub node_disk: Option<&'static str>,
    /// `--one-parity`.
    pub has_one_parity: bool,
    /// `--add-round-trip`.
    pub round_trip_us: Option<u32>,
    /// Whether the nodes run on disks that can hang or fill, which slows their system calls.
    pub has_faulty_disks: bool,
    /// Whether clients reach the nodes through a switchboard, and an idle node stands by.
    pub has_switchboard: bool,
    /// Whether `status` is asked without a rest while a fault lasts.
    pub is_monitored: bool,
}

#[derive(Debug, Clone, Copy)]
enum Faults {
    /// So many different ones of [`Kind::MIXED`].
    Mixed(usize),
    /// These, in this order, against random targets.
    Listed(&'static [Kind]),
    /// So many of [`Kind::MIXED`], and then these.
    MixedThen(usize, &'static [Kind]),
    /// These, in this order, against one role.
    Against(&'static str, &'static [Kind]),
    /// These, in this order, each against its own target.
    Aimed(&'static [(Kind, Target)]),
    /// Every node in turn is killed or silently stopped.
    EachNode,
}

const THREE: Shape = shape(3, 6, "128M", "1G");
const MIRRORED: Shape = shape(4, 8, "128M", "1G");
const PAIRS: Shape = Shape { cores: Some(2), ..MIRRORED };
const STRIPED: Shape = shape(5, 8, "512M", "200M");
/// A second fault in a repair freezes it.
const ONE_PARITY: Shape = Shape { has_one_parity: true, ..STRIPED };
const SMALL_LINUX: Shape = shape(5, 5, "512M", "200M");
/// Each node has two vCPUs, which share its near pages.
const PAIRED_LINUX: Shape = Shape { cores: Some(2), ..shape(4, 8, "512M", "320M") };
const TEN_CAPPED: Shape = shape(10, 10, "1G", "180M");
const OVERCOMMITTED: Shape = Shape { cores: Some(2), ..shape(4, 16, "128M", "1G") };
/// Each node's share of the cores is enough for a dedicated poller, and too few for its vCPUs.
const WITH_POLLER: Shape = Shape { cores: Some(6), ..shape(4, 32, "128M", "1G") };
/// So tight that one node is left as a hub, and that copies are evicted.
const WITH_HUB: Shape = shape(8, 8, "64M", "16M");
/// The same for Linux, with more vCPUs than the hub has cores.
const LINUX_WITH_HUB: Shape = Shape { cores: Some(2), ..shape(8, 8, "256M", "56M") };
/// With its copies compressed, a table that is counted in seconds would nearly fit.
const SHORT_OF_PAGES: Shape =
    Shape { lines: Some("adaptive"), without: Some("compression"), ..LINUX_WITH_HUB };
/// Links so slow that the vCPUs are gathered, on a node that has a core for every fourth.
const STARVED: Shape = Shape { cores: Some(2), round_trip_us: Some(1000), ..shape(5, 8, "2G", "1G") };
/// Slow links draw each step of a failover out, so that `status` is sure to be asked during it.
const MONITORED: Shape = Shape { is_monitored: true, round_trip_us: Some(10_000), ..STRIPED };
/// A loss goes unnoticed for long enough that a second fault can be aimed at that time.
const SLOW_TO_NOTICE: Shape = Shape { without: Some("keepalives"), ..STRIPED };
/// The guest is larger than all of its nodes' RAM.
const SPILLING: Shape = Shape { node_disk: Some("64M"), ..shape(4, 8, "64M", "12M") };
/// The counter outgrows any one node, and gathered vCPUs have a single core.
const CAPPED_LINUX: Shape = Shape { cores: Some(1), lines: Some("chunks"), ..shape(5, 5, "256M", "74M") };

const RACE: Workload = Toy("test=race");
/// Its vCPUs seldom need each other, so it would run on across a cut unless it is frozen.
const LONERS: Workload = Toy("test=timer rounds=3000");
const MEMORY: Workload = Toy("test=memory rounds=1 bytes=128K");
const INTERRUPTS: Workload = Toy("test=interrupts rounds=1 queued=1 burst=8");

const LITMUS: Workload = Toy("test=litmus rounds=1 placement=far layout=homes");
/// Pairs of neighbours race in code that is translated, where only a fence keeps a store from lingering in a core.
const HOT_LITMUS: Workload = Toy("test=litmus rounds=4 hot=1 team=2 placement=near flavour=fenced");
/// The variables lie on one line, on one page, and at different homes.
const LINE_LITMUS: Workload = Toy("test=litmus rounds=1 placement=far");
/// Pairs race between nodes in translated code, which finds lines by itself.
const HOT_LINE_LITMUS: Workload = Toy("test=litmus rounds=4 hot=1 team=2 placement=far flavour=fenced");
/// Only user mode runs in chunks.
const USER_LITMUS: Workload = Toy("test=litmus rounds=1 placement=far user=1");
/// It does not compress, and is larger than a node.
const FAR_TABLE: Workload = FarLinux(128);
const COUNTER: Workload = Toy("test=counter rounds=500 spin=1");
const SHOOTDOWN: Workload = Toy("test=shootdown rounds=4");
const HOT_PAGE: Workload = Toy("test=counter rounds=20000 method=atomic");
const MUCH_MEMORY: Workload = Toy("test=memory rounds=1 bytes=4M");

/// Gathered vCPUs have no rivals to recall their lines.
const LINES_FOUGHT_OVER: &[&str] =
    &["line_requests", "line_recalls", "line_write_backs", "runahead_instructions"];
const LINES_GATHERED: &[&str] = &["line_requests", "line_write_backs", "runahead_instructions", "gatherings"];
/// A chunk is stale only if another has changed what it read, so chunks have raced.
const CHUNKS_RACED: &[&str] = &["chunks", "stale_chunks", "followed_loads"];

const DEVICES: Target = Target::Role("devices");
const IN_RECOVERY: &[Kind] = &[
    SecondFaultAt(Soon),
    SecondFaultAt(FirstOutput),
    SecondFaultAt(NewView),
    SecondFaultAt(FirstOutput),
    SecondFaultAt(Soon),
    SecondFaultAt(NewView),
];
const IN_REBUILD: &[Kind] = &[
    SecondFaultAt(Repair),
    ResetInRebuild,
    SecondFaultAt(Repair),
    SecondFaultAt(Repair),
    SecondFaultAt(EndOfSeeding),
    SecondFaultAt(EndOfGrace),
];
const IN_RESUME: &[Kind] = &[
    PowerLossAt(Loading),
    PowerLossAt(Adopted),
    PowerLossAt(Recorded),
    PowerLossAt(Started),
    PowerLossAt(Released),
];
const LARGE_PACKETS: &[Kind] = &[LoseLargePackets, LoseLargeInbound, LoseLargeOutbound, NarrowLink];

const fn shape(nodes: usize, cpus: usize, memory: &'static str, node_memory: &'static str) -> Shape {
    Shape {
        nodes,
        cpus,
        memory,
        node_memory,
        is_spread: false,
        cores: None,
        lines: None,
        without: None,
        node_disk: None,
        has_one_parity: false,
        round_trip_us: None,
        has_faulty_disks: false,
        has_switchboard: false,
        is_monitored: false,
    }
}

const fn spread(shape: Shape) -> Shape {
    Shape { is_spread: true, ..shape }
}

const fn by_lines(shape: Shape) -> Shape {
    Shape { lines: Some("eager"), ..shape }
}

const fn in_chunks(shape: Shape) -> Shape {
    Shape { lines: Some("eager-chunks"), ..shape }
}

const fn on_faulty_disks(shape: Shape) -> Shape {
    Shape { has_faulty_disks: true, ..shape }
}

const fn scenario(name: &'static str, workload: Workload, shape: Shape, faults: Faults) -> Scenario {
    Scenario { name, workload, shape, faults, paths: &[] }
}

/// All of them, the longest first.
pub const SCENARIOS: &[Scenario] = {
    use Faults::*;
    &[
        scenario("each-node", Linux, TEN_CAPPED, EachNode),
        scenario("cut-links", LONERS, STRIPED, Listed(&[CutLink, CutOneWay, CutLink])),
        scenario("long-freeze", Linux, SMALL_LINUX, Listed(&[LongSplit])),
        scenario("thrashing", ThrashingLinux, LINUX_WITH_HUB, Against("hub", &[Bounce, Silence, Bounce]))
            .reaching(&[
                "hub",
                "evictions",
                "temporary_frames",
                "promotions",
                "credited_writes",
                "gatherings",
            ]),
        scenario("overflowing", OverflowingLinux, LINUX_WITH_HUB, Against("hub", &[Bounce, Silence, Bounce]))
            .reaching(&["hub", "evictions", "credited_writes", "gatherings"]),
        scenario("starvation", BusyLinux, STARVED, Against("devices", &[Kill, Kill])).reaching(&["gathered"]),
        scenario(
            "hung-replica",
            Linux,
            on_faulty_disks(SMALL_LINUX),
            Aimed(&[(HungReplica, Target::SecondReplica), (HungReplica, DEVICES)]),
        ),
        scenario(
            "thrashing-lines",
            CountingLinux,
            SHORT_OF_PAGES,
            Against("hub", &[Bounce, Silence, Bounce]),
        )
        .reaching(&["evictions", "line_requests", "line_write_backs", "runahead_instructions"]),
        scenario("steered-counter", SkewedLinux(33_000), CAPPED_LINUX, Listed(&[Kill, LongPause, Isolate]))
            .reaching(&["in_chunks", "stale_chunks", "gatherings"]),
        scenario(
            "far-hub",
            FAR_TABLE,
            Shape { lines: Some("chunks"), ..LINUX_WITH_HUB },
            Against("hub", &[Bounce, Silence]),
        )
        .reaching(&["hub", "in_chunks", "stale_chunks", "fence_messages"]),
        scenario(
            "far-suspend",
            FAR_TABLE,
            Shape { node_memory: "96M", ..CAPPED_LINUX },
            Aimed(&[(Suspend, Target::Any), (Kill, DEVICES), (Drain, Target::Any)]),
        )
        .reaching(&["in_chunks", "stale_chunks", "fence_messages"]),
        scenario(
            "chunk-counter",
            SkewedLinux(4096),
            spread(in_chunks(PAIRED_LINUX)),
            Listed(&[Kill, LongPause, Isolate]),
        )
        .reaching(CHUNKS_RACED),
        scenario(
            "chunk-litmus",
            RacingLinux("litmus 300"),
            spread(in_chunks(PAIRED_LINUX)),
            Listed(&[Kill, Drain]),
        )
        .reaching(CHUNKS_RACED),
        scenario(
            "chunk-upsets",
            RacingLinux("upsets 10"),
            spread(in_chunks(PAIRED_LINUX)),
            Listed(&[Kill, Silence]),
        )
        .reaching(CHUNKS_RACED),
        scenario(
            "gathered-chunk-upsets",
            RacingLinux("upsets 10"),
            in_chunks(PAIRED_LINUX),
            MixedThen(1, &[Kill]),
        )
        .reaching(&["chunks", "stale_chunks", "gatherings"]),
        scenario("spread-line-linux", Linux, spread(by_lines(SMALL_LINUX)), Listed(&[Kill, Silence, Drain]))
            .reaching(LINES_FOUGHT_OVER),
        scenario("line-linux", Linux, by_lines(SMALL_LINUX), MixedThen(3, &[Kill, Isolate, Drain]))
            .reaching(LINES_GATHERED),
        scenario(
            "suspend",
            Linux,
            SMALL_LINUX,
            Aimed(&[(LossInSuspend, DEVICES), (SuspendAndWipe, DEVICES), (Suspend, Target::Any)]),
        ),
        scenario(
            "spread-suspend",
            MUCH_MEMORY,
            spread(WITH_HUB),
            Listed(&[PowerLossInSuspend, SuspendAndDamage, Kill]),
        ),
        scenario(
            "spilled-suspend",
            Toy("test=memory rounds=1 bytes=6M"),
            SPILLING,
            Listed(&[Suspend, SuspendAndWipe]),
        ),
        scenario("cut-resume", MUCH_MEMORY, spread(STRIPED), Against("devices", IN_RESUME)),
        scenario("cut-held", ToyDisk, on_faulty_disks(MIRRORED), Listed(&[PowerLossAt(Held)])),
        scenario("cut-saving", ToyDisk, on_faulty_disks(MIRRORED), Listed(&[PowerLossAt(Saving)])),
        scenario(
            "starved-one-core",
            BusyLinux,
            Shape { cores: Some(1), ..STARVED },
            Against("devices", &[Kill, Kill]),
        ),
        scenario(
            "starved-crowd",
            BusyLinux,
            Shape { cpus: 16, ..STARVED },
            Against("devices", &[Kill, Kill]),
        ),
        scenario(
            "starved-four-cores",
            BusyLinux,
            Shape { cpus: 16, cores: Some(4), ..STARVED },
            Against("devices", &[Kill, Kill]),
        ),
        scenario("starved-narrow", BusyLinux, STARVED, Against("devices", &[SlowLoss, SlowLoss])),
        scenario("linux", Linux, SMALL_LINUX, Mixed(8)),
        scenario(
            "connection",
            Linux,
            SMALL_LINUX,
            Against("devices", &[Kill, Silence, Isolate, Drain, KillClient]),
        ),
        scenario("two-lost", Linux, SMALL_LINUX, Against("disk", &[Wipe, KillTwo])),
        scenario("full-disk", Linux, SMALL_LINUX, Against("disk", &[FullDisk, Wipe])),
        scenario("damaged-replica", ReadingLinux, SMALL_LINUX, Aimed(&[(DamagedReplica, DEVICES)])),
        scenario(
            "damaged-spill",
            Toy("test=memory rounds=1 bytes=6M"),
            SPILLING,
            Aimed(&[(DamagedSpill, Target::MostSpilled)]),
        ),
        scenario("small-mtu", Linux, SMALL_LINUX, Aimed(&[(ShrinkMtu, Target::Any), (ShrinkMtu, DEVICES)])),
        scenario("spread-small-mtu", MEMORY, spread(STRIPED), Listed(&[ShrinkMtu])),
        scenario(
            "hung-log",
            Linux,
            on_faulty_disks(SMALL_LINUX),
            Listed(&[LossBesideHungLog, LossBesideHungLog]),
        ),
        scenario(
            "hung-folder",
            RACE,
            on_faulty_disks(MIRRORED),
            Listed(&[LossBesideHungFolder, LossBesideHungFolder]),
        ),
        scenario("mishaps", ToyDisk, MIRRORED, Against("disk", &[PowerLossAndMishaps])),
        scenario(
            "damaged-last-replica",
            Job,
            SMALL_LINUX,
            Aimed(&[(DamagedLastReplica, Target::SecondReplica)]),
        ),
        scenario("full-disks", Job, on_faulty_disks(SMALL_LINUX), Listed(&[FullDisks])),
        scenario("terminate", Job, SMALL_LINUX, Against("devices", &[Terminate])),
        scenario("interrupt", Job, SMALL_LINUX, Listed(&[Interrupt])),
        scenario("copy-out", Job, SMALL_LINUX, Against("devices", &[TerminateInCopyOut])),
        scenario("forced-copy-out", Job, SMALL_LINUX, Against("devices", &[ForceInCopyOut])),
        scenario(
            "old-client",
            Linux,
            SMALL_LINUX,
            Aimed(&[(OldClient, Target::Any), (Kill, DEVICES), (OldClient, Target::Any)]),
        ),
        scenario("redirect", Linux, Shape { has_switchboard: true, ..SMALL_LINUX }, Listed(&[Redirect])),
        scenario(
            "monitored",
            LONERS,
            MONITORED,
            Listed(&[Isolate, Silence, Isolate, Kill, Isolate, LongPause]),
        ),
        scenario("partitions", RACE, STRIPED, Listed(&[Isolate, Split, CutLink, CutOneWay, Mute, Deafen])),
        scenario("large-packets", MEMORY, spread(STRIPED), Listed(LARGE_PACKETS)),
        scenario("crashes", MEMORY, STRIPED, Listed(&[Kill, Wipe, Bounce, Silence, Kill, Wipe])),
        scenario("pauses", RACE, MIRRORED, Listed(&[ShortPause, LongPause, PauseTwo, ShortPause, LongPause])),
        scenario("zombies", MEMORY, STRIPED, Listed(&[Isolate, LongPause, Isolate, LongPause])),
        scenario("links", INTERRUPTS, STRIPED, Listed(&[Reset, SlowLinks, SlowLoss, ResetInRecovery])),
        scenario("second-fault", MEMORY, SLOW_TO_NOTICE, Listed(IN_RECOVERY)).reaching(&[
            "old_view",
            "lost_in_repair",
            "first_output",
        ]),
        scenario("rebuild", MUCH_MEMORY, ONE_PARITY, Listed(IN_REBUILD))
            .reaching(&["unprotected", "end_of_seeding"]),
        scenario("spread-rebuild", MUCH_MEMORY, spread(ONE_PARITY), Listed(IN_REBUILD))
            .reaching(&["unprotected", "end_of_seeding"]),
        scenario(
            "second-loss",
            MUCH_MEMORY,
            spread(STRIPED),
            Listed(&[SecondFaultAt(Repair), SecondFaultAt(NewView), SecondFaultAt(EndOfSeeding)]),
        )
        .reaching(&["lost_in_repair"]),
        scenario("three-nodes", RACE, THREE, Listed(&[Kill, LongPause, CutLink, Isolate])),
        scenario("power-loss", ToyDisk, MIRRORED, Against("disk", &[Wipe, Wipe, PowerLoss])),
        scenario("litmus", LITMUS, MIRRORED, Mixed(4)).reaching(&["gatherings", "credited_writes"]),
        scenario("hub", MUCH_MEMORY, WITH_HUB, Against("hub", &[Kill, Silence, Drain, Isolate])).reaching(&[
            "hub",
            "evictions",
            "prefetches",
            "write_backs",
        ]),
        scenario("spread-hub", MUCH_MEMORY, spread(WITH_HUB), Listed(&[Kill, LongPause, Wipe, Drain]))
            .reaching(&["hub", "evictions", "prefetches", "write_backs"]),
        scenario("spread-linux", Linux, spread(SMALL_LINUX), Listed(&[Kill, Silence, Drain, Isolate]))
            .reaching(&["delegations", "write_backs", "prefetches", "shed_frames", "fence_messages"]),
        scenario("spread-litmus", LITMUS, spread(MIRRORED), Mixed(4)),
        scenario("hot-litmus", HOT_LITMUS, spread(PAIRS), Mixed(4)),
        scenario("gathered-hot-litmus", HOT_LITMUS, PAIRS, Mixed(4)).reaching(&["gatherings"]),
        scenario("spread-race", RACE, spread(STRIPED), Mixed(4)),
        scenario("spread-memory", MEMORY, spread(STRIPED), Listed(&[Kill, Wipe, Bounce, Silence]))
            .reaching(&["write_backs", "prefetches"]),
        // The last node has no vCPU, and is home to all that the program checks and to nothing that it needs in order to run.
        scenario(
            "lost-data",
            Toy("test=memory rounds=1 bytes=256K home=4"),
            spread(Shape { cpus: 4, ..STRIPED }),
            Aimed(&[(Kill, Target::Node(4)), (Wipe, Target::Node(4))]),
        ),
        scenario(
            "spread-zombies",
            MEMORY,
            spread(STRIPED),
            Listed(&[Isolate, LongPause, Isolate, LongPause]),
        ),
        scenario("spread-interrupts", INTERRUPTS, spread(MIRRORED), Mixed(4)),
        scenario("spread-shootdown", SHOOTDOWN, spread(OVERCOMMITTED), Mixed(4))
            .reaching(&["fence_messages"]),
        scenario(
            "dedicated-poller",
            SHOOTDOWN,
            spread(WITH_POLLER),
            Listed(&[Kill, Reset, LongPause, Drain]),
        )
        .reaching(&["dedicated_polls"]),
        scenario("spread-counter", Toy("test=counter rounds=50 spin=1"), spread(MIRRORED), Mixed(4))
            .reaching(&["delegations"]),
        scenario("hot-page", HOT_PAGE, spread(OVERCOMMITTED), Listed(&[Kill, LongPause, Drain, Isolate]))
            .reaching(&["time_slices"]),
        scenario("gathered", SHOOTDOWN, OVERCOMMITTED, Listed(&[SlowLinks, SlowLoss, Kill, Drain]))
            .reaching(&["gatherings"]),
        scenario("spread-line-litmus", LINE_LITMUS, spread(by_lines(MIRRORED)), Mixed(4))
            .reaching(LINES_FOUGHT_OVER),
        scenario("hot-line-litmus", HOT_LINE_LITMUS, spread(by_lines(PAIRS)), Mixed(4))
            .reaching(LINES_FOUGHT_OVER),
        scenario("line-litmus", HOT_LITMUS, by_lines(PAIRS), MixedThen(2, &[Kill, Drain]))
            .reaching(LINES_GATHERED),
        scenario("spread-line-race", RACE, spread(by_lines(STRIPED)), Mixed(4)).reaching(LINES_FOUGHT_OVER),
        scenario("line-race", RACE, by_lines(STRIPED), MixedThen(2, &[Kill, Drain])).reaching(LINES_GATHERED),
        scenario("spread-line-counter", COUNTER, spread(by_lines(MIRRORED)), Mixed(4))
            .reaching(LINES_FOUGHT_OVER),
        scenario("line-counter", COUNTER, by_lines(MIRRORED), MixedThen(2, &[Kill, Drain]))
            .reaching(LINES_GATHERED),
        scenario(
            "spread-line-memory",
            MEMORY,
            spread(by_lines(STRIPED)),
            Listed(&[Kill, Wipe, Bounce, Silence]),
        )
        .reaching(LINES_FOUGHT_OVER),
        scenario("line-memory", MEMORY, by_lines(STRIPED), MixedThen(2, &[Kill, Drain]))
            .reaching(LINES_GATHERED),
        scenario("spread-line-shootdown", SHOOTDOWN, spread(by_lines(OVERCOMMITTED)), Listed(&[Kill, Drain]))
            .reaching(LINES_FOUGHT_OVER),
        scenario("user-litmus", USER_LITMUS, spread(in_chunks(PAIRS)), Listed(&[Kill, LongPause]))
            .reaching(&["chunks", "stale_chunks"]),
        scenario("user-race", Toy("test=race user=1"), spread(in_chunks(STRIPED)), Mixed(2))
            .reaching(&["chunks", "stale_chunks"]),
        scenario("race", RACE, STRIPED, Mixed(4)),
        scenario("memory", MEMORY, STRIPED, Mixed(4)),
        scenario("counter", Toy("test=counter rounds=50"), MIRRORED, Mixed(4)),
        scenario("interrupts", INTERRUPTS, MIRRORED, Mixed(4)),
        scenario("shootdown", SHOOTDOWN, STRIPED, Mixed(4)),
        scenario("asid", Toy("test=asid rounds=1"), OVERCOMMITTED, Listed(&[Kill, Drain])),
        scenario("timer", Toy("test=timer rounds=8"), MIRRORED, Mixed(4)),
        scenario("clock", Toy("test=clock rounds=8"), STRIPED, Mixed(4)),
        scenario("disk", ToyDisk, STRIPED, Mixed(4)),
        scenario("net", Toy("test=net rounds=4"), MIRRORED, Mixed(4)),
    ]
};

impl Scenario {
    const fn reaching(self, paths: &'static [&'static str]) -> Self {
        Self { paths, ..self }
    }

    /// The same with no gathering, unless that is what it is for.
    pub fn kept_spread(self) -> Self {
        if self.paths.contains(&"gatherings") { self } else { Self { shape: spread(self.shape), ..self } }
    }

    /// Whether it waits for the nodes to choose chunks, which they need not do on a loaded host.
    pub fn needs_quiet_host(&self) -> bool {
        self.paths.contains(&"in_chunks")
    }

    /// The scenario of that name.
    pub fn named(name: &str) -> Option<Self> {
        SCENARIOS.iter().find(|scenario| scenario.name == name).copied()
    }

    /// The faults of one run.
    pub fn plan(&self, random: &mut impl Rng) -> Vec<Fault> {
        let kinds: Vec<Kind> = match self.faults {
            Faults::Mixed(count) => Kind::MIXED.choose_multiple(random, count).copied().collect(),
            Faults::MixedThen(count, kinds) => {
                Kind::MIXED.choose_multiple(random, count).chain(kinds).copied().collect()
            }
            Faults::Listed(kinds) | Faults::Against(_, kinds) => kinds.to_vec(),
            Faults::Aimed(faults) => faults.iter().map(|&(kind, _)| kind).collect(),
            Faults::EachNode => [Kill, Silence]
                .into_iter()
                .cycle()
                .skip(random.random_range(0..2))
                .take(self.shape.nodes)
                .collect(),
        };
        let mut target = |turn: usize| match self.faults {
            Faults::Against(role, _) => Target::Role(role),
            Faults::Aimed(faults) => faults[turn].1,
            Faults::EachNode => Target::Node(turn),
            _ => Target::MIXED[random.random_range(0..Target::MIXED.len())],
        };
        kinds.into_iter().enumerate().map(|(turn, kind)| Fault { kind, target: target(turn) }).collect()
    }
}
