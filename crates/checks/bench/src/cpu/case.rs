//! All the runs of one job with one number of vCPUs. Every machine runs the same script.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use spanvm_job::Request;

use super::options::{Job, Options};
use super::stopwatch;
use crate::agreement::Agreement;
use crate::figures::{Figures, median};
use crate::kmers::KmerSet;
use crate::process::Process;
use crate::qemu::Qemu;
use crate::spanvm::Spanvm;
use crate::workload::Sample;

/// Twice the largest job's peak.
const GUEST_MIB: u64 = 2048;

/// Runs `$1` between the stopwatch's two lines, and leaves in `out` its file `$2` and its peak resident size.
const ASSEMBLE: &str = r#"
PATH=$PATH:/usr/lib/abyss
echo begun
command time -f %M -o peak_kib sh -c "exec $1" >&2 || exit
echo ended
mv "$2" answer && rm -r out && mkdir out && mv answer peak_kib out
"#;

/// The boot was right if Linux brought up `$1` CPUs.
const BOOT: &str = r#"echo begun; [ "$(nproc)" = "$1" ] && echo ended"#;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Machine {
    Qemu,
    Spanvm,
    /// The host, with its own Debian's x86-64 programs.
    Native,
}

impl Machine {
    fn name(self) -> &'static str {
        match self {
            Self::Qemu => "qemu",
            Self::Spanvm => "spanvm",
            Self::Native => "native",
        }
    }
}

pub(super) struct Case<'a> {
    options: &'a Options,
    job: Job,
    cpus: usize,
    sample: &'a Sample,
    /// Holds the latest run only, which is the one that failed if one did.
    folder: PathBuf,
    seconds: BTreeMap<Machine, Vec<f64>>,
    contigs: BTreeMap<Machine, Vec<KmerSet>>,
}

impl<'a> Case<'a> {
    pub fn new(options: &'a Options, job: Job, cpus: usize, sample: &'a Sample, folder: &Path) -> Self {
        let folder = folder.join("run");
        Self { options, job, cpus, sample, folder, seconds: BTreeMap::new(), contigs: BTreeMap::new() }
    }

    /// Runs the job once on each machine.
    pub fn run_round(&mut self) -> Result<()> {
        let native = (self.job != Job::Boot && !self.options.no_native).then_some(Machine::Native);
        let mut times = Vec::new();
        for machine in [Machine::Qemu, Machine::Spanvm].into_iter().chain(native) {
            let seconds = self.run_and_check(machine)?;
            times.push(format!("{} {seconds:.3} s", machine.name()));
            self.seconds.entry(machine).or_default().push(seconds);
        }
        eprintln!("{:<5} on {:>2}: {}", self.job, self.cpus, times.join(", "));
        Ok(())
    }

    fn run_and_check(&mut self, machine: Machine) -> Result<f64> {
        let _ = fs::remove_dir_all(&self.folder);
        fs::create_dir_all(&self.folder)?;
        let request = self.request();
        let laps = stopwatch::time(&self.folder.join("stdout"), || match machine {
            Machine::Qemu => self.run_on_qemu(&request),
            Machine::Spanvm => self.run_on_spanvm(&request),
            Machine::Native => self.run_natively(&request),
        })?;
        let Some(assembler) = self.job.assembler() else { return Ok(laps.boot_seconds) };
        let answer = assembler.check(self.sample, &self.folder.join("out"));
        let answer = answer.with_context(|| format!("{} on {}", self.job, machine.name()))?;
        self.contigs.entry(machine).or_default().extend(answer.contigs);
        Ok(laps.job_seconds)
    }

    fn request(&self) -> Request {
        let Some(assembler) = self.job.assembler() else {
            let command = ["sh", "-c", BOOT, "job", &self.cpus.to_string()].map(Into::into).into();
            return Request { command, ..Request::default() };
        };
        let (command, answer) = assembler.command(Default::default(), self.sample, self.cpus);
        Request {
            command: ["bash", "-c", ASSEMBLE, "job", &command, answer].map(Into::into).into(),
            ..assembler.request(self.sample, self.cpus, &self.folder.join("out"))
        }
    }

    fn run_on_qemu(&self, request: &Request) -> Result<()> {
        let (image, timeout) = (self.options.flags.image.clone(), self.options.flags.timeout());
        let qemu = Qemu { image, cpus: self.cpus, memory_mib: GUEST_MIB, disk: None, timeout };
        let status = qemu.run(request, &[], &self.folder)?.status;
        ensure!(status == 0, "{} exited with status {status} on QEMU", self.job);
        Ok(())
    }

    fn run_on_spanvm(&self, request: &Request) -> Result<()> {
        let guest = Spanvm { protect: false, ..self.options.flags.guest(1, self.cpus, GUEST_MIB) };
        guest.run(request, &self.folder)?;
        guest.check_kernel_log(&self.folder)
    }

    fn run_natively(&self, request: &Request) -> Result<()> {
        fs::create_dir(self.folder.join("out"))?;
        for input in &request.inputs {
            symlink(input, self.folder.join(input.file_name().context("an input has no name")?))?;
        }
        let mut command = Command::new(&request.command[0]);
        command.args(&request.command[1..]).current_dir(&self.folder).stdin(Stdio::null());
        command.stdout(File::create(self.folder.join("stdout"))?);
        command.stderr(File::create(self.folder.join("stderr"))?);
        let status = Process::spawn(&mut command, self.options.flags.timeout())?.wait()?;
        ensure!(
            status.success(),
            "{} failed on the host ({status}): run `make`, or use --no-native",
            self.job
        );
        Ok(())
    }

    /// Samples QEMU until every run on spanvm is in [`Agreement`] with it.
    pub fn check_against_qemu(&mut self) -> Result<()> {
        while let Some(agreement) = self.farthest_from_qemu()
            && !agreement.is_reached(self.job)?
        {
            self.run_and_check(Machine::Qemu)?;
        }
        Ok(())
    }

    fn farthest_from_qemu(&self) -> Option<Agreement> {
        let (ours, theirs) = self.contigs.get(&Machine::Spanvm).zip(self.contigs.get(&Machine::Qemu))?;
        ours.iter().map(|contigs| Agreement::of(contigs, theirs)).max_by_key(|agreement| agreement.difference)
    }

    /// Records the case's figures, and returns its speedup.
    pub fn report(&self, figures: &mut Figures) -> f64 {
        let name = format!("{}_{}", self.job, self.cpus);
        let middle = |machine| self.seconds.get(&machine).map(|seconds| median(seconds.iter().copied()));
        for (machine, seconds) in &self.seconds {
            figures.measure_times(&format!("{name}_{}", machine.name()), seconds);
        }
        let (qemu, spanvm) = middle(Machine::Qemu).zip(middle(Machine::Spanvm)).expect("both have run");
        if let Some(native) = middle(Machine::Native) {
            figures.measure(format!("{name}_time_vs_native"), spanvm / native);
            figures.keep_worst("worst_time_vs_native", spanvm / native, f64::max);
        }
        figures.measure(format!("{name}_speedup_vs_qemu"), qemu / spanvm);
        qemu / spanvm
    }
}
