//! What an engine needs from the world.

use std::time::Duration;

use spanvm_board::DiskRequest;
use spanvm_cpu::Hart;
pub use spanvm_jit::Options as Translation;
use spanvm_membership::{Member, View};
use spanvm_memory::{Frame, LineBytes, PageBytes};
use spanvm_policy::Switches;
use spanvm_units::{Access, Epoch, Lane, LineNumber, NodeId, PageNumber, VcpuId, ViewId};

/// A change in what a node may do with a page. A view's end ends all of its rights, and is not reported.
#[derive(Clone, Copy, Debug)]
pub struct Handover {
    /// The node's view.
    pub view: ViewId,
    /// The node's epoch.
    pub epoch: Epoch,
    /// The page.
    pub page: PageNumber,
    /// What the node may do from now on. A gain is reported before it is used, and a loss after its last use.
    pub access: Option<Access>,
    /// The page's content, which nothing is writing during the call.
    pub frame: Frame,
}

/// The same for a line.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "the fields are those of a `Handover`")]
pub struct LineHandover {
    pub view: ViewId,
    pub epoch: Epoch,
    pub vcpu: VcpuId,
    pub line: LineNumber,
    /// The position of the one word that it is about, if the vCPU's part of the line is split.
    pub word: Option<usize>,
    pub access: Option<Access>,
    pub bytes: LineBytes,
}

/// A chunk that every home has voted for. It is reported before anybody can see what it has done.
#[derive(Clone, Debug)]
pub struct CommittedChunk {
    /// The node's view.
    pub view: ViewId,
    /// The node's epoch.
    pub epoch: Epoch,
    /// The hart where the chunk began.
    pub before: Hart,
    /// And where it ended.
    pub after: Hart,
    /// The pages that it may have used in place.
    pub near: Vec<NearPage>,
    /// The far words that it took for counters: their lines, their positions, and the values that it saw.
    pub counted: Vec<(LineNumber, usize, u32)>,
}

/// A page that a chunk may have used in place.
#[derive(Clone, Debug)]
pub struct NearPage {
    /// The page.
    pub page: PageNumber,
    /// Its content if the chunk were undone.
    pub before: PageBytes,
    /// Its content now.
    pub after: PageBytes,
}

/// The clock, network and disks of a node.
///
/// The engine calls these while it holds locks, so they must not block, and must not call the engine.
pub trait Host: Send + Sync {
    /// The time since some moment. It never goes back.
    fn now(&self) -> Duration;
    /// The time since 1970, which a resumed guest's date is set forward to.
    fn wall_clock(&self) -> Duration {
        Duration::ZERO
    }

    /// Queues a message. A lane delivers each once, in order, for as long as both nodes live.
    fn send(&self, to: NodeId, lane: Lane, message: &[u8]);
    /// As [`Host::send`], for a message that nobody waits for. It may linger a little, to leave with another.
    fn send_unhurried(&self, to: NodeId, lane: Lane, message: &[u8]) {
        self.send(to, lane, message);
    }
    /// As [`Host::send`], for a message that must not wait for others to join it.
    fn send_at_once(&self, to: NodeId, lane: Lane, message: &[u8]) {
        self.send(to, lane, message);
    }
    /// Whether a lane can take traffic that nothing else bounds.
    fn has_lane_room(&self, to: NodeId, lane: Lane) -> bool;
    /// Opens lanes to a node.
    fn connect(&self, member: &Member);
    /// Closes the lanes to a node for good.
    fn disconnect(&self, node: NodeId);
    /// Puts a packet of full size ahead of the next urgent message to a node.
    fn probe_path(&self, _to: NodeId) {}
    /// Whether work that involves a peer stands still, in a lane to it or on this node. Membership's messages to and
    /// from that peer are then dropped, so that a lack of progress looks like silence.
    fn is_stuck(&self, _peer: NodeId) -> bool {
        false
    }
    /// The peer whose keepalives are [overdue](spanvm_membership::Gaps), if one's are.
    fn overdue_peer(&self) -> Option<NodeId> {
        None
    }

    /// The most members that all send each other markers. Every node must give the same answer.
    fn most_meshed(&self) -> usize;
    /// Whether this node may ask for the vCPUs to be gathered. A test of sharing between nodes says no.
    fn may_gather(&self) -> bool {
        true
    }
    /// Whether this node waits for cores far longer than it has them, so that a round trip takes milliseconds.
    fn is_loaded(&self) -> bool {
        false
    }
    /// Which heuristics this node uses. Every node must give the same answer.
    fn switches(&self) -> Switches {
        Switches::default()
    }
    /// How many vCPUs this node can run at once.
    fn cores(&self) -> usize;
    /// This node is about to run so many vCPUs.
    fn expect_vcpus(&self, count: usize);
    /// So many of its vCPUs have been interrupted or fenced from another node, or have done that to others. More of
    /// the same is likely, and [`Engine::work_for_boosted`](crate::Engine::work_for_boosted) would serve it best.
    fn expect_boosts(&self, _vcpus: usize) {}
    /// How to translate guest code, unless this node only interprets.
    fn translation(&self) -> Option<Translation>;

    /// [`Engine::work`](crate::Engine::work) has something new to do.
    fn wake_worker(&self);
    /// Something that a client may be waiting for has changed: output, room for input, the view or the state.
    fn wake_clients(&self);

    /// For whoever checks coherence from outside.
    fn record_handover(&self, handover: Handover);
    /// Whether anybody does. Lines are reported only then, since each report has to read one.
    fn is_audited(&self) -> bool {
        false
    }
    /// The same for a line.
    fn record_line_handover(&self, _handover: LineHandover) {}
    /// This home's chunks have gained the right to write a page, or have lost it. One with no frame is zero.
    fn record_far_page(&self, _: (ViewId, Epoch), _: PageNumber, _: Option<Access>, _: Option<Frame>) {}
    /// A vCPU has skipped a store of zeros to a page, which must be blank, and which nobody may be writing.
    fn record_blank(&self, _: ViewId, _: Epoch, _: PageNumber) {}
    /// Whether anybody replays chunks. They are reported only then, since each report copies pages.
    fn replays_chunks(&self) -> bool {
        false
    }
    /// For whoever does.
    fn record_chunk(&self, _chunk: CommittedChunk) {}

    /// The node's redo log, if it keeps one. Every node must give the same answer.
    ///
    /// With logs, a guest outlives a loss of power on all nodes.
    fn redo_log(&self) -> Option<std::sync::Arc<crate::RedoLog>> {
        None
    }

    /// The node is entering a view, which the disks must serve from now on. If it is a [claimant](View::claimants), it later
    /// calls [`Engine::handle_claim`](crate::Engine::handle_claim).
    fn enter_view(&self, view: &View);
    /// Carries out a disk request, and later calls [`Engine::handle_disk_done`](crate::Engine::handle_disk_done).
    fn submit_to_disks(&self, view: ViewId, request: &DiskRequest);
    /// Another node's disks sent this with [`wire::for_disks`](crate::wire::for_disks). An error says why it cannot be read.
    fn handle_disk_message(&self, from: NodeId, message: &[u8]) -> Result<(), String>;
}
