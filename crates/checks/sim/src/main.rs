//! Runs the simulator over many seeds, or replays one.

use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use clap::Parser;
use parking_lot::Mutex;
use spanvm_sim::{Coverage, Lending, LineUse, Setup, Switches};

/// Runs whole clusters under a seeded clock, network and faults.
#[derive(Parser)]
struct Arguments {
    /// The first seed. Alone, it is replayed with its timeline.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    #[command(flatten)]
    setup: Setup,
    /// The heuristics to switch off, with commas between them, or `all`.
    #[arg(long, default_value = "")]
    without: Switches,
    /// When to fetch single lines: never, adaptive or eager.
    #[arg(long, default_value = "")]
    lines: LineUse,
    /// Whether to lend harts: never, adaptive or random.
    #[arg(long, default_value = "")]
    lending: Lending,
    /// Have every other TLB use its node's table of frames from the start.
    #[arg(long)]
    wide_tlbs: bool,
    /// Give each node random advice of its own on where the vCPUs should run.
    #[arg(long)]
    erratic: bool,
    /// Damage so many messages, which their receivers must refuse.
    #[arg(long, default_value_t = 0)]
    damage: usize,
    /// How many to run at once. The default is one for each core.
    #[arg(long)]
    threads: Option<usize>,
}

fn main() -> ExitCode {
    let Arguments { seed, seeds, setup, mut without, lines, lending, wide_tlbs, erratic, damage, threads } =
        Arguments::parse();
    (without.lending, without.erratic_seed) = (lending, erratic.then_some(0));
    (without.lines, without.widens_tlbs) = (lines, wide_tlbs);
    let (next, failures, coverage) = (AtomicU64::new(0), AtomicU64::new(0), Mutex::new(Coverage::default()));
    let run_seeds = || {
        while let Some(number) = Some(next.fetch_add(1, Ordering::Relaxed)).filter(|&number| number < seeds) {
            // A broken invariant panics, and the message names the thread.
            let runner = thread::Builder::new().name(format!("seed {}", seed + number));
            let running =
                runner.spawn(move || spanvm_sim::run_damaged(seed + number, setup, without, damage));
            let report = running.expect("the host can start a thread").join().expect("no invariant breaks");
            if report.violation.is_some() || seeds == 1 {
                println!("{report}");
            }
            failures.fetch_add(report.violation.is_some().into(), Ordering::Relaxed);
            *coverage.lock() += report.coverage;
        }
    };
    let threads = threads.unwrap_or_else(|| thread::available_parallelism().map_or(1, usize::from));
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(run_seeds))));

    let failures = failures.into_inner();
    println!("{:?}\n{} passed, {failures} failed", coverage.into_inner(), seeds - failures);
    if failures == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
