//! Where everything starts: the size of a slab, and the first view.
//!
//! Each node gets one contiguous range of slabs and one of vCPUs, which the guest is shown as a NUMA
//! node. A guest is refused unless every node has room for its homes, its parity and a reserve, in RAM or within
//! what it may keep on its disk. A [hub](crate::hub) has its range kept by the others.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use spanvm_units::{NodeId, PAGE_BYTES, SlabId, StripeId, ViewId};

use crate::room::Room;
use crate::stripes::Striper;
use crate::view::{Member, Replica, Shape, Stripe, View};
use crate::{hub, planner};

/// The fewest members that can survive the loss of one: a majority must be left.
pub const MIN_PROTECTED_MEMBERS: usize = 3;
const MIN_SLAB_PAGES: u32 = 64;
/// Enough that one slab more or less is about 2% of a node's share.
const MIN_SLABS_PER_NODE: u32 = 48;
const RESERVE_PAGES: u32 = (4 << 20) / PAGE_BYTES as u32;

/// The RAM and the vCPUs that start on one node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NumaRange {
    /// The node.
    pub node: NodeId,
    /// Its vCPUs, which may be none.
    pub vcpus: Range<u16>,
    /// Its pages.
    pub pages: Range<u32>,
}

/// Why some nodes cannot hold a guest: the arithmetic for the node that is shortest of room.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DoesNotFit {
    /// The guest's RAM.
    pub ram_pages: u32,
    /// How many nodes would share it.
    pub nodes: usize,
    /// How many slabs the widest stripe has, or zero without protection.
    pub stripe_width: usize,
    /// The guest memory that the node would be home to.
    pub home_pages: u64,
    /// The parity that it would hold.
    pub parity_pages: u64,
    /// The least that it needs for copies and undo.
    pub reserve_pages: u64,
    /// What it may hold.
    pub budget_pages: u64,
    /// What it would have to keep in a file, and the most that it may. Both are zero if it may keep none.
    pub file_pages: (u64, u64),
}

impl Shape {
    /// Cuts a guest into slabs for a number of nodes. Fewer than three nodes are never protected.
    pub fn new(vcpus: u16, ram_pages: u32, nodes: usize, protect: bool) -> Self {
        let at_most = (ram_pages / nodes.max(1) as u32 / MIN_SLABS_PER_NODE).max(MIN_SLAB_PAGES);
        let protect = protect && nodes >= MIN_PROTECTED_MEMBERS;
        Self { vcpus, ram_pages, slab_pages: 1 << at_most.ilog2(), protect, interpret: false, disk_pages: 0 }
    }

    /// How many pages a slab has. Only the last can be short.
    pub fn pages_in(&self, slab: SlabId) -> u32 {
        self.slab_pages.min(self.ram_pages - slab.0 * self.slab_pages)
    }

    /// The least that each of several nodes needs for copies and undo.
    pub(crate) fn reserve_pages(&self) -> u32 {
        RESERVE_PAGES.min(self.ram_pages / 4)
    }
}

/// Makes the first view in RAM if it can, and otherwise with up to `disk_pages` of each node in a file.
///
/// The default is half of the smallest budget. A guest that needs more would crawl, and is more likely a mistake.
pub fn place(shape: Shape, members: Vec<Member>, disk_pages: Option<u32>) -> Result<View, DoesNotFit> {
    let half_a_budget = members.iter().map(|member| member.budget_pages / 2).min();
    let disk_pages = disk_pages.or(half_a_budget).unwrap_or(0);
    first_view(shape, members.clone()).or_else(|_| first_view(Shape { disk_pages, ..shape }, members))
}

/// Places a guest on the nodes that it boots on. The first of them runs vCPU 0 and the devices.
pub fn first_view(shape: Shape, members: Vec<Member>) -> Result<View, DoesNotFit> {
    let ids: Vec<NodeId> = members.iter().map(|member| member.id).collect();
    assert!(!ids.is_empty(), "a guest needs a node");
    let ranges = deal(shape.slabs(), &ids);
    let keepers = hub::keepers(shape, &members, ids.iter().copied());
    let homes = planner::spread(&ranges, &ids, &planner::ids(&keepers));
    let protect = shape.protect && ids.len() > 1;
    let mut stripes = Vec::new();
    if protect {
        let slabs = (0..shape.slabs()).map(SlabId);
        stripes = Striper::new(shape, &members, &homes, &homes).cover(slabs, &[], &mut StripeId(0));
        stripes.iter_mut().for_each(|stripe| stripe.seeded = true);
    }
    check_fit(shape, &members, &homes, &stripes)?;
    let replicas = ids.iter().take(if protect { 2 } else { 1 });
    Ok(View {
        id: ViewId(1),
        shape,
        homes,
        stripes,
        inheritances: Vec::new(),
        hosts: deal(shape.vcpus.into(), &ids),
        devices: ids[0],
        replicas: replicas.map(|&node| Replica { node, seeded: true }).collect(),
        seconds: if protect { ring(&ids) } else { BTreeMap::new() },
        resume: None,
        members,
    })
}

/// Deals items out in contiguous, even runs. The first runs are the long ones.
pub(crate) fn deal<T: Copy>(items: u32, takers: &[T]) -> Vec<T> {
    let (each, extra) = (items as usize / takers.len(), items as usize % takers.len());
    let run = |(rank, &taker)| std::iter::repeat_n(taker, each + usize::from(rank < extra));
    takers.iter().enumerate().flat_map(run).collect()
}

