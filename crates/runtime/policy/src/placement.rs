//! One node's part in choosing where the vCPUs run.
//!
//! Each node's marker carries its [`Report`] of the epoch. Every node adds up the same reports and gives them to the
//! same [`Steering`], so each can tell when an epoch should end early. Only one node's advice is followed.

use serde::{Deserialize, Serialize};
use spanvm_sync::Mutex;
use spanvm_units::{GuestTime, NodeId, View};

use crate::boot_steering::MANY_VCPUS;
use crate::lending::KernelStalls;
use crate::{
    Activity, Arrangement, BootSteering, Course, FarSteering, FillSteering, Fills, Heuristic, Lending, Load,
    Offer, Placement, Steering, Switches, Tally, WINDOW_TICKS,
};

/// With more, even a trial of gathering takes seconds to give each vCPU a few slices.
const MOST_GATHERED_PER_CORE: usize = 128;
/// A failover has no time for a long trial, and parity is made by the epoch, which a crowded node makes long.
const MOST_PER_CORE_IN_REPAIR: u64 = 48;
const MANY_NODES: usize = 24;
/// A kernel that has just run its first program is still starting the system.
const STAY_AFTER_BOOT: u64 = GuestTime::TICKS_PER_SECOND;

/// What some nodes' vCPUs did in an epoch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// In all.
    pub tally: Tally,
    /// One by one, unless they were idle.
    pub activities: Vec<Activity>,
    /// What they filled, until the guest has run a program.
    pub fills: Fills,
}

/// A node's tallies, and what they have led to.
#[derive(Default)]
pub struct Placer {
    /// When the running epoch began.
    since: GuestTime,
    /// What this node offers, but for its room, which changes.
    offer: Option<Offer>,
    vcpus: u64,
    nodes: usize,
    devices: Option<NodeId>,
    members: Vec<NodeId>,
    has_hub: bool,
    switches: Switches,
    tallies: Mutex<Tallies>,
}

#[derive(Default)]
struct Tallies {
    /// This node's, of the running epoch.
    running: Tally,
    activities: Vec<Activity>,
    fills: Fills,
    /// The end of that, which is up to a window long, so that a change of phase shows at once.
    lately: Tally,
    lately_since: GuestTime,
    /// All nodes', as far as they have come, of the epoch that is being staged.
    staging: Report,
    /// All nodes', of the last epoch for which all have come.
    last: Tally,
    load: Load,
    steering: Steering,
    boot: BootSteering,
    far: FarSteering,
    fill: FillSteering,
    /// Where the vCPUs are to be after the next cut.
    next: Placement,
    /// The node that is then to have the kernel, and to lend harts.
    lender: Option<NodeId>,
    stalls: KernelStalls,
}

impl Report {
    /// Adds other nodes' report of the same epoch.
    pub fn merge(&mut self, other: Self) {
        self.tally.merge(other.tally);
        self.activities.extend(other.activities);
        self.fills.merge(other.fills);
    }
}

impl Offer {
    /// What a node with so many cores offers a guest with so many vCPUs, unless they are too many for it.
    pub fn of(node: NodeId, cores: usize, vcpus: usize) -> Option<Self> {
        (vcpus <= MOST_GATHERED_PER_CORE * cores).then_some(Self { cores: cores as u64, room_pages: 0, node })
    }
}

impl Placer {
    /// Starts afresh in a new view, with only the lesson of the last, and the table that it used.
    pub(crate) fn enter_view(&mut self, now: GuestTime, offer: Option<Offer>, switches: Switches) {
        let Tallies { running, staging, last, steering, far, stalls, fill, .. } = self.tallies.get_mut();
        let lesson = steering.lesson().or(staging.tally.lesson).or(running.lesson);
        let rented_pages =
            if far.course() == Some(Course::Spread) { last.rented_pages } else { running.rented_pages };
        let tallies = Tallies {
            running: Tally { lesson, is_busy_with_lines: rented_pages > 0, rented_pages, ..Tally::default() },
            stalls: stalls.for_next_view(),
            fill: fill.for_next_view(),
            ..Tallies::default()
        };
        *self = Self { since: now, offer, switches, tallies: Mutex::leaf(tallies), ..Self::default() };
    }

