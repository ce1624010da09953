//! One job, from the host's side.
//!
//! Output has its effect, then the progress is saved, and only then may the guest forget it. So a kill at any
//! moment loses none. It can repeat the one piece of standard output or error that was being written.
//!
//! Results must outlive this machine's power too. The guest forgets them only once they are synced, and the next
//! client has it repeat the rest. It never forgets how the job ended, so a folder of any age will do to learn that.
//!
//! Every method takes `&self`, and each stream has a lock of its own, so a slow reader of standard output holds
//! up nothing else.

use std::fs;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

use crate::delivered::{DELIVERED_FILE, Delivered};
use crate::progress::{Progress, ProgressFile, SIGNAL_BITS, Stop};
use crate::record::{self, Kind, Record};
use crate::request::{SavedRequest, Script};
use crate::results::MOST_REMARKS;
use crate::stdin::{self, Spool};
use crate::{
    Destination, JobError, OWN_ERROR, Phase, Remark, Request, Results, Stream, Workdir, if_present, printable,
};

pub(crate) const REQUEST_FILE: &str = "request";
pub(crate) const PROGRESS_FILE: &str = "progress";
const STDIN_FILE: &str = "stdin";
/// Exists once a result has been left out or renamed, so that no later client takes the job for a success.
pub(crate) const UNDELIVERED_FILE: &str = "undelivered";
/// The guest's count of what has stayed on its root disk, if anything has.
pub(crate) const TALLY_FILE: &str = "tally";
/// The smallest of those files, as a tar archive.
pub(crate) const ARCHIVE_FILE: &str = "stayed.tar";
/// Twice what the runner sends at most.
const MOST_ARCHIVE_BYTES: u64 = 16 << 20;
/// The most memory that the guest has had in use, once the job has ended.
pub(crate) const PEAK_FILE: &str = "peak";
/// Exists if some of that is in `/dev/shm`.
pub(crate) const MEMORY_FILE: &str = "in-memory";
/// The [`Workdir`], if the job has one.
pub(crate) const WORKDIR_FILE: &str = "workdir";
/// Exists once the job's changes to that are all made and synced.
const MERGED_FILE: &str = "merged";
/// Half of the least that the guest can hold back, so that it goes on sending during a sync.
const UNSYNCED_BYTES: u64 = 512 << 10;
/// Records of data that have come at once are written together, up to so much. The guest can hold back this and the above.
const JOINED_BYTES: usize = 128 << 10;

/// A job, and the only client of it.
pub struct Job {
    folder: PathBuf,
    script: Script,
    out: Option<Destination>,
    results: Option<Results>,
    /// Set at the first result. It takes the place of `results` if that folder had been moved.
    reopened: OnceLock<Option<Results>>,
    delivered: Mutex<Delivered>,
    /// The `--workdir` and the folder that takes its changes, from the first of those.
    draft: OnceLock<(Workdir, Results)>,
    /// What there is to say about the inputs, until that is taken.
    remarks: Mutex<Vec<Remark>>,
    spool: Spool,
    /// For each stream, output that has arrived but is not settled: the start of a record. Held while that
    /// stream's output is handled, and taken before `state`.
    unsettled: [Mutex<Vec<u8>>; 3],
    state: Mutex<State>,
    changed: Condvar,
}

/// Why the `--out` folder may lack what a job has made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Shortfall {
    #[error("the command left files in /job/out, and no --out was given to put them in")]
    NotAskedFor,
    #[error("the command made files, but none in /job/out that holds anything, so --out lacks its work")]
    Elsewhere,
    #[error("not every result has reached the host under its own name")]
    Undelivered,
}

struct State {
    progress: Progress,
    file: ProgressFile,
    received: [u64; 3],
    /// How much of the job stream the guest may forget.
    synced: u64,
    /// Whether the next client may begin after the record that made the current file.
    replays_within_file: bool,
    stdin_acknowledged: u64,
    /// How much of it the command has read, once the guest has told this client.
    stdin_read: Option<u64>,
    /// Whether the guest must stay on once the job has ended, since the job has left files in its memory.
    holds_power: bool,
    changes: u64,
}

