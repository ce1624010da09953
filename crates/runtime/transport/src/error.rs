//! Why a connection or a frame was refused.

use std::io;

use rustls::AlertDescription::BadCertificate;
use spanvm_units::NodeId;

use crate::stream::StreamError;

/// A handler's verdict on a frame that makes no sense. The frame is logged and skipped, and the lane goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Refused;

/// Why a connection could not be made, or had to end.
#[derive(Debug, thiserror::Error)]
pub enum ConnectionError {
    /// The socket failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The other side went away.
    #[error("the other side closed the connection")]
    Closed,
    /// The other side was too slow to introduce itself.
    #[error("the other side did not answer in time")]
    TimedOut,
    /// The other side belongs to another cluster, or to none.
    #[error("the other side does not have this cluster's key")]
    WrongKey,
    /// The other side speaks another version of the protocol.
    #[error(
        "the other side is another build of spanvm: it speaks version {theirs} of the protocol, and this one \
         {ours}; `spanvm --version` must give the same protocol on every server and on the client"
    )]
    WrongVersion {
        /// Our version.
        ours: u32,
        /// Its version.
        theirs: u32,
    },
    /// Another process listens at the address now.
    #[error("node {0} answered instead")]
    WrongNode(NodeId),
    /// The handshake failed for another reason.
    #[error("the TLS handshake failed: {0}")]
    Tls(rustls::Error),
    /// The other side sent something that the protocol has no place for.
    #[error("the other side sent {0}")]
    Junk(&'static str),
    /// The other side broke the rules of a numbered stream.
    #[error(transparent)]
    Stream(#[from] StreamError),
}

impl ConnectionError {
    /// Whether this only means that a socket has nothing more for now.
    pub(crate) fn would_block(&self) -> bool {
        matches!(self, Self::Io(error) if error.kind() == io::ErrorKind::WouldBlock)
    }

    /// Whether a crash or a bad network explains this, as opposed to a wrong or hostile peer.
    pub(crate) fn is_outage(&self) -> bool {
        matches!(self, Self::Io(_) | Self::Closed | Self::TimedOut)
    }
}

impl From<rustls::Error> for ConnectionError {
    fn from(error: rustls::Error) -> Self {
        match error {
            rustls::Error::InvalidCertificate(_) | rustls::Error::NoCertificatesPresented => Self::WrongKey,
            rustls::Error::AlertReceived(BadCertificate) => Self::WrongKey,
            other => Self::Tls(other),
        }
    }
}

impl From<ConnectionError> for io::Error {
    fn from(error: ConnectionError) -> Self {
        let kind = match error {
            ConnectionError::Io(error) => return error,
            ConnectionError::Closed => io::ErrorKind::UnexpectedEof,
            ConnectionError::TimedOut => io::ErrorKind::TimedOut,
            ConnectionError::WrongKey => io::ErrorKind::PermissionDenied,
            _ => io::ErrorKind::InvalidData,
        };
        Self::new(kind, error)
    }
}
