//! A view: the members, and where every slab, parity, vCPU and device is.
//!
//! A view never changes. Every view but the first starts from a commit, with no copies and an empty
//! directory. A slab changes its home in one way only: the new home inherits a parity that covers it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::{Epoch, NodeId, PAGE_BYTES, PageNumber, SlabId, StripeId, Tolerance, VcpuId, ViewId};

/// The most slabs in a stripe. Rebuilding a page reads this many.
pub const MAX_STRIPE_WIDTH: usize = 9;
/// The fewest members that can survive the loss of one: a majority must be left.
pub const MIN_PROTECTED_MEMBERS: usize = 3;
/// How many members keep the disks, where so many have room.
pub const REPLICAS: usize = 3;
/// On how many sealed copies a protected guest's write must be before it completes.
pub const MIN_COPIES: usize = 2;
const MIN_SLAB_PAGES: u32 = 64;
/// Enough that one slab more or less is about 2% of a node's share.
const MIN_SLABS_PER_NODE: u32 = 48;
const RESERVE_PAGES: u32 = (4 << 20) / PAGE_BYTES as u32;

/// The size of the guest. A later view may have more RAM.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Shape {
    /// How many vCPUs the guest has.
    pub vcpus: u16,
    /// How much RAM the guest has. The last slab may be short.
    pub ram_pages: u32,
    /// The size of a slab, a power of two.
    pub slab_pages: u32,
    /// Whether the guest runs in epochs, with parity. If not, the first view is the only one.
    pub protect: bool,
    /// Whether its vCPUs are only interpreted, even on nodes that can translate.
    pub interpret: bool,
    /// How much of its slabs and parity a node may be planned to keep in a file. Zero if the guest began in RAM.
    pub disk_pages: u32,
    /// Whether a member may be left without slabs, as a hub. It is forbidden only to measure what a hub is worth.
    pub allows_hub: bool,
    /// How many losses it should survive, if it is protected.
    #[serde(default)]
    pub tolerance: Tolerance,
}

/// A node that belongs to a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    /// Its identity.
    pub id: NodeId,
    /// Where it listens, for lanes and for clients.
    pub address: SocketAddr,
    /// Its process id on its own server.
    pub pid: u32,
    /// How many pages of RAM it may hold for the guest: frames, parity, copies and undo.
    pub budget_pages: u32,
    /// How many more its folder had room for, when it last said so.
    #[serde(default)]
    pub spill_pages: u32,
    /// The same for members whose folders are on one file system of one machine, and so share its room.
    #[serde(default)]
    pub file_system: u32,
}

/// Slabs with different homes, whose XOR is kept by one more node.
///
/// A stripe of one slab is a mirror. A slab can be in several stripes, while it is being moved.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stripe {
    /// Its identity.
    pub id: StripeId,
    /// The slabs that it covers.
    pub slabs: Vec<SlabId>,
    /// The node that keeps the XOR.
    pub holder: NodeId,
    /// The node that keeps a [second parity](Code::Weighted), if there is one.
    #[serde(default)]
    pub second_holder: Option<NodeId>,
    /// Whether the parity is complete when the view starts. If not, its holder fills it by reading the slabs.
    pub seeded: bool,
    /// A bit for each position that a slab has left. The other slabs keep their positions, and so their coefficients.
    #[serde(default)]
    pub gaps: u16,
}

/// How a parity adds up its slabs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Code {
    /// Their XOR: RAID's P.
    #[default]
    Xor,
    /// Their sum in GF(256), with the slab at position n multiplied by 2 to the power of n: RAID 6's Q.
    Weighted,
}

/// One of a stripe's parities.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Parity {
    /// The stripe.
    pub stripe: StripeId,
    /// Its slabs.
    pub slabs: Vec<SlabId>,
    /// The node that keeps it.
    pub holder: NodeId,
    /// How it adds them up.
    pub code: Code,
    /// The stripe's [gaps](Stripe::gaps).
    #[serde(default)]
    pub gaps: u16,
}

