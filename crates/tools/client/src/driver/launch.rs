//! Making a guest of idle nodes.
//!
//! Each step is finished on every node before the next begins on any: meet, load, start. A guest cannot do
//! without any node before its first commit, so one that is lost until then calls the run off, with nothing done. A node gets only what the first view gives it: the
//! pages that it is home to, and the disks if it is a replica.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::SystemTime;

use spanvm_board::Config;
use spanvm_board::boot::Boot;
use spanvm_capacity::{Bytes, FolderNeeds};
use spanvm_control::{BUSY, CallError, Plan, Request, Roster};
use spanvm_disk::{Extents, RunId};
use spanvm_membership::{Member, Shape, View, awaited_repair_pages, layout_of, place_replicas};
use spanvm_units::{NodeId, PAGE_BYTES, PageNumber, REPLICAS};

use super::turn;
use crate::cluster::recruit::Recruit;
use crate::cluster::redo;
use crate::host::fanout::try_fan_out;
use crate::host::keys::load_keys;
use crate::host::progress::{self, Step};
use crate::record::run::Run;
use crate::recovery::evidence::Origin;
use crate::sizing::growth;
use crate::sizing::machine::Machine;
use crate::sizing::plan::allows_hub;
use crate::sizing::protection::{Headroom, Protection};
use crate::{Error, Size, StateFolder, say};

/// As `spanvm plan` assumes by default.
const LINK_GBIT_S: u64 = 25;

/// A guest, and the idle nodes that are to run it.
pub(crate) struct Launch {
    pub machine: Machine,
    pub addresses: Vec<SocketAddr>,
    pub protect: bool,
    pub protection: Protection,
    pub interpret: bool,
    pub node_disk: Option<Size>,
    pub waits: bool,
}

/// A guest that every node is ready to start.
pub(crate) struct Loaded(Vec<Recruit>);

impl Launch {
    pub fn load(self, state: &StateFolder, run: &Run) -> Result<Loaded, Error> {
        let (mut recruits, plan, boot) =
            turn::take(state, &self.addresses, &run.keys, self.waits, || self.reserve(state, run))?;
        progress::begin(Step::Loading, self.machine.stored_disk_bytes() * plan.view.replicas.len() as u64);
        progress::end(Step::Meeting);
        try_fan_out(&mut recruits, |recruit| recruit.load(&plan, &self.machine, &boot))?;
        progress::end(Step::Loading);
        if let pages @ 1.. = layout_of(&plan.view).room.file_pages {
            let most = Bytes(pages * PAGE_BYTES as u64);
            say(format_args!(
                "the guest does not fit in RAM, so a node keeps up to {most} of it on disk; see `spanvm plan`"
            ));
        }
        if let Some(bytes) = awaited_repair_pages(&plan.view).map(|pages| pages * PAGE_BYTES as u64) {
            let (most, seconds) = (Bytes(bytes), (bytes * 8).div_ceil(LINK_GBIT_S * 1_000_000_000));
            say(format_args!(
                "with one parity, a node's death holds output back while a link carries up to {most}: {seconds} s or more at {LINK_GBIT_S} Gbit/s"
            ));
        }
        Ok(Loaded(recruits))
    }

    /// Has the nodes to itself, or none of them.
    fn reserve(&self, state: &StateFolder, run: &Run) -> Result<(Vec<Recruit>, Plan, Boot), Error> {
        let keys = load_keys(&run.keys)?;
        progress::begin(Step::Meeting, self.addresses.len() as u64);
        let mut recruits = try_fan_out(&self.addresses, |&address| {
            Recruit::meet(address, &keys, run).inspect(|_| progress::advance(Step::Meeting, |met| met + 1))
        })?;
        let folders = try_fan_out(&mut recruits, |it| {
            it.free_bytes().map(|free| (it.member, free.unwrap_or(u64::MAX)))
        })?;
        let mut view = self.place(&folders, run.is_local())?;
        let roomy = self.find_room(&view, &folders, run.is_local());
        place_replicas(&mut view, |node| roomy.contains(&node));
        recruits[0].settings.durable = redo::decide(
            self.protection.durable,
            &view,
            &folders,
            self.machine.replica_bytes,
            run.is_local(),
        )?;
        let boot = self.machine.boot(&view)?;
        state.save_roster(&Roster::from(&view))?;
        let plan = self.plan(run.id, Origin::note(state, run), view, &boot);
        let mut in_order = Vec::from_iter(&mut recruits);
        in_order.sort_by_key(|recruit| recruit.member.address);
        let (first, rest) = in_order.split_at_mut(1);
        for recruits in [first, rest] {
            try_fan_out(recruits, |recruit| recruit.reserve(&plan))?;
        }
        Ok((recruits, plan, boot))
    }

