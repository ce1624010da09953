//! Noticing that a job waits for its client.
//!
//! A stream holds a bounded amount of output, and a job that has filled it blocks. The guest is then running and
//! protected, and yet does no work. A stream is often full for a moment, so what counts is how long none of it was taken.

use std::thread;
use std::time::{Duration, Instant};

use spanvm_board::{Board, Mark, StreamId};
use spanvm_control::Backlog;
use spanvm_units::ViewId;

use crate::node::Node;

const INTERVAL: Duration = Duration::from_millis(250);
const CLIENT_PATIENCE: Duration = Duration::from_secs(2);
const FIRST_VIEW: ViewId = ViewId(1);
/// The console is not among them, since it drops what nobody takes.
const JOB_STREAMS: [StreamId; 3] = [StreamId::Job, StreamId::Stdio, StreamId::Stderr];

#[derive(Default)]
struct Watch {
    /// For each stream that is full, the offset of its oldest byte, and when that was first seen.
    full: [Option<(u64, Instant)>; JOB_STREAMS.len()],
}

/// A session ends with its view, and the client then opens another.
#[derive(Default)]
struct Arrival {
    view: ViewId,
    due: Option<Instant>,
}

/// Keeps the node's account up to date, for as long as the process lasts.
pub(crate) fn watch(node: &Node) {
    let (mut watch, mut arrival) = (Watch::default(), Arrival::default());
    loop {
        thread::sleep(INTERVAL);
        let seen = node.guest().and_then(|(_, guest)| {
            let view = guest.view()?.id;
            guest.with_board(view, |board, released| (view, watch.look(board, released, node.has_session())))
        });
        if seen.is_none() {
            watch = Watch::default();
        }
        let known = seen.filter(|&(view, it)| !arrival.is_awaited(view, it.has_client, Instant::now()));
        *node.backlog.lock() = known.map(|(_, backlog)| backlog);
    }
}

impl Arrival {
    /// Whether it is too early to say that there is no client.
    fn is_awaited(&mut self, view: ViewId, has_session: bool, now: Instant) -> bool {
        if view > self.view.max(FIRST_VIEW) {
            (self.view, self.due) = (view, Some(now + CLIENT_PATIENCE));
        }
        self.due.take_if(|&mut due| has_session || now > due);
        self.due.is_some()
    }
}

impl Watch {
    fn look(&mut self, board: &Board, released: &Mark, has_client: bool) -> Backlog {
        let awaits_files = board.fs_requests(0).next().is_some();
        let mut backlog =
            Backlog { has_client, bytes: 0, printed_bytes: 0, blocked: Duration::ZERO, awaits_files };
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
            backlog.printed_bytes += if stream == StreamId::Job { 0 } else { bytes };
            backlog.blocked = backlog.blocked.max(full.map_or(Duration::ZERO, |(_, since)| since.elapsed()));
        }
        backlog
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn client_is_not_missed_while_it_moves_to_a_new_view() {
        let (mut arrival, start) = (Arrival::default(), Instant::now());
        let mut look = |view, has_session, seconds| {
            arrival.is_awaited(ViewId(view), has_session, start + Duration::from_secs(seconds))
        };
        assert!(!look(1, false, 0));
        assert!(look(2, false, 1) && !look(2, true, 1) && !look(2, false, 1));
        assert!(look(3, false, 2) && look(3, false, 3) && !look(3, false, 5));
    }
}
