//! All the runs of one job, and the figures that come of them.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use tempfile::TempDir;

use super::evidence::{self, Contigs};
use super::options::{Options, Setup};
use crate::agreement::Agreement;
use crate::figures::{Figures, median};
use crate::kmers::KmerSet;
use crate::qemu::Qemu;
use crate::spanvm::{Crash, Spanvm, Summary};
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
    summaries: BTreeMap<Setup, Vec<Summary>>,
    qemu_files: Vec<Contigs>,
    contigs: Vec<(KmerSet, Contigs)>,
    /// Where doubted runs are kept, once there is one.
    evidence: Option<PathBuf>,
}

impl<'a> Trial<'a> {
    /// Sets the guest's RAM to the job's peak plus a quarter, rounded up to 64 MiB.
    pub(super) fn calibrate(
        options: &'a Options,
        workload: Workload,
        sample: &'a Sample,
        folder: &Path,
    ) -> Result<Self> {
        let mut trial = Self {
            options,
            workload,
            sample,
            folder: folder.join("run"),
            guest_mib: AMPLE_MIB,
            qemu_seconds: Vec::new(),
            qemu_contigs: Vec::new(),
            summaries: BTreeMap::new(),
            qemu_files: Vec::new(),
            contigs: Vec::new(),
            evidence: None,
        };
        let (_, answer) = trial.run_on_qemu()?;
        trial.guest_mib = (answer.peak_mib * 5).div_ceil(4).next_multiple_of(64).max(LEAST_MIB);
        eprintln!(
            "{workload:<5} peaks at {} MiB, so the guest gets {} MiB",
            answer.peak_mib, trial.guest_mib
        );
        Ok(trial)
    }

    /// Runs the job once on QEMU, if its time is wanted, and once in each setup.
    pub(super) fn run_round(&mut self, seed: u64) -> Result<()> {
        if self.options.times_qemu() {
            let (seconds, answer) = self.run_on_qemu()?;
            eprintln!("{:<5} {:<11} {seconds:7.1} s; {}", self.workload, "qemu", answer.verdict);
            self.qemu_seconds.push(seconds);
        }
        self.options.setups().into_iter().try_for_each(|setup| self.run_on_spanvm(setup, seed))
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
        let request = self.workload.request(self.sample, self.options.cpus, &out);
        let guest = self.guest(setup, seed);
        let summary = guest.run(&request, &self.folder)?;
        let answer = self.workload.check(self.sample, &out)?;
        eprintln!(
            "{:<5} {setup:<11} {:7.1} s; {}; {:.0} misses per million; resident MiB {:?}",
            self.workload,
            summary.job_seconds,
            answer.verdict,
            summary.misses_per_million(),
            summary.resident_mib(),
        );
        guest.check_kernel_log(&self.folder)?;
        self.summaries.entry(setup).or_default().push(summary);
        if let Some(kmers) = answer.contigs {
            self.contigs.push((kmers, self.file(setup, self.summaries[&setup].len(), &out)?));
        }
        Ok(())
    }

    fn file(&self, machine: impl Display, number: usize, out: &Path) -> Result<Contigs> {
        let name = format!("{}-{machine}-{number}", self.workload);
        Ok(Contigs { name, fasta: fs::read(out.join("answer"))? })
    }

    fn guest(&self, setup: Setup, seed: u64) -> Spanvm {
        let options = self.options;
        let halfway =
            || Duration::from_secs_f64(self.seconds(Setup::Protected).expect("it runs first") / 2.0);
        Spanvm {
            program: options.flags.spanvm.clone(),
            image: options.flags.image.clone(),
            nodes: if setup == Setup::OneNode { 1 } else { options.nodes },
            cpus: options.cpus,
            memory_mib: self.guest_mib,
            node_memory_mib: options.node_memory_mib(self.guest_mib).filter(|_| setup != Setup::OneNode),
            pin_cores: Some(options.pin_cores).filter(|&cores| cores > 0),
            added_round_trip_us: options.added_round_trip_us(setup),
            protect: options.protects(setup),
            crash: (setup == Setup::Crash).then(|| Crash { after: halfway(), victim: seed as usize }),
            timeout: options.flags.timeout(),
        }
    }

    fn fresh_out_folder(&self) -> PathBuf {
        let _ = fs::remove_dir_all(&self.folder);
        self.folder.join("out")
    }

    /// Samples QEMU until every run on spanvm is in [`Agreement`] with it.
    pub(super) fn check_against_qemu(&mut self, figures: &mut Figures) -> Result<()> {
        let job = self.workload;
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
        let job = self.workload;
        figures.set(format!("{job}_guest_mib"), self.guest_mib);
        figures.set(format!("{job}_node_memory_mib"), self.options.node_memory_mib(self.guest_mib));
        for (setup, runs) in &self.summaries {
            let name = format!("{job}_{setup}");
            figures.measure_times(&name, &runs.iter().map(|run| run.job_seconds).collect::<Vec<_>>());
            let misses = median(runs.iter().map(Summary::misses_per_million));
            figures.measure(format!("{name}_misses_per_million"), misses);
            figures
                .set(format!("{name}_peak_resident_mib"), runs.iter().flat_map(Summary::resident_mib).max());
        }
        let main = self.seconds(self.options.main_setup()).expect("the main setup has run");
        // The counter is there to be right. The worst of the three assemblers is what counts.
        let counts = job != Workload::Kmers;
        if self.options.times_qemu() {
            figures.measure_times(&format!("{job}_qemu"), &self.qemu_seconds);
            figures.measure(format!("{job}_vs_qemu"), self.over_qemu(main));
            if counts {
                figures.keep_worst("worst_vs_qemu", self.over_qemu(main), f64::max);
            }
        }
        if counts {
            self.report_comparisons(main, figures);
        }
    }

    fn report_comparisons(&self, main: f64, figures: &mut Figures) {
        if let Some(one_node) = self.seconds(Setup::OneNode) {
            figures.keep_worst("worst_speedup_vs_one_node", one_node / main, f64::min);
        }
        if let Some((protected, unprotected)) =
            self.seconds(Setup::Protected).zip(self.seconds(Setup::Unprotected))
        {
            figures.keep_worst("protection_cost", protected / unprotected, f64::max);
        }
        if let Some(crashed) = self.seconds(Setup::Crash) {
            figures.keep_worst("crash_cost_s", crashed - main, f64::max);
        }
        if let Some(delayed) = self.seconds(Setup::Delayed) {
            figures.keep_worst("worst_delayed_vs_qemu", self.over_qemu(delayed), f64::max);
        }
    }

    fn over_qemu(&self, seconds: f64) -> f64 {
        seconds / median(self.qemu_seconds.iter().copied())
    }

    fn seconds(&self, setup: Setup) -> Option<f64> {
        self.summaries.get(&setup).map(|runs| median(runs.iter().map(|run| run.job_seconds)))
    }
}
