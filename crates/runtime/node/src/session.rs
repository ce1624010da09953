//! The node's end of a session: between a client and the board, for one view.
//!
//! Nothing leaves beyond the released mark, but for questions about the host's files, which change nothing.
//! Nothing here needs to survive: input that the board has no room for
//! yet waits here, but the client still has it. The session ends with its view, since the next may take the
//! board back to the last commit.
//!
//! The streams are one client's at a time. A new client's claim goes into the board, and counts once it has been committed, so
//! no failover gives them back to the last one.

use std::collections::VecDeque;
use std::net::Shutdown;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use spanvm_board::{Board, ClientId, Halt, Mark, StreamId};
use spanvm_control::wire::{self, WireError};
use spanvm_control::{
    Downstream, GuestState, HEARTBEAT, INPUT_WINDOW_BYTES, InputProgress, Offsets, Reply, Upstream,
};
use spanvm_disk::RunId;
use spanvm_transport::{ClientReader, ClientStream, ClientWriter};
use spanvm_units::ViewId;

use crate::guest::Guest;
use crate::node::Node;
use crate::requests::refusal;
use crate::switch::{Port, Switch};
use crate::{account, spending};

/// The most of one stream that is copied while the board is held.
const PIECE_BYTES: usize = 128 << 10;
/// A console prints a byte at a time. After so few, the next are left to collect for a moment.
const TRICKLE_BYTES: usize = 256;
const BATCHING_TIME: Duration = Duration::from_micros(500);

/// What a client has asked for.
pub(crate) struct Caller {
    pub id: ClientId,
    pub claims: bool,
    pub view: ViewId,
    pub wanted: Offsets,
}

struct Session<'a> {
    client: ClientId,
    guest: &'a Guest,
    view: ViewId,
    switch: &'a Switch,
    port: Arc<Port>,
    /// Taken before the board.
    waiting: Mutex<[WaitingInput; StreamId::COUNT]>,
    closed: AtomicBool,
}

/// Input that has come from the client and not yet gone to the board.
#[derive(Default)]
struct WaitingInput {
    offset: u64,
    bytes: VecDeque<u8>,
}

/// What the client has been sent.
struct Sent {
    output: Offsets,
    progress: Option<InputProgress>,
    next_fs_request: u64,
    halt: bool,
}

pub(crate) fn serve(
    node: &Node,
    run: RunId,
    guest: &Guest,
    Caller { id, claims, view, wanted }: Caller,
    mut client: ClientStream,
) -> Result<(), WireError> {
    let greet = |board: &mut Board, released: &Mark| {
        if claims {
            board.handle_claim(id);
        }
        released.frames
    };
    let Some(sent_frames) = guest.with_board(view, greet) else {
        return wire::send(&mut client, &refusal("this node does not run the devices in that view"));
    };
    wire::send(&mut client, &Reply::Done)?;
    let (switch, port) = (&node.switch, node.switch.plug_in_client(sent_frames));
    let session = Session {
        client: id,
        guest,
        view,
        switch,
        port,
        waiting: Mutex::default(),
        closed: AtomicBool::new(false),
    };
    let (mut reader, mut writer) = client.split();
    thread::scope(|scope| {
        let listening = thread::Builder::new().spawn_scoped(scope, || {
            let outcome = session.listen(&mut reader);
            session.closed.store(true, Ordering::Relaxed);
            let _ = reader.socket().shutdown(Shutdown::Both);
            outcome
        })?;
        node.open_sessions.fetch_add(1, Ordering::Relaxed);
        let told = session.tell(node, run, wanted, &mut writer);
        node.open_sessions.fetch_sub(1, Ordering::Relaxed);
        let _ = writer.socket().shutdown(Shutdown::Both);
        listening.join().expect("a panic ends the process").and(told)
    })
}

