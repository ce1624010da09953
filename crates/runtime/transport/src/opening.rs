//! A connection on its way up: the TLS handshake, then a hello each way.
//!
//! Nothing here blocks, so one thread serves any number of slow strangers. Nothing is read beyond the record
//! that is wanted, so whatever follows the hello is still in the socket for its next owner.

use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::sync::Arc;

use mio::net::TcpStream;
use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, UnbufferedStatus};

use crate::hello::Hello;
use crate::keys::SERVER_NAME;
use crate::knock::{Knocker, Nonce};
use crate::record::{self, RecordReader, RecordWriter};
use crate::{ConnectionError, Keys};

/// Bounds what either side sends in a handshake. Ours take under 1 KiB.
const MAX_HANDSHAKE_BYTES: usize = 8 << 10;

/// A fatal `bad_certificate` alert (RFC 8446, section 6.2). The dialer sees a wrong key first, and with this the
/// other side can log it as that. We send it ourselves, because rustls must not be driven on after an error.
const BAD_CERTIFICATE: [u8; 7] = [21, 3, 3, 0, 2, 2, 42];

/// The readiness that an opening waits for.
pub const INTEREST: mio::Interest = mio::Interest::READABLE.add(mio::Interest::WRITABLE);

/// A socket, and how far it has come.
pub struct Opening {
    pub socket: TcpStream,
    /// `None` once `records` has taken over.
    tls: Option<Tls>,
    records: Option<(RecordReader, RecordWriter)>,
    incoming: Vec<u8>,
    /// Where the record that is being read starts in `incoming`.
    record_start: usize,
    outgoing: Vec<u8>,
    heard_bytes: usize,
    /// Until a caller's first record has come.
    knocker: Option<Arc<Knocker>>,
    knock: Option<Nonce>,
}

/// A connection whose other side has proved that it holds the key.
pub struct Secured {
    pub socket: std::net::TcpStream,
    pub reader: RecordReader,
    pub writer: RecordWriter,
}

enum Tls {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

enum Step {
    Again,
    Listen,
    Done,
}

impl Opening {
    pub fn dial(address: SocketAddr, keys: &Keys) -> Result<Self, ConnectionError> {
        let socket = TcpStream::connect(address)?;
        let name = SERVER_NAME.try_into().expect("the name is a host name");
        let tls =
            UnbufferedClientConnection::new_with_alpn(keys.client.clone(), name, vec![keys.knocker.knock()])?;
        Self::new(socket, Tls::Client(tls), None)
    }

    pub fn accept(socket: TcpStream, keys: &Keys) -> Result<Self, ConnectionError> {
        Self::new(
            socket,
            Tls::Server(UnbufferedServerConnection::new(keys.server.clone())?),
            Some(keys.knocker.clone()),
        )
    }

    fn new(socket: TcpStream, tls: Tls, knocker: Option<Arc<Knocker>>) -> Result<Self, ConnectionError> {
        socket.set_nodelay(true)?;
        let (incoming, outgoing) = (Vec::new(), Vec::new());
        Ok(Self {
            socket,
            tls: Some(tls),
            records: None,
            incoming,
            record_start: 0,
            outgoing,
            heard_bytes: 0,
            knocker,
            knock: None,
        })
    }

    /// The caller's knock, once, if it has made a true one.
    pub fn take_knock(&mut self) -> Option<Nonce> {
        self.knock.take()
    }

    /// Goes as far as the socket allows, and yields the other side's hello once it has come.
    ///
    /// `greeting` is asked for ours at the moment when the handshake completes.
    pub fn advance(
        &mut self,
        greeting: impl FnOnce() -> Option<Hello>,
    ) -> Result<Option<Hello>, ConnectionError> {
        match self.shake_hands(greeting).and_then(|()| self.exchange_hellos()) {
            Err(error) if error.would_block() => Ok(None),
            Err(ConnectionError::WrongKey) if matches!(self.tls, Some(Tls::Client(_))) => {
                self.socket.write_all(&BAD_CERTIFICATE).ok();
                Err(ConnectionError::WrongKey)
            }
            result => result.map(Some),
        }
    }

