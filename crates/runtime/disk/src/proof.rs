//! Whether a copy is proven to be the newest. Every way of getting a disk out of its replicas is decided here.
//!
//! The folder of a node that was lost looks just as it would after a loss of all power at that moment. So it is not enough
//! that nothing shows a copy to be stale: something must show that the guest did not go on without it.

use spanvm_units::{MIN_COPIES, NodeId, ViewId};

use crate::{Error, Holdings, ViewRecord};

/// No view goes on without more of its members than this.
const MOST_LOST_MEMBERS: usize = 2;

/// What is known of a run, beside the folders that are to be read.
#[derive(Clone, Debug, Default)]
pub struct Evidence {
    /// The records and stamps that were found elsewhere. It has no copies.
    pub holdings: Holdings,
    /// The newest view that the guest is on record as having entered.
    pub reached_view: ViewId,
    /// The view in which a client saw the guest end, if one did.
    pub last_view: Option<ViewId>,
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
        let ranking = all.ranking();
        if ranking.is_empty() {
            let progress =
                |&at: &usize| (all.copies[at].stamp.unwrap_or_default().synced, all.copies[at].seal.born);
            let best = (0..all.copies.len()).max_by_key(progress).expect("there is a copy");
            return if self.is_waived { Ok(vec![best]) } else { Err(only_stale(all, best)) };
        }
        match self.doubt(all).filter(|_| !self.is_waived) {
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
            Some(view) if view.id == found => missing_witnesses(all, view).or_else(|| {
                let why = "all of it may be a backup, since the client's notes of how far the run got are missing or are copies";
                (self.needs_original && !self.has_original).then(|| why.into())
            }),
            _ => Some("no folder has a record of its view".into()),
        }
    }
}

/// A view was the last if the folders of all its replicas know no later one. Two of those will do, if the members that
/// have not been heard are too few to have gone on.
fn missing_witnesses(all: &Holdings, view: &ViewRecord) -> Option<String> {
    let is_heard = |node: &NodeId| all.heard().any(|it| it == *node);
    let (heard, unheard): (Vec<_>, Vec<_>) = view.replicas.iter().map(|it| it.node).partition(is_heard);
    let members = view.members.iter().copied().filter(is_heard).count();
    let leaves_too_few = members > MOST_LOST_MEMBERS || 2 * members >= view.members.len();
    let is_proven = unheard.is_empty() || heard.len() >= MIN_COPIES && leaves_too_few;
    (!is_proven).then(|| format!("the guest may have gone on with the replica of node {}", names(unheard)))
}

fn only_stale(all: &Holdings, best: usize) -> Error {
    let newest = all.newest.clone().unwrap_or_default();
    let nodes = names(newest.replicas.iter().filter(|it| it.seeded).map(|it| it.node));
    Error::OnlyStale { stale: all.copies[best].seal.node, view: newest.id, nodes }
}

fn names(nodes: impl IntoIterator<Item = NodeId>) -> String {
    Vec::from_iter(nodes.into_iter().map(|node| node.to_string())).join(" and node ")
}
