//! Adding a node to a running guest, and taking one out.
//!
//! The nodes do the work, and go on with it if these commands are killed. The commands only ask and then watch.

use std::thread::sleep;
use std::time::Duration;

use spanvm_control::{CallError, Connection, GuestState, GuestStatus, Request};
use spanvm_transport::Keys;
use spanvm_units::NodeId;

use crate::local::LocalNodes;
use crate::report::Survey;
use crate::state::{Nodes, Run, Stage};
use crate::{Error, NodeName, Size, StateFolder, load_keys, say};

const INTERVAL: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(2);

/// Starts a local node, and waits until it is a member.
pub fn add_node(state: &StateFolder, memory: Option<Size>) -> Result<NodeId, Error> {
    let mut watch = Watch::new(state)?;
    let Nodes::Local(mut settings) = watch.run.nodes else { return Err(Error::NotLocal) };
    settings.memory = memory.unwrap_or(settings.memory);
    let peers: Vec<_> = watch.status()?.roster.members().map(|member| member.address).collect();
    let mut nodes = LocalNodes::of(state);
    let (folder, address) = nodes.add(&peers, settings)?;
    loop {
        let status = watch.status().inspect_err(|_| nodes.kill_children())?;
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
pub fn drain(state: &StateFolder, name: NodeName) -> Result<(), Error> {
    let mut watch = Watch::new(state)?;
    let mut status = watch.status()?;
    let node = status.roster.members().find(|member| name.names(member)).ok_or(Error::NotAMember(name))?.id;
    // A request can be lost with the member that took it, and asking twice does no harm.
    while status.roster.member(node).is_some() {
        if let Some(member) = status.roster.member(status.leader.unwrap_or(status.roster.devices)) {
            let request = Request::Drain { run: watch.run.id, node };
            let asked =
                Connection::open(member.address, &watch.keys, PATIENCE).and_then(|mut to| to.order(&request));
            if let Err(CallError::Refused(reason)) = asked
                && watch.status()?.roster.member(node).is_some()
            {
                return Err(Error::DrainRefused { node, reason });
            }
        }
        sleep(INTERVAL);
        status = watch.status()?;
    }
    Ok(())
}

/// Looks at a guest whose members can change.
struct Watch<'a> {
    state: &'a StateFolder,
    run: Run,
    keys: Keys,
    has_told_of_freeze: bool,
}

impl<'a> Watch<'a> {
    fn new(state: &'a StateFolder) -> Result<Self, Error> {
        let run = state.run()?;
        state.check_private()?;
        Ok(Self { state, keys: load_keys(&run.keys)?, run, has_told_of_freeze: false })
    }

    /// Waits until a member answers, or the guest is gone.
    fn status(&mut self) -> Result<GuestStatus, Error> {
        loop {
            let survey = Survey::of(self.state, &self.run)?;
            match survey.best {
                Some(status) if !status.roster.protect => return Err(Error::FixedMembers),
                Some(status) if status.state == GuestState::Stopped => return Err(Error::Ended),
                Some(status) => {
                    if status.state == GuestState::Frozen
                        && !std::mem::replace(&mut self.has_told_of_freeze, true)
                    {
                        say("waiting, since the guest is frozen: `spanvm status` says why");
                    }
                    return Ok(status);
                }
                None if self.state.run().is_ok_and(|run| run.stage == Stage::Loading)
                    && self.state.has_client() => {}
                None if survey.may_have_members() => {}
                None => return Err(Error::Ended),
            }
            sleep(INTERVAL);
        }
    }
}
