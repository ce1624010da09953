//! What a node learns by asking its peers, as a client would.
//!
//! An idle node looks for a guest to join. A node whose guest is not running looks for news that it has missed,
//! having been paused or cut off: that the guest has ended, or has gone on without it. Both are facts that never
//! change back, so one witness is enough.

use std::net::SocketAddr;
use std::thread;
use std::time::Duration;

use rand::seq::SliceRandom;
use spanvm_control::folder::{load_json, save_json};
use spanvm_control::{Activity, CallError, Connection, Description, GuestState, GuestStatus};
use spanvm_disk::RunId;
use spanvm_membership::Departure;
use spanvm_units::ViewId;

use crate::account;
use crate::guest::{Guest, Origin};
use crate::node::{Node, Parting};

const INTERVAL: Duration = Duration::from_millis(500);
const TIMEOUT: Duration = Duration::from_secs(2);
const PEERS_PER_ROUND: usize = 3;
/// Membership has this long to tell of a departure itself, and it knows a drain from an eviction.
const ROUNDS_BEFORE_ASKING: u32 = 4;
/// A joiner that hears nothing of its guest for so long starts over.
const ROUNDS_BEFORE_GIVING_UP: u32 = 20;
/// A node that is for one guest only exits when there has been no sign of one for so long: its client was killed
/// before the start, or it was started after the end.
const ROUNDS_BEFORE_EXITING: u32 = 300;

struct Lookout<'a> {
    node: &'a Node,
    /// The addresses to ask. It turns, so that each has its go.
    peers: Vec<SocketAddr>,
    /// The view that they are the members of.
    view: Option<ViewId>,
    troubled_rounds: u32,
    hopeless_rounds: u32,
}

pub(crate) fn run(node: &Node) {
    let remembered: Vec<SocketAddr> = load_json(&node.folder.peers()).unwrap_or_default();
    let mut lookout = Lookout { node, peers: Vec::new(), view: None, troubled_rounds: 0, hopeless_rounds: 0 };
    lookout.set_peers(node.options.peers.iter().copied().chain(remembered));
    loop {
        match node.guest() {
            Some((run, guest)) => lookout.look_for_news(run, &guest),
            None if node.is_idle() => lookout.look_for_guest(),
            None => {}
        }
        thread::sleep(INTERVAL);
    }
}

impl Lookout<'_> {
    fn look_for_guest(&mut self) {
        let peers = self.ask_some();
        let has_hope = peers.iter().any(|peer| {
            peer.as_ref().map_or_else(|error| !error.is_nobody_there(), |peer| peer.activity.run().is_some())
        });
        self.hopeless_rounds = if has_hope { 0 } else { self.hopeless_rounds + 1 };
        if self.node.options.once && self.hopeless_rounds > ROUNDS_BEFORE_EXITING {
            return self.node.part(Parting::GuestEnded);
        }
        let guests = peers.into_iter().flatten().filter_map(|peer| match peer.activity {
            Activity::Member(status) if status.roster.protect && status.state != GuestState::Stopped => {
                Some(status)
            }
            _ => None,
        });
        let Some(GuestStatus { run, roster, .. }) = guests.max_by_key(|status| status.roster.view) else {
            return;
        };
        if self.node.reserve(run) {
            tracing::info!("asking to join run {run}, which is in view {}", roster.view);
            // A member at this very address is an earlier life of this node.
            let contacts: Vec<_> =
                roster.members().copied().filter(|peer| peer.address != self.node.me.address).collect();
            self.set_peers(contacts.iter().map(|contact| contact.address));
            self.node.start_guest(run, Origin::Join(contacts));
        }
    }

    fn look_for_news(&mut self, run: RunId, guest: &Guest) {
        let ours = account::status(run, guest);
        if let Some(status) = &ours {
            self.remember_members(status);
        }
        let is_well =
            matches!(ours, Some(GuestStatus { state: GuestState::Running | GuestState::Booting, .. }));
        self.troubled_rounds = if is_well { 0 } else { self.troubled_rounds + 1 };
        if self.troubled_rounds < ROUNDS_BEFORE_ASKING {
            return;
        }
        let peers: Vec<_> = self.ask_some().into_iter().flatten().collect();
        let mut theirs = peers.iter().filter_map(|peer| peer.guest(run)).map(|status| &status.roster);
        if peers.iter().any(|peer| peer.ended == Some(run)) {
            self.node.handle_end_of(run);
            self.node.part(Parting::GuestEnded);
        } else if let Some(ours) = ours {
            if theirs.any(|roster| roster.view > ours.roster.view && roster.member(self.node.me.id).is_none())
            {
                self.node.part(Parting::Dropped(guest.departure().unwrap_or(Departure::Evicted)));
            }
        } else if theirs.next().is_some() {
            self.troubled_rounds = ROUNDS_BEFORE_ASKING;
        } else if self.troubled_rounds > ROUNDS_BEFORE_GIVING_UP {
            self.node.part(Parting::NobodyToJoin);
        }
    }

    /// The next life of this node may find that all of its `--peers` have been replaced.
    fn remember_members(&mut self, status: &GuestStatus) {
        if self.view.replace(status.roster.view) != Some(status.roster.view) {
            self.set_peers(status.roster.members().map(|member| member.address));
            if let Err(error) = save_json(&self.node.folder.peers(), &self.peers) {
                tracing::warn!("cannot note the members' addresses: {error}");
            }
        }
    }

    fn set_peers(&mut self, peers: impl Iterator<Item = SocketAddr>) {
        self.peers = peers.filter(|&peer| peer != self.node.me.address).collect();
        self.peers.sort_unstable();
        self.peers.dedup();
        self.peers.shuffle(&mut rand::rng());
    }

    fn ask_some(&mut self) -> Vec<Result<Description, CallError>> {
        let (node, count) = (self.node, self.peers.len().min(PEERS_PER_ROUND));
        self.peers.rotate_left(count);
        let ask = |peer| Connection::open(node.route_to(peer), &node.keys, TIMEOUT)?.describe();
        thread::scope(|scope| {
            let asking: Vec<_> =
                self.peers[..count].iter().map(|&peer| scope.spawn(move || ask(peer))).collect();
            asking.into_iter().map(|thread| thread.join().expect("a panic ends the process")).collect()
        })
    }
}
