//! Another replica, as the primary sees it: the state of its copy, and the orders that it has yet to answer.

use std::collections::VecDeque;

use spanvm_units::{NodeId, Replica, ViewId};

use crate::fill::Fill;
use crate::keeper::Keeper;
use crate::message::{Body, Message, Order, Outcome};
use crate::{Outside, Span, Stamp, Storage};

/// How many of a fill's orders may be unanswered. It bounds what checkpoints can queue behind on the lane.
const FILL_WINDOW: usize = 8;
/// How far a copy that is being filled may fall behind the guest's changes before they wait for it.
const BACKLOG_BYTES: usize = 8 << 20;

pub(crate) struct Follower {
    pub node: NodeId,
    copy: CopyState,
    unanswered: VecDeque<Sent>,
    /// The guest's reads that it has yet to answer, by their ids.
    pub reads: VecDeque<(u64, Span)>,
    /// For how many ticks it has had a change to make, until its first answer.
    unheard_ticks: Option<u32>,
    /// Why the primary's copy cannot be read for the fill, and for how many ticks that has been so.
    source_failure: Option<(String, u32)>,
}

enum CopyState {
    Sealed,
    Filling(Fill),
    /// Its fill has failed. It gets no more orders, and the log is to give it up.
    Abandoned,
}

/// What an order was sent for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Sent {
    Change(u64),
    /// A change of so many bytes that does not wait for this answer, since the seal that comes after it will cover it.
    Backlog(usize),
    /// A change that no longer waits for this answer.
    Released,
    Mend,
    Fill,
    Seal,
}

impl Follower {
    pub fn new(replica: &Replica) -> Self {
        let copy = if replica.seeded { CopyState::Sealed } else { CopyState::Filling(Fill::default()) };
        Self {
            node: replica.node,
            copy,
            unanswered: VecDeque::new(),
            reads: VecDeque::new(),
            unheard_ticks: Some(0),
            source_failure: None,
        }
    }

    pub fn is_sealed(&self) -> bool {
        matches!(self.copy, CopyState::Sealed)
    }

    pub fn is_abandoned(&self) -> bool {
        matches!(self.copy, CopyState::Abandoned)
    }

    pub fn takes_changes(&self) -> bool {
        self.is_sealed() || matches!(&self.copy, CopyState::Filling(fill) if fill.has_begun())
    }

    pub fn has_answered(&self) -> bool {
        self.unheard_ticks.is_none()
    }

    pub fn unheard_ticks(&self) -> u32 {
        self.unheard_ticks.unwrap_or(0)
    }

    pub fn source_failure(&self) -> Option<(&str, u32)> {
        self.source_failure.as_ref().map(|(why, ticks)| (why.as_str(), *ticks))
    }

    pub fn send(&mut self, view: ViewId, order: Order, purpose: Sent, out: &mut impl Outside) {
        self.unanswered.push_back(purpose);
        out.send(self.node, Message { view, body: Body::Order(order) });
    }

    pub fn send_read(&mut self, view: ViewId, id: u64, span: Span, out: &mut impl Outside) {
        self.reads.push_back((id, span));
        out.send(self.node, Message { view, body: Body::Fetch(span) });
    }

    /// Says whether the change must wait for the answer. It must if the copy may have a seal, which recovery would trust.
    pub fn send_change(&mut self, view: ViewId, id: u64, order: Order, out: &mut impl Outside) -> bool {
        let bytes = order.queued_bytes();
        let is_awaited = self.is_sealed()
            || self.unanswered.contains(&Sent::Seal)
            || self.backlog_bytes() + bytes > BACKLOG_BYTES;
        self.send(view, order, if is_awaited { Sent::Change(id) } else { Sent::Backlog(bytes) }, out);
        is_awaited
    }

    fn backlog_bytes(&self) -> usize {
        self.unanswered.iter().map(|sent| if let Sent::Backlog(bytes) = sent { *bytes } else { 0 }).sum()
    }

    /// Returns what has been answered.
    pub fn handle_answer(&mut self, outcome: &Outcome) -> Option<Sent> {
        let sent = self.unanswered.pop_front()?;
        self.unheard_ticks = None;
        match (&self.copy, outcome) {
            (CopyState::Filling(_), Err(_)) => self.copy = CopyState::Abandoned,
            (CopyState::Filling(_), Ok(())) if sent == Sent::Seal => self.copy = CopyState::Sealed,
            _ => {}
        }
        Some(sent)
    }

    pub fn handle_tick(&mut self) {
        let has_change =
            self.unanswered.iter().any(|sent| matches!(sent, Sent::Change(_) | Sent::Backlog(_)));
        self.unheard_ticks.iter_mut().for_each(|ticks| *ticks += u32::from(has_change));
        self.source_failure.iter_mut().for_each(|(_, ticks)| *ticks += 1);
    }

    /// The changes are about to be made again, so the answers that are on their way count for nothing.
    pub fn release_changes(&mut self) {
        let changes = self.unanswered.iter_mut().filter(|sent| matches!(sent, Sent::Change(_)));
        changes.for_each(|sent| *sent = Sent::Released);
    }

    pub fn continue_fill(&mut self, own: &mut Keeper<impl Storage>, stamp: Stamp, out: &mut impl Outside) {
        // A primary with no copy leaves the fill to the next view, so its failure is no reason to give anything up.
        if !own.is_replica() {
            self.source_failure = None;
            return;
        }
        // A seal that is on its way must be heard out, whatever happens to the source meanwhile.
        while let CopyState::Filling(fill) = &mut self.copy
            && !self.unanswered.contains(&Sent::Seal)
            && let in_flight @ 0..FILL_WINDOW =
                self.unanswered.iter().filter(|&&sent| sent == Sent::Fill).count()
        {
            let order = match fill.next_order(own, stamp) {
                Ok(order) => order,
                Err(error) => {
                    self.source_failure.get_or_insert((format!("its replica cannot be filled: {error}"), 0));
                    return;
                }
            };
            self.source_failure = None;
            match order {
                // Only a disk that has shown that it works is sent a seal.
                Order::Seal(_) if in_flight > 0 => return,
                Order::Seal(_) => self.send(own.view.id, order, Sent::Seal, out),
                _ => self.send(own.view.id, order, Sent::Fill, out),
            }
        }
    }
}
