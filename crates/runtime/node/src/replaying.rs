//! Coming by a share from the redo log, for [`resuming`](crate::resuming).
//!
//! A replay changes no segment. It does settle the copy of the disks, whose last change a power cut may have left half made.

use std::time::Instant;

use spanvm_control::Replay;
use spanvm_disk::{RedoFiles, adopt_copy, settle_copy};
use spanvm_engine::{Replaying, Share};
use spanvm_membership::View;

use crate::node::Node;
use crate::resuming::ResumeError;
use crate::{guest, loading};

/// Also returns the held view, with this node in the place of the log's writer.
pub(crate) fn replay(
    node: &Node,
    Replay { run, held, origin, copy }: &Replay,
    mut progress: impl FnMut(),
) -> Result<(Share, View), ResumeError> {
    let (folder, mut view) = (node.folder().0, View::clone(held));
    let has_copy = view.replica(origin.node).is_some_and(|replica| replica.seeded);
    if !is_sound(&view) || !origin.fits(&view) || has_copy != copy.is_some() {
        return Err(loading::LoadError::Plan.into());
    }
    view.replace(origin.node, node.me);
    loading::check_this_server(node, &view, 0)?;
    let files = RedoFiles::of(&folder, *run)?;
    let mut replaying = Replaying::new(node.me.id, guest::pool(&node.me, &folder)?, &view, origin.clone());
    replaying.use_threads(spanvm_capacity::cores());
    let began = Instant::now();
    while let Some(link) = replaying.next_segment() {
        let bytes = files.read(link.segment, &mut progress).map_err(ResumeError::Share)?;
        replaying.handle_segment(bytes)?;
    }
    tracing::info!("replayed {} segments of the redo log in {:.2?}", origin.links.len(), began.elapsed());
    let share = replaying.finish(&view)?;
    if let Some(seal) = copy {
        settle_copy(&folder, seal)?;
        adopt_copy(&folder, seal, node.me.id)?;
    }
    Ok((share, view))
}

/// A recovery's held view is like any other, but its devices may have lost the copy beside them.
pub(crate) fn is_sound(held: &View) -> bool {
    let good = held.replicas.iter().find(|replica| replica.seeded);
    held.is_held()
        && held.member(held.devices).is_some()
        && good.is_some_and(|replica| View { devices: replica.node, ..held.clone() }.check().is_ok())
}
