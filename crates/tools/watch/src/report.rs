//! `spanvm status`'s answer. Its JSON form is part of the interface: add to it, and rename nothing.

use std::collections::BTreeMap;
use std::fmt::{self, Formatter};
use std::net::SocketAddr;
use std::time::Duration;

use serde::Serialize;
use spanvm_control::{Assignment, Backlog, GuestState, Roster, Usage};
use spanvm_profile::{Account, Count, Doing, Readings, Tally};
use spanvm_units::{Epoch, NodeId, PAGE_BYTES, VcpuId, ViewId};

use crate::Room;
use crate::words::{bytes, duration, plural};

/// The state of a guest.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// What it is doing.
    pub state: GuestState,
    /// Its run's id, if a member has answered.
    pub run: Option<String>,
    /// Whether it would survive the loss of any one node.
    pub protected: bool,
    /// How many nodes it could lose together now.
    pub survives: usize,
    /// Whether its nodes keep redo logs, so that it would survive a loss of power on all.
    pub durable: bool,
    /// About the most that the log takes of each folder, if they keep any.
    pub redo_log_bytes: Option<u64>,
    /// What is left of the repair after a loss, or of the parity that a join or a drain needs.
    pub repair: Option<Repair>,
    /// Whether it has stopped because its nodes have died, and not because it ended or was told to.
    pub lost: bool,
    /// Whether it has stopped in a snapshot, from which it can go on.
    pub suspended: bool,
    /// The current view.
    pub view: ViewId,
    /// The last commit.
    pub epoch: Epoch,
    /// How long ago that was cut, which is the work that a failure would undo.
    pub checkpoint_age_seconds: Option<f64>,
    /// How often it has lost a member and gone on.
    pub failovers: u32,
    /// What is wrong, and what the operator can do.
    pub detail: Option<String>,
    /// The job's output that waits for the client, if the node with the devices has answered.
    pub output: Option<Output>,
    /// What has happened to it, oldest first.
    pub history: Vec<String>,
    /// The members of the current view.
    pub nodes: Vec<NodeReport>,
    /// Those of a cluster's nodes that said that they have no guest.
    pub idle: Vec<SocketAddr>,
    /// What the guest has left, if it was asked and has answered.
    #[serde(skip)]
    pub rooms: Vec<Room>,
}

/// What is left of a repair, on all nodes together.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Repair {
    /// The most that has yet to be read.
    pub bytes_left: u64,
    /// How long that will take at the recent rate, unless the repair has only just begun, or stands still.
    pub seconds_left: Option<u64>,
}

impl Repair {
    /// As one member knows it, if anything is left.
    pub fn of(readings: &Readings) -> Option<Self> {
        let seconds_left = readings.repair_time.map(|time| time.as_secs().saturating_add(1));
        (readings.repair_pages > 0)
            .then(|| Self { bytes_left: in_bytes(readings.repair_pages), seconds_left })
    }
}

impl fmt::Display for Repair {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{} to rebuild", bytes(self.bytes_left as f64))?;
        match self.seconds_left {
            Some(seconds @ 0..60) => write!(f, " in about {seconds} s"),
            Some(seconds) => write!(f, " in about {}", duration(Duration::from_secs(seconds))),
            None => Ok(()),
        }
    }
}

/// A job's output on its way to the client.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Output {
    /// Whether a client is connected.
    pub client_attached: bool,
    /// What the client has not taken.
    pub waiting_bytes: u64,
    /// How long a stream has been full with none of it taken, which blocks the job.
    pub blocked_seconds: f64,
}

/// One member in a [`Report`].
#[derive(Clone, Debug, Serialize)]
pub struct NodeReport {
    /// Its identity.
    pub id: NodeId,
    /// Its process id on its own server.
    pub pid: u32,
    /// Where it listens.
    pub address: SocketAddr,
    /// How many vCPUs belong to it.
    pub vcpus: usize,
    /// How many it runs at this moment.
    pub vcpus_now: usize,
    /// Any of `leader`, `devices`, `disk` and `hub`.
    pub roles: Vec<&'static str>,
    /// The most RAM that it gives to the guest.
    pub budget_bytes: u64,
    /// What it says of itself, if it was asked and has answered.
    pub dials: Option<Dials>,
}

