//! Replication on a thread of its own, so that no worker ever waits for a file.
//!
//! One queue feeds the thread, so it sees views, requests and messages in the order they were given. The board
//! bounds the requests and the primary bounds the messages, which bounds the queue.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use spanvm_board::{DiskError, DiskRequest};
use spanvm_protection::redo::Point;
use spanvm_units::{DiskNews, NodeId, Replica, Ruling, View, ViewId};

use crate::pulse::Pulse;
use crate::{
    Catalog, CopySize, Error, Extents, FlushNumber, Folder, Health, Import, Message, Outside, RemovedCopy,
    Replication, ViewRecord,
};

/// How often what has failed is tried again.
const TICK: Duration = Duration::from_millis(500);
/// How long the thread must have had nothing to do before it scrubs another chunk.
const IDLE: Duration = Duration::from_millis(100);
/// How long the host may take over one step of work before its disk counts as stalled.
const STALLED: Duration = Duration::from_secs(10);
/// How long it may take while the guest waits, before its disk counts as lagging.
const LAGGING: Duration = Duration::from_secs(2);
/// How long the host may take over a test before its disk is in doubt.
const TEST_PATIENCE: Duration = Duration::from_millis(500);
/// How long a node that has the devices after a loss may get nowhere with that view. Its replicas have as long for an answer.
const FAILOVER_PATIENCE: Duration = Duration::from_millis(1500);

/// A node's handle on the guest's disks. Every node has one, whether or not it is a replica.
///
/// The thread ends, after the work it has been given, when this is dropped.
pub struct Disks {
    me: NodeId,
    /// The last word on the replicas, which a thread that is stuck has not seen.
    ruling: Mutex<Ruling>,
    /// The last view, and when it came if it has lost a member and has the devices here.
    view: Mutex<(ViewRecord, Option<Instant>)>,
    events: Sender<Event>,
    status: Arc<Mutex<Status>>,
    test: Arc<Mutex<Test>>,
    pulse: Pulse,
    lacks_files: Arc<AtomicBool>,
    awaited: Awaited,
    mark: Arc<Mutex<Point>>,
}

/// Each event that the guest may wait for has a clone of this, until the thread is done with it.
type Awaited = Arc<()>;

enum Event {
    View(ViewRecord),
    Ruling(Ruling),
    Requests(ViewId, Vec<DiskRequest>, Awaited),
    Message(NodeId, Message, Option<Awaited>),
    ReadOut(String, Sender<Result<Extents, Error>>),
    TieToShare(ViewId, Sender<Result<(), Error>>),
    FindRemovedCopy(Sender<Result<Option<RemovedCopy>, Error>>),
    Test,
    Tick,
    Idle,
}

/// The last test of the disk.
#[derive(Clone, Copy)]
enum Test {
    Begun(Instant),
    Passed,
    Failed,
}

/// What the thread shows of itself. The lock is never held across a file operation or a callback.
#[derive(Default)]
struct Status {
    news: (ViewId, Vec<(NodeId, DiskNews)>),
    health: Health,
    confirmed: FlushNumber,
    copy_size: CopySize,
}

impl Disks {
    /// Starts the thread, which calls `send` and `done` with no lock held.
    ///
    /// `send` must deliver to the peer's [`handle_message`](Self::handle_message), in order and reliably. `done`
    /// reports a request with the view that it was submitted in. Writes and flushes are reported in the order of
    /// their ids, and must reach the board in that order.
    pub fn new(
        folder: impl AsRef<Path>,
        me: NodeId,
        send: impl Fn(NodeId, &[u8]) + Send + 'static,
        done: impl Fn(ViewId, u64, Result<Vec<u8>, DiskError>) + Send + 'static,
    ) -> Self {
        let (events, queue) = mpsc::channel();
        let status = Arc::new(Mutex::new(Status::default()));
        let test = Arc::new(Mutex::new(Test::Passed));
        let mark = Arc::<Mutex<Point>>::default();
        let storage = Folder::new(folder.as_ref(), me);
        let (pulse, lacks_files) = (storage.pulse(), storage.lack_of_files());
        let driver = Driver {
            folder: folder.as_ref().to_owned(),
            me,
            replication: Replication::new(me, storage),
            pulse: pulse.clone(),
            outside: Callbacks { send, done },
            status: Arc::clone(&status),
            test: Arc::clone(&test),
            mark: Arc::clone(&mark),
        };
        let thread = std::thread::Builder::new().name("disks".into());
        thread.spawn(move || driver.run(&queue)).expect("the host can start a thread");
        Self {
            me,
            ruling: Mutex::default(),
            view: Mutex::default(),
            events,
            status,
            test,
            pulse,
            lacks_files,
            awaited: Awaited::default(),
            mark,
        }
    }

