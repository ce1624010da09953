//! The four jobs: three stock assemblers, and our own k-mer counter. What each runs, and what makes it right.

use std::cell::OnceCell;
use std::fmt;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use spanvm_job::Request;

use crate::genome::Genome;
use crate::kmers::{self, KmerSet};
use crate::reads::Spread;
use crate::{built_guest, genome, name_of, reads};

/// Runs `$1` while a line is printed ten times a second, so that epochs have to commit. It then leaves in `out`
/// only the file `$2`, as `answer`, and the command's peak resident size.
const WRAPPER: &str = r#"
exec 3<> <(:)
while echo tick; do read -rt 0.1 -u 3; done &
command time -f %M -o peak_kib sh -c "exec $1"
status=$?
kill $!
[ $status = 0 ] || exit $status
mv "$2" answer && rm -r out && mkdir out && mv answer peak_kib out
"#;

/// One of the jobs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Workload {
    /// `idba_ud`
    Idba,
    /// `abyss-bloom-dbg`
    Abyss,
    /// `minia`
    Minia,
    /// Threads that count 31-mers in one shared table, and must get every count right.
    Kmers,
}

/// How a job differs from the usual one.
#[derive(Clone, Copy, Debug, Default)]
pub struct Variant {
    /// The size of abyss's filter, if not the one that suits the genome.
    pub filter_mib: Option<u64>,
    /// Whether the counter increments by compare-and-swap, and not by an atomic add.
    pub counts_by_swap: bool,
}

impl Workload {
    /// The job that runs this on a sample, and leaves its results in `out`.
    pub fn request(self, sample: &Sample, threads: usize, out: &Path) -> Request {
        self.request_for(Variant::default(), sample, threads, out)
    }

    /// The same for a variant.
    pub fn request_for(self, variant: Variant, sample: &Sample, threads: usize, out: &Path) -> Request {
        let (command, answer) = self.command(variant, sample, threads);
        let mut inputs = vec![sample.reads.clone()];
        inputs.extend((self == Self::Kmers).then(|| built_guest("kmers")));
        let command = ["bash", "-c", WRAPPER, "job", &command, answer].map(Into::into).into();
        Request { command, inputs, out: Some(out.to_owned()), ..Request::default() }
    }

    /// The shell command, and the file in which it leaves its answer.
    pub(crate) fn command(self, variant: Variant, sample: &Sample, threads: usize) -> (String, &'static str) {
        let filter_mib = variant.filter_mib.unwrap_or(match sample.source {
            Genome::Pylori => 64,
            Genome::Coli => 192,
        });
        let increment = if variant.counts_by_swap { "swap" } else { "add" };
        match self {
            Self::Idba => (
                format!("idba_ud -r reads.fa -o out --mink 31 --maxk 31 --num_threads {threads}"),
                "out/contig.fa",
            ),
            Self::Abyss => (
                format!("abyss-bloom-dbg -k 41 -b {filter_mib}M --kc 3 -j {threads} reads.fa >contigs.fa"),
                "contigs.fa",
            ),
            Self::Minia => (
                format!("minia -in reads.fa -kmer-size 31 -abundance-min 3 -nb-cores {threads}"),
                "reads.contigs.fa",
            ),
            Self::Kmers => (format!("./kmers reads.fa {threads} census {increment}"), "census"),
        }
    }

    /// Checks the results in `out` as far as one run can be checked by itself.
    pub fn check(self, sample: &Sample, out: &Path) -> Result<Answer> {
        let peak_kib: u64 =
            read_line(&out.join("peak_kib"))?.parse().context("the job's peak is no number")?;
        let (contigs, verdict) = if self == Self::Kmers {
            let (found, wanted) = (read_line(&out.join("answer"))?, sample.census()?);
            ensure!(found == wanted, "WRONG count: the guest has {found}, and the host {wanted}");
            (None, found)
        } else {
            let contigs = KmerSet::new(&genome::read_fasta(&out.join("answer"))?);
            let coverage = contigs.check_covers(&sample.genome)?;
            (Some(contigs), coverage.to_string())
        };
        Ok(Answer { contigs, verdict, peak_mib: peak_kib.div_ceil(1024) })
    }
}

impl fmt::Display for Workload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&name_of(*self))
    }
}

/// What a job gave, once it has passed its check.
#[derive(Debug)]
pub struct Answer {
    /// An assembler's contigs.
    pub contigs: Option<KmerSet>,
    /// What the check found, in a few words.
    pub verdict: String,
    /// The command's peak resident size in the guest.
    pub peak_mib: u64,
}

/// Reads on disk, and the truth about them.
pub struct Sample {
    source: Genome,
    pub(crate) reads: PathBuf,
    pub(crate) genome: KmerSet,
    census: OnceCell<String>,
}

impl Sample {
    /// Sequences the first `bases` of *H. pylori*, or all of it, into `folder`.
    pub fn new(bases: Option<usize>, seed: u64, folder: &Path) -> Result<Self> {
        Self::of(Genome::Pylori, bases, seed, folder)
    }

    /// The same for any genome.
    pub fn of(source: Genome, bases: Option<usize>, seed: u64, folder: &Path) -> Result<Self> {
        Self::drawn(source, bases, Spread::Even, seed, folder)
    }

    /// The same, however the reads lie.
    pub fn drawn(
        source: Genome,
        bases: Option<usize>,
        spread: Spread,
        seed: u64,
        folder: &Path,
    ) -> Result<Self> {
        let (genome, reads) = (source.load(bases)?, folder.join("reads.fa"));
        reads::write_spread(&genome, spread, seed, &reads)?;
        Ok(Self { source, reads, genome: KmerSet::new(&[genome]), census: OnceCell::new() })
    }

    fn census(&self) -> Result<&str> {
        if let Some(census) = self.census.get() {
            return Ok(census);
        }
        let reads = genome::read_fasta(&self.reads)?;
        Ok(self.census.get_or_init(|| kmers::census(&reads)))
    }
}

fn read_line(path: &Path) -> Result<String> {
    Ok(fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?.trim().to_owned())
}
