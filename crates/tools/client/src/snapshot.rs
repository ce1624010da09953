//! Finding a guest's snapshot among the nodes' shares, and judging it.
//!
//! A snapshot is *whole* if at most one member's share is missing, and the guest can do without that member. It is *stale* once
//! anything has passed between the guest and the world in a later view, since to go on from it would then repeat output, lose
//! input, or meet a disk from its future. At least two nodes mark their shares before that happens, and the client keeps its [`Traffic`]
//! on record, so either can be restored from a backup and the other still knows.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use spanvm_control::folder::{self, NodeFolder};
use spanvm_control::{Connection, Reply, Request};
use spanvm_disk::{RunId, ShareReport};
use spanvm_membership::{View, view_after_suspension};
use spanvm_transport::{Keys, VERSION};
use spanvm_units::{NodeId, ViewId};

use crate::fanout::fan_out;
use crate::state::Run;
use crate::{Error, StateFolder, load_keys, replicas};

const PATIENCE: Duration = Duration::from_secs(5);

/// Where a share is.
#[derive(Clone, Debug)]
pub(crate) enum Place {
    Folder(NodeFolder),
    Node(SocketAddr),
}

/// A snapshot that is whole, as far as can be told without reading it, and is not stale.
pub(crate) struct Snapshot {
    pub held: Arc<View>,
    /// Each member's share, unless it is missing.
    pub shares: Vec<(NodeId, Place)>,
    /// The newest view that is on record anywhere. A resume that came to nothing may have used later ones than `held`.
    pub last_view: ViewId,
}

/// The newest view in which a client has passed anything to or from the guest.
pub(crate) struct Traffic {
    path: PathBuf,
    view: Mutex<ViewId>,
}

impl Snapshot {
    /// Looks in every folder of a run, and asks every node that it knows of. This changes nothing.
    pub fn find(state: &StateFolder, run: &Run) -> Result<Self, Error> {
        let folders = state.nodes().into_iter().filter(|_| run.is_local());
        let mut reports =
            Vec::from_iter(folders.map(|it| (ShareReport::of(&it.0, run.id), Place::Folder(it))));
        reports.extend(ask(replicas::remote_nodes(state, run), &load_keys(&run.keys)?, run.id));
        let snapshot = Self::judge(reports, *Traffic::of(state).view.lock())?;
        Ok(Self { last_view: snapshot.last_view.max(state.roster().view), ..snapshot })
    }

    /// The same, with only the nodes' word for it.
    pub fn find_at(addresses: Vec<SocketAddr>, keys: &Keys, run: RunId) -> Result<Self, Error> {
        Self::judge(ask(addresses, keys, run), ViewId::default())
    }

    fn judge(reports: Vec<(ShareReport, Place)>, last_traffic: ViewId) -> Result<Self, Error> {
        let manifests = reports.iter().filter_map(|(report, _)| report.manifest.as_ref());
        let newest = manifests.max_by_key(|manifest| manifest.view.id).ok_or(Error::NoSnapshot)?;
        let last_view = reports.iter().map(|(report, _)| report.last_view).fold(newest.view.id, ViewId::max);
        let mut snapshot = Self { held: newest.view.clone(), shares: Vec::new(), last_view };
        let mut is_stale = last_traffic > newest.view.id;
        is_stale |= reports.iter().any(|(report, _)| report.spent_through >= newest.view.id);
        for (report, place) in &reports {
            let Some(manifest) = report.manifest.as_ref().filter(|it| it.view == newest.view) else {
                continue;
            };
            is_stale |= report.is_spent;
            // A folder may have been copied, and a node may answer at two addresses.
            if snapshot.shares.iter().all(|&(node, _)| node != manifest.node) {
                snapshot.shares.push((manifest.node, place.clone()));
            }
        }
        if is_stale {
            return Err(Error::StaleSnapshot);
        } else if newest.version != VERSION {
            return Err(Error::SnapshotOfAnotherBuild);
        }
        snapshot.lost_member(&[]).map(|_| snapshot)
    }

    /// The member that the guest must do without and why, if these shares have proved useless, each for a reason.
    pub fn lost_member(&self, useless: &[(NodeId, String)]) -> Result<Option<(NodeId, String)>, Error> {
        let members = self.held.members.iter();
        let missing = members.filter(|member| self.shares.iter().all(|&(node, _)| node != member.id));
        let missing =
            missing.map(|it| (it.id, format!("no share was found of the node that was at {}", it.address)));
        match &Vec::from_iter(missing.chain(useless.iter().cloned()))[..] {
            [] => Ok(None),
            [lost] if view_after_suspension(self.held.clone(), Some(lost.0)).is_some() => {
                Ok(Some(lost.clone()))
            }
            lost => Err(Error::BrokenSnapshot(lost.iter().map(|(_, reason)| reason.clone()).collect())),
        }
    }
}

fn ask(
    addresses: impl IntoIterator<Item = SocketAddr>,
    keys: &Keys,
    run: RunId,
) -> Vec<(ShareReport, Place)> {
    let ask = |address| match Connection::open(address, keys, PATIENCE).ok()?.call(&Request::Share(run)) {
        Ok(Reply::Share(report)) => Some((report, Place::Node(address))),
        _ => None,
    };
    fan_out(addresses, ask).into_iter().flatten().collect()
}

impl Traffic {
    /// A record that cannot be read may have named any view that the client has seen.
    pub fn of(state: &StateFolder) -> Self {
        let path = state.streams().join("traffic.json");
        let view = folder::load_json(&path).unwrap_or_else(|error| match error.kind() {
            // No snapshot is older than the first view.
            io::ErrorKind::NotFound => ViewId(1),
            _ => state.roster().view,
        });
        Self { path, view: Mutex::new(view) }
    }

    /// To be called before anything is passed in a view.
    pub fn record(&self, view: ViewId) -> Result<(), Error> {
        let mut recorded = self.view.lock();
        if view > *recorded {
            folder::save_json_durably(&self.path, &view).map_err(Error::file("write", &self.path))?;
            *recorded = view;
        }
        Ok(())
    }
}
