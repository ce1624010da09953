//! Lanes between nodes, and streams between a node and its clients, over TCP and mutual TLS 1.3.
//!
//! Each pair of nodes has three lanes. A lane delivers frames once and in order for as long as both
//! processes live, however often its connection breaks. The node's workers move the data themselves, in
//! [`Transport::flush`] and [`Transport::poll`]. One more thread, the connection manager, makes and mends connections.
//!
//! From the bottom up: `keys` and `record` are the cryptography, `opening` and `hello` start a connection,
//! [`stream`] numbers the bytes, `link` joins a stream to its connection, and `watch` says when to replace it.
//! Among many peers, `multiplex` saves most connections.

mod acceptor;
mod backlog;
mod chunks;
mod client;
mod combining;
mod delay;
mod dialer;
mod error;
mod hello;
mod keys;
mod knock;
mod link;
mod manager;
mod multiplex;
mod opening;
mod outbox;
mod peers;
mod poller;
mod record;
mod socket;
pub mod stream;
mod sys;
mod transport;
mod watch;

pub use chunks::limit_backlogs;
pub use client::{ClientReader, ClientStream, ClientWriter, connect_client, identify};
pub use error::{ConnectionError, Refused};
pub use hello::VERSION;
pub use keys::{KeyError, Keys};
pub use stream::MAX_FRAME_BYTES;
pub use sys::lengthen_queue;
pub use transport::Transport;

/// The protocols of the builds whose snapshots this one resumes: its own, and all since the first release.
pub const RESUMABLE_VERSIONS: std::ops::RangeInclusive<u32> = 44..=VERSION;
