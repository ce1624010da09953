//! Noticing that a job waits for its client.
//!
//! A stream holds a bounded amount of output, and a job that has filled it blocks. The guest is then running and
//! protected, and yet does no work. A stream is often full for a moment, so what counts is how long none of it was taken.

use std::thread;
use std::time::{Duration, Instant};

use spanvm_board::{Board, Mark, StreamId};
use spanvm_control::Backlog;

use crate::node::Node;

const INTERVAL: Duration = Duration::from_millis(250);
/// The console is not among them, since it drops what nobody takes.
const JOB_STREAMS: [StreamId; 3] = [StreamId::Job, StreamId::Stdio, StreamId::Stderr];

#[derive(Default)]
struct Watch {
    /// For each stream that is full, the offset of its oldest byte, and when that was first seen.
    full: [Option<(u64, Instant)>; JOB_STREAMS.len()],
}

/// Keeps the node's account up to date, for as long as the process lasts.
pub(crate) fn watch(node: &Node) {
    let mut watch = Watch::default();
    loop {
        thread::sleep(INTERVAL);
        let backlog = node.guest().and_then(|(_, guest)| {
            guest.with_board(guest.view()?.id, |board, released| {
                watch.look(board, released, node.has_session())
            })
        });
        if backlog.is_none() {
            watch = Watch::default();
        }
        *node.backlog.lock() = backlog;
    }
}

impl Watch {
    fn look(&mut self, board: &Board, released: &Mark, has_client: bool) -> Backlog {
        let awaits_files = board.fs_requests(0).next().is_some();
        let mut backlog = Backlog { has_client, bytes: 0, blocked: Duration::ZERO, awaits_files };
        for (stream, full) in JOB_STREAMS.into_iter().zip(&mut self.full) {
            let output = board.output(stream, 0, released);
            let bytes = released.output[stream.index()].saturating_sub(output.offset);
            let is_full = board.output_room(stream) == 0
                && board.mark().output[stream.index()] == output.offset + bytes;
            let since = full
                .filter(|&(offset, _)| offset == output.offset)
                .map_or_else(Instant::now, |(_, since)| since);
            *full = is_full.then_some((output.offset, since));
            backlog.bytes += bytes;
            backlog.blocked = backlog.blocked.max(full.map_or(Duration::ZERO, |(_, since)| since.elapsed()));
        }
        backlog
    }
}
