//! One session with the node that runs the devices.
//!
//! The caller reads, and a thread writes. Each session starts afresh: it sends input from what that node's
//! board has accepted, which after a rollback is less than the last session sent, and acknowledges again.

use std::net::{Shutdown, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use spanvm_board::{FsRequest, StreamId};
use spanvm_control::wire::{self, WireError};
use spanvm_control::{CallError, Downstream, INPUT_WINDOW_BYTES, InputProgress, Offsets};
use spanvm_control::{Request, Upstream};
use spanvm_transport::{ClientReader, ClientWriter, Keys};

use super::carrier::Streams;
use super::host_files::{FileServer, Replies};
use super::notice::{Notice, Notifier};
use crate::Error;
use crate::cluster::route;

const PIECE_BYTES: usize = 128 << 10;
/// Beyond this, frames are dropped, as a switch would drop them.
const MAX_WAITING_FRAMES: usize = 4096;

/// Everything that is on its way to the guest. It outlives sessions.
#[derive(Clone)]
pub(crate) struct Outbound {
    pub streams: Arc<Streams>,
    frames: Arc<Mutex<Vec<Vec<u8>>>>,
    files: Option<FileServer>,
    pub notifier: Notifier,
}

/// Dropping it closes the connection.
pub(crate) struct Session {
    reader: ClientReader,
    shared: Arc<Shared>,
    outbound: Outbound,
}

#[derive(Default)]
struct Shared {
    accepted: Mutex<Option<Offsets>>,
    /// They end with the session, since a rollback gives their ids to other requests.
    fs_replies: Mutex<Replies>,
    closed: AtomicBool,
}

struct Writer {
    writer: ClientWriter,
    shared: Arc<Shared>,
    outbound: Outbound,
    sent: Offsets,
    acknowledged: Offsets,
    buffer: Vec<u8>,
}

impl Outbound {
    pub fn new(streams: Arc<Streams>, files: Option<FileServer>, notifier: Notifier) -> Self {
        Self { streams, frames: Arc::default(), files, notifier }
    }

    pub fn send_frame(&self, frame: Vec<u8>) {
        let mut frames = self.frames.lock();
        if frames.len() < MAX_WAITING_FRAMES {
            frames.push(frame);
        }
        drop(frames);
        self.streams.bell.ring();
    }
}

impl Session {
    /// Sends `attach`. A silence of `patience` is an error, now and later.
    pub fn open(
        address: SocketAddr,
        keys: &Keys,
        patience: Duration,
        attach: &Request,
        outbound: &Outbound,
    ) -> Result<Self, CallError> {
        let mut connection = route::open(address, keys, patience)?;
        connection.order(attach)?;
        let (reader, writer) = connection.split();
        // The reader decides when the node has been silent for too long.
        writer.socket().set_write_timeout(None).map_err(WireError::from)?;
        // The gateway repeats what still matters, and needs the room.
        outbound.frames.lock().clear();
        let session = Self { reader, shared: Arc::default(), outbound: outbound.clone() };
        let (shared, outbound) = (session.shared.clone(), outbound.clone());
        let (sent, acknowledged) = Default::default();
        let writer = Writer { writer, shared, outbound, sent, acknowledged, buffer: vec![0; PIECE_BYTES] };
        thread::spawn(move || writer.run());
        Ok(session)
    }

    pub fn receive(&mut self) -> Result<Downstream, WireError> {
        wire::receive(&mut self.reader)
    }

    pub fn handle_fs_request(&self, request: FsRequest) {
        let Some(files) = &self.outbound.files else { return };
        let (id, shared, streams) = (request.id, self.shared.clone(), self.outbound.streams.clone());
        files.submit(request, move |bytes| {
            shared.fs_replies.lock().push(id, bytes);
            streams.bell.ring();
        });
    }

    pub fn handle_progress(&self, progress: InputProgress) {
        *self.shared.accepted.lock() = Some(progress.accepted);
        self.outbound.streams.handle_progress(progress);
        self.outbound.streams.bell.ring();
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.shared.closed.store(true, Ordering::Release);
        let _ = self.reader.socket().shutdown(Shutdown::Both);
        self.outbound.streams.bell.ring();
    }
}

impl Writer {
    fn run(mut self) {
        let mut rings = 0;
        while !self.shared.closed.load(Ordering::Acquire) {
            let batch = match self.next_batch() {
                Ok(batch) => batch,
                Err(error) => return self.outbound.notifier.send(Notice::Failed(error)),
            };
            if batch.iter().any(|message| wire::send(&mut self.writer, message).is_err()) {
                return drop(self.writer.socket().shutdown(Shutdown::Both));
            }
            if batch.is_empty() {
                rings = self.outbound.streams.bell.wait(rings, Duration::from_secs(1));
            }
        }
    }

    /// A turn for each kind of traffic, so that a large input starves none of the rest.
    fn next_batch(&mut self) -> Result<Vec<Upstream>, Error> {
        let Some(accepted) = *self.shared.accepted.lock() else { return Ok(Vec::new()) };
        let frames = std::mem::take(&mut *self.outbound.frames.lock());
        let mut batch: Vec<_> = frames.into_iter().map(Upstream::Frame).collect();
        let replies = self.shared.fs_replies.lock().take();
        batch.extend(replies.into_iter().map(|(id, bytes)| Upstream::FsReply { id, bytes }));
        let settled = self.outbound.streams.settled();
        if std::mem::replace(&mut self.acknowledged, settled) != settled {
            batch.push(Upstream::Acknowledge(settled));
        }
        for stream in StreamId::ALL {
            batch.extend(self.next_input(stream, accepted[stream.index()])?);
        }
        Ok(batch)
    }

    fn next_input(&mut self, stream: StreamId, accepted: u64) -> Result<Option<Upstream>, Error> {
        let offset = self.sent[stream.index()].max(accepted);
        let room = (accepted + INPUT_WINDOW_BYTES).saturating_sub(offset).min(PIECE_BYTES as u64) as usize;
        let count = self.outbound.streams.input(stream, offset, &mut self.buffer[..room])?;
        self.sent[stream.index()] = offset + count as u64;
        Ok((count > 0).then(|| Upstream::Input { stream, offset, bytes: self.buffer[..count].to_vec() }))
    }
}
