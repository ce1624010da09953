//! Deciding whether the vCPUs are spread over the nodes or gathered on one.
//!
//! Spread, they have every core, but a page that they fight over costs round trips. Gathered, they share for nothing,
//! but have one node's cores and cache. Which is faster changes as a program goes along, so the other is *tried*
//! whenever it looks promising, and kept if the guest then gets through more instructions.
//!
//! A trial that fails is not repeated for a long while, unless earlier spreading has saved enough time to pay for it. So a program
//! whose phases differ is followed closely, and one that never gains is seldom disturbed. Where a move is *cheap*, the stay is a third of
//! the time since spreading last won, so the end of a fight is seen late by no more than a third of its length.
//!
//! [`FarSteering`](crate::FarSteering) takes over while programs run chunks.
//!
//! The sum of instructions can hide a vCPU that stands still while others run loops of their own. So one that fighting has *stalled*
//! gathers them, however fast the rest are.
//!
//! Where misses take milliseconds, each move costs seconds of them. So gathered vCPUs are not spread for a trial there while an
//! exchange with a disk or the network goes on.
//!
//! A new view starts spread. If gathering had won in the view before, its first tally says so, and nothing is tried anew.
//!
//! Every node is given the same tallies, and so makes the same decisions with no message of their own.

use serde::{Deserialize, Serialize};
use spanvm_units::{GuestTime, NodeId};

const MILLISECOND: u64 = GuestTime::TICKS_PER_SECOND / 1000;
/// The least that is judged.
pub const WINDOW_TICKS: u64 = 100 * MILLISECOND;
/// Caches are cold after a move, so a trial is given some time even if it thrashes, and more if it does not.
const SHORTEST_TRIAL: u64 = 300 * MILLISECOND;
const LONGEST_TRIAL: u64 = 1200 * MILLISECOND;
/// vCPUs that rely on lines take seconds to buy their pages and to learn how to run ahead. So their trial may be this many
/// times as long, once the stays have grown long enough to pay for that.
const MOST_PATIENCE: u64 = 4;
/// The stay after a trial grows each time that it ends the same way, the more so the clearer the result. It is always
/// long beside the trial, and spreading in vain costs more than it takes, since the cache must then be filled again.
const SHORTEST_STAY: u64 = 1000 * MILLISECOND;
const MOST_GROWTH: u64 = 4;
const STAY_PER_TRIAL: u64 = 12;
const LONGEST_STAY: u64 = 60_000 * MILLISECOND;
/// What spreading has saved may be risked on more trials, which then come this often. A program that has gained from it
/// once is likely to again, in its next phase.
const STAY_WITH_SAVINGS: u64 = 400 * MILLISECOND;
const SAVINGS_PER_TRIAL: u64 = 4;
const MOST_SAVINGS: u64 = 8000 * MILLISECOND;
/// A move is cheap on quick links, if the gathered node has so much room, and holds whole pages with no hub.
const ROOM_FOR_CHEAP_MOVES_PAGES: u64 = 1 << 16;
const FIGHT_PER_STAY: u64 = 3;
/// A new view has cold caches, so a trial would say little for this long.
const STAY_IN_NEW_VIEW: u64 = 6000 * MILLISECOND;
/// Nor does it while parity is being made. The planned view that often follows comes within this time.
const STAY_AFTER_REPAIR: u64 = 3000 * MILLISECOND;
/// A failover's pause is not over before this, and a second move would empty the cache again. Room says little then, since
/// it changes all through a repair.
const STAY_ON_FIRST_NODE: u64 = 3000 * MILLISECOND;
const LONGEST_GAP_IN_EXCHANGE: u64 = 3000 * MILLISECOND;
/// Long enough for the node that the vCPUs move to to time its own round trips.
const SLOW_LINK_MEMORY: u64 = 2000 * MILLISECOND;
pub(crate) const LONGEST_FIGHT: u64 = 400 * MILLISECOND;
const LEAST_STAY_AFTER_STALL: u64 = 10_000 * MILLISECOND;
const LONG_LULL: u64 = 3000 * MILLISECOND;
/// A hub is made only where the busy memory nearly fits it, and keeps about so many pages in the room of one.
const HUB_COMPRESSION: u64 = 3;
/// Its cache takes far longer to fill again than a trial lasts. So chunks must be so many times as fast as it.
const MARGIN_OVER_HUB: u64 = 2;
/// Chunks *keep losing* if a window has lost so many, and has committed fewer instructions than this for each.
const LEAST_LOST_CHUNKS: u64 = 16;
const INSTRUCTIONS_PER_LOST_CHUNK: u64 = 200_000;
/// The speed to beat is the best lately, so that a passing stall does not flatter a trial. It fades over this long.
const MEMORY: u64 = 4000 * MILLISECOND;

