//! `spanvm logs`: what a detached job has printed, or any guest's console.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

use crate::folder::background::{STREAMS, has_background_client, log_path};
use crate::outlet::sound_bytes;
use crate::record::run::Stage;
use crate::{Error, StateFolder};

const INTERVAL: Duration = Duration::from_millis(100);
const PIECE_BYTES: u64 = 128 << 10;

/// The reader of a file that grows.
pub(crate) struct Tail {
    path: PathBuf,
    file: File,
    offset: u64,
    /// The folder and the stream whose log this is, if only what is synced may be read.
    log_of: Option<(StateFolder, &'static str)>,
}

impl Tail {
    pub fn open(path: PathBuf, offset: u64) -> Result<Self, Error> {
        Ok(Self { file: File::open(&path).map_err(Error::file("read", &path))?, path, offset, log_of: None })
    }

    /// Follows a detached job's log. While the guest lives, it stops short of what a client may yet have to repair.
    pub fn follow(state: &StateFolder, stream: &'static str, offset: u64) -> Result<Self, Error> {
        Ok(Self { log_of: Some((state.clone(), stream)), ..Self::open(log_path(state, stream), offset)? })
    }

    /// The size is taken first, since a write is in the ledger before it is in the file.
    fn end(&self) -> Result<u64, Error> {
        let Some((state, stream)) = &self.log_of else { return Ok(u64::MAX) };
        let size = self.file.metadata().map_err(Error::file("read", &self.path))?.len();
        let is_final = size <= self.offset || state.run()?.has_ended();
        Ok(if is_final { size } else { size.min(sound_bytes(&state.outlet_record(stream))) })
    }

    /// Gives `sink` the next piece with its offset, and says whether there was one.
    pub fn pass_on(&mut self, sink: impl FnOnce(u64, &[u8]) -> io::Result<()>) -> Result<bool, Error> {
        let mut buffer = vec![0; self.end()?.saturating_sub(self.offset).min(PIECE_BYTES) as usize];
        let count = self.file.read_at(&mut buffer, self.offset).map_err(Error::file("read", &self.path))?;
        sink(self.offset, &buffer[..count]).map_err(Error::host("pass on the output"))?;
        self.offset += count as u64;
        Ok(count > 0)
    }
}

/// Prints the logs from their start. With `follow`, it goes on for as long as a client adds to them, and fails unless the run has then ended.
pub fn logs(state: &StateFolder, console: bool, follow: bool) -> Result<(), Error> {
    let run = state.run()?;
    let tails = match run.detached {
        _ if console || !run.has_job => vec![Tail::open(state.console_log(), 0)],
        true if follow => STREAMS.map(|stream| Tail::follow(state, stream, 0)).into(),
        true => STREAMS.map(|stream| Tail::open(log_path(state, stream), 0)).into(),
        false => return Err(Error::NoLogs),
    };
    let mut tails = tails.into_iter().collect::<Result<Vec<_>, _>>()?;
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
    match state.run_if_any()?.filter(|now| follow && now.id == run.id).map(|now| now.stage) {
        Some(Stage::Loading | Stage::Started) => Err(Error::BackgroundGone(state.path().to_owned())),
        Some(Stage::Suspended) => Err(Error::Suspended(state.path().to_owned())),
        Some(Stage::Ending(_) | Stage::Ended) | None => Ok(()),
    }
}

fn print_news(tails: &mut [Tail]) -> Result<(), Error> {
    let sinks: [&mut dyn Write; 2] = [&mut io::stdout(), &mut io::stderr()];
    for (tail, sink) in tails.iter_mut().zip(sinks) {
        while tail.pass_on(|_, bytes| sink.write_all(bytes).and_then(|()| sink.flush()))? {}
    }
    Ok(())
}
