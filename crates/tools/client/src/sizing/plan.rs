//! `spanvm plan`: where a guest would be on some servers, and what the loss of one would do.
//!
//! It places the guest exactly as `spanvm run` does, on nodes that do not exist. Figures are for the fullest node
//! and the worst loss, with every page of the guest in use.

use std::fmt;
use std::net::Ipv4Addr;

use serde::Serialize;
use spanvm_capacity::{Bytes, Overhead};
use spanvm_disk::redo::{Durable, most_log_bytes};
use spanvm_membership::{Aftermath, Layout, Member, Shape, View, aftermath_of, layout_of};
use spanvm_policy::{Heuristic, Switches};
use spanvm_units::{LOG_PAGES_PER_PARITY_PAGE, NodeId, PAGE_BYTES};

use super::cache::Cache;
use super::machine::{check_linux_can_use, check_size};
use super::protection::{Headroom, Protection};
use super::storage::{Storage, StorageOptions};
use crate::{Error, Size};

const MOST_MORE_NODES: usize = 8;

/// A guest, and servers that are all alike.
#[derive(Clone, Copy, Debug)]
pub struct PlanOptions {
    /// The guest's vCPUs.
    pub vcpus: usize,
    /// The guest's RAM.
    pub memory: Size,
    /// How many nodes there are.
    pub nodes: usize,
    /// The most RAM that each holds for the guest.
    pub node_memory: Size,
    /// The most that each may start with in a file, if not half of its `node_memory`.
    pub node_disk: Option<Size>,
    /// Whether the guest is protected, if it has nodes enough.
    pub protect: bool,
    /// How many losses it should then survive.
    pub protection: Protection,
}

/// The answer, which is displayed for people and serialized for scripts.
#[derive(Clone, Debug, Serialize)]
pub struct Forecast {
    /// Whether the guest runs protected with nothing on disk.
    pub fits_protected_in_ram: bool,
    /// Whether the job's files fit on the image's disk and, if their room is known, in the nodes' folders.
    pub fits_on_disk: bool,
    /// Whether a node at its largest fits in a server's RAM, if that is known.
    pub fits_servers: bool,
    /// Whether a cluster keeps redo logs, and the most that one takes or would take of a folder.
    durable: bool,
    redo_log_bytes: Option<u64>,
    /// What else would keep the guest in RAM, if it is not there.
    remedy: Option<Remedy>,
    /// Why `spanvm run` would refuse it, if it would.
    refusal: Option<String>,
    start: Option<Fullest>,
    cache: Option<Cache>,
    after_loss: Option<Loss>,
    server: Server,
    storage: Storage,
}

/// The most RAM that a server needs.
#[derive(Clone, Copy, Debug, Serialize)]
struct Server {
    cores: usize,
    bytes: u64,
    /// What it has, if that is known.
    available_bytes: Option<u64>,
    budget_bytes: u64,
    #[serde(flatten)]
    overhead: Overhead,
}

/// Two ways to keep a guest in RAM, either of which is enough.
#[derive(Clone, Copy, Debug, Serialize)]
struct Remedy {
    /// So many servers, with the same budget.
    nodes: Option<usize>,
    /// The same number of servers, with this budget and this much RAM each.
    server: Option<Server>,
}

/// The fullest node, at some time.
#[derive(Clone, Copy, Debug, Serialize)]
struct Fullest {
    nodes: usize,
    protected: bool,
    survives: usize,
    parities: usize,
    stripe_width: usize,
    vcpus: usize,
    guest_bytes: u64,
    parity_bytes: u64,
    in_ram_bytes: u64,
    on_disk_bytes: u64,
    working_bytes: u64,
    /// The most that the logs of a second parity take of one disk.
    parity_log_bytes: u64,
}

#[derive(Clone, Copy, Debug, Serialize)]
struct Loss {
    #[serde(flatten)]
    fullest: Fullest,
    /// Whether a second loss during the repair is survived.
    is_repair_protected: bool,
    traffic_bytes: u64,
    link_gbit_s: f64,
    /// If only the link sets the pace.
    rebuild_seconds: f64,
    /// What each node should have free, to get through a loss and a replacement.
    free_disk_bytes: u64,
}

