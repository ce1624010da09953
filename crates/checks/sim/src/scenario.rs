//! What a seed chooses before the run starts: the cluster, the guest and the speed of things.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use spanvm_board::boot::Segment;
use spanvm_board::{Config, DiskConfig};
use spanvm_engine::{BootSpec, Switches};
use spanvm_membership::{Member, Shape, first_view};
use spanvm_units::{GuestTime, Medium, NodeId, PAGE_BYTES, PageNumber, Tolerance, ViewId};

use crate::threads;

use crate::pairs::Pair;
use crate::power::DISK_BYTES;

const GUEST_CODE: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/guest.bin"));
const SWEEPING_CODE: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/sweeping.bin"));
const CLEARING_CODE: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/clearing.bin"));
const FILLING_CODE: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/filling.bin"));
const STREAMING_CODE: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/streaming.bin"));
const SCATTERING_CODE: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/scattering.bin"));
const EXCHANGING_CODE: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/exchanging.bin"));
const SLAB_PAGES: u32 = 4;
/// As in `guest.c`.
const CLEARED_PAGES: u32 = 96;
const FILLED_PAGES: u32 = 192;
pub(crate) const ROOMY_BUDGET_PAGES: u32 = 4096;

/// The kind of a run. Its seed chooses the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::Args)]
pub struct Setup {
    /// What may go wrong.
    #[arg(long, value_enum, default_value_t = Faults::All)]
    pub faults: Faults,
    /// What the guest does.
    #[arg(long, value_enum, default_value_t = Work::Mixed)]
    pub work: Work,
    /// How many cores the nodes take themselves to have.
    #[arg(long, value_enum, default_value_t = Cores::Many)]
    pub cores: Cores,
    /// How many frames the nodes have.
    #[arg(long, value_enum, default_value_t = Frames::Plenty)]
    pub frames: Frames,
}

/// What may go wrong in a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Faults {
    /// Delays, reordering across lanes and reconnects, with and without protection.
    Network,
    /// Also crashes, restarts, pauses, cuts, joins and drains, with protection.
    All,
    /// The same, with faults aimed at the end of a failover's recovery grace.
    Late,
    /// The same, with faults aimed at the rebuild and the seeding that output is held for.
    InRepair,
    /// As `all`, but every crash waits until it can be survived, so that no run is excused from finishing.
    Survivable,
    /// As `survivable`, with a second parity, so that crashes come in the midst of repairs.
    SecondParity,
    /// Two nodes of a guest with a second parity crash. The seed counts through every pair, and every timing.
    Pairs,
    /// As many nodes crash together as `survives` says, beside full, failed and hung disks, joins and drains.
    Promised,
    /// As `survivable`, with suspensions, after which a share may be missing.
    Suspensions,
    /// The nodes keep redo logs, and all lose power or are suspended, again and again.
    Power,
    /// The same, amid the faults of `survivable`.
    PowerAndAll,
    /// The same, while the disks under some logs hang or fail.
    PowerAndBadLogs,
    /// Those disks, beside logs that lapse and so never hold output.
    PowerAndLapses,
}

impl Faults {
    pub(crate) fn keeps_logs(self) -> bool {
        matches!(self, Self::Power | Self::PowerAndAll | Self::PowerAndBadLogs | Self::PowerAndLapses)
    }

    pub(crate) fn stops_all_nodes(self) -> bool {
        self.keeps_logs() || self == Self::Suspensions
    }

    /// Whether each new view draws the next fault.
    pub(crate) fn follow_views(self) -> bool {
        matches!(self, Self::Late | Self::InRepair)
    }
}

/// What the guest does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Work {
    /// A little of everything, on many pages.
    Mixed,
    /// Mostly counts and ticket locks on two pages, which reaches delegations and time slices.
    Contended,
    /// As `mixed`, with sweeps over consecutive pages, which are fetched ahead.
    Sweeping,
    /// As `contended`, with the same sweeps.
    ContendedSweeping,
    /// As `mixed`, with a program that counts at random in a table, which reaches deep runahead.
    Scattering,
    /// As `mixed`, with new memory that is cleared and now and then written, which reaches leases.
    Clearing,
    /// As `mixed`, with input, and writes to a disk that are read back.
    Exchanging,
    /// As `mixed`, with new memory that is filled with zeros and patterns, which reaches drafts.
    Filling,
    /// As `filling`, but most pages get dense data, which reaches drafts on credit.
    Streaming,
    /// The threads of one program share locks and counters in user mode, with paging, which reaches chunks.
    Threads,
    /// As `threads`, with numbered interrupts and many shootdowns, which must reach harts that are lent.
    CallingThreads,
    /// As `Threads`, with loops of quick system calls, across which chunks keep their holds.
    TrappingThreads,
}

