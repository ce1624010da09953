//! The `spanvm` command. Each error of its own is one line on stderr, and exit status 125.

mod arguments;
mod closed_stdout;
mod cluster_file;
mod command_line;
mod examples;
mod image;
mod init;
mod manuals;
mod plan;
mod qemu;
mod tolerance;
mod version;

use std::fmt::Display;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::CommandFactory;
use serde::Serialize;
use spanvm_client::{
    self as client, ExecOptions, OWN_ERROR, OtherStdin, RunOptions, StateFolder, Subject, Unchecked, say,
};
use spanvm_control::key_file;

use crate::arguments::{Arguments, Cluster, Command, State};

#[global_allocator]
static ALLOCATOR: spanvm_memory::SpareBlocks = spanvm_memory::SpareBlocks;

fn main() -> ExitCode {
    let status = run().unwrap_or_else(|error| {
        say(spanvm_job::printable(format!("{error:#}").as_bytes()));
        OWN_ERROR
    });
    client::exit(status)
}

fn run() -> Result<u8> {
    if let Some(heritage) = spanvm_node::Heritage::of_this_process() {
        spanvm_node::run_later_life(heritage)?;
        return Ok(0);
    }
    command_line::parse(std::env::args_os())?.map_or(Ok(0), execute)
}

fn execute(Arguments { command, mut reserved, .. }: Arguments) -> Result<u8> {
    match command {
        Command::Run(run) => {
            let mut options = RunOptions::from(*run);
            options.request.reserved = reserved;
            return Ok(client::run(&options)?);
        }
        Command::Attach { state, in_background: true, .. } => {
            return Ok(client::attend_in_background(&find(state)?)?);
        }
        Command::Attach { state, pass_read_errors, new_stdin, .. } => {
            let state = find(state)?;
            if pass_read_errors {
                client::pass_read_errors(&state)?;
            }
            return Ok(client::attach(&state, other_stdin(new_stdin))?);
        }
        Command::Exec { state, cluster, environment, tty, command } => {
            let options = ExecOptions { command, environment: environment.variables(), terminal: tty };
            return Ok(client::exec(&target(state, cluster)?, &options)?);
        }
        Command::Logs { state, follow, console } => client::logs(&find(state)?, console, follow)?,
        Command::List { json } => print(&client::list()?, json)?,
        Command::Status { state, cluster, json } => status(&subject(state, cluster)?, json)?,
        Command::Top { state, cluster } => client::top(subject(state, cluster)?)?,
        Command::Metrics { state, cluster, print: true, .. } => {
            print(&client::metrics(subject(state, cluster)?)?, false)?;
        }
        Command::Metrics { state, cluster, address, .. } => {
            client::serve_metrics(subject(state, cluster)?, address)?
        }
        Command::Profile { state, cluster, image, seconds, rows, flame_graph, json } => {
            let findings = client::profile(&subject(state, cluster)?, image.as_deref(), seconds, rows)?;
            print(&findings, json)?;
            if let Some(path) = flame_graph {
                write_file(&path, 0o666, &findings.flame_graph.to_string())?;
            }
        }
        Command::Image(image) => return image.execute(),
        Command::Plan(plan) => return plan.execute(),
        Command::Cp { state, cluster, from, run, stale, path, folder, unchecked } => {
            reserved.extend(cluster.keys.iter().flat_map(|keys| [keys.clone(), key_file(keys)]));
            if from.is_empty() {
                client::copy(&target(state, cluster)?, &path, &folder, &reserved, leniency(unchecked, stale))?
            } else {
                client::copy_from(
                    &client::Folders { paths: from, run },
                    &path,
                    &folder,
                    &reserved,
                    leniency(unchecked, stale),
                )?
            }
        }
        Command::Stop { state, cluster, force } => client::stop(&target(state, cluster)?, force)?,
        Command::Suspend { state, cluster } => client::suspend(&target(state, cluster)?)?,
        Command::Resume { state, new_stdin, moved, cluster: Cluster { cluster, keys } } => {
            return Ok(client::resume(
                &find(state)?,
                keys.map(|keys| (cluster, keys)),
                other_stdin(new_stdin),
                moved,
            )?);
        }
        Command::Rm { state, cluster, force } => client::remove(&find_on(state, cluster)?, force)?,
        Command::AddNode { state, node_memory } => {
            writeln!(io::stdout(), "{}", client::add_node(&find(state)?, node_memory)?)?;
        }
        Command::Resize { state, cluster, memory, cpus } => {
            client::resize(&target(state, cluster)?, cpus, memory)?
        }
        Command::Evict { state, cluster, nodes } => client::evict(&target(state, cluster)?, &nodes)?,
        Command::Drain { state, cluster, node } => client::drain(&target(state, cluster)?, node)?,
        Command::RecoverDisk { from, run, stale, to: Some(to), unchecked, .. } if !from.is_empty() => {
            client::Folders { paths: from, run }.recover_disk(&to, leniency(unchecked, stale))?;
            writeln!(io::stdout(), "the disk is in {}", to.display())?;
        }
        Command::RecoverDisk { state, cluster, to, unchecked, stale, .. } => {
            let file =
                client::recover_disk(&find_on(state, cluster)?, to.as_deref(), leniency(unchecked, stale))?;
            writeln!(io::stdout(), "the disk is in {}", file.display())?;
        }
        Command::Init { folder, cluster, node_memory } => {
            let file = init::init(&folder, &cluster, node_memory)?;
            writeln!(io::stdout(), "the cluster is in {}; its folder holds the key too", file.display())?;
        }
        Command::Keygen { folder } => client::keygen(&folder)?,
        Command::Node(node) => spanvm_node::run_node(node.into())?,
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Arguments::command(), "spanvm", &mut script);
            io::stdout().write_all(&script)?;
        }
        Command::WatchPipe { record, first_offset } => client::outlet::watch_pipe(&record, first_offset)?,
        Command::Manuals { folder } => manuals::write(&folder)?,
    }
    Ok(0)
}

