//! What is kept of a run whose contigs are doubted: the reads, its contigs, QEMU's, and the 31-mers that differ.
//!
//! It is written at the first doubt, to a folder that outlasts the benchmark, however that ends.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};

use crate::genome::parse_fasta;
use crate::kmers::KmerSet;
use crate::workload::Sample;

/// One run's answer.
pub struct Contigs {
    /// Which run it was.
    pub name: String,
    /// The file as the assembler wrote it.
    pub fasta: Vec<u8>,
}

impl Contigs {
    fn kmers(&self) -> KmerSet {
        KmerSet::new(&parse_fasta(&self.fasta))
    }
}

/// Fills the folder, and says how the run differs from the nearest of QEMU's.
pub fn keep(doubted: &Contigs, qemu: &[Contigs], sample: &Sample, folder: &Path) -> Result<String> {
    let ours = doubted.kmers();
    let nearest = qemu.iter().map(Contigs::kmers).min_by_key(|theirs| theirs.difference(&ours));
    let nearest = nearest.expect("QEMU has run");
    let (mut counts, mut list) = (Vec::new(), String::new());
    for (side, kmers) in [("extra", ours.without(&nearest)), ("missing", nearest.without(&ours))] {
        let kmers: Vec<_> = kmers.spelled(&sample.genome).collect();
        let in_genome = kmers.iter().filter(|(_, is_in_genome)| *is_in_genome).count();
        counts.push(format!("{} {side} 31-mers, {in_genome} of them in the genome", kmers.len()));
        for (kmer, is_in_genome) in kmers {
            list += &format!("{kmer} {side} {}\n", if is_in_genome { "in-genome" } else { "not-in-genome" });
        }
    }
    let finding = format!("{} has {}", doubted.name, counts.join(", and "));
    let mut all = qemu.iter().chain([doubted]);
    all.try_for_each(|contigs| fs::write(folder.join(format!("{}.fa", contigs.name)), &contigs.fasta))
        .and_then(|()| fs::write(folder.join(format!("{}.difference", doubted.name)), list))
        .and_then(|()| fs::copy(&sample.reads, folder.join("reads.fa")))
        .with_context(|| format!("{finding}; they cannot be kept in {}", folder.display()))?;
    Ok(format!("{finding}; they, the contigs and the reads are kept in {}", folder.display()))
}