impl Job {
    /// Starts a job whose state is kept in `folder`, in place of any that was there. The inputs and the `--out`
    /// folder are checked now, so call this before the guest boots.
    pub fn create(folder: &Path, request: &Request) -> Result<Self, JobError> {
        let progress = Progress { stdin_closed: request.unreadable.is_some(), ..Progress::default() };
        let workdir =
            request.workdir.as_ref().map(|workdir| workdir.encode(&request.reserved)).transpose()?;
        let (request, remarks) = SavedRequest::new(request)?;
        fs::create_dir_all(folder).map_err(JobError::state(folder))?;
        let file = ProgressFile::lock(&folder.join(PROGRESS_FILE))?;
        file.save(&progress)?;
        for name in [
            DELIVERED_FILE,
            UNDELIVERED_FILE,
            TALLY_FILE,
            ARCHIVE_FILE,
            MEMORY_FILE,
            PEAK_FILE,
            WORKDIR_FILE,
            MERGED_FILE,
        ] {
            if_present(fs::remove_file(folder.join(name))).map_err(JobError::state(folder))?;
        }
        // A spool's length says how much input there has been, so an earlier job's must go.
        Spool::open(&folder.join(STDIN_FILE))?.set_len(0)?;
        let bytes = postcard::to_stdvec(&request).expect("plain data can be serialized");
        let write = |mut file: fs::File| file.write_all(&bytes).and_then(|()| file.sync_all());
        fs::File::create(folder.join(REQUEST_FILE)).and_then(write).map_err(JobError::state(folder))?;
        let job = Self::open(folder, request, file, progress)?;
        workdir.iter().try_for_each(|bytes| job.write_note(WORKDIR_FILE, bytes))?;
        *job.remarks.lock() = remarks;
        job.results.iter().try_for_each(|results| results.mark_incomplete(false))?;
        for name in [STDIN_FILE, PROGRESS_FILE, ".", ".."] {
            fs::File::open(folder.join(name))
                .and_then(|it| it.sync_all())
                .map_err(JobError::state(folder))?;
        }
        Ok(job)
    }

    /// Takes over the job that an earlier client left in `folder`.
    pub fn resume(folder: &Path) -> Result<Self, JobError> {
        let mut file = ProgressFile::lock(&folder.join(PROGRESS_FILE))?;
        let mut progress = file.load()?;
        progress.settled[Stream::Job.index()] = progress.replay_from;
        let request = fs::read(folder.join(REQUEST_FILE))
            .and_then(|bytes| {
                let request = postcard::from_bytes::<SavedRequest>(&bytes).ok();
                request.filter(|request| request.script.is_whole()).ok_or(io::ErrorKind::InvalidData.into())
            })
            .map_err(JobError::state(folder))?;
        let job = Self::open(folder, request, file, progress)?;
        if let Some(results) = job.results().filter(|_| progress.announced == Phase::Running) {
            job.delivered.lock().check(results)?;
        }
        // A kill may have left the count behind the spool, and a loss of power ahead of it.
        job.count_stdin(job.spool.len()?)?;
        Ok(job)
    }

    fn results(&self) -> Option<&Results> {
        self.reopened.get().and_then(Option::as_ref).or(self.results.as_ref())
    }

    /// Until its first result, a client follows the path of `--out`, and not a folder that was moved from there.
    fn follow_out(&self) -> Result<(), JobError> {
        if let (None, Some(results), Some(out)) = (self.reopened.get(), &self.results, &self.out) {
            let reopened = (!results.is_in_place()?).then(|| Results::open(out)).transpose()?;
            reopened.iter().try_for_each(|results| self.delivered.lock().check(results))?;
            self.reopened.get_or_init(|| reopened);
        }
        Ok(())
    }

