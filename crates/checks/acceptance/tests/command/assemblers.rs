//! The three stock assemblers give right contigs, for a genome small enough to take seconds.

use std::process::Command;

use spanvm_acceptance::{Sandbox, program};

use crate::{script, succeed};

const GENOME: [&str; 2] = ["--length", "20000"];

fn assembles(command: &str, contigs: &str) {
    let sandbox = Sandbox::new();
    succeed(
        &sandbox,
        Command::new(program("spanvm-bench")).args(["reads", "reads.fa", "--seed", "1"]).args(GENOME),
    );
    succeed(&sandbox, &mut script(&sandbox, "--cpus 4 --memory 1G --in reads.fa --out result", command));
    succeed(&sandbox, Command::new(program("spanvm-bench")).args(["check", contigs]).args(GENOME));
}

#[test]
fn idba_assembles_a_genome() {
    assembles("idba_ud -r reads.fa -o out --mink 31 --maxk 31 --num_threads 4", "result/contig.fa");
}

#[test]
fn abyss_assembles_a_genome() {
    assembles("abyss-bloom-dbg -k 41 -b 8M --kc 3 -j 4 reads.fa >out/contigs.fa", "result/contigs.fa");
}

#[test]
fn minia_assembles_a_genome() {
    let command = "minia -in reads.fa -kmer-size 31 -abundance-min 3 -nb-cores 4; mv reads.contigs.fa out";
    assembles(command, "result/reads.contigs.fa");
}
