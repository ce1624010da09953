//! Many node processes, each with four toy vCPUs and pages of its own, sharing the machine's cores.

use std::path::Path;
use std::time::Instant;

use anyhow::{Result, ensure};

use super::Measured;
use crate::storm::{self, Home};
use crate::toy::{Flags, Toy};

const CPUS_PER_NODE: usize = 4;
const MIB_PER_NODE: u64 = 32;
/// What the victim has written when it dies: a few dozen pages for every vCPU to read.
const STORM_BYTES_PER_NODE: f64 = 1e6;

fn machine(flags: &Flags, nodes: usize) -> Toy {
    Toy {
        spread: true,
        memory_mib: MIB_PER_NODE * nodes as u64,
        ..flags.machine(nodes, nodes * CPUS_PER_NODE)
    }
}

/// Every vCPU takes part in both checks. They run from before a silent death until protection is back.
pub fn check_through_kill(
    flags: &Flags,
    nodes: usize,
    victim: usize,
    seed: u64,
    folder: &Path,
) -> Result<Measured> {
    let litmus = format!("test=litmus flavour=plain placement=far layout=homes rounds={nodes}");
    let mut boot_s = 0.0;
    for program in [&litmus, "test=interrupts queued=1 rounds=1"] {
        let started = Instant::now();
        let append = format!("{program} witness=1 reporters=1 seed={seed}");
        let mut guest = machine(flags, nodes).start(&append, folder)?;
        boot_s = (guest.wait_for("toy")?.at - started).as_secs_f64();
        guest.wait_for("progress")?;
        guest.wait_for_protection(None)?;
        let victim = guest.state.members()?[victim];
        let silenced = victim.pause()?;
        let protected_at = guest.wait_for_protection(Some(victim))?;
        silenced.kill();
        while guest.wait_for("progress")?.at < protected_at {}
        let survivors = guest.state.members()?.len();
        ensure!(survivors == nodes - 1, "only {survivors} of {nodes} nodes are left");
        guest.type_in("q")?;
        eprintln!("{} after {:.1?}", guest.finish()?.verdict.text, started.elapsed());
    }
    Ok(vec![("first_line_s", boot_s)])
}

/// A small storm, which every vCPU is busy before and after.
pub fn time_pause(flags: &Flags, nodes: usize, victim: usize, seed: u64, folder: &Path) -> Result<Measured> {
    let (cpus, gigabytes) = (nodes * CPUS_PER_NODE, nodes as f64 * STORM_BYTES_PER_NODE / 1e9);
    let (homes, flags) = (Vec::new(), flags.clone());
    let options = storm::Options { homes, gigabytes, nodes, cpus, tight: false, victim: None, flags };
    let mut measured = storm::run_once(&options, Home::Elsewhere, victim, seed, folder)?;
    let kept = ["pause_s", "false_evictions", "fault_p50_ms", "fault_p99_ms", "start_s", "mean_commit_ms"];
    measured.retain(|(name, _)| kept.contains(name));
    Ok(measured)
}

/// Every message counts, heartbeats and markers too, while each vCPU's pages are written and read by others. A page
/// that was fetched ahead counts as a fault, or fetching ahead well would look like sending more.
pub fn compare_messages(flags: &Flags, sizes: [usize; 2], seed: u64, folder: &Path) -> Result<Measured> {
    let count = |nodes| -> Result<[f64; 3]> {
        let append = format!("test=memory bytes=1M rounds=3 seconds=10 seed={seed}");
        let outcome = machine(flags, nodes).start(&append, folder)?.finish()?;
        let sum = |names: &[&str]| names.iter().map(|name| outcome.counter(name)).sum::<Result<f64>>();
        let messages = sum(&["urgent_messages", "pages_messages", "bulk_messages"])?;
        let commit_ms = sum(&["commit_micros"])? / sum(&["epochs"])? / 1000.0;
        Ok([messages / sum(&["misses", "prefetches"])?, messages / sum(&["misses"])?, commit_ms])
    };
    let (few, many) = (count(sizes[0])?, count(sizes[1])?);
    Ok(vec![
        ("messages_per_fault", many[0]),
        ("message_growth", many[0] / few[0]),
        ("message_growth_by_waits", many[1] / few[1]),
        ("commit_ms", many[2]),
    ])
}
