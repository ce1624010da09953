//! `spanvm plan`: its flags, and its exit status.

use anyhow::Result;
use clap::{Args, value_parser};
use spanvm_client::{PlanOptions, Size};

#[derive(Args)]
pub struct Plan {
    /// How many servers there are
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=4096))]
    nodes: u16,
    /// The guest's vCPUs [default: one for each node]
    #[arg(long, value_name = "C")]
    cpus: Option<usize>,
    /// The guest's RAM
    #[arg(long, value_name = "SIZE")]
    memory: Size,
    /// The most RAM that a node holds for the guest: frames, parity, copies and undo
    #[arg(long, value_name = "SIZE", required_unless_present = "server_memory")]
    node_memory: Option<Size>,
    /// The RAM of each server, of which a node that has no --node-memory takes what it safely can
    #[arg(long, value_name = "SIZE")]
    server_memory: Option<Size>,
    /// The cores of each server [default: as many as it has vCPUs]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=4096))]
    server_cores: Option<u16>,
    /// The most that a node may start with on its disk [default: half of --node-memory]
    #[arg(long, value_name = "SIZE")]
    node_disk: Option<Size>,
    /// Do without protection, which is on with three nodes or more
    #[arg(long)]
    no_protect: bool,
    /// The speed of each server's link, in Gbit/s
    #[arg(long, value_name = "N", default_value_t = 25.0, value_parser = speed)]
    link_gbit: f64,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

impl Plan {
    pub fn execute(self) -> Result<u8> {
        let Self { memory, node_disk, .. } = self;
        let (nodes, protect) = (usize::from(self.nodes), !self.no_protect);
        let vcpus = self.cpus.unwrap_or(nodes);
        let cores = self.server_cores.map_or(vcpus.div_ceil(nodes).clamp(1, 4096), usize::from);
        let safe = self.server_memory.map(|server| Size(spanvm_capacity::budget_within(server.0, cores)));
        let node_memory = self.node_memory.or(safe).expect("one of the two is required");
        let options = PlanOptions { vcpus, memory, nodes, node_memory, node_disk, protect };
        let forecast = spanvm_client::plan(&options, cores, self.link_gbit)?;
        crate::print(&forecast, self.json)?;
        Ok(u8::from(!forecast.fits_protected_in_ram))
    }
}

fn speed(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|gbit| (0.001..=1e6).contains(gbit)).ok_or("write a number such as 25 or 0.5")
}
