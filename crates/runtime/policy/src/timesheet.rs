//! Where the vCPUs' time goes, for [steering](crate::steering).
//!
//! Each vCPU keeps a sheet of its own, and hands it in now and then, so that a short slice touches nothing shared.

use spanvm_units::GuestTime;

use crate::{Activity, HEADWAY_INSTRUCTIONS, Space, Tally};

/// A sheet is handed in when it covers this long.
const SHEET_TICKS: u64 = GuestTime::TICKS_PER_SECOND / 1000;
/// A vCPU that waits longer than this for each instruction falls behind. That is a thousandth of its usual speed.
const SLOWEST_INSTRUCTION_TICKS: u64 = GuestTime::TICKS_PER_SECOND / 250_000;
/// One that has fallen so far behind is *stalled*.
pub(crate) const LONGEST_STALL_TICKS: u64 = GuestTime::TICKS_PER_SECOND / 5;
/// A kernel that spins for longer is in a queue that hardly moves, and that counts as a fight.
const LONGEST_SPIN_TICKS: u64 = GuestTime::TICKS_PER_SECOND / 20;
/// A longer wait is likely to be for a commit.
const LONGEST_KERNEL_FIGHT_TICKS: u64 = GuestTime::TICKS_PER_SECOND / 100;

/// What a vCPU does between two slices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Between {
    /// It is idle, spins, or waits for a fence.
    #[default]
    Other,
    Core,
    Device,
    Page,
    /// For a page that another node had taken away.
    ContestedPage,
}

#[derive(Default)]
pub(crate) struct Timesheet {
    tally: Tally,
    /// Of this epoch, but for what is in the tally. Its space leads a majority vote, by so many slices.
    activity: Activity,
    lead: u32,
    wait: Between,
    since: GuestTime,
    /// The time that it has waited for pages and devices, less what it has made up for since, by running or by having
    /// nothing to run.
    stall: u64,
    /// The same, for contested pages alone.
    fight: u64,
    /// For how long its kernel has been spinning.
    spin: u64,
    /// Whether the latest slice began in the kernel.
    pub is_in_kernel: bool,
}

impl Timesheet {
    pub fn is_stalled(&self) -> bool {
        self.stall >= LONGEST_STALL_TICKS
    }

    /// Notes the wait that a slice ended, and returns how much of it was for a contested page.
    pub fn begin_slice(&mut self, now: GuestTime) -> u64 {
        let waited = self.advance(now);
        self.tally.active += if matches!(self.wait, Between::Other | Between::Device) { 0 } else { waited };
        let fought = if self.wait == Between::ContestedPage { waited } else { 0 };
        self.tally.fighting += fought;
        self.fight += fought;
        if self.spin > 0 {
            self.note_spin(waited);
        } else if self.is_in_kernel && fought > 0 {
            self.tally.kernel_fights += 1;
            self.tally.kernel_fighting += fought.min(LONGEST_KERNEL_FIGHT_TICKS);
        }
        match self.wait {
            Between::Other => self.make_up(waited),
            Between::Core => {}
            Between::Device | Between::Page | Between::ContestedPage => self.stall += waited,
        }
        fought
    }

    /// Notes a slice that got through so many instructions, or `None` if it spun.
    pub fn end_slice(&mut self, now: GuestTime, instructions: Option<u64>, wait: Between) {
        let ran = self.advance(now);
        if let Some(instructions) = instructions {
            self.tally.merge(Tally { instructions, running: ran, active: ran, ..Tally::default() });
            self.make_up(instructions * SLOWEST_INSTRUCTION_TICKS);
        }
        match instructions {
            None if self.is_in_kernel => self.note_spin(ran.max(1)),
            Some(..HEADWAY_INSTRUCTIONS) if wait != Between::Other => {}
            _ => self.spin = 0,
        }
        self.wait = wait;
    }

    /// Notes the address space of a slice.
    pub fn vote(&mut self, space: Space) {
        if self.lead == 0 {
            self.activity.space = space;
        }
        self.lead = if space == self.activity.space { self.lead.saturating_add(1) } else { self.lead - 1 };
    }

    /// What seemed to be a wait for a page was a wait for another vCPU.
    pub fn handle_spinning_elsewhere(&mut self) {
        self.wait = Between::Other;
    }

    /// What has been noted, if it is time to hand it in.
    pub fn poll_full(&mut self) -> Option<Tally> {
        (self.tally.active >= SHEET_TICKS).then(|| self.take_tally())
    }

    /// All that has been noted, and the wait so far, for the end of an epoch.
    pub fn close(&mut self, now: GuestTime) -> (Tally, Activity) {
        self.begin_slice(now);
        let tally = Tally { longest_stall: self.stall, longest_fight: self.fight, ..self.take_tally() };
        let activity = self.activity;
        (self.activity.active, self.lead) = (0, 0);
        (tally, activity)
    }

    fn take_tally(&mut self) -> Tally {
        let active = self.tally.active.try_into().unwrap_or(u32::MAX);
        self.activity.active = self.activity.active.saturating_add(active);
        std::mem::take(&mut self.tally)
    }

    fn note_spin(&mut self, ticks: u64) {
        self.spin += ticks;
        self.tally.kernel_fighting +=
            if self.spin > LONGEST_SPIN_TICKS { ticks.min(LONGEST_KERNEL_FIGHT_TICKS) } else { 0 };
    }

    fn make_up(&mut self, ticks: u64) {
        (self.stall, self.fight) = (self.stall.saturating_sub(ticks), self.fight.saturating_sub(ticks));
    }

    fn advance(&mut self, now: GuestTime) -> u64 {
        now.0.saturating_sub(std::mem::replace(&mut self.since, now).0)
    }
}
