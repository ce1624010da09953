//! A node's end of all its lanes.

use std::io::{self, Read};
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use spanvm_units::{Lane, NodeId};

use crate::delay::DelayLine;
use crate::link::Link;
use crate::manager::ConnectionManager;
use crate::outbox::{Priority, Queue};
use crate::peers::Peers;
use crate::poller::{LinkId, Poller, Ready};
use crate::{ClientStream, Keys, Refused};

/// After this long at other lanes, a call leaves the rest of them to the next, which serves urgent ones first.
const NON_URGENT_BUDGET: Duration = Duration::from_micros(100);
/// A few busy lanes can fill every call. So a call also serves the lane that was put off most, if it was this often.
const PUT_OFF_ENOUGH: u32 = 4;

/// What the workers and the manager share.
pub(crate) struct Shared {
    pub me: NodeId,
    pub peers: Peers,
    pub stopping: AtomicBool,
}

/// A node's lanes to every other node, driven by the threads that call it.
///
/// Any holder of the key can exchange frames with it. Adding a peer only says where to dial, and that its
/// frames are to be kept however long it is away; it is enough for one side of a pair to add the other.
/// Frames for a peer that is not added are dropped after a minute in which their lane makes no progress.
pub struct Transport {
    shared: Arc<Shared>,
    poller: Arc<Poller>,
    /// One queue for each [`Priority`].
    outbox: [Queue; 3],
    delay: Option<DelayLine>,
    address: SocketAddr,
    started: Instant,
    manager: Option<JoinHandle<()>>,
}

impl Transport {
    /// Starts to answer on `listener`. `on_client` runs on a new thread for each client, and may block.
    ///
    /// This raises the process's soft limit on open files, since every peer takes three.
    pub fn new(
        me: NodeId,
        listener: TcpListener,
        keys: &Keys,
        on_client: impl Fn(ClientStream) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let address = listener.local_addr()?;
        let poller = Arc::new(Poller::new()?);
        let shared =
            Arc::new(Shared { me, peers: Peers::new(poller.clone()), stopping: AtomicBool::new(false) });
        let manager = ConnectionManager::new(shared.clone(), listener, keys.clone(), Arc::new(on_client))?;
        Ok(Self {
            shared,
            poller,
            outbox: Default::default(),
            delay: None,
            address,
            started: Instant::now(),
            manager: Some(thread::Builder::new().name("transport".into()).spawn(|| manager.run())?),
        })
    }

    /// Makes a round trip between two such nodes this much longer, to measure with. Each holds frames for half.
    #[must_use]
    pub fn with_added_round_trip(mut self, added: Duration) -> Self {
        self.delay = (!added.is_zero()).then(|| DelayLine::new(added / 2));
        self
    }

    /// This node.
    pub fn me(&self) -> NodeId {
        self.shared.me
    }

    /// Where this node listens.
    pub fn local_address(&self) -> SocketAddr {
        self.address
    }

    /// Keeps the lanes to `peer` connected, by dialing `address`: its own, or anything that leads to it.
    ///
    /// With many peers, a lane is dialed only when it has something to send. Light traffic is then multiplexed on the
    /// urgent lane, which is the lane that the peer's handler is told.
    ///
    /// A later call changes the address for later connections. Adding this node itself does nothing.
    pub fn add_peer(&self, peer: NodeId, address: SocketAddr) {
        if peer != self.me() {
            self.shared.peers.set_address(self.shared.peers.find_or_insert(peer), Some(address));
        }
    }

    /// Stops dialing `peer`, closes its connections and gives up the frames that it has not acknowledged.
    ///
    /// If it calls again, it gets the frames that were sent after this, and none of its own is lost or repeated.
    pub fn remove_peer(&self, peer: NodeId) {
        let Some(peer) = self.shared.peers.find(peer) else { return };
        self.shared.peers.set_address(peer, None);
        for link in &peer.links {
            link.write();
            link.abandon_unless_added();
        }
    }

