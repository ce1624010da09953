//! The genome that every job assembles, and FASTA, the format that sequences are kept in.

use std::fs::{self, File};
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use flate2::read::MultiGzDecoder;

/// How much of the genome `--short` uses.
pub const SHORT_BASES: usize = 400_000;

const G27: &str = "/usr/share/doc/ragout/examples/H.Pylori/references/G27.fasta.gz";
const MIN_BASES: usize = 1000;

/// The first `bases` of *H. pylori* G27, or all of it.
pub fn load(bases: Option<usize>) -> Result<Vec<u8>> {
    let mut text = Vec::new();
    File::open(G27)
        .and_then(|file| MultiGzDecoder::new(file).read_to_end(&mut text))
        .with_context(|| format!("cannot read {G27}: install Debian's ragout-examples"))?;
    let mut genome = parse_fasta(&text).concat();
    let bases = bases.unwrap_or(genome.len());
    ensure!((MIN_BASES..=genome.len()).contains(&bases), "choose {MIN_BASES} to {} bases", genome.len());
    genome.truncate(bases);
    Ok(genome)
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
