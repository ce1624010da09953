//! A view's *margin*: the fewest complete parities that any slab has.
//!
//! No plan lowers it, and a loss lowers it by one at most. Only a drain may take it from two to one, where the members
//! that stay cannot do better. So parity is dropped only after its replacement is whole, or once it protects nothing.

use std::collections::BTreeMap;

use spanvm_units::{Parity, Stripe, View};

/// The margin with which a view starts.
pub(crate) fn margin_of(view: &View) -> usize {
    margin_with(view, view.stripes.iter().filter(|stripe| stripe.seeded), &view.degraded)
}

/// The margin that some complete stripes and spare parities would give a view's slabs.
pub(crate) fn margin_with<'a>(
    view: &View,
    stripes: impl IntoIterator<Item = &'a Stripe>,
    degraded: &'a [Parity],
) -> usize {
    let mut spare = BTreeMap::new();
    degraded.iter().for_each(|parity| *spare.entry((parity.stripe, &parity.slabs)).or_default() += 1);
    let whole = stripes.into_iter().map(|stripe| ((stripe.id, &stripe.slabs), stripe.holders().count()));
    let mut margins = vec![0; view.homes.len()];
    for ((_, slabs), parities) in whole.chain(spare) {
        slabs.iter().for_each(|slab| margins[slab.index()] = parities.max(margins[slab.index()]));
    }
    margins.into_iter().min().unwrap_or(0)
}

/// Frees the room of the spare parities, if the guest is unprotected even with them. Says whether any went.
pub(crate) fn drop_useless_parity(view: &mut View) -> bool {
    margin_of(view) == 0 && !std::mem::take(&mut view.degraded).is_empty()
}
