//! What a view asks of a home store: which parities it keeps, and what it must read to repair them.

use std::collections::BTreeSet;

use spanvm_units::{Code, Epoch, Inheritance, Parity, SlabId, Stripe, StripeId, View};

use super::{Action, HomeStore, Rebuild};
use crate::code::Factor;
use crate::repair::{BaseCopy, Phase, Source, Sum, Term};
use crate::sinks::{Sinks, Standing};

impl HomeStore {
    /// Goes back to the last commit, and takes up what a view gives to this node. No TLB may have a frame.
    pub fn enter_view(&mut self, view: &View, out: &mut Vec<Action>) {
        let committed = view.resume.as_ref().map_or(Epoch(0), |resume| resume.epoch);
        self.store.roll_back(committed);
        (self.sinks, self.unsent) = (Sinks::of(view, self.me), None);
        let moved = self.store.slabs.extract_if(|slab, _| view.homes[slab.index()] != self.me);
        self.discarded.extend(moved.map(|(_, column)| column));

        // Each shard begins at another slab, so that all links are in use from the start.
        let ((mut sources, copies), shard) = (self.take_up_parities(view, committed), self.grid.shard);
        let first = sources.len() * shard.number as usize / shard.count as usize;
        sources.rotate_left(first);
        self.sweep.restart(sources, copies);
        self.continue_sweep(out);
    }

    /// Returns all that they must read and copy.
    fn take_up_parities(&mut self, view: &View, committed: Epoch) -> (Vec<Source>, Vec<BaseCopy>) {
        let (me, mut before, mut sources) = (self.me, self.parities.leave_view(committed), Vec::new());
        let rebuilt = view.inheritances.iter().filter(|inheritance| inheritance.from.slabs.len() > 1);
        let lost: BTreeSet<SlabId> = rebuilt.map(|inheritance| inheritance.slab).collect();
        let source = |stripe, (slab, term): (SlabId, Term), if_there, if_lost| {
            let phase = if lost.contains(&slab) { if_lost } else { if_there };
            Source { phase, stripe, slab, term, home: view.homes[slab.index()], row: 0 }
        };

        self.rebuilds.clear();
        for &Inheritance { slab, ref from } in view.inheritances.iter().filter(|it| it.from.holder == me) {
            let sum = before.remove(&from.stripe).expect("a slab's new home holds its parity");
            let sum = sum.into_rebuild(from, slab);
            if !lost.contains(&slab) {
                self.store.slabs.insert(slab, sum.into_slab(Factor::of(from, slab), &self.pool));
                continue;
            }
            let if_lost = if from.code == Code::Weighted { Phase::SolvePair } else { Phase::FinishPair };
            let others = Term::all_of(from).filter(|(other, _)| *other != slab);
            let others = Vec::from_iter(others.map(|it| source(from.stripe, it, Phase::Rebuild, if_lost)));
            sources.extend(&others);
            self.rebuilds.insert(slab, Rebuild::new(from.stripe, others));
            self.parities.hold(from, sum);
        }

        // A slab is blank in the view that adds it, as all are in the first.
        let first_blank = if view.resume.is_none() { 0 } else { self.grid.shape.slabs() };
        self.grid.shape.ram_pages = view.shape.ram_pages;
        let grid = self.grid;
        let mut take_complete = |parity @ Parity { stripe, slabs, .. }: &Parity| {
            let is_blank = slabs.iter().all(|slab| slab.0 >= first_blank);
            let sum = before.remove(stripe).or_else(|| is_blank.then(|| Sum::blank(parity, grid)));
            sum.filter(Sum::is_complete)
                .unwrap_or_else(|| panic!("the parity of stripe {stripe} is not complete"))
        };
        self.degraded.clear();
        for parity in view.degraded.iter().filter(|parity| parity.holder == me) {
            self.parities.hold(parity, take_complete(parity));
            self.degraded.push(parity.stripe);
        }
        let seeded = view.stripes.iter().filter(|it| it.seeded && it.holders().any(|holder| holder == me));
        for parity in seeded.flat_map(Stripe::parities).filter(|parity| parity.holder == me) {
            self.parities.hold(&parity, take_complete(&parity));
        }
        let mut copies = Vec::new();
        for fill in view.fills().filter(|fill| fill.parity.holder == me) {
            let stripe = fill.parity.stripe;
            self.parities.hold_empty(&fill);
            sources.extend(
                Term::all_to_read(&fill).map(|it| source(stripe, it, Phase::Fill, Phase::FillFromRebuilt)),
            );
            copies.extend(fill.base.map(|base| BaseCopy { stripe, base: base.stripe, row: 0 }));
        }
        self.discarded.extend(before.into_values().map(|sum| sum.column));
        (sources, copies)
    }

    /// From now on, rebuilds only the pages that are demanded, and fills nothing.
    pub fn hold_background_rebuild(&mut self) {
        self.sweep.is_held = true;
    }

    /// Goes on with the rest of the repair.
    pub fn resume_background_rebuild(&mut self, out: &mut Vec<Action>) {
        self.sweep.is_held = false;
        self.continue_sweep(out);
    }

    /// Says how many pages the repair may have asked for at once, beside those that are demanded.
    pub fn set_read_window(&mut self, pages: usize, out: &mut Vec<Action>) {
        self.sweep.window_pages = pages;
        self.continue_sweep(out);
    }

    /// Says, before a view is entered, whether its new stripes must stay empty until their holders have the room.
    pub fn hold_seeding(&mut self, is_held: bool) {
        self.sweep.is_filling_held = is_held;
    }

    /// They have it.
    pub fn begin_seeding(&mut self, out: &mut Vec<Action>) {
        self.sweep.is_filling_held = false;
        self.continue_sweep(out);
    }

    /// One of them has not, so the new stripes are forgotten.
    pub fn drop_unseeded(&mut self) {
        let stripes = self.sweep.drop_fills();
        self.drop_stripes(stripes, Standing::New);
    }

    /// A whole epoch has committed, so the degraded stripes are no longer needed.
    pub fn drop_degraded(&mut self) {
        let stripes = std::mem::take(&mut self.degraded);
        self.drop_stripes(stripes, Standing::Degraded);
        self.rebuilds.clear();
    }

    fn drop_stripes(&mut self, held: Vec<StripeId>, standing: Standing) {
        self.sinks.forget(standing);
        self.discarded
            .extend(held.iter().filter_map(|stripe| Some(self.parities.sums.remove(stripe)?.column)));
    }

    /// The most pages that are still to be read, by this node's rebuilds and by the new parities of its slabs. Each is counted
    /// where it is known how far a column is in use.
    pub fn rows_left(&self) -> usize {
        let rebuilding = self.sweep.sources().filter(|source| source.phase < Phase::Fill);
        let to_rebuild = rebuilding.map(|source| self.parities.sums[&source.stripe].rows_from(source.row));
        let to_fill = self.sinks.unread().map(|(slab, row)| {
            let present = self.store.slabs.get(&slab).map(|column| column.rows_from(row));
            present.max(self.lost_rows(slab).map(|sum| sum.rows_from(row))).unwrap_or(0)
        });
        to_rebuild.chain(to_fill).sum()
    }
}