/// Does the arithmetic for servers with so many `cores` and `server_memory`, and links of `link_gbit_s`. A guest that does not fit is an answer too.
pub fn plan(
    options: &PlanOptions,
    files: &StorageOptions,
    cores: usize,
    server_memory: Option<Size>,
    link_gbit_s: f64,
) -> Result<Forecast, Error> {
    check_size(options.vcpus, options.memory)?;
    check_linux_can_use(options.vcpus)?;
    let server = Server { available_bytes: server_memory.map(|size| size.0), ..Server::of(options, cores) };
    let replica_bytes = Storage::of(files, 0, 0)?.replica_bytes();
    let view = options.first_view(|view| {
        Headroom::of(
            view,
            replica_bytes,
            std::iter::repeat(files.server_disk.map_or(u64::MAX, |free| free.0)),
        )
    });
    let start = view.as_ref().ok().map(|view| Fullest::from(layout_of(view)));
    let aftermath = view.as_ref().ok().and_then(aftermath_of);
    let after_loss =
        aftermath.map(|aftermath| Loss::new(aftermath, link_gbit_s, start.is_some_and(|it| it.parities > 1)));
    let spill_bytes = after_loss.map(|loss| loss.free_disk_bytes).or(start.map(|start| start.on_disk_bytes));
    let spill_bytes = spill_bytes.unwrap_or(0);
    let fullest = start.into_iter().chain(after_loss.map(|loss| loss.fullest));
    let held_bytes = fullest.clone().map(|node| node.guest_bytes + node.parity_bytes).max();
    let snapshot_bytes = fullest
        .map(|node| node.guest_bytes + node.parity_bytes + node.parity_log_bytes / LOG_PAGES_PER_PARITY_PAGE)
        .chain(aftermath.map(|it| bytes(it.suspended_pages).saturating_sub(spill_bytes)))
        .max();
    let durable = options.protection.durable;
    let redo_log_bytes = held_bytes.filter(|_| start.is_some_and(|it| it.protected)).map(most_log_bytes);
    let with_log = (redo_log_bytes.filter(|_| durable.keeps_logs()))
        .map(|log_bytes| Storage::with_redo_log(files, spill_bytes, log_bytes))
        .transpose()?
        .filter(|storage| durable == Durable::Always || storage.fits_folder());
    let storage =
        with_log.map_or_else(|| Storage::of(files, spill_bytes, snapshot_bytes.unwrap_or(0)), Ok)?;
    Ok(Forecast {
        fits_protected_in_ram: start.is_some_and(|start| start.protected && start.on_disk_bytes == 0),
        fits_on_disk: storage.fits(),
        fits_servers: server.fits(),
        durable: with_log.is_some(),
        redo_log_bytes,
        remedy: start.is_none_or(|start| start.on_disk_bytes > 0).then(|| Remedy::find(options, cores)),
        cache: view.as_ref().ok().filter(|_| options.nodes > 1).map(Cache::of),
        refusal: view.err().map(|refusal| refusal.to_string()),
        start,
        after_loss,
        server,
        storage,
    })
}

impl Server {
    fn of(options: &PlanOptions, cores: usize) -> Self {
        let budget_bytes = bytes(options.node_memory.pages().into());
        let overhead = Overhead::of(budget_bytes, cores, options.vcpus);
        Self { cores, bytes: budget_bytes + overhead.bytes(), available_bytes: None, budget_bytes, overhead }
    }

    fn fits(&self) -> bool {
        self.available_bytes.is_none_or(|available| self.bytes <= available)
    }
}

impl Remedy {
    /// Looks only at a few more servers, and at budgets that are up to twice as large.
    fn find(options: &PlanOptions, cores: usize) -> Self {
        let nodes = (options.nodes + 1..=options.nodes + MOST_MORE_NODES)
            .find(|&nodes| PlanOptions { nodes, ..*options }.stays_in_ram());
        let step = if options.node_memory.0 < 16 << 30 { 1 << 20 } else { 1 << 30 };
        let with_steps = |steps: u64| PlanOptions { node_memory: Size(steps * step), ..*options };
        let budgets = Vec::from_iter(options.node_memory.0 / step + 1..=2 * options.node_memory.0 / step);
        let least = budgets.get(budgets.partition_point(|&steps| !with_steps(steps).stays_in_ram()));
        Self { nodes, server: least.map(|&steps| Server::of(&with_steps(steps), cores)) }
    }
}

