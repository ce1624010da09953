//! Someone on the clients' path, who has no key but can send their connections elsewhere.

use std::io;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Weak};
use std::thread;

use parking_lot::Mutex;

use super::thread_pool;

#[derive(Default)]
struct Calls {
    diverted_to: Option<SocketAddr>,
    open: Vec<Weak<[TcpStream; 2]>>,
    is_closed: bool,
}

pub(crate) struct Switchboard {
    calls: Arc<Mutex<Calls>>,
    advertised: Vec<SocketAddr>,
}

impl Switchboard {
    /// Answers at each node's advertised address, and puts callers through to where it listens.
    pub fn before(advertised: &[SocketAddr], listening: &[SocketAddr]) -> io::Result<Self> {
        let calls = Arc::<Mutex<Calls>>::default();
        for (&advertised, &node) in advertised.iter().zip(listening) {
            let (listener, calls) = (TcpListener::bind(advertised)?, calls.clone());
            thread::spawn(move || put_through(&listener, node, &calls));
        }
        Ok(Self { calls, advertised: advertised.to_vec() })
    }

    /// A change cuts off every open call.
    pub fn divert(&self, to: Option<SocketAddr>) {
        let mut calls = self.calls.lock();
        if std::mem::replace(&mut calls.diverted_to, to) != to {
            calls.open.drain(..).filter_map(|ends| ends.upgrade()).for_each(|ends| hang_up(&ends));
        }
    }
}

impl Drop for Switchboard {
    fn drop(&mut self) {
        self.calls.lock().is_closed = true;
        // Wakes each listener's thread, which then sees that it is done.
        self.advertised.iter().for_each(|address| _ = TcpStream::connect(address));
    }
}

fn put_through(listener: &TcpListener, node: SocketAddr, calls: &Mutex<Calls>) {
    for caller in listener.incoming().flatten().take_while(|_| !calls.lock().is_closed) {
        let mut calls = calls.lock();
        let Ok(called) = TcpStream::connect(calls.diverted_to.unwrap_or(node)) else { continue };
        let ends = Arc::new([caller, called]);
        calls.open.push(Arc::downgrade(&ends));
        for source in 0..2 {
            let ends = ends.clone();
            thread_pool::spawn(move || {
                let _ = ends[source].set_nodelay(true);
                let _ = io::copy(&mut &ends[source], &mut &ends[1 - source]);
                hang_up(&ends);
            });
        }
    }
}

fn hang_up(ends: &[TcpStream; 2]) {
    ends.iter().for_each(|end| _ = end.shutdown(Shutdown::Both));
}
