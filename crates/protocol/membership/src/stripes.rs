//! Groups slabs into stripes, and finds a holder for each.
//!
//! No node has two parts of one stripe, whether slabs or the parity. While slabs move, that holds for the
//! homes that they have and the homes that they are going to alike, so a stripe protects them throughout.
//! Stripes are as wide as they may be, unless narrower ones leave every node half of its budget, or some node is too full for parity.

mod mend;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use spanvm_units::{
    Code, Load, MAX_STRIPE_WIDTH, MIN_MEMBERS_FOR_TWO_LOSSES, MIN_PROTECTED_MEMBERS, Member, NodeId, Room,
    Shape, SlabId, Stripe, StripeId, View,
};

use crate::columns::{Column, Columns};
use crate::hub;

/// A guest that fills memory takes longer than an epoch over a slab of this size.
const LEAST_STAGGERED_SLAB_PAGES: u32 = 16_384;

/// Makes stripes for a layout.
pub(crate) struct Striper<'a> {
    shape: Shape,
    /// The members that may hold parity. Every target is one of them.
    members: Vec<Member>,
    holders: BTreeSet<NodeId>,
    homes: &'a [NodeId],
    /// Where the slabs are going: the same as `homes` if nowhere.
    targets: &'a [NodeId],
    most_parities: usize,
    /// The members that get no new parity, although their slabs are covered.
    full: BTreeSet<NodeId>,
}

impl<'a> Striper<'a> {
    pub fn new(shape: Shape, members: &[Member], homes: &'a [NodeId], targets: &'a [NodeId]) -> Self {
        let with_homes = BTreeSet::from_iter(targets);
        let homeless = members.iter().map(|member| member.id).filter(|node| !with_homes.contains(node));
        let members = hub::storage_nodes(shape, members, homeless);
        Self {
            shape,
            holders: members.iter().map(|member| member.id).collect(),
            members,
            homes,
            targets,
            most_parities: shape.tolerance.losses(),
            full: BTreeSet::new(),
        }
    }

    /// Passes over the members that have no room for a share of new parity beside what a view gives them, if there are any and two are left.
    ///
    /// Two are enough for one parity, since each can mirror the other's slabs.
    pub fn passing_over_full(self, view: &View) -> Option<Self> {
        let (members, loads) = (self.members.len(), view.loads());
        let most_full = members.checked_sub(MIN_PROTECTED_MEMBERS)? + 1;
        let share_pages = self.even_share_pages(members, self.widest(self.most_parities));
        let is_full = |member: &&Member| {
            let mut load = loads.get(&member.id).copied().unwrap_or_default();
            load.add_parity(self.shape, Code::Xor, share_pages);
            !Room::fits(self.shape, member, load)
        };
        let full = BTreeSet::from_iter(self.members.iter().filter(is_full).map(|member| member.id));
        (1..=most_full).contains(&full.len()).then_some(Self { full, ..self })
    }

    pub fn with_at_most(self, parities: usize) -> Self {
        Self { most_parities: self.most_parities.min(parities), ..self }
    }

    pub fn may_hold_parity(&self, node: NodeId) -> bool {
        self.holders.contains(&node)
    }

    /// Makes unseeded stripes that cover each of `slabs` once. `kept` stripes count towards their holders' loads.
    pub fn cover(
        &self,
        slabs: impl IntoIterator<Item = SlabId>,
        kept: &[Stripe],
        next_id: &mut StripeId,
    ) -> Vec<Stripe> {
        let mut columns = Columns::new(self.shape, self.columns(slabs, kept));
        let seconds = self.second_holders();
        let width = self.width(columns.all(), 1 + usize::from(!seconds.is_empty()));
        let mut stripes = Vec::new();
        while columns.next_slabs().next().is_some() {
            let (slabs, mut taken) = self.take_slabs(&mut columns, width, &seconds);
            let leaves_second = |node| seconds.iter().any(|it| *it != node && !taken.contains(it));
            let holder = columns.take_holder(&taken, Code::Xor, slabs[0], leaves_second);
            let has_second = leaves_second(holder);
            taken.push(holder);
            let second_holder = has_second
                .then(|| columns.take_holder(&taken, Code::Weighted, slabs[0], |it| seconds.contains(&it)));
            stripes.push(Stripe { id: *next_id, slabs, holder, second_holder, seeded: false, gaps: 0 });
            *next_id = next_id.next();
        }
        if self.shape.tolerance.logs_parity() {
            let loads =
                columns.all().iter().map(|column| (column.member.id, -column.load.spare_on(&column.member)));
            even_out_frames(&mut stripes, loads.collect(), self.shape.slab_pages.into(), &seconds);
        }
        stripes
    }

    fn columns(&self, slabs: impl IntoIterator<Item = SlabId>, kept: &[Stripe]) -> Vec<Column> {
        let mut loads = Load::of_all(self.shape, self.targets, kept);
        let mut uncovered = BTreeMap::<NodeId, VecDeque<SlabId>>::new();
        for slab in slabs {
            uncovered.entry(self.targets[slab.index()]).or_default().push_back(slab);
        }
        // A kernel hands out each node's memory in the same order. If like slabs shared a stripe, two links would take all nodes' changes.
        if self.shape.slab_pages >= LEAST_STAGGERED_SLAB_PAGES {
            for (slabs, step) in uncovered.values_mut().zip((0..MAX_STRIPE_WIDTH).cycle()) {
                slabs.rotate_left(step % slabs.len());
            }
        }
        let column = |&member: &Member| Column {
            member,
            load: loads.remove(&member.id).unwrap_or_default(),
            uncovered: uncovered.remove(&member.id).unwrap_or_default(),
            is_full: self.full.contains(&member.id),
        };
        self.members.iter().map(column).collect()
    }

