//! The client's end of the guest's four streams.
//!
//! With a job, stdin, stdout and stderr are the job's, and the console is only logged. Without one, stdin and
//! stdout are the console's. Each stream's output is passed on by a thread of its own, so a slow reader holds up
//! only that stream, and it is acknowledged only once it has been passed on and, if to a file, synced. Only then
//! does it count towards the end of a job. The board holds a bounded amount that is not acknowledged, which bounds the
//! queues here.
//!
//! The state folder may be older than the guest, after a loss of power or from a backup. Whatever the guest has
//! forgotten, an earlier client has passed on, so every stream goes on from where the guest is, if its outlet or stdin can.

use std::fs::File;
use std::io::{self, IsTerminal};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use rustix::fs::{SeekFrom, seek};
use spanvm_board::StreamId;
use spanvm_control::{InputProgress, Offsets, SHUTDOWN_SKEW};
use spanvm_job::{Job, JobError, Phase, Setup, Stream, read_input};

use super::console::Console;
use super::doorbell::Doorbell;
use super::kernel_log::KernelWatch;
use super::notice::{Notice, Notifier};
use super::pipe_end::Writer;
use super::stdin::{self, OtherStdin, Stdin};
use crate::folder::steps::Steps;
use crate::folder::{background, copied, events};
use crate::host::files::sync_folder_of;
use crate::host::progress::{self, Step};
use crate::host::terminal::{Escape, Keyboard};
use crate::outlet::{Kind, Outlet, unread};
use crate::record::entry::Entry;
use crate::{Error, StateFolder, say};

const INTERVAL: Duration = Duration::from_millis(50);
const DIED_WITH_CLIENT: &str = "its writer may have died of the last client's signal, so ";

/// Some of a stream's output, with its offset.
type Piece = (u64, Vec<u8>);

/// What the threads that read input, pass on output and talk to the guest share.
pub(crate) struct Streams {
    pub bell: Doorbell,
    console: Console,
    job: Option<Job>,
    setup: Option<Setup>,
    /// Held while a job's phase is acted on, so that an earlier phase never follows a later one.
    state: Mutex<StateFolder>,
    settled: Mutex<Offsets>,
    /// How much input the guest has had from earlier clients, once it has said.
    earlier_input: OnceLock<Offsets>,
    /// How much of the job stream's input the guest has for good, once a node has said.
    job_input_committed: Mutex<Option<u64>>,
    /// What writes the job's stdin, if this client reads that.
    writer: OnceLock<Writer>,
    /// Whether this client has begun to read the job's stdin.
    reads_stdin: AtomicBool,
    has_run: AtomicBool,
    is_suspended: AtomicBool,
    notifier: Notifier,
}

/// The way in for the guest's output.
pub(crate) struct Sinks {
    streams: Arc<Streams>,
    wanted: Offsets,
    kernel: KernelWatch,
    queues: [Option<Sender<Piece>>; StreamId::COUNT],
    threads: Vec<JoinHandle<()>>,
}