/// What some nodes' vCPUs did in some epochs. Times are in ticks, summed over vCPUs. Spinning is in none of it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// The length of the epochs.
    pub elapsed: u64,
    /// How many were retired.
    pub instructions: u64,
    /// Time on a core.
    pub running: u64,
    /// Running, or waiting for a core or a page.
    pub active: u64,
    /// Waiting for pages that another node had taken away.
    pub fighting: u64,
    /// The most that such waits have put one vCPU behind.
    pub longest_fight: u64,
    /// The same, for all waits for pages and devices.
    pub longest_stall: u64,
    /// How many of the fights were a kernel's.
    pub kernel_fights: u64,
    /// How long those took.
    pub kernel_fighting: u64,
    /// Whether any vCPU has run a program, which ends the boot.
    pub has_booted: bool,
    /// Whether the kernel runs at high addresses, as one does that leaves the low ones to programs.
    pub expects_programs: bool,
    /// Whether some node remembers that spreading that kernel has lately stalled it.
    pub has_kernel_stalled: bool,
    /// Whether a node is rebuilding or seeding.
    pub is_repairing: bool,
    /// Whether output waits until that is done.
    pub is_repair_awaited: bool,
    /// Whether the output waits for one commit after another.
    pub is_output_pressing: bool,
    /// Whether it comes fast, so that epochs are longer even so.
    pub is_streaming: bool,
    /// Whether a disk request or a network frame waited for the commit.
    pub has_exchange: bool,
    /// The most pages that one node wrote.
    pub written_pages: u64,
    /// How many pages the repair has yet to read, on all nodes.
    pub pages_to_repair: u64,
    /// Whether some node was getting through its misses by the line.
    pub relies_on_lines: bool,
    /// Whether some node was fetching so many that all should.
    pub is_busy_with_lines: bool,
    /// The most pages that one node has lately fetched lines from.
    pub rented_pages: u64,
    /// The most that one node's misses of whole pages have lately been scattered over.
    pub scattered_pages: u64,
    /// Whether some node only reads most of those.
    pub is_table_only_read: bool,
    /// How many lines were fetched.
    pub fetched_lines: u64,
    /// How many chunks were undone because of what other vCPUs did.
    pub lost_chunks: u64,
    /// How many were voted on, lost or not.
    pub voted_chunks: u64,
    /// How many new pages were filled in order.
    pub filled_pages: u64,
    /// How many were read in order by the programs of a guest with many vCPUs.
    pub scanned_pages: u64,
    /// The highest limit on an epoch's writes that any home had a use for.
    pub write_limit_pages: u64,
    /// Whether some node is a hub, and is home to nothing.
    pub has_hub: bool,
    /// The best node to gather on, if any will have them.
    pub offer: Option<Offer>,
    /// What the node with the devices offers.
    pub devices_offer: Option<Offer>,
    /// Whether a node has found that a round trip takes a millisecond or more.
    pub is_link_slow: bool,
    /// Whether the vCPUs are gathered on a loaded host. They then stay there, until that passes or counts as a slow link.
    pub is_host_loaded: bool,
    /// Whether a node has stopped its part of the guest for a planned view.
    pub is_quiesced: bool,
    /// Only in a view's first epoch. Nodes may remember different ones, and a newcomer has none.
    pub lesson: Option<Lesson>,
}