/// What one node says of itself. Totals are since it took up the guest.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Dials {
    /// The build id of its program.
    pub build: String,
    /// What it holds for the guest in RAM.
    pub ram_bytes: u64,
    /// The most that it has held so.
    pub peak_ram_bytes: u64,
    /// What it holds on disk, for want of RAM.
    pub spilled_bytes: u64,
    /// The most that it has held there.
    pub peak_spilled_bytes: u64,
    /// The most that it has yet to rebuild or to seed.
    pub rebuild_bytes: u64,
    /// The peak resident size of its process.
    pub peak_resident_bytes: u64,
    /// Its events.
    pub counts: Tally<Count>,
    /// The time of its vCPUs.
    pub vcpu_nanos: Tally<Doing>,
    /// What each vCPU has done on it.
    pub accounts: BTreeMap<VcpuId, Account>,
}

impl Report {
    /// A report that knows only the members.
    pub fn new(state: GuestState, roster: &Roster, leader: Option<NodeId>) -> Self {
        Self {
            state,
            protected: false,
            survives: 0,
            durable: false,
            redo_log_bytes: None,
            run: None,
            repair: None,
            lost: false,
            suspended: false,
            view: roster.view,
            epoch: Epoch(0),
            checkpoint_age_seconds: None,
            failovers: 0,
            detail: None,
            output: None,
            history: Vec::new(),
            idle: Vec::new(),
            rooms: Vec::new(),
            nodes: roster
                .assignments
                .iter()
                .map(|assignment| NodeReport::new(assignment, roster, leader))
                .collect(),
        }
    }

    /// Takes the word of the node with the devices, and says so if the job is held up or may be.
    pub fn note_backlog(
        &mut self,
        Backlog { has_client, bytes: waiting_bytes, blocked, awaits_files, .. }: Backlog,
    ) {
        const LASTING: Duration = Duration::from_secs(2);
        let blocked_seconds = blocked.as_secs_f64();
        self.output = Some(Output { client_attached: has_client, waiting_bytes, blocked_seconds });
        let blockage =
            format!("The job is blocked: none of its output has been taken for {}", duration(blocked));
        let trouble = match (blocked >= LASTING, has_client) {
            (true, true) => format!("{blockage}. Check the client, and whatever reads its output."),
            (true, false) => format!("{blockage}, and it has no client. `spanvm attach` lets it go on."),
            (false, false) if awaits_files => {
                "The guest waits for a shared file, and has no client. `spanvm attach` lets it go on.".into()
            }
            (false, false) if waiting_bytes > 0 => {
                format!(
                    "The job has no client, and {} of output waits for `spanvm attach`.",
                    bytes(waiting_bytes as f64)
                )
            }
            (false, _) => return,
        };
        self.detail = Some(self.detail.take().into_iter().chain([trouble]).collect::<Vec<_>>().join(" "));
    }

    /// The state, and the protection.
    pub(crate) fn headline(&self) -> String {
        let protection = match self.repair {
            _ if self.nodes.is_empty() => return self.state.to_string(),
            _ if self.protected && self.survives > 1 => "protected against two losses".into(),
            _ if self.protected => "protected".into(),
            Some(repair) if self.survives > 0 => format!("survives one more loss, {repair}"),
            Some(repair) => format!("not protected, {repair}"),
            None => "not protected".into(),
        };
        let logs = match self.redo_log_bytes {
            Some(most) if self.durable => format!(", and durable in logs of up to {}", bytes(most as f64)),
            Some(_) => ", and not durable for now".into(),
            None => String::new(),
        };
        format!("{}, {protection}{logs}", self.state)
    }

    /// The size of the guest, and its last commit.
    pub(crate) fn subline(&self) -> String {
        let vcpus = plural(self.nodes.iter().map(|node| node.vcpus).fold(0, usize::saturating_add), "vCPU");
        let mut line = format!("{vcpus} on {}, view {}", plural(self.nodes.len(), "node"), self.view);
        if let Some(age) = self.checkpoint_age_seconds {
            let age = duration(Duration::try_from_secs_f64(age).unwrap_or(Duration::MAX));
            line += &format!(", epoch {}, checkpoint {age} old", self.epoch);
        }
        if self.failovers > 0 {
            line += &format!(", {}", plural(self.failovers as usize, "failover"));
        }
        line
    }
}

