//! The guest's client: `spanvm run`, or a `spanvm attach` that follows it on the same three pipes.

use std::io::{self, BufRead, BufReader, PipeReader, PipeWriter, Write};
use std::process::{Command, ExitStatus};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};

use super::Process;
use crate::history::{CHATTER, Event, Recorder};
use crate::seal::Sealed;

const CHATTER_EVERY: Duration = Duration::from_millis(100);
const POLL: Duration = Duration::from_millis(20);

/// What the reader of stdout has learnt.
#[derive(Default)]
struct Output {
    /// For each vCPU, how much input its latest line had heard. `None` before its first.
    heard: Vec<Option<usize>>,
    lines: Vec<String>,
    /// Whether the next line may be one that has come before, or the end of one.
    may_repeat: bool,
}

impl Output {
    fn take(&mut self, line: String) -> Event {
        if self.may_repeat && self.lines.iter().rev().any(|seen| seen.ends_with(&line)) {
            return Event::Repeated(line);
        }
        if let Some(line) = Sealed::parse(&line)
            && let Some(heard) = line.cpu().and_then(|cpu| self.heard.get_mut(cpu))
        {
            *heard = Some(line.heard);
        }
        self.may_repeat = false;
        self.lines.push(line.clone());
        Event::Line(line)
    }
}

pub(crate) struct Client {
    process: Option<Process>,
    input: PipeWriter,
    /// The ends that each client process is given.
    stdio: (PipeReader, PipeWriter, PipeWriter),
    readers: [JoinHandle<()>; 2],
    sent: usize,
    /// How much had been sent with the last beacon.
    awaited: usize,
    /// When steady input is next due, unless it is hushed.
    next_chatter: Option<Instant>,
    /// Whether steady input also waits while the last beacon is unheard.
    pub leaves_beacons_alone: bool,
    output: Arc<Mutex<Output>>,
    recorder: Recorder,
}

impl Client {
    pub fn new(cpus: usize, recorder: &Recorder) -> io::Result<Self> {
        let ((stdin, input), (lines, stdout), (notices, stderr)) = (io::pipe()?, io::pipe()?, io::pipe()?);
        let output = Arc::new(Mutex::new(Output { heard: vec![None; cpus], ..Output::default() }));
        let shared = output.clone();
        let guest = record_lines(lines, recorder, move |line| shared.lock().take(line));
        let readers = [guest, record_lines(notices, recorder, Event::Notice)];
        let recorder = recorder.clone();
        Ok(Self {
            process: None,
            input,
            stdio: (stdin, stdout, stderr),
            readers,
            sent: 0,
            awaited: 0,
            next_chatter: None,
            leaves_beacons_alone: false,
            output,
            recorder,
        })
    }

    pub fn start(&mut self, mut command: Command) -> io::Result<()> {
        let (stdin, stdout, stderr) = &self.stdio;
        command.stdin(stdin.try_clone()?).stdout(stdout.try_clone()?).stderr(stderr.try_clone()?);
        self.process = Some(Process(command.spawn()?));
        Ok(())
    }

    /// Its stdout is a new pipe, which is copied to the usual one.
    pub fn start_on_another_pipe(&mut self, command: Command) -> io::Result<()> {
        let ((mut relay, stdout), mut onward) = (io::pipe()?, self.stdio.1.try_clone()?);
        thread::spawn(move || io::copy(&mut relay, &mut onward));
        let usual = std::mem::replace(&mut self.stdio.1, stdout);
        self.start(command).map(|()| self.stdio.1 = usual)
    }

    pub fn kill(&mut self) {
        self.recorder.record(Event::Did("kill the client".into()));
        self.process = None;
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        self.recorder.record(Event::Did(format!("send the client {signal:?}")));
        let process = self.process.as_ref().context("the client has gone")?;
        Ok(kill_process(Pid::from_child(&process.0), signal)?)
    }

    /// Lets the next client begin with output that has come before, since it cannot know how far its forerunner got.
    pub fn forgive_repeats(&self) {
        self.output.lock().may_repeat = true;
    }

