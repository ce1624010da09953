//! The `spanvm` command. Each error of its own is one line on stderr, and exit status 125.

mod arguments;

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use clap::error::ErrorKind;
use spanvm_client::{self as client, OWN_ERROR, StateFolder, say};

use crate::arguments::{Arguments, Cluster, Command, State};

fn main() -> ExitCode {
    let outcome = match Arguments::try_parse() {
        Ok(arguments) => execute(arguments.command).map_err(|error| format!("{error:#}")),
        Err(help) if !help.use_stderr() => help.print().map(|()| 0).map_err(|error| error.to_string()),
        Err(misuse) => Err(in_one_line(&misuse)),
    };
    ExitCode::from(outcome.unwrap_or_else(|error| {
        say(error.replace('\n', " "));
        OWN_ERROR
    }))
}

fn execute(command: Command) -> Result<u8> {
    match command {
        Command::Run(run) => return Ok(client::run(&(*run).into())?),
        Command::Attach(state) => return Ok(client::attach(&find(state)?)?),
        Command::Status { state, cluster, json } => status(state, cluster, json)?,
        Command::Stop(state) => client::stop(&find(state)?)?,
        Command::AddNode { state, node_memory } => {
            writeln!(io::stdout(), "{}", client::add_node(&find(state)?, node_memory)?)?;
        }
        Command::Drain { state, node } => client::drain(&find(state)?, node)?,
        Command::RecoverDisk { from, to: Some(to), .. } if !from.is_empty() => {
            client::recover_disk_from(&from, &to)?;
            writeln!(io::stdout(), "the disk is in {}", to.display())?;
        }
        Command::RecoverDisk { state, to, .. } => {
            let file = client::recover_disk(&find(state)?, to.as_deref())?;
            writeln!(io::stdout(), "the disk is in {}", file.display())?;
        }
        Command::Keygen { folder } => client::keygen(&folder)?,
        Command::Node(node) => spanvm_node::run_node(node.into())?,
    }
    Ok(0)
}

fn status(state: State, cluster: Cluster, json: bool) -> Result<()> {
    let report = match cluster.keys {
        Some(keys) => client::status_of_cluster(cluster.cluster, &keys)?,
        None => client::status(&find(state)?)?,
    };
    let text = if json { serde_json::to_string(&report)? + "\n" } else { report.to_string() };
    match io::stdout().write_all(text.as_bytes()) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

fn find(State { state }: State) -> Result<StateFolder> {
    Ok(StateFolder::find(state.as_deref())?)
}

/// What clap has to say, less the usage that it adds.
fn in_one_line(misuse: &clap::Error) -> String {
    if misuse.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand {
        return "name a command, such as `spanvm run`; see --help".into();
    }
    let text = misuse.to_string();
    let lines = text.trim_start_matches("error: ").lines().map(str::trim);
    let lines =
        lines.take_while(|line| !line.starts_with("Usage:") && !line.starts_with("For more information"));
    let lines: Vec<_> = lines.filter(|line| !line.is_empty() && !line.starts_with("tip: to pass")).collect();
    format!("{}; see --help", lines.join(" ").replace(" tip:", ";"))
}
