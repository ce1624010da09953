//! The simulator: whole clusters of the production engine, under a seeded clock, network and faults.
//!
//! A seed chooses the cluster, what its guest does, every delay and every fault, so it replays exactly.
//! Three parties judge a run: the [`ledger`] at every handover of a page and every [`replay`] of a chunk, the guest
//! from inside, and the [`client`] from outside. After the faults end, the guest must finish.

mod client;
mod damage;
#[cfg(test)]
mod fairness;
mod faults;
mod ledger;
mod network;
mod node;
mod operator;
mod pairs;
mod power;
mod promised;
mod replay;
mod scenario;
mod threads;
mod world;

use std::fmt;
use std::time::Duration;

pub use faults::FIRST_GROWING_SEED;
pub use pairs::PAIR_SEEDS;
pub use scenario::{Cores, Faults, Frames, Setup, Work};
pub use spanvm_engine::{Lending, LineUse, Switches};

/// What went wrong in a run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Violation(String);

/// How a run went.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The seed.
    pub seed: u64,
    /// What went wrong, if anything did.
    pub violation: Option<Violation>,
    /// A hash of every message and its time, which is the same in every run of the seed.
    pub fingerprint: u64,
    /// What happened, and when.
    pub timeline: Vec<(Duration, String)>,
    /// How much of the system the run reached.
    pub coverage: Coverage,
}

