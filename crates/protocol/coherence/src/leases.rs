//! Leases on blank extents, under which clearing memory is no work.
//!
//! An *extent* is an aligned run of pages with one home. It is *blank* if it held only zeros when the view began, and nobody has
//! asked to write any of it since. A *lease* is a node's right to rely on that. A store of zeros changes nothing there, so a
//! node with a lease skips it, and needs no page, frame or undo.
//!
//! - The first request to write *closes* the extent for the rest of the view. It waits until every lease has come back.
//! - A lease goes back only when no vCPU *uses* it. So each skipped store falls in a time in which nobody could write.
//! - A node asks once, so a vCPU that waits for the answer always goes on.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use spanvm_units::{NodeId, PageNumber, VcpuId};

use crate::Violation;

/// An aligned run of pages with one home.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Extent {
    /// Its first page.
    pub first: PageNumber,
    /// Its home.
    pub home: NodeId,
}

/// What two nodes say about an extent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LeaseMessage {
    /// The sender wants a lease.
    Request,
    /// It has one.
    Grant,
    /// It will never have one.
    Refusal,
    /// It must give its lease back.
    Recall,
    /// It does so, asked or not.
    Release,
}

/// What a node must do for its leases, in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum LeaseAction {
    /// Send a message to another node.
    Send(NodeId, Extent, LeaseMessage),
    /// This node has no lease on the extent, has given none, and will never have or give one. The caller remembers that.
    Close(Extent),
    /// A vCPU's request has been answered.
    Wake(VcpuId),
    /// Requests to write this page may be served.
    Admit(PageNumber),
}