impl Streams {
    /// Goes on from wherever the state folder says that the last client got to.
    pub fn open(
        state: &StateFolder,
        job: Option<Job>,
        is_detached: bool,
        notifier: Notifier,
    ) -> Result<(Arc<Self>, Sinks), Error> {
        let (console, setup) = (Console::open(state, job.is_some())?, Setup::load(&state.setup())?);
        let kind = match (is_detached, &job) {
            (true, _) => Kind::OwnLog,
            (false, Some(_)) => Kind::Job,
            (false, None) => Kind::Console,
        };
        let mut outlets = open_outlets(state, kind, |name| state.outlet_record(name))?.into_iter();
        let stdout = outlets.next().expect("every guest has a stdout");
        let mut wanted = [console.logged(), 0, 0, 0];
        let outlets = if let Some(job) = &job {
            let stderr = outlets.next().expect("a job has a stderr");
            job.continue_output_from(Stream::Stdio, stdout.offset())?;
            job.continue_output_from(Stream::Stderr, stderr.offset())?;
            Stream::ALL.into_iter().for_each(|stream| wanted[stream.port() as usize] = job.settled(stream));
            vec![(StreamId::Job, None), (StreamId::Stdio, Some(stdout)), (StreamId::Stderr, Some(stderr))]
        } else {
            wanted[StreamId::Console.index()] = stdout.offset();
            vec![(StreamId::Console, Some(stdout))]
        };
        let (bell, state) = (Doorbell::default(), Mutex::new(state.clone()));
        let (settled, earlier_input, job_input_committed) = Default::default();
        let streams = Arc::new(Self {
            bell,
            console,
            job,
            setup,
            state,
            settled,
            earlier_input,
            job_input_committed,
            writer: OnceLock::new(),
            reads_stdin: AtomicBool::new(false),
            has_run: AtomicBool::new(false),
            is_suspended: AtomicBool::new(false),
            notifier,
        });
        let (kernel, queues, threads) = Default::default();
        let mut sinks = Sinks { streams: streams.clone(), wanted, kernel, queues, threads };
        outlets.into_iter().for_each(|(stream, outlet)| sinks.add(stream, outlet));
        // The last client may have passed on all that the guest can hold, and acknowledged none of it.
        StreamId::ALL
            .into_iter()
            .try_for_each(|it| sinks.handle_output(it, wanted[it.index()], Vec::new()))?;
        streams.follow_job()?;
        Ok((streams, sinks))
    }

    pub fn has_job(&self) -> bool {
        self.job.is_some()
    }

    /// Whether the guest may be running a command of ours, or have its results.
    pub fn has_command(&self) -> bool {
        self.job.as_ref().is_some_and(|job| match job.phase() {
            // The guest may have gone on for days while it had no client.
            Phase::Booting | Phase::Loading => {
                self.job_input_committed.lock().is_none_or(|bytes| bytes >= job.request_bytes())
            }
            Phase::Running | Phase::Exited(_) => true,
        })
    }

    pub fn has_job_started(&self) -> bool {
        self.job.as_ref().is_some_and(|job| matches!(job.phase(), Phase::Running | Phase::Exited(_)))
    }

    pub fn shortfall(&self) -> Option<spanvm_job::Shortfall> {
        self.job.as_ref().and_then(Job::shortfall)
    }

    /// Lets the guest power off, although its job may have left files in its memory.
    pub fn release_memory(&self) {
        self.job.iter().for_each(Job::release_memory);
        self.bell.ring();
    }

    pub fn has_out(&self) -> bool {
        self.job.as_ref().is_some_and(Job::has_out)
    }

    pub fn tell_remarks(&self) {
        self.job.iter().flat_map(Job::take_remarks).for_each(say);
    }

    /// Says whether the job's stream takes the order, which it does only once.
    pub fn stop_job(&self, signal: i32, closed: Option<StreamId>) -> Result<bool, Error> {
        let Some(job) = &self.job else { return Ok(true) };
        let is_first = job.stop(signal as u8, closed.and_then(|it| Stream::from_port(it.index() as u8)))?;
        self.bell.ring();
        Ok(is_first)
    }

    pub fn handle_guest_running(&self) {
        self.has_run.store(true, Ordering::Relaxed);
    }

    /// The guest is in its snapshot, which still has output that has been passed on since its last acknowledgment.
    pub fn handle_suspension(&self) {
        self.is_suspended.store(true, Ordering::SeqCst);
    }

    pub fn is_suspended(&self) -> bool {
        self.is_suspended.load(Ordering::SeqCst)
    }

    /// Whether a node has said that the guest runs, since this was last asked.
    pub fn take_sign_of_life(&self) -> bool {
        self.has_run.swap(false, Ordering::Relaxed)
    }

