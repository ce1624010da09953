//! Where the vCPUs run while programs use a table that fits in no node. Counts decide this, and nothing is tried.
//!
//! They are spread, and run chunks, as soon as some node is busy with lines. They stay so while only one of them works, since a
//! move would empty every cache. Threads that fight for locks undo chunk after chunk, and those that keep calling the kernel vote
//! all the time. Both get less done than one node's cores would. So they are gathered, for twice as long each time in a row.
//! So are vCPUs behind slow links, if they wait so much that one node's cores would do, and for as long as those do. Gathered, they at least need no votes.
//! A vCPU that has fallen far behind gathers them too. If all then get far less done, they stay only until it has caught up.
//! When no lines have been fetched for a while, or one node might hold the table, [`Steering`](crate::Steering) decides.
//!
//! A table may fit one node and still be *dear* there: every cut sends home each page that has had one store, or many threads keep
//! using it by the line. They are then spread until it has been quiet for much longer, since a trial of gathering would end every
//! lesson and no trial of spreading is long enough to make copies.

use spanvm_units::GuestTime;

use crate::steering::LONGEST_FIGHT;
use crate::{Tally, WINDOW_TICKS};

const SECOND: u64 = GuestTime::TICKS_PER_SECOND;
/// Threads *fight* if they commit fewer instructions than this for each chunk that a rival undoes, and for each that is voted on.
const INSTRUCTIONS_PER_LOST_CHUNK: u64 = 50_000;
const INSTRUCTIONS_PER_VOTE: u64 = 1_000;
/// A shorter fight costs less than two moves.
const FIGHT_BEFORE_GATHERING: u64 = SECOND / 2;
/// Chunks take so long to warm up behind slow links.
const WAIT_BEFORE_GATHERING: u64 = 3 * SECOND;
/// Each vCPU has had its turns by then.
const CATCHING_UP: u64 = SECOND / 2;
const SHORTEST_STAY: u64 = 2 * SECOND;
const LONGEST_STAY: u64 = 32 * SECOND;
/// A fight is not the next in a row if chunks have run for this long since the last.
const PEACE: u64 = 5 * SECOND;
/// Behind slow links a move costs seconds, so stays and peace are so many times as long.
const SLOW_LINK_TIMES: u64 = 4;
/// A vCPU that its waits have put so far behind stands still, whatever it waits for.
const LONGEST_STALL: u64 = 4 * SECOND / 5;
const QUIET: u64 = 5 * SECOND;
/// A page that a cut sends home costs its node more than twice so many instructions.
const INSTRUCTIONS_PER_WRITTEN_PAGE: u64 = 2_000;
/// A table is used by the line if one is fetched for every so many. Threads that only fight for their heaps fetch far fewer.
const INSTRUCTIONS_PER_LINE: u64 = 4_000;
/// That is longer than a trial takes to show that a table is cheap on one node.
const DEAR_BEFORE_SPREADING: u64 = 3 * SECOND / 2;
const DEAR_FOR: u64 = 20 * SECOND;

/// What the vCPUs should do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Course {
    /// Stay spread, and run chunks.
    Spread,
    /// Stay on one node.
    Gather,
}

/// The choice, as one node works it out. Every node is given the same tallies.
#[derive(Debug, Default)]
pub struct FarSteering {
    course: Option<Course>,
    /// The sum of all that has been tallied, and what that was when the course was taken.
    now: u64,
    since: u64,
    window: Tally,
    fought_for: u64,
    waited_for: u64,
    quiet_for: u64,
    stay: u64,
    /// The speed of the window that gathered them.
    spread_speed: u64,
    dearness: Dearness,
}

/// What is known of a table that might fit one node.
#[derive(Clone, Copy, Debug, Default)]
struct Dearness {
    /// For how long it has seemed dear, less the time that it has not.
    evidence: u64,
    /// For how much longer it counts as dear.
    left: u64,
}

