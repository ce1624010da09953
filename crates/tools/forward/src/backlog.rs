//! The guest's frames on their way to the gateway's thread. Those beyond its budget are lost, as on any network.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, TryRecvError};

const MAX_FRAMES: usize = 8192;
/// Room for that many of Ethernet's length. A guest may send frames of 64 KiB.
const MAX_BYTES: usize = 16 << 20;

pub struct Sender(mpsc::SyncSender<Vec<u8>>, Arc<AtomicUsize>);
pub struct Receiver(mpsc::Receiver<Vec<u8>>, Arc<AtomicUsize>);

/// Both ends share the count of the bytes that wait.
pub fn new() -> (Sender, Receiver) {
    let ((sender, receiver), bytes) = (mpsc::sync_channel(MAX_FRAMES), Arc::<AtomicUsize>::default());
    (Sender(sender, bytes.clone()), Receiver(receiver, bytes))
}

impl Sender {
    /// False if the frame is lost.
    pub fn offer(&self, frame: &[u8]) -> bool {
        let Self(frames, bytes) = self;
        let fits = bytes.fetch_add(frame.len(), Ordering::Relaxed) + frame.len() <= MAX_BYTES;
        let is_taken = fits && frames.try_send(frame.to_vec()).is_ok();
        if !is_taken {
            bytes.fetch_sub(frame.len(), Ordering::Relaxed);
        }
        is_taken
    }
}

impl Receiver {
    pub fn take(&self) -> Result<Vec<u8>, TryRecvError> {
        let Self(frames, bytes) = self;
        frames.try_recv().inspect(|frame| _ = bytes.fetch_sub(frame.len(), Ordering::Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_frames_are_held_to_a_budget_that_comes_back() {
        let (sender, receiver) = new();
        for (frame_bytes, expected) in [(64 << 10, 256), (1514, MAX_FRAMES), (64 << 10, 256)] {
            (0..2 * MAX_FRAMES).for_each(|_| _ = sender.offer(&vec![0; frame_bytes]));
            assert_eq!(std::iter::from_fn(|| receiver.take().ok()).count(), expected);
        }
    }
}
