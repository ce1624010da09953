//! How much of a move is made at once.
//!
//! While a move is prepared, a member holds what it had and what it will have together. If that does not fit somewhere,
//! half as many slabs are tried, and so on down to none. What is left waits for the next batch, or for more room.

use std::collections::BTreeSet;
use std::iter::successors;

use spanvm_units::{Load, MIN_PROTECTED_MEMBERS, Member, NodeId, Room, SlabId, Stripe, StripeId, View};

use crate::fit::has_room_for;
use crate::margin::{margin_of, margin_with};
use crate::stripes::{Striper, leaves_ample_room};

/// One step towards a layout. If every slab has a stripe before it, so it has after.
pub(crate) struct Batch {
    /// The homes and the stripes after the switch.
    pub homes: Vec<NodeId>,
    pub stripes: Vec<Stripe>,
    /// The stripes that are seeded before it: the new ones, and a mirror of each slab that moves.
    pub added: Vec<Stripe>,
    pub next_stripe: StripeId,
    /// Whether it stops short of the layout, for lack of room.
    pub is_partial: bool,
    /// The [margin](crate::margin) that it had to keep.
    pub least_margin: usize,
}

impl Batch {
    /// The largest batch that fits, on the way from a whole view to one in which the `staying` members have `homes`.
    pub fn towards(view: &View, staying: &[Member], homes: &[NodeId], next_stripe: StripeId) -> Self {
        let batch = Self::with_at_most(view.shape.tolerance.losses(), view, staying, homes, next_stripe);
        // A second parity that does not fit must not keep a node from being drained, or the guest from having one parity.
        let is_stuck = view.shape.tolerance.losses() > 1 && batch.is_partial && batch.added.is_empty();
        let is_served = staying.len() == view.members.len() && view.is_striped() && view.has_second_parity();
        let batch = if is_stuck && !is_served {
            Self::with_at_most(1, view, staying, homes, next_stripe)
        } else {
            batch
        };
        let is_last = batch.added.is_empty() && staying.len() == view.members.len();
        is_last.then(|| Self::around_full_members(view, next_stripe)).flatten().unwrap_or(batch)
    }

    /// New stripes that give the full members no parity, if every slab then has more than some have now. No slab moves.
    fn around_full_members(view: &View, next_stripe: StripeId) -> Option<Self> {
        let wanted = margin_with(view, &view.stripes, &[]) + 1..=view.shape.tolerance.losses();
        wanted.rev().find_map(|parities| {
            let striper = Striper::new(view.shape, &view.members, &view.homes, &view.homes);
            let (striper, mut next_stripe) =
                (striper.with_at_most(parities).passing_over_full(view)?, next_stripe);
            let stripes = patch(view, &striper, &view.homes, &mut next_stripe);
            let batch = Self {
                least_margin: margin_of(view),
                ..Self::of(view, view.homes.clone(), stripes, next_stripe)
            };
            let gains = margin_with(view, &batch.stripes, &[]) >= parities.max(batch.least_margin);
            (gains && has_room_for(view, &batch.added)).then_some(batch)
        })
    }

    fn with_at_most(
        parities: usize,
        view: &View,
        staying: &[Member],
        homes: &[NodeId],
        next_stripe: StripeId,
    ) -> Self {
        let least_margin = least_margin(view, staying, homes, parities);
        let fits = |batch: &Self| {
            margin_with(view, &batch.stripes, &[]) >= least_margin && has_room_for(view, &batch.added)
        };
        let all =
            |may_restripe| Self::new(view, staying, homes.to_vec(), next_stripe, parities, may_restripe);
        if let Some(batch) = [true, false].into_iter().map(all).find(fits) {
            return Self { least_margin, ..batch };
        }
        let moving = Vec::from_iter((0..homes.len()).filter(|&slab| homes[slab] != view.homes[slab]));
        let counts = successors(Some(moving.len()), |&count| (count > 0).then_some(count / 2));
        let steps = counts.map(|count| {
            let mut next = view.homes.clone();
            moving[..count].iter().for_each(|&slab| next[slab] = homes[slab]);
            next
        });
        // Small batches make narrow stripes, and so more parity. Evening the load is not worth that.
        let spare_before = least_spare(view, &view.homes, &view.stripes);
        // A step of a drain may give the leaver parity, so it must move a slab, or the steps might never end.
        let helps = |batch: &Self| match staying.len() < view.members.len() {
            _ if !view.covers_all(&view.stripes) => true,
            true => batch.homes != view.homes,
            false => least_spare(view, &batch.homes, &batch.stripes) >= spare_before,
        };
        let covered =
            steps.clone().map(|next| Self::new(view, &view.members, next, next_stripe, parities, false));
        // Parity that leaves a slab out protects nothing, so it may make way for a layout in which all of it fits.
        let may_strip = !view.covers_all(&view.stripes) && fits_afresh(view, staying, homes, parities);
        let bare = steps.filter(|_| may_strip).map(|next| Self::of(view, next, Vec::new(), next_stripe));
        let batch = covered.filter(helps).chain(bare).find(fits);
        let nothing = || Self::of(view, view.homes.clone(), view.stripes.clone(), next_stripe);
        Self { is_partial: true, least_margin, ..batch.unwrap_or_else(nothing) }
    }

