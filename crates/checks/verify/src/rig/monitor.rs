//! An operator's monitoring, which asks for `status` so often that it sees a state that lasts for milliseconds.

use std::sync::mpsc::{self, Sender, TryRecvError};
use std::thread;

use super::Cluster;
use crate::history::{Event, Recorder, Status};

/// Each keeps a core busy, so a small machine has fewer.
const MOST_ASKERS: usize = 6;

/// Dropping it ends the questions.
pub(crate) struct Monitor {
    _askers: Vec<Sender<()>>,
}

impl Monitor {
    /// Half of the questions go by the client's state folder, and half by the nodes' addresses.
    pub fn start(cluster: &Cluster, recorder: &Recorder) -> Self {
        let asker = |number| {
            let mut command =
                if number % 2 == 0 { cluster.client_command("status") } else { cluster.command("status") };
            command.arg("--json");
            let ((asking, ended), recorder) = (mpsc::channel(), recorder.clone());
            thread::spawn(move || {
                while ended.try_recv() == Err(TryRecvError::Empty) {
                    let output = command.output().map(|output| output.stdout).unwrap_or_default();
                    if let Ok(Status { state, detail, .. }) = serde_json::from_slice(&output) {
                        recorder.record(Event::Glimpsed { state, detail });
                    }
                }
            });
            asking
        };
        let cores = thread::available_parallelism().map_or(1, usize::from);
        Self { _askers: (0..cores.div_ceil(2).min(MOST_ASKERS)).map(asker).collect() }
    }
}
