//! The judges. Each is a function of the evidence alone, and names the first breach of its promise that it finds.

pub mod audit;
mod availability;
mod content;
mod durability;
mod operation;
mod output;
mod progress;
mod reach;
mod results;
mod tso;

use std::fmt;
use std::time::Duration;

pub use self::durability::Recovery;
pub use self::progress::Stall;
pub use self::reach::Reach;
pub(crate) use self::reach::is_end_of_repair;
pub use self::results::Results;
use crate::fault::{Fault, Kind};
use crate::history::{Entry, Event};

/// All that a run leaves behind.
#[derive(Debug, Clone, Copy, Default)]
pub struct Evidence<'a> {
    /// How many vCPUs the guest had.
    pub cpus: usize,
    /// The history.
    pub entries: &'a [Entry],
    /// The guest's `--disk`, if it had one and the run got as far as saving it.
    pub disk: Option<&'a [u8]>,
    /// What `recover-disk` made of the same disk after mishaps.
    pub recoveries: &'a [Recovery],
    /// The job's files, if the workload was one with results.
    pub results: Option<&'a Results>,
    /// The nodes' own records of their rights to pages.
    pub audits: &'a [audit::Log],
    /// The paths that the run was meant to reach.
    pub paths: &'a [&'a str],
}

/// The promises, by the names that the crate's README gives their checks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Check {
    /// The guest's program found nothing wrong.
    Guest,
    /// Racy programs obey x86-TSO.
    Tso,
    /// No released output is lost, repeated or contradicted.
    Output,
    /// Every byte of input is read once, in order.
    Input,
    /// Guest time never runs backwards.
    Time,
    /// What was confirmed is in memory and on disk.
    Durability,
    /// A byte has one writer or any number of readers, who see what the writer left.
    OneWriter,
    /// A frozen guest releases nothing new.
    Freeze,
    /// Every vCPU works again within five seconds.
    Pause,
    /// Outside a freeze, no vCPU and no stream ever stands still for five seconds.
    Stall,
    /// A file in `--out` is right, and the exit status says whether all are there.
    Results,
    /// A forwarded connection outlives any node.
    Connection,
    /// The guest resumes, nodes rejoin, protection returns, and no process ends unasked.
    Liveness,
    /// No member is dropped, and no protection lost, without cause.
    Membership,
    /// The operator is told what happened.
    Reporting,
    /// The run took the paths that its scenario is for.
    Reach,
}

/// A broken promise.
#[derive(Debug, Clone)]
pub struct Violation {
    /// Which.
    pub check: Check,
    /// How.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:?}: {}", self.check, self.detail)
    }
}

/// What the judges found, and how much they had to go on.
#[derive(Debug, Clone, Default)]
pub struct Verdict {
    /// Empty if every promise held.
    pub violations: Vec<Violation>,
    /// Each fault, with its pause if the guest had to survive it and did.
    pub faults: Vec<(Kind, Option<Duration>)>,
    /// The longest that a vCPU or a stream stood still outside a freeze.
    pub stall: Option<Stall>,
    /// Lines of output.
    pub lines: usize,
    /// Confirmed records.
    pub records: usize,
    /// Changes of a right to a page, a cache line or a word.
    pub audited: usize,
    /// The paths that were taken.
    pub reach: Reach,
}

/// A judge's answer: what is wrong, in words.
type Ruling = Result<(), String>;

/// Holds the evidence against every promise.
pub fn judge(evidence: &Evidence) -> Verdict {
    let reach = Reach::of(evidence);
    let rulings = [
        (Check::Guest, output::guest_found_nothing_wrong(evidence)),
        (Check::Tso, tso::races_obey_tso(evidence)),
        (Check::Output, output::nothing_is_contradicted(evidence)),
        (Check::Input, output::input_is_read_once(evidence)),
        (Check::Time, output::time_runs_forwards(evidence)),
        (Check::Durability, durability::confirmed_writes_last(evidence)),
        (Check::OneWriter, audit::pages_have_one_writer(evidence)),
        (Check::Freeze, availability::frozen_guests_release_nothing(evidence)),
        (Check::Pause, availability::pauses_are_short(evidence)),
        (Check::Stall, progress::nothing_stalls(evidence)),
        (Check::Results, results::results_are_right(evidence)),
        (Check::Connection, operation::connections_outlive_nodes(evidence)),
        (Check::Liveness, operation::everything_comes_back(evidence)),
        (Check::Membership, operation::members_are_kept(evidence)),
        (Check::Reporting, operation::the_operator_is_told(evidence)),
        (Check::Reporting, operation::failovers_raise_no_alarm(evidence)),
        (Check::Reach, reach.covers(evidence.paths)),
    ];
    let violation = |(check, ruling): (Check, Ruling)| Some(Violation { check, detail: ruling.err()? });
    let count = |is: fn(&Event) -> bool| evidence.entries.iter().filter(|entry| is(&entry.event)).count();
    Verdict {
        violations: rulings.into_iter().filter_map(violation).collect(),
        faults: episodes(evidence)
            .map(|it| (it.fault.kind, availability::pause(&it, evidence.cpus)))
            .collect(),
        stall: progress::longest_stall(evidence),
        lines: count(|event| matches!(event, Event::Line(_))),
        records: count(|event| matches!(event, Event::Confirmed(_))),
        audited: evidence.audits.iter().map(|log| log.changes.len()).sum(),
        reach,
    }
}

/// A fault and what followed it, up to the next.
struct Episode<'a> {
    fault: Fault,
    at: Duration,
    /// All that came before the fault.
    before: &'a [Entry],
    after: &'a [Entry],
}

impl<'a> Episode<'a> {
    /// What happened while the fault lasted.
    fn unhealed(&self) -> &'a [Entry] {
        self.after.split(|entry| entry.event == Event::Healing).next().unwrap_or_default()
    }

    /// A line that has heard more input than this is work done after the fault.
    fn input_before(&self) -> usize {
        self.before.iter().filter(|entry| matches!(entry.event, Event::Sent(_))).count()
    }
}

impl fmt::Display for Episode<'_> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{} at {:.3?}", self.fault, self.at)?;
        let starved = |entry: &Entry| if let Event::Starved(time) = entry.event { Some(time) } else { None };
        match self.after.iter().filter_map(starved).sum() {
            Duration::ZERO => Ok(()),
            starved => write!(out, " (this machine then starved the checker for {starved:.1?})"),
        }
    }
}

fn episodes<'a>(evidence: &Evidence<'a>) -> impl Iterator<Item = Episode<'a>> {
    let entries = evidence.entries;
    entries.iter().enumerate().filter_map(move |(index, entry)| {
        let Event::Fault(fault) = entry.event else { return None };
        let after = entries[index + 1..].split(|entry| matches!(entry.event, Event::Fault(_))).next()?;
        Some(Episode { fault, at: entry.at, before: &entries[..index], after })
    })
}
