//! One clock for every machine: a job prints a line as it begins and another as it ends, and this notes when
//! each reaches a file on the host. Nothing that an emulator says about itself is used.

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

/// What a job prints first, and what it prints last.
const LINES: [&str; 2] = ["begun\n", "ended\n"];
const POLL: Duration = Duration::from_millis(1);

/// How long the two parts of a run took.
#[derive(Clone, Copy, Debug)]
pub(super) struct Laps {
    /// From the launch until the job had begun.
    pub boot_seconds: f64,
    /// From then until it had ended.
    pub job_seconds: f64,
}

/// Times `launch`, whose job prints to a new file called `stdout`.
pub(super) fn time(stdout: &Path, launch: impl FnOnce() -> Result<()>) -> Result<Laps> {
    let (launched, is_over) = (Instant::now(), AtomicBool::new(false));
    let [begun, ended] = thread::scope(|scope| {
        let watcher = scope.spawn(|| LINES.map(|line| watch_for(line, stdout, &is_over)));
        let outcome = launch();
        is_over.store(true, Ordering::Release);
        outcome.map(|()| watcher.join().expect("the watcher does not panic"))
    })?;
    let (begun, ended) = begun.zip(ended).context("the job did not say that it had begun and ended")?;
    Ok(Laps { boot_seconds: (begun - launched).as_secs_f64(), job_seconds: (ended - begun).as_secs_f64() })
}

fn watch_for(line: &str, file: &Path, is_over: &AtomicBool) -> Option<Instant> {
    loop {
        let was_over = is_over.load(Ordering::Acquire);
        if fs::read_to_string(file).is_ok_and(|text| text.contains(line)) {
            return Some(Instant::now());
        }
        if was_over {
            return None;
        }
        thread::sleep(POLL);
    }
}
