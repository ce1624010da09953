//! What a node learns by asking its peers, as a client would.
//!
//! An idle node looks for a guest that can take it in. A node whose guest is not running looks for news that it has
//! missed, having been paused or cut off: that the guest has ended, or has gone on without it. Both are facts that never
//! change back, so one witness is enough, and a peer's folder is one when the guest is no longer there to ask.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::thread;
use std::time::Duration;

use rand::seq::SliceRandom;
use spanvm_control::folder::{load_json, save_json};
use spanvm_control::{
    Activity, CallError, Connection, Description, GuestState, GuestStatus, Reply, Request, Roster,
};
use spanvm_disk::{RunId, ViewRecord};
use spanvm_membership::{Departure, Suspension};
use spanvm_units::{NodeId, ViewId};

use crate::guest::{Guest, Origin};
use crate::node::{Node, Parting};
use crate::process::NodeError;
use crate::{account, loading};

const INTERVAL: Duration = Duration::from_millis(500);
const TIMEOUT: Duration = Duration::from_secs(2);
const PEERS_PER_ROUND: usize = 3;
/// Membership has this long to tell of a departure itself, and it knows a drain from an eviction.
const ROUNDS_BEFORE_ASKING: u32 = 4;
/// A joiner that hears of nobody who could take it in for so long starts over.
const ROUNDS_BEFORE_GIVING_UP: u32 = 20;
/// One that has hope, and yet is kept waiting, says so this often.
const ROUNDS_BETWEEN_NOTICES: u32 = 60;
/// A node that is for one guest only exits when there has been no sign of one for so long: its client was killed
/// before the start, or it was started after the end.
const ROUNDS_BEFORE_EXITING: u32 = 300;

struct Lookout<'a> {
    node: &'a Node,
    /// The addresses to ask. It turns, so that each has its go.
    peers: Vec<SocketAddr>,
    /// The view that they are the members of.
    view: Option<ViewId>,
    /// The members that this node asks to let it in.
    contacts: Vec<NodeId>,
    /// The members whose addresses other processes have now.
    replaced: BTreeSet<NodeId>,
    /// The last guest that this node has said it is unfit for.
    unfit_for: Option<RunId>,
    troubled_rounds: u32,
    hopeless_rounds: u32,
}