/// That gathering has won, for the next view to know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lesson {
    stay: u64,
    stay_left: u64,
}

/// What a node has for gathered vCPUs. More cores are better, and then more room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Offer {
    /// How many vCPUs it can run at once.
    pub cores: u64,
    /// How many pages it can cache.
    pub room_pages: u64,
    /// The node.
    pub node: NodeId,
}

/// The node that runs every vCPU, or `None` for the nodes that the view names.
pub type Placement = Option<NodeId>;

/// The choice between gathering and spreading, as one node works it out.
#[derive(Debug, Default)]
pub struct Steering {
    placement: Placement,
    /// The sum of all that has been tallied, which is this module's clock.
    now: u64,
    window: Tally,
    best_speed: u64,
    /// The best that one node's cores have ever done, with work for all of them.
    best_gathered_speed: u64,
    /// That of the window before.
    last_speed: u64,
    /// For how long one node has had cores enough.
    lull: u64,
    /// Until when the world is likely to be waiting for answers from the guest.
    exchange_lasts_until: u64,
    link_is_slow_until: u64,
    /// Until when a stall or a new view keeps the vCPUs gathered, whatever they use.
    kept_until: u64,
    trial: Option<Trial>,
    /// How long the vCPUs were kept gathered after the last stall.
    stay_after_stall: u64,
    /// How much longer the guest would have taken gathered, less what has been risked since.
    savings: u64,
    /// When gathering first won, unless spreading has won or a long lull has come since.
    fight_began: Option<u64>,
    /// How the last trial ended.
    winner: Option<Winner>,
}

#[derive(Clone, Copy, Debug)]
struct Trial {
    began: u64,
    /// The speed to beat, in instructions a millisecond.
    rival_speed: u64,
    /// How many times the usual time it is given.
    patience: u64,
}

#[derive(Clone, Copy, Debug)]
struct Winner {
    is_gathered: bool,
    loser_speed: u64,
    stay: u64,
    stays_until: u64,
}

impl Tally {
    /// Adds another node's tally of the same epoch.
    pub fn merge(&mut self, other: Self) {
        self.elapsed = self.elapsed.max(other.elapsed);
        self.instructions = self.instructions.saturating_add(other.instructions);
        self.running = self.running.saturating_add(other.running);
        self.active = self.active.saturating_add(other.active);
        self.fighting = self.fighting.saturating_add(other.fighting);
        self.longest_fight = self.longest_fight.max(other.longest_fight);
        self.kernel_fights = self.kernel_fights.saturating_add(other.kernel_fights);
        self.kernel_fighting = self.kernel_fighting.saturating_add(other.kernel_fighting);
        self.longest_stall = self.longest_stall.max(other.longest_stall);
        self.has_booted |= other.has_booted;
        self.expects_programs |= other.expects_programs;
        self.has_kernel_stalled |= other.has_kernel_stalled;
        self.is_repairing |= other.is_repairing;
        self.is_repair_awaited |= other.is_repair_awaited;
        self.is_output_pressing |= other.is_output_pressing;
        self.is_streaming |= other.is_streaming;
        self.has_exchange |= other.has_exchange;
        self.written_pages = self.written_pages.max(other.written_pages);
        self.pages_to_repair = self.pages_to_repair.saturating_add(other.pages_to_repair);
        self.relies_on_lines |= other.relies_on_lines;
        self.is_busy_with_lines |= other.is_busy_with_lines;
        self.rented_pages = self.rented_pages.max(other.rented_pages);
        self.scattered_pages = self.scattered_pages.max(other.scattered_pages);
        self.is_table_only_read |= other.is_table_only_read;
        self.fetched_lines = self.fetched_lines.saturating_add(other.fetched_lines);
        self.lost_chunks = self.lost_chunks.saturating_add(other.lost_chunks);
        self.voted_chunks = self.voted_chunks.saturating_add(other.voted_chunks);
        self.filled_pages = self.filled_pages.saturating_add(other.filled_pages);
        self.scanned_pages = self.scanned_pages.saturating_add(other.scanned_pages);
        self.write_limit_pages = self.write_limit_pages.max(other.write_limit_pages);
        self.has_hub |= other.has_hub;
        self.offer = self.offer.max(other.offer);
        self.devices_offer = self.devices_offer.max(other.devices_offer);
        self.is_link_slow |= other.is_link_slow;
        self.is_host_loaded |= other.is_host_loaded;
        self.is_quiesced |= other.is_quiesced;
        self.lesson = self.lesson.max(other.lesson);
    }