/// How many cores the nodes take themselves to have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Cores {
    /// More than there are vCPUs, so that each has a TLB of its own.
    Many,
    /// One, so that vCPUs share TLBs.
    One,
    /// One, two or many, so that vCPUs move between nodes that share TLBs and nodes that do not.
    Unequal,
    /// One, and half of the time one of the two workers runs only boosted vCPUs.
    DedicatedPoller,
}

/// How many frames the nodes have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Frames {
    /// More than any guest here needs, unless frames leak.
    Plenty,
    /// Too few, so that copies are compressed and evicted all the time.
    Few,
    /// As `plenty`, but the nodes say that their folders have little or no room, so views must do with less.
    NoDisk,
    /// As `plenty`, but a folder may turn out full or hung when a view asks for the room that it has reported.
    FickleDisk,
    /// As `plenty`, with any second parity on disk.
    Logged,
    /// As `fickle-disk`, with any second parity on a disk that now and then takes no more of it.
    FickleLogs,
}

impl Frames {
    pub(crate) const PLENTY: usize = 1024;

    pub(crate) fn of(self, node: NodeId) -> usize {
        match self {
            Self::Plenty | Self::NoDisk | Self::FickleDisk | Self::Logged | Self::FickleLogs => Self::PLENTY,
            Self::Few => [8, 24, 48, 80][node.0 as usize % 4],
        }
    }

    fn second_parity(self) -> Medium {
        if matches!(self, Self::Logged | Self::FickleLogs) { Medium::Disk } else { Medium::Ram }
    }

    /// Whether a node's logs are lost as soon as they need their disk. That is so for one node in four, in three early views.
    pub(crate) fn loses_logs(self, view: ViewId, node: NodeId) -> bool {
        self == Self::FickleLogs && [1, 4, 7].contains(&view.0) && (view.0 + node.0).is_multiple_of(4)
    }

    pub(crate) fn spill_pages(self, node: NodeId) -> u32 {
        match self {
            Self::NoDisk => node.0 % 3 * SLAB_PAGES,
            Self::FickleDisk | Self::FickleLogs => ROOMY_BUDGET_PAGES,
            Self::Plenty | Self::Few | Self::Logged => u32::MAX,
        }
    }

    /// Whether a node's claim of room is met, unless it hangs. Among fickle disks, one in three is full or hung in every other view.
    pub(crate) fn claim(self, view: ViewId, node: NodeId) -> Option<bool> {
        match (self, view.0 % 2, (view.0 / 2 + node.0) % 6) {
            (Self::FickleDisk | Self::FickleLogs, 0, 0) => None,
            (Self::FickleDisk | Self::FickleLogs, 0, 3) => Some(false),
            _ => Some(true),
        }
    }
}

impl Cores {
    pub(crate) fn of(self, node: NodeId) -> usize {
        match self {
            Self::Many => 16,
            Self::One | Self::DedicatedPoller => 1,
            Self::Unequal => [1, 2, 16][node.0 as usize % 3],
        }
    }
}

pub(crate) struct Scenario {
    pub setup: Setup,
    pub switches: Switches,
    pub spec: BootSpec,
    pub segments: Vec<Segment>,
    /// The usual delay of a message, and the usual length of a worker's turn.
    pub latency: Duration,
    pub turn: Duration,
    /// About how long the guest runs if nothing stops it.
    pub length: Duration,
}