/// The leases that a node holds, and those that it has given as a home. It must not be asked to use or grant a closed extent.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Leases {
    me: NodeId,
    held: BTreeMap<PageNumber, Held>,
    given: BTreeMap<PageNumber, Given>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Held {
    /// It is granted once there are none.
    waiters: BTreeSet<VcpuId>,
    users: u16,
    is_ending: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Given {
    holders: BTreeSet<NodeId>,
    /// The pages that somebody waits to write. The leases have been recalled if there are any.
    wanted: BTreeSet<PageNumber>,
}

type Out = Vec<LeaseAction>;

impl LeaseMessage {
    /// Whether it goes to the extent's home. The others come from there.
    pub fn is_for_home(self) -> bool {
        matches!(self, Self::Request | Self::Release)
    }
}

impl Leases {
    /// Those of a node at the start of a view.
    pub fn new(me: NodeId) -> Self {
        Self { me, held: BTreeMap::new(), given: BTreeMap::new() }
    }

    /// Whether this node has asked for a lease, and has not given it back.
    pub fn has_asked(&self, extent: Extent) -> bool {
        self.held.contains_key(&extent.first)
    }

    /// Asks for a lease, for the sake of a vCPU. `is_blank` counts only if this node is the home.
    pub fn ask(&mut self, extent: Extent, vcpu: VcpuId, is_blank: bool, out: &mut Out) {
        self.held.insert(extent.first, Held { waiters: [vcpu].into(), ..Held::default() });
        match extent.home == self.me {
            true => self.answer(extent, self.me, is_blank, out),
            false => out.push(LeaseAction::Send(extent.home, extent, LeaseMessage::Request)),
        }
    }

    /// Says whether a vCPU may skip its stores of zeros until [`Leases::end_use`]. If that is not known, it will be woken.
    pub fn begin_use(&mut self, extent: Extent, vcpu: VcpuId) -> Option<bool> {
        let Some(held) = self.held.get_mut(&extent.first).filter(|held| !held.is_ending) else {
            return Some(false);
        };
        if !held.waiters.is_empty() {
            held.waiters.insert(vcpu);
            return None;
        }
        held.users += 1;
        Some(true)
    }

    /// A vCPU skips no more stores, and all that it has stored before can be seen.
    pub fn end_use(&mut self, extent: Extent, out: &mut Out) {
        self.held.get_mut(&extent.first).expect("a lease that is used is held").users -= 1;
        self.release_if_due(extent, out);
    }

    /// This node wants to write a page, or as its home has been asked to let another. Says whether the home may go ahead.
    /// If not, [`LeaseAction::Admit`] follows.
    pub fn handle_write(&mut self, extent: Extent, page: PageNumber, out: &mut Out) -> bool {
        if !self.has_asked(extent) && !self.given.contains_key(&extent.first) {
            out.push(LeaseAction::Close(extent));
        }
        self.end(extent, out);
        let Some(Given { holders, wanted }) = self.given.get_mut(&extent.first) else { return true };
        let others = holders.iter().filter(|&&holder| holder != self.me && wanted.is_empty());
        out.extend(others.map(|&holder| LeaseAction::Send(holder, extent, LeaseMessage::Recall)));
        wanted.insert(page);
        false
    }

    /// Takes a message. For a request, `is_blank` says that the extent is not closed, and held only zeros when the view began.
    pub fn handle_message(
        &mut self,
        from: NodeId,
        extent: Extent,
        message: LeaseMessage,
        is_blank: bool,
        out: &mut Out,
    ) -> Result<(), Violation> {
        let first = extent.first;
        match message {
            LeaseMessage::Request => self.answer(extent, from, is_blank, out),
            LeaseMessage::Grant | LeaseMessage::Refusal => {
                let asked = self.held.get_mut(&first).filter(|held| !held.waiters.is_empty());
                let waiters = std::mem::take(&mut asked.ok_or(Violation::NotRequested(first))?.waiters);
                match message {
                    LeaseMessage::Grant => self.release_if_due(extent, out),
                    _ => self.forget(extent, out),
                }
                out.extend(waiters.into_iter().filter(|_| from != self.me).map(LeaseAction::Wake));
            }
            LeaseMessage::Recall => self.end(extent, out),
            LeaseMessage::Release => {
                let given = self.given.get_mut(&first).ok_or(Violation::NotHeld(first))?;
                given.holders.take(&from).ok_or(Violation::NotHeld(first))?;
                if given.holders.is_empty() {
                    out.push(LeaseAction::Close(extent));
                    out.extend(given.wanted.iter().copied().map(LeaseAction::Admit));
                    self.given.remove(&first);
                }
            }
        }
        Ok(())
    }

    fn answer(&mut self, extent: Extent, to: NodeId, is_blank: bool, out: &mut Out) {
        if !is_blank || self.given.get(&extent.first).is_some_and(|given| !given.wanted.is_empty()) {
            return self.tell(to, extent, LeaseMessage::Refusal, out);
        }
        self.given.entry(extent.first).or_default().holders.insert(to);
        self.tell(to, extent, LeaseMessage::Grant, out);
    }

    /// Gives this node's lease back as soon as it can. If a release has crossed a recall, there is none.
    fn end(&mut self, extent: Extent, out: &mut Out) {
        if let Some(held) = self.held.get_mut(&extent.first) {
            held.is_ending = true;
            self.release_if_due(extent, out);
        }
    }

    fn release_if_due(&mut self, extent: Extent, out: &mut Out) {
        if self.held[&extent.first] == (Held { is_ending: true, ..Held::default() }) {
            self.forget(extent, out);
            self.tell(extent.home, extent, LeaseMessage::Release, out);
        }
    }

    fn forget(&mut self, extent: Extent, out: &mut Out) {
        self.held.remove(&extent.first);
        if !self.given.contains_key(&extent.first) {
            out.push(LeaseAction::Close(extent));
        }
    }

    fn tell(&mut self, to: NodeId, extent: Extent, message: LeaseMessage, out: &mut Out) {
        match to == self.me {
            true => self.handle_message(to, extent, message, false, out).expect("a node keeps its own rules"),
            false => out.push(LeaseAction::Send(to, extent, message)),
        }
    }
}