    /// Whether misses have all but stopped some vCPU.
    pub fn has_stall(&self) -> bool {
        self.longest_stall >= crate::timesheet::LONGEST_STALL_TICKS
    }

    /// Whether lines come from so few pages that one node could hold them all, if it compressed some.
    pub(crate) fn may_fit_one_node(&self) -> bool {
        let compressed = if self.has_hub {
            self.rented_pages / HUB_COMPRESSION
        } else {
            self.rented_pages - self.rented_pages / 3
        };
        self.offer.is_some_and(|offer| compressed <= offer.room_pages)
    }

    /// Whether programs use a table that has twice as many pages as one node has room for, be it by the line or by the page.
    pub(crate) fn outgrows_one_node(&self) -> bool {
        let pages = self.rented_pages.max(self.scattered_pages);
        self.offer.is_some_and(|offer| pages / 2 > offer.room_pages)
    }

    /// Adds the next epoch.
    pub(crate) fn extend(&mut self, next: Self) {
        let elapsed = self.elapsed.saturating_add(next.elapsed);
        let written_pages = self.written_pages.saturating_add(next.written_pages);
        self.merge(next);
        (self.elapsed, self.written_pages, self.offer) = (elapsed, written_pages, next.offer);
    }

    /// On a slow link, an interrupt from another node's devices takes a dozen round trips, and a move takes seconds of
    /// misses. So their node is the best unless another has more cores. Room does not count: it changes all through a repair.
    pub(crate) fn best_offer(&self) -> Option<Offer> {
        let is_good_enough = |offer: &Offer| self.offer.is_some_and(|best| offer.cores >= best.cores);
        self.devices_offer.filter(|_| self.is_link_slow).filter(is_good_enough).or(self.offer)
    }

    fn are_moves_cheap(&self) -> bool {
        self.offer.is_some_and(|offer| offer.room_pages >= ROOM_FOR_CHEAP_MOVES_PAGES)
            && self.has_booted
            && !(self.has_hub
                || self.is_link_slow
                || self.is_host_loaded
                || self.is_repairing
                || self.outgrows_one_node())
    }

    /// In instructions a millisecond.
    pub(crate) fn speed(&self) -> u64 {
        self.instructions.saturating_mul(MILLISECOND) / self.elapsed.max(1)
    }

    /// The time that the offered node's cores have.
    fn one_node(&self) -> u64 {
        self.offer.map_or(0, |offer| offer.cores.saturating_mul(self.elapsed))
    }

    /// Whether vCPUs lose much to each other, and one node could do most of what they get done.
    fn is_thrashing(&self) -> bool {
        let fights_for_pages = self.fighting >= self.active / 3
            && self.fighting > self.elapsed / 4
            && self.running / 2 < self.one_node();
        fights_for_pages || self.keeps_losing_chunks()
    }

    /// Whether threads share so much that their chunks keep undoing each other. Most of their time on a core is then wasted.
    fn keeps_losing_chunks(&self) -> bool {
        self.lost_chunks >= LEAST_LOST_CHUNKS
            && self.instructions / INSTRUCTIONS_PER_LOST_CHUNK < self.lost_chunks
    }

