//! Having every node read its share of a snapshot, when the disk of one may hang.
//!
//! A node that gets nowhere is left out only if all the others are ready, and the guest can do without it. So slow disks never fail a resume.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use spanvm_control::CallError;
use spanvm_transport::Keys;
use spanvm_units::NodeId;

use super::recruit::Recruit;
use super::saved::Snapshot;
use crate::Error;
use crate::host::waiting::{Stopwatch, Wait};
use crate::record::run::Run;

const INTERVAL: Duration = Duration::from_millis(100);
/// For how long the last node may show no progress. To leave it out costs a failover and a repair.
const PATIENCE: Duration = Duration::from_secs(30);

/// Returns what came of each share, by its writer.
pub(crate) fn load_shares(
    run: &Run,
    keys: &Keys,
    snapshot: &Snapshot,
    shares: Vec<(NodeId, SocketAddr)>,
) -> Vec<(NodeId, Result<Recruit, Error>)> {
    let (sender, news) = mpsc::channel();
    for &(writer, address) in &shares {
        let (run, keys, sender) = (run.clone(), keys.clone(), sender.clone());
        let request = snapshot.request_for(run.id, writer);
        // A node that is ready too late is dropped with its message, which frees it.
        thread::spawn(move || {
            let load = |mut it: Recruit| it.order_watching(&request, || drop(sender.send(None))).map(|()| it);
            let _ = sender.send(Some((writer, Recruit::meet(address, &keys, &run).and_then(load))));
        });
    }
    let (mut outcomes, mut silence, mut wait) = (BTreeMap::new(), Stopwatch::start(), Wait::begin());
    while let Some(&(writer, address)) = shares.iter().find(|(writer, _)| !outcomes.contains_key(writer)) {
        if let Ok(outcome) = news.recv_timeout(INTERVAL) {
            outcomes.extend(outcome);
            (silence, wait) = (Stopwatch::start(), Wait::begin());
            continue;
        }
        wait.explain(format_args!("for the node at {address} to read its share; Ctrl-C changes nothing"));
        let ready = outcomes.values().filter(|it| Result::is_ok(it)).count();
        if silence.read() > PATIENCE && ready + 1 == snapshot.held.members.len() && snapshot.can_spare(writer)
        {
            let reason = CallError::Refused("its disk does not answer".into());
            outcomes.insert(writer, Err(Error::node(address)(reason)));
        }
    }
    shares.iter().filter_map(|(writer, _)| outcomes.remove_entry(writer)).collect()
}
