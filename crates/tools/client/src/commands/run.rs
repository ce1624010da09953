//! `spanvm run`. Everything that the user can have got wrong is checked before a node is started.

use std::io::{self, Write};

use spanvm_capacity::allow_many_files;
use spanvm_disk::RunId;

use super::attach::attach;
use super::resume;
use crate::cluster::report::Survey;
use crate::driver::{Driver, NewRun, NodeOptions, RunOptions, turn};
use crate::folder::background;
use crate::host::keys::load_keys;
use crate::host::signals::heed_signals;
use crate::lifecycle::Command;
use crate::recovery::data_disk::{self, claim_disk};
use crate::sizing::machine::Machine;
use crate::streams::stdin::OtherStdin;
use crate::{Error, StateFolder};

/// Runs a guest to its end, and returns the exit status.
pub fn run(options: &RunOptions) -> Result<u8, Error> {
    allow_many_files();
    if let Some(state) = unfinished(options)? {
        return resume_instead(options, &state);
    }
    let (given, options) = (options, &options.surveyed()?);
    // Even the checks make files, which must not be left behind.
    let signals = heed_signals()?;
    let machine = Machine::check(&options.machine, &options.request)?;
    if let Some(summary) = &options.summary {
        options.check_summary(summary)?;
    }
    let _disk = options.machine.disk.as_deref().map(claim_disk).transpose()?;
    let id = RunId::random();
    let state = StateFolder::create(options.state.as_deref(), id)?;
    let mut driver = Driver::new(&state, OtherStdin::Take).heeding(signals);
    if let Some(earlier) = state.run_if_any()? {
        driver.carry_out(Command::CheckVacant, earlier)?;
    }
    driver.lock()?;
    if let Some(earlier) = state.run_if_any()? {
        driver.carry_out(Command::Replace, earlier)?;
    }
    if options.detach {
        background::check_room_for_logs(&state)?;
    }
    if let Some(disk) = options.machine.disk.as_ref().filter(|_| options.request.disk_path.is_some()) {
        data_disk::format_if_blank(disk)?;
    }
    let run = options.record(id, &state, &machine, given.asked()?)?;
    driver.new_run = Some(NewRun { options, machine });
    driver.carry_out(Command::Start, run)
}

/// The state folder, if the user wants to go on with the run in it, and that run still needs it.
fn unfinished(options: &RunOptions) -> Result<Option<StateFolder>, Error> {
    let Some(path) =
        options.state.as_deref().filter(|path| options.or_resume && StateFolder::holds_a_run(path))
    else {
        return Ok(None);
    };
    let state = StateFolder::find(Some(path))?;
    let earlier = state.run()?;
    match Driver::new(&state, OtherStdin::Refuse).carry_out(Command::CheckVacant, earlier.clone()) {
        Ok(_) => Ok(None),
        Err(
            Error::GuestLives { .. }
            | Error::Suspended(_)
            | Error::UnsavedDisk { .. }
            | Error::NotEnded { .. },
        ) => match options.difference_from(&earlier)? {
            Some(what) => Err(Error::AnotherJob { folder: path.to_owned(), what }),
            None => Ok(Some(state)),
        },
        Err(error) => Err(error),
    }
}

fn resume_instead(options: &RunOptions, state: &StateFolder) -> Result<u8, Error> {
    let go_on = |cluster| resume::go_on(state, cluster, OtherStdin::Refuse, false);
    match &options.nodes {
        NodeOptions::Local { .. } => go_on(None)?,
        NodeOptions::Cluster { addresses, keys } => {
            let (id, secret) = (state.run()?.id, load_keys(keys)?);
            turn::take(state, addresses, keys, options.waits, || {
                let guest = Survey::take(&secret, addresses.clone(), None).best;
                match guest.as_ref().filter(|guest| guest.run != id).and_then(|it| it.roster.members().next())
                {
                    Some(member) if options.waits => Err(Error::Busy(member.address)),
                    _ => go_on(Some((addresses.clone(), keys.clone()))),
                }
            })?
        }
    }
    if !options.detach {
        return attach(state, OtherStdin::Refuse);
    }
    background::start_background_client(state)?;
    writeln!(io::stdout(), "{}", state.path().display())
        .map(|()| 0)
        .map_err(Error::host("print the state folder"))
}
