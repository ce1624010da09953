//! Many runs side by side, and their sum.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::fault::Kind;
use crate::judge::{Reach, Verdict};
use crate::rig::Subject;
use crate::run::run;
use crate::scenario::Scenario;

/// What all runs share.
#[derive(Debug, Clone)]
pub struct Campaign {
    /// What is tested.
    pub subject: Subject,
    /// The seed of the first pass over the scenarios. Each later pass adds one.
    pub seed: u64,
    /// How many runs go on at once.
    pub jobs: usize,
    /// Where runs have their folders, and failed ones leave them.
    pub folder: PathBuf,
}

impl Campaign {
    /// Runs every scenario once, and goes on with new seeds until both `time` and `faults` are reached.
    pub fn verify(&self, scenarios: &[Scenario], time: Duration, faults: usize) -> Totals {
        let (began, totals) = (Instant::now(), Mutex::new(Totals::default()));
        let passes = (0..).flat_map(|pass| scenarios.iter().map(move |scenario| (pass, scenario)));
        let is_wanted = |&(pass, _): &(u64, _)| {
            let totals = totals.lock();
            pass == 0 || began.elapsed() < time || (totals.fault_count() < faults && totals.failures < faults)
        };
        self.side_by_side(passes.take_while(is_wanted), |(pass, scenario)| {
            let (seed, began) = (self.seed.wrapping_add(pass), Instant::now());
            let folder = self.folder_for(scenario.name, seed);
            let outcome = run(&self.subject, scenario, seed, &folder);
            let mut totals = totals.lock();
            let name = format!("{} --seed {seed} ({:.0?})", scenario.name, began.elapsed());
            match &outcome {
                Ok(verdict) if verdict.violations.is_empty() => {
                    let stall = verdict.stall.map(|stall| stall.length).unwrap_or_default();
                    println!("ok      {name} longest stall {stall:.2?}, {}", verdict.reach)
                }
                Ok(verdict) => {
                    println!("FAILED  {name}: see {}", folder.display());
                    verdict.violations.iter().for_each(|violation| println!("  {violation}"));
                }
                Err(error) => println!("ERROR   {name}: {error:#}"),
            }
            totals.add(outcome.ok());
        });
        totals.into_inner()
    }

    pub(crate) fn folder_for(&self, name: &str, seed: u64) -> PathBuf {
        self.folder.join(format!("{name}-{seed}-{}", std::process::id()))
    }

    pub(crate) fn side_by_side<T>(&self, work: impl Iterator<Item = T> + Send, action: impl Fn(T) + Sync) {
        let work = Mutex::new(work.fuse());
        thread::scope(|scope| {
            for _ in 0..self.jobs {
                scope.spawn(|| std::iter::from_fn(|| work.lock().next()).for_each(&action));
            }
        });
    }
}

/// The sum of a campaign's verdicts. It displays as the closing table.
#[derive(Debug, Default)]
pub struct Totals {
    /// Runs that broke a promise or could not be judged.
    pub failures: usize,
    runs: usize,
    /// Every fault's pause, where it has one.
    faults: BTreeMap<Kind, Vec<Option<Duration>>>,
    stall: Duration,
    lines: usize,
    records: usize,
    audited: usize,
    reach: Reach,
}

impl Totals {
    fn add(&mut self, verdict: Option<Verdict>) {
        self.runs += 1;
        self.failures += usize::from(verdict.as_ref().is_none_or(|verdict| !verdict.violations.is_empty()));
        let verdict = verdict.unwrap_or_default();
        verdict.faults.into_iter().for_each(|(kind, pause)| self.faults.entry(kind).or_default().push(pause));
        self.stall = self.stall.max(verdict.stall.map(|stall| stall.length).unwrap_or_default());
        self.lines += verdict.lines;
        self.records += verdict.records;
        self.audited += verdict.audited;
        self.reach.extend(&verdict.reach);
    }

    fn fault_count(&self) -> usize {
        self.faults.values().map(Vec::len).sum()
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let seconds =
            |pause: Option<&Duration>| pause.map_or("-".into(), |it| format!("{:.2} s", it.as_secs_f64()));
        writeln!(out, "{:<16}{:>6}{:>14}{:>13}", "fault", "count", "median pause", "worst pause")?;
        for (kind, faults) in &self.faults {
            let mut pauses: Vec<_> = faults.iter().flatten().copied().collect();
            pauses.sort();
            let (median, worst) = (seconds(pauses.get(pauses.len() / 2)), seconds(pauses.last()));
            writeln!(out, "{:<16}{:>6}{median:>14}{worst:>13}", format!("{kind:?}"), faults.len())?;
        }
        let Self { runs, failures, lines, records, audited, reach, .. } = self;
        writeln!(out, "reached {reach}")?;
        writeln!(
            out,
            "judged {lines} lines, {records} confirmed records and {audited} changes of a right to memory"
        )?;
        let worst = seconds(self.faults.values().flatten().flatten().max());
        writeln!(out, "longest stall outside a freeze {}", seconds(Some(&self.stall)))?;
        write!(out, "{runs} runs, {failures} failed, {} faults, worst pause {worst}", self.fault_count())
    }
}
