//! The `spanvm-verify` command.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;
use std::{env, path, thread};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use clap::builder::PossibleValuesParser;
use spanvm_verify::campaign::Campaign;
use spanvm_verify::planted::{self, PLANTS};
use spanvm_verify::rig::Subject;
use spanvm_verify::scenario::{SCENARIOS, Scenario};

/// A run is a handful of busy processes and their proxies.
const CORES_PER_JOB: usize = 6;

/// Runs guests on real nodes, injects faults, and exits 0 only if every promise in docs/promises.md held.
#[derive(Parser)]
struct Arguments {
    /// The scenarios to run [default: all but steered-counter and the far ones, which need a quiet host]
    #[arg(value_parser = scenario)]
    scenarios: Vec<Scenario>,
    /// Chooses the faults, their victims and their moments [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// Keep starting runs, with new seeds, for this long
    #[arg(long, default_value_t = 0.0)]
    minutes: f64,
    /// Keep starting runs, with new seeds, until this many faults were injected
    #[arg(long, default_value_t = 0)]
    faults: usize,
    /// Keep the vCPUs spread in every scenario that can do without gathering them
    #[arg(long)]
    spread: bool,
    /// Instead, show that these planted bugs are caught [default: all]. Run `make planted` first
    #[arg(long, value_name = "BUG", num_args = 0.., conflicts_with_all = ["scenarios", "minutes", "faults", "spread"])]
    #[arg(value_parser = PossibleValuesParser::new(PLANTS.iter().map(|plant| plant.0)))]
    planted: Option<Vec<String>>,
    /// How many runs go on at once [default: one for every six cores]
    #[arg(long)]
    jobs: Option<std::num::NonZeroUsize>,
    /// The program to test [default: the spanvm beside this one]
    #[arg(long)]
    spanvm: Option<PathBuf>,
    /// The folder with the guests [default: build/guest in the tree that this was built in]
    #[arg(long)]
    guests: Option<PathBuf>,
    /// Where a failed run leaves its folder [default: spanvm-verify among the temporary files]
    #[arg(long)]
    keep: Option<PathBuf>,
}

fn scenario(name: &str) -> Result<Scenario, String> {
    let names: Vec<_> = SCENARIOS.iter().map(|scenario| scenario.name).collect();
    Scenario::named(name).ok_or_else(|| format!("choose from {}", names.join(", ")))
}

fn main() -> ExitCode {
    match verify(Arguments::parse()) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("spanvm-verify: {error:#}");
            ExitCode::from(2)
        }
    }
}

fn verify(arguments: Arguments) -> Result<bool> {
    let program = env::current_exe()?;
    let tree = program.ancestors().nth(3).context("this program is not in a build tree")?;
    let usual = match arguments.planted {
        Some(_) => tree.join("target/planted/spanvm"),
        None => program.with_file_name("spanvm"),
    };
    let spanvm = path::absolute(arguments.spanvm.unwrap_or(usual))?;
    let guests = path::absolute(arguments.guests.unwrap_or_else(|| tree.join("build/guest")))?;
    for needed in [&spanvm, &guests] {
        ensure!(needed.exists(), "{} is missing: run `make` first", needed.display());
    }
    let cores = thread::available_parallelism()?.get();
    let campaign = Campaign {
        subject: Subject { spanvm, guests, plant: None },
        seed: arguments.seed.unwrap_or_else(|| rand::random::<u32>().into()),
        jobs: arguments.jobs.map_or(cores.div_ceil(CORES_PER_JOB), usize::from),
        folder: path::absolute(arguments.keep.unwrap_or_else(|| env::temp_dir().join("spanvm-verify")))?,
    };
    println!("seed {}", campaign.seed);
    if let Some(names) = &arguments.planted {
        return Ok(planted::hunt(&campaign, names) == 0);
    }

    let usual = Vec::from_iter(SCENARIOS.iter().copied().filter(|scenario| !scenario.needs_quiet_host()));
    let scenarios = if arguments.scenarios.is_empty() { &usual } else { &arguments.scenarios };
    let spread = |&scenario: &Scenario| if arguments.spread { scenario.kept_spread() } else { scenario };
    let scenarios: Vec<_> = scenarios.iter().map(spread).collect();
    let time = Duration::try_from_secs_f64(arguments.minutes * 60.0).context("--minutes")?;
    let totals = campaign.verify(&scenarios, time, arguments.faults);
    println!("{totals}");
    Ok(totals.failures == 0)
}
