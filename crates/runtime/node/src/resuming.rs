//! Going on from a share, or from a redo log.
//!
//! The node belongs to the client for as long as their connection and its lease last, as when it is loaded. It only reads its share,
//! so if the guest does not start, the snapshot is as it was. The node then starts anew, which frees what it has read.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use spanvm_control::wire::{self, WireError};
use spanvm_control::{GuestSettings, Replay, Reply, Request};
use spanvm_disk::redo::{Durable, ReplayError};
use spanvm_disk::{Holdings, Manifest, RunId, ShareReader, adopt_copy};
use spanvm_engine::Share;
use spanvm_engine::wire::Refused;
use spanvm_membership::{LastSnapshot, State, Suspension, View, view_after_suspension};
use spanvm_transport::{ClientStream, RESUMABLE_VERSIONS};
use spanvm_units::{NodeId, ViewId};

use crate::guest::{self, Guest, Origin};
use crate::loading::{self, LoadError};
use crate::node::{Node, Parting};
use crate::replaying;
use crate::requests::refusal;

const WORKING_INTERVAL: Duration = Duration::from_secs(1);

/// What a node is to go on from.
pub(crate) enum Saved {
    /// Its share of this held view.
    Share(ViewId),
    Log(Box<Replay>),
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum ResumeError {
    #[error("it has no share of that snapshot that this build can read")]
    AnotherShare,
    #[error("its copy of the disks is gone, or is not the one that its share was saved with")]
    AnotherCopy,
    #[error("its share makes no sense: {0}")]
    Record(#[from] Refused),
    #[error("its redo log cannot be replayed: {0}")]
    Log(#[from] ReplayError),
    #[error(transparent)]
    Share(spanvm_disk::Error),
    #[error("it cannot make room for its share: {0}")]
    Room(#[from] io::Error),
    #[error(transparent)]
    Server(#[from] LoadError),
    #[error(transparent)]
    Disk(#[from] spanvm_disk::Error),
    #[error(transparent)]
    Client(#[from] WireError),
}

/// Whether the guest is more than a client knew that judged its `snapshot`, and saw no view beyond `last_view`.
pub(crate) fn has_gone_on(guest: &Guest, snapshot: ViewId, last_view: ViewId) -> bool {
    let status = guest.membership();
    let is_held = matches!(status.suspension, Suspension::Saving(_) | Suspension::Done);
    let is_since = |last: &LastSnapshot| last.view >= snapshot;
    let runs = matches!(status.state, State::Running | State::Recovering) && !is_held;
    guest.view().is_some_and(|view| view.id > last_view)
        || runs && guest.redo_log().is_some()
        || status.last_snapshot.filter(is_since).is_some_and(|last| last.is_spent || runs)
}

pub(crate) fn serve(
    node: &Node,
    client: &mut ClientStream,
    run: RunId,
    saved: &Saved,
) -> Result<(), WireError> {
    if !node.reserve(run) {
        return wire::send(
            client,
            &refusal("it is busy with another guest, or has been told that this one is over"),
        );
    }
    let outcome = receive(node, client, run, saved);
    let Ok(Some((origin, settings))) = outcome else {
        node.part(Parting::NotResumed);
        return outcome.map(drop);
    };
    match saved {
        Saved::Share(view) => tracing::info!("run {run} goes on from its snapshot of view {view}"),
        Saved::Log(_) => tracing::info!("run {run} goes on from its redo logs"),
    }
    node.start_guest(run, origin, settings);
    wire::send(client, &Reply::Done)
}

/// Returns `None` if it has refused.
fn receive(
    node: &Node,
    client: &mut ClientStream,
    run: RunId,
    saved: &Saved,
) -> Result<Option<(Origin, GuestSettings)>, WireError> {
    let (read, log) = match saved {
        Saved::Share(view) => (read_share(node, client, run, *view), None),
        Saved::Log(replay) => {
            (replaying::replay(node, replay, show_progress(client)), Some(replay.origin.clone()))
        }
    };
    let reply = match &read {
        Ok(_) => Reply::Done,
        Err(
            error @ (ResumeError::AnotherShare
            | ResumeError::Record(_)
            | ResumeError::Log(_)
            | ResumeError::Share(_)
            | ResumeError::Disk(spanvm_disk::Error::LostWrite)),
        ) => Reply::Damaged(error.to_string()),
        Err(error) => refusal(error),
    };
    wire::send(client, &reply)?;
    let Ok((share, own)) = read else { return Ok(None) };
    match loading::next_request(client)? {
        Request::Resume { held, lost, settings } if can_go_on(node, &own, &held, lost) => {
            let durable = match &log {
                Some(origin) if origin.may_lapse => Durable::Auto,
                Some(_) => Durable::Always,
                None => Durable::Never,
            };
            let settings = GuestSettings { durable, ..settings };
            Ok(Some((Origin::Snapshot { share, held, lost, log }, settings)))
        }
        _ => Err(WireError::Malformed),
    }
}

/// Tells a client now and then that the node gets on with its request. If it has gone, the reply will show that.
pub(crate) fn show_progress(client: &mut ClientStream) -> impl FnMut() {
    let mut told_at = Instant::now();
    move || {
        if told_at.elapsed() > WORKING_INTERVAL {
            let _ = wire::send(client, &Reply::Working);
            told_at = Instant::now();
        }
    }
}

/// Also returns the held view, with this node in the place of the share's writer.
fn read_share(
    node: &Node,
    client: &mut ClientStream,
    run: RunId,
    id: ViewId,
) -> Result<(Share, View), ResumeError> {
    let (Manifest { version, node: writer, view, synced }, mut reader) =
        ShareReader::open(&node.folder().0, run).map_err(ResumeError::Share)?;
    if !RESUMABLE_VERSIONS.contains(&version) || view.id != id {
        return Err(ResumeError::AnotherShare);
    }
    let mut view = Arc::unwrap_or_clone(view);
    view.replace(writer, node.me);
    loading::check_this_server(node, &view, 0)?;
    let mut share = Share::new(node.me.id, guest::pool(&node.me, &node.folder().0)?, &view);
    let mut told_at = Instant::now();
    while let Some(record) = reader.read().map_err(ResumeError::Share)? {
        share.load(&record)?;
        if told_at.elapsed() > WORKING_INTERVAL {
            wire::send(client, &Reply::Working)?;
            told_at = Instant::now();
        }
    }
    if view.replicas.iter().any(|replica| replica.node == node.me.id) {
        let holdings = Holdings::of(&node.folder().0, run)?;
        let copy = holdings.copy_of_share(writer, synced).ok_or(ResumeError::AnotherCopy)?;
        adopt_copy(&node.folder().0, &copy.seal, node.me.id)?;
    }
    Ok((share, view))
}

/// Whether the client's view is the one that this node has read, but for its number and the other members' names.
fn can_go_on(node: &Node, own: &View, held: &Arc<View>, lost: Option<NodeId>) -> bool {
    let mut expected = View { id: held.id, ..own.clone() };
    own.members.iter().zip(&held.members).for_each(|(old, &new)| expected.replace(old.id, new));
    let is_in_place = own.members.iter().zip(&held.members).any(|pair| pair == (&node.me, &node.me));
    let is_sound = is_in_place && expected == **held && replaying::is_sound(held) && lost != Some(node.me.id);
    let is_complete = lost.is_none() || held.inheritances.is_empty();
    is_sound && is_complete && view_after_suspension(held.clone(), lost).is_some()
}
