//! Taking in a guest before it starts.
//!
//! The node belongs to the client that loads it for as long as their connection lasts, and the client renews its lease. If either
//! ends before the start, nothing of the guest is left, and the node is idle again.

use std::sync::atomic::Ordering::Relaxed;

use spanvm_board::boot::Segment;
use spanvm_board::layout::MAX_DISKS;
use spanvm_capacity::{Bytes, Limits, Needs, Shortage, TooSmall, free_disk_bytes};
use spanvm_control::wire::{self, WireError};
use spanvm_control::{GuestStatus, LEASE, Plan, Reply, Request};
use spanvm_disk::{Catalog, DiskSpec, Extent, Import};
use spanvm_engine::BootSpec;
use spanvm_transport::ClientStream;
use spanvm_units::{
    LOG_PAGES_PER_PARITY_PAGE, Load, MAX_RAM_BYTES, MAX_STRIPE_WIDTH, PAGE_BYTES, PageNumber, REPLICAS, Room,
    View,
};

use crate::guest::Origin;
use crate::node::Node;
use crate::requests::{refusal, reply};

#[derive(Debug, thiserror::Error)]
pub(crate) enum LoadError {
    #[error("the plan makes no sense, or is not for this node")]
    Plan,
    #[error("it was sent memory or disks that are not its own")]
    NotOurs,
    #[error("its share would be {0}, which is too much for its --node-memory and its folder")]
    NoRoom(Bytes),
    #[error("it has {0}")]
    Shortage(Shortage),
    #[error("it has {0}")]
    TooSmall(TooSmall),
    #[error(transparent)]
    Disk(#[from] spanvm_disk::Error),
}

/// What has arrived so far.
struct Cargo<'a> {
    node: &'a Node,
    plan: &'a Plan,
    segments: Vec<Segment>,
    import: Option<Import>,
}

pub(crate) fn serve(node: &Node, client: &mut ClientStream, plan: Plan) -> Result<(), WireError> {
    let run = plan.run;
    if !node.reserve(run) {
        return wire::send(client, &refusal(spanvm_control::BUSY));
    }
    node.past.handle_loading(run);
    let outcome = receive(node, client, &plan);
    if let Ok(Some((segments, settings))) = outcome {
        tracing::info!("run {run} starts, on {} nodes", plan.view.members.len());
        let Plan { view, board, entry, device_tree, .. } = plan;
        node.start_guest(run, Origin::Boot(BootSpec { view, board, entry, device_tree }, segments), settings);
        return wire::send(client, &Reply::Done);
    }
    if let Err(error) = spanvm_disk::discard(&node.folder().0, run) {
        tracing::warn!("the disks of a guest that never started stay: {error}");
    }
    node.release();
    outcome.map(drop)
}

/// Returns this node's pages once it is told to start, and `None` if it has refused.
fn receive(
    node: &Node,
    client: &mut ClientStream,
    plan: &Plan,
) -> Result<Option<(Vec<Segment>, spanvm_control::GuestSettings)>, WireError> {
    let mut cargo = Cargo::new(node, plan);
    wire::send(client, &reply(cargo.as_ref().map(drop)))?;
    // After a failure the rest is read and dropped, so that the client gets as far as hearing why.
    loop {
        cargo = match next_request(client)? {
            Request::Segment { address, bytes } => {
                cargo.and_then(|cargo| cargo.add(Segment { address, bytes }))
            }
            Request::DiskExtent { disk, extent } => cargo.and_then(|cargo| cargo.write(disk, &extent)),
            Request::Prepare => break,
            _ => return Err(WireError::Malformed),
        };
    }
    let segments = cargo.and_then(Cargo::finish);
    wire::send(client, &reply(segments.as_ref().map(drop)))?;
    let Ok(segments) = segments else { return Ok(None) };
    match next_request(client)? {
        Request::Start(settings) if plan.view.shape.protect || !settings.durable.keeps_logs() => {
            Ok(Some((segments, settings)))
        }
        _ => Err(WireError::Malformed),
    }
}

/// The next request of the client that has reserved this node. A machine that loses power closes no connection, so silence ends the lease.
pub(crate) fn next_request(client: &mut ClientStream) -> Result<Request, WireError> {
    client.socket().set_read_timeout(Some(LEASE))?;
    loop {
        match wire::receive(client) {
            Ok(Request::Renew) => {}
            request => {
                return request.inspect_err(|error| {
                    tracing::info!("the client that reserved this node has gone: {error}")
                });
            }
        }
    }
}

