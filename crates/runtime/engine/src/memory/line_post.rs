//! How batches of lines get from holders to homes, and back.
//!
//! A home queues a record under its shard's lock, and sends a batch under its outbox's, so the records about one line stay in
//! order although a batch has those of many shards. A grant's bytes are read only then, by when the host has fetched them.
//! The words that it gives cannot change meanwhile, since that would take a release by the holder that has yet to get them.
//!
//! Batches between this node and its own home cannot be handled under the sender's lock. They wait in the *loopback*, which
//! one thread at a time works off before its call ends.

use std::collections::VecDeque;

use spanvm_coherence::HolderId;
use spanvm_memory::{Frame, LineFrame, prefetch};
use spanvm_sync::{Level, Mutex};
use spanvm_units::{LineNumber, NodeId, Rights, VcpuId, Words};

use super::Pending;
use super::line_batch::{Batch, Record, ZEROS};
use crate::node::{LocalNode, Urgency};
use crate::wire::Message;

/// However much a peer asks for, a batch must fit in a frame of the transport.
const MOST_ANSWERS_PER_BATCH: usize = 8192;

pub(super) struct LinePost {
    /// One for each vCPU of the guest.
    outboxes: Box<[Mutex<Outbox>]>,
    loopback: Mutex<Loopback>,
}

/// What a home has to say about a line.
#[derive(Clone, Copy)]
pub(super) enum Answer {
    /// With its page's frame, unless that is untouched.
    Grant(Rights, Option<Frame>),
    Recall(Words),
}

/// A batch from this node to itself.
pub(super) enum OwnBatch {
    ForHome(VcpuId, Vec<u8>),
    ForHolder(VcpuId, Vec<u8>),
}

#[derive(Default)]
#[repr(align(64))]
struct Outbox {
    answers: Vec<(NodeId, LineNumber, Answer)>,
    batch: Batch,
}

#[derive(Default)]
struct Loopback {
    batches: VecDeque<OwnBatch>,
    is_attended: bool,
}

impl LinePost {
    pub fn new(node: &LocalNode) -> Self {
        let outbox = |_| Mutex::new(Level::Lines, Outbox::default());
        Self { outboxes: (0..node.view.shape.vcpus).map(outbox).collect(), loopback: Mutex::default() }
    }

    /// Queues an answer. The call that is under way must flush it before it ends.
    pub fn answer(
        &self,
        HolderId(to, vcpu): HolderId,
        line: LineNumber,
        answer: Answer,
        pending: &mut Pending,
    ) {
        if let Answer::Grant(_, Some(frame)) = answer {
            prefetch(LineFrame::containing(frame, line.offset()).address());
        }
        self.outboxes[vcpu.index()].lock().answers.push((to, line, answer));
        if !pending.unflushed.contains(&vcpu) {
            pending.unflushed.push(vcpu);
        }
    }

    /// Sends the answers that are queued for a vCPU. They are for two nodes if it has just moved.
    pub fn flush(&self, node: &LocalNode, vcpu: VcpuId, pending: &mut Pending) {
        let Outbox { answers, batch } = &mut *self.outboxes[vcpu.index()].lock();
        for answers in answers.chunk_by(|a, b| a.0 == b.0).flat_map(|all| all.chunks(MOST_ANSWERS_PER_BATCH))
        {
            for &(_, line, answer) in answers {
                match answer {
                    Answer::Grant(rights, frame) => {
                        let read = |frame| LineFrame::containing(frame, line.offset()).to_bytes();
                        batch.push(line, Record::Grant(rights, &frame.map_or(ZEROS, read)))
                    }
                    Answer::Recall(keep) => batch.push(line, Record::Recall(keep)),
                }
            }
            self.send(
                node,
                answers[0].0,
                Message::LinesForHolder(vcpu, batch.bytes()),
                Urgency::Ordinary,
                pending,
            );
            batch.clear();
        }
        answers.clear();
    }

    /// Sends a batch, which may be to this node.
    pub fn send(
        &self,
        node: &LocalNode,
        to: NodeId,
        message: Message,
        urgency: Urgency,
        pending: &mut Pending,
    ) {
        let own = match message {
            Message::LinesForHome(vcpu, batch) if to == node.id => OwnBatch::ForHome(vcpu, batch.into()),
            Message::LinesForHolder(vcpu, batch) if to == node.id => OwnBatch::ForHolder(vcpu, batch.into()),
            _ => return node.send_in(node.epoch, to, message, urgency),
        };
        let loopback = &mut *self.loopback.lock();
        loopback.batches.push_back(own);
        pending.attends_loopback |= !std::mem::replace(&mut loopback.is_attended, true);
    }

    /// The next batch in the loopback, if the call that is under way attends to that. It does so until there is none.
    pub fn take_own(&self, pending: &mut Pending) -> Option<OwnBatch> {
        let loopback = &mut *pending.attends_loopback.then(|| self.loopback.lock())?;
        let next = loopback.batches.pop_front();
        (loopback.is_attended, pending.attends_loopback) = (next.is_some(), next.is_some());
        next
    }
}