impl PlanOptions {
    fn stays_in_ram(self) -> bool {
        self.first_view(|_| Headroom::Ample).is_ok_and(|view| view.shape.disk_pages == 0)
    }

    pub(crate) fn first_view(&self, headroom: impl Fn(&View) -> Headroom) -> Result<View, Error> {
        let (address, budget_pages) = ((Ipv4Addr::UNSPECIFIED, 0).into(), self.node_memory.pages());
        let members = (1..=self.nodes as u32).map(|id| Member {
            id: NodeId(id),
            address,
            pid: 0,
            budget_pages,
            spill_pages: u32::MAX,
            file_system: 0,
        });
        let shape = Shape::new(self.vcpus as u16, self.memory.pages(), self.nodes, self.protect);
        let shape = Shape { allows_hub: allows_hub()?, ..shape };
        self.protection.first_view(shape, &Vec::from_iter(members), self.node_disk, headroom)
    }
}

/// The first view is the client's to make, so this is the one heuristic that its environment switches off.
pub(crate) fn allows_hub() -> Result<bool, Error> {
    Ok(Switches::from_environment().map_err(Error::Heuristic)?.is_on(Heuristic::Hub))
}

fn bytes(pages: u64) -> u64 {
    pages * PAGE_BYTES as u64
}

impl From<Layout> for Fullest {
    fn from(
        Layout { nodes, vcpus, stripe_width, protected, parities, survives, room, log_pages, .. }: Layout,
    ) -> Self {
        Self {
            nodes,
            protected,
            survives,
            parities,
            stripe_width,
            vcpus,
            guest_bytes: bytes(room.home_pages),
            parity_bytes: bytes(room.parity_pages),
            in_ram_bytes: bytes(room.ram_pages()),
            on_disk_bytes: bytes(room.file_pages),
            working_bytes: bytes(room.working_pages),
            parity_log_bytes: bytes(log_pages),
        }
    }
}

impl Loss {
    fn new(aftermath: Aftermath, link_gbit_s: f64, has_two_parities: bool) -> Self {
        let traffic_bytes = bytes(aftermath.traffic_pages);
        Self {
            fullest: aftermath.layout.into(),
            is_repair_protected: has_two_parities && aftermath.layout.protected,
            traffic_bytes,
            link_gbit_s,
            rebuild_seconds: traffic_bytes as f64 * 8.0 / (link_gbit_s * 1e9),
            free_disk_bytes: bytes(aftermath.most_file_pages),
        }
    }
}

impl Fullest {
    fn rows(&self) -> [(&'static str, String); 11] {
        let stripes = match self.stripe_width {
            0 => "none".into(),
            1 if self.parities == 1 => "mirrors".into(),
            width => format!("{width}+{}", self.parities),
        };
        [
            ("nodes", self.nodes.to_string()),
            ("protected", if self.protected { "yes" } else { "no" }.into()),
            ("losses that it survives", self.survives.to_string()),
            ("stripes", stripes),
            ("most vCPUs on a node", self.vcpus.to_string()),
            ("fullest node: guest memory", Bytes(self.guest_bytes).to_string()),
            ("  parity", Bytes(self.parity_bytes).to_string()),
            ("  of those two, in RAM", Bytes(self.in_ram_bytes).to_string()),
            ("  and on local disk", Bytes(self.on_disk_bytes).to_string()),
            ("  RAM for copies and undo", Bytes(self.working_bytes).to_string()),
            ("  disk for a second parity", Bytes(self.parity_log_bytes).to_string()),
        ]
    }

    fn verdict(&self) -> &'static str {
        match (self.protected, self.on_disk_bytes) {
            (true, 0) => "The guest fits in RAM, protected.",
            (true, _) => {
                "The guest runs protected, but does not fit in RAM: part of it lives on local disks."
            }
            (false, 0) => "The guest fits in RAM, but is not protected.",
            (false, _) => "The guest is not protected, and part of it lives on local disks.",
        }
    }
}