    /// Appends a frame to a lane, for the next [`Self::flush`]. It never waits for the network.
    /// Returns the lane's [`Self::backlog_bytes`].
    ///
    /// # Panics
    ///
    /// If the frame is longer than [`crate::MAX_FRAME_BYTES`], or `to` is this node.
    pub fn send(&self, to: NodeId, lane: Lane, frame: &[u8]) -> usize {
        self.append(to, lane, frame, if lane == Lane::Urgent { Priority::Urgent } else { Priority::Prompt })
    }

    /// As [`Self::send`], for a frame that nobody waits for. It keeps its place in the lane, and leaves with the
    /// next frame there, or with a flush that finds it overdue.
    pub fn send_unhurried(&self, to: NodeId, lane: Lane, frame: &[u8]) {
        self.append(
            to,
            lane,
            frame,
            if lane == Lane::Urgent { Priority::Urgent } else { Priority::Unhurried },
        );
    }

    /// As [`Self::send`], but the lane is written as soon as an urgent one would be.
    pub fn send_at_once(&self, to: NodeId, lane: Lane, frame: &[u8]) {
        self.append(to, lane, frame, Priority::Urgent);
    }

    fn append(&self, to: NodeId, lane: Lane, frame: &[u8], priority: Priority) -> usize {
        assert_ne!(to, self.me(), "a node has no lane to itself");
        // A delay line acknowledges a frame before it delivers it, so a multiplexed one could be overtaken.
        let frame_bytes = self.delay.is_none().then_some(frame.len());
        self.shared.peers.route(LinkId { peer: to, lane }, frame_bytes, |link| {
            let (backlog_bytes, listing) = link.push(frame, priority);
            if let Some(priority) = listing {
                self.outbox[priority as usize].push(link.id, self.started.elapsed());
            }
            self.shared.peers.mark_active(link);
            if listing.is_some() && self.shared.peers.are_many() && link.is_unconnected() {
                self.shared.peers.ring_doorbell();
            }
            backlog_bytes
        })
    }

    /// Writes every lane that has something to send. Beyond 256 KiB, or a full socket, polls write the rest.
    pub fn flush(&self) {
        self.flush_for(Duration::MAX, Duration::ZERO, Duration::ZERO);
    }

    /// Writes the urgent lanes, and those whose frames have waited as long as their kind may. If that takes long, some
    /// of the latter are left for the next call.
    pub fn flush_overdue(&self, prompt: Duration, unhurried: Duration) {
        self.flush_for(NON_URGENT_BUDGET, prompt, unhurried);
    }

    /// Writes the urgent lanes, and those with a frame that was sent at once.
    pub fn flush_urgent(&self) {
        if !self.outbox[Priority::Urgent as usize].is_empty() {
            let now = self.started.elapsed();
            while self.flush_first(Priority::Urgent, now) {}
        }
    }

    fn flush_for(&self, longest: Duration, prompt: Duration, unhurried: Duration) {
        if self.outbox.iter().all(Queue::is_empty) {
            return;
        }
        // Read once, since other threads may list links as fast as this one writes them. They flush too.
        let now = self.started.elapsed();
        let waits = [
            (Priority::Urgent, Duration::ZERO),
            (Priority::Prompt, prompt),
            (Priority::Unhurried, unhurried),
        ];
        for (priority, wait) in waits {
            while now.checked_sub(wait).is_some_and(|time| self.flush_first(priority, time)) {
                if priority != Priority::Urgent && self.started.elapsed() - now > longest {
                    break;
                }
            }
        }
    }

    /// Writes the one lane that has been waited for the longest, an urgent one first. False if there is none.
    pub fn flush_one(&self) -> bool {
        self.flush_first(Priority::Urgent, Duration::MAX) || self.flush_first(Priority::Prompt, Duration::MAX)
    }

    /// How many times [`Self::flush_one`] would find a lane now.
    pub fn awaited_lanes(&self) -> usize {
        self.outbox[Priority::Urgent as usize].len() + self.outbox[Priority::Prompt as usize].len()
    }

