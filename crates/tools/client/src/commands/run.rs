//! `spanvm run`. Everything that the user can have got wrong is checked before a node is started.

use spanvm_capacity::allow_many_files;
use spanvm_disk::RunId;

use crate::driver::{Driver, NewRun, RunOptions};
use crate::folder::background;
use crate::host::signals::heed_signals;
use crate::lifecycle::Command;
use crate::recovery::data_disk::{self, claim_disk};
use crate::sizing::machine::Machine;
use crate::streams::stdin::OtherStdin;
use crate::{Error, StateFolder};

/// Runs a guest to its end, and returns the exit status.
pub fn run(options: &RunOptions) -> Result<u8, Error> {
    allow_many_files();
    let options = &options.surveyed()?;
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
    let run = options.record(id, &state, &machine)?;
    driver.new_run = Some(NewRun { options, machine });
    driver.carry_out(Command::Start, run)
}
