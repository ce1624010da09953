//! A thread for each witness, so that one whose disk hangs holds up neither the caller nor the other.
//!
//! The caller waits for each witness, unless that has been behind for [`PATIENCE`]. Such a one is like one that is missing,
//! until its disk answers. It is then given the latest note, which must therefore say all that the earlier ones did.

use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

pub(crate) const PATIENCE: Duration = Duration::from_secs(1);

/// When it is dropped, its threads end after their last notes.
pub(crate) struct Writers<T>(Vec<Arc<Writer<T>>>);

struct Writer<T> {
    state: Mutex<State<T>>,
    changed: Condvar,
}

struct State<T> {
    next: Option<T>,
    /// Since when some note has been unwritten.
    behind_since: Option<Instant>,
    is_closed: bool,
}

impl<T: Clone + Send + 'static> Writers<T> {
    pub(super) fn start_in<W: FnMut(T)>(
        homes: impl Iterator<Item = PathBuf>,
        open: impl FnOnce(PathBuf) -> W + Clone + Send + 'static,
    ) -> Self {
        let start = |home: PathBuf| {
            let state = Mutex::new(State { next: None, behind_since: None, is_closed: false });
            let writer = Arc::new(Writer { state, changed: Condvar::new() });
            let (own, open) = (writer.clone(), open.clone());
            thread::spawn(move || own.run(open(home)));
            writer
        };
        Self(homes.map(start).collect())
    }

    pub fn note(&self, note: T) {
        for writer in &self.0 {
            let mut state = writer.state.lock();
            state.next = Some(note.clone());
            state.behind_since.get_or_insert_with(Instant::now);
            writer.changed.notify_all();
        }
        for writer in &self.0 {
            let mut state = writer.state.lock();
            while let Some(left) = state.behind_since.and_then(|since| PATIENCE.checked_sub(since.elapsed()))
            {
                writer.changed.wait_for(&mut state, left);
            }
        }
    }
}

impl<T> Drop for Writers<T> {
    fn drop(&mut self) {
        for writer in &self.0 {
            writer.state.lock().is_closed = true;
            writer.changed.notify_all();
        }
    }
}

impl<T> Writer<T> {
    fn run(&self, mut write: impl FnMut(T)) {
        let mut state = self.state.lock();
        loop {
            while let Some(note) = state.next.take() {
                MutexGuard::unlocked(&mut state, || write(note));
            }
            state.behind_since = None;
            self.changed.notify_all();
            if state.is_closed {
                return;
            }
            self.changed.wait(&mut state);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn hung_witness_holds_nothing_up_and_then_gets_the_latest_note() {
        static DISK: Mutex<()> = Mutex::new(());
        let (hang, (sender, written)) = (DISK.lock(), mpsc::channel());
        let writers = Writers::start_in(["hung", "sound"].into_iter().map(PathBuf::from), move |home| {
            move |count| {
                let hangs = home.ends_with("hung");
                let _disk = hangs.then(|| DISK.lock());
                sender.send((hangs, count)).unwrap();
            }
        });
        for count in 1..=1000 {
            writers.note(count);
            assert_eq!(written.recv(), Ok((false, count)));
        }
        drop((hang, writers));
        let late = Vec::from_iter(written);
        assert!(late.len() <= 2 && late.last() == Some(&(true, 1000)), "{late:?}");
    }
}
