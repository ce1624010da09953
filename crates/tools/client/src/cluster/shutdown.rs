//! Whether a client's SIGTERM is a part of the whole cluster's shutdown.
//!
//! The nodes then suspend the guest, and the signal would end the very job that they are saving. So it is held back for as long
//! as a node would wait for the others' signals, and for as long as the guest is being suspended.

use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use signal_hook::consts::SIGTERM;
use spanvm_control::{Connection, Roster, SHUTDOWN_SKEW};
use spanvm_disk::RunId;
use spanvm_membership::Suspension;
use spanvm_transport::Keys;

use crate::host::keys::load_keys;
use crate::record::run::Run;
use crate::{StateFolder, say};

/// One machine signals all of its processes together.
const LOCAL_SKEW: Duration = Duration::from_millis(100);
const INTERVAL: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(1);
/// A protected guest runs on if so many members stay.
const ENOUGH_MEMBERS: usize = 2;

/// A signal that is held back.
pub(crate) struct HeldSignal {
    /// It ends when the signal is due.
    watcher: JoinHandle<()>,
    is_shutdown: Arc<OnceLock<()>>,
}

/// What the members say of themselves.
enum Sign {
    Shutdown,
    RunsOn,
    None,
}

impl HeldSignal {
    /// `None` if this signal is due at once.
    pub fn hold(signal: i32, state: &StateFolder, run: &Run) -> Option<Self> {
        let keys = (signal == SIGTERM && state.roster().protect).then(|| load_keys(&run.keys))?.ok()?;
        let due = Instant::now() + if run.is_local() { LOCAL_SKEW } else { SHUTDOWN_SKEW };
        let (state, run, is_shutdown) = (state.clone(), run.id, Arc::new(OnceLock::new()));
        let seen = is_shutdown.clone();
        let watcher = thread::spawn(move || {
            loop {
                let is_late = Instant::now() >= due;
                match ask(&state.roster(), &keys, run) {
                    Sign::Shutdown => {
                        seen.get_or_init(|| say("the guest is being suspended, so SIGTERM does not end it"));
                    }
                    Sign::RunsOn if is_late => return,
                    // Nodes that have saved the guest are silent too.
                    Sign::None if is_late && seen.get().is_none() => return,
                    Sign::RunsOn | Sign::None => {}
                }
                thread::sleep(INTERVAL);
            }
        });
        Some(Self { watcher, is_shutdown })
    }

    pub fn is_due(&self) -> bool {
        self.watcher.is_finished()
    }

    /// A further signal then only ends the client.
    pub fn is_shutdown(&self) -> bool {
        self.is_shutdown.get().is_some()
    }
}

fn ask(roster: &Roster, keys: &Keys, run: RunId) -> Sign {
    let (mut staying, mut stopping, mut silent) = (0, 0, 0);
    for member in roster.members() {
        let node = Connection::open(member.address, keys, PATIENCE).and_then(|mut it| it.describe()).ok();
        match node.as_ref().and_then(|node| Some((node.is_stopping, &node.guest(run)?.suspension))) {
            Some((_, Suspension::Saving(_) | Suspension::Done)) => return Sign::Shutdown,
            Some((true, _)) => stopping += 1,
            Some((false, _)) => staying += 1,
            None => silent += 1,
        }
        if staying == ENOUGH_MEMBERS {
            return Sign::RunsOn;
        } else if silent == ENOUGH_MEMBERS {
            break;
        }
    }
    if stopping > 0 { Sign::Shutdown } else { Sign::None }
}
