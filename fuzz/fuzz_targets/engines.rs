//! A few engines run a guest, and one message between them is damaged. Its receiver takes it or refuses it.
//!
//! A peer that lies can lead others into breaking their invariants later. That is not a parser's affair, so the
//! run ends with the receiver's own next steps, and the receiver may stop on [`DELIBERATE_STOP`].

use std::collections::{BTreeMap, VecDeque};
use std::panic::{self, AssertUnwindSafe};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use libfuzzer_sys::arbitrary::{self, Arbitrary};
use spanvm_board::DiskRequest;
use spanvm_board::boot::Segment;
use spanvm_engine::{BootSpec, Engine, Handover, Host, Lending, LineUse, Switches, Translation, Worker};
use spanvm_membership::{Member, View};
use spanvm_memory::Pool;
use spanvm_units::{Lane, Medium, NodeId, RAM_BASE, Tolerance, ViewId};

use crate::damage::{Edit, damaged};
use crate::small_guest;

/// `auipc t0, 0; lui t1, 4`, five times `add t0, t0, t1; sd t0, 0(t0)`, and then `wfi` for ever.
const PROLOGUE: [u32; 2] = [0x0000_0297, 0x0000_4337];
const STORE: [u32; 2] = [0x0062_82b3, 0x0052_b023];
const IDLE: [u32; 2] = [0x1050_0073, 0xffdf_f06f];
/// A reply out of turn means that a vCPU message was lost or repeated, and so it is safer to stop than to refuse it.
const DELIBERATE_STOP: &str = "a reply that it did not ask for";
const TURN: Duration = Duration::from_millis(50);

#[derive(Default)]
struct Network {
    now: Duration,
    /// The newest that any node has entered.
    view: ViewId,
    /// From, to, and the bytes.
    messages: VecDeque<(NodeId, NodeId, Vec<u8>)>,
}

/// Which parts of the protocol are in use. Leases always are.
#[derive(Arbitrary, Clone, Copy, Debug)]
pub struct Settings {
    lines: u8,
    lends: bool,
    has_two_parities: bool,
}

impl Settings {
    pub fn nodes(self) -> u32 {
        if self.has_two_parities { 5 } else { 3 }
    }
}

struct Node(NodeId, Arc<Mutex<Network>>, Settings);

pub struct Cluster {
    network: Arc<Mutex<Network>>,
    engines: BTreeMap<NodeId, (Engine, Worker)>,
}

impl Cluster {
    pub fn boot(vcpus: u16, settings: Settings) -> Self {
        let network = Arc::<Mutex<Network>>::default();
        let ids = (1..=settings.nodes()).map(NodeId);
        let engines = ids.map(|id| (id, (boot(id, vcpus, settings, &network), Worker::default()))).collect();
        Self { network, engines }
    }

    /// Passes on so many messages unharmed.
    pub fn pass(&mut self, count: usize) {
        for _ in 0..count {
            let (from, to, bytes) = self.next_message();
            let receiver = self.engines.get_mut(&to).unwrap();
            receiver.0.handle_message(from, &bytes).expect("it is sound");
            take_turn(receiver);
        }
    }

    /// Stops a node, and goes on until one of the others enters the next view.
    pub fn lose(&mut self, node: NodeId) {
        self.engines.remove(&node);
        let view = self.network.lock().unwrap().view;
        while self.network.lock().unwrap().view == view {
            self.pass(1);
        }
    }

    /// A message from a view that its receiver has not entered waits there. So the receiver is given up to `more`
    /// of those that were on their way to it already.
    pub fn damage_next(mut self, edits: &[Edit], more: usize) {
        let (from, to, bytes) = self.next_message();
        let queued = std::mem::take(&mut self.network.lock().unwrap().messages);
        let others = queued.into_iter().filter(|message| message.1 == to).take(more);
        let receiver = self.engines.get_mut(&to).unwrap();
        drop(panic::catch_unwind(AssertUnwindSafe(|| {
            for (from, _, bytes) in [(from, to, damaged(&bytes, edits))].into_iter().chain(others) {
                let _ = receiver.0.handle_message(from, &bytes);
                take_turn(receiver);
            }
        })));
    }

    fn next_message(&mut self) -> (NodeId, NodeId, Vec<u8>) {
        loop {
            let next = self.network.lock().unwrap().messages.pop_front();
            match next {
                Some(message) if self.engines.contains_key(&message.1) => return message,
                Some(_) => {}
                None => {
                    self.network.lock().unwrap().now += TURN;
                    self.engines.values_mut().for_each(take_turn);
                }
            }
        }
    }
}

/// Any other panic goes to the fuzzer's own hook, which ends the process.
pub fn allow_deliberate_stop() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        if !panic.payload_as_str().is_some_and(|text| text.contains(DELIBERATE_STOP)) {
            report(panic);
        }
    }));
}

fn boot(id: NodeId, vcpus: u16, settings: Settings, network: &Arc<Mutex<Network>>) -> Engine {
    let tolerance =
        if settings.has_two_parities { Tolerance::two_losses(Medium::Ram) } else { Tolerance::ONE_LOSS };
    let (view, board) =
        (Arc::new(small_guest::view_on(vcpus, settings.nodes(), tolerance)), small_guest::board(vcpus));
    let code = [&PROLOGUE[..], &STORE.repeat(5), &IDLE].concat();
    let segment = Segment { address: RAM_BASE, bytes: code.into_iter().flat_map(u32::to_le_bytes).collect() };
    let spec = BootSpec { view, board, entry: RAM_BASE, device_tree: 0 };
    let node = Arc::new(Node(id, network.clone(), settings));
    Engine::boot(id, node, Pool::new(256, None).unwrap(), &spec, &[segment])
}

fn take_turn((engine, worker): &mut (Engine, Worker)) {
    engine.work(worker);
    engine.handle_time();
}

impl Host for Node {
    fn now(&self) -> Duration {
        self.1.lock().unwrap().now
    }

    fn send(&self, to: NodeId, _: Lane, message: &[u8]) {
        self.1.lock().unwrap().messages.push_back((self.0, to, message.to_vec()));
    }

    fn has_lane_room(&self, _: NodeId, _: Lane) -> bool {
        true
    }

    fn most_meshed(&self) -> usize {
        usize::MAX
    }

    fn switches(&self) -> Switches {
        let mut switches = Switches::default();
        switches.lines =
            [LineUse::Never, LineUse::Eager, LineUse::EagerChunks][usize::from(self.2.lines % 3)];
        switches.lending = if self.2.lends { Lending::Random } else { Lending::Never };
        switches
    }

    fn cores(&self) -> usize {
        1
    }

    fn translation(&self) -> Option<Translation> {
        None
    }

    fn enter_view(&self, view: &View) {
        let newest = &mut self.1.lock().unwrap().view;
        *newest = view.id.max(*newest);
    }

    fn connect(&self, _: &Member) {}
    fn disconnect(&self, _: NodeId) {}
    fn expect_vcpus(&self, _: usize) {}
    fn wake_worker(&self) {}
    fn wake_clients(&self) {}
    fn record_handover(&self, _: Handover) {}
    fn submit_to_disks(&self, _: ViewId, _: &DiskRequest) {}
    fn handle_disk_message(&self, _: NodeId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }
}