    /// Whether vCPUs fetch lines, and one node could do all that they get done. That node may have a larger cache.
    pub(crate) fn only_waits_for_lines(&self) -> bool {
        self.relies_on_lines && self.running < self.one_node()
    }

    /// Whether spread vCPUs will not reach a speed. Those that fetch lines always fight over some.
    fn is_hopeless(&self, speed: u64) -> bool {
        if self.relies_on_lines { self.speed() < speed / 4 } else { self.is_thrashing() }
    }

    /// Whether one node's cores hardly wait for anything, and so can do no more.
    fn fills_one_node(&self) -> bool {
        !self.relies_on_lines && self.running > self.one_node() - self.one_node() / 6
    }

    /// Whether more vCPUs have work than one node has cores.
    pub(crate) fn lacks_cores(&self) -> bool {
        self.active - self.active / 5 > self.one_node()
    }
}

impl Steering {
    /// Whether the epoch should end soon, to be judged. `so_far` is this node's tally of it, and `lately` that of its end.
    pub fn awaits_tally(&self, so_far: &Tally, lately: &Tally) -> bool {
        let may_leave = self.winner.is_none_or(|winner| self.now + so_far.elapsed >= winner.stays_until);
        self.trial.is_some()
            || if self.placement.is_some() {
                may_leave && so_far.lacks_cores()
            } else {
                lately.elapsed >= WINDOW_TICKS / 2 && lately.is_thrashing()
            }
    }

    /// Takes all nodes' tally of an epoch, and says where the vCPUs are to run.
    pub fn handle_tally(&mut self, tally: Tally) -> Placement {
        let tally = self.note(tally);
        self.steer(tally)
    }

    /// The half of that which does not depend on who steers. Returns the tally, with what is remembered of earlier ones.
    pub(crate) fn note(&mut self, tally: Tally) -> Tally {
        self.now = self.now.saturating_add(tally.elapsed);
        // Only a gathered node times its round trips, but spread vCPUs seldom stall where those are quick.
        if tally.is_link_slow || self.placement.is_none() && tally.has_stall() {
            self.link_is_slow_until = self.now.saturating_add(SLOW_LINK_MEMORY);
        }
        let are_lines_slow = self.placement.is_none() && tally.relies_on_lines && tally.is_link_slow;
        let tally = Tally { is_link_slow: self.now < self.link_is_slow_until, ..tally };
        let tally = Tally { offer: tally.best_offer(), ..tally };
        if tally.has_exchange {
            self.exchange_lasts_until = self.now.saturating_add(LONGEST_GAP_IN_EXCHANGE);
        }
        if let Some((lesson, offer)) = tally.lesson.zip(tally.offer) {
            self.recall(lesson, offer);
        } else if are_lines_slow && self.is_in_slow_exchange(&tally) && !tally.lacks_cores() {
            self.end_stall(&tally);
        }
        tally
    }

    /// Whether the vCPUs are gathered, and spreading them now could keep the world waiting.
    pub fn keeps_gathered(&self, tally: &Tally) -> bool {
        let is_repair_pending = tally.is_repairing && self.winner.is_some_and(|winner| winner.is_gathered);
        self.placement.is_some()
            && (self.now < self.kept_until || is_repair_pending || self.is_in_slow_exchange(tally))
    }

    fn is_in_slow_exchange(&self, tally: &Tally) -> bool {
        self.now < self.exchange_lasts_until && (tally.is_link_slow || tally.is_host_loaded)
    }

