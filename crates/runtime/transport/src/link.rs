//! One lane to one peer: a numbered stream each way, and the connection that carries them for now.
//!
//! One thread at a time reads, and one writes. A sender waits only for `state`, which is never held over a
//! read, a write, a cipher or a handler. A thread does a bounded amount of work and leaves the rest to the next
//! poll, so a long frame keeps no worker from an urgent one.

use std::io::{self, Read};
use std::net::{Shutdown, TcpStream};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use spanvm_units::NodeId;

use crate::combining::CombiningLock;
use crate::opening::Secured;
use crate::outbox::Priority;
use crate::peers::Contact;
use crate::poller::{LinkId, Poller};
use crate::record::{BATCH_BYTES, MAX_CONTENT_BYTES, RecordReader, RecordWriter};
use crate::socket::{Socket, briefly};
use crate::stream::{Feedback, Receiver, SEGMENT_HEADER_BYTES, Segment, Sender};
use crate::watch::Sample;
use crate::{ConnectionError, sys};

/// This much is acknowledged at once. Less is piggybacked on a frame, or waits for the manager.
const ACKNOWLEDGE_BYTES: u64 = 128 << 10;
/// A thread reads or writes one batch at a time. It writes again, so often at most, for those who found it at that.
const MOST_WRITES_FOR_OTHERS: usize = 3;

/// Orders a link's connections alike at both ends, which keep the higher of two. That settles who wins when
/// both dial at once, and keeps a call that was long on its way from ousting a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    /// Above every attempt that the dialer had made or seen.
    pub attempt: u64,
    pub dialer: NodeId,
}

struct Connection {
    socket: Socket,
    rank: Rank,
    /// Locked only by the holder of the reading lock.
    reader: Mutex<RecordReader>,
    /// Locked only by the holder of the writing lock.
    writer: Mutex<RecordWriter>,
}

#[derive(Default)]
struct State {
    sender: Sender,
    connection: Option<Arc<Connection>>,
    last_attempt: u64,
    /// At each [`Priority`], whether a flush is already due to write this link.
    listed: [bool; 3],
    /// Whether the next write must acknowledge, even with no frame to send.
    must_acknowledge: bool,
    /// Whether its frames must wait for earlier ones, which are [multiplexed](crate::multiplex) on another lane.
    is_held: bool,
}

/// Aligned, so that threads at work on different lanes share no cache line.
#[repr(align(64))]
pub struct Link {
    pub id: LinkId,
    pub contact: Arc<Contact>,
    poller: Arc<Poller>,
    state: Mutex<State>,
    writing: CombiningLock,
    /// Whether a write is to go on when the poller finds room in the socket.
    awaits_room: AtomicBool,
    /// Whether the manager has it on its list of links that have had traffic.
    pub is_active: AtomicBool,
    /// Whether it has long made no progress. See [`crate::Transport::is_stuck`].
    pub is_stuck: AtomicBool,
    /// How many polls in a row have found it ready, and had no time for it.
    pub times_put_off: AtomicU32,
    reading: CombiningLock,
    /// Locked by the holder of the reading lock, and for a moment to trim it.
    receiver: Mutex<Receiver>,
    /// A copy of `receiver.received()`.
    received: AtomicU64,
}

/// A socket, and the call that reads it.
struct Source<'a, F>(&'a Socket, F);

impl<F: Fn(&TcpStream, &mut [u8]) -> io::Result<usize>> Read for Source<'_, F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.enter(|stream| self.1(stream, buffer))
    }
}

impl State {
    fn is_prompt(&self) -> bool {
        self.listed[Priority::Prompt as usize]
    }

    fn uses(&self, connection: &Connection) -> bool {
        self.connection.as_deref().is_some_and(|current| std::ptr::eq(current, connection))
    }

    fn replace_connection(&mut self, new: Option<Arc<Connection>>) {
        if let Some(old) = std::mem::replace(&mut self.connection, new) {
            old.socket.stream.shutdown(Shutdown::Both).ok();
        }
        self.sender.handle_reconnect();
    }
}

impl Link {
    pub fn new(id: LinkId, contact: Arc<Contact>, poller: Arc<Poller>) -> Self {
        Self {
            id,
            contact,
            poller,
            state: Mutex::default(),
            writing: CombiningLock::default(),
            awaits_room: AtomicBool::new(false),
            is_active: AtomicBool::new(false),
            is_stuck: AtomicBool::new(false),
            times_put_off: AtomicU32::new(0),
            reading: CombiningLock::default(),
            receiver: Mutex::default(),
            received: AtomicU64::new(0),
        }
    }