impl Session<'_> {
    fn listen(&self, reader: &mut ClientReader) -> Result<(), WireError> {
        loop {
            match wire::receive(reader)? {
                Upstream::Input { stream, offset, bytes } => {
                    self.waiting.lock()[stream.index()].push(offset, bytes)?;
                    self.guest.wake_clients();
                }
                Upstream::Acknowledge(offsets) => {
                    self.with_own_board(|board, _| {
                        StreamId::ALL
                            .into_iter()
                            .for_each(|stream| board.acknowledge(stream, offsets[stream.index()]));
                    });
                }
                Upstream::Frame(frame) => _ = self.with_own_board(|board, _| board.handle_frame(&frame)),
                Upstream::FsReply { id, bytes } => {
                    _ = self.with_own_board(|board, _| board.handle_fs_reply(id, bytes))
                }
            }
        }
    }

    /// `None` once the view has ended, or the streams are another client's.
    fn with_own_board<R>(&self, use_board: impl FnOnce(&mut Board, &Mark) -> R) -> Option<R> {
        let if_own = |board: &mut Board, released: &Mark| {
            (released.client == self.client).then(|| use_board(board, released))
        };
        self.guest.with_board(self.view, if_own).flatten()
    }

    fn tell(
        &self,
        node: &Node,
        run: RunId,
        wanted: Offsets,
        writer: &mut ClientWriter,
    ) -> Result<(), WireError> {
        if !self.await_streams(run, writer)? {
            return Ok(());
        }
        let number = node.sessions.fetch_add(1, Ordering::Relaxed) + 1;
        let is_superseded = || node.sessions.load(Ordering::Relaxed) != number;
        let mut sent = Sent { output: wanted, progress: None, next_fs_request: 0, halt: false };
        let (mut changes, mut next_heartbeat, mut was_stalled) = (0, Instant::now(), false);
        let is_open = || !self.closed.load(Ordering::Relaxed) && !is_superseded();
        let (mut may_release, mut told_mark) = (false, None);
        while is_open() {
            let Some((mut news, spends)) = self.exchange_with_board(&mut sent) else { break };
            if !may_release && spends {
                may_release = self.await_release(run, writer, is_open)?;
                if !may_release {
                    break;
                }
                // The client notes that the snapshot is spent before it passes anything on.
                next_heartbeat = Instant::now();
            }
            // The client learns that the guest runs again before it sees any new work, and why a disk has failed.
            let needs_reason = matches!(news[..], [Downstream::Halted(Halt::DiskFailed)]);
            // It also notes a durable mark before it passes on what rests on that.
            let is_due = was_stalled || self.guest.durability().map(|it| it.mark) != told_mark;
            if Instant::now() >= next_heartbeat || (is_due && !news.is_empty()) || needs_reason {
                let Some(status) = account::status(run, self.guest) else { break };
                was_stalled = matches!(status.state, GuestState::Frozen | GuestState::Recovering);
                told_mark = status.durability.as_ref().map(|it| it.mark);
                news.insert(0, Downstream::Status(Box::new(status)));
                next_heartbeat = Instant::now() + HEARTBEAT;
            }
            news.iter().try_for_each(|message| wire::send(writer, message))?;
            if news.is_empty() {
                changes = self
                    .guest
                    .wait_for_change(changes, next_heartbeat.saturating_duration_since(Instant::now()));
            } else if is_trickle(&news) {
                thread::sleep(BATCHING_TIME);
            }
        }
        Ok(())
    }

    /// Waits until the client's claim is committed, and says whether the streams are its own. It goes on hearing how the guest is.
    fn await_streams(&self, run: RunId, writer: &mut ClientWriter) -> Result<bool, WireError> {
        let (mut changes, mut next_heartbeat) = (0, Instant::now());
        while !self.closed.load(Ordering::Relaxed) {
            let is_early = self.guest.awaits_first_mark();
            match self.guest.with_board(self.view, |board, released| (released.client, board.mark().client)) {
                Some(_) if is_early => {}
                Some((owner, _)) if owner == self.client => return Ok(true),
                Some((_, claimant)) if claimant == self.client => {}
                Some(_) => return wire::send(writer, &Downstream::Displaced).map(|()| false),
                None => break,
            }
            if Instant::now() >= next_heartbeat {
                let Some(status) = account::status(run, self.guest) else { break };
                wire::send(writer, &Downstream::Status(Box::new(status)))?;
                next_heartbeat = Instant::now() + HEARTBEAT;
            }
            changes =
                self.guest.wait_for_change(changes, next_heartbeat.saturating_duration_since(Instant::now()));
        }
        Ok(false)
    }

    /// Waits until the last snapshot is spent, unless the session ends first. The client goes on hearing how the guest is.
    fn await_release(
        &self,
        run: RunId,
        writer: &mut ClientWriter,
        is_open: impl Fn() -> bool,
    ) -> Result<bool, WireError> {
        while !spending::may_release(self.guest, self.view) {
            let status = account::status(run, self.guest).filter(|status| status.roster.view == self.view);
            let Some(status) = status.filter(|_| is_open()) else { return Ok(false) };
            wire::send(writer, &Downstream::Status(Box::new(status)))?;
            thread::sleep(spending::INTERVAL);
        }
        Ok(true)
    }

    /// Gives the board what it has room for, and takes what it has for the client, and whether that spends the last snapshot.
    fn exchange_with_board(&self, sent: &mut Sent) -> Option<(Vec<Downstream>, bool)> {
        let mut waiting = self.waiting.lock();
        self.with_own_board(|board, released| {
            StreamId::ALL.into_iter().for_each(|stream| waiting[stream.index()].offer(board, stream));
            let frames = self.switch.take_frames(board, released, &self.port);
            // Disks that have failed could mark nothing, and that news is not the guest's.
            let spends =
                board.has_outrun_snapshot(released) && board.halt(released) != Some(Halt::DiskFailed);
            (sent.take_news(board, released, frames), spends)
        })
    }
}

