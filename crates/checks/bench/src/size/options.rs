//! The flags of `spanvm-bench size`. With none, it is the benchmark as defined.

use clap::{Args, ValueEnum};

use crate::flags::Flags;
use crate::timeline::Form;

/// Which part of the benchmark to run, and in what shape.
#[derive(Args, Debug)]
pub struct Options {
    /// Only these figures
    #[arg(long = "figure", value_delimiter = ',', default_value = "local,wide,zero,lone,many,fat,skewed")]
    pub figures: Vec<Figure>,
    /// Use little data and few vCPUs, for quick work. The bars do not apply
    #[arg(long)]
    pub short: bool,
    /// Use this many bases from the start of the genome
    #[arg(long, default_value_if("short", "true", "50000"))]
    pub length: Option<usize>,
    /// The size of abyss's wide filter, and of the memory that one thread fills
    #[arg(long, default_value_t = 24 << 10, default_value_if("short", "true", "256"), value_parser = clap::value_parser!(u64).range(1..1 << 30))]
    pub wide_mib: u64,
    /// The number of nodes
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(3..))]
    pub nodes: u16,
    /// The usual number of vCPUs, and of each job's threads
    #[arg(long, default_value_t = 20)]
    pub cpus: usize,
    /// The number that is many
    #[arg(long, default_value_t = 384, default_value_if("short", "true", "40"))]
    pub many_cpus: usize,
    /// The cores that each node has to itself; 0 pins nothing
    #[arg(long, default_value_t = 3)]
    pub pin_cores: usize,
    /// After each assembly or count on spanvm, print where its time went
    #[arg(long, value_name = "FORM")]
    pub table: Option<Form>,
    /// What all benchmarks of the Linux guest take
    #[command(flatten)]
    pub flags: Flags,
}

/// One of the benchmark's figures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Figure {
    /// `wide_vs_narrow_local`
    #[value(alias = "wide_vs_narrow_local")]
    Local,
    /// `wide_vs_qemu`
    #[value(alias = "wide_vs_qemu")]
    Wide,
    /// `zero_s_per_gib`
    #[value(alias = "zero_s_per_gib")]
    Zero,
    /// `lone_vs_one_node`
    #[value(alias = "lone_vs_one_node")]
    Lone,
    /// `many_vs_few_vcpus`
    #[value(alias = "many_vs_few_vcpus")]
    Many,
    /// `fat_vs_thin_nodes`
    #[value(alias = "fat_vs_thin_nodes")]
    Fat,
    /// `skewed_vs_even`
    #[value(alias = "skewed_vs_even")]
    Skewed,
}