impl Dearness {
    /// Says whether it counts as dear now.
    fn handle_window(&mut self, window: &Tally, fights: bool) -> bool {
        let rewrites =
            window.instructions < window.written_pages.saturating_mul(INSTRUCTIONS_PER_WRITTEN_PAGE);
        let uses_lines = window.relies_on_lines && window.is_busy_with_lines && !window.has_hub && !fights;
        let is_in_use = window.rented_pages > 0 && window.may_fit_one_node() && (rewrites || uses_lines);
        let is_dense =
            rewrites || window.instructions < window.fetched_lines.saturating_mul(INSTRUCTIONS_PER_LINE);
        self.evidence = match is_in_use && is_dense && window.lacks_cores() {
            true => DEAR_BEFORE_SPREADING.min(self.evidence.saturating_add(window.elapsed)),
            false => self.evidence.saturating_sub(window.elapsed),
        };
        self.left = match () {
            _ if self.evidence == DEAR_BEFORE_SPREADING || self.left > 0 && is_in_use => DEAR_FOR,
            _ => self.left.saturating_sub(window.elapsed),
        };
        self.left > 0 && !window.is_link_slow
    }
}

impl FarSteering {
    /// Takes all nodes' tally of an epoch. Says what to do, unless no such table is in use. The vCPUs may [have to stay](crate::Steering::keeps_gathered).
    pub fn handle_tally(&mut self, tally: Tally, must_stay_gathered: bool) -> Option<Course> {
        self.now = self.now.saturating_add(tally.elapsed);
        self.window.extend(tally);
        if self.window.elapsed >= WINDOW_TICKS || self.course.is_none() || must_stay_gathered {
            let window = std::mem::take(&mut self.window);
            let course =
                self.choose(&window).filter(|&course| course == Course::Gather || !must_stay_gathered);
            if course != self.course {
                let Self { now, stay, dearness, .. } = *self;
                let spread_speed = window.speed();
                *self = Self { course, now, since: now, stay, spread_speed, dearness, ..Self::default() };
            }
        }
        self.course
    }

    /// The last that it said.
    pub fn course(&self) -> Option<Course> {
        self.course
    }

    /// For how much longer it will keep them gathered.
    pub(crate) fn stay_left(&self) -> u64 {
        self.since.saturating_add(self.stay).saturating_sub(self.now)
    }

    fn choose(&mut self, window: &Tally) -> Option<Course> {
        let lasting = |so_far: u64, goes_on| if goes_on { so_far.saturating_add(window.elapsed) } else { 0 };
        let fights = window.instructions < window.lost_chunks.saturating_mul(INSTRUCTIONS_PER_LOST_CHUNK)
            || window.instructions < window.voted_chunks.saturating_mul(INSTRUCTIONS_PER_VOTE);
        // If one node can hold a table that is only read, then so can each. Copying it takes far longer than a trial.
        let has_table = self.dearness.handle_window(window, fights)
            || window.is_busy_with_lines && (window.is_table_only_read || !window.may_fit_one_node());
        (self.fought_for, self.quiet_for) =
            (lasting(self.fought_for, fights), lasting(self.quiet_for, !has_table));
        self.waited_for = match window.is_link_slow && window.only_waits_for_lines() {
            true => self.waited_for.saturating_add(window.elapsed).min(WAIT_BEFORE_GATHERING),
            false => self.waited_for.saturating_sub(window.elapsed),
        };
        let is_stuck = self.fought_for >= FIGHT_BEFORE_GATHERING
            || self.waited_for >= WAIT_BEFORE_GATHERING
            || window.longest_fight >= LONGEST_FIGHT
            || window.longest_stall >= LONGEST_STALL;
        let must_stay = self.now - self.since < self.stay || self.waited_for > 0;
        let is_in_vain = self.now - self.since >= CATCHING_UP
            && window.speed() < self.spread_speed / 2
            && !(window.has_stall() || window.is_link_slow || window.is_host_loaded || window.is_repairing);
        match self.course {
            Some(Course::Gather) if has_table && is_in_vain && self.waited_for == 0 => Some(Course::Spread),
            Some(Course::Gather) if must_stay && window.offer.is_some() => self.course,
            Some(Course::Spread) if is_stuck && window.offer.is_some() => {
                let times = if window.is_link_slow { SLOW_LINK_TIMES } else { 1 };
                let is_in_a_row = self.now - self.since < times * PEACE;
                self.stay = (2 * self.stay * u64::from(is_in_a_row))
                    .clamp(times * SHORTEST_STAY, times * LONGEST_STAY);
                Some(Course::Gather)
            }
            _ if has_table => Some(Course::Spread),
            Some(Course::Spread) if self.quiet_for < QUIET => self.course,
            _ => None,
        }
    }
}
