//! Telling nodes that their guest is over.
//!
//! Only a node's own word shows that it has heard. Silence and refused calls prove nothing, since the network can fake both. So
//! the nodes are asked first, and none is told unless that will end the guest: one member that left a protected guest would only be lost.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use spanvm_control::{CallError, Connection, Description, Request, Roster};
use spanvm_disk::RunId;
use spanvm_transport::Keys;

use crate::fanout::fan_out;
use crate::waiting::Stopwatch;
use crate::{Error, say};

const PATIENCE: Duration = Duration::from_secs(3);
/// A node gives back all its memory on the way to being idle.
const LEAVING_PATIENCE: Duration = Duration::from_secs(20);

/// What each node that may have a part in a guest has said of itself.
pub(crate) struct Dismissal<'a> {
    keys: &'a Keys,
    run: RunId,
    roster: &'a Roster,
    answers: Vec<(SocketAddr, Result<Description, CallError>)>,
}

impl<'a> Dismissal<'a> {
    /// This changes nothing. `roster` is the newest view that the caller knows, if it knows any.
    pub fn prepare(addresses: BTreeSet<SocketAddr>, keys: &'a Keys, run: RunId, roster: &'a Roster) -> Self {
        let answers = fan_out(addresses, |address| (address, describe(address, keys, PATIENCE)));
        Self { keys, run, roster, answers }
    }

    /// Whether telling those that answer ends the guest. The others then find it frozen, and ask why.
    pub fn is_enough(&self) -> bool {
        let answers =
            self.answers.iter().filter_map(|(address, answer)| self.witness(*address, answer.as_ref().ok()?));
        let witnesses = Vec::from_iter(answers);
        match Vec::from_iter(witnesses.iter().filter_map(|node| node.guest(self.run)))[..] {
            [] => {
                witnesses.len() > usize::from(self.roster.protect)
                    || witnesses.iter().any(|node| node.ended == Some(self.run))
            }
            [only] => !only.protected,
            _ => true,
        }
    }

    /// The error for a node that has the key and speaks another protocol, if there is one.
    pub fn into_other_build(self) -> Option<Error> {
        let mut failures =
            self.answers.into_iter().filter_map(|(address, answer)| Some((address, answer.err()?)));
        failures
            .find(|(_, reason)| reason.is_another_build())
            .map(|(address, reason)| Error::Unreachable { address, reason })
    }

    /// Tells every node that has answered, waits until they have left the guest, and says whether a member has heard.
    pub fn carry_out(&self, names_the_silent: bool) -> bool {
        let outcomes = fan_out(&self.answers, |(address, answer)| match answer {
            Ok(node) => {
                (dismiss(*address, self.keys, self.run).ok()).map(|()| self.witness(*address, node).is_some())
            }
            Err(error) => error.is_nobody_there().then_some(false),
        });
        for ((address, _), _) in
            self.answers.iter().zip(&outcomes).filter(|(_, outcome)| names_the_silent && outcome.is_none())
        {
            say(format_args!(
                "the node at {address} does not answer; it leaves the guest when it hears from its peers"
            ));
        }
        outcomes.contains(&Some(true))
    }

    /// A node's word counts if it is a member, or has taken a member's place. The network can lead any call to any node.
    fn witness<'n>(&self, address: SocketAddr, node: &'n Description) -> Option<&'n Description> {
        let was_member = self.roster.assignments.is_empty()
            || self.roster.members().any(|member| member.address == address);
        (node.member.address == address && (was_member || node.guest(self.run).is_some())).then_some(node)
    }
}

fn describe(address: SocketAddr, keys: &Keys, patience: Duration) -> Result<Description, CallError> {
    Connection::open(address, keys, patience)?.describe()
}

fn dismiss(address: SocketAddr, keys: &Keys, run: RunId) -> Result<(), CallError> {
    Connection::open(address, keys, PATIENCE)?.order(&Request::Stop(run))?;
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
