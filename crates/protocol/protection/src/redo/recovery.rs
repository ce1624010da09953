//! The commit that some folders can go on from.
//!
//! Output may have left for any commit, unless the log of a member that it does not spare is here and lacks it. So the guest goes on
//! from the newest commit that no such log lacks, or not at all. An older one may have all of its folders, as when one node died before the
//! rest, and is never taken. A log that lacks even a recorded mark, which does not spare it, has been damaged or put back, and counts as missing.
//!
//! The result is a held view, as if the guest had been suspended at that commit with only what the logs have.

use std::collections::BTreeSet;

use spanvm_planted::planted;
use spanvm_units::{Inheritance, NodeId, REPLICAS, Replica, Resume, SlabId, Stripe, View};

use super::{Origin, Point, Survey};
use crate::Holding;

/// How a guest goes on from its logs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recovery {
    /// The commit.
    pub point: Point,
    /// A held view that starts from it. Its number is above all in the folders.
    ///
    /// Its replicas are those with which the commit's view began. [`Recovery::correct_replicas`] must follow.
    pub held: View,
    /// The folders to replay, by their positions among the surveys.
    pub origins: Vec<(usize, Origin)>,
    /// The member that has none. Membership must say whether the guest can do without it.
    pub lost: Option<NodeId>,
    /// Whether the guest was being suspended when it stopped, so that only the user may have it go on.
    pub was_suspended: bool,
}

/// Why it cannot. More folders may change that.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unrecoverable {
    /// No commit was durable.
    #[error("the logs have no commit in common")]
    NoCommit,
    /// What there is would contradict the guest's output.
    #[error("the logs are older than epoch {}, whose output may have been seen", .0.epoch)]
    Stale(Point),
    /// Two are missing, or one while a lost node's slabs were being rebuilt.
    #[error("the logs of nodes {:?} are missing or damaged", Vec::from_iter(.0.iter().map(|node| node.0)))]
    Missing(Vec<NodeId>),
}

impl Recovery {
    /// Judges the folders that are at hand. `shown` is a durable mark that is known from elsewhere, or the default.
    pub fn choose(surveys: &[Survey], shown: Point) -> Result<Self, Unrecoverable> {
        let floor = surveys.iter().map(|survey| survey.mark).fold(shown, Point::max);
        let spared_at = |point| BTreeSet::from_iter(surveys.iter().filter_map(|it| it.spared_at(point)));
        let is_sound = |survey: &Survey| {
            floor == Point::default()
                || spared_at(floor).iter().any(|node| survey.lives.contains_key(node))
                || survey.lives.values().any(|&first| first > floor.view)
                || survey.points().rev().take_while(|&it| it >= floor).any(|it| survey.origin(it).is_some())
        };
        let sound = Vec::from_iter(surveys.iter().enumerate().filter(|(_, survey)| is_sound(survey)));
        let points = BTreeSet::from_iter(sound.iter().flat_map(|(_, survey)| survey.points()));

        for &point in points.range(floor..).rev() {
            let mut origins =
                Vec::from_iter(sound.iter().filter_map(|&(at, it)| Some((at, it.origin(point)?))));
            // A folder may have been copied.
            origins.sort_by_key(|(_, origin)| origin.node);
            origins.dedup_by_key(|(_, origin)| origin.node);
            let Some((_, Origin { view, .. })) = origins.first() else { continue };
            let has_origin = |node: &NodeId| origins.iter().any(|(_, origin)| origin.node == *node);
            let lacking = Vec::from_iter(view.members.iter().map(|it| it.id).filter(|it| !has_origin(it)));
            let is_here = |node: &NodeId| sound.iter().any(|(_, survey)| survey.lives.contains_key(node));
            let spared = if planted("spared-log-decides") { BTreeSet::new() } else { spared_at(point) };
            // A sound log that lacks even the floor may have freed it in a lapse, which no folder has on record.
            let may_be_passed_over = point > floor || surveys.iter().any(|survey| survey.may_lapse);
            if may_be_passed_over && lacking.iter().any(|node| is_here(node) && !spared.contains(node)) {
                continue;
            }

            let mut held = held_view(view, point, &origins, &lacking);
            let last_view = surveys.iter().map(|survey| survey.last_view).fold(point.view, Ord::max);
            held.id = last_view.next();
            let was_suspended = surveys.iter().any(|survey| survey.last_held_view == last_view);
            if lacking.len() + usize::from(!held.inheritances.is_empty()) <= 1 {
                return Ok(Self { point, held, lost: lacking.first().copied(), origins, was_suspended });
            } else if !planted("older-commit") {
                return Err(Unrecoverable::Missing(lacking));
            }
        }
        Err(if floor == Point::default() { Unrecoverable::NoCommit } else { Unrecoverable::Stale(floor) })
    }

    /// Takes the members whose copies of the disks have every confirmed write, of which there must be one. Replicas are sealed and
    /// given up within a view, so only the folders know. The node with the devices may be left without a copy.
    pub fn correct_replicas(&mut self, good: &BTreeSet<NodeId>) {
        assert!(!good.is_empty() && self.lost.is_none_or(|lost| !good.contains(&lost)), "no copy is good");
        let stale = self.held.replicas.iter().filter(|replica| !good.contains(&replica.node));
        let refilled = stale.map(|&replica| Replica { seeded: false, ..replica });
        let refilled = refilled.take(REPLICAS.saturating_sub(good.len()));
        self.held.replicas =
            good.iter().map(|&node| Replica { node, seeded: true }).chain(refilled).collect();
    }
}

/// A move is given up. Its stripes are the newer ones, and are made for other homes.
pub(super) fn stripes_to_go_on_with(view: &View) -> Vec<Stripe> {
    let (mut stripes, mut covered) = (view.stripes.clone(), BTreeSet::<SlabId>::new());
    stripes.sort_by_key(|stripe| stripe.id);
    stripes.retain(|stripe| {
        let is_kept =
            stripe.is_spread_over(&view.homes) && !stripe.slabs.iter().any(|it| covered.contains(it));
        if is_kept {
            covered.extend(&stripe.slabs);
        }
        is_kept
    });
    stripes
}

/// A lost member is taken to have had all of its columns, since none of them is read.
fn held_view(view: &View, point: Point, origins: &[(usize, Origin)], lost: &[NodeId]) -> View {
    let has = |node: NodeId, holding: Holding| {
        lost.contains(&node) || origins.iter().any(|(_, it)| it.node == node && it.columns.contains(&holding))
    };
    let is_unbuilt = |it: &&Inheritance| !has(it.from.holder, Holding::Slab(it.slab));
    let inheritances = Vec::from_iter(view.inheritances.iter().filter(is_unbuilt).cloned());

    let mut stripes = stripes_to_go_on_with(view);
    for stripe in &mut stripes {
        let has_unbuilt_slab = inheritances.iter().any(|it| stripe.slabs.contains(&it.slab));
        stripe.seeded = has(stripe.holder, Holding::Parity(stripe.id)) && !has_unbuilt_slab;
        if stripe.seeded {
            stripe.second_holder = None;
        }
    }

    let resume = Resume {
        epoch: point.epoch,
        vcpu_sources: view.hosts.clone(),
        devices_source: view.devices,
        is_held: true,
        failovers: view.resume.as_ref().map_or(0, |resume| resume.failovers),
    };
    View { stripes, inheritances, degraded: Vec::new(), resume: Some(resume), ..view.clone() }
}