fn is_trickle(news: &[Downstream]) -> bool {
    matches!(news, [Downstream::Output { stream: StreamId::Console, bytes, .. }] if bytes.len() < TRICKLE_BYTES)
}

impl WaitingInput {
    fn push(&mut self, offset: u64, bytes: Vec<u8>) -> Result<(), WireError> {
        // The client skips ahead if the board got further by an earlier session's last words.
        if offset.checked_sub(self.offset) != Some(self.bytes.len() as u64) {
            *self = Self { offset, bytes: VecDeque::new() };
        }
        self.bytes.extend(bytes);
        if self.bytes.len() as u64 <= INPUT_WINDOW_BYTES {
            Ok(())
        } else {
            Err(WireError::TooLong(self.bytes.len()))
        }
    }

    fn offer(&mut self, board: &mut Board, stream: StreamId) {
        while !self.bytes.is_empty() {
            let next = board.handle_input(stream, self.offset, self.bytes.as_slices().0);
            let taken = next.saturating_sub(self.offset).min(self.bytes.len() as u64);
            if taken == 0 {
                return;
            }
            self.bytes.drain(..taken as usize);
            self.offset += taken;
        }
        self.bytes.shrink_to(PIECE_BYTES);
    }
}

impl Sent {
    fn take_news(&mut self, board: &Board, released: &Mark, frames: Vec<Vec<u8>>) -> Vec<Downstream> {
        // The guest has not stopped by itself, and nothing that it says from now on may pass for success.
        if board.halt(released) == Some(Halt::DiskFailed) {
            let is_news = !std::mem::replace(&mut self.halt, true);
            return Vec::from_iter(is_news.then_some(Downstream::Halted(Halt::DiskFailed)));
        }
        let mut news = Vec::new();
        let progress = InputProgress { accepted: board.mark().input, committed: released.input };
        if self.progress.replace(progress) != Some(progress) {
            news.push(Downstream::Progress(progress));
        }
        news.extend(board.fs_requests(self.next_fs_request).cloned().map(Downstream::FsRequest));
        self.next_fs_request = board.fs_requests_made();
        // Frames first: the client may be gone as soon as it has a job's last output.
        news.extend(frames.into_iter().map(Downstream::Frame));
        for stream in StreamId::ALL {
            let output = board.output(stream, self.output[stream.index()], released);
            let bytes = &output.bytes[..output.bytes.len().min(PIECE_BYTES)];
            // A client that waits for forgotten output must hear of that even if no more follows.
            if !bytes.is_empty() || output.offset > self.output[stream.index()] {
                self.output[stream.index()] = output.offset + bytes.len() as u64;
                news.push(Downstream::Output { stream, offset: output.offset, bytes: bytes.to_vec() });
            }
        }
        if let Some(halt) = board.halt(released).filter(|_| news.is_empty() && !self.halt) {
            self.halt = true;
            news.push(Downstream::Halted(halt));
        }
        news
    }
}