    /// Forgets every request of the view before. The caller submits again those that its checkpoint holds.
    ///
    /// A replica of the first view must have finished its [`Import`] by now, unless the guest has no disks.
    pub fn enter_view(&self, view: &View) {
        let mut last = self.ruling.lock();
        *last = Ruling { view: view.id, replicas: view.replicas.clone(), bad_disks: Vec::new() };
        let (record, mut before) = (ViewRecord::from(view), self.view.lock());
        let is_urgent = record.primary == self.me && record.follows_loss(&before.0);
        *before = (record.clone(), is_urgent.then(Instant::now));
        self.post(Event::View(record));
    }

    /// Takes what the log has made of the current view's replicas. It may be repeated.
    pub fn handle_ruling(&self, ruling: Ruling) {
        let mut last = self.ruling.lock();
        if ruling.view == last.view && ruling != *last {
            last.clone_from(&ruling);
            self.post(Event::Ruling(ruling));
        }
    }

    /// Carries out a request, on the node with the devices. Writes and flushes come in the order of their ids,
    /// once in each view, and only after their epoch has committed.
    pub fn submit(&self, view: ViewId, request: DiskRequest) {
        self.post(Event::Requests(view, vec![request], self.awaited.clone()));
    }

    /// Comes before the requests that a durable mark has released. Every copy notes it before it changes.
    pub fn handle_mark(&self, mark: Point) {
        let mut newest = self.mark.lock();
        *newest = mark.max(*newest);
    }

    /// Takes what another node's `send` was given.
    pub fn handle_message(&self, from: NodeId, bytes: &[u8]) -> Result<(), Error> {
        let message = Message::decode(bytes)?;
        let awaited = message.may_hold_guest_up().then(|| self.awaited.clone());
        self.post(Event::Message(from, message, awaited));
        Ok(())
    }

    /// What the log is to be told, and in which view, until a ruling shows it.
    pub fn news(&self) -> (ViewId, Vec<(NodeId, DiskNews)>) {
        self.status.lock().news.clone()
    }

    /// How the disks are. It never waits for them.
    pub fn health(&self) -> Health {
        let stall =
            Some(self.pulse.silence()).filter(|&silence| self.replica().is_some() && silence > STALLED);
        stall.map_or_else(|| self.status.lock().health.clone(), Health::Stalled)
    }

    /// Whether the guest waits for this node's copy, and its disk has finished nothing for seconds. It need not wait for a fill.
    pub fn is_lagging(&self) -> bool {
        self.replica().is_some_and(|it| it.seeded)
            && Arc::strong_count(&self.awaited) > 1
            && self.pulse.silence() > LAGGING
    }

    /// The last change that the guest was told of in this view, if this node has the devices.
    pub fn confirmed(&self) -> FlushNumber {
        self.status.lock().confirmed
    }

    /// Whether a failover has left the devices here, and the disk has hung before the thread could record that view.
    /// The primary judges the other replicas then, and nobody else can judge the primary.
    pub fn holds_up_failover(&self) -> bool {
        let taken_up = self.status.lock().news.0;
        let (view, urgent_since) = &*self.view.lock();
        let has_successor = view.replicas.iter().any(|it| it.seeded && it.node != self.me);
        let waited = urgent_since.map_or(Duration::ZERO, |since| since.elapsed().min(self.pulse.silence()));
        taken_up < view.id && has_successor && waited > FAILOVER_PATIENCE
    }