    pub fn ends_within(&mut self, limit: Duration) -> bool {
        let began = Instant::now();
        while self.reap().is_none() && self.process.is_some() && began.elapsed() < limit {
            thread::sleep(POLL);
        }
        self.process.is_none()
    }

    /// Waits for the exit status that says that the guest is suspended, which is no end of the run.
    pub fn await_suspension(&mut self, limit: Duration) -> Result<()> {
        self.await_status(75, "the guest to be suspended", limit)
    }

    /// The same, for a client that must refuse its pipe.
    pub fn await_refusal(&mut self, limit: Duration) -> Result<()> {
        self.await_status(125, "the pipe to be refused", limit)
    }

    fn await_status(&mut self, code: i32, what: &str, limit: Duration) -> Result<()> {
        let (mut process, began) = (self.process.take().context("the client has gone")?, Instant::now());
        while process.0.try_wait()?.is_none() {
            ensure!(began.elapsed() < limit, "waited {limit:?} for {what}");
            thread::sleep(POLL);
        }
        let status = process.0.wait()?;
        self.recorder.record(Event::Did(format!("see the client end with {status}")));
        ensure!(status.code() == Some(code), "waited for {what}, and the client ended with {status}");
        Ok(())
    }

    /// How it ended, the first time that it is found to have.
    pub fn reap(&mut self) -> Option<ExitStatus> {
        let status = self.process.as_mut()?.0.try_wait().ok()??;
        self.process = None;
        self.recorder.record(Event::ClientExited(status.code()));
        Some(status)
    }

    /// Sends a byte that means nothing. Lines that have heard it are provably newer than this moment.
    pub fn send_beacon(&mut self) -> io::Result<()> {
        self.awaited = self.sent + 1;
        self.send(b'A' + (self.sent % 26) as u8)
    }

    /// Starts or stops the steady input.
    pub fn set_chatty(&mut self, is_chatty: bool) {
        self.next_chatter = is_chatty.then(Instant::now);
    }

    /// Sends the steady input that is due. No thread does this, so that no byte can fall between a fault's entry in
    /// the history and the fault itself.
    pub fn chatter(&mut self) -> io::Result<()> {
        let is_hushed = self.leaves_beacons_alone && !self.is_beacon_heard();
        if is_hushed || self.next_chatter.is_none_or(|due| Instant::now() < due) {
            return Ok(());
        }
        self.next_chatter = Some(Instant::now() + CHATTER_EVERY);
        self.send(CHATTER)
    }

    pub fn tell_guest_to_stop(&mut self) -> io::Result<()> {
        self.set_chatty(false);
        self.send(b'q')
    }

    fn send(&mut self, byte: u8) -> io::Result<()> {
        self.recorder.record(Event::Sent(byte));
        self.sent += 1;
        self.input.write_all(&[byte])
    }

    /// Whether every vCPU has reported work since the last beacon.
    pub fn is_up_to_date(&self) -> bool {
        self.output.lock().heard.iter().all(|&heard| heard >= Some(self.awaited))
    }

    fn is_beacon_heard(&self) -> bool {
        self.output.lock().heard.iter().any(|&heard| heard >= Some(self.awaited))
    }

    /// Returns once all output is in the history.
    pub fn close(self) {
        drop((self.process, self.stdio));
        self.readers.into_iter().for_each(|reader| reader.join().expect("readers do not panic"));
    }
}

/// A last line without its end is dropped: only a client that we killed leaves one.
fn record_lines(
    pipe: PipeReader,
    recorder: &Recorder,
    event: impl Fn(String) -> Event + Send + 'static,
) -> JoinHandle<()> {
    let (mut pipe, recorder) = (BufReader::new(pipe), recorder.clone());
    thread::spawn(move || {
        let mut line = Vec::new();
        while pipe.read_until(b'\n', &mut line).is_ok() && line.pop() == Some(b'\n') {
            recorder.record(event(String::from_utf8_lossy(&line).into_owned()));
            line.clear();
        }
    })
}
