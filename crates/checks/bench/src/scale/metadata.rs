//! What it costs to keep track of a great deal of memory.

use std::fs;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};

use super::{Measured, Options};
use crate::toy::Toy;

/// The fewest that are protected, so that each holds as much as this machine allows.
const WEIGHED_NODES: usize = 3;
/// Long enough for buffers to be given back.
const SETTLING: Duration = Duration::from_secs(12);
const GIB: f64 = (1u64 << 30) as f64;

/// What the nodes have resident once the guest has come to rest, less the frames that `--node-memory` bounds: the
/// guest's, parity, copies and undo. Runs of two sizes tell what a byte costs from what a node costs.
pub fn weigh_metadata(options: &Options, seed: u64, folder: &Path) -> Result<Measured> {
    let (much, little) = (options.touched_gib << 30, options.touched_gib << 28);
    let [own, frames] = weigh(options, much, seed, folder)?;
    let [own_with_little, _] = weigh(options, little, seed, folder)?;
    let per_byte = (own - own_with_little) / (much - little) as f64;
    Ok(vec![
        ("metadata_percent", 100.0 * per_byte),
        ("fixed_mib_per_node", (own - per_byte * much as f64) / WEIGHED_NODES as f64 / GIB * 1024.0),
        ("metadata_percent_with_fixed", 100.0 * own / much as f64),
        ("undo_and_staging_gib", (frames - 2.0 * much as f64) / GIB),
    ])
}

/// The nodes' own bytes, and those of their frames.
fn weigh(options: &Options, touched: u64, seed: u64, folder: &Path) -> Result<[f64; 2]> {
    let cpus = 2 * WEIGHED_NODES;
    let memory_mib = (touched >> 20) * 11 / 10 + 256;
    let machine = Toy { memory_mib, ..options.flags.machine(WEIGHED_NODES, cpus) };
    let append =
        format!("test=fill bytes={} linger={} seed={seed}", touched / cpus as u64, 2 * SETTLING.as_secs());
    let mut guest = machine.start(&append, folder)?;
    guest.wait_for("filled")?;
    sleep(SETTLING);
    let resident: Result<f64> = guest.state.members()?.iter().map(|member| resident_bytes(member.pid)).sum();
    let status = guest.state.status()?;
    let frames = (0..WEIGHED_NODES).map(|node| status["nodes"][node]["dials"]["peak_ram_bytes"].as_f64());
    let frames = frames.sum::<Option<f64>>().context("a node did not count its frames")?;
    guest.finish()?;
    Ok([resident? - frames, frames])
}

fn resident_bytes(pid: i32) -> Result<f64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
    let kib = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"));
    Ok(kib.context("a node has gone")?.trim().parse::<f64>()? * 1024.0)
}
