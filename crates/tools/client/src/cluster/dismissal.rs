//! Telling nodes that their guest is over.
//!
//! Only a node's own word shows that it has heard. Silence and refused calls prove nothing, since the network can fake both. So
//! the nodes are asked first, and none is told unless that will end the guest: one member that left a protected guest would only be lost.
//! That holds even if it says that the guest is frozen, since it may be cut off together with the caller.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use spanvm_control::{CallError, Connection, Description, Request, Roster};
use spanvm_disk::RunId;
use spanvm_transport::Keys;
use spanvm_units::ViewId;

use super::loss::Witnesses;
use crate::host::fanout::fan_out;
use crate::host::keys::load_keys;
use crate::host::waiting::Stopwatch;
use crate::record::run::Run;
use crate::{Error, StateFolder, say};

const PATIENCE: Duration = Duration::from_secs(3);
/// A node gives back all its memory on the way to being idle.
const LEAVING_PATIENCE: Duration = Duration::from_secs(20);

/// What each node that may have a part in a guest has said of itself.
pub(crate) struct Dismissal {
    pub keys: Keys,
    run: RunId,
    /// The newest view that the caller or any answer knows. It is empty if none does.
    roster: Roster,
    answers: Vec<(SocketAddr, Result<Description, CallError>)>,
}

impl Dismissal {
    /// Asks about the guest in a state folder.
    pub fn of(state: &StateFolder, run: &Run, addresses: BTreeSet<SocketAddr>) -> Result<Self, Error> {
        Ok(Self::prepare(addresses, &load_keys(&run.keys)?, run.id, &state.roster()))
    }

    /// This changes nothing. `roster` is the newest view that the caller knows, if it knows any.
    pub fn prepare(mut addresses: BTreeSet<SocketAddr>, keys: &Keys, run: RunId, roster: &Roster) -> Self {
        let mut dismissal = Self { keys: keys.clone(), run, roster: roster.clone(), answers: Vec::new() };
        while !addresses.is_empty() {
            let answers = fan_out(addresses, |address| (address, describe(address, keys, PATIENCE)));
            let rosters =
                answers.iter().filter_map(|(_, node)| Some(&node.as_ref().ok()?.guest(run)?.roster));
            let newer =
                rosters.filter(|it| it.view > dismissal.roster.view).max_by_key(|it| it.view).cloned();
            dismissal.answers.extend(answers);
            addresses = newer.iter().flat_map(Roster::members).map(|member| member.address).collect();
            dismissal.answers.iter().for_each(|(address, _)| _ = addresses.remove(address));
            dismissal.roster = newer.unwrap_or(dismissal.roster);
        }
        dismissal
    }

    /// Whether telling those that answer ends the guest. The others then find it frozen, and ask why.
    pub fn is_enough(&self) -> bool {
        self.can_end(self.nodes())
    }

    /// The newest view that the caller or any node knows.
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// That view, if so many members are still in it that the others cannot have gone on. Unlike a folder, a live member knows.
    pub fn halted_view(&self) -> Option<ViewId> {
        let is_in_view = |node: &Description| {
            self.roster.member(node.member.id).is_some()
                && node.guest(self.run).is_some_and(|status| status.roster.view == self.roster.view)
        };
        let found =
            BTreeSet::from_iter(self.nodes().filter(|(_, it)| is_in_view(it)).map(|(_, it)| it.member.id));
        let needed = self.roster.vital_members().min(self.roster.assignments.len().div_ceil(2));
        (found.len() >= needed.max(1)).then_some(self.roster.view)
    }

    /// Whether any node says that it is a member.
    pub fn has_member(&self) -> bool {
        self.members().next().is_some()
    }

    /// The nodes that say so.
    pub fn members(&self) -> impl Iterator<Item = (SocketAddr, &Description)> {
        self.nodes().filter(|(_, node)| node.guest(self.run).is_some())
    }

