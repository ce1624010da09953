//! Evicting one member of a pair. The state folder is the third party that keeps the last [`Warrant`], so only one side of a partition goes on.
//!
//! A copy or a backup of that folder would not know of a later warrant. So the run's [witnesses](crate::folder::witness) keep it too, and each can refuse.

use std::path::Path;
use std::time::Duration;

use spanvm_control::{GuestStatus, Request, folder};
use spanvm_disk::RunId;
use spanvm_job::if_present;
use spanvm_membership::Warrant;
use spanvm_units::{Member, NodeId};

use super::route;
use super::target::Target;
use crate::folder::witness;
use crate::{Error, Subject, say};

pub(crate) const PATIENCE: Duration = Duration::from_secs(2);

/// Whether a member has given up `gone`, and waits for a new node. One that waits for a warrant is sent one.
pub(crate) fn has_given_up(
    subject: &Subject,
    target: &Target,
    status: &GuestStatus,
    gone: NodeId,
) -> Result<bool, Error> {
    let refuse = |reason| Err(Error::EvictionRefused { node: gone, reason });
    let account_of = |member: &Member| {
        let node = route::open(member.address, &target.keys, PATIENCE).ok()?.describe().ok()?;
        Some((*member, node.guest(target.run).filter(|_| node.member.id == member.id)?.clone()))
    };
    // Only a survivor's own account is a ground for a warrant.
    let mut accounts = status.roster.members().filter(|member| member.id != gone).filter_map(account_of);
    let Some((survivor, own)) = accounts.find(|(_, own)| own.abandoned.or(own.outlivable) == Some(gone))
    else {
        return Ok(false);
    };
    if own.abandoned.is_some() {
        say("the guest goes on once a node has been added: keep the last one up");
        return Ok(true);
    }
    let Subject::State(state) = subject else {
        return refuse(
            "one of two nodes is evicted only with the run's `--state`, so that both can never go on",
        );
    };
    let next = |last| Warrant::after(last, survivor.id, gone, own.epoch);
    let grants = |folder: &Path| record(folder, target.run, next);
    // Every caller asks in the same order, so of two rivals one is refused before it has barred the other.
    // Only the state folder can fail the command, so it comes before anything has been recorded.
    let is_barred = !grants(state.path())?
        || witness::folders(target.run).any(|folder| matches!(grants(&folder), Ok(false)));
    // With no last one, a warrant ends no later than any folder's record of it.
    let Some(warrant) = next(None).filter(|_| !is_barred) else {
        return refuse("the other node has been evicted already, so only this one can go on");
    };
    let request = Request::GoOnAlone { run: target.run, warrant };
    let _ = route::open(survivor.address, &target.keys, PATIENCE).and_then(|mut to| to.order(&request));
    Ok(false)
}

/// Replaces a folder's last warrant for the run, and syncs the new one before anybody sees it. Says whether there is a new one.
fn record(
    place: &Path,
    run: RunId,
    next: impl FnOnce(Option<Warrant>) -> Option<Warrant>,
) -> Result<bool, Error> {
    let (path, lock_path) = (place.join("warrant.json"), place.join("warrant.lock"));
    let _lock = loop {
        if let Some(lock) = folder::lock(&lock_path).map_err(Error::file("write", &lock_path))? {
            break lock;
        }
    };
    let last: Option<(RunId, Warrant)> =
        if_present(folder::load_json(&path)).map_err(Error::file("read", &path))?;
    let Some(warrant) = next(last.filter(|last| last.0 == run).map(|last| last.1)) else { return Ok(false) };
    folder::save_json_durably(&path, &(run, warrant)).map_err(Error::file("write", &path))?;
    Ok(true)
}