pub(crate) fn run(node: &Node) {
    let remembered: Vec<SocketAddr> = load_json(&node.folder().peers()).unwrap_or_default();
    let (peers, view, contacts, replaced, unfit_for, troubled_rounds, hopeless_rounds) = Default::default();
    let mut lookout =
        Lookout { node, peers, view, contacts, replaced, unfit_for, troubled_rounds, hopeless_rounds };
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
            Activity::Member(status) if takes_joiners(&status) => Some((status, peer.settings)),
            _ => None,
        });
        let Some((status, settings)) = guests.max_by_key(|(status, _)| status.roster.view) else { return };
        if let Err(error) = loading::check_joiner(self.node, &status) {
            return self.stay_out(status.run, NodeError::Unfit(error.to_string()));
        }
        let GuestStatus { run, roster, .. } = status;
        if self.node.reserve(run) {
            tracing::info!("asking to join run {run}, which is in view {}", roster.view);
            // A member at this very address is an earlier life of this node.
            let contacts: Vec<_> =
                roster.members().copied().filter(|peer| peer.address != self.node.me.address).collect();
            self.set_peers(contacts.iter().map(|contact| contact.address));
            self.contacts = contacts.iter().map(|contact| contact.id).collect();
            self.node.start_guest(run, Origin::Join(contacts), settings);
        }
    }

    /// A node that waits for other guests goes on looking, since room may be made.
    fn stay_out(&mut self, run: RunId, why: NodeError) {
        if self.node.options.once {
            self.node.part(Parting::Failed(why));
        } else if self.unfit_for.replace(run) != Some(run) {
            tracing::warn!("{why}");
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
        if let Some(peer) = peers.iter().find(|peer| peer.ended == Some(run)) {
            self.node.handle_end_of(run, peer.was_lost);
            self.node.part(Parting::GuestEnded);
        } else if let Some(ours) = ours {
            if peers.iter().any(|peer| self.knows_of_view_without_us(peer, &ours)) {
                self.node.part(Parting::Dropped(guest.departure().unwrap_or(Departure::Evicted)));
            } else if self.is_deserted(&peers, &ours) && !self.node.has_session() {
                self.node.part(Parting::Deserted);
            } else if ours.shape.tolerance.losses() > 1 {
                self.replaced.iter().for_each(|&node| guest.declare_gone(node));
            }
        } else {
            self.review_application(run, &peers);
        }
    }

    fn knows_of_view_without_us(&self, peer: &Description, ours: &GuestStatus) -> bool {
        let (me, view) = (self.node.me.id, ours.roster.view);
        match peer.guest(ours.run) {
            Some(theirs) => theirs.roster.view > view && theirs.roster.member(me).is_none(),
            // A record that names none of our members may be of a resume that came to nothing.
            None => self.ask_for_record(peer.member.address, ours.run).is_some_and(|record| {
                let is_ours = record.members.iter().any(|&member| ours.roster.member(member).is_some());
                is_ours && record.id > view && !record.members.contains(&me)
            }),
        }
    }

    /// Whether so many members are gone for good that this node holds nothing of use, though nobody has a record of why.
    fn is_deserted(&mut self, peers: &[Description], ours: &GuestStatus) -> bool {
        let is_replaced =
            |address, id| peers.iter().any(|it| it.member.address == address && it.member.id != id);
        let members = || ours.roster.members();
        self.replaced.extend(members().filter(|it| is_replaced(it.address, it.id)).map(|it| it.id));
        let (count, replaced) =
            (members().count(), members().filter(|it| self.replaced.contains(&it.id)).count());
        // Any other member that is silent may come back, so only the replaced ones count against the guest.
        let may_go_on =
            ours.awaited.is_empty() || ours.outlivable.is_some() || ours.roster.may_lose_two && replaced <= 2;
        is_beyond_hope(count, replaced, matches!(ours.suspension, Suspension::Saving(_)) && !may_go_on)
    }

    /// A joiner may wait for as long as a rebuild takes, but only for a guest that is still the one that it is calling.
    fn review_application(&mut self, run: RunId, peers: &[Description]) {
        let has_contact =
            |roster: &Roster| self.contacts.iter().any(|&contact| roster.member(contact).is_some());
        let has_hope = peers.iter().filter_map(|peer| peer.guest(run)).any(|theirs| {
            theirs.roster.member(self.node.me.id).is_some()
                || takes_joiners(theirs) && has_contact(&theirs.roster)
        });
        self.hopeless_rounds = if has_hope { 0 } else { self.hopeless_rounds + 1 };
        if self.hopeless_rounds > ROUNDS_BEFORE_GIVING_UP - ROUNDS_BEFORE_ASKING {
            self.node.part(Parting::NobodyToJoin);
        } else if self.troubled_rounds.is_multiple_of(ROUNDS_BETWEEN_NOTICES) {
            tracing::warn!(
                "still waiting to join: the guest must finish any rebuild or move, and every member must reach this \
                 node at {}; to give up, send it SIGTERM",
                self.node.me.address
            );
        }
    }

    /// The next life of this node may find that all of its `--peers` have been replaced.
    fn remember_members(&mut self, status: &GuestStatus) {
        if self.view.replace(status.roster.view) != Some(status.roster.view) {
            self.replaced.clear();
            self.set_peers(status.roster.members().map(|member| member.address));
            if let Err(error) = save_json(&self.node.folder().peers(), &self.peers) {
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
        let ask = |peer| call(node, peer)?.describe();
        thread::scope(|scope| {
            let begin = |&peer| (peer, thread::Builder::new().spawn_scoped(scope, move || ask(peer)));
            let asking = Vec::from_iter(self.peers[..count].iter().map(begin));
            let answers = asking.into_iter().map(|(peer, thread)| match thread {
                Ok(thread) => thread.join().expect("a panic ends the process"),
                // Linux refuses a new thread while the node starts its next life.
                Err(_) => ask(peer),
            });
            answers.collect()
        })
    }

    /// The newest view of a run that a peer's folder has on record.
    fn ask_for_record(&self, peer: SocketAddr, run: RunId) -> Option<ViewRecord> {
        match call(self.node, peer).ok()?.call(&Request::Holdings(run)) {
            Ok(Reply::Holdings(holdings)) => holdings.newest,
            _ => None,
        }
    }
}

pub(crate) fn call(node: &Node, peer: SocketAddr) -> Result<Connection, CallError> {
    Connection::open(node.route_to(peer), &node.keys, TIMEOUT)
}

/// A frozen member can admit nobody, and may be the last of a view that ended long ago.
fn takes_joiners(status: &GuestStatus) -> bool {
    status.roster.protect
        && !matches!(status.state, GuestState::Frozen | GuestState::Stopped)
        && !matches!(status.suspension, Suspension::Saving(_) | Suspension::Done)
}

/// No view outlives two of its members. A guest that has only lost them stays frozen for the operator to see, while half of
/// its members are left. One that was being saved has more likely been suspended, and a resume needs its nodes idle.
fn is_beyond_hope(members: usize, replaced: usize, is_saving: bool) -> bool {
    2 * replaced > members || is_saving && replaced >= (members - 1).clamp(1, 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn member_never_leaves_a_view_that_could_go_on() {
        for (members, is_saving) in (3..20).flat_map(|members| [(members, false), (members, true)]) {
            assert!(!is_beyond_hope(members, 1, is_saving));
            assert!(is_beyond_hope(members, members - 1, is_saving));
        }
        assert!(!is_beyond_hope(1, 0, true) && !is_beyond_hope(2, 1, false) && is_beyond_hope(2, 1, true));
    }
}
