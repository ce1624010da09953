//! `spanvm plan`: its flags, and its exit status.

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, value_parser};
use spanvm_client::{PlanOptions, Size, StorageOptions};

#[derive(Args)]
pub struct Plan {
    /// How many servers there are
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=4096))]
    #[arg(required_unless_present = "cluster")]
    nodes: Option<u16>,
    /// Their addresses, which are only counted
    #[arg(long, value_name = "ADDR,…", value_delimiter = ',')]
    cluster: Vec<String>,
    /// The guest's vCPUs [default: one for each node]
    #[arg(long, value_name = "C")]
    cpus: Option<usize>,
    /// The guest's RAM
    #[arg(long, value_name = "SIZE")]
    memory: Size,
    /// The most RAM that a node holds for the guest: frames, parity, copies and undo
    #[arg(long, value_name = "SIZE", required_unless_present = "server_memory")]
    node_memory: Option<Size>,
    /// The RAM that Linux shows on each server, of which a node that has no --node-memory takes what it safely can
    #[arg(long, value_name = "SIZE")]
    server_memory: Option<Size>,
    /// The cores of each server [default: as many as it has vCPUs]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=4096))]
    server_cores: Option<u16>,
    /// The most that a node may start with on its disk [default: half of --node-memory]
    #[arg(long, value_name = "SIZE")]
    #[arg(value_parser = crate::arguments::disk_size)]
    node_disk: Option<Size>,
    /// Do without protection, which is on with three nodes or more
    #[arg(long)]
    no_protect: bool,
    #[command(flatten)]
    survival: crate::tolerance::Survival,
    /// The speed of each server's link, in Gbit/s
    #[arg(long, value_name = "N", default_value_t = 25.0, value_parser = speed)]
    link_gbit: f64,
    /// The image that the job runs in [default: as for `spanvm run`]
    #[arg(long, value_name = "DIR")]
    image: Option<PathBuf>,
    /// The job's --disk, which is counted as full
    #[arg(long, value_name = "FILE")]
    disk: Option<PathBuf>,
    /// A file or folder that the job takes as input
    #[arg(long = "in", value_name = "PATH")]
    input_paths: Vec<PathBuf>,
    /// The size of any inputs that --in does not name
    #[arg(long, value_name = "SIZE")]
    inputs: Option<Size>,
    /// The most that the job keeps outside /job/out at one time
    #[arg(long, value_name = "SIZE")]
    #[arg(value_parser = crate::arguments::disk_size)]
    scratch: Option<Size>,
    /// What the job leaves in /job/out
    #[arg(long, value_name = "SIZE")]
    results: Option<Size>,
    /// The free space in each node's folder
    #[arg(long, value_name = "SIZE")]
    server_disk: Option<Size>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

impl Plan {
    pub fn execute(self) -> Result<u8> {
        crate::init::refuse_repeats(&self.cluster)?;
        let Self { memory, node_disk, .. } = self;
        let (nodes, protect) = (self.nodes.map_or(self.cluster.len(), usize::from), !self.no_protect);
        let vcpus = self.cpus.unwrap_or(nodes);
        let cores = self.server_cores.map_or(vcpus.div_ceil(nodes).clamp(1, 4096), usize::from);
        let safe = self.server_memory.map(|server| Size(spanvm_capacity::budget_within(server.0, cores)));
        let node_memory = self.node_memory.or(safe).expect("one of the two is required");
        let options = PlanOptions {
            vcpus,
            memory,
            nodes,
            node_memory,
            node_disk,
            protect,
            protection: self.survival.protection(),
        };
        let Self {
            image, disk, input_paths: inputs, inputs: more_inputs, scratch, results, server_disk, ..
        } = self;
        let files = StorageOptions { image, disk, inputs, more_inputs, scratch, results, server_disk };
        let forecast = spanvm_client::plan(&options, &files, cores, self.server_memory, self.link_gbit)?;
        crate::print(&forecast, self.json)?;
        Ok(u8::from(!(forecast.fits_protected_in_ram && forecast.fits_servers && forecast.fits_on_disk)))
    }
}

fn speed(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|gbit| (0.001..=1e6).contains(gbit)).ok_or("write a number such as 25 or 0.5")
}
