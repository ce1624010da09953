//! A simulated node: the production engine, on a host that only takes notes.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use spanvm_board::DiskRequest;
use spanvm_engine::{
    CommittedChunk, Engine, Handover, Host, LineHandover, RedoLog, Switches, Translation, Worker,
};
use spanvm_membership::{Member, View};
use spanvm_memory::{PageBytes, Pool};
use spanvm_units::{DiskNews, Epoch, Lane, NodeId, PageNumber, ViewId};

use crate::faults::LOOK_AGAIN;
use crate::promised::Disk;
use crate::{Frames, Setup};

pub(crate) struct Node {
    pub member: Member,
    pub engine: Engine,
    pub host: Arc<SimulatedHost>,
    pub workers: [Worker; 2],
    pub clock: Skew,
    pub paused: bool,
    pub disk: Disk,
    /// When it may next tell the log of that disk, once that has ever been bad.
    disk_news_at: Duration,
    /// When its next turn is, if one is planned.
    pub turn_at: Option<Duration>,
    /// The last view whose room it has looked for.
    claimed: ViewId,
}

/// A host clock that has its own zero and its own speed.
#[derive(Clone, Copy)]
pub(crate) struct Skew {
    pub ahead: Duration,
    pub rate: f64,
}

#[derive(Default)]
pub(crate) struct SimulatedHost {
    /// Every other node does, so that vCPUs move between the translator and the interpreter.
    translates: bool,
    cores: usize,
    most_meshed: usize,
    switches: Switches,
    log: Option<Arc<RedoLog>>,
    pub now: Mutex<Duration>,
    pub effects: Mutex<Vec<Effect>>,
}

/// Something that an engine did to its host.
pub(crate) enum Effect {
    Send(NodeId, Lane, Vec<u8>),
    /// With the hash of the page at that moment.
    Handover(Handover, Box<PageBytes>),
    LineHandover(LineHandover),
    Blank(ViewId, Epoch, PageNumber),
    Chunk(Box<CommittedChunk>),
    Enter(View),
    Vcpus(usize),
    Disk(ViewId, DiskRequest),
    WakeClients,
}

impl Node {
    pub fn host(
        member: Member,
        setup: Setup,
        mut switches: Switches,
        most_meshed: usize,
        log: Option<Arc<RedoLog>>,
    ) -> Arc<SimulatedHost> {
        switches.erratic_seed = switches.erratic_seed.map(|seed| seed ^ u64::from(member.id.0) << 32);
        Arc::new(SimulatedHost {
            translates: member.id.0 % 2 == 1,
            cores: setup.cores.of(member.id),
            most_meshed,
            switches,
            log,
            ..SimulatedHost::default()
        })
    }

    pub fn on(
        host: Arc<SimulatedHost>,
        member: Member,
        clock: Skew,
        setup: Setup,
        now: Duration,
        start: impl FnOnce(Arc<dyn Host>, Pool) -> Engine,
    ) -> Self {
        *host.now.lock() = clock.host_time(now);
        let engine = start(
            host.clone(),
            Pool::new(setup.frames.of(member.id), None).expect("the host has a few megabytes"),
        );
        Self {
            member,
            engine,
            host,
            workers: Default::default(),
            clock,
            paused: false,
            disk: Disk::Sound,
            disk_news_at: Duration::MAX,
            turn_at: None,
            claimed: ViewId(0),
        }
    }

    pub fn claim_room(&mut self, frames: Frames) {
        let Some(view) = self.engine.view().filter(|view| view.id > self.claimed) else { return };
        self.claimed = view.id;
        let id = self.member.id;
        self.engine.pool().logs().set_stuck(self.takes_no_writes() || frames.loses_logs(view.id, id));
        let answer = match self.disk {
            Disk::Sound => frames.claim(view.id, id),
            Disk::Full | Disk::Failed => Some(false),
            Disk::Hung => None,
        };
        if let Some(is_met) = answer.filter(|_| view.claimants().contains(&id)) {
            self.engine.handle_claim(view.id, is_met);
        }
    }

