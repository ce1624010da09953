//! The gathered node's side: for each thread that has a scout, the *trail* of reports that lie ahead of it.
//!
//! A report's lines are requested when the thread misses one of them, so they wait in the cache only briefly, and no count of
//! instructions has to agree. A thread that keeps missing lines which no report has is off its trail, and its scout starts again.
//!
//! A scout is slower than a thread that runs ahead by itself, so it pays only while this node's cores have other work.
//!
//! The guest moves threads between vCPUs, so a thread is known by its address space and its thread pointer.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use spanvm_cpu::{Hart, Want};
use spanvm_policy::{Heuristic, LineUse};
use spanvm_profile::Count;
use spanvm_sync::Mutex;
use spanvm_units::{LineNumber, NodeId, scouts_per_node, useful_scouts};

use super::message::{Report, ScoutMessage, Trip, is_scoutable};
use super::scout::MOST_REPORTS_AHEAD;
use crate::backend::{Depth, Lead};
use crate::node::{LocalNode, Urgency};
use crate::wire::{Message, Refused};

const THREAD_POINTER: usize = 4;
/// Misses that are further apart than this do not add up.
const SPARSE_INSTRUCTIONS: u64 = 15_000;
/// After so many that no report has, the thread is off its trail. After so many that its own has, that is requested again.
const STRAY_MISSES: u64 = 16;
const LOST_LINES: u64 = 16;
/// After so many that the next report lacks too, the thread is sought in the later ones.
const DOUBTFUL_MISSES: u64 = 8;
/// A trip has paid if the thread has reached so many of its findings.
const PAYING_FINDINGS: usize = 2_000;
/// After trips that have not, the thread runs so many passes of its own at the most.
const MOST_LOCAL_PASSES: u32 = 512;
/// Scouts are given up, one at a time, while more than a third of the waits for them leave a core free.
const SLACK_PER_WAIT: u32 = 2;
const MOST_SLACK: u32 = 32;
/// A vCPU's cache has two reports at a time, and should be no more than half full.
const CACHE_LINES_PER_REPORTED: usize = 4;
const LONGEST_WAIT: Duration = Duration::from_millis(150);
const LONGEST_IDLE: Duration = Duration::from_secs(2);

/// One for each scout that there may be.
#[derive(Default)]
pub(crate) struct Trails {
    trails: Mutex<Vec<Trail>>,
    /// Rises when a thread waits for its scout while a core here is free, and falls when one does not.
    slack: AtomicU32,
}

#[derive(Default)]
struct Trail {
    thread: (u64, u64),
    trip: Trip,
    course: Course,
    /// The report that the thread is in, and its count of instructions when it came to that.
    current: Option<(Stretch, u64)>,
    ahead: VecDeque<Stretch>,
    /// Its recent misses of lines that this report lacks, and of those that it has.
    strays: Burst,
    losses: Burst,
    /// The position of the report that had the last stray line.
    suspected: Option<usize>,
    last_miss: u64,
    /// The slot that waits for the next report, and until when. Other vCPUs may look like the same thread, and keep the trail active.
    waiter: Option<(usize, Duration)>,
    active_at: Option<Duration>,
    findings: usize,
    /// How many passes of its own the thread runs after a trip that has not paid, and how many of those are left.
    penalty: u32,
    local_passes: u32,
}

/// A report, as it is kept.
struct Stretch {
    instructions: u32,
    used: Vec<Want>,
    /// The low halves of its lines' numbers, which every miss searches.
    lines: Box<[u32]>,
}

/// Misses in quick succession. Each adds [`SPARSE_INSTRUCTIONS`], and each instruction takes one away.
#[derive(Default)]
struct Burst(u64);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Course {
    #[default]
    NoTrip,
    Followed,
    /// The last report has come.
    Ended,
    Lost,
}

/// What a thread should do, now that nothing which it has asked for lies ahead of it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Next {
    /// Run a pass of its own.
    Pass,
    /// Wait to be woken.
    Wait,
    /// Run on, since a report has come.
    Run,
}

/// How many scouts a guest may have. They are dealt round the other nodes, so that none has more than its share.
pub(super) fn most_scouts(node: &LocalNode) -> usize {
    let peers = node.view.members.len() - 1;
    useful_scouts(node.view.shape.vcpus.into()).min(peers * scouts_per_node(node.least_budget_bytes()))
}

impl Trails {
    /// A thread has missed a line.
    pub fn handle_miss(&self, node: &LocalNode, hart: &Hart, line: LineNumber) -> Lead {
        if !may_have_scout(node, hart) {
            return Lead::None;
        }
        let mut trails = self.trails.lock();
        let is_its = |trail: &&mut Trail| trail.thread == thread_of(hart) && trail.course != Course::NoTrip;
        match trails.iter_mut().find(is_its) {
            Some(trail) => trail.handle_miss(node, hart.retired(), line),
            None => Lead::None,
        }
    }