    /// The move to `homes`, after which only `holders` have parity.
    fn new(
        view: &View,
        holders: &[Member],
        homes: Vec<NodeId>,
        mut next_stripe: StripeId,
        parities: usize,
        may_restripe: bool,
    ) -> Self {
        let striper = Striper::new(view.shape, holders, &view.homes, &homes).with_at_most(parities);
        let mut stripes = patch(view, &striper, &homes, &mut next_stripe);
        if may_restripe {
            stripes = restripe(view, &striper, holders, &homes, stripes, &mut next_stripe);
        }
        Self::of(view, homes, stripes, next_stripe)
    }

    fn of(view: &View, homes: Vec<NodeId>, stripes: Vec<Stripe>, mut next_stripe: StripeId) -> Self {
        let mut added = Vec::from_iter(stripes.iter().filter(|stripe| !stripe.seeded).cloned());
        for slab in all_slabs(view).filter(|slab| homes[slab.index()] != view.homes[slab.index()]) {
            added.push(Stripe {
                id: next_stripe,
                slabs: vec![slab],
                holder: homes[slab.index()],
                second_holder: None,
                seeded: false,
                gaps: 0,
            });
            next_stripe = next_stripe.next();
        }
        Self { homes, stripes, added, next_stripe, is_partial: false, least_margin: 0 }
    }
}

/// The margin that a step must keep: all that there is, unless the members that stay after a drain can have only fewer `parities`.
fn least_margin(view: &View, staying: &[Member], homes: &[NodeId], parities: usize) -> usize {
    let possible = if staying.len() == MIN_PROTECTED_MEMBERS {
        // Three survive only one loss, and a slab that moves among them leaves only one free for its parity.
        1
    } else if staying.len() < view.members.len() {
        Striper::new(view.shape, staying, homes, homes).with_at_most(parities).parities()
    } else {
        usize::MAX
    };
    margin_of(view).min(possible)
}

/// Keeps the stripes that still hold after the move, and makes new ones for all other slabs.
fn patch(view: &View, striper: &Striper, homes: &[NodeId], next_stripe: &mut StripeId) -> Vec<Stripe> {
    let covered: BTreeSet<SlabId> = view.stripes.iter().flat_map(|stripe| &stripe.slabs).copied().collect();
    let parities = striper.parities();
    let has_holders = |stripe: &Stripe| {
        stripe.holders().count() >= parities && stripe.holders().all(|holder| striper.may_hold_parity(holder))
    };
    let (mut kept, broken): (Vec<Stripe>, Vec<Stripe>) =
        view.stripes.iter().cloned().partition(|stripe| has_holders(stripe) && stripe.is_spread_over(homes));
    let bare = all_slabs(view).filter(|slab| !covered.contains(slab));
    let uncovered = broken.into_iter().flat_map(|stripe| stripe.slabs).chain(bare);
    kept.extend(striper.cover(uncovered, &kept, next_stripe));
    kept
}

/// Starts afresh in the place of the `patched` stripes, if that frees room that is needed.
fn restripe(
    view: &View,
    striper: &Striper,
    staying: &[Member],
    homes: &[NodeId],
    patched: Vec<Stripe>,
    next_stripe: &mut StripeId,
) -> Vec<Stripe> {
    let (member, load) = Load::tightest(view.shape, staying, homes, &patched);
    if leaves_ample_room(view.shape, &member, load) {
        return patched;
    }
    let afresh = striper.cover(all_slabs(view), &[], next_stripe);
    let (best_member, best_load) = Load::tightest(view.shape, staying, homes, &afresh);
    let (spare, best_spare) = (load.spare_on(&member), best_load.spare_on(&best_member));
    // Beside a hub, the others' room is no cache that matters, and new stripes cost the hub its own twice.
    let has_hub = staying.iter().any(|member| !striper.may_hold_parity(member.id));
    let much = best_spare.abs() / if has_hub { 5 } else { 8 };
    let gains_much = best_spare - spare > much.max(view.shape.slab_pages.into());
    let ends_spilling = (spare + 1..=best_spare).contains(&view.shape.reserve_pages().into());
    if gains_much || ends_spilling { afresh } else { patched }
}

/// Whether the members would have room for their `homes` and for new stripes, if they held nothing else.
fn fits_afresh(view: &View, members: &[Member], homes: &[NodeId], parities: usize) -> bool {
    let stripes = Striper::new(view.shape, members, homes, homes).with_at_most(parities).cover(
        all_slabs(view),
        &[],
        &mut StripeId(0),
    );
    let loads = Load::of_all(view.shape, homes, &stripes);
    members
        .iter()
        .all(|member| loads.get(&member.id).is_none_or(|&load| Room::fits(view.shape, member, load)))
}

fn least_spare(view: &View, homes: &[NodeId], stripes: &[Stripe]) -> i64 {
    let (member, load) = Load::tightest(view.shape, &view.members, homes, stripes);
    load.spare_on(&member)
}

pub(crate) fn all_slabs(view: &View) -> impl Iterator<Item = SlabId> + use<> {
    (0..view.shape.slabs()).map(SlabId)
}
