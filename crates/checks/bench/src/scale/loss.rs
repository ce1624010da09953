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

/// The guest must be running `ballast`, which has filled its memory and heard nothing yet.
pub fn lose_and_rejoin(guest: &mut Guest, victim: usize) -> Result<Measured> {
    guest.wait_for_protection(None)?;
    let (keyboard, (stop, stopped)) = (guest.keyboard()?, mpsc::channel());
    let prober = thread::spawn(move || probe(keyboard, &stopped));
    sleep(CALM);
    let (fault_at, whole_at) = silence_until_dropped(guest, victim)?;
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
        ("full_size_rejoined_s", (whole_at - fault_at).as_secs_f64()),
    ])
}

/// Says when the node went silent, and when it was back, with vCPUs to run, in a protected guest.
fn silence_until_dropped(guest: &Guest, victim: usize) -> Result<(Instant, Instant)> {
    let before = guest.state.members()?;
    let (fault_at, silenced) = (Instant::now(), before[victim].pause()?);
    guest.wait_for_status("with the silent node still a member", |_, nodes| {
        nodes.iter().all(|node| node["id"] != before[victim].id)
    })?;
    eprintln!("the silent node was dropped after {:.1?}", fault_at.elapsed());
    drop(silenced);
    let whole_at = guest.wait_for_status("before the node had joined again", |status, nodes| {
        let is_at_work = |node: &Value| node["vcpus"].as_u64() > Some(0);
        status["protected"] == true && nodes.len() == before.len() && nodes.iter().all(is_at_work)
    })?;
    eprintln!("it was back at work after {:.1?}", whole_at - fault_at);
    let after = guest.state.members()?;
    let stayed = before.iter().filter(|old| after.iter().any(|new| new.id == old.id)).count();
    ensure!(stayed == before.len() - 1, "only {stayed} of {} nodes were never dropped", before.len());
    Ok((fault_at, whole_at))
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