    /// A thread is due for runahead.
    pub fn handle_due(&self, node: &LocalNode, slot: usize, hart: &Hart, depth: Depth) -> Next {
        // The programs of tests are too brief to learn that a deep pass pays.
        let is_wanted = depth == Depth::Deep || node.cx.switches.lines == LineUse::Eager;
        if !(is_wanted && may_have_scout(node, hart)) {
            return Next::Pass;
        }
        let mut trails = self.trails.lock();
        let Some(trail) = find_or_make(&mut trails, node, thread_of(hart)) else { return Next::Pass };
        trail.active_at = Some(node.host_time());
        let (course, is_slack) = (trail.course, node.scheduler.is_slack());
        match course {
            Course::Followed | Course::Ended if !trail.ahead.is_empty() => return Next::Run,
            _ if trail.waiter.is_some_and(|(waiter, _)| waiter != slot) => return Next::Pass,
            Course::Followed if self.is_too_slack(is_slack) => {
                trail.end_trip();
                trail.local_passes = MOST_LOCAL_PASSES;
                return Next::Pass;
            }
            Course::Followed => {}
            _ if trail.end_trip() && !is_slack => trail.start_trip(node, hart),
            _ => return Next::Pass,
        }
        trail.waiter = Some((slot, node.host_time() + LONGEST_WAIT));
        Next::Wait
    }

    /// A thread has caught up with its scout. Says whether it should do without one for a while.
    fn is_too_slack(&self, is_slack: bool) -> bool {
        let old = self.slack.load(Relaxed);
        let new = if is_slack { old + SLACK_PER_WAIT } else { old.saturating_sub(1) };
        self.slack.store(if new < MOST_SLACK { new } else { 0 }, Relaxed);
        new >= MOST_SLACK
    }

    /// Returns the slot to wake, if one waits.
    pub fn handle_report(&self, trip: Trip, report: Report) -> Result<Option<usize>, Refused> {
        let mut trails = self.trails.lock();
        let trail =
            trails.get_mut(usize::from(trip.scout)).ok_or(Refused::Misplaced("a report of no scout"))?;
        if trail.trip != trip || trail.course != Course::Followed {
            return Ok(None);
        } else if trail.ahead.len() == MOST_REPORTS_AHEAD {
            return Err(Refused::Misplaced("a report that there is no room for"));
        }
        trail.course = if report.is_last { Course::Ended } else { Course::Followed };
        let lines = report.used.iter().filter_map(Want::line).map(|line| line.0 as u32).collect();
        trail.ahead.push_back(Stretch { instructions: report.instructions, used: report.used, lines });
        Ok(trail.waiter.take().map(|(slot, _)| slot))
    }

    /// Gives up on scouts that are slow, and stops those that are not needed. Returns the slots to wake.
    pub fn handle_time(&self, node: &LocalNode, now: Duration) -> Vec<usize> {
        let mut slots = Vec::new();
        for trail in self.trails.lock().iter_mut() {
            let idle = trail.active_at.map_or(Duration::ZERO, |at| now.saturating_sub(at));
            if let Some(slot) = trail.poll_overdue_waiter(now) {
                slots.push(slot);
            } else if idle > LONGEST_IDLE {
                trail.send(node, ScoutMessage::Stop, Urgency::Unhurried);
                *trail = Trail { trip: trail.trip, ..Trail::default() };
            }
        }
        slots
    }
}

fn may_have_scout(node: &LocalNode, hart: &Hart) -> bool {
    node.policy.uses(Heuristic::RemoteRunahead) && node.is_gathered_here() && is_scoutable(hart)
}

fn thread_of(hart: &Hart) -> (u64, u64) {
    (hart.satp().0, hart.x[THREAD_POINTER])
}

fn find_or_make<'a>(
    trails: &'a mut Vec<Trail>,
    node: &LocalNode,
    thread: (u64, u64),
) -> Option<&'a mut Trail> {
    let its_own = trails.iter().position(|trail| trail.thread == thread);
    let number = its_own.or_else(|| trails.iter().position(|trail| trail.active_at.is_none()));
    let number = number.unwrap_or(trails.len());
    if number == trails.len() && number < most_scouts(node) {
        trails.push(Trail { trip: Trip { scout: number as u16, number: 0 }, ..Trail::default() });
    }
    let trail = trails.get_mut(number)?;
    trail.thread = thread;
    Some(trail)
}

