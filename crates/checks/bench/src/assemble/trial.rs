//! All the runs of one job, and their checks.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use tempfile::TempDir;

use super::evidence::{self, Contigs};
use super::options::{Options, Setup};
use super::report::Report;
use crate::agreement::Agreement;
use crate::figures::{Figures, median};
use crate::kmers::KmerSet;
use crate::process::TimedOut;
use crate::qemu::Qemu;
use crate::spanvm::{Crash, Spanvm, Spilled, Summary};
use crate::timeline::{Form, Timeline};
use crate::workload::{Answer, Sample, Workload};

/// The guest's RAM while a job's peak is found.
const AMPLE_MIB: u64 = 4096;
/// With a small peak, a quarter is no room for the kernel. Only `--short` gets this low.
const LEAST_MIB: u64 = 256;

pub(super) struct Trial<'a> {
    options: &'a Options,
    workload: Workload,
    sample: &'a Sample,
    /// Holds the latest run only, which is the one that failed if one did.
    folder: PathBuf,
    guest_mib: u64,
    qemu_seconds: Vec<f64>,
    qemu_contigs: Vec<KmerSet>,
    /// The runs that count, for every setup that is wanted.
    summaries: BTreeMap<Setup, Vec<Summary>>,
    busiest_node_shares: BTreeMap<Setup, Vec<f64>>,
    qemu_files: Vec<Contigs>,
    contigs: Vec<(KmerSet, Contigs)>,
    /// Where doubted runs are kept, once there is one.
    evidence: Option<PathBuf>,
}

impl<'a> Trial<'a> {
    pub(super) fn new(options: &'a Options, workload: Workload, sample: &'a Sample, folder: &Path) -> Self {
        Self {
            options,
            workload,
            sample,
            folder: folder.join("run"),
            guest_mib: options.given_guest_mib(workload).unwrap_or(AMPLE_MIB),
            qemu_seconds: Vec::new(),
            qemu_contigs: Vec::new(),
            summaries: options.setups(workload).into_iter().map(|setup| (setup, Vec::new())).collect(),
            busiest_node_shares: options
                .setups(workload)
                .into_iter()
                .map(|setup| (setup, Vec::new()))
                .collect(),
            qemu_files: Vec::new(),
            contigs: Vec::new(),
            evidence: None,
        }
    }

    /// Does every run and every check. It ends early with [`TimedOut`] only if QEMU is out of time.
    pub(super) fn run(&mut self, figures: &mut Figures) -> Result<()> {
        if self.options.guest_mib.is_empty() {
            self.calibrate()?;
        }
        for round in 0..self.options.flags.runs {
            self.run_round(self.options.flags.seed.wrapping_add(round.into()), figures)?;
        }
        if self.options.only.is_none() {
            self.check_against_qemu(figures)?;
        }
        Ok(())
    }

    /// Sets the guest's RAM to the job's peak plus a quarter, rounded up to 64 MiB.
    fn calibrate(&mut self) -> Result<()> {
        let peak_mib = self.run_on_qemu()?.1.peak_mib;
        self.guest_mib = (peak_mib * 5).div_ceil(4).next_multiple_of(64).max(LEAST_MIB);
        eprintln!("{:<5} peaks at {peak_mib} MiB, so the guest gets {} MiB", self.workload, self.guest_mib);
        Ok(())
    }

    /// Runs the job once on QEMU, if its time is wanted, and once in each setup.
    fn run_round(&mut self, seed: u64, figures: &mut Figures) -> Result<()> {
        let job = self.workload;
        if self.options.times_qemu(job) {
            let (seconds, answer) = self.run_on_qemu()?;
            eprintln!("{job:<5} {:<11} {seconds:7.1} s; {}", "qemu", answer.verdict);
            self.qemu_seconds.push(seconds);
        }
        for setup in self.options.setups(job) {
            if setup == Setup::Crash && self.summaries[&Setup::Protected].is_empty() {
                figures.fail(format!("{job} {setup} was not run, since no run has shown when halfway is"));
                continue;
            }
            match self.run_on_spanvm(setup, seed) {
                Err(error) if error.is::<TimedOut>() => {
                    if let Ok(summary) = Summary::read(&self.folder)
                        && self.options.table == Form::Full
                    {
                        eprintln!("{job:<5} {setup:<11} until it was stopped: {}", summary.spell_counts());
                    }
                    figures.fail(format!("{job} {setup} timed out after {} s", self.options.flags.timeout));
                }
                Err(error) if error.is::<Spilled>() => figures.fail(format!("{job} {setup} {error}")),
                outcome => outcome?,
            }
        }
        Ok(())
    }

    /// Every run is a sample of the right answer.
    fn run_on_qemu(&mut self) -> Result<(f64, Answer)> {
        let Options { cpus, flags, .. } = self.options;
        let (image, timeout) = (flags.image.clone(), flags.timeout());
        let qemu = Qemu { image, cpus: *cpus, memory_mib: self.guest_mib, disk: None, timeout };
        let out = self.fresh_out_folder();
        let outcome =
            qemu.run_past_a_hung_boot(&self.workload.request(self.sample, *cpus, &out), &self.folder)?;
        ensure!(outcome.status == 0, "{} exited with status {} on QEMU", self.workload, outcome.status);
        let mut answer = self.workload.check(self.sample, &out)?;
        if let Some(kmers) = answer.contigs.take() {
            self.qemu_contigs.push(kmers);
            self.qemu_files.push(self.file("qemu", self.qemu_contigs.len(), &out)?);
        }
        Ok((outcome.job_seconds, answer))
    }

