//! The guest's client: `spanvm run`, or a `spanvm attach` that follows it on the same three pipes.

use std::io::{self, BufRead, BufReader, PipeReader, PipeWriter, Write};
use std::process::{Command, ExitStatus};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use parking_lot::Mutex;

use super::Process;
use crate::history::{Event, Recorder};
use crate::seal::Sealed;

pub(crate) struct Client {
    process: Option<Process>,
    input: PipeWriter,
    /// The ends that each client process is given.
    stdio: (PipeReader, PipeWriter, PipeWriter),
    readers: [JoinHandle<()>; 2],
    sent: usize,
    /// For each vCPU, how much input its latest line had heard. `None` before its first.
    heard: Arc<Mutex<Vec<Option<usize>>>>,
    recorder: Recorder,
}

impl Client {
    pub fn new(cpus: usize, recorder: &Recorder) -> io::Result<Self> {
        let ((stdin, input), (output, stdout), (notices, stderr)) = (io::pipe()?, io::pipe()?, io::pipe()?);
        let heard = Arc::new(Mutex::new(vec![None; cpus]));
        let latest = heard.clone();
        let guest = record_lines(output, recorder, move |line| {
            if let Some(line) = Sealed::parse(&line)
                && let Some(cpu) = line.cpu().filter(|&cpu| cpu < cpus)
            {
                latest.lock()[cpu] = Some(line.heard);
            }
            Event::Line(line)
        });
        let readers = [guest, record_lines(notices, recorder, Event::Notice)];
        let recorder = recorder.clone();
        Ok(Self { process: None, input, stdio: (stdin, stdout, stderr), readers, sent: 0, heard, recorder })
    }

    pub fn start(&mut self, mut command: Command) -> io::Result<()> {
        let (stdin, stdout, stderr) = &self.stdio;
        command.stdin(stdin.try_clone()?).stdout(stdout.try_clone()?).stderr(stderr.try_clone()?);
        self.process = Some(Process(command.spawn()?));
        Ok(())
    }

    pub fn kill(&mut self) {
        self.recorder.record(Event::Did("kill the client".into()));
        self.process = None;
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
        self.send(b'A' + (self.sent % 26) as u8)
    }

    pub fn tell_guest_to_stop(&mut self) -> io::Result<()> {
        self.send(b'q')
    }

    fn send(&mut self, byte: u8) -> io::Result<()> {
        self.recorder.record(Event::Sent(byte));
        self.sent += 1;
        self.input.write_all(&[byte])
    }

    /// Whether every vCPU has reported work since the last beacon.
    pub fn is_up_to_date(&self) -> bool {
        self.heard.lock().iter().all(|&heard| heard >= Some(self.sent))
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
