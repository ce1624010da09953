//! The node's log: a file in its folder, and stderr too if that is somewhere else.
//!
//! Workers log while they hold membership's lock, and most of all during a failover. A write may block for ever, on a
//! hung disk or a full pipe. So each destination has a thread and a bounded queue, and lines that find it full are lost.
//!
//! The file has a bound too. When it is full its lines move to a second one, in place of those that were there.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tracing::Level;

const MOST_QUEUED_BYTES: usize = 1 << 20;
const MOST_FILE_BYTES: u64 = 16 << 20;
/// How long a process that is ending waits for its last lines to be written.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(500);

static SPOOLS: OnceLock<Vec<Arc<Spool>>> = OnceLock::new();

/// The running log. Dropping it [flushes](flush) it.
pub(crate) struct Log(());

/// The lines on their way to one destination.
#[derive(Default)]
struct Spool {
    queue: Mutex<Queue>,
    changed: Condvar,
}

#[derive(Default)]
struct Queue {
    text: Vec<u8>,
    lost_lines: u64,
    is_writing: bool,
}

/// The file in the node's folder.
struct BoundedFile {
    file: File,
    path: PathBuf,
}

/// What `tracing` writes to, one whole line at a time.
struct Spools(Vec<Arc<Spool>>);

impl Log {
    /// `SPANVM_LOG` sets the level.
    pub fn start(path: &Path) -> io::Result<Self> {
        let file = File::options().create(true).append(true).open(path)?;
        let identity = |file: &File| file.metadata().map(|metadata| (metadata.dev(), metadata.ino()));
        let stderr = File::from(io::stderr().as_fd().try_clone_to_owned()?);
        let stderr = (identity(&file)? != identity(&stderr)?).then_some(stderr);
        let own = Spool::start(BoundedFile { file, path: path.into() });
        let spools = [own].into_iter().chain(stderr.map(Spool::start)).collect::<io::Result<Vec<_>>>()?;
        let level =
            std::env::var("SPANVM_LOG").ok().and_then(|level| level.parse().ok()).unwrap_or(Level::INFO);
        let writer = Arc::new(Spools(SPOOLS.get_or_init(|| spools).clone()));
        tracing_subscriber::fmt().with_target(false).with_max_level(level).with_writer(writer).init();
        Ok(Self(()))
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        flush();
    }
}

/// Waits a little for the lines that are not yet written.
pub(crate) fn flush() {
    let deadline = Instant::now() + FLUSH_TIMEOUT;
    SPOOLS.get().into_iter().flatten().for_each(|spool| spool.flush(deadline));
}

impl Write for &Spools {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.0.iter().for_each(|spool| spool.push(line));
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Write for BoundedFile {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        if self.file.metadata()?.len() >= MOST_FILE_BYTES {
            // It is not renamed, since stderr may be the same file. On a full disk the newer lines are worth more than these.
            // A confined node may not set a file's mode, as `fs::copy` would.
            let _ = fs::read(&self.path).and_then(|old| fs::write(self.path.with_added_extension("1"), old));
            self.file.set_len(0)?;
        }
        self.file.write(lines)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Spool {
    fn start(destination: impl Write + Send + 'static) -> io::Result<Arc<Self>> {
        let spool = Arc::<Self>::default();
        let writer = spool.clone();
        thread::Builder::new().name("log".into()).spawn(move || writer.write_for_ever(destination))?;
        Ok(spool)
    }

    fn push(&self, line: &[u8]) {
        let mut queue = self.queue.lock();
        if queue.text.len() < MOST_QUEUED_BYTES {
            queue.text.extend_from_slice(line);
            self.changed.notify_all();
        } else {
            queue.lost_lines += 1;
        }
    }

    fn flush(&self, deadline: Instant) {
        let is_behind = |queue: &mut Queue| queue.is_writing || !queue.text.is_empty();
        self.changed.wait_while_until(&mut self.queue.lock(), is_behind, deadline);
    }

    fn write_for_ever(&self, mut destination: impl Write) {
        loop {
            let Queue { text, lost_lines, .. } = self.take();
            // A full disk must not stop the node, and there is nowhere to complain of it.
            let _ = destination.write_all(&text);
            if lost_lines > 0 {
                let _ =
                    writeln!(destination, "{lost_lines} lines were lost while this log could not be written");
            }
        }
    }

    /// Notes that the last batch is written, and waits for the next.
    fn take(&self) -> Queue {
        let mut queue = self.queue.lock();
        queue.is_writing = false;
        self.changed.notify_all();
        self.changed.wait_while(&mut queue, |queue| queue.text.is_empty());
        std::mem::replace(&mut queue, Queue { is_writing: true, ..Queue::default() })
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn full_log_keeps_its_latest_lines_in_two_bounded_files() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("node.log");
        let file = File::options().create(true).append(true).open(&path).unwrap();
        let mut log = BoundedFile { file, path };
        let line = |number: u64| format!("{number:1023}\n");
        let (lines_in_file, last) = (MOST_FILE_BYTES / 1024, 3 * MOST_FILE_BYTES / 1024);
        (0..=last).for_each(|number| log.write_all(line(number).as_bytes()).unwrap());
        let read = |name| fs::read_to_string(folder.path().join(name)).unwrap();
        assert!(read("node.log.1") == String::from_iter((last - lines_in_file..last).map(line)));
        assert_eq!(read("node.log"), line(last));
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 2);
    }

    #[test]
    fn blocked_log_keeps_what_fits_and_counts_the_rest() {
        let (reader, writer) = io::pipe().unwrap();
        let (spool, count) = (Spool::start(writer).unwrap(), 1 << 20);
        (0..count).for_each(|number| spool.push(format!("{number}\n").as_bytes()));
        let (mut lines, mut next, mut lost) = (BufReader::new(reader).lines(), 0, 0);
        while next < count {
            let line = lines.next().unwrap().unwrap();
            if let Some((number, _)) = line.split_once(" lines were lost") {
                (next, lost) = (next + number.parse::<u64>().unwrap(), lost + 1);
            } else {
                assert_eq!(line, next.to_string());
                next += 1;
            }
        }
        assert!(next == count && lost > 0);
    }
}