    /// How many parities new stripes get.
    pub fn parities(&self) -> usize {
        1 + usize::from(!self.second_holders().is_empty())
    }

    /// The members that share the second parity of new stripes, if those get one. A folder that lacks the room is passed over.
    ///
    /// One on disk makes stripes narrower, and so the other larger. Among three or four members that is by much, so there it is
    /// not made if it would have a guest spill that began in RAM.
    fn second_holders(&self) -> BTreeSet<NodeId> {
        let (shape, members) = (self.shape, self.members.len());
        let may_spill = shape.tolerance.logs_parity()
            && (members >= MIN_MEMBERS_FOR_TWO_LOSSES
                || members > MIN_PROTECTED_MEMBERS && shape.disk_pages > 0);
        let has_room = |member: &Member, load: Load| {
            let stays_in_ram =
                Room::of(shape, &Member { spill_pages: u32::MAX, ..*member }, load, true).file_pages == 0
                    && load.spare_on(member) >= shape.reserve_pages().into();
            (may_spill || stays_in_ram) && Room::fits(shape, member, load)
        };
        if self.most_parities < 2 || members - self.full.len() < MIN_PROTECTED_MEMBERS {
            return BTreeSet::new();
        }
        let (mut columns, width) = (self.columns([], &[]), self.widest(2));
        columns.retain(|column| !column.is_full);
        let first_share_pages = self.even_share_pages(columns.len(), width);
        let in_frames = if shape.tolerance.logs_parity() { 1 } else { 2 };
        let has_frames = self.holds_for_even_shares(&columns, width, in_frames, has_room);
        // A moving slab has two homes, so it takes three holders to have one left for every slab.
        while has_frames && columns.len() >= MIN_PROTECTED_MEMBERS {
            let (holders, mut share) = (columns.len(), Load::default());
            share.add_parity(shape, Code::Xor, first_share_pages);
            share.add_parity(shape, Code::Weighted, self.even_share_pages(holders, width));
            columns.retain(|it| has_room(&it.member, Load { home_pages: it.load.home_pages, ..share }));
            if columns.len() == holders {
                return columns.iter().map(|column| column.member.id).collect();
            }
        }
        BTreeSet::new()
    }

    /// What each of so many holders has of one parity.
    fn even_share_pages(&self, holders: usize, width: usize) -> u64 {
        let share_pages = u64::from(self.shape.ram_pages).div_ceil(holders as u64);
        share_pages.div_ceil(width as u64) + u64::from(self.shape.slab_pages)
    }

    fn widest(&self, parities: usize) -> usize {
        MAX_STRIPE_WIDTH.min(self.members.len() - self.full.len() - parities)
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
        let pages = self.even_share_pages(columns.len(), width);
        let mut share = Load::default();
        Code::ALL[..parities].iter().for_each(|&code| share.add_parity(self.shape, code, pages));
        columns
            .iter()
            .all(|column| rule(&column.member, Load { home_pages: column.load.home_pages, ..share }))
    }

    /// Takes a slab from each of the fullest columns, so that all run out together. Also returns their homes.
    fn take_slabs(
        &self,
        columns: &mut Columns,
        width: usize,
        seconds: &BTreeSet<NodeId>,
    ) -> (Vec<SlabId>, Vec<NodeId>) {
        let (mut slabs, mut taken) = (Vec::new(), Vec::new());
        for slab in columns.next_slabs() {
            if slabs.len() == width {
                break;
            }
            let homes = [self.homes[slab.index()], self.targets[slab.index()]];
            let is_free = |node: &NodeId| !taken.contains(node);
            // Among three members, a slab that is moving leaves only one free.
            let holders = if slabs.is_empty() || seconds.is_empty() { 1 } else { 2 };
            let leaves_second = holders == 1 || seconds.iter().any(|it| is_free(it) && !homes.contains(it));
            let may_hold = |node: &NodeId| slabs.is_empty() || !self.full.contains(node);
            let mut free =
                self.members.iter().filter(|m| is_free(&m.id) && !homes.contains(&m.id) && may_hold(&m.id));
            if homes.iter().all(is_free) && free.nth(holders - 1).is_some() && leaves_second {
                slabs.push(slab);
                taken.extend(homes);
            }
        }
        assert!(!slabs.is_empty(), "a slab's homes leave no node for its parity");
        slabs.iter().for_each(|slab| columns.cover_next(self.targets[slab.index()]));
        (slabs, taken)
    }
}

/// Has the two holders of a stripe swap wherever the first is fuller, since only the first parity takes frames. A swap that only
/// passes the excess on is made too, because the next member may know one that can take it.
fn even_out_frames(
    stripes: &mut [Stripe],
    mut fullness: BTreeMap<NodeId, i64>,
    slab_pages: i64,
    seconds: &BTreeSet<NodeId>,
) {
    const ROUNDS: usize = 8;
    for _ in 0..ROUNDS {
        for Stripe { holder, second_holder, .. } in
            stripes.iter_mut().filter(|it| seconds.contains(&it.holder))
        {
            if let Some(second) =
                second_holder.as_mut().filter(|it| fullness[holder] - fullness[it] >= slab_pages)
            {
                fullness.entry(*holder).and_modify(|pages| *pages -= slab_pages);
                fullness.entry(*second).and_modify(|pages| *pages += slab_pages);
                std::mem::swap(holder, second);
            }
        }
    }
}

/// Whether a member keeps half of its budget, and its reserve, for copies and undo.
pub(crate) fn leaves_ample_room(shape: Shape, member: &Member, load: Load) -> bool {
    load.spare_on(member) >= (member.budget_pages / 2).max(shape.reserve_pages()).into()
}
