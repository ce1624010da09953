//! How much of a guest one node can have at hand, and what that means for a job's speed.

use std::fmt;

use serde::Serialize;
use spanvm_capacity::Bytes;
use spanvm_membership::View;
use spanvm_units::PAGE_BYTES;

/// With every page of the guest in use. Undo takes a part of this room while the guest writes.
#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct Cache {
    /// The least that a node can cache of other nodes' memory.
    bytes: u64,
    /// The same, over the guest's memory.
    share: f64,
    /// Whether each node can cache all that it is not home to.
    holds_all: bool,
    /// What the node that is home to nothing can cache, if there is one.
    hub_bytes: Option<u64>,
}

impl Cache {
    pub fn of(view: &View) -> Self {
        let rooms = || view.rooms().map(|(_, room)| room);
        let guest_pages: u64 = rooms().map(|room| room.home_pages).sum();
        let least_pages = rooms().map(|room| room.working_pages).min().unwrap_or(0).min(guest_pages);
        Self {
            bytes: least_pages * PAGE_BYTES as u64,
            share: least_pages as f64 / guest_pages.max(1) as f64,
            holds_all: rooms().all(|room| room.home_pages + room.working_pages >= guest_pages),
            hub_bytes: rooms()
                .find(|room| room.home_pages == 0)
                .map(|hub| hub.working_pages * PAGE_BYTES as u64),
        }
    }
}

impl fmt::Display for Cache {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.holds_all {
            return writeln!(
                f,
                "Each node can cache the whole guest, so only data that threads write in turn is slow."
            );
        }
        let share = match 100.0 * self.share {
            percent if percent < 0.1 => "under 0.1".into(),
            percent => format!("{percent:.1}"),
        };
        writeln!(
            f,
            "A node can cache {share}% of the guest ({}), and more while memory is unused.",
            Bytes(self.bytes)
        )?;
        if let Some(bytes) = self.hub_bytes {
            writeln!(
                f,
                "Busy data of up to {} fits on one hub, whose cores can then run all threads.",
                Bytes(bytes)
            )?;
        }
        writeln!(
            f,
            "Threads that share more than that use it over the network, and can be several times slower."
        )?;
        writeln!(f, "So rehearse the job on a part of its input, with the guest and the nodes shrunk alike.")
    }
}
