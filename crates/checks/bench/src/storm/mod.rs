//! `spanvm-bench storm`: a node goes silent while it holds 20 GB that it has written, and 2,048 vCPUs want them.
//!
//! The toy guest's `storm` checks every page against its writer's last version. The benchmark adds what only
//! an outsider can check: that no line was lost or repeated, and that no step which it had seen was undone.

mod options;
mod record;

use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use crate::figures::{Figures, median};
use crate::toy::{Guest, Line};
use crate::{floor, in_scratch_folder};
pub use options::{Home, Options};
use record::Record;

/// How long throughput is measured for before the fault.
const CALM: Duration = Duration::from_secs(4);
/// How long it has to come back, once the pages are read and the guest is protected.
const AFTERMATH: Duration = Duration::from_secs(20);

/// Runs the benchmark. A wrong answer is an error, and gives no figures.
pub fn run(options: &Options) -> Result<Figures> {
    in_scratch_folder(|folder| measure(options, folder))
}

/// A figure by itself is the worst of all runs. With a placement's name before it, it is that one's median.
fn measure(options: &Options, folder: &Path) -> Result<Figures> {
    let mut figures = options.flags.announce();
    figures.set("gigabytes", options.gigabytes);
    for &home in &options.homes {
        let mut runs = Vec::new();
        for (run, seed) in options.flags.seeds().enumerate() {
            // The first node has the devices and leads the log, so its loss is the hardest.
            let victim = options.victim.unwrap_or(seed as usize * run % options.nodes);
            let folder = folder.join(format!("{home}-{run}"));
            let measured = run_once(options, home, victim, seed, &folder)?;
            eprintln!("homed {home}, victim {victim}: {measured:.2?}");
            runs.push(measured);
        }
        for (at, &(name, _)) in runs[0].iter().enumerate() {
            let values = runs.iter().map(|run| run[at].1);
            figures.measure(format!("{home}_{name}"), median(values.clone()));
            values.for_each(|value| figures.keep_worst(name, value, f64::max));
        }
    }
    Ok(figures)
}

pub(crate) fn run_once(
    options: &Options,
    home: Home,
    victim: usize,
    seed: u64,
    folder: &Path,
) -> Result<Vec<(&'static str, f64)>> {
    let started = Instant::now();
    let mut guest = options.machine(home).start(&options.command_line(home, victim, seed), folder)?;
    let mut lines = Vec::new();
    read_until(&mut guest, "calm", &mut lines)?;
    guest.wait_for_protection(None)?;
    let victim = *guest.state.members()?.get(victim).context("there is no such victim")?;
    sleep(CALM);

    let fault_at = Instant::now();
    let silenced = victim.pause()?;
    guest.type_in("s")?;
    read_until(&mut guest, "reading", &mut lines)?;
    silenced.kill();
    let protected_at = guest.wait_for_protection(Some(victim))?;
    let read_at = read_until(&mut guest, "calm", &mut lines)?;

    let (nodes, narration) = (options.nodes, guest.narration()?);
    let mut record = Record { nodes, survivors: 0, fault_at, read_at, protected_at, lines, narration };
    while record.recovered_at().is_none() && read_at.max(protected_at).elapsed() < AFTERMATH {
        read_until(&mut guest, "pulse", &mut record.lines)?;
    }
    record.survivors = guest.state.members()?.len();
    let repair_bytes = busiest_repair_bytes(&guest)?;
    guest.type_in("q")?;
    read_until(&mut guest, "ok", &mut record.lines)?;
    let outcome = guest.finish()?;
    let mut figures = record.figures()?;
    let floor_s = floor::stream_seconds(repair_bytes)?;
    figures.push(("busiest_repair_gb", repair_bytes as f64 / 1e9));
    figures.push(("repair_vs_floor", (protected_at - fault_at).as_secs_f64() / floor_s));
    figures.push(("start_s", (record.lines[0].at - started).as_secs_f64()));
    figures.push(("mean_commit_ms", outcome.counter("commit_micros")? / outcome.counter("epochs")? / 1000.0));
    Ok(figures)
}

/// The most that any node has sent, or received, for the repair.
fn busiest_repair_bytes(guest: &Guest) -> Result<u64> {
    let status = guest.state.status()?;
    let counts = status["nodes"].as_array().into_iter().flatten().map(|node| &node["dials"]["counts"]);
    let both_ways =
        counts.flat_map(|counts| [&counts["repair_bytes_sent"], &counts["repair_bytes_received"]]);
    Ok(both_ways.filter_map(serde_json::Value::as_u64).max().unwrap_or(0))
}

/// Keeps every line up to the next that begins with `word`, and says when that one came.
fn read_until(guest: &mut Guest, word: &str, lines: &mut Vec<Line>) -> Result<Instant> {
    loop {
        lines.push(guest.wait_for("")?);
        if let Some(line) = lines.last().filter(|line| line.text.starts_with(word)) {
            return Ok(line.at);
        }
    }
}
