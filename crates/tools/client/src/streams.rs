//! The client's end of the guest's four streams.
//!
//! With a job, stdin, stdout and stderr are the job's, and the console is only logged. Without one, stdin and
//! stdout are the console's. Each stream's output is passed on by a thread of its own, so a slow reader holds up
//! only that stream, and it is acknowledged only once it has been passed on. The board holds a bounded amount
//! that is not acknowledged, which bounds the queues here.

use std::fs::File;
use std::io::{self, IsTerminal, Read};
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::thread::{self, JoinHandle};
use std::time::SystemTime;

use parking_lot::Mutex;
use spanvm_board::StreamId;
use spanvm_control::Offsets;
use spanvm_job::{Job, Phase, Stream};

use crate::console::Console;
use crate::doorbell::Doorbell;
use crate::notice::{Notice, Notifier};
use crate::outlet::Outlet;
use crate::terminal::Keyboard;
use crate::watch::events::{self, Event};
use crate::watch::progress::{self, Step};
use crate::{Error, StateFolder, say};

/// Some of a stream's output, with its offset.
type Piece = (u64, Vec<u8>);

/// What the threads that read input, pass on output and talk to the guest share.
pub(crate) struct Streams {
    pub bell: Doorbell,
    console: Console,
    job: Option<Job>,
    /// Held while a job's phase is acted on, so that an earlier phase never follows a later one.
    state: Mutex<StateFolder>,
    settled: Mutex<Offsets>,
    notifier: Notifier,
}

/// The way in for the guest's output.
pub(crate) struct Sinks {
    streams: Arc<Streams>,
    wanted: Offsets,
    queues: [Option<Sender<Piece>>; StreamId::COUNT],
    threads: Vec<JoinHandle<()>>,
}

impl Streams {
    /// Goes on from wherever the state folder says that the last client got to.
    pub fn open(
        state: &StateFolder,
        job: Option<Job>,
        notifier: Notifier,
    ) -> Result<(Arc<Self>, Sinks), Error> {
        let console = Console::open(state)?;
        let outlet = |name, target: &dyn AsFd| {
            let record = state.streams().join(name);
            let open = || Outlet::open(target.as_fd().try_clone_to_owned()?, &record);
            open().map_err(Error::file("open", &record))
        };
        let stdout = outlet("stdout.offset", &io::stdout())?;
        let mut wanted = [console.logged(), 0, 0, 0];
        let outlets = if let Some(job) = &job {
            Stream::ALL.into_iter().for_each(|stream| wanted[stream.port() as usize] = job.settled(stream));
            let stderr = outlet("stderr.offset", &io::stderr())?;
            vec![(StreamId::Job, None), (StreamId::Stdio, Some(stdout)), (StreamId::Stderr, Some(stderr))]
        } else {
            wanted[StreamId::Console.index()] = stdout.offset();
            vec![(StreamId::Console, Some(stdout))]
        };
        let (bell, state) = (Doorbell::default(), Mutex::new(state.clone()));
        let streams = Arc::new(Self { bell, console, job, state, settled: wanted.into(), notifier });
        let mut sinks =
            Sinks { streams: streams.clone(), wanted, queues: Default::default(), threads: vec![] };
        outlets.into_iter().for_each(|(stream, outlet)| sinks.add(stream, outlet));
        streams.follow_job()?;
        Ok((streams, sinks))
    }

    pub fn has_job(&self) -> bool {
        self.job.is_some()
    }

    /// Reads stdin, on a thread of its own, until it ends.
    pub fn read_stdin(self: Arc<Self>) {
        thread::spawn(move || {
            let outcome = match &self.job {
                Some(job) => job.siphon_stdin(io::stdin().as_fd(), || self.bell.ring()).map_err(Error::from),
                None if io::stdin().is_terminal() => self.read_keyboard(),
                None => self.read_piped_console(),
            };
            outcome.unwrap_or_else(|error| self.notifier.send(Notice::Failed(error)));
        });
    }