    /// The error of a node that has the key, and speaks another protocol. That node counts as silent from now on.
    pub fn take_other_build(&mut self) -> Option<Error> {
        self.answers.iter_mut().find_map(|(address, answer)| {
            let reason = answer.as_mut().err().filter(|reason| reason.is_another_build())?;
            Some(Error::Unreachable {
                address: *address,
                reason: std::mem::replace(reason, CallError::Unexpected),
            })
        })
    }

    /// Tells every node that has answered, waits until they have left the guest, and says whether enough of them have.
    pub fn carry_out(&self, is_lost: bool, names_the_silent: bool) -> bool {
        let outcomes = fan_out(&self.answers, |(address, answer)| match answer {
            Ok(node) => {
                dismiss(*address, &self.keys, self.run, is_lost).ok().map(|()| Some((*address, node)))
            }
            Err(error) => error.is_nobody_there().then_some(None),
        });
        for ((address, _), _) in
            self.answers.iter().zip(&outcomes).filter(|(_, outcome)| names_the_silent && outcome.is_none())
        {
            say(format_args!(
                "the node at {address} does not answer; it leaves the guest when it hears from its peers"
            ));
        }
        self.can_end(outcomes.into_iter().flatten().flatten())
    }

    fn nodes(&self) -> impl Iterator<Item = (SocketAddr, &Description)> {
        self.answers.iter().filter_map(|(address, answer)| Some((*address, answer.as_ref().ok()?)))
    }

    /// Whether the guest cannot go on without these nodes. No view outlives two members that are still in it, or three with a second parity.
    fn can_end<'n>(&self, nodes: impl Iterator<Item = (SocketAddr, &'n Description)>) -> bool {
        let nodes = Vec::from_iter(nodes);
        let witnesses =
            Vec::from_iter(nodes.iter().filter_map(|&(address, node)| self.witness(address, node)));
        let statuses = witnesses.iter().filter_map(|node| node.guest(self.run));
        let mut knowing = Witnesses::default();
        nodes.iter().for_each(|(_, node)| knowing.handle_answer(node, self.run));
        is_decisive(witnesses.len(), &self.roster, self.answers.len())
            && knowing.rule_out_a_move(&self.roster)
            || statuses.filter(|status| status.roster.view == self.roster.view).count()
                >= self.roster.vital_members()
            || witnesses.iter().any(|node| node.ended == Some(self.run))
    }

    /// A node's word counts if it is a member, or has taken a member's place. The network can lead any call to any node.
    fn witness<'n>(&self, address: SocketAddr, node: &'n Description) -> Option<&'n Description> {
        let was_member = self.roster.assignments.is_empty()
            || self.roster.members().any(|member| member.address == address);
        (node.member.address == address && was_member).then_some(node)
    }
}

/// Whether the word from so many members' addresses settles a guest's fate. Without a view, all that were `asked` may be members.
///
/// A majority is not enough, since a protected guest may have shrunk to any two members, in views that the caller has not seen.
pub(crate) fn is_decisive(witnesses: usize, roster: &Roster, asked: usize) -> bool {
    let leaves_no_pair = |members| 2 * witnesses > members && witnesses + 2 > members;
    match roster.assignments.len() {
        0 => leaves_no_pair(asked),
        members if roster.protect => leaves_no_pair(members),
        _ => witnesses > 0,
    }
}

fn describe(address: SocketAddr, keys: &Keys, patience: Duration) -> Result<Description, CallError> {
    Connection::open(address, keys, patience)?.describe()
}

fn dismiss(address: SocketAddr, keys: &Keys, run: RunId, is_lost: bool) -> Result<(), CallError> {
    Connection::open(address, keys, PATIENCE)?.order(&Request::Stop { run, is_lost })?;
    let mut waited = Stopwatch::start();
    loop {
        match describe(address, keys, LEAVING_PATIENCE) {
            Ok(node) if node.activity.run() != Some(run) => return Ok(()),
            // It has said that it leaves, and a node that is for one guest only then exits.
            Err(error) if error.is_nobody_there() => return Ok(()),
            node if waited.read() > LEAVING_PATIENCE => return node.and(Err(CallError::Unexpected)),
            _ => std::thread::sleep(Duration::from_millis(5)),
        }
    }
}