    fn write_note(&self, name: &str, contents: &[u8]) -> Result<(), JobError> {
        let note = self.folder.join(name);
        let write = |mut file: fs::File| file.write_all(contents).and_then(|()| file.sync_all());
        let written = fs::File::create(&note).and_then(write);
        written.and_then(|()| fs::File::open(&self.folder)?.sync_all()).map_err(JobError::state(&note))
    }

    fn open(
        folder: &Path,
        request: SavedRequest,
        file: ProgressFile,
        progress: Progress,
    ) -> Result<Self, JobError> {
        let state = State {
            progress,
            file,
            received: progress.settled,
            synced: 0,
            replays_within_file: true,
            stdin_acknowledged: 0,
            stdin_read: None,
            holds_power: Self::has_files_in_memory(folder),
            changes: 0,
        };
        Ok(Self {
            folder: folder.to_owned(),
            script: request.script,
            results: request.out.as_ref().map(Results::open).transpose()?,
            out: request.out,
            reopened: OnceLock::new(),
            draft: OnceLock::new(),
            delivered: Mutex::new(Delivered::of_job(folder)),
            remarks: Mutex::default(),
            spool: Spool::open(&folder.join(STDIN_FILE))?,
            unsettled: Default::default(),
            state: Mutex::new(state),
            changed: Condvar::new(),
        })
    }

    /// The stage that the job is at.
    pub fn phase(&self) -> Phase {
        self.progress().phase()
    }

    /// How many bytes of the job stream's input come before the command starts, for a progress bar.
    pub fn request_bytes(&self) -> u64 {
        self.script.len()
    }

    /// Waits until the count of changes is not `seen`, and returns it. New input and a new phase are changes.
    pub fn wait_for_change(&self, seen: u64, timeout: Duration) -> u64 {
        let mut state = self.state.lock();
        self.changed.wait_while_for(&mut state, |state| state.changes == seen, timeout);
        state.changes
    }

    /// Copies a stream's input from `offset` on into `buffer`, and says how much there was. Zero means none yet.
    /// The offset must not be one that has been acknowledged.
    pub fn input(&self, stream: Stream, offset: u64, buffer: &mut [u8]) -> Result<usize, JobError> {
        let progress = self.progress();
        match stream {
            _ if progress.announced == Phase::Booting => Ok(0),
            Stream::Job if offset < self.script.len() => self.script.read(offset, buffer),
            Stream::Job => {
                let epilogue = epilogue(&progress, self.state.lock().holds_power);
                let mut rest = epilogue.get((offset - self.script.len()) as usize..).unwrap_or_default();
                Ok(rest.read(buffer).expect("a slice can be read"))
            }
            Stream::Stdio => {
                let count = progress.stdin_bytes.saturating_sub(offset).min(buffer.len() as u64) as usize;
                self.spool.read(offset, &mut buffer[..count]).map(|()| count)
            }
            Stream::Stderr => Ok(0),
        }
    }

    /// Says that a stream's input before `offset` will never be asked for again.
    pub fn acknowledge_input(&self, stream: Stream, offset: u64) {
        let mut state = self.state.lock();
        let offset = offset.min(state.progress.stdin_bytes);
        if stream == Stream::Stdio && offset > state.stdin_acknowledged {
            state.stdin_acknowledged = offset;
            self.spool.forget_before(offset);
            self.changed.notify_all();
        }
    }

    /// Says that the guest has had standard input up to `offset`, which is more than an old folder knows of.
    /// Call it before any input is read.
    pub fn continue_stdin_from(&self, offset: u64) -> Result<(), JobError> {
        if offset <= self.progress().stdin_bytes {
            return Ok(());
        }
        self.spool.set_len(offset)?;
        self.count_stdin(offset)
    }

    /// How much standard input has been taken from its source, unless that has ended.
    pub fn unfinished_stdin(&self) -> Option<u64> {
        Some(self.progress()).filter(|it| !it.stdin_closed).map(|it| it.stdin_bytes)
    }

    /// The offsets of the standard input that was taken, and that the command ended without reading.
    pub fn unread_stdin(&self) -> Result<Range<u64>, JobError> {
        let taken = self.spool.len()?;
        Ok(self.state.lock().stdin_read.unwrap_or(taken)..taken)
    }

