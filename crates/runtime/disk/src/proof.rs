//! Whether a copy is proven to be the newest. Every way of getting a disk out of its replicas is decided here.
//!
//! The folder of a node that was lost looks just as it would after a loss of all power at that moment. So it is not enough
//! that nothing shows a copy to be stale: something must show that the guest did not go on without it.
//!
//! A record proves only what its writer was bound to record. That is a view in which it kept a copy of a confirmed write.
//! A member whose disk has failed stays in later views, and records none of them.

use spanvm_planted::planted;
use spanvm_units::{MIN_COPIES, NodeId, Replica, ViewId};

use crate::{Error, FlushNumber, Holdings, SealedCopy, ViewRecord};

/// What is known of a run, beside the folders that are to be read.
#[derive(Clone, Debug, Default)]
pub struct Evidence {
    /// The records and stamps that were found elsewhere. It has no copies.
    pub holdings: Holdings,
    /// How many of the copies, from the first, are in folders that the user has named, if any are. The rest are the run's own.
    pub named_copies: Option<usize>,
    /// The newest view that the guest is on record as having entered.
    pub reached_view: ViewId,
    /// The view in which a client saw the guest end, if one did.
    pub last_view: Option<ViewId>,
    /// A view in which so many live members were found that no later one can have begun.
    pub halted_view: Option<ViewId>,
    /// Whether the guest is on record as having synced its file systems after its job.
    pub was_synced: bool,
    /// Whether clients have noted how far the run got, so that proof takes one of those notes.
    pub needs_original: bool,
    /// Whether one was found that is not itself a copy.
    pub has_original: bool,
    /// Whether the user wants the best copy that there is, with no proof.
    pub is_waived: bool,
}

impl Evidence {
    /// The positions of the copies that have every confirmed write, the best first. `all` includes these holdings, and has a copy.
    pub fn newest_copies(&self, all: &Holdings) -> Result<Vec<usize>, Error> {
        let (mut ranking, named) = (all.ranking(), self.named_copies.unwrap_or(all.copies.len()));
        if ranking.iter().all(|&at| at >= named) {
            let progress = |&at: &usize| (all.copies[at].synced(), all.copies[at].seal.born);
            let best = (0..named).max_by_key(progress).expect("there is a copy");
            return if self.is_waived { Ok(vec![best]) } else { Err(only_stale(all, best)) };
        } else if self.is_waived {
            return Ok(ranking);
        }
        let candidates = Vec::from_iter(ranking.iter().map(|&at| &all.copies[at]));
        // A named folder may be a backup, so it gives way to any of the run's own that has got further.
        let own_best = ranking.iter().find(|&&at| at >= named).map(|&at| all.copies[at].synced());
        let own_best = own_best.filter(|_| !planted("named-copy-wins"));
        ranking.retain(|&at| at >= named || Some(all.copies[at].synced()) >= own_best);
        ranking.retain(|&at| lacks_nothing_confirmed(&all.copies[at], &candidates, all.furthest.synced));
        ranking.sort_by_key(|&at| at >= named);
        // A replica that the guest has left behind can be ahead of all the others only for a moment, unless they were put back.
        let is_ahead = |it: &SealedCopy| it.synced().count > 0 && it.synced() > candidates[0].synced();
        let is_behind = || {
            (ranking.is_empty() || all.copies.iter().any(is_ahead))
                .then(|| "another replica has had a later write".into())
        };
        match self.doubt(all).or_else(is_behind) {
            Some(doubt) => {
                let reasons = Vec::from_iter([doubt].into_iter().chain(all.lost_record.clone()));
                Err(Error::Unproven(reasons.join(", and ")))
            }
            None => Ok(ranking),
        }
    }