fn status(subject: &Subject, json: bool) -> Result<()> {
    let status = client::Status::of(subject, client::status(subject)?)?;
    print(&status, json)?;
    subject.readiness(&status.report).filter(|_| !json).into_iter().for_each(say);
    Ok(())
}

/// A state folder knows all that a cluster file does, and the guest's files too.
fn subject(state: State, cluster: Cluster) -> Result<Subject> {
    Ok(match cluster.keys.filter(|_| !state.state.as_deref().is_some_and(StateFolder::holds_a_run)) {
        Some(keys) => Subject::Cluster { addresses: cluster.cluster, keys },
        None => Subject::State(find(state)?),
    })
}

/// For a command that acts. A mistyped state folder must not come to mean whichever guest the cluster has.
fn target(state: State, cluster: Cluster) -> Result<Subject> {
    if state.state.is_some() { Ok(Subject::State(find_on(state, cluster)?)) } else { subject(state, cluster) }
}

fn find_on(state: State, Cluster { cluster, keys }: Cluster) -> Result<StateFolder> {
    let state = find(state)?;
    Ok(if let Some(keys) = keys { state.also_at(cluster, &keys)? } else { state })
}

fn print(report: &(impl Serialize + Display), json: bool) -> Result<()> {
    let text = if json { serde_json::to_string(report)? + "\n" } else { report.to_string() };
    match io::stdout().write_all(text.as_bytes()) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

/// A new file gets `mode`, less the umask.
fn write_file(path: &Path, mode: u32, text: &str) -> Result<()> {
    let write =
        |mut file: File| file.write_all(text.as_bytes()).and_then(|()| spanvm_job::close_written(file));
    let file = File::options().write(true).create(true).truncate(true).mode(mode).open(path);
    file.and_then(write).with_context(|| format!("cannot write {}", path.display()))
}

fn find(State { state }: State) -> Result<StateFolder> {
    Ok(StateFolder::find(state.as_deref())?)
}

fn leniency(takes_unchecked: bool, takes_stale: bool) -> client::Leniency {
    let unchecked = if takes_unchecked { Unchecked::Take } else { Unchecked::Refuse };
    client::Leniency { unchecked, takes_stale }
}

fn other_stdin(is_new: bool) -> OtherStdin {
    if is_new { OtherStdin::Take } else { OtherStdin::Refuse }
}
