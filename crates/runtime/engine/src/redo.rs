//! The [redo log](spanvm_protection::redo), as the engine and its host share it.
//!
//! Any owner may append to it. The host takes [`Io`] from it on a thread of its own, so no worker waits for a disk.
//!
//! A guest may resume from any commit that has reached the logs, synced or not. So a host that keeps a log must complete a write to the
//! guest's disks only once that is durable.

use std::time::Duration;

use spanvm_protection::redo::{Io, Writer};
use spanvm_sync::Mutex;
use spanvm_units::Lane;

use crate::Host;
use crate::wire::Envelope;

/// A node's redo log.
pub struct RedoLog(Mutex<Writer>);

impl RedoLog {
    /// The host gives it to an engine with [`Host::redo_log`].
    pub fn new(writer: Writer) -> Self {
        Self(Mutex::leaf(writer))
    }

    /// The next thing for the disk to do. After a sync, call [`Engine::handle_log_synced`](crate::Engine::handle_log_synced).
    pub fn poll_io(&self, now: Duration) -> Option<Io> {
        self.0.lock().poll_io(now)
    }

    /// Whether every commit that it could be replayed to would survive a loss of power.
    pub fn is_synced(&self) -> bool {
        self.0.lock().is_synced()
    }

    pub(crate) fn with<R>(&self, act: impl FnOnce(&mut Writer) -> R) -> R {
        act(&mut self.0.lock())
    }

    /// As `with`, and then sends what the log has for other members.
    pub(crate) fn tell(&self, host: &dyn Host, act: impl FnOnce(&mut Writer)) {
        let news = self.with(|writer| {
            act(writer);
            writer.take_news()
        });
        for (to, news) in news {
            Envelope::Redo(news).encode(|bytes| host.send_at_once(to, Lane::Urgent, bytes));
        }
    }
}
