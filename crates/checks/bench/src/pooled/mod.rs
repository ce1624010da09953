//! `spanvm-bench pooled`: stock programs whose threads share little, on ten nodes and on one with all their cores.
//!
//! Only the program is timed. It leaves its output on the guest's disk, and that is fetched and checked afterwards.

mod job;
mod project;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::Args;
use spanvm_job::Request;

use crate::figures::{Figures, median};
use crate::flags::{Flags, Part};
use crate::running::timed;
use crate::spanvm::Spanvm;
use crate::{built_guest, in_scratch_folder, name_of};
pub use job::Job;
use job::Task;

/// More than any of the jobs needs, with its files in the page cache.
const GUEST_MIB: u64 = 4096;

/// Which part of the benchmark to run. With no flags, it is the benchmark as defined.
#[derive(Args, Debug)]
#[command(mut_arg("genome", |genome| genome.default_value("coli")))]
#[command(mut_arg("image", |image| image.default_value(built_guest("pooled").into_os_string())))]
pub struct Options {
    /// Only these jobs
    #[arg(long = "job", value_delimiter = ',', default_value = "bwa,xz,build")]
    pub jobs: Vec<Job>,
    /// The number of nodes
    #[arg(long, default_value_t = 10)]
    pub nodes: usize,
    /// The number of vCPUs, and of each job's threads
    #[arg(long, default_value_t = 20)]
    pub cpus: usize,
    /// The cores that each node has to itself; 0 pins nothing. The one machine has those of all
    #[arg(long, default_value_t = 3)]
    pub pin_cores: usize,
    /// How many C files are built
    #[arg(long, default_value_t = 48, default_value_if("short", "true", "4"))]
    pub files: usize,
    /// Which genome the reads are from
    #[command(flatten)]
    pub part: Part,
    /// What all benchmarks of the Linux guest take
    #[command(flatten)]
    pub flags: Flags,
}

impl Options {
    fn many_nodes(&self) -> Spanvm {
        let pin_cores = Some(self.pin_cores).filter(|&cores| cores > 0);
        Spanvm { pin_cores, ..self.flags.guest(self.nodes, self.cpus, GUEST_MIB) }
    }

    fn one_machine(&self) -> Spanvm {
        let many = self.many_nodes();
        Spanvm { nodes: 1, pin_cores: many.pin_cores.map(|each| each * many.nodes), protect: false, ..many }
    }
}

/// Runs the benchmark. A wrong answer is an error, and gives no figures.
pub fn run(options: &Options) -> Result<Figures> {
    let image = &options.flags.image;
    ensure!(image.is_dir(), "there is no image in {}: run `make pooled`", image.display());
    in_scratch_folder(|folder| {
        let mut figures = Figures::announce(options.flags.seed, options.flags.runs);
        figures.set("short", options.part.short);
        figures.set("nodes", options.nodes);
        figures.set("cpus", options.cpus);
        options.jobs.iter().try_for_each(|&job| measure(options, job, folder, &mut figures))?;
        Ok(figures)
    })
}

fn measure(options: &Options, job: Job, folder: &Path, figures: &mut Figures) -> Result<()> {
    let (name, task) = (name_of(job), Task::prepare(job, options, folder)?);
    let machines = [("one_machine", options.one_machine()), ("protected", options.many_nodes())];
    let (mut seconds, mut first_output) = ([Vec::new(), Vec::new()], None);
    for _ in 0..options.flags.runs {
        for ((machine, guest), seconds) in machines.iter().zip(&mut seconds) {
            let (took, out) = run_once(guest, &task.command, &task.inputs, &folder.join("run"))?;
            let output = fs::read(out.join("answer"))?;
            eprintln!("{name:<5} {machine:<11} {took:7.1} s; {}", task.check(&out)?);
            let is_same = output == *first_output.get_or_insert_with(|| output.clone());
            ensure!(is_same, "WRONG: {name}'s output on {machine} is not that of its first run");
            seconds.push(took);
        }
    }
    for ((machine, _), seconds) in machines.iter().zip(&seconds) {
        figures.measure_times(&format!("{name}_{machine}"), seconds);
    }
    let [on_one, on_many] = seconds.map(median);
    figures.measure(format!("{name}_vs_one_machine"), on_many / on_one);
    if job != Job::Build {
        figures.keep_worst("worst_vs_one_machine", on_many / on_one, f64::max);
    }
    Ok(())
}

/// Gives the seconds that a shell command took, and the folder that has its `/job/out`.
fn run_once(guest: &Spanvm, command: &str, inputs: &[PathBuf], folder: &Path) -> Result<(f64, PathBuf)> {
    let _ = fs::remove_dir_all(folder);
    let (command, out) = (["sh", "-c", &timed(command)].map(Into::into).into(), folder.join("out"));
    let request = Request { command, inputs: inputs.into(), out: Some(out.clone()), ..Request::default() };
    let mut running = guest.start(&request, folder)?;
    let (began, ended) = (running.begin_step()?, running.end_step()?);
    running.finish()?;
    guest.check_kernel_log(folder)?;
    Ok(((ended - began).as_secs_f64(), out))
}