    fn flush_first(&self, priority: Priority, listed_by: Duration) -> bool {
        let first = self.outbox[priority as usize].pop(listed_by);
        first.inspect(|&id| self.shared.peers.link(id).flush(priority)).is_some()
    }

    /// Hands the frames that have come to `handler`, and says whether there were any.
    ///
    /// With `None` it never sleeps. With a time it flushes, then sleeps until traffic or a [`Self::wake`], for
    /// that long at most. Many threads may poll at once; each lane's frames come in order, to one thread at a
    /// time. The handler may call anything here but `poll`, and what it sends waits for a flush.
    pub fn poll(
        &self,
        wait: Option<Duration>,
        handler: impl FnMut(NodeId, Lane, &[u8]) -> Result<(), Refused>,
    ) -> bool {
        let wait = wait.unwrap_or_default();
        if !wait.is_zero() {
            self.flush();
        }
        deliver_to(handler, |deliver| match &self.delay {
            None => self.serve_all(self.poller.poll(wait), deliver),
            Some(delay) => self.poll_through(delay, wait, deliver),
        })
    }

    /// As [`Self::poll`] without a sleep, but only for urgent lanes. Other threads must go on polling them all.
    pub fn poll_urgent(&self, handler: impl FnMut(NodeId, Lane, &[u8]) -> Result<(), Refused>) -> bool {
        match self.delay {
            None => deliver_to(handler, |deliver| self.serve_all(self.poller.poll_urgent(), deliver)),
            Some(_) => self.poll(None, handler),
        }
    }

    fn serve_all(&self, events: impl Iterator<Item = Ready>, mut deliver: impl FnMut(LinkId, &[u8])) {
        let (mut began, mut put_off) = (None, Vec::new());
        for ready in events {
            if ready.link.lane != Lane::Urgent
                && began.get_or_insert_with(Instant::now).elapsed() > NON_URGENT_BUDGET
            {
                put_off.push(ready);
            } else {
                self.serve_now(ready, &mut deliver);
            }
        }
        if let Some(starved) = self.put_off(&put_off) {
            self.serve_now(starved, &mut deliver);
        }
    }

    /// Leaves lanes to a later poll, but for one that has waited enough, which it returns.
    fn put_off(&self, lanes: &[Ready]) -> Option<Ready> {
        let link = |ready: &Ready| self.shared.peers.link(ready.link);
        let counted =
            lanes.iter().map(|ready| (link(ready).times_put_off.fetch_add(1, Ordering::Relaxed), ready));
        let most = counted.max_by_key(|&(times, _)| times);
        let starved = most.filter(|&(times, _)| times >= PUT_OFF_ENOUGH).map(|(_, &ready)| ready);
        for ready in lanes.iter().filter(|ready| starved.is_none_or(|starved| starved.link != ready.link)) {
            link(ready).repeat_event();
        }
        starved
    }

    fn serve_now(&self, ready: Ready, mut deliver: impl FnMut(LinkId, &[u8])) {
        if ready.link.lane != Lane::Urgent {
            self.flush_urgent();
        }
        self.serve(ready, |link| {
            link.read(ready.ended, |mut socket, buffer| socket.read(buffer), |frame| deliver(link.id, frame))
        });
    }

    fn poll_through(&self, delay: &DelayLine, wait: Duration, mut deliver: impl FnMut(LinkId, &[u8])) {
        let began = Instant::now();
        let longest = if wait.is_zero() { None } else { delay.longest_sleep() };
        let events = self.poller.poll(longest.map_or(wait, |longest| wait.min(longest)));
        let unwatched = delay.end_look(began);
        let mut changed = false;
        for ready in events {
            self.serve(ready, |link| delay.read(link, ready.ended, &unwatched));
            changed = true;
        }
        delay.release(NON_URGENT_BUDGET, |link, frame| {
            deliver(link, frame);
            changed = true;
        });
        // This thread may not be back in time, and one that sleeps does not know of the frames that are left.
        if changed && delay.longest_sleep().is_some() {
            self.wake();
        }
    }

