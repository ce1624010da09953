//! One node's part in replication, as a state machine with no socket, thread or clock.
//!
//! Everything that comes in carries its view. An older one is dropped, and a newer one waits until this node has
//! entered it. So a primary that has been replaced can reach only a replica that has not yet heard from its
//! successor, and only with committed changes, which the successor is about to make again.

use std::io;
use std::time::Duration;

use spanvm_board::{DiskError, DiskRequest};
use spanvm_protection::redo::Point;
use spanvm_units::{DiskNews, NodeId, Ruling, ViewId};

use crate::keeper::Keeper;
use crate::message::{Body, Message};
use crate::primary::Primary;
use crate::{CopySize, FlushNumber, RunId, Storage, ViewRecord};

/// Where the state machine's actions go.
pub trait Outside {
    /// Sends a message, in order and reliably.
    fn send(&mut self, to: NodeId, message: Message);
    /// Reports a request that was submitted in `view`. Only a read has data.
    fn done(&mut self, view: ViewId, id: u64, result: Result<Vec<u8>, DiskError>);
}

/// How the disks are, as far as one node knows.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Health {
    /// Nothing has failed.
    #[default]
    Good,
    /// Something has failed that the operator should hear of.
    Degraded(String),
    /// This node is a replica, and its disk has finished nothing for so long. The guest's writes wait for it.
    Stalled(Duration),
}

enum Input {
    Requests(Vec<DiskRequest>),
    Message(NodeId, Body),
}

/// The state machine.
pub struct Replication<S> {
    keeper: Keeper<S>,
    /// Present while this node has the devices.
    primary: Option<Primary>,
    /// Inputs from later views. No sender goes far without an answer, which bounds them.
    early: Vec<(ViewId, Input)>,
    /// That of this node's sealed copy, or else what the primary last said.
    copy_size: CopySize,
    mark: Point,
}

impl<S: Storage> Replication<S> {
    /// A node that is in no view yet. If its first view calls it seeded, `storage` must have that copy open.
    pub fn new(me: NodeId, storage: S) -> Self {
        Self {
            keeper: Keeper::new(me, storage),
            primary: None,
            early: Vec::new(),
            copy_size: CopySize::default(),
            mark: Point::default(),
        }
    }

    /// Forgets every request of the view before. The caller submits again those that its checkpoint holds.
    pub fn enter_view(&mut self, view: ViewRecord, out: &mut impl Outside) {
        if view.id <= self.keeper.view.id {
            return;
        }
        let follows_loss = view.follows_loss(&self.keeper.view);
        self.primary = (view.primary == self.keeper.me).then(|| Primary::new(&view, follows_loss));
        self.keeper.enter_view(view);
        self.spread_record(out);
        self.advance(out);
        for (view, input) in std::mem::take(&mut self.early) {
            self.handle(view, input, out);
        }
    }

    /// Carries out requests together, on the node with the devices. Changes come in the order of their ids, once in each
    /// view, and only after their epoch has committed.
    pub fn submit(&mut self, view: ViewId, requests: Vec<DiskRequest>, out: &mut impl Outside) {
        self.handle(view, Input::Requests(requests), out);
    }

    /// Takes the durable mark that has released the next requests.
    pub fn handle_mark(&mut self, mark: Point) {
        self.mark = mark;
    }

    /// Takes a message from another node.
    pub fn handle_message(&mut self, from: NodeId, message: Message, out: &mut impl Outside) {
        self.handle(message.view, Input::Message(from, message.body), out);
    }

    /// Takes the log's word, in the order in which it was given. Only the primary acts on it.
    pub fn handle_ruling(&mut self, ruling: &Ruling, out: &mut impl Outside) {
        if ruling.view != self.keeper.view.id || self.primary.is_none() {
            return;
        }
        let has_given_up = ruling.replicas.len() < self.keeper.view.replicas.len();
        self.keeper.keep_replicas(&ruling.replicas);
        self.primary.iter_mut().for_each(|primary| primary.handle_ruling(ruling, &self.keeper.view));
        if has_given_up {
            self.spread_record(out);
            self.primary.iter_mut().for_each(|primary| primary.go_on_with_fewer(&mut self.keeper, out));
        }
        self.advance(out);
    }

    /// What the log is to be told, and in which view.
    pub fn news(&self) -> (ViewId, Vec<(NodeId, DiskNews)>) {
        let view = &self.keeper.view;
        (view.id, self.primary.iter().flat_map(|primary| primary.news(view)).collect())
    }

    /// Tries again whatever has failed. Call it twice a second.
    pub fn handle_tick(&mut self, out: &mut impl Outside) {
        if let Some(primary) = &mut self.primary {
            primary.handle_tick(&mut self.keeper, out);
        }
        if self.sealed_copy().is_some() {
            self.measure_copy();
        }
        self.scrub(out);
    }

    /// Checks one more chunk of this node's copy. Each tick does, so call it only when there is nothing else to do.
    pub fn scrub(&mut self, out: &mut impl Outside) {
        match (self.keeper.scrub(), &mut self.primary) {
            (Ok(()), _) => {}
            (Err(error), Some(primary)) => primary.handle_bad_disk(self.keeper.me, &error.to_string()),
            (Err(error), None) => self.tell_primary(Body::Unreadable(error.to_string()), out),
        }
        self.advance(out);
    }

