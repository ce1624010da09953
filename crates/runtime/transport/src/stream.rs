//! One direction of a lane: frames that arrive once and in order, over connections that break.
//!
//! The sender lays its frames end to end, each after its length, and numbers the bytes. It cuts them into
//! segments, and keeps every byte until it is acknowledged. On a new connection it starts again from the
//! first byte that it keeps, and the receiver skips what it already has. So a connection must deliver a
//! prefix of its segments, in order, and nothing more is asked of it. A frame that was cut off in the middle
//! goes on from there, so even the largest crosses a link that keeps breaking. The receiver takes memory as a
//! frame's bytes arrive, never on the word of its length.
//!
//! There is no socket, thread or clock here.
//!
//! This file is part of the wire format: see `make protocol`.

use crate::backlog::Backlog;

/// The most that a holder of the key can make a lane gather. It only stops a peer that has gone wrong: no window or batch of
/// a node's is above a thirtieth of it.
pub const MAX_FRAME_BYTES: usize = 1 << 30;
/// What a segment takes besides its data: two offsets and the flags.
pub const SEGMENT_HEADER_BYTES: usize = 17;

const LENGTH_BYTES: usize = 4;
/// In place of a length: no frame, only something to acknowledge.
const PROBE: u32 = u32::MAX;
/// The same, followed by [`PADDING_BYTES`].
const PADDED_PROBE: u32 = u32::MAX - 1;
/// More than a jumbo frame holds, so that TCP has to send a packet of full size.
const PADDING_BYTES: usize = 9216;
/// A buffer that has grown beyond this is given back when it is no longer in use.
const KEPT_CAPACITY_BYTES: usize = 256 << 10;
/// Beyond any real offset, and low enough that sums of offsets cannot overflow.
const MAX_OFFSET: u64 = 1 << 62;
/// A segment arrives whole or not at all. So a connection's first ones are short, and double from this size:
/// even connections that break soon after their handshake then move the stream forward.
const FIRST_DATA_BYTES: u64 = 64;
const AFTER_GAP: u8 = 1;
const CAN_DIAL: u8 = 2;

/// How the other side broke the rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StreamError {
    /// A segment's header is cut short or impossible.
    #[error("the other side sent a malformed segment")]
    Malformed,
    /// Bytes are missing before a segment.
    #[error("the other side skipped part of the lane")]
    Gap,
    /// A length is above [`MAX_FRAME_BYTES`].
    #[error("the other side sent an oversized frame of {0} bytes")]
    Oversized(u32),
    /// More was acknowledged than was ever sent.
    #[error("the other side acknowledged what was never sent")]
    FalseAcknowledgment,
}

/// What a segment says about the opposite direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Feedback {
    /// How many bytes of it have been received.
    pub received: u64,
    /// Whether the segment's sender knows where to dial if the connection fails.
    pub can_dial: bool,
}

/// A piece of the stream, as it crosses a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Segment<'a> {
    /// The number of the first byte of `data`.
    pub offset: u64,
    /// Whether the sender has given up everything before `offset`, where a frame starts.
    pub after_gap: bool,
    /// The piggybacked acknowledgment.
    pub feedback: Feedback,
    /// The bytes. A bare acknowledgment has none.
    pub data: &'a [u8],
}

impl<'a> Segment<'a> {
    /// Reads what [`Sender::poll_segment`] wrote.
    pub fn parse(bytes: &'a [u8]) -> Result<Self, StreamError> {
        let parse = || {
            let (&offset, rest) = bytes.split_first_chunk()?;
            let (&received, rest) = rest.split_first_chunk()?;
            let (&flags, data) = rest.split_first()?;
            let offset = u64::from_le_bytes(offset);
            let feedback =
                Feedback { received: u64::from_le_bytes(received), can_dial: flags & CAN_DIAL != 0 };
            let segment = Self { offset, after_gap: flags & AFTER_GAP != 0, feedback, data };
            (offset < MAX_OFFSET && flags & !(AFTER_GAP | CAN_DIAL) == 0).then_some(segment)
        };
        parse().ok_or(StreamError::Malformed)
    }
}

