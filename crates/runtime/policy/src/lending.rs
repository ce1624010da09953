//! When a vCPU's program should run on another node, and when it should stay with the kernel.
//!
//! Each hart decides for itself. It begins an *outing* when the kernel's node has more work than cores, and it has run quietly: for
//! a while, and with few traps. On an outing it is lent again after every visit to the kernel.
//!
//! An outing lasts while it *pays*, which is while the hart gets more done than it would with its share of the kernel's node.
//! Running adds to two balances, and waiting takes from them. The small one pays for traps and for pages that the hart has missed
//! just before, so a fight ends the outing within milliseconds. The large one pays for all waits, and so lets a working set move.
//! Each outing in a row that fails doubles the quiet run that the next one needs.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use serde::{Deserialize, Serialize};
use spanvm_units::{GuestTime, PageNumber};

use crate::{Cpu, Ending};

const MILLISECOND: i64 = GuestTime::TICKS_PER_SECOND as i64 / 1000;
const MOST_FOR_FIGHTS: i64 = 10 * MILLISECOND;
const MOST_FOR_WAITS: i64 = 200 * MILLISECOND;
/// A longer wait is for a commit or a host's core, and would have been as long on any node.
const LONGEST_CHARGE: i64 = 3 * MILLISECOND;
/// A slice that was slower than this spent the rest of its time on a miss.
const LEAST_INSTRUCTIONS_PER_TICK: u64 = 25;
/// How much waiting a tick of running pays for, in quarters: if the kernel's node has a core free, and at most.
const LEAST_RATE: usize = 1;
const MOST_RATE: usize = 16;
const QUIET_INSTRUCTIONS: u64 = 200_000;
/// What a trap takes from a quiet run.
const TRAP_INSTRUCTIONS: u64 = 30_000;
const MOST_FAILURES: u8 = 7;
/// An outing that has run so many instructions has not failed.
const WORTHWHILE_INSTRUCTIONS: u64 = 20_000_000;
const REMEMBERED_MISSES: usize = 127;

/// Whether harts are lent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Lending {
    /// No. Whole vCPUs are gathered, grouped or spread.
    #[default]
    Never,
    /// Once the guest runs programs, its kernel stays on one node, and each hart is lent while that pays.
    ///
    /// It gives programs that share little the cores of all nodes. It is off until it has won on ten nodes. See `journal/lending.md`.
    Adaptive,
    /// Harts come and go at random. This is for tests.
    Random,
}

/// How many vCPUs the kernel's node has to run, and how many it has lent.
#[derive(Default)]
#[repr(align(128))]
pub struct Crowd {
    lending: Lending,
    /// Zero if programs are to leave even though cores are free.
    cores: usize,
    awake: AtomicUsize,
    lent: AtomicUsize,
}

/// What a vCPU counts as in the [`Crowd`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Attendance {
    /// It waits for an interrupt.
    #[default]
    Idle,
    /// It has work here.
    Awake,
    /// Its hart is on another node.
    Lent,
}

/// The balances of an outing, in ticks. They travel with the hart.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Outing {
    for_fights: i64,
    for_waits: i64,
    rate: u8,
}

/// What one node knows of one hart's outings.
#[derive(Default)]
pub struct Outings {
    current: Option<Outing>,
    /// The count of retired instructions at which that began.
    began_at: u64,
    failures: u8,
    quiet_instructions: u64,
    wait: Charge,
    since: GuestTime,
    missed: Vec<Option<PageNumber>>,
}

/// Which balances a wait takes from.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Charge {
    #[default]
    Neither,
    Large,
    Both,
}

impl Crowd {
    /// For a node that keeps programs while it has one of so many cores for each.
    pub fn new(lending: Lending, cores: usize) -> Self {
        Self { lending, cores, ..Self::default() }
    }

    /// A vCPU that was `counted` as one thing is now another.
    pub fn on_change(&self, counted: &mut Attendance, now: Attendance) {
        let count_of = |attendance| match attendance {
            Attendance::Idle => None,
            Attendance::Awake => Some(&self.awake),
            Attendance::Lent => Some(&self.lent),
        };
        if *counted != now {
            count_of(std::mem::replace(counted, now)).map(|count| count.fetch_sub(1, Relaxed));
            count_of(now).map(|count| count.fetch_add(1, Relaxed));
        }
    }

    /// Whether any hart is on another node.
    pub fn has_lent(&self) -> bool {
        self.lent.load(Relaxed) > 0
    }

    /// For how many quarters of a tick a hart here waits for a core, for each tick that it runs.
    fn rate(&self) -> usize {
        let waiting = self.awake.load(Relaxed).saturating_sub(self.cores);
        if self.cores == 0 { MOST_RATE } else { (4 * waiting).div_ceil(self.cores) }
    }
}

