//! Messages on a byte stream: a 32-bit little-endian length, then that many bytes of postcard.
//!
//! A frame that is too long, cut short or not understood ends the connection. Memory is taken as a
//! frame's bytes arrive, never on the word of its length.
//!
//! This file is part of the wire format: see `make protocol`.

use std::io::{self, Read, Write};

use serde::Serialize;
use serde::de::DeserializeOwned;

/// The longest frame, which has room for the view of the largest guest.
pub const MAX_FRAME_BYTES: usize = 32 << 20;

const LENGTH_BYTES: usize = size_of::<u32>();

/// Why a message could not be sent or received.
#[derive(Debug, thiserror::Error)]
pub enum WireError {
    /// The other end closed the connection between two frames.
    #[error("the connection was closed")]
    Closed,
    /// The connection failed, timed out, or ended inside a frame.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// A frame is longer than [`MAX_FRAME_BYTES`].
    #[error("a frame of {0} bytes is too long")]
    TooLong(usize),
    /// A frame does not hold exactly one message.
    #[error("a frame is not a message of this version")]
    Malformed,
}

/// Writes one message and flushes it.
pub fn send(stream: &mut impl Write, message: &impl Serialize) -> Result<(), WireError> {
    let mut frame = postcard::to_extend(message, vec![0; LENGTH_BYTES]).map_err(|_| WireError::Malformed)?;
    let length = checked(frame.len() - LENGTH_BYTES)?;
    frame[..LENGTH_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
    stream.write_all(&frame)?;
    Ok(stream.flush()?)
}

/// Reads one message.
pub fn receive<T: DeserializeOwned>(stream: &mut impl Read) -> Result<T, WireError> {
    let header = read_up_to(stream, LENGTH_BYTES)?;
    if header.is_empty() {
        return Err(WireError::Closed);
    }
    let length = checked(u32::from_le_bytes(header.try_into().map_err(|_| cut_short())?) as usize)?;
    let body = read_up_to(stream, length)?;
    if body.len() < length {
        return Err(cut_short());
    }
    match postcard::take_from_bytes(&body) {
        Ok((message, [])) => Ok(message),
        _ => Err(WireError::Malformed),
    }
}

fn checked(length: usize) -> Result<usize, WireError> {
    if length <= MAX_FRAME_BYTES { Ok(length) } else { Err(WireError::TooLong(length)) }
}

fn cut_short() -> WireError {
    io::Error::from(io::ErrorKind::UnexpectedEof).into()
}

fn read_up_to(stream: &mut impl Read, length: usize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(length.min(1 << 20));
    stream.take(length as u64).read_to_end(&mut bytes)?;
    Ok(bytes)
}
