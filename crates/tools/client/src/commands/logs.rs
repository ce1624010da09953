//! `spanvm logs`: what a detached job has printed, or any guest's console.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

use rustix::fs::{SeekFrom, seek};

use crate::folder::background::{STREAMS, has_background_client, log_path};
use crate::outlet::sound_bytes;
use crate::record::run::Stage;
use crate::streams::console::expendable;
use crate::{Error, StateFolder, say};

const INTERVAL: Duration = Duration::from_millis(100);
const PIECE_BYTES: u64 = 128 << 10;

/// The reader of a file that grows.
pub(crate) struct Tail {
    path: PathBuf,
    file: File,
    offset: u64,
    /// Whether it is a job's console, whose middle may have been dropped.
    may_have_hole: bool,
    /// The folder and the stream whose log this is, if only what is synced may be read.
    log_of: Option<(StateFolder, &'static str)>,
}

impl Tail {
    pub fn open(path: PathBuf, offset: u64) -> Result<Self, Error> {
        let file = File::open(&path).map_err(Error::file("read", &path))?;
        Ok(Self { file, path, offset, may_have_hole: false, log_of: None })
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

    /// Moves past what has really been dropped. An earlier release's log, or one on a file system without holes, is whole.
    fn skip_hole(&mut self) -> io::Result<()> {
        let expendable = expendable(self.file.metadata()?.len());
        if expendable.contains(&self.offset) {
            let data = seek(&self.file, SeekFrom::Data(self.offset))?.min(expendable.end);
            if data > self.offset {
                say(format_args!("the log no longer has these {} bytes of the console", data - self.offset));
                self.offset = data;
            }
        }
        Ok(())
    }

    /// Gives `sink` the next piece with its offset, and says whether there was one.
    pub fn pass_on(&mut self, sink: impl FnOnce(u64, &[u8]) -> io::Result<()>) -> Result<bool, Error> {
        let mut piece_bytes = PIECE_BYTES;
        if self.may_have_hole {
            self.skip_hole().map_err(Error::file("read", &self.path))?;
            // A hole begins where a piece does.
            piece_bytes -= self.offset % PIECE_BYTES;
        }
        let mut buffer = vec![0; self.end()?.saturating_sub(self.offset).min(piece_bytes) as usize];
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
        _ if console || !run.has_job => {
            vec![Tail::open(state.console_log(), 0).map(|tail| Tail { may_have_hole: run.has_job, ..tail })]
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jobs_console_is_read_around_its_hole_and_nothing_that_is_there_is_skipped() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let (expendable, text) = (expendable(200 << 20), vec![1; 1 << 20]);
        for offset in [0, expendable.start + (1 << 20), 199 << 20] {
            file.as_file().write_all_at(&text, offset).unwrap();
        }
        let mut tail = Tail { may_have_hole: true, ..Tail::open(file.path().into(), 0).unwrap() };
        let (mut all, mut zeros) = (0, 0);
        let mut count = |_, bytes: &[u8]| {
            all += bytes.len() as u64;
            zeros += if bytes.first() == Some(&0) { bytes.len() as u64 } else { 0 };
            Ok(())
        };
        while tail.pass_on(&mut count).unwrap() {}
        assert_eq!([all - zeros, zeros], [3 << 20, (199 << 20) - expendable.end]);
    }
}