/// Counts of things that happened in runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Coverage {
    /// Changes in what a node may do with a page.
    pub handovers: u64,
    /// The same for a line.
    pub line_handovers: u64,
    /// The same for words of split lines.
    pub word_handovers: u64,
    /// Lines that their homes asked to have back.
    pub line_recalls: u64,
    /// Lines that were sent home at a cut, and kept.
    pub line_write_backs: u64,
    /// Instructions that were run only to find lines.
    pub runahead_instructions: u64,
    /// Chunks that committed, and were replayed.
    pub chunks: u64,
    /// Of those, the ones that changed a near page.
    pub near_chunks: u64,
    /// And the ones that had seen a counter at another value than their replay did.
    pub drifted_chunks: u64,
    /// Chunks that were undone since another had changed what they read.
    pub stale_chunks: u64,
    /// Loads of hot words that were followed.
    pub followed_loads: u64,
    /// Chunks that committed under the holds of an earlier one.
    pub held_chunks: u64,
    /// Turns that loops of traps took on whole pages.
    pub turns: u64,
    /// Votes that were held again after a busy home.
    pub repeated_votes: u64,
    /// Faults that were injected.
    pub faults: u64,
    /// Damaged messages that were refused.
    pub refusals: u64,
    /// Runs that ended with every member frozen for those, and saying so.
    pub frozen_by_refusals: u64,
    /// Views after the first.
    pub views: u64,
    /// Of those, the ones that rebuilt lost slabs from a stripe of several.
    pub rebuilds: u64,
    /// Views that added RAM.
    pub growths: u64,
    /// And the ones that had no room for some parity.
    pub views_without_parity: u64,
    /// And the ones whose new parity was given up, since a node had not the room that it had reported.
    pub failed_claims: u64,
    /// How often a node's disk lost its second parity.
    pub lost_logs: u64,
    /// Losses that struck while the disk of a survivor was full, failed or hung.
    pub losses_beside_bad_disks: u64,
    /// Waits for room in which the guest was seen to stand still.
    pub stops_at_gate: u64,
    /// Output that degraded stripes protected after the repair, since the new ones were given up.
    pub outputs_on_spare_parity: u64,
    /// Faults that struck between a failover's first commit and the end of its repair.
    pub faults_in_repair: u64,
    /// Those that struck about when a failover's recovery grace ended.
    pub faults_at_end_of_grace: u64,
    /// Times that output left after a failover which had the time to protect the guest first.
    pub outputs_after_repair: u64,
    /// Times that all vCPUs moved to one node.
    pub gatherings: u64,
    /// Times that a node was told how many vCPUs it has, as at each move.
    pub moves: u64,
    /// Times that a hart was lent.
    pub loans: u64,
    /// Harts that were lent at a cut.
    pub crossing_loans: u64,
    /// Delegations to a page's home, by the nodes that lived to the end.
    pub delegations: u64,
    /// Of those, the ones that waited for a word to change.
    pub delegation_waits: u64,
    /// And the ones that came back across a cut.
    pub crossing_delegations: u64,
    /// Time slices on hot pages.
    pub time_slices: u64,
    /// Pages that were asked for ahead of need.
    pub prefetches: u64,
    /// The same for pages that runahead found.
    pub runahead_pages: u64,
    /// And for those of a working set, on a slow link.
    pub working_set_pages: u64,
    /// Copies that were given up to make room.
    pub evictions: u64,
    /// Dormant copies that were woken.
    pub credited_writes: u64,
    /// Stores of zeros that were skipped under a lease.
    pub skipped_clears: u64,
    /// Pages that were read as zeros under a lease.
    pub blank_reads: u64,
    /// Pages that went home as part of a run.
    pub repeated_pages: u64,
    /// Pages that were drafted on credit.
    pub filled_pages: u64,
    /// Compressed copies that were decompressed for a slice.
    pub temporary_frames: u64,
    /// And for good.
    pub promotions: u64,
    /// Suspensions that were finished.
    pub suspensions: u64,
    /// Times that a guest came back, from shares or from logs.
    pub resumes: u64,
    /// Of those, the ones that lacked a member's folder.
    pub resumes_without_a_folder: u64,
    /// And the ones in which a lost slab was still only in its parity.
    pub resumes_in_repair: u64,
    /// Views that rebuilt a slab from a second parity, which no log has.
    pub unlogged_rebuilds: u64,
    /// Resumes that the next power cut interrupted.
    pub cuts_in_replay: u64,
    /// Folders that a power cut took unsynced writes from.
    pub torn_folders: u64,
    /// Replays that were compared with RAM.
    pub replays: u64,
    /// Recoveries that were rightly refused.
    pub refused_recoveries: u64,
    /// Durable marks that did without a late log.
    pub spared_marks: u64,
    /// Members that let a suspension do without their logs.
    pub spared_shares: u64,
    /// How often the logs have lapsed.
    pub lapses: u64,
    /// How many of those two logs have noted.
    pub noted_lapses: u64,
    /// Logs that were dropped, and begun anew.
    pub mended_logs: u64,
    /// Resumes in which the node with the devices had no good replica.
    pub resumes_without_own_copy: u64,
    /// Bytes of input that were confirmed.
    pub confirmed_input: u64,
    /// Writes that reached the guest's disk.
    pub disk_writes: u64,
    /// The most that any folder has held.
    pub most_log_bytes: u64,
    /// Runs in which both nodes of a chosen pair crashed.
    pub lost_pairs: u64,
    /// Members of a pair that went on without the other.
    pub outlived_pairs: u64,
    /// Views that went on with a rebuild which the view before had left unfinished.
    pub resumed_rebuilds: u64,
    /// New parities that began as copies of spare ones.
    pub copied_parities: u64,
    /// Views that rebuilt two slabs of one stripe.
    pub double_rebuilds: u64,
    /// Runs that lost two nodes at once, and rightly never finished.
    pub frozen_for_good: u64,
}

/// Runs one seed.
pub fn run(seed: u64, setup: Setup) -> Report {
    run_with(seed, setup, Switches::default())
}

/// Runs one seed, with only some of the heuristics.
pub fn run_with(seed: u64, setup: Setup, switches: Switches) -> Report {
    run_damaged(seed, setup, switches, 0)
}

/// The same, with so many messages damaged after the first commit.
pub fn run_damaged(seed: u64, setup: Setup, mut switches: Switches, messages: usize) -> Report {
    switches.erratic_seed = switches.erratic_seed.map(|own| own ^ seed << 40);
    let mut world = world::World::new(seed, setup, switches);
    world.plan_damage(messages);
    world.run()
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (time, event) in &self.timeline {
            writeln!(f, "{:>11.6}  {event}", time.as_secs_f64())?;
        }
        match &self.violation {
            Some(violation) => write!(f, "seed {}: WRONG: {violation}", self.seed),
            None => write!(f, "seed {}: ok", self.seed),
        }
    }
}

