//! `spanvm-bench programs`: five x86-64 assemblers in one container, on one node and on the host.
//!
//! Only the assembler is timed. Its contigs must be the host's, in any order and on either strand.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use flate2::Compression;
use flate2::write::GzEncoder;
use spanvm_job::Request;

use crate::figures::{Figures, Worse};
use crate::flags::{Flags, Part};
use crate::genome::{read_fasta, reverse_complement};
use crate::process::Process;
use crate::running::timed;
use crate::{built_guest, name_of, reads};

const GUEST_MIB: u64 = 8192;
const SOAP_SETTINGS: &str =
    "max_rd_len=100\n[LIB]\navg_ins=300\nasm_flags=3\nq1=reads/1.fq.gz\nq2=reads/2.fq.gz\n";
/// Runs `$1` in the root `$0`, with the current folder as `/job`.
const ENTER: &str = r#"for name in dev proc sys; do mount --rbind /$name "$0/$name"; done
    mount --bind . "$0/job"; mount -t tmpfs none "$0/tmp"; exec unshare --root="$0" --wd=/job sh -c "$1""#;

/// Which part of the benchmark to run. With no flags, it is the benchmark as defined.
#[derive(Args, Debug)]
pub struct Options {
    /// Only these assemblers
    #[arg(long = "job", value_delimiter = ',', default_value = "spades,megahit,shasta,soapdenovo2,wtdbg2")]
    jobs: Vec<Assembler>,
    /// The number of vCPUs, and of each assembler's threads
    #[arg(long, default_value_t = 2)]
    cpus: usize,
    /// The unpacked container that has them
    #[arg(long, default_value_os_t = built_guest("assemblers"))]
    container: PathBuf,
    #[command(flatten)]
    part: Part,
    /// What all benchmarks of the Linux guest take
    #[command(flatten)]
    pub flags: Flags,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Assembler {
    Spades,
    Megahit,
    Shasta,
    Soapdenovo2,
    Wtdbg2,
}

impl Assembler {
    /// A shell command that makes `out/contigs.fa` of `reads`.
    fn command(self, threads: usize) -> String {
        let pairs = "-1 reads/1.fq.gz -2 reads/2.fq.gz";
        let (command, contigs) = match self {
            Self::Spades => {
                (format!("spades --isolate -k 33 {pairs} -t {threads} -m 6 -o work"), "contigs.fasta")
            }
            Self::Megahit => (format!("megahit {pairs} -t {threads} -m 2e9 -o work"), "final.contigs.fa"),
            Self::Shasta => (
                format!(
                    "shasta --input reads/long.fa --config Nanopore-May2022 --threads {threads} --assemblyDirectory work"
                ),
                "Assembly.fasta",
            ),
            Self::Soapdenovo2 => (
                format!("mkdir work && soapdenovo2-63mer all -s reads/soap -K 31 -p {threads} -o work/a"),
                "a.contig",
            ),
            Self::Wtdbg2 => (
                format!(
                    "mkdir work && wtdbg2 -x ccs -i reads/long.fa -t {threads} -o work/a && wtpoa-cns -t {threads} -i work/a.ctg.lay.gz -o work/a.fa"
                ),
                "a.fa",
            ),
        };
        format!("({command}) 2>&1 && cp work/{contigs} out/contigs.fa")
    }
}

/// Runs the benchmark. A wrong answer is an error, and gives no figures.
pub fn run(options: &Options) -> Result<Figures> {
    ensure!(options.container.is_dir(), "{} is missing: run `make assemblers`", options.container.display());
    let genome = options.part.genome.load(options.part.bases())?;
    let mut figures = options.flags.repeat(|seed, folder, runs| {
        write_reads(&genome, seed, &folder.join("reads"))?;
        for &job in &options.jobs {
            let (name, command) = (name_of(job), job.command(options.cpus));
            let (native_s, expected) = on_host(options, &command, folder)?;
            let (guest_s, contigs) = in_guest(options, &command, folder)?;
            runs.record(format!("{name}_native_s"), Worse::Higher, native_s);
            runs.record(format!("{name}_guest_s"), Worse::Higher, guest_s);
            ensure!(contigs == expected, "WRONG: {name}'s contigs are not the host's");
            runs.record(format!("x86_vs_native.{name}"), Worse::Higher, guest_s / native_s);
        }
        Ok(())
    })?;
    figures.set("bases", genome.len());
    figures.set("cpus", options.cpus);
    Ok(figures)
}

fn write_reads(genome: &[u8], seed: u64, folder: &Path) -> Result<()> {
    fs::create_dir_all(folder)?;
    let mut mates = [(); 2].map(|()| GzEncoder::new(Vec::new(), Compression::fast()));
    reads::write_pairs(genome, seed, mates.each_mut())?;
    for (name, mate) in ["1.fq.gz", "2.fq.gz"].into_iter().zip(mates) {
        fs::write(folder.join(name), mate.finish()?)?;
    }
    reads::write_long(genome, seed, File::create(folder.join("long.fa"))?)?;
    Ok(fs::write(folder.join("soap"), SOAP_SETTINGS)?)
}

fn on_host(options: &Options, command: &str, folder: &Path) -> Result<(f64, Vec<Vec<u8>>)> {
    let _ = fs::remove_dir_all(folder.join("work"));
    fs::create_dir_all(folder.join("out"))?;
    let mut native = Command::new("unshare");
    native
        .args(["--map-root-user", "--mount", "sh", "-ec", ENTER])
        .arg(options.container.canonicalize()?)
        .arg(command);
    native
        .env_clear()
        .env("PATH", "/usr/bin:/bin")
        .current_dir(folder)
        .stdout(File::create(folder.join("native.log"))?);
    let began = Instant::now();
    let status = Process::spawn(&mut native, options.flags.timeout())?.wait()?;
    ensure!(status.success(), "on the host, {status}: {command}");
    Ok((began.elapsed().as_secs_f64(), contigs_in(folder)?))
}

fn in_guest(options: &Options, command: &str, folder: &Path) -> Result<(f64, Vec<Vec<u8>>)> {
    let (guest, run) = (options.flags.guest(1, options.cpus, GUEST_MIB), folder.join("run"));
    let _ = fs::remove_dir_all(&run);
    let request = Request {
        command: ["sh", "-c", &timed(command)].map(Into::into).into(),
        container: Some(options.container.clone()),
        inputs: vec![folder.join("reads")],
        out: Some(run.join("out")),
        ..Request::default()
    };
    let mut running = guest.start(&request, &run)?;
    let (began, ended) = (running.begin_step()?, running.end_step()?);
    running.finish()?;
    guest.check_kernel_log(&run)?;
    Ok(((ended - began).as_secs_f64(), contigs_in(&run)?))
}

fn contigs_in(folder: &Path) -> Result<Vec<Vec<u8>>> {
    let contigs = read_fasta(&folder.join("out/contigs.fa"))?;
    ensure!(!contigs.is_empty(), "the assembler made no contigs");
    let mut contigs =
        Vec::from_iter(contigs.into_iter().map(|contig| reverse_complement(&contig).min(contig)));
    contigs.sort();
    Ok(contigs)
}
