//! Spending the last snapshot, before anything that the guest has done since then goes to a client.
//!
//! The node with the devices asks through the log, and holds the output back. Every member then marks its folder, and says
//! so in the log. This happens once for each snapshot, whatever views follow it.

use std::thread;
use std::time::Duration;

use spanvm_disk::{RunId, note_spent, spend_share};
use spanvm_membership::SuspensionStep;
use spanvm_units::ViewId;

use crate::guest::Guest;
use crate::node::Node;

/// How often the log is looked at by whoever waits for it.
pub(crate) const INTERVAL: Duration = Duration::from_millis(50);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Whether a view's output may go to a client, which it then may for the rest of that view. If not, ask again.
pub(crate) fn may_release(guest: &Guest, view: ViewId) -> bool {
    let Some(snapshot) = guest.membership().last_snapshot else { return true };
    if !snapshot.is_given_up {
        guest.request_suspension(view, SuspensionStep::Spend);
    }
    snapshot.is_spent
}

/// Runs for as long as the node has its guest, on a thread of its own, since its disk may hang.
pub(crate) fn watch(node: &Node) {
    let mut spent = None;
    loop {
        thread::sleep(INTERVAL);
        let Some((run, guest)) = node.guest() else { continue };
        // The log is read under this lock, so that the share in the folder is not of a later snapshot than it names.
        let share = node.share.lock();
        let status = guest.membership();
        let Some(snapshot) = status.last_snapshot.filter(|snapshot| snapshot.is_given_up) else { continue };
        if spent != Some(snapshot.view) {
            spent = spend(node, run, snapshot.view).then_some(snapshot.view);
        }
        drop(share);
        if spent.is_none() {
            thread::sleep(RETRY_INTERVAL);
        } else if !snapshot.is_spent && !snapshot.witnesses.contains(&node.me.id) {
            guest.request_suspension(status.view, SuspensionStep::Spent(node.me.id));
        }
    }
}

/// Says whether the folder is now without a current share. The note may fail, or full disks would silence the guest.
fn spend(node: &Node, run: RunId, view: ViewId) -> bool {
    let warn = |error: &_| tracing::warn!("cannot mark the snapshot of view {view} as spent: {error}");
    let is_spent = spend_share(&node.folder.0, run).inspect_err(warn).is_ok();
    let _ = note_spent(&node.folder.0, run, view).inspect_err(warn);
    is_spent
}
