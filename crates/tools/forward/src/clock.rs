//! The time that the gateway's TCP sees. It stands still while the guest is silent.
//!
//! TCP doubles its wait with every loss, so after a freeze of a minute it would sit idle for up to another.
//! With this clock any outage looks short. The gateway meanwhile asks for the guest by ARP, and the first
//! frame that comes back starts the clock again.

use std::time::{Duration, Instant};

/// How long the clock runs on after the guest's last frame.
const GRACE: Duration = Duration::from_secs(1);
/// smoltcp waits at least a second before it sends anything again, and Linux a fifth of that. A fast clock
/// lowers the floor, and leaves alone the waits that follow from measured round trips.
const SPEED: u32 = 4;

pub struct Clock {
    /// How long the clock had run when the guest was last heard.
    run: Duration,
    heard: Instant,
}

impl Clock {
    pub fn new() -> Self {
        Self { run: Duration::ZERO, heard: Instant::now() }
    }

    pub fn now(&self) -> smoltcp::time::Instant {
        let run = self.run + self.heard.elapsed().min(GRACE);
        smoltcp::time::Instant::from_micros((run * SPEED).as_micros() as i64)
    }

    pub fn handle_frame(&mut self) {
        let now = Instant::now();
        self.run += (now - self.heard).min(GRACE);
        self.heard = now;
    }

    pub fn is_stopped(&self) -> bool {
        self.heard.elapsed() >= GRACE
    }

    /// How long `delay` takes while the clock runs.
    pub fn real(delay: smoltcp::time::Duration) -> Duration {
        Duration::from(delay) / SPEED
    }
}