    /// Learns the members of the view that has just been entered.
    pub fn learn_hosts(&mut self, view: &View, has_hub: bool) {
        (self.has_hub, self.nodes) = (has_hub, view.members.len());
        (self.vcpus, self.devices) =
            (view.shape.vcpus.into(), Some(view.devices).filter(|_| view.members.len() > 1));
        self.members = view.members.iter().map(|member| member.id).collect();
    }

    /// Whether a page that all nodes fetch in turn takes dozens of round trips to come, and some node is late in nearly every commit.
    pub fn has_many_nodes(&self) -> bool {
        self.nodes >= MANY_NODES
    }

    /// One of this node's vCPUs hands in its timesheet.
    pub fn on_timesheet(&self, sheet: Tally) {
        let Tallies { running, lately, .. } = &mut *self.tallies.lock();
        running.merge(sheet);
        lately.merge(sheet);
    }

    /// A vCPU's programs have read so many pages in order.
    pub(crate) fn on_scan(&self, scanned_pages: u64) {
        if scanned_pages > 0 && self.vcpus >= MANY_VCPUS {
            self.on_timesheet(Tally { scanned_pages, ..Tally::default() });
        }
    }

    /// A chunk has been voted on. It commits, or is lost because of what another vCPU did.
    pub fn on_vote(&self, commits: bool) {
        let Tallies { running, lately, .. } = &mut *self.tallies.lock();
        for tally in [running, lately] {
            tally.voted_chunks += 1;
            tally.lost_chunks += u64::from(!commits);
        }
    }

    /// A vCPU hands in what it did in its whole epoch.
    pub(crate) fn on_activity(&self, activity: Activity) {
        self.tallies.lock().activities.push(activity);
    }

    /// The same, for the pages that it has filled.
    pub(crate) fn on_fill(&self, pages: u64) {
        self.tallies.lock().fills.merge(Fills { vcpus: 1, pages });
    }

    /// Ends this node's tally of an epoch. A node that has the vCPUs already, or else the devices, is worth more than
    /// its room.
    pub fn on_cut(
        &mut self,
        now: GuestTime,
        pages: CachePages,
        has_vcpus: bool,
        has_devices: bool,
    ) -> Report {
        (self.tallies.get_mut().lately, self.tallies.get_mut().lately_since) = (Tally::default(), now);
        let eighths = if has_vcpus { 10 } else { 8 + u64::from(has_devices) };
        let offer = self.offer.map(|offer| Offer { room_pages: pages.room as u64 * eighths / 8, ..offer });
        let tally = Tally {
            elapsed: now.0.saturating_sub(std::mem::replace(&mut self.since, now).0),
            written_pages: pages.written as u64,
            offer,
            has_hub: self.has_hub,
            has_kernel_stalled: self.tallies.get_mut().stalls.are_remembered(now),
            devices_offer: offer.filter(|_| has_devices),
            ..std::mem::take(&mut self.tallies.get_mut().running)
        };
        let Tallies { activities, fills, .. } = self.tallies.get_mut();
        Report { tally, activities: std::mem::take(activities), fills: std::mem::take(fills) }
    }

    /// Some nodes' report of the epoch that is being staged has come.
    pub fn on_report(&self, report: Report) {
        self.tallies.lock().staging.merge(report);
    }