    /// Appends a frame. Returns the backlog in bytes, and the priority at which the caller must list the link, if any.
    pub fn push(&self, frame: &[u8], mut priority: Priority) -> (usize, Option<Priority>) {
        let mut state = self.state();
        state.sender.push(frame);
        if priority == Priority::Unhurried
            && (state.is_prompt() || state.sender.unsent_bytes() >= BATCH_BYTES)
        {
            priority = Priority::Prompt;
        }
        let was_listed = std::mem::replace(&mut state.listed[priority as usize], true);
        (state.sender.backlog_bytes(), (!was_listed).then_some(priority))
    }

    /// Writes the link, which the caller has taken off a list, unless its frames have left with others.
    pub fn flush(&self, priority: Priority) {
        let mut state = self.state();
        state.listed[priority as usize] = false;
        if state.sender.has_unsent() && (priority == Priority::Urgent || !state.is_prompt()) {
            drop(state);
            self.write();
        }
    }

    /// Goes on with a write that was left for the poller, if there is one.
    pub fn handle_room(&self) {
        if self.awaits_room.load(Ordering::Acquire) && self.awaits_room.swap(false, Ordering::AcqRel) {
            self.write();
        }
    }

    /// Writes what is unsent, or leaves that to the thread that is writing now.
    pub fn write(&self) {
        for _ in 0..=MOST_WRITES_FOR_OTHERS {
            if !self.writing.take() {
                return;
            }
            let connection = self.connection();
            let result = connection.as_deref().map_or(Ok(false), |connection| self.write_batch(connection));
            let asked = self.writing.release();
            match (result, connection) {
                (Ok(false), _) if !asked => return,
                (Ok(true), _) => break,
                (Err(error), _) if error.would_block() => break,
                (Err(error), Some(connection)) => self.fail(&connection, &error),
                _ => {}
            }
        }
        self.awaits_room.store(true, Ordering::Release);
        self.repeat_event();
    }

    /// True if there may be more to write.
    fn write_batch(&self, connection: &Connection) -> Result<bool, ConnectionError> {
        let mut writer = connection.writer.lock();
        let mut more = true;
        while more && !writer.has_batch() {
            writer.seal(|out| more = self.next_segment(connection, out));
        }
        writer.write_to(&connection.socket)?;
        Ok(more)
    }

    /// Appends a segment, if one is due. True if another would follow it.
    fn next_segment(&self, connection: &Connection, out: &mut Vec<u8>) -> bool {
        let mut state = self.state();
        if !state.uses(connection) {
            return false;
        }
        let can_dial = self.contact.can_dial.load(Ordering::Relaxed);
        let feedback = Feedback { received: self.received(), can_dial };
        let must_acknowledge = std::mem::take(&mut state.must_acknowledge);
        let most_bytes = if state.is_held { SEGMENT_HEADER_BYTES } else { MAX_CONTENT_BYTES };
        state.sender.poll_segment(feedback, must_acknowledge, most_bytes, out);
        state.sender.has_unsent() && !state.is_held
    }

    /// Delivers what has come, or leaves that to the thread that is reading now. True if anything had, other than a keepalive.
    ///
    /// `receive` makes the system call.
    pub fn read(
        &self,
        ended: bool,
        receive: impl Fn(&TcpStream, &mut [u8]) -> io::Result<usize>,
        mut deliver: impl FnMut(&[u8]),
    ) -> bool {
        if !self.reading.take() {
            return false;
        }
        let mut heard = false;
        let more = self.connection().is_some_and(|connection| {
            self.read_batch(&connection, ended, receive, &mut heard, &mut deliver).unwrap_or_else(|error| {
                if !error.would_block() {
                    self.fail(&connection, &error);
                }
                false
            })
        });
        if self.reading.release() || more {
            self.repeat_event();
        }
        if self.received().saturating_sub(self.state().sender.announced()) >= ACKNOWLEDGE_BYTES {
            self.acknowledge();
        }
        heard
    }

    /// True if there may be more to read.
    fn read_batch(
        &self,
        connection: &Connection,
        ended: bool,
        receive: impl Fn(&TcpStream, &mut [u8]) -> io::Result<usize>,
        heard: &mut bool,
        deliver: &mut impl FnMut(&[u8]),
    ) -> Result<bool, ConnectionError> {
        let (mut reader, mut receiver) = (connection.reader.lock(), self.receiver.lock());
        let more = reader.read_from(Source(&connection.socket, &receive))?;
        while let Some(content) = reader.open()? {
            let segment = Segment::parse(reader.content(content))?;
            let mut state = self.state();
            *heard |= !segment.data.is_empty() || segment.feedback.received > state.sender.acknowledged();
            state.sender.handle_acknowledgment(segment.feedback.received)?;
            drop(state);
            self.contact.can_dial_back.store(segment.feedback.can_dial, Ordering::Relaxed);
            receiver.handle_segment(&segment, &mut *deliver)?;
            self.received.store(receiver.received(), Ordering::Release);
        }
        Ok(more || ended)
    }

