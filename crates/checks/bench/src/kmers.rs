//! 31-mers, by which every answer is judged.
//!
//! A 31-mer and its reverse complement are the same one, since an assembler may give either strand.

use std::fmt;

use anyhow::{Result, ensure};

const K: usize = 31;
/// The share of the genome's 31-mers that the contigs must hold.
const MIN_COVERED: f64 = 0.98;

/// Every 31-mer of the sequences, repeats included, sorted. Each is the lesser strand, at two bits a base.
fn sorted_kmers(sequences: &[impl AsRef<[u8]>]) -> Vec<u64> {
    let mut kmers = Vec::new();
    for run in sequences.iter().flat_map(|sequence| sequence.as_ref().split(|base| !b"ACGT".contains(base))) {
        let (mut forward, mut reverse) = (0u64, 0u64);
        for (position, letter) in run.iter().enumerate() {
            let base = b"ACGT".iter().position(|base| base == letter).expect("a run has only bases") as u64;
            forward = (forward << 2 | base) & ((1 << (2 * K)) - 1);
            reverse = reverse >> 2 | (3 - base) << (2 * (K - 1));
            if position + 1 >= K {
                kmers.push(forward.min(reverse));
            }
        }
    }
    kmers.sort_unstable();
    kmers
}

/// The distinct 31-mers of some sequences.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KmerSet(Vec<u64>);

impl KmerSet {
    /// Collects them.
    pub fn new(sequences: &[impl AsRef<[u8]>]) -> Self {
        let mut kmers = sorted_kmers(sequences);
        kmers.dedup();
        kmers.shrink_to_fit();
        Self(kmers)
    }

    /// How many 31-mers are in one set and not in the other.
    pub fn difference(&self, other: &Self) -> usize {
        self.0.len() + other.0.len() - 2 * self.shared(other)
    }

    /// The 31-mers that are in this set and not in the other.
    pub fn without(&self, other: &Self) -> Self {
        Self(self.0.iter().copied().filter(|kmer| other.0.binary_search(kmer).is_err()).collect())
    }

    /// Each 31-mer in letters, and whether the genome has it.
    pub fn spelled(&self, genome: &Self) -> impl Iterator<Item = (String, bool)> {
        let letter = |kmer: u64, place: usize| char::from(b"ACGT"[(kmer >> (2 * place)) as usize % 4]);
        let spell = move |kmer| (0..K).rev().map(|place| letter(kmer, place)).collect();
        self.0.iter().map(move |kmer| (spell(*kmer), genome.0.binary_search(kmer).is_ok()))
    }

    /// Checks that these contigs hold at least 98% of the genome.
    pub fn check_covers(&self, genome: &Self) -> Result<Coverage> {
        let found = self.shared(genome);
        let coverage = Coverage { found, wanted: genome.0.len(), foreign: self.0.len() - found };
        ensure!(coverage.share() >= MIN_COVERED, "WRONG contigs: they hold only {coverage}");
        Ok(coverage)
    }

    fn shared(&self, other: &Self) -> usize {
        self.0.iter().filter(|kmer| other.0.binary_search(kmer).is_ok()).count()
    }
}

/// How contigs compare with the genome that they came from.
#[derive(Clone, Copy, Debug)]
pub struct Coverage {
    found: usize,
    wanted: usize,
    foreign: usize,
}

impl Coverage {
    fn share(&self) -> f64 {
        self.found as f64 / self.wanted as f64
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (percent, Self { wanted, foreign, .. }) = (self.share() * 100.0, self);
        write!(f, "{percent:.2}% of the genome's {wanted} 31-mers, and {foreign} others")
    }
}

/// The line that `guest/kmers` must write for these reads. It is found here by sorting, with no table to share.
pub fn census(reads: &[impl AsRef<[u8]>]) -> String {
    let kmers = sorted_kmers(reads);
    let (mut distinct, mut digest) = (0, 0u64);
    for repeats in kmers.chunk_by(|a, b| a == b) {
        distinct += 1;
        digest = digest.wrapping_add(mix(mix(repeats[0] + 1).wrapping_add(repeats.len() as u64)));
    }
    format!("distinct={distinct} total={} digest={digest:016x}", kmers.len())
}

/// The hash that the guest's programs use too.
pub(crate) fn mix(value: u64) -> u64 {
    let fold = |value: u64| value ^ value >> 32;
    fold((0..2).fold(value, |value, _| fold(value).wrapping_mul(0x9e37_79b9_7f4a_7c15)))
}
