//! The judge of logs: what would a power cut leave now?
//!
//! It cuts copies of the folders, and recovers from all of them and from all but each. Every replay must be RAM as the
//! [`ledger`](crate::ledger) has it at that commit, parity included.

use std::collections::BTreeSet;
use std::sync::Arc;

use spanvm_membership::{View, view_after_suspension};
use spanvm_memory::{Frame, Pool};
use spanvm_protection::redo::{Origin, Point, Recovery, Replay, Survey};
use spanvm_protection::{Holding, Shard};
use spanvm_units::{Code, MIN_COPIES, NodeId, PAGE_BYTES, Replica, SlabId, StripeId};

use super::folder::Folder;
use crate::world::World;
use crate::{Frames, Violation, ensure};

/// The engine's.
const MOST_SHARDS: u32 = 64;

impl World {
    pub(super) fn probe(&mut self) -> Result<(), Violation> {
        let mut folders = Vec::from_iter(self.power.folders.values().cloned());
        folders.iter_mut().for_each(|folder| _ = folder.lose_power(&mut self.rng));
        let (mut surveys, mut checked) = (Vec::from_iter(folders.iter().map(Folder::survey)), Vec::new());
        for missing in [None].into_iter().chain((0..folders.len()).map(Some)) {
            let hidden = missing.map(|at| (at, std::mem::take(&mut surveys[at])));
            let recovery = self.choose(&surveys, missing.is_some())?;
            hidden.into_iter().for_each(|(at, survey)| surveys[at] = survey);
            let Some(Recovery { point, held, origins, .. }) = recovery else { continue };
            let ram = self.ledger.ram_at(point);
            for (at, origin) in
                origins.into_iter().filter(|(at, _)| !checked.contains(&(point, *at))).collect::<Vec<_>>()
            {
                checked.push((point, at));
                self.coverage.replays += 1;
                check_replay(&folders[at], origin, &held, &ram)
                    .map_err(|Violation(why)| Violation(format!("the replay of {point:?} {why}")))?;
            }
        }
        Ok(())
    }

    /// A recovery that membership agrees to. It may fail only for want of a folder during a repair, or if nothing is durable.
    pub(super) fn choose(
        &mut self,
        surveys: &[Survey],
        lacks_folder: bool,
    ) -> Result<Option<Recovery>, Violation> {
        if let Some(Ok(Recovery { point, .. })) =
            self.power.has_lapsed.then(|| Recovery::choose(surveys, Point::default()))
        {
            ensure!(point >= self.power.floor, "the logs alone go back to {point:?}, behind their notes");
        }
        // Only the client and the copies of the disks are sure to know of a lapse.
        let shown = if self.power.has_lapsed { self.power.mark } else { Point::default() };
        let recovery = Recovery::choose(surveys, shown).map_err(|why| why.to_string()).and_then(|mut it| {
            it.held.check().map_err(|flaw| flaw.to_string())?;
            let good = self.good_copies(&it).ok_or("no copy of the disks is left")?;
            it.correct_replicas(&good);
            let view = view_after_suspension(Arc::new(it.held.clone()), it.lost);
            let view = view.ok_or("membership cannot do without the missing folder")?;
            view.check().map(|()| it).map_err(|flaw| flaw.to_string())
        });
        let mark = self.power.mark;
        match recovery {
            Ok(recovery) => {
                ensure!(
                    recovery.point >= mark,
                    "the logs go back to {:?}, behind the mark {mark:?}",
                    recovery.point
                );
                let needs_second_parity =
                    recovery.held.inheritances.iter().any(|it| it.from.code != Code::Xor);
                ensure!(!needs_second_parity, "{:?} has rows that no log has", recovery.point);
                Ok(Some(recovery))
            }
            Err(why) => {
                let is_promised =
                    !lacks_folder || self.power.redundant_from.is_some_and(|first| first <= mark);
                let is_spent = self.power.has_lapsed && (lacks_folder || self.power.suspended_in.is_none());
                ensure!(
                    mark == Point::default() || is_spent || !is_promised,
                    "there is no recovery for {mark:?}: {why}"
                );
                self.coverage.refused_recoveries += 1;
                Ok(None)
            }
        }
    }
}

impl World {
    /// Beside two others, the copy on the node with the devices has been given up in every fourth epoch.
    fn good_copies(&self, Recovery { point, held, lost, .. }: &Recovery) -> Option<BTreeSet<NodeId>> {
        let is_good = |it: &&Replica| it.seeded || self.power.seals.contains(&(point.view, it.node));
        let mut good = BTreeSet::from_iter(held.replicas.iter().filter(is_good).map(|it| it.node));
        if good.len() > MIN_COPIES && point.epoch.0 % 4 == 0 {
            good.remove(&held.devices);
        }
        good.retain(|&node| Some(node) != *lost);
        Some(good).filter(|good| !good.is_empty())
    }
}

fn check_replay(folder: &Folder, origin: Origin, held: &View, ram: &[Vec<u8>]) -> Result<(), Violation> {
    let (me, shards) = (origin.node, MOST_SHARDS.min(held.shape.slab_pages));
    let pool = Arc::new(Pool::new(Frames::PLENTY, None).expect("the host has a few megabytes"));
    let mut replay = Replay::new(me, origin, shards, &pool);
    while let Some(link) = replay.next_segment() {
        replay.handle_segment(folder.read(link.segment)).map_err(|why| Violation(format!("fails: {why}")))?;
    }
    let stores = replay.finish(held).stores;

    for (holding, slabs) in columns_of(held, me) {
        for offset in 0..held.shape.slab_pages {
            let pages = Vec::from_iter(slabs.iter().map(|&slab| held.shape.page(slab, offset)));
            let mut sum = [0; PAGE_BYTES];
            for page in pages.iter().filter_map(|page| ram.get(page.index())) {
                sum.iter_mut().zip(page).for_each(|(sum, byte)| *sum ^= byte);
            }
            let store = &stores[Shard::number_of(pages[0], shards)];
            let frame = match holding {
                Holding::Slab(_) => store.frame(pages[0]),
                Holding::Parity(stripe) => store.parity_frame(stripe, pages[0]),
            };
            ensure!(
                frame.map_or([0; PAGE_BYTES], Frame::to_bytes) == sum,
                "has a wrong page at {offset} in {holding:?} of node {me}"
            );
        }
    }
    Ok(())
}

/// What a held view relies on a node for, with the slabs that each is the XOR of.
fn columns_of(held: &View, node: NodeId) -> Vec<(Holding, Vec<SlabId>)> {
    let is_built = |slab: &SlabId| held.inheritances.iter().all(|it| it.slab != *slab);
    let slabs =
        (0..held.shape.slabs()).map(SlabId).filter(|it| held.homes[it.index()] == node).filter(is_built);
    let parity = |stripe: StripeId, slabs: &Vec<SlabId>| (Holding::Parity(stripe), slabs.clone());
    let stripes = held.stripes.iter().filter(|it| it.seeded && it.holder == node);
    let stand_ins = held.inheritances.iter().map(|it| &it.from).filter(|it| it.holder == node);
    (slabs.map(|slab| (Holding::Slab(slab), vec![slab])))
        .chain(stripes.map(|it| parity(it.id, &it.slabs)))
        .chain(stand_ins.map(|it| parity(it.stripe, &it.slabs)))
        .collect()
}
