//! Asking nodes how things stand, when any of them may be dead, paused or behind the times.
//!
//! Each node is asked again and again by a thread of its own, so a silent one costs nothing. A large cluster is
//! not asked all at once: the circle widens for as long as the caller keeps listening, and with each node that has no guest.
//!
//! Only the node with the devices and the leader can do some things. If one of them does not answer, it is also asked
//! [through](crate::cluster::route) a member that does.

use std::collections::{HashMap, HashSet, VecDeque};
use std::net::SocketAddr;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use spanvm_control::{CallError, Connection, Description, Roster};
use spanvm_transport::Keys;

use super::route::{self, Detour};

const FIRST_CIRCLE: usize = 16;
/// How often a node is asked, and how often one more is.
const INTERVAL: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(5);
/// How long a member may be unheard before another takes its place in a detour.
const DETOUR_PATIENCE: Duration = Duration::from_secs(1);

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
    began: Instant,
    /// When each node that has answered on the direct path last did so.
    answered_at: HashMap<SocketAddr, Instant>,
    /// Detours that members have made possible, by the address that each stands for.
    offered: HashMap<SocketAddr, Detour>,
    /// Those that are being tried, and whether each has answered or failed to.
    tried: Vec<(Detour, bool)>,
    sender: SyncSender<(Sighting, Option<Detour>)>,
    sightings: Receiver<(Sighting, Option<Detour>)>,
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
            began: Instant::now(),
            answered_at: HashMap::new(),
            offered: HashMap::new(),
            tried: Vec::new(),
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
            self.start_asking(address, None);
        }
        is_new
    }

    /// Ends it, and says whom it has asked.
    pub fn into_asked(self) -> HashSet<SocketAddr> {
        self.asked
    }

    /// Takes in the members of a view that has come to light.
    pub fn learn(&mut self, roster: &Roster) {
        self.unasked.extend(roster.members().map(|member| member.address));
        roster.member(roster.devices).map(|devices| self.ask(devices.address));
    }

    /// Whether every node that has been asked has answered or failed to.
    pub fn has_heard_all_asked(&self) -> bool {
        self.heard.len() == self.asked.len() && self.tried.iter().all(|&(_, is_heard)| is_heard)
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
        let (sighting, detour) = self.sightings.recv_timeout(wait.min(INTERVAL)).ok()?;
        if detour.is_some() {
            self.tried.iter_mut().for_each(|(it, is_heard)| *is_heard |= Some(*it) == detour);
            return sighting.answer.is_ok().then_some(sighting);
        }
        self.note_detours(&sighting);
        self.try_detours();
        let has_guest = sighting.answer.as_ref().is_ok_and(|node| node.activity.run().is_some());
        if self.heard.insert(sighting.address) && !has_guest {
            self.widen();
        }
        Some(sighting)
    }

    fn note_detours(&mut self, &Sighting { address: through, ref answer }: &Sighting) {
        let Ok(node) = answer else {
            self.answered_at.remove(&through);
            return;
        };
        self.answered_at.insert(through, Instant::now());
        let Some(status) = node.activity.run().and_then(|run| node.guest(run)) else { return };
        let needed = status.leader.into_iter().chain([status.roster.devices]);
        for to in needed.filter(|it| *it != node.member.id).filter_map(|it| status.roster.member(it)) {
            self.offered.insert(to.address, Detour { through, run: status.run, to: to.id });
        }
    }

    fn try_detours(&mut self) {
        for (address, detour) in self.offered.clone() {
            let had_its_chance = self.heard.contains(&address) || self.began.elapsed() >= INTERVAL;
            let is_missing = self.asked.contains(&address) && !self.answered_at.contains_key(&address);
            let is_live = |it: &Detour| {
                self.answered_at.get(&it.through).is_some_and(|at| at.elapsed() < DETOUR_PATIENCE)
            };
            let is_tried =
                self.tried.iter().any(|(it, _)| *it == detour || it.to == detour.to && is_live(it));
            if had_its_chance && is_missing && !is_tried {
                self.tried.push((detour, false));
                self.start_asking(address, Some(detour));
            }
        }
    }

    fn start_asking(&self, address: SocketAddr, detour: Option<Detour>) {
        let (keys, sender) = (self.keys.clone(), self.sender.clone());
        thread::spawn(move || keep_asking(address, detour, &keys, &sender));
    }

    fn widen(&mut self) {
        while self.unasked.pop_front().is_some_and(|address| !self.ask(address)) {}
    }
}

/// Asks some nodes, a circle at a time, and yields the answers until all are in or `patience` is over.
pub(crate) fn ask_each_once(
    keys: &Keys,
    addresses: Vec<SocketAddr>,
    patience: Duration,
) -> impl Iterator<Item = Description> + use<> {
    let ((sender, answers), deadline) = (mpsc::channel(), Instant::now() + patience);
    let (askers, unasked) = (FIRST_CIRCLE.min(addresses.len()), Arc::new(Mutex::new(addresses)));
    for _ in 0..askers {
        let (keys, sender, unasked) = (keys.clone(), sender.clone(), unasked.clone());
        thread::spawn(move || {
            let next = || unasked.lock().ok()?.pop();
            let ask = |address| Connection::open(address, &keys, patience / 2).ok()?.describe().ok();
            std::iter::from_fn(next).filter_map(ask).all(|node| sender.send(node).is_ok())
        });
    }
    std::iter::from_fn(move || answers.recv_timeout(deadline.checked_duration_since(Instant::now())?).ok())
}

fn keep_asking(
    address: SocketAddr,
    detour: Option<Detour>,
    keys: &Keys,
    sender: &SyncSender<(Sighting, Option<Detour>)>,
) {
    let open =
        || detour.map_or_else(|| Connection::open(address, keys, PATIENCE), |it| it.open(keys, PATIENCE));
    let mut kept = None;
    loop {
        let connection = kept.take().map_or_else(open, Ok);
        let answer = connection.and_then(|mut connection: Connection| {
            connection.describe().inspect(|_| kept = Some(connection))
        });
        // On a slow path, a short canvass may be over by now.
        if answer.is_ok() {
            route::learn(address, detour);
        }
        if sender.send((Sighting { address, answer }, detour)).is_err() {
            return;
        }
        thread::sleep(INTERVAL);
    }
}