    /// Records where this client's input comes from, unless the input has ended.
    pub fn claim_stdin(&self, other: OtherStdin) -> Result<Option<Stdin>, Error> {
        if self.job.as_ref().and_then(Job::unfinished_stdin).is_some() {
            self.writer.get_or_init(Writer::watch);
        }
        Stdin::claim(&self.state.lock(), self.job.as_ref(), self.console.typed(), other)
    }

    /// This client is signalled or its guest suspended, which may have had the same cause as the closing of its stdin.
    pub fn doubt_end_of_input(&self) -> Result<(), Error> {
        match self.writer.get() {
            Some(_) if !Writer::has_closed() => stdin::doubt_writer(&self.state.lock()),
            Some(writer) if writer.may_have_died() => stdin::doubt_end(&self.state.lock()),
            _ => Ok(()),
        }
    }

    pub fn may_have_cut_input(&self) -> bool {
        stdin::is_end_in_doubt(&self.state.lock()).unwrap_or(true)
    }

    /// Whether any client has dropped some of the output. A mark that cannot be looked for may be there.
    pub fn has_dropped_output(&self) -> bool {
        drop_marker(&self.state.lock()).try_exists().unwrap_or(true)
    }

    /// Returns once the [closing of a pipe](crate::streams::pipe_end) counts, which is after `hold` at the soonest. It fails if the guest is
    /// suspended first, and never returns if the client leaves.
    fn outlive_pipe(&self, hold: Duration) -> Result<(), Error> {
        thread::sleep(hold);
        let (consent, answer) = mpsc::channel();
        self.notifier.send(Notice::PipeClosed(consent.clone()));
        while !self.is_suspended() {
            if answer.recv_timeout(INTERVAL).is_ok() {
                return Ok(());
            }
        }
        Err(Error::Suspended(self.state.lock().path().to_owned()))
    }

    /// Leaves stdin as the job would have, if that had run here.
    pub fn give_back_stdin(&self) -> Result<(), Error> {
        let Some(job) = &self.job else { return Ok(()) };
        stdin::give_back(&self.state.lock(), job.unread_stdin()?, self.reads_stdin.load(Ordering::SeqCst))
    }

    /// Makes the input that has been read outlive a loss of power.
    pub fn sync_stdin(&self) -> Result<(), Error> {
        Ok(self.job.iter().try_for_each(Job::sync_stdin)?)
    }

    /// Reads stdin, on a thread of its own, until it ends.
    pub fn read_stdin(self: Arc<Self>, stdin: Stdin) {
        if let (Some(signalled), streams) = (stdin.signalled, self.clone()) {
            thread::spawn(move || stdin::outlive_doubt(&streams.state, signalled).unwrap_or_else(say));
        }
        thread::spawn(move || {
            let outcome = match &self.job {
                Some(job) => self.read_job_stdin(job, stdin),
                None if io::stdin().is_terminal() => self.read_keyboard(),
                None => self.read_piped_console(stdin),
            };
            outcome.unwrap_or_else(|error| self.notifier.send(Notice::Failed(error)));
        });
    }

    fn read_job_stdin(&self, job: &Job, stdin: Stdin) -> Result<(), Error> {
        let signalled = stdin.signalled;
        let committed = self.earlier_input.wait()[StreamId::Stdio.index()];
        let Some(taken) = job.unfinished_stdin() else { return Ok(()) };
        let steps = open_steps(&self.state.lock(), stdin.path())?;
        let position = stdin.go_on(taken, committed)?;
        job.continue_stdin_from(committed)?;
        self.reads_stdin.store(true, Ordering::SeqCst);
        // The input is in the folder by then, so a count that fails loses none.
        let on_input = || {
            let _ = steps.add(false);
            self.bell.ring()
        };
        job.siphon_stdin(io::stdin().as_fd(), position, on_input)?;
        let writer = self.writer.get().expect("stdin has been claimed");
        let Some(taken) = job.unfinished_stdin() else { return Ok(()) };
        if self.outlive_pipe(writer.rest_of(SHUTDOWN_SKEW)).is_ok() {
            if signalled.is_some_and(|time| writer.may_have_died_with(time))
                && job.unfinished_stdin().is_some()
            {
                return Err(Error::OtherStdin { taken, advice: DIED_WITH_CLIENT.into() });
            }
            job.close_stdin()?;
            on_input();
        }
        Ok(())
    }

