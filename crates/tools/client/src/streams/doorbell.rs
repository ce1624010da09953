//! Wakes the thread that sends to the guest, whoever has something for it.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};

#[derive(Default)]
pub(crate) struct Doorbell {
    rings: Mutex<u64>,
    rung: Condvar,
}

impl Doorbell {
    pub fn ring(&self) {
        *self.rings.lock() += 1;
        self.rung.notify_all();
    }

    /// Waits until the count of rings is not `seen`, and returns it.
    pub fn wait(&self, seen: u64, timeout: Duration) -> u64 {
        let mut rings = self.rings.lock();
        self.rung.wait_while_for(&mut rings, |rings| *rings == seen, timeout);
        *rings
    }
}
