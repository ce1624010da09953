//! One run of each figure of `size`, on data from one seed.

use std::fs;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use anyhow::{Result, ensure};
use spanvm_job::Request;

use super::{Figure, Options};
use crate::agreement::Agreement;
use crate::built_guest;
use crate::figures::Runs;
use crate::figures::Worse::{Higher, Lower};
use crate::genome::{Genome, SHORT_BASES};
use crate::process::TimedOut;
use crate::qemu::Qemu;
use crate::reads::Spread;
use crate::running::timed;
use crate::spanvm::{Spanvm, Spilled};
use crate::timeline::Timeline;
use crate::workload::{Answer, Sample, Variant, Workload};

/// The guest's RAM for *E. coli*: the job's peak and a quarter more. A wide filter comes on top of abyss's.
const ABYSS_MIB: u64 = 2816;
const COUNTER_MIB: u64 = 1472;
/// What Linux and a thread need for each vCPU, when there are many.
const MIB_PER_VCPU: u64 = 1;
const LEAST_MIB: u64 = 256;
const FAT_NODES: usize = 3;
const SLOW_ROUND_TRIP_US: u32 = 1000;
const PATTERN: &str = "0x0123456789abcdef";
/// Memory that was never written leaves its room to the cache, so a job that is to have a small cache first writes all that is free.
const FILL_FREE_MEMORY: &str =
    "read _ kib _ < <(grep MemFree /proc/meminfo) && ./fill $((kib / 1024 - 16)) 1 >/dev/null";

pub(super) struct Round<'a> {
    options: &'a Options,
    seed: u64,
    scratch: &'a Path,
    /// Holds the latest run only, which is the one that failed if one did.
    folder: PathBuf,
    runs: &'a mut Runs,
    failures: &'a mut Vec<String>,
    even: Option<Rc<Sample>>,
    /// The counter's time in the usual shape, which three figures compare with.
    usual_count_s: Option<f64>,
}

impl<'a> Round<'a> {
    pub fn new(
        options: &'a Options,
        seed: u64,
        scratch: &'a Path,
        runs: &'a mut Runs,
        failures: &'a mut Vec<String>,
    ) -> Self {
        Self {
            options,
            seed,
            scratch,
            folder: scratch.join("run"),
            runs,
            failures,
            even: None,
            usual_count_s: None,
        }
    }

    pub fn measure(&mut self, figure: Figure) -> Result<()> {
        match figure {
            Figure::Local => self.wide_vs_narrow_local(),
            Figure::Wide => self.wide_vs_qemu(),
            Figure::Zero => self.zero_s_per_gib(),
            Figure::Lone => self.lone_vs_one_node(),
            Figure::Many => self.many_vs_few_vcpus(),
            Figure::Fat => self.fat_vs_thin_nodes(),
            Figure::Skewed => self.skewed_vs_even(),
        }
    }

    fn wide_vs_narrow_local(&mut self) -> Result<()> {
        let (sample, guest) = (self.even()?, self.one_node(self.options.cpus, self.wide_guest_mib()));
        let narrow_s = self.job("narrow_local", &guest, Workload::Abyss, Variant::default(), &sample)?.0;
        let wide_s = self.job("wide_local", &guest, Workload::Abyss, self.wide(), &sample)?.0;
        self.runs.record("wide_vs_narrow_local", Higher, wide_s / narrow_s);
        Ok(())
    }

    fn wide_vs_qemu(&mut self) -> Result<()> {
        let (sample, guest) = (self.even()?, self.tight(self.options.cpus, self.wide_guest_mib()));
        let (qemu_s, first) = self.wide_on_qemu(&guest, &sample)?;
        self.runs.record("wide_qemu_s", Higher, qemu_s);
        let (seconds, answer) = self.job("wide", &guest, Workload::Abyss, self.wide(), &sample)?;
        if let Some(contigs) = answer.and_then(|answer| answer.contigs) {
            let mut right = Vec::from_iter(first.contigs);
            while !Agreement::of(&contigs, &right).is_reached("wide")? {
                right.extend(self.wide_on_qemu(&guest, &sample)?.1.contigs);
            }
        }
        self.runs.record("wide_vs_qemu", Higher, seconds / qemu_s);
        Ok(())
    }

    fn wide_on_qemu(&self, guest: &Spanvm, sample: &Sample) -> Result<(f64, Answer)> {
        let Spanvm { image, cpus, memory_mib, timeout, .. } = guest.clone();
        let (qemu, out) = (Qemu { image, cpus, memory_mib, disk: None, timeout }, self.fresh_out_folder());
        let request = Workload::Abyss.request_for(self.wide(), sample, cpus, &out);
        let outcome = qemu.run_past_a_hung_boot(&request, &self.folder)?;
        ensure!(outcome.status == 0, "abyss exited with status {} on QEMU", outcome.status);
        Ok((outcome.job_seconds, Workload::Abyss.check(sample, &out)?))
    }

