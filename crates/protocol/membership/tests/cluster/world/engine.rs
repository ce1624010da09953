//! A model of the engine: it cuts epochs, stages each once every peer has cut it, and obeys events.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use spanvm_membership::{Departure, Event, Staged, View};
use spanvm_units::{Epoch, NodeId, ViewId};

const MAX_OPEN_EPOCHS: u64 = 2;

#[derive(Default)]
pub struct Engine {
    pub view: Option<Arc<View>>,
    pub committed: Epoch,
    pub is_frozen: bool,
    pub freezes: u32,
    pub departure: Option<Departure>,
    pub lanes: BTreeSet<NodeId>,
    pub is_quiescing: bool,
    /// Whether it puts planned views off, as a real one does after a failover.
    pub is_in_grace: bool,
    /// When this node's seeding and rebuilding will be done.
    pub whole_at: Duration,
    pub next_cut_at: Duration,
    /// Whether its seeding waits for the claimants.
    pub is_seeding_held: bool,
    /// The room that its folder really has, if it has ever changed.
    pub spill_pages: Option<u32>,
    /// Whether its folder hangs, so that no claim is answered.
    pub has_hung_folder: bool,
    /// The last view in which one was.
    pub claimed: ViewId,
    /// Whether its disk is full or hangs.
    pub has_bad_disk: bool,
    pub has_slow_disk: bool,
    pub disk_stopped_at: Option<Duration>,
    /// How much longer than memory a replica takes to be filled from this node.
    pub fill_lag: Duration,
    last_cut: Epoch,
    said_whole: bool,
    unstaged: VecDeque<(Epoch, Staged)>,
    markers: BTreeMap<(ViewId, Epoch), usize>,
}

impl Engine {
    pub fn handle_event(&mut self, event: Event) {
        assert!(self.departure.is_none(), "{event:?} after the node was dropped");
        match event {
            Event::Committed(epoch) => {
                assert_eq!(epoch, self.committed.next());
                self.committed = epoch;
            }
            Event::Enter(view) => self.enter(view),
            Event::Seed | Event::DropUnseeded => assert!(std::mem::take(&mut self.is_seeding_held)),
            Event::Hurry => assert!(self.is_quiescing),
            Event::Quiesce => assert!(!std::mem::replace(&mut self.is_quiescing, true)),
            Event::Freeze(_) => {
                assert!(!std::mem::replace(&mut self.is_frozen, true));
                self.freezes += 1;
            }
            Event::Thaw => {
                assert!(self.is_frozen || self.is_quiescing);
                (self.is_frozen, self.is_quiescing) = (false, false);
            }
            Event::Dropped(departure) => self.departure = Some(departure),
            Event::Connect(member) => assert!(self.lanes.insert(member.id)),
            Event::Disconnect(node) => {
                assert!(self.lanes.remove(&node));
            }
            Event::Probe(_) | Event::ProtectionChanged | Event::Repaired => {}
        }
    }

    pub fn enter(&mut self, view: Arc<View>) {
        let epoch = view.resume.as_ref().map_or(Epoch(0), |resume| resume.epoch);
        if let Some(before) = &self.view {
            assert_eq!((view.id, epoch), (before.id.next(), self.committed));
        }
        (self.committed, self.last_cut, self.is_quiescing) = (epoch, epoch, false);
        (self.said_whole, self.is_seeding_held) = (false, !view.claimants().is_empty());
        self.unstaged.clear();
        self.markers.retain(|&(id, _), _| id >= view.id);
        self.view = Some(view);
    }

    pub fn handle_marker(&mut self, view: ViewId, epoch: Epoch) {
        *self.markers.entry((view, epoch)).or_default() += 1;
    }

    /// Cuts when it is time to, when its seeding is done, or when a peer has.
    pub fn poll_cut(&mut self, now: Duration) -> Option<(ViewId, Epoch)> {
        let next = (self.view.as_ref().filter(|view| view.shape.protect)?.id, self.last_cut.next());
        let has_room = self.last_cut.0 < self.committed.0 + MAX_OPEN_EPOCHS;
        let is_whole = now >= self.whole_at && !self.is_seeding_held;
        let has_become_whole = is_whole && !self.said_whole;
        let is_due = (now >= self.next_cut_at || has_become_whole) && has_room && !self.is_frozen;
        (is_due || self.markers.contains_key(&next)).then(|| {
            (self.last_cut, self.said_whole) = (next.1, is_whole);
            self.unstaged.push_back((
                next.1,
                Staged { whole: self.said_whole, quiesced: self.is_quiescing && !self.is_in_grace },
            ));
            next
        })
    }

    pub fn poll_staged(&mut self) -> Option<(ViewId, Epoch, Staged)> {
        let (view, &(epoch, staged)) = (self.view.as_ref()?, self.unstaged.front()?);
        (self.markers.get(&(view.id, epoch)) == Some(&(view.members.len() - 1))).then(|| {
            self.markers.remove(&(view.id, epoch));
            self.unstaged.pop_front();
            (view.id, epoch, staged)
        })
    }
}