    fn serve(&self, ready: Ready, read: impl FnOnce(&Link) -> bool) {
        let link = self.shared.peers.link(ready.link);
        link.times_put_off.store(0, Ordering::Relaxed);
        if (ready.readable || ready.ended) && read(link) {
            link.contact.heard_ns.fetch_max(self.started.elapsed().as_nanos() as u64, Ordering::Relaxed);
        }
        self.shared.peers.mark_active(link);
        if ready.writable {
            link.handle_room();
        }
    }

    /// Ends one sleeping poll, or if none sleeps, the next that would.
    pub fn wake(&self) {
        self.poller.wake();
    }

    /// How much of a lane the peer has not yet taken: what a sender compares with its limit.
    ///
    /// The last 128 KiB may be acknowledged 140 ms late, or 400 among many peers, so a limit should be well above that.
    pub fn backlog_bytes(&self, to: NodeId, lane: Lane) -> usize {
        self.shared.peers.find(to).map_or(0, |peer| peer.links[lane as usize].backlog_bytes())
    }

    /// Puts a packet of full size ahead of the next urgent frame to `peer`, which therefore arrives only if the path
    /// carries such packets. No handler sees it.
    pub fn probe_path(&self, peer: NodeId) {
        self.shared.peers.find(peer).inspect(|peer| peer.urgent().pad());
    }

    /// Whether some lane to `peer` has had frames to deliver and has delivered none: for most of a second in which the
    /// peer was heard, or for five seconds. A lane that is only slow is not stuck.
    pub fn is_stuck(&self, peer: NodeId) -> bool {
        let is_stuck = |link: &Link| link.is_stuck.load(Ordering::Relaxed);
        self.shared.peers.find(peer).is_some_and(|peer| peer.links.iter().any(is_stuck))
    }

    /// Sends a few bytes on the urgent lane at once, for the peer's [`Self::quiet_for`]. No handler sees them, and since they show no
    /// progress, they do not count for [`Self::last_heard`] or [`Self::is_stuck`]. The peer must have sent something on that lane.
    pub fn send_keepalive(&self, peer: NodeId) {
        self.shared.peers.find(peer).inspect(|peer| peer.urgent().send_keepalive());
    }

    /// How long ago anything of the urgent lane from `peer` reached this host, polled or not. It is unknown without a connection.
    pub fn quiet_for(&self, peer: NodeId) -> Option<Duration> {
        self.shared.peers.find(peer)?.urgent().quiet_for()
    }

    /// How long ago the host of `peer` last acknowledged anything on that lane, which it does even for a process that has stopped.
    pub fn unanswered_for(&self, peer: NodeId) -> Option<Duration> {
        self.shared.peers.find(peer)?.urgent().unanswered_for()
    }

    /// When a poll last found anything from `peer`, if only a new acknowledgment or a piece of a frame.
    pub fn last_heard(&self, peer: NodeId) -> Option<Instant> {
        let heard_ns = self.shared.peers.find(peer)?.contact.heard_ns.load(Ordering::Relaxed);
        (heard_ns != 0).then(|| self.started + Duration::from_nanos(heard_ns))
    }
}

/// Lets `read` hand frames to `handler`, and says whether it had any.
fn deliver_to(
    mut handler: impl FnMut(NodeId, Lane, &[u8]) -> Result<(), Refused>,
    read: impl FnOnce(&mut dyn FnMut(LinkId, &[u8])),
) -> bool {
    let mut delivered = false;
    read(&mut |LinkId { peer, lane }, frame| {
        delivered = true;
        if handler(peer, lane, frame).is_err() {
            tracing::warn!(%peer, ?lane, bytes = frame.len(), "refused a frame");
        }
    });
    delivered
}

impl Drop for Transport {
    /// Closes the port and every lane. Clients' streams stay open.
    fn drop(&mut self) {
        self.shared.stopping.store(true, Ordering::Release);
        if let Some(manager) = self.manager.take() {
            manager.join().ok();
        }
    }
}
