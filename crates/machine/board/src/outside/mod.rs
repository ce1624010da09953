//! Everything on its way between the guest and the world.
//!
//! What leaves is numbered, and stays here until the world has taken it, so it is in every checkpoint
//! until then. It is let out only up to a [`Mark`]: the node passes that of the last commit, and so the
//! world never sees work that a rollback could undo. Every buffer is bounded.

mod disks;
mod frames;
mod host_files;
mod streams;
mod window;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use spanvm_units::GuestTime;

pub(crate) use disks::DiskQueue;
pub use disks::{DiskError, DiskOp, DiskRequest, MAX_PENDING_DISK_BYTES};
pub(crate) use frames::FrameQueue;
pub use frames::MAX_FRAME_BYTES;
pub(crate) use host_files::FsQueue;
pub use host_files::{
    FsRequest, MAX_FS_PENDING_BYTES, MAX_FS_PENDING_REQUESTS, MAX_FS_REPLY_BYTES, MAX_FS_REQUEST_BYTES,
};
pub use streams::{Output, STREAM_BUFFER_BYTES, StreamId};
pub(crate) use streams::{Pipe, Stream};
pub use window::Flow;

use crate::Halt;

/// The client reads stdin only a few times this far beyond a commit.
const DUE_INPUT_BYTES: u64 = 3 << 19;

/// One life of a client. The one that switches a guest on has the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientId(pub u64);

/// How far the guest's dealings with the world had got at some moment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// For each stream, how many bytes the guest had written.
    pub output: [u64; StreamId::COUNT],
    /// For each stream, how many bytes the board had taken in. Once this is committed, the client may
    /// forget them.
    pub input: [u64; StreamId::COUNT],
    /// How many frames the guest had sent.
    pub frames: u64,
    /// One past the id of the last disk request that must wait for a commit. Reads do not move it.
    pub disk_requests: u64,
    /// Whether the guest had halted.
    pub halted: bool,
    /// The last client that had claimed the streams. Once this is committed, they are that one's alone.
    pub client: ClientId,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Outside {
    pub streams: [Stream; StreamId::COUNT],
    pub frames_out: FrameQueue,
    pub frames_in: FrameQueue,
    pub disks: DiskQueue,
    pub host_files: FsQueue,
    pub halt: Option<Halt>,
    pub client: ClientId,
    /// The mark in the last snapshot that the guest has gone on from.
    pub at_snapshot: Mark,
}

impl Outside {
    pub fn mark(&self) -> Mark {
        Mark {
            output: self.streams.each_ref().map(|stream| stream.output.end()),
            input: self.streams.each_ref().map(|stream| stream.input.end()),
            frames: self.frames_out.pushed(),
            disk_requests: self.disks.mark(),
            halted: self.halt.is_some(),
            client: self.client,
        }
    }

    /// Lets the windows of the disks, of standard output and of a job's results each grow to so many bytes.
    pub fn allow_windows(&mut self, most_bytes: usize) {
        self.disks.window.allow(most_bytes);
        for id in [StreamId::Job, StreamId::Stdio] {
            self.stream_mut(id).output.window.allow(most_bytes);
        }
    }

    pub fn handle_time(&mut self, now: GuestTime) {
        self.disks.window.handle_time(now);
        self.streams.iter_mut().for_each(|stream| stream.output.window.handle_time(now));
    }

    pub fn flow_since(&self, cut: &Mark) -> Flow {
        let outputs = self.streams.iter().map(|stream| &stream.output).zip(cut.output);
        let outputs = outputs.map(|(pipe, cut)| pipe.window.flow(STREAM_BUFFER_BYTES, pipe.len_beyond(cut)));
        let input_bytes =
            self.stream(StreamId::Stdio).input.end().saturating_sub(cut.input[StreamId::Stdio.index()]);
        let input = if input_bytes >= DUE_INPUT_BYTES { Flow::Due } else { Flow::Trickle };
        outputs.fold(input.max(self.disks.flow(cut.disk_requests)), Flow::max)
    }

    pub fn freeze_streams(&mut self) {
        self.streams.iter_mut().flat_map(|it| [&mut it.input, &mut it.output]).for_each(Pipe::freeze);
    }

    pub fn shared_buffers(&self) -> impl Iterator<Item = &Bytes> {
        let runs = self.streams.iter().flat_map(|it| it.input.frozen_runs().chain(it.output.frozen_runs()));
        runs.chain(self.disks.buffers()).chain(self.host_files.buffers())
    }

    pub fn stream(&self, id: StreamId) -> &Stream {
        &self.streams[id.index()]
    }

    pub fn stream_mut(&mut self, id: StreamId) -> &mut Stream {
        &mut self.streams[id.index()]
    }
}