    /// The other half.
    pub(crate) fn steer(&mut self, tally: Tally) -> Placement {
        if tally.lesson.zip(tally.offer).is_some() {
            return self.placement;
        }
        self.window.extend(tally);
        if self.window.elapsed >= WINDOW_TICKS {
            let window = std::mem::take(&mut self.window);
            if self.placement.is_some() && window.fills_one_node() {
                self.best_gathered_speed = self.best_gathered_speed.max(window.speed());
            }
            match self.trial {
                _ if self.placement.is_none() && window.longest_fight >= LONGEST_FIGHT => {
                    self.end_stall(&window)
                }
                Some(trial) => self.judge(trial, &window),
                None => self.consider(&window),
            }
            self.last_speed = window.speed();
        }
        self.placement
    }

    /// Another has put the vCPUs here, so no trial stands. If it has gathered them, that is for so much longer.
    pub(crate) fn resume_from(&mut self, placement: Placement, stay: u64) {
        let Self { now, exchange_lasts_until, link_is_slow_until, kept_until, .. } = *self;
        let stays_until = now.saturating_add(stay);
        let winner = placement.map(|_| Winner { is_gathered: true, loser_speed: 0, stay, stays_until });
        *self = Self {
            placement,
            now,
            exchange_lasts_until,
            link_is_slow_until,
            kept_until,
            winner,
            ..Self::default()
        };
    }

    /// What the next view should know.
    pub fn lesson(&self) -> Option<Lesson> {
        let winner = self.winner.filter(|winner| winner.is_gathered)?;
        Some(Lesson { stay: winner.stay, stay_left: winner.stays_until.saturating_sub(self.now) })
    }

    fn recall(&mut self, Lesson { stay, stay_left }: Lesson, offer: Offer) {
        let stays_until = self.now.saturating_add(stay_left.clamp(STAY_IN_NEW_VIEW, LONGEST_STAY));
        let stay = stay.min(LONGEST_STAY);
        self.winner = Some(Winner { is_gathered: true, loser_speed: 0, stay, stays_until });
        (self.placement, self.kept_until) =
            (Some(offer.node), stays_until.min(self.now + LEAST_STAY_AFTER_STALL));
    }

    fn end_stall(&mut self, window: &Tally) {
        let Some(offer) = window.offer else { return };
        let stay = (MOST_GROWTH * self.stay_after_stall).clamp(LEAST_STAY_AFTER_STALL, LONGEST_STAY);
        (self.trial, self.stay_after_stall) = (None, stay);
        self.recall(Lesson { stay, stay_left: stay }, offer);
    }

    fn consider(&mut self, window: &Tally) {
        let faded = self.best_speed - self.best_speed.saturating_mul(window.elapsed.min(MEMORY)) / MEMORY;
        self.best_speed = if self.placement.is_some() { window.speed().max(faded) } else { window.speed() };
        self.note_lull(window);
        self.note_savings(window);
        if let Some(winner) = self.winner.as_mut().filter(|winner| winner.is_gathered && window.is_repairing)
        {
            winner.stays_until = winner.stays_until.max(self.now + STAY_AFTER_REPAIR);
        }
        let has_stayed = self.winner.is_none_or(|winner| self.now >= winner.stays_until);
        // Thrashing can cost a hundred times the speed, and so does not wait for the end of a stay.
        let has_collapsed = self.winner.is_some_and(|winner| window.speed() < winner.loser_speed / 2);
        let is_promising = match self.placement {
            Some(_) if self.is_in_slow_exchange(window) => false,
            Some(_) => has_stayed && window.lacks_cores(),
            None if self.best_gathered_speed > 0 && window.speed() > self.best_gathered_speed => false,
            None => (has_stayed || has_collapsed) && (window.is_thrashing() || window.only_waits_for_lines()),
        };
        let may_follow_room = self.now >= STAY_ON_FIRST_NODE && !window.is_host_loaded;
        if is_promising {
            let stay = self.winner.filter(|_| window.relies_on_lines).map_or(0, |winner| winner.stay);
            let patience = (stay / (STAY_PER_TRIAL * SHORTEST_TRIAL)).clamp(1, MOST_PATIENCE);
            self.trial = Some(Trial { began: self.now, rival_speed: self.best_speed, patience });
            self.switch(window);
        } else if self.placement.is_some() && (window.is_link_slow || may_follow_room) {
            self.placement = window.offer.map(|offer| offer.node);
        }
    }

