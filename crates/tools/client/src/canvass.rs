//! Asking nodes how things stand, when any of them may be dead, paused or behind the times.
//!
//! Each node is asked again and again by a thread of its own, so a silent one costs nothing. A large cluster is
//! not asked all at once: the circle widens for as long as the caller keeps listening, and with each node that has no guest.

use std::collections::{HashSet, VecDeque};
use std::net::SocketAddr;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use spanvm_control::{CallError, Connection, Description, Roster};
use spanvm_transport::Keys;

const FIRST_CIRCLE: usize = 16;
/// How often a node is asked, and how often one more is.
const INTERVAL: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(5);

/// What came of asking one node once.
pub(crate) struct Sighting {
    pub address: SocketAddr,
    pub answer: Result<Description, CallError>,
}

/// Its threads end soon after it is dropped.
pub(crate) struct Canvass {
    keys: Keys,
    unasked: VecDeque<SocketAddr>,
    asked: HashSet<SocketAddr>,
    heard: HashSet<SocketAddr>,
    next_widening: Instant,
    sender: SyncSender<Sighting>,
    sightings: Receiver<Sighting>,
}

impl Canvass {
    /// Starts asking, from the front of the list.
    pub fn new(keys: &Keys, addresses: Vec<SocketAddr>) -> Self {
        // A thread waits until its sighting is taken, so that none is old by more than one round.
        let (sender, sightings) = mpsc::sync_channel(0);
        let mut canvass = Self {
            keys: keys.clone(),
            unasked: addresses.into(),
            asked: HashSet::new(),
            heard: HashSet::new(),
            next_widening: Instant::now() + INTERVAL,
            sender,
            sightings,
        };
        (0..FIRST_CIRCLE).for_each(|_| canvass.widen());
        canvass
    }

    /// Asks one node in particular, if it is not being asked already. Says whether it was new.
    pub fn ask(&mut self, address: SocketAddr) -> bool {
        let is_new = self.asked.insert(address);
        if is_new {
            let (keys, sender) = (self.keys.clone(), self.sender.clone());
            thread::spawn(move || keep_asking(address, &keys, &sender));
        }
        is_new
    }

    /// Takes in the members of a view that has come to light.
    pub fn learn(&mut self, roster: &Roster) {
        self.unasked.extend(roster.members().map(|member| member.address));
        roster.member(roster.devices).map(|devices| self.ask(devices.address));
    }

    /// Whether every node that has been asked has answered or failed to.
    pub fn has_heard_all_asked(&self) -> bool {
        self.heard.len() == self.asked.len()
    }

    /// Whether that holds of every node that it knows of.
    pub fn has_heard_all(&self) -> bool {
        self.has_heard_all_asked() && self.unasked.iter().all(|address| self.asked.contains(address))
    }

    /// The next sighting, unless there is none within `wait` or a tenth of a second.
    pub fn poll(&mut self, wait: Duration) -> Option<Sighting> {
        if Instant::now() >= self.next_widening {
            self.next_widening = Instant::now() + INTERVAL;
            self.widen();
        }
        let sighting = self.sightings.recv_timeout(wait.min(INTERVAL)).ok()?;
        let has_guest = sighting.answer.as_ref().is_ok_and(|node| node.activity.run().is_some());
        if self.heard.insert(sighting.address) && !has_guest {
            self.widen();
        }
        Some(sighting)
    }

    fn widen(&mut self) {
        while self.unasked.pop_front().is_some_and(|address| !self.ask(address)) {}
    }
}

fn keep_asking(address: SocketAddr, keys: &Keys, sender: &SyncSender<Sighting>) {
    let mut kept = None;
    loop {
        let connection = kept.take().map_or_else(|| Connection::open(address, keys, PATIENCE), Ok);
        let answer = connection.and_then(|mut connection: Connection| {
            connection.describe().inspect(|_| kept = Some(connection))
        });
        if sender.send(Sighting { address, answer }).is_err() {
            return;
        }
        thread::sleep(INTERVAL);
    }
}
