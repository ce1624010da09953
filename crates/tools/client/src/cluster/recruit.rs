//! An idle node that this client has met, and may reserve.
//!
//! A machine that loses power closes no connection, so each end looks for signs of the other's life. The client renews its lease
//! while it waits for other nodes. And since a node may rightly take minutes over one request, the client calls it meanwhile.

use std::net::{Shutdown, SocketAddr, TcpStream};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use spanvm_control::wire::{self, WireError};
use spanvm_control::{
    Activity, CallError, Connection, Description, GuestSettings, LEASE, Reply, Request, receive_reply,
};
use spanvm_membership::Member;
use spanvm_transport::{ClientReader, ClientWriter, ConnectionError, Keys};

use crate::host::waiting::Stopwatch;
use crate::record::run::Run;
use crate::{Error, say};

/// A thousand local nodes that start at once are slow to answer.
const LOCAL_PATIENCE: Duration = Duration::from_secs(120);
const CLUSTER_PATIENCE: Duration = Duration::from_secs(10);
/// How long a node may be out of reach because it is starting, or returning to idle from its last guest.
const STARTING_TIME: Duration = Duration::from_secs(2);
/// A replica syncs the whole of the disks before it is prepared.
const LOADING_PATIENCE: Duration = Duration::from_secs(600);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
const MOST_MISSED_CALLS: u32 = 2;

/// Dropping it frees the node, unless its guest has started.
pub(crate) struct Recruit {
    pub member: Member,
    /// What its environment asks for.
    pub settings: GuestSettings,
    reader: ClientReader,
    writer: Arc<Mutex<ClientWriter>>,
    patience: Duration,
}

impl Recruit {
    /// A node that is reserved may belong to a client that is gone, so its lease is waited out.
    pub fn meet(address: SocketAddr, keys: &Keys, run: &Run) -> Result<Self, Error> {
        let patience = if run.is_local() { LOCAL_PATIENCE } else { CLUSTER_PATIENCE };
        let (mut waited, mut limit) = (Stopwatch::start(), STARTING_TIME);
        loop {
            let answer = Connection::open(address, keys, patience)
                .and_then(|mut connection| Ok((connection.describe()?, connection)));
            let may_pass = waited.read() < limit;
            match answer {
                Ok((node, connection)) if matches!(node.activity, Activity::Idle) => {
                    let called = (!run.is_local()).then(|| (address, keys.clone()));
                    return Self::new(&node, connection, patience, called).map_err(Error::node(address));
                }
                Ok(_) if may_pass => {}
                Ok((node, _)) if matches!(node.activity, Activity::Loading(_)) && limit == STARTING_TIME => {
                    let seconds = LEASE.as_secs();
                    say(format_args!(
                        "waiting for the node at {address}, which is free within {seconds} s if its last client has gone"
                    ));
                    limit += LEASE + STARTING_TIME;
                }
                Ok(_) => return Err(Error::Busy(address)),
                Err(
                    CallError::Connect(ConnectionError::Io(_) | ConnectionError::Closed) | CallError::Wire(_),
                ) if may_pass => {}
                Err(reason) => return Err(Error::Unreachable { address, reason }),
            }
            thread::sleep(Duration::from_millis(20));
        }
    }

    fn new(
        node: &Description,
        connection: Connection,
        patience: Duration,
        called: Option<(SocketAddr, Keys)>,
    ) -> Result<Self, CallError> {
        connection.set_patience(LOADING_PATIENCE)?;
        let (reader, writer) = connection.split();
        let writer = Arc::new(Mutex::new(writer));
        let (weak_writer, socket) = (Arc::downgrade(&writer), Arc::downgrade(reader.socket()));
        thread::spawn(move || keep_in_touch(&weak_writer, &socket, called));
        Ok(Self { member: node.member, settings: node.settings, reader, writer, patience })
    }

    /// Sends a request that has no reply.
    pub fn send(&mut self, request: &Request) -> Result<(), Error> {
        wire::send(&mut *self.writer.lock(), request).map_err(|error| self.failed(error.into()))
    }

    /// Sends a request, and waits until it is done.
    pub fn order(&mut self, request: &Request) -> Result<(), Error> {
        self.order_watching(request, || ())
    }

    /// Like [`Self::order`], and tells of each sign that the node gets on with it.
    pub fn order_watching(&mut self, request: &Request, on_progress: impl Fn()) -> Result<(), Error> {
        self.send(request)?;
        match receive_reply(&mut self.reader, on_progress) {
            Ok(Reply::Done) => Ok(()),
            Ok(_) => Err(self.failed(CallError::Unexpected)),
            Err(error) => Err(self.failed(error)),
        }
    }

    /// The free space under its folder, if its file system says.
    pub fn free_bytes(&mut self) -> Result<Option<u64>, Error> {
        self.send(&Request::Room)?;
        match receive_reply(&mut self.reader, || ()) {
            Ok(Reply::Room(bytes)) => Ok(bytes),
            Ok(_) => Err(self.failed(CallError::Unexpected)),
            Err(error) => Err(self.failed(error)),
        }
    }

    /// Sends the request that starts the guest, which takes a node no time.
    pub fn start(mut self, request: &Request) -> Result<(), Error> {
        let limited = self.reader.socket().set_read_timeout(Some(self.patience));
        limited.map_err(|error| self.failed(WireError::from(error).into()))?;
        self.order(request)
    }

    fn failed(&self, reason: CallError) -> Error {
        Error::node(self.member.address)(reason)
    }
}

/// Renews the lease, and hangs up on a node that has stopped answering. A local node's death closes its connection anyway.
fn keep_in_touch(
    writer: &Weak<Mutex<ClientWriter>>,
    socket: &Weak<TcpStream>,
    called: Option<(SocketAddr, Keys)>,
) {
    let mut missed_calls = 0;
    while missed_calls < MOST_MISSED_CALLS {
        thread::sleep(RENEWAL_INTERVAL);
        match writer.upgrade() {
            // Whoever has the lock is sending, which renews the lease too, and the next request finds any error.
            Some(writer) => _ = writer.try_lock().map(|mut writer| wire::send(&mut *writer, &Request::Renew)),
            None => return,
        }
        let is_silent = |(address, keys): &(_, Keys)| {
            Connection::open(*address, keys, CLUSTER_PATIENCE).is_err_and(|error| !error.is_nobody_there())
        };
        missed_calls = if called.as_ref().is_some_and(is_silent) { missed_calls + 1 } else { 0 };
    }
    let _ = socket.upgrade().map(|socket| socket.shutdown(Shutdown::Both));
}
