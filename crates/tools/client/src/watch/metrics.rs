//! `spanvm metrics`: a process of its own, which Prometheus scrapes.
//!
//! Callers have no key, so they never cause a word to a node: they get a page that is made once a second. Each has
//! a bounded time and a bounded request, and when there are too many, the oldest is turned out.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use spanvm_watch::metrics::{respond, text};

use super::monitor::Monitor;
use super::profile::PIECE;
use super::rooms::Rooms;
use crate::{Error, Subject, say};

const MOST_CALLERS: usize = 64;
const CALLER_PATIENCE: Duration = Duration::from_secs(10);

/// The metrics as they are now, less those that would take a visit to the guest.
pub fn metrics(subject: Subject) -> Result<String, Error> {
    Ok(text(&Monitor::start(subject, false)?.look()))
}

/// Serves the metrics at `/metrics` until the process is ended.
pub fn serve_metrics(subject: Subject, address: SocketAddr) -> Result<(), Error> {
    let mut monitor = Monitor::start(subject.clone(), false)?;
    let rooms = Rooms::start(subject);
    let listening = TcpListener::bind(address).and_then(|listener| Ok((listener.local_addr()?, listener)));
    let (address, listener) = listening.map_err(|reason| Error::MetricsAddress { address, reason })?;
    let page = Arc::new(Mutex::new(Arc::new(text(&monitor.look()))));
    say(format_args!("the metrics are at http://{address}/metrics"));
    let served = page.clone();
    thread::spawn(move || admit_callers(&listener, &served));
    loop {
        thread::sleep(PIECE);
        let fresh = Arc::new(text(&rooms.add_to(monitor.look())));
        *page.lock() = fresh;
    }
}

fn admit_callers(listener: &TcpListener, page: &Mutex<Arc<String>>) {
    let mut callers = VecDeque::<Weak<TcpStream>>::new();
    for caller in listener.incoming() {
        let Ok(caller) = caller.map(Arc::new) else {
            thread::sleep(Duration::from_millis(50));
            continue;
        };
        callers.retain(|caller| caller.strong_count() > 0);
        if callers.len() == MOST_CALLERS {
            let _ = callers
                .pop_front()
                .and_then(|oldest| oldest.upgrade())
                .map(|oldest| oldest.shutdown(Shutdown::Both));
        }
        callers.push_back(Arc::downgrade(&caller));
        let page = page.lock().clone();
        // If there is no thread to be had, the caller is turned away.
        let _ = thread::Builder::new().spawn(move || answer(&caller, &page));
    }
}

fn answer(mut caller: &TcpStream, page: &str) -> io::Result<()> {
    caller.set_read_timeout(Some(CALLER_PATIENCE))?;
    caller.set_write_timeout(Some(CALLER_PATIENCE))?;
    let response = respond(caller, page)?;
    caller.write_all(response.as_bytes())
}
