//! The members while stripes are being made, kept in the orders in which they give slabs and take parity.
//!
//! There are some stripes for each member, so a stripe must not look at every member.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use spanvm_units::{Code, Load, Member, NodeId, Room, Shape, SlabId};

/// A parity's holder is chosen among so many of the least loaded members.
const MOST_CANDIDATES: usize = 32;

/// One member.
pub(crate) struct Column {
    pub member: Member,
    pub load: Load,
    /// The slabs that will be at home here and have no stripe yet.
    pub uncovered: VecDeque<SlabId>,
    /// Whether it gets no new parity.
    pub is_full: bool,
}

pub(crate) struct Columns {
    shape: Shape,
    all: Vec<Column>,
    positions: BTreeMap<NodeId, usize>,
    givers: BTreeSet<Giver>,
    /// For each code.
    takers: [BTreeSet<Taker>; 2],
    /// For each column, how many of its new parities are of stripes in which another has a part.
    shared: Vec<Vec<u16>>,
}

/// The column with the most slabs left comes first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Giver(Reverse<(usize, u64)>, usize);

/// The column with the most room comes first. A short slab counts as a whole one, or its home would win every tie.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Taker {
    is_full: bool,
    overflows: bool,
    lacks_pages: i64,
    slabs: u64,
    lot: u64,
    at: usize,
}

impl Columns {
    pub fn new(shape: Shape, all: Vec<Column>) -> Self {
        let positions = all.iter().enumerate().map(|(at, column)| (column.member.id, at)).collect();
        let (givers, takers) = Default::default();
        let shared = Vec::from_iter(all.iter().map(|_| vec![0; all.len()]));
        let mut columns = Self { shape, all, positions, givers, takers, shared };
        for at in 0..columns.all.len() {
            columns.givers.insert(columns.giver(at));
            columns.enlist_taker(at);
        }
        columns
    }

    pub fn all(&self) -> &[Column] {
        &self.all
    }

    /// The next slab of each column that has one, from the fullest column on, so that all run out together.
    pub fn next_slabs(&self) -> impl Iterator<Item = SlabId> {
        self.givers.iter().map_while(|&Giver(_, at)| self.all[at].uncovered.front().copied())
    }

    /// A member's next slab has found its stripe.
    pub fn cover_next(&mut self, node: NodeId) {
        let at = self.positions[&node];
        self.givers.remove(&self.giver(at));
        self.all[at].uncovered.pop_front();
        self.givers.insert(self.giver(at));
    }

    /// Picks the least loaded member that is suited and has room. Among equals it picks the one that shares the fewest stripes with the
    /// `taken` nodes, so that all members share a repair evenly.
    pub fn take_holder(
        &mut self,
        taken: &[NodeId],
        code: Code,
        salt: SlabId,
        is_suited: impl Fn(NodeId) -> bool,
    ) -> NodeId {
        let id = |taker: &Taker| self.all[taker.at].member.id;
        let partners = BTreeSet::from_iter(taken.iter().filter_map(|node| self.positions.get(node).copied()));
        let partners = Vec::from_iter(partners);
        let free = || self.takers[code as usize].iter().filter(|it| !partners.contains(&it.at));
        let candidates = free().take(MOST_CANDIDATES).chain(free().find(|it| is_suited(id(it))));
        let best =
            candidates.min_by_key(|&it @ &Taker { is_full, overflows, lacks_pages, slabs, at, .. }| {
                let shared: u32 = partners.iter().map(|&partner| u32::from(self.shared[at][partner])).sum();
                (
                    is_full,
                    !is_suited(id(it)),
                    overflows,
                    lacks_pages,
                    slabs,
                    shared,
                    scatter(salt.0, at as u32),
                )
            });
        let at = best.expect("a holder was left free").at;
        self.add_parity(at, code);
        for partner in partners {
            self.shared[at][partner] = self.shared[at][partner].saturating_add(1);
        }
        self.all[at].member.id
    }

    /// A member keeps a parity that it had.
    pub fn give_parity(&mut self, node: NodeId, code: Code) {
        self.add_parity(self.positions[&node], code);
    }

    fn add_parity(&mut self, at: usize, code: Code) {
        self.givers.remove(&self.giver(at));
        for code in Code::ALL {
            self.takers[code as usize].remove(&self.taker(at, code));
        }
        self.all[at].load.add_parity(self.shape, code, self.shape.slab_pages.into());
        self.givers.insert(self.giver(at));
        self.enlist_taker(at);
    }

    fn enlist_taker(&mut self, at: usize) {
        for code in Code::ALL {
            self.takers[code as usize].insert(self.taker(at, code));
        }
    }

    fn giver(&self, at: usize) -> Giver {
        Giver(Reverse((self.all[at].uncovered.len(), self.all[at].load.pages())), at)
    }

    fn taker(&self, at: usize, code: Code) -> Taker {
        let (shape, &Column { ref member, load, is_full, .. }) = (self.shape, &self.all[at]);
        let mut with_parity = load;
        with_parity.add_parity(shape, code, shape.slab_pages.into());
        let needed_pages = i64::from(shape.slab_pages + shape.reserve_pages());
        let (lacks_pages, held_pages) = match code {
            Code::Weighted if shape.tolerance.logs_parity() => (0, load.log_pages),
            _ => ((needed_pages - load.spare_on(member)).max(0), load.pages()),
        };
        let slabs = held_pages.div_ceil(shape.slab_pages.into());
        let overflows = !Room::fits(shape, member, with_parity);
        Taker { is_full, overflows, lacks_pages, slabs, lot: scatter(slabs as u32, at as u32), at }
    }
}

/// A fixed hash, so that every member makes the same stripes.
fn scatter(a: u32, b: u32) -> u64 {
    const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
    let mixed = (u64::from(a) << 32 | u64::from(b)).wrapping_mul(GOLDEN_RATIO);
    (mixed ^ mixed >> 32).wrapping_mul(GOLDEN_RATIO)
}
