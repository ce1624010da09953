//! The goldfish real-time clock: nanoseconds since 1970, and one alarm.
//!
//! It is guest time plus a constant, so it never looks at a host's clock, and a failover cannot turn
//! it back. The constant grows when the guest is resumed, and by any time for which guest time stood.

use serde::{Deserialize, Serialize};
use spanvm_units::GuestTime;

const TIME_LOW: u64 = 0x00;
const TIME_HIGH: u64 = 0x04;
const ALARM_LOW: u64 = 0x08;
const ALARM_HIGH: u64 = 0x0c;
const INTERRUPT_ENABLE: u64 = 0x10;
const CLEAR_ALARM: u64 = 0x14;
const ALARM_STATUS: u64 = 0x18;
const CLEAR_INTERRUPT: u64 = 0x1c;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Rtc {
    at_boot_ns: u64,
    /// The upper half that goes with the last read, or the next write, of the lower half.
    time_high: u32,
    alarm_high: u32,
    alarm_low: u32,
    armed: bool,
    /// When the alarm's time comes, by the clock as it is now set.
    alarm_due: GuestTime,
    rung: bool,
    interrupt_enabled: bool,
}

impl Rtc {
    pub fn new(at_boot_ns: u64) -> Self {
        Self { at_boot_ns, ..Self::default() }
    }

    pub fn load(&mut self, offset: u64, now: GuestTime) -> u32 {
        match offset {
            TIME_LOW => {
                let time_ns = self.time_ns(now);
                self.time_high = (time_ns >> 32) as u32;
                time_ns as u32
            }
            TIME_HIGH => self.time_high,
            ALARM_LOW => self.alarm_low,
            ALARM_HIGH => self.alarm_high,
            INTERRUPT_ENABLE => self.interrupt_enabled.into(),
            ALARM_STATUS => self.armed.into(),
            _ => 0,
        }
    }

    pub fn store(&mut self, offset: u64, value: u32, now: GuestTime) {
        match offset {
            TIME_LOW => {
                self.at_boot_ns = join(self.time_high, value).wrapping_sub(since_boot_ns(now));
                self.schedule_alarm(now);
            }
            TIME_HIGH => self.time_high = value,
            ALARM_LOW => {
                self.alarm_low = value;
                self.armed = true;
                self.schedule_alarm(now);
            }
            ALARM_HIGH => self.alarm_high = value,
            INTERRUPT_ENABLE => self.interrupt_enabled = value & 1 != 0,
            CLEAR_ALARM => self.armed = false,
            CLEAR_INTERRUPT => self.rung = false,
            _ => {}
        }
    }

    pub fn advance_to(&mut self, time_ns: u64, now: GuestTime) {
        self.advance_by(time_ns.saturating_sub(self.time_ns(now)), now);
    }

    pub fn advance_by(&mut self, step_ns: u64, now: GuestTime) {
        self.at_boot_ns = self.at_boot_ns.wrapping_add(step_ns);
        self.schedule_alarm(now);
    }

    pub fn handle_time(&mut self, now: GuestTime) {
        if self.armed && now >= self.alarm_due {
            self.armed = false;
            self.rung = true;
        }
    }

    pub fn deadline(&self) -> Option<GuestTime> {
        self.armed.then_some(self.alarm_due)
    }

    pub fn is_interrupting(&self) -> bool {
        self.rung && self.interrupt_enabled
    }

    fn schedule_alarm(&mut self, now: GuestTime) {
        let wait_ns = join(self.alarm_high, self.alarm_low).saturating_sub(self.time_ns(now));
        self.alarm_due = GuestTime(now.0.saturating_add(wait_ns.div_ceil(GuestTime::NANOS_PER_TICK)));
        self.handle_time(now);
    }

    fn time_ns(&self, now: GuestTime) -> u64 {
        self.at_boot_ns.wrapping_add(since_boot_ns(now))
    }
}

fn since_boot_ns(now: GuestTime) -> u64 {
    now.0.wrapping_mul(GuestTime::NANOS_PER_TICK)
}

fn join(high: u32, low: u32) -> u64 {
    u64::from(high) << 32 | u64::from(low)
}
