//! Whose runs a cluster's folders hold: the one that runs, suspended guests and kept disks. Otherwise only their state folders know.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

use serde::Serialize;
use spanvm_control::{Connection, Reply, Request};
use spanvm_job::printable;
use spanvm_watch::Report;

use super::evidence::{Origin, Owner};
use crate::host::fanout::fan_out;
use crate::host::keys::load_keys;
use crate::{Error, Subject, say};

const PATIENCE: Duration = Duration::from_secs(2);
/// A running guest's status is wanted most when disks hang.
const MEMBERS_PATIENCE: Duration = Duration::from_millis(500);

/// What `status` says. It is displayed for people and serialized for scripts.
#[derive(Debug, Serialize)]
pub struct Status {
    /// The guest's state.
    #[serde(flatten)]
    pub report: Report,
    /// Whose guest that is, on a cluster.
    owner: Option<Owner>,
    stored: Vec<StoredRun>,
}

#[derive(Debug, Default, Serialize)]
struct StoredRun {
    id: String,
    /// Otherwise only its disks are kept.
    suspended: bool,
    /// The state folder in which it began, on its client's machine.
    folder: Option<String>,
    owner: Option<Owner>,
    nodes: Vec<SocketAddr>,
}

impl Status {
    /// Asks the nodes that have answered for a report about a cluster what their folders hold.
    pub fn of(subject: &Subject, mut report: Report) -> Result<Self, Error> {
        let Subject::Cluster { keys, .. } = subject else {
            return Ok(Self { report, owner: None, stored: Vec::new() });
        };
        let (keys, is_idle) = (load_keys(keys)?, report.nodes.is_empty());
        let ask = |address| {
            let connection =
                Connection::open(address, &keys, if is_idle { PATIENCE } else { MEMBERS_PATIENCE });
            (address, connection.and_then(|mut it| it.call(&Request::Stored)))
        };
        let members = report.nodes.iter().filter(|node| node.dials.is_some()).map(|node| node.address);
        let mut runs = BTreeMap::<_, StoredRun>::new();
        for (address, reply) in fan_out(members.chain(report.idle.clone()), ask) {
            let Ok(Reply::Stored(held)) = reply else {
                if is_idle {
                    say(format_args!("the node at {address} does not say what its folder holds"));
                }
                continue;
            };
            for stored in held {
                let run = runs.entry(stored.run.to_string()).or_default();
                if let Some(Ok(Origin { state, owner, .. })) =
                    stored.origin.as_deref().map(serde_json::from_str)
                {
                    (run.folder, run.owner) = (state.map(|path| path.display().to_string()), owner);
                }
                run.id = stored.run.to_string();
                run.suspended |= stored.has_share;
                run.nodes.push(address);
            }
        }
        let owner = report.run.as_ref().and_then(|id| runs.remove(id)?.owner);
        report.suspended |= is_idle && runs.values().any(|run| run.suspended);
        Ok(Self { report, owner, stored: runs.into_values().collect() })
    }

    /// Whose job a cluster runs, as far as its nodes say.
    pub(crate) fn occupant(&self) -> Option<String> {
        self.owner.as_ref().map(|owner| format!("the guest is {owner}"))
    }
}

impl fmt::Display for Owner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { user, host, command, since } = self;
        let what = if command.is_empty() { "a shell".into() } else { format!("`{command}`") };
        f.write_str(&printable(format!("{user}'s, from {host}, with {what}, since {since}").as_bytes()))
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.report.fmt(f)?;
        self.occupant().iter().try_for_each(|line| writeln!(f, "{line}"))?;
        self.stored.iter().try_for_each(|StoredRun { id, suspended, folder, owner, nodes }| {
            let what = if *suspended { "a suspended guest" } else { "a kept disk" };
            let from =
                folder.as_ref().map(|it| format!(", with the state folder {}", printable(it.as_bytes())));
            let nodes = Vec::from_iter(nodes.iter().map(SocketAddr::to_string)).join(", ");
            let whose = owner.as_ref().map(|owner| format!("; it is {owner}")).unwrap_or_default();
            writeln!(f, "{what} of run {id}{}, is in the folders of {nodes}{whose}", from.unwrap_or_default())
        })
    }
}