/// How a slab comes to a new home: out of a parity that the new home holds.
///
/// The stripe's other slabs are read, and taken out of the parity. A mirror has none.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Inheritance {
    /// The slab that changes its home.
    pub slab: SlabId,
    /// A complete parity, whose stripe is not in this view. Its holder is the slab's new home.
    pub from: Parity,
}

/// A node that keeps the guest's disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Replica {
    /// The node.
    pub node: NodeId,
    /// Whether it is complete when the view starts. If not, the node with the devices fills it afresh.
    pub seeded: bool,
}

/// What the log is told of a member's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DiskNews {
    /// Its replica has been filled, and its copy is sealed.
    Sealed,
    /// It is full, failing or hung.
    Failed,
    /// It takes writes again, and has room for a copy.
    Mended,
    /// The guest waits for it, and it has finished nothing for seconds. That counts as a failure only beside two good copies.
    Lagging,
}

/// What the log has made of a view's replicas so far.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Ruling {
    /// The view.
    pub view: ViewId,
    /// The replicas that it has not given up. Those that it knows to be sealed are seeded.
    pub replicas: Vec<Replica>,
    /// The members whose disks are full, failing or hung.
    pub bad_disks: Vec<NodeId>,
}

/// The commit that a view starts from, and who has its checkpoints.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Resume {
    /// The last committed epoch.
    pub epoch: Epoch,
    /// For each vCPU, a member that has it as of that commit: the node that ran it, or that node's backup.
    pub vcpu_sources: Vec<NodeId>,
    /// The same for the devices.
    pub devices_source: NodeId,
    /// Whether the guest stays at that commit for the whole view, so that the members can save it.
    pub is_held: bool,
    /// How many members the guest has lost so far. A snapshot has no ledger, so it keeps the count here.
    pub failovers: u32,
}

/// The members, and what each of them holds.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct View {
    /// Its number.
    pub id: ViewId,
    /// The size of the guest.
    pub shape: Shape,
    /// The members, oldest first.
    pub members: Vec<Member>,
    /// The home of each slab.
    pub homes: Vec<NodeId>,
    /// Every parity that the members keep up to date. A slab is in none if there was no room for it.
    pub stripes: Vec<Stripe>,
    /// One for each slab whose home differs from the view before, or whose rebuild that view left unfinished.
    pub inheritances: Vec<Inheritance>,
    /// The spare parities of stripes that have lost a part. They are kept up to date until other stripes cover every slab.
    #[serde(default)]
    pub degraded: Vec<Parity>,
    /// The node that runs each vCPU.
    pub hosts: Vec<NodeId>,
    /// The node that runs the devices. It always has a seeded replica.
    pub devices: NodeId,
    /// The nodes that keep the disks as the view starts. Within it the log may seal them, or give them up.
    pub replicas: Vec<Replica>,
    /// For each member, the node that keeps a copy of its checkpoints. Empty without protection.
    pub backups: BTreeMap<NodeId, NodeId>,
    /// Where the view starts from. The first view starts from power-on.
    pub resume: Option<Resume>,
}

impl Shape {
    /// Cuts a guest into slabs for a number of nodes. Fewer than three nodes are never protected.
    pub fn new(vcpus: u16, ram_pages: u32, nodes: usize, protect: bool) -> Self {
        let at_most = (ram_pages / nodes.max(1) as u32 / MIN_SLABS_PER_NODE).max(MIN_SLAB_PAGES);
        let protect = protect && nodes >= MIN_PROTECTED_MEMBERS;
        Self {
            vcpus,
            ram_pages,
            slab_pages: 1 << at_most.ilog2(),
            protect,
            interpret: false,
            disk_pages: 0,
            allows_hub: true,
            tolerance: Tolerance::ONE_LOSS,
        }
    }

    /// The same guest in slabs of half the size, if they may be so small.
    #[must_use]
    pub fn with_smaller_slabs(self) -> Self {
        Self { slab_pages: MIN_SLAB_PAGES.max(self.slab_pages / 2), ..self }
    }

    /// The same guest once it has so many members.
    #[must_use]
    pub fn grown_to(self, members: usize) -> Self {
        Self { tolerance: self.tolerance.grown_to(members), ..self }
    }