impl Trail {
    fn handle_miss(&mut self, node: &LocalNode, retired: u64, line: LineNumber) -> Lead {
        let since = retired.wrapping_sub(std::mem::replace(&mut self.last_miss, retired));
        self.strays.fade(since);
        self.losses.fade(since);
        let is_past = self.current.as_ref().is_none_or(|(report, began)| {
            retired.wrapping_sub(*began) >= u64::from(report.instructions) * 15 / 16
        });
        let has_line = |stretch: &Stretch| stretch.lines.contains(&(line.0 as u32));
        // Another vCPU has taken the line. If it is many, the thread has moved to a vCPU that never had them.
        if let Some((report, _)) = self.current.as_ref().filter(|(report, _)| has_line(report)) {
            return match self.losses.add() {
                LOST_LINES => Lead::Found { wanted: report.used.clone(), is_past: false },
                _ => Lead::Followed,
            };
        }
        // A line or two may be in a report by chance.
        let strays = self.strays.add();
        let searched = if strays < DOUBTFUL_MISSES { 1 } else { MOST_REPORTS_AHEAD };
        let position = self.ahead.iter().take(searched).position(has_line);
        let is_confirmed = std::mem::replace(&mut self.suspected, position) == position;
        match position {
            Some(position) if is_confirmed || is_past && position == 0 => {
                Lead::Found { wanted: self.advance(node, position, retired).to_vec(), is_past }
            }
            _ if self.course == Course::Lost => Lead::Spent,
            _ if self.ahead.is_empty() && (is_past || strays >= STRAY_MISSES) => Lead::Spent,
            _ if strays >= STRAY_MISSES => {
                self.course = Course::Lost;
                Lead::Spent
            }
            _ => Lead::Followed,
        }
    }

    /// Gives up on a scout that a slot has waited for too long, and returns that slot.
    fn poll_overdue_waiter(&mut self, now: Duration) -> Option<usize> {
        let (slot, _) = self.waiter.take_if(|&mut (_, until)| until < now)?;
        (self.course, self.findings) = (Course::Lost, 0);
        Some(slot)
    }

    /// The thread has come to the report at a position. Returns what that has.
    fn advance(&mut self, node: &LocalNode, position: usize, retired: u64) -> &[Want] {
        let report = self.ahead.drain(..=position).next_back().expect("it is there");
        self.send(node, ScoutMessage::Reached(position as u8 + 1), Urgency::Unhurried);
        node.count(Count::ScoutFindings, report.used.len() as u64);
        (self.strays, self.losses, self.suspected) = Default::default();
        self.findings += report.used.len();
        self.active_at = Some(node.host_time());
        &self.current.insert((report, retired)).0.used
    }

    /// Judges the trip, if there is one, and says whether another should begin now.
    fn end_trip(&mut self) -> bool {
        if std::mem::take(&mut self.course) != Course::NoTrip {
            let has_paid = self.findings >= PAYING_FINDINGS;
            tracing::debug!(
                findings = self.findings,
                unreached = self.ahead.len(),
                "{:?} has ended",
                self.trip
            );
            self.penalty =
                if has_paid { self.penalty / 2 } else { MOST_LOCAL_PASSES.min(2 * self.penalty + 1) };
            self.local_passes = if has_paid { 0 } else { self.penalty - 1 };
            (self.current, self.ahead) = Default::default();
        }
        self.local_passes.checked_sub(1).inspect(|&left| self.local_passes = left).is_none()
    }

    fn start_trip(&mut self, node: &LocalNode, hart: &Hart) {
        let lines = (node.line_cache_lines() / CACHE_LINES_PER_REPORTED) as u16;
        self.trip.number = self.trip.number.wrapping_add(1);
        (self.course, self.findings) = (Course::Followed, 0);
        (self.strays, self.losses, self.suspected) = Default::default();
        node.count(Count::ScoutTrips, 1);
        self.send(node, ScoutMessage::Start(hart.without_interrupts().into(), lines), Urgency::Ordinary);
    }

    fn send(&self, node: &LocalNode, message: ScoutMessage, urgency: Urgency) {
        node.send_in(node.epoch, host_of(node, self.trip.scout), Message::Scout(self.trip, message), urgency);
    }
}

/// The node that runs a scout.
fn host_of(node: &LocalNode, scout: u16) -> NodeId {
    let position = usize::from(scout) % (node.view.members.len() - 1);
    node.view.peers_of(node.id).nth(position).expect("vCPUs are gathered only where there are other nodes")
}

impl Burst {
    fn fade(&mut self, instructions: u64) {
        self.0 = self.0.saturating_sub(instructions);
    }

    /// Counts one more, and returns how many there are.
    fn add(&mut self) -> u64 {
        self.0 += SPARSE_INSTRUCTIONS;
        self.0.div_ceil(SPARSE_INSTRUCTIONS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Threads that leave their thread pointer alone, as Go's do, share one trail.
    #[test]
    fn a_wait_for_a_scout_ends_although_another_vcpu_keeps_its_trail_active() {
        let now = 2 * LONGEST_WAIT;
        let mut trail = Trail { waiter: Some((7, LONGEST_WAIT)), active_at: Some(now), ..Trail::default() };
        assert_eq!([LONGEST_WAIT, now].map(|now| trail.poll_overdue_waiter(now)), [None, Some(7)]);
    }
}
