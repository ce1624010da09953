//! A second's profile now and then, so that the end of a slow job can name what held it back.

use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use spanvm_profile::Profile;
use spanvm_symbols::Symbols;
use spanvm_watch::{Findings, NodeProfile};

use super::profile::watch;
use crate::StateFolder;
use crate::host::fanout::fan_out;
use crate::host::keys::load_keys;
use crate::record::run::Run;

const ROWS: usize = 20;

/// What all samples so far have shown. Their thread ends soon after this has gone, and nobody waits for it.
#[derive(Default)]
pub(crate) struct Samples(Arc<Mutex<Option<Findings>>>);

impl Samples {
    pub fn start(state: &StateFolder, run: &Run, interval: Duration) -> Self {
        let (samples, state, run) = (Self::default(), state.clone(), run.clone());
        let latest = Arc::downgrade(&samples.0);
        let _ = thread::Builder::new().spawn(move || keep_sampling(&state, &run, interval, &latest));
        samples
    }

    pub(super) fn findings(&self) -> Option<Findings> {
        self.0.lock().clone()
    }
}

fn keep_sampling(
    state: &StateFolder,
    run: &Run,
    interval: Duration,
    latest: &Weak<Mutex<Option<Findings>>>,
) -> Option<()> {
    let (sum, mut symbols) = (Mutex::new(Profile::default()), None);
    loop {
        thread::sleep(interval);
        let (latest, keys, roster) = (latest.upgrade()?, load_keys(&run.keys).ok()?, state.roster());
        if roster.members().count() > 1 {
            fan_out(roster.members(), |member| {
                watch(member, &keys, run.id, 1, &mut NodeProfile::default(), &sum).is_ok()
            });
            let symbols = symbols.get_or_insert_with(|| Symbols::load(&run.sources));
            let findings = Findings::new(Vec::new(), &sum.lock(), symbols, ROWS);
            *latest.lock() = Some(findings);
        }
    }
}