    fn doubt(&self, all: &Holdings) -> Option<String> {
        let (found, reached) = (all.newest_view(), self.reached_view);
        match &all.newest {
            _ if found < reached => {
                Some(format!("it is of view {found}, and the guest went on to view {reached}"))
            }
            _ if self.last_view.is_some_and(|last| found >= last) => None,
            Some(view) if view.id == found => self.missing_witnesses(all, view).or_else(|| {
                let why = "all of it may be a backup, since the client's notes of how far the run got are missing or are copies";
                (self.needs_original && !self.has_original).then(|| why.into())
            }),
            _ => Some("no folder has a record of its view".into()),
        }
    }

    /// A view was the last if all its replicas still have their copies, and know no later one. Two of them will do if
    /// those that have not been heard are too few to keep a write. Unless the guest was found in the view, any member may have become a replica.
    fn missing_witnesses(&self, all: &Holdings, view: &ViewRecord) -> Option<String> {
        let is_heard = |node: &NodeId| all.heard().any(|it| it == *node);
        let is_intact = |it: &&Replica| {
            all.copies.iter().any(|copy| copy.seal.node == it.node) || !it.seeded && is_heard(&it.node)
        };
        let missing = Vec::from_iter(view.replicas.iter().filter(|it| !is_intact(it)).map(|it| it.node));
        let replicas = Vec::from_iter(view.replicas.iter().map(|it| it.node));
        let keepers = if self.halted_view == Some(view.id) { &replicas } else { &view.members };
        let unheard = keepers.iter().filter(|it| !is_heard(it)).count();
        let leaves_too_few =
            unheard < MIN_COPIES || planted("half-are-proof") && 2 * unheard <= keepers.len();
        let has_two = replicas.iter().copied().filter(is_heard).count() >= MIN_COPIES;
        let is_proven = missing.is_empty() || has_two && leaves_too_few;
        (!is_proven)
            .then(|| format!("the guest may have gone on with the replica of node {}", names(missing)))
    }
}

/// A change was never confirmed if a replica lacks it. One folder may have been put back, so that takes the word of two.
fn lacks_nothing_confirmed(copy: &SealedCopy, candidates: &[&SealedCopy], furthest: FlushNumber) -> bool {
    // The start of a view is no change, but a copy that was sealed then has all changes before it.
    let change = Some(furthest).filter(|it| it.count > 0).unwrap_or_default();
    let last_change = candidates.iter().map(|it| it.synced()).fold(change, FlushNumber::max);
    let agrees = |other: &&SealedCopy| other.seal.node != copy.seal.node && other.synced() <= copy.synced();
    copy.synced() >= last_change || candidates.iter().any(agrees)
}

impl Holdings {
    /// The positions of the copies that a guest may go on with from its redo logs, which have shown that it got no further.
    pub fn current_copies(&self) -> Vec<usize> {
        let mut ranking = self.ranking();
        let candidates = Vec::from_iter(ranking.iter().map(|&at| &self.copies[at]));
        ranking.retain(|&at| lacks_nothing_confirmed(&self.copies[at], &candidates, self.furthest.synced));
        ranking
    }

    /// The copy that goes with the share which `writer` made when its copy had got as far as `synced`.
    ///
    /// It may have got further, by a flush or by a change that the share holds too. Any other change spends the share.
    pub fn copy_of_share(&self, writer: NodeId, synced: FlushNumber) -> Option<&SealedCopy> {
        let fits = |copy: &&SealedCopy| {
            copy.seal.node == writer && copy.synced() >= synced || planted("any-copy-is-adopted")
        };
        self.copies.iter().filter(fits).max_by_key(|copy| copy.seal.born)
    }
}

fn only_stale(all: &Holdings, best: usize) -> Error {
    let newest = all.newest.clone().unwrap_or_default();
    let nodes = names(newest.replicas.iter().filter(|it| it.seeded).map(|it| it.node));
    Error::OnlyStale { stale: all.copies[best].seal.node, view: newest.id, nodes }
}

fn names(nodes: impl IntoIterator<Item = NodeId>) -> String {
    Vec::from_iter(nodes.into_iter().map(|node| node.to_string())).join(" and node ")
}