    /// After a lull, what comes may be another program, and what was learnt of the last says little.
    fn note_lull(&mut self, window: &Tally) {
        self.lull = if window.lacks_cores() { 0 } else { self.lull.saturating_add(window.elapsed) };
        if let Some(winner) = self.winner.as_mut().filter(|_| self.lull >= LONG_LULL) {
            winner.stays_until = winner.stays_until.min(self.now + SHORTEST_STAY);
            self.fight_began = None;
        }
    }

    fn note_savings(&mut self, window: &Tally) {
        if let Some(Winner { is_gathered: false, loser_speed, .. }) = self.winner {
            let gathered_time = window.instructions.saturating_mul(MILLISECOND) / loser_speed.max(1);
            self.savings =
                self.savings.saturating_add(gathered_time).saturating_sub(window.elapsed).min(MOST_SAVINGS);
        }
    }

    fn judge(&mut self, trial: Trial, window: &Tally) {
        let Trial { began, rival_speed, patience, .. } = trial;
        let (took, is_gathered) = (self.now - began, self.placement.is_some());
        let is_warming_up =
            window.speed() > rival_speed / 4 && window.speed() - window.speed() / 8 > self.last_speed;
        let is_hopeless = took >= patience * SHORTEST_TRIAL
            && !is_warming_up
            && if is_gathered { window.fills_one_node() } else { window.is_hopeless(rival_speed) };
        let is_hopeless = is_hopeless || window.keeps_losing_chunks() && window.speed() < rival_speed / 2;
        let leaves_hub = !is_gathered && window.has_hub && window.voted_chunks > 0;
        let margin = if leaves_hub { MARGIN_OVER_HUB } else { 1 };
        if window.speed() > rival_speed.saturating_mul(margin) || is_gathered && !window.lacks_cores() {
            self.end_trial(took, window.speed(), rival_speed, window);
        } else if is_hopeless || took >= patience * LONGEST_TRIAL {
            self.switch(window);
            self.end_trial(took, rival_speed, window.speed(), window);
        }
    }

    fn switch(&mut self, window: &Tally) {
        self.placement = window.offer.filter(|_| self.placement.is_none()).map(|offer| offer.node);
    }

    fn end_trial(&mut self, took: u64, speed: u64, loser_speed: u64, window: &Tally) {
        let is_gathered = self.placement.is_some();
        let growth = (speed / loser_speed.max(1)).clamp(2, MOST_GROWTH);
        let before = self.winner.filter(|winner| winner.is_gathered == is_gathered);
        let mut stay = LONGEST_STAY.min(before.map_or(SHORTEST_STAY, |winner| growth * winner.stay));
        let cost = if is_gathered && before.is_some() { took.saturating_mul(growth) } else { took };
        let mut stays_until = self.now + cost.saturating_mul(STAY_PER_TRIAL).clamp(stay, LONGEST_STAY);
        if let Some(left) =
            self.savings.checked_sub(took.saturating_mul(SAVINGS_PER_TRIAL)).filter(|_| is_gathered)
        {
            (self.savings, stay, stays_until) = (left, SHORTEST_STAY, self.now + STAY_WITH_SAVINGS);
        }
        self.fight_began = is_gathered.then(|| self.fight_began.unwrap_or(self.now));
        if let Some(began) = self.fight_began.filter(|_| window.are_moves_cheap()) {
            stays_until = stays_until
                .min(self.now + STAY_WITH_SAVINGS.max(took).max((self.now - began) / FIGHT_PER_STAY));
        }
        (self.trial, self.best_speed) = (None, speed);
        self.winner = Some(Winner { is_gathered, loser_speed, stay, stays_until });
    }
}