    /// `folders` has each member with the bytes that are free in its folder.
    fn place(&self, folders: &[(Member, u64)], is_local: bool) -> Result<View, Error> {
        let members = Vec::from_iter(folders.iter().map(|&(member, _)| member));
        let is_repeat = |&(rank, member): &(usize, &Member)| members[..rank].contains(member);
        if let Some((_, member)) = members.iter().enumerate().find(is_repeat) {
            return Err(Error::NamedTwice(member.address));
        }
        let board = &self.machine.board;
        let shape =
            Shape::new(board.vcpus as u16, Size(board.ram_bytes).pages(), members.len(), self.protect);
        let shape = Shape { interpret: self.interpret, allows_hub: allows_hub()?, ..shape };
        let (replica_bytes, sizes) = (self.machine.replica_bytes, board.ram_sizes());
        let most_pages = Size(sizes.extent_for(sizes.most_bytes)).pages();
        growth::first_view(
            self.protection,
            shape,
            most_pages,
            &members,
            self.node_disk,
            |view| match is_local {
                true => Headroom::here(view, replica_bytes, folders[0].1),
                false => Headroom::of(view, replica_bytes, folders.iter().map(|&(_, free)| free)),
            },
        )
    }

    /// The first few nodes whose folders have room for a replica, beside their files of memory. Local nodes share theirs.
    fn find_room(&self, view: &View, folders: &[(Member, u64)], is_local: bool) -> Vec<NodeId> {
        let rooms = BTreeMap::from_iter(view.rooms());
        let all_file_pages: u64 = rooms.values().map(|room| room.most_file_pages()).sum();
        let most = if view.shape.protect { REPLICAS } else { 1 };
        let (mut roomy, mut cramped) = (Vec::new(), None);
        for &(member, free) in folders {
            let room = &rooms[&member.id];
            let (file_pages, copies) = match is_local {
                true => (all_file_pages, roomy.len() as u64 + 1),
                false => (room.most_disk_pages(), 1),
            };
            let mut needs = FolderNeeds {
                replica_bytes: self.machine.replica_bytes.saturating_mul(copies),
                spill_bytes: file_pages * PAGE_BYTES as u64,
                snapshot_bytes: room.snapshot_pages() * PAGE_BYTES as u64,
            };
            if roomy.len() < most && free >= needs.to_run() {
                roomy.push(member.id);
            } else {
                needs.replica_bytes = 0;
            }
            // A local guest may be larger than its machine, and then never uses all of its memory.
            if !is_local && (needs.to_run()..needs.to_suspend()).contains(&free) {
                cramped.get_or_insert((member.address, Bytes(needs.to_suspend() - free)));
            }
        }
        if let Some((address, lacking)) = cramped {
            say(format_args!(
                "the folder of the node at {address} lacks {lacking} for a snapshot of all the guest's memory, so a suspension may fail; see `spanvm plan`"
            ));
        }
        roomy
    }

    fn plan(&self, run: RunId, origin: String, view: View, boot: &Boot) -> Plan {
        let wall_clock_at_boot_ns = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
        let board = Config { wall_clock_at_boot_ns, ..self.machine.board.clone() };
        let (replica_bytes, &Boot { entry, device_tree, .. }) = (self.machine.replica_bytes, boot);
        Plan { run, origin, view: Arc::new(view), board, replica_bytes, entry, device_tree }
    }
}

impl Loaded {
    pub fn start(self) -> Result<(), Error> {
        let request = Request::Start(self.0[0].settings);
        let started = try_fan_out(self.0, |recruit| recruit.start(&request));
        started.map(drop).map_err(|error| Error::CalledOff(error.to_string()))
    }
}

impl Recruit {
    fn reserve(&mut self, plan: &Plan) -> Result<(), Error> {
        self.order(&Request::Load(Box::new(plan.clone()))).map_err(|error| match error {
            Error::Node { address, reason: CallError::Refused(reason) } if reason == BUSY => {
                Error::Busy(address)
            }
            error => error,
        })
    }

    fn load(&mut self, plan: &Plan, machine: &Machine, boot: &Boot) -> Result<(), Error> {
        let member = self.member;
        for segment in pages_at_home(boot, &plan.view, member.id) {
            self.send(&segment)?;
        }
        if plan.view.replicas.iter().any(|replica| replica.node == member.id) {
            for (disk, path) in machine.disk_files.iter().enumerate() {
                for extent in Extents::open(path)? {
                    let extent = extent?;
                    progress::advance(Step::Loading, |sent| sent + extent.data.len() as u64);
                    self.send(&Request::DiskExtent { disk, extent })?;
                }
            }
        }
        self.order(&Request::Prepare)
    }
}

/// The boot image cut at page boundaries, less the pieces whose home is another node.
fn pages_at_home(boot: &Boot, view: &View, node: NodeId) -> impl Iterator<Item = Request> {
    let pieces = boot.segments.iter().flat_map(|segment| {
        let in_first_page = PAGE_BYTES - segment.address as usize % PAGE_BYTES;
        let (first, rest) = segment.bytes.split_at(in_first_page.min(segment.bytes.len()));
        let addresses = (segment.address + first.len() as u64..).step_by(PAGE_BYTES);
        [(segment.address, first)].into_iter().chain(addresses.zip(rest.chunks(PAGE_BYTES)))
    });
    let is_home =
        move |address| PageNumber::containing(address).is_some_and(|page| view.home_of(page) == node);
    let own = pieces.filter(move |&(address, bytes)| !bytes.is_empty() && is_home(address));
    own.map(|(address, bytes)| Request::Segment { address, bytes: bytes.to_vec() })
}