    /// Makes the standard input that has been taken outlive a loss of power.
    pub fn sync_stdin(&self) -> Result<(), JobError> {
        self.spool.sync()
    }

    /// Takes again what the guest may still ask for, since a loss of power may have damaged the copy of it.
    /// `source` has the input from `offset` on, at `position`. Call it before any input is sent.
    pub fn reread_stdin(&self, source: &fs::File, offset: u64, position: u64) -> Result<(), JobError> {
        let taken = self.progress().stdin_bytes;
        let first = taken.saturating_sub(stdin::WINDOW_BYTES + crate::siphon::PIECE_BYTES as u64).max(offset);
        let mut bytes = vec![0; taken.saturating_sub(first) as usize];
        source.read_exact_at(&mut bytes, position + (first - offset)).map_err(JobError::Stdin)?;
        self.spool.write(first, &bytes)
    }

    /// Makes `bytes` the rest of the command's standard input. It blocks until the guest has room for them all.
    pub fn give_stdin(&self, bytes: &[u8]) -> Result<(), JobError> {
        for piece in bytes.chunks(64 << 10).take_while(|_| self.wait_for_stdin_room()) {
            let offset = self.progress().stdin_bytes;
            self.spool.write(offset, piece)?;
            self.count_stdin(offset + piece.len() as u64)?;
        }
        self.close_stdin()
    }

    /// Makes `source` the rest of the command's standard input, calling `on_input` whenever there is more to
    /// send. It blocks until the source or the job ends, so give it a thread. The input stays open until [`Job::close_stdin`].
    /// A file is read from `position`, and is not moved.
    pub fn siphon_stdin(
        &self,
        source: BorrowedFd,
        position: Option<u64>,
        on_input: impl Fn(),
    ) -> Result<(), JobError> {
        let first = self.progress().stdin_bytes;
        while self.wait_for_stdin_room() {
            let offset = self.progress().stdin_bytes;
            match self.spool.siphon(offset, source, position.map(|it| it + (offset - first)))? {
                0 => break,
                count => self.count_stdin(offset + count as u64)?,
            }
            on_input();
        }
        Ok(())
    }

    /// Ends the command's standard input after what has been read so far.
    pub fn close_stdin(&self) -> Result<(), JobError> {
        // No later client can read this input again.
        self.spool.sync()?;
        self.update(|progress| progress.stdin_closed = true)?;
        self.state.lock().file.sync()
    }

    /// Has the guest give the command a signal, and kill it after its grace. The job then ends as any other,
    /// with its results. Its writes to a `closed` stream fail. Only the first such order counts, and this says whether it was that.
    pub fn stop(&self, signal: u8, closed: Option<Stream>) -> Result<bool, JobError> {
        let (signal, mut is_first) = (signal | closed.map_or(0, Stream::port) << SIGNAL_BITS, true);
        self.update(|progress| {
            is_first = progress.stop.is_none();
            if is_first && !matches!(progress.phase(), Phase::Exited(_)) {
                progress.stop = Some(Stop { signal, follows_stdin: progress.stdin_closed });
            }
        })?;
        Ok(is_first)
    }

    /// Lets a guest power off although its job has [left files in its memory](Self::has_files_in_memory).
    pub fn release_memory(&self) {
        let mut state = self.state.lock();
        (state.holds_power, state.changes) = (false, state.changes + 1);
        self.changed.notify_all();
    }

    /// Why the root disk may hold results that are nowhere else, if it may.
    pub fn shortfall(&self) -> Option<Shortfall> {
        if self.has_undelivered_results() {
            return Some(Shortfall::Undelivered);
        }
        let unsent = if self.results.is_some() { Shortfall::Elsewhere } else { Shortfall::NotAskedFor };
        self.progress().has_unsent_results.then_some(unsent)
    }

    /// Whether it has an `--out`.
    pub fn has_out(&self) -> bool {
        self.out.is_some()
    }