    fn zero_s_per_gib(&mut self) -> Result<()> {
        let mib = self.options.wide_mib;
        let near = self.tight(self.options.cpus, mib * 5 / 4 + LEAST_MIB);
        let slow = Spanvm { added_round_trip_us: SLOW_ROUND_TRIP_US, ..near.clone() };
        for (case, guest, word) in [
            ("zeros", &near, "0"),
            ("pattern", &near, PATTERN),
            ("slow_zeros", &slow, "0"),
            ("slow_pattern", &slow, PATTERN),
        ] {
            let step = timed(&format!("exec 3< <(./fill {mib} {word}) && read <&3"));
            let request = self.script(&format!("{step} && grep -qx checked <&3"), Request::default());
            self.fresh_out_folder();
            let seconds = self.time_step(case, guest, &request)?;
            self.runs.record(format!("zero_s_per_gib.{case}"), Higher, seconds * 1024.0 / mib as f64);
        }
        Ok(())
    }

    fn lone_vs_one_node(&mut self) -> Result<()> {
        let bases = self.options.length.unwrap_or(SHORT_BASES);
        let sample = Sample::new(Some(bases), self.seed, &self.subfolder("lone")?)?;
        let alone = self.one_node(1, ABYSS_MIB);
        let (alone_s, right) = self.lone_job("lone_one_node", &alone, "true", &sample)?;
        let mut ratio = f64::NAN;
        if let Some(right) = right {
            let memory_mib = (right.peak_mib * 5 / 4).next_multiple_of(64).max(LEAST_MIB);
            // Its homes, and the parity that it keeps in RAM, which is rounded up to whole slabs.
            let share_mib = memory_mib * 9 / (8 * u64::from(self.options.nodes - 1)) + 1;
            let node_memory_mib = share_mib + right.peak_mib.div_ceil(20);
            self.runs.record("lone_node_memory_mib", Higher, node_memory_mib as f64);
            let guest = Spanvm { node_memory_mib: Some(node_memory_mib), ..self.tight(1, memory_mib) };
            let (seconds, answer) = self.lone_job("lone", &guest, FILL_FREE_MEMORY, &sample)?;
            ensure!(
                answer.is_none_or(|it| it.contigs == right.contigs),
                "WRONG contigs: one node gave others"
            );
            ratio = seconds / alone_s;
        }
        self.runs.record("lone_vs_one_node", Higher, ratio);
        Ok(())
    }

