//! A home's grants and recalls of lines, on their way to each holder.
//!
//! A record is queued under its shard's lock, and a batch is sent under its outbox's, so the records about one line stay
//! in order although a batch has those of many shards.

use rustc_hash::FxHashMap;
use spanvm_membership::View;
use spanvm_sync::Mutex;
use spanvm_units::{LineNumber, NodeId};

use super::Pending;
use super::line_batch::{Batch, Record};
use crate::node::LocalNode;
use crate::wire::Message;

pub(super) struct LineOutboxes(FxHashMap<NodeId, Mutex<Batch>>);

impl LineOutboxes {
    pub fn new(view: &View) -> Self {
        Self(view.members.iter().map(|member| (member.id, Mutex::default())).collect())
    }

    /// Queues a record. The call that is under way must flush it before it ends.
    pub fn push(
        &self,
        node: &LocalNode,
        to: NodeId,
        line: LineNumber,
        record: Record,
        pending: &mut Pending,
    ) {
        let batch = &mut *self.0[&to].lock();
        batch.push(line, record);
        if to == node.id {
            pending.has_own_lines = true;
        } else if batch.is_full() {
            send(node, to, batch);
        } else if !pending.unflushed.contains(&to) {
            pending.unflushed.push(to);
        }
    }

    pub fn flush(&self, node: &LocalNode, to: NodeId) {
        send(node, to, &mut self.0[&to].lock());
    }

    /// Swaps an empty batch for what this home has to say to its own node.
    pub fn take_own_batch(&self, node: &LocalNode, batch: &mut Batch) {
        std::mem::swap(&mut *self.0[&node.id].lock(), batch);
    }
}

fn send(node: &LocalNode, to: NodeId, batch: &mut Batch) {
    if !batch.is_empty() {
        node.send(to, Message::LinesForHolder(batch.bytes()));
        batch.clear();
    }
}
