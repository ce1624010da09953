//! Whether the nodes are in reach for an orderly stop. A host that may only see the state folder asks the guest's client.
//!
//! That question orders nothing, so it does no harm if it is left behind.

use std::path::PathBuf;
use std::time::Duration;
use std::{fs, thread};

use spanvm_control::folder::{load_json, save_json};
use spanvm_job::if_present;

use super::dismissal::Dismissal;
use super::replicas;
use super::report::Survey;
use crate::host::waiting::Stopwatch;
use crate::record::run::Run;
use crate::{Error, StateFolder};

const INTERVAL: Duration = Duration::from_millis(100);
/// Longer than the client takes to find that nodes are silent.
const PATIENCE: Duration = Duration::from_secs(10);

/// Whether the client says that it could finish an orderly stop.
pub(crate) fn ask_client(state: &StateFolder) -> bool {
    let asked = if_present(fs::remove_file(answer(state))).and_then(|_| save_json(&question(state), &()));
    let mut waited = Stopwatch::start();
    while asked.is_ok() && waited.read() < PATIENCE {
        if let Ok(is_in_reach) = load_json(&answer(state)) {
            return is_in_reach;
        }
        thread::sleep(INTERVAL);
    }
    false
}

/// The client's part, which does not wait for the nodes.
pub(crate) fn answer_if_asked(state: &StateFolder, run: &Run) {
    if question(state).try_exists().unwrap_or(false) && fs::remove_file(question(state)).is_ok() {
        let (state, run) = (state.clone(), run.clone());
        // An answer that cannot be saved counts as a no.
        thread::spawn(move || save_json(&answer(&state), &check_reach(&state, &run).is_ok()));
    }
}

fn question(state: &StateFolder) -> PathBuf {
    state.streams().join("reach-question.json")
}

fn answer(state: &StateFolder) -> PathBuf {
    state.streams().join("reach-answer.json")
}

/// Refuses to begin an orderly stop that could not be finished, since its order would be left for the next client.
pub(crate) fn check_reach(state: &StateFolder, run: &Run) -> Result<(), Error> {
    let survey = Survey::of(state, run)?;
    let is_in_reach = match survey.best {
        None => !survey.has_silence,
        Some(status) if !status.awaits_a_node() => true,
        Some(_) => Dismissal::of(state, run, replicas::remote_nodes(state, run))?.is_enough(),
    };
    if is_in_reach { Ok(()) } else { Err(Error::InDoubt(state.path().to_owned())) }
}
