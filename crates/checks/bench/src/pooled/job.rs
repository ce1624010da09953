//! The three jobs: what each runs, what it is given, and what makes its output right.
//!
//! Both machines are spanvm, so that they agree is not enough. The host checks each output for itself too.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;

use super::{Options, project, run_once};
use crate::{genome, reads};

/// The share of the reads that bwa must find in the genome.
const MIN_MAPPED: f64 = 0.99;
/// Two of a SAM record's flags (SAMv1, section 1.4).
const UNMAPPED: u16 = 0x4;
const NOT_PRIMARY: u16 = 0x900;

/// One of the jobs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Job {
    /// `bwa mem`
    Bwa,
    /// `xz`
    Xz,
    /// `make`, for `build_vs_one_machine`
    #[value(alias = "make")]
    Build,
}

/// A job with its inputs.
pub(super) struct Task {
    /// It leaves its output in `out/answer`.
    pub command: String,
    pub inputs: Vec<PathBuf>,
    truth: Truth,
}

enum Truth {
    AlignmentsOf { reads: usize },
    CompressionOf { reads: PathBuf },
    ProgramPrints(u64),
}

impl Task {
    /// Writes the inputs in `folder`.
    pub fn prepare(job: Job, options: &Options, folder: &Path) -> Result<Self> {
        let (threads, seed, reads) = (options.cpus, options.flags.seed, folder.join("reads.fa"));
        let sequence = || -> Result<Vec<u8>> {
            let genome = options.part.genome.load(options.part.bases())?;
            reads::write_file(&genome, seed, &reads).map(|()| genome)
        };
        Ok(match job {
            Job::Bwa => Self {
                command: format!("bwa mem -K 20000000 -t {threads} index/genome reads.fa >out/answer"),
                inputs: vec![index(&sequence()?, options, folder)?, reads.clone()],
                truth: Truth::AlignmentsOf { reads: genome::read_fasta(&reads)?.len() },
            },
            Job::Xz => Self {
                command: format!("xz -T{threads} -3 --block-size=2M <reads.fa >out/answer"),
                inputs: sequence().map(|_| vec![reads.clone()])?,
                truth: Truth::CompressionOf { reads },
            },
            Job::Build => Self {
                command: format!("make -s -j{threads} -C project"),
                inputs: vec![folder.join("project")],
                truth: Truth::ProgramPrints(project::write(options.files, seed, &folder.join("project"))?),
            },
        })
    }

    /// Checks the results in `out`, and says in a few words what it found.
    pub fn check(&self, out: &Path) -> Result<String> {
        match &self.truth {
            Truth::AlignmentsOf { reads } => check_alignments(&out.join("answer"), *reads),
            Truth::CompressionOf { reads } => check_compression(&out.join("answer"), reads),
            Truth::ProgramPrints(wanted) => {
                let found = fs::read_to_string(out.join("printed"))?;
                ensure!(
                    found.trim() == wanted.to_string(),
                    "WRONG: the program prints {found}, not {wanted}"
                );
                Ok(format!("the program prints {wanted}"))
            }
        }
    }
}

/// Has the guest's own bwa index the genome, once and untimed.
fn index(genome: &[u8], options: &Options, folder: &Path) -> Result<PathBuf> {
    let (fasta, index) = (folder.join("genome.fa"), folder.join("index"));
    fs::write(&fasta, [b">genome\n", genome, b"\n"].concat())?;
    let (_, out) =
        run_once(&options.one_machine(), "bwa index -p out/genome genome.fa", &[fasta], &folder.join("run"))?;
    fs::rename(out, &index)?;
    Ok(index)
}

fn check_alignments(sam: &Path, reads: usize) -> Result<String> {
    let (mut found, mut mapped) = (0, 0);
    for line in BufReader::new(File::open(sam)?).lines() {
        let line = line?;
        if !line.starts_with('@') {
            let flags = line.split('\t').nth(1).and_then(|flags| flags.parse::<u16>().ok());
            let flags = flags.with_context(|| format!("WRONG: this is no alignment: {line}"))?;
            found += usize::from(flags & NOT_PRIMARY == 0);
            mapped += usize::from(flags & (NOT_PRIMARY | UNMAPPED) == 0);
        }
    }
    let finding = format!("{found} of {reads} reads are there, and {mapped} are mapped");
    ensure!(found == reads && mapped as f64 >= MIN_MAPPED * reads as f64, "WRONG: {finding}");
    Ok(finding)
}

fn check_compression(packed: &Path, reads: &Path) -> Result<String> {
    let unpacked =
        Command::new("xz").arg("-d").stdin(File::open(packed)?).output().context("cannot run xz")?;
    ensure!(
        unpacked.status.success() && unpacked.stdout == fs::read(reads)?,
        "WRONG: it does not unpack to the reads"
    );
    Ok(format!("{} bytes unpack to the reads", fs::metadata(packed)?.len()))
}