    /// Tells the peer now how much has been received.
    pub fn acknowledge(&self) {
        self.state().must_acknowledge = true;
        self.write();
    }

    /// Repeats the last acknowledgment, which needs no answer.
    pub fn send_keepalive(&self) {
        self.state().sender.forget_announcement();
        self.acknowledge();
    }

    pub fn quiet_for(&self) -> Option<Duration> {
        // If the host cannot tell, the peer must not be blamed.
        Some(sys::quiet_for(&self.connection()?.socket.stream).unwrap_or_default())
    }

    pub fn unanswered_for(&self) -> Option<Duration> {
        sys::unanswered_for(&self.connection()?.socket.stream).ok()
    }

    /// Gives the peer something to acknowledge, so that a dead connection shows.
    pub fn probe(&self) {
        self.state().sender.push_probe();
        self.write();
    }

    /// Puts a full-size packet ahead of the next frame.
    pub fn pad(&self) {
        self.state().sender.push_padded_probe();
    }

    /// The number for a connection that we are about to offer.
    pub fn next_attempt(&self) -> u64 {
        let mut state = self.state();
        state.last_attempt = state.last_attempt.saturating_add(1);
        state.last_attempt
    }

    /// Moves the link to a connection whose other end has `received` so much, unless it has a better one.
    pub fn attach(&self, secured: Secured, rank: Rank, received: u64) -> Result<(), ConnectionError> {
        let mut state = self.state();
        state.last_attempt = state.last_attempt.max(rank.attempt);
        if state.connection.as_ref().is_some_and(|current| current.rank >= rank) {
            return Ok(());
        }
        state.sender.handle_acknowledgment(received)?;
        self.poller.register(&secured.socket, self.id)?;
        let Secured { socket, reader, writer } = secured;
        let connection =
            Connection { socket: Socket::new(socket), rank, reader: reader.into(), writer: writer.into() };
        state.replace_connection(Some(Arc::new(connection)));
        drop(state);
        tracing::debug!(peer = %self.id.peer, lane = ?self.id.lane, "connected");
        self.acknowledge();
        Ok(())
    }

    /// Closes the connection and gives up what is unacknowledged. The check is made under the lock, so a frame
    /// that is sent after its peer was added is safe.
    pub fn abandon_unless_added(&self) {
        let mut state = self.state();
        if !self.contact.can_dial.load(Ordering::Relaxed) {
            state.sender.abandon();
            state.replace_connection(None);
        }
    }

    /// Gives back the memory that a long frame took.
    pub fn trim(&self) {
        if let Some(mut receiver) = self.receiver.try_lock() {
            receiver.trim();
        }
    }

    pub fn received(&self) -> u64 {
        self.received.load(Ordering::Acquire)
    }

    pub fn backlog_bytes(&self) -> usize {
        self.state().sender.backlog_bytes()
    }

    /// The offsets of the backlog.
    pub fn unacknowledged(&self) -> Range<u64> {
        let sender = &self.state().sender;
        sender.acknowledged()..sender.acknowledged() + sender.backlog_bytes() as u64
    }

    pub fn is_unconnected(&self) -> bool {
        self.state().connection.is_none()
    }

    pub fn set_held(&self, is_held: bool) {
        self.state().is_held = is_held;
    }

    pub fn sample(&self) -> Sample {
        let state = self.state();
        Sample {
            connection: state.connection.as_ref().map(|connection| connection.rank),
            backlog_bytes: state.sender.backlog_bytes(),
            is_held: state.is_held,
            has_unsent: state.sender.has_unsent(),
            acknowledged: state.sender.acknowledged(),
            received: self.received(),
            announced: state.sender.announced(),
            peer_heard_ns: self.contact.heard_ns.load(Ordering::Relaxed),
            can_dial: self.contact.can_dial.load(Ordering::Relaxed),
            can_dial_back: self.contact.can_dial_back.load(Ordering::Relaxed),
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        briefly(|| self.state.try_lock()).unwrap_or_else(|| self.state.lock())
    }

    fn connection(&self) -> Option<Arc<Connection>> {
        self.state().connection.clone()
    }

    /// Has a later poll report whatever the socket is ready for.
    pub fn repeat_event(&self) {
        if let Some(connection) = self.connection() {
            self.poller.repeat(&connection.socket.stream, self.id);
        }
    }

    fn fail(&self, connection: &Connection, error: &ConnectionError) {
        let mut state = self.state();
        if !state.uses(connection) {
            return;
        }
        state.replace_connection(None);
        drop(state);
        let LinkId { peer, lane } = self.id;
        if error.is_outage() {
            tracing::debug!(%peer, ?lane, %error, "lost a connection");
        } else {
            tracing::warn!(%peer, ?lane, %error, "refused a connection's data");
        }
    }
}
