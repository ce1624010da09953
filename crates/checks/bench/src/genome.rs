//! The genomes that the jobs assemble, and FASTA, the format that sequences are kept in.

use std::fs::{self, File};
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use flate2::read::MultiGzDecoder;

/// How much of the genome `--short` uses.
pub const SHORT_BASES: usize = 400_000;

const EXAMPLES: &str = "/usr/share/doc/ragout/examples";
const MIN_BASES: usize = 1000;

/// A genome from Debian's `ragout-examples`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Genome {
    /// H. pylori G27, of 1.7 Mb
    Pylori,
    /// E. coli K-12 MG1655, of 4.6 Mb, whose assembly no node can hold even if it compresses
    Coli,
}

impl Genome {
    /// Its first `bases`, or all of it.
    pub fn load(self, bases: Option<usize>) -> Result<Vec<u8>> {
        let path = Path::new(EXAMPLES).join(match self {
            Self::Pylori => "H.Pylori/references/G27.fasta.gz",
            Self::Coli => "E.Coli/references/MG1655-K12.fasta.gz",
        });
        let mut text = Vec::new();
        File::open(&path)
            .and_then(|file| MultiGzDecoder::new(file).read_to_end(&mut text))
            .with_context(|| format!("cannot read {}: install Debian's ragout-examples", path.display()))?;
        let mut genome = parse_fasta(&text).concat();
        let bases = bases.unwrap_or(genome.len());
        ensure!((MIN_BASES..=genome.len()).contains(&bases), "choose {MIN_BASES} to {} bases", genome.len());
        genome.truncate(bases);
        Ok(genome)
    }
}

/// The sequences of a FASTA file, in capitals.
pub fn read_fasta(path: &Path) -> Result<Vec<Vec<u8>>> {
    Ok(parse_fasta(&fs::read(path).with_context(|| format!("cannot read {}", path.display()))?))
}

pub(crate) fn parse_fasta(text: &[u8]) -> Vec<Vec<u8>> {
    let mut sequences: Vec<Vec<u8>> = Vec::new();
    for line in text.split(|&byte| byte == b'\n') {
        if line.starts_with(b">") {
            sequences.push(Vec::new());
        } else if let Some(sequence) = sequences.last_mut() {
            sequence.extend(line.trim_ascii().to_ascii_uppercase());
        }
    }
    sequences
}

/// The other strand, read in its own direction.
pub fn reverse_complement(sequence: &[u8]) -> Vec<u8> {
    let complement = |&base| match base {
        b'A' => b'T',
        b'C' => b'G',
        b'G' => b'C',
        b'T' => b'A',
        other => other,
    };
    sequence.iter().rev().map(complement).collect()
}
