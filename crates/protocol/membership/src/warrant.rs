//! Leave for one member of a pair to go on without the other.
//!
//! Neither can tell the other's death from a partition, so a third party decides. It keeps the last warrant that it gave,
//! and gives none to another member until that one is known to be spent or void.

use serde::{Deserialize, Serialize};
use spanvm_planted::planted;
use spanvm_units::{Epoch, NodeId};

/// Lets one member give up the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Warrant {
    /// The member that goes on.
    pub survivor: NodeId,
    /// The member that is gone.
    pub gone: NodeId,
    /// The warrant is void once the survivor's log holds a later commit.
    pub(crate) through: Epoch,
}

impl Warrant {
    /// The warrant that follows the `last`, unless that may have let another member go on. `epoch` is known to be committed.
    ///
    /// Every commit is in both logs of a pair. So a later one shows that the last warrant is void, or that the pair is a new one.
    pub fn after(last: Option<Self>, survivor: NodeId, gone: NodeId, epoch: Epoch) -> Option<Self> {
        let is_rival = |last: Self| last.survivor != survivor && epoch <= last.through;
        // The survivor may have logged two commits that it does not know to be committed.
        let through = last.map_or(Epoch(0), |last| last.through).max(epoch.next().next());
        (!last.is_some_and(is_rival) || planted("two-survivors")).then_some(Self { survivor, gone, through })
    }
}
