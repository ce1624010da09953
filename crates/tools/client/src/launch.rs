//! Making a guest of idle nodes.
//!
//! Each step is finished on every node before the next begins on any: meet, load, start. Nothing can be refused
//! after loading, so the guest starts everywhere or nowhere. A node gets only what the first view gives it: the
//! pages that it is home to, and the disks if it is a replica.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use spanvm_board::boot::Boot;
use spanvm_capacity::Bytes;
use spanvm_control::{Activity, CallError, Connection, Plan, Request, Roster};
use spanvm_disk::{Extents, RunId};
use spanvm_membership::{Member, Shape, View, layout_of, place};
use spanvm_transport::{ConnectionError, Keys};
use spanvm_units::{NodeId, PAGE_BYTES, PageNumber};

use crate::fanout::try_fan_out;
use crate::machine::Machine;
use crate::plan::allows_hub;
use crate::state::{Run, Stage};
use crate::watch::progress::{self, Step};
use crate::{Error, Size, StateFolder, load_keys, say};

/// A thousand local nodes that start at once are slow to answer.
const LOCAL_PATIENCE: Duration = Duration::from_secs(120);
const CLUSTER_PATIENCE: Duration = Duration::from_secs(10);
/// How long a node may be out of reach because it is starting, or returning to idle from its last guest.
const STARTING_TIME: Duration = Duration::from_secs(2);
/// A replica syncs the whole of the disks before it is prepared.
pub(crate) const LOADING_PATIENCE: Duration = Duration::from_secs(600);

/// A guest, and the idle nodes that are to run it.
pub(crate) struct Launch {
    pub machine: Machine,
    pub addresses: Vec<SocketAddr>,
    pub protect: bool,
    pub interpret: bool,
    pub node_disk: Option<Size>,
}

/// An idle node.
pub(crate) struct Recruit {
    pub member: Member,
    pub connection: Connection,
}

/// A guest that every node is ready to start.
pub(crate) struct Loaded(Vec<Recruit>);

impl Launch {
    pub fn load(self, state: &StateFolder, run: &Run) -> Result<Loaded, Error> {
        let keys = load_keys(&run.keys)?;
        progress::begin(Step::Meeting, self.addresses.len() as u64);
        let mut recruits = try_fan_out(&self.addresses, |&address| {
            Recruit::meet(address, &keys, run).inspect(|_| progress::advance(Step::Meeting, |met| met + 1))
        })?;
        let view = self.place(recruits.iter().map(|recruit| recruit.member).collect())?;
        let boot = self.machine.boot(&view)?;
        state.save_roster(&Roster::from(&view))?;
        progress::begin(Step::Loading, self.machine.stored_disk_bytes() * view.replicas.len() as u64);
        progress::end(Step::Meeting);
        let plan = self.plan(run.id, view, &boot);
        try_fan_out(&mut recruits, |recruit| recruit.load(&plan, &self.machine, &boot))?;
        progress::end(Step::Loading);
        if let pages @ 1.. = layout_of(&plan.view).room.file_pages {
            let most = Bytes(pages * PAGE_BYTES as u64);
            say(format_args!(
                "the guest does not fit in RAM, so a node keeps up to {most} of it on disk; see `spanvm plan`"
            ));
        }
        Ok(Loaded(recruits))
    }

    fn place(&self, members: Vec<Member>) -> Result<View, Error> {
        let is_repeat = |&(rank, member): &(usize, &Member)| members[..rank].contains(member);
        if let Some((_, member)) = members.iter().enumerate().find(is_repeat) {
            return Err(Error::NamedTwice(member.address));
        }
        let board = &self.machine.board;
        let shape =
            Shape::new(board.vcpus as u16, Size(board.ram_bytes).pages(), members.len(), self.protect);
        let shape = Shape { interpret: self.interpret, allows_hub: allows_hub()?, ..shape };
        place(shape, members, self.node_disk.map(Size::pages)).map_err(Error::DoesNotFit)
    }

    fn plan(&self, run: RunId, view: View, boot: &Boot) -> Plan {
        let board = self.machine.board.clone();
        let (replica_bytes, &Boot { entry, device_tree, .. }) = (self.machine.replica_bytes, boot);
        Plan { run, view: Arc::new(view), board, replica_bytes, entry, device_tree }
    }
}

impl Loaded {
    /// A node that fails from here on is the guest's affair: it is a member that has gone silent.
    pub fn start(mut self, state: &StateFolder) -> Result<(), Error> {
        state.enter_stage(Stage::Started)?;
        self.0.iter_mut().for_each(|recruit| drop(recruit.connection.send(&Request::Start)));
        Ok(())
    }
}

impl Recruit {
    pub fn meet(address: SocketAddr, keys: &Keys, run: &Run) -> Result<Self, Error> {
        let patience = if run.is_local() { LOCAL_PATIENCE } else { CLUSTER_PATIENCE };
        let deadline = Instant::now() + STARTING_TIME;
        loop {
            let answer = Connection::open(address, keys, patience)
                .and_then(|mut connection| Ok((connection.describe()?, connection)));
            let may_pass = Instant::now() < deadline;
            match answer {
                Ok((node, connection)) if matches!(node.activity, Activity::Idle) => {
                    return Ok(Self { member: node.member, connection });
                }
                Ok(_) if may_pass => {}
                Ok(_) => return Err(Error::Busy(address)),
                Err(
                    CallError::Connect(ConnectionError::Io(_) | ConnectionError::Closed) | CallError::Wire(_),
                ) if may_pass => {}
                Err(reason) => return Err(Error::Unreachable { address, reason }),
            }
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    fn load(&mut self, plan: &Plan, machine: &Machine, boot: &Boot) -> Result<(), Error> {
        let Self { member, connection } = self;
        let failed = Error::node(member.address);
        connection.set_patience(LOADING_PATIENCE).map_err(CallError::from).map_err(&failed)?;
        connection.order(&Request::Load(Box::new(plan.clone()))).map_err(&failed)?;
        for segment in pages_at_home(boot, &plan.view, member.id) {
            connection.send(&segment).map_err(&failed)?;
        }
        if plan.view.replicas.iter().any(|replica| replica.node == member.id) {
            for (disk, path) in machine.disk_files.iter().enumerate() {
                for extent in Extents::open(path)? {
                    let extent = extent?;
                    progress::advance(Step::Loading, |sent| sent + extent.data.len() as u64);
                    connection.send(&Request::DiskExtent { disk, extent }).map_err(&failed)?;
                }
            }
        }
        connection.order(&Request::Prepare).map_err(failed)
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
