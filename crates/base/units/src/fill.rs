//! What a view's repair reads.
//!
//! A node reads a slab once, however many of its parities need it. A new parity that differs little from a spare one on the same
//! node begins as a copy of that, and reads only the slabs in which the two differ.

use std::collections::{BTreeMap, BTreeSet};

use crate::view::{Parity, Stripe, View};
use crate::{NodeId, SlabId};

/// A new parity, and how its holder fills it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fill<'a> {
    /// The parity.
    pub parity: Parity,
    /// The spare parity that it begins as a copy of, if any. That has the same holder and the same code.
    pub base: Option<&'a Parity>,
}

impl Fill<'_> {
    /// The slabs that have another coefficient in the parity than in its base, or are in only one of them.
    pub fn slabs_to_read(&self) -> impl Iterator<Item = SlabId> {
        let (parity, old_slabs) = (&self.parity, self.base.into_iter().flat_map(|base| &base.slabs));
        let all = parity.slabs.iter().chain(old_slabs.filter(|slab| !parity.slabs.contains(slab))).copied();
        all.filter(|&slab| parity.exponent_of(slab) != self.base.and_then(|base| base.exponent_of(slab)))
    }
}

impl View {
    /// Every new parity.
    pub fn fills(&self) -> impl Iterator<Item = Fill<'_>> {
        // A home sends itself no changes, and reads nothing from itself.
        let is_remote = |it: &&Parity| it.slabs.iter().all(|slab| self.homes[slab.index()] != it.holder);
        let spares = self.degraded.iter().filter(is_remote);
        let bases = BTreeMap::from_iter(
            spares.flat_map(|it| it.slabs.iter().map(move |&slab| ((it.holder, it.code, slab), it))),
        );
        self.stripes.iter().filter(|stripe| !stripe.seeded).flat_map(Stripe::parities).map(move |parity| {
            let fill =
                Fill { base: bases.get(&(parity.holder, parity.code, parity.slabs[0])).copied(), parity };
            let saves_reads = fill.slabs_to_read().count() < fill.parity.slabs.len();
            if saves_reads { fill } else { Fill { base: None, ..fill } }
        })
    }

    /// Each slab that is read to rebuild another, with its reader.
    pub fn rebuilding_reads(&self) -> BTreeSet<(SlabId, NodeId)> {
        let reads = self.inheritances.iter().flat_map(|it| {
            it.from.slabs.iter().filter(|&&slab| slab != it.slab).map(|&slab| (slab, it.from.holder))
        });
        reads.collect()
    }

    /// Each slab that is read only to fill new parity, with its reader.
    pub fn filling_reads(&self) -> BTreeSet<(SlabId, NodeId)> {
        let mut reads = BTreeSet::new();
        for fill in self.fills() {
            reads.extend(fill.slabs_to_read().map(|slab| (slab, fill.parity.holder)));
        }
        &reads - &self.rebuilding_reads()
    }
}
