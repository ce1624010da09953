//! `spanvm-bench io`: how fast data gets in and out, and how much of that speed a busy guest keeps.
//!
//! Every measurement has a new guest, and every byte is checked where it arrives, after the clock has stopped.

mod stream;
mod transfer;

use std::fs;
use std::path::Path;

use anyhow::Result;
use clap::{Args, ValueEnum};

use crate::figures::Worse::{Higher, Lower};
use crate::figures::{Figures, Runs};
use crate::flags::Flags;
use crate::{floor, name_of};
pub use stream::Stream;
use transfer::{BLOCK_BYTES, Load, Transfers};

/// Which part of the benchmark to run. With no flags, it is the benchmark as defined, and needs 20 GB of disk.
#[derive(Args, Debug)]
pub struct Options {
    /// Only these figures
    #[arg(long = "figure", value_delimiter = ',', default_value = "in,out,stdout,disk,sync")]
    pub figures: Vec<Figure>,
    /// Move little data, for quick work. The bars do not apply
    #[arg(long)]
    pub short: bool,
    /// How much goes by --in, and by --out
    #[arg(long, default_value_t = 4096, default_value_if("short", "true", "64"))]
    pub file_mib: u64,
    /// How much is streamed to stdout, and to the disk
    #[arg(long, default_value_t = 1024, default_value_if("short", "true", "16"))]
    pub stream_mib: u64,
    /// How many synchronous writes are timed
    #[arg(long, default_value_t = 200, default_value_if("short", "true", "20"))]
    pub writes: u64,
    /// How much memory a busy guest rewrites
    #[arg(long, default_value_t = 512, default_value_if("short", "true", "16"))]
    pub busy_mib: u64,
    /// The cores that each node has to itself; 0 pins nothing
    #[arg(long, default_value_t = 3)]
    pub pin_cores: usize,
    /// What all benchmarks of the Linux guest take
    #[command(flatten)]
    pub flags: Flags,
}

/// One of the benchmark's figures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Figure {
    /// `in_vs_floor`
    #[value(alias = "in_vs_floor")]
    In,
    /// `out_vs_floor`
    #[value(alias = "out_vs_floor")]
    Out,
    /// `busy_vs_quiet`, for stdout
    Stdout,
    /// `busy_vs_quiet`, for the disk
    Disk,
    /// `busy_sync_vs_quiet`
    #[value(alias = "busy_sync_vs_quiet")]
    Sync,
}

/// Runs the benchmark. A wrong answer is an error, and gives no figures.
pub fn run(options: &Options) -> Result<Figures> {
    let mut figures = options.flags.repeat(|seed, folder, runs| {
        let transfers = Transfers { options, folder: folder.join("run") };
        options.figures.iter().try_for_each(|&figure| match figure {
            Figure::In | Figure::Out => measure_file(&transfers, figure, seed, folder, runs),
            Figure::Stdout | Figure::Disk => measure_stream(&transfers, figure, seed, runs),
            Figure::Sync => measure_sync(&transfers, seed, runs),
        })
    })?;
    figures.set("short", options.short);
    Ok(figures)
}

fn measure_file(
    transfers: &Transfers,
    figure: Figure,
    seed: u64,
    folder: &Path,
    runs: &mut Runs,
) -> Result<()> {
    let (stream, name) = (Stream { seed, bytes: transfers.options.file_mib << 20 }, name_of(figure));
    let (data, copy) = (folder.join("data"), folder.join("copy"));
    stream.write(&data)?;
    let floor_s = floor::copy_seconds(&data, &copy)?;
    stream.check(&copy)?;
    fs::remove_file(copy)?;
    let seconds =
        if figure == Figure::In { transfers.by_in(stream, &data)? } else { transfers.by_out(stream)? };
    fs::remove_file(data)?;
    runs.record(format!("{name}_floor_s"), Higher, floor_s);
    runs.record(format!("{name}_s"), Higher, seconds);
    runs.record(format!("{name}_vs_floor"), Higher, seconds / floor_s);
    Ok(())
}

fn measure_stream(transfers: &Transfers, figure: Figure, seed: u64, runs: &mut Runs) -> Result<()> {
    let (mib, name) = (transfers.options.stream_mib, name_of(figure));
    let stream = Stream { seed, bytes: mib << 20 };
    let seconds = |load| match figure {
        Figure::Stdout => transfers.by_stdout(stream, load),
        _ => transfers.by_disk(stream, load),
    };
    let (quiet_s, busy_s) = (seconds(Load::Quiet)?, seconds(Load::Busy)?);
    runs.record(format!("{name}_quiet_mib_per_s"), Lower, mib as f64 / quiet_s);
    runs.record(format!("{name}_busy_mib_per_s"), Lower, mib as f64 / busy_s);
    runs.record(format!("busy_vs_quiet.{name}"), Lower, quiet_s / busy_s);
    Ok(())
}

fn measure_sync(transfers: &Transfers, seed: u64, runs: &mut Runs) -> Result<()> {
    let writes = transfers.options.writes;
    let stream = Stream { seed, bytes: writes * BLOCK_BYTES };
    let each_ms =
        |load| transfers.by_synced_blocks(stream, load).map(|seconds| seconds * 1e3 / writes as f64);
    let (quiet_ms, busy_ms) = (each_ms(Load::Quiet)?, each_ms(Load::Busy)?);
    runs.record("sync_quiet_ms", Higher, quiet_ms);
    runs.record("sync_busy_ms", Higher, busy_ms);
    runs.record("busy_sync_vs_quiet", Higher, busy_ms / quiet_ms);
    Ok(())
}
