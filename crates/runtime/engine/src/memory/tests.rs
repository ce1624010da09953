//! A home, and a peer that sends it what no sound node would.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use spanvm_board::boot::Segment;
use spanvm_board::{Config, DiskRequest};
use spanvm_coherence::Need;
use spanvm_membership::{Member, Shape, View, first_view};
use spanvm_memory::Pool;
use spanvm_policy::WriteShare;
use spanvm_sync::Mutex;
use spanvm_units::{
    Access, Epoch, GuestTime, Lane, NodeId, PAGE_BYTES, PageNumber, RAM_BASE, Tolerance, VcpuId, ViewId,
    Words,
};

use super::line_batch::{Batch, Record, records};
use crate::wire::{Claim, Coherence, Content, Envelope, Message, Refused, Request, Stamp};
use crate::{BootSpec, Engine, Handover, Host, Switches, Translation, Worker};

const HOME: NodeId = NodeId(1);
const PEER: NodeId = NodeId(2);
const RUNNING: Epoch = Epoch(1);
const COMMITTED: Epoch = Epoch(0);
const BUDGET_PAGES: u32 = 16_384;
const SHAPE: Shape = Shape {
    vcpus: 3,
    ram_pages: 4096,
    slab_pages: 64,
    protect: true,
    interpret: true,
    disk_pages: 0,
    allows_hub: false,
    tolerance: Tolerance::ONE_LOSS,
};

/// A host that only keeps what is sent, and counts the pages that change hands.
#[derive(Default)]
struct Sent(Mutex<Vec<Vec<u8>>>, AtomicUsize);

struct Home {
    engine: Engine,
    view: Arc<View>,
    sent: Arc<Sent>,
}

impl Home {
    /// None of its bytes is zero.
    fn boot() -> Self {
        Self::running(&[])
    }

    /// The same, but for a program at the start of RAM.
    fn running(program: &[u32]) -> Self {
        let address = |id| SocketAddr::from(([127, 0, 0, 1], id as u16));
        let member = |id| Member {
            id: NodeId(id),
            address: address(id),
            pid: id,
            budget_pages: BUDGET_PAGES,
            spill_pages: u32::MAX,
            file_system: 0,
        };
        let view = Arc::new(first_view(SHAPE, (1..=3).map(member).collect()).unwrap());
        let ram = Segment { address: RAM_BASE, bytes: vec![1; SHAPE.ram_pages as usize * PAGE_BYTES] };
        let code = Segment {
            address: RAM_BASE,
            bytes: program.iter().flat_map(|word| word.to_le_bytes()).collect(),
        };
        let board =
            Config { vcpus: SHAPE.vcpus.into(), ram_bytes: ram.bytes.len() as u64, ..Config::default() };
        let spec = BootSpec { view: view.clone(), board, entry: RAM_BASE, device_tree: 0 };
        let (sent, pool) = (Arc::<Sent>::default(), Pool::new(BUDGET_PAGES as usize, None).unwrap());
        Self { engine: Engine::boot(HOME, sent.clone(), pool, &spec, &[ram, code]), view, sent }
    }

    fn pages(&self) -> impl Iterator<Item = PageNumber> {
        (0..SHAPE.ram_pages).map(PageNumber).filter(|&page| self.view.home_of(page) == HOME)
    }

    fn hear(&self, epoch: Epoch, message: Message) -> Result<(), Refused> {
        let stamp = Stamp { view: self.view.id, epoch, time: GuestTime(0) };
        self.engine.handle_message(PEER, &postcard::to_stdvec(&Envelope::Guest(stamp, message)).unwrap())
    }

    fn hear_of_line(&self, epoch: Epoch, record: Record) -> Result<(), Refused> {
        let mut batch = Batch::default();
        batch.push(self.pages().next().unwrap().line_at(0), record);
        self.hear(epoch, Message::LinesForHome(VcpuId(1), batch.bytes()))
    }
}

#[test]
fn any_number_of_requests_for_lines_is_answered_in_batches_that_fit_a_frame() {
    let (home, mut batch) = (Home::boot(), Batch::default());
    let lines = Vec::from_iter(home.pages().flat_map(PageNumber::lines));
    lines.iter().for_each(|&line| batch.push(line, Record::Request(Need::Read, Words::ALL)));
    home.hear(RUNNING, Message::LinesForHome(VcpuId(1), batch.bytes())).unwrap();
    let mut granted = Vec::new();
    for bytes in home.sent.0.lock().iter() {
        assert!(bytes.len() < 1 << 20, "a message has {} bytes", bytes.len());
        if let Envelope::Guest(_, Message::LinesForHolder(_, batch)) = Envelope::decode(bytes).unwrap() {
            granted.extend(records(batch).map(|record| record.unwrap().0));
        }
    }
    assert!(granted == lines);
}

