//! The [redo log](spanvm_protection::redo), as the engine and its host share it.
//!
//! Any owner may append to it. The host takes [`Io`] from it on a thread of its own, so no worker waits for a disk.
//!
//! A guest may resume from any commit that has reached the logs, synced or not. So a host that keeps a log must complete a write to the
//! guest's disks only once that is durable.

use std::time::Duration;

use spanvm_protection::redo::{Durability, Io, Point, SegmentId, Standing, Writer};
use spanvm_sync::Mutex;
use spanvm_units::Lane;

use crate::Host;
use crate::wire::Envelope;

/// A node's redo log. Its methods are those of its [`Writer`].
pub struct RedoLog {
    writer: Mutex<Writer>,
    wake: Box<dyn Fn() + Send + Sync>,
}

impl RedoLog {
    /// The host gives it to an engine with [`Host::redo_log`]. It calls `wake`, which must not block, when it has something for the disk.
    pub fn new(writer: Writer, wake: impl Fn() + Send + Sync + 'static) -> Self {
        Self { writer: Mutex::leaf(writer), wake: Box::new(wake) }
    }

    /// The next thing for the disk to do. Tell the engine of [a sync](crate::Engine::handle_log_synced), and of
    /// [a failure](crate::Engine::handle_log_failure).
    pub fn poll_io(&self, now: Duration) -> Option<Io> {
        self.writer.lock().poll_io(now)
    }

    /// Whether the log has been dropped, and the disk has yet to let go of it.
    pub fn awaits_mending(&self) -> bool {
        self.writer.lock().awaits_mending()
    }

    /// It has, and can take a new one.
    pub fn handle_mended(&self) {
        self.writer.lock().handle_mended();
    }

    /// The segments before this one may be removed.
    pub fn first_needed(&self) -> SegmentId {
        self.writer.lock().first_needed()
    }

    /// The durable mark.
    pub fn mark(&self) -> Point {
        self.writer.lock().mark()
    }

    /// No recovery goes back behind this mark, even if nobody else has noted it. Only the node with the devices knows that in a lapse.
    pub fn floor(&self) -> Point {
        self.writer.lock().floor()
    }

    /// The mark, and the members whose logs are late.
    pub fn durability(&self) -> Durability {
        self.writer.lock().durability()
    }

    /// Whether it can stand for this node's share of a held view.
    pub fn standing(&self) -> Standing {
        self.writer.lock().standing()
    }

    pub(crate) fn with<R>(&self, act: impl FnOnce(&mut Writer) -> R) -> R {
        let mut writer = self.writer.lock();
        let (had_io, result) = (writer.has_io(), act(&mut writer));
        if !had_io && writer.has_io() {
            (self.wake)();
        }
        result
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