impl fmt::Display for Forecast {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(start) = self.start else {
            return writeln!(f, "The guest cannot run: {}.", self.refusal.as_deref().unwrap_or_default());
        };
        writeln!(f, "{}", start.verdict())?;
        self.remedy.iter().try_for_each(|remedy| remedy.fmt(f))?;
        if let Some(available) = self.server.available_bytes.filter(|_| !self.fits_servers) {
            let (needed, available) = (Bytes(self.server.bytes), Bytes(available));
            writeln!(
                f,
                "But a node may grow to {needed}, and its server has {available}, so Linux may kill it."
            )?;
        }
        self.cache.iter().try_for_each(|cache| write!(f, "\n{cache}"))?;
        writeln!(f)?;
        let Some(loss) = self.after_loss else {
            start.rows().iter().try_for_each(|(name, cell)| writeln!(f, "{name:<26}{cell:>14}"))?;
            return write!(f, "\nThe loss of any node ends the guest.\n\n{}\n{}", self.server, self.storage);
        };
        writeln!(f, "{:<26}{:>14}{:>16}", "", "at the start", "after one loss")?;
        for ((name, before), (_, after)) in start.rows().into_iter().zip(loss.fullest.rows()) {
            writeln!(f, "{name:<26}{before:>14}{after:>16}")?;
        }
        write!(f, "\n{loss}\n{}\n{}", self.server, self.storage)?;
        match self.redo_log_bytes.map(Bytes) {
            Some(_) if self.durable => {
                writeln!(f, "After a power cut, the guest resumes from the redo logs.")
            }
            Some(most) => writeln!(
                f,
                "A power cut loses the guest, unless `--durable` keeps a redo log of up to {most} on each node."
            ),
            None => Ok(()),
        }
    }
}

impl fmt::Display for Remedy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.nodes.iter().try_for_each(|nodes| writeln!(f, "It would fit on {nodes} such servers."))?;
        self.server.iter().try_for_each(|server| {
            let (budget, needed) = (Size(server.budget_bytes), Bytes(server.bytes));
            writeln!(f, "It would fit with --node-memory {budget}, for which a server needs up to {needed}.")
        })
    }
}

impl fmt::Display for Server {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { cores, bytes, budget_bytes, overhead, .. } = *self;
        writeln!(f, "A server with {cores} cores needs up to {} of RAM:", Bytes(bytes))?;
        let parts = [
            ("--node-memory", budget_bytes),
            ("tables of pages", overhead.table_bytes),
            ("TLBs", overhead.tlb_bytes),
            ("their windows", overhead.window_bytes),
            ("lines and their undo", overhead.line_bytes),
            ("chunks", overhead.chunk_bytes),
            ("output that is held", overhead.output_bytes),
            ("messages in flight", overhead.lane_bytes),
            ("parity on its way out", overhead.log_bytes),
            ("translated code", overhead.code_bytes),
            ("the program", overhead.program_bytes),
            ("the host", overhead.host_bytes),
        ];
        parts
            .iter()
            .try_for_each(|&(name, bytes)| writeln!(f, "  {name:<24}{:>14}", Bytes(bytes).to_string()))
    }
}

impl fmt::Display for Loss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { link_gbit_s, rebuild_seconds, .. } = self;
        writeln!(f, "After a loss the guest resumes within 5 s, and is rebuilt while it runs.")?;
        writeln!(
            f,
            "That moves {} over the busiest link: at least {rebuild_seconds:.1} s at {link_gbit_s} Gbit/s.",
            Bytes(self.traffic_bytes)
        )?;
        if self.is_repair_protected {
            return writeln!(f, "It survives a second loss meanwhile.");
        }
        if !self.fullest.protected {
            return writeln!(f, "Until a node is added, a second loss freezes the guest.");
        }
        writeln!(f, "Until then, a second loss freezes the guest.")?;
        writeln!(f, "So its output and disk writes wait that long, unless --unprotected-output is given.")
    }
}
