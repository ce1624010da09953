//! Leases on blank extents, under which memory is cleared, read and filled with no message for each page.
//!
//! An *extent* is an aligned run of pages with one home. It is *blank* if it held only zeros when the view began, and nobody has
//! written or asked to write any of it since. A *lease* is a node's right to rely on that, so it needs no page, frame or undo.
//! Many nodes may have one for reading. A *sole* lease, which is for writing, also lets its holder write, and send the home what it wrote.
//!
//! - The first write, or request to write, *closes* the extent for the rest of the view. A request waits until every lease has come back.
//! - A request to read, or for a lease, waits until a sole lease has come back. The extent is then *shared*, as it is after any request to read:
//!   there is no sole lease on it for the rest of the view. So nobody holds a page of an extent that has one.
//! - A lease goes back only when no vCPU *uses* it, and a sole one has one user at a time. What that wrote is sent before its use ends.
//! - A *guess* asks for a lease ahead of need, and recalls none. A sole lease that a guess has won, and under which nothing has been written, may pass to
//!   one node that needs it, and the extent is then not shared.
//! - Only those three events recall a lease, so a vCPU that asks for itself goes on after the fourth answer at the latest.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use spanvm_units::{Access, NodeId, PageNumber, VcpuId};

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
    Request(Access),
    /// The same, unless another node has a sole one.
    Guess(Access),
    /// Another node has.
    Taken,
    /// It has one, which may allow less.
    Grant(Access),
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
    /// Send a message to a node, which is another unless it is a request.
    Send(NodeId, Extent, LeaseMessage),
    /// This node has no lease on the extent, has given none, and will never have or give one. The caller remembers that.
    Close(Extent),
    /// The same for a sole lease.
    Share(Extent),
    /// This node should make no more guesses at the extent.
    StopGuessing(Extent),
    /// This node now has this lease on the extent, or has asked for it.
    Hold(Extent, Option<Access>),
    /// A vCPU's request has been answered.
    Wake(VcpuId),
    /// Requests for this page may be served.
    Admit(PageNumber),
}

/// What comes of trying to use a lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaseUse {
    /// It may be used for this, until [`Leases::end_use`].
    Begun(Access),
    /// The home has yet to answer.
    Awaited,
    /// There is none to use.
    Denied,
}