    fn lone_job(
        &mut self,
        name: &str,
        guest: &Spanvm,
        first: &str,
        sample: &Sample,
    ) -> Result<(f64, Option<Answer>)> {
        let out = self.fresh_out_folder();
        let script = format!("{first} && {}", timed(r#""$@""#));
        let seconds =
            self.time_step(name, guest, &self.script(&script, Workload::Idba.request(sample, 1, &out)))?;
        self.runs.record(format!("{name}_s"), Higher, seconds);
        Ok((seconds, seconds.is_finite().then(|| Workload::Idba.check(sample, &out)).transpose()?))
    }

    fn many_vs_few_vcpus(&mut self) -> Result<()> {
        let (few_s, cpus) = (self.usual_count_s()?, self.options.many_cpus);
        let guest = self.tight(cpus, COUNTER_MIB + MIB_PER_VCPU * cpus as u64);
        let many_s = self.count("many", &guest, Variant::default(), Spread::Even)?;
        self.runs.record("many_vs_few_vcpus", Lower, few_s / many_s);
        Ok(())
    }

    fn fat_vs_thin_nodes(&mut self) -> Result<()> {
        let (thin_s, thin) = (self.usual_count_s()?, self.tight(self.options.cpus, COUNTER_MIB));
        let pin_cores = thin.pin_cores.map(|each| each * thin.nodes / FAT_NODES);
        let guest = Spanvm { nodes: FAT_NODES, pin_cores, ..thin }.tight();
        let fat_s = self.count("fat", &guest, Variant::default(), Spread::Even)?;
        self.runs.record("fat_vs_thin_nodes", Lower, thin_s / fat_s);
        Ok(())
    }

    fn skewed_vs_even(&mut self) -> Result<()> {
        let (guest, by_add) = (self.tight(self.options.cpus, COUNTER_MIB), Variant::default());
        let ratio = self.usual_count_s()? / self.count("skewed_add", &guest, by_add, Spread::Skewed)?;
        self.runs.record("skewed_vs_even.add", Lower, ratio);
        let by_swap = Variant { counts_by_swap: true, ..by_add };
        let even_s = self.count("even_swap", &guest, by_swap, Spread::Even)?;
        let ratio = even_s / self.count("skewed_swap", &guest, by_swap, Spread::Skewed)?;
        self.runs.record("skewed_vs_even.swap", Lower, ratio);
        Ok(())
    }

    fn usual_count_s(&mut self) -> Result<f64> {
        if let Some(seconds) = self.usual_count_s {
            return Ok(seconds);
        }
        let guest = self.tight(self.options.cpus, COUNTER_MIB);
        let seconds = self.count("even_add", &guest, Variant::default(), Spread::Even)?;
        Ok(*self.usual_count_s.insert(seconds))
    }

    fn count(&mut self, name: &str, guest: &Spanvm, variant: Variant, spread: Spread) -> Result<f64> {
        let sample = if spread == Spread::Even { self.even()? } else { self.sample(spread)? };
        Ok(self.job(name, guest, Workload::Kmers, variant, &sample)?.0)
    }
}

/// Guests, data and runs.
impl Round<'_> {
    fn tight(&self, cpus: usize, memory_mib: u64) -> Spanvm {
        let Options { nodes, pin_cores, flags, .. } = self.options;
        let pin_cores = Some(*pin_cores).filter(|&cores| cores > 0);
        Spanvm { pin_cores, ..flags.guest((*nodes).into(), cpus, memory_mib) }.tight()
    }

    /// It has all the cores.
    fn one_node(&self, cpus: usize, memory_mib: u64) -> Spanvm {
        Spanvm { protect: false, ..self.options.flags.guest(1, cpus, memory_mib) }
    }

    fn wide(&self) -> Variant {
        Variant { filter_mib: Some(self.options.wide_mib), ..Variant::default() }
    }

    fn wide_guest_mib(&self) -> u64 {
        ABYSS_MIB + self.options.wide_mib * 5 / 4
    }

    fn even(&mut self) -> Result<Rc<Sample>> {
        let sample = self.even.take().map_or_else(|| self.sample(Spread::Even), Ok)?;
        Ok(self.even.insert(sample).clone())
    }

    fn sample(&self, spread: Spread) -> Result<Rc<Sample>> {
        let folder = self.subfolder(&format!("{spread:?}"))?;
        Ok(Sample::drawn(Genome::Coli, self.options.length, spread, self.seed, &folder)?.into())
    }

    fn subfolder(&self, name: &str) -> Result<PathBuf> {
        let folder = self.scratch.join(name);
        fs::create_dir_all(&folder)?;
        Ok(folder)
    }

    fn fresh_out_folder(&self) -> PathBuf {
        let _ = fs::remove_dir_all(&self.folder);
        self.folder.join("out")
    }

    /// A script that has `./fill`, and the job's command as its arguments.
    fn script(&self, script: &str, mut job: Request) -> Request {
        job.command.splice(..0, ["bash", "-c", script, "script"].map(Into::into));
        job.inputs.push(built_guest("fill"));
        job
    }

    /// Runs a job and checks it. Records its time, which is NaN if the run does not count.
    fn job(
        &mut self,
        name: &str,
        guest: &Spanvm,
        workload: Workload,
        variant: Variant,
        sample: &Sample,
    ) -> Result<(f64, Option<Answer>)> {
        let (out, mut timeline) = (self.fresh_out_folder(), Timeline::default());
        let request = workload.request_for(variant, sample, guest.cpus, &out);
        let outcome = guest.run_watched(&request, &self.folder, &mut timeline).and_then(|summary| {
            let answer = workload.check(sample, &out)?;
            guest.check_kernel_log(&self.folder)?;
            summary.check_unspilled()?;
            Ok((summary.job_seconds, answer))
        });
        self.options.table.inspect(|&form| eprint!("{}", timeline.table(form)));
        let (seconds, answer) = self.unless_failed(name, outcome)?.unzip();
        self.runs.record(format!("{name}_s"), Higher, seconds.unwrap_or(f64::NAN));
        Ok((seconds.unwrap_or(f64::NAN), answer))
    }

    /// The time of a script's [`timed`] step, or NaN. The whole script must succeed.
    fn time_step(&mut self, name: &str, guest: &Spanvm, request: &Request) -> Result<f64> {
        let outcome = guest.start(request, &self.folder).and_then(|mut job| {
            let (began, ended) = (job.begin_step()?, job.end_step()?);
            let summary = job.finish()?;
            guest.check_kernel_log(&self.folder)?;
            summary.check_unspilled()?;
            Ok((ended - began).as_secs_f64())
        });
        Ok(self.unless_failed(name, outcome)?.unwrap_or(f64::NAN))
    }

    fn unless_failed<T>(&mut self, name: &str, outcome: Result<T>) -> Result<Option<T>> {
        match outcome {
            Err(error) if error.is::<TimedOut>() || error.is::<Spilled>() => {
                self.failures.push(format!("{name}: {}", error.root_cause()));
                Ok(None)
            }
            outcome => outcome.map(Some),
        }
    }
}