/// The sending end.
#[derive(Debug, Default)]
pub struct Sender {
    /// Every byte from `acknowledged` on.
    kept: Backlog,
    acknowledged: u64,
    /// How far the current connection has got.
    sent: u64,
    /// How many bytes of data the current connection has taken.
    carried: u64,
    /// Everything before this was given up.
    gap_end: u64,
    /// The last acknowledgment that the current connection took for the opposite direction.
    announced: u64,
    /// Where the last padded probe ends.
    padding_end: u64,
}

impl Sender {
    /// Appends a frame of at most [`MAX_FRAME_BYTES`].
    pub fn push(&mut self, frame: &[u8]) {
        assert!(frame.len() <= MAX_FRAME_BYTES, "a frame of {} bytes is too long", frame.len());
        self.kept.push(&(frame.len() as u32).to_le_bytes());
        self.kept.push(frame);
    }

    /// Appends something that the receiver acknowledges but does not deliver.
    pub fn push_probe(&mut self) {
        self.kept.push(&PROBE.to_le_bytes());
    }

    /// Appends a probe that fills a packet, unless the last one is still on its way.
    pub fn push_padded_probe(&mut self) {
        if self.acknowledged >= self.padding_end {
            self.kept.push(&PADDED_PROBE.to_le_bytes());
            self.kept.push(&[0; PADDING_BYTES]);
            self.padding_end = self.acknowledged + self.kept.len() as u64;
        }
    }

    /// Appends the next segment, of at most `max_bytes`, to `out`. False if there is nothing to say.
    ///
    /// A segment without data is made only if `must_acknowledge`, and `feedback` has news.
    pub fn poll_segment(
        &mut self,
        feedback: Feedback,
        must_acknowledge: bool,
        max_bytes: usize,
        out: &mut Vec<u8>,
    ) -> bool {
        let start = (self.sent - self.acknowledged) as usize;
        let room = (max_bytes - SEGMENT_HEADER_BYTES).min(self.carried.max(FIRST_DATA_BYTES) as usize);
        let end = self.kept.len().min(start + room);
        if start == end && !(must_acknowledge && feedback.received > self.announced) {
            return false;
        }
        out.extend(self.sent.to_le_bytes());
        out.extend(feedback.received.to_le_bytes());
        out.push(
            (u8::from(self.sent == self.gap_end) * AFTER_GAP) | (u8::from(feedback.can_dial) * CAN_DIAL),
        );
        self.kept.copy_to(start..end, out);
        self.sent += (end - start) as u64;
        self.carried += (end - start) as u64;
        self.announced = feedback.received;
        true
    }

    /// Frees what the other side has `received`. An old acknowledgment changes nothing.
    pub fn handle_acknowledgment(&mut self, received: u64) -> Result<(), StreamError> {
        let news = received.saturating_sub(self.acknowledged);
        if news > self.kept.len() as u64 {
            return Err(StreamError::FalseAcknowledgment);
        }
        self.kept.pop(news as usize);
        self.acknowledged += news;
        self.sent = self.sent.max(self.acknowledged);
        Ok(())
    }

    /// Starts again from the first unacknowledged byte, because the next segment goes on a new connection.
    pub fn handle_reconnect(&mut self) {
        self.sent = self.acknowledged;
        self.carried = 0;
        self.announced = 0;
    }

    /// Makes the last acknowledgment count as news again.
    pub fn forget_announcement(&mut self) {
        self.announced = 0;
    }

    /// Gives up every frame so far. The receiver gets some prefix of them, and then the frames that follow.
    pub fn abandon(&mut self) {
        self.gap_end = self.acknowledged + self.kept.len() as u64;
        (self.acknowledged, self.sent, self.kept) = (self.gap_end, self.gap_end, Backlog::default());
    }

    /// How many bytes are not yet acknowledged, sent or not.
    pub fn backlog_bytes(&self) -> usize {
        self.kept.len()
    }

    /// How many bytes have not been in a segment on the current connection.
    pub fn unsent_bytes(&self) -> usize {
        self.kept.len() - (self.sent - self.acknowledged) as usize
    }

    /// Whether there are any such bytes.
    pub fn has_unsent(&self) -> bool {
        self.unsent_bytes() > 0
    }

    /// How many bytes have been acknowledged, or given up.
    pub fn acknowledged(&self) -> u64 {
        self.acknowledged
    }

    /// The last [`Feedback::received`] that went out on the current connection.
    pub fn announced(&self) -> u64 {
        self.announced
    }
}

