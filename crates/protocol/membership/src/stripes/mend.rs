//! Mending: new stripes that differ from the degraded ones as little as they can, so that [filling](spanvm_units::Fill) them reads little.
//!
//! Each parity that is left keeps its holder. A slab whose home holds one of them leaves the stripe, as a lost slab does. Those
//! *orphans* get stripes of their own. A mended stripe is new and unseeded like any other, so the guest's safety does not rest on it.

use std::collections::{BTreeMap, BTreeSet};

use spanvm_units::{Code, NodeId, Parity, SlabId, Stripe, StripeId, View};

use super::Striper;
use crate::columns::Columns;

/// An orphan is read three times: for the parity that it leaves, and for two new ones. A stripe that is no wider keeps it if it
/// can, and has a parity filled elsewhere.
const READS_PER_ORPHAN: usize = 3;

/// A degraded stripe, and the holder of each code that stays.
struct Remains {
    stripe: Stripe,
    holders: [Option<NodeId>; 2],
}

impl Striper<'_> {
    /// Makes unseeded stripes that cover each of `slabs` once, from what is left of a view's degraded ones.
    pub fn mend(&self, view: &View, slabs: &[SlabId], next_id: &mut StripeId) -> Vec<Stripe> {
        let (seconds, mut uncovered) = (self.second_holders(), BTreeSet::from_iter(slabs.iter().copied()));
        let codes = &Code::ALL[..1 + usize::from(!seconds.is_empty())];
        let may_hold = |code: Code, node: NodeId| match code {
            Code::Xor => self.may_hold_parity(node) && !self.full.contains(&node),
            Code::Weighted => seconds.contains(&node),
        };
        let all_remains = self.remains(view, uncovered.clone(), may_hold);
        let mut columns = Columns::new(self.shape, self.columns([], &view.stripes));
        for Remains { holders, .. } in &all_remains {
            let kept = holders.iter().zip(Code::ALL).filter_map(|(holder, code)| Some(((*holder)?, code)));
            kept.for_each(|(holder, code)| columns.give_parity(holder, code));
        }

        let (mut stripes, mut readers) = (view.stripes.clone(), BTreeMap::new());
        for Remains { mut stripe, mut holders } in all_remains {
            let (old_slabs, kept) = (stripe.slabs.clone(), holders);
            for &code in codes.iter().filter(|&&code| kept[code as usize].is_none()) {
                let mut taken = Vec::from_iter(holders.into_iter().flatten());
                if self.has_free_member(&stripe, holders, |node| may_hold(code, node)) {
                    taken.extend(self.homes_of(&stripe));
                }
                let holder = columns.take_holder(&taken, code, old_slabs[0], |node| may_hold(code, node));
                holders[code as usize] = Some(holder);
            }
            stripe.remove_slabs(|slab| holders.contains(&Some(self.homes[slab.index()])));
            for slab in old_slabs {
                if stripe.slabs.contains(&slab) {
                    uncovered.remove(&slab);
                } else {
                    readers.insert(slab, kept);
                }
            }
            if !stripe.slabs.is_empty() {
                let (id, holder) = (*next_id, holders[0].expect("every stripe has an XOR"));
                stripes.push(Stripe { id, holder, second_holder: holders[1], ..stripe });
                *next_id = id.next();
            }
        }
        let mut fresh = self.cover(uncovered, &stripes, next_id);
        self.seat_with_readers(&mut fresh, &readers);
        stripes.drain(view.stripes.len()..).chain(fresh).collect()
    }

    /// The degraded stripes that keep a holder and a slab. No slab is in two of them.
    fn remains(
        &self,
        view: &View,
        mut uncovered: BTreeSet<SlabId>,
        may_hold: impl Fn(Code, NodeId) -> bool,
    ) -> Vec<Remains> {
        let mut by_stripe = BTreeMap::<StripeId, Remains>::new();
        let parities = view.degraded.iter().chain(view.inheritances.iter().map(|it| &it.from));
        for &Parity { stripe: id, ref slabs, holder, code, gaps } in parities {
            let stripe =
                Stripe { id, slabs: slabs.clone(), holder, second_holder: None, seeded: false, gaps };
            let remains = by_stripe.entry(id).or_insert(Remains { stripe, holders: [None; 2] });
            remains.holders[code as usize] = may_hold(code, holder).then_some(holder);
        }
        let mut all = Vec::from_iter(by_stripe.into_values().rev());
        all.retain_mut(|Remains { stripe, holders }| {
            for code in Code::ALL {
                let is_heir = self.homes_of(stripe).any(|home| Some(home) == holders[code as usize]);
                let may_move = self.has_free_member(stripe, *holders, |node| may_hold(code, node));
                if is_heir && may_move && stripe.slabs.len() <= READS_PER_ORPHAN {
                    holders[code as usize] = None;
                }
            }
            let is_spread = BTreeSet::from_iter(self.homes_of(stripe)).len() == stripe.slabs.len();
            let is_kept = is_spread
                && holders.iter().any(Option::is_some)
                && self.homes_of(stripe).any(|home| !holders.contains(&Some(home)))
                && stripe.slabs.iter().all(|slab| uncovered.contains(slab));
            is_kept && stripe.slabs.iter().all(|slab| uncovered.remove(slab))
        });
        all
    }

    fn homes_of(&self, stripe: &Stripe) -> impl Iterator<Item = NodeId> {
        stripe.slabs.iter().map(|slab| self.homes[slab.index()])
    }

    /// Whether a member that is suited has no part in a stripe.
    fn has_free_member(
        &self,
        stripe: &Stripe,
        holders: [Option<NodeId>; 2],
        is_suited: impl Fn(NodeId) -> bool,
    ) -> bool {
        let is_free = |node| !holders.contains(&Some(node)) && self.homes_of(stripe).all(|home| home != node);
        self.members.iter().any(|member| is_suited(member.id) && is_free(member.id))
    }

    /// Has the orphans of each home change places, so that a stripe's holder is one that reads them anyway.
    fn seat_with_readers(&self, stripes: &mut [Stripe], readers: &BTreeMap<SlabId, [Option<NodeId>; 2]>) {
        let mut waiting = BTreeMap::<NodeId, Vec<SlabId>>::new();
        for &slab in stripes.iter().flat_map(|it| &it.slabs).filter(|slab| readers.contains_key(slab)) {
            waiting.entry(self.homes[slab.index()]).or_default().push(slab);
        }
        let mut empty_seats = Vec::new();
        for stripe in stripes {
            let holders = Vec::from_iter(stripe.holders().map(Some));
            for seat in stripe.slabs.iter_mut().filter(|slab| readers.contains_key(slab)) {
                let orphans = waiting.get_mut(&self.homes[seat.index()]).expect("the seat was an orphan's");
                let is_read = |&at: &usize| readers[&orphans[at]].iter().any(|it| holders.contains(it));
                let alike =
                    |&at: &usize| orphans.iter().filter(|it| readers[it] == readers[&orphans[at]]).count();
                match (0..orphans.len()).filter(is_read).max_by_key(alike) {
                    Some(at) => *seat = orphans.remove(at),
                    None => empty_seats.push(seat),
                }
            }
        }
        for seat in empty_seats {
            let orphan = waiting.get_mut(&self.homes[seat.index()]).and_then(Vec::pop);
            *seat = orphan.expect("there are as many orphans as seats");
        }
    }
}
