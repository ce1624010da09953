//! Starting a view: from power-on, or from the last commit.
//!
//! A new view keeps the vaults, the committed checkpoints and the time of their commit, and otherwise only hints. Every part is
//! restored from its checkpoint, even one that stays where it was, so a failover, a join and a drain all
//! take the same path. Nothing here takes time in proportion to the guest's memory.
//!
//! The clock goes back with everything else. If it ran on, a kernel would charge the time that was undone to whichever
//! tasks were running at the commit, and then keep each of them waiting for as long.

use std::sync::Arc;
use std::time::Duration;

use spanvm_board::Board;
use spanvm_board::boot::Segment;
use spanvm_membership::{Room, Shape, View};
use spanvm_planted::planted;
use spanvm_protection::{self as protection, Checkpoints, Epochs, Pace, Seeding, Vault};
use spanvm_units::{Epoch, GuestTime, NodeId, PAGE_BYTES, PageNumber, VcpuId};
use spanvm_vcpu::Part;

use super::Machine;
use super::credit::Credits;
use super::devices::Devices;
use super::epochs::{Saved, SavedState, Staging};
use super::gathering::Gathering;
use super::markers::Audience;
use super::pages::Shard;
use super::room::UndoMeter;
use super::warmth::Warmth;
use crate::BootSpec;
use crate::clock::Clock;
use crate::context::Context;
use crate::patience::Mutex;
use crate::schedule::Schedule;
use crate::seat::Seat;
use crate::steering::{Lesson, Offer};
use crate::timesheet::Contested;
use crate::tlbs::Tlbs;
use crate::wire::{Message, Refused};

const MOST_SHARDS: u32 = 64;
/// With more, even a trial of gathering takes seconds to give each vCPU a few turns, which a failover does not have.
const MOST_GATHERED_PER_CORE: usize = 48;
/// A new view asks for this many of its old copies all at once, which on a slow link saves seconds of faults.
const BUSIEST_PER_SHARD: usize = 24;

/// What outlives a view.
pub(crate) struct Legacy {
    vaults: Vec<Vault>,
    checkpoints: Checkpoints<Part>,
    time: GuestTime,
    /// The copies that were used most.
    busiest_copies: Vec<PageNumber>,
    lesson: Option<Lesson>,
    /// Whether work was undone, so that the guest has [paused](super::respite).
    has_rolled_back: bool,
    warmth: Warmth,
}

/// How a node shares out the memory that its homes and parity leave.
struct Shares {
    /// Copies also have whatever the rest is not using.
    least_copies_pages: usize,
    /// Three times this is needed: for the undo of two epochs, and for the deltas of one.
    undo_pages: usize,
}

impl Shares {
    fn of(room: Room) -> Self {
        Self {
            least_copies_pages: room.working_pages as usize / 4,
            undo_pages: room.undo_pages.max(2) as usize,
        }
    }
}

impl Legacy {
    /// That of a node that has been in no view.
    pub fn empty(cx: &Context, shape: Shape) -> Self {
        let count = MOST_SHARDS.min(shape.slab_pages);
        let vault = |number| Vault::new(cx.me, shape, protection::Shard { number, count }, cx.pool.clone());
        Self {
            vaults: (0..count).map(vault).collect(),
            checkpoints: Checkpoints::default(),
            time: GuestTime(0),
            busiest_copies: Vec::new(),
            lesson: None,
            has_rolled_back: false,
            warmth: Warmth::default(),
        }
    }
}

impl Machine {
    /// Switches the guest on, with the pages of the boot image that this node is the home of.
    pub fn power_on(cx: Arc<Context>, spec: &BootSpec, segments: &[Segment]) -> Self {
        let legacy = Legacy::empty(&cx, spec.view.shape);
        let mut machine = Self::new(cx, spec.view.clone(), legacy);
        segments.iter().for_each(|segment| machine.load(segment));
        if let Ok(seat) = machine.seat_of(VcpuId(0)) {
            machine.seats[seat].occupant_mut().vcpu.start(spec.entry, spec.device_tree);
        }
        if machine.view.devices == machine.cx.me {
            machine.devices = Some(Devices::new(Board::new(&spec.board)));
        }
        machine.start();
        machine
    }