    /// Every node's tally has come. Returns their sum. An epoch that `ended_with_move` says nothing about where the
    /// vCPUs are now.
    pub fn decide(&self, ended_with_move: bool) -> Tally {
        let tallies = &mut *self.tallies.lock();
        let Report { tally, activities, fills } = std::mem::take(&mut tallies.staging);
        let [offer, devices_offer] =
            [tally.offer, tally.devices_offer].map(|offer| self.acceptable(offer, tally.is_repairing));
        let was_spread = tallies.next.or(tallies.lender).is_none();
        let tally =
            tallies.stalls.handle_tally(Tally { offer, devices_offer, ..tally }, was_spread, self.since);
        (tallies.last, tallies.load) = (tally, Load::of(&activities, tally.elapsed));
        if ended_with_move {
            return tally;
        }
        let Tallies { steering, boot, far, fill, next, lender, .. } = tallies;
        let noted = steering.note(tally);
        let steers_boot = self.switches.is_on(Heuristic::BootSteering);
        if let Some(placement) = steers_boot.then(|| boot.handle_epoch(&tally, fills, self.vcpus)).flatten() {
            (*next, *lender) = (placement, None);
            steering.resume_from(placement, STAY_AFTER_BOOT);
            return tally;
        }
        // A stall alone is no slow link, but a lender takes a while to time its own.
        let is_link_slow = tally.is_link_slow || lender.is_some() && noted.is_link_slow;
        let course = far.handle_tally(Tally { is_link_slow, ..noted }, steering.keeps_gathered(&noted));
        let fills = fill.handle_tally(tally, steering.keeps_gathered(&noted));
        if fills && tally.has_booted && self.switches.lending != Lending::Never {
            (*next, *lender) = (None, next.or(*lender).or(self.devices));
            steering.resume_from(lender.filter(|_| tally.offer.is_some()), 0);
            return tally;
        }
        let course = fills.then_some(Course::Spread).or(course);
        *next = match course {
            Some(Course::Spread) => None,
            Some(Course::Gather) => next.or(noted.offer.map(|offer| offer.node)),
            None => steering.steer(noted),
        };
        if course.is_some() {
            steering.resume_from(*next, far.stay_left());
        }
        let has_slow_table = is_link_slow && course == Some(Course::Spread);
        let lends = self.switches.lending.applies(&tally, next.is_some(), has_slow_table);
        *lender = next.or(*lender).or(self.devices).filter(|_| lends);
        tally
    }

    fn acceptable(&self, offer: Option<Offer>, is_repairing: bool) -> Option<Offer> {
        offer.filter(|offer| !is_repairing || self.vcpus.div_ceil(MOST_PER_CORE_IN_REPAIR) <= offer.cores)
    }

    /// That sum, of the last epoch for which it is known.
    pub fn last_tally(&self) -> Tally {
        self.tallies.lock().last
    }

    /// Whether a program's threads fill new memory.
    pub fn has_fill(&self) -> bool {
        self.tallies.lock().fill.is_under_way()
    }

    /// Whether they do, or a large kernel boots. Either writes one home's new memory after another's, as fast as commits allow.
    pub fn writes_new_memory(&self) -> bool {
        let tallies = self.tallies.lock();
        tallies.fill.is_under_way() || tallies.boot.decides()
    }

    /// What kept the vCPUs busy in that epoch.
    pub(crate) fn load(&self) -> Load {
        self.tallies.lock().load
    }

    /// Whether the vCPUs are to be spread because their booting kernel fills memory.
    pub(crate) fn is_filling(&self) -> bool {
        self.tallies.lock().boot.is_filling()
    }

    /// Whether the vCPUs are gathered because their threads fight.
    pub(crate) fn calls_for_pages(&self) -> bool {
        self.tallies.lock().far.course() == Some(Course::Gather)
    }

    /// Where this node would have the vCPUs after the next cut.
    pub fn advice(&self) -> Arrangement {
        if let Some(seed) = self.switches.erratic_seed {
            return Arrangement::at_random(seed ^ (self.since.0 / WINDOW_TICKS), &self.members);
        }
        let Tallies { next, lender, .. } = *self.tallies.lock();
        Arrangement { gathered_on: next, lender }
    }

    /// Whether the running epoch may lead to a move, and so should end soon.
    pub fn awaits_tally(&self, now: GuestTime) -> bool {
        let tallies = &mut *self.tallies.lock();
        let offer = self.acceptable(self.offer, tallies.last.is_repairing);
        let so_far =
            |tally, since: GuestTime| Tally { elapsed: now.0.saturating_sub(since.0), offer, ..tally };
        let lately = so_far(tallies.lately, tallies.lately_since);
        let awaits = tallies.far.course().is_none()
            && !tallies.fill.is_under_way()
            && tallies.steering.awaits_tally(&so_far(tallies.running, self.since), &lately);
        if lately.elapsed >= WINDOW_TICKS && !awaits {
            (tallies.lately, tallies.lately_since) = (Tally::default(), now);
        }
        awaits
            || tallies.fill.awaits_tally(now.0.saturating_sub(self.since.0))
            || tallies.boot.awaits_tally()
            || self.switches.erratic_seed.is_some()
    }
}

/// The state of a node's cache at a cut.
#[derive(Clone, Copy, Debug)]
pub struct CachePages {
    /// How many pages the epoch has to write back.
    pub written: usize,
    /// How many the node could keep for vCPUs that were gathered on it.
    pub room: usize,
}