impl Scenario {
    pub fn choose(seed: u64, rng: &mut ChaCha8Rng, setup: Setup, switches: Switches) -> Self {
        let Setup { faults, work, .. } = setup;
        let (nodes, protect, seconds) = match faults {
            Faults::Network => (rng.random_range(1..=6), rng.random(), 1),
            Faults::SecondParity => (rng.random_range(3..=8), true, rng.random_range(2..=8)),
            Faults::Promised => (rng.random_range(4..=8), true, rng.random_range(2..=6)),
            Faults::Suspensions
            | Faults::Power
            | Faults::PowerAndAll
            | Faults::PowerAndBadLogs
            | Faults::PowerAndLapses => (rng.random_range(3..=8), true, rng.random_range(2..=8)),
            Faults::Pairs => (Pair::of(seed).nodes, true, 4),
            Faults::All | Faults::Late | Faults::InRepair | Faults::Survivable => {
                (rng.random_range(3..=6), true, rng.random_range(2..=8))
            }
        };
        let vcpus = rng.random_range(2..=10);
        let shared_pages = rng.random_range(9..=100);
        let (has_threads, image) = (threads::image(work).is_some(), threads::image(work).unwrap_or_default());
        let fixed_pages = match work {
            _ if has_threads => threads::FIXED_PAGES,
            Work::Clearing => 2 + CLEARED_PAGES,
            Work::Filling | Work::Streaming => 2 + FILLED_PAGES,
            _ => 2,
        };
        let ram_pages = (fixed_pages + u32::from(vcpus) + shared_pages).max(nodes * SLAB_PAGES);
        let two_losses = Tolerance::two_losses(setup.frames.second_parity());
        let shape = Shape {
            vcpus,
            ram_pages,
            slab_pages: SLAB_PAGES,
            protect: protect && nodes >= 3,
            interpret: false,
            disk_pages: 0,
            allows_hub: true,
            tolerance: match faults {
                Faults::SecondParity => {
                    Tolerance { evict_after_s: seed.is_multiple_of(2).then_some(3), ..two_losses }
                }
                Faults::Pairs => Tolerance { evict_after_s: Pair::of(seed).evict_after_s(), ..two_losses },
                Faults::Promised if !seed.is_multiple_of(5) => two_losses,
                _ if faults.stops_all_nodes() && seed.is_multiple_of(2) => two_losses,
                _ => Tolerance::ONE_LOSS,
            },
        };

        let steps = rng.random_range(50..=300);
        // The guest sleeps after one step in four, for half of the longest sleep on average.
        let longest_sleep = seconds * GuestTime::TICKS_PER_SECOND * 8 / steps;
        let contends = has_threads || matches!(work, Work::Contended | Work::ContendedSweeping);
        let code = match work {
            Work::Mixed | Work::Contended => GUEST_CODE,
            Work::Sweeping | Work::ContendedSweeping => SWEEPING_CODE,
            Work::Scattering => SCATTERING_CODE,
            Work::Clearing => CLEARING_CODE,
            Work::Exchanging => EXCHANGING_CODE,
            Work::Filling => FILLING_CODE,
            Work::Streaming => STREAMING_CODE,
            Work::Threads | Work::CallingThreads | Work::TrappingThreads => threads::kernel(image),
        };
        let plan = [rng.random(), vcpus.into(), shared_pages.into(), steps, longest_sleep, contends.into()];
        let segment = |page, bytes| Segment { address: PageNumber(page).address(), bytes };
        let micros =
            |choices: &[u64], rng: &mut ChaCha8Rng| Duration::from_micros(*choices.choose(rng).unwrap());
        let (mut spec, latency) =
            (boot_spec(rng, shape, nodes, setup.frames), micros(&[10, 200, 1500, 4000], rng));
        if work == Work::Exchanging {
            spec.board.disks.push(DiskConfig {
                serial: String::new(),
                bytes: DISK_BYTES,
                halts_on_error: true,
            });
        }
        // On the slowest network the other steps leave little time, and a node fetches few lines.
        let most_scattered: u64 = match work {
            Work::Scattering if latency < Duration::from_millis(4) => 400,
            Work::Scattering => 20,
            _ => 0,
        };
        let ticks_grow = !switches.is_on(spanvm_engine::Heuristic::TimerHold);
        let plan: Vec<u8> =
            plan.into_iter().chain([most_scattered, ticks_grow.into()]).flat_map(u64::to_le_bytes).collect();
        let mut segments = vec![segment(0, code.to_vec()), segment(1, plan)];
        if has_threads {
            segments.extend(threads::program(image, ram_pages));
        }
        Self {
            setup,
            switches,
            spec,
            segments,
            latency,
            // Spinning in the shortest turns, while a node is paused, would take millions of them.
            turn: micros(&[if contends { 20 } else { 2 }, 50, 500], rng),
            length: Duration::from_secs(seconds),
        }
    }
}

/// A node on one of the simulated servers.
pub(crate) fn member(id: NodeId, server: u16, budget_pages: u32) -> Member {
    Member {
        id,
        address: SocketAddr::from(([127, 0, 0, 1], server)),
        pid: id.0,
        budget_pages,
        spill_pages: u32::MAX,
        file_system: 0,
    }
}

fn boot_spec(rng: &mut ChaCha8Rng, shape: Shape, nodes: u32, frames: Frames) -> BootSpec {
    // The least that placement accepts gives the widest stripes, and plenty gives mirrors.
    let with_budget = |pages| (1..=nodes).map(|id| member(NodeId(id), id as u16, pages)).collect();
    let least = if rng.random_ratio(1, 4) { ROOMY_BUDGET_PAGES } else { rng.random_range(1..60) };
    let mut views = (least..).step_by(4).filter_map(|pages| first_view(shape, with_budget(pages)).ok());
    let mut view = views
        .find(|view| view.stripes.iter().all(|it| it.holders().count() == shape.tolerance.losses()))
        .unwrap();
    if rng.random() {
        // So little room that epochs fill up all the time.
        for index in 0..view.members.len() {
            let spare = view.spare_pages(view.members[index].id);
            view.members[index].budget_pages -= spare.saturating_sub(rng.random_range(8..40));
        }
    }
    view.members.iter_mut().for_each(|member| member.spill_pages = frames.spill_pages(member.id));
    let ram_bytes = u64::from(shape.ram_pages) * PAGE_BYTES as u64;
    let board = Config { vcpus: shape.vcpus.into(), ram_bytes, ..Config::default() };
    BootSpec { view: Arc::new(view), board, entry: PageNumber(0).address(), device_tree: 0 }
}
