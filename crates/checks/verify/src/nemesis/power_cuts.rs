//! Cutting the power at each stage of a suspension and of a resume.
//!
//! A stage lasts for milliseconds. So disks are hung or links are cut, to keep the nodes from passing the point at which
//! another outcome would be right.

use std::fs::{self, File};
use std::process::Stdio;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::suspensions::await_files;
use super::{LONG_PATIENCE, Nemesis, PATIENCE};
use crate::fault::Stage;
use crate::rig::{CLIENT_FOLDER, Cluster, Process, files};

const OWN_ERROR: i32 = 125;
/// More of a share than a node reads when it is only asked what it has.
const HEAD_BYTES: u64 = 2 << 20;

/// Returns when `spanvm resume` has been started for the second time.
pub(super) fn interrupt_resume(nemesis: &mut Nemesis, stage: Stage) -> Result<()> {
    suspend(nemesis)?;
    // With no commit, no output can leave and make the snapshot stale.
    nemesis.cluster.network.cut(|_, _| true);
    let view = |cluster: &Cluster| fs::read(cluster.path(CLIENT_FOLDER).join("view.json")).ok();
    let seals = |cluster: &Cluster| count_files(cluster, "seal.json");
    // Members that are cut off until they die miss pages and gain none, which a judge would take for a faulty audit log.
    let has_members =
        |cluster: &Cluster| cluster.unrecorded_status().is_ok_and(|status| !status.nodes.is_empty());
    // A node begins an audit log just before it enters its first view.
    let logs = |cluster: &Cluster| count_files(cluster, "audit-");
    let (old_seals, old_view, old_logs) =
        (seals(&nemesis.cluster), view(&nemesis.cluster), logs(&nemesis.cluster));
    resume(nemesis)?;
    await_stage(&nemesis.cluster, stage, |cluster| match stage {
        Stage::Loading => cluster.is_reading("share", HEAD_BYTES) || seals(cluster) > old_seals,
        Stage::Adopted => seals(cluster) > old_seals,
        Stage::Recorded => view(cluster) != old_view,
        _ => logs(cluster) == old_logs + cluster.size() && has_members(cluster),
    })?;
    switch_off_and_on(nemesis)?;
    nemesis.client.set_chatty(true);
    resume(nemesis)
}

/// Cuts the power where no snapshot is left to go on from, which `spanvm resume` must then say.
pub(super) fn lose_guest(nemesis: &mut Nemesis, stage: Stage, victim: usize, other: usize) -> Result<()> {
    if stage == Stage::Released {
        return outlive_snapshot(nemesis, victim);
    }
    let (hung, working): (Vec<_>, Vec<_>) =
        (0..nemesis.cluster.size()).partition(|node| stage == Stage::Held || [victim, other].contains(node));
    hung.into_iter().try_for_each(|node| nemesis.cluster.hang_disk(node, "disks"))?;
    let suspend = Process(nemesis.cluster.client_command("suspend").stderr(Stdio::null()).spawn()?);
    await_stage(&nemesis.cluster, stage, |cluster| {
        let detail = cluster.status().ok().and_then(|status| status.detail);
        detail.is_some_and(|detail| detail.contains("being suspended"))
    })?;
    await_files(nemesis, &working, &["share"])?;
    drop(suspend);
    switch_off_and_on(nemesis)?;
    expect_refusal(nemesis, "snapshot")?;
    nemesis.cut_power()
}

/// Only the nodes are left to know of the output, and not all of them.
fn outlive_snapshot(nemesis: &mut Nemesis, victim: usize) -> Result<()> {
    suspend(nemesis)?;
    let (folder, backup) = (nemesis.cluster.path(CLIENT_FOLDER), nemesis.cluster.path("backup/client"));
    files::replace(&folder, &backup)?;
    resume(nemesis)?;
    nemesis.client.send_beacon()?;
    nemesis.await_work()?;
    nemesis.cluster.kill_all()?;
    nemesis.client.kill();
    files::replace(&backup, &folder)?;
    nemesis.cluster.wipe(victim)?;
    switch_off_and_on(nemesis)?;
    expect_refusal(nemesis, "older than output")
}

/// All input is heard first, since any that a resume sent again would make the snapshot stale.
fn suspend(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.client.set_chatty(false);
    nemesis.client.send_beacon()?;
    nemesis.await_work()?;
    let mut suspend = Process(nemesis.cluster.client_command("suspend").spawn()?);
    nemesis.client.await_suspension(LONG_PATIENCE)?;
    let status = suspend.0.wait()?;
    ensure!(status.success(), "`spanvm suspend` failed with {status}");
    switch_off_and_on(nemesis)
}

fn resume(nemesis: &mut Nemesis) -> Result<()> {
    Ok(nemesis.client.start(nemesis.cluster.client_command("resume"))?)
}

fn switch_off_and_on(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.cluster.kill_all()?;
    nemesis.client.kill();
    nemesis.cluster.heal()?;
    nemesis.await_nodes()
}

fn count_files(cluster: &Cluster, word: &str) -> usize {
    (0..cluster.size()).map(|node| files::named(&cluster.folder_of(node), word).len()).sum()
}

fn await_stage(cluster: &Cluster, stage: Stage, has_come: impl Fn(&Cluster) -> bool) -> Result<()> {
    let deadline = Instant::now() + LONG_PATIENCE;
    while !has_come(cluster) {
        ensure!(Instant::now() < deadline, "waited {LONG_PATIENCE:?} for the stage {stage:?}");
        thread::sleep(Duration::from_micros(200));
    }
    cluster.did(format!("see the stage {stage:?}"));
    Ok(())
}

fn expect_refusal(nemesis: &Nemesis, words: &str) -> Result<()> {
    let (log, deadline) = (nemesis.cluster.path("resume.stderr"), Instant::now() + PATIENCE);
    let mut command = nemesis.cluster.client_command("resume");
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(File::create(&log)?);
    let mut resume = Process(command.spawn()?);
    while resume.0.try_wait()?.is_none() && Instant::now() < deadline {
        thread::sleep(super::POLL);
    }
    let (code, said) = (resume.0.try_wait()?.and_then(|status| status.code()), fs::read_to_string(&log)?);
    ensure!(
        code == Some(OWN_ERROR) && said.contains(words),
        "`spanvm resume` did not refuse, but said {said:?}"
    );
    nemesis.cluster.did(format!("see `spanvm resume` refuse: {}", said.trim()));
    Ok(())
}
