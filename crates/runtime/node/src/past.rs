//! The guests that this folder's nodes were members of to the last, each with its last view.
//!
//! That is what lets a client call a guest lost once its nodes have been started again. A node with an empty folder knows nothing
//! of the guest, which may have moved on. Neither does one that was drained or evicted, so it forgets the guest.
//!
//! One thread writes the file, since the disk may hang. The file is one sector, which is written over, so a loss of power or a full
//! disk leaves it whole. If it is missing, a loss takes the user's force.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{self, Sender};
use std::time::Duration;

use parking_lot::Mutex;
use spanvm_control::folder::{NodeFolder, load_json, save_json};
use spanvm_disk::RunId;
use spanvm_units::ViewId;

use crate::node::Node;

const SECTOR_BYTES: usize = 512;
/// So many fit in a sector.
const MOST_GUESTS: usize = 10;
const INTERVAL: Duration = Duration::from_millis(50);
const FORGETTING_PATIENCE: Duration = Duration::from_secs(1);

pub(crate) struct Past {
    /// What earlier lives left, newest first.
    pub guests: Vec<(RunId, ViewId)>,
    /// The guests that they were told are over, and not lost, newest first.
    pub stopped: Vec<RunId>,
    /// The guest that a client has begun to load here.
    loaded: Mutex<Option<RunId>>,
    /// Once this node has been dropped, who waits for the file to say so.
    dropped: Mutex<Option<Sender<()>>>,
}

impl Past {
    pub fn of(folder: &NodeFolder) -> Self {
        let guests = load_json(&folder.past()).unwrap_or_default();
        let stopped = load_json(&folder.stopped()).unwrap_or_default();
        Self { guests, stopped, loaded: None.into(), dropped: None.into() }
    }

    /// Notes for later lives whether a guest was stopped.
    pub fn note_stopped(&self, folder: &NodeFolder, run: RunId, is_stopped: bool) -> io::Result<()> {
        let others = self.stopped.iter().copied().filter(|&other| other != run);
        let stopped = is_stopped.then_some(run).into_iter().chain(others).take(MOST_GUESTS);
        save_json(&folder.stopped(), &Vec::from_iter(stopped))
    }

    pub fn handle_loading(&self, run: RunId) {
        *self.loaded.lock() = Some(run);
    }

    /// The guest has gone on without this node.
    pub fn forget_guest(&self) {
        let (sender, done) = mpsc::channel();
        *self.dropped.lock() = Some(sender);
        let _ = done.recv_timeout(FORGETTING_PATIENCE);
    }
}

/// Keeps the file up to date, until this node is dropped.
pub(crate) fn watch(node: &Node) {
    let mut noted = None;
    loop {
        std::thread::sleep(INTERVAL);
        // Its end tells whoever waits.
        let dropped = node.past.dropped.lock().take();
        let loaded = node.past.loaded.lock().map(|run| (run, ViewId::default()));
        let member = node.guest().and_then(|(run, guest)| Some((run, guest.view()?.id)));
        let Some((run, view)) = member.or(loaded).or(noted) else { continue };
        if noted.replace((run, view)) != noted || dropped.is_some() {
            let others = node.past.guests.iter().copied().filter(|&(other, _)| other != run);
            let guests = noted.filter(|_| dropped.is_none()).into_iter().chain(others).take(MOST_GUESTS);
            let mut saved = save(node, &Vec::from_iter(guests));
            // The guest has outlived a stop that reached too few members.
            if node.past.stopped.contains(&run) {
                saved = saved.and(node.past.note_stopped(&node.folder(), run, false));
            }
            if let Err(error) = saved {
                tracing::warn!("cannot note its part in run {run}: {error}");
            }
        }
        if dropped.is_some() {
            return;
        }
    }
}

fn save(node: &Node, guests: &[(RunId, ViewId)]) -> io::Result<()> {
    let file = File::options().write(true).create(true).truncate(false).open(node.folder().past())?;
    file.write_all_at(format!("{:SECTOR_BYTES$}", serde_json::to_string(guests)?).as_bytes(), 0)?;
    // Nobody starts such a node again after a loss of power, and one disk may have a thousand of them.
    if !node.options.once {
        // The next view must not wait behind a slow sync.
        let folder = File::open(&node.folder().0)?;
        let sync = move || file.sync_all().and_then(|()| folder.sync_all());
        // Linux refuses a new thread while the node starts its next life, and a panic would end that life too.
        std::thread::Builder::new()
            .spawn(move || sync().inspect_err(|error| tracing::warn!("cannot sync its past: {error}")))?;
    }
    Ok(())
}
