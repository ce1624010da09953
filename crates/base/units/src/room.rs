//! How a node shares out its budget, and what goes to its local disk.
//!
//! Slabs and parity come first, and what they leave is working room, for copies and undo. After a loss a node keeps
//! an eighth of its budget as working room all the same, since it is better to spill than to crawl. A guest that does
//! not fit in RAM has just that eighth from the start. Nodes, `spanvm run` and `spanvm plan` all go by this.
//!
//! The file is never planned to be larger than the node's folder has room for, beside the logs of a second parity. The working room gives way first.

use std::collections::{BTreeMap, BTreeSet};

use crate::load::Load;
use crate::view::{Member, Shape, View};
use crate::{LOG_PAGES_PER_PARITY_PAGE, NodeId};

const WORKING_SHARE: u64 = 8;
/// A file may grow by one part in so many beyond what is planned, for bursts of undo and of messages.
const SLACK_SHARE: u64 = 8;
/// The part of its budget that a node leaves to the host to cache the file in, if the guest began with one.
const CACHE_SHARE: u64 = 16;
/// An epoch's traffic waits in buffers, which are outside the budget and take several times its undo. A node with
/// less than a quarter of its budget to spare may have no more on its server, so its epochs are kept small.
const TIGHT_SHARE: u64 = 4;
const TIGHT_UNDO_SHARE: u64 = 512;
const LEAST_TIGHT_UNDO_PAGES: u64 = 3072;

/// One node's memory, once the guest has touched all of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Room {
    /// The guest memory that it is home to.
    pub home_pages: u64,
    /// The parity that it holds in frames.
    pub parity_pages: u64,
    /// How much of those two is in a file.
    pub file_pages: u64,
    /// The most that its second parity takes of its disk, if that is kept there.
    pub log_pages: u64,
    /// What it has for copies and undo.
    pub working_pages: u64,
    /// How much of that the undo of one epoch may take.
    pub undo_pages: u64,
    /// The fixed part of its budget that slabs and parity have, if the guest began with some on disk.
    pub lasting_pages: Option<u64>,
}

impl Room {
    /// `has_resumed` says that the view is not the first, and so may spill even if the guest began in RAM.
    pub fn of(shape: Shape, member: &Member, load: Load, has_resumed: bool) -> Self {
        let (budget, spare) = (u64::from(member.budget_pages), load.spare_on(member).max(0) as u64);
        let eighth = budget / WORKING_SHARE;
        let (working_pages, lasting_pages) = match (shape.disk_pages, has_resumed) {
            (0, false) => (spare, None),
            (0, true) => {
                let affordable = (budget + plannable_file_pages(member, load)).saturating_sub(load.pages());
                (spare.max(eighth.min(affordable.max(shape.reserve_pages().into()))), None)
            }
            _ => (eighth, Some(divided_lasting_pages(budget))),
        };
        let file_pages = load.pages().saturating_sub(lasting_pages.unwrap_or(budget - working_pages));
        // Two epochs have undo, each parity has an epoch's deltas, and as much is left for copies.
        let mut undo_pages = working_pages / (3 + shape.tolerance.losses() as u64);
        if working_pages < budget / TIGHT_SHARE {
            undo_pages = undo_pages.min(LEAST_TIGHT_UNDO_PAGES.max(budget / TIGHT_UNDO_SHARE));
        }
        let Load { home_pages, parity_pages, log_pages } = load;
        Self { home_pages, parity_pages, file_pages, log_pages, working_pages, undo_pages, lasting_pages }
    }

    /// Whether a member may be given a load in a view after the first.
    pub fn fits(shape: Shape, member: &Member, load: Load) -> bool {
        let (budget, file_pages) = (u64::from(member.budget_pages), plannable_file_pages(member, load));
        let most_pages = match shape.disk_pages {
            0 => budget
                .saturating_sub(shape.reserve_pages().into())
                .max(budget - budget / WORKING_SHARE + file_pages),
            _ => divided_lasting_pages(budget) + file_pages,
        };
        let most_log_pages = shape.tolerance.most_log_pages.unwrap_or(u32::MAX).min(member.spill_pages);
        load.pages() <= most_pages && load.log_pages <= most_log_pages.into()
    }

