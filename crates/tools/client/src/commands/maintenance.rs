//! Adding a node to a running guest, and taking one out.
//!
//! The nodes do the work, and go on with it if these commands are killed. The commands only ask and then watch.

use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::Duration;

use spanvm_control::{CallError, GuestStatus, Request};
use spanvm_units::{MIN_PROTECTED_MEMBERS, Member, NodeId};

use crate::cluster::local::LocalNodes;
use crate::cluster::route;
use crate::cluster::survivor::{self, PATIENCE};
use crate::cluster::target::Target;
use crate::host::waiting::Wait;
use crate::record::run::Nodes;
use crate::{Error, NodeName, Size, StateFolder, Subject};

const INTERVAL: Duration = Duration::from_millis(100);

/// Starts a local node, and waits until it is a member.
pub fn add_node(state: &StateFolder, memory: Option<Size>) -> Result<NodeId, Error> {
    let mut target = Target::find(&Subject::State(state.clone()))?;
    let Nodes::Local(mut settings) = state.run()?.nodes else { return Err(Error::NotLocal) };
    settings.memory = memory.unwrap_or(settings.memory);
    let peers: Vec<_> = status_of(&mut target)?.roster.members().map(|member| member.address).collect();
    let mut nodes = LocalNodes::of(state);
    let (folder, address) = nodes.add(&peers, settings)?;
    let mut wait = Wait::begin();
    loop {
        wait.explain(format_args!(
            "for the new node to be let in: see `spanvm status` and {}; it goes on after a Ctrl-C",
            folder.log().display()
        ));
        let status = status_of(&mut target).inspect_err(|_| nodes.kill_children())?;
        if let Some(member) = status.roster.members().find(|member| member.address == address) {
            return Ok(member.id);
        }
        if !nodes.reap() {
            return Err(Error::NodeStopped(folder.log()));
        }
        sleep(INTERVAL);
    }
}

/// Moves everything off a member, and waits until it has left.
pub fn drain(subject: &Subject, name: NodeName) -> Result<(), Error> {
    let mut target = Target::find(subject)?;
    let mut status = status_of(&mut target)?;
    let node = status.roster.members().find(|member| name.names(member)).ok_or(Error::NotAMember(name))?.id;
    let mut wait = Wait::begin();
    // A request can be lost with the member that took it, and asking twice does no harm.
    while status.roster.member(node).is_some() {
        wait.explain(format_args!(
            "for node {node} to be emptied: see `spanvm status`; the drain goes on after a Ctrl-C"
        ));
        if let Some(member) = status.roster.member(status.leader.unwrap_or(status.roster.devices)) {
            let request = Request::Drain { run: target.run, node };
            if let Err(CallError::Refused(reason)) = order(member, &target, &request)
                && status_of(&mut target)?.roster.member(node).is_some()
            {
                return Err(Error::DrainRefused { node, reason });
            }
        }
        sleep(INTERVAL);
        status = status_of(&mut target)?;
    }
    Ok(())
}

/// Says that silent members are gone for good, and waits until the guest has gone on without them.
pub fn evict(subject: &Subject, names: &[NodeName]) -> Result<(), Error> {
    let mut target = Target::find(subject)?;
    let mut status = status_of(&mut target)?;
    let find = |name: &NodeName| {
        status
            .roster
            .members()
            .find(|member| name.names(member))
            .map(|it| it.id)
            .ok_or(Error::NotAMember(*name))
    };
    let nodes = names.iter().map(find).collect::<Result<Vec<_>, _>>()?;
    let most = status.roster.vital_members().min(status.roster.assignments.len()) - 1;
    if let Some(&node) = BTreeSet::from_iter(&nodes).into_iter().nth(most) {
        let reason = "the guest cannot go on without so many: a majority must be left, with a parity for each node that is not";
        return Err(Error::EvictionRefused { node, reason });
    }
    let (first_epoch, mut wait) = (status.epoch, Wait::begin());
    while let Some(&node) = nodes.iter().find(|&&node| status.roster.member(node).is_some()) {
        // The first two commits may be of epochs that the node had staged before it went.
        if status.epoch > first_epoch.next().next() {
            return Err(Error::EvictionRefused { node, reason: "it is running: use `spanvm drain`" });
        } else if BTreeSet::from_iter(&nodes) == BTreeSet::from_iter(&status.awaited) {
            // Any other silent node may yet come back.
            return Err(Error::EvictionRefused {
                node,
                reason: "the guest cannot go on without its silent nodes: see `spanvm status`",
            });
        }
        if status.roster.assignments.len() <= MIN_PROTECTED_MEMBERS
            && survivor::has_given_up(subject, &target, &status, node)?
        {
            return Ok(());
        }
        wait.explain("for the other nodes to go on, which they do once every silent node is named: see `spanvm status`");
        // A request that is lost is made again.
        let request = Request::Evict { run: target.run, nodes: nodes.clone() };
        let _ =
            status.roster.members().any(|it| !nodes.contains(&it.id) && order(it, &target, &request).is_ok());
        sleep(INTERVAL);
        status = status_of(&mut target)?;
    }
    Ok(())
}

/// Another process may have the member's address by now, and neither its consent nor its refusal counts.
fn order(member: &Member, target: &Target, request: &Request) -> Result<(), CallError> {
    let mut connection = route::open(member.address, &target.keys, PATIENCE)?;
    if connection.describe()?.member.id == member.id {
        connection.order(request)
    } else {
        Err(CallError::Unexpected)
    }
}

/// The status of a guest whose members can change.
fn status_of(target: &mut Target) -> Result<GuestStatus, Error> {
    Some(target.status()?).filter(|status| status.roster.protect).ok_or(Error::FixedMembers)
}
