//! Showing a chunk to whoever checks it from outside.

use super::chunk::Chunks;
use crate::{CommittedChunk, NearPage};

/// Reports the open chunk, which is about to commit.
#[cold]
pub(super) fn record(&Chunks { guest, slot, ref state }: &Chunks) {
    let (node, chunker) = (&guest.node, state.chunker.as_ref().expect("the vCPU has run chunks"));
    let near = node.cpus.tlbs().guarded(slot).into_iter().map(|page| {
        let after = guest.memory(|memory| memory.read_near(page));
        NearPage { page, before: chunker.undo.of(page).unwrap_or(after), after }
    });
    node.cx.host.record_chunk(CommittedChunk {
        view: node.view.id,
        epoch: node.epoch,
        before: state.vcpu.hart.without_interrupts(),
        after: chunker.open.as_ref().expect("a chunk is open").hart.clone(),
        near: near.collect(),
        counted: chunker.lines.counted().collect(),
    });
}
