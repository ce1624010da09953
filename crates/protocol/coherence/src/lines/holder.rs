//! A node's side of coherence by the line, for the lines of one home.
//!
//! - A line has a *way* in the node's cache from its request until its release, so a grant always finds room.
//! - A node has one request for a line in flight, and a line with one is never evicted.
//! - vCPUs use lines with no lock. So a line is released only after a *grace period*, in which every vCPU that might still
//!   be using its rights has stopped. No request for it is sent meanwhile.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use spanvm_units::{Access, LineNumber};

use super::Need;
use crate::{Violation, Waiter};

/// The cache in which a node's lines lie, and where its vCPUs look for them.
pub trait Ways {
    /// The content of a line.
    type Bytes;

    /// What vCPUs may do with a line now.
    fn access(&self, line: LineNumber) -> Option<Access>;
    /// Takes a way for a line that has none. If there is none free, it may name a line to evict.
    fn reserve(&self, line: LineNumber) -> Result<(), Option<LineNumber>>;
    /// Lets vCPUs use a line. One that they can read already keeps its bytes, which are the same.
    fn grant(&self, line: LineNumber, access: Access, bytes: &Self::Bytes);
    /// Takes away every right to a line, and says whether there was any.
    fn revoke(&self, line: LineNumber) -> bool;
    /// The bytes of a line that was revoked a grace period ago, if they were written.
    fn take_written(&self, line: LineNumber) -> Option<Self::Bytes>;
    /// Frees the way of such a line.
    fn free(&self, line: LineNumber);
}

/// What a holder must do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum LineHolderAction<B> {
    /// Ask the home for a line.
    Request(LineNumber, Need),
    /// Tell the home that a line is given up, with its bytes if they were written.
    Release(LineNumber, Option<B>),
    /// Let a grace period pass, and then call [`LineHolder::handle_grace`].
    AwaitGrace(LineNumber),
    /// Have this line's holder [evict](LineHolder::evict) it, since a request needs its way.
    Displace(LineNumber),
    /// One of the lines that a waiter has asked for has come, though perhaps only to be read.
    Wake(Waiter),
}

/// The lines that something is happening to.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LineHolder {
    busy: FxHashMap<LineNumber, Busy>,
    /// Lines that are wanted, and have no way yet.
    without_way: Vec<LineNumber>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Busy {
    waiters: SmallVec<[Waiter; 4]>,
    need: Option<Need>,
    is_requested: bool,
    is_leaving: bool,
}

type Out<W> = Vec<LineHolderAction<<W as Ways>::Bytes>>;

impl LineHolder {
    /// A waiter wants a line. Says whether it must wait, in which case it is woken once.
    pub fn handle_miss<W: Ways>(
        &mut self,
        line: LineNumber,
        need: Need,
        waiter: Waiter,
        ways: &W,
        out: &mut Out<W>,
    ) -> bool {
        let held = ways.access(line);
        if held >= Some(need.access()) {
            return false;
        }
        let busy = self.busy.entry(line).or_default();
        let is_new = busy.need.is_none() && !busy.is_leaving;
        busy.need = busy.need.max(Some(need));
        if is_new && (held.is_some() || reserve(line, ways, out)) {
            busy.request(line, out);
        } else if is_new {
            self.without_way.push(line);
        }
        let is_first_wait = !busy.waiters.contains(&waiter);
        busy.waiters.extend(is_first_wait.then_some(waiter));
        is_first_wait
    }

    /// The home grants a line that was asked for.
    pub fn handle_grant<W: Ways>(
        &mut self,
        line: LineNumber,
        access: Access,
        bytes: &W::Bytes,
        ways: &W,
        out: &mut Out<W>,
    ) -> Result<(), Violation> {
        let std::collections::hash_map::Entry::Occupied(busy) = self.busy.entry(line) else {
            return Err(Violation::NotRequested(line.page()));
        };
        if !busy.get().is_requested || busy.get().is_leaving {
            return Err(Violation::NotRequested(line.page()));
        }
        ways.grant(line, access, bytes);
        out.extend(busy.remove().waiters.into_iter().map(LineHolderAction::Wake));
        Ok(())
    }

    /// The home wants a line back. If a release crossed this recall, there is nothing to do.
    pub fn handle_recall<W: Ways>(&mut self, line: LineNumber, ways: &W, out: &mut Out<W>) {
        if ways.revoke(line) {
            self.busy.entry(line).or_default().is_leaving = true;
            out.push(LineHolderAction::AwaitGrace(line));
        }
    }

    /// Starts to give up a line, unless it is busy or gone.
    pub fn evict<W: Ways>(&mut self, line: LineNumber, ways: &W, out: &mut Out<W>) {
        if !self.busy.contains_key(&line) {
            self.handle_recall(line, ways, out);
        }
    }

    /// No vCPU can be using a line any more.
    pub fn handle_grace<W: Ways>(&mut self, line: LineNumber, ways: &W, out: &mut Out<W>) {
        let mut busy = self.busy.remove(&line).filter(|busy| busy.is_leaving).expect("the line is leaving");
        out.push(LineHolderAction::Release(line, ways.take_written(line)));
        if busy.need.is_none() {
            return ways.free(line);
        }
        busy.is_leaving = false;
        if !busy.is_requested {
            busy.request(line, out);
        }
        self.busy.insert(line, busy);
    }

    /// Whether any request waits for a way.
    pub fn lacks_ways(&self) -> bool {
        !self.without_way.is_empty()
    }

    /// Tries those requests again.
    pub fn retry<W: Ways>(&mut self, ways: &W, out: &mut Out<W>) {
        self.without_way.retain(|&line| {
            let has_way = reserve(line, ways, out);
            if has_way {
                self.busy.get_mut(&line).expect("a line that is wanted is busy").request(line, out);
            }
            !has_way
        });
    }

    /// Nobody waits any more. What was requested still comes.
    pub fn forget_waiters(&mut self) {
        self.busy.values_mut().for_each(|busy| busy.waiters.clear());
    }
}

impl Busy {
    fn request<B>(&mut self, line: LineNumber, out: &mut Vec<LineHolderAction<B>>) {
        self.is_requested = true;
        out.push(LineHolderAction::Request(
            line,
            self.need.expect("only a line that is wanted is requested"),
        ));
    }
}

fn reserve<W: Ways>(line: LineNumber, ways: &W, out: &mut Out<W>) -> bool {
    ways.reserve(line).map_err(|victim| out.extend(victim.map(LineHolderAction::Displace))).is_ok()
}
