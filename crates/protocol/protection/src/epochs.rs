//! A node's way through an epoch's end: cut, stage, commit.
//!
//! After its cut, a node sends a marker to every peer on the urgent and pages lanes. Then:
//!
//! - All markers on the pages lane: every writer has returned the epoch's pages, so they can be staged.
//! - All markers on the urgent lane: every vCPU message that crossed the cut is here, so the checkpoint is complete.
//! - Pages and checkpoint sent: a marker follows them on the bulk lane.
//! - All markers on the bulk lane: this node has all that it must keep, and reports the epoch staged.
//!
//! In a large cluster only some peers send markers, and the node is told how many, before or after they come.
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
    /// Send the checkpoint to the backup node, before taking another step.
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
    /// How many markers come on each lane, if that is the same in every epoch.
    peers: Option<usize>,
    shards: usize,
    committed: Epoch,
    staging: Option<Staging>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Staging {
    markers: [Markers; Lane::ALL.len()],
    shards_due: usize,
    whole: bool,
    pages_started: bool,
    checkpoint_sent: bool,
    markers_sent: bool,
    reported: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Markers {
    seen: usize,
    expected: Option<usize>,
}

impl Epochs {
    /// The start of a view.
    pub fn new(committed: Epoch, peers: usize, shards: usize) -> Self {
        Self { peers: Some(peers), shards, committed, staging: None }
    }

    /// The start of a view in which each epoch needs [`Epochs::expect_markers`] for each lane.
    pub fn with_census(committed: Epoch, shards: usize) -> Self {
        Self { peers: None, shards, committed, staging: None }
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
            markers: [Markers { seen: 0, expected: self.peers }; Lane::ALL.len()],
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
        self.markers_if(lane, |markers| markers.expected != Some(markers.seen))?.seen += 1;
        Ok(())
    }

    /// So many peers mark a lane for the staging epoch, counting any that have.
    pub fn expect_markers(&mut self, lane: Lane, count: usize) -> Result<(), Violation> {
        self.markers_if(lane, |markers| markers.expected.is_none() && markers.seen <= count)?.expected =
            Some(count);
        Ok(())
    }

    fn markers_if(
        &mut self,
        lane: Lane,
        is_due: impl Fn(&Markers) -> bool,
    ) -> Result<&mut Markers, Violation> {
        let markers = self.staging.as_mut().map(|staging| &mut staging.markers[lane as usize]);
        markers.filter(|markers| is_due(markers)).ok_or(Violation::UnexpectedMarker(lane))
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
        let [urgent, pages, bulk] = staging.markers.map(|markers| markers.expected == Some(markers.seen));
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