    /// It does not wait for room, so that an escape is seen even when the guest takes no input.
    fn read_keyboard(&self) -> Result<(), Error> {
        let (mut keyboard, mut buffer) = (Keyboard::default(), [0; 4096]);
        while let Ok(count @ 1..) = io::stdin().read(&mut buffer) {
            let (keys, escape) = keyboard.handle_keys(&buffer[..count]);
            self.console.type_in(&keys)?;
            self.bell.ring();
            if let Some(escape) = escape {
                self.notifier.send(Notice::Escape(escape));
                break;
            }
        }
        Ok(())
    }

    /// Only a terminal has escapes: from a pipe, every byte is for the guest.
    fn read_piped_console(&self) -> Result<(), Error> {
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
            None => Ok(0),
        }
    }

    pub fn forget_input_before(&self, committed: Offsets) {
        self.console.forget_input_before(committed[StreamId::Console.index()]);
        if let Some(job) = &self.job {
            progress::advance(Step::Staging, |_| committed[StreamId::Job.index()]);
            job.acknowledge_input(Stream::Stdio, committed[StreamId::Stdio.index()]);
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

    fn pass(
        &self,
        stream: StreamId,
        outlet: Option<&mut Outlet>,
        offset: u64,
        bytes: &[u8],
    ) -> Result<(), Error> {
        outlet.map_or(Ok(()), |outlet| outlet.pass(offset, bytes)).map_err(|error| match error.kind() {
            io::ErrorKind::BrokenPipe => Error::ReaderGone,
            _ => Error::host("pass on the guest's output")(error),
        })?;
        let Some((job, job_stream)) = self.job_stream(stream) else {
            self.settle(stream, offset + bytes.len() as u64);
            return Ok(());
        };
        job.handle_output(job_stream, offset, bytes, &mut io::sink())?;
        self.settle(stream, job.settled(job_stream));
        self.follow_job()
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
            events::record(&state, &Event::JobStarted);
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
    fn add(&mut self, stream: StreamId, mut outlet: Option<Outlet>) {
        let (queue, pieces) = mpsc::channel::<Piece>();
        let streams = self.streams.clone();
        self.queues[stream.index()] = Some(queue);
        self.threads.push(thread::spawn(move || {
            let mut pieces = pieces.into_iter();
            let passed =
                pieces.try_for_each(|(offset, bytes)| streams.pass(stream, outlet.as_mut(), offset, &bytes));
            passed.unwrap_or_else(|error| streams.notifier.send(Notice::Failed(error)));
        }));
    }

    /// The offset of the next byte that each stream needs.
    pub fn wanted(&self) -> Offsets {
        self.wanted
    }

    pub fn handle_output(&mut self, stream: StreamId, offset: u64, bytes: Vec<u8>) -> Result<(), Error> {
        let end = offset + bytes.len() as u64;
        let wanted = std::mem::replace(&mut self.wanted[stream.index()], end);
        if stream == StreamId::Console {
            self.streams.console.log(offset, &bytes)?;
            if offset > wanted {
                say(format_args!(
                    "the guest dropped {} bytes of console output that nobody took",
                    offset - wanted
                ));
            }
        }
        match &self.queues[stream.index()] {
            // A thread that has ended has reported why.
            Some(queue) => drop(queue.send((offset, bytes))),
            None => self.streams.settle(stream, end),
        }
        Ok(())
    }

    /// Waits until everything has been passed on.
    pub fn drain(&mut self) {
        self.queues = Default::default();
        self.threads.drain(..).for_each(|thread| thread.join().expect("a panic ends the process"));
    }
}

/// When the job's command started, if it has.
pub(crate) fn job_began(state: &StateFolder) -> Option<SystemTime> {
    start_marker(state).metadata().and_then(|metadata| metadata.modified()).ok()
}

/// Its date is the moment at which the job's command started.
fn start_marker(state: &StateFolder) -> PathBuf {
    state.streams().join("started")
}