/// Makes each node's successor its second.
pub(crate) fn ring(nodes: &[NodeId]) -> BTreeMap<NodeId, NodeId> {
    nodes.iter().copied().zip(nodes.iter().copied().cycle().skip(1)).collect()
}

/// What a node holds of a layout.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Load {
    pub home_pages: u64,
    pub parity_pages: u64,
}

impl Load {
    /// What every node holds. One that holds nothing is left out.
    pub fn of_all(shape: Shape, homes: &[NodeId], stripes: &[Stripe]) -> BTreeMap<NodeId, Self> {
        let mut loads = BTreeMap::<NodeId, Self>::new();
        for (slab, &home) in (0..).map(SlabId).zip(homes) {
            loads.entry(home).or_default().home_pages += u64::from(shape.pages_in(slab));
        }
        for stripe in stripes {
            loads.entry(stripe.holder).or_default().parity_pages += u64::from(shape.slab_pages);
        }
        loads
    }

    /// The member with the least room left, and what it holds.
    pub fn tightest(
        shape: Shape,
        members: &[Member],
        homes: &[NodeId],
        stripes: &[Stripe],
    ) -> (Member, Self) {
        let loads = Self::of_all(shape, homes, stripes);
        let loaded =
            members.iter().map(|&member| (member, loads.get(&member.id).copied().unwrap_or_default()));
        loaded.min_by_key(|(member, load)| load.spare_on(member)).expect("a layout has a member")
    }

    pub fn pages(&self) -> u64 {
        self.home_pages + self.parity_pages
    }

    /// What is left of a member's budget: negative if it has to spill.
    pub fn spare_on(&self, member: &Member) -> i64 {
        i64::from(member.budget_pages) - self.pages() as i64
    }
}

/// Checks that no member of a layout would lack its reserve, or spill more than it may.
pub(crate) fn check_fit(
    shape: Shape,
    members: &[Member],
    homes: &[NodeId],
    stripes: &[Stripe],
) -> Result<(), DoesNotFit> {
    let reserve_pages = if members.len() > 1 { shape.reserve_pages() } else { 0 };
    let (member, load) = Load::tightest(shape, members, homes, stripes);
    let file_pages = if shape.disk_pages > 0 { Room::of(shape, &member, load, false).file_pages } else { 0 };
    if load.spare_on(&member) >= reserve_pages.into() || (1..=shape.disk_pages.into()).contains(&file_pages) {
        return Ok(());
    }
    Err(DoesNotFit {
        ram_pages: shape.ram_pages,
        nodes: members.len(),
        stripe_width: stripes.iter().map(|stripe| stripe.slabs.len()).max().unwrap_or(0),
        home_pages: load.home_pages,
        parity_pages: load.parity_pages,
        reserve_pages: reserve_pages.into(),
        budget_pages: member.budget_pages.into(),
        file_pages: (file_pages, shape.disk_pages.into()),
    })
}

impl View {
    /// The guest's NUMA nodes, one for each member, in order. Only the first view is laid out like this.
    pub fn numa(&self) -> Vec<NumaRange> {
        let (mut vcpu, mut page) = (0, 0);
        let loads = Load::of_all(self.shape, &deal(self.shape.slabs(), &planner::ids(&self.members)), &[]);
        let range = |member: &Member| {
            let (first_vcpu, first_page) = (vcpu, page);
            vcpu += self.vcpus_on(member.id).count() as u16;
            page += loads.get(&member.id).map_or(0, |load| load.home_pages as u32);
            NumaRange { node: member.id, vcpus: first_vcpu..vcpu, pages: first_page..page }
        };
        self.members.iter().map(range).collect()
    }

    /// A member's budget less its homes and its parity: zero if those alone exceed it.
    pub fn spare_pages(&self, node: NodeId) -> u32 {
        let load = Load::of_all(self.shape, &self.homes, &self.stripes).remove(&node).unwrap_or_default();
        self.member(node).map_or(0, |member| load.spare_on(member).max(0) as u32)
    }
}

impl fmt::Display for DoesNotFit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (ram, plural) = (Size(self.ram_pages.into()), if self.nodes == 1 { "" } else { "s" });
        write!(f, "a guest with {ram} of RAM does not fit on {} node{plural}: ", self.nodes)?;
        write!(f, "a node needs {} of guest memory", Size(self.home_pages))?;
        if self.stripe_width > 0 {
            write!(f, " + {} of parity (stripes of {}+1)", Size(self.parity_pages), self.stripe_width)?;
        }
        if self.reserve_pages > 0 {
            let needed = self.home_pages + self.parity_pages + self.reserve_pages;
            write!(f, " + {} for copies and undo = {}", Size(self.reserve_pages), Size(needed))?;
        }
        write!(f, ", but may hold only {}", Size(self.budget_pages))?;
        match self.file_pages {
            (0, _) => Ok(()),
            (needed, allowed) => {
                write!(
                    f,
                    ", and would keep {} on its disk, where it may keep {}",
                    Size(needed),
                    Size(allowed)
                )
            }
        }
    }
}

impl std::error::Error for DoesNotFit {}

/// A number of pages, shown in the unit that a person would choose.
struct Size(u64);

impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mib = (self.0 * PAGE_BYTES as u64) as f64 / f64::from(1 << 20);
        let (amount, unit) = if mib >= 1024.0 { (mib / 1024.0, "GiB") } else { (mib, "MiB") };
        write!(f, "{} {unit}", (amount * 100.0).round() / 100.0)
    }
}