    /// It does not wait for room, so that an escape is seen even when the guest takes no input.
    fn read_keyboard(&self) -> Result<(), Error> {
        let (mut keyboard, mut buffer) = (Keyboard::default(), [0; 4096]);
        while let count @ 1.. = read_input(io::stdin().as_fd(), &mut buffer)? {
            let (keys, escape) = keyboard.handle_keys(&buffer[..count]);
            self.console.type_in(&keys)?;
            self.bell.ring();
            if let Some(escape) = escape {
                self.notifier.send(Notice::Escape(escape));
            }
            if escape == Some(Escape::Detach) {
                break;
            }
        }
        Ok(())
    }

    /// Only a terminal has escapes: from a pipe, every byte is for the guest.
    fn read_piped_console(&self, stdin: Stdin) -> Result<(), Error> {
        let committed = self.earlier_input.wait()[StreamId::Console.index()];
        if let Some(position) = stdin.go_on(self.console.typed(), committed)? {
            seek(io::stdin(), SeekFrom::Start(position)).map_err(|error| JobError::Stdin(error.into()))?;
        }
        while self.console.siphon(io::stdin().as_fd())? {
            self.bell.ring();
            self.console.wait_for_room();
        }
        Ok(())
    }

    /// Copies a stream's input from `offset` on, and says how much there was.
    pub fn input(&self, stream: StreamId, offset: u64, buffer: &mut [u8]) -> Result<usize, Error> {
        match self.job_stream(stream) {
            Some((job, stream)) => Ok(job.input(stream, offset, buffer)?),
            None if stream == StreamId::Console => self.console.input(offset, buffer),
            None => match &self.setup {
                Some(setup) if stream == StreamId::Job => Ok(setup.input(offset, buffer)?),
                _ => Ok(0),
            },
        }
    }

    pub fn handle_progress(&self, InputProgress { accepted, committed }: InputProgress) {
        self.console.forget_input_before(committed[StreamId::Console.index()]);
        if let Some(job) = &self.job {
            *self.job_input_committed.lock() = Some(committed[StreamId::Job.index()]);
            progress::advance(Step::Staging, |_| committed[StreamId::Job.index()]);
            job.acknowledge_input(Stream::Stdio, committed[StreamId::Stdio.index()]);
        }
        // Until then, a rollback could ask for input that an old folder never had.
        if [StreamId::Console, StreamId::Stdio].iter().all(|it| accepted[it.index()] == committed[it.index()])
        {
            let _ = self.earlier_input.set(committed);
        }
    }

    /// How much of each stream's output the guest may forget.
    pub fn settled(&self) -> Offsets {
        *self.settled.lock()
    }

    fn settle(&self, stream: StreamId, offset: u64) {
        self.settled.lock()[stream.index()] = offset;
        self.bell.ring();
    }

    /// Passes on a stream's pieces until there are no more.
    fn carry(&self, stream: StreamId, mut outlet: Option<Outlet>, pieces: &Receiver<Piece>) {
        let mut next = None;
        let mut runs = std::iter::from_fn(|| receive_run(pieces, &mut next));
        if let Err(error) =
            runs.try_for_each(|(offset, bytes)| self.pass(stream, &mut outlet, offset, &bytes))
            && !matches!(error, Error::Suspended(_))
        {
            self.notifier.send(Notice::Failed(error));
        } else if let Some(Err(error)) = outlet.filter(|_| self.is_suspended()).map(Outlet::close) {
            say(Error::host("sync the guest's output")(error));
        }
    }

