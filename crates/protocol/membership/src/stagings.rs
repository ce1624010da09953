//! Who has staged which epoch.
//!
//! A node keeps its own reports until they are committed, and sends them to each new leader.

use std::collections::BTreeMap;

use spanvm_units::{Epoch, NodeId, View, ViewId};

use crate::event::Staged;

/// Reports for later epochs than this many are dropped, and sent again.
const MAX_OPEN_EPOCHS: usize = 64;

#[derive(Default)]
pub(crate) struct Stagings {
    pub own: BTreeMap<(ViewId, Epoch), Staged>,
    all: BTreeMap<(ViewId, Epoch), BTreeMap<NodeId, Staged>>,
}

impl Stagings {
    pub fn record(&mut self, from: NodeId, view: ViewId, epoch: Epoch, staged: Staged) {
        self.all.entry((view, epoch)).or_default().insert(from, staged);
        if self.all.len() > MAX_OPEN_EPOCHS {
            self.all.pop_last();
        }
    }

    /// What every member says of an epoch, once all have staged it.
    pub fn unanimous(&self, view: &View, epoch: Epoch) -> Option<Staged> {
        let reports =
            self.all.get(&(view.id, epoch)).filter(|reports| reports.len() >= view.members.len())?;
        let anything = Staged { whole: true, quiesced: true };
        view.members.iter().try_fold(anything, |all, member| {
            let one = reports.get(&member.id)?;
            Some(Staged { whole: all.whole && one.whole, quiesced: all.quiesced && one.quiesced })
        })
    }

    /// Forgets what is committed, and what belongs to earlier views.
    pub fn forget_through(&mut self, view: ViewId, epoch: Epoch) {
        self.own.retain(|&key, _| key > (view, epoch));
        self.all.retain(|&key, _| key > (view, epoch));
    }
}
