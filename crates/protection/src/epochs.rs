//! A node's way through an epoch's end: cut, stage, commit.
//!
//! After its cut, a node sends a marker to every peer on the urgent and pages lanes. Then:
//!
//! - All markers on the pages lane: every writer has returned the epoch's pages, so they can be staged.
//! - All markers on the urgent lane: every post that crossed the cut is here, so the checkpoint is complete.
//! - Pages and checkpoint sent: a marker follows them on the bulk lane.
//! - All markers on the bulk lane: this node has all that it must keep, and reports the epoch staged.
//!
//! A node cuts again only after the commit. So a message from a later epoch tells its receiver two things:
//! the epoch that it is staging has committed, and it must cut before it looks at the message.

use spanvm_units::{Epoch, Lane};

use crate::Violation;

/// What a node must do next for the epoch that it is staging.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// Stage every shard, and call [`Epochs::handle_shard_staged`] for each.
    StagePages,
    /// Send the checkpoint to the second node, before taking another step.
    SendCheckpoint,
    /// Send every peer a marker on the bulk lane.
    SendBulkMarkers,
    /// Report the epoch staged.
    Report {
        /// The epoch.
        epoch: Epoch,
        /// Whether every shard was whole.
        whole: bool,
    },
}

/// Which epochs are open on a node, in one view.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Epochs {
    peers: usize,
    shards: usize,
    committed: Epoch,
    staging: Option<Staging>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Staging {
    markers_due: [usize; Lane::ALL.len()],
    shards_due: usize,
    whole: bool,
    pages_started: bool,
    checkpoint_sent: bool,
    markers_sent: bool,
    reported: bool,
}

impl Epochs {
    /// The start of a view.
    pub fn new(committed: Epoch, peers: usize, shards: usize) -> Self {
        Self { peers, shards, committed, staging: None }
    }

    /// The last epoch known to have committed.
    pub fn committed(&self) -> Epoch {
        self.committed
    }

    /// The epoch that has been cut and has not committed.
    pub fn staging(&self) -> Option<Epoch> {
        self.staging.as_ref().map(|_| self.committed.next())
    }

    /// The epoch that the guest is running in.
    pub fn running(&self) -> Epoch {
        self.staging().unwrap_or(self.committed).next()
    }

    /// Checks that a peer can be running in an epoch that is later than ours.
    pub fn check_later(&self, epoch: Epoch) -> Result<(), Violation> {
        let possible =
            epoch == self.running().next() && self.staging.as_ref().is_none_or(|staging| staging.reported);
        possible.then_some(()).ok_or(Violation::ImpossibleEpoch(epoch))
    }

    /// Ends the running epoch.
    pub fn cut(&mut self) {
        assert!(self.staging.is_none(), "epoch {} has not committed", self.committed.next());
        self.staging = Some(Staging {
            markers_due: [self.peers; Lane::ALL.len()],
            shards_due: self.shards,
            whole: true,
            pages_started: false,
            checkpoint_sent: false,
            markers_sent: false,
            reported: false,
        });
    }

    /// A peer has sent all of the staging epoch that it has for a lane.
    pub fn handle_marker(&mut self, lane: Lane) -> Result<(), Violation> {
        let due = self.staging.as_mut().map(|staging| &mut staging.markers_due[lane as usize]);
        *due.filter(|due| **due > 0).ok_or(Violation::UnexpectedMarker(lane))? -= 1;
        Ok(())
    }

    /// A shard has sent its deltas.
    pub fn handle_shard_staged(&mut self, whole: bool) {
        let staging = self.staging.as_mut().expect("a shard is staged after a cut");
        staging.shards_due -= 1;
        staging.whole &= whole;
    }

    /// The next step that has become possible.
    pub fn poll_step(&mut self) -> Option<Step> {
        let staging = self.staging.as_mut()?;
        let [urgent, pages, bulk] = staging.markers_due.map(|due| due == 0);
        let first_time = |done: &mut bool| !std::mem::replace(done, true);
        if pages && first_time(&mut staging.pages_started) {
            Some(Step::StagePages)
        } else if urgent && first_time(&mut staging.checkpoint_sent) {
            Some(Step::SendCheckpoint)
        } else if staging.checkpoint_sent && staging.shards_due == 0 && first_time(&mut staging.markers_sent)
        {
            Some(Step::SendBulkMarkers)
        } else if staging.markers_sent && bulk && first_time(&mut staging.reported) {
            Some(Step::Report { epoch: self.committed.next(), whole: staging.whole })
        } else {
            None
        }
    }

    /// The staging epoch has committed.
    pub fn commit(&mut self) {
        let reported = self.staging.take().is_some_and(|staging| staging.reported);
        self.committed = self.committed.next();
        assert!(reported, "epoch {} committed before this node had staged it", self.committed);
    }
}
