//! A simulated sequencer: 30× paired 100-base reads, with errors and uneven coverage.
//!
//! The same genome and seed always give the same file. Mates follow each other, as `idba_ud` expects.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::genome::reverse_complement;

const COVERAGE: usize = 30;
const READ_BASES: usize = 100;
/// The chance that a base is read as another.
const ERROR_RATE: f64 = 0.005;
/// The depth is drawn anew this often along the genome, and changes smoothly in between.
const DEPTH_SPAN_BASES: usize = 2000;
/// The depth's bounds, over its mean.
const DEPTH_RANGE: std::ops::Range<f64> = 0.5..1.5;
/// The stretch that skewed reads favour, and the share of them that come from it.
const REPEAT_BASES: usize = 4000;
const REPEATED_SHARE: f64 = 1.0 / 3.0;

/// How the reads lie on the genome.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spread {
    /// No place is more than three times as deep as another.
    Even,
    /// A third come from a few thousand bases, as they do from the repeats of a large genome.
    Skewed,
}

/// Writes the reads of `genome` to a FASTA file.
pub fn write_file(genome: &[u8], seed: u64, path: &Path) -> Result<()> {
    write_spread(genome, Spread::Even, seed, path)
}

/// The same, however they lie.
pub fn write_spread(genome: &[u8], spread: Spread, seed: u64, path: &Path) -> Result<()> {
    File::create(path)
        .and_then(|file| write(genome, spread, seed, BufWriter::new(file)))
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Writes the reads of `genome` as FASTA.
fn write(genome: &[u8], spread: Spread, seed: u64, mut out: impl Write) -> io::Result<()> {
    let mut sequencer = Sequencer::new(genome, seed);
    if spread == Spread::Skewed {
        let bases = REPEAT_BASES.min(genome.len());
        sequencer.repeat = Some(&genome[sequencer.random.random_range(0..=genome.len() - bases)..][..bases]);
    }
    for pair in 0..genome.len() * COVERAGE / (2 * READ_BASES) {
        for (mate, read) in (1..).zip(sequencer.read_pair()) {
            writeln!(out, ">{pair}/{mate}")?;
            out.write_all(&read)?;
            writeln!(out)?;
        }
    }
    out.flush()
}

/// Writes the same reads as two FASTQ files, one for each mate.
pub fn write_pairs(genome: &[u8], seed: u64, mut outs: [impl Write; 2]) -> io::Result<()> {
    let (mut sequencer, qualities) = (Sequencer::new(genome, seed), "5".repeat(READ_BASES));
    for pair in 0..genome.len() * COVERAGE / (2 * READ_BASES) {
        for (out, read) in outs.iter_mut().zip(sequencer.read_pair()) {
            writeln!(out, "@{pair}\n{}\n+\n{qualities}", String::from_utf8_lossy(&read))?;
        }
    }
    Ok(())
}

/// Writes 30× single reads of about 15,000 bases as FASTA.
pub fn write_long(genome: &[u8], seed: u64, mut out: impl Write) -> io::Result<()> {
    let mut sequencer = Sequencer::new(genome, seed);
    for number in 0..genome.len() * COVERAGE / 15_000 {
        let bases = sequencer.random.random_range(12_000..18_000).min(genome.len());
        let fragment = &genome[sequencer.random.random_range(0..=genome.len() - bases)..][..bases];
        let mut read =
            if sequencer.random.random() { fragment.to_vec() } else { reverse_complement(fragment) };
        read.iter_mut().for_each(|base| sequencer.misread(base));
        writeln!(out, ">{number}\n{}", String::from_utf8_lossy(&read))?;
    }
    Ok(())
}

struct Sequencer<'a> {
    genome: &'a [u8],
    repeat: Option<&'a [u8]>,
    depths: Vec<f64>,
    random: ChaCha8Rng,
}

impl<'a> Sequencer<'a> {
    fn new(genome: &'a [u8], seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let depths = (0..genome.len() / DEPTH_SPAN_BASES + 2).map(|_| random.random_range(DEPTH_RANGE));
        Self { genome, repeat: None, depths: depths.collect(), random }
    }

    /// The two ends of one fragment, facing each other.
    fn read_pair(&mut self) -> [Vec<u8>; 2] {
        let fragment = self.draw_fragment();
        let mut pair =
            [fragment[..READ_BASES].to_vec(), reverse_complement(&fragment[fragment.len() - READ_BASES..])];
        if self.random.random() {
            pair.reverse();
        }
        pair.iter_mut().flatten().for_each(|base| self.misread(base));
        pair
    }

    /// About 300 bases, from a place that is as likely as its depth says.
    fn draw_fragment(&mut self) -> &'a [u8] {
        let bases: usize = (0..4).map(|_| self.random.random_range(50..=100)).sum();
        if let Some(repeat) = self.repeat.filter(|_| self.random.random_bool(REPEATED_SHARE)) {
            return &repeat[self.random.random_range(0..=repeat.len() - bases)..][..bases];
        }
        loop {
            let start = self.random.random_range(0..=self.genome.len() - bases);
            if self.random.random_bool(self.depth_at(start) / DEPTH_RANGE.end) {
                return &self.genome[start..start + bases];
            }
        }
    }

    fn depth_at(&self, position: usize) -> f64 {
        let span = position / DEPTH_SPAN_BASES;
        let along = (position % DEPTH_SPAN_BASES) as f64 / DEPTH_SPAN_BASES as f64;
        self.depths[span] * (1.0 - along) + self.depths[span + 1] * along
    }

    fn misread(&mut self, base: &mut u8) {
        if self.random.random_bool(ERROR_RATE) {
            let truth = *base;
            while *base == truth {
                *base = b"ACGT"[self.random.random_range(0..4)];
            }
        }
    }
}