    fn load(&self, segment: &Segment) {
        let (mut address, mut rest) = (segment.address, &segment.bytes[..]);
        while !rest.is_empty() {
            let offset = address as usize % PAGE_BYTES;
            let (bytes, later) = rest.split_at(rest.len().min(PAGE_BYTES - offset));
            let in_ram = PageNumber::containing(address).filter(|page| page.0 < self.view.shape.ram_pages);
            if let Some(page) = in_ram.filter(|&page| self.view.home_of(page) == self.cx.me) {
                self.shard(page).vault.frame_to_write(page, self.epoch).write(offset, bytes);
            }
            (address, rest) = (address + bytes.len() as u64, later);
        }
    }

    /// Enters a view that starts from a commit, and sends out the checkpoints that others need.
    pub fn resume(cx: Arc<Context>, view: Arc<View>, legacy: Legacy) -> Self {
        let mut machine = Self::new(cx, view.clone(), legacy);
        let resume = view.resume.as_ref().expect("every view but the first starts from a commit");
        let vcpus = (0..).map(|vcpu| Part::Vcpu(VcpuId(vcpu))).zip(resume.vcpu_sources.iter().copied());
        let parts: Vec<(Part, NodeId)> = vcpus.chain([(Part::Devices, resume.devices_source)]).collect();
        let me = machine.cx.me;
        machine.missing =
            parts.iter().map(|&(part, _)| part).filter(|&part| machine.node_of(part) == me).collect();
        for (part, _) in parts.into_iter().filter(|&(_, source)| source == me) {
            let saved = machine
                .staging
                .get_mut()
                .checkpoints
                .committed(&part)
                .expect("a source has the part")
                .to_vec();
            match machine.node_of(part) {
                node if node == me => machine.restore(part, &saved).expect("our own checkpoint is sound"),
                node => machine.send(node, Message::Restore(part, &saved)),
            }
        }
        machine
    }

    fn new(
        cx: Arc<Context>,
        view: Arc<View>,
        Legacy { vaults, checkpoints, time, busiest_copies, lesson, has_rolled_back, warmth }: Legacy,
    ) -> Self {
        let room = view.room(cx.me).expect("a node enters only its own views");
        if let Some(lasting_pages) = room.lasting_pages {
            let divided = cx.pool.divide(lasting_pages as usize, room.working_pages as usize);
            divided.expect("the host has addresses for the budget");
        }
        let (now, shares, shards) = (cx.host.now(), Shares::of(room), vaults.len());
        let committed = view.resume.as_ref().map_or(Epoch(0), |resume| resume.epoch);
        let audience = (view.members.len() > cx.host.most_meshed()).then(|| Audience::new(&view, cx.me));
        let epochs = match audience {
            Some(_) => Epochs::with_census(committed, shards),
            None => Epochs::new(committed, view.members.len() - 1, shards),
        };
        let pace = Pace::new(shares.undo_pages, now);
        let shard = |vault| {
            Mutex::new(Shard::new(
                cx.me,
                vault,
                (shares.least_copies_pages / shards).max(1),
                epochs.running(),
            ))
        };
        cx.host.enter_view(&view);
        let seats: Box<[Seat]> = view.vcpus_on(cx.me).map(Seat::new).collect();
        cx.host.expect_vcpus(seats.len());
        let has_cores = usize::from(view.shape.vcpus) <= MOST_GATHERED_PER_CORE * cx.host.cores();
        let may_gather = cx.host.may_gather() && view.members.len() > 1 && has_cores;
        let machine = Self {
            entered_at: now,
            has_respite: has_rolled_back,
            defers_views: has_rolled_back,
            epoch: epochs.running(),
            tlbs: Tlbs::new(seats.len(), &cx, &view),
            contested: Contested::default(),
            warmth: Mutex::new(warmth),
            gathering: Gathering::new(
                time,
                may_gather.then(|| Offer { room_pages: 0, node: cx.me, cores: cx.host.cores() as u64 }),
                lesson,
            ),
            clock: Clock::starting_at(time, now),
            schedule: Schedule::new(&cx, &view, epochs.running(), seats.len()),
            credits: Credits::new(&view),
            pressing: Default::default(),
            lobbies: Default::default(),
            crowds: Default::default(),
            shards: vaults.into_iter().map(shard).collect(),
            shards_to_cross: 0.into(),
            commits: 0.into(),
            swept_at: Mutex::new(now),
            seats,
            devices: None,
            fences: Mutex::default(),
            lately: Default::default(),
            worth: Default::default(),
            written_pages: 0.into(),
            write_limit_pages: pace.limit_pages(),
            undo: UndoMeter::new(&pace),
            staging: Mutex::new(Staging::new(
                epochs,
                pace,
                Seeding::new(shares.undo_pages),
                checkpoints,
                (now, time),
            )),
            audience,
            quiescing: false,
            missing: Default::default(),
            undelivered: Vec::new(),
            busiest_copies,
            view,
            cx,
        };
        let own_part = machine.view.with_stripes_of(machine.cx.me);
        for shard in &machine.shards {
            let shard = &mut *shard.lock();
            if has_rolled_back {
                shard.vault.hold_background_rebuild();
            }
            shard.vault.enter_view(&own_part, &mut shard.vault_actions);
            machine.settle(shard);
        }
        machine
    }