impl Outings {
    /// A slice begins.
    pub fn begin_slice(&mut self, now: GuestTime) {
        let (waited, charge) = (self.advance(now).min(LONGEST_CHARGE), std::mem::take(&mut self.wait));
        if let Some(outing) = &mut self.current {
            outing.for_fights -= if charge == Charge::Both { waited } else { 0 };
            outing.for_waits -= if charge == Charge::Neither { 0 } else { waited };
        }
    }

    /// A slice has ended after so many instructions, in a program or not.
    pub fn end_slice(&mut self, now: GuestTime, instructions: u64, was_program: bool, ending: Ending) {
        if ending == Ending::Spinning {
            return self.wait = Charge::Both;
        }
        let ran = self.advance(now).min((instructions / LEAST_INSTRUCTIONS_PER_TICK) as i64);
        let Some(outing) = &mut self.current else {
            return self.quiet_instructions += if was_program { instructions } else { 0 };
        };
        let earned = ran * i64::from(outing.rate) / 4;
        outing.for_fights = MOST_FOR_FIGHTS.min(outing.for_fights + earned);
        outing.for_waits = MOST_FOR_WAITS.min(outing.for_waits + earned);
        if let Ending::Missed(page) = ending {
            self.missed.resize(REMEMBERED_MISSES, None);
            let is_again = self.missed[page.index() % REMEMBERED_MISSES].replace(page) == Some(page);
            self.wait = if is_again { Charge::Both } else { Charge::Large };
        }
    }

    /// The kernel has returned to a program. Says whether the hart should stop, to be lent.
    pub fn handle_return(&mut self) -> bool {
        self.quiet_instructions = self.quiet_instructions.saturating_sub(TRAP_INSTRUCTIONS);
        self.current.is_some()
    }

    /// Whether the hart is on an outing.
    pub fn is_out(&self) -> bool {
        self.current.is_some()
    }

    /// Whether the kernel's node should lend a hart that is about to run its program.
    pub(crate) fn should_leave(&mut self, cpu: Cpu, crowd: &Crowd, must_stay: bool) -> bool {
        if self.current.take_if(|outing| !outing.pays()).is_some() {
            let has_failed = cpu.retired - self.began_at < WORTHWHILE_INSTRUCTIONS;
            self.failures = if has_failed { MOST_FAILURES.min(self.failures + 1) } else { 0 };
            self.quiet_instructions = 0;
        }
        let needed = QUIET_INSTRUCTIONS << self.failures;
        self.quiet_instructions = self.quiet_instructions.min(2 * needed);
        let leaves = match crowd.lending {
            Lending::Random => !one_in(4, cpu),
            _ if must_stay => false,
            _ => self.is_out() || self.quiet_instructions >= needed && crowd.rate() > 0,
        };
        if leaves && !self.is_out() {
            self.began_at = cpu.retired;
        }
        let rate = crowd.rate().clamp(LEAST_RATE, MOST_RATE) as u8;
        let new = Outing { for_fights: MOST_FOR_FIGHTS / 2, for_waits: MOST_FOR_WAITS / 2, rate };
        self.current = leaves.then(|| Outing { rate, ..self.current.unwrap_or(new) });
        leaves
    }

    /// Whether a borrowed hart should go back, though it could run on.
    pub fn should_return(&self, cpu: Cpu, crowd: &Crowd) -> bool {
        match crowd.lending {
            Lending::Random => one_in(16, cpu),
            _ => !self.current.is_some_and(|outing| outing.pays()),
        }
    }

    /// What a hart that leaves this node takes along.
    pub fn depart(&self) -> Option<Outing> {
        self.current
    }

    /// A hart has come. If that was for a trap, it has waited since it left, and its way back will take as long.
    pub fn arrive(&mut self, outing: Option<Outing>, trapped_at: Option<GuestTime>, now: GuestTime) {
        let bounded = |balance: i64, most: i64| balance.clamp(-most, most);
        self.current = outing.map(|outing| Outing {
            for_fights: bounded(outing.for_fights, MOST_FOR_FIGHTS),
            for_waits: bounded(outing.for_waits, MOST_FOR_WAITS),
            ..outing
        });
        self.wait = if trapped_at.is_some() { Charge::Both } else { Charge::Neither };
        self.since = trapped_at.map_or(now, |at| GuestTime(at.0.saturating_sub(now.0.saturating_sub(at.0))));
    }

    fn advance(&mut self, now: GuestTime) -> i64 {
        now.0.saturating_sub(std::mem::replace(&mut self.since, now).0) as i64
    }
}

impl Outing {
    fn pays(&self) -> bool {
        self.for_fights >= 0 && self.for_waits >= 0
    }
}

fn one_in(times: u64, cpu: Cpu) -> bool {
    ((cpu.retired ^ cpu.pc).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32).is_multiple_of(times)
}

impl std::str::FromStr for Lending {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        match name {
            "" => Ok(Self::default()),
            "never" => Ok(Self::Never),
            "adaptive" => Ok(Self::Adaptive),
            "random" => Ok(Self::Random),
            _ => Err(format!("lending is never, adaptive or random, and not {name}")),
        }
    }
}