    /// A note that cannot be looked for may be there.
    fn has_undelivered_results(&self) -> bool {
        self.folder.join(UNDELIVERED_FILE).try_exists().unwrap_or(true)
    }

    /// What the user should know about the inputs and the results, and has not been told.
    pub fn take_remarks(&self) -> Vec<Remark> {
        self.remarks
            .lock()
            .drain(..)
            .chain(self.results().into_iter().flat_map(Results::take_remarks))
            .collect()
    }

    fn wait_for_stdin_room(&self) -> bool {
        let mut state = self.state.lock();
        self.changed.wait_while(&mut state, |State { progress, stdin_acknowledged, .. }| {
            !progress.stdin_closed && progress.stdin_bytes - *stdin_acknowledged >= stdin::WINDOW_BYTES
        });
        !state.progress.stdin_closed
    }

    fn count_stdin(&self, total_bytes: u64) -> Result<(), JobError> {
        self.update(|progress| {
            if !progress.stdin_closed {
                progress.stdin_bytes = total_bytes;
            }
        })
    }

    /// The offset of the next byte of output that is wanted.
    pub fn received(&self, stream: Stream) -> u64 {
        self.state.lock().received[stream.index()]
    }

    /// The offset before which output has had its effect. It trails [`Job::received`] by less than
    /// [`record::MAX_RECORD_BYTES`].
    pub fn settled(&self, stream: Stream) -> u64 {
        self.progress().settled[stream.index()]
    }

    /// The offset before which the guest may forget the job stream.
    pub fn synced(&self) -> u64 {
        self.state.lock().synced
    }

    /// Says that a stream's output goes on from `offset`, whatever this folder remembers. In the job stream that
    /// must be where an earlier client let the guest forget, which is among the results.
    pub fn continue_output_from(&self, stream: Stream, offset: u64) -> Result<(), JobError> {
        let mut unsettled = self.unsettled[stream.index()].lock();
        if let (Stream::Job, Some(results)) = (stream, self.results())
            && results.is_marked_incomplete()?
        {
            self.write_note(UNDELIVERED_FILE, &[])?;
        }
        unsettled.clear();
        self.state.lock().received[stream.index()] = offset;
        self.update(|progress| {
            progress.settled[stream.index()] = offset;
            if stream == Stream::Job {
                (progress.announced, progress.replay_from) = (Phase::Running, offset);
            }
        })
    }

    /// Takes a stream's output from `offset` on, skipping what it has had. Standard output and error are
    /// written to `sink` and flushed. The job stream does not use `sink`. Every error ends the job.
    pub fn handle_output(
        &self,
        stream: Stream,
        offset: u64,
        bytes: &[u8],
        sink: &mut dyn Write,
    ) -> Result<(), JobError> {
        let mut unsettled = self.unsettled[stream.index()].lock();
        let received = self.received(stream);
        let repeated = received.checked_sub(offset).ok_or(JobError::Gap { received, offset })?;
        let Some(fresh @ [_, ..]) = bytes.get(repeated as usize..) else { return Ok(()) };
        self.state.lock().received[stream.index()] += fresh.len() as u64;
        if stream == Stream::Job {
            unsettled.extend_from_slice(fresh);
            return self.handle_records(&mut unsettled);
        }
        sink.write_all(fresh).and_then(|()| sink.flush()).map_err(JobError::Sink)?;
        self.update(|progress| progress.settled[stream.index()] += fresh.len() as u64)
    }

    fn handle_records(&self, unsettled: &mut Vec<u8>) -> Result<(), JobError> {
        let (mut used, mut joined) = (0, Vec::new());
        while let Some((record, bytes)) =
            Record::decode_joined(&unsettled[used..], JOINED_BYTES, &mut joined)?
        {
            used += bytes;
            self.handle_record(&record, bytes, unsettled.len() - used)
                .inspect_err(|_| self.results().into_iter().for_each(Results::unlock))?;
        }
        unsettled.drain(..used);
        Ok(())
    }