#[test]
fn a_line_that_was_written_in_a_committed_epoch_is_refused() {
    let home = || {
        let home = Home::boot();
        home.hear_of_line(RUNNING, Record::Request(Need::Write, Words::ALL)).unwrap();
        home
    };
    for record in [Record::WriteBack(Words::ALL, &[2; _]), Record::Release(Words::NONE, Some(&[2; _]))] {
        assert!(home().hear_of_line(COMMITTED, record).is_err());
    }
    home().hear_of_line(RUNNING, Record::Release(Words::NONE, Some(&[2; _]))).unwrap();
}

#[test]
fn a_page_that_was_written_in_a_committed_epoch_is_refused() {
    let hear = |epoch, message| {
        let (home, request) = (Home::boot(), Request { access: Access::Write, claim: Claim::Ordinary });
        let page = home.pages().next().unwrap();
        home.hear(RUNNING, Message::Coherence(page, Coherence::Request(request))).unwrap();
        home.hear(epoch, Message::Coherence(page, message))
    };
    assert!(hear(COMMITTED, Coherence::Release(None, Content::Zero)).is_err());
    assert!(hear(RUNNING, Coherence::WriteBack { content: Content::Zero, is_dormant: false }).is_err());
    hear(RUNNING, Coherence::Release(None, Content::Zero)).unwrap();
}

#[test]
fn an_unreadable_message_ends_the_view_unless_it_is_a_strangers() {
    let serves_after_one_from = |sender| {
        let home = Home::boot();
        assert!(matches!(home.engine.handle_message(sender, &[0xff; 9]), Err(Refused::Malformed(_))));
        home.sent.0.lock().clear();
        let _ = home.hear_of_line(RUNNING, Record::Request(Need::Read, Words::ALL));
        let sent = home.sent.0.lock();
        sent.iter()
            .any(|it| matches!(Envelope::decode(it), Ok(Envelope::Guest(_, Message::LinesForHolder(..)))))
    };
    assert!(!serves_after_one_from(PEER));
    assert!(serves_after_one_from(NodeId(9)));
}

#[test]
fn a_full_epoch_grants_every_writers_share_and_no_more() {
    let home = Home::boot();
    let hear = |page, message| home.hear(RUNNING, Message::Coherence(page, message)).unwrap();
    let request = |page, claim| hear(page, Coherence::Request(Request { access: Access::Write, claim }));
    let take_grants = || {
        let is_grant = |bytes: &Vec<u8>| {
            matches!(
                Envelope::decode(bytes),
                Ok(Envelope::Guest(_, Message::Coherence(_, Coherence::Grant(..))))
            )
        };
        home.sent.0.lock().drain(..).filter(is_grant).count()
    };
    let pages = Vec::from_iter(home.pages());
    let (guessed, missed) = pages.split_at(600);
    guessed.iter().for_each(|&page| request(page, Claim::Ordinary));
    let refused = &guessed[take_grants()..];
    // A vCPU misses a page whose prefetch waits for room.
    hear(refused[0], Coherence::Raise(Claim::Share));
    hear(refused[0], Coherence::Raise(Claim::Boosted));
    assert_eq!(take_grants(), 1);
    missed.iter().for_each(|&page| request(page, Claim::Share));
    assert_eq!(1 + take_grants(), WriteShare::pages_of_all(SHAPE.vcpus.into()));
}

#[test]
fn a_slice_takes_many_of_its_own_nodes_pages_but_not_all() {
    let (load, store) = (0x0005_3603, 0x00b5_3023);
    for access in [load, store] {
        // auipc a0, 0; lui a1, 1; 1: add a0, a0, a1; the access, at a0; j 1b
        let home = Home::running(&[0x0000_0517, 0x0000_15b7, 0x00b5_0533, access, 0xff9f_f06f]);
        let mut worker = Worker::default();
        let pages_by_slice = (0..4).map(|_| {
            home.engine.work(&mut worker);
            home.sent.1.swap(0, Relaxed)
        });
        let most = pages_by_slice.max().unwrap();
        assert!((32..200).contains(&most), "a slice took {most} pages");
    }
}

impl Host for Sent {
    fn send(&self, _: NodeId, _: Lane, message: &[u8]) {
        self.0.lock().push(message.into());
    }

    fn now(&self) -> Duration {
        Duration::ZERO
    }

    fn has_lane_room(&self, _: NodeId, _: Lane) -> bool {
        true
    }

    fn most_meshed(&self) -> usize {
        usize::MAX
    }

    fn switches(&self) -> Switches {
        Switches::default()
    }

    fn cores(&self) -> usize {
        1
    }

    fn translation(&self) -> Option<Translation> {
        None
    }

    fn enter_view(&self, _: &View) {}
    fn connect(&self, _: &Member) {}
    fn disconnect(&self, _: NodeId) {}
    fn expect_vcpus(&self, _: usize) {}
    fn wake_worker(&self) {}
    fn wake_clients(&self) {}
    fn record_handover(&self, _: Handover) {
        self.1.fetch_add(1, Relaxed);
    }
    fn submit_to_disks(&self, _: ViewId, _: &DiskRequest) {}
    fn handle_disk_message(&self, _: NodeId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }
}
