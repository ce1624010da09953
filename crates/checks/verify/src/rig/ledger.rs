//! A client that stores numbered records in the guest over one TCP connection, and waits for each to be confirmed.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread;
use std::time::Duration;

use crate::history::{Event, Record, Recorder};
use crate::workload::DISK_BYTES;

const REST: Duration = Duration::from_millis(20);
const MAX_RECORDS: u64 = DISK_BYTES / 512;

#[derive(Default)]
struct Shared {
    offered: AtomicU64,
    /// One more than the number of the last confirmed record.
    confirmed: AtomicU64,
    stopped: AtomicBool,
}

/// Dropping it ends the offers.
pub(crate) struct Ledger(Arc<Shared>);

impl Ledger {
    pub fn start(port: u16, recorder: &Recorder) -> Self {
        let (ledger, recorder) = (Self(Arc::default()), recorder.clone());
        let shared = ledger.0.clone();
        thread::spawn(move || {
            while shared.goes_on() {
                if let Ok(connection) = TcpStream::connect((Ipv4Addr::LOCALHOST, port))
                    && let Err(error) = shared.store_records(&connection, &recorder)
                    && shared.goes_on()
                {
                    recorder.record(Event::Disconnected(error.to_string()));
                }
                thread::sleep(10 * REST);
            }
        });
        ledger
    }

    pub fn offered(&self) -> u64 {
        self.0.offered.load(SeqCst)
    }

    /// Whether a record was confirmed that is newer than the first `offered`.
    pub fn has_confirmed_beyond(&self, offered: u64) -> bool {
        self.0.confirmed.load(SeqCst) > offered
    }
}

impl Drop for Ledger {
    fn drop(&mut self) {
        self.0.stopped.store(true, SeqCst);
    }
}

impl Shared {
    fn goes_on(&self) -> bool {
        !self.stopped.load(SeqCst) && self.offered.load(SeqCst) < MAX_RECORDS
    }

    fn store_records(&self, mut connection: &TcpStream, recorder: &Recorder) -> io::Result<()> {
        connection.set_nodelay(true)?;
        while self.goes_on() {
            let record =
                Record { number: self.offered.fetch_add(1, SeqCst), payload: rand::random(), stamp: 0 };
            recorder.record(Event::Offered(record));
            connection.write_all(&record.to_bytes())?;
            let mut answer = [0; Record::BYTES];
            connection.read_exact(&mut answer)?;
            recorder.record(Event::Confirmed(Record::from_bytes(&answer).expect("it is long enough")));
            self.confirmed.store(record.number + 1, SeqCst);
            thread::sleep(REST);
        }
        Ok(())
    }
}
