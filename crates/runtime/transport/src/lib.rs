//! Lanes between nodes, and streams between a node and its clients, over TCP and mutual TLS 1.3.
//!
//! Each pair of nodes has three lanes. A lane delivers frames once and in order for as long as both
//! processes live, however often its connection breaks. The node's workers move the data themselves, in
//! [`Transport::flush`] and [`Transport::poll`]. One more thread, the keeper, makes and mends connections.
//!
//! From the bottom up: `keys` and `record` are the cryptography, `opening` and `hello` start a connection,
//! [`stream`] numbers the bytes, `link` joins a stream to its connection, and `watch` says when to replace it.
//! Among many peers, `ride` saves most connections.

mod backlog;
mod client;
mod delay;
mod dialer;
mod doorman;
mod error;
mod hello;
mod keeper;
mod keys;
mod link;
mod opening;
mod outbox;
mod peers;
mod poller;
mod record;
mod ride;
mod socket;
mod stock;
pub mod stream;
mod sys;
mod transport;
mod turn;
mod watch;

pub use client::{ClientReader, ClientStream, ClientWriter, connect_client, identify};
pub use error::{ConnectionError, Refused};
pub use hello::VERSION;
pub use keys::{KeyError, Keys};
pub use stock::limit_backlogs;
pub use stream::MAX_FRAME_BYTES;
pub use transport::Transport;