    /// How much of its slabs and parity is in RAM.
    pub fn ram_pages(&self) -> u64 {
        self.home_pages + self.parity_pages - self.file_pages
    }

    /// Its share of a snapshot.
    pub fn snapshot_pages(&self) -> u64 {
        self.home_pages + self.parity_pages + self.log_pages / LOG_PAGES_PER_PARITY_PAGE
    }

    /// The most that its file grows to.
    pub fn most_file_pages(&self) -> u64 {
        self.file_pages + self.file_pages / SLACK_SHARE
    }

    /// The same with its logs.
    pub fn most_disk_pages(&self) -> u64 {
        self.most_file_pages() + self.log_pages
    }
}

fn plannable_file_pages(member: &Member, load: Load) -> u64 {
    u64::from(member.spill_pages).saturating_sub(load.log_pages) * SLACK_SHARE / (SLACK_SHARE + 1)
}

fn divided_lasting_pages(budget_pages: u64) -> u64 {
    budget_pages - budget_pages / WORKING_SHARE - budget_pages / CACHE_SHARE
}

impl View {
    /// What each member holds. One that holds nothing is left out.
    pub fn loads(&self) -> BTreeMap<NodeId, Load> {
        let mut loads = Load::of_all(self.shape, &self.homes, &self.stripes);
        for parity in &self.degraded {
            loads.entry(parity.holder).or_default().add_parity(
                self.shape,
                parity.code,
                self.shape.slab_pages.into(),
            );
        }
        loads
    }

    /// How each member shares out its budget, in order.
    pub fn rooms(&self) -> impl Iterator<Item = (NodeId, Room)> {
        let (loads, has_resumed) = (self.loads(), self.id.0 > 1);
        self.members.iter().map(move |member| {
            let load = loads.get(&member.id).copied().unwrap_or_default();
            (member.id, Room::of(self.shape, member, load, has_resumed))
        })
    }

    /// The members that are given new parity and need their files for it, unless their room has no bound.
    pub fn claimants(&self) -> BTreeSet<NodeId> {
        let new = self.stripes.iter().filter(|stripe| !stripe.seeded);
        let holders = BTreeSet::from_iter(new.flat_map(|stripe| stripe.holders()));
        let claims = |(member, (id, room)): (&Member, (NodeId, Room))| {
            (holders.contains(&id) && room.most_disk_pages() > 0 && member.spill_pages < u32::MAX)
                .then_some(id)
        };
        self.members.iter().zip(self.rooms()).filter_map(claims).collect()
    }

    /// How many of a member's pages an epoch may change while its file has no room for a burst. Half of the room for undo then
    /// stays free, of what the member would have if its new parity were given up.
    pub fn cramped_undo_pages(&self, node: NodeId) -> u64 {
        let Some((member, room)) = self.member(node).zip(self.room(node)) else { return 0 };
        let seeded = Vec::from_iter(self.stripes.iter().filter(|stripe| stripe.seeded).cloned());
        let load = Self { stripes: seeded, ..self.clone() }.loads().remove(&node).unwrap_or_default();
        let without_file = Room::of(self.shape, &Member { spill_pages: 0, ..*member }, load, true);
        room.undo_pages.min(without_file.undo_pages) / 2
    }

    /// A member's budget less its homes and its parity: zero if those alone exceed it.
    pub fn spare_pages(&self, node: NodeId) -> u32 {
        let load = self.loads().remove(&node).unwrap_or_default();
        self.member(node).map_or(0, |member| load.spare_on(member).max(0) as u32)
    }

    /// How one member shares out its budget.
    pub fn room(&self, node: NodeId) -> Option<Room> {
        self.rooms().find_map(|(member, room)| (member == node).then_some(room))
    }
}