    /// Takes the checkpoint of a part that this node is to run.
    pub fn restore(&mut self, part: Part, saved: &[u8]) -> Result<(), Refused> {
        let Saved { state, time, mut crossing } = postcard::from_bytes(saved)?;
        match (part, state) {
            _ if !self.missing.contains(&part) => {
                return Err(Refused::Misplaced("a part that is not missing"));
            }
            (Part::Vcpu(id), SavedState::Vcpu(vcpu)) => {
                self.seats[self.seat_of(id)?].occupant_mut().vcpu = *vcpu
            }
            (Part::Devices, SavedState::Devices(board)) => self.devices = Some(Devices::new(*board)),
            _ => return Err(Refused::Misplaced("the checkpoint of another part")),
        }
        self.missing.remove(&part);
        if !planted("rewound-clock") {
            self.clock.observe(time, self.cx.host.now());
        }
        self.undelivered.append(&mut crossing);
        Ok(())
    }

    /// Lets the guest run, once every part is here.
    pub fn start(&mut self) {
        for letter in std::mem::take(&mut self.undelivered) {
            self.post(letter);
        }
        std::mem::take(&mut self.busiest_copies).into_iter().for_each(|page| self.prefetch(page));
        for (number, seat) in self.seats.iter().enumerate() {
            self.schedule_if_runnable(number, &mut seat.lock());
        }
        self.with_board(|_, _| ());
        self.cx.alarm.ring_now();
        self.cx.host.wake_clients();
    }

    /// Stops or restarts the guest's work for the sake of a planned view.
    pub fn set_quiescing(&mut self, quiescing: bool) {
        self.quiescing = quiescing;
        self.staging.get_mut().quiesced &= quiescing;
    }

    /// How long the guest had run since the last commit's cut when it stopped, unless it stopped for a planned
    /// view. A node can be lost while the others are stopped for one, and then they are frozen too.
    pub fn uncommitted_work(&self, frozen_at: Option<Duration>) -> Option<Duration> {
        let staging = self.staging.lock();
        let is_planned = staging.quiesced && frozen_at.is_none();
        (!is_planned).then(|| frozen_at.unwrap_or(self.cx.host.now()).saturating_sub(staging.committed_at))
    }

    /// Ends the view, and drops every copy.
    pub fn leave(self, has_rolled_back: bool) -> Legacy {
        self.shards.iter().for_each(|shard| self.apply_commits(&mut shard.lock()));
        let lesson = self.gathering.lesson();
        let (mut vaults, mut busiest_copies, mut debris) = (Vec::new(), Vec::new(), self.cx.debris.lock());
        for Shard { vault, holdings, packing, directory, .. } in
            self.shards.into_iter().map(Mutex::into_inner)
        {
            vaults.push(vault);
            busiest_copies.extend(holdings.busiest_copies(BUSIEST_PER_SHARD));
            debris.add(self.view.clone(), holdings, packing.attic, directory);
        }
        debris.clear_some(&self.cx);
        let Staging { mut checkpoints, committed_time, .. } = self.staging.into_inner();
        checkpoints.roll_back();
        let warmth = self.warmth.into_inner().bequeath();
        let time = if planted("rewound-clock") { GuestTime(0) } else { committed_time };
        Legacy { vaults, checkpoints, time, busiest_copies, lesson, has_rolled_back, warmth }
    }
}