    /// Gives up the socket, after `advance` has yielded a hello or a wrong version.
    pub fn finish(self) -> Secured {
        let (reader, writer) = self.records.expect("a hello has come");
        Secured { socket: self.socket.into(), reader, writer }
    }

    fn shake_hands(&mut self, greeting: impl FnOnce() -> Option<Hello>) -> Result<(), ConnectionError> {
        loop {
            let records = &mut self.incoming[..self.record_start];
            let (discard, step) = match &mut self.tls {
                None => return Ok(()),
                Some(Tls::Client(tls)) => obey(tls.process_tls_records(records), &mut self.outgoing)?,
                Some(Tls::Server(tls)) => obey(tls.process_tls_records(records), &mut self.outgoing)?,
            };
            self.incoming.drain(..discard);
            self.record_start -= discard;
            match step {
                Step::Again => {}
                Step::Listen => {
                    self.write_outgoing()?;
                    self.read_record()?;
                }
                Step::Done => break,
            }
        }
        let (_, writer) = self.records.insert(match self.tls.take().expect("the handshake just ended") {
            Tls::Client(tls) => record::take_over(tls.dangerous_into_kernel_connection()?),
            Tls::Server(tls) => record::take_over(tls.dangerous_into_kernel_connection()?),
        });
        if let Some(hello) = greeting() {
            writer.seal(|out| hello.encode(out));
        }
        Ok(())
    }

    fn exchange_hellos(&mut self) -> Result<Hello, ConnectionError> {
        self.write_outgoing()?;
        let (reader, writer) = self.records.as_mut().expect("the handshake is complete");
        writer.write_to(&self.socket)?;
        loop {
            if let Some(range) = reader.open()? {
                return Hello::decode(reader.content(range));
            }
            reader.read_sparingly(&self.socket)?;
        }
    }

    fn write_outgoing(&mut self) -> io::Result<()> {
        while !self.outgoing.is_empty() {
            let count = self.socket.write(&self.outgoing)?;
            self.outgoing.drain(..count);
        }
        Ok(())
    }

    fn read_record(&mut self) -> Result<(), ConnectionError> {
        loop {
            let record = &self.incoming[self.record_start..];
            let wanted = record::wanted_bytes(record)?;
            if self.heard_bytes + wanted > MAX_HANDSHAKE_BYTES {
                return Err(ConnectionError::Junk("an oversized handshake"));
            }
            if record.len() == wanted {
                if let Some(knocker) = self.knocker.take() {
                    self.knock = knocker.find(record);
                }
                self.heard_bytes += wanted;
                self.record_start += wanted;
                return Ok(());
            }
            let missing = wanted - record.len();
            if (&self.socket).take(missing as u64).read_to_end(&mut self.incoming)? < missing {
                return Err(ConnectionError::Closed);
            }
        }
    }
}

/// Does what rustls asks, and says how many incoming bytes it has finished with.
fn obey<Side>(status: UnbufferedStatus<Side>, out: &mut Vec<u8>) -> Result<(usize, Step), ConnectionError> {
    let step = match status.state? {
        ConnectionState::EncodeTlsData(mut data) => {
            let mut buffer = [0; MAX_HANDSHAKE_BYTES];
            let length = data.encode(&mut buffer).map_err(io::Error::other)?;
            out.extend_from_slice(&buffer[..length]);
            Step::Again
        }
        ConnectionState::TransmitTlsData(data) => {
            data.done();
            Step::Again
        }
        ConnectionState::BlockedHandshake => Step::Listen,
        ConnectionState::WriteTraffic(_) => Step::Done,
        _ => return Err(ConnectionError::Junk("something other than a handshake")),
    };
    Ok((status.discard, step))
}
