//! A blocking, authenticated byte stream between a client and a node.
//!
//! Unlike a lane, it ends with its connection. A node can die between any two records, so the end of the
//! stream does not show that everything was sent: the protocol on top must mark its own end.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use spanvm_units::NodeId;

use crate::hello::Hello;
use crate::opening::{INTEREST, Opening, Secured};
use crate::record::{MAX_CONTENT_BYTES, RecordReader, RecordWriter};
use crate::{ConnectionError, Keys};

const IDENTIFY_TIMEOUT: Duration = Duration::from_secs(5);

/// Connects to the node at an address. `timeout` bounds the whole call, and does not apply to the stream.
pub fn connect_client(
    address: SocketAddr,
    keys: &Keys,
    timeout: Duration,
) -> Result<ClientStream, ConnectionError> {
    let (secured, node) = call(address, keys, Hello::Client, timeout)?;
    Ok(ClientStream::new(secured, node)?)
}

/// Asks which node listens at an address. Gives up after five seconds.
pub fn identify(address: SocketAddr, keys: &Keys) -> Result<NodeId, ConnectionError> {
    call(address, keys, Hello::Identify, IDENTIFY_TIMEOUT).map(|(_, node)| node)
}

fn call(
    address: SocketAddr,
    keys: &Keys,
    hello: Hello,
    timeout: Duration,
) -> Result<(Secured, NodeId), ConnectionError> {
    let start = Instant::now();
    let mut opening = Opening::dial(address, keys)?;
    let (mut poll, mut events) = (mio::Poll::new()?, mio::Events::with_capacity(1));
    poll.registry().register(&mut opening.socket, mio::Token(0), INTEREST)?;
    loop {
        match opening.advance(|| Some(hello))? {
            Some(Hello::Node(node)) => return Ok((opening.finish(), node)),
            Some(_) => return Err(ConnectionError::Junk("an answer to another question")),
            None => {}
        }
        let left = timeout.checked_sub(start.elapsed()).ok_or(ConnectionError::TimedOut)?;
        match poll.poll(&mut events, Some(left)) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error.into()),
            _ => {}
        }
    }
}

/// Both directions of a client's connection, at either end.
pub struct ClientStream {
    reader: ClientReader,
    writer: ClientWriter,
    node: NodeId,
}

/// The receiving half of a [`ClientStream`]. A read that times out can be tried again.
pub struct ClientReader {
    socket: Arc<TcpStream>,
    records: RecordReader,
    unread: Range<usize>,
}

/// The sending half of a [`ClientStream`]. It keeps nothing back. A write that fails or times out ends the
/// connection, since it is unknown how much of it arrived.
pub struct ClientWriter {
    socket: Arc<TcpStream>,
    records: RecordWriter,
}

impl ClientStream {
    pub(crate) fn new(Secured { socket, reader, writer }: Secured, node: NodeId) -> io::Result<Self> {
        socket.set_nonblocking(false)?;
        let socket = Arc::new(socket);
        let reader = ClientReader { socket: socket.clone(), records: reader, unread: 0..0 };
        Ok(Self { reader, writer: ClientWriter { socket, records: writer }, node })
    }

    /// The node at the listening end.
    pub fn node(&self) -> NodeId {
        self.node
    }

    /// The socket, for its timeouts and addresses, and to shut it down. Do not read or write it.
    pub fn socket(&self) -> &Arc<TcpStream> {
        &self.reader.socket
    }

    /// Two halves for two threads. The connection closes when both are dropped.
    pub fn split(self) -> (ClientReader, ClientWriter) {
        (self.reader, self.writer)
    }
}

impl ClientReader {
    /// See [`ClientStream::socket`].
    pub fn socket(&self) -> &Arc<TcpStream> {
        &self.socket
    }

    fn fill(&mut self) -> Result<(), ConnectionError> {
        while self.unread.is_empty() {
            match self.records.open()? {
                Some(content) => self.unread = content,
                None => _ = self.records.read_from(&*self.socket)?,
            }
        }
        Ok(())
    }
}

impl ClientWriter {
    /// See [`ClientStream::socket`].
    pub fn socket(&self) -> &Arc<TcpStream> {
        &self.socket
    }
}

impl Read for ClientReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.fill() {
            Err(ConnectionError::Closed) => return Ok(0),
            result => result?,
        }
        let count = self.records.content(self.unread.clone()).read(buffer)?;
        self.unread.start += count;
        Ok(count)
    }
}

impl Write for ClientWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut count = 0;
        for chunk in bytes.chunks(MAX_CONTENT_BYTES) {
            self.records.seal(|out| out.extend_from_slice(chunk));
            count += chunk.len();
            if self.records.has_batch() {
                break;
            }
        }
        self.records.write_to(&*self.socket).inspect_err(|_| _ = self.socket.shutdown(Shutdown::Both))?;
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Read for ClientStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.reader.read(buffer)
    }
}

impl Write for ClientStream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.writer.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.writer.flush()
    }
}