impl std::ops::AddAssign for Coverage {
    fn add_assign(&mut self, other: Self) {
        self.handovers += other.handovers;
        self.growths += other.growths;
        self.line_handovers += other.line_handovers;
        self.word_handovers += other.word_handovers;
        self.line_recalls += other.line_recalls;
        self.line_write_backs += other.line_write_backs;
        self.runahead_instructions += other.runahead_instructions;
        self.chunks += other.chunks;
        self.near_chunks += other.near_chunks;
        self.drifted_chunks += other.drifted_chunks;
        self.stale_chunks += other.stale_chunks;
        self.repeated_votes += other.repeated_votes;
        self.held_chunks += other.held_chunks;
        self.turns += other.turns;
        self.followed_loads += other.followed_loads;
        self.faults += other.faults;
        self.refusals += other.refusals;
        self.frozen_by_refusals += other.frozen_by_refusals;
        self.views += other.views;
        self.rebuilds += other.rebuilds;
        self.views_without_parity += other.views_without_parity;
        self.failed_claims += other.failed_claims;
        self.stops_at_gate += other.stops_at_gate;
        self.losses_beside_bad_disks += other.losses_beside_bad_disks;
        self.lost_logs += other.lost_logs;
        self.outputs_on_spare_parity += other.outputs_on_spare_parity;
        self.faults_in_repair += other.faults_in_repair;
        self.faults_at_end_of_grace += other.faults_at_end_of_grace;
        self.outputs_after_repair += other.outputs_after_repair;
        self.gatherings += other.gatherings;
        self.moves += other.moves;
        self.loans += other.loans;
        self.crossing_loans += other.crossing_loans;
        self.delegations += other.delegations;
        self.delegation_waits += other.delegation_waits;
        self.crossing_delegations += other.crossing_delegations;
        self.time_slices += other.time_slices;
        self.runahead_pages += other.runahead_pages;
        self.evictions += other.evictions;
        self.skipped_clears += other.skipped_clears;
        self.blank_reads += other.blank_reads;
        self.repeated_pages += other.repeated_pages;
        self.filled_pages += other.filled_pages;
        self.credited_writes += other.credited_writes;
        self.temporary_frames += other.temporary_frames;
        self.promotions += other.promotions;
        self.working_set_pages += other.working_set_pages;
        self.prefetches += other.prefetches;
        self.suspensions += other.suspensions;
        self.resumes += other.resumes;
        self.resumes_without_a_folder += other.resumes_without_a_folder;
        self.resumes_in_repair += other.resumes_in_repair;
        self.unlogged_rebuilds += other.unlogged_rebuilds;
        self.cuts_in_replay += other.cuts_in_replay;
        self.torn_folders += other.torn_folders;
        self.replays += other.replays;
        self.refused_recoveries += other.refused_recoveries;
        self.spared_marks += other.spared_marks;
        self.spared_shares += other.spared_shares;
        self.lapses += other.lapses;
        self.noted_lapses += other.noted_lapses;
        self.mended_logs += other.mended_logs;
        self.resumes_without_own_copy += other.resumes_without_own_copy;
        self.confirmed_input += other.confirmed_input;
        self.disk_writes += other.disk_writes;
        self.most_log_bytes = self.most_log_bytes.max(other.most_log_bytes);
        self.lost_pairs += other.lost_pairs;
        self.outlived_pairs += other.outlived_pairs;
        self.resumed_rebuilds += other.resumed_rebuilds;
        self.copied_parities += other.copied_parities;
        self.double_rebuilds += other.double_rebuilds;
        self.frozen_for_good += other.frozen_for_good;
    }
}

macro_rules! ensure {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::Violation(format!($($message)+)));
        }
    };
}
use ensure;
