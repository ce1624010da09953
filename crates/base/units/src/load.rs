//! How much of the slabs and the parity each node holds.

use std::collections::BTreeMap;

use crate::view::{Code, Member, Shape, Stripe};
use crate::{LOG_PAGES_PER_PARITY_PAGE, NodeId, SlabId};

/// What a node holds of a layout.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    /// The guest memory that it is home to.
    pub home_pages: u64,
    /// The parity that it holds in frames.
    pub parity_pages: u64,
    /// The most that the logs of its other parity take of its disk.
    pub log_pages: u64,
}

impl Load {
    /// What every node holds. One that holds nothing is left out.
    pub fn of_all(shape: Shape, homes: &[NodeId], stripes: &[Stripe]) -> BTreeMap<NodeId, Self> {
        let mut loads = BTreeMap::<NodeId, Self>::new();
        let mut slabs = (0..).map(SlabId);
        for run in homes.chunk_by(NodeId::eq) {
            let pages = slabs.by_ref().take(run.len()).map(|slab| u64::from(shape.pages_in(slab)));
            loads.entry(run[0]).or_default().home_pages += pages.sum::<u64>();
        }
        for (holder, code) in stripes.iter().flat_map(|stripe| stripe.holders().zip(Code::ALL)) {
            loads.entry(holder).or_default().add_parity(shape, code, shape.slab_pages.into());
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

    /// Counts some pages of a parity, wherever such a parity is kept.
    pub fn add_parity(&mut self, shape: Shape, code: Code, pages: u64) {
        match code {
            Code::Weighted if shape.tolerance.logs_parity() => {
                self.log_pages += pages * LOG_PAGES_PER_PARITY_PAGE
            }
            Code::Weighted | Code::Xor => self.parity_pages += pages,
        }
    }

    /// Whether it has more frames than another, or more logs.
    pub fn exceeds(&self, other: &Self) -> bool {
        self.pages() > other.pages() || self.log_pages > other.log_pages
    }

    /// All of its frames.
    pub fn pages(&self) -> u64 {
        self.home_pages + self.parity_pages
    }

    /// What is left of a member's budget: negative if it has to spill.
    pub fn spare_on(&self, member: &Member) -> i64 {
        i64::from(member.budget_pages) - self.pages() as i64
    }
}
