//! Giving a running guest more RAM.
//!
//! A view may add slabs at the end of RAM. They are blank, and so is the parity of the stripes that cover them, so those are
//! complete from the start and nothing is unprotected at any moment. Such a view moves nothing and takes nobody in.
//!
//! Old stripes may be narrower than the larger guest can afford. It then grows in steps, between which the planner makes room.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::iter::successors;

use spanvm_units::{MIN_PROTECTED_MEMBERS, Member, NodeId, Room, Shape, SlabId, StripeId, View};

use crate::fit::{DoesNotFit, check_fit};
use crate::hub::{hub_of, storage_nodes};
use crate::margin::margin_of;
use crate::placement::first_view;
use crate::planner::Planner;
use crate::stripes::Striper;

/// Why a guest cannot have more RAM now.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GrowthRefused {
    /// The members have too little memory.
    #[error("a node lacks {}, so add a node first: {}", .0.lack(), .0)]
    NoRoom(DoesNotFit),
    /// The new slabs would have fewer parities than the old.
    #[error(
        "the nodes' memory and folders lack the room for its parity: free some disk there, or add a node first"
    )]
    NoRoomForParity,
    /// It has lost a node, and has no parity.
    #[error("the guest is not protected now: add a node first")]
    Unprotected,
    /// The room that the members have now may be gone soon.
    #[error("node {0} is being drained: wait until it has left")]
    Draining(NodeId),
}

/// A first view with room for more RAM, for a guest that will have no other view.
pub fn first_view_with_ram(first: &View, ram_pages: u32) -> Result<View, GrowthRefused> {
    assert!(!first.shape.protect, "a protected guest grows in a later view");
    with_ram(first, ram_pages, &mut StripeId(0))
}

/// A whole view with blank slabs up to `ram_pages`. Each goes to the member that has the fewest.
fn with_ram(view: &View, ram_pages: u32, next_stripe: &mut StripeId) -> Result<View, GrowthRefused> {
    assert!(ram_pages >= view.shape.ram_pages, "a guest never shrinks");
    let mut grown = View { shape: Shape { ram_pages, ..view.shape }, ..view.clone() };
    let added = (view.shape.slabs()..grown.shape.slabs()).map(SlabId);
    let count = |node| view.homes.iter().filter(|&&home| home == node).count();
    let takers = storage_nodes(grown.shape, &view.members, hub_of(view).into_iter());
    let mut takers = BinaryHeap::from_iter(takers.iter().map(|it| Reverse((count(it.id), it.id))));
    for _ in added.clone() {
        let Reverse((slabs, home)) = &mut *takers.peek_mut().expect("a view has a member");
        *slabs += 1;
        grown.homes.push(*home);
    }
    if view.shape.protect {
        let striper = Striper::new(grown.shape, &view.members, &grown.homes, &grown.homes);
        let mut stripes = striper.with_at_most(margin_of(view)).cover(added, &view.stripes, next_stripe);
        stripes.iter_mut().for_each(|stripe| stripe.seeded = true);
        grown.stripes.append(&mut stripes);
    }
    check_fit(grown.shape, &grown.members, &grown.homes, &grown.stripes).map_err(GrowthRefused::NoRoom)?;
    let loads = grown.loads();
    let has_room =
        |member: &Member| loads.get(&member.id).is_none_or(|&it| Room::fits(grown.shape, member, it));
    if view.shape.protect && (margin_of(&grown) < margin_of(view) || !grown.members.iter().all(has_room)) {
        return Err(GrowthRefused::NoRoomForParity);
    }
    Ok(grown)
}

impl Planner {
    /// The largest step that fits towards the RAM that is wanted, from a view in which nothing is left to move.
    pub(crate) fn grow(&mut self, view: &View) -> Option<View> {
        let wanted = self.wanted_ram_pages.filter(|_| margin_of(view) > 0)?;
        let halve = |pages: &u32| Some(pages / 2).filter(|&half| half >= view.shape.slab_pages);
        let grown = successors(Some(wanted - view.shape.ram_pages), halve)
            .find_map(|pages| with_ram(view, view.shape.ram_pages + pages, &mut self.next_stripe).ok())?;
        self.wanted_ram_pages.take_if(|wanted| *wanted == grown.shape.ram_pages);
        // The guest's NUMA nodes are no longer even ranges of all slabs.
        self.are_owners_known = false;
        Some(grown)
    }

    /// Checks that every view on the way to one with so much RAM would fit.
    pub(crate) fn check_growth(&self, view: &View, ram_pages: u32) -> Result<(), GrowthRefused> {
        self.leaving.map_or(Ok(()), |node| Err(GrowthRefused::Draining(node)))?;
        let mut trial = Self { wanted_ram_pages: Some(ram_pages), ..self.clone() };
        let mut view = view.successor(true);
        while let Some(next) = trial.wanted_ram_pages.and_then(|_| trial.plan(view.clone(), &[])) {
            view = next.successor(true);
        }
        if trial.wanted_ram_pages.is_none() {
            Ok(())
        } else if view.members.len() < MIN_PROTECTED_MEMBERS || margin_of(&view) == 0 {
            Err(GrowthRefused::Unprotected)
        } else {
            // What a new guest of that size would lack is the least that this one does.
            let shape = Shape { ram_pages, ..view.shape };
            first_view(shape, view.members.clone()).map_err(GrowthRefused::NoRoom)?;
            with_ram(&view, ram_pages, &mut trial.next_stripe).and(Err(GrowthRefused::NoRoomForParity))
        }
    }
}
