//! A home, and a peer that sends it what no sound node would.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use spanvm_board::boot::Segment;
use spanvm_board::{Config, DiskRequest};
use spanvm_coherence::Need;
use spanvm_membership::{Member, Shape, View, first_view};
use spanvm_memory::{Compressor, Frame, Pool};
use spanvm_policy::WriteShare;
use spanvm_profile::Count;
use spanvm_sync::Mutex;
use spanvm_units::{
    Access, Epoch, GuestTime, Lane, NodeId, PAGE_BYTES, PageNumber, RAM_BASE, Tolerance, VcpuId, ViewId,
    Words,
};

use super::line_batch::{Batch, Record, records};
use crate::wire::{Claim, Coherence, Content, Envelope, Message, Refused, Request, Stamp};
use crate::{BootSpec, Engine, Handover, Host, Switches, Translation, Worked, Worker};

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

/// A host that only keeps what is sent, and counts the pages that change hands. Once it has a pool, each page that is
/// sent takes a frame there, as in a lane that is backed up.
#[derive(Default)]
struct Sent(Mutex<Vec<Vec<u8>>>, AtomicUsize, OnceLock<Arc<Pool>>);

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
        Self::shaped(SHAPE, BUDGET_PAGES, program)
    }

    fn shaped(shape: Shape, budget_pages: u32, program: &[u32]) -> Self {
        let address = |id| SocketAddr::from(([127, 0, 0, 1], id as u16));
        let member = |id| Member {
            id: NodeId(id),
            address: address(id),
            pid: id,
            budget_pages,
            spill_pages: u32::MAX,
            file_system: 0,
        };
        let view = Arc::new(first_view(shape, (1..=3).map(member).collect()).unwrap());
        let ram = Segment { address: RAM_BASE, bytes: vec![1; shape.ram_pages as usize * PAGE_BYTES] };
        let code = Segment {
            address: RAM_BASE,
            bytes: program.iter().flat_map(|word| word.to_le_bytes()).collect(),
        };
        let board =
            Config { vcpus: shape.vcpus.into(), ram_bytes: ram.bytes.len() as u64, ..Config::default() };
        let spec = BootSpec { view: view.clone(), board, entry: RAM_BASE, device_tree: 0 };
        let (sent, pool) = (Arc::<Sent>::default(), Pool::new(budget_pages as usize, None).unwrap());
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

    /// Grants what the node asks of other homes, with content that does not compress, until it asks for no more.
    fn run_with_grants(&self) {
        let (frame, mut compressor, mut worker) = (Frame::leak(), Compressor::default(), Worker::default());
        (0..PAGE_BYTES).for_each(|offset| frame.store::<1>(offset, 1));
        let stamp = Stamp { view: self.view.id, epoch: RUNNING, time: GuestTime(0) };
        let mut held = BTreeSet::new();
        while !matches!(self.engine.work(&mut worker), Worked::No) {
            let sent = std::mem::take(&mut *self.sent.0.lock());
            for bytes in sent {
                if let Ok(Envelope::Guest(_, Message::Coherence(page, Coherence::Request(request)))) =
                    Envelope::decode(&bytes)
                {
                    let content = if held.insert(page) {
                        Content::of(Some(frame), &mut compressor)
                    } else {
                        Content::Unchanged
                    };
                    let grant = Coherence::Grant(request.access, content);
                    let answer =
                        postcard::to_stdvec(&Envelope::Guest(stamp, Message::Coherence(page, grant)));
                    self.engine.handle_message(self.view.home_of(page), &answer.unwrap()).unwrap();
                }
            }
        }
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
    let home = Home::boot();
    home.hear_of_line(RUNNING, Record::Request(Need::Write, Words::ALL)).unwrap();
    for record in [Record::WriteBack(Words::ALL, &[2; _]), Record::Release(Words::NONE, Some(&[2; _]))] {
        assert!(home.hear_of_line(COMMITTED, record).is_err());
    }
    home.hear_of_line(RUNNING, Record::Release(Words::NONE, Some(&[2; _]))).unwrap();
}

#[test]
fn a_page_that_was_written_in_a_committed_epoch_is_refused() {
    let home = Home::boot();
    let page = home.pages().next().unwrap();
    let hear = |epoch, message| home.hear(epoch, Message::Coherence(page, message));
    hear(RUNNING, Coherence::Request(Request { access: Access::Write, claim: Claim::Ordinary })).unwrap();
    assert!(hear(COMMITTED, Coherence::Release(None, Content::Zero)).is_err());
    assert!(hear(RUNNING, Coherence::WriteBack { content: Content::Zero, is_dormant: false }).is_err());
    hear(RUNNING, Coherence::Release(None, Content::Zero)).unwrap();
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

#[test]
fn a_full_cache_gives_way_to_the_write_backs_of_a_cut() {
    // auipc a2, 0xa00; auipc a3, 0xfff; addi a3, a3, -4; lui a1, 1; mv a0, a2
    let bounds = [0x00a0_0617, 0x00ff_f697, 0xffc6_8693, 0x0000_15b7, 0x0006_0513];
    // 1: add a0, a0, a1; ld a4, 0(a0); bne a0, a3, 1b
    let read = [0x00b5_0533, 0x0005_3703, 0xfed5_1ce3];
    // 1: sd a1, 0(a0); three times sub a0, a0, a1; bltu a2, a0, 1b; wfi
    let write = [0x00b5_3023, 0x40b5_0533, 0x40b5_0533, 0x40b5_0533, 0xfea6_68e3, 0x1050_0073];
    // Small slabs make few shards, so each writes back more than one trim frees.
    let shape = Shape { slab_pages: 8, ..SHAPE };
    let home = Home::shaped(shape, SHAPE.ram_pages, &[&bounds[..], &read, &write].concat());
    home.run_with_grants();
    let pool = home.sent.2.get_or_init(|| home.engine.pool());
    while !pool.is_short() {
        pool.allocate();
    }
    let free_pages = pool.free_pages();
    // Any message from the next epoch makes the node cut.
    home.hear(RUNNING.next(), Message::CreditWanted).unwrap();
    let mut worker = Worker::default();
    while !matches!(home.engine.work(&mut worker), Worked::No) {}
    let written = home.engine.readings().counts.get(Count::WriteBacks) as usize;
    assert_eq!(pool.usage().peak_spilled_pages, 0);
    assert!(written > free_pages, "{written} write-backs fit in {free_pages} frames");
}

impl Host for Sent {
    fn send(&self, _: NodeId, _: Lane, message: &[u8]) {
        if let Some(pool) = self.2.get() {
            for _ in 0..message.len() / PAGE_BYTES {
                pool.allocate();
            }
        }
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
    fn handle_disk_message(&self, _: NodeId, _: &[u8]) {}
}