/// The receiving end.
#[derive(Clone, Debug, Default)]
pub struct Receiver {
    received: u64,
    /// The start of a frame that goes on in the next segment, its length first.
    partial: Vec<u8>,
    /// What had been received when it was last trimmed.
    trimmed_at: u64,
}

impl Receiver {
    /// How many bytes have been taken: what to acknowledge.
    pub fn received(&self) -> u64 {
        self.received
    }

    /// Gives back the memory that a long frame took, if it is over. A lane that has fallen silent keeps no room at all,
    /// since that of a peer which has died is never freed.
    pub fn trim(&mut self) {
        if std::mem::replace(&mut self.trimmed_at, self.received) == self.received {
            self.partial.shrink_to_fit();
        } else if self.partial.len() < KEPT_CAPACITY_BYTES / 2 {
            self.partial.shrink_to(KEPT_CAPACITY_BYTES);
        }
    }

    /// Delivers each frame that the segment completes. One that lies within it is not copied.
    pub fn handle_segment(
        &mut self,
        segment: &Segment,
        mut deliver: impl FnMut(&[u8]),
    ) -> Result<(), StreamError> {
        if segment.offset > self.received {
            if !segment.after_gap {
                return Err(StreamError::Gap);
            }
            *self = Self { received: segment.offset, ..Self::default() };
        }
        let known = (self.received - segment.offset) as usize;
        let mut data = segment.data.get(known..).unwrap_or_default();
        while !data.is_empty() {
            let taken = match data.get(..wanted_bytes(data).unwrap_or(usize::MAX)) {
                Some(entry) if self.partial.is_empty() => {
                    deliver_entry(entry, &mut deliver);
                    entry.len()
                }
                _ => self.gather(data, &mut deliver)?,
            };
            self.received += taken as u64;
            data = &data[taken..];
        }
        Ok(())
    }

    /// Adds to the partial frame, and says how much of `data` that took.
    fn gather(&mut self, data: &[u8], deliver: &mut impl FnMut(&[u8])) -> Result<usize, StreamError> {
        let held = self.partial.len();
        let taken = data.len().min(wanted_bytes(&self.partial)? - held);
        self.partial.extend_from_slice(&data[..taken]);
        let wanted = wanted_bytes(&self.partial).inspect_err(|_| self.partial.truncate(held))?;
        if self.partial.len() == wanted {
            deliver_entry(&self.partial, deliver);
            self.partial.clear();
        }
        Ok(taken)
    }
}

/// The size of the length and frame that `bytes` start with, or just of the length until that has come.
fn wanted_bytes(bytes: &[u8]) -> Result<usize, StreamError> {
    match bytes.first_chunk().map(|&length| u32::from_le_bytes(length)) {
        None | Some(PROBE) => Ok(LENGTH_BYTES),
        Some(PADDED_PROBE) => Ok(LENGTH_BYTES + PADDING_BYTES),
        Some(length) if length as usize <= MAX_FRAME_BYTES => Ok(LENGTH_BYTES + length as usize),
        Some(length) => Err(StreamError::Oversized(length)),
    }
}

fn deliver_entry(entry: &[u8], deliver: &mut impl FnMut(&[u8])) {
    let (length, frame) = entry.split_at(LENGTH_BYTES);
    if length != PROBE.to_le_bytes() && length != PADDED_PROBE.to_le_bytes() {
        deliver(frame);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn length_alone_takes_no_memory() {
        let data = &[&(MAX_FRAME_BYTES as u32).to_le_bytes()[..], &[7; 1000]].concat();
        let segment = Segment { offset: 0, after_gap: false, feedback: Feedback::default(), data };
        let mut receiver = Receiver::default();
        receiver.handle_segment(&segment, |_| panic!("nothing is whole")).unwrap();
        assert!(receiver.partial.capacity() <= 2 * data.len());
    }

    #[test]
    fn silent_lane_keeps_no_room_for_frames() {
        let frame = [&1000u32.to_le_bytes()[..], &[7; 1000]].concat();
        let (mut receiver, mut rest) = (Receiver::default(), &frame[..]);
        while !rest.is_empty() {
            rest = &rest[receiver.gather(rest, &mut |_| {}).unwrap()..];
        }
        (0..2).for_each(|_| receiver.trim());
        assert_eq!(receiver.partial.capacity(), 0);
    }
}
