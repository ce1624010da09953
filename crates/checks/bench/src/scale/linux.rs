//! Linux at full size: how long it takes to boot and to fill memory, and how it bears the loss of a node.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use spanvm_job::Request;

use super::{Measured, Options, loss};
use crate::genome::SHORT_BASES;
use crate::spanvm::Spanvm;
use crate::state::State;
use crate::toy::{Guest, Line};
use crate::workload::Sample;
use crate::{built_guest, kernel_log};

const SHOW_MACHINE: &str = "echo machine cpus=$(nproc) kib=$(free -k | sed -n 's/^Mem: *//p')";
/// A node's budget, beside its share of the RAM and the parity: 184 GiB at full size, which makes stripes wide.
const BUDGET_PERCENT: u64 = 108;

/// From the `spanvm` command until the job starts.
pub fn boot(options: &Options, folder: &Path) -> Result<Measured> {
    let command = ["sh", "-c", &format!("{SHOW_MACHINE}; echo ok booted")].map(Into::into).into();
    let (guest, boot_s) =
        start(options, &cluster(options), &Request { command, ..Request::default() }, folder)?;
    let summary = guest.finish()?.summary;
    let nodes = summary["nodes"].as_array().into_iter().flatten();
    let resident: u64 = nodes.filter_map(|node| node["peak_resident_bytes"].as_u64()).sum();
    Ok(vec![("full_size_boot_s", boot_s), ("full_size_resident_gib", (resident >> 20) as f64 / 1024.0)])
}

/// The time to fill memory on the cluster, and on one unprotected node with all of its cores.
pub fn compare_fills(options: &Options, folder: &Path) -> Result<Measured> {
    let many = capped_cluster(options);
    let pin_cores = many.pin_cores.map(|each| each * many.nodes);
    let one = Spanvm { nodes: 1, node_memory_mib: None, pin_cores, protect: false, ..many.clone() };
    let fill = |machine: &Spanvm| -> Result<f64> {
        let (mut guest, _) = start(options, machine, &with_ballast(options, Request::default()), folder)?;
        let fill_s = timed("filling", || guest.wait_for("filled"))?;
        check_ballast(&mut guest)?;
        finish(guest).map(|()| fill_s)
    };
    let (on_one, on_many) = (fill(&one)?, fill(&many)?);
    Ok(vec![("fill_one_machine_s", on_one), ("fill_s", on_many), ("fill_vs_one_machine", on_many / on_one)])
}

/// The guest fills memory, loses a node and regains it while every vCPU is busy, checks every word, and may run a job.
pub fn lose_node(options: &Options, victim: usize, seed: u64, folder: &Path) -> Result<Measured> {
    let (sample, out) = (Sample::new(Some(SHORT_BASES), seed, folder)?, folder.join("linux/out"));
    let job = options.job.map(|job| job.request(&sample, options.linux_cpus, &out));
    let request = with_ballast(options, job.unwrap_or_default());
    let (mut guest, _) = start(options, &capped_cluster(options), &request, folder)?;
    timed("filling", || guest.wait_for("filled"))?;
    let mut measured = loss::lose_and_rejoin(&mut guest, victim)?;
    eprintln!("{measured:.2?}");
    measured.push(("full_size_check_s", check_ballast(&mut guest)?));
    if options.job.is_some() {
        measured.push(("full_size_job_s", timed("the job", || guest.wait_for("ok job"))?));
    }
    finish(guest)?;
    if let Some(job) = options.job {
        eprintln!("{}", job.check(&sample, &out)?.verdict);
    }
    Ok(measured)
}

/// Has `ballast` run before the request's command, if it has one.
fn with_ballast(options: &Options, mut request: Request) -> Request {
    let gib = options.ballast_gib;
    let script = format!("{SHOW_MACHINE}; ./ballast {gib} busy && \"$@\" && echo && echo ok job");
    request.command.splice(..0, ["sh", "-c", &script, "job"].map(Into::into));
    request.inputs.push(built_guest("ballast"));
    request
}

fn check_ballast(guest: &mut Guest) -> Result<f64> {
    guest.type_in("q")?;
    timed("checking every word", || guest.wait_for("checked"))
}

fn finish(guest: Guest) -> Result<()> {
    let console_log = guest.state.console_log();
    guest.finish()?;
    kernel_log::check_file(&console_log)
}

fn cluster(options: &Options) -> Spanvm {
    let (flags, nodes) = (&options.flags, options.linux_nodes);
    Spanvm {
        program: flags.spanvm.clone(),
        image: options.image.clone(),
        nodes,
        cpus: options.linux_cpus,
        memory_mib: options.linux_gib << 10,
        node_memory_mib: None,
        pin_cores: Some(flags.machine(nodes, 1).pin_cores).filter(|&cores| cores > 0),
        added_round_trip_us: 0,
        allow_hub: true,
        protect: true,
        is_durable: false,
        disk: None,
        crash: None,
        timeout: Duration::from_secs(flags.timeout),
    }
}

/// Other numbers of nodes than ten get the same margin over a share with parity.
fn capped_cluster(options: &Options) -> Spanvm {
    let budget_mib = (options.linux_gib << 10) * BUDGET_PERCENT / 100 / (options.linux_nodes as u64 - 1);
    Spanvm { node_memory_mib: Some(budget_mib), ..cluster(options) }
}

/// Boots the guest, which must show every vCPU and all the RAM, and says how long that took.
fn start(options: &Options, machine: &Spanvm, request: &Request, folder: &Path) -> Result<(Guest, f64)> {
    let (flags, folder) = (&options.flags, folder.join("linux"));
    let _ = fs::remove_dir_all(&folder);
    fs::create_dir_all(&folder)?;
    let started = Instant::now();
    let mut command = machine.command(request, &folder);
    command.envs(flags.spread.then_some(("SPANVM_NO_GATHER", "1")));
    let mut guest =
        Guest::start(&mut command, State::within(&folder, &flags.spanvm), folder, machine.timeout)?;
    let shown = guest.wait_for("machine")?;
    // Linux keeps a sixty-fourth for its own record of the pages.
    let has_all_ram = shown.number("kib")? >= (options.linux_gib << 20) as f64 * 0.97;
    ensure!(shown.number("cpus")? == machine.cpus as f64 && has_all_ram, "it saw {}", shown.text);
    eprintln!("booting took {:.1?}", shown.at - started);
    Ok((guest, (shown.at - started).as_secs_f64()))
}

fn timed(what: &str, wait: impl FnOnce() -> Result<Line>) -> Result<f64> {
    let began = Instant::now();
    let took = wait()?.at - began;
    eprintln!("{what} took {took:.1?}");
    Ok(took.as_secs_f64())
}