    /// How many pages a slab has. Only the last can be short.
    pub fn pages_in(&self, slab: SlabId) -> u32 {
        self.slab_pages.min(self.ram_pages - slab.0 * self.slab_pages)
    }

    /// The least that each of several nodes needs for copies and undo.
    pub fn reserve_pages(&self) -> u32 {
        RESERVE_PAGES.min(self.ram_pages / 4)
    }

    /// How many slabs RAM is cut into.
    pub fn slabs(&self) -> u32 {
        self.ram_pages.div_ceil(self.slab_pages)
    }

    /// The slab that a page is in, and the page's offset in it.
    pub fn locate(&self, page: PageNumber) -> (SlabId, u32) {
        (SlabId(page.0 >> self.slab_pages.trailing_zeros()), page.0 & (self.slab_pages - 1))
    }

    /// The page at an offset in a slab.
    pub fn page(&self, slab: SlabId, offset: u32) -> PageNumber {
        PageNumber(slab.0 * self.slab_pages + offset)
    }
}

impl Code {
    /// In the order of a stripe's holders.
    pub const ALL: [Self; 2] = [Self::Xor, Self::Weighted];
}

impl Stripe {
    /// The nodes that keep its parities.
    pub fn holders(&self) -> impl Iterator<Item = NodeId> + use<> {
        [self.holder].into_iter().chain(self.second_holder)
    }

    /// Its parities, the XOR first.
    pub fn parities(&self) -> impl Iterator<Item = Parity> {
        let Self { id: stripe, ref slabs, gaps, .. } = *self;
        let parity = move |(holder, code)| Parity { stripe, slabs: slabs.clone(), holder, code, gaps };
        self.holders().zip(Code::ALL).map(parity)
    }

    /// Takes out the slabs that a rule picks, and leaves gaps.
    pub fn remove_slabs(&mut self, is_picked: impl Fn(SlabId) -> bool) {
        for (&slab, position) in self.slabs.iter().zip(positions(self.gaps)) {
            self.gaps |= u16::from(is_picked(slab)) << position;
        }
        self.slabs.retain(|&slab| !is_picked(slab));
    }

    /// Whether its slabs and its parities would all be on different nodes, given these homes.
    pub fn is_spread_over(&self, homes: &[NodeId]) -> bool {
        let mut nodes = BTreeSet::new();
        self.slabs.iter().map(|slab| homes[slab.index()]).chain(self.holders()).all(|node| nodes.insert(node))
    }
}

impl Parity {
    /// The power of 2 by which it multiplies a slab, if it covers that.
    pub fn exponent_of(&self, slab: SlabId) -> Option<u32> {
        let (_, position) = self.slabs.iter().zip(positions(self.gaps)).find(|it| *it.0 == slab)?;
        Some(if self.code == Code::Weighted { position } else { 0 })
    }
}

fn positions(gaps: u16) -> impl Iterator<Item = u32> {
    (0..u16::BITS).filter(move |position| gaps >> position & 1 == 0)
}

impl View {
    /// The view with only the stripes that a member has a part in, or may be read for. In a large cluster those are few.
    #[must_use]
    pub fn with_stripes_of(&self, node: NodeId) -> Self {
        let is_home = |slab: &SlabId| self.homes[slab.index()] == node;
        let mut view = self.clone();
        view.stripes.retain(|stripe| {
            let may_have_base = !stripe.seeded && !self.degraded.is_empty();
            may_have_base || stripe.holders().any(|it| it == node) || stripe.slabs.iter().any(is_home)
        });
        view
    }

    /// The node that keeps a page's frame and its directory entry.
    pub fn home_of(&self, page: PageNumber) -> NodeId {
        self.homes[self.shape.locate(page).0.index()]
    }

