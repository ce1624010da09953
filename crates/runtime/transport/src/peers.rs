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
use crate::poller::{LinkId, Poller};
use crate::ride::Ride;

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

    pub fn set_address(&self, address: Option<SocketAddr>) {
        let mut current = self.address.lock();
        *current = address;
        self.can_dial.store(address.is_some(), Ordering::Relaxed);
    }
}

pub struct Peer {
    pub id: NodeId,
    pub contact: Arc<Contact>,
    pub links: [Link; 3],
    /// The urgent lane's is never used.
    rides: [Ride; 3],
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
    count: AtomicUsize,
    /// The links that have had traffic since the keeper last found them at rest.
    stirred: Mutex<Vec<LinkId>>,
    bell: OnceLock<Waker>,
}

impl Peers {
    pub fn new(poller: Arc<Poller>) -> Self {
        Self {
            buckets: (0..BUCKETS).map(|_| Slot::new()).collect(),
            poller,
            count: 0.into(),
            stirred: Mutex::default(),
            bell: OnceLock::new(),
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

    /// Calls `push` with the link that is to take a frame for a lane. One that may ride has its size as `fare`.
    pub fn route<R>(&self, id: LinkId, fare: Option<usize>, push: impl FnOnce(&Link) -> R) -> R {
        let (peer, lane) = (self.find_or_insert(id.peer), id.lane as usize);
        match id.lane {
            Lane::Urgent => push(peer.urgent()),
            _ => peer.rides[lane].route(
                &peer.links[lane],
                peer.urgent(),
                fare.filter(|_| self.are_many()),
                push,
            ),
        }
    }

    /// Lets a link that is held go, if it may.
    pub fn release(&self, link: &Link) {
        let peer = self.find_or_insert(link.id.peer);
        peer.rides[link.id.lane as usize].release(link, peer.urgent());
    }

    /// Has the keeper look at a link in its next tick.
    pub fn stir(&self, link: &Link) {
        if !link.is_stirred.load(Ordering::Relaxed) && !link.is_stirred.swap(true, Ordering::Relaxed) {
            self.stirred.lock().push(link.id);
        }
    }

    pub fn install_bell(&self, bell: Waker) {
        self.bell.get_or_init(|| bell);
    }

    /// Has the keeper take its next tick soon.
    pub fn ring_keeper(&self) {
        self.bell.get().and_then(|bell| bell.wake().ok());
    }

    /// The links must be sampled afterwards. That takes their locks, so a frame is either seen or stirs anew.
    pub fn take_stirred(&self) -> Vec<&Link> {
        let stirred = std::mem::take(&mut *self.stirred.lock());
        let calm = |link: &&Link| link.is_stirred.store(false, Ordering::Relaxed);
        stirred.into_iter().map(|id| self.link(id)).inspect(calm).collect()
    }

    fn new_peer(&self, id: NodeId) -> Box<Peer> {
        self.count.fetch_add(1, Ordering::Relaxed);
        let contact = Arc::<Contact>::default();
        let link = |lane| Link::new(LinkId { peer: id, lane }, contact.clone(), self.poller.clone());
        Box::new(Peer {
            id,
            links: Lane::ALL.map(link),
            rides: Default::default(),
            contact,
            next: Slot::new(),
        })
    }
}

fn chain(slot: &Slot) -> impl Iterator<Item = &Peer> {
    std::iter::successors(slot.get(), |peer| peer.next.get()).map(Box::as_ref)
}