    fn pass(
        &self,
        stream: StreamId,
        outlet: &mut Option<Outlet>,
        offset: u64,
        bytes: &[u8],
    ) -> Result<(), Error> {
        if let Some((job, Stream::Job)) = self.job_stream(stream) {
            return self.pass_records(job, offset, bytes);
        }
        match outlet.as_mut().map_or(Ok(()), |outlet| outlet.pass(offset, bytes)) {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => {
                self.outlive_pipe(SHUTDOWN_SKEW)?;
                let marker = drop_marker(&self.state.lock());
                let mark = File::create(&marker).and_then(|_| sync_folder_of(&marker));
                mark.map_err(Error::file("write", &marker))?;
                *outlet = None;
                self.notifier.send(Notice::ReaderGone(stream));
            }
            passed => passed.map_err(Error::host("pass on the guest's output"))?,
        }
        self.handle_delivery(stream, offset + bytes.len() as u64)
    }

    fn pass_records(&self, job: &Job, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        if offset > job.received(Stream::Job) {
            job.continue_output_from(Stream::Job, offset)?;
        }
        job.handle_output(Stream::Job, offset, bytes, &mut io::sink())?;
        self.tell_remarks();
        self.follow_job()?;
        self.settle(StreamId::Job, job.synced());
        Ok(())
    }

    /// The output before `offset` is with its reader, or on its disk.
    fn handle_delivery(&self, stream: StreamId, offset: u64) -> Result<(), Error> {
        if let Some((job, job_stream)) = self.job_stream(stream) {
            job.continue_output_from(job_stream, offset)?;
            self.follow_job()?;
        }
        self.settle(stream, offset);
        Ok(())
    }

    fn follow_job(&self) -> Result<(), Error> {
        let Some(job) = &self.job else { return Ok(()) };
        let state = self.state.lock();
        let (phase, start_marker) = (job.phase(), start_marker(&state));
        progress::set(Step::Booting, (phase == Phase::Booting).then_some(0));
        progress::set(Step::Staging, (phase == Phase::Loading).then(|| job.request_bytes()));
        if matches!(phase, Phase::Running | Phase::Exited(_)) && !start_marker.exists() {
            let mark = File::create(&start_marker).and_then(|file| file.set_modified(SystemTime::now()));
            mark.map_err(Error::file("write", &start_marker))?;
            events::record(&state, &Entry::JobStarted);
        }
        if let Phase::Exited(status) = phase {
            self.notifier.send(Notice::Finished(status));
        }
        Ok(())
    }

    fn job_stream(&self, stream: StreamId) -> Option<(&Job, Stream)> {
        self.job.as_ref().zip(Stream::from_port(stream.index() as u8))
    }
}

impl Sinks {
    fn add(&mut self, stream: StreamId, outlet: Option<Outlet>) {
        let ((queue, pieces), streams) = (mpsc::channel(), self.streams.clone());
        self.queues[stream.index()] = Some(queue);
        self.threads.push(thread::spawn(move || streams.carry(stream, outlet, &pieces)));
    }

    /// The offset of the next byte that each stream needs.
    pub fn wanted(&self) -> Offsets {
        self.wanted
    }

    pub fn handle_output(&mut self, stream: StreamId, offset: u64, bytes: Vec<u8>) -> Result<(), Error> {
        let end = offset + bytes.len() as u64;
        let wanted = std::mem::replace(&mut self.wanted[stream.index()], end);
        if stream == StreamId::Console {
            let missed = offset.saturating_sub(self.streams.console.logged());
            self.streams.console.log(offset, &bytes)?;
            if self.streams.has_job() {
                self.kernel.handle_output(&bytes).into_iter().for_each(say);
            }
            if missed > 0 {
                say(format_args!(
                    "the guest no longer has {missed} bytes of console output that the log lacks"
                ));
            }
        } else if offset > wanted && stream != StreamId::Job {
            say(format_args!(
                "an earlier client got further than its folder says: going on from byte {offset}"
            ));
        }
        match &self.queues[stream.index()] {
            // A thread that has ended has reported why.
            Some(queue) => drop(queue.send((offset, bytes))),
            None => self.streams.settle(stream, end),
        }
        Ok(())
    }