    /// The record takes so many bytes of the stream, and so many have arrived after it already.
    fn handle_record(&self, record: &Record, bytes: usize, following_bytes: usize) -> Result<(), JobError> {
        let Progress { mut announced, mut ends, .. } = self.progress();
        if announced == Phase::Running {
            self.follow_out()?;
        }
        match (announced, record.kind, self.results()) {
            (_, Kind::Failure, _) => return Err(JobError::Runner(printable(record.data))),
            (Phase::Booting, Kind::Ready, _) if record.mode == record::VERSION => announced = Phase::Loading,
            (Phase::Booting, Kind::Ready, _) => return Err(JobError::Version(record.mode)),
            (Phase::Loading, Kind::Start, _) => announced = Phase::Running,
            (Phase::Running, Kind::Workdir, _) => self.handle_change(record, following_bytes)?,
            (Phase::Running, Kind::File | Kind::Data | Kind::Close, _) if record.name.starts_with(b"/") => {
                self.handle_change(&Record { name: &record.name[1..], ..*record }, following_bytes)?
            }
            (
                Phase::Running,
                Kind::Folder | Kind::File | Kind::Link | Kind::Data | Kind::Close | Kind::LeftOut,
                Some(results),
            ) => {
                results.lock();
                self.sync_if_due(record, following_bytes, || results.sync_before(record))?;
                let were_all_delivered = results.undelivered() == 0;
                results.apply(record)?;
                if were_all_delivered && results.undelivered() > 0 {
                    self.write_note(UNDELIVERED_FILE, &[])?;
                    results.mark_incomplete(true)?;
                }
                if matches!(record.kind, Kind::Close | Kind::Link) && !record.name.is_empty() {
                    self.delivered.lock().add(results, record.name)?;
                }
            }
            (Phase::Running, Kind::Unsent, _) => {}
            (Phase::Running, Kind::Archive, _) if record.number < MOST_ARCHIVE_BYTES => {
                self.sync_if_due(record, following_bytes, || self.sync_archive())?;
                let path = self.folder.join(ARCHIVE_FILE);
                let file = fs::File::options().write(true).create(true).truncate(false).open(&path);
                file.and_then(|it| it.write_all_at(record.data, record.number))
                    .map_err(JobError::state(&path))?
            }
            (Phase::Running, Kind::Tally, _) => {
                self.sync_archive()?;
                if record.number > 0 {
                    self.write_note(MEMORY_FILE, &[])?;
                    self.state.lock().holds_power = true;
                }
                self.write_note(TALLY_FILE, record.data)?
            }
            (Phase::Running, Kind::End, _) => {
                let stream = u8::try_from(record.mode).ok().and_then(Stream::from_port);
                ends[stream.ok_or(JobError::Protocol("the end of an unknown stream"))?.index()] =
                    record.number;
            }
            (Phase::Running, Kind::Exit, results) => {
                results.into_iter().for_each(Results::unlock);
                self.state.lock().stdin_read = record.number.checked_sub(1);
                // A figure is no reason to fail a job.
                let _ = fs::write(self.folder.join(PEAK_FILE), record.data);
                announced = Phase::Exited(match record.mode {
                    0 if self.has_undelivered_results() => OWN_ERROR,
                    status => status.try_into().unwrap_or(255),
                })
            }
            _ => return Err(JobError::Protocol("a record out of turn")),
        }
        self.update(|progress| {
            progress.settled[Stream::Job.index()] += bytes as u64;
            // No result is open when the phase changes.
            if progress.announced != announced {
                progress.replay_from = progress.settled[Stream::Job.index()];
            }
            (progress.announced, progress.ends) = (announced, ends);
            progress.stdin_closed |= record.kind == Kind::Exit;
            progress.has_unsent_results |= record.kind == Kind::Unsent;
        })
    }

