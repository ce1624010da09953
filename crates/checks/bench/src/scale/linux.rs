//! Linux at full size: how long it takes to boot, and whether it survives a loss and assembles.

use std::fs;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use spanvm_job::Request;

use super::{Measured, Options};
use crate::genome::SHORT_BASES;
use crate::spanvm::Spanvm;
use crate::state::State;
use crate::toy::{Guest, Line};
use crate::workload::Sample;
use crate::{built_guest, kernel_log};

const SHOW_MACHINE: &str = "echo machine cpus=$(nproc) kib=$(free -k | sed -n 's/^Mem: *//p')";
/// How long all vCPUs work before the fault.
const CALM: Duration = Duration::from_secs(5);
/// What the nodes' budgets add up to, beside the guest's RAM: 184 GiB each at full size, which makes stripes wide.
const BUDGETS_PERCENT: u64 = 120;

/// From the `spanvm` command until the job starts.
pub fn boot(options: &Options, folder: &Path) -> Result<Measured> {
    let command = ["sh", "-c", &format!("{SHOW_MACHINE}; echo ok booted")].map(Into::into).into();
    let (guest, boot_s) = start(options, None, &Request { command, ..Request::default() }, folder)?;
    let summary = guest.finish()?.summary;
    let nodes = summary["nodes"].as_array().into_iter().flatten();
    let resident: u64 = nodes.filter_map(|node| node["peak_resident_bytes"].as_u64()).sum();
    Ok(vec![("full_size_boot_s", boot_s), ("full_size_resident_gib", (resident >> 20) as f64 / 1024.0)])
}

/// The guest fills memory, loses a node while every vCPU works, checks every word, and runs an assembler.
pub fn lose_and_assemble(options: &Options, victim: usize, seed: u64, folder: &Path) -> Result<Measured> {
    let (sample, out) = (Sample::new(Some(SHORT_BASES), seed, folder)?, folder.join("linux/out"));
    let mut request = options.job.request(&sample, options.linux_cpus, &out);
    let script =
        format!("{SHOW_MACHINE}; ./ballast {} && \"$@\" && echo && echo ok job", options.ballast_gib);
    request.command.splice(..0, ["sh", "-c", &script, "job"].map(Into::into));
    request.inputs.push(built_guest("ballast"));

    let budget_mib = (options.linux_gib << 10) * BUDGETS_PERCENT / 100 / options.linux_nodes as u64;
    let (mut guest, boot_s) = start(options, Some(budget_mib), &request, folder)?;
    let fill_s = timed("filling", || guest.wait_for("filled"))?;
    let [pause_s, protection_back_s] = lose_node(&mut guest, victim)?;
    guest.type_in("q")?;
    let check_s = timed("checking every word", || guest.wait_for("checked"))?;
    let job_s = timed("the job", || guest.wait_for("ok job"))?;
    let console_log = guest.state.console_log();
    guest.finish()?;
    eprintln!("{}", options.job.check(&sample, &out)?.verdict);
    kernel_log::check_file(&console_log)?;
    Ok(vec![
        ("full_size_boot_s", boot_s),
        ("full_size_fill_s", fill_s),
        ("full_size_pause_s", pause_s),
        ("full_size_protection_back_s", protection_back_s),
        ("full_size_check_s", check_s),
        ("full_size_job_s", job_s),
    ])
}

/// Boots the guest, which must show every vCPU and all the RAM, and says how long that took.
fn start(
    options: &Options,
    node_memory_mib: Option<u64>,
    request: &Request,
    folder: &Path,
) -> Result<(Guest, f64)> {
    let (flags, nodes, folder) = (&options.flags, options.linux_nodes, folder.join("linux"));
    let machine = Spanvm {
        program: flags.spanvm.clone(),
        image: options.image.clone(),
        nodes,
        cpus: options.linux_cpus,
        memory_mib: options.linux_gib << 10,
        node_memory_mib,
        pin_cores: Some(flags.machine(nodes, 1).pin_cores).filter(|&cores| cores > 0),
        added_round_trip_us: 0,
        allow_hub: true,
        protect: true,
        crash: None,
        timeout: Duration::from_secs(flags.timeout),
    };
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

/// The seconds from a silent fault until every vCPU has done new work that was seen, and until protection is back.
fn lose_node(guest: &mut Guest, victim: usize) -> Result<[f64; 2]> {
    guest.wait_for_protection(None)?;
    guest.type_in("w")?;
    guest.wait_for("pulse heard=1")?;
    sleep(CALM);
    let members = guest.state.members()?;
    let fault_at = Instant::now();
    let silenced = members[victim].pause()?;
    guest.type_in("s")?;
    let pause = guest.wait_for("pulse heard=2")?.at - fault_at;
    eprintln!("the pause was {pause:.2?}");
    silenced.kill();
    let unprotected = guest.wait_for_protection(Some(members[victim]))? - fault_at;
    eprintln!("protection was back after {unprotected:.1?}");
    let survivors = guest.state.members()?.len();
    ensure!(survivors == members.len() - 1, "only {survivors} of {} nodes are left", members.len());
    Ok([pause, unprotected].map(|time| time.as_secs_f64()))
}

fn timed(what: &str, wait: impl FnOnce() -> Result<Line>) -> Result<f64> {
    let began = Instant::now();
    let took = wait()?.at - began;
    eprintln!("{what} took {took:.1?}");
    Ok(took.as_secs_f64())
}
