//! The suspended guests and kept disks in the folders of a cluster's idle nodes, which otherwise only their state folders know of.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

use serde::Serialize;
use spanvm_control::{Connection, Reply, Request};
use spanvm_job::printable;
use spanvm_watch::Report;

use crate::host::fanout::fan_out;
use crate::host::keys::load_keys;
use crate::recovery::evidence::Origin;
use crate::{Error, Subject, say};

const PATIENCE: Duration = Duration::from_secs(2);

/// What `status` says. It is displayed for people and serialized for scripts.
#[derive(Debug, Serialize)]
pub struct Status {
    /// The guest's state.
    #[serde(flatten)]
    pub report: Report,
    stored: Vec<StoredRun>,
}

#[derive(Debug, Default, Serialize)]
struct StoredRun {
    id: String,
    /// Otherwise only its disks are kept.
    suspended: bool,
    /// The state folder in which it began, on its client's machine.
    folder: Option<String>,
    nodes: Vec<SocketAddr>,
}

impl Status {
    /// Asks the idle nodes in a report about a cluster what their folders hold.
    pub fn of(subject: &Subject, mut report: Report) -> Result<Self, Error> {
        let (Subject::Cluster { keys, .. }, true) = (subject, report.nodes.is_empty()) else {
            return Ok(Self { report, stored: Vec::new() });
        };
        let keys = load_keys(keys)?;
        let ask = |address| {
            (address, Connection::open(address, &keys, PATIENCE).and_then(|mut it| it.call(&Request::Stored)))
        };
        let mut runs = BTreeMap::<_, StoredRun>::new();
        for (address, reply) in fan_out(report.idle.clone(), ask) {
            let Ok(Reply::Stored(held)) = reply else {
                say(format_args!("the node at {address} does not say what its folder holds"));
                continue;
            };
            for stored in held {
                let run = runs.entry(stored.run).or_default();
                let origin = stored.origin.and_then(|note| serde_json::from_str::<Origin>(&note).ok()?.state);
                run.id = stored.run.to_string();
                run.suspended |= stored.has_share;
                run.folder = origin.map(|path| path.display().to_string()).or(run.folder.take());
                run.nodes.push(address);
            }
        }
        report.suspended |= runs.values().any(|run| run.suspended);
        Ok(Self { report, stored: runs.into_values().collect() })
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.report.fmt(f)?;
        self.stored.iter().try_for_each(|StoredRun { id, suspended, folder, nodes }| {
            let what = if *suspended { "a suspended guest" } else { "a kept disk" };
            let from =
                folder.as_ref().map(|it| format!(", with the state folder {}", printable(it.as_bytes())));
            let nodes = Vec::from_iter(nodes.iter().map(SocketAddr::to_string)).join(", ");
            writeln!(f, "{what} of run {id}{}, is in the folders of {nodes}", from.unwrap_or_default())
        })
    }
}