    /// Takes a record about the changes to `--workdir`.
    fn handle_change(&self, record: &Record, following_bytes: usize) -> Result<(), JobError> {
        let merged = self.folder.join(MERGED_FILE);
        if self.draft.get().is_none() {
            let workdir = Workdir::load(&self.folder.join(WORKDIR_FILE))?;
            if merged.try_exists().map_err(JobError::state(&merged))? {
                return workdir.remove_draft();
            }
            let draft = workdir.open_draft()?;
            self.draft.get_or_init(|| (workdir, draft));
        }
        let (workdir, draft) = self.draft.get().expect("it has just been set");
        draft.lock();
        self.sync_if_due(record, following_bytes, || draft.sync_before(record))?;
        if record.kind != Kind::Workdir {
            return draft.apply(record);
        }
        let mut remarks = workdir.merge()?;
        if !remarks.is_empty() {
            self.write_note(UNDELIVERED_FILE, &[])?;
        }
        if remarks.len() > MOST_REMARKS {
            remarks.splice(MOST_REMARKS.., [Remark::AndMore]);
        }
        self.remarks.lock().extend(remarks);
        self.write_note(MERGED_FILE, &[])?;
        draft.unlock();
        workdir.remove_draft()
    }

    fn sync_archive(&self) -> Result<(), JobError> {
        let sync = |path: &Path| if_present(fs::File::open(path).and_then(|it| it.sync_all())).map(drop);
        sync(&self.folder.join(ARCHIVE_FILE))
            .and_then(|()| sync(&self.folder))
            .map_err(JobError::state(&self.folder))
    }

    /// A closed file takes no more data, so a replay must begin at its making or at its closing, not in between.
    /// Nor may one begin before a merge, which gives the files second names.
    fn sync_if_due(
        &self,
        next: &Record,
        following_bytes: usize,
        sync: impl FnOnce() -> Result<(), JobError>,
    ) -> Result<(), JobError> {
        let (offset, is_due) = {
            let mut state = self.state.lock();
            let offset = state.progress.settled[Stream::Job.index()];
            // What has come at once shares one sync.
            let is_due = offset - state.synced >= UNSYNCED_BYTES && (following_bytes as u64) < UNSYNCED_BYTES
                || next.kind == Kind::Close && state.replays_within_file
                || next.kind == Kind::Workdir;
            state.replays_within_file = next.kind == Kind::Data && (is_due || state.replays_within_file);
            (offset, is_due)
        };
        if is_due {
            sync()?;
            self.delivered.lock().sync()?;
            self.update(|progress| progress.replay_from = offset)?;
            let mut state = self.state.lock();
            state.file.sync()?;
            state.synced = offset;
        }
        Ok(())
    }

    fn progress(&self) -> Progress {
        self.state.lock().progress
    }

    /// Nobody sees a change until it is saved.
    fn update(&self, change: impl FnOnce(&mut Progress)) -> Result<(), JobError> {
        let mut state = self.state.lock();
        let mut progress = state.progress;
        change(&mut progress);
        state.file.save(&progress)?;
        state.progress = progress;
        state.changes += 1;
        self.changed.notify_all();
        Ok(())
    }
}

/// The job stream's input after the script. Records are only ever added at its end, since the guest may have the rest.
fn epilogue(progress: &Progress, holds_power: bool) -> Vec<u8> {
    let end = progress.stdin_closed.then(|| Record {
        mode: Stream::Stdio.port().into(),
        number: progress.stdin_bytes,
        ..Record::new(Kind::End)
    });
    let signal = progress.stop.map(|Stop { signal, .. }| Record {
        mode: (signal % (1 << SIGNAL_BITS)).into(),
        number: (signal >> SIGNAL_BITS).into(),
        ..Record::new(Kind::Signal)
    });
    let exit =
        (matches!(progress.phase(), Phase::Exited(_)) && !holds_power).then(|| Record::new(Kind::Exit));
    let signal_is_first = progress.stop.is_some_and(|stop| !stop.follows_stdin);
    // An old folder may not know that the guest has had the end of input. Then the guest skips one of the two signals.
    let records = if signal_is_first { [signal, signal, end, exit] } else { [end, signal, signal, exit] };
    records.iter().flatten().flat_map(Record::encode).collect()
}
