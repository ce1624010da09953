//! The rules that every view keeps, on its own and towards the view before.

use std::collections::{BTreeSet, HashSet};

use crate::view::{Code, Inheritance, MAX_STRIPE_WIDTH, Parity, Shape, Stripe, View};
use crate::{NodeId, Room, SlabId};

/// A rule that a view breaks.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Violation(String);

macro_rules! require {
    ($rule:expr, $($complaint:tt)+) => {
        if !$rule {
            return Err(Violation(format!($($complaint)+)));
        }
    };
}

impl View {
    /// Checks the rules that hold within one view.
    pub fn check(&self) -> Result<(), Violation> {
        let members: BTreeSet<NodeId> = self.members.iter().map(|member| member.id).collect();
        require!(members.len() == self.members.len(), "a member is listed twice");
        require!(self.shape.slab_pages.is_power_of_two(), "a slab's size is no power of two");
        require!(self.shape.ram_pages > 0, "there is no RAM");
        require!(self.homes.len() == self.shape.slabs() as usize, "not every slab has one home");
        require!(self.hosts.len() == usize::from(self.shape.vcpus), "not every vCPU has one host");
        if let Some(stranger) = self.named_nodes().find(|node| !members.contains(node)) {
            return Err(Violation(format!("node {stranger} has a part, but is no member")));
        }
        let replicas: BTreeSet<NodeId> = self.replicas.iter().map(|replica| replica.node).collect();
        require!(replicas.len() == self.replicas.len(), "two replicas are on one node");
        let has_disk = self.replicas.iter().any(|replica| replica.node == self.devices && replica.seeded);
        require!(has_disk, "the devices have no seeded replica");
        if self.shape.protect && members.len() > 1 {
            let has_backup = |node| self.backups.get(node).is_some_and(|backup| backup != node);
            require!(members.iter().all(has_backup), "a member has no backup");
            self.check_stripes()?;
        }
        Ok(())
    }

    /// Checks the rules that tie a view to the one before. `whole` says whether that had a whole commit.
    pub fn check_follows(&self, before: &View, whole: bool) -> Result<(), Violation> {
        let shapes = [before.shape, before.shape.grown_to(self.members.len())];
        let shapes = shapes.map(|it| Shape { ram_pages: it.ram_pages.max(self.shape.ram_pages), ..it });
        require!(self.id == before.id.next() && shapes.contains(&self.shape), "it is not the next view");
        let has_grown = self.shape.ram_pages > before.shape.ram_pages;
        require!(
            !has_grown || self.members.iter().all(|it| before.member(it.id).is_some()),
            "a joiner grows"
        );
        require!(self.resume.is_some(), "it starts from no commit");

        let found = before.successor(whole);
        let seeded = found.stripes.iter().filter(|stripe| stripe.seeded);
        let complete: HashSet<Parity> =
            seeded.flat_map(Stripe::parities).chain(before.degraded.clone()).collect();
        let was_complete = |stripe: &Stripe| stripe.parities().all(|parity| complete.contains(&parity));
        let newest = before.stripes.iter().map(|stripe| stripe.id).max();
        for stripe in &self.stripes {
            let is_blank = stripe.slabs.iter().all(|slab| slab.0 >= before.shape.slabs());
            let is_sound =
                if stripe.seeded && !is_blank { was_complete(stripe) } else { Some(stripe.id) > newest };
            require!(is_sound, "stripe {} is neither complete nor new", stripe.id);
        }
        for replica in self.replicas.iter().filter(|replica| replica.seeded) {
            require!(before.replica(replica.node).is_some(), "node {} was never filled", replica.node);
        }

        let may_lack_room = self.members.iter().any(|member| member.spill_pages < u32::MAX);
        require!(
            may_lack_room || self.is_striped() || !before.is_striped(),
            "a slab is left in no stripe, though there is room"
        );
        let (held, wanted) = (before.loads(), self.loads());
        for (member, load) in self.members.iter().filter_map(|member| Some((member, wanted.get(&member.id)?)))
        {
            let mut had = held.get(&member.id).copied().unwrap_or_default();
            // A lost slab goes where its parity is, even if that has had no frames.
            let from_logs = self.inheritances.iter().filter(|it| {
                (it.from.holder, it.from.code) == (member.id, Code::Weighted)
                    && self.shape.tolerance.logs_parity()
            });
            had.home_pages += from_logs.count() as u64 * u64::from(self.shape.slab_pages);
            let fits = Room::fits(self.shape, member, *load) || !load.exceeds(&had);
            require!(fits, "node {} is given more than it has room for", member.id);
        }

        let is_lost = |slab: &SlabId| {
            self.homes[slab.index()] != before.homes[slab.index()]
                || found.inheritances.iter().any(|it| it.slab == *slab)
        };
        let mut inherited: Vec<SlabId> =
            self.inheritances.iter().map(|inheritance| inheritance.slab).collect();
        inherited.sort_unstable();
        let lost = (0..before.shape.slabs()).map(SlabId).filter(is_lost);
        require!(lost.eq(inherited), "the slabs that moved are not those that are inherited");
        let mut used = HashSet::new();
        for inheritance @ Inheritance { slab, from } in &self.inheritances {
            let is_sound = complete.contains(from) || found.inheritances.contains(inheritance);
            require!(is_sound, "slab {slab} comes from an incomplete parity");
            require!(from.holder == self.homes[slab.index()], "slab {slab} is not where its parity was");
            let is_solved = |other: &SlabId| {
                self.inheritances.iter().any(|it| (it.slab, it.from.stripe) == (*other, from.stripe))
            };
            let is_solvable = from.slabs.contains(slab)
                && from.slabs.iter().filter(|it| *it != slab && is_lost(it)).all(is_solved);
            require!(is_solvable && used.insert(from), "slab {slab} cannot be rebuilt");
            require!(
                self.stripes.iter().all(|s| s.id != from.stripe),
                "stripe {} is used up, yet kept",
                from.stripe
            );
        }
        for parity in &self.degraded {
            require!(
                complete.contains(parity) && used.insert(parity),
                "stripe {} has no such parity to spare",
                parity.stripe
            );
        }
        Ok(())
    }

    fn named_nodes(&self) -> impl Iterator<Item = NodeId> {
        let sources = self.resume.iter().flat_map(|r| r.vcpu_sources.iter().chain([&r.devices_source]));
        let backups = self.backups.keys().chain(self.backups.values());
        let holders = self
            .stripes
            .iter()
            .flat_map(Stripe::holders)
            .chain(self.degraded.iter().map(|parity| parity.holder));
        let replicas = self.replicas.iter().map(|replica| &replica.node);
        self.homes
            .iter()
            .chain(&self.hosts)
            .chain(sources)
            .chain(backups)
            .chain(replicas)
            .copied()
            .chain(holders)
    }

    fn check_stripes(&self) -> Result<(), Violation> {
        let mut ids = BTreeSet::new();
        for stripe in &self.stripes {
            let id = stripe.id;
            require!(ids.insert(id), "stripe {id} is listed twice");
            let positions = stripe.slabs.len() + stripe.gaps.count_ones() as usize;
            require!(
                !stripe.slabs.is_empty() && positions <= MAX_STRIPE_WIDTH,
                "stripe {id} has a bad width"
            );
            require!(stripe.slabs.iter().all(|s| s.0 < self.shape.slabs()), "stripe {id} is outside RAM");
            require!(stripe.is_spread_over(&self.homes), "one node has two parts of stripe {id}");
        }
        require!(self.is_striped() || self.resume.is_some(), "a slab starts in no stripe");
        Ok(())
    }
}
