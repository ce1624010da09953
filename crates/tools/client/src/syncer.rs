//! Syncing a file that takes a stream's output, so that the guest may forget that output.
//!
//! It has a thread of its own, so a slow disk delays no output until the guest has no more room to hold it back.

use std::fs::File;
use std::io;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::{Duration, Instant};

use spanvm_board::STREAM_BUFFER_BYTES;

/// A trickle of lines costs one sync in this time.
const GATHERING_TIME: Duration = Duration::from_secs(1);
const GATHERING_BYTES: u64 = STREAM_BUFFER_BYTES as u64 / 4;

/// Its thread ends soon after it is dropped.
pub(crate) struct Syncer(Sender<u64>);

impl Syncer {
    /// `on_sync` is given the offset before which the stream is on disk.
    pub fn start(file: File, on_sync: impl Fn(io::Result<u64>) + Send + 'static) -> Self {
        let (sender, offsets) = mpsc::channel();
        thread::spawn(move || {
            let mut synced = 0;
            while let Some(written) = gather(&offsets, synced) {
                // A second try could succeed although the data is lost.
                if let Err(error) = sync(&file) {
                    return on_sync(Err(error));
                }
                synced = written;
                on_sync(Ok(synced));
            }
        });
        Self(sender)
    }

    /// Says that the stream has been written up to `offset`.
    pub fn handle_write(&self, offset: u64) {
        let _ = self.0.send(offset);
    }
}

/// Waits until a sync is worth its cost, and returns the newest offset.
fn gather(offsets: &Receiver<u64>, synced: u64) -> Option<u64> {
    let mut written = offsets.recv().ok()?;
    let deadline = Instant::now() + GATHERING_TIME;
    while written.saturating_sub(synced) < GATHERING_BYTES
        && let Some(left) = deadline.checked_duration_since(Instant::now())
        && let Ok(offset) = offsets.recv_timeout(left)
    {
        written = offset;
    }
    Some(offsets.try_iter().last().unwrap_or(written))
}

/// Some file systems have nothing to sync, and say so with an error.
fn sync(file: &File) -> io::Result<()> {
    match file.sync_data() {
        Err(error) if matches!(error.kind(), io::ErrorKind::InvalidInput | io::ErrorKind::Unsupported) => {
            Ok(())
        }
        outcome => outcome,
    }
}
