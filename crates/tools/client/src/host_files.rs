//! Serving `--share`, on threads of its own, so that a slow file server holds up nothing else.
//!
//! Many programs take a failed read for the end of the file, and go on to a wrong answer. So a job is not told of one. The
//! client ends instead, and the request waits in the guest for the next client, by when the fault may have been mended.

use std::collections::HashSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Sender};
use std::{io, thread};

use parking_lot::Mutex;
use spanvm_board::{FsRequest, MAX_FS_REPLY_BYTES};
use spanvm_hostfs::{HostFiles, Witness};
use spanvm_job::{Remark, printable};

use crate::notice::{Notice, Notifier};
use crate::protected::Protected;
use crate::state::Run;
use crate::{Error, StateFolder, say};

const THREADS: usize = 8;
/// Listing a folder may read thousands of links.
const MOST_REMARKS: usize = 10;

/// A request, and what to do with its reply. The board's bound on requests bounds the queue of these.
type Task = (FsRequest, Box<dyn FnOnce(Vec<u8>) + Send>);

#[derive(Clone)]
pub(crate) struct FileServer {
    tasks: Sender<Task>,
}

struct Reporter {
    state: StateFolder,
    has_job: bool,
    has_failed: Arc<AtomicBool>,
    remarked_on: Mutex<HashSet<PathBuf>>,
    notifier: Notifier,
}

/// From now on, whichever client the run has, its job is given the error when a shared file cannot be read.
pub fn pass_read_errors(state: &StateFolder) -> Result<(), Error> {
    let marker = passing_marker(state);
    state.check_private()?;
    File::create(&marker).map(drop).map_err(Error::file("write", &marker))
}

fn passing_marker(state: &StateFolder) -> PathBuf {
    state.streams().join("pass-read-errors")
}

impl FileServer {
    /// Returns `None` if the run shares nothing.
    pub fn start(state: &StateFolder, run: &Run, notifier: Notifier) -> Result<Option<Self>, Error> {
        if run.shares.is_empty() {
            return Ok(None);
        }
        let (has_failed, remarked_on) = Default::default();
        let reporter =
            Reporter { state: state.clone(), has_job: run.has_job, has_failed, remarked_on, notifier };
        for share in run.shares.iter().filter(|_| reporter.holds_errors()) {
            fs::metadata(&share.source).map_err(|reason| Error::shared_file(&share.source, &reason))?;
        }
        let has_failed = reporter.has_failed.clone();
        let names = state.streams().join("shared-names");
        let files = HostFiles::new(
            run.shares.clone(),
            &Protected::new(&[]).with_run(state, run).secrets,
            &names,
            reporter,
        );
        let files = Arc::new(files.map_err(Error::file("open", &names))?);
        let (tasks, queue) = mpsc::channel::<Task>();
        let queue = Arc::new(Mutex::new(queue));
        for _ in 0..THREADS {
            let (files, queue, has_failed) = (files.clone(), queue.clone(), has_failed.clone());
            thread::spawn(move || {
                for (request, deliver) in std::iter::from_fn(|| queue.lock().recv().ok()) {
                    let reply =
                        files.answer(&request.bytes, MAX_FS_REPLY_BYTES.min(request.reply_room as usize));
                    if !has_failed.load(Ordering::SeqCst) {
                        deliver(reply);
                    }
                }
            });
        }
        Ok(Some(Self { tasks }))
    }

    pub fn submit(&self, request: FsRequest, deliver: impl FnOnce(Vec<u8>) + Send + 'static) {
        self.tasks.send((request, Box::new(deliver))).expect("the threads outlive every sender");
    }
}

impl Reporter {
    fn holds_errors(&self) -> bool {
        self.has_job && !passing_marker(&self.state).exists()
    }

    fn remark(&self, subject: &Path, words: impl ToString) {
        let mut remarked_on = self.remarked_on.lock();
        if remarked_on.len() < MOST_REMARKS && remarked_on.insert(subject.to_owned()) {
            say(printable(words.to_string().as_bytes()));
        }
    }
}

impl Witness for Reporter {
    fn handle_link_leading_out(&self, link: &Path, target: &Path) {
        self.remark(link, Remark::LinkDangles { link: link.to_owned(), target: target.to_owned() });
    }

    fn handle_failed_read(&self, path: &Path, reason: &io::Error) {
        let error = Error::shared_file(path, reason);
        if self.holds_errors() {
            self.has_failed.store(true, Ordering::SeqCst);
            self.notifier.send(Notice::Failed(error));
        } else if let Error::SharedFile { reason, .. } = error {
            self.remark(path, format_args!("the guest could not read {}: {reason}", path.display()));
        }
    }
}
