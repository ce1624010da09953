//! A power cut, after which one folder at a time is not as it was left.
//!
//! A node with a replica is lost first, so that a stale replica lies about as well. Each mishap then starts from the
//! same backup of all folders, and `recover-disk` is tried on it in both ways: on the folders, and on restarted nodes.

use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use super::{Nemesis, PATIENCE, STATUS_POLL};
use crate::judge::Recovery;
use crate::rig::{CLIENT_FOLDER, files, succeed};

/// Backups, by when they were taken.
const EARLY: &str = "backup-early";
const AT_POWER_CUT: &str = "backup-at-power-cut";

/// What befalls a node's folder.
#[derive(Debug, Clone, Copy)]
enum Mishap {
    /// It comes back from a backup that is a few seconds old.
    OldBackup,
    /// Bytes of its replica have changed.
    DamagedReplica,
    /// The files under `disks/` that have this word in their names are empty.
    Emptied(&'static str),
}

const MISHAPS: &[Mishap] = {
    use Mishap::*;
    &[OldBackup, DamagedReplica, Emptied("view"), Emptied("seal"), Emptied(".img")]
};

pub(super) fn cut_power_and_meddle(nemesis: &mut Nemesis, victim: usize) -> Result<()> {
    nemesis.cluster.kill(&[victim])?;
    let holders = await_three_replicas(nemesis)?;
    holders.iter().try_for_each(|&node| nemesis.cluster.back_up(node, EARLY))?;
    for _ in 0..2 {
        nemesis.linger(1000..1500)?;
        nemesis.client.send_beacon()?;
        nemesis.await_work()?;
    }
    nemesis.cut_power()?;
    copy_folders(nemesis, "", AT_POWER_CUT)?;

    for (&node, &mishap) in holders.iter().flat_map(|node| MISHAPS.iter().map(move |mishap| (node, mishap))) {
        befall(nemesis, node, mishap)?;
        recover_in_both_ways(nemesis, &format!("{mishap:?} on node{node}"), false)?;
    }
    // Only the lost node, whose replica is stale, now knows of any view. So giving up is an honest answer.
    for node in (0..nemesis.cluster.size()).filter(|&node| node != victim) {
        befall(nemesis, node, Mishap::Emptied("view"))?;
    }
    recover_in_both_ways(nemesis, "every survivor's view emptied", true)?;
    files::empty(&files::named(&nemesis.cluster.path(CLIENT_FOLDER), "view.json"))?;
    recover_in_both_ways(nemesis, "the client's view.json emptied", false)
}

fn await_three_replicas(nemesis: &mut Nemesis) -> Result<Vec<usize>> {
    let mut holders = Vec::new();
    nemesis.wait("the lost replica to be made good", PATIENCE, |it| {
        std::thread::sleep(STATUS_POLL);
        let status = it.cluster.status()?;
        let members = status.nodes.iter().filter(|member| member.has_role("disk"));
        holders = members.filter_map(|member| it.cluster.node_of(member)).collect();
        Ok(status.protected && holders.len() == 3)
    })?;
    Ok(holders)
}

fn befall(nemesis: &Nemesis, node: usize, mishap: Mishap) -> Result<()> {
    let cluster = &nemesis.cluster;
    match mishap {
        Mishap::OldBackup => {
            files::replace(&cluster.path(&format!("{EARLY}/node{node}")), &cluster.folder_of(node))
        }
        Mishap::DamagedReplica => cluster.damage_replica(node, |_| true),
        Mishap::Emptied(word) => files::empty(&files::named(&cluster.folder_of(node).join("disks"), word)),
    }
    .with_context(|| format!("{mishap:?} on node{node}"))
}

/// Afterwards all folders are again as the power cut left them.
fn recover_in_both_ways(nemesis: &mut Nemesis, mishap: &str, may_refuse: bool) -> Result<()> {
    let command = nemesis.cluster.recovery_from_folders();
    recover(nemesis, command, format!("`recover-disk --from`, with {mishap}"), may_refuse)?;
    nemesis.cluster.start_missing()?;
    nemesis.await_nodes()?;
    let command = nemesis.cluster.client_command("recover-disk");
    recover(nemesis, command, format!("`recover-disk --state`, with {mishap}"), may_refuse)?;
    nemesis.cluster.kill_all()?;
    copy_folders(nemesis, AT_POWER_CUT, "")
}

fn recover(nemesis: &mut Nemesis, mut command: Command, how: String, may_refuse: bool) -> Result<()> {
    let file = nemesis.cluster.path(&format!("recovered{}.img", nemesis.recoveries.len()));
    ensure!(!file.exists(), "{} is in the way", file.display());
    nemesis.cluster.did(format!("write {} by {how}", file.display()));
    let disk = succeed(command.arg("--to").arg(&file)).and_then(|_| Ok(fs::read(&file)?));
    nemesis.recoveries.push(Recovery { how, may_refuse, disk: disk.map_err(|error| error.to_string()) });
    Ok(())
}

fn copy_folders(nemesis: &Nemesis, from: &str, to: &str) -> Result<()> {
    let cluster = &nemesis.cluster;
    let mut names = (0..cluster.size()).map(|node| format!("node{node}")).chain([CLIENT_FOLDER.into()]);
    names.try_for_each(|name| files::replace(&cluster.path(from).join(&name), &cluster.path(to).join(&name)))
}
