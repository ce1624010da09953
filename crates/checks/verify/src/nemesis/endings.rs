//! The faults that end a job otherwise than well: signals to its client, and disks that fill or rot.

use std::fs;
use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rustc_hash::FxHashSet;
use rustix::process::Signal;

use super::{LONG_PATIENCE, Nemesis, PATIENCE};
use crate::fault::Kind;
use crate::history::Event;
use crate::rig::files::BLOCK_BYTES;
use crate::workload::{LATE_RESULTS, OUT_FOLDER, READS_FILE};

/// Two signals that are sent at once may arrive as one.
const BETWEEN_SIGNALS: Duration = Duration::from_millis(200);
/// A job may wait for room rather than fail, and is given it after this long.
const DISKS_STAY_FULL: Duration = Duration::from_secs(12);
/// A failover, and the copying of a small root disk.
const SEEDING: Duration = Duration::from_secs(6);
/// What the disks still take, of the 68 MiB that the job has yet to write.
const ROOM_BYTES: Range<u64> = 8 << 20..60 << 20;

/// Returns when the client has exited.
pub(super) fn end_job(nemesis: &mut Nemesis, kind: Kind, victim: usize) -> Result<()> {
    match kind {
        Kind::Terminate => signal_beside_loss(nemesis, Signal::TERM, victim)?,
        Kind::Interrupt => signal_beside_loss(nemesis, Signal::INT, victim)?,
        Kind::TerminateInCopyOut => signal_in_copy_out(nemesis, victim)?,
        Kind::ForceInCopyOut => {
            signal_in_copy_out(nemesis, victim)?;
            thread::sleep(BETWEEN_SIGNALS);
            nemesis.client.signal(Signal::TERM)?;
        }
        Kind::FullDisks => fill_disks(nemesis)?,
        Kind::DamagedLastReplica => damage_last_replica(nemesis, victim)?,
        _ => unreachable!("{kind:?} does not end a job"),
    }
    ensure!(nemesis.client.ends_within(3 * PATIENCE), "waited {:?} for the client to exit", 3 * PATIENCE);
    Ok(())
}

/// The signal either meets a failover, or is delivered in an epoch that may then be undone.
fn signal_beside_loss(nemesis: &mut Nemesis, signal: Signal, victim: usize) -> Result<()> {
    let gap = Duration::from_millis(nemesis.random.random_range(0..100));
    if nemesis.random.random() {
        nemesis.cluster.kill(&[victim])?;
        thread::sleep(gap);
        nemesis.client.signal(signal)
    } else {
        nemesis.client.signal(signal)?;
        thread::sleep(gap);
        nemesis.cluster.kill(&[victim])
    }
}

/// The loss holds the copy up, so that the signal is sure to come in the middle of it.
fn signal_in_copy_out(nemesis: &mut Nemesis, victim: usize) -> Result<()> {
    let out = nemesis.cluster.path(OUT_FOLDER);
    let sizes = || {
        fs::read_dir(&out).into_iter().flatten().flatten().filter_map(|it| Some(it.metadata().ok()?.len()))
    };
    let deadline = Instant::now() + LONG_PATIENCE;
    nemesis.client.tell_guest_to_stop()?;
    // By the second file the copy is at full speed.
    while sizes().filter(|&bytes| bytes > 0).count() < 2 {
        ensure!(
            Instant::now() < deadline && nemesis.client.reap().is_none(),
            "the results never began to come"
        );
        thread::sleep(Duration::from_millis(1));
    }
    nemesis.cluster.kill(&[victim])?;
    ensure!(sizes().count() < LATE_RESULTS, "the copy was over before it could be interrupted");
    nemesis.client.signal(Signal::TERM)
}

/// A new replica is then seeded from the damaged ones, and must not make their bytes look sound.
fn damage_last_replica(nemesis: &mut Nemesis, victim: usize) -> Result<()> {
    let cluster = &mut nemesis.cluster;
    let reads = fs::read(cluster.path(READS_FILE))?;
    let blocks: FxHashSet<_> = reads.chunks(BLOCK_BYTES).collect();
    let holders = cluster.status()?.nodes.into_iter().filter(|member| member.has_role("disk"));
    let mut holders = Vec::from_iter(holders.filter_map(|member| cluster.node_of(&member)));
    let other = holders.iter().position(|&node| node != victim).context("there is no other replica")?;
    let sound = holders.remove(other);
    holders.iter().try_for_each(|&node| cluster.damage_replica(node, |block| blocks.contains(block)))?;
    cluster.kill(&[sound])?;
    if nemesis.client.ends_within(SEEDING) {
        return Ok(());
    }
    nemesis.client.tell_guest_to_stop()?;
    nemesis.client.ends_within(PATIENCE);
    Ok(())
}

fn fill_disks(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.cluster.leave_room_on_every_disk(nemesis.random.random_range(ROOM_BYTES));
    nemesis.client.tell_guest_to_stop()?;
    if !nemesis.client.ends_within(DISKS_STAY_FULL) {
        nemesis.recorder.record(Event::Healing);
        nemesis.cluster.heal()?;
    }
    Ok(())
}
