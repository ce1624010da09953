//! Waiting for a cluster that is busy with somebody else's guest.
//!
//! There is no queue. Whoever reserves the node with the lowest address has the cluster, so two that try at once never hold a part each.

use std::mem;
use std::net::SocketAddr;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use spanvm_control::CallError;

use crate::cluster::report::status;
use crate::record::run::StopRequest;
use crate::recovery::stored::Status;
use crate::{Error, StateFolder, Subject, say};

const INTERVAL: Duration = Duration::from_secs(1);
/// A node that hangs up more often is at fault.
const MOST_HANG_UPS: u32 = 100;

/// Repeats an attempt for as long as it finds the nodes busy, if the user `waits`.
pub(crate) fn take<T>(
    state: &StateFolder,
    addresses: &[SocketAddr],
    keys: &Path,
    waits: bool,
    mut attempt: impl FnMut() -> Result<T, Error>,
) -> Result<T, Error> {
    let cluster = Subject::Cluster { addresses: addresses.into(), keys: keys.into() };
    let occupant = || Status::of(&cluster, status(&cluster).ok()?).ok()?.occupant();
    let (mut has_waited, mut has_named_a_silence, mut hang_ups) = (false, false, 0);
    loop {
        match attempt() {
            Err(error @ Error::Busy(_)) if !waits => {
                return Err(occupant().into_iter().fold(error, Error::with_advice));
            }
            Err(Error::Busy(_)) if !has_waited => {
                let whose = occupant().map(|line| format!("; {line}")).unwrap_or_default();
                say(format_args!("waiting until every node is idle{whose}"));
            }
            Err(Error::Busy(_)) => {}
            // A node that was idle when it was met hangs up if another guest comes and goes meanwhile.
            Err(Error::Node { reason: CallError::Wire(_), .. }) if waits && hang_ups < MOST_HANG_UPS => {
                hang_ups += 1
            }
            // Nodes come and go while the other guest runs, and one may still be down when it has ended.
            Err(error @ Error::Unreachable { .. }) if has_waited || waits && occupant().is_some() => {
                if !mem::replace(&mut has_named_a_silence, true) {
                    say(format_args!("waiting until every node is idle; {error}"));
                }
            }
            outcome => return outcome,
        }
        has_waited = true;
        if StopRequest::pending(state).is_some() {
            return Err(Error::StoppedElsewhere);
        }
        sleep(INTERVAL);
    }
}
