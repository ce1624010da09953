//! Markers: telling each node when a lane has brought it all that an epoch will.
//!
//! In a small cluster every node marks every lane to every peer, which takes one hop. In a large one that would be
//! nearly all of the traffic. So a node marks only the peers that it has sent something to, and names them to the
//! lane's *teller*. When the teller has heard from every member, it tells each how many markers are due.
//!
//! The urgent lane's teller marks everyone, which is how one node's cut reaches all. It also adds up the tallies.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};

use rustc_hash::FxHashMap;
use spanvm_membership::View;
use spanvm_units::{Lane, NodeId};

use super::Machine;
use super::epochs::Staging;
use crate::steering::Tally;
use crate::wire::{Message, Refused};

/// The peers that are owed a marker.
pub(super) struct Audience(FxHashMap<NodeId, [AtomicBool; Lane::ALL.len()]>);

/// What a teller has heard of one lane, for the epoch that is being staged.
#[derive(Default)]
pub(super) struct Census {
    heard: usize,
    due: FxHashMap<NodeId, u32>,
    tally: Tally,
}

impl Audience {
    pub fn new(view: &View, me: NodeId) -> Self {
        Self(view.peers_of(me).map(|peer| (peer, Default::default())).collect())
    }

    /// A message has been queued. So it either comes before a marker that is being sent, or is owed the next.
    /// Its stamp does not matter, since some that are stamped with the new epoch carry the old one's writes.
    pub fn note(&self, to: NodeId, lane: Lane) {
        self.0.get(&to).into_iter().for_each(|flags| flags[lane as usize].store(true, Release));
    }

    fn take(&self, lane: Lane, with_everyone: bool) -> Vec<NodeId> {
        let owed =
            self.0.iter().filter(|(_, flags)| flags[lane as usize].swap(false, Acquire) || with_everyone);
        owed.map(|(&peer, _)| peer).collect()
    }
}

impl Machine {
    /// This node has nothing more on a lane for the epoch that is being staged. Only the urgent lane has a tally.
    pub(super) fn send_markers(&self, staging: &mut Staging, lane: Lane, tally: Option<Tally>) {
        let (me, teller) = (self.cx.me, self.teller_of(lane));
        let Some(audience) = &self.audience else {
            tally.into_iter().for_each(|tally| self.gathering.handle_tally(tally));
            let marker = || tally.map_or(Message::Marker(lane), Message::Tally);
            return self.view.peers_of(me).for_each(|peer| self.send(peer, marker()));
        };
        let peers = audience.take(lane, (lane, teller) == (Lane::Urgent, me));
        peers.iter().for_each(|&peer| self.send(peer, Message::Marker(lane)));
        match teller == me {
            true => self.count_marked(staging, lane, &peers, tally).expect("this node is the teller"),
            false => self.send(teller, Message::Marked(lane, peers, tally)),
        }
    }

    pub(super) fn handle_marker(&self, lane: Lane, tally: Option<Tally>) -> Result<(), Refused> {
        self.in_staging(|staging| {
            staging.epochs.handle_marker(lane)?;
            tally.into_iter().for_each(|tally| self.gathering.handle_tally(tally));
            Ok(())
        })
    }

    pub(super) fn count_marked(
        &self,
        staging: &mut Staging,
        lane: Lane,
        peers: &[NodeId],
        tally: Option<Tally>,
    ) -> Result<(), Refused> {
        if self.audience.is_none() || self.teller_of(lane) != self.cx.me || staging.epochs.staging().is_none()
        {
            return Err(Refused::Misplaced("a word for a teller"));
        }
        let census = &mut staging.censuses[lane as usize];
        peers.iter().for_each(|&peer| *census.due.entry(peer).or_default() += 1);
        census.tally.merge(tally.unwrap_or_default());
        census.heard += 1;
        if census.heard < self.view.members.len() {
            return Ok(());
        }
        let census = std::mem::take(census);
        let (due, sum) = (|node| census.due.get(&node).copied().unwrap_or(0), tally.and(Some(census.tally)));
        self.view
            .peers_of(self.cx.me)
            .for_each(|peer| self.send(peer, Message::MarkersDue(lane, due(peer), sum)));
        self.expect_markers(staging, lane, due(self.cx.me), sum)
    }

    pub(super) fn expect_markers(
        &self,
        staging: &mut Staging,
        lane: Lane,
        count: u32,
        tally: Option<Tally>,
    ) -> Result<(), Refused> {
        staging.epochs.expect_markers(lane, count as usize)?;
        tally.into_iter().for_each(|tally| self.gathering.handle_tally(tally));
        Ok(())
    }

    /// Each lane has its own, and none is the oldest member, which usually leads the log and has the devices.
    fn teller_of(&self, lane: Lane) -> NodeId {
        self.view.members[(lane as usize + 1) % self.view.members.len()].id
    }
}