    fn run_on_spanvm(&mut self, setup: Setup, seed: u64) -> Result<()> {
        let out = self.fresh_out_folder();
        let (guest, mut timeline) = (self.guest(setup, seed), Timeline::default());
        let request = self.workload.request(self.sample, guest.cpus, &out);
        let summary = guest.run_watched(&request, &self.folder, &mut timeline);
        eprint!("{}", timeline.table(self.options.table));
        let summary = summary?;
        let answer = self.workload.check(self.sample, &out)?;
        eprintln!(
            "{:<5} {setup:<11} {:7.1} s; {}; {:.0} misses per million; resident MiB {:?}",
            self.workload,
            summary.job_seconds,
            answer.verdict,
            summary.misses_per_million(),
            summary.resident_mib(),
        );
        if self.options.table == Form::Full {
            eprintln!("{:<17} {}", "", summary.spell_counts());
        }
        guest.check_kernel_log(&self.folder)?;
        if let Some(kmers) = answer.contigs {
            self.contigs.push((kmers, self.file(setup, self.contigs.len() + 1, &out)?));
        }
        if self.options.is_large() {
            summary.check_unspilled()?;
        }
        self.busiest_node_shares.entry(setup).or_default().push(timeline.busiest_node_share());
        self.summaries.entry(setup).or_default().push(summary);
        Ok(())
    }

    fn file(&self, machine: impl Display, number: usize, out: &Path) -> Result<Contigs> {
        let name = format!("{}-{machine}-{number}", self.workload);
        Ok(Contigs { name, fasta: fs::read(out.join("answer"))? })
    }

    fn guest(&self, setup: Setup, seed: u64) -> Spanvm {
        let options = self.options;
        let whole_s = || median(self.summaries[&Setup::Protected].iter().map(|run| run.job_seconds));
        let halfway = || Duration::from_secs_f64(whole_s() / 2.0);
        let (nodes, cpus) = options.shape(setup);
        Spanvm {
            node_memory_mib: options.node_memory_mib(setup, self.guest_mib),
            pin_cores: Some(options.pin_cores).filter(|&cores| cores > 0),
            added_round_trip_us: options.added_round_trip_us(setup),
            allow_hub: !matches!(setup, Setup::Tight | Setup::Halved),
            protect: options.protects(setup),
            is_durable: setup == Setup::Durable,
            crash: (setup == Setup::Crash).then(|| Crash { after: halfway(), victim: seed as usize }),
            ..options.flags.guest(nodes, cpus, self.guest_mib)
        }
    }

    fn fresh_out_folder(&self) -> PathBuf {
        let _ = fs::remove_dir_all(&self.folder);
        self.folder.join("out")
    }

    /// Samples QEMU until every run on spanvm is in [`Agreement`] with it.
    fn check_against_qemu(&mut self, figures: &mut Figures) -> Result<()> {
        let job = self.workload;
        if self.qemu_contigs.is_empty() && !self.contigs.is_empty() {
            self.run_on_qemu()?;
        }
        while let Some((run, agreement)) = self.farthest_from_qemu() {
            self.keep_doubted_runs()?;
            if agreement.is_reached(run)? {
                figures.set(format!("{job}_kmer_difference"), agreement.difference);
                figures.set(format!("{job}_qemu_kmer_difference"), agreement.allowed);
                figures.set(format!("{job}_qemu_samples"), agreement.samples);
                break;
            }
            self.run_on_qemu()?;
        }
        Ok(())
    }

    fn farthest_from_qemu(&self) -> Option<(String, Agreement)> {
        let runs = self.contigs.iter();
        let runs = runs.map(|(kmers, file)| (file.name.clone(), Agreement::of(kmers, &self.qemu_contigs)));
        runs.max_by_key(|(_, agreement)| agreement.difference)
    }

    fn keep_doubted_runs(&mut self) -> Result<()> {
        for (kmers, file) in &self.contigs {
            if Agreement::of(kmers, &self.qemu_contigs).is_in_doubt() {
                let folder = match &self.evidence {
                    Some(folder) => folder,
                    None => self.evidence.insert(TempDir::with_prefix("spanvm-doubt-")?.keep()),
                };
                eprintln!("{}", evidence::keep(file, &self.qemu_files, self.sample, folder)?);
            }
        }
        Ok(())
    }

    pub(super) fn report(&self, figures: &mut Figures) {
        let Self { options, workload, guest_mib, .. } = *self;
        let Self { summaries, busiest_node_shares, qemu_seconds, .. } = self;
        Report { options, job: workload, guest_mib, summaries, busiest_node_shares, qemu_seconds }
            .write(figures);
    }
}
