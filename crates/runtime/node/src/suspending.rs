//! A node's part in a suspension: it saves its share of every held view, and tells the log how that went.
//!
//! A redo log is such a share already, once it is synced. The other logs stand for one whose disk is bad.
//!
//! Nobody outside has to stay for this. The guest ends up in a whole snapshot, or runs on.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use spanvm_disk::redo::Standing;
use spanvm_disk::{Holdings, Manifest, RunId, SealedCopy, ShareWriter};
use spanvm_engine::{RedoLog, ViewEnded};
use spanvm_membership::{Suspension, SuspensionStep, View};
use spanvm_transport::VERSION;
use spanvm_units::{NodeId, ViewId};

use crate::guest::Guest;
use crate::node::{Node, Parting};

const INTERVAL: Duration = Duration::from_millis(50);
/// A disk that finishes nothing for so long must not hold the guest any longer.
const TIMEOUT: Duration = Duration::from_secs(60);
/// How long a bad disk has to show that it works again, before the suspension is put off or does without its redo log.
const MENDING_TIME: Duration = Duration::from_millis(500);
/// How long a node stays once all is saved, so that its peers and its clients hear of that.
const LINGERING: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
enum SaveError {
    #[error(transparent)]
    Disk(#[from] spanvm_disk::Error),
    #[error(transparent)]
    ViewEnded(#[from] ViewEnded),
    #[error("its disk does not answer")]
    Stalled,
}

/// Runs for as long as the node has its guest.
pub(crate) fn watch(node: &Arc<Node>) {
    let mut outcome: Option<(ViewId, SuspensionStep)> = None;
    loop {
        thread::sleep(INTERVAL);
        let Some((run, guest)) = node.guest() else { continue };
        let Some(view) = guest.view().filter(|view| view.is_held()) else { continue };
        if outcome.is_none_or(|(saved, _)| saved != view.id) {
            outcome = Some((view.id, attempt(node, run, &guest, &view)));
        }
        match (guest.status().membership.suspension, outcome) {
            (Suspension::Done, _) => break,
            (Suspension::Saving(unsaved), Some((view, step))) if unsaved.contains(&node.me.id) => {
                guest.request_suspension(view, step);
            }
            _ => {}
        }
    }
    thread::sleep(LINGERING);
    node.part(Parting::Suspended);
}

fn attempt(node: &Arc<Node>, run: RunId, guest: &Arc<Guest>, view: &Arc<View>) -> SuspensionStep {
    let outcome = match guest.redo_log() {
        Some(log) => await_log(node.me.id, guest, log, view.id),
        None => await_share(node, run, guest, view).map(|()| SuspensionStep::Saved(node.me.id)),
    };
    match outcome {
        Ok(step) => step,
        Err(error) => {
            tracing::error!("cannot save this node's share of view {}: {error}", view.id);
            SuspensionStep::Failed(node.me.id)
        }
    }
}

/// A member whose own log is late speaks first, so that a suspension which fails names that one.
fn await_log(me: NodeId, guest: &Guest, log: &RedoLog, view: ViewId) -> Result<SuspensionStep, SaveError> {
    let began = Instant::now();
    loop {
        let patience = if log.durability().late.contains(&me) { MENDING_TIME } else { 2 * MENDING_TIME };
        match log.standing() {
            // The step is void.
            _ if guest.view().is_none_or(|now| now.id != view) => return Ok(SuspensionStep::Postponed(me)),
            Standing::Saved => return Ok(SuspensionStep::Saved(me)),
            Standing::Spared if began.elapsed() > patience => {
                tracing::warn!("the guest is suspended without this node's redo log");
                return Ok(SuspensionStep::Saved(me));
            }
            Standing::Lacking if began.elapsed() > patience => {
                tracing::warn!(
                    "cannot save view {view}, since this node's redo log or two others are behind"
                );
                return Ok(SuspensionStep::Postponed(me));
            }
            _ if began.elapsed() > TIMEOUT => return Err(SaveError::Stalled),
            _ => thread::sleep(INTERVAL),
        }
    }
}

fn await_share(node: &Arc<Node>, run: RunId, guest: &Arc<Guest>, view: &Arc<View>) -> Result<(), SaveError> {
    let (pulse, beats) = mpsc::sync_channel(1);
    let work = (node.clone(), guest.clone(), view.clone());
    let saving = thread::spawn(move || save(&work.0, run, &work.1, work.2, &pulse));
    loop {
        match beats.recv_timeout(TIMEOUT) {
            Ok(()) => {}
            Err(RecvTimeoutError::Timeout) => return Err(SaveError::Stalled),
            Err(RecvTimeoutError::Disconnected) => return saving.join().expect("a panic ends the process"),
        }
    }
}

/// The draft is there before anything is read, so whatever leaves the guest after that finds it, and spends it.
fn save(
    node: &Node,
    run: RunId,
    guest: &Guest,
    view: Arc<View>,
    pulse: &SyncSender<()>,
) -> Result<(), SaveError> {
    // An attempt that was given up on may wake, and must not touch the files of a later one.
    let _writing = node.share.lock();
    let (id, mut cursor) = (view.id, guest.begin_share(view.id)?);
    guest.make_room_for_share(&view).for_each(|()| _ = pulse.try_send(()));
    let copies = Holdings::of(&node.folder().0, run)?.copies;
    let own = copies.iter().filter(|copy| copy.seal.node == node.me.id);
    let synced = own.map(SealedCopy::synced).max().unwrap_or_default();
    let mut share = ShareWriter::begin(
        &node.folder().0,
        run,
        &Manifest { version: VERSION, node: node.me.id, view, synced },
    )?;
    guest.disks().tie_to_share(id)?;
    while let Some(record) = guest.continue_share(&mut cursor)? {
        share.write(&record)?;
        let _ = pulse.try_send(());
    }
    share.finish()?;
    tracing::info!("this node's share of view {id} is saved");
    Ok(())
}
