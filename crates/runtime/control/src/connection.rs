//! The asking end of a connection to a node.

use std::io::{ErrorKind, Read};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use spanvm_disk::RunId;
use spanvm_profile::Profile;
use spanvm_transport::{ClientReader, ClientStream, ClientWriter, ConnectionError, Keys, connect_client};

use crate::wire::{self, WireError};
use crate::{Description, Reply, Request};

/// An authenticated connection to one node.
pub struct Connection(ClientStream);

/// Why a request came to nothing.
#[derive(Debug, thiserror::Error)]
pub enum CallError {
    /// No connection could be made.
    #[error(transparent)]
    Connect(#[from] ConnectionError),
    /// The connection failed.
    #[error(transparent)]
    Wire(#[from] WireError),
    /// The node said no.
    #[error("{0}")]
    Refused(String),
    /// The node has read its share of a snapshot, and cannot use it.
    #[error("{0}")]
    Damaged(String),
    /// The node's reply does not go with the request.
    #[error("it answered another question")]
    Unexpected,
}

impl CallError {
    /// Whether nothing listens at the address, as opposed to a node's being silent. A firewall can fake that.
    pub fn is_nobody_there(&self) -> bool {
        matches!(self, Self::Connect(ConnectionError::Io(error)) if error.kind() == ErrorKind::ConnectionRefused)
    }

    /// Whether a node has the key, but speaks another version of the protocol. It may well be running the guest.
    pub fn is_another_build(&self) -> bool {
        matches!(self, Self::Connect(ConnectionError::WrongVersion { .. }))
    }
}

impl Connection {
    /// Connects. `patience` bounds that, and each read and write after it.
    pub fn open(address: SocketAddr, keys: &Keys, patience: Duration) -> Result<Self, CallError> {
        let connection = Self(connect_client(address, keys, patience)?);
        connection.set_patience(patience)?;
        Ok(connection)
    }

    /// Bounds each read and write from now on.
    pub fn set_patience(&self, patience: Duration) -> Result<(), WireError> {
        self.0.socket().set_read_timeout(Some(patience))?;
        Ok(self.0.socket().set_write_timeout(Some(patience))?)
    }

    /// Sends a request without waiting for a reply.
    pub fn send(&mut self, request: &Request) -> Result<(), CallError> {
        Ok(wire::send(&mut self.0, request)?)
    }

    /// Reads one reply, for as long as the node is working on it. A refusal is an error.
    pub fn receive(&mut self) -> Result<Reply, CallError> {
        receive_reply(&mut self.0, || ())
    }

    /// Sends a request and reads its reply.
    pub fn call(&mut self, request: &Request) -> Result<Reply, CallError> {
        self.send(request)?;
        self.receive()
    }

    /// Sends a request whose reply is [`Reply::Done`], and waits for that.
    pub fn order(&mut self, request: &Request) -> Result<(), CallError> {
        match self.call(request)? {
            Reply::Done => Ok(()),
            _ => Err(CallError::Unexpected),
        }
    }

    /// Asks the node who it is and what it is doing.
    pub fn describe(&mut self) -> Result<Description, CallError> {
        match self.call(&Request::Describe)? {
            Reply::Description(description) => Ok(*description),
            _ => Err(CallError::Unexpected),
        }
    }

    /// Has the node watch its vCPUs for a while, which must be less than the connection's patience.
    pub fn profile(&mut self, run: RunId, duration: Duration) -> Result<Profile, CallError> {
        match self.call(&Request::Profile { run, duration })? {
            Reply::Profile(profile) => Ok(*profile),
            _ => Err(CallError::Unexpected),
        }
    }

    /// The two halves of a connection that has become a session.
    pub fn split(self) -> (ClientReader, ClientWriter) {
        self.0.split()
    }
}

/// Like [`Connection::receive`], on one half of a connection.
pub fn receive_reply(stream: &mut impl Read, on_working: impl Fn()) -> Result<Reply, CallError> {
    loop {
        match wire::receive(stream)? {
            Reply::Working => on_working(),
            Reply::Refused(reason) => return Err(CallError::Refused(reason)),
            Reply::Damaged(reason) => return Err(CallError::Damaged(reason)),
            reply => return Ok(reply),
        }
    }
}

/// The file in a folder of keys that holds the cluster's key.
pub fn key_file(folder: &Path) -> PathBuf {
    folder.join("cluster.key")
}
