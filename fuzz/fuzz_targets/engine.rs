//! Three engines run a guest, and one message between them is damaged. Its receiver takes it or refuses it.
//!
//! A peer that lies can lead others into breaking their invariants later. That is not a parser's affair, so the
//! run ends with the receiver's own next steps, and the receiver may stop on [`DELIBERATE_STOP`].

#![no_main]

mod damage;
mod small_guest;

use std::collections::VecDeque;
use std::panic::{self, AssertUnwindSafe};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use damage::{Edit, damaged};
use spanvm_board::DiskRequest;
use spanvm_board::boot::Segment;
use spanvm_engine::{BootSpec, Engine, Handover, Host, Translation, Worker};
use spanvm_membership::{Member, View};
use spanvm_memory::Pool;
use spanvm_units::{Lane, NodeId, RAM_BASE, ViewId};

/// `auipc t0, 0; lui t1, 4`, five times `add t0, t0, t1; sd t0, 0(t0)`, and then `wfi` for ever.
const PROLOGUE: [u32; 2] = [0x0000_0297, 0x0000_4337];
const STORE: [u32; 2] = [0x0062_82b3, 0x0052_b023];
const IDLE: [u32; 2] = [0x1050_0073, 0xffdf_f06f];
/// A reply out of turn means that a letter was lost or repeated, and so it is safer to stop than to refuse it.
const DELIBERATE_STOP: &str = "a reply that it did not ask for";
const TURN: Duration = Duration::from_millis(50);

#[derive(Default)]
struct Network {
    now: Duration,
    /// From, to, and the bytes.
    messages: VecDeque<(NodeId, NodeId, Vec<u8>)>,
}

struct Node(NodeId, Arc<Mutex<Network>>);

libfuzzer_sys::fuzz_target!(init: allow_deliberate_stop(), |input: (u8, Vec<Edit>)| {
    let (mut sound_messages, edits) = input;
    let network = Arc::<Mutex<Network>>::default();
    let mut engines = [1, 2, 3].map(|id| (boot(NodeId(id), &network), Worker::default()));
    loop {
        let next = network.lock().unwrap().messages.pop_front();
        let Some((from, to, bytes)) = next else {
            network.lock().unwrap().now += TURN;
            engines.iter_mut().for_each(take_turn);
            continue;
        };
        let receiver = &mut engines[to.0 as usize - 1];
        let Some(left) = sound_messages.checked_sub(1) else {
            return drop(panic::catch_unwind(AssertUnwindSafe(|| {
                let _ = receiver.0.handle_message(from, &damaged(&bytes, &edits));
                take_turn(receiver);
            })));
        };
        sound_messages = left;
        receiver.0.handle_message(from, &bytes).expect("it is sound");
        take_turn(receiver);
    }
});

/// Any other panic goes to the fuzzer's own hook, which ends the process.
fn allow_deliberate_stop() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        if !panic.payload_as_str().is_some_and(|text| text.contains(DELIBERATE_STOP)) {
            report(panic);
        }
    }));
}

fn boot(id: NodeId, network: &Arc<Mutex<Network>>) -> Engine {
    let (view, board) = (Arc::new(small_guest::view()), small_guest::board());
    let code = [&PROLOGUE[..], &STORE.repeat(5), &IDLE].concat();
    let segment = Segment { address: RAM_BASE, bytes: code.into_iter().flat_map(u32::to_le_bytes).collect() };
    let spec = BootSpec { view, board, entry: RAM_BASE, device_tree: 0 };
    Engine::boot(id, Arc::new(Node(id, network.clone())), Pool::new(256, None).unwrap(), &spec, &[segment])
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

    fn has_credit(&self, _: NodeId, _: Lane) -> bool {
        true
    }

    fn cores(&self) -> usize {
        1
    }

    fn translation(&self) -> Option<Translation> {
        None
    }

    fn are_disks_whole(&self, _: ViewId) -> bool {
        true
    }

    fn connect(&self, _: &Member) {}
    fn disconnect(&self, _: NodeId) {}
    fn expect_vcpus(&self, _: usize) {}
    fn wake_worker(&self) {}
    fn wake_clients(&self) {}
    fn record_handover(&self, _: Handover) {}
    fn enter_view(&self, _: &View) {}
    fn submit_to_disks(&self, _: ViewId, _: &DiskRequest) {}
    fn handle_disk_message(&self, _: NodeId, _: &[u8]) {}
}
