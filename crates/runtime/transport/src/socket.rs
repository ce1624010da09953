//! A lane's socket, which its reader and its writer take in turns.
//!
//! Linux lets one thread at a time into a socket, and puts the other to sleep. The first is out again in a few
//! microseconds, and a sleep can cost a millisecond, so the second spins at the door instead. It does so only for
//! a while, in case the first has lost its core. Nothing but speed depends on this.

use std::hint;
use std::io::{self, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// Longer than it takes to write a whole batch.
const LONGEST_SPIN: Duration = Duration::from_micros(40);

pub struct Socket {
    pub stream: TcpStream,
    is_occupied: AtomicBool,
}

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        Self { stream, is_occupied: AtomicBool::new(false) }
    }

    /// Makes one system call.
    pub fn enter<R>(&self, call: impl FnOnce(&TcpStream) -> R) -> R {
        briefly(|| (!self.is_occupied.load(Relaxed) && !self.is_occupied.swap(true, Relaxed)).then_some(()));
        let result = call(&self.stream);
        self.is_occupied.store(false, Relaxed);
        result
    }
}

impl Write for &Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.enter(|mut stream| stream.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Tries until `attempt` succeeds, or whoever is in the way has probably lost its core.
pub fn briefly<T>(mut attempt: impl FnMut() -> Option<T>) -> Option<T> {
    let mut began = None;
    loop {
        let outcome = attempt();
        if outcome.is_some() || began.get_or_insert_with(Instant::now).elapsed() >= LONGEST_SPIN {
            return outcome;
        }
        hint::spin_loop();
    }
}
