//! Groups slabs into stripes, and finds a holder for each.
//!
//! No node has two parts of one stripe, whether slabs or the parity. While slabs move, that holds for the
//! homes that they have and the homes that they are going to alike, so a stripe protects them throughout.
//! Stripes are as wide as they may be, unless narrower ones leave every node half of its budget.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use spanvm_units::{Load, MAX_STRIPE_WIDTH, Member, NodeId, Room, Shape, SlabId, Stripe, StripeId};

use crate::hub;

/// Makes stripes for a layout.
pub(crate) struct Striper<'a> {
    shape: Shape,
    /// The members that may hold parity. Every target is one of them.
    members: Vec<Member>,
    homes: &'a [NodeId],
    /// Where the slabs are going: the same as `homes` if nowhere.
    targets: &'a [NodeId],
}

/// A member, while stripes are being made.
struct Column {
    member: Member,
    load: Load,
    /// The slabs that will be at home here and have no stripe yet.
    uncovered: VecDeque<SlabId>,
    /// For each column, how many of the new parities here are of stripes in which that one has a part.
    shared: Vec<u32>,
}

impl<'a> Striper<'a> {
    pub fn new(shape: Shape, members: &[Member], homes: &'a [NodeId], targets: &'a [NodeId]) -> Self {
        let homeless = members.iter().map(|member| member.id).filter(|node| !targets.contains(node));
        Self { shape, members: hub::storage_nodes(shape, members, homeless), homes, targets }
    }

    pub fn may_hold_parity(&self, node: NodeId) -> bool {
        self.members.iter().any(|member| member.id == node)
    }

    /// Makes unseeded stripes that cover each of `slabs` once. `kept` stripes count towards their holders' loads.
    pub fn cover(
        &self,
        slabs: impl IntoIterator<Item = SlabId>,
        kept: &[Stripe],
        next_id: &mut StripeId,
    ) -> Vec<Stripe> {
        let mut columns = self.columns(slabs, kept);
        let parities = self.parities();
        let width = self.width(&columns, parities);
        let mut stripes = Vec::new();
        while columns.iter().any(|column| !column.uncovered.is_empty()) {
            let (slabs, mut taken) = self.take_slabs(&mut columns, width, parities);
            let holder = self.take_holder(&mut columns, &taken, slabs[0]);
            taken.push(holder);
            let has_second = parities == 2 && self.members.iter().any(|member| !taken.contains(&member.id));
            let second_holder = has_second.then(|| self.take_holder(&mut columns, &taken, slabs[0]));
            stripes.push(Stripe { id: *next_id, slabs, holder, second_holder, seeded: false });
            *next_id = next_id.next();
        }
        stripes
    }

    fn columns(&self, slabs: impl IntoIterator<Item = SlabId>, kept: &[Stripe]) -> Vec<Column> {
        let mut loads = Load::of_all(self.shape, self.targets, kept);
        let mut uncovered = BTreeMap::<NodeId, VecDeque<SlabId>>::new();
        for slab in slabs {
            uncovered.entry(self.targets[slab.index()]).or_default().push_back(slab);
        }
        let column = |&member: &Member| Column {
            member,
            load: loads.remove(&member.id).unwrap_or_default(),
            uncovered: uncovered.remove(&member.id).unwrap_or_default(),
            shared: vec![0; self.members.len()],
        };
        self.members.iter().map(column).collect()
    }

    /// How many parities new stripes get: two if the guest asks for them, and every member's share of them stays in RAM.
    pub fn parities(&self) -> usize {
        let stays_in_ram = |member: &Member, load| {
            Room::of(self.shape, &Member { spill_pages: u32::MAX, ..*member }, load, true).file_pages == 0
                && load.spare_on(member) >= self.shape.reserve_pages().into()
        };
        let has_two = self.shape.tolerance.losses() == 2
            && self.members.len() > 2
            && self.holds_for_even_shares(&self.columns([], &[]), self.widest(2), 2, stays_in_ram);
        1 + usize::from(has_two)
    }

    fn widest(&self, parities: usize) -> usize {
        MAX_STRIPE_WIDTH.min(self.members.len() - parities)
    }

