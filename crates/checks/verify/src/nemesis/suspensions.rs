//! Suspending the guest, switching every machine off, and resuming it, with faults on the way.

use std::fs;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::{LONG_PATIENCE, Nemesis};
use crate::fault::Kind;
use crate::rig::{Process, files};

/// Returns when `spanvm resume` has been started.
pub(super) fn suspend_and_resume(nemesis: &mut Nemesis, kind: Kind, victim: usize) -> Result<()> {
    nemesis.client.set_chatty(false);
    let mut suspend = Process(nemesis.cluster.client_command("suspend").spawn()?);
    match kind {
        Kind::LossInSuspend => {
            await_files(nemesis, &[victim], &["share.draft", "share"])?;
            nemesis.cluster.kill(&[victim])?;
        }
        // The victim's share is the one that may be unfinished.
        Kind::PowerLossInSuspend => {
            let others = Vec::from_iter((0..nemesis.cluster.size()).filter(|&node| node != victim));
            await_files(nemesis, &others, &["share"])?;
            nemesis.client.kill();
        }
        _ => {}
    }
    if kind != Kind::PowerLossInSuspend {
        nemesis.client.await_suspension(LONG_PATIENCE)?;
        let status = suspend.0.wait()?;
        ensure!(status.success(), "`spanvm suspend` failed with {status}");
    }
    nemesis.cluster.kill_all()?;
    drop(suspend);
    match kind {
        Kind::SuspendAndWipe => nemesis.cluster.wipe(victim)?,
        Kind::SuspendAndDamage => {
            files::damage_middle(&files::named(&nemesis.cluster.folder_of(victim), "share"))?;
            nemesis.cluster.did(format!("damage the share of node{victim}"));
        }
        _ => {}
    }
    nemesis.cluster.start_missing()?;
    nemesis.await_nodes()?;
    nemesis.client.set_chatty(true);
    Ok(nemesis.client.start(nemesis.cluster.client_command("resume"))?)
}

/// Waits until each of some nodes has a file with one of some names. An earlier share looks the same, so such a fault
/// must be the first suspension of its run.
pub(super) fn await_files(nemesis: &Nemesis, nodes: &[usize], names: &[&str]) -> Result<()> {
    let deadline = Instant::now() + LONG_PATIENCE;
    let has_one = |&node: &usize| {
        let runs =
            fs::read_dir(nemesis.cluster.folder_of(node).join("disks")).into_iter().flatten().flatten();
        runs.into_iter().any(|run| names.iter().any(|name| run.path().join(name).exists()))
    };
    while !nodes.iter().all(has_one) {
        ensure!(Instant::now() < deadline, "waited {LONG_PATIENCE:?} for the shares");
        thread::sleep(Duration::from_micros(200));
    }
    Ok(())
}