/// The leases that a node holds, and those that it has given as a home. It must not be asked to use or grant a closed extent.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Leases {
    me: NodeId,
    held: BTreeMap<PageNumber, Held>,
    given: BTreeMap<PageNumber, Given>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Held {
    /// What was asked for, until it is granted.
    access: Access,
    is_granted: bool,
    waiters: BTreeSet<VcpuId>,
    users: u16,
    is_ending: bool,
    /// Whether this node has written the extent, or asked to.
    is_closing: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Given {
    holders: BTreeSet<NodeId>,
    is_sole: bool,
    is_guess: bool,
    /// Whether somebody has written the extent, or asked to.
    is_closing: bool,
    /// The pages that somebody waits for, and the nodes that wait for a lease, with their offers. The leases have been recalled if there are any.
    wanted: BTreeSet<PageNumber>,
    askers: BTreeMap<NodeId, Access>,
}

type Out = Vec<LeaseAction>;

impl LeaseMessage {
    /// Whether it goes to the extent's home. The others come from there.
    pub fn is_for_home(self) -> bool {
        matches!(self, Self::Request(_) | Self::Guess(_) | Self::Release)
    }
}

/// The holder's side.
impl Leases {
    /// Those of a node at the start of a view.
    pub fn new(me: NodeId) -> Self {
        Self { me, held: BTreeMap::new(), given: BTreeMap::new() }
    }

    /// The lease that this node has asked for, and has not given back.
    pub fn held(&self, extent: Extent) -> Option<Access> {
        self.held.get(&extent.first).map(|held| held.access)
    }

    /// Asks for a lease, unless this node has. The request may wait at the home while later messages pass it, and so is sent even to this node.
    pub fn ask(&mut self, extent: Extent, access: Access, is_guess: bool, out: &mut Out) {
        if self.held(extent).is_some() {
            return;
        }
        let (is_granted, waiters, users, is_ending, is_closing) = Default::default();
        self.held.insert(extent.first, Held { access, is_granted, waiters, users, is_ending, is_closing });
        out.push(LeaseAction::Hold(extent, Some(access)));
        let request = if is_guess { LeaseMessage::Guess(access) } else { LeaseMessage::Request(access) };
        out.push(LeaseAction::Send(extent.home, extent, request));
    }

    /// A vCPU wants to use a lease.
    pub fn begin_use(&mut self, extent: Extent) -> LeaseUse {
        match self.held.get_mut(&extent.first).filter(|held| !held.is_ending) {
            Some(held) if !held.is_granted => LeaseUse::Awaited,
            Some(held) if held.access == Access::Read || held.users == 0 => {
                held.users += 1;
                LeaseUse::Begun(held.access)
            }
            _ => LeaseUse::Denied,
        }
    }

    /// Says whether the home has yet to answer. If so, the vCPU will be woken.
    pub fn wait(&mut self, extent: Extent, vcpu: VcpuId) -> bool {
        let asked = self.held.get_mut(&extent.first).filter(|held| !held.is_granted);
        asked.map(|held| held.waiters.insert(vcpu)).is_some()
    }

    /// A vCPU relies on a lease no more. All that it has stored can be seen, and what it has written under the lease has been sent.
    pub fn end_use(&mut self, extent: Extent, has_written: bool, out: &mut Out) {
        let held = self.held.get_mut(&extent.first).expect("a lease that is used is held");
        (held.users, held.is_closing) = (held.users - 1, held.is_closing || has_written);
        self.release_if_due(extent, out);
    }

    /// Gives this node's lease back as soon as it can, if it has one.
    pub fn give_back(&mut self, extent: Extent, out: &mut Out) {
        if let Some(held) = self.held.get_mut(&extent.first).filter(|held| held.is_granted) {
            held.is_ending = true;
            self.release_if_due(extent, out);
        }
    }

    fn handle_answer(
        &mut self,
        extent: Extent,
        answer: LeaseMessage,
        out: &mut Out,
    ) -> Result<(), Violation> {
        let grant = if let LeaseMessage::Grant(access) = answer { Some(access) } else { None };
        let asked = self.held.get_mut(&extent.first).filter(|it| !it.is_granted && grant <= Some(it.access));
        let held = asked.ok_or(Violation::NotRequested(extent.first))?;
        let waiters = std::mem::take(&mut held.waiters);
        match grant {
            Some(access) => {
                out.extend((access < held.access).then_some(LeaseAction::Share(extent)));
                out.push(LeaseAction::Hold(extent, Some(access)));
                (held.access, held.is_granted) = (access, true);
                self.release_if_due(extent, out);
            }
            None => {
                held.is_closing |= answer == LeaseMessage::Refusal;
                out.push(LeaseAction::StopGuessing(extent));
                self.forget(extent, out);
            }
        }
        out.extend(waiters.into_iter().map(LeaseAction::Wake));
        Ok(())
    }

    fn release_if_due(&mut self, extent: Extent, out: &mut Out) {
        let held = &self.held[&extent.first];
        if held.is_granted && held.is_ending && held.users == 0 {
            self.forget(extent, out);
            self.tell(extent.home, extent, LeaseMessage::Release, out);
        }
    }

    fn forget(&mut self, extent: Extent, out: &mut Out) {
        let is_closing = self.held.remove(&extent.first).is_some_and(|held| held.is_closing);
        out.push(LeaseAction::Hold(extent, None));
        if is_closing && !self.given.contains_key(&extent.first) {
            out.push(LeaseAction::Close(extent));
        }
    }
}

/// The home's side, and what comes to both.
impl Leases {
    /// This node wants a page, or as its home has been asked for it. Says whether the home may go ahead.
    /// If not, [`LeaseAction::Admit`] follows.
    pub fn handle_request(
        &mut self,
        extent: Extent,
        page: PageNumber,
        access: Access,
        out: &mut Out,
    ) -> bool {
        let is_write = access == Access::Write;
        if let Some(held) =
            self.held.get_mut(&extent.first).filter(|it| is_write || it.access == Access::Write)
        {
            (held.is_ending, held.is_closing) =
                (held.is_ending || held.is_granted || is_write, held.is_closing || is_write);
            self.release_if_due(extent, out);
        }
        if let Some(given) = self.given.get_mut(&extent.first).filter(|given| is_write || given.is_sole) {
            given.is_closing |= is_write;
            given.recall(self.me, extent, out);
            given.wanted.insert(page);
            return false;
        }
        let least_in_way = if is_write { Access::Read } else { Access::Write };
        if extent.home == self.me || self.held(extent) < Some(least_in_way) {
            out.push(if is_write { LeaseAction::Close(extent) } else { LeaseAction::Share(extent) });
        }
        true
    }

    /// A node has sent this home something that it has written under a lease.
    pub fn handle_written(&mut self, from: NodeId, extent: Extent) -> Result<(), Violation> {
        let given = self.given.get_mut(&extent.first).filter(|it| it.is_sole && it.holders.contains(&from));
        given.ok_or(Violation::NotHeld(extent.first))?.is_closing = true;
        Ok(())
    }

    /// Takes a message. For a request, `offer` is the most that the home would grant if it had given no lease: none if the extent is closed, or
    /// did not begin the view with only zeros, and no sole one if it is shared.
    pub fn handle_message(
        &mut self,
        from: NodeId,
        extent: Extent,
        message: LeaseMessage,
        offer: Option<Access>,
        out: &mut Out,
    ) -> Result<(), Violation> {
        match message {
            LeaseMessage::Request(access) => self.answer(extent, from, offer.min(Some(access)), false, out),
            LeaseMessage::Guess(access) => self.answer(extent, from, offer.min(Some(access)), true, out),
            LeaseMessage::Grant(_) | LeaseMessage::Taken | LeaseMessage::Refusal => {
                self.handle_answer(extent, message, out)?
            }
            // If a release has crossed it, there is no lease, or only a request for the next.
            LeaseMessage::Recall => self.give_back(extent, out),
            LeaseMessage::Release => self.handle_release(from, extent, out)?,
        }
        Ok(())
    }

    fn answer(&mut self, extent: Extent, to: NodeId, offer: Option<Access>, is_guess: bool, out: &mut Out) {
        let is_closing = self.given.get(&extent.first).is_some_and(|given| given.is_closing);
        let Some(offer) = offer.filter(|_| !is_closing) else {
            return self.tell(to, extent, LeaseMessage::Refusal, out);
        };
        let given = self.given.entry(extent.first).or_default();
        if given.is_sole && is_guess {
            return self.tell(to, extent, LeaseMessage::Taken, out);
        } else if given.is_sole {
            given.recall(self.me, extent, out);
            given.askers.insert(to, offer);
            return self.give_back(extent, out);
        }
        let access = if given.holders.is_empty() { offer } else { Access::Read };
        (given.is_sole, given.is_guess) = (access == Access::Write, is_guess);
        given.holders.insert(to);
        self.tell(to, extent, LeaseMessage::Grant(access), out);
    }

    fn handle_release(&mut self, from: NodeId, extent: Extent, out: &mut Out) -> Result<(), Violation> {
        let given = self.given.get_mut(&extent.first).ok_or(Violation::NotHeld(extent.first))?;
        given.holders.take(&from).ok_or(Violation::NotHeld(extent.first))?;
        if !given.holders.is_empty() {
            return Ok(());
        }
        let given = self.given.remove(&extent.first).expect("it was just there");
        let passes_on = given.is_guess && given.askers.len() == 1 && given.wanted.is_empty();
        let most = if given.is_closing {
            out.push(LeaseAction::Close(extent));
            None
        } else if passes_on {
            Some(Access::Write)
        } else {
            out.extend(given.is_recalled().then_some(LeaseAction::Share(extent)));
            Some(Access::Read)
        };
        for (asker, offer) in given.askers {
            self.answer(extent, asker, most.min(Some(offer)), false, out);
        }
        out.extend(given.wanted.into_iter().map(LeaseAction::Admit));
        Ok(())
    }

    fn tell(&mut self, to: NodeId, extent: Extent, message: LeaseMessage, out: &mut Out) {
        match to == self.me {
            true => self.handle_message(to, extent, message, None, out).expect("a node keeps its own rules"),
            false => out.push(LeaseAction::Send(to, extent, message)),
        }
    }
}

impl Given {
    fn is_recalled(&self) -> bool {
        !self.wanted.is_empty() || !self.askers.is_empty()
    }

    /// Recalls the leases of the other nodes, unless that has been done.
    fn recall(&self, me: NodeId, extent: Extent, out: &mut Out) {
        let others = self.holders.iter().filter(|&&holder| holder != me && !self.is_recalled());
        out.extend(others.map(|&holder| LeaseAction::Send(holder, extent, LeaseMessage::Recall)));
    }
}