    /// Whether the thread has finished something within its last two ticks.
    pub fn is_answering(&self) -> bool {
        self.pulse.silence() < 2 * TICK
    }

    /// Has the thread make a small durable write, unless it is still at the last.
    pub fn begin_test(&self) {
        let mut test = self.test.lock();
        if !matches!(*test, Test::Begun(_)) {
            *test = Test::Begun(Instant::now());
            self.post(Event::Test);
        }
    }

    /// Whether that write is done, and the thread has gone on answering.
    pub fn has_passed_test(&self) -> bool {
        matches!(*self.test.lock(), Test::Passed) && self.is_answering()
    }

    /// Whether that write has failed or is overdue, or the thread has stopped answering since.
    pub fn is_in_doubt(&self) -> bool {
        match *self.test.lock() {
            Test::Begun(at) if at.elapsed() > TEST_PATIENCE => true,
            Test::Failed => true,
            Test::Begun(_) | Test::Passed => !self.is_answering(),
        }
    }

    /// How much room a copy takes, as far as this node knows.
    pub fn copy_bytes(&self) -> u64 {
        self.status.lock().copy_size.used_bytes
    }

    /// How much room the replicas on some nodes were promised, and have yet to take.
    pub fn owed_bytes(&self, nodes: &[NodeId]) -> u64 {
        let size = self.status.lock().copy_size;
        let replicas = &self.ruling.lock().replicas;
        replicas
            .iter()
            .filter(|it| nodes.contains(&it.node))
            .map(|it| size.owed_to(it))
            .fold(0, u64::saturating_add)
    }

    /// The content of a disk, on a seeded replica, after the guest has stopped. Unlike the other methods this one
    /// blocks, until everything submitted before it has reached this node's copy.
    pub fn read_out(&self, serial: &str) -> Result<Extents, Error> {
        let (reply, answer) = mpsc::channel();
        self.post(Event::ReadOut(serial.to_owned(), reply));
        answer.recv().expect("the thread outlives its handle")
    }

    /// Syncs this node's copy, if it has one, for a share of a held view. A later change spends that share. This blocks too.
    pub fn tie_to_share(&self, view: ViewId) -> Result<(), Error> {
        let (reply, answer) = mpsc::channel();
        self.post(Event::TieToShare(view, reply));
        answer.recv().expect("the thread outlives its handle")
    }

    /// Whether this node's copy has lost files, and has not put them back. It never waits.
    pub fn lacks_files(&self) -> bool {
        self.lacks_files.load(Ordering::SeqCst)
    }

    /// That copy, if it is sealed and cannot be put back. This blocks.
    pub fn removed_copy(&self) -> Result<Option<RemovedCopy>, Error> {
        let (reply, answer) = mpsc::channel();
        self.post(Event::FindRemovedCopy(reply));
        answer.recv().expect("the thread outlives its handle")
    }

    fn replica(&self) -> Option<Replica> {
        self.ruling.lock().replicas.iter().copied().find(|replica| replica.node == self.me)
    }

    fn post(&self, event: Event) {
        self.events.send(event).expect("the thread outlives its handle");
    }
}

struct Callbacks<S, D> {
    send: S,
    done: D,
}

impl<S: Fn(NodeId, &[u8]), D: Fn(ViewId, u64, Result<Vec<u8>, DiskError>)> Outside for Callbacks<S, D> {
    fn send(&mut self, to: NodeId, message: Message) {
        (self.send)(to, &message.encode());
    }

    fn done(&mut self, view: ViewId, id: u64, result: Result<Vec<u8>, DiskError>) {
        (self.done)(view, id, result);
    }
}

struct Driver<O> {
    folder: PathBuf,
    me: NodeId,
    replication: Replication<Folder>,
    pulse: Pulse,
    outside: O,
    status: Arc<Mutex<Status>>,
    test: Arc<Mutex<Test>>,
    mark: Arc<Mutex<Point>>,
}