    /// Waits until everything has been passed on and synced, or a failure has been reported.
    pub fn drain(&mut self) {
        self.queues = Default::default();
        self.threads.drain(..).for_each(|thread| thread.join().expect("a panic ends the process"));
    }
}

/// Waits for a piece, and joins to it those that already follow, so that they share one sync. `next` keeps one that does not.
fn receive_run(pieces: &Receiver<Piece>, next: &mut Option<Piece>) -> Option<Piece> {
    let (offset, mut bytes) = next.take().or_else(|| pieces.recv().ok())?;
    for piece in pieces.try_iter() {
        if piece.0 != offset + bytes.len() as u64 {
            *next = Some(piece);
            break;
        }
        bytes.extend(piece.1);
    }
    Some((offset, bytes))
}

/// Opens the outlets of stdout and, but for a console, stderr. `record` gives the path of the record for each name.
pub(crate) fn open_outlets(
    state: &StateFolder,
    kind: Kind,
    record: impl Fn(&str) -> PathBuf,
) -> Result<Vec<Outlet>, Error> {
    let failed = Error::host::<io::Error>("pass on the guest's output");
    let own = [io::stdout().as_fd().try_clone_to_owned(), io::stderr().as_fd().try_clone_to_owned()];
    let mut streams = Vec::new();
    for (name, own) in
        background::STREAMS.into_iter().zip(own).take(if kind == Kind::Console { 1 } else { 2 })
    {
        let target = if kind == Kind::OwnLog {
            background::open_log(state, name)?
        } else {
            own.map_err(&failed)?.into()
        };
        streams.push((target, record(name)));
    }
    let is_in_doubt = kind == Kind::Job && copied::is_in_doubt(&record("stdout")).map_err(&failed)?;
    let outlets = Outlet::open(streams, kind).map_err(&failed)?;
    if kind == Kind::Job {
        for (name, outlet) in background::STREAMS.into_iter().zip(&outlets) {
            outlet.count_in(open_steps(state, &record(name))?);
        }
    }
    outlets.iter().for_each(Outlet::keep_until_exit);
    if kind == Kind::Job {
        tell_of_unread(&record);
    }
    if is_in_doubt {
        say(format_args!(
            "the state folder may be an old copy, and knows of {} bytes of stdout",
            outlets[0].offset()
        ));
    }
    Ok(outlets)
}

/// Tells of the output that has died in the pipes of earlier clients, and returns whether there is any.
pub(crate) fn tell_of_unread(record: impl Fn(&str) -> PathBuf) -> bool {
    background::STREAMS.map(|name| unread::tell(&record(name))).contains(&true)
}

fn open_steps(state: &StateFolder, record: &Path) -> Result<Steps, Error> {
    Steps::open(record, state.run()?.id).map_err(Error::file("use", &state.streams()))
}

/// Comes before any use of a job's streams, by the one process that passes them to the user.
pub(crate) fn check_for_copy(state: &StateFolder) -> Result<(), Error> {
    copied::check(&state.streams(), state.run()?.id).map_err(Error::file("use", &state.streams()))
}

/// When the job's command started, if it has.
pub(crate) fn job_began(state: &StateFolder) -> Option<SystemTime> {
    start_marker(state).metadata().and_then(|metadata| metadata.modified()).ok()
}

/// It exists once output has been dropped, so that no later client takes the job for a success.
fn drop_marker(state: &StateFolder) -> PathBuf {
    state.streams().join("dropped")
}

/// Its date is the moment at which the job's command started.
fn start_marker(state: &StateFolder) -> PathBuf {
    state.streams().join("started")
}