impl NodeReport {
    fn new(
        &Assignment { member, vcpus, is_hub }: &Assignment,
        roster: &Roster,
        leader: Option<NodeId>,
    ) -> Self {
        let roles = [
            ("leader", leader == Some(member.id)),
            ("devices", roster.devices == member.id),
            ("disk", roster.replicas.iter().any(|replica| replica.node == member.id)),
            ("hub", is_hub),
        ];
        Self {
            id: member.id,
            pid: member.pid,
            address: member.address,
            vcpus,
            vcpus_now: vcpus,
            roles: roles.into_iter().filter_map(|(role, has)| has.then_some(role)).collect(),
            budget_bytes: in_bytes(member.budget_pages.into()),
            dials: None,
        }
    }

    /// How many vCPUs it runs, and how many belong to it if that differs.
    pub(crate) fn placement(&self) -> String {
        match self.vcpus_now {
            now if now == self.vcpus => now.to_string(),
            now => format!("{now} ({})", self.vcpus),
        }
    }

    fn memory(&self) -> String {
        let Some(dials) = &self.dials else { return "?".into() };
        let held = format!("{} of {}", bytes(dials.ram_bytes as f64), bytes(self.budget_bytes as f64));
        match dials.spilled_bytes {
            0 => held,
            spilled => format!("{held}, and {} on disk", bytes(spilled as f64)),
        }
    }
}

impl From<&Usage> for Dials {
    fn from(Usage { readings, peak_resident_bytes, build, .. }: &Usage) -> Self {
        Self {
            build: build.clone(),
            ram_bytes: in_bytes(readings.ram_pages),
            peak_ram_bytes: in_bytes(readings.peak_ram_pages),
            spilled_bytes: in_bytes(readings.spilled_pages),
            peak_spilled_bytes: in_bytes(readings.peak_spilled_pages),
            rebuild_bytes: in_bytes(readings.rebuild_pages),
            peak_resident_bytes: *peak_resident_bytes,
            counts: readings.counts.clone(),
            vcpu_nanos: readings.vcpu_nanos.clone(),
            accounts: readings.accounts.clone(),
        }
    }
}

fn in_bytes(pages: u64) -> u64 {
    pages.saturating_mul(PAGE_BYTES as u64)
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if self.nodes.is_empty() {
            writeln!(f, "{}", self.headline())?;
        } else {
            writeln!(f, "{}: {}", self.headline(), self.subline())?;
        }
        self.detail.iter().try_for_each(|detail| writeln!(f, "{detail}"))?;
        if !self.nodes.is_empty() {
            self.write_nodes(f)?;
        }
        if !self.history.is_empty() {
            writeln!(f, "\n{}", self.history.join("\n"))?;
        }
        Ok(())
    }
}

impl Report {
    /// Says which nodes run which build, while they differ.
    fn write_builds(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let mut builds = BTreeMap::<_, Vec<_>>::new();
        for (node, dials) in self.nodes.iter().filter_map(|node| Some((node, node.dials.as_ref()?))) {
            builds.entry(&dials.build).or_default().push(node.address.to_string());
        }
        if builds.len() > 1 {
            writeln!(f)?;
            builds
                .iter()
                .try_for_each(|(build, nodes)| writeln!(f, "build {build}: {}", nodes.join(", ")))?;
        }
        Ok(())
    }

    fn write_nodes(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let heads = ["node", "pid", "address", "vCPUs", "memory", "roles"].map(String::from);
        let cells = |node @ NodeReport { id, pid, address, roles, .. }: &NodeReport| {
            [
                id.to_string(),
                pid.to_string(),
                address.to_string(),
                node.placement(),
                node.memory(),
                roles.join(", "),
            ]
        };
        let rows: Vec<_> = [heads].into_iter().chain(self.nodes.iter().map(cells)).collect();
        let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
        let widths: [usize; 6] = std::array::from_fn(width);
        writeln!(f)?;
        for row in &rows {
            let line: String =
                row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
            writeln!(f, "{}", line.trim_end())?;
        }
        if self.nodes.iter().any(|node| node.vcpus_now != node.vcpus) {
            writeln!(
                f,
                "\nvCPUs have moved, to share memory faster. In brackets are those that belong to a node."
            )?;
        }
        self.write_builds(f)?;
        if self.nodes.iter().any(|node| node.dials.is_none()) {
            writeln!(
                f,
                "\n? marks a node that did not answer, or that was not asked because the cluster is large."
            )?;
        }
        Ok(())
    }
}