impl<O: Outside> Driver<O> {
    fn run(mut self, queue: &Receiver<Event>) {
        let mut next_tick = Instant::now() + TICK;
        loop {
            let wait = if self.replication.can_scrub() { IDLE } else { TICK };
            match queue.recv_timeout(wait.min(next_tick.saturating_duration_since(Instant::now()))) {
                Ok(event) => self.handle_in_groups(event, queue),
                Err(RecvTimeoutError::Timeout) => self.handle(Event::Idle),
                Err(RecvTimeoutError::Disconnected) => return,
            }
            if Instant::now() >= next_tick {
                self.handle(Event::Tick);
                next_tick = Instant::now() + TICK;
            }
        }
    }

    /// Requests that have queued up go together, so that they share their syncs. The board's bounds hold for a group.
    fn handle_in_groups(&mut self, mut event: Event, queue: &Receiver<Event>) {
        while let Event::Requests(view, requests, _) = &mut event
            && let Ok(next) = queue.try_recv()
        {
            match next {
                Event::Requests(same, more, _) if same == *view => requests.extend(more),
                next => self.handle(std::mem::replace(&mut event, next)),
            }
        }
        self.handle(event);
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::View(view) => self.enter_view(view),
            Event::Ruling(ruling) => self.replication.handle_ruling(&ruling, &mut self.outside),
            Event::Requests(view, requests, _awaited) => {
                self.replication.handle_mark(*self.mark.lock());
                self.replication.submit(view, requests, &mut self.outside)
            }
            Event::Message(from, message, _awaited) => {
                self.replication.handle_message(from, message, &mut self.outside)
            }
            Event::Test => {
                let outcome = self.replication.test_disk().map_or(Test::Failed, |()| Test::Passed);
                *self.test.lock() = outcome;
            }
            Event::Tick => self.replication.handle_tick(&mut self.outside),
            Event::Idle => self.replication.scrub(&mut self.outside),
            Event::TieToShare(view, reply) => {
                let synced =
                    self.replication.sync_copy(view).map_err(Error::on("sync the disks in", &self.folder));
                let _ =
                    reply.send(synced.and_then(|copy| copy.map_or(Ok(()), |copy| copy.tie_to_share(view))));
            }
            Event::FindRemovedCopy(reply) => {
                let found = self.replication.sealed_copy().map_or(Ok(None), Folder::removed_copy);
                let _ = reply.send(found.map_err(Error::Copy));
            }
            Event::ReadOut(serial, reply) => {
                let extents = self.replication.sealed_copy().map(|copy| copy.extents(&serial));
                let _ = reply.send(extents.unwrap_or(Err(Error::NoCopy(serial))));
            }
        }
        self.pulse.beat();
        self.publish();
    }

    fn enter_view(&mut self, view: ViewRecord) {
        let seeded = view.replica(self.me).is_some_and(|replica| replica.seeded);
        // Only an import can seed a node that has been in no view. Without it, every request fails.
        if let Some(folder) = self.replication.storage_before_first_view().filter(|_| seeded)
            && let Err(error) = open_import(folder, &self.folder, self.me)
        {
            tracing::error!("this node has no copy of the disks: {error}");
        }
        self.replication.enter_view(view, &mut self.outside);
    }

    fn publish(&mut self) {
        let health = self.replication.health();
        let now = Status {
            news: self.replication.news(),
            health: health.clone(),
            confirmed: self.replication.confirmed(),
            copy_size: self.replication.copy_size(),
        };
        let before = std::mem::replace(&mut *self.status.lock(), now);
        if let Health::Degraded(why) = &health
            && health != before.health
        {
            tracing::error!("{why}");
        }
    }
}

/// A guest with no disks needs no import: its replicas keep an empty copy.
fn open_import(folder: &mut Folder, path: &Path, me: NodeId) -> Result<(), Error> {
    if !folder.open_import()? {
        Import::begin(path, me, Catalog::default())?.finish()?;
        folder.open_import()?;
    }
    Ok(())
}
