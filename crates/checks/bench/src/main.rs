//! The `spanvm-bench` command.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use spanvm_bench::flags::Part;
use spanvm_bench::kmers::KmerSet;
use spanvm_bench::{
    assemble, cpu, demo, fault, genome, hot_page, io, pooled, programs, reads, scale, shootdown, size, storm,
};

/// Measures spanvm, and checks every answer.
#[derive(Parser)]
#[command(name = "spanvm-bench", version)]
enum Command {
    /// Assemble a genome on many nodes, and on QEMU
    Assemble(assemble::Options),
    /// Time what full size changes: wide tables, lone threads, many vCPUs and repeats
    Size(size::Options),
    /// Run programs whose threads share little on many nodes, and on one with all their cores
    Pooled(pooled::Options),
    /// Time five x86-64 assemblers on one node, against the same binaries on the host
    Programs(programs::Options),
    /// Time data on its way in and out, in a quiet guest and in a busy one
    Io(io::Options),
    /// Time one node against QEMU, and against native programs
    Cpu(cpu::Options),
    /// Silence a node that holds 20 GB, and have 2,048 vCPUs read them
    Storm(storm::Options),
    /// Time a page read and an interrupt against bare TCP, and scale work that shares nothing
    Fault(fault::Options),
    /// Count on one page from many nodes, beside other work
    HotPage(hot_page::Options),
    /// Time TLB shootdowns behind page traffic, and with a node paused
    Shootdown(shootdown::Options),
    /// Run hundreds of nodes, and boot Linux with 384 vCPUs and 1.5 TB
    Scale(scale::Options),
    /// Assemble a small genome, and check it
    Demo {
        /// The number of nodes. With three or more, one dies on the way
        #[arg(long, default_value_t = 4)]
        nodes: usize,
    },
    /// Write 30× paired reads of a genome
    Reads {
        /// The FASTA file to write
        file: PathBuf,
        /// Draw the reads from this seed, not a fresh one
        #[arg(long)]
        seed: Option<u64>,
        /// Draw a third of the reads from one stretch of 4,000 bases, as repeats do
        #[arg(long)]
        skewed: bool,
        #[command(flatten)]
        part: Part,
    },
    /// Check that contigs hold 98% of the genome's 31-mers
    Check {
        /// The assembler's FASTA file
        contigs: PathBuf,
        #[command(flatten)]
        part: Part,
    },
}

fn run(command: Command) -> Result<()> {
    match command {
        Command::Assemble(options) => assemble::run(&options)?.print(options.flags.json)?,
        Command::Size(options) => size::run(&options)?.print(options.flags.json)?,
        Command::Pooled(options) => pooled::run(&options)?.print(options.flags.json)?,
        Command::Programs(options) => programs::run(&options)?.print(options.flags.json)?,
        Command::Io(options) => io::run(&options)?.print(options.flags.json)?,
        Command::Cpu(options) => cpu::run(&options)?.print(options.flags.json)?,
        Command::Storm(options) => storm::run(&options)?.print(options.flags.json)?,
        Command::Fault(options) => fault::run(&options)?.print(options.flags.json)?,
        Command::HotPage(options) => hot_page::run(&options)?.print(options.flags.json)?,
        Command::Shootdown(options) => shootdown::run(&options)?.print(options.flags.json)?,
        Command::Scale(options) => scale::run(&options)?.print(options.flags.json)?,
        Command::Demo { nodes } => demo::run(nodes)?,
        Command::Reads { file, seed, skewed, part } => {
            let seed = seed.unwrap_or_else(|| rand::random::<u32>().into());
            let spread = if skewed { reads::Spread::Skewed } else { reads::Spread::Even };
            reads::write_spread(&part.genome.load(part.bases())?, spread, seed, &file)?;
            println!("seed {seed}");
        }
        Command::Check { contigs, part } => {
            let contigs = KmerSet::new(&genome::read_fasta(&contigs)?);
            println!(
                "ok: the contigs hold {}",
                contigs.check_covers(&KmerSet::new(&[part.genome.load(part.bases())?]))?
            );
        }
    }
    Ok(())
}

fn main() -> ExitCode {
    match run(Command::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("spanvm-bench: {error:#}");
            ExitCode::FAILURE
        }
    }
}