    /// Whether every slab is in one of some stripes that do not overlap.
    pub fn covers_all<'a>(&self, stripes: impl IntoIterator<Item = &'a Stripe>) -> bool {
        stripes.into_iter().map(|stripe| stripe.slabs.len()).sum::<usize>() == self.homes.len()
    }

    /// Whether it has stripes, and each has two parities.
    pub fn has_second_parity(&self) -> bool {
        !self.stripes.is_empty() && self.stripes.iter().all(|stripe| stripe.second_holder.is_some())
    }

    /// The parities that a node holds, with those that degraded stripes have to spare.
    pub fn parities_on(&self, node: NodeId) -> impl Iterator<Item = Parity> {
        let all = self.stripes.iter().flat_map(Stripe::parities).chain(self.degraded.iter().cloned());
        all.filter(move |parity| parity.holder == node)
    }

    /// Whether every slab is in a stripe, or in several.
    pub fn is_striped(&self) -> bool {
        let mut is_covered = vec![false; self.homes.len()];
        self.stripes.iter().flat_map(|stripe| &stripe.slabs).for_each(|slab| is_covered[slab.index()] = true);
        !is_covered.contains(&false)
    }

    /// The node that runs a vCPU.
    pub fn host_of(&self, vcpu: VcpuId) -> NodeId {
        self.hosts[vcpu.index()]
    }

    /// The nodes that keep a member's checkpoints: itself, its backup and, for two losses, that node's backup.
    pub fn keepers_of(&self, host: NodeId) -> impl Iterator<Item = NodeId> {
        let next = move |node: &NodeId| self.backups.get(node).copied().filter(|&backup| backup != host);
        let first = self.backups.contains_key(&host).then_some(host);
        std::iter::successors(first, next).take(1 + self.shape.tolerance.losses())
    }

    /// The vCPUs that a node runs.
    pub fn vcpus_on(&self, node: NodeId) -> impl Iterator<Item = VcpuId> {
        (0..self.shape.vcpus).map(VcpuId).filter(move |&vcpu| self.host_of(vcpu) == node)
    }

    /// The member with an identity.
    pub fn member(&self, node: NodeId) -> Option<&Member> {
        self.members.iter().find(|member| member.id == node)
    }

    /// A node's place among the replicas.
    pub fn replica(&self, node: NodeId) -> Option<Replica> {
        self.replicas.iter().copied().find(|replica| replica.node == node)
    }

    /// This view, renumbered, as the next one finds it. If it became `whole`, its repair is over.
    #[must_use]
    pub fn successor(&self, whole: bool) -> Self {
        let mut view = Self { id: self.id.next(), ..self.clone() };
        view.stripes.iter_mut().for_each(|stripe| stripe.seeded |= whole);
        view.inheritances.retain(|inheritance| !whole && inheritance.from.slabs.len() > 1);
        if whole && self.is_striped() {
            view.degraded.clear();
        }
        view
    }

    /// Whether the guest does nothing in this view, since it is being suspended.
    pub fn is_held(&self) -> bool {
        self.resume.as_ref().is_some_and(|resume| resume.is_held)
    }

    /// Puts another node in the place of a member, with all that the member holds.
    pub fn replace(&mut self, old: NodeId, new: Member) {
        let rename = |node: NodeId| if node == old { new.id } else { node };
        self.members.iter_mut().filter(|member| member.id == old).for_each(|member| *member = new);
        self.backups = self.backups.iter().map(|(&node, &backup)| (rename(node), rename(backup))).collect();
        let parities = self.degraded.iter_mut().chain(self.inheritances.iter_mut().map(|it| &mut it.from));
        let sources =
            self.resume.iter_mut().flat_map(|it| it.vcpu_sources.iter_mut().chain([&mut it.devices_source]));
        (self.homes.iter_mut().chain(&mut self.hosts).chain([&mut self.devices]))
            .chain(
                self.stripes
                    .iter_mut()
                    .flat_map(|it| [&mut it.holder].into_iter().chain(&mut it.second_holder)),
            )
            .chain(parities.map(|parity| &mut parity.holder))
            .chain(self.replicas.iter_mut().map(|replica| &mut replica.node))
            .chain(sources)
            .for_each(|node| *node = rename(*node));
    }

    /// Every member but one.
    pub fn peers_of(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        self.members.iter().map(|member| member.id).filter(move |&id| id != node)
    }
}
