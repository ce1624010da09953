//! The longest wait of any vCPU while a node goes silent, is dropped, wakes up and joins again.
//!
//! Ten times a second the host types a byte, and `guest/ballast` says when every vCPU has done new work since that
//! byte came. The wait is the longest time from a byte to its answer, so it includes the commit of that work.

use std::fs::File;
use std::io::Write;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use serde_json::Value;

use super::Measured;
use crate::toy::Guest;

const PROBE_GAP: Duration = Duration::from_millis(100);
/// How long all vCPUs work before the fault, and after the rejoin.
const CALM: Duration = Duration::from_secs(5);
const PAGE_BYTES: f64 = 4096.0;

struct Loss {
    fault_at: Instant,
    /// When all parity was back.
    repaired_at: Instant,
    /// What the nodes had read by then, over the pages that they had rebuilt.
    bytes_vs_lost: f64,
    /// When the node was back too, with vCPUs to run, in a protected guest.
    whole_at: Instant,
}

/// The guest must be running `ballast`, which has filled its memory and heard nothing yet.
pub fn lose_and_rejoin(guest: &mut Guest, victim: usize) -> Result<Measured> {
    guest.wait_for_protection(None)?;
    let (keyboard, (stop, stopped)) = (guest.keyboard()?, mpsc::channel());
    let prober = thread::spawn(move || probe(keyboard, &stopped));
    sleep(CALM);
    let Loss { fault_at, repaired_at, bytes_vs_lost, whole_at } = silence_until_repaired(guest, victim)?;
    sleep(CALM);
    drop(stop);
    let sent = prober.join().expect("the prober does not panic")?;
    let probes = Vec::from_iter(answers(guest, sent.len())?.into_iter().zip(sent));
    let longest = |counts: &dyn Fn(Instant) -> bool| {
        let waits = probes.iter().filter(|(answered, _)| counts(*answered));
        waits.map(|&(answered, sent)| (answered - sent).as_secs_f64()).fold(0.0, f64::max)
    };
    Ok(vec![
        ("full_size_calm_wait_s", longest(&|answered| answered < fault_at)),
        ("full_size_pause_s", longest(&|answered| answered >= fault_at)),
        ("full_size_repaired_s", (repaired_at - fault_at).as_secs_f64()),
        ("repair_bytes_vs_lost", bytes_vs_lost),
        ("full_size_rejoined_s", (whole_at - fault_at).as_secs_f64()),
    ])
}

/// The node stays silent until all parity is back, so that no byte of its return counts as one of the repair.
fn silence_until_repaired(guest: &Guest, victim: usize) -> Result<Loss> {
    let (before, at_first) = (guest.state.members()?, guest.state.status()?);
    let (fault_at, silenced) = (Instant::now(), before[victim].pause()?);
    guest.wait_for_status("with the silent node still a member", |_, nodes| {
        nodes.iter().all(|node| node["id"] != before[victim].id)
    })?;
    eprintln!("the silent node was dropped after {:.1?}", fault_at.elapsed());
    let repaired_at = guest.wait_for_protection(Some(before[victim]))?;
    let at_last = guest.state.status()?;
    let growth =
        |count| total(&at_last, count, before[victim].id) - total(&at_first, count, before[victim].id);
    let bytes_vs_lost = growth("repair_bytes_sent") / (growth("rebuilt_pages").max(1.0) * PAGE_BYTES);
    drop(silenced);
    let whole_at = guest.wait_for_status("before the node had joined again", |status, nodes| {
        let is_at_work = |node: &Value| node["vcpus"].as_u64() > Some(0);
        status["protected"] == true && nodes.len() == before.len() && nodes.iter().all(is_at_work)
    })?;
    eprintln!("it was back at work after {:.1?}", whole_at - fault_at);
    let after = guest.state.members()?;
    let stayed = before.iter().filter(|old| after.iter().any(|new| new.id == old.id)).count();
    ensure!(stayed == before.len() - 1, "only {stayed} of {} nodes were never dropped", before.len());
    Ok(Loss { fault_at, repaired_at, bytes_vs_lost, whole_at })
}

/// The sum of a count over all nodes but one.
fn total(status: &Value, count: &str, but: u64) -> f64 {
    let others = status["nodes"].as_array().into_iter().flatten().filter(|node| node["id"] != but);
    others.filter_map(|node| node["dials"]["counts"][count].as_f64()).sum()
}

/// Says when each byte was typed.
fn probe(mut keyboard: File, stopped: &Receiver<()>) -> Result<Vec<Instant>> {
    let mut sent = Vec::new();
    while stopped.recv_timeout(PROBE_GAP) == Err(RecvTimeoutError::Timeout) {
        sent.push(Instant::now());
        keyboard.write_all(b"w")?;
    }
    Ok(sent)
}

/// Says when each of the first `count` bytes was answered.
fn answers(guest: &mut Guest, count: usize) -> Result<Vec<Instant>> {
    let mut answered = Vec::new();
    while answered.len() < count {
        let pulse = guest.wait_for("pulse")?;
        let heard = pulse.number("heard")? as usize;
        if !(answered.len()..=count).contains(&heard) {
            bail!("WRONG: `{}` came after {} of {count} bytes were answered", pulse.text, answered.len());
        }
        answered.resize(heard, pulse.at);
    }
    Ok(answered)
}
