//! A way into a running guest, with or without its client.
//!
//! A *visit* is one TCP connection from this process to the guest's runner, over a [`link`] of its own. Both ends of that
//! connection outlive any node, and the guest's frames leave only after a commit. So each byte counts once through a
//! failover, and the nodes keep nothing for a visit that they would have to protect.

mod link;

use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use spanvm_forward::Forwarder;
use spanvm_job::record::{JobStage, Kind, MAX_RECORD_BYTES, Record, VERSION};
use spanvm_job::{JobError, encode_command, printable};

use self::link::Link;
use super::target::Target;
use crate::{Error, say};

/// The guest's network is up a moment before its runner listens.
const REFUSALS: Duration = Duration::from_secs(30);
/// A wait for the runner that is longer than this is explained.
const LONG: Duration = Duration::from_secs(30);
const INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Visit {
    pub socket: UnixStream,
    /// Bytes that have come. The first `used` belong to records that have been returned.
    received: Vec<u8>,
    used: usize,
    /// Whether the job's inputs had not all come when it began.
    is_early: bool,
    /// Why the link gave up, once it has.
    failure: Receiver<Error>,
    link: Arc<Link>,
    _forwarder: Arc<Forwarder>,
}

impl Visit {
    /// Waits until the runner answers, for as long as the guest lives or else for `patience`.
    pub fn open(target: &Target, patience: Option<Duration>) -> Result<Self, Error> {
        let mut first_refusal = None;
        loop {
            let mut visit = Self::call(target.clone())?;
            match visit.await_greeting(patience) {
                Ok((Kind::Ready, VERSION, stage)) => {
                    visit.is_early = stage == JobStage::Staging as u64;
                    return visit.set_patience(None).map(|()| visit);
                }
                Ok((_, version, _)) => return Err(JobError::Version(version).into()),
                Err(Error::VisitCutShort)
                    if first_refusal.get_or_insert_with(Instant::now).elapsed() < REFUSALS =>
                {
                    thread::sleep(INTERVAL)
                }
                Err(Error::VisitCutShort) => return Err(Error::NoRunner),
                Err(error) => return Err(error),
            }
        }
    }

    /// Waits also until the job's inputs, shares and variables are in place, since a part of them would pass for all.
    pub fn open_after_inputs(target: &Target) -> Result<Self, Error> {
        let mut visit = Self::open(target, None)?;
        if !visit.is_early {
            return Ok(visit);
        }
        visit.send(&Record::new(Kind::Ready).encode());
        match visit.await_greeting(None) {
            // The end of a job ends every visit.
            Ok(_) | Err(Error::VisitCutShort) => Self::open(target, None),
            Err(error) => Err(error),
        }
    }

    fn await_greeting(&mut self, patience: Option<Duration>) -> Result<(Kind, u32, u64), Error> {
        let mut receive = |patience| {
            self.set_patience(patience)?;
            self.receive().map(|record| (record.kind, record.mode, record.number))
        };
        match receive(patience.or(Some(LONG))) {
            Err(Error::NoRunner) if patience.is_none() => {
                say(
                    "still waiting for the guest to answer, which needs it booted, its inputs sent and its network up; Ctrl-C gives up",
                );
                receive(None)
            }
            greeting => greeting,
        }
    }

    fn call(mut target: Target) -> Result<Self, Error> {
        let link = Arc::new(Link::new());
        let (reader, to_guest) = (link.connect(&mut target)?, link.clone());
        let (forwarder, socket) = Forwarder::visit(link.station, move |frame| to_guest.send(frame))?;
        let (forwarder, (report, failure)) = (Arc::new(forwarder), mpsc::channel());
        let (carrier, from_guest, waiter) = (link.clone(), Arc::downgrade(&forwarder), duplicate(&socket)?);
        thread::spawn(move || {
            let _ = report.send(carrier.carry(&mut target, reader, &from_guest));
            let _ = waiter.shutdown(Shutdown::Both);
        });
        Ok(Self {
            socket,
            received: Vec::new(),
            used: 0,
            is_early: false,
            failure,
            link,
            _forwarder: forwarder,
        })
    }

    fn set_patience(&self, patience: Option<Duration>) -> Result<(), Error> {
        self.socket.set_read_timeout(patience).map_err(Error::host("set a time limit"))
    }

    /// If the connection has ended, the next [`Visit::receive`] says why.
    pub fn send(&self, records: &[u8]) {
        let _ = (&self.socket).write_all(records);
    }

    /// The runner's next record. Its giving up is an error.
    pub fn receive(&mut self) -> Result<Record<'_>, Error> {
        while Record::decode(&self.received[self.used..])?.is_none() {
            self.received.drain(..std::mem::take(&mut self.used));
            let mut buffer = [0; MAX_RECORD_BYTES];
            match self.socket.read(&mut buffer) {
                Ok(count @ 1..) => self.received.extend(&buffer[..count]),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Err(Error::NoRunner),
                _ => return Err(self.failure.try_recv().unwrap_or(Error::VisitCutShort)),
            }
        }
        let record = Record::decode(&self.received[self.used..])?.expect("a whole record has come");
        self.used += record.encoded_bytes();
        if record.kind == Kind::Failure {
            Err(Error::VisitFailed(printable(record.data)))
        } else {
            Ok(record)
        }
    }

    /// Sends a request, and returns the `mode` of the record that ends the visit.
    pub fn ask(mut self, request: &[u8]) -> Result<u32, Error> {
        self.send(request);
        loop {
            if let Record { kind: Kind::Exit, mode, .. } = self.receive()? {
                return Ok(mode);
            }
        }
    }

    /// Gives the job SIGTERM, or has a guest with no job power off. Asking twice does no harm.
    pub fn stop_guest(self) -> Result<JobStage, Error> {
        let stage = JobStage::from_mode(self.ask(&Record::new(Kind::Stop).encode())?);
        Ok(stage.ok_or(JobError::Protocol("an unknown stage"))?)
    }

    /// Gives the job a signal, unless it has had one other than SIGPIPE.
    pub fn signal_job(self, signal: i32) -> Result<(), Error> {
        self.ask(&Record { mode: signal as u32, ..Record::new(Kind::Stop) }.encode()).map(drop)
    }

    /// Runs a command, and returns the start of what it prints.
    pub fn output_of(mut self, command: &[&str], patience: Duration) -> Result<Vec<u8>, Error> {
        let command = encode_command(&Vec::from_iter(command.iter().map(Into::into)), &[])?;
        self.set_patience(Some(patience))?;
        self.send(&[command, Record::new(Kind::Start).encode()].concat());
        let mut output = Vec::new();
        while output.len() < MAX_RECORD_BYTES {
            match self.receive()? {
                Record { kind: Kind::Data, data, .. } => output.extend(data),
                Record { kind: Kind::Exit, .. } => break,
                _ => {}
            }
        }
        Ok(output)
    }

    /// Tells the guest's console how large the user's terminal is.
    pub fn resize_console(self, (rows, columns): (u16, u16)) -> Result<(), Error> {
        let command = ["stty", "-F", "/dev/console", "rows", &rows.to_string(), "cols", &columns.to_string()];
        let request = [encode_command(&command.map(Into::into), &[])?, Record::new(Kind::Start).encode()];
        self.ask(&request.concat()).map(drop)
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        let _ = self.socket.shutdown(Shutdown::Both);
        self.link.close();
    }
}

pub(crate) fn duplicate(socket: &UnixStream) -> Result<UnixStream, Error> {
    socket.try_clone().map_err(Error::host("share a socket"))
}