    /// Tries what this node's disk must do first in a new view, which is to record it.
    pub fn test_disk(&mut self) -> io::Result<()> {
        self.keeper.record_again()
    }

    /// Whether this node has a copy to scrub.
    pub fn can_scrub(&self) -> bool {
        self.keeper.can_scrub()
    }

    /// How much room a copy takes, as far as this node knows.
    pub fn copy_size(&self) -> CopySize {
        self.copy_size
    }

    /// The last change that the guest was told of in this view, if this node has the devices.
    pub fn confirmed(&self) -> FlushNumber {
        self.primary.as_ref().map(Primary::confirmed).unwrap_or_default()
    }

    /// How the disks are.
    pub fn health(&self) -> Health {
        self.primary.as_ref().map_or(Health::Good, Primary::health)
    }

    /// The storage, if its open copy has every change that has been reported in the current view.
    pub fn sealed_copy(&mut self) -> Option<&mut S> {
        (self.keeper.is_replica() && self.keeper.is_whole()).then_some(&mut self.keeper.storage)
    }

    /// Syncs this node's copy and lends its storage, if it is a replica. It must still be in `view`.
    pub fn sync_copy(&mut self, view: ViewId) -> io::Result<Option<&mut S>> {
        if view != self.keeper.view.id {
            return Err(io::Error::other("the guest has gone on"));
        } else if !self.keeper.is_replica() {
            return Ok(None);
        }
        self.keeper.sync_all().map(|()| Some(&mut self.keeper.storage))
    }

    /// The storage, while there is still time to open an imported copy in it.
    pub fn storage_before_first_view(&mut self) -> Option<&mut S> {
        (self.keeper.view.id == ViewId::default()).then_some(&mut self.keeper.storage)
    }

    fn handle(&mut self, view: ViewId, input: Input, out: &mut impl Outside) {
        if view > self.keeper.view.id {
            return self.early.push((view, input));
        }
        if view < self.keeper.view.id {
            return;
        }
        match (input, &mut self.primary) {
            (Input::Requests(requests), Some(primary)) => {
                primary.submit(requests, self.mark, &mut self.keeper, out)
            }
            (Input::Requests(_), None) => panic!("only the node with the devices has disk requests"),
            (Input::Message(from, body), Some(primary)) => {
                primary.handle_message(from, body, &mut self.keeper, out)
            }
            (Input::Message(from, body), None) if from == self.keeper.view.primary => self.obey(body, out),
            (Input::Message(..), _) => {}
        }
        self.advance(out);
    }

    fn obey(&mut self, body: Body, out: &mut impl Outside) {
        match body {
            Body::Order(order) => {
                let outcome = self.keeper.carry_out(&order);
                self.tell_primary(Body::Answer(outcome), out);
            }
            Body::Fetch(span) => {
                let reply = self.keeper.read_for_peer(span);
                self.tell_primary(Body::Fetched(reply.map(Into::into)), out);
            }
            Body::Witness { run, replicas, size } => {
                self.copy_size = size;
                self.keeper.keep_replicas(&replicas);
                self.keeper.free_stale_copies(run);
                self.witness(run);
            }
            Body::Answer(_) | Body::Damaged(_) | Body::Unreadable(_) | Body::Fetched(_) => {}
        }
    }

    fn tell_primary(&self, body: Body, out: &mut impl Outside) {
        out.send(self.keeper.view.primary, Message { view: self.keeper.view.id, body });
    }

    /// Has every member record the view, so that recovery can tell a stale copy even without the current ones.
    fn spread_record(&mut self, out: &mut impl Outside) {
        let (Some(_), Some(catalog)) = (&self.primary, self.keeper.storage.catalog()) else { return };
        let run = catalog.run;
        self.measure_copy();
        let view = &self.keeper.view;
        for &member in view.members.iter().filter(|&&member| member != view.primary) {
            let body = Body::Witness { run, replicas: view.replicas.clone(), size: self.copy_size };
            out.send(member, Message { view: view.id, body });
        }
        // A full disk cannot record that its copy is stale, and to free that would hold the guest's changes up.
        if !self.keeper.is_replica() {
            self.keeper.storage.unseal_copy();
        }
        self.witness(run);
    }

    fn measure_copy(&mut self) {
        let Some(promised_bytes) = self.keeper.storage.catalog().map(|it| it.promised_bytes) else { return };
        self.copy_size =
            CopySize { used_bytes: self.keeper.storage.used_bytes().unwrap_or(0), promised_bytes };
    }

    /// A failure costs nothing yet: a replica tries again before its first change, and fails that.
    fn witness(&mut self, run: RunId) {
        if let Err(error) = self.keeper.witness(run) {
            tracing::warn!("cannot record view {}: {error}", self.keeper.view.id);
        }
    }

    fn advance(&mut self, out: &mut impl Outside) {
        if let Some(primary) = &mut self.primary {
            primary.advance(&mut self.keeper, out);
        } else if let Some(span) = self.keeper.take_damage() {
            self.tell_primary(Body::Damaged(span), out);
        }
    }
}