    pub fn set_disk(&mut self, disk: Disk, frames: Frames) {
        (self.disk, self.disk_news_at, self.claimed) = (disk, Duration::ZERO, ViewId(0));
        match disk {
            Disk::Sound => self.engine.set_spill_room(frames.spill_pages(self.member.id)),
            Disk::Full | Disk::Failed => self.engine.set_spill_room(0),
            Disk::Hung => {}
        }
    }

    /// Tells the log whether its disk is bad, until the log agrees.
    pub fn report_disk(&mut self, now: Duration) {
        if now < self.disk_news_at {
            return;
        }
        self.disk_news_at = now + 5 * LOOK_AGAIN;
        let (ruling, id, is_bad) = (self.engine.ruling(), self.member.id, self.disk != Disk::Sound);
        if ruling.bad_disks.contains(&id) != is_bad {
            self.engine.report_disk(
                ruling.view,
                id,
                if is_bad { DiskNews::Failed } else { DiskNews::Mended },
            );
        }
    }

    fn takes_no_writes(&self) -> bool {
        matches!(self.disk, Disk::Failed | Disk::Hung)
    }

    /// The replicas have a simulator of their own, so a new one is sealed at once.
    pub fn seal_replicas(&self) {
        let is_filling = |view: &Arc<View>| view.replicas.iter().any(|replica| !replica.seeded);
        if self.engine.view().filter(is_filling).is_some_and(|view| view.devices == self.member.id) {
            let ruling = self.engine.ruling();
            for replica in ruling.replicas.iter().filter(|replica| !replica.seeded) {
                self.engine.report_disk(ruling.view, replica.node, DiskNews::Sealed);
            }
        }
    }
}

impl Skew {
    pub fn host_time(self, world_time: Duration) -> Duration {
        self.ahead + world_time.mul_f64(self.rate)
    }

    pub fn world_time(self, host_time: Duration) -> Duration {
        host_time.saturating_sub(self.ahead).div_f64(self.rate)
    }
}

impl Host for SimulatedHost {
    fn now(&self) -> Duration {
        *self.now.lock()
    }

    fn send(&self, to: NodeId, lane: Lane, message: &[u8]) {
        self.effects.lock().push(Effect::Send(to, lane, message.to_vec()));
    }

    fn has_lane_room(&self, _: NodeId, _: Lane) -> bool {
        // Now and then there is none, so that sending has to be tried again.
        !self.now().subsec_nanos().is_multiple_of(13)
    }

    fn connect(&self, _: &Member) {}

    fn disconnect(&self, _: NodeId) {}

    fn most_meshed(&self) -> usize {
        self.most_meshed
    }

    fn switches(&self) -> Switches {
        self.switches
    }

    fn cores(&self) -> usize {
        self.cores
    }

    fn expect_vcpus(&self, count: usize) {
        self.effects.lock().push(Effect::Vcpus(count));
    }

    fn translation(&self) -> Option<Translation> {
        // Small and eager, so that it is used at once and fills up.
        self.translates.then_some(Translation { arena_bytes: 512 << 10, hot_after: 2 })
    }

    fn wake_worker(&self) {}

    fn wake_clients(&self) {
        self.effects.lock().push(Effect::WakeClients);
    }

    fn record_handover(&self, handover: Handover) {
        self.effects.lock().push(Effect::Handover(handover, handover.frame.to_bytes().into()));
    }

    fn is_audited(&self) -> bool {
        true
    }

    fn record_line_handover(&self, handover: LineHandover) {
        self.effects.lock().push(Effect::LineHandover(handover));
    }

    fn record_blank(&self, view: ViewId, epoch: Epoch, page: PageNumber) {
        self.effects.lock().push(Effect::Blank(view, epoch, page));
    }

    fn replays_chunks(&self) -> bool {
        true
    }

    fn record_chunk(&self, chunk: CommittedChunk) {
        self.effects.lock().push(Effect::Chunk(chunk.into()));
    }

    fn redo_log(&self) -> Option<Arc<RedoLog>> {
        self.log.clone()
    }

    fn enter_view(&self, view: &View) {
        self.effects.lock().push(Effect::Enter(view.clone()));
    }

    fn submit_to_disks(&self, view: ViewId, request: &DiskRequest) {
        self.effects.lock().push(Effect::Disk(view, request.clone()));
    }

    fn handle_disk_message(&self, _: NodeId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }
}
