//! Cutting a checkpoint into pieces, so that the data which the devices hold goes to each keeper once.
//!
//! A write or a run of output stays in the board for several cuts, in a buffer that never changes. The last checkpoint's buffers are held
//! here, so their addresses cannot be used again, and bytes at such an address are the very bytes that were sent. Keepers do not change
//! within a view, and each has committed the last checkpoint before it takes a piece of the next.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::ops::Range;

use bytes::Bytes;
use spanvm_planted::planted;

use super::{Saved, SavedState};
use crate::wire::PIECE_BYTES;

/// A shorter buffer is sent again, among its neighbours.
const LEAST_SHARED_BYTES: usize = 512;

/// The next part of a checkpoint.
pub(crate) enum Piece {
    New(Bytes),
    /// A range of the last checkpoint.
    Repeat(Range<usize>),
}

/// The buffers of the devices' last checkpoint in this view, by their addresses, and the offset of each in it.
#[derive(Default)]
pub(super) struct SentBuffers(BTreeMap<usize, (usize, Bytes)>);

struct Encoder<'a, F> {
    last: &'a SentBuffers,
    /// The buffers that have yet to be met, by their addresses.
    expected: BTreeMap<usize, Bytes>,
    sent: SentBuffers,
    /// What has been written since the last piece, which ends at `offset`.
    loose: Vec<u8>,
    offset: usize,
    take: F,
}

impl SentBuffers {
    /// Hands over each piece with its offset.
    pub fn encode(&mut self, saved: &Saved, take: impl FnMut(usize, Piece)) {
        let board = if let SavedState::Devices(board) = &saved.state { Some(board) } else { None };
        let buffers =
            board.iter().flat_map(|it| it.shared_buffers()).filter(|it| it.len() >= LEAST_SHARED_BYTES);
        let expected = buffers.map(|buffer| (buffer.as_ptr().addr(), buffer.clone())).collect();
        let (sent, loose, offset) = Default::default();
        let mut encoder = Encoder { last: self, expected, sent, loose, offset, take };
        postcard::to_io(saved, &mut encoder).expect("it is plain data");
        encoder.end_piece();
        if board.is_some() {
            *self = encoder.sent;
        }
    }

    /// Where the last checkpoint has a buffer's bytes. A stream's oldest run may have lost its start since then.
    fn find(&self, buffer: &Bytes) -> Option<Range<usize>> {
        let (address, (offset, sent)) = self.0.range(..=buffer.as_ptr().addr()).next_back()?;
        let skipped = buffer.as_ptr().addr() - address;
        let start = offset + skipped - usize::from(planted("shifted-repeat"));
        (skipped + buffer.len() <= sent.len()).then_some(start..start + buffer.len())
    }
}

impl<F: FnMut(usize, Piece)> Encoder<'_, F> {
    fn end_piece(&mut self) {
        let loose = std::mem::take(&mut self.loose);
        let bytes = loose.len();
        if bytes > 0 {
            (self.take)(self.offset, Piece::New(loose.into()));
            self.offset += bytes;
        }
    }

    fn add_buffer(&mut self, buffer: Bytes) {
        self.end_piece();
        let (offset, bytes) = (self.offset, buffer.len());
        (self.take)(
            offset,
            self.last.find(&buffer).map_or_else(|| Piece::New(buffer.clone()), Piece::Repeat),
        );
        self.sent.0.insert(buffer.as_ptr().addr(), (offset, buffer));
        self.offset += bytes;
    }
}

impl<F: FnMut(usize, Piece)> Write for Encoder<'_, F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let buffer =
            (bytes.len() >= LEAST_SHARED_BYTES).then(|| self.expected.remove(&bytes.as_ptr().addr()));
        if let Some(buffer) = buffer.flatten().filter(|it| it.len() == bytes.len()) {
            self.add_buffer(buffer);
            return Ok(bytes.len());
        }
        let count = bytes.len().min(PIECE_BYTES - self.loose.len());
        self.loose.extend_from_slice(&bytes[..count]);
        if self.loose.len() == PIECE_BYTES {
            self.end_piece();
        }
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
