//! Every node that this one has dealt with, found without a lock.
//!
//! A peer's entry is never freed, because its place in each stream must outlive its removal: a process that
//! was given up for dead may wake and call. An entry without connections holds about a kibibyte.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use mio::Waker;
use parking_lot::Mutex;
use spanvm_units::{Lane, NodeId};

use crate::link::Link;
use crate::multiplex::Multiplexer;
use crate::poller::{LinkId, Poller};

const BUCKETS: usize = 1024;
const MANY_PEERS: usize = 32;

/// What a peer's three links have in common.
#[derive(Default)]
pub struct Contact {
    /// Where to dial. Only a peer that was added has an address.
    address: Mutex<Option<SocketAddr>>,
    /// Whether there is an address, for the data path, which takes no lock that lanes share.
    pub can_dial: AtomicBool,
    /// Whether the peer last said that it has ours.
    pub can_dial_back: AtomicBool,
    /// When it was last heard, in nanoseconds since the transport started. Zero for never.
    pub heard_ns: AtomicU64,
}

impl Contact {
    pub fn address(&self) -> Option<SocketAddr> {
        *self.address.lock()
    }
}

pub struct Peer {
    pub id: NodeId,
    pub contact: Arc<Contact>,
    pub links: [Link; 3],
    /// The urgent lane's is never used.
    multiplexers: [Multiplexer; 3],
    /// The next peer in the same bucket.
    next: Slot,
}

impl Peer {
    pub fn urgent(&self) -> &Link {
        &self.links[Lane::Urgent as usize]
    }
}

type Slot = OnceLock<Box<Peer>>;

pub struct Peers {
    buckets: Box<[Slot]>,
    poller: Arc<Poller>,
    /// How many have an address: those that were added, and not removed since.
    count: AtomicUsize,
    /// The links that have had traffic since the manager last found them at rest.
    active: Mutex<Vec<LinkId>>,
    doorbell: OnceLock<Waker>,
}

impl Peers {
    pub fn new(poller: Arc<Poller>) -> Self {
        Self {
            buckets: (0..BUCKETS).map(|_| Slot::new()).collect(),
            poller,
            count: 0.into(),
            active: Mutex::default(),
            doorbell: OnceLock::new(),
        }
    }

    pub fn find(&self, id: NodeId) -> Option<&Peer> {
        chain(&self.buckets[id.index() % BUCKETS]).find(|peer| peer.id == id)
    }

    pub fn find_or_insert(&self, id: NodeId) -> &Peer {
        let mut slot = &self.buckets[id.index() % BUCKETS];
        loop {
            let peer = slot.get_or_init(|| self.new_peer(id));
            if peer.id == id {
                return peer;
            }
            slot = &peer.next;
        }
    }

    pub fn set_address(&self, Peer { contact, .. }: &Peer, address: Option<SocketAddr>) {
        let mut current = contact.address.lock();
        match (std::mem::replace(&mut *current, address), address) {
            (None, Some(_)) => _ = self.count.fetch_add(1, Ordering::Relaxed),
            (Some(_), None) => _ = self.count.fetch_sub(1, Ordering::Relaxed),
            _ => {}
        }
        contact.can_dial.store(address.is_some(), Ordering::Relaxed);
    }

    pub fn link(&self, id: LinkId) -> &Link {
        &self.find_or_insert(id.peer).links[id.lane as usize]
    }

    pub fn links(&self) -> impl Iterator<Item = &Link> {
        self.buckets.iter().flat_map(chain).flat_map(|peer| &peer.links)
    }

    /// The links of one of so many parts of the peers.
    pub fn some_links(&self, part: usize, parts: usize) -> impl Iterator<Item = &Link> {
        self.buckets.iter().skip(part).step_by(parts).flat_map(chain).flat_map(|peer| &peer.links)
    }

    /// Whether there are so many that most lanes are hardly used.
    pub fn are_many(&self) -> bool {
        self.count.load(Ordering::Relaxed) >= MANY_PEERS
    }

    /// Calls `push` with the link that is to take a frame for a lane.
    /// `frame_bytes` is `None` if it may not be multiplexed.
    pub fn route<R>(&self, id: LinkId, frame_bytes: Option<usize>, push: impl FnOnce(&Link) -> R) -> R {
        let (peer, lane) = (self.find_or_insert(id.peer), id.lane as usize);
        match id.lane {
            Lane::Urgent => push(peer.urgent()),
            _ => peer.multiplexers[lane].route(
                &peer.links[lane],
                peer.urgent(),
                frame_bytes.filter(|_| self.are_many()),
                push,
            ),
        }
    }

    /// Lets a link that is held go, if it may.
    pub fn release(&self, link: &Link) {
        let peer = self.find_or_insert(link.id.peer);
        peer.multiplexers[link.id.lane as usize].release(link, peer.urgent());
    }

    /// Has the manager look at a link in its next tick.
    pub fn mark_active(&self, link: &Link) {
        if !link.is_active.load(Ordering::Relaxed) && !link.is_active.swap(true, Ordering::Relaxed) {
            self.active.lock().push(link.id);
        }
    }

    pub fn install_doorbell(&self, doorbell: Waker) {
        self.doorbell.get_or_init(|| doorbell);
    }

    /// Has the manager take its next tick soon.
    pub fn ring_doorbell(&self) {
        self.doorbell.get().and_then(|doorbell| doorbell.wake().ok());
    }

    /// The links must be sampled afterwards. That takes their locks, so a frame is either seen or marks its link anew.
    pub fn take_active(&self) -> Vec<&Link> {
        let active = std::mem::take(&mut *self.active.lock());
        let clear = |link: &&Link| link.is_active.store(false, Ordering::Relaxed);
        active.into_iter().map(|id| self.link(id)).inspect(clear).collect()
    }

    fn new_peer(&self, id: NodeId) -> Box<Peer> {
        let contact = Arc::<Contact>::default();
        let link = |lane| Link::new(LinkId { peer: id, lane }, contact.clone(), self.poller.clone());
        Box::new(Peer {
            id,
            links: Lane::ALL.map(link),
            multiplexers: Default::default(),
            contact,
            next: Slot::new(),
        })
    }
}

fn chain(slot: &Slot) -> impl Iterator<Item = &Peer> {
    std::iter::successors(slot.get(), |peer| peer.next.get()).map(Box::as_ref)
}
