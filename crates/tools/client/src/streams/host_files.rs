//! Serving `--share`, on threads of its own, so that a slow file server holds up nothing else.
//!
//! Many programs take a failed read for the end of the file, and go on to a wrong answer. So a job is not told of one. The
//! client ends instead, and the request waits in the guest for the next client, by when the fault may have been mended.
//!
//! The board bounds the requests that the guest waits for, but a reset abandons them all, and the client is not told. If the
//! guest waits for one request, it waits for every later one that has no reply yet. So whatever exceeds the board's bounds
//! here is the oldest, and has been abandoned, or asked again in a later session. It is dropped.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::fs::{self, File};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{io, thread};

use parking_lot::{Condvar, Mutex};
use spanvm_board::{FsRequest, MAX_FS_PENDING_BYTES, MAX_FS_PENDING_REQUESTS, MAX_FS_REPLY_BYTES};
use spanvm_hostfs::{HostFiles, Witness};
use spanvm_job::{Remark, printable};

use super::notice::{Notice, Notifier};
use super::protected::Protected;
use crate::record::run::Run;
use crate::{Error, StateFolder, say};

const THREADS: usize = 8;
/// Listing a folder may read thousands of links.
const MOST_REMARKS: usize = 10;

/// A request, the ids that had come in a row before it, and what to do with the reply.
type Task = (FsRequest, Range<u64>, Box<dyn FnOnce(Vec<u8>) + Send>);

#[derive(Clone)]
pub(crate) struct FileServer(Arc<Shared>);

struct Shared {
    files: HostFiles,
    tasks: Mutex<VecDeque<Task>>,
    has_tasks: Condvar,
    /// The latest ids that have come in a row.
    row: Mutex<Range<u64>>,
    /// Once this is set, no reply leaves.
    is_over: Arc<AtomicBool>,
}

/// Replies that wait to be sent, by their request's id.
#[derive(Default)]
pub(crate) struct Replies(BTreeMap<u64, Vec<u8>>);

struct Reporter {
    state: StateFolder,
    has_job: bool,
    is_over: Arc<AtomicBool>,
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
        let (is_over, remarked_on) = Default::default();
        let reporter =
            Reporter { state: state.clone(), has_job: run.has_job, is_over, remarked_on, notifier };
        for share in run.shares.iter().filter(|_| reporter.holds_errors()) {
            fs::metadata(&share.source).map_err(|reason| Error::shared_file(&share.source, &reason))?;
        }
        let is_over = reporter.is_over.clone();
        let names = state.streams().join("shared-names");
        let secrets = Protected::new(&[]).with_run(state, run).secrets;
        let files = HostFiles::new(run.shares.clone(), run.inputs.clone(), &secrets, &names, reporter)
            .map(|files| files.with_input_sources(run.sources.inputs.clone()));
        let (files, tasks, has_tasks) =
            (files.map_err(Error::file("open", &names))?, Mutex::default(), Condvar::new());
        let shared = Arc::new(Shared { files, tasks, has_tasks, row: Mutex::default(), is_over });
        for shared in std::iter::repeat_n(shared.clone(), THREADS) {
            thread::spawn(move || shared.serve());
        }
        Ok(Some(Self(shared)))
    }

    pub fn submit(&self, request: FsRequest, deliver: impl FnOnce(Vec<u8>) + Send + 'static) {
        let (mut tasks, mut row) = (self.0.tasks.lock(), self.0.row.lock());
        let before = row.clone();
        *row = row_start(&before, request.id)..request.id.saturating_add(1);
        if tasks.len() >= MAX_FS_PENDING_REQUESTS {
            tasks.pop_front();
        }
        tasks.push_back((request, before, Box::new(deliver)));
        self.0.has_tasks.notify_one();
    }

    /// Answers no more, and leaves the rest to the next client.
    pub fn finish(&self) {
        self.0.is_over.store(true, Ordering::SeqCst);
        // Without the seal, a client on another machine goes on only with files that have not been touched.
        let _ = self.0.files.seal();
    }
}

/// The id since which none has been skipped.
fn row_start(before: &Range<u64>, id: u64) -> u64 {
    if id == before.end { before.start } else { id }
}

impl Shared {
    fn serve(&self) {
        while !self.is_over.load(Ordering::SeqCst) {
            let mut tasks = self.tasks.lock();
            self.has_tasks.wait_while(&mut tasks, |tasks| tasks.is_empty());
            let (request, before, deliver) = tasks.pop_front().expect("it is not empty");
            let seen_from = row_start(&before, request.id);
            if request.id == seen_from {
                self.files.handle_break((!before.is_empty()).then_some(before.end), request.id);
            }
            drop(tasks);
            self.files.count_request(request.id, seen_from);
            let reply = self.files.answer(
                request.id,
                &request.bytes,
                MAX_FS_REPLY_BYTES.min(request.reply_room as usize),
            );
            if !self.is_over.load(Ordering::SeqCst) {
                deliver(reply);
            }
        }
    }
}

impl Replies {
    pub fn push(&mut self, id: u64, mut reply: Vec<u8>) {
        reply.shrink_to_fit();
        self.0.insert(id, reply);
        while self.0.len() > MAX_FS_PENDING_REQUESTS
            || self.0.values().map(Vec::len).sum::<usize>() > MAX_FS_PENDING_BYTES
        {
            self.0.pop_first();
        }
    }

    pub fn take(&mut self) -> BTreeMap<u64, Vec<u8>> {
        std::mem::take(&mut self.0)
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

    fn passes_errors(&self) -> bool {
        !self.holds_errors()
    }

    fn handle_failed_read(&self, path: &Path, reason: &io::Error) {
        let error = Error::shared_file(path, reason);
        if self.holds_errors() {
            if !self.is_over.swap(true, Ordering::SeqCst) {
                self.notifier.send(Notice::Failed(error));
            }
        } else if let Error::SharedFile { reason, .. } = error {
            self.remark(path, format_args!("the guest could not read {}: {reason}", path.display()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replies_to_abandoned_requests_make_room_for_the_newest() {
        for (bytes, kept) in [(16, MAX_FS_PENDING_REQUESTS), (1 << 20, MAX_FS_PENDING_BYTES >> 20)] {
            let mut replies = Replies::default();
            (0..300).rev().for_each(|id| replies.push(id, vec![0; bytes]));
            assert!(replies.take().into_keys().eq(300 - kept as u64..300));
        }
    }
}
