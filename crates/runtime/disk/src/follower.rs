//! Another replica, as the primary sees it: the state of its copy, and the orders that it has yet to answer.

use std::collections::VecDeque;

use spanvm_units::{NodeId, Replica, ViewId};

use crate::fill::Fill;
use crate::keeper::Keeper;
use crate::message::{Body, Message, Order, Outcome};
use crate::{Outside, Stamp, Storage};

/// How many of a fill's orders may be unanswered. It bounds what checkpoints can queue behind on the lane.
const FILL_WINDOW: usize = 8;
/// For how many ticks a copy that is not sealed may hold changes up without giving any answer.
const PATIENCE_TICKS: u32 = 12;

pub(crate) struct Follower {
    pub node: NodeId,
    copy: CopyState,
    unanswered: VecDeque<Sent>,
    silent_ticks: u32,
}

enum CopyState {
    Sealed,
    Filling(Fill),
    Abandoned(String),
}

/// What an order was sent for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Sent {
    Change(u64),
    /// A change that no longer waits for this answer.
    Released,
    Mend,
    Fill,
    Seal,
}

impl Follower {
    pub fn new(replica: &Replica) -> Self {
        let copy = if replica.seeded { CopyState::Sealed } else { CopyState::Filling(Fill::default()) };
        Self { node: replica.node, copy, unanswered: VecDeque::new(), silent_ticks: 0 }
    }

    pub fn is_sealed(&self) -> bool {
        matches!(self.copy, CopyState::Sealed)
    }

    /// Why it gets no orders for now, if it does not.
    pub fn abandoned(&self) -> Option<&str> {
        if let CopyState::Abandoned(why) = &self.copy { Some(why) } else { None }
    }

    pub fn send(&mut self, view: ViewId, order: Order, purpose: Sent, out: &mut impl Outside) {
        self.unanswered.push_back(purpose);
        out.send(self.node, Message { view, body: Body::Order(order) });
    }

    /// Returns what has been answered.
    pub fn handle_answer(&mut self, outcome: &Outcome) -> Option<Sent> {
        let sent = self.unanswered.pop_front()?;
        self.silent_ticks = 0;
        match (&self.copy, outcome) {
            (CopyState::Filling(_), Err(why)) => self.copy = CopyState::Abandoned(why.clone()),
            (CopyState::Filling(_), Ok(())) if sent == Sent::Seal => self.copy = CopyState::Sealed,
            _ => {}
        }
        Some(sent)
    }

    /// Gives up on a copy whose disk has hung while it was being filled, and returns the changes that waited for it.
    /// Once a seal is on its way it is too late, since recovery would trust that copy.
    pub fn release_if_silent(&mut self) -> Vec<u64> {
        let holds_up = self.unanswered.iter().any(|sent| matches!(sent, Sent::Change(_)));
        self.silent_ticks = if holds_up { self.silent_ticks.saturating_add(1) } else { 0 };
        if self.silent_ticks < PATIENCE_TICKS || self.is_sealed() || self.unanswered.contains(&Sent::Seal) {
            return Vec::new();
        }
        self.copy = CopyState::Abandoned("its disk does not answer".into());
        let waiting = self.unanswered.iter_mut().map(|sent| std::mem::replace(sent, Sent::Released));
        waiting.filter_map(|sent| if let Sent::Change(id) = sent { Some(id) } else { None }).collect()
    }

    pub fn restart_abandoned_fill(&mut self) {
        if self.abandoned().is_some() && self.unanswered.is_empty() {
            self.copy = CopyState::Filling(Fill::default());
        }
    }

    pub fn continue_fill(&mut self, own: &mut Keeper<impl Storage>, stamp: Stamp, out: &mut impl Outside) {
        // A seal that is on its way must be heard out, whatever happens to the source meanwhile.
        while let CopyState::Filling(fill) = &mut self.copy
            && !self.unanswered.contains(&Sent::Seal)
            && let in_flight @ 0..FILL_WINDOW =
                self.unanswered.iter().filter(|&&sent| sent == Sent::Fill).count()
        {
            match fill.next_order(own, stamp) {
                // Only a disk that has shown that it works is sent a seal.
                Ok(Order::Seal(_)) if in_flight > 0 => return,
                Ok(seal @ Order::Seal(_)) => self.send(own.view.id, seal, Sent::Seal, out),
                Ok(order) => self.send(own.view.id, order, Sent::Fill, out),
                Err(error) => self.copy = CopyState::Abandoned(format!("the source failed: {error}")),
            }
        }
    }
}