pub(crate) fn check_this_server(node: &Node, view: &View, replica_bytes: u64) -> Result<(), LoadError> {
    let is_replica = view.replicas.iter().any(|replica| replica.node == node.me.id);
    let room = view.room(node.me.id).ok_or(LoadError::Plan)?;
    // A share fills its logs as it is read. A local guest may be larger than its machine, and then has next to none.
    let fills_logs = view.resume.is_some() && node.options.own_server_bytes().is_some();
    let log_pages = if fills_logs { room.log_pages / LOG_PAGES_PER_PARITY_PAGE } else { 0 };
    let needs = Needs {
        shape: view.shape,
        boots_linux: false,
        nodes: view.members.len(),
        nodes_here: 1,
        has_client: false,
        budget_pages: node.me.budget_pages,
        file_pages: room.most_file_pages() + log_pages,
        replica_bytes: if is_replica { replica_bytes } else { 0 },
    };
    let limits = Limits::of_this_process(&node.folder().0);
    needs.check(&limits).map_err(LoadError::Shortage)?;
    if let Err(shortage) = (Needs { replica_bytes, ..needs }).check(&limits) {
        tracing::warn!("this node could not take over a replica of the disks, since it has {shortage}");
    }
    let Some(server_bytes) = node.options.own_server_bytes() else { return Ok(()) };
    needs.check_server(server_bytes, room.ram_pages()).map_err(LoadError::TooSmall)
}

/// Checks a joiner as a founder is checked, for an even share of the guest. One that is short of room is taken all the same
/// if it is no smaller than a member, since it then relieves the others.
pub(crate) fn check_joiner(
    node: &Node,
    GuestStatus { shape, roster, .. }: &GuestStatus,
) -> Result<(), LoadError> {
    let (me, members) = (node.among(roster.members()), roster.assignments.len());
    let home_pages = u64::from(shape.ram_pages) / (members as u64 + 1);
    let share = Load {
        home_pages,
        parity_pages: home_pages / members.clamp(1, MAX_STRIPE_WIDTH) as u64,
        log_pages: 0,
    };
    let is_smallest = roster.members().all(|member| member.budget_pages > me.budget_pages);
    let allowed_pages = u64::from(me.budget_pages) + u64::from(shape.disk_pages.max(me.budget_pages / 2));
    if is_smallest && (share.pages() > allowed_pages || !Room::fits(*shape, &me, share)) {
        return Err(LoadError::NoRoom(Bytes(share.pages() * PAGE_BYTES as u64)));
    }
    let needs = Needs {
        shape: *shape,
        boots_linux: false,
        nodes: members + 1,
        nodes_here: 1,
        has_client: false,
        budget_pages: me.budget_pages,
        file_pages: 0,
        replica_bytes: 0,
    };
    needs.check(&Limits::of_this_process(&node.folder().0)).map_err(LoadError::Shortage)?;
    let Some(server_bytes) = node.options.own_server_bytes() else { return Ok(()) };
    needs
        .check_server(server_bytes, Room::of(*shape, &me, share, true).ram_pages())
        .map_err(LoadError::TooSmall)
}

impl<'a> Cargo<'a> {
    fn new(node: &'a Node, plan: &'a Plan) -> Result<Self, LoadError> {
        let (view, board) = (&plan.view, &plan.board);
        let sizes = board.ram_sizes();
        let is_sound = view.check().is_ok()
            && sizes.most_bytes <= MAX_RAM_BYTES
            && sizes.extent_for(sizes.most_bytes) <= MAX_RAM_BYTES
            && view.members.contains(&node.me)
            && board.vcpus == usize::from(view.shape.vcpus)
            && sizes.extent_for(if view.shape.protect { 0 } else { sizes.most_bytes })
                == u64::from(view.shape.ram_pages) * PAGE_BYTES as u64
            && board.disks.len() <= MAX_DISKS;
        if !is_sound {
            return Err(LoadError::Plan);
        }
        check_this_server(node, view, plan.replica_bytes)?;
        let disks =
            board.disks.iter().map(|disk| DiskSpec { serial: disk.serial.clone(), bytes: disk.bytes });
        let catalog = Catalog {
            run: plan.run,
            disks: disks.collect(),
            origin: plan.origin.clone(),
            promised_bytes: plan.replica_bytes,
        };
        let is_replica = view.replicas.iter().any(|replica| replica.node == node.me.id);
        let room =
            free_disk_bytes(&node.folder().0).filter(|_| !is_replica && view.replicas.len() < REPLICAS);
        node.room_for_replica.store(plan.replica_bytes.max(room.unwrap_or(0)), Relaxed);
        let import = is_replica.then(|| Import::begin(&node.folder().0, node.me.id, catalog)).transpose()?;
        Ok(Self { node, plan, segments: Vec::new(), import })
    }

    fn add(mut self, segment: Segment) -> Result<Self, LoadError> {
        let view = &self.plan.view;
        let is_ours =
            |page: PageNumber| page.0 < view.shape.ram_pages && view.home_of(page) == self.node.me.id;
        let fits_its_page = segment.address as usize % PAGE_BYTES + segment.bytes.len() <= PAGE_BYTES;
        if !(fits_its_page && PageNumber::containing(segment.address).is_some_and(is_ours)) {
            return Err(LoadError::NotOurs);
        }
        self.segments.push(segment);
        Ok(self)
    }

    fn write(mut self, disk: usize, extent: &Extent) -> Result<Self, LoadError> {
        self.import.as_mut().ok_or(LoadError::NotOurs)?.write(disk, extent)?;
        Ok(self)
    }

    fn finish(self) -> Result<Vec<Segment>, LoadError> {
        self.import.map(Import::finish).transpose()?;
        Ok(self.segments)
    }
}
