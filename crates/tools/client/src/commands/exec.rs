//! `spanvm exec`: a second command in a running guest, which behaves as if it ran here.
//!
//! A signal goes by a visit of its own, since the command's may be held up behind input that it does not read.
//! The [end of the input](crate::streams::pipe_end) never overtakes a signal. The command does not outlive this process, so that is enough.

use std::ffi::OsString;
use std::io::{self, IsTerminal, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{self, Sender};
use std::time::Instant;
use std::{env, thread};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::fdatasync;
use rustix::io::{Errno, write};
use signal_hook::consts::{SIGHUP, SIGPIPE, SIGWINCH};
use spanvm_job::record::{Kind, MAX_DATA_BYTES, MERGES_OUTPUT, Record};
use spanvm_job::{JobError, Stream, Unreadable, encode_command, read_input_at};

use crate::cluster::target::Target;
use crate::cluster::visit::{Visit, duplicate};
use crate::host::signals::heed_signals;
use crate::host::terminal::{self, RawTerminal};
use crate::lifecycle::{ECHO, Insistence};
use crate::record::status::signal_status;
use crate::streams::pipe_end::Writer;
use crate::streams::read_ahead;
use crate::{Error, Subject, outlet};

/// How much has been taken from stdin.
static TAKEN: AtomicU64 = AtomicU64::new(0);
/// Set by the request as it leaves, or by a signal that comes first. The command then never starts.
static IS_DECIDED: AtomicBool = AtomicBool::new(false);

/// All that `spanvm exec` is given.
#[derive(Clone, Debug)]
pub struct ExecOptions {
    /// The program and its arguments. With none it is a shell, on a terminal if stdin is one.
    pub command: Vec<OsString>,
    /// Additions to the job's environment, each as `NAME=VALUE`.
    pub environment: Vec<OsString>,
    /// Whether the command gets a terminal, and not pipes.
    pub terminal: bool,
}

enum Event {
    Started {
        process: u64,
        input: Input,
    },
    Signal(i32),
    /// A signal's visit is over. It has the status that takes the place of 0.
    Signalled(Result<u8, Error>),
    InputEnded,
    InputFailed(JobError),
    Ended(Result<u8, Error>),
}

/// The way to the command, on which only whole records go.
#[derive(Clone)]
struct Input(Arc<Mutex<UnixStream>>);

/// Where one of the command's streams ends up. The standard library would drop its bytes if that cannot be written.
struct Output<'a> {
    target: BorrowedFd<'a>,
    is_used: bool,
}

/// Runs a command in a guest, and returns its exit status.
pub fn exec(subject: &Subject, options: &ExecOptions) -> Result<u8, Error> {
    let mut target = Target::find(subject)?;
    if !target.has_image()? {
        return Err(Error::NoImage);
    }
    let has_terminal = options.terminal || options.command.is_empty() && io::stdin().is_terminal();
    let unreadable = Unreadable::of(io::stdin().as_fd()).filter(|_| !has_terminal);
    let (request, (events, inbox)) = (options.request(has_terminal, unreadable)?, mpsc::channel());
    let (mut signals, writer) = (heed_signals()?, Writer::watch());
    signals.add_signal(SIGWINCH).map_err(Error::host("listen for signals"))?;
    let (listener, visited) = (events.clone(), target.clone());
    thread::spawn(move || signals.forever().try_for_each(|signal| listener.send(Event::Signal(signal))));
    let (reporter, position) = (events.clone(), read_ahead::position());
    thread::spawn(move || reporter.send(Event::Ended(converse(&visited, &request, position, &reporter))));

    let (mut command, mut _raw, mut insistence) = (None, None, Insistence::default());
    let (mut input_error, mut signals_under_way, mut status) = (None, 0, 0);
    let (mut owes_end, mut has_succeeded, mut owed_signal) = (false, false, None);
    loop {
        match (inbox.recv().expect("the listener for signals never ends"), &command) {
            (Event::Started { process, input }, _) => {
                if has_terminal {
                    _raw = RawTerminal::enter().map_err(Error::host("set the terminal"))?;
                }
                command = Some((process, input.clone()));
                let (events, writer) = (events.clone(), writer.clone());
                if unreadable.is_none() {
                    thread::spawn(move || {
                        let read = input.read_stdin(position).map(|()| thread::sleep(writer.rest_of(ECHO)));
                        events.send(read.map_or_else(Event::InputFailed, |()| Event::InputEnded))
                    });
                }
            }
            (Event::InputEnded, _) => owes_end = true,
            // The command must not see its input end, so it gets the hangup that it would get later.
            (Event::InputFailed(error), _) => {
                input_error = Some(error);
                let (process, _) = *command.as_ref().expect("input is read for a command");
                let (target, events) = (target.clone(), events.clone());
                thread::spawn(move || events.send(Event::Ended(send_signal(&target, process, SIGHUP))));
            }
            (Event::Signal(SIGWINCH), _) => command.iter().for_each(|(_, input)| input.resize()),
            (Event::Signal(signal), _)
                if IS_DECIDED.swap(true, Ordering::SeqCst) && !insistence.handle_signal(Instant::now()) =>
            {
                owed_signal = Some(signal)
            }
            (Event::Signal(signal), _) => return Ok(signal_status(signal)),
            (Event::Signalled(outcome), _) => {
                signals_under_way -= 1;
                status = status.max(outcome?);
            }
            (Event::Ended(Ok(0)), _) if input_error.is_none() => has_succeeded = true,
            (Event::Ended(outcome), _) => return input_error.map_or(outcome, |error| Err(error.into())),
        }
        if let Some((process, _)) = command
            && let Some(signal) = owed_signal.take()
        {
            let (target, events) = (target.clone(), events.clone());
            thread::spawn(move || events.send(Event::Signalled(send_signal(&target, process, signal))));
            signals_under_way += 1;
        }
        if signals_under_way == 0 && has_succeeded {
            return Ok(status);
        } else if signals_under_way == 0 && std::mem::take(&mut owes_end) {
            let (_, input) = command.clone().expect("input is read for a command");
            thread::spawn(move || input.send(Record::new(Kind::End)));
        }
    }
}

