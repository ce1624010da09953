//! `spanvm logs`: what a detached job has printed, or any guest's console.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

use crate::detach::{STREAMS, has_background_client, log_path};
use crate::state::Stage;
use crate::{Error, StateFolder};

const INTERVAL: Duration = Duration::from_millis(100);
const PIECE_BYTES: usize = 128 << 10;

/// The reader of a file that grows.
pub(crate) struct Tail {
    path: PathBuf,
    file: File,
    offset: u64,
}

impl Tail {
    pub fn open(path: PathBuf, offset: u64) -> Result<Self, Error> {
        Ok(Self { file: File::open(&path).map_err(Error::file("read", &path))?, path, offset })
    }

    /// Gives `sink` the next piece with its offset, and says whether there was one.
    pub fn pass_on(&mut self, sink: impl FnOnce(u64, &[u8]) -> io::Result<()>) -> Result<bool, Error> {
        let mut buffer = vec![0; PIECE_BYTES];
        let count = self.file.read_at(&mut buffer, self.offset).map_err(Error::file("read", &self.path))?;
        sink(self.offset, &buffer[..count]).map_err(Error::host("pass on the output"))?;
        self.offset += count as u64;
        Ok(count > 0)
    }
}

/// Prints the logs from their start. With `follow`, it goes on for as long as a client adds to them.
pub fn logs(state: &StateFolder, console: bool, follow: bool) -> Result<(), Error> {
    let run = state.run()?;
    let paths = match run.detached {
        _ if console || !run.has_job => vec![state.console_log()],
        true => STREAMS.map(|stream| log_path(state, stream)).into(),
        false => return Err(Error::NoLogs),
    };
    let mut tails = paths.into_iter().map(|path| Tail::open(path, 0)).collect::<Result<Vec<_>, _>>()?;
    loop {
        let is_last_look = !follow || !state.has_client() && !has_background_client(state);
        match print_news(&mut tails) {
            Err(Error::Host { reason, .. }) if reason.kind() == io::ErrorKind::BrokenPipe => return Ok(()),
            printed => printed?,
        }
        if is_last_look {
            break;
        }
        sleep(INTERVAL);
    }
    let waits = follow && state.run().is_ok_and(|run| run.stage == Stage::Started);
    if waits { Err(Error::BackgroundGone(state.path().to_owned())) } else { Ok(()) }
}

fn print_news(tails: &mut [Tail]) -> Result<(), Error> {
    let sinks: [&mut dyn Write; 2] = [&mut io::stdout(), &mut io::stderr()];
    for (tail, sink) in tails.iter_mut().zip(sinks) {
        while tail.pass_on(|_, bytes| sink.write_all(bytes).and_then(|()| sink.flush()))? {}
    }
    Ok(())
}