    /// The narrowest width whose even share of the parity leaves ample room on every member.
    fn width(&self, columns: &[Column], parities: usize) -> usize {
        let is_ample = |member: &Member, load| leaves_ample_room(self.shape, member, load);
        let widest = self.widest(parities);
        (1..widest)
            .find(|&width| self.holds_for_even_shares(columns, width, parities, is_ample))
            .unwrap_or(widest)
    }

    fn holds_for_even_shares(
        &self,
        columns: &[Column],
        width: usize,
        parities: usize,
        rule: impl Fn(&Member, Load) -> bool,
    ) -> bool {
        let share_pages = u64::from(self.shape.ram_pages).div_ceil(columns.len() as u64);
        let parity_pages =
            (share_pages.div_ceil(width as u64) + u64::from(self.shape.slab_pages)) * parities as u64;
        columns.iter().all(|column| rule(&column.member, Load { parity_pages, ..column.load }))
    }

    /// Takes a slab from each of the fullest columns, so that all run out together. Also returns their homes.
    fn take_slabs(
        &self,
        columns: &mut [Column],
        width: usize,
        parities: usize,
    ) -> (Vec<SlabId>, Vec<NodeId>) {
        let mut order: Vec<usize> = (0..columns.len()).collect();
        order.sort_by_key(|&at| Reverse((columns[at].uncovered.len(), columns[at].load.pages())));
        let (mut slabs, mut taken) = (Vec::new(), Vec::new());
        for at in order {
            let Some(&slab) = columns[at].uncovered.front().filter(|_| slabs.len() < width) else { break };
            let homes = [self.homes[slab.index()], self.targets[slab.index()]];
            let is_free = |node: &NodeId| !taken.contains(node);
            // Among three members, a slab that is moving leaves only one free.
            let holders = if slabs.is_empty() { 1 } else { parities };
            let mut free = self.members.iter().filter(|m| is_free(&m.id) && !homes.contains(&m.id));
            if homes.iter().all(is_free) && free.nth(holders - 1).is_some() {
                columns[at].uncovered.pop_front();
                slabs.push(slab);
                taken.extend(homes);
            }
        }
        assert!(!slabs.is_empty(), "a slab's homes leave no node for its parity");
        (slabs, taken)
    }

    /// Picks the least loaded member that has room. Among equals it picks the one that shares the fewest stripes with the
    /// `taken` nodes, so that all members share a repair evenly. A short slab counts as a whole one, or its home would win every tie.
    fn take_holder(&self, columns: &mut [Column], taken: &[NodeId], salt: SlabId) -> NodeId {
        let needed_pages = i64::from(self.shape.slab_pages + self.shape.reserve_pages());
        let partners =
            Vec::from_iter((0..columns.len()).filter(|&at| taken.contains(&columns[at].member.id)));
        let free = columns.iter_mut().enumerate().filter(|(_, column)| !taken.contains(&column.member.id));
        let (_, column) = free
            .min_by_key(|(at, column)| {
                let lacks_pages = (needed_pages - column.load.spare_on(&column.member)).max(0);
                let most_pages = Room::most_load_pages(self.shape, &column.member);
                let overflows = column.load.pages() + u64::from(self.shape.slab_pages) > most_pages;
                let slabs = column.load.pages().div_ceil(self.shape.slab_pages.into());
                let shared: u32 = partners.iter().map(|&partner| column.shared[partner]).sum();
                (overflows, lacks_pages, slabs, shared, scatter(salt.0, *at as u32))
            })
            .expect("a holder was left free");
        column.load.parity_pages += u64::from(self.shape.slab_pages);
        partners.iter().for_each(|&partner| column.shared[partner] += 1);
        column.member.id
    }
}

/// Whether a member keeps half of its budget, and its reserve, for copies and undo.
pub(crate) fn leaves_ample_room(shape: Shape, member: &Member, load: Load) -> bool {
    load.spare_on(member) >= (member.budget_pages / 2).max(shape.reserve_pages()).into()
}

/// A fixed hash, so that every member makes the same stripes.
fn scatter(a: u32, b: u32) -> u64 {
    const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
    let mixed = (u64::from(a) << 32 | u64::from(b)).wrapping_mul(GOLDEN_RATIO);
    (mixed ^ mixed >> 32).wrapping_mul(GOLDEN_RATIO)
}