impl ExecOptions {
    fn request(&self, has_terminal: bool, unreadable: Option<Unreadable>) -> Result<Vec<u8>, JobError> {
        let shell = ["bash".into(), "--login".into()];
        let command = if self.command.is_empty() { &shell } else { &self.command[..] };
        let kind_of_terminal =
            env::var("TERM").ok().filter(|_| has_terminal).map(|name| format!("TERM={name}").into());
        let environment: Vec<_> =
            kind_of_terminal.into_iter().chain(self.environment.iter().cloned()).collect();
        let number = window() + u64::from(outlet::is_merged()) * MERGES_OUTPUT;
        let start = Record { mode: has_terminal.into(), number, ..Record::new(Kind::Start) };
        let stdin = unreadable.map(|stdin| stdin.record().encode()).unwrap_or_default();
        Ok([encode_command(command, &environment)?, stdin, start.encode()].concat())
    }
}

/// Starts the command, and passes on its output until it has ended.
fn converse(
    target: &Target,
    request: &[u8],
    position: Option<u64>,
    events: &Sender<Event>,
) -> Result<u8, Error> {
    let mut visit = Visit::open_after_inputs(target)?;
    let input = Input(Arc::new(Mutex::new(duplicate(&visit.socket)?)));
    let streams = (io::stdout(), io::stderr());
    let [mut stdout, mut stderr] =
        [streams.0.as_fd(), streams.1.as_fd()].map(|target| Output { target, is_used: false });
    while IS_DECIDED.swap(true, Ordering::SeqCst) {
        thread::park();
    }
    visit.send(request);
    loop {
        let Record { kind, mode, number, data, .. } = visit.receive()?;
        let written = match kind {
            Kind::Start => {
                let _ = events.send(Event::Started { process: number, input: input.clone() });
                continue;
            }
            Kind::Data if mode == u32::from(Stream::Stderr.port()) => stderr.pass(data),
            Kind::Data => stdout.pass(data),
            Kind::Exit => {
                match (number.checked_sub(1), position) {
                    (Some(read), Some(start)) => read_ahead::move_past(start, read),
                    (Some(read), None) => {
                        read_ahead::tell_of_loss(taken().saturating_sub(read), "never read")
                    }
                    // The runner has no count, so all that was taken passes for read, and the user is told.
                    (None, _) => {
                        position.into_iter().for_each(|start| read_ahead::move_past(start, taken()));
                        read_ahead::tell_of_loss(taken(), "may not have read")
                    }
                }
                stdout.sync().and(stderr.sync()).map_err(Error::host("sync the command's output"))?;
                return Ok(mode.try_into().unwrap_or(u8::MAX));
            }
            _ => return Err(JobError::Protocol("a record out of turn").into()),
        };
        match written {
            // The command gets a hangup when the visit ends.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => {
                if position.is_none() {
                    read_ahead::tell_of_loss(taken(), "may not have read");
                }
                return Ok(signal_status(SIGPIPE));
            }
            written => written.map_err(Error::host("pass on the command's output"))?,
        }
    }
}

/// Returns the status that takes the place of 0: if the command had ended, the signal has cut short what it left at work.
fn send_signal(target: &Target, process: u64, signal: i32) -> Result<u8, Error> {
    let request = Record { mode: signal as u32, number: process, ..Record::new(Kind::Signal) };
    let had_ended = Visit::open(target, None)?.ask(&request.encode())? != 0;
    Ok(if had_ended { signal_status(signal) } else { 0 })
}

impl Output<'_> {
    fn pass(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        self.is_used = true;
        while !bytes.is_empty() {
            match write(self.target, bytes) {
                Err(Errno::INTR) => {}
                Err(Errno::AGAIN) => drop(poll(&mut [PollFd::new(&self.target, PollFlags::OUT)], None)),
                written => bytes = &bytes[written?..],
            }
        }
        Ok(())
    }

    /// A disk may tell of a failed write only now. Pipes, sockets and terminals have nothing to sync.
    fn sync(&self) -> io::Result<()> {
        match self.is_used.then(|| fdatasync(self.target)) {
            None | Some(Err(Errno::INVAL | Errno::NOSYS | Errno::OPNOTSUPP)) => Ok(()),
            Some(synced) => Ok(synced?),
        }
    }
}

impl Input {
    fn send(&self, record: Record) -> io::Result<()> {
        self.0.lock().write_all(&record.encode())
    }

    /// If the visit has ended, its reader says why.
    fn read_stdin(&self, start: Option<u64>) -> Result<(), JobError> {
        let mut buffer = vec![0; MAX_DATA_BYTES];
        while let count @ 1.. = read_input_at(io::stdin().as_fd(), start.map(|it| it + taken()), &mut buffer)?
        {
            TAKEN.fetch_add(count as u64, Ordering::SeqCst);
            if self.send(Record { data: &buffer[..count], ..Record::new(Kind::Data) }).is_err() {
                return Ok(());
            }
        }
        Ok(())
    }

    fn resize(&self) {
        let input = self.clone();
        thread::spawn(move || input.send(Record { number: window(), ..Record::new(Kind::Resize) }));
    }
}

fn taken() -> u64 {
    TAKEN.load(Ordering::SeqCst)
}

fn window() -> u64 {
    terminal::size().map_or(0, |(rows, columns)| u64::from(rows) << 16 | u64::from(columns))
}
