//! What a client's other threads tell its main one, which waits for the first reason to end.

use std::sync::mpsc::{self, Receiver, Sender};

use spanvm_board::StreamId;

use crate::Error;
use crate::host::terminal::Escape;

pub(crate) enum Notice {
    /// The loading of a new guest is over, for good or ill.
    Loaded,
    Signal(i32),
    Escape(Escape),
    /// The job has ended, or the guest has halted, with this exit status.
    Finished(u8),
    /// A [pipe has closed](crate::streams::pipe_end). The main thread answers once no signal is ahead of that.
    PipeClosed(Sender<()>),
    /// Whatever read the job's output has gone, and the rest of it is dropped.
    ReaderGone(StreamId),
    /// The guest has lost its nodes, and enough are back with its redo logs. The main thread answers whether to look for it again.
    NodesBack(Sender<bool>),
    Failed(Error),
}

#[derive(Clone)]
pub(crate) struct Notifier(Sender<Notice>);

impl Notifier {
    pub fn with_inbox() -> (Self, Receiver<Notice>) {
        let (sender, inbox) = mpsc::channel();
        (Self(sender), inbox)
    }

    pub fn send(&self, notice: Notice) {
        // If the main thread no longer listens, it has had its reason to end.
        let _ = self.0.send(notice);
    }
}
